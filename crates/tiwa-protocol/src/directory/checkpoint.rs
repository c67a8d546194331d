//! The groups' signatures on an authority set, which replace the proofs of the sets before it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    signature::{Signature, VerifyingKey},
};

use super::{
    CertifiedGroups, Directory, EntryError, GroupDecision, GroupId, ParameterChange, PeerId,
    authority::compute_quorum,
    entry::DECISION_DOMAIN,
    extension::{ExtensionRow, TableId},
    validation::require,
};

/// Consecutive checkpoints with the same groups. A receiver that has reached `first` knows those
/// groups, so it can verify `latest` without the authority sets in between.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CheckpointRun {
    pub first: CertifiedGroups,
    pub latest: CertifiedGroups,
    /// The other fields of the [`GroupDecision`] on `latest`.
    sequence: u64,
    signatures: BTreeMap<GroupId, Signature>,
}

impl CheckpointRun {
    pub fn is_signed_by(
        &self,
        network_id: Digest,
        group_keys: &BTreeMap<PeerId, VerifyingKey>,
    ) -> bool {
        self.to_decision().is_signed_by(network_id, group_keys)
    }

    fn to_decision(&self) -> GroupDecision {
        let change = ParameterChange::Checkpoint(Box::new(self.latest.clone()));
        GroupDecision { sequence: self.sequence, change, signatures: self.signatures.clone() }
    }
}

impl GroupDecision {
    pub(super) fn is_signed_by(
        &self,
        network_id: Digest,
        group_keys: &BTreeMap<PeerId, VerifyingKey>,
    ) -> bool {
        let value = (network_id, self.sequence, &self.change);
        self.signatures.len() >= compute_quorum(group_keys.len())
            && self.signatures.iter().all(|(group, signature)| {
                (group_keys.get(&group.to_voter_id()))
                    .is_some_and(|key| key.verify_value(DECISION_DOMAIN, &value, signature).is_ok())
            })
    }
}

impl Directory {
    /// Counts the changes of the authority set since the last checkpoint.
    pub fn count_changes_since_checkpoint(&self) -> u64 {
        let generation = self.get_checkpoint().map_or(0, CertifiedGroups::generation);
        self.signers.generation.saturating_sub(generation)
    }

    /// Returns the epoch of the latest checkpoint.
    pub fn get_checkpoint(&self) -> Option<&CertifiedGroups> {
        self.iter_checkpoint_runs().last().map(|(_, run)| &run.latest)
    }

    pub(super) fn validate_checkpoint(&self, anchor: &CertifiedGroups) -> Result<(), EntryError> {
        let is_current = anchor.parameters.decision_count == self.get_parameters().decision_count
            && anchor.epoch() <= self.epoch()
            && anchor.proof.is_endorsed_by(self.get_authorities())
            && !self.has_lost_epoch(&anchor.proof.header)
            && anchor.verify(self.network_id).is_ok();
        require(
            is_current,
            EntryError::InvalidChange(
                "a checkpoint needs an epoch that most current authorities certified",
            ),
        )
    }

    pub(super) fn insert_checkpoint(&mut self, anchor: &CertifiedGroups, decision: &GroupDecision) {
        let (key, first) = match self.iter_checkpoint_runs().last() {
            Some((key, run))
                if run.first.parameters.list_group_keys()
                    == anchor.parameters.list_group_keys() =>
            {
                (key, &run.first)
            }
            last => (last.map_or(0, |(key, _)| key + 1), anchor),
        };
        let run = CheckpointRun {
            first: first.clone(),
            latest: anchor.clone(),
            sequence: decision.sequence,
            signatures: decision.signatures.clone(),
        };
        self.insert_extension_row(TableId::Checkpoints, key, ExtensionRow::Checkpoint(run.into()));
        self.prune_authority_proofs();
    }

    pub(super) fn prune_authority_proofs(&mut self) {
        let replaced_ranges: Vec<_> = (self.iter_checkpoint_runs())
            .map(|(_, run)| run.first.generation() + 1..run.latest.generation())
            .collect();
        Arc::make_mut(&mut self.authority_proofs).retain(|proof| {
            !replaced_ranges.iter().any(|range| range.contains(&proof.signers.generation))
        });
    }

    /// Iterates over the latest decision of each run of checkpoints.
    pub(super) fn iter_checkpoint_decisions(&self) -> impl Iterator<Item = GroupDecision> {
        self.iter_checkpoint_runs().map(|(_, run)| run.to_decision())
    }

    fn iter_checkpoint_runs(&self) -> impl Iterator<Item = (u32, &CheckpointRun)> {
        self.extensions.iter_rows(TableId::Checkpoints).filter_map(|(key, row)| match row {
            ExtensionRow::Checkpoint(run) => Some((key, &**run)),
            _ => None,
        })
    }
}
