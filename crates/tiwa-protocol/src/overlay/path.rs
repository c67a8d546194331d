//! The client's choice of paths from entry relays to members.

use std::{collections::BTreeMap, time::Duration};

use rand::{CryptoRng, RngExt, seq::SliceRandom};
use tiwa_crypto::vss::SHARE_COUNT;

use super::topology::Topology;
use crate::{directory::PeerId, time::MonotonicTime};

/// How long a peer that was reported unreachable is not used as a relay.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// Reports exclude at most one candidate in this many, which limits how far false reports can steer
/// a client towards chosen peers.
const CANDIDATES_PER_AVOIDED_PEER: usize = 3;
/// Most remembered links that an exit relay has reported closed.
const MAX_AVOIDED_EXITS: usize = 256;

/// The entry relay, the middle relay, the exit relay and the member.
pub type Path = [PeerId; 4];

/// What was recently reported unreachable, and when each report expires.
pub(super) struct AvoidedPeers<Key = PeerId>(BTreeMap<Key, MonotonicTime>);

impl<Key> Default for AvoidedPeers<Key> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Key: Copy + Ord> AvoidedPeers<Key> {
    /// Avoids `key`, one of `candidate_count`. Beyond the limit the oldest report goes.
    pub fn add_peer(&mut self, key: Key, candidate_count: usize, now: MonotonicTime) {
        self.0.insert(key, now + AVOIDANCE_DURATION);
        if self.0.len() > candidate_count / CANDIDATES_PER_AVOIDED_PEER
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|&(_, expires_at)| expires_at)
        {
            self.0.remove(&oldest);
        }
    }

    /// Returns the keys in ascending order.
    pub fn list_peers(&self, now: MonotonicTime) -> Vec<Key> {
        self.0.iter().filter(|&(_, &expires_at)| expires_at > now).map(|(&key, _)| key).collect()
    }
}

/// The reports of relays that could not extend a client's circuits.
#[derive(Default)]
pub(super) struct PathReports {
    relays: AvoidedPeers,
    /// Each exit relay, and the member to which it has no link.
    exits: AvoidedPeers<[PeerId; 2]>,
    relay_count: usize,
}

impl PathReports {
    /// Records that the circuit on `path` did not reach its hop `peer_id`.
    pub fn add_report(&mut self, path: &[PeerId], peer_id: PeerId, now: MonotonicTime) {
        match path.last_chunk() {
            Some(&[exit, member]) if member == peer_id => {
                let candidate_count = MAX_AVOIDED_EXITS * CANDIDATES_PER_AVOIDED_PEER;
                self.exits.add_peer([exit, member], candidate_count, now)
            }
            _ => self.relays.add_peer(peer_id, self.relay_count, now),
        }
    }

    /// Starts a batch that avoids `new_relays`, and the reported relays and links, where it can.
    pub fn start_batch<'a>(
        &mut self,
        topology: &'a Topology,
        new_relays: Vec<PeerId>,
        now: MonotonicTime,
    ) -> PathSelector<'a> {
        self.relay_count = topology.relay_count();
        let mut avoided_relays = [self.relays.list_peers(now), new_relays].concat();
        avoided_relays.sort_unstable();
        PathSelector {
            avoided_relays,
            avoided_exits: self.exits.list_peers(now),
            ..PathSelector::new(topology)
        }
    }
}

/// Chooses the paths for one batch of requests.
pub struct PathSelector<'a> {
    topology: &'a Topology,
    avoided_relays: Vec<PeerId>,
    avoided_exits: Vec<[PeerId; 2]>,
    /// How many of the client's circuits go from one peer to another.
    use_counts: BTreeMap<[PeerId; 2], usize>,
}

impl<'a> PathSelector<'a> {
    /// Starts a batch of a client that has no other circuit.
    pub fn new(topology: &'a Topology) -> Self {
        let (avoided_relays, avoided_exits) = (Vec::new(), Vec::new());
        Self { topology, avoided_relays, avoided_exits, use_counts: BTreeMap::new() }
    }

    /// Counts an unanswered circuit, so that a hedge for its member takes another exit relay.
    pub fn add_used_path(&mut self, path: &[PeerId]) {
        for pair in path.windows(2) {
            *self.use_counts.entry([pair[0], pair[1]]).or_default() += 1;
        }
    }

    /// Returns an index into `members` and a path, for each member that can be reached.
    ///
    /// The guard sees the sequence of entry relays, so that is drawn first and without regard to
    /// `members`. Each entry relay then takes the first member to which it has a path.
    pub fn select_paths(
        mut self,
        entry_relays: &[PeerId],
        members: &[PeerId],
        rng: &mut impl CryptoRng,
    ) -> Vec<(usize, Path)> {
        let mut entry_relays = entry_relays.to_vec();
        let mut unassigned: Vec<usize> = (0..members.len()).collect();
        let mut paths = Vec::new();
        loop {
            let earlier_path_count = paths.len();
            entry_relays.shuffle(rng);
            for (index, &entry_relay) in entry_relays.iter().enumerate() {
                // An entry relay cannot take itself, so the next one's own request goes now.
                let window_length = unassigned.len().min(SHARE_COUNT);
                let window = &mut unassigned[..window_length];
                window
                    .sort_by_key(|&request| Some(&members[request]) != entry_relays.get(index + 1));
                let selection = window.iter().enumerate().find_map(|(position, &request)| {
                    Some((position, self.select_path(entry_relay, members[request], rng)?))
                });
                if let Some((position, path)) = selection {
                    self.add_used_path(&path);
                    paths.push((unassigned.remove(position), path));
                }
            }
            if unassigned.is_empty() || paths.len() == earlier_path_count {
                return paths;
            }
        }
    }

    /// Draws uniformly among the exit relays that have the fewest reports, and then circuits.
    fn select_path(&self, entry: PeerId, member: PeerId, rng: &mut impl CryptoRng) -> Option<Path> {
        let is_usable = |&relay: &PeerId| {
            relay != entry && relay != member && entry != member && self.topology.is_routable(relay)
        };
        let is_avoided = |relay| self.avoided_relays.binary_search(&relay).is_ok();
        let count_uses = |pair| self.use_counts.get(&pair).copied().unwrap_or(0);
        let exits = self.topology.iter_linked_relays(member).filter(is_usable);
        let candidates = exits.filter_map(|exit| {
            let middles = self.topology.iter_common_relays(entry, exit).filter(is_usable);
            let middle = middles.min_by_key(|&middle| {
                let use_count = count_uses([entry, middle]) + count_uses([middle, exit]);
                (is_avoided(middle), use_count, rng.random::<u32>())
            })?;
            let is_reported = is_avoided(middle)
                || is_avoided(exit)
                || self.avoided_exits.binary_search(&[exit, member]).is_ok();
            let cost = (is_reported, count_uses([exit, member]), rng.random::<u32>());
            Some((cost, [entry, middle, exit, member]))
        });
        candidates.min().map(|(_, path)| path)
    }
}
