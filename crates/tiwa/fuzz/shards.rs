//! Requests, replies, handoff and release messages, feed pages and stored rows.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::Identity,
    keys::RecordKeys,
    record::Plaintext,
};
use tiwa_protocol::{
    directory::{Directory, Entry, PeerId, Statement, StatementKind},
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, Envelope, HostAction, Message, ShardHost},
    placement::{Configuration, ShardId},
    register::*,
    release::{
        CheckInOperation, ReleaseDraft, StatusOperation,
        feed::{FeedCursor, FeedReply, FeedRequest},
    },
    time::{MonotonicTime, NetworkClock},
};

use crate::{
    case::{Case, rewrite_value, trim_value},
    fixture::*,
    peer_input::{create_binding, list_alternatives, sign_message, sign_request},
    recorder::{DistinctCases, Recorder},
};

const TICK: Duration = Duration::from_millis(100);

struct Network {
    peers: Vec<Recorder<(ShardHost, MemoryStore)>>,
    directory: Arc<Directory>,
    keys: RecordKeys,
    now: MonotonicTime,
    /// Receives no proposal from a coordinator, which starts the recovery paths.
    omitted_peer: Option<PeerId>,
    cases: DistinctCases,
}

pub fn build_cases() -> Vec<Case> {
    let mut network = Network::start(DistinctCases::new(), 3_600_000);
    network.run_operation(|keys, configuration, now, rng| {
        let clock = NetworkClock::new(START_TIME_MS, MonotonicTime::default());
        CheckInOperation::new(keys, configuration, 0, clock, now, rng)
    });
    network.run_operation(|keys, configuration, now, _| {
        StatusOperation::new(keys, configuration, now)
    });
    network.read_record();
    let [first_member, .., last_member] =
        network.get_configuration().seats.map(|seat| seat.peer_id);
    let departure =
        Statement::sign(&network.directory, StatementKind::Leave, FIXTURE.get_key(first_member));
    network.run_handoff(Entry::Statement(departure));

    let mut network = Network::start(network.into_cases(), 1000);
    (0..50).for_each(|_| network.run_tick());
    let feed_case = network.read_feeds();
    network.omitted_peer = Some(last_member);
    network.run_handoff(FIXTURE.sign_announcement(&network.directory, first_member));
    network.into_cases().into_values().chain([feed_case]).collect()
}

fn create_host(peer_id: PeerId) -> ShardHost {
    ShardHost::new(FIXTURE.get_key(peer_id).clone(), DEFAULT_REPAIR_BYTES_PER_S)
}

impl Network {
    /// Saves one record, with a release after `interval_ms`.
    fn start(cases: DistinctCases, interval_ms: u64) -> Self {
        let create_peer = |id: PeerId| {
            Recorder::new(id.0.into(), move |_| (create_host(id), MemoryStore::default()))
        };
        let mut network = Self {
            peers: iter_peer_ids().map(create_peer).collect(),
            directory: FIXTURE.announce_peers(),
            keys: RecordKeys::derive(&create_secret(), &FIXTURE.genesis.network_id(), 0),
            now: MonotonicTime::default(),
            omitted_peer: None,
            cases,
        };
        network.apply_entries(&[]);
        network.run_operation(move |keys, configuration, now, rng| {
            let recipients = [Identity::derive(&create_secret()).to_recipient()];
            let deadline_ms = START_TIME_MS + interval_ms;
            let mut draft =
                ReleaseDraft::new(&keys, &recipients, None, deadline_ms, interval_ms, rng).unwrap();
            // `age` draws its own randomness, which would make each replay differ.
            draft.envelope.0 = vec![1; 100];
            draft.policy.envelope_hash = draft.envelope.compute_hash();
            let content =
                Some((Plaintext { name: "name".into(), content: vec![2; 100] }, Some(draft)));
            WriteOperation::with_release(
                keys,
                configuration,
                content,
                Precondition::Overwrite(None),
                now,
                rng,
            )
            .unwrap()
        });
        network
    }

    fn into_cases(mut self) -> DistinctCases {
        for (peer_id, peer) in iter_peer_ids().zip(self.peers) {
            peer.collect_cases(FIXTURE.genesis.get_seat_count(peer_id) > 0, &mut self.cases);
        }
        self.cases
    }

    fn get_configuration(&self) -> Configuration {
        self.directory.get_configuration(ShardId(0))
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        let time_ms = START_TIME_MS + self.now.0.as_millis() as u64;
        let Ok(next) = self.directory.apply_entries(entries, time_ms) else { return };
        let previous = std::mem::replace(&mut self.directory, next.into());
        for (peer_id, peer) in iter_peer_ids().zip(&mut self.peers) {
            let (directory, now) = (self.directory.clone(), self.now);
            let [old_incarnation, incarnation] = [&previous, &directory]
                .map(|epoch| epoch.get_peer(peer_id).map(|peer| peer.incarnation));
            peer.run_step(move |(host, store), rng| {
                if incarnation > old_incarnation {
                    *host = create_host(peer_id);
                }
                host.handle_directory(store, directory.clone(), incarnation, now, rng);
            });
        }
    }

    fn run_handoff(&mut self, cause: Entry) {
        self.rewrite_rows();
        self.apply_entries(&[cause]);
        (0..150).for_each(|_| self.run_tick());
        assert!(self.get_configuration().id.number > 0);
        self.read_record();
    }

    fn rewrite_rows(&mut self) {
        for peer in &mut self.peers {
            for key in peer.machine.1.list_records().unwrap() {
                let row = peer.machine.1.get_record(&key).unwrap().unwrap();
                peer.deliver_bytes(&row, move |(_, store), row, _| store.put_record(&key, row));
                peer.add_case("row", &row, |row| Some(row.to_vec()));
            }
        }
    }

    fn run_tick(&mut self) {
        self.now = self.now + TICK;
        if self.now.0.as_millis().is_multiple_of(3000) {
            self.apply_entries(&[]);
        }
        for sender in iter_peer_ids() {
            let now = self.now;
            let actions = self.peers[sender.0 as usize].run_step(move |(host, store), rng| {
                host.handle_timeout(store, now, rng);
                Vec::from_iter(std::iter::from_fn(|| host.poll_action()))
            });
            for action in actions {
                match action {
                    HostAction::Send { to, message, .. } => {
                        self.deliver_message(sender, to, &message)
                    }
                    HostAction::SubmitActivation(activation) => {
                        self.rewrite_rows();
                        self.apply_entries(&[Entry::Activation(*activation)]);
                    }
                }
            }
        }
    }

    fn deliver_message(&mut self, sender: PeerId, receiver: PeerId, bytes: &[u8]) {
        let Envelope::V1 { active, selection, message } = decode(bytes).unwrap();
        if self.omitted_peer == Some(receiver) && matches!(message, Message::Propose(_)) {
            return;
        }
        let (peer, now) = (&mut self.peers[receiver.0 as usize], self.now);
        peer.deliver_bytes(bytes, move |(host, store), bytes, rng| {
            host.handle_peer_message(store, sender, bytes, now, rng);
        });
        let incarnation = self.directory.get_known_peer(sender).unwrap().incarnation;
        for message in list_alternatives(message) {
            let input = encode(&Envelope::V1 { active, selection: selection.clone(), message });
            peer.add_case("message", &input, move |bytes| {
                rewrite_value(bytes, |envelope| sign_message(envelope, sender, incarnation))
            });
        }
    }

    fn read_record(&mut self) {
        self.run_operation(|keys, configuration, now, rng| {
            ReadOperation::new(keys, configuration, ReadHint::None, now, rng)
        });
    }

    fn run_operation<O: Operation<Output: 'static> + 'static>(
        &mut self,
        create_operation: impl Fn(RecordKeys, Configuration, MonotonicTime, &mut ChaCha8Rng) -> O
        + 'static,
    ) {
        let (keys, configuration, now) = (self.keys.clone(), self.get_configuration(), self.now);
        let mut client = Recorder::new(u64::MAX, move |rng| {
            create_operation(keys.clone(), configuration.clone(), now, rng)
        });
        while client.machine.poll_timeout().is_some() {
            let now = self.now;
            let (requests, result) = client.run_step(move |operation, _| {
                (operation.poll_requests(now), operation.poll_result())
            });
            assert_eq!(result.and_then(Result::err), None);
            for request in requests {
                let (request_id, reply) = (request.request_id, self.answer_request(request));
                client.deliver_bytes(&reply, move |operation, reply, rng| {
                    operation.handle_event(
                        request_id,
                        RequestEvent::Reply(reply.to_vec()),
                        now,
                        rng,
                    );
                });
                client.add_case("reply", &reply, trim_value::<Reply>);
            }
            self.run_tick();
        }
        client.collect_cases(false, &mut self.cases);
    }

    fn answer_request(&mut self, request: OutgoingRequest) -> Vec<u8> {
        let (peer, keys, now) =
            (&mut self.peers[request.peer_id.0 as usize], self.keys.clone(), self.now);
        let request = encode(&request.into_request(&create_binding()));
        let reply = peer.deliver_bytes(&request, move |(host, store), bytes, _| {
            let request = IncomingRequest { message: bytes.to_vec(), binding: create_binding() };
            let reply = encode(&host.handle_requests(store, &[request], now)[0]);
            assert!(reply.len() <= tiwa_protocol::overlay::MAX_MESSAGE_BYTES);
            reply
        });
        peer.add_case("request", &request, move |bytes| {
            rewrite_value(bytes, |request| sign_request(request, &keys))
        });
        reply
    }

    fn ask_guard(&mut self, request: &FeedRequest) -> FeedReply {
        let (request, deadline) = (encode(request), self.now + Duration::from_secs(5));
        loop {
            let (guard, now) = (&mut self.peers[GUARD_ID.0 as usize], self.now);
            let reply = guard.deliver_bytes(&request, move |(host, _), bytes, _| {
                host.handle_feed_request(&decode(bytes).unwrap(), now < deadline, now)
            });
            guard.add_case("feed-request", &request, trim_value::<FeedRequest>);
            match reply {
                Some(reply) => return reply,
                None => self.run_tick(),
            }
        }
    }

    /// Returns the case for the guard's pages.
    fn read_feeds(&mut self) -> Case {
        let (mut cursor, directory) = (FeedCursor::default(), self.directory.clone());
        cursor.open_feeds_until(0);
        let feeds = cursor.select_feeds(&mut BTreeSet::new()).unwrap();
        let reply = self.ask_guard(&cursor.create_request(&feeds));
        let list_envelopes = move |reply| {
            let FeedReply::Pages(pages) = reply else { return None };
            let mut envelopes = Vec::new();
            for (&feed, page) in feeds.iter().zip(&pages) {
                let page = cursor.verify_page(&directory, feed, page, directory.time_ms()).ok()?;
                envelopes.extend(cursor.list_new_envelopes(&page));
                cursor.clone().finish_page(&page);
            }
            Some(envelopes)
        };
        let envelopes = list_envelopes(reply.clone()).unwrap();
        assert_eq!(envelopes.len(), 1);
        self.ask_guard(&FeedRequest::Envelopes(envelopes));
        Case::from_value("feed-reply", &reply, list_envelopes)
    }
}
