//! The peers that vote on epochs, and the rule that selects them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::VerifyingKey,
};

use super::{Directory, DrainReason, PeerId, PeerInfo, PeerStatus};

/// The size of a full authority set. In a network with fewer peers, every peer is an authority.
pub const AUTHORITY_COUNT: usize = 13;

/// A replacement never gives one group more authorities than the fault budget.
const MAX_AUTHORITIES_PER_GROUP: usize = 4;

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

impl AuthoritySet {
    /// Returns the smallest count above two thirds of the members: 9 of 13.
    pub fn get_quorum(&self) -> usize {
        self.members.len() * 2 / 3 + 1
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

    /// Adds the longest-lived eligible peer of the least represented group, if there is one.
    /// `is_eligible` also receives the number of members in the peer's group.
    pub(super) fn add_member(
        &mut self,
        directory: &Directory,
        is_eligible: impl Fn(&PeerInfo, usize) -> bool,
    ) -> bool {
        let groups: Vec<_> =
            self.members.keys().map(|&id| directory.get_listed_peer(id).group).collect();
        let count_members = |peer: &PeerInfo| groups.iter().filter(|&&id| id == peer.group).count();
        let selected = directory
            .iter_peers()
            .filter(|&(id, peer)| !self.contains(id) && is_eligible(peer, count_members(peer)))
            .min_by_key(|&(id, peer)| (count_members(peer), peer.admitted_ms, id));
        self.members.extend(selected.map(|(peer_id, peer)| (peer_id, peer.identity_key)));
        selected.is_some()
    }
}

impl Directory {
    /// Replaces one removed or departing authority, or fills one vacancy. The set never shrinks:
    /// without a replacement, a removed authority stays a member.
    pub(super) fn update_authorities(&mut self) {
        let is_departing = |peer: &PeerInfo| peer.drain == Some(DrainReason::Departure);
        let mut authorities = self.get_authorities().clone();
        let outgoing = authorities.members.keys().copied().find(|&peer_id| {
            let peer = self.get_listed_peer(peer_id);
            peer.status == PeerStatus::Removed || is_departing(peer)
        });
        authorities.members.retain(|&peer_id, _| Some(peer_id) != outgoing);
        if authorities.members.len() < AUTHORITY_COUNT
            && authorities.add_member(self, |peer, group_member_count| {
                peer.is_routable()
                    && !is_departing(peer)
                    && group_member_count < MAX_AUTHORITIES_PER_GROUP
            })
        {
            authorities.generation += 1;
            authorities.first_epoch = self.epoch() + 1;
            self.authorities.insert(0, authorities, self.header.number);
        }
    }
}
