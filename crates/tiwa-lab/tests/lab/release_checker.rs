//! A planted fault for each rule of P4.

use tiwa_lab::{
    checker::{
        ViolationKind::{self, *},
        check_history,
    },
    history::{Action, HistoryEntry, ReleaseEvent, WriteResult, read_history},
};

use crate::history_builder::*;

/// Release `counter` is version `counter`, for recipient `counter`. Its deadline is at 100 s, and
/// its interval is 1,000 s.
fn build_release(time_s: u64, counter: u64) -> Vec<HistoryEntry> {
    let (draft, time_us) = (build_draft(counter), time_s * 1_000_000);
    let event = ReleaseEvent::Set { policy: Box::new(draft.policy), recipient_ids: vec![counter] };
    let write =
        build_release_write(time_us..time_us, Some("a"), Some(&draft), counter, counter - 1);
    vec![write, build_event(time_s, event)]
}

fn build_event(time_s: u64, event: ReleaseEvent) -> HistoryEntry {
    let time_us = time_s * 1_000_000;
    build_entry(time_us..time_us, Action::Release { time_ms: time_s * 1000, event })
}

fn build_reception(time_s: u64, counter: u64, recipient_id: u64) -> HistoryEntry {
    let envelope_hash = build_envelope_hash(counter);
    build_event(time_s, ReleaseEvent::Received { envelope_hash, recipient_id })
}

fn build_collection(time_s: u64, counter: u64, is_collected: bool) -> HistoryEntry {
    let envelope_hash = build_envelope_hash(counter);
    build_event(time_s, ReleaseEvent::Collection { envelope_hash, is_collected })
}

fn build_delivery(time_s: u64, counter: u64) -> Vec<HistoryEntry> {
    vec![build_reception(time_s, counter, counter), build_collection(time_s, counter, true)]
}

fn build_certificate(time_s: u64, configuration_number: u64) -> HistoryEntry {
    let envelope_hash = build_envelope_hash(1);
    build_event(time_s, ReleaseEvent::Certified { envelope_hash, configuration_number })
}

fn build_check_in(time_s: u64, receipt_count: usize) -> HistoryEntry {
    let saved = build_saved_check_in(time_s * 1000, receipt_count, 0);
    build_event(time_s, ReleaseEvent::from_check_in(Some(saved)))
}

/// Checks release 1, then `parts`, and polling until 800 s with a quorum from 150 s.
#[track_caller]
fn assert_kinds(parts: &[&[HistoryEntry]], expected: &[ViolationKind]) {
    let end = build_event(800, ReleaseEvent::PollingEnded { quorum_since_ms: 150_000 });
    let history = [build_release(1, 1), parts.concat(), vec![end]].concat();
    assert_eq!(list_kinds(&history), expected);
}

fn list_kinds(history: &[HistoryEntry]) -> Vec<ViolationKind> {
    let decoded = read_history(encode_history(history).as_bytes()).unwrap();
    let kinds = check_history(&decoded).violations.into_iter().map(|violation| violation.kind);
    kinds.filter(|&kind| kind != MissingFinalRead).collect()
}

#[test]
fn release_fires_only_from_its_deadline() {
    let delivery = build_delivery(100, 1);
    assert_kinds(&[&[build_collection(99, 1, false)], &delivery], &[]);
    assert_kinds(&[&[build_collection(99, 1, true)], &delivery], &[EarlyRelease]);
    assert_kinds(&[&[build_certificate(99, 0)], &delivery], &[EarlyRelease]);
    assert_kinds(&[&[build_reception(99, 1, 1)], &delivery[1..]], &[EarlyRelease]);
}

#[test]
fn release_arrives_within_10_minutes_of_a_quorum_and_stays_collectable() {
    assert_kinds(&[&build_delivery(750, 1)], &[]);
    assert_kinds(&[&build_delivery(751, 1)], &[MissedRelease]);
    assert_kinds(&[], &[MissedRelease]);
    assert_kinds(&[&[build_reception(100, 1, 1)]], &[MissedRelease]);
    assert_kinds(&[&build_delivery(100, 1), &[build_collection(200, 1, false)]], &[MissedRelease]);
    assert_eq!(list_kinds(&build_release(1, 1)), [UnobservedRelease]);
}

#[test]
fn earlier_check_in_counts_unless_the_record_is_created_again() {
    for (counter, expected) in [(3, &[FiredAfterCheckIn][..]), ((2 << 32) + 3, &[])] {
        let deletion = [build_saved_write(2_000_000..3_000_000, None, 2), build_check_in(50, 7)];
        assert_kinds(
            &[&deletion, &build_release(60, counter), &build_delivery(160, counter)],
            expected,
        );
    }
}

#[test]
fn earlier_check_in_counts_if_the_deletion_cannot_have_been_reclaimed() {
    let counter = (2 << 32) + 3;
    for (configuration_number, expected) in
        [(0, &[][..]), (1, &[FiredAfterCheckIn]), (2, &[FiredAfterCheckIn])]
    {
        let deletion = build_saved_deletion(2_000_000..3_000_000, 2, configuration_number);
        let (release, delivery) = (build_release(60, counter), build_delivery(160, counter));
        assert_kinds(&[&[deletion, build_check_in(50, 7)], &release, &delivery], expected);
    }
}

#[test]
fn earlier_check_in_counts_unless_a_handoff_has_dropped_it() {
    let (counter, deletion) = ((2 << 32) + 3, build_saved_deletion(2_000_000..3_000_000, 2, 0));
    for (check_in_number, replaced_counter, expected) in
        [(1, 0, &[][..]), (2, 0, &[FiredAfterCheckIn]), (1, 2, &[FiredAfterCheckIn])]
    {
        let saved = build_saved_check_in(50_000, 7, check_in_number);
        let check_in = build_event(50, ReleaseEvent::from_check_in(Some(saved)));
        let (mut release, draft) = (build_release(60, counter), build_draft(counter));
        let time = 60_000_000..60_000_000;
        release[0] = build_release_write(time, Some("a"), Some(&draft), counter, replaced_counter);
        let delivery = build_delivery(160, counter);
        assert_kinds(&[&[deletion.clone(), check_in], &release, &delivery], expected);
    }
}

#[test]
fn undecided_operation_may_or_may_not_cancel() {
    let check_in = build_event(90, ReleaseEvent::from_check_in(None));
    for entry in [[check_in], [build_write(2_000_000..3_000_000, None, WriteResult::Crashed)]] {
        assert_kinds(&[&entry], &[]);
        assert_kinds(&[&entry, &build_delivery(100, 1)], &[]);
    }
}

#[test]
fn release_fires_once_for_committees_and_for_each_device() {
    let (delivery, repeat) = (build_delivery(100, 1), build_reception(110, 1, 1));
    assert_kinds(&[&delivery, &[HistoryEntry { client_id: 1, ..repeat.clone() }]], &[]);
    assert_kinds(&[&delivery, &[repeat]], &[DuplicateRelease]);
    let certificates = [build_certificate(100, 0), build_certificate(130, 1)];
    let fired =
        ReleaseEvent::Fired { envelope_hash: build_envelope_hash(1), configuration_number: 0 };
    let delivery = build_delivery(140, 1);
    assert_kinds(&[&certificates, &delivery], &[]);
    assert_kinds(&[&certificates, &[build_event(101, fired)], &delivery], &[DuplicateRelease]);
}

#[test]
fn saved_check_in_postpones_the_release() {
    assert_kinds(&[&[build_check_in(90, 7)]], &[]);
    assert_kinds(&[&[build_check_in(90, 6)]], &[UnprovenCheckIn]);
    assert_kinds(&[&[build_check_in(90, 7)], &build_delivery(1090, 1)], &[]);
    assert_kinds(&[&[build_check_in(90, 7)], &build_delivery(1089, 1)], &[FiredAfterCheckIn]);
    assert_kinds(&[&build_delivery(100, 1), &[build_check_in(110, 7)]], &[FiredAfterCheckIn]);
    assert_kinds(&[&[build_certificate(100, 0), build_check_in(140, 7)]], &[]);
    assert_kinds(&[&[build_check_in(90, 7), build_certificate(100, 0)]], &[FiredAfterCheckIn]);
}

#[test]
fn saved_overwrite_or_delete_cancels_the_release() {
    for content in [Some("b"), None] {
        let write = [build_saved_write(2_000_000..3_000_000, content, 2)];
        assert_kinds(&[&write], &[]);
        assert_kinds(&[&write, &build_delivery(100, 1)], &[FiredAfterCancel]);
    }
}

#[test]
fn replaced_recipient_receives_nothing() {
    let (replacement, old, new) =
        (build_release(2, 2), build_delivery(100, 1), build_delivery(100, 2));
    assert_kinds(&[&replacement, &new], &[]);
    assert_kinds(&[&replacement, &new, &old], &[DuplicateRelease, ReplacedReleaseFired]);
    assert_kinds(&[&replacement, &new, &[build_reception(100, 2, 1)]], &[WrongRecipient]);
}
