//! Runs a check-in, and publishes its progress in the status.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::vault::{CheckInOptions, CheckInProgress, ReleaseReport};

use super::unlocked::UnlockedVault;

const STATUS_FIELD: &str = "check_in";

pub async fn run_check_in(unlocked: &UnlockedVault) -> Result<ReleaseReport> {
    let options = CheckInOptions::default();
    let retry_timeout_ms = options.retry_timeout.as_millis() as u64;
    let initial = json!({ "saved_names": [], "retry_timeout_ms": retry_timeout_ms });
    unlocked.publish_field(STATUS_FIELD, initial);
    let on_progress = |progress: CheckInProgress| {
        unlocked.update_status(|status| apply_progress(&mut status[STATUS_FIELD], progress));
    };
    let result = unlocked.vault.check_in_with(options, on_progress).await;
    unlocked.publish_field(STATUS_FIELD, Value::Null);
    result.context("the check-in is NOT saved")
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
