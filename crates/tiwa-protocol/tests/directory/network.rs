//! A seeded in-memory network of directory nodes, with an 80 ms round trip and 20 ms of jitter.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::{onion::OnionPublicKey, signature::VerifyingKey};
use tiwa_protocol::{directory::*, placement::ConfigurationId, time::MonotonicTime};

use crate::{
    checker::Checker,
    fixture::{Fixture, START_TIME_MS, create_address},
    liar::falsify_envelope,
};

const NEIGHBOUR_OFFSETS: [usize; 8] = [1, 2, 5, 11, 23, 47, 97, 197];
/// Stand for a storage peer's links to about 9 guards, in a network of over 64 peers.
const GUARD_OFFSETS: [usize; 5] = [3, 8, 15, 19, 28];

/// A host. Two hosts with one peer ID are twins, which equivocate without modified code.
pub struct Host {
    pub peer_id: PeerId,
    pub key: VerifyingKey,
    credential: Option<Credential>,
    pub node: Option<DirectoryNode>,
    deadline: Option<MonotonicTime>,
    pub records: Vec<Vec<u8>>,
    /// The stored lower bound of the true time, or 0.
    pub min_time_ms: u64,
    /// The wall clock minus the true time.
    pub clock_offset_ms: i64,
    /// The time that the monotonic clock has not counted.
    pub suspended_duration: Duration,
    /// Hosts reach only those in the same partition.
    pub partition: u8,
    pub is_liar: bool,
    /// Exempts the host from the equivocation check.
    pub is_faulty: bool,
    /// The host crashes after this many more actions.
    pub remaining_actions: Option<u32>,
    /// The messages that arrived during a pause.
    paused_inbox: Option<Vec<(VerifyingKey, Vec<u8>)>>,
    pub seal_demands: Vec<ConfigurationId>,
    /// The receivers of the host's entries and reports.
    pub contacts: BTreeSet<VerifyingKey>,
}

impl Host {
    fn get_monotonic_time(&self, now: MonotonicTime) -> MonotonicTime {
        MonotonicTime(now.0 - self.suspended_duration)
    }
}

pub struct Network {
    pub fixture: Fixture,
    pub hosts: Vec<Host>,
    pub now: MonotonicTime,
    pub loss_probability: f64,
    pub max_delay_ms: u64,
    /// Drops the messages for which it returns false. It also gets the receiver's index.
    pub message_filter: fn(usize, &Message) -> bool,
    /// Lists the peers that a host watches.
    pub find_neighbours: fn(&Directory, PeerId) -> Vec<PeerId>,
    pub checker: Checker,
    /// The first copy of each epoch.
    pub epochs: BTreeMap<u64, Arc<Directory>>,
    pub sent_bytes: usize,
    pub attestation_count: usize,
    /// By arrival time and sequence number: the sender, the receiver's index and the bytes.
    in_flight: BTreeMap<(MonotonicTime, u64), (VerifyingKey, usize, Vec<u8>)>,
    message_count: u64,
}

impl Network {
    /// Creates the founding hosts without starting them.
    pub fn new(fixture: Fixture) -> Self {
        let mut network = Self {
            epochs: BTreeMap::from([(0, Arc::new(fixture.genesis.clone()))]),
            fixture,
            hosts: Vec::new(),
            now: MonotonicTime::default(),
            loss_probability: 0.0,
            max_delay_ms: 50,
            message_filter: |_, _| true,
            find_neighbours,
            checker: Checker::default(),
            sent_bytes: 0,
            attestation_count: 0,
            in_flight: BTreeMap::new(),
            message_count: 0,
        };
        for index in 0..network.fixture.peer_keys.len() {
            network.add_host(PeerId(index as u32), None);
        }
        network
    }

    /// Starts `peer_count` peers and waits until all are announced.
    pub fn start_peers(peer_count: usize, seed: u64) -> Self {
        println!("seed {seed}");
        let mut network = Self::new(Fixture::new(peer_count, seed));
        (0..peer_count).for_each(|index| network.start_host(index));
        network.wait_until(2_000, Self::is_healthy);
        network
    }

    /// Announces every founding peer, but runs only the authorities, with no failure detection.
    pub fn start_authorities(fixture: Fixture) -> Self {
        let mut network = Self::new(fixture);
        network.hosts.truncate(AUTHORITY_COUNT);
        network.message_filter = |_, message| !matches!(message, Message::Attest(_));
        (0..AUTHORITY_COUNT).for_each(|index| network.start_host(index));
        let genesis = network.get_latest_epoch();
        let followers = genesis.iter_peers().skip(AUTHORITY_COUNT);
        let entries = followers
            .map(|(id, _)| network.fixture.sign_announcement(&genesis, id, None))
            .collect();
        network.include_entries(entries);
        network
    }

    /// Submits `entries` at host 0, and runs until the log is idle for a second.
    pub fn include_entries(&mut self, entries: Vec<Entry>) {
        self.submit_entries(0, &entries);
        let mut epoch_count = 0;
        while epoch_count < self.epochs.len() {
            epoch_count = self.epochs.len();
            self.run_for_ms(1_000);
        }
        let directory = self.get_latest_epoch();
        assert!(
            entries
                .iter()
                .all(|entry| directory.validate_entry(entry) == Err(EntryError::Obsolete))
        );
    }

    fn submit_entries(&mut self, index: usize, entries: &[Entry]) {
        self.call_node(index, |node, now| {
            for entry in entries {
                node.submit_entry(entry.clone(), now).unwrap();
            }
        });
    }

    pub fn add_host(&mut self, peer_id: PeerId, credential: Option<Credential>) -> usize {
        self.hosts.push(Host {
            peer_id,
            key: self.fixture.get_key(peer_id).verifying_key(),
            credential,
            node: None,
            deadline: None,
            records: Vec::new(),
            min_time_ms: 0,
            clock_offset_ms: 0,
            suspended_duration: Duration::ZERO,
            partition: 0,
            is_liar: false,
            is_faulty: false,
            remaining_actions: None,
            paused_inbox: None,
            seal_demands: Vec::new(),
            contacts: BTreeSet::new(),
        });
        self.hosts.len() - 1
    }

    pub fn start_joiner(&mut self, group: GroupId) -> usize {
        let (peer_id, credential) = self.fixture.generate_joiner(group);
        let index = self.add_host(peer_id, Some(credential));
        self.start_host(index);
        index
    }

    /// Starts or restarts a host on its records.
    pub fn start_host(&mut self, index: usize) {
        self.kill_host(index);
        let bootstrap_host = self.hosts.iter().rfind(|host| host.node.is_some());
        let host = &self.hosts[index];
        let config = NodeConfig {
            identity_key: self.fixture.get_key(host.peer_id).clone(),
            address: create_address(),
            onion_key: OnionPublicKey(self.fixture.rng.random()),
            credential: host.credential,
            join_ticket: None,
            bootstrap_keys: bootstrap_host.iter().map(|host| host.key).collect(),
        };
        let (genesis, time_ms) = (self.epochs[&0].clone(), self.get_wall_time_ms());
        let mut node = DirectoryNode::new(
            config,
            genesis,
            &host.records,
            time_ms.strict_add_signed(host.clock_offset_ms),
            host.get_monotonic_time(self.now),
            &mut self.fixture.rng,
        )
        .unwrap();
        node.restore_min_time(host.min_time_ms);
        self.hosts[index].node = Some(node);
        self.drain_actions(index);
    }

    pub fn kill_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let min_time_ms = host.node.as_ref().and_then(DirectoryNode::get_min_time_ms);
        host.min_time_ms = min_time_ms.unwrap_or(host.min_time_ms);
        (host.node, host.deadline) = (None, None);
        (host.remaining_actions, host.paused_inbox) = (None, None);
    }

    pub fn pause_host(&mut self, index: usize) {
        self.hosts[index].paused_inbox.get_or_insert_default();
        self.hosts[index].deadline = None;
    }

    /// The timer fires before the queued messages are read, which is the worse order.
    pub fn resume_host(&mut self, index: usize) {
        let Some(inbox) = self.hosts[index].paused_inbox.take() else { return };
        self.call_node(index, |node, now| node.handle_timeout(now));
        for (sender, bytes) in inbox {
            self.call_node(index, |node, now| node.handle_message(sender, &bytes, now));
        }
    }

    /// Does nothing if the host is down.
    pub fn call_node(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut DirectoryNode, MonotonicTime),
    ) {
        let (time_ms, host) = (self.get_wall_time_ms(), &mut self.hosts[index]);
        let now = host.get_monotonic_time(self.now);
        if let Some(node) = &mut host.node {
            node.set_wall_time(time_ms.strict_add_signed(host.clock_offset_ms), now);
            call(node, now);
            self.drain_actions(index);
        }
    }

    pub fn get_node(&self, index: usize) -> &DirectoryNode {
        self.hosts[index].node.as_ref().unwrap()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &DirectoryNode> {
        self.hosts.iter().filter_map(|host| host.node.as_ref())
    }

    pub fn get_latest_epoch(&self) -> Arc<Directory> {
        self.epochs.values().next_back().unwrap().clone()
    }

    pub fn get_wall_time_ms(&self) -> u64 {
        START_TIME_MS + self.now.0.as_millis() as u64
    }

    /// Returns the statuses that the host's peer had over the whole log, without repeats.
    pub fn get_status_history(&self, index: usize) -> Vec<PeerStatus> {
        let peers = self.epochs.values().map(|epoch| epoch.get_peer(self.hosts[index].peer_id));
        let mut statuses: Vec<_> =
            peers.map(|peer| peer.map_or(PeerStatus::Removed, |peer| peer.status)).collect();
        statuses.dedup();
        statuses
    }

    /// Whether every running node lists every running node's incarnation as reachable.
    pub fn is_healthy(&self) -> bool {
        self.iter_nodes().all(|node| match node.get_membership() {
            Membership::Announced { peer_id, incarnation } => self.iter_nodes().all(|other| {
                let peer = other.get_directory().get_peer(peer_id);
                peer.is_some_and(|peer| peer.is_reachable() && peer.incarnation == incarnation)
            }),
            membership => membership == Membership::Superseded,
        })
    }

    /// Rotates a host's onion key, and returns the simulated time until every node lists it.
    pub fn measure_inclusion_ms(&mut self, index: usize) -> u64 {
        let (key, peer_id) = (OnionPublicKey(self.fixture.rng.random()), self.hosts[index].peer_id);
        self.call_node(index, |node, now| node.rotate_onion_key(key, now));
        self.wait_until(20_000, |network| {
            let mut peers = network.iter_nodes().map(|node| node.get_directory().get_peer(peer_id));
            peers.all(|peer| peer.is_some_and(|peer| peer.onion_key == Some(key)))
        })
    }

    /// Submits every due activation at one host, and returns the simulated time to include them.
    pub fn complete_handoffs(&mut self, index: usize) -> u64 {
        let directory = self.get_node(index).get_directory().clone();
        let entries = self.fixture.sign_due_activations(&directory);
        self.submit_entries(index, &entries);
        self.wait_until(20_000, |network| {
            entries.iter().all(|entry| {
                let Entry::Activation(Activation { proposal, .. }) = entry else { unreachable!() };
                let directory = network.get_node(index).get_directory();
                directory.get_configuration(proposal.configuration.shard).id
                    == proposal.configuration
            })
        })
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.process_event(end) {}
    }

    /// Runs until `condition` holds with no violation, and returns the simulated time it took.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let mut elapsed_ms = 0;
        while !condition(self) {
            assert!(elapsed_ms < timeout_ms, "the condition is unmet after {timeout_ms} ms");
            self.run_for_ms(10);
            elapsed_ms += 10;
        }
        assert_eq!(self.checker.violations, []);
        elapsed_ms
    }

    /// Sends `message` from a host to every other one, bypassing the sender's node.
    pub fn inject_message(&mut self, index: usize, message: Message) {
        let bytes = Envelope::new(&self.get_latest_epoch(), message).to_bytes();
        for receiver in (0..self.hosts.len()).filter(|&receiver| receiver != index) {
            self.transmit_message(index, self.hosts[receiver].key, &bytes);
        }
    }

    fn process_event(&mut self, end: MonotonicTime) -> bool {
        let timers = self.hosts.iter().enumerate();
        let timer = timers.filter_map(|(index, host)| Some((host.deadline?, index))).min();
        let timer = timer.filter(|&(deadline, _)| deadline <= end);
        let limit = timer.map_or(end, |(deadline, _)| deadline);
        if let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= limit) {
            self.now = entry.key().0;
            let (sender, index, bytes) = entry.remove();
            match &mut self.hosts[index].paused_inbox {
                Some(inbox) => inbox.push((sender, bytes)),
                None => self.call_node(index, |node, now| node.handle_message(sender, &bytes, now)),
            }
            return true;
        }
        self.now = self.now.max(limit);
        if let Some((_, index)) = timer {
            self.call_node(index, |node, now| node.handle_timeout(now));
            assert!(self.hosts[index].deadline.is_none_or(|deadline| deadline > self.now));
        }
        timer.is_some()
    }

    fn drain_actions(&mut self, index: usize) {
        let wall_time_ms = self.get_wall_time_ms();
        loop {
            let host = &mut self.hosts[index];
            let now = host.get_monotonic_time(self.now);
            let node = host.node.as_mut().unwrap();
            let Some(action) = node.poll_action() else {
                host.deadline = Some(node.poll_timeout() + host.suspended_duration);
                return;
            };
            match &mut host.remaining_actions {
                Some(0) => return self.kill_host(index),
                Some(count) => *count -= 1,
                None => {}
            }
            match action {
                DirectoryAction::Send { peer, bytes } => self.transmit_message(index, peer, &bytes),
                DirectoryAction::Persist { index, bytes } => {
                    assert!(index as usize <= host.records.len());
                    host.records.truncate(index as usize);
                    host.records.push(bytes);
                }
                DirectoryAction::DirectoryUpdated(directory) => {
                    node.set_watched_peers((self.find_neighbours)(&directory, host.peer_id), now);
                    self.checker.check_epoch(&directory, wall_time_ms);
                    self.epochs.entry(directory.epoch()).or_insert(directory);
                }
                DirectoryAction::SealDemanded(configuration) => {
                    host.seal_demands.push(configuration)
                }
            }
        }
    }

    fn transmit_message(&mut self, index: usize, receiver_key: VerifyingKey, bytes: &[u8]) {
        let mut envelope = Envelope::from_bytes(bytes).expect("the message is within the bound");
        match &envelope.message {
            Message::Submit(_) | Message::Report(_) => {
                self.hosts[index].contacts.insert(receiver_key);
            }
            Message::Attest(attestations) => self.attestation_count += attestations.len(),
            _ => {}
        }
        let sender = &self.hosts[index];
        if sender.is_liar {
            let key = self.fixture.get_key(sender.peer_id).clone();
            let directory = sender.node.as_ref().unwrap().get_directory();
            falsify_envelope(&mut envelope, directory, &key, &mut self.fixture.rng);
        } else if let Message::Consensus(ConsensusMessage::Votes(votes)) = &envelope.message {
            let own_votes =
                votes.iter().filter(|vote| vote.voter == sender.peer_id && !sender.is_faulty);
            own_votes.for_each(|vote| self.checker.check_vote(vote));
        }
        self.sent_bytes += bytes.len();
        let rng = &mut self.fixture.rng;
        for (receiver_index, receiver) in self.hosts.iter().enumerate() {
            if (receiver.key, receiver.partition) == (receiver_key, sender.partition)
                && (self.message_filter)(receiver_index, &envelope.message)
                && !rng.random_bool(self.loss_probability)
            {
                let delay = Duration::from_millis(rng.random_range(40..=self.max_delay_ms));
                self.message_count += 1;
                let message = (sender.key, receiver_index, envelope.to_bytes());
                self.in_flight.insert((self.now + delay, self.message_count), message);
            }
        }
    }
}

/// Returns up to 26 neighbours on a ring of the reachable peers.
fn find_neighbours(directory: &Directory, peer_id: PeerId) -> Vec<PeerId> {
    let mut ring: Vec<_> = directory.iter_peers().filter(|(_, peer)| peer.is_reachable()).collect();
    ring.sort_by_key(|(_, peer)| peer.placement_seed);
    let Some(position) = ring.iter().position(|&(id, _)| id == peer_id) else { return Vec::new() };
    let guard_offsets = GUARD_OFFSETS.into_iter().filter(|_| ring.len() > 64);
    let offsets = (NEIGHBOUR_OFFSETS.into_iter().chain(guard_offsets))
        .flat_map(|offset| [offset, ring.len() - offset % ring.len()]);
    let neighbours = offsets.map(|offset| ring[(position + offset) % ring.len()].0);
    neighbours.filter(|&id| id != peer_id).collect()
}
