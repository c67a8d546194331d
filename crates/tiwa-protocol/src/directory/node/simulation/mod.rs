//! Thousands of real nodes in virtual time, on machines whose networks queue and stall.
//!
//! The overlay and the handoffs are models. To fit in memory, the nodes share each verified epoch and
//! store nothing. CPU time is measured, but takes no virtual time.

mod epoch_cost;
mod handoffs;
mod measurements;
mod scenarios;
mod tests;
mod transport;

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    onion::OnionPublicKey,
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};

use self::{handoffs::Handoffs, transport::Transport};
use super::{DirectoryAction, DirectoryNode, Envelope, Message, NodeConfig};
use crate::{
    directory::{
        Credential, Directory, Entry, GroupId, LinkRate, PeerId, PeerKeys, PeerStatus, Role,
        Statement, StatementKind, generate_local_network,
    },
    overlay::{Topology, select_entry_relays},
    placement::compute_score,
    time::MonotonicTime,
};

const PEERS_PER_MACHINE: usize = 16;
const START_TIME_MS: u64 = 1_800_000_000_000;
const STEP: Duration = Duration::from_millis(100);
/// A relay reports a neighbour behind a longer queue as stalled.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(1600);

thread_local! {
    /// The epochs of the simulation that this thread runs.
    static EPOCHS: RefCell<BTreeMap<u64, Arc<Directory>>> = const { RefCell::new(BTreeMap::new()) };
}

/// Returns an epoch that an authority of this thread's simulation has decided.
pub fn find_shared_epoch(number: u64) -> Option<Directory> {
    EPOCHS.with_borrow(|epochs| epochs.get(&number).map(|epoch| Directory::clone(epoch)))
}

pub fn is_running() -> bool {
    EPOCHS.with_borrow(|epochs| !epochs.is_empty())
}

/// A peer process. Its index is its peer ID.
struct Host {
    identity_key: SigningKey,
    node: Option<DirectoryNode>,
    timer_at: MonotonicTime,
    neighbors: Vec<PeerId>,
    departed_at: Option<MonotonicTime>,
    cpu_time: Duration,
}

/// The time, a sequence number, the receiver, and the sender and bytes unless it is a timer.
type Event = (MonotonicTime, u64, usize, Option<(usize, Vec<u8>)>);

/// Takes the sender and the receiver, and returns whether to deliver the message.
type MessageFilter = Box<dyn Fn([usize; 2], &Message) -> bool>;

/// The counts since the last [`Simulation::take_statistics`].
#[derive(Default)]
struct Statistics {
    epoch_count: usize,
    /// From the first decision of an epoch until each follower has it or a later one.
    follower_lags: Vec<Duration>,
    /// From a departure until the log lists it.
    detection_delays: Vec<Duration>,
    /// The running peers that became silent, and those that were removed.
    false_silence_count: usize,
    false_removal_count: usize,
    relay_change_count: usize,
    max_authority_connection_count: usize,
}

struct Simulation {
    rng: ChaCha8Rng,
    now: MonotonicTime,
    step_index: usize,
    hosts: Vec<Host>,
    host_indexes: BTreeMap<VerifyingKey, usize>,
    group_keys: Vec<SigningKey>,
    events: BinaryHeap<Reverse<Event>>,
    event_count: u64,
    transport: Transport,
    message_filter: Option<MessageFilter>,
    handoffs: Handoffs,
    /// The latest epoch, and when it was decided.
    directory: Arc<Directory>,
    advanced_at: MonotonicTime,
    decision_times: BTreeMap<u64, MonotonicTime>,
    /// By peer ID, in `directory`.
    overlay_neighbors: Vec<Vec<PeerId>>,
    statistics: Statistics,
}

fn create_address(peer_index: usize, machine_count: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, (peer_index % machine_count) as u8], 7400))
}

/// Returns the epoch that announces `peer_count` founders, their keys and the groups' keys.
fn found_network(peer_count: usize, rng: &mut ChaCha8Rng) -> (Directory, [Vec<SigningKey>; 2]) {
    let machine_count = peer_count / PEERS_PER_MACHINE;
    let addresses = Vec::from_iter((0..peer_count).map(|it| create_address(it, machine_count)));
    let network = generate_local_network(&addresses, LinkRate::default(), rng)
        .with_designated_count((peer_count * 23 / 100).max(80));
    let genesis = network.genesis.verify().unwrap();
    let keys =
        Vec::from_iter(network.peer_seeds.iter().map(|it| PeerKeys::from_seed(it).identity_key));
    let announcements = keys.iter().zip(addresses).map(|(key, address)| {
        let onion_key = OnionPublicKey(key.verifying_key().0);
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        Entry::Statement(Statement::sign(&genesis, kind, key))
    });
    let mut directory =
        genesis.apply_entries(&Vec::from_iter(announcements), START_TIME_MS).unwrap();
    directory.certify_epoch(|id| &keys[id.0 as usize]);
    (directory, [keys, network.group_seeds.iter().map(SigningKey::from_secret).collect()])
}

impl Simulation {
    fn new(peer_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (directory, [keys, group_keys]) = found_network(peer_count, &mut rng);
        let directory = Arc::new(directory);
        EPOCHS.set(BTreeMap::from([(directory.epoch(), directory.clone())]));
        let mut simulation = Self {
            rng,
            now: MonotonicTime::default(),
            step_index: 0,
            hosts: Vec::new(),
            host_indexes: (0..)
                .zip(&keys)
                .map(|(index, key)| (key.verifying_key(), index))
                .collect(),
            group_keys,
            events: BinaryHeap::new(),
            event_count: 0,
            transport: Transport::new(peer_count / PEERS_PER_MACHINE),
            message_filter: None,
            handoffs: Handoffs::new(&directory),
            overlay_neighbors: list_overlay_neighbors(&directory),
            directory,
            advanced_at: MonotonicTime::default(),
            decision_times: BTreeMap::new(),
            statistics: Statistics::default(),
        };
        keys.into_iter().for_each(|key| simulation.add_host(key, None));
        simulation
    }

    /// The peer must be listed before the next one starts, so that its ID is its index.
    fn start_joiner(&mut self) {
        let key = SigningKey::from_secret(&Secret::generate(&mut self.rng));
        let group_index = self.hosts.len() % self.group_keys.len();
        let (network_id, group) = (self.directory.network_id(), GroupId(group_index as u16));
        let credential = Credential::sign(
            network_id,
            group,
            &key.verifying_key(),
            &self.group_keys[group_index],
        );
        self.host_indexes.insert(key.verifying_key(), self.hosts.len());
        self.add_host(key, Some(credential));
    }

    fn add_host(&mut self, identity_key: SigningKey, credential: Option<Credential>) {
        let index = self.hosts.len();
        let config = NodeConfig {
            identity_key: identity_key.clone(),
            address: create_address(index, self.transport.machines.len()),
            onion_key: OnionPublicKey(identity_key.verifying_key().0),
            credential,
            join_ticket: None,
            bootstrap_keys: Vec::new(),
        };
        // The nodes' ticks have different phases.
        let started_at = self.now + Duration::from_millis(self.rng.random_range(0..500));
        let time_ms = START_TIME_MS + started_at.0.as_millis() as u64;
        let node = DirectoryNode::new(
            config,
            self.directory.clone(),
            &[],
            time_ms,
            started_at,
            &mut self.rng,
        );
        self.hosts.push(Host {
            identity_key,
            node: Some(node.unwrap()),
            timer_at: started_at,
            neighbors: Vec::new(),
            departed_at: None,
            cpu_time: Duration::ZERO,
        });
        self.update_neighbors(index);
        self.schedule_event(started_at, index, None);
    }

    fn kill_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.departed_at = host.node.take().map(|_| self.now).or(host.departed_at);
    }

    /// Whether the peer runs, and most others can reach it.
    fn is_responsive(&self, index: usize) -> bool {
        let machine = self.transport.get_machine(index);
        self.hosts[index].node.is_some() && !machine.is_cut_off && self.now >= machine.stalled_until
    }

    fn run_step(&mut self) {
        let end = self.now + STEP;
        while self.events.peek().is_some_and(|Reverse(event)| event.0 < end) {
            let Reverse((time, _, index, message)) = self.events.pop().expect("it was peeked");
            self.now = time;
            let stalled_until = self.transport.get_machine(index).stalled_until;
            match message {
                None if time != self.hosts[index].timer_at => {}
                None if time < stalled_until => {
                    self.hosts[index].timer_at = stalled_until;
                    self.schedule_event(stalled_until, index, None);
                }
                Some(_) if time < stalled_until => {
                    self.schedule_event(stalled_until, index, message)
                }
                None => self.call_node(index, |node, now| node.handle_timeout(now)),
                Some((sender, bytes)) => {
                    let sender = self.hosts[sender].identity_key.verifying_key();
                    self.call_node(index, |node, now| node.handle_message(sender, &bytes, now));
                }
            }
        }
        (self.now, self.step_index) = (end, self.step_index + 1);
        for index in (self.step_index % 4..self.hosts.len()).step_by(4) {
            self.report_overlay_links(index);
        }
        self.advance_handoffs(self.step_index);
        self.transport.close_idle_connections(self.step_index, self.now);
        let counts = (self.directory.get_authorities().members.keys())
            .filter_map(|id| self.transport.connection_counts.get(&(id.0 as usize)));
        let max_count = &mut self.statistics.max_authority_connection_count;
        *max_count = counts.copied().fold(*max_count, usize::max);
    }

    /// Does what the link loop does every 400 ms.
    fn report_overlay_links(&mut self, index: usize) {
        let (now, machine) = (self.now, self.transport.get_machine(index));
        let is_heard = |peer_id: &PeerId| {
            let other = self.transport.get_machine(peer_id.0 as usize);
            let link_key = (index as u64 + 1) * (u64::from(peer_id.0) + 1);
            let is_closed = (machine.is_lossy || other.is_lossy)
                && compute_score(link_key << 20, now.0.as_secs() / 8).is_multiple_of(3);
            self.hosts[peer_id.0 as usize].node.is_some()
                && machine.is_cut_off == other.is_cut_off
                && now >= other.stalled_until
                && !is_closed
        };
        if now < machine.stalled_until {
            return;
        }
        let (heard, mut stalled): (Vec<_>, Vec<_>) =
            self.hosts[index].neighbors.iter().copied().partition(is_heard);
        let is_late =
            |id: &&PeerId| self.transport.get_queue_delay(id.0 as usize, now) > MAX_RELAY_DELAY;
        stalled.extend(heard.iter().filter(is_late));
        let own_id = PeerId(index as u32);
        let monitored = match stalled.is_empty() || heard.len() <= 4 {
            true => Vec::new(),
            false => self.directory.list_monitored_peers(own_id),
        };
        stalled.retain(|id| monitored.contains(id));
        if 2 * stalled.len() > monitored.len() {
            stalled.clear();
        }
        self.call_node(index, |node, now| {
            node.set_stalled_peers(stalled, now);
            heard.into_iter().for_each(|peer_id| node.handle_bytes_received(peer_id, now));
        });
    }

    fn schedule_event(
        &mut self,
        time: MonotonicTime,
        index: usize,
        message: Option<(usize, Vec<u8>)>,
    ) {
        self.event_count += 1;
        self.events.push(Reverse((time, self.event_count, index, message)));
    }

    #[expect(clippy::disallowed_methods, reason = "the duration is only printed")]
    fn call_node(&mut self, index: usize, call: impl FnOnce(&mut DirectoryNode, MonotonicTime)) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        let Some(node) = &mut host.node else { return };
        let (started_at, old_epoch) = (Instant::now(), node.get_directory().epoch());
        node.set_wall_time(START_TIME_MS + now.0.as_millis() as u64, now);
        call(node, now);
        let actions = Vec::from_iter(std::iter::from_fn(|| node.poll_action()));
        let timer_at = node.poll_timeout().max(now + Duration::from_millis(1));
        host.cpu_time += started_at.elapsed();
        if timer_at < host.timer_at || host.timer_at <= now {
            host.timer_at = timer_at;
            self.schedule_event(timer_at, index, None);
        }
        for action in actions {
            match action {
                DirectoryAction::Send { peer, bytes } => {
                    let receiver = self.host_indexes[&peer];
                    if let Some(is_delivered) = &self.message_filter
                        && !is_delivered(
                            [index, receiver],
                            &Envelope::from_bytes(&bytes).unwrap().message,
                        )
                    {
                        continue;
                    }
                    let is_running = self.hosts.get(receiver).is_none_or(|it| it.node.is_some());
                    let arrival = self.transport.send_message(
                        [index, receiver],
                        bytes.len(),
                        is_running,
                        now,
                    );
                    if let Some(arrival) = arrival {
                        self.schedule_event(arrival, receiver, Some((index, bytes)));
                    }
                }
                DirectoryAction::DirectoryUpdated(directory) => {
                    let times = self.decision_times.range(old_epoch + 1..=directory.epoch());
                    let lags = times.map(|(_, &time)| now.duration_since(time));
                    self.statistics.follower_lags.extend(lags);
                    if directory.epoch() > self.directory.epoch() {
                        self.record_epoch(directory);
                    }
                    self.update_neighbors(index);
                }
                DirectoryAction::SealDemanded(configuration) => {
                    self.handoffs.demanded_seals.insert((PeerId(index as u32), configuration));
                }
                DirectoryAction::Persist { .. } => {}
            }
        }
    }

    fn update_neighbors(&mut self, index: usize) {
        let (host, neighbors) = (&mut self.hosts[index], self.overlay_neighbors.get(index));
        if let Some((node, neighbors)) = host.node.as_mut().zip(neighbors)
            && *neighbors != host.neighbors
        {
            host.neighbors.clone_from(neighbors);
            node.set_watched_peers(neighbors.iter().copied(), self.now);
        }
    }

    fn record_epoch(&mut self, new: Arc<Directory>) {
        let (old, now) = (std::mem::replace(&mut self.directory, new.clone()), self.now);
        EPOCHS.with_borrow_mut(|epochs| epochs.insert(new.epoch(), new.clone()));
        self.decision_times.insert(new.epoch(), now);
        self.advanced_at = now;
        self.handoffs.handle_epoch(&old, &new, now);
        let statistics = &mut self.statistics;
        statistics.epoch_count += 1;
        if new.get_peers_hash() == old.get_peers_hash() {
            return;
        }
        self.overlay_neighbors = list_overlay_neighbors(&new);
        let holders = old.iter_positions().zip(new.iter_positions());
        statistics.relay_change_count += holders.filter(|(old, new)| old != new).count();
        for (peer_id, peer) in old.iter_peers() {
            let status = new.get_peer(peer_id).map_or(PeerStatus::Removed, |peer| peer.status);
            match (self.hosts[peer_id.0 as usize].departed_at, status) {
                _ if status <= peer.status => {}
                (Some(time), _) if peer.status == PeerStatus::Active => {
                    statistics.detection_delays.push(now.duration_since(time))
                }
                (Some(_), _) => {}
                (None, PeerStatus::Silent) => statistics.false_silence_count += 1,
                (None, _) => statistics.false_removal_count += 1,
            }
        }
    }
}

fn list_overlay_neighbors(directory: &Directory) -> Vec<Vec<PeerId>> {
    let topology = Topology::new(directory);
    let mut neighbors = vec![Vec::new(); directory.header.next_peer_id as usize];
    for (peer_id, peer) in directory.iter_unremoved_peers() {
        let relays = match peer.role {
            Role::Guard => select_entry_relays(directory, peer),
            Role::Storage => topology.iter_linked_relays(peer_id).collect(),
        };
        for relay in relays {
            neighbors[peer_id.0 as usize].push(relay);
            neighbors[relay.0 as usize].push(peer_id);
        }
    }
    for peer_ids in &mut neighbors {
        peer_ids.sort_unstable();
        peer_ids.dedup();
    }
    neighbors
}
