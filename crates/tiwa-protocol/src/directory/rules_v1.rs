//! Version 1 of the rules that derive an epoch, and the switch to version 2.
//!
//! An upgraded authority may hold a lock on a block that others have already decided, so a block
//! that a version 1 build can decode must derive the same epoch in this build. Version 2 therefore
//! starts with the first entry that such a build cannot decode. Every start of a peer submits one.

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::Signature;

use super::{
    Credential, Directory, DrainReason, GroupId, PeerId, PeerInfo,
    extension::{ExtensionRow, TableId},
    guards::compute_guard_target,
};
use crate::placement::can_seat_committee;

/// The encoding of a [`Credential`] in [`super::StatementKind::AnnounceV1`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialV1(pub GroupId, pub Signature);

impl From<CredentialV1> for Credential {
    fn from(CredentialV1(group, signature): CredentialV1) -> Self {
        Self { group, signature, is_designated: false }
    }
}

impl Directory {
    /// Returns the first epoch of version 2 of the rules, or `None` while version 1 applies.
    pub(super) fn get_rules_v2_epoch(&self) -> Option<u64> {
        match self.extensions.get_row(TableId::RuleVersions, 2)? {
            &ExtensionRow::RuleVersion { first_epoch } => Some(first_epoch),
            _ => None,
        }
    }

    /// Switches to version 2 and designates the founders, unless that has happened.
    pub(super) fn start_rules_v2(&mut self) {
        if self.get_rules_v2_epoch().is_none() {
            let row = ExtensionRow::RuleVersion { first_epoch: self.epoch() };
            self.insert_extension_row(TableId::RuleVersions, 2, row);
            for peer_id in (0..self.founders.len() as u32).map(PeerId) {
                self.set_designated(peer_id, self.get_known_peer(peer_id).is_some());
            }
        }
    }

    /// Returns the stored `checkpoint` of this network, with the founders that it omits.
    pub(super) fn restore_checkpoint(&self, checkpoint: &Self) -> Self {
        let mut restored = checkpoint.clone();
        restored.founders = self.founders.clone();
        restored
    }

    /// Selects guards and authorities by seniority.
    pub(super) fn assign_roles_v1(&mut self) {
        self.balance_guards_v1();
        let mut members = self.get_authorities().members.keys().copied();
        let outgoing = members.find(|&peer_id| self.get_listed_peer(peer_id).is_departing());
        self.replace_authority(outgoing, |_, _, peer| Some(peer.admitted_ms));
    }

    fn balance_guards_v1(&mut self) {
        let target_count = compute_guard_target(self.iter_unremoved_peers().count());
        let guards: Vec<_> =
            self.iter_unremoved_peers().filter(|(_, peer)| peer.is_selected_as_guard()).collect();
        if guards.len() > target_count || !can_seat_committee(self.get_candidates().iter().copied())
        {
            self.cancel_last_promotion();
        } else if guards.len() < target_count {
            let mut peers: Vec<_> =
                self.iter_unremoved_peers().filter(|(_, peer)| self.is_promotable(peer)).collect();
            peers.sort_by_cached_key(|&(peer_id, peer)| {
                let group_guards = guards.iter().filter(|(_, guard)| guard.group == peer.group);
                (group_guards.count(), peer.admitted_ms, peer_id)
            });
            let selected = peers.into_iter().find(|&(id, _)| self.can_seat_committee_without(id));
            if let Some((peer_id, peer)) = selected {
                let drain = Some(DrainReason::Promotion);
                self.set_peer(peer_id, PeerInfo { drain, ..peer.clone() });
            }
        }
    }
}
