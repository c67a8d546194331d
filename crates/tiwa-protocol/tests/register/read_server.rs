//! Reads that another thread answers from a member's durable rows.

use tiwa_crypto::{encoding::encode, vss::MemberIndex};
use tiwa_protocol::{placement::ShardId, register::*};

use crate::committee::*;

/// Returns a committee whose first member has version 1, and has published its seat.
fn create_committee() -> Committee {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..1);
    committee.members[0].publish_seats();
    committee
}

fn build_incoming(request: &Request, binding_byte: u8) -> IncomingRequest {
    IncomingRequest { message: encode(request), binding: build_binding(binding_byte) }
}

fn answer_read(committee: &mut Committee, request: &IncomingRequest) -> Option<Reply> {
    let server = committee.members[0].get_read_server();
    server.answer_read(&mut committee.stores[0], request, committee.now)
}

#[test]
fn server_answers_as_the_member_does() {
    let mut committee = create_committee();
    committee.abandon_versions(2..3, 0..1);
    for (counter, binding_byte) in [(0, 0), (2, 0), (3, 0), (0, 1)] {
        let request = build_incoming(&committee.build_read(counter), binding_byte);
        let actual = answer_read(&mut committee, &request).unwrap();
        let expected = committee.send_bytes(0, request.message, request.binding);
        assert_eq!(matches!(expected, Reply::Served { .. }), binding_byte == 0);
        assert_eq!(encode(&actual), encode(&expected));
    }
}

#[test]
fn server_answers_only_between_the_publication_and_the_seal() {
    let mut committee = Committee::new();
    let request = build_incoming(&committee.build_read(0), 0);
    assert!(answer_read(&mut committee, &request).is_none());
    committee.members[0].publish_seats();
    assert!(answer_read(&mut committee, &request).is_some());
    committee.members[0].stop_serving(committee.configuration.id.shard);
    assert!(answer_read(&mut committee, &request).is_none());
}

#[test]
fn seat_that_is_sealed_before_its_publication_is_never_served() {
    let mut committee = Committee::new();
    committee.members[0].stop_serving(committee.configuration.id.shard);
    committee.members[0].publish_seats();
    let request = build_incoming(&committee.build_read(0), 0);
    assert!(answer_read(&mut committee, &request).is_none());
}

/// Seals `shard` and erases its rows after a read has found its seat.
struct SealingReader<'a> {
    member: &'a mut Member,
    shard: ShardId,
}

impl RowReader for SealingReader<'_> {
    fn read_record(&mut self, _: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.member.stop_serving(self.shard);
        Ok(None)
    }

    fn read_piece(&mut self, _: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(None)
    }
}

#[test]
fn read_that_overlaps_an_erasure_does_not_report_an_absent_record() {
    let mut committee = create_committee();
    let request = build_incoming(&committee.build_read(0), 0);
    let (member, shard) = (&mut committee.members[0], committee.configuration.id.shard);
    let server = member.get_read_server();
    let reply = server.answer_read(&mut SealingReader { member, shard }, &request, committee.now);
    assert!(reply.is_none());
}

#[test]
fn member_answers_writes_and_reads_of_lost_pieces() {
    let mut committee = create_committee();
    let version = committee.deal_version(2, 1);
    let store = committee.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[0]));
    assert!(answer_read(&mut committee, &build_incoming(&store, 0)).is_none());
    committee.stores[0].delete_piece(&PieceKey {
        record_id: committee.keys.record_id(),
        version: build_version(1).unwrap(),
        member_index: MemberIndex::ALL[0],
        stripe_index: 0,
    });
    let read = committee.build_read(0);
    assert!(answer_read(&mut committee, &build_incoming(&read, 0)).is_none());
    assert_eq!(committee.send_request(0, &read).unwrap_err(), Refusal::StoreFailure);
}

#[test]
fn server_and_member_share_the_rate_limit_of_a_record() {
    let mut committee = create_committee();
    committee.save_version(2, 64 << 10, 0..1);
    let read = committee.build_read(0);
    let replies = (0..400).map(|_| answer_read(&mut committee, &build_incoming(&read, 0)));
    assert!(matches!(replies.last(), Some(Some(Reply::Refused(Refusal::RateLimited)))));
    assert_eq!(committee.send_request(0, &read).unwrap_err(), Refusal::RateLimited);
}
