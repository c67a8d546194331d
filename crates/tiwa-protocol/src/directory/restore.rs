//! Records that authorities were restored from old disks, and then fetched their lost epochs.
//!
//! The log then has no fork that could prove a rollback, but the stores are still old. A quorum
//! voted on the last epoch before the outage, and each voter had first stored its predecessor. If
//! a quorum has also skipped that predecessor, an honest authority has lost it.

use tiwa_crypto::signature::VerifyingKey;

use super::{
    AuthoritySet, Directory, Finding, LogOutage, PeerStatus,
    extension::{ExtensionRow, TableId},
    validation::Change,
};
use crate::placement::ShardId;

/// The time after an outage in which the authorities can attest a restore. Without a limit,
/// unrelated restores of single authorities would add up to a quorum.
const ATTESTATION_PERIOD_MS: u64 = 600_000;
/// The time after an outage in which running authorities reach their verdict.
const VERDICT_DELAY_MS: u64 = 2_000;
/// Fewer restored members cannot hide a saved version from a handoff.
const MIN_RESTARTED_MEMBERS: usize = 5;
/// Well above the time in which the log finds a stopped peer silent, and removes it.
const MAX_UNDETECTED_STOP_MS: u64 = 300_000;
/// A peer's clock runs slow by less than one part in this many.
const CLOCK_ERROR_DIVISOR: u64 = 100;
/// Above the log time that one outage counts as.
const MAX_OUTAGE_LOG_TIME_MS: u64 = 5_000;
/// Authorities ignore the announcement of a peer that is further behind. The log makes more epochs
/// in [`MAX_UNDETECTED_STOP_MS`].
pub(super) const MAX_ANNOUNCEMENT_LAG_EPOCHS: u64 = 64;
/// Well above the number of epochs for which an accepted announcement waits.
const MAX_INCLUSION_DELAY_EPOCHS: u64 = 26;

impl Directory {
    /// Whether the log counted a process as active long after the last time that its disk shows, so
    /// that the disk is an old copy. The disk has the epoch `stored`, and the Unix time
    /// `running_until_ms` if the process ran on without a later epoch.
    pub(super) fn has_outdated_disk(
        &self,
        stored: &Self,
        running_until_ms: u64,
        identity_key: &VerifyingKey,
    ) -> bool {
        let peers = stored.find_peer(identity_key).zip(self.find_known_peer(identity_key));
        let Some(((stored_id, stored_peer), (peer_id, peer))) = peers else { return false };
        let active_until_ms = match peer.status {
            PeerStatus::Active => self.log_time_ms(),
            _ => peer.status_changed_ms,
        };
        let outages = self.iter_outages().filter(|outage| outage.first_epoch > stored.epoch());
        let running_ms = outages.fold(
            running_until_ms.saturating_sub(stored.time_ms()),
            |running_ms, outage| {
                // The log time omits this part of the running time.
                let end_ms = outage.end_ms.min(running_until_ms);
                let stalled_ms = end_ms.saturating_sub(outage.start_ms);
                running_ms.saturating_sub(stalled_ms.saturating_sub(MAX_OUTAGE_LOG_TIME_MS))
            },
        );
        let margin_ms =
            running_ms.saturating_add(running_ms / CLOCK_ERROR_DIVISOR + MAX_UNDETECTED_STOP_MS);
        // After a stop of all peers, this one may have had no running neighbour to report it.
        let may_be_unreported = || {
            let outage = self.iter_outages().find(|outage| outage.first_epoch > stored.epoch());
            outage.is_some_and(|it| it.start_ms.saturating_sub(stored.time_ms()) <= margin_ms)
                && !self.has_voter_running_since(stored)
        };
        (stored_id, stored_peer.incarnation) == (peer_id, peer.incarnation)
            && active_until_ms.saturating_sub(stored.log_time_ms()) > margin_ms
            && !may_be_unreported()
    }

    /// Whether a later incarnation of the peer has made a statement, for which it must have stored a
    /// later epoch than `stored`. The caller's own process must be unannounced.
    pub(super) fn has_later_incarnation(&self, stored: &Self, identity_key: &VerifyingKey) -> bool {
        let peers = stored.find_peer(identity_key).zip(self.find_known_peer(identity_key));
        let Some(((stored_id, stored_peer), (peer_id, peer))) = peers else { return false };
        let max_epoch = stored.epoch() + MAX_ANNOUNCEMENT_LAG_EPOCHS + MAX_INCLUSION_DELAY_EPOCHS;
        // An empty log shows nothing about the store.
        stored.epoch() > 0
            && stored_id == peer_id
            && peer.incarnation > stored_peer.incarnation
            && peer.statement_epoch > max_epoch
    }

    /// Whether every quorum of this epoch includes an authority with the incarnation that it had in
    /// `earlier`. Fewer such authorities could all be stopped, but unreported.
    fn has_voter_running_since(&self, earlier: &Self) -> bool {
        let unchanged = self.signers.members.keys().filter(|&&peer_id| {
            let peers = earlier.get_peer(peer_id).zip(self.get_peer(peer_id));
            peers.is_some_and(|(earlier_peer, peer)| {
                peer.is_reachable() && peer.incarnation == earlier_peer.incarnation
            })
        });
        // A recovery epoch has no voters.
        self.count_recoveries() == earlier.count_recoveries()
            && unchanged.count() >= self.signers.get_honest_threshold()
    }

    /// Whether a restarted member of the active configuration of `shard` may have an old store.
    pub fn is_restored(&self, shard: ShardId) -> bool {
        self.get_restore_epoch(shard).is_some()
    }

    /// Whether a handoff of `shard` should wait, because a verdict on a restore may be imminent.
    pub fn is_restore_undecided(&self, shard: ShardId) -> bool {
        self.iter_recent_outages().any(|(_, outage)| {
            // Genesis has no signed time, so an outage precedes epoch 1.
            outage.first_epoch > 1
                && self.time_ms() < outage.end_ms.saturating_add(VERDICT_DELAY_MS)
                && self.has_restarted_committee(shard, outage)
        })
    }

    fn has_restarted_committee(&self, shard: ShardId, outage: &LogOutage) -> bool {
        let members =
            self.get_configuration(shard).seats.map(|it| self.get_listed_peer(it.peer_id));
        let restarted = members.iter().filter(|peer| peer.statement_epoch >= outage.first_epoch);
        restarted.count() >= MIN_RESTARTED_MEMBERS
    }

    pub(super) fn get_restore_epoch(&self, shard: ShardId) -> Option<u64> {
        match self.extensions.get_row(TableId::RestoredShards, shard.0)? {
            &ExtensionRow::RestoredShard { number, verdict_epoch } => {
                (number == self.get_configuration_number(shard)?).then_some(verdict_epoch)
            }
            _ => None,
        }
    }

    /// Iterates over the keys and rows of the outages for which a restore can be attested.
    pub(super) fn iter_recent_outages(&self) -> impl Iterator<Item = (u32, &LogOutage)> {
        self.iter_outage_rows().filter(|(_, outage)| {
            !outage.is_rollback
                && self.time_ms() <= outage.end_ms.saturating_add(ATTESTATION_PERIOD_MS)
        })
    }

    /// Returns the set of which a quorum must attest `finding`.
    pub(super) fn get_attesters(&self, finding: Finding) -> &AuthoritySet {
        let outage = self.iter_outage_rows().find(|&(key, _)| {
            [Finding::Restore(key), Finding::EarlierRestore(key)].contains(&finding)
        });
        outage.map_or(self.get_authorities(), |(_, outage)| &outage.authorities)
    }

    pub(super) fn evaluate_restore(&self, outage_key: u32) -> Option<Change> {
        let (_, outage) = self.iter_recent_outages().find(|&(key, _)| key == outage_key)?;
        Some(Change::Restore(outage_key, outage.clone()))
    }

    pub(super) fn insert_restore(&mut self, outage_key: u32, mut outage: LogOutage) {
        let epoch = self.epoch();
        for (shard, active) in self.shards.clone().iter() {
            let (number, activation) = (active.number, self.get_activation(ShardId(shard)));
            if activation.is_none_or(|activation| activation.time_ms < outage.end_ms) {
                let row = ExtensionRow::RestoredShard { number, verdict_epoch: epoch };
                self.insert_extension_row(TableId::RestoredShards, shard, row);
            } else if self.has_restarted_committee(ShardId(shard), &outage) {
                // A handoff since the outage may already have trusted the seals of old stores.
                let row = ExtensionRow::RolledBackShard { number, proof_epoch: epoch };
                self.insert_extension_row(TableId::RolledBackShards, shard, row);
            }
        }
        outage.is_rollback = true;
        self.set_outage(outage_key, outage);
        self.insert_extension_row(TableId::Restores, outage_key, ExtensionRow::Restore);
    }
}
