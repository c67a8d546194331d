//! Results on standard output; progress, member faults and errors on standard error.

use std::{
    io::{self, ErrorKind, Write, stderr, stdout},
    process::ExitCode,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::vault::{ApproachingDeadline, VaultError};

use super::{
    deadline::{format_duration, format_time},
    failure::classify_error,
    session::Session,
};

/// What a command prints on standard output. The default prints nothing.
#[derive(Clone, Default)]
pub struct Report {
    /// Printed without `--json`. Text from users is already escaped.
    pub text: String,
    /// Printed with `--json`, unless it is null.
    pub json: Value,
}

/// The results of a command that may have failed for some items.
#[derive(Default)]
pub struct PartialReport {
    pub report: Report,
    pub error: Option<anyhow::Error>,
}

impl PartialReport {
    /// With an error, `session` keeps the report, so that both are printed.
    pub fn into_result(self, session: &mut Session) -> Result<Report> {
        let Some(error) = self.error else { return Ok(self.report) };
        session.partial_report = self.report;
        Err(error)
    }
}

impl Report {
    /// Builds a report that prints nothing without `--json`.
    pub fn from_json(json: Value) -> Self {
        Self { text: String::new(), json }
    }

    pub fn print(&self, session: &Session) -> Result<()> {
        self.print_as(session.is_json)
    }

    pub fn print_as(&self, is_json: bool) -> Result<()> {
        self.write_output(is_json).map(drop)
    }

    /// Returns false if the reader has closed standard output.
    fn write_output(&self, is_json: bool) -> Result<bool> {
        let text = if is_json && !self.json.is_null() {
            &(escape_controls(&self.json.to_string(), &[]) + "\n")
        } else {
            &self.text
        };
        write_stream(stdout(), text.as_bytes()).context("cannot write to standard output")
    }
}

/// Writes `bytes` to `stream`. A reader that closes its pipe early, as `head` does, gives false.
fn write_stream(mut stream: impl Write, bytes: &[u8]) -> io::Result<bool> {
    match stream.write_all(bytes).and_then(|()| stream.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true),
    }
}

/// Replaces control characters and bidirectional overrides, except those in `allowed`, with
/// `\uXXXX`. That is also JSON's notation, so compact JSON keeps its value.
pub fn escape_controls(text: &str, allowed: &[char]) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if (character.is_control() || is_override) && !allowed.contains(&character) {
            escaped.push_str(&format!("\\u{:04x}", u32::from(character)));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Prints one line on standard error. A failure to do so does not stop the command.
pub fn print_progress(message: &str) {
    let _ = write_stream(stderr(), (escape_controls(message, &['\n']) + "\n").as_bytes());
}

/// Prints the member faults and the report or error of a command, and returns its exit code.
pub fn print_outcome(result: Result<Report>, session: &Session) -> ExitCode {
    let faults = session.take_faults();
    for fault in faults.iter().flatten() {
        print_progress(&format!("warning: {fault}"));
    }
    let (mut report, exit_code) = match result {
        Ok(report) => (report, ExitCode::SUCCESS),
        Err(error) => {
            let (failure, exit_code) = report_error(&error);
            let mut report = session.partial_report.clone();
            report.json["error"] = failure.json["error"].clone();
            (report, exit_code)
        }
    };
    if let Some(faults) = faults {
        let describe_fault = |fault: &tiwa_client::MemberFault| {
            let (peer_id, member_index) = (fault.peer_id, fault.member_index);
            let message = fault.kind.to_string();
            json!({ "peer_id": peer_id, "member_index": member_index, "message": message })
        };
        report.json["faults"] = faults.iter().map(describe_fault).collect();
    }
    warn_of_firings(session, &mut report);
    warn_of_deadlines(session, &mut report);
    match report.write_output(session.is_json) {
        Ok(true) => session.on_printed.iter().for_each(|on_printed| on_printed()),
        Ok(false) => {}
        Err(error) => return report_error(&error).1,
    }
    exit_code
}

fn warn_of_firings(session: &Session, report: &mut Report) {
    let names = session.take_continued_names();
    for name in &names {
        print_progress(&format!(
            "warning: the release of {name:?} has FIRED; its recipients keep the earlier content, \
             and get no later version"
        ));
    }
    if !names.is_empty() && report.json.is_object() {
        report.json["fired_names"] = json!(names);
    }
}

fn warn_of_deadlines(session: &Session, report: &mut Report) {
    let mut rows = Vec::new();
    for ApproachingDeadline { name, deadline_ms, remaining_ms, is_final, .. } in
        session.list_deadline_warnings()
    {
        let status = match remaining_ms {
            0 => "was due".to_owned(),
            _ => format!("fires in {},", format_duration(remaining_ms)),
        };
        let remedy = match is_final {
            true => "it is locked, and only its release code stops it",
            false => "`tiwa check-in` postpones it",
        };
        print_progress(&format!(
            "warning: as far as this device knows, the release of {name:?} {status} on {}; \
             {remedy}",
            format_time(deadline_ms)
        ));
        rows.push(json!({ "name": name, "deadline_unix_ms": deadline_ms }));
    }
    if !rows.is_empty() && report.json.is_object() {
        report.json["approaching_deadlines"] = json!(rows);
    }
}

/// Prints `error` on standard error, and returns its JSON report and exit code.
fn report_error(error: &anyhow::Error) -> (Report, ExitCode) {
    let (failure, message) = (classify_error(error), format!("{error:#}"));
    print_progress(&format!("error: {message}"));
    if let Some(hint) = failure.hint {
        print_progress(&format!("hint: {hint}"));
    }
    let mut json =
        json!({ "error": { "kind": failure.kind, "message": message, "hint": failure.hint } });
    if let Some(VaultError::IncompleteDirectory { path, lost_paths }) = error.downcast_ref() {
        json["error"]["path"] = json!(path.to_string_lossy());
        json["error"]["lost_paths"] = json!(lost_paths);
    }
    (Report::from_json(json), failure.exit_code.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_has_no_control_characters_and_keeps_its_value() {
        let value = json!({ "name": "\u{1b}[2J\\\u{9b}\u{7f}\u{202e}\u{1ecd}\n" });
        let escaped = escape_controls(&value.to_string(), &[]);
        assert!(!escaped.contains(['\u{1b}', '\u{9b}', '\u{7f}', '\u{202e}', '\n']));
        assert_eq!(serde_json::from_str::<Value>(&escaped).unwrap(), value);
    }
}
