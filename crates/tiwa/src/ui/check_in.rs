//! Runs a check-in, and publishes its progress and its outcome in the status, which a reload keeps.

use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{CheckInOptions, CheckInProgress, CheckInWords},
};

use super::{
    releases::publish_report,
    unlocked::{UnlockedVault, describe_failure},
};
use crate::commands::{
    check_in::FAILURE, deadline::parse_time, failure::UsageError, output::PartialReport,
    release::describe_releases,
};

const KEY_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_FIELD: &str = "check_in";
const OUTCOME_FIELD: &str = "check_in_outcome";

/// `until` is as for `--until`.
pub async fn run_check_in(unlocked: &UnlockedVault, until: Option<&str>) -> Result<Value> {
    let until_ms = until.map(parse_time).transpose().map_err(UsageError)?;
    let options = CheckInOptions { until_ms, ..CheckInOptions::default() };
    let retry_timeout_ms = options.retry_timeout.as_millis() as u64;
    let initial = json!({ "saved_names": [], "retry_timeout_ms": retry_timeout_ms });
    unlocked.publish_field(STATUS_FIELD, initial);
    let on_progress = |progress: CheckInProgress| {
        unlocked.update_status(|status| apply_progress(&mut status[STATUS_FIELD], progress));
    };
    let result = unlocked.vault.check_in_without_acknowledging(options, on_progress).await;
    let result = (result.map(|report| publish_report(unlocked, report, true))).context(FAILURE);
    unlocked.publish_field(OUTCOME_FIELD, describe_outcome(&result));
    unlocked.publish_field(STATUS_FIELD, Value::Null);
    result
}

/// Checks in for the owner of the check-in key `text`. The caller waits, so it retries only briefly.
pub async fn run_key_check_in(vault: &Vault, text: &str) -> Result<Value> {
    let options = CheckInOptions { retry_timeout: KEY_RETRY_TIMEOUT, ..CheckInOptions::default() };
    let report = vault.check_in_with_key(&CheckInWords::parse(text)?, options, |_| {}).await;
    let PartialReport { report, error } = describe_releases(report.context(FAILURE)?, true);
    error.map_or(Ok(report.json), Err)
}

pub fn dismiss_outcome(unlocked: &UnlockedVault) {
    unlocked.publish_field(OUTCOME_FIELD, Value::Null);
}

fn describe_outcome(result: &Result<Value>) -> Value {
    let rows = result.iter().filter_map(|report| report["releases"].as_array()).flatten();
    let fired_rows = rows.clone().filter(|row| row["state"] == "fired");
    json!({
        "fired_names": Vec::from_iter(fired_rows.map(|row| &row["name"])),
        "time_unix_ms": Timestamp::now().as_millisecond(),
        "saved_count": rows.filter(|row| row["state"] == "saved").count(),
        "failure": result.as_ref().map_or_else(describe_failure, |report| report["failure"].clone()),
    })
}

fn apply_progress(json: &mut Value, progress: CheckInProgress) {
    // Another tab's check-in has ended meanwhile if the field is null.
    let Some(names) = json.get_mut("saved_names").and_then(Value::as_array_mut) else { return };
    match progress {
        CheckInProgress::Saved(release) => names.push(json!(release.name)),
        CheckInProgress::Scanning => json["is_scanning"] = json!(true),
        CheckInProgress::StillTrying { last_error } => {
            json["is_still_trying"] = json!(true);
            json["last_error"] = json!(last_error);
        }
    }
}
