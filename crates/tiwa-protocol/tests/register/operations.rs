//! Reads and writes from states that random schedules rarely reach.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::size_class::MAX_CONTENT_BYTES;
use tiwa_protocol::register::*;
use tiwa_protocol::time::MonotonicTime;

use crate::committee::*;

fn overwrite_and_read(committee: &mut Committee, content_bytes: usize) {
    let plaintext = build_plaintext(99, content_bytes);
    let mut write = committee.start_write(plaintext.clone(), Precondition::Overwrite(None));
    let outcome = committee.run_operation(&mut write, 0..7, |_, _| {}).unwrap();
    assert_eq!(outcome.proof.verify(&committee.configuration), Ok(()));
    assert_eq!(committee.read_value(2..9), Ok(ReadValue::Found(plaintext)));
}

#[test]
fn empty_and_largest_records_are_read_from_five_holders() {
    let mut committee = Committee::new();
    for content_bytes in [0, MAX_CONTENT_BYTES] {
        overwrite_and_read(&mut committee, content_bytes);
    }
}

#[test]
fn read_writes_back_a_commit_that_one_member_holds() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..9);
    let version = committee.deal_version(2, 1);
    committee.stage_version(&version, 0..7);
    committee.commit_version(&version.proposal, 0..1);
    for (indexes, counter) in [(2..9, 1), (0..7, 2), (2..9, 2)] {
        let expected = ReadValue::Found(build_plaintext(counter, 1));
        assert_eq!(committee.read_value(indexes), Ok(expected));
    }
}

#[test]
fn six_members_neither_confirm_absence_nor_save() {
    let mut committee = Committee::new();
    assert_eq!(committee.read_value(0..6), Err(OperationError::Refused));
    let mut write = committee.start_write(build_plaintext(1, 1), Precondition::Overwrite(None));
    assert_eq!(committee.run_operation(&mut write, 0..6, |_, _| {}), Err(OperationError::Refused));
    assert_eq!(committee.read_value(0..9), Ok(ReadValue::NotFound));
}

#[test]
fn write_back_completes_on_members_at_the_staging_limit() {
    let mut committee = Committee::new();
    committee.save_version(1, TWO_STRIPE_BYTES, 0..7);
    committee.abandon_versions(2..10, 0..9);
    let expected = ReadValue::Found(build_plaintext(1, TWO_STRIPE_BYTES));
    assert_eq!(committee.read_value(2..9), Ok(expected));
}

#[test]
fn half_committed_version_survives_abandoned_writes() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..9);
    let version = committee.deal_version(2, 1);
    committee.stage_version(&version, 0..9);
    committee.commit_version(&version.proposal, 0..3);
    committee.abandon_versions(3..10, 0..9);
    let mut write =
        committee.start_write(build_plaintext(10, 1), Precondition::Overwrite(build_version(9)));
    assert_eq!(
        committee.run_operation(&mut write, 3..9, |_, _| {}),
        Err(OperationError::NoCapacity(Refusal::StagingFull))
    );
    assert_eq!(committee.read_value(0..9), Ok(ReadValue::Found(build_plaintext(2, 1))));
    overwrite_and_read(&mut committee, 1);
}

#[test]
fn overload_of_three_members_ends_a_read_and_of_two_does_not() {
    for (overloaded_count, expected) in [(2, None), (3, Some(Err(OperationError::Refused)))] {
        let mut read = Committee::new().start_read();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let overloaded = read.configuration().seats[..overloaded_count].to_vec();
        for now in (0..15).map(|second| MonotonicTime(Duration::from_secs(second))) {
            for request in read.poll_requests(now) {
                if overloaded.iter().any(|seat| seat.peer_id == request.peer_id) {
                    read.handle_event(request.request_id, RequestEvent::Overloaded, now, &mut rng);
                }
            }
        }
        assert_eq!(read.poll_result(), expected);
    }
}

#[test]
fn overdue_write_sends_one_hedge_to_each_member() {
    let plaintext = build_plaintext(1, MAX_CONTENT_BYTES);
    let mut write = Committee::new().start_write(plaintext, Precondition::Overwrite(None));
    let (now, mut rng) = (MonotonicTime(Duration::from_secs(2)), ChaCha8Rng::seed_from_u64(1));
    let requests = write.poll_requests(now);
    assert_eq!(requests.len(), 252);
    for request in requests {
        write.handle_event(request.request_id, RequestEvent::Overdue, now, &mut rng);
    }
    assert_eq!(write.poll_requests(now).len(), 9);
}

#[test]
fn write_is_staged_while_the_version_that_it_replaces_collects_receipts() {
    let mut committee = Committee::new();
    let first = committee.deal_version(1, 1);
    committee.stage_version(&first, 0..7);
    let mut second = committee
        .start_write(build_plaintext(2, 1), Precondition::Overwrite(build_version(1)))
        .defer_commit();
    assert_eq!(committee.run_round(&mut second, 0..9), 9);
    assert!(second.is_staged());
    assert_eq!(committee.run_round(&mut second, 0..9), 0);
    committee.stage_version(&first, 7..9);
    committee.commit_version(&first.proposal, 0..9);
    assert!(second.allow_commit().is_some());
    committee.run_operation(&mut second, 0..9, |_, _| {}).unwrap();
    assert_eq!(committee.read_value(0..9), Ok(ReadValue::Found(build_plaintext(2, 1))));
}

#[test]
fn read_ignores_a_commit_that_seven_replies_lack() {
    for (holder_count, expected_counter) in [(2, 1), (3, 2)] {
        let mut committee = Committee::new();
        committee.save_version(1, 1, 0..9);
        let version = committee.deal_version(2, 1);
        committee.stage_version(&version, 0..9);
        committee.commit_version(&version.proposal, 0..holder_count);
        assert_eq!(
            committee.read_value(0..9),
            Ok(ReadValue::Found(build_plaintext(expected_counter, 1)))
        );
    }
}

#[test]
fn expected_commit_is_read_in_one_round_only_if_it_is_stable() {
    for (holder_count, is_decided) in [(7, true), (6, false), (0, false)] {
        let mut committee = Committee::new();
        let version = committee.deal_version(1, TWO_STRIPE_BYTES);
        committee.stage_version(&version, 0..9);
        committee.commit_version(&version.proposal, 0..holder_count);
        let commit = version.proposal.sign_commit(&committee.keys.owner_key);
        let mut read = committee.start_read().expect_commit(commit);
        committee.run_round(&mut read, 0..9);
        assert_eq!(committee.run_round(&mut read, 0..9) == 0, is_decided);
        let outcome = committee.run_operation(&mut read, 0..9, |_, _| {}).unwrap();
        assert_eq!(outcome.version, build_version(1));
        assert_eq!(committee.read_value(2..9), Ok(outcome.value));
    }
}
