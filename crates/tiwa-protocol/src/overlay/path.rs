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
}

impl<'a> PathSelector<'a> {
    /// Starts a batch whose paths do not pass through `avoided_relays`.
    pub fn new(topology: &'a Topology, avoided_relays: &'a [PeerId]) -> Self {
        Self { topology, avoided_relays }
    }

    /// Returns an index into `members` and a path, for each member that can be reached.
    ///
    /// The guard sees the sequence of entry relays, so that is drawn first and without regard to
    /// `members`. Each entry relay then takes a member that is 3 links away, or else 4.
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
                let selection = [false, true].into_iter().find_map(|has_extra_hop| {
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
        _has_extra_hop: bool,
        rng: &mut impl CryptoRng,
    ) -> Option<Path> {
        if entry_relay == member {
            return None;
        }
        let mut path = vec![entry_relay];
        for layer in &self.topology.layers[1..] {
            let mut mixes = layer.clone();
            mixes.retain(|&mix| {
                mix != member
                    && !self.avoided_relays.contains(&mix)
                    && self.topology.is_routable(mix)
            });
            path.push(*mixes.choose(rng)?);
        }
        path.push(member);
        Some(path)
    }
}
