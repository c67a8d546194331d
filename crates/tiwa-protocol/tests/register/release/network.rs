//! Shard hosts that exchange their messages once a tick, and a directory without consensus.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::{Envelope, Identity},
    keys::RecordKeys,
    onion::{CircuitBinding, OnionPublicKey},
    record::Plaintext,
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{
        Attestation, Directory, Entry, Finding, GroupDecision, GroupId, LinkRate, ParameterChange,
        PeerId, PeerKeys, Statement, StatementKind, Verdict, generate_local_network,
    },
    handoff::{self, DEFAULT_REPAIR_BYTES_PER_S, HostAction, Message, ShardHost},
    placement::{Configuration, ConfigurationId, get_shard},
    register::{
        Header, IncomingRequest, MemoryStore, Operation, OperationError, OutgoingRequest,
        Precondition, ReadHint, ReadOperation, ReadOutcome, ReadValue, Request, RequestEvent,
        Version, WriteOperation,
    },
    release::{
        CheckInOperation, ReleaseBatch, ReleaseDraft, ReleaseMessage,
        feed::{FeedCursor, FeedReply, FeedRequest, MAX_REQUESTED_ENVELOPES},
    },
    time::{MonotonicTime, NetworkClock},
};

pub const GUARD: PeerId = PeerId(0);
const TICK: Duration = Duration::from_millis(100);
const START_TIME_MS: u64 = 1_900_000_000_000;

type MessageFilter = Box<dyn Fn(PeerId, &ReleaseMessage) -> bool>;
type RequestFilter = Box<dyn Fn(PeerId, &Request) -> bool>;

pub struct Peer {
    pub key: SigningKey,
    pub store: MemoryStore,
    host: ShardHost,
}

pub struct Network {
    pub rng: ChaCha8Rng,
    pub now: MonotonicTime,
    pub directory: Arc<Directory>,
    pub peers: Vec<Peer>,
    /// The record that the methods use.
    pub keys: RecordKeys,
    /// The header of its latest saved version.
    pub saved_header: Option<Header>,
    /// These peers run no step and receive nothing.
    pub paused_peers: BTreeSet<PeerId>,
    /// Whether idle epochs are withheld.
    pub is_directory_stalled: bool,
    /// How far the epochs' times are ahead of the true time.
    pub epoch_lead_ms: u64,
    /// Decides by recipient whether a release message arrives.
    pub message_filter: MessageFilter,
    /// Decides by recipient whether a client's request arrives.
    pub request_filter: RequestFilter,
    /// Every release message with its sender, dropped ones included.
    pub sent_messages: Vec<(PeerId, ReleaseMessage)>,
    pub sent_bytes: usize,
    entries: Vec<Entry>,
    group_keys: Vec<SigningKey>,
}

pub fn build_identity() -> Identity {
    Identity::derive(&Secret::from_bytes([5; 32]))
}

impl Network {
    pub fn start(seed: u64) -> Self {
        Self::start_with_size(seed, 12, 1)
    }

    pub fn start_with_size(seed: u64, peer_count: u16, shard_count: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // The directory requires addresses. No socket is opened.
        let addresses: Vec<_> =
            (1..=peer_count).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
        let mut local = generate_local_network(&addresses, LinkRate::default(), &mut rng);
        local.genesis.genesis.shard_count = shard_count;
        let group_keys: Vec<_> = local.group_seeds.iter().map(SigningKey::from_secret).collect();
        let directory = Arc::new(local.genesis.genesis.sign(&group_keys).verify().unwrap());
        let build_peer = |seed| {
            let key = PeerKeys::from_seed(seed).identity_key;
            let host = ShardHost::new(key.clone(), DEFAULT_REPAIR_BYTES_PER_S);
            Peer { key, store: MemoryStore::default(), host }
        };
        let mut network = Self {
            keys: RecordKeys::derive(&Secret::generate(&mut rng), &directory.network_id(), 0),
            saved_header: None,
            rng,
            now: MonotonicTime::default(),
            directory,
            peers: local.peer_seeds.iter().map(build_peer).collect(),
            paused_peers: BTreeSet::new(),
            is_directory_stalled: false,
            epoch_lead_ms: 0,
            message_filter: Box::new(|_, _| true),
            request_filter: Box::new(|_, _| true),
            sent_messages: Vec::new(),
            sent_bytes: 0,
            entries: Vec::new(),
            group_keys,
        };
        network.restart_peers(&(0..peer_count.into()).map(PeerId).collect::<Vec<_>>());
        network.run_seconds(1);
        network
    }

    pub fn get_time_ms(&self) -> u64 {
        START_TIME_MS + self.now.0.as_millis() as u64
    }

    pub fn get_configuration(&self) -> Configuration {
        self.directory.get_configuration(get_shard(&self.directory, &self.keys.record_id()))
    }

    pub fn list_members(&self) -> [PeerId; 9] {
        self.get_configuration().seats.map(|seat| seat.peer_id)
    }

    /// Replaces the peers' processes, without the announcements that the directory must log.
    pub fn restart_unannounced(&mut self, peer_ids: &[PeerId]) {
        for &peer_id in peer_ids {
            let peer = &mut self.peers[peer_id.0 as usize];
            peer.host = ShardHost::new(peer.key.clone(), DEFAULT_REPAIR_BYTES_PER_S);
        }
    }

    pub fn restart_peers(&mut self, peer_ids: &[PeerId]) {
        self.restart_unannounced(peer_ids);
        for &peer_id in peer_ids {
            let peer = &self.peers[peer_id.0 as usize];
            let address = self.directory.get_peer(peer_id).unwrap().address;
            let kind = StatementKind::Announce {
                onion_key: OnionPublicKey([9; 32]),
                address,
                credential: None,
            };
            self.entries.push(Entry::Statement(Statement::sign(&self.directory, kind, &peer.key)));
        }
    }

    pub fn state_link_outages(&mut self, peer_ids: &[PeerId], has_outage: bool) {
        for &peer_id in peer_ids {
            let (kind, peer) =
                (StatementKind::SetLinkOutage(has_outage), &self.peers[peer_id.0 as usize]);
            self.entries.push(Entry::Statement(Statement::sign(&self.directory, kind, &peer.key)));
        }
    }

    /// Pauses a peer, and makes the directory find it silent.
    pub fn silence_peer(&mut self, peer_id: PeerId) {
        self.paused_peers.insert(peer_id);
        let finding = Finding::Silent(peer_id);
        let attest = |&id: &PeerId| {
            (id, Attestation::sign(&self.directory, finding, &self.peers[id.0 as usize].key))
        };
        let attestations = self.directory.get_authorities().members.keys().map(attest).collect();
        self.entries.push(Entry::Verdict(Verdict { finding, attestations }));
    }

    pub fn abandon_configuration(&mut self, id: ConfigurationId) {
        let change = ParameterChange::AbandonShards(vec![id]);
        let mut decision = GroupDecision::new(&self.directory, change);
        for (group, key) in (0..).map(GroupId).zip(&self.group_keys) {
            decision.add_signature(self.directory.network_id(), group, key);
        }
        self.entries.push(Entry::GroupDecision(decision));
    }

    /// Restarts one member, which starts a handoff, and waits for it.
    pub fn run_handoff(&mut self) {
        let previous = self.get_configuration().id;
        // A further restart of the last 2 restarted members would wait for the serving period.
        let index = 8 - previous.number as usize % 3;
        self.restart_peers(&self.list_members()[index..=index]);
        self.run_seconds(3);
        assert!(self.get_configuration().id > previous);
    }

    /// Advances the log time past the end of day 0, without running the peers.
    pub fn skip_first_day(&mut self) {
        while self.directory.log_time_ms() < 25 * 3_600_000 {
            self.now.0 += Duration::from_secs(4);
            self.directory =
                Arc::new(self.directory.apply_entries(&[], self.get_time_ms()).unwrap());
        }
    }

    pub fn run_seconds(&mut self, second_count: u64) {
        self.run_until(self.get_time_ms() + second_count * 1000);
    }

    pub fn run_until(&mut self, time_ms: u64) {
        while self.get_time_ms() < time_ms {
            self.run_tick();
        }
    }

    fn run_tick(&mut self) {
        self.now = self.now + TICK;
        let (time_ms, previous_epoch) = (self.get_time_ms(), self.directory.epoch());
        let idle_epoch =
            (time_ms.is_multiple_of(3000) && !self.is_directory_stalled).then(Vec::new);
        for entries in
            std::mem::take(&mut self.entries).into_iter().map(|entry| vec![entry]).chain(idle_epoch)
        {
            if let Ok(next) = self.directory.apply_entries(&entries, time_ms + self.epoch_lead_ms) {
                self.directory = Arc::new(next);
            }
        }
        let mut actions = Vec::new();
        for (peer_id, Peer { host, store, .. }) in (0..).map(PeerId).zip(&mut self.peers) {
            if self.paused_peers.contains(&peer_id) {
                continue;
            }
            if self.directory.epoch() > previous_epoch {
                let incarnation = self.directory.get_peer(peer_id).map(|peer| peer.incarnation);
                host.handle_directory(
                    store,
                    self.directory.clone(),
                    incarnation,
                    self.now,
                    &mut self.rng,
                );
            }
            host.handle_timeout(store, self.now, &mut self.rng);
            actions.extend(std::iter::from_fn(|| Some((peer_id, host.poll_action()?))));
        }
        for (from, action) in actions {
            match action {
                HostAction::Send { to, message, .. } => self.deliver_message(from, to, &message),
                HostAction::SubmitActivation(activation) => {
                    self.entries.push(Entry::Activation(*activation))
                }
            }
        }
    }

    /// Gives each of `peer_ids` a guard's heartbeat.
    pub fn deliver_cover_circuits(&mut self, peer_ids: &[PeerId]) {
        for peer_id in peer_ids {
            self.peers[peer_id.0 as usize].host.handle_guard_heartbeat(self.now);
        }
    }

    /// Delivers `message` about the record's configuration as if `from` had sent it.
    pub fn inject_message(&mut self, from: PeerId, to: PeerId, message: ReleaseMessage) {
        self.inject_batch(from, to, self.get_configuration().id, vec![message]);
    }

    pub fn inject_batch(
        &mut self,
        from: PeerId,
        to: PeerId,
        active: ConfigurationId,
        messages: Vec<ReleaseMessage>,
    ) {
        let batch: ReleaseBatch = messages.into_iter().map(|message| (active, message)).collect();
        let message = Message::Release(batch);
        let message =
            encode(&handoff::Envelope::V1 { active, selection: Default::default(), message });
        let Peer { host, store, .. } = &mut self.peers[to.0 as usize];
        host.handle_peer_message(store, from, &message, self.now, &mut self.rng);
    }

    fn deliver_message(&mut self, from: PeerId, to: PeerId, bytes: &[u8]) {
        let mut envelope = decode(bytes).unwrap();
        self.sent_bytes += bytes.len();
        if let handoff::Envelope::V1 { message: Message::Release(batch), .. } = &mut envelope {
            self.sent_messages.extend(batch.iter().map(|(_, message)| (from, message.clone())));
            batch.retain(|(_, message)| (self.message_filter)(to, message));
        }
        if !self.paused_peers.contains(&to) {
            let Peer { host, store, .. } = &mut self.peers[to.0 as usize];
            host.handle_peer_message(store, from, &encode(&envelope), self.now, &mut self.rng);
        }
    }

    /// Requests that arrive are answered within the same tick.
    pub fn run_operation<O: Operation>(
        &mut self,
        mut operation: O,
    ) -> Result<O::Output, OperationError> {
        let mut result = None;
        while operation.poll_timeout().is_some() {
            operation.handle_configuration(self.get_configuration(), self.now, &mut self.rng);
            let requests = operation.poll_requests(self.now);
            result = result.or(operation.poll_result());
            if requests.is_empty() && operation.poll_timeout().is_some() {
                self.run_tick();
            }
            self.deliver_requests(&mut operation, requests);
        }
        assert_eq!(operation.faults(), &BTreeSet::new());
        result.or(operation.poll_result()).unwrap()
    }

    pub fn deliver_requests(
        &mut self,
        operation: &mut impl Operation,
        requests: Vec<OutgoingRequest>,
    ) {
        for outgoing in requests {
            let (request_id, peer_id) = (outgoing.request_id, outgoing.peer_id);
            let binding = CircuitBinding(Secret::generate(&mut self.rng));
            let request = outgoing.into_request(&binding);
            let mut event = RequestEvent::Failed;
            if !self.paused_peers.contains(&peer_id) && (self.request_filter)(peer_id, &request) {
                let Peer { host, store, .. } = &mut self.peers[peer_id.0 as usize];
                let incoming = IncomingRequest { message: encode(&request), binding };
                event = RequestEvent::Reply(encode(
                    &host.handle_requests(store, &[incoming], self.now)[0],
                ));
            }
            operation.handle_event(request_id, event, self.now, &mut self.rng);
        }
    }

    pub fn draft_release(&mut self, interval_s: u64) -> ReleaseDraft {
        let (recipients, interval_ms) = ([build_identity().to_recipient()], interval_s * 1000);
        let deadline_ms = self.get_time_ms() + interval_ms;
        ReleaseDraft::new(&self.keys, &recipients, None, deadline_ms, interval_ms, &mut self.rng)
            .unwrap()
    }

    pub fn set_release(&mut self, content: &str, interval_s: u64) -> ReleaseDraft {
        let draft = self.draft_release(interval_s);
        self.write_version(Some(content), Some(&draft)).unwrap();
        draft
    }

    pub fn write_version(
        &mut self,
        content: Option<&str>,
        draft: Option<&ReleaseDraft>,
    ) -> Result<Version, OperationError> {
        let plaintext =
            content.map(|content| Plaintext { name: String::new(), content: content.into() });
        let operation = WriteOperation::with_release(
            self.keys.clone(),
            self.get_configuration(),
            plaintext.map(|plaintext| (plaintext, draft.cloned())),
            Precondition::Overwrite(None),
            self.now,
            &mut self.rng,
        );
        let header = self.run_operation(operation.unwrap())?.proof.commit.proposal.header;
        Ok(self.saved_header.insert(header).version)
    }

    pub fn read_record(&mut self) -> Result<ReadOutcome, OperationError> {
        let (keys, configuration) = (self.keys.clone(), self.get_configuration());
        let operation =
            ReadOperation::new(keys, configuration, ReadHint::None, self.now, &mut self.rng);
        self.run_operation(operation)
    }

    /// Checks in with a clock that is wrong by `error_ms`, and returns the saved time.
    pub fn check_in(&mut self, error_ms: i64) -> Result<u64, OperationError> {
        let clock = NetworkClock::new(self.get_time_ms().strict_add_signed(error_ms), self.now);
        let (keys, configuration) = (self.keys.clone(), self.get_configuration());
        let operation =
            CheckInOperation::new(keys, configuration, 0, clock, self.now, &mut self.rng);
        Ok(self.run_operation(operation)?.check_in.time_ms)
    }

    /// Collects as a recipient who has obtained the envelope, whether or not it was delivered.
    pub fn collect(&mut self, draft: &ReleaseDraft) -> Result<String, OperationError> {
        let grant = draft.envelope.open(&[build_identity()]).unwrap();
        let operation =
            ReadOperation::for_recipient(&grant, self.get_configuration(), self.now, &mut self.rng);
        let ReadValue::Found(plaintext) = self.run_operation(operation)?.value else {
            unreachable!()
        };
        Ok(String::from_utf8(plaintext.content).unwrap())
    }

    pub fn ask_guard(&mut self, request: &FeedRequest) -> FeedReply {
        let deadline = self.now + Duration::from_secs(5);
        loop {
            let host = &mut self.peers[GUARD.0 as usize].host;
            match host.handle_feed_request(request, self.now < deadline, self.now) {
                Some(reply) => return reply,
                None => self.run_tick(),
            }
        }
    }

    /// Returns the envelopes of a complete scan after `cursor`, one for each feed that has it.
    pub fn read_feeds(&mut self, cursor: &mut FeedCursor) -> Vec<Envelope> {
        let (envelopes, incomplete_count) = self.scan_feeds(cursor);
        assert_eq!(incomplete_count, 0);
        envelopes
    }

    /// Also returns the number of incomplete feeds.
    pub fn scan_feeds(&mut self, cursor: &mut FeedCursor) -> (Vec<Envelope>, usize) {
        cursor.open_feeds_until(self.directory.log_time_ms());
        let (mut visited, mut envelopes, mut incomplete_count) = (BTreeSet::new(), Vec::new(), 0);
        while let Some(feeds) = cursor.select_feeds(&mut visited) {
            let FeedReply::Pages(pages) = self.ask_guard(&cursor.create_request(&feeds)) else {
                unreachable!()
            };
            for (feed, page) in feeds.into_iter().zip(pages) {
                let page =
                    cursor.verify_page(&self.directory, feed, &page, self.get_time_ms()).unwrap();
                for items in cursor.list_new_envelopes(&page).chunks(MAX_REQUESTED_ENVELOPES) {
                    let reply = self.ask_guard(&FeedRequest::Envelopes(items.to_vec()));
                    let FeedReply::Envelopes(received) = reply else { unreachable!() };
                    for envelope in received {
                        cursor.insert_envelope(feed, envelope.compute_hash());
                        envelopes.push(envelope);
                    }
                }
                incomplete_count += usize::from(!cursor.finish_page(&page));
            }
        }
        (envelopes, incomplete_count)
    }

    /// Asserts that exactly the `expected` release, with its content, is in the feeds and collectable.
    #[track_caller]
    pub fn assert_released(&mut self, draft: &ReleaseDraft, expected: Option<&str>) {
        assert_eq!(
            self.collect(draft),
            expected.map(str::to_owned).ok_or(OperationError::NotReleased)
        );
        let envelopes = self.read_feeds(&mut FeedCursor::default());
        let count = envelopes.iter().filter(|&envelope| *envelope == draft.envelope).count();
        assert_eq!(count, usize::from(expected.is_some()));
    }
}
