//! The JSON Lines format.

use tiwa_lab::history::read_history;

use crate::history_builder::{build_valid_history, encode_history};

const VERSION_1_FILE: &str = include_str!("history_v1.jsonl");

#[test]
fn format_matches_its_snapshot() {
    assert_eq!(encode_history(&build_valid_history()), VERSION_1_FILE);
}

#[test]
fn line_endings_and_blank_lines_do_not_matter() {
    for ending in ["\n", "\r\n", " \n\n"] {
        let text = VERSION_1_FILE.replace('\n', ending);
        assert_eq!(read_history(text.as_bytes()).unwrap(), build_valid_history());
    }
}

#[test]
fn every_truncation_is_an_error() {
    for length in 0..VERSION_1_FILE.trim_end().len() {
        assert!(read_history(&VERSION_1_FILE.as_bytes()[..length]).is_err(), "length {length}");
    }
}

#[test]
fn error_names_the_line_and_the_cause() {
    let lines: Vec<_> = VERSION_1_FILE.split_inclusive('\n').collect();
    let replace_text = |from, to| VERSION_1_FILE.replace(from, to);
    for (text, line_number, expected) in [
        (String::new(), 1, "empty"),
        (encode_history(&[]), 2, "no operations"),
        (lines[1..].concat(), 1, "header"),
        (lines[..3].concat(), 4, "truncated"),
        ([lines[0], lines[1], lines[3]].concat(), 3, "operation_count is 2"),
        (VERSION_1_FILE.repeat(2), 5, "after the `end` line"),
        ("x".repeat(70_000), 1, "exceeds"),
        (replace_text("\"format_version\":1", "\"format_version\":2"), 1, "format_version is 2"),
        (replace_text("\"end_us\":3", "\"end_us\":1"), 3, "less than start_us"),
        (replace_text("is_final", "\\u001b"), 3, "unknown field `\\u{1b}`"),
    ] {
        let error = read_history(text.as_bytes()).unwrap_err();
        assert!(error.line_number == line_number && error.reason.contains(expected), "{error}");
    }
}
