//! The checker on small histories.

use tiwa_crypto::keys::RecordId;
use tiwa_lab::{
    checker::{
        ViolationKind::{self, *},
        check_history,
    },
    history::{Action, HistoryEntry, ReadResult, WriteResult},
};

use crate::history_builder::*;

const A: Option<&str> = Some("a");
const B: Option<&str> = Some("b");

/// Compares each violation's kind and operation indexes, except for missing final reads.
#[track_caller]
fn assert_violations(history: &[HistoryEntry], expected: &[(ViolationKind, &[usize])]) {
    let actual: Vec<(_, Vec<_>)> = check_history(history)
        .violations
        .into_iter()
        .filter(|violation| violation.kind != MissingFinalRead)
        .map(|violation| (violation.kind, violation.operations.into_keys().collect()))
        .collect();
    let expected: Vec<_> =
        expected.iter().map(|&(kind, indexes)| (kind, indexes.to_vec())).collect();
    assert_eq!(actual, expected);
}

#[test]
fn concurrent_reads_may_return_either_version() {
    let mut history = [
        build_read(0..5, None, 0),
        build_saved_write(0..1, A, 1),
        build_saved_write(2..9, B, 2),
        build_read(3..5, B, 2),
        build_read(5..8, A, 1),
        build_saved_write(10..11, None, 3),
        build_final_read(12..13, build_read_result(None, 3)),
    ];
    assert_eq!(check_history(&history).violations, []);
    history.reverse();
    assert_eq!(check_history(&history).violations, []);
}

#[test]
fn read_is_not_older_than_an_ended_write() {
    for read in [build_read(4..5, A, 1), build_read(4..5, None, 0)] {
        let history = [build_saved_write(0..1, A, 1), build_saved_write(2..3, B, 2), read];
        assert_violations(&history, &[(StaleRead, &[1, 2])]);
    }
}

#[test]
fn recreation_in_the_configuration_of_the_deletion_is_a_lost_update() {
    let build_history = |deletion_number, creation_number| {
        [
            build_saved_write(0..1, A, 1),
            build_saved_deletion(2..3, 2, deletion_number),
            build_write_in_configuration(4..5, B, None, (2 << 32) + 1, 0, creation_number),
        ]
    };
    assert_violations(&build_history(1, 3), &[]);
    for (deletion_number, creation_number) in [(2, 2), (2, 4), (1, 2)] {
        let history = build_history(deletion_number, creation_number);
        assert_violations(&history, &[(LostUpdate, &[1, 2])]);
    }
}

#[test]
fn absence_needs_two_handoffs_after_the_deletion() {
    let unknown_deletion = build_write(2..3, None, build_unknown_result(2, 5));
    let mut carried_deletion = build_saved_deletion(2..3, 2, 6);
    if let Action::Write {
        outcome: WriteResult::Saved { first_configuration_number, .. }, ..
    } = &mut carried_deletion.action
    {
        *first_configuration_number = Some(5);
    }
    for (deletion, index) in
        [(build_saved_deletion(2..3, 2, 5), 1), (carried_deletion, 1), (unknown_deletion, 0)]
    {
        let build_history = |read| [build_saved_write(0..1, A, 1), deletion.clone(), read];
        assert_violations(&build_history(build_absent_read(4..5, 7)), &[]);
        assert_violations(&build_history(build_absent_read(4..5, 6)), &[(StaleRead, &[index, 2])]);
        for (configuration_number, expected_count) in [(7, 0), (6, 1)] {
            let absence = ReadResult::NotFound { version: None, configuration_number };
            let report = check_history(&build_history(build_final_read(4..5, absence)));
            assert_eq!(report.lost_record_count, expected_count);
        }
    }
}

#[test]
fn absence_counts_as_the_deletion_that_precedes_it() {
    let history = [
        build_saved_write(0..1, A, 1),
        build_write(2..3, None, build_unknown_result(2, 0)),
        build_absent_read(4..5, 2),
        build_read(6..7, A, 1),
    ];
    assert_violations(&history[..3], &[]);
    assert_violations(&history, &[(StaleRead, &[2, 3])]);

    for outcome in [WriteResult::Crashed, build_unknown_result(1, 0)] {
        let deletion = build_write(0..1, None, outcome);
        let history = [deletion, build_saved_write(2..3, A, 2), build_absent_read(4..5, 2)];
        assert_violations(&history, &[(StaleRead, &[1, 2])]);
    }

    let history = [
        build_saved_write(0..1, A, 1),
        build_replacing_write(4..5, B, (2 << 32) + 1, 0),
        build_saved_write(2..3, None, 2),
        build_absent_read(6..7, 4),
    ];
    assert_violations(&history[..2], &[(LostUpdate, &[0, 1])]);
    assert_violations(&history[..3], &[]);
    assert_violations(&history, &[(StaleRead, &[1, 3])]);
}

#[test]
fn undecided_write_may_appear_late_but_not_disappear() {
    for outcome in [WriteResult::Crashed, build_unknown_result(1, 0)] {
        let history = [
            build_write(0..1, A, outcome),
            build_read(2..3, None, 0),
            build_read(4..5, A, 1),
            build_read(6..7, None, 0),
        ];
        assert_violations(&history[..3], &[]);
        assert_violations(&history, &[(StaleRead, &[2, 3])]);
    }
}

#[test]
fn write_is_newer_than_every_ended_operation() {
    let write = build_saved_write(2..3, A, 1);
    assert_violations(&[build_saved_write(0..1, B, 2), write.clone()], &[(StaleWrite, &[0, 1])]);
    for write in [write, build_write(2..3, A, WriteResult::Crashed)] {
        assert_violations(&[build_read(0..1, A, 1), write], &[(StaleWrite, &[0, 1])]);
    }
}

#[test]
fn read_returns_the_content_of_its_version() {
    for content in [B, None] {
        let history = [build_saved_write(0..1, A, 1), build_read(2..3, content, 1)];
        assert_violations(&history, &[(WrongContent, &[0, 1])]);
        assert_violations(&history[1..], &[(WrongContent, &[0])]);
    }
}

#[test]
fn refused_or_conflicting_write_is_never_visible() {
    for outcome in [WriteResult::Refused, WriteResult::Conflict] {
        let history = [build_write(0..1, A, outcome), build_read(2..3, A, 1)];
        assert_violations(&history, &[(FailedWriteVisible, &[0, 1])]);
    }
}

#[test]
fn each_visible_version_needs_its_own_write() {
    for first_write in [build_saved_write(0..1, A, 1), build_write(0..1, A, WriteResult::Crashed)] {
        let history = [
            first_write,
            build_read(2..3, A, 1),
            build_read(6..7, A, 2),
            build_write(4..5, A, WriteResult::Crashed),
        ];
        assert_violations(&history, &[]);
        assert_violations(&history[..3], &[(WriteVisibleTwice, &[0, 2])]);
    }
}

#[test]
fn saved_writes_have_distinct_versions_and_predecessors() {
    let first = build_saved_write(0..9, A, 1);
    let history = [first.clone(), build_replacing_write(0..9, B, 2, 0)];
    assert_violations(&history, &[(LostUpdate, &[0, 1])]);
    assert_violations(&[first, build_saved_write(0..9, B, 1)], &[(DuplicateVersion, &[0, 1])]);
}

#[test]
fn saved_write_needs_seven_distinct_valid_receipts() {
    let mut history = build_valid_history();
    let mut seventh = find_first_proof(&mut history).receipts.pop().unwrap();
    assert_violations(&history, &[(TooFewReceipts, &[0])]);
    let first = find_first_proof(&mut history).receipts[0];
    find_first_proof(&mut history).receipts.push(first);
    assert_violations(&history, &[(TooFewReceipts, &[0])]);
    seventh.signature = first.signature;
    find_first_proof(&mut history).receipts[6] = seventh;
    assert_violations(&history, &[(InvalidProof, &[0])]);
}

#[test]
fn proof_must_match_the_record_version_and_body() {
    for other_write in [build_saved_write(0..1, A, 2), build_saved_write(0..1, None, 1)] {
        let mut history = build_valid_history();
        *find_first_proof(&mut history) = find_first_proof(&mut [other_write]).clone();
        assert_violations(&history, &[(InvalidProof, &[0])]);
    }
    let record_id = RecordId::from_bytes([9; 32]);
    let write = HistoryEntry { record_id, ..build_saved_write(0..1, A, 1) };
    assert_violations(&[write], &[(InvalidProof, &[0])]);
}

#[test]
fn failed_older_or_wrong_final_read_is_a_lost_record() {
    for (outcome, expected_count) in [
        (ReadResult::Refused, 1),
        (build_read_result(None, 0), 1),
        (build_read_result(A, 1), 1),
        (build_read_result(A, 2), 1),
        (build_read_result(B, 2), 0),
    ] {
        let history = [
            build_saved_write(0..1, A, 1),
            build_saved_write(2..3, B, 2),
            build_final_read(4..5, ReadResult::Refused),
            build_final_read(6..7, outcome),
        ];
        assert_eq!(check_history(&history).lost_record_count, expected_count, "{outcome:?}");
    }
}

#[test]
fn saved_record_needs_a_final_read_after_its_last_write() {
    for read in [build_read(4..5, A, 1), build_final_read(0..5, build_read_result(A, 1))] {
        let report = check_history(&[build_saved_write(2..3, A, 1), read]);
        assert_eq!(report.violations[0].kind, MissingFinalRead);
    }
}

#[test]
fn stale_read_is_found_among_many_concurrent_reads() {
    let read = build_read(2..1_000_000, A, 1);
    let mut history = vec![build_saved_write(0..1, A, 1), build_read(7..8, None, 0)];
    history.extend((0..200_000).map(|start_us| HistoryEntry { start_us, ..read.clone() }));
    assert_violations(&history, &[(StaleRead, &[0, 1])]);
}
