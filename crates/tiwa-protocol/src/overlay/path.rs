//! The client's choice of paths from entry relays to members.

use std::{collections::BTreeMap, time::Duration};

use rand::{
    CryptoRng,
    seq::{IndexedRandom, SliceRandom},
};
use tiwa_crypto::vss::SHARE_COUNT;

use super::topology::Topology;
use crate::{directory::PeerId, time::MonotonicTime};

/// How long a peer that was reported unreachable is not used as a relay.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// Reports exclude at most one candidate in this many, which limits how far false reports can steer
/// a client towards chosen peers.
const CANDIDATES_PER_AVOIDED_PEER: usize = 3;
/// Random paths among which a circuit takes the one that overlaps least with its batch.
const SAMPLED_PATH_COUNT: usize = 8;
/// With more storage peers, two of them have under 16 paths of 3 links. So few would let a member
/// tell guards apart by their last relays, and an observer tell members apart by their round trips.
const MAX_PEERS_FOR_SHORT_PATHS: usize = 256;

/// The hops of a circuit, from the entry relay to the member.
pub(super) type Path = Vec<PeerId>;

/// Peers that were recently reported unreachable, and when each report expires.
#[derive(Default)]
pub(super) struct AvoidedPeers(BTreeMap<PeerId, MonotonicTime>);

impl AvoidedPeers {
    /// Avoids `peer_id`, one of `candidate_count` peers. Beyond the limit the oldest report goes.
    pub fn add_peer(&mut self, peer_id: PeerId, candidate_count: usize, now: MonotonicTime) {
        self.0.insert(peer_id, now + AVOIDANCE_DURATION);
        if self.0.len() > candidate_count / CANDIDATES_PER_AVOIDED_PEER
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|&(_, expires_at)| expires_at)
        {
            self.0.remove(&oldest);
        }
    }

    pub fn list_peers(&self, now: MonotonicTime) -> Vec<PeerId> {
        self.0
            .iter()
            .filter(|&(_, &expires_at)| expires_at > now)
            .map(|(&peer_id, _)| peer_id)
            .collect()
    }
}

/// Chooses the paths for one batch of requests.
pub struct PathSelector<'a> {
    topology: &'a Topology,
    avoided_relays: &'a [PeerId],
    /// How many of the batch's paths go from one peer to another.
    use_counts: BTreeMap<(PeerId, PeerId), usize>,
}

impl<'a> PathSelector<'a> {
    /// Starts a batch whose paths do not pass through `avoided_relays`.
    pub fn new(topology: &'a Topology, avoided_relays: &'a [PeerId]) -> Self {
        Self { topology, avoided_relays, use_counts: BTreeMap::new() }
    }

    /// Returns an index into `members` and a path, for each member that can be reached.
    ///
    /// The guard sees the sequence of entry relays, so that is drawn first and without regard to
    /// `members`. Each entry relay then takes a member that is 3 links away, or else 4. In a large
    /// network it prefers 4.
    pub fn select_paths(
        mut self,
        entry_relays: &[PeerId],
        members: &[PeerId],
        rng: &mut impl CryptoRng,
    ) -> Vec<(usize, Path)> {
        let mut entry_relays = entry_relays.to_vec();
        let mut unassigned: Vec<usize> = (0..members.len()).collect();
        let mut paths = Vec::new();
        let is_sparse = self.topology.peer_count() > MAX_PEERS_FOR_SHORT_PATHS;
        loop {
            let earlier_path_count = paths.len();
            entry_relays.shuffle(rng);
            for (index, &entry_relay) in entry_relays.iter().enumerate() {
                // An entry relay cannot take itself, so the next one's own request goes now.
                let window_length = unassigned.len().min(SHARE_COUNT);
                let window = &mut unassigned[..window_length];
                window
                    .sort_by_key(|&request| Some(&members[request]) != entry_relays.get(index + 1));
                let selection = [is_sparse, !is_sparse].into_iter().find_map(|has_extra_hop| {
                    window.iter().enumerate().find_map(|(position, &request)| {
                        Some((
                            position,
                            self.select_path(entry_relay, members[request], has_extra_hop, rng)?,
                        ))
                    })
                });
                paths.extend(selection.map(|(position, path)| (unassigned.remove(position), path)));
            }
            if unassigned.is_empty() || paths.len() == earlier_path_count {
                return paths;
            }
        }
    }

    fn select_path(
        &mut self,
        entry_relay: PeerId,
        member: PeerId,
        has_extra_hop: bool,
        rng: &mut impl CryptoRng,
    ) -> Option<Path> {
        if entry_relay == member {
            return None;
        }
        let list_relays = |peer_id| {
            let neighbors = self.topology.get_neighbors(peer_id).iter().copied();
            neighbors.filter(|&relay| {
                relay != entry_relay
                    && relay != member
                    && !self.avoided_relays.contains(&relay)
                    && self.topology.is_routable(relay)
            })
        };
        let extra_hops =
            if has_extra_hop { list_relays(entry_relay).map(Some).collect() } else { vec![None] };
        let last_relays: Vec<_> = list_relays(member).collect();
        // Parallel links repeat a candidate, which weights it by capacity.
        let mut candidates = Vec::new();
        for extra_hop in extra_hops {
            for first in list_relays(extra_hop.unwrap_or(entry_relay)) {
                let neighbors = self.topology.get_neighbors(first);
                for &second in last_relays.iter().filter(|&&second| Some(second) != extra_hop) {
                    for _ in 0..count_links(neighbors, second) {
                        candidates.push((extra_hop, first, second));
                    }
                }
            }
        }
        let path = candidates
            .sample(rng, SAMPLED_PATH_COUNT)
            .map(|&(extra_hop, first, second)| {
                [&[entry_relay], extra_hop.as_slice(), &[first, second, member]].concat()
            })
            .min_by_key(|path| self.compute_overlap(path))?;
        for pair in path.windows(2) {
            *self.use_counts.entry((pair[0], pair[1])).or_default() += 1;
        }
        Some(path)
    }

    /// Sums the batch's circuits per link along `path`, in hundredths.
    fn compute_overlap(&self, path: &[PeerId]) -> usize {
        let compute_load = |pair: &[PeerId]| {
            let use_count = self.use_counts.get(&(pair[0], pair[1])).unwrap_or(&0);
            100 * use_count / count_links(self.topology.get_neighbors(pair[0]), pair[1])
        };
        path.windows(2).map(compute_load).sum()
    }
}

fn count_links(neighbors: &[PeerId], peer_id: PeerId) -> usize {
    neighbors.iter().filter(|&&neighbor| neighbor == peer_id).count()
}
