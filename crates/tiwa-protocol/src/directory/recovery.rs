//! Restarts a log that has lost its quorum of authorities.
//!
//! The surviving authorities stop voting and report. The *recovery epoch* follows the highest epoch
//! that they hold or have locked, and makes them the next set. The groups certify it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{Signature, SigningKey, VerifyingKey},
};

use super::{
    AuthoritySet, Block, Certificate, CertifiedGroups, Directory,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
};

const REPORT_DOMAIN: &str = "tiwa/2/authority-report";
/// Failure detection takes under half of this. Until then the log would select dead machines.
const REPLACEMENT_DELAY_MS: u64 = 30_000;

/// An authority's final statement on the log whose voting it has stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuthorityReport {
    identity_key: VerifyingKey,
    /// The number of earlier recoveries.
    recovery_count: u32,
    /// The signer's latest certified epoch.
    epoch: u64,
    /// The signer's latest block of the next epoch that has a quorum of prevotes.
    lock: Option<(Block, Certificate)>,
    /// Over the network ID and the fields after `identity_key`.
    signature: Signature,
}

/// Its hash is the history hash of a recovery epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RecoveryRecord {
    /// The last certified epoch, whose groups certify the recovery.
    pub anchor: CertifiedGroups,
    /// The hash of the previous epoch: `anchor`, or a locked successor of it.
    base_hash: Digest,
    pub authorities: AuthoritySet,
}

/// An uncertified recovery epoch.
pub struct RecoveryPlan {
    /// The state after the recovery.
    pub directory: Directory,
    /// The number of reporters that may lie or have an old disk.
    pub tolerated_fault_count: usize,
    pub(super) base_hash: Digest,
}

/// Why a recovery cannot proceed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    /// The report at this index has an invalid signature or lock, or is about another recovery.
    #[error("report {} is modified, or is from another network or an earlier recovery", .0 + 1)]
    InvalidReport(usize),
    /// The report at this index names an epoch that the caller's directory has not reached.
    #[error("report {} names a later epoch than any peer supplied; start its peer", .0 + 1)]
    MissingEpoch(usize),
    /// Too few authorities have reported.
    #[error("{actual} authorities have reported, but a safe recovery needs {required}")]
    TooFewReports {
        /// The lower count of the two sets that must report.
        actual: usize,
        /// The minimum.
        required: usize,
    },
    /// The log has never had a certified epoch.
    #[error("the network has no certified epoch; found it again")]
    NoEpoch,
    /// The proposal does not follow from the caller's directory.
    #[error("the proposal is modified, or does not start from the latest epoch; propose again")]
    Mismatch,
    /// The group has voted in this round or in an earlier one, and cannot vote in the proposal's.
    #[error("this group's latest vote is in round {0}; the proposal must be for the next round")]
    WrongRound(u32),
    /// The group has confirmed another proposal in this round.
    #[error("this group confirmed another proposal in round {0}; that one must be resumed")]
    Locked(u32),
}

impl AuthorityReport {
    /// The caller must have durably stopped voting.
    pub(super) fn sign(
        directory: &Directory,
        lock: Option<(Block, Certificate)>,
        identity_key: &SigningKey,
    ) -> Self {
        let (recovery_count, epoch) = (directory.count_recoveries(), directory.epoch());
        let value = (directory.network_id, recovery_count, epoch, &lock);
        let signature = identity_key.sign_value(REPORT_DOMAIN, &value);
        Self { identity_key: identity_key.verifying_key(), recovery_count, epoch, lock, signature }
    }

    fn is_valid_for(&self, directory: &Directory) -> bool {
        let value = (directory.network_id, self.recovery_count, self.epoch, &self.lock);
        // A rollback lowers the count and lets the signer vote again, so an old report proves no stop.
        let may_be_from_lost_branch = self.epoch < directory.epoch().saturating_sub(1)
            && directory.iter_outages().any(|outage| outage.is_rollback);
        self.recovery_count == directory.count_recoveries()
            && !may_be_from_lost_branch
            && self.identity_key.verify_value(REPORT_DOMAIN, &value, &self.signature).is_ok()
    }
}

impl RecoveryRecord {
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/2/recovery", self)
    }
}

impl Directory {
    /// Counts the recoveries so far.
    pub fn count_recoveries(&self) -> u32 {
        self.extensions.iter_rows(TableId::Recoveries).count() as u32
    }

    /// Derives the recovery epoch from `reports`. `self` is a peer's directory, and is at least as
    /// late as every report.
    pub fn plan_recovery(
        &self,
        reports: &[AuthorityReport],
    ) -> Result<RecoveryPlan, RecoveryError> {
        let anchor = CertifiedGroups::new(self).ok_or(RecoveryError::NoEpoch)?;
        let base = self.derive_base(reports)?;
        let list_reporters = |set: &AuthoritySet| -> BTreeMap<_, _> {
            let members = set.members.clone().into_iter();
            members.filter(|(_, key)| reports.iter().any(|it| it.identity_key == *key)).collect()
        };
        // No authority voted on a recovery epoch.
        let base_signers = Some(&base.signers).filter(|_| !base.is_recovery_epoch());
        let mut tolerated_fault_count = usize::MAX;
        for set in base_signers.into_iter().chain([base.get_authorities()]) {
            let (actual, required) = (list_reporters(set).len(), set.get_honest_threshold());
            let surplus_count = (actual.checked_sub(required))
                .ok_or(RecoveryError::TooFewReports { actual, required })?;
            tolerated_fault_count = tolerated_fault_count.min(surplus_count).min(required - 1);
        }

        let mut next = base.begin_epoch(base.time_ms());
        let (generation, epoch) = (base.get_authorities().generation + 1, next.epoch());
        let members = anchor.parameters.list_group_keys();
        next.signers = AuthoritySet { generation, first_epoch: epoch, members };
        let authorities = AuthoritySet {
            generation: generation + 1,
            first_epoch: epoch + 1,
            members: list_reporters(base.get_authorities()),
        };
        next.authorities.insert(0, authorities.clone(), epoch);
        let base_hash = base.compute_epoch_hash();
        let record = RecoveryRecord { anchor, base_hash, authorities };
        next.header.history_hash = record.compute_hash();
        next.start_rules_v2();
        let row = ExtensionRow::Recovery(record.into());
        next.insert_extension_row(TableId::Recoveries, self.count_recoveries(), row);
        next.complete_header();
        Ok(RecoveryPlan { directory: next, tolerated_fault_count, base_hash })
    }

    /// Whether the log has had time to detect the failures that caused its last recovery.
    pub(super) fn may_replace_authorities(&self) -> bool {
        self.find_last_recovery().is_none_or(|record| {
            self.log_time_ms() >= record.anchor.proof.header.log_time_ms + REPLACEMENT_DELAY_MS
        })
    }

    fn is_recovery_epoch(&self) -> bool {
        self.find_last_recovery()
            .is_some_and(|record| record.authorities.first_epoch == self.epoch() + 1)
    }

    fn find_last_recovery(&self) -> Option<&RecoveryRecord> {
        match self.extensions.iter_rows(TableId::Recoveries).last()? {
            (_, ExtensionRow::Recovery(record)) => Some(record),
            _ => None,
        }
    }

    /// Returns the epoch of the latest reported lock, which a lost authority may have decided and
    /// published, or else this epoch.
    fn derive_base(&self, reports: &[AuthorityReport]) -> Result<Self, RecoveryError> {
        let mut locked_epochs = BTreeMap::new();
        for (index, report) in reports.iter().enumerate() {
            if !report.is_valid_for(self) {
                return Err(RecoveryError::InvalidReport(index));
            } else if report.epoch > self.epoch() {
                return Err(RecoveryError::MissingEpoch(index));
            } else if report.epoch == self.epoch()
                && let Some((block, prevotes)) = &report.lock
            {
                let epoch = block
                    .derive_locked_epoch(prevotes, self, &mut SignatureCache::default())
                    .ok_or(RecoveryError::InvalidReport(index))?;
                locked_epochs.insert(prevotes.ballot.round, epoch);
            }
        }
        Ok(locked_epochs.pop_last().map_or_else(|| self.clone(), |(_, epoch)| epoch))
    }
}
