//! Nine members of one record, with direct delivery of requests.

use std::{net::SocketAddr, ops::Range, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::encode, hash::Digest, keys::RecordKeys, onion::CircuitBinding, record::Plaintext,
    secret::Secret, vss::MemberIndex,
};
use tiwa_protocol::{
    directory::{LinkRate, LocalNetwork, PeerKeys, generate_local_network},
    placement::{Configuration, get_shard},
    register::*,
    time::MonotonicTime,
};

pub const TWO_STRIPE_BYTES: usize = 70_000;

pub struct Committee {
    pub keys: RecordKeys,
    pub configuration: Configuration,
    /// Indexed by member index.
    pub stores: [MemoryStore; 9],
    pub rng: ChaCha8Rng,
    pub now: MonotonicTime,
    pub members: [Member; 9],
    pub network: LocalNetwork,
}

pub fn build_binding(byte: u8) -> CircuitBinding {
    CircuitBinding(Secret::from_bytes([byte; 32]))
}

/// `counter` 0 is no version.
pub fn build_version(counter: u64) -> Option<Version> {
    (counter > 0).then_some(Version { counter, random: 0 })
}

pub fn build_plaintext(counter: u64, content_bytes: usize) -> Plaintext {
    Plaintext { name: "name".to_owned(), content: vec![counter as u8; content_bytes] }
}

impl Committee {
    pub fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let addresses =
            Vec::from_iter((1..=12).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let network = generate_local_network(&addresses, LinkRate::default(), &mut rng);
        let LocalNetwork { genesis, peer_seeds: seeds, .. } = &network;
        let directory = genesis.verify().unwrap();
        let keys = RecordKeys::derive(&Secret::from_bytes([1; 32]), &Digest([2; 32]), 3);
        let configuration = directory.get_configuration(get_shard(&directory, &keys.record_id()));
        let now = MonotonicTime::default();
        let members = MemberIndex::ALL.map(|member_index| {
            let seat = configuration.get_seat(member_index);
            let key = PeerKeys::from_seed(&seeds[seat.peer_id.0 as usize]).identity_key;
            let mut member = Member::new(key);
            member.start_serving(
                directory.shard_count(),
                configuration.id,
                member_index,
                Default::default(),
            );
            member
        });
        // The snapshots must not depend on how much randomness the network consumed.
        let rng = ChaCha8Rng::seed_from_u64(2);
        Self { keys, configuration, stores: Default::default(), rng, now, members, network }
    }

    /// Deals the version `counter`, which replaces `counter - 1`.
    pub fn deal_version(&mut self, counter: u64, content_bytes: usize) -> EncodedVersion {
        let encoded = EncodedVersion::deal(
            &self.keys,
            Some(&build_plaintext(counter, content_bytes)),
            build_version(counter).unwrap(),
            build_version(counter - 1),
            self.configuration.id,
            &mut self.rng,
        );
        encoded.unwrap()
    }

    pub fn build_store(&self, proposal: &Proposal, part: Option<Part>) -> Request {
        let authorization = proposal.clone().sign_proposal(&self.keys.owner_key);
        Request::Store(StoreRequest { authorization, part })
    }

    pub fn build_commit(&self, proposal: &Proposal, part: Option<Part>) -> Request {
        let authorization = proposal.clone().sign_commit(&self.keys.owner_key);
        Request::Commit(StoreRequest { authorization, part })
    }

    /// Requests stripe 0 of the version `counter`, or of the highest commit if `counter` is 0.
    pub fn build_read(&self, counter: u64) -> Request {
        let (record_id, version) = (self.keys.record_id(), build_version(counter));
        ReadRequest {
            record_id,
            configuration_number: self.configuration.id.number,
            version,
            stripe_index: Some(0),
            read_number: 0,
        }
        .sign(&self.keys.read_key, &build_binding(0))
    }

    pub fn send_bytes(&mut self, index: usize, message: Vec<u8>, binding: CircuitBinding) -> Reply {
        let requests = [IncomingRequest { message, binding }];
        self.members[index].handle_requests(&mut self.stores[index], &requests, self.now).remove(0)
    }

    pub fn send_request(&mut self, index: usize, request: &Request) -> Result<ReplyBody, Refusal> {
        match self.send_bytes(index, encode(request), build_binding(0)) {
            Reply::Served { body, .. } | Reply::Sealed { body, .. } => Ok(*body),
            Reply::Refused(refusal) => Err(refusal),
        }
    }

    pub fn stage_version(&mut self, version: &EncodedVersion, indexes: Range<usize>) {
        for index in indexes {
            for stripe_index in 0..version.proposal.stripe_count() {
                let part = version.get_part(stripe_index, MemberIndex::ALL[index]);
                let reply = self.send_request(index, &self.build_store(&version.proposal, part));
                assert!(
                    matches!(reply, Ok(ReplyBody::Staged | ReplyBody::Incomplete)),
                    "{reply:?}"
                );
            }
        }
    }

    pub fn commit_version(&mut self, proposal: &Proposal, indexes: Range<usize>) {
        for index in indexes {
            let reply = self.send_request(index, &self.build_commit(proposal, None));
            assert!(matches!(reply, Ok(ReplyBody::Committed(Some(_)))), "{reply:?}");
        }
    }

    pub fn save_version(&mut self, counter: u64, content_bytes: usize, indexes: Range<usize>) {
        let version = self.deal_version(counter, content_bytes);
        self.stage_version(&version, indexes.clone());
        self.commit_version(&version.proposal, indexes);
    }

    /// Stages each of `counters` and commits none.
    pub fn abandon_versions(&mut self, counters: Range<u64>, indexes: Range<usize>) {
        for counter in counters {
            let version = self.deal_version(counter, 1);
            self.stage_version(&version, indexes.clone());
        }
    }

    pub fn has_part(&mut self, index: usize, counter: u64) -> bool {
        match self.send_request(index, &self.build_read(counter)) {
            Ok(ReplyBody::State { part, .. }) => part.is_some(),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        for (member, store) in self.members.iter_mut().zip(&mut self.stores) {
            member.handle_timeout(store, self.now);
        }
    }

    pub fn start_read(&mut self) -> ReadOperation {
        let (keys, configuration) = (self.keys.clone(), self.configuration.clone());
        ReadOperation::new(keys, configuration, ReadHint::None, self.now, &mut self.rng)
    }

    pub fn start_write(
        &mut self,
        plaintext: Plaintext,
        precondition: Precondition,
    ) -> WriteOperation {
        let (keys, configuration) = (self.keys.clone(), self.configuration.clone());
        WriteOperation::new(
            keys,
            configuration,
            Some(plaintext),
            precondition,
            self.now,
            &mut self.rng,
        )
        .unwrap()
    }

    pub fn read_value(&mut self, indexes: Range<usize>) -> Result<ReadValue, OperationError> {
        let mut operation = self.start_read();
        self.run_operation(&mut operation, indexes, |_, _| {}).map(|outcome| outcome.value)
    }

    /// Runs `operation` against the members in `indexes`. `modify_reply` receives the member's
    /// index and its encoded reply.
    pub fn run_operation<O: Operation>(
        &mut self,
        operation: &mut O,
        indexes: Range<usize>,
        mut modify_reply: impl FnMut(usize, &mut Vec<u8>),
    ) -> Result<O::Output, OperationError> {
        loop {
            let requests = operation.poll_requests(self.now);
            if let Some(result) = operation.poll_result() {
                return result;
            } else if requests.is_empty() {
                self.now = operation.poll_timeout().unwrap();
            }
            self.deliver_requests(operation, requests, indexes.clone(), &mut modify_reply);
        }
    }

    /// Runs one round trip of `operation`, and returns its request count.
    pub fn run_round(&mut self, operation: &mut impl Operation, indexes: Range<usize>) -> usize {
        let requests = operation.poll_requests(self.now);
        let request_count = requests.len();
        self.deliver_requests(operation, requests, indexes, |_, _| {});
        request_count
    }

    fn deliver_requests(
        &mut self,
        operation: &mut impl Operation,
        requests: Vec<OutgoingRequest>,
        indexes: Range<usize>,
        mut modify_reply: impl FnMut(usize, &mut Vec<u8>),
    ) {
        for outgoing in requests {
            let request_id = outgoing.request_id;
            let index = self.configuration.find_member_index(outgoing.peer_id).unwrap().to_usize();
            if indexes.contains(&index) {
                let message = encode(&outgoing.into_request(&build_binding(0)));
                let mut reply = encode(&self.send_bytes(index, message, build_binding(0)));
                modify_reply(index, &mut reply);
                let event = RequestEvent::Reply(reply);
                operation.handle_event(request_id, event, self.now, &mut self.rng);
            }
        }
    }
}
