//! Derives the next epoch: its entries, then the changes that follow from the state alone.

use tiwa_crypto::{hash::hash_value, signature::SigningKey};

use super::{
    Ballot, Certificate, Directory, DrainReason, Entry, EntryError, GroupDecision, ParameterChange,
    PeerId, PeerInfo, PeerStatus, Role, Statement, StatementKind, VoteKind, extension::TableId,
    signature_cache::SignatureCache, validation::Change,
};

/// A longer gap between epochs is an outage, during which no peer could resume.
const MAX_LOG_TIME_STEP_MS: u64 = 4_000;
/// Follows about 6 s of detection.
const REMOVAL_TIMEOUT_MS: u64 = 8_000;
/// With a large core, removal also waits for the time of this many epochs like the current one. A peer
/// must receive the verdict, and its statement must be included.
const REMOVAL_EPOCH_COUNT: u64 = 5;
const MASS_SILENCE_REMOVAL_TIMEOUT_MS: u64 = 110_000;
const MIN_FORMER_PEERS: usize = 128;
const MAX_FORMER_PEERS: usize = 8_192;

impl Directory {
    /// Checks whether the next epoch could include `entry`.
    pub fn validate_entry(&self, entry: &Entry) -> Result<(), EntryError> {
        self.begin_epoch(0).compute_change(entry, &mut SignatureCache::default()).map(drop)
    }

    /// Derives the next epoch from `entries` at the Unix time `time_ms`, without consensus, for
    /// tests and simulators. The result has no certificate, so it cannot serve a sync request.
    pub fn apply_entries(&self, entries: &[Entry], time_ms: u64) -> Result<Self, EntryError> {
        self.derive_epoch(entries, time_ms, &mut SignatureCache::default())
    }

    /// Certifies the result of [`Self::apply_entries`] with a quorum of the keys that `get_key` returns.
    pub fn certify_epoch<'a>(&mut self, get_key: impl Fn(PeerId) -> &'a SigningKey) {
        let epoch_hash = Some(self.compute_epoch_hash());
        let ballot =
            Ballot { epoch: self.epoch(), round: 0, kind: VoteKind::Precommit, epoch_hash };
        let voters = self.signers.members.keys().take(self.signers.get_quorum());
        let signatures =
            voters.map(|&id| (id, ballot.sign(self.network_id, get_key(id)))).collect();
        self.set_certificate(Certificate { ballot, signatures });
    }

    /// Adds `duration_ms` to the log time, as a series of idle epochs would, for simulators.
    pub fn skip_log_time(&mut self, duration_ms: u64) {
        self.header.log_time_ms += duration_ms;
        self.certificate = None;
    }

    pub(super) fn derive_epoch(
        &self,
        entries: &[Entry],
        time_ms: u64,
        cache: &mut SignatureCache,
    ) -> Result<Self, EntryError> {
        let mut next = self.begin_epoch(time_ms);
        for entry in entries {
            next.apply_entry(entry, cache)?;
        }
        if next.has_rules_v5() {
            next.penalize_returned_peers(self);
        }
        next.advance_peers(next.log_time_ms() - self.log_time_ms());
        next.expire_penalties();
        if next.get_rules_v2_epoch().is_some() {
            next.balance_guards();
            if next.may_replace_authorities() {
                next.update_authorities();
            }
            next.record_outage(self.time_ms());
        } else {
            next.assign_roles_v1();
        }
        if next.has_rules_v5() {
            next.record_stalls();
            next.update_core_layout();
        }
        next.delist_removed_peers();
        next.describe_committees(self);
        next.header.history_hash =
            hash_value("tiwa/1/history", &(next.header.history_hash, entries));
        next.complete_header();
        Ok(next)
    }

    /// Returns the next epoch with no entry applied and an incomplete header.
    pub(super) fn begin_epoch(&self, time_ms: u64) -> Self {
        let mut next = self.clone();
        let elapsed_ms = time_ms.saturating_sub(self.time_ms());
        next.header.number += 1;
        next.header.history_hash = self.compute_epoch_hash();
        next.header.time_ms += elapsed_ms;
        next.header.log_time_ms += elapsed_ms.clamp(1, MAX_LOG_TIME_STEP_MS);
        next.certificate = None;
        next.signers = self.get_authorities().clone();
        next
    }

    pub(super) fn apply_entry(
        &mut self,
        entry: &Entry,
        cache: &mut SignatureCache,
    ) -> Result<(), EntryError> {
        let epoch = self.epoch();
        match self.compute_change(entry, cache)? {
            Change::Peer(peer_id, peer) => self.set_peer(peer_id, peer),
            Change::Peers(peers) => {
                peers.into_iter().for_each(|(id, peer)| self.set_peer(id, peer))
            }
            Change::IssuerFailed(peer_id, peer, is_failed) => {
                self.set_peer(peer_id, peer);
                self.set_issuer_failed(peer_id, is_failed);
            }
            Change::VoucherGeneration(peer_id, peer) => {
                self.set_peer(peer_id, peer);
                self.end_generation();
            }
            Change::IssuerPromotion(peer_id, peer) => {
                self.promote_issuer(peer.identity_key);
                self.set_peer(peer_id, peer);
            }
            Change::Rules(peer_id, peer, version) => {
                self.start_rules(version);
                self.set_peer(peer_id, peer);
            }
            Change::Shard(shard, row, record) => {
                self.penalize_skipped_peers(shard, &record.skipped);
                self.set_shard(shard, row);
                self.activations.insert(shard.0, record, epoch);
            }
            Change::Parameters(parameters) => {
                if self.has_rules_v5() {
                    self.retire_omitted_issuers(&parameters.issuers);
                }
                self.parameters.insert(0, parameters, epoch);
            }
            Change::LinkRateCeiling(parameters) => self.lower_link_rate_ceiling(parameters),
            Change::Revocation(group, identity_key) => self.insert_revocation(group, identity_key),
            Change::Admission(admission) => {
                self.start_rules_v2();
                self.apply_admission(admission);
            }
            Change::Designation(record) => {
                self.start_rules_v2();
                self.insert_designation(record);
            }
            Change::StableAddresses(group, row) => {
                self.start_rules_v2();
                self.insert_extension_row(TableId::StableAddresses, group.0.into(), row);
            }
            Change::Delegates(group, row) => {
                self.insert_extension_row(TableId::Delegates, group.0.into(), row)
            }
            Change::CodeRevocation(row) => self.insert_revoked_code(row),
            Change::Rollback(key, outage) => self.insert_rollback(key, outage),
            Change::Restore(key, outage) => self.insert_restore(key, outage),
            Change::LinkOutage(peer_id, peer, has_outage) => {
                self.set_link_outage(peer_id, has_outage);
                self.set_peer(peer_id, peer);
            }
            Change::RelayRefusal(peer_id, peer, is_refusing) => {
                self.set_relay_refusal(peer_id, is_refusing);
                self.set_peer(peer_id, peer);
            }
            Change::ShedSeats(peer_id, peer) => {
                self.shed_seats(peer_id);
                self.set_peer(peer_id, peer);
            }
            Change::StoreFull(peer_id, peer, is_full) => {
                self.set_store_full(peer_id, is_full);
                self.set_peer(peer_id, peer);
            }
        }
        if let Entry::Statement(Statement {
            kind: StatementKind::Announce { .. } | StatementKind::AnnounceWithTicket(..),
            ..
        }) = entry
        {
            self.start_rules(5);
        }
        if let Entry::Activation(activation) = entry {
            self.carry_abandonment(&activation.proposal);
        }
        if let Entry::GroupDecision(decision @ GroupDecision { change, .. }) = entry {
            match change {
                ParameterChange::Checkpoint(anchor) => self.insert_checkpoint(anchor, decision),
                ParameterChange::AbandonShards(ids) => self.abandon_configurations(ids),
                _ => {}
            }
        }
        Ok(())
    }

    /// Applies timeouts, assigns placement seeds, and completes the drains of peers that hold no seat.
    /// This epoch has advanced the log time by `step_ms`.
    fn advance_peers(&mut self, step_ms: u64) {
        let removal_timeout_ms = match self.has_rules_v5() && self.has_large_core() {
            true => REMOVAL_TIMEOUT_MS.max(REMOVAL_EPOCH_COUNT * step_ms),
            false => REMOVAL_TIMEOUT_MS,
        };
        let silent_count =
            self.iter_peers().filter(|(_, peer)| peer.status == PeerStatus::Silent).count();
        let is_mass_silence =
            silent_count > 3 && silent_count * 50 > self.iter_unremoved_peers().count();
        let changed_peers: Vec<_> = self
            .iter_unremoved_peers()
            .filter_map(|(peer_id, peer)| {
                let advanced =
                    self.advance_peer(peer_id, peer.clone(), is_mass_silence, removal_timeout_ms);
                (advanced != *peer).then_some((peer_id, advanced))
            })
            .collect();
        for (peer_id, peer) in changed_peers {
            self.set_peer(peer_id, peer);
        }
    }

    fn advance_peer(
        &self,
        peer_id: PeerId,
        mut peer: PeerInfo,
        is_mass_silence: bool,
        removal_timeout_ms: u64,
    ) -> PeerInfo {
        let log_time_ms = self.header.log_time_ms;
        peer.slow_until_ms.take_if(|until_ms| *until_ms <= log_time_ms);
        if !peer.has_placement_seed() && peer.admitted_ms < log_time_ms {
            peer.placement_seed = self.derive_placement_seed(peer.identity_key);
        }
        if peer.status == PeerStatus::Silent {
            // The flag outlives the mass silence, or the last 3 peers to resume would be removed.
            peer.is_removal_deferred |= is_mass_silence;
            let timeout_ms = if peer.is_removal_deferred {
                MASS_SILENCE_REMOVAL_TIMEOUT_MS
            } else {
                removal_timeout_ms
            };
            if log_time_ms >= peer.status_changed_ms + timeout_ms {
                peer.set_status(PeerStatus::Removed, log_time_ms);
            }
        }
        if self.groups()[usize::from(peer.group.0)].quota == 0 {
            peer.drain = Some(DrainReason::Departure);
        }
        match peer.drain.take_if(|_| self.get_seat_count(peer_id) == 0) {
            Some(DrainReason::Promotion) => peer.role = Role::Guard,
            Some(DrainReason::Departure) => peer.set_status(PeerStatus::Removed, log_time_ms),
            None => {}
        }
        peer
    }

    fn delist_removed_peers(&mut self) {
        let epoch = self.epoch();
        let delisted_peers: Vec<_> = self
            .iter_peers()
            .filter(|&(peer_id, peer)| {
                peer.status == PeerStatus::Removed
                    && self.get_seat_count(peer_id) == 0
                    && !self.get_authorities().contains(peer_id)
            })
            .map(|(peer_id, peer)| (peer_id, peer.clone()))
            .collect();
        // Twice the network's size is 20 hours of departures at 10% an hour.
        let max_former_count = match self.get_rules_v2_epoch() {
            Some(_) => (2 * self.iter_peers().count()).clamp(MIN_FORMER_PEERS, MAX_FORMER_PEERS),
            None => MAX_FORMER_PEERS,
        };
        for (peer_id, peer) in delisted_peers {
            if self.former_peers.iter().count() >= max_former_count
                && let Some((oldest_key, _)) =
                    self.former_peers.iter().min_by_key(|(_, peer)| peer.status_changed_ms)
            {
                self.former_peers.remove(oldest_key, epoch);
                self.set_designated(PeerId(oldest_key), false);
                self.release_join_code(PeerId(oldest_key));
            }
            self.set_store_full(peer_id, false);
            self.set_relay_refusal(peer_id, false);
            self.set_link_outage(peer_id, false);
            self.peers.remove(peer_id.0, epoch);
            self.former_peers.insert(peer_id.0, peer, epoch);
            self.reset_peer_indexes();
        }
    }
}
