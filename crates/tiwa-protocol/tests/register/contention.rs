//! Concurrent conditional writes of one record, in seeded message orders.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::encoding::encode;
use tiwa_protocol::{register::*, time::MonotonicTime};

use crate::committee::*;

/// The longest one-way delay, and the longest time between the writers' starts.
const MAX_DELAY: Duration = Duration::from_millis(500);

enum Event {
    Timeout,
    Request(OutgoingRequest),
    Reply(RequestId, Vec<u8>),
}

/// Starts a write over version 1. `content_byte` identifies its content.
fn start_write(
    committee: &mut Committee,
    content_byte: u64,
    content_bytes: usize,
) -> WriteOperation {
    let precondition = Precondition::NotNewerThan(build_version(1));
    committee.start_write(build_plaintext(content_byte, content_bytes), precondition)
}

/// Runs `writes` against the first `member_count` members, with a random delay for each message.
fn run_writes(
    committee: &mut Committee,
    mut writes: Vec<WriteOperation>,
    member_count: usize,
) -> Vec<Result<WriteOutcome, OperationError>> {
    let draw_time =
        |committee: &mut Committee| committee.now + MAX_DELAY.mul_f64(committee.rng.random());
    let mut events: BTreeMap<(MonotonicTime, usize), Event> =
        (0..writes.len()).map(|index| ((draw_time(committee), index), Event::Timeout)).collect();
    while let Some(((now, write_index), event)) = events.pop_first() {
        committee.now = now;
        let write = &mut writes[write_index];
        match event {
            Event::Timeout => {}
            Event::Request(outgoing) => {
                let member_index = committee.configuration.find_member_index(outgoing.peer_id);
                let (index, request_id) = (member_index.unwrap().to_usize(), outgoing.request_id);
                if index < member_count {
                    let message = encode(&outgoing.into_request(&build_binding(0)));
                    let reply = encode(&committee.send_bytes(index, message, build_binding(0)));
                    events.insert(
                        (draw_time(committee), write_index),
                        Event::Reply(request_id, reply),
                    );
                }
            }
            Event::Reply(request_id, reply) => {
                write.handle_event(request_id, RequestEvent::Reply(reply), now, &mut committee.rng)
            }
        }
        for outgoing in write.poll_requests(now) {
            events.insert((draw_time(committee), write_index), Event::Request(outgoing));
        }
        events.extend(write.poll_timeout().map(|time| ((time, write_index), Event::Timeout)));
    }
    writes.iter_mut().map(|write| write.poll_result().unwrap()).collect()
}

#[test]
fn one_concurrent_writer_saves_and_the_others_get_a_conflict() {
    for seed in 0..240 {
        let (writer_count, member_count) = (2 + seed % 2, 7 + seed as usize % 3);
        let content_bytes = if seed % 5 == 0 { TWO_STRIPE_BYTES } else { 1 };
        let mut committee = Committee { rng: ChaCha8Rng::seed_from_u64(seed), ..Committee::new() };
        committee.save_version(1, 1, 0..9);
        let writes = (0..writer_count)
            .map(|index| start_write(&mut committee, 10 + index, content_bytes))
            .collect();
        let results = run_writes(&mut committee, writes, member_count);
        let winner_index = results.iter().position(Result::is_ok);
        let winner_index = winner_index.unwrap_or_else(|| panic!("seed {seed}: {results:?}"));
        let saved = results[winner_index].as_ref().unwrap().proof.commit.proposal.version();
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        let expected_errors = vec![OperationError::Conflict(saved); writer_count as usize - 1];
        assert_eq!(errors, expected_errors, "seed {seed}");
        let expected = build_plaintext(10 + winner_index as u64, content_bytes);
        assert_eq!(committee.read_value(0..7), Ok(ReadValue::Found(expected)), "seed {seed}");
    }
}

#[test]
fn write_waits_only_for_an_abandoned_version_that_another_writer_may_commit() {
    for (holder_count, is_own, is_wait_expected) in
        [(7, false, true), (6, false, false), (9, true, false)]
    {
        let mut committee = Committee::new();
        committee.save_version(1, 1, 0..9);
        committee.abandon_versions(2..3, 0..holder_count);
        let mut write = start_write(&mut committee, 10, 1)
            .with_abandoned_version(build_version(2).filter(|_| is_own));
        let timeout_at = committee.now + CONTENTION_TIMEOUT;
        committee.run_operation(&mut write, 0..9, |_, _| {}).unwrap();
        assert_eq!(committee.now >= timeout_at, is_wait_expected, "{holder_count} holders");
    }
}

#[test]
fn writer_that_commits_after_the_contention_timeout_is_not_told_that_it_saved() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..9);
    let [mut delayed, mut other] = [10, 11].map(|byte| start_write(&mut committee, byte, 1));
    committee.run_round(&mut delayed, 0..9);
    committee.run_operation(&mut other, 0..9, |_, _| {}).unwrap();
    let result = committee.run_operation(&mut delayed, 0..9, |_, _| {});
    assert!(matches!(result, Err(OperationError::OutcomeUnknown(_))), "{result:?}");
    assert_eq!(committee.read_value(0..9), Ok(ReadValue::Found(build_plaintext(11, 1))));
}
