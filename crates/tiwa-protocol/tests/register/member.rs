//! One member's authorization, ordering, retention and limits.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, size_class::SizeClass, vss::MemberIndex};
use tiwa_protocol::register::*;

use crate::committee::*;

#[test]
fn read_proof_is_bound_to_the_circuit_and_the_read_key() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..1);
    assert!(committee.has_part(0, 0));
    let reply = committee.send_bytes(0, encode(&committee.build_read(0)), build_binding(1));
    assert!(matches!(reply, Reply::Refused(Refusal::Unauthorized)), "{reply:?}");
    committee.keys.read_key = committee.keys.owner_key.clone();
    let reply = committee.send_request(0, &committee.build_read(0));
    assert_eq!(reply.unwrap_err(), Refusal::Unauthorized);
}

#[test]
fn superseded_version_is_dropped_after_30_seconds() {
    let mut committee = Committee::new();
    committee.save_version(1, TWO_STRIPE_BYTES, 0..1);
    committee.advance_time(Duration::from_secs(10));
    committee.save_version(2, 1, 0..1);
    committee.advance_time(Duration::from_secs(29));
    assert!(committee.has_part(0, 1));
    committee.advance_time(Duration::from_secs(1));
    assert_eq!([1, 2].map(|counter| committee.has_part(0, counter)), [false, true]);
    assert_eq!(committee.stores[0].piece_count(), 1);
}

#[test]
fn cleanups_of_2_seconds_share_one_sync() {
    let mut committee = Committee::new();
    for counter in 1..=4 {
        committee.save_version(counter, 1, 0..1);
        committee.advance_time(Duration::from_millis(500));
    }
    let piece_counts = [28_500, 1_000, 1_000].map(|elapsed_ms| {
        committee.advance_time(Duration::from_millis(elapsed_ms));
        committee.stores[0].piece_count()
    });
    assert_eq!(piece_counts, [3, 3, 1]);
}

#[test]
fn commit_whose_sync_failed_supersedes_nothing() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..1);
    let version = committee.deal_version(2, 1);
    committee.stage_version(&version, 0..1);
    committee.stores[0].is_sync_failing = true;
    let reply = committee.send_request(0, &committee.build_commit(&version.proposal, None));
    assert_eq!(reply.unwrap_err(), Refusal::StoreFailure);
    committee.stores[0].is_sync_failing = false;
    committee.advance_time(Duration::from_secs(60));
    assert!(committee.has_part(0, 1));
}

#[test]
fn staged_and_superseded_versions_are_bounded() {
    let mut committee = Committee::new();
    (1..=20).for_each(|counter| committee.save_version(counter, 1, 0..1));
    committee.abandon_versions(21..29, 0..1);
    let excess = committee.deal_version(29, 1);
    let store = committee.build_store(&excess.proposal, excess.get_part(0, MemberIndex::ALL[0]));
    assert_eq!(committee.send_request(0, &store).unwrap_err(), Refusal::StagingFull);
    let held: Vec<_> = (1..=40).filter(|&counter| committee.has_part(0, counter)).collect();
    assert_eq!(held, Vec::from_iter(12..=28));
    assert_eq!(committee.stores[0].piece_count(), held.len());
}

#[test]
fn commit_below_a_staged_version_is_installed_without_a_receipt() {
    let mut committee = Committee::new();
    let lower = committee.deal_version(1, 1);
    committee.stage_version(&lower, 0..1);
    committee.abandon_versions(3..4, 0..1);
    let store = committee.build_store(&lower.proposal, lower.get_part(0, MemberIndex::ALL[0]));
    assert!(matches!(committee.send_request(0, &store), Ok(ReplyBody::Preempted(_))));
    assert!(!committee.has_part(0, 0));
    let commit = committee.build_commit(&lower.proposal, None);
    assert!(matches!(committee.send_request(0, &commit), Ok(ReplyBody::Committed(None))));
    assert!(committee.has_part(0, 0));
}

#[test]
fn record_is_limited_to_a_4_mib_burst_and_2_mib_a_second() {
    let mut committee = Committee::new();
    committee.save_version(1, 64 << 10, 0..1);
    let piece_bytes = SizeClass::from_content_bytes(64 << 10).unwrap().piece_bytes();
    let read = committee.build_read(0);
    for (idle_s, expected_bytes) in [(10, 4usize << 20), (1, 2 << 20)] {
        committee.advance_time(Duration::from_secs(idle_s));
        // Unauthorized reads must not consume the record's bandwidth.
        for _ in 0..10 {
            committee.send_bytes(0, encode(&read), build_binding(1));
        }
        let served_count = (0..400).filter(|_| committee.send_request(0, &read).is_ok()).count();
        assert!(
            expected_bytes.abs_diff(served_count * piece_bytes) < piece_bytes,
            "{served_count}"
        );
        assert_eq!(committee.send_request(0, &read).unwrap_err(), Refusal::RateLimited);
    }
}

#[test]
fn overfull_shard_accepts_only_writes_that_fit_in_a_seal() {
    let mut committee = Committee::new();
    let version = committee.deal_version(1, 1);
    let key = RecordKey {
        configuration: committee.configuration.id,
        record_id: committee.keys.record_id(),
    };
    committee.stage_version(&version, 8..9);
    let with_content = committee.stores[8].get_record(&key).unwrap().unwrap();
    // Format 1, no versions, unconfirmed, a pending commit and no release state.
    let commit = version.proposal.clone().sign_commit(&committee.keys.owner_key);
    let pending = tiwa_crypto::encoding::encode(&(0u8, 0u8, true, Some(commit), [0u8; 7]));
    for (index, other_state, expected) in
        [(0, &pending, None), (1, &with_content, Some(Refusal::ShardFull))]
    {
        committee.stores[index].put_record(&key, &pending);
        for number in 0..MAX_RECORDS_PER_SHARD {
            let record_id =
                tiwa_crypto::keys::RecordId::from_bytes(blake3::hash(&number.to_le_bytes()).into());
            committee.stores[index].put_record(&RecordKey { record_id, ..key }, other_state);
        }
        let store =
            committee.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[index]));
        assert_eq!(committee.send_request(index, &store).err(), expected);
    }
}

#[test]
fn failed_cleanup_is_retried_unless_the_store_is_damaged() {
    let mut committee = Committee::new();
    (1..=2).for_each(|counter| committee.save_version(counter, 1, 0..2));
    committee.stores[1].is_damaged = true;
    for is_sync_failing in [true, false] {
        committee.stores.iter_mut().for_each(|store| store.is_sync_failing = is_sync_failing);
        committee.advance_time(Duration::from_secs(31));
    }
    assert_eq!([0, 1].map(|index| committee.has_part(index, 1)), [false, true]);
}

#[test]
fn full_store_takes_only_small_overwrites() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..1);
    committee.stores.iter_mut().for_each(|store| store.is_full = true);
    committee.save_version(2, 1, 0..1);
    assert!(committee.has_part(0, 2));
    for (index, content_bytes) in [(0, TWO_STRIPE_BYTES), (1, 1)] {
        let version = committee.deal_version(3, content_bytes);
        let store =
            committee.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[index]));
        assert_eq!(committee.send_request(index, &store).unwrap_err(), Refusal::StoreFull);
    }
    committee.stores[0].lacks_piece_space = true;
    let version = committee.deal_version(3, 1);
    let store = committee.build_store(&version.proposal, version.get_part(0, MemberIndex::ALL[0]));
    assert_eq!(committee.send_request(0, &store).unwrap_err(), Refusal::StoreFull);
}
