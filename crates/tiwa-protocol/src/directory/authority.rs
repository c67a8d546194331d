//! The peers that vote on epochs, and the rule that selects them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::VerifyingKey,
};

use super::{Directory, PeerId, PeerInfo};
use crate::placement::compute_score;

/// The size of a full authority set. A network with fewer founders starts with all of them.
pub const AUTHORITY_COUNT: usize = 13;

/// Operators are warned when [`Directory::count_spare_authorities`] is below this.
pub const MIN_SPARE_AUTHORITY_COUNT: usize = 3;

/// A replacement never gives one group more authorities than the fault budget.
pub(super) const MAX_AUTHORITIES_PER_GROUP: usize = 4;

/// The peers that vote on a range of epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthoritySet {
    /// The number of earlier sets. Consecutive sets differ by one admitted member.
    pub generation: u64,
    /// The first epoch that this set certifies.
    pub first_epoch: u64,
    /// Each member's identity key.
    pub members: BTreeMap<PeerId, VerifyingKey>,
}

/// Returns the smallest count above two thirds of `voter_count`.
pub(super) fn compute_quorum(voter_count: usize) -> usize {
    voter_count * 2 / 3 + 1
}

impl AuthoritySet {
    /// Returns the smallest count above two thirds of the members: 9 of 13.
    pub fn get_quorum(&self) -> usize {
        compute_quorum(self.members.len())
    }

    /// Returns the smallest count that includes an honest member: 5 of 13.
    pub fn get_honest_threshold(&self) -> usize {
        self.members.len() + 1 - self.get_quorum()
    }

    /// Whether `peer_id` is a member.
    pub fn contains(&self, peer_id: PeerId) -> bool {
        self.members.contains_key(&peer_id)
    }

    pub(super) fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/authorities", self)
    }

    /// Adds the peer with the lowest rank in the least represented group, if there is one.
    /// `compute_rank` also receives the number of members in the peer's group, and returns `None`
    /// for an ineligible peer.
    pub(super) fn add_member(
        &mut self,
        directory: &Directory,
        compute_rank: impl Fn(PeerId, &PeerInfo, usize) -> Option<u64>,
    ) -> bool {
        let groups: Vec<_> =
            self.members.keys().map(|&id| directory.get_listed_peer(id).group).collect();
        let selected = (directory.iter_peers().filter(|&(peer_id, _)| !self.contains(peer_id)))
            .filter_map(|(peer_id, peer)| {
                let member_count = groups.iter().filter(|&&group| group == peer.group).count();
                let rank = compute_rank(peer_id, peer, member_count)?;
                Some((member_count, rank, peer_id, peer.identity_key))
            })
            .min();
        self.members.extend(selected.map(|(.., peer_id, identity_key)| (peer_id, identity_key)));
        selected.is_some()
    }
}

impl PeerInfo {
    fn can_become_authority(&self) -> bool {
        self.is_routable() && self.has_placement_seed() && !self.is_departing()
    }
}

impl Directory {
    /// Returns the number of live designated machines, at most 4 a group, beyond the size of the
    /// authority set. Any that many can fail, and the others still fill the set.
    pub fn count_spare_authorities(&self) -> usize {
        self.count_usable_machines(None).saturating_sub(self.get_authorities().members.len())
    }

    /// Whether `peer_id` is an authority, and the other designated machines cannot fill the set.
    pub fn is_irreplaceable_authority(&self, peer_id: PeerId) -> bool {
        let authorities = self.get_authorities();
        authorities.contains(peer_id)
            && self.count_usable_machines(Some(peer_id)) < authorities.members.len()
    }

    fn count_usable_machines(&self, excluded_id: Option<PeerId>) -> usize {
        let mut machine_counts = vec![0; self.groups().len()];
        for (peer_id, peer) in self.iter_peers().filter(|(id, _)| Some(*id) != excluded_id) {
            let is_usable = self.is_designated(peer_id) && peer.can_become_authority();
            machine_counts[usize::from(peer.group.0)] += usize::from(is_usable);
        }
        machine_counts.iter().map(|&count| MAX_AUTHORITIES_PER_GROUP.min(count)).sum()
    }

    /// Makes one designated machine an authority: for a departing member, else for a vacancy, else
    /// for an undesignated member. The set never shrinks, so a member stays until it is replaced.
    pub(super) fn update_authorities(&mut self) {
        let key = hash_value("tiwa/2/authority-rank", &self.network_id).to_u64();
        let compute_rank = |directory: &Self, peer_id, peer: &PeerInfo| {
            // A peer that has not restarted since an upgrade is listed as active, but cannot vote.
            let is_upgraded = Some(peer.statement_epoch) >= directory.get_rules_v2_epoch();
            (is_upgraded && directory.is_designated(peer_id))
                .then(|| compute_score(key, peer.placement_seed.to_u64()))
        };
        let (departing, mut undesignated): (Vec<_>, Vec<_>) =
            (self.get_authorities().members.keys().copied())
                .partition(|&peer_id| self.get_listed_peer(peer_id).is_departing());
        undesignated.retain(|&peer_id| !self.is_designated(peer_id));
        let vacancies = departing.into_iter().map(Some).chain([None]);
        for outgoing in vacancies.chain(undesignated.into_iter().map(Some)) {
            if self.replace_authority(outgoing, compute_rank) {
                return;
            }
        }
    }

    /// Replaces `outgoing`, or fills a vacancy if it is `None`. Returns whether the set changed.
    pub(super) fn replace_authority(
        &mut self,
        outgoing: Option<PeerId>,
        compute_rank: impl Fn(&Self, PeerId, &PeerInfo) -> Option<u64>,
    ) -> bool {
        let mut authorities = self.get_authorities().clone();
        authorities.members.retain(|&peer_id, _| Some(peer_id) != outgoing);
        let has_changed = authorities.members.len() < AUTHORITY_COUNT
            && authorities.add_member(self, |peer_id, peer, member_count| {
                let is_eligible =
                    peer.can_become_authority() && member_count < MAX_AUTHORITIES_PER_GROUP;
                compute_rank(self, peer_id, peer).filter(|_| is_eligible)
            });
        if has_changed {
            authorities.generation += 1;
            authorities.first_epoch = self.epoch() + 1;
            self.authorities.insert(0, authorities, self.header.number);
        }
        has_changed
    }
}
