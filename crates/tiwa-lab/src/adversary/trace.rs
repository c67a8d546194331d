//! Everything that any adversary could see of a run, with the ground truth.
//!
//! Times are microseconds since the start of the timed part. A peer's index is its peer ID.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    vss::SHARE_COUNT,
};
use tiwa_protocol::{
    directory::{Directory, LinkRate, PeerClass, PeerId, Role},
    overlay::{Topology, select_entry_relays},
    placement::ShardId,
};

use super::frames::FrameModel;
use crate::{emulator::TappedConnection, schedule::OperationKind};

/// Starts a trace file, and names its format version.
const FILE_HEADER: [u8; 12] = *b"tiwa-trace-5";

pub type Committee = [u16; SHARE_COUNT];

#[derive(Serialize, Deserialize)]
pub struct Trace {
    pub workload_name: String,
    pub duration_us: i64,
    /// The median and the 99th percentile, if they were measured.
    pub read_latency_ms: [Option<f64>; 2],
    pub network: Network,
    /// The index in `network.guards` of each user's guard.
    pub user_guards: Vec<usize>,
    /// In order of time. The first holds from the start.
    pub epochs: Vec<Epoch>,
    pub links: Links,
    /// In order of their start.
    pub operations: Vec<Operation>,
    pub cover_circuits: Vec<Circuit>,
    /// For each peer, in order of time.
    pub accesses: Vec<Vec<Access>>,
    /// For each `ls`, member and pair of the owner's records, the time between their first requests.
    pub listing_offsets_us: Vec<i64>,
    /// The same for each `ls --long`.
    pub long_listing_offsets_us: Vec<i64>,
    /// The same for each `check-in`.
    pub check_in_offsets_us: Vec<i64>,
}

/// The public topology at the start.
#[derive(Serialize, Deserialize)]
pub struct Network {
    /// The other end of each padded link of each peer.
    pub neighbors: Vec<Vec<usize>>,
    /// In ascending order.
    pub relays: Vec<usize>,
    pub guards: Vec<usize>,
    /// For each of `guards`.
    pub entry_relays: Vec<Vec<usize>>,
}

/// A change of the public directory.
#[derive(Serialize, Deserialize)]
pub struct Epoch {
    /// When a client received it.
    pub time_us: i64,
    /// Indexed by shard. `None` if they are those of the epoch before.
    pub committees: Option<Vec<Committee>>,
    pub activated_shards: Vec<usize>,
    pub unreachable_peers: Vec<usize>,
    pub link_rate: LinkRate,
}

#[derive(Serialize, Deserialize)]
pub enum Links {
    Recorded(Vec<TappedConnection>),
    Modelled(FrameModel),
}

#[derive(Serialize, Deserialize)]
pub struct Operation {
    pub user: usize,
    pub record: usize,
    pub shard: usize,
    pub kind: OperationKind,
    /// When the first circuit reached the guard.
    pub start_us: i64,
    /// Both directions of the client's link.
    pub client_bytes: u64,
    /// The circuits that a member answered, in order of time.
    pub circuits: Vec<Circuit>,
    /// All circuits on the client's link, in order of time. A model has none.
    pub client_circuits: Vec<ClientCircuit>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClientCircuit {
    pub sent_us: i64,
    pub request_cell_count: usize,
    /// 0 if no reply arrived.
    pub reply_cell_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Circuit {
    /// From the entry relay to the member.
    pub hops: Vec<Hop>,
    /// When the entry relay sent the reply to the guard.
    pub returned_us: i64,
    /// When it sent an early reply.
    pub early_us: Option<i64>,
    pub request_cell_count: usize,
    pub reply_cell_count: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hop {
    pub peer: usize,
    /// When the peer had the first cell of the request.
    pub opened_us: i64,
    /// When it had the last cell of the reply.
    pub answered_us: i64,
}

/// A member's view of one operation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Access {
    /// When the first request arrived.
    pub time_us: i64,
    pub shard: u32,
    /// Of all requests and replies.
    pub cell_count: u16,
    pub kind: OperationKind,
}

impl Trace {
    pub fn load(path: &Path) -> Result<Self> {
        let bytes = fs::read(path)?;
        let content = (bytes.strip_prefix(&FILE_HEADER))
            .context("it is not a trace of this version; write one with `tiwa-lab run --trace`")?;
        Ok(decode(content)?)
    }

    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        fs::write(path, encode(&(FILE_HEADER, self)))
    }

    pub fn is_simulated(&self) -> bool {
        matches!(self.links, Links::Modelled(_))
    }

    /// Counts the peers that joined later too.
    pub fn count_peers(&self) -> usize {
        self.accesses.len()
    }

    /// Returns the epochs until `time_us`, and at least the first.
    pub fn get_epochs_until(&self, time_us: i64) -> &[Epoch] {
        &self.epochs[..self.epochs.partition_point(|epoch| epoch.time_us <= time_us).max(1)]
    }

    pub fn get_epoch(&self, time_us: i64) -> &Epoch {
        self.get_epochs_until(time_us).last().expect("a trace has an epoch")
    }

    pub fn get_committees(&self, time_us: i64) -> &[Committee] {
        let mut epochs = self.get_epochs_until(time_us).iter().rev();
        epochs.find_map(|epoch| epoch.committees.as_ref()).expect("the first epoch has committees")
    }

    /// Returns `count` initial members, which are the same for all operations on one record.
    pub fn select_members(&self, operation: &Operation, count: usize) -> Vec<usize> {
        let members = self.get_committees(0)[operation.shard].into_iter().cycle();
        members.skip(operation.record % SHARE_COUNT).take(count).map(usize::from).collect()
    }
}

impl Network {
    pub fn from_directory(directory: &Directory) -> Self {
        let to_indexes = |ids: &[PeerId]| ids.iter().map(|id| id.0 as usize).collect();
        let topology = Topology::new(directory);
        let (guards, entry_relays) = (directory.iter_peers_with_role(Role::Guard))
            .map(|(id, guard)| (id.0 as usize, to_indexes(&select_entry_relays(directory, guard))))
            .unzip();
        // A peer's index is its ID, and IDs that are no longer listed have no links.
        let peer_count = directory.iter_peers().last().map_or(0, |(id, _)| id.0 as usize + 1);
        let mut neighbors = vec![Vec::new(); peer_count];
        for (peer_id, _) in directory.iter_peers() {
            let is_leaf = directory.get_peer_class(peer_id) == Some(PeerClass::Leaf);
            for relay in topology.iter_linked_relays(peer_id) {
                neighbors[peer_id.0 as usize].push(relay.0 as usize);
                neighbors[relay.0 as usize].extend(is_leaf.then_some(peer_id.0 as usize));
            }
        }
        let mut relays: Vec<_> = directory.iter_relays().map(|(id, _)| id.0 as usize).collect();
        relays.sort_unstable();
        Self { neighbors, relays, guards, entry_relays }
    }

    pub fn is_relay(&self, peer: usize) -> bool {
        self.relays.binary_search(&peer).is_ok()
    }

    /// Calls `visit_path` with each extension of `path` by `link_count` links that repeats no peer,
    /// and passes only through relays.
    pub fn visit_paths(
        &self,
        path: &mut Vec<usize>,
        link_count: usize,
        visit_path: &mut impl FnMut(&[usize]),
    ) {
        if link_count == 0 {
            return visit_path(path);
        }
        for &neighbor in self.neighbors.get(path[path.len() - 1]).into_iter().flatten() {
            if !path.contains(&neighbor) && (link_count == 1 || self.is_relay(neighbor)) {
                path.push(neighbor);
                self.visit_paths(path, link_count - 1, visit_path);
                path.pop();
            }
        }
    }
}

impl Epoch {
    /// Describes `directory`, and how it differs from `previous`.
    pub fn from_directory(directory: &Directory, previous: &Directory, time_us: i64) -> Self {
        let (mut committees, mut activated_shards) = (Vec::new(), Vec::new());
        for shard in (0..directory.shard_count()).map(ShardId) {
            let configuration = directory.get_configuration(shard);
            committees.push(configuration.seats.map(|seat| seat.peer_id.0 as u16));
            if configuration.id != previous.get_configuration(shard).id {
                activated_shards.push(shard.0 as usize);
            }
        }
        let unreachable = directory.iter_peers().filter(|(_, peer)| !peer.is_reachable());
        let unreachable_peers = unreachable.map(|(peer_id, _)| peer_id.0 as usize).collect();
        let (committees, link_rate) = (Some(committees), directory.link_rate());
        Self { time_us, committees, activated_shards, unreachable_peers, link_rate }
    }
}

impl Circuit {
    pub fn get_member(&self) -> Hop {
        self.hops[self.hops.len() - 1]
    }

    /// Returns the time from the request to the reply, on the link between guard and entry relay.
    pub fn get_round_trip_us(&self) -> i64 {
        self.returned_us - self.hops[0].opened_us
    }

    /// Returns a number that is equal for circuits with equal lengths in both directions.
    pub fn get_length_class(&self) -> usize {
        self.request_cell_count << 16 | self.reply_cell_count
    }
}
