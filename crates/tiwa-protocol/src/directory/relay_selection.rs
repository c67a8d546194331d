//! The rule that fills the core's positions and selects its standbys.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::RangeInclusive,
};

use tiwa_crypto::hash::hash_value;

use super::{
    CoreLayout, Directory, PeerId, PeerInfo, PeerStatus, Role,
    core_graph::COMPLETE_CORE_SIZE,
    core_size::{
        POSITIONS_PER_STANDBY, compute_designated_target, compute_group_limit, select_core_size,
    },
    relay_standbys::{PROBATION_MS, Standby},
};
use crate::placement::compute_score;

/// Where relays hold no seats, designated machines without one add standbys up to this ratio. A later
/// replacement would have to hand off its seats.
const MIN_POSITIONS_PER_STANDBY: usize = 3;
/// An epoch replaces one working relay and one working standby for this many positions, since each
/// change fails circuits or moves seats.
const POSITIONS_PER_OPTIONAL_CHANGE: usize = 32;

/// A storage peer's claim to a position. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A leaf's links cannot carry a large network's requests for storage tokens.
    DesignatedIssuer,
    Designated,
    /// Only for a position that no designated machine can fill.
    Volunteer,
    /// Its caps are too low for a relay's traffic at the highest level.
    Refusing,
    /// It may resume within seconds, so it keeps its role while circuits avoid it.
    Stalled,
    /// A holder that is silent, slow, leaving or without links. It stays if nobody can replace it.
    Unfit,
}

/// How well a candidate's links are known. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    /// A relay, or a standby after its probation.
    Proven,
    /// The same after a recent stall or demotion.
    Recovered,
    OnProbation,
    Unmeasured,
}

/// A storage peer, with what the selection needs to know of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    priority: Priority,
    /// Whether it is designated, and would hand off seats in a large core. A volunteer could otherwise
    /// go first by joining again.
    is_seated: bool,
    /// Orders the remaining ties.
    rank: u64,
    peer_id: PeerId,
    group_index: usize,
    ip: IpAddr,
}

/// The state of one epoch's selection.
struct Selection<'a> {
    directory: &'a Directory,
    /// Each with the log time at which its probation ends.
    standbys: Vec<(Candidate, u64)>,
    /// Each group's other fit peers. The best is last.
    pools: Vec<Vec<Candidate>>,
    /// Each group's relays, and once the positions are filled also its standbys.
    group_counts: Vec<usize>,
    group_limit: usize,
    /// The relays at each IP address, those that this epoch replaces included.
    ip_counts: BTreeMap<IpAddr, usize>,
    /// Standbys of any group replace failed relays, so only a larger imbalance replaces a working one.
    tolerated_imbalance: usize,
}

/// Returns the next epoch's holder of each position, and its standbys in ID order.
pub(super) fn select_relays(
    directory: &Directory,
    current: &CoreLayout,
) -> (Vec<Option<PeerId>>, Vec<Standby>) {
    let storage_peers: Vec<_> = directory.iter_peers_with_role(Role::Storage).collect();
    let position_count = select_core_size(directory, &storage_peers, current.relays.len());
    let key = hash_value("tiwa/5/relay-rank", &directory.network_id).to_u64();
    let unseated = BTreeSet::from_iter(directory.iter_seatless_relays());
    let describe_peer = |&(peer_id, peer): &(PeerId, &PeerInfo)| {
        let priority = get_priority(directory, peer_id, peer);
        let rank = match priority {
            Priority::DesignatedIssuer | Priority::Designated => peer_id.0.into(),
            // By age, volunteers that never leave would soon hold every such position.
            _ => compute_score(key, peer.placement_seed.to_u64()),
        };
        (
            peer_id,
            Candidate {
                priority,
                is_seated: position_count > COMPLETE_CORE_SIZE
                    && priority == Priority::Designated
                    && directory.get_seat_count(peer_id) > 0
                    && !unseated.contains(&peer_id),
                rank,
                peer_id,
                group_index: peer.group.0.into(),
                ip: peer.address.ip(),
            },
        )
    };
    let mut others = BTreeMap::from_iter(storage_peers.iter().map(describe_peer));
    let kept_holders = current.relays.iter().take(position_count);
    let mut holders = Vec::from_iter(kept_holders.map(|&holder| others.remove(&holder?)));
    holders.resize(position_count, None);
    let standbys = (current.standbys.iter())
        .filter_map(|&(peer_id, proven_ms)| Some((others.remove(&peer_id)?, proven_ms)))
        .filter(|(it, _)| it.priority <= Priority::Volunteer || it.priority == Priority::Stalled);

    let (standby_count, group_count) =
        (position_count.div_ceil(POSITIONS_PER_STANDBY), directory.groups().len());
    let mut selection = Selection {
        directory,
        standbys: standbys.collect(),
        pools: vec![Vec::new(); group_count],
        group_counts: vec![0; group_count],
        ip_counts: BTreeMap::new(),
        group_limit: compute_group_limit(directory, position_count),
        tolerated_imbalance: 1 + standby_count / group_count,
    };
    for candidate in others.into_values().filter(|it| it.priority <= Priority::Refusing) {
        selection.pools[candidate.group_index].push(candidate);
    }
    selection.pools.iter_mut().for_each(|pool| pool.sort_unstable_by(|a, b| b.cmp(a)));
    let optional_count = position_count.div_ceil(POSITIONS_PER_OPTIONAL_CHANGE);
    selection.fill_positions(&mut holders, optional_count);
    // The first relays are not measured either.
    let probation_ms = if current.relays.is_empty() { 0 } else { PROBATION_MS };
    let max_count = match position_count > COMPLETE_CORE_SIZE {
        true => position_count / MIN_POSITIONS_PER_STANDBY,
        false => standby_count,
    };
    let standbys =
        selection.fill_standbys([standby_count, max_count], optional_count, probation_ms);
    (holders.into_iter().map(|holder| Some(holder?.peer_id)).collect(), standbys)
}

impl Selection<'_> {
    /// Returns the cost of giving a position to `candidate`, if it had `drawback_count` drawbacks and
    /// its group had `extra_count` more.
    fn compute_cost(
        &self,
        candidate: Candidate,
        readiness: Readiness,
        [drawback_count, extra_count]: [usize; 2],
    ) -> impl Ord + use<> {
        let (priority, count) = (candidate.priority, self.group_counts[candidate.group_index]);
        let is_over_limit = count >= self.group_limit;
        (
            priority.max(Priority::Volunteer),
            is_over_limit,
            readiness,
            priority,
            drawback_count,
            count + extra_count,
        )
    }

    /// Returns the cheapest fit standby or other peer within `readiness_range`.
    fn find_best(&self, readiness_range: RangeInclusive<Readiness>) -> Option<Candidate> {
        let now_ms = self.directory.log_time_ms();
        let fit_standbys = self.standbys.iter().filter(|it| it.0.priority != Priority::Stalled);
        let standbys = fit_standbys.map(|&(standby, proven_ms)| {
            match (proven_ms <= now_ms, self.directory.has_stalled(standby.peer_id)) {
                (true, false) => (standby, Readiness::Proven),
                (true, true) => (standby, Readiness::Recovered),
                (false, _) => (standby, Readiness::OnProbation),
            }
        });
        let others = self.pools.iter().filter_map(|it| Some((*it.last()?, Readiness::Unmeasured)));
        let candidates = standbys.chain(others).filter(|it| readiness_range.contains(&it.1));
        let best = candidates.min_by_key(|&(it, readiness)| {
            let drawback_count = match readiness {
                Readiness::Unmeasured => it.is_seated.into(),
                // Relays at one address share an uplink, and fail together.
                _ => self.ip_counts.get(&it.ip).copied().unwrap_or(0),
            };
            (self.compute_cost(it, readiness, [drawback_count, 0]), it)
        });
        best.map(|(candidate, _)| candidate)
    }

    /// Whether `candidate` should replace the working `holder`, which `group_counts` must exclude.
    fn is_improvement(&self, candidate: Candidate, holder: Candidate) -> bool {
        self.compute_cost(candidate, Readiness::Proven, [0, self.tolerated_imbalance])
            < self.compute_cost(holder, Readiness::Proven, [0, 0])
    }

    /// Whether `candidate` can replace `standby` so that neither gains or loses a seat, as when relays
    /// return from a partition.
    fn saves_handoffs(&self, candidate: Candidate, standby: Candidate) -> bool {
        (candidate.priority, candidate.is_seated, standby.is_seated)
            == (standby.priority, false, true)
            && self.group_counts[candidate.group_index] < self.group_limit
    }

    fn take_candidate(&mut self, candidate: Candidate) {
        self.standbys.retain(|&(standby, _)| standby != candidate);
        self.pools[candidate.group_index].pop_if(|last| *last == candidate);
    }

    /// Replaces the worst holders first, and at most `optional_count` that work.
    fn fill_positions(&mut self, holders: &mut [Option<Candidate>], mut optional_count: usize) {
        for holder in holders.iter().flatten() {
            self.group_counts[holder.group_index] += 1;
            *self.ip_counts.entry(holder.ip).or_default() += 1;
        }
        let mut positions = Vec::from_iter(holders);
        positions.sort_by_key(|holder| holder.map(|it| std::cmp::Reverse(it.priority)));
        for position in positions {
            position.iter().for_each(|holder| self.group_counts[holder.group_index] -= 1);
            let replacement = match *position {
                None | Some(Candidate { priority: Priority::Unfit, .. }) => {
                    self.find_best(Readiness::Proven..=Readiness::Unmeasured)
                }
                Some(Candidate { priority: Priority::Stalled, .. }) => None,
                Some(_) if optional_count == 0 => None,
                Some(holder) => (self.find_best(Readiness::Proven..=Readiness::Proven))
                    .filter(|&candidate| self.is_improvement(candidate, holder))
                    .inspect(|_| {
                        optional_count -= 1;
                        let pool = &mut self.pools[holder.group_index];
                        pool.insert(pool.partition_point(|other| *other > holder), holder);
                    }),
            };
            if let Some(candidate) = replacement {
                self.take_candidate(candidate);
                *self.ip_counts.entry(candidate.ip).or_default() += 1;
                *position = Some(candidate);
            }
            position.iter().for_each(|holder| self.group_counts[holder.group_index] += 1);
        }
    }

    /// Returns the standbys, of which at most `optional_count` replace one that works.
    fn fill_standbys(
        mut self,
        [target_count, max_count]: [usize; 2],
        mut optional_count: usize,
        probation_ms: u64,
    ) -> Vec<Standby> {
        let mut slots = Vec::from_iter(std::mem::take(&mut self.standbys).into_iter().map(Some));
        slots.sort_unstable();
        slots.resize(max_count, None);
        slots.iter().flatten().for_each(|(standby, _)| self.group_counts[standby.group_index] += 1);
        // The empty slots go first, the required ones before the others, and then the worst standbys.
        let mut ordered_slots = Vec::from_iter(slots.iter_mut().enumerate());
        ordered_slots.sort_by_key(|(index, slot)| slot.map(|_| std::cmp::Reverse(*index)));
        for (index, slot) in ordered_slots {
            slot.iter().for_each(|(standby, _)| self.group_counts[standby.group_index] -= 1);
            let is_replaced = |candidate: &Candidate| {
                let is_free = candidate.priority <= Priority::Designated
                    && self.directory.get_seat_count(candidate.peer_id) == 0;
                candidate.priority <= Priority::Volunteer
                    && (index < target_count
                        || is_free
                        || candidate.priority == Priority::DesignatedIssuer)
                    && slot.is_none_or(|(standby, _)| {
                        optional_count > 0
                            && standby.priority != Priority::Stalled
                            && (self.is_improvement(*candidate, standby)
                                || self.saves_handoffs(*candidate, standby))
                    })
            };
            let best = self.find_best(Readiness::Unmeasured..=Readiness::Unmeasured);
            if let Some(candidate) = best.filter(is_replaced) {
                optional_count -= usize::from(slot.is_some());
                self.take_candidate(candidate);
                *slot = Some((candidate, self.directory.log_time_ms() + probation_ms));
            }
            slot.iter().for_each(|(standby, _)| self.group_counts[standby.group_index] += 1);
        }
        let standbys = slots.into_iter().flatten().map(|(Candidate { peer_id, .. }, proven_ms)| {
            let resumed_ms = self.directory.get_listed_peer(peer_id).slow_until_ms;
            (peer_id, resumed_ms.map_or(proven_ms, |time_ms| time_ms + PROBATION_MS))
        });
        BTreeSet::from_iter(standbys).into_iter().collect()
    }
}

fn get_priority(directory: &Directory, peer_id: PeerId, peer: &PeerInfo) -> Priority {
    if peer.status != PeerStatus::Active
        || peer.drain.is_some()
        || directory.has_link_outage(peer_id)
    {
        Priority::Unfit
    } else if peer.is_slow() {
        if directory.is_stalled(peer) { Priority::Stalled } else { Priority::Unfit }
    } else if directory.refuses_to_relay(peer_id) {
        Priority::Refusing
    } else if !directory.counts_as_designated(peer_id) {
        Priority::Volunteer
    } else if directory.is_issuer(&peer.identity_key) {
        Priority::DesignatedIssuer
    } else {
        Priority::Designated
    }
}

impl Directory {
    /// Lists the peers that guard selection must leave to the core: its relays and standbys, and the
    /// designated machines that it needs to reach its target. While most storage peers relay, there are none.
    pub(super) fn list_reserved_for_core(&self) -> BTreeSet<PeerId> {
        let storage_count = self.iter_peers_with_role(Role::Storage).count();
        let standby_count = self.iter_positions().count().div_ceil(POSITIONS_PER_STANDBY);
        let standbys = self.iter_standby_relays().take(standby_count);
        let mut reserved: BTreeSet<_> = self.iter_positions().flatten().chain(standbys).collect();
        if reserved.is_empty() || storage_count <= 2 * COMPLETE_CORE_SIZE {
            return BTreeSet::new();
        }
        let held_count = reserved.iter().filter(|&&peer_id| self.is_designated(peer_id)).count();
        let spares: Vec<_> = (self.iter_peers_with_role(Role::Storage))
            .filter(|&(peer_id, peer)| get_priority(self, peer_id, peer) <= Priority::Designated)
            .map(|(peer_id, _)| peer_id)
            .filter(|peer_id| !reserved.contains(peer_id))
            .take(compute_designated_target(storage_count).saturating_sub(held_count))
            .collect();
        reserved.extend(spares);
        reserved
    }
}
