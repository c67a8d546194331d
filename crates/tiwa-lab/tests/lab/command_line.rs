//! The `check` and `simulate` commands.

use std::{fs, process::Command};

use crate::history_builder::{build_read, build_valid_history, encode_history};

#[track_caller]
fn assert_output(arguments: &[&str], expected_code: i32, expected_text: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_tiwa-lab")).args(arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    assert!(text.contains(expected_text), "{text}");
}

#[test]
fn check_passes_only_a_complete_history_without_violations() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history.jsonl");
    let arguments = ["check", path.to_str().unwrap()];
    assert_output(&arguments, 1, "cannot open");
    fs::write(&path, "").unwrap();
    assert_output(&arguments, 1, "line 1: the file is empty");
    let mut history = build_valid_history();
    fs::write(&path, encode_history(&history)).unwrap();
    assert_output(&arguments, 0, "operations: 2, violations: 0, lost records: 0");
    history.push(build_read(4..5, None, 0));
    fs::write(&path, encode_history(&history)).unwrap();
    assert_output(&arguments, 1, "4 to 5 us: read -> NotFound");
}

#[test]
fn simulate_takes_an_inclusive_range() {
    assert_output(&["simulate", "--seeds", "3..4"], 0, "seeds: 2,");
    for seeds in ["4..3", "3", "a..b", ""] {
        assert_output(&["simulate", "--seeds", seeds], 2, "FIRST at most LAST");
    }
}
