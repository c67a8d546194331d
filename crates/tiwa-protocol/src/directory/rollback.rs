//! Detects that the log has lost epochs, because its authorities were restored from old disks.
//!
//! The restored authorities see the lost period as an outage of the log. Any certified epoch from
//! inside that outage therefore proves the rollback.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    AuthorityProof, AuthoritySet, Directory, Entry, EntryError, GroupDecision, ParameterChange,
    epoch::EpochHeader,
    extension::{ExtensionRow, TableId},
    validation::{Change, require},
};
use crate::placement::ShardId;

/// Longer than the interval between the epochs of an idle log.
const MIN_OUTAGE_MS: u64 = 5_000;
/// The log keeps this many of the latest outages, and as many of the longest earlier ones.
const RETAINED_OUTAGE_COUNT: usize = 8;
/// After this long, the keys of former authorities can no longer claim a rollback.
const PROOF_PERIOD_MS: u64 = 30 * 86_400_000;
/// Bounds a client's stored directory. A proof has about 1.3 kB.
const MAX_CLIENT_PROOF_COUNT: usize = 16;

/// A period in which the log has no epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogOutage {
    /// The Unix time of the last epoch before it.
    pub start_ms: u64,
    /// The Unix time of `first_epoch`.
    pub end_ms: u64,
    /// Whether epochs of this period existed, and are lost.
    pub is_rollback: bool,
    /// `end_ms` before any correction of the time.
    original_end_ms: u64,
    /// The first epoch after it.
    pub(super) first_epoch: u64,
    /// The set that voted on `first_epoch`, on either branch.
    pub(super) authorities: AuthoritySet,
}

/// Evidence of an epoch that a log has lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RollbackProof {
    /// The epoch with its certificate.
    Epoch(Box<AuthorityProof>),
    /// The groups' checkpoint of the epoch, which has replaced the earlier certificates.
    Checkpoint(Box<GroupDecision>),
}

impl From<RollbackProof> for Entry {
    fn from(proof: RollbackProof) -> Self {
        match proof {
            RollbackProof::Epoch(proof) => Self::Rollback(proof),
            RollbackProof::Checkpoint(decision) => Self::LostCheckpoint(decision),
        }
    }
}

impl LogOutage {
    fn is_expired(&self, time_ms: u64) -> bool {
        time_ms > self.end_ms.saturating_add(PROOF_PERIOD_MS)
    }

    fn contains_epoch(&self, header: &EpochHeader) -> bool {
        header.number >= self.first_epoch && header.time_ms < self.end_ms
    }
}

impl Directory {
    /// Iterates over the retained outages, oldest first. Every rollback is retained.
    pub fn iter_outages(&self) -> impl Iterator<Item = &LogOutage> {
        self.iter_outage_rows().map(|(_, outage)| outage)
    }

    /// Whether a rollback was proven after the active configuration of `shard` started.
    pub fn is_rolled_back(&self, shard: ShardId) -> bool {
        self.get_rollback_epoch(shard).is_some()
    }

    /// Returns the outage in which this log has lost the epoch of `earlier`.
    pub fn find_lost_period(&self, earlier: &Self) -> Option<&LogOutage> {
        self.iter_outages().find(|outage| outage.contains_epoch(&earlier.header))
    }

    /// Whether this epoch follows `other`. A restored branch follows the epochs that it has lost,
    /// although their numbers may be higher.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let has_lost = |later: &Self, earlier: &Self| {
            later.has_lost_epoch(&earlier.header) && !earlier.has_corrected_time_of(later)
        };
        has_lost(self, other) || (self.epoch() > other.epoch() && !has_lost(other, self))
    }

    /// Returns a proof from `earlier` of a rollback that this log has yet to record.
    pub fn find_rollback_proof(&self, earlier: &Self) -> Option<RollbackProof> {
        self.find_lost_period(earlier)?;
        // The lost branch may have replaced most authorities since any of its earlier proofs.
        let (latest, bridges) = (earlier.to_proof(), earlier.list_bridges());
        let changes = earlier.authority_proofs.iter().map(|proof| &**proof);
        let anchors = bridges.iter_anchors().map(|anchor| &anchor.proof);
        let mut proofs = latest.iter().chain(changes).chain(anchors);
        if let Some(proof) = proofs.find(|proof| self.validate_rollback(proof).is_ok()) {
            return Some(RollbackProof::Epoch(proof.clone().into()));
        }
        (earlier.iter_checkpoint_decisions())
            .find(|decision| self.validate_lost_checkpoint(decision).is_ok())
            .map(|decision| RollbackProof::Checkpoint(decision.into()))
    }

    /// Drops the proofs of authority sets that a client does not keep for [`Self::find_rollback_proof`].
    pub(super) fn retain_rollback_proofs(&mut self) {
        if self.authority_proofs.len() <= MAX_CLIENT_PROOF_COUNT {
            return;
        }
        let mut retained: Vec<Arc<AuthorityProof>> = Vec::new();
        for proof in self.authority_proofs.iter() {
            retained.push(proof.clone());
            if retained.len() > MAX_CLIENT_PROOF_COUNT {
                // A proof is redundant if the next one is also valid for the previous set.
                let redundant_index = (1..MAX_CLIENT_PROOF_COUNT).find(|index| {
                    retained[index + 1].has_honest_voter_of(&retained[index - 1].signers)
                });
                retained.remove(redundant_index.unwrap_or(0));
            }
        }
        self.authority_proofs = Arc::new(retained);
    }

    /// Whether `other` is an earlier epoch, whose later time this log has since corrected.
    pub(super) fn has_corrected_time_of(&self, other: &Self) -> bool {
        self.iter_outages().filter(|own| own.end_ms < own.original_end_ms).any(|own| {
            (other.iter_outages())
                .any(|it| (it.first_epoch, it.end_ms) == (own.first_epoch, own.original_end_ms))
        })
    }

    pub(super) fn has_lost_epoch(&self, header: &EpochHeader) -> bool {
        self.iter_outages().any(|outage| outage.contains_epoch(header))
    }

    pub(super) fn get_rollback_epoch(&self, shard: ShardId) -> Option<u64> {
        match self.extensions.get_row(TableId::RolledBackShards, shard.0)? {
            &ExtensionRow::RolledBackShard { number, proof_epoch } => {
                (number == self.get_configuration_number(shard)?).then_some(proof_epoch)
            }
            _ => None,
        }
    }

    pub(super) fn validate_rollback(&self, proof: &AuthorityProof) -> Result<Change, EntryError> {
        // The groups certify a recovery epoch, whose set may be too small for the other condition.
        self.validate_lost_epoch(proof, |outage| {
            proof.has_honest_voter_of(&outage.authorities)
                || proof.signers.members == self.get_parameters().list_group_keys()
        })
    }

    pub(super) fn validate_lost_checkpoint(
        &self,
        decision: &GroupDecision,
    ) -> Result<Change, EntryError> {
        let ParameterChange::Checkpoint(anchor) = &decision.change else {
            return Err(EntryError::InvalidChange("the decision is not a checkpoint"));
        };
        self.validate_lost_epoch(&anchor.proof, |_| {
            decision.is_signed_by(self.network_id, &self.get_parameters().list_group_keys())
        })
    }

    /// `is_trusted` gets the outage that contains `proof`, and checks who stands behind the epoch.
    fn validate_lost_epoch(
        &self,
        proof: &AuthorityProof,
        is_trusted: impl FnOnce(&LogOutage) -> bool,
    ) -> Result<Change, EntryError> {
        let (key, outage) = (self.iter_outage_rows())
            .find(|(_, outage)| outage.contains_epoch(&proof.header))
            .ok_or(EntryError::InvalidChange("the epoch is not from an outage of the log"))?;
        let is_proven =
            outage.is_rollback && self.extensions.get_row(TableId::Restores, key).is_none();
        require(!is_proven && !outage.is_expired(self.time_ms()), EntryError::Obsolete)?;
        require(
            is_trusted(outage) && proof.verify(self.network_id).is_ok(),
            EntryError::InvalidChange("the authorities of the outage did not certify the epoch"),
        )?;
        Ok(Change::Rollback(key, LogOutage { is_rollback: true, ..outage.clone() }))
    }

    pub(super) fn insert_rollback(&mut self, key: u32, outage: LogOutage) {
        self.set_outage(key, outage);
        self.extensions.remove_row(TableId::Restores, key, self.header.number);
        for (shard, active) in self.shards.clone().iter() {
            let row =
                ExtensionRow::RolledBackShard { number: active.number, proof_epoch: self.epoch() };
            self.insert_extension_row(TableId::RolledBackShards, shard, row);
        }
    }

    /// Records the time since the previous epoch, which had `start_ms`, if that is an outage.
    pub(super) fn record_outage(&mut self, start_ms: u64) {
        let (end_ms, first_epoch) = (self.time_ms(), self.epoch());
        if end_ms - start_ms < MIN_OUTAGE_MS {
            return;
        }
        let key = self.iter_outage_rows().last().map_or(0, |(key, _)| key + 1);
        let authorities = self.signers.clone();
        self.set_outage(
            key,
            LogOutage {
                start_ms,
                end_ms,
                original_end_ms: end_ms,
                is_rollback: false,
                first_epoch,
                authorities,
            },
        );
        let mut older: Vec<_> = (self.iter_outage_rows().filter(|(_, outage)| !outage.is_rollback))
            .map(|(key, outage)| {
                (!outage.is_expired(end_ms), outage.end_ms.saturating_sub(outage.start_ms), key)
            })
            .collect();
        older.truncate(older.len().saturating_sub(RETAINED_OUTAGE_COUNT));
        if older.len() > RETAINED_OUTAGE_COUNT
            && let Some((.., shortest_key)) = older.into_iter().min()
        {
            self.extensions.remove_row(TableId::Outages, shortest_key, first_epoch);
        }
    }

    /// Sets the time back to `time_ms`. No outage may end later, or it would contain coming epochs.
    pub(super) fn correct_time(&mut self, time_ms: u64) {
        self.header.time_ms = time_ms;
        let shortened: Vec<_> = (self.iter_outage_rows())
            .filter(|(_, outage)| outage.end_ms > time_ms)
            .map(|(key, outage)| (key, LogOutage { end_ms: time_ms, ..outage.clone() }))
            .collect();
        for (key, outage) in shortened {
            self.set_outage(key, outage);
        }
        self.complete_header();
    }

    pub(super) fn set_outage(&mut self, key: u32, outage: LogOutage) {
        self.insert_extension_row(TableId::Outages, key, ExtensionRow::Outage(outage.into()));
    }

    pub(super) fn iter_outage_rows(&self) -> impl Iterator<Item = (u32, &LogOutage)> {
        self.extensions.iter_rows(TableId::Outages).filter_map(|(key, row)| match row {
            ExtensionRow::Outage(outage) => Some((key, &**outage)),
            _ => None,
        })
    }
}
