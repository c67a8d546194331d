//! Which writes need a storage token.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tiwa_crypto::{
    encoding::encode,
    envelope::Identity,
    keys::{RecordId, RecordKeys},
    secret::Secret,
    signature::Signature,
    size_class::SizeClass,
    vss::{MemberIndex, THRESHOLD},
};
use tiwa_protocol::{
    overlay::MAX_MESSAGE_BYTES,
    placement::{ConfigurationId, ShardId, compute_shard},
    register::*,
    release::{CheckInOperation, ReleaseDraft},
    time::NetworkClock,
    token::StorageToken,
};

use crate::{committee::*, tokens::Issuers};

const NETWORK_TIME_MS: u64 = 1_800_000_000_000;

impl Committee {
    fn apply_directory(&mut self, issuers: &Issuers) {
        for member in &mut self.members {
            member.set_directory(Arc::new(issuers.directory.clone()));
            member.observe_network_time(NETWORK_TIME_MS, self.now);
        }
    }

    /// Runs `operation` while only the members in `indexes` answer. `token` is supplied on demand.
    /// Every request for an attestation fails during the first 200 ms.
    fn run_admitted<O: Operation>(
        &mut self,
        mut operation: O,
        indexes: Range<usize>,
        token: Option<&StorageToken>,
    ) -> Result<O::Output, OperationError> {
        let mut tracker = AdmissionTracker::default();
        let outage_end = self.now + std::time::Duration::from_millis(200);
        loop {
            if tracker.poll_token_request().is_some() {
                tracker.set_token(token.cloned());
            }
            let requests = tracker.poll_requests(&mut operation, self.now, &mut self.rng);
            if let Some(result) = operation.poll_result() {
                assert!(result.is_err() || operation.faults().is_empty());
                return result;
            } else if requests.is_empty() {
                self.now = operation.poll_timeout().unwrap();
            }
            for outgoing in requests {
                let (request_id, binding) = (outgoing.request_id, build_binding(0));
                let index =
                    self.configuration.find_member_index(outgoing.peer_id).unwrap().to_usize();
                if indexes.contains(&index) {
                    let event = match outgoing.into_request(&binding) {
                        Request::Attest(_) if self.now < outage_end => RequestEvent::Failed,
                        request => RequestEvent::Reply(encode(&self.send_bytes(
                            index,
                            encode(&request),
                            binding,
                        ))),
                    };
                    tracker.handle_event(
                        &mut operation,
                        request_id,
                        event,
                        self.now,
                        &mut self.rng,
                    );
                }
            }
        }
    }

    fn try_write(&mut self, indexes: Range<usize>, token: Option<&StorageToken>) -> bool {
        let write =
            self.start_write(build_plaintext(1, TWO_STRIPE_BYTES), Precondition::Overwrite(None));
        self.run_admitted(write, indexes, token).is_ok()
    }

    fn try_deletion(&mut self, indexes: Range<usize>) -> bool {
        let (keys, configuration) = (self.keys.clone(), self.configuration.clone());
        let precondition = Precondition::Overwrite(None);
        let deletion =
            WriteOperation::new(keys, configuration, None, precondition, self.now, &mut self.rng);
        self.run_admitted(deletion.unwrap(), indexes, None).is_ok()
    }

    fn try_check_in(&mut self, indexes: Range<usize>) -> bool {
        let (keys, configuration) = (self.keys.clone(), self.configuration.clone());
        let clock = NetworkClock::new(NETWORK_TIME_MS, self.now);
        let check_in =
            CheckInOperation::new(keys, configuration, 0, clock, self.now, &mut self.rng);
        self.run_admitted(check_in, indexes, None).is_ok()
    }

    fn count_holders(&mut self) -> usize {
        self.stores.iter_mut().map(|store| store.list_records().unwrap().len()).sum()
    }
}

/// Returns a committee whose last 2 members missed a first write, whose issuer is no longer listed.
fn create_partly_held_record() -> Committee {
    let (mut committee, mut issuers) = (Committee::new(), Issuers::new());
    committee.apply_directory(&issuers);
    let token = issuers.issue_token(committee.keys.record_id(), 1);
    assert!(committee.try_write(0..7, Some(&token)));
    issuers.name_issuers(&[1]);
    committee.apply_directory(&issuers);
    committee
}

#[test]
fn no_request_stores_anything_for_a_new_record_without_its_own_token() {
    let (mut committee, mut issuers) = (Committee::new(), Issuers::new());
    committee.apply_directory(&issuers);
    let other_token = issuers.issue_token(RecordId::from_bytes([1; 32]), 1);
    assert!(!committee.try_write(0..9, None) && !committee.try_write(0..9, Some(&other_token)));
    assert!(!committee.try_deletion(0..9) && !committee.try_check_in(0..9));
    let version = committee.deal_version(1, 1);
    let write_back =
        committee.build_commit(&version.proposal, version.get_part(0, MemberIndex::ALL[0]));
    assert_eq!(committee.send_request(0, &write_back).unwrap_err(), Refusal::TokenRequired);
    assert_eq!(committee.count_holders(), 0);
}

#[test]
fn members_that_missed_the_first_write_need_no_token_for_an_existing_record() {
    let operations: [fn(&mut Committee) -> bool; 4] = [
        |committee| committee.try_write(2..9, None),
        |committee| committee.try_deletion(2..9),
        |committee| committee.try_check_in(2..9),
        |committee| {
            let read = committee.start_read();
            committee.run_admitted(read, 2..9, None).is_ok()
        },
    ];
    for (index, run_operation) in operations.into_iter().enumerate() {
        let mut committee = create_partly_held_record();
        assert_eq!(committee.count_holders(), 7);
        assert!(run_operation(&mut committee), "operation {index}");
        assert_eq!(committee.count_holders(), 9);
    }
}

#[test]
fn attestations_must_come_from_five_distinct_members() {
    let mut committee = create_partly_held_record();
    let signatures = [0, 1, 2, 3, 4].map(|index| {
        match committee.send_request(index, &Request::Attest(committee.keys.record_id())) {
            Ok(ReplyBody::Attestation(Some(signature))) => signature,
            reply => panic!("unexpected reply {reply:?}"),
        }
    });
    let version = committee.deal_version(1, 1);
    let store = committee.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[8]));
    for (signatures, is_admitted) in
        [(&signatures[..4], false), (&[signatures[0]; 5][..], false), (&signatures[..], true)]
    {
        let signatures = MemberIndex::ALL.into_iter().zip(signatures.iter().copied()).collect();
        let admission = Admission::Attestations(committee.configuration.id, signatures);
        let reply = committee.send_request(8, &store.clone().with_admission(admission));
        assert_eq!(reply.is_ok(), is_admitted);
    }
}

#[test]
fn largest_request_of_every_size_class_fits_a_circuit_with_its_admission() {
    let mut committee = Committee::new();
    let recipients = [Identity::derive(&Secret::from_bytes([1; 32])).to_recipient()];
    let draft = ReleaseDraft::new(
        &committee.keys,
        &recipients,
        None,
        u64::MAX,
        u64::MAX,
        &mut committee.rng,
    );
    let configuration = ConfigurationId { shard: ShardId(u32::MAX), number: u64::MAX };
    let version = Version { counter: u64::MAX, random: u64::MAX };
    let signatures: BTreeMap<_, _> =
        MemberIndex::ALL[..THRESHOLD].iter().map(|&index| (index, Signature([0; 64]))).collect();
    for size_class in (0..).map_while(|index| SizeClass::try_from(index).ok()) {
        let plaintext = build_plaintext(1, size_class.capacity_bytes());
        let encoded = EncodedVersion::deal_with_release(
            &committee.keys,
            Some((&plaintext, draft.as_ref())),
            version,
            Some(version),
            configuration,
            &mut committee.rng,
        )
        .unwrap();
        let request = (committee
            .build_store(&encoded.proposal, encoded.get_part(0, MemberIndex::ALL[0])))
        .with_admission(Admission::Attestations(configuration, signatures.clone()));
        let length = encode(&request).len();
        assert!(length <= MAX_MESSAGE_BYTES, "{size_class:?} needs {length} bytes");
    }
}

impl Committee {
    fn stage_unpaid(
        &mut self,
        version: &EncodedVersion,
        index: usize,
    ) -> Result<ReplyBody, Refusal> {
        let store =
            self.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[index]));
        self.send_request(index, &store.with_admission(Admission::Deferred))
    }
}

#[test]
fn unpaid_version_is_neither_committed_nor_attested() {
    let (mut committee, issuers) = (Committee::new(), Issuers::new());
    committee.apply_directory(&issuers);
    let version = committee.deal_version(1, 1);
    let commit = committee.build_commit(&version.proposal, None);
    let no_attestation = Admission::Attestations(committee.configuration.id, BTreeMap::new());
    for index in 0..9 {
        assert!(matches!(committee.stage_unpaid(&version, index), Ok(ReplyBody::Staged)));
        let admissions = [Admission::Deferred, no_attestation.clone()];
        let requests = admissions.map(|admission| commit.clone().with_admission(admission));
        for request in requests.iter().chain([&commit]) {
            assert_eq!(committee.send_request(index, request).unwrap_err(), Refusal::TokenRequired);
        }
        let reply = committee.send_request(index, &Request::Attest(committee.keys.record_id()));
        assert!(matches!(reply, Ok(ReplyBody::Attestation(None))));
    }
    assert!(!committee.try_write(0..9, None) && !committee.try_check_in(0..9));
    assert_eq!(committee.read_value(0..9), Ok(ReadValue::NotFound));
}

#[test]
fn member_stages_only_32_small_unpaid_records() {
    let (mut committee, mut issuers) = (Committee::new(), Issuers::new());
    committee.apply_directory(&issuers);
    let large = committee.deal_version(1, TWO_STRIPE_BYTES);
    assert_eq!(committee.stage_unpaid(&large, 0).unwrap_err(), Refusal::TokenRequired);
    let (seed, shard_count) = (Secret::from_bytes([9; 32]), issuers.directory.shard_count());
    let all_keys =
        (0..).map(|record_index| RecordKeys::derive(&seed, &Default::default(), record_index));
    let shard = committee.configuration.id.shard;
    let is_in_shard = |keys: &RecordKeys| compute_shard(shard_count, &keys.record_id()) == shard;
    let shard_keys = Vec::from_iter(all_keys.filter(is_in_shard).take(34));
    let stage_record = |committee: &mut Committee, record_index: usize| {
        committee.keys = shard_keys[record_index].clone();
        let version = committee.deal_version(1, 1);
        committee.stage_unpaid(&version, 0).ok().map(|_| version)
    };
    assert!((0..31).all(|record_index| stage_record(&mut committee, record_index).is_some()));
    let version = stage_record(&mut committee, 31).unwrap();
    let token = Admission::Token(issuers.issue_token(committee.keys.record_id(), 1).into());
    let commit = committee.build_commit(&version.proposal, None).with_admission(token);
    assert!(stage_record(&mut committee, 32).is_none());
    assert!(matches!(committee.send_request(0, &commit), Ok(ReplyBody::Committed(Some(_)))));
    assert!(
        stage_record(&mut committee, 32).is_some() && stage_record(&mut committee, 33).is_none()
    );
}

#[test]
fn reader_completes_an_unpaid_version_whose_commit_reached_one_member() {
    for paid_index in [0, 6] {
        let (mut committee, mut issuers) = (Committee::new(), Issuers::new());
        committee.apply_directory(&issuers);
        let version = committee.deal_version(1, 1);
        (0..7).for_each(|index| drop(committee.stage_unpaid(&version, index).unwrap()));
        let token = Admission::Token(issuers.issue_token(committee.keys.record_id(), 1).into());
        let commit = committee.build_commit(&version.proposal, None).with_admission(token);
        committee.send_request(paid_index, &commit).unwrap();
        let read = committee.start_read();
        let outcome = committee.run_admitted(read, 0..7, None).unwrap();
        assert_eq!(outcome.value, ReadValue::Found(build_plaintext(1, 1)));
    }
}
