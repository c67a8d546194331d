//! One client, one guard and all relays, advanced tick by tick.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::{CircuitBinding, OnionSecretKey},
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, LinkRate, PeerId, PeerKeys, Role, Statement, StatementKind,
        generate_local_network,
    },
    link::{LinkId, LinkPurpose, SourceId},
    overlay::{
        AccessEvent, AccessMessage, AssignedLink, BatchSize, CELL_BYTES, CHUNK_HEADER_BYTES,
        CircuitRequest, Guard, Originator, Relay, RelayOutput, Topology, select_entry_relays,
    },
    register::RequestEvent,
    time::MonotonicTime,
};

pub const GUARD_ID: PeerId = PeerId(0);
/// Most messages fit in one frame, so they move one hop a tick.
const LINK_RATE: LinkRate = LinkRate { tick_ms: 50, cells_per_frame: 14 };
pub const CLIENT_LINK: LinkId = LinkId(u64::MAX);
/// An [`EchoRequest`] that starts with this asks for an early reply.
pub const EARLY_PREFIX: &[u8] = b"early";
pub const CLIENT_SOURCE: SourceId = SourceId(0);

/// A request that the member answers with the same bytes.
pub struct EchoRequest(pub PeerId, pub Vec<u8>);

impl CircuitRequest for EchoRequest {
    fn destination(&self) -> PeerId {
        self.0
    }

    fn estimate_size(&self) -> BatchSize {
        let cell_count = 1 + self.1.len() / CELL_BYTES;
        BatchSize::for_circuit(cell_count, cell_count)
    }

    fn predict_reply_bytes(&self) -> Option<usize> {
        self.1.starts_with(EARLY_PREFIX).then_some(self.1.len())
    }

    fn into_message(self, _binding: &CircuitBinding) -> Vec<u8> {
        self.1
    }
}

/// Splits a cell into its chunks, each with its header.
pub fn split_chunks(mut cell: &mut [u8]) -> impl Iterator<Item = &mut [u8]> {
    std::iter::from_fn(move || {
        let header = cell.first_chunk::<CHUNK_HEADER_BYTES>().filter(|header| header[0] != 0)?;
        let payload_bytes = usize::from(u16::from_le_bytes([header[5], header[6]]));
        cell.split_off_mut(..CHUNK_HEADER_BYTES + payload_bytes)
    })
}

/// Iterates over the chunks of all `frames`.
pub fn iter_chunks(frames: &mut [Frame]) -> impl Iterator<Item = &mut [u8]> {
    frames.iter_mut().flat_map(|frame| frame.bytes.chunks_mut(CELL_BYTES)).flat_map(split_chunks)
}

/// A frame in transit between two relays.
#[derive(Clone)]
pub struct Frame {
    pub link_id: LinkId,
    pub sender: PeerId,
    pub receiver: PeerId,
    pub bytes: Vec<u8>,
}

pub struct TestNetwork {
    pub directory: Arc<Directory>,
    pub topology: Topology,
    pub relays: BTreeMap<PeerId, Relay>,
    pub guard: Guard,
    guard_key: SigningKey,
    pub originator: Originator<usize, EchoRequest>,
    /// The events of each request, by the token that `send_requests` returned.
    pub events: Vec<Vec<RequestEvent>>,
    /// The requests that the client sent to the guard.
    /// What the guard has sent to the client, and when.
    pub guard_events: Vec<(MonotonicTime, AccessEvent)>,
    pub client_messages: Vec<AccessMessage>,
    pub delivered_count: usize,
    /// Whether frames with only dummy cells are passed on too.
    pub keeps_dummy_frames: bool,
    pub sends_cover: bool,
    pub now: MonotonicTime,
    pub rng: ChaCha8Rng,
    /// Indexed by link ID.
    pub links: Vec<[PeerId; 2]>,
}

impl TestNetwork {
    pub fn new(peer_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let addresses = vec![SocketAddr::from(([127, 0, 0, 1], 1)); peer_count];
        let network = generate_local_network(&addresses, LINK_RATE, &mut rng);
        let genesis = network.genesis.verify().unwrap();
        let announce = |seed| {
            let onion_key = OnionSecretKey::from_secret(seed).public_key();
            let kind =
                StatementKind::Announce { onion_key, address: addresses[0], credential: None };
            Entry::Statement(Statement::sign(
                &genesis,
                kind,
                &PeerKeys::from_seed(seed).identity_key,
            ))
        };
        let entries: Vec<_> = network.peer_seeds.iter().map(announce).collect();
        let directory = Arc::new(genesis.apply_entries(&entries, 1).unwrap());
        let topology = Topology::new(&directory);
        let mut relays = BTreeMap::new();
        let mut links = Vec::new();
        for (peer_id, _) in directory.iter_peers_with_role(Role::Storage) {
            let mut relay = Relay::new(directory.link_rate());
            relay.set_onion_keys(&[OnionSecretKey::from_secret(
                &network.peer_seeds[peer_id.0 as usize],
            )]);
            relays.insert(peer_id, relay);
            let dialled = topology.iter_linked_relays(peer_id);
            let dialled =
                dialled.filter(|&relay| peer_id < relay || !topology.is_routable(peer_id));
            links.extend(dialled.map(|relay| [peer_id, relay]));
        }
        let entry_relays = select_entry_relays(&directory, directory.get_peer(GUARD_ID).unwrap());
        links.extend(entry_relays.iter().map(|&entry_relay| [GUARD_ID, entry_relay]));
        let mut guard = Guard::new(directory.clone());
        guard.add_client_link(CLIENT_LINK, CLIENT_SOURCE);
        for (link_id, &[first, second]) in (0..).map(LinkId).zip(&links) {
            if first == GUARD_ID {
                guard.add_entry_link(link_id, second);
                relays.get_mut(&second).unwrap().add_guard_link(link_id);
            } else {
                let is_core = topology.is_routable(first);
                let purpose = if is_core { LinkPurpose::Core } else { LinkPurpose::Leaf };
                for (own_id, remote_id) in [(first, second), (second, first)] {
                    let link = AssignedLink { remote_id, purpose, is_outgoing: own_id == first };
                    let padding = link.describe_padding(&topology, LINK_RATE).unwrap();
                    relays.get_mut(&own_id).unwrap().set_padded_link(link_id, padding);
                }
            }
        }
        Self {
            directory,
            topology,
            relays,
            guard,
            guard_key: PeerKeys::from_seed(&network.peer_seeds[GUARD_ID.0 as usize]).identity_key,
            originator: Originator::new(entry_relays),
            events: Vec::new(),
            guard_events: Vec::new(),
            client_messages: Vec::new(),
            delivered_count: 0,
            keeps_dummy_frames: false,
            sends_cover: false,
            now: MonotonicTime::default(),
            rng,
            links,
        }
    }

    pub fn list_members(&self) -> Vec<PeerId> {
        self.relays.keys().copied().take(9).collect()
    }

    /// Sends `message` to each of `members`, and returns the tokens.
    pub fn send_requests(&mut self, members: &[PeerId], message: &[u8]) -> std::ops::Range<usize> {
        let tokens = self.events.len()..self.events.len() + members.len();
        self.events.resize(tokens.end, Vec::new());
        let requests = members.iter().map(|&member| EchoRequest(member, message.to_vec()));
        self.originator.queue_requests(
            tokens.clone().zip(requests).collect(),
            &self.directory,
            &self.topology,
            self.now,
            &mut self.rng,
        );
        tokens
    }

    /// Stops `peer_id`, and closes its links at their other ends.
    pub fn kill_relay(&mut self, peer_id: PeerId) {
        self.relays.remove(&peer_id);
        for (link_id, _) in
            (0..).map(LinkId).zip(&self.links).filter(|(_, ends)| ends.contains(&peer_id))
        {
            self.guard.remove_link(link_id);
            self.relays.values_mut().for_each(|relay| relay.remove_link(link_id));
        }
    }

    /// Runs `tick_count` ticks. `intercept` may inspect and change each tick's frames.
    pub fn run_ticks(&mut self, tick_count: usize, mut intercept: impl FnMut(&mut Vec<Frame>)) {
        for _ in 0..tick_count {
            self.now = self.now + Duration::from_millis(self.directory.link_rate().tick_ms.into());
            self.exchange_access_messages();
            let (mut frames, mut dummy_frames) = (Vec::new(), Vec::new());
            for (&sender, relay) in &mut self.relays {
                for (handle, request) in relay.poll_requests() {
                    relay.send_reply(handle, &request.message);
                    self.delivered_count += 1;
                }
                for RelayOutput { link_id, bytes, .. } in
                    relay.handle_tick(self.now, |_| Default::default(), &mut self.rng)
                {
                    match self.links[link_id.0 as usize]
                        .into_iter()
                        .find(|&end| end != sender)
                        .unwrap()
                    {
                        GUARD_ID => {
                            self.guard.handle_message(link_id, &bytes, self.now, &mut self.rng)
                        }
                        receiver if bytes[0] == 0 && !self.keeps_dummy_frames => dummy_frames
                            .push(Frame { link_id, sender, receiver, bytes: Vec::new() }),
                        receiver => frames.push(Frame { link_id, sender, receiver, bytes }),
                    }
                }
            }
            intercept(&mut frames);
            for frame in frames.into_iter().chain(dummy_frames) {
                if let Some(relay) = self.relays.get_mut(&frame.receiver) {
                    relay.handle_message(frame.link_id, &frame.bytes, self.now, &mut self.rng);
                }
            }
        }
    }

    fn exchange_access_messages(&mut self) {
        while let Some(message) = self.originator.poll_message(self.now, &mut self.rng) {
            self.guard.handle_message(CLIENT_LINK, &encode(&message), self.now, &mut self.rng);
            if matches!(message, AccessMessage::Request { .. }) {
                self.client_messages.push(message);
            }
        }
        self.guard.handle_tick(self.now, &mut self.rng);
        if self.sends_cover {
            self.guard.send_cover_circuits(&self.guard_key, self.now, &mut self.rng);
        }
        for (link_id, bytes) in self.guard.poll_messages() {
            match decode(&bytes).unwrap() {
                AccessMessage::Subscribe(_)
                | AccessMessage::RenewSubscription
                | AccessMessage::ViewPart(_)
                | AccessMessage::Batch(_)
                | AccessMessage::Probe
                | AccessMessage::DirectoryOutdated
                | AccessMessage::Rollback(_)
                | AccessMessage::FetchPublicTables(_)
                | AccessMessage::FetchPeerTables(_)
                | AccessMessage::GetHealth
                | AccessMessage::FetchGenesis
                | AccessMessage::Genesis(_)
                | AccessMessage::Health(_)
                | AccessMessage::DirectoryUpdate(_) => {
                    panic!("the client has not subscribed")
                }
                AccessMessage::Acknowledgement => {}
                AccessMessage::Event { .. } if link_id != CLIENT_LINK => {}
                AccessMessage::Event { circuit_id, event } => {
                    self.guard_events.push((self.now, event.clone()));
                    self.originator.handle_event(circuit_id, event, self.now, &mut self.rng);
                }
                AccessMessage::Request { entry_relay, .. } => {
                    self.relays.get_mut(&entry_relay).unwrap().handle_message(
                        link_id,
                        &bytes,
                        self.now,
                        &mut self.rng,
                    );
                }
            }
        }
        for (token, event) in self.originator.poll_events(self.now) {
            self.events[token].push(event);
        }
    }
}
