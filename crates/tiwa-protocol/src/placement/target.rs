//! Decides which peers the next handoff of a shard seats.
//!
//! A vacant seat is filled at once. A newcomer that ranks above a live member takes its seat only
//! once it has copied its fragments, so every other change is a *join* that a handoff may omit.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    Candidate, Configuration, ConfigurationId, MAX_SEATS_PER_GROUP, MAX_SKIPPED_PEERS, QUORUM,
    Seat, ShardId, compute_score, derive_committee_key, select_committee,
};
use crate::directory::{Directory, PeerId, PeerStatus};

/// With up to this many storage peers, repair waits for a silent peer's removal, because each pause
/// would cost every other peer 6 or more handoffs.
const MAX_PEERS_FOR_LATE_REPAIR: usize = 256;

/// The committees that the next handoff of a shard may activate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The target without any join: each live member keeps its index, and vacant seats are filled.
    pub base: Configuration,
    /// The newcomer that is to replace the peer at each index. Any subset keeps the group limit.
    pub joins: BTreeMap<MemberIndex, Seat>,
    /// The live members that must give up their seats, such as those that depart.
    pub leaving: BTreeSet<PeerId>,
    /// Whether it has no join, and `base` has the seats of the active configuration.
    pub is_settled: bool,
}

impl Placement {
    /// Computes the placement of `shard` without the peers in `skipped`.
    ///
    /// With all joins, it seats the top 9 eligible storage peers by rendezvous hash, at most 2 from one
    /// group. A peer with a full store or a penalty is eligible only for the seats that it has, and one
    /// with a link outage for none. If too few peers are eligible, those with a penalty fill vacant
    /// seats, and current members keep the rest, whatever their status.
    ///
    /// # Panics
    ///
    /// If `shard` is not below [`Directory::shard_count`].
    pub fn compute(directory: &Directory, shard: ShardId, skipped: &[PeerId]) -> Self {
        let active = directory.get_configuration(shard);
        if skipped.is_empty() && is_awaiting_two_members(directory, &active) {
            let id = ConfigurationId { number: active.id.number + 1, ..active.id };
            let (base, joins) = (Configuration { id, ..active }, BTreeMap::new());
            return Self { base, joins, leaving: BTreeSet::new(), is_settled: true };
        }
        let (candidates, deferred) =
            (directory.get_candidates(), find_deferred_member(directory, &active));
        let is_usable =
            |peer: &Candidate| !skipped.contains(&peer.peer_id) && !peer.has_link_outage;
        let (mut committee, mut leaving) = (Vec::with_capacity(SHARE_COUNT), BTreeSet::new());
        for Seat { peer_id, .. } in active.seats {
            let peer = directory.get_listed_peer(peer_id);
            let member = match candidates.binary_search_by_key(&peer_id, |it| it.peer_id) {
                Ok(index) => Some(candidates[index]),
                Err(_) if peer.status == PeerStatus::Active => {
                    leaving.insert(peer_id);
                    let has_link_outage = directory.has_link_outage(peer_id);
                    Some(Candidate { has_link_outage, ..Candidate::new(peer_id, peer) })
                }
                Err(_) => deferred.filter(|member| member.peer_id == peer_id),
            };
            committee.extend(member.filter(is_usable));
        }
        let successors = candidates.iter().filter(|peer| is_usable(peer) && !peer.is_store_full);
        let unpenalized = successors.clone().filter(|peer| peer.shed_level.is_none());
        fill_vacant_seats(shard, &mut committee, unpenalized.copied());
        fill_vacant_seats(shard, &mut committee, successors.copied());
        add_fallback_members(directory, &active, skipped, &mut committee);
        let base = arrange_seats(directory, &active, &committee);

        let key = derive_committee_key(shard);
        let is_eligible = |peer: &Candidate| {
            is_usable(peer)
                && match (peer.shed_level, peer.is_store_full) {
                    (None, false) => true,
                    (shed_level, _) => {
                        base.find_member_index(peer.peer_id).is_some()
                            && is_seat_kept(key, peer.seed, shed_level.unwrap_or(0))
                    }
                }
        };
        let eligible = candidates.iter().copied().chain(deferred).filter(is_eligible);
        let pairs = pair_newcomers(key, committee, select_committee(shard, eligible), &leaving);
        let joins = pairs.into_iter().filter_map(|(displaced, newcomer)| {
            Some((base.find_member_index(displaced)?, build_seat(directory, newcomer)))
        });
        let joins = BTreeMap::from_iter(joins);
        Self { is_settled: joins.is_empty() && base.seats == active.seats, joins, base, leaving }
    }

    /// As [`Self::compute`], if one activation may skip all of `skipped`: leaving members, and 2 others.
    pub fn compute_checked(
        directory: &Directory,
        shard: ShardId,
        skipped: &[PeerId],
    ) -> Option<Self> {
        let placement = (skipped.len() <= MAX_SKIPPED_PEERS + SHARE_COUNT)
            .then(|| Self::compute(directory, shard, skipped))?;
        let leaving_count = placement.leaving.iter().filter(|id| skipped.contains(id)).count();
        (skipped.len() <= MAX_SKIPPED_PEERS + leaving_count).then_some(placement)
    }

    /// Whether this placement of a configuration that is still active is certainly that of `directory`.
    /// `changed` comes from [`list_changed_candidates`]. It costs 9 lookups instead of a ranking.
    pub(crate) fn is_current(&self, directory: &Directory, changed: &[Candidate]) -> bool {
        let (candidates, key) =
            (directory.get_candidates(), derive_committee_key(self.base.id.shard));
        let mut max_score = 0;
        let are_members_eligible = self.base.seats.iter().all(|seat| {
            let index = candidates.binary_search_by_key(&seat.peer_id, |it| it.peer_id);
            index.map(|index| candidates[index]).is_ok_and(|member| {
                max_score = max_score.max(compute_score(key, member.seed));
                !member.has_link_outage
                    && member.shed_level.is_none()
                    && directory.get_listed_peer(seat.peer_id).incarnation.max(1)
                        == seat.incarnation
            })
        });
        self.is_settled
            && are_members_eligible
            && changed.iter().all(|peer| compute_score(key, peer.seed) > max_score)
    }

    /// Returns the target with the joins of the newcomers for which `is_admitted` is true.
    pub fn build_target(&self, is_admitted: impl Fn(PeerId) -> bool) -> Configuration {
        let mut target = self.base.clone();
        for (index, &seat) in self.joins.iter().filter(|(_, seat)| is_admitted(seat.peer_id)) {
            target.seats[index.to_usize()] = seat;
        }
        target
    }

    /// Returns the index that the join of `peer_id` would give it.
    pub fn find_join_index(&self, peer_id: PeerId) -> Option<MemberIndex> {
        self.joins.iter().find(|(_, seat)| seat.peer_id == peer_id).map(|(&index, _)| index)
    }

    /// Returns the index of `peer_id` in any target that seats it.
    pub fn find_member_index(&self, peer_id: PeerId) -> Option<MemberIndex> {
        self.base.find_member_index(peer_id).or_else(|| self.find_join_index(peer_id))
    }

    /// Lists the indexes at which `target` admits a join.
    pub fn list_admitted_indexes(&self, target: &Configuration) -> BTreeSet<MemberIndex> {
        let admitted = self.joins.iter().filter(|&(&index, seat)| target.get_seat(index) == seat);
        admitted.map(|(&index, _)| index).collect()
    }
}

/// Lists the candidates that only one of the directories has, or that differ between them.
pub(crate) fn list_changed_candidates(earlier: &Directory, later: &Directory) -> Vec<Candidate> {
    let (mut earlier, mut later) = (earlier.get_candidates(), later.get_candidates());
    let mut changed = Vec::new();
    while let (Some(old), Some(new)) = (earlier.first(), later.first()) {
        if old == new {
            (earlier, later) = (&earlier[1..], &later[1..]);
        } else {
            let lower = if old.peer_id <= new.peer_id { &mut earlier } else { &mut later };
            changed.extend(lower.split_off_first());
        }
    }
    [&changed, earlier, later].concat()
}

/// In a mass silence or a small network, a silent member stays while the other 8 are active.
pub(super) fn find_deferred_member(
    directory: &Directory,
    active: &Configuration,
) -> Option<Candidate> {
    let members = active.seats.map(|seat| (seat.peer_id, directory.get_listed_peer(seat.peer_id)));
    let mut inactive = members.into_iter().filter(|(_, peer)| peer.status != PeerStatus::Active);
    let (peer_id, peer) = inactive.next().filter(|_| inactive.next().is_none())?;
    let peer_count = directory.get_candidates().len() + directory.iter_seatless_relays().count();
    let is_deferred = peer.status == PeerStatus::Silent
        && peer.drain.is_none()
        && (peer_count <= MAX_PEERS_FOR_LATE_REPAIR || peer.is_removal_deferred);
    is_deferred.then(|| Candidate::new(peer_id, peer))
}

/// Whether no handoff of `active` can have enough seals until a silent member resumes or is removed.
///
/// Under 7 seals suffice only if all other members are removed. In a large network's mass silence, the
/// attempts of shards with removed and silent members would otherwise occupy every coordinator.
pub fn is_blocked_by_silence(directory: &Directory, active: &Configuration) -> bool {
    let members = active.seats.iter().filter_map(|seat| directory.get_peer(seat.peer_id));
    let count_members = |status| members.clone().filter(|peer| peer.status == status).count();
    count_members(PeerStatus::Silent) > SHARE_COUNT - QUORUM
        || (members.clone().any(|peer| peer.is_removal_deferred)
            && count_members(PeerStatus::Active) < QUORUM
            && directory.has_large_core())
}

/// With a large core, 2 members in a mass silence stay while the other 7 serve, and no join starts.
/// A cut-off fifth of the peers would otherwise move the seats of 30% of the shards, and then back.
fn is_awaiting_two_members(directory: &Directory, active: &Configuration) -> bool {
    let mut deferred_count = 0;
    let are_seats_kept = active.seats.iter().all(|seat| {
        let peer = directory.get_listed_peer(seat.peer_id);
        deferred_count += usize::from(peer.is_removal_deferred);
        peer.incarnation.max(1) == seat.incarnation
            && (peer.is_removal_deferred
                || (peer.status == PeerStatus::Active && !directory.has_link_outage(seat.peer_id)))
    });
    are_seats_kept && deferred_count == SHARE_COUNT - QUORUM && directory.has_large_core()
}

fn has_room(committee: &[Candidate], peer: &Candidate) -> bool {
    committee.iter().all(|member| member.peer_id != peer.peer_id)
        && committee.iter().filter(|member| member.group == peer.group).count()
            < MAX_SEATS_PER_GROUP
}

/// Adds `successors` to `committee` in rank order, up to 9.
pub(super) fn fill_vacant_seats(
    shard: ShardId,
    committee: &mut Vec<Candidate>,
    successors: impl Iterator<Item = Candidate> + Clone,
) {
    while committee.len() < SHARE_COUNT {
        let key = derive_committee_key(shard);
        let mut best: Option<(u64, Candidate)> = None;
        for peer in successors.clone() {
            let score = compute_score(key, peer.seed);
            if best.is_none_or(|(best_score, _)| score < best_score) && has_room(committee, &peer) {
                best = Some((score, peer));
            }
        }
        let Some((_, successor)) = best else { return };
        committee.push(successor);
    }
}

/// The members of `active` satisfy the group limit, so they can always complete `committee`.
pub(super) fn add_fallback_members(
    directory: &Directory,
    active: &Configuration,
    skipped: &[PeerId],
    committee: &mut Vec<Candidate>,
) {
    let mut members =
        active.seats.map(|seat| (seat.peer_id, directory.get_listed_peer(seat.peer_id)));
    members.sort_by_key(|(peer_id, peer)| (peer.status, skipped.contains(peer_id)));
    for member in members.map(|(peer_id, peer)| Candidate::new(peer_id, peer)) {
        if committee.len() < SHARE_COUNT && has_room(committee, &member) {
            committee.push(member);
        }
    }
}

/// Seats the 9 peers of `committee` after `active`. Members that stay keep their index.
pub(super) fn arrange_seats(
    directory: &Directory,
    active: &Configuration,
    committee: &[Candidate],
) -> Configuration {
    let peer_ids = committee.iter().map(|member| member.peer_id);
    let mut newcomers = peer_ids.clone().filter(|&id| active.find_member_index(id).is_none());
    let seats = active.seats.map(|Seat { mut peer_id, .. }| {
        if peer_ids.clone().all(|other| other != peer_id) {
            peer_id = newcomers.next().expect("each vacated seat has one newcomer");
        }
        build_seat(directory, peer_id)
    });
    Configuration { id: ConfigurationId { number: active.id.number + 1, ..active.id }, seats }
}

fn build_seat(directory: &Directory, peer_id: PeerId) -> Seat {
    let peer = directory.get_listed_peer(peer_id);
    Seat { peer_id, incarnation: peer.incarnation.max(1), identity_key: peer.identity_key }
}

/// A peer keeps one in `2^shed_level` of its seats, and each level keeps a subset of the one before.
fn is_seat_kept(key: u64, seed: u64, shed_level: u8) -> bool {
    compute_score(!key, seed).leading_zeros() >= shed_level.into()
}

/// Returns the displaced member of `committee` for each peer that only `ranking` has.
///
/// A newcomer displaces a member of its own group if it can. Otherwise the earliest peer ID displaces
/// the lowest rank, so neither a completed join nor a further one changes the index of a copy.
fn pair_newcomers(
    key: u64,
    committee: Vec<Candidate>,
    ranking: Vec<Candidate>,
    leaving: &BTreeSet<PeerId>,
) -> Vec<(PeerId, PeerId)> {
    let subtract = |peers: &[Candidate], others: &[Candidate]| {
        let is_absent = |peer: &Candidate| others.iter().all(|it| it.peer_id != peer.peer_id);
        Vec::from_iter(peers.iter().copied().filter(is_absent))
    };
    let (mut displaced, mut newcomers) =
        (subtract(&committee, &ranking), subtract(&ranking, &committee));
    displaced
        .sort_by_key(|peer| (!leaving.contains(&peer.peer_id), !compute_score(key, peer.seed)));
    newcomers.sort_by_key(|peer| peer.peer_id);
    let mut pairs = Vec::new();
    newcomers.retain(|newcomer| {
        let index = displaced.iter().position(|member| member.group == newcomer.group);
        pairs.extend(index.map(|index| (displaced.remove(index).peer_id, newcomer.peer_id)));
        index.is_none()
    });
    pairs.extend(displaced.iter().zip(newcomers).map(|(old, new)| (old.peer_id, new.peer_id)));
    pairs
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tiwa_crypto::onion::OnionPublicKey;

    use super::*;
    use crate::directory::{
        Entry, LinkRate, PeerKeys, Statement, StatementKind, generate_local_network,
    };

    #[test]
    fn shortcut_equals_a_ranking_and_any_joins_keep_the_group_limit_under_random_statements() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let addresses =
            Vec::from_iter((1..=60).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let network = generate_local_network(&addresses, LinkRate::default(), rng);
        let (mut directory, mut counts) = (network.genesis.verify().unwrap(), [0; 2]);
        let sign_statement = |directory: &Directory, index: usize, kind| {
            let key = PeerKeys::from_seed(&network.peer_seeds[index]).identity_key;
            Entry::Statement(Statement::sign(directory, kind, &key))
        };
        let (onion_key, address) = (OnionPublicKey([9; 32]), addresses[0]);
        let announcement = StatementKind::Announce { onion_key, address, credential: None };
        let entries =
            Vec::from_iter((0..60).map(|it| sign_statement(&directory, it, announcement)));
        directory = directory.apply_entries(&entries, 1).unwrap();
        for step in 0..40 {
            let kinds = [
                announcement,
                StatementKind::Leave,
                StatementKind::ShedSeats,
                StatementKind::SetStoreFull(true),
                StatementKind::SetLinkOutage(true),
            ];
            let entry =
                sign_statement(&directory, rng.random_range(0..60), kinds[step % kinds.len()]);
            let Ok(next) = directory.apply_entries(&[entry], 2) else { continue };
            let changed = list_changed_candidates(&directory, &next);
            for shard in (0..next.shard_count()).map(ShardId) {
                let [old, new] = [&directory, &next].map(|it| Placement::compute(it, shard, &[]));
                assert!(old == new || !old.is_current(&next, &changed), "step {step}, {shard:?}");
                counts[0] += usize::from(old.is_current(&next, &changed));
                counts[1] += usize::from(new.joins.len() > 1);
                for seat in new.joins.values() {
                    let seats = new.build_target(|id| id == seat.peer_id).seats;
                    let groups = seats.map(|it| next.get_listed_peer(it.peer_id).group);
                    let count_seats = |group| groups.iter().filter(|&it| it == group).count();
                    assert!(groups.iter().all(|it| count_seats(it) <= MAX_SEATS_PER_GROUP));
                }
            }
            directory = next;
        }
        assert!(counts.iter().all(|&count| count > 20), "{counts:?}");
    }
}
