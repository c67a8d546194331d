//! Describes releases for the page, and publishes what other devices have done to them.

use anyhow::Result;
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{ExternalChange, ReleaseReport},
};

use super::unlocked::{UnlockedVault, describe_failure};
use crate::commands::{
    output::PartialReport,
    release::{describe_release, describe_releases, list_external_changes},
};

/// Maps each name to whether its release was cancelled, rather than changed.
const CHANGES_FIELD: &str = "external_changes";

pub fn describe_cached_releases(vault: &Vault) -> Result<Value> {
    Ok(convert_report(vault.list_cached_releases()?, false))
}

/// Describes a report from the network. A release whose deadline it lacks gets the cached one,
/// without `is_confirmed`. Changes stay in the status until they are dismissed, so a reload keeps
/// them. After a lock, the next report finds them again.
pub fn publish_report(unlocked: &UnlockedVault, report: ReleaseReport, is_check_in: bool) -> Value {
    let changes = list_external_changes(&unlocked.vault, &report);
    unlocked.vault.mark_releases_listed(&report);
    let uncancelled = report.releases.iter().filter(|it| it.state.is_ok() && it.lock.is_none());
    for release in uncancelled.filter(|release| is_shown_as_cancelled(unlocked, &release.name)) {
        remove_change(unlocked, &release.name);
    }
    for change in &changes {
        unlocked.update_status(|status| {
            status[CHANGES_FIELD][&change.name] = json!(change.is_cancelled)
        });
    }
    let cached = unlocked.vault.list_cached_releases().map_or(Vec::new(), |cached| cached.releases);
    let mut json = convert_report(report, is_check_in);
    for row in json["releases"].as_array_mut().into_iter().flatten() {
        if row["state"] == "fired" || row.get("remaining_ms").is_some() {
            row["is_confirmed"] = json!(true);
        } else if let Some(release) = cached.iter().find(|release| {
            row["name"] == release.name
                && row["final_deadline_unix_ms"].as_u64()
                    == release.lock.map(|lock| lock.final_deadline_ms)
        }) {
            let latest = std::mem::replace(row, describe_release(release, false).1);
            for (key, value) in latest.as_object().into_iter().flatten() {
                row[key] = value.clone();
            }
        }
    }
    json
}

/// Ends the notice of a change. A cancellation is then not reported again.
pub fn dismiss_change(unlocked: &UnlockedVault, name: &str) {
    let is_cancelled = is_shown_as_cancelled(unlocked, name);
    unlocked.vault.mark_cancellations_seen(&[ExternalChange { name: name.into(), is_cancelled }]);
    remove_change(unlocked, name);
}

/// Removes the notice of a change until a report finds that change again.
pub fn remove_change(unlocked: &UnlockedVault, name: &str) {
    unlocked.remove_status_entry(CHANGES_FIELD, name);
}

fn is_shown_as_cancelled(unlocked: &UnlockedVault, name: &str) -> bool {
    unlocked.get_status_entry(CHANGES_FIELD, name) == true
}

fn convert_report(report: ReleaseReport, is_check_in: bool) -> Value {
    let PartialReport { mut report, error } = describe_releases(report, is_check_in);
    report.json["failure"] = json!(error.as_ref().map(describe_failure));
    report.json
}
