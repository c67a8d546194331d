//! The rule that selects guards.

use std::collections::BTreeSet;

use tiwa_crypto::{hash::hash_value, vss::SHARE_COUNT};

use super::{Directory, DrainReason, PeerId, PeerInfo, Role};
use crate::placement::{Candidate, MAX_SEATS_PER_GROUP, can_seat_committee, compute_score};

const MIN_GUARD_COUNT: usize = 3;
/// Stable addresses add guards only while this many storage peers remain: a committee and 2 spares.
const MIN_STORAGE_COUNT: usize = SHARE_COUNT + 2;
/// Each change starts the handoffs of one peer's seats.
const MAX_ROLE_CHANGES_PER_EPOCH: usize = 8;

/// Returns the number of guards for `peer_count` peers.
pub(super) fn compute_guard_target(peer_count: usize) -> usize {
    (peer_count / 8).max(MIN_GUARD_COUNT)
}

impl PeerInfo {
    /// Whether the peer is a guard that is not leaving, or is being promoted.
    pub(super) fn is_selected_as_guard(&self) -> bool {
        self.drain.map_or(self.role == Role::Guard, |reason| reason == DrainReason::Promotion)
    }
}

impl Directory {
    /// Orders the guards and the peers that could be promoted, best first.
    ///
    /// Designated machines come first, those at stable addresses before the others, and up to an even
    /// share for each group, so that no group takes the role by designating all its peers. The
    /// others follow by hash alone. The machines that the core needs are no candidates.
    pub fn rank_guard_candidates(&self) -> Vec<PeerId> {
        let key = hash_value("tiwa/2/guard-rank", &self.network_id).to_u64();
        let reserved = self.list_reserved_for_core();
        let is_free = |id, peer| !reserved.contains(&id) || self.has_stable_address(id, peer);
        let mut candidates: Vec<_> = self
            .iter_unremoved_peers()
            .filter(|&(id, peer)| {
                peer.is_selected_as_guard() || (self.is_promotable(peer) && is_free(id, peer))
            })
            .filter(|&(id, peer)| {
                peer.is_selected_as_guard() || !(self.has_rules_v4() && self.has_link_outage(id))
            })
            .map(|(id, peer)| (compute_score(key, peer.placement_seed.to_u64()), id, peer))
            .collect();
        // A designated guard keeps the role, because each new guard sees more clients' addresses.
        candidates.sort_by_cached_key(|&(score, peer_id, peer)| {
            (!self.has_stable_address(peer_id, peer), !peer.is_selected_as_guard(), score)
        });
        let group_count = self.groups().iter().filter(|group| group.quota > 0).count();
        let target_count = compute_guard_target(self.iter_unremoved_peers().count());
        let group_share = target_count.div_ceil(group_count).max(MIN_GUARD_COUNT);
        let mut designated_counts = vec![0; self.groups().len()];
        let mut ranking = Vec::with_capacity(candidates.len());
        for (score, peer_id, peer) in candidates {
            let designated_count = &mut designated_counts[usize::from(peer.group.0)];
            let is_preferred = *designated_count < group_share && self.is_designated(peer_id);
            *designated_count += usize::from(is_preferred);
            let priority = is_preferred.then(|| {
                let is_stable = self.has_stable_address(peer_id, peer);
                (!is_stable, !peer.is_selected_as_guard(), *designated_count)
            });
            ranking.push((!is_preferred, priority, score, peer_id));
        }
        ranking.sort_unstable();
        ranking.into_iter().map(|(.., peer_id)| peer_id).collect()
    }

    /// Promotes the top candidates, and demotes the guards that those have displaced.
    pub(super) fn balance_guards(&mut self) {
        let peer_count = self.iter_unremoved_peers().count();
        if !can_seat_committee(self.iter_usable_candidates()) {
            if self.has_rules_v3() {
                self.demote_guard_for_seat(compute_guard_target(peer_count));
            }
            return self.cancel_last_promotion();
        }
        let stable_addresses: BTreeSet<_> = (self.iter_unremoved_peers())
            .filter(|&(peer_id, peer)| self.has_stable_address(peer_id, peer))
            .map(|(_, peer)| peer.address)
            .collect();
        let outage_count = self.get_candidates().len() - self.iter_usable_candidates().count();
        let usable_count = peer_count - outage_count;
        let count_stable_guards = |storage_count| match self.has_rules_v3() {
            true => stable_addresses.len().min(usable_count.saturating_sub(storage_count)),
            false => stable_addresses.len(),
        };
        let target_count =
            compute_guard_target(peer_count).max(count_stable_guards(MIN_STORAGE_COUNT));
        // Hysteresis: a departure and the join that follows it must not change two roles.
        let retained_count = compute_guard_target(peer_count + 7 + peer_count / 128)
            .max(count_stable_guards(MIN_STORAGE_COUNT - 1));
        let (mut rank, mut change_count) = (0, 0);
        for peer_id in self.rank_guard_candidates() {
            let peer = self.get_listed_peer(peer_id);
            let changed_peer = if !peer.is_selected_as_guard() {
                if rank < retained_count && !self.can_seat_committee_without(peer_id) {
                    continue;
                }
                let drain = Some(DrainReason::Promotion);
                (rank < target_count).then(|| PeerInfo { drain, ..peer.clone() })
            } else {
                // A guard serves until its replacement does.
                let is_demoted = rank >= retained_count
                    && (peer.drain.is_some() || self.count_serving_guards() > target_count);
                is_demoted.then(|| PeerInfo { role: Role::Storage, drain: None, ..peer.clone() })
            };
            rank += 1;
            if let Some(peer) = changed_peer {
                self.set_peer(peer_id, peer);
                change_count += 1;
            }
            if change_count == MAX_ROLE_CHANGES_PER_EPOCH {
                break;
            }
        }
    }

    /// An issuer is not promotable, because no circuit ends at a guard.
    pub(super) fn is_promotable(&self, peer: &PeerInfo) -> bool {
        (peer.role == Role::Storage && peer.drain.is_none())
            && (peer.is_routable() && peer.has_placement_seed())
            && !self.is_issuer(&peer.identity_key)
    }

    pub(super) fn can_seat_committee_without(&self, peer_id: PeerId) -> bool {
        can_seat_committee(self.iter_usable_candidates().filter(|other| other.peer_id != peer_id))
    }

    /// From version 4 of the rules, omits the candidates that placement rejects for a link outage.
    fn iter_usable_candidates(&self) -> impl Iterator<Item = Candidate> {
        let has_rules_v4 = self.has_rules_v4();
        let candidates = self.get_candidates().iter().copied();
        candidates.filter(move |peer| !(has_rules_v4 && peer.has_link_outage))
    }

    pub(super) fn cancel_last_promotion(&mut self) {
        let peers = self.iter_unremoved_peers();
        let promoted = peers.filter(|(_, peer)| peer.drain == Some(DrainReason::Promotion));
        if let Some((peer_id, peer)) = promoted.last() {
            self.set_peer(peer_id, PeerInfo { drain: None, ..peer.clone() });
        }
    }

    /// Demotes the last guard whose group lacks a storage peer for a seat, unless no other serves. With
    /// at most `target_count` guards, such demotions must complete a committee and leave a spare peer.
    fn demote_guard_for_seat(&mut self, target_count: usize) {
        let candidates = Vec::from_iter(self.iter_usable_candidates());
        let guard_count = self.count_serving_guards();
        let can_fill_seat = |guard: &PeerInfo| {
            let group_count = candidates.iter().filter(|peer| peer.group == guard.group).count();
            guard.role == Role::Guard && guard.is_reachable() && group_count < MAX_SEATS_PER_GROUP
        };
        let ranking = self.rank_guard_candidates().into_iter().rev();
        let guards: Vec<_> = (ranking.map(|peer_id| (peer_id, self.get_listed_peer(peer_id))))
            .filter(|(_, peer)| can_fill_seat(peer))
            .take(guard_count.saturating_sub(1))
            .collect();
        let demoted = guards.iter().map(|&(peer_id, guard)| Candidate::new(peer_id, guard));
        let extended = candidates.iter().copied().chain(demoted);
        if let Some(&(peer_id, guard)) = guards.first()
            && (guard_count > target_count
                || (candidates.len() >= SHARE_COUNT && can_seat_committee(extended)))
        {
            self.set_peer(peer_id, PeerInfo { role: Role::Storage, ..guard.clone() });
        }
    }

    fn count_serving_guards(&self) -> usize {
        let guards = self.iter_peers_with_role(Role::Guard);
        guards.filter(|(_, guard)| guard.is_reachable() && guard.drain.is_none()).count()
    }
}
