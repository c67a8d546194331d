//! `tiwa release rehearse`, `list` and `cancel`, and the report that a check-in shares.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::{
    Recipient, ReleaseNote, Vault,
    vault::{ExternalChange, ReleaseInfo, ReleaseLock, ReleaseReport, ReleaseState, VaultError},
};

use super::{
    check_in_key::{print_key, revoke_key},
    contacts::resolve_recipients,
    deadline::{format_duration, format_time, format_utc},
    failure::UsageError,
    input::read_release_code,
    output::{PartialReport, Report, escape_controls, print_progress},
    profile::Profile,
    records::explain_trailing_slash,
    release_lock::{ExtendArguments, add_final_deadline, cancel_locked_release, extend_release},
    release_terms::{SetArguments, set_release},
    session::Session,
};

#[derive(clap::Subcommand)]
pub enum ReleaseCommand {
    /// Release a record to recipients unless you check in before the deadline; a change keeps the terms that it omits
    Set(SetArguments),
    /// Send recipients a marked test, without the name or the content of any record
    Rehearse(RehearseArguments),
    /// Show each release and its deadline; this is not a check-in
    List,
    /// Cancel a record's release and keep the record
    Cancel {
        /// The record's name
        name: String,
        /// Cancel a locked release, with its release code from standard input
        #[arg(long)]
        code: bool,
    },
    /// Move the final deadline of a locked release later, with its release code
    Extend(ExtendArguments),
    /// Print a key with which someone else can check in for you, and do nothing else
    Key {
        /// Revoke the key; the next one has other words
        #[arg(long)]
        revoke: bool,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true))]
pub struct RehearseArguments {
    /// Use the recipients of this record's release
    #[arg(group = "target")]
    name: Option<String>,
    /// 1 to 8 addresses or contact names
    #[arg(long = "to", value_name = "RECIPIENT", group = "target", num_args = 1.., value_delimiter = ',')]
    recipients: Vec<String>,
    /// Do not sign the test, so that recipients see its sender as unverified
    #[arg(long)]
    anonymous: bool,
}

pub async fn run_command(command: ReleaseCommand, session: &mut Session) -> Result<Report> {
    match command {
        ReleaseCommand::Set(arguments) => set_release(arguments, session).await,
        ReleaseCommand::Rehearse(arguments) => rehearse_release(arguments, session).await,
        ReleaseCommand::List => {
            let vault = session.open_vault()?.clone();
            report_releases(vault.list_releases().await?, vault, false, session)
                .into_result(session)
        }
        ReleaseCommand::Extend(arguments) => extend_release(arguments, session).await,
        ReleaseCommand::Key { revoke: false } => print_key(session).await,
        ReleaseCommand::Key { revoke: true } => revoke_key(session).await,
        ReleaseCommand::Cancel { name, code } => {
            let vault = session.open_vault()?;
            let had_release = match code {
                true => cancel_locked_release(vault, &name, &read_release_code()?).await?,
                false => cancel_release(vault, &name).await?,
            };
            print_progress(&if had_release {
                format!("Cancelled the release of {name:?}. The record is kept.")
            } else {
                format!("{name:?} has no release.")
            });
            Ok(Report::from_json(json!({ "name": name, "cancelled": had_release })))
        }
    }
}

/// Returns whether `name` had a release. It fails if a locked one remains.
pub async fn cancel_release(vault: &Vault, name: &str) -> Result<bool> {
    let (result, is_locked) = tokio::join!(
        Box::pin(cancel_ordinary_release(vault, name)),
        Box::pin(vault.has_locked_release(name))
    );
    let is_absent =
        |error: &anyhow::Error| matches!(error.downcast_ref(), Some(VaultError::NotFound));
    if is_locked.unwrap_or(false) && result.as_ref().err().is_none_or(is_absent) {
        let ordinary =
            if matches!(result, Ok(true)) { "its other release is cancelled, but " } else { "" };
        let context = format!("{ordinary}the locked release of {name:?} is NOT cancelled");
        return Err(anyhow::Error::from(VaultError::Locked).context(context));
    }
    result
}

pub async fn cancel_ordinary_release(vault: &Vault, name: &str) -> Result<bool> {
    vault.cancel_release(name).await.map_err(|error| {
        let outcome = if error.is_retryable() { "may NOT be" } else { "is NOT" };
        explain_trailing_slash(name)(error)
            .context(format!("the release of {name:?} {outcome} cancelled"))
    })
}

/// A failure is only a warning, because it must not hide the outcome of a check-in.
pub fn list_external_changes(vault: &Vault, report: &ReleaseReport) -> Vec<ExternalChange> {
    vault.list_external_changes(report).unwrap_or_else(|error| {
        print_progress(&format!("warning: cannot detect changes by other devices: {error}"));
        Vec::new()
    })
}

pub fn describe_external_changes(changes: &[ExternalChange]) -> Value {
    changes
        .iter()
        .map(|change| json!({ "name": change.name, "cancelled": change.is_cancelled }))
        .collect()
}

/// Prints the warnings, and returns the result. Both, and a check-in's firings, count as seen once
/// the result is printed.
pub fn report_releases(
    report: ReleaseReport,
    vault: Vault,
    is_check_in: bool,
    session: &mut Session,
) -> PartialReport {
    if report.releases.is_empty() && report.is_complete() {
        print_progress("No record has a release.");
    }
    if let Some(error) = report.index_error.as_ref().filter(|_| report.is_complete()) {
        warn_of_outdated_index(error);
    }
    if let Some(error) = &report.key_error {
        print_progress(&format!(
            "warning: the check-in key or its revocation is not up to date; the next check-in tries again: {error}"
        ));
    }
    let changes = list_external_changes(&vault, &report);
    for ExternalChange { name, is_cancelled } in &changes {
        print_progress(&if *is_cancelled {
            format!(
                "warning: {name:?} NO LONGER has a release; another device may have cancelled it"
            )
        } else {
            format!(
                "warning: another device CHANGED the release of {name:?}; `tiwa release list` shows it"
            )
        });
    }
    for name in &report.cancelled_locks {
        print_progress(&format!(
            "warning: the locked release of {name:?} was cancelled with its code"
        ));
    }
    let shown_terms = (!is_check_in).then(|| report.list_terms());
    let fired_names = if is_check_in { report.list_reportable_firings() } else { Vec::new() };
    let text = describe_listing(&report, &Profile::load(&vault).unwrap_or_default());
    let mut outcome = describe_releases(report, is_check_in);
    if !is_check_in {
        outcome.report.text = text;
    }
    outcome.report.json["changes"] = describe_external_changes(&changes);
    session.on_printed = Some(Box::new(move || {
        vault.mark_cancellations_seen(&changes);
        // After a disk error, the next check-in reports them again.
        let _ = vault.acknowledge_firings(&fired_names);
        shown_terms.iter().for_each(|terms| vault.mark_terms_seen(terms));
    }));
    session.shows_deadlines = outcome.error.is_none();
    outcome
}

/// A listing marks every term as seen, so it prints them all.
fn describe_listing(report: &ReleaseReport, profile: &Profile) -> String {
    let mut text = String::new();
    for release in &report.releases {
        text += &describe_release(release, false).0;
        if let Some(lock) = release.lock {
            text += &format!("  interval {}\n", format_duration(lock.interval_ms));
        }
        let Some((policy, note)) = &release.terms else { continue };
        let sender = if note.is_anonymous { "anonymous" } else { "signed by you" };
        text += &format!("  {sender}; interval {}\n", format_duration(policy.interval_ms));
        for recipient in &note.recipients {
            text +=
                &format!("  to {}\n", escape_controls(&profile.describe_recipient(recipient), &[]));
        }
    }
    text
}

pub fn warn_of_outdated_index(error: &VaultError) {
    print_progress(&format!(
        "warning: the release index is not up to date, so the next check-in may read every record: {error}"
    ));
}

async fn rehearse_release(arguments: RehearseArguments, session: &mut Session) -> Result<Report> {
    let vault = session.open_vault()?;
    let recipients = resolve_recipients(vault, &arguments.recipients)?;
    let note = match &arguments.name {
        Some(name) => (vault.read_release_note(name).await?).ok_or_else(|| {
            UsageError(format!("{name:?} has no release; pass --to RECIPIENT instead of its name"))
        })?,
        None => ReleaseNote { recipients, is_anonymous: false },
    };
    let is_anonymous = note.is_anonymous || arguments.anonymous;
    let result = vault.rehearse_release(&note.recipients, is_anonymous).await;
    let (id, addresses) =
        (result.context("cannot send the rehearsal")?, list_addresses(&note.recipients));
    let profile = Profile::load(vault).unwrap_or_default();
    let names = Vec::from_iter(note.recipients.iter().map(|it| profile.describe_recipient(it)));
    print_progress(&format!(
        "Sent rehearsal {id}, which holds no name and no content, to:\n  {}\n\
         In a minute, ask each recipient to run `tiwa inbox`.",
        names.join("\n  ")
    ));
    Ok(Report::from_json(json!({ "id": id, "recipients": addresses, "anonymous": is_anonymous })))
}

pub fn list_addresses(recipients: &[Recipient]) -> Vec<String> {
    recipients.iter().map(Recipient::to_string).collect()
}

pub fn describe_releases(report: ReleaseReport, is_check_in: bool) -> PartialReport {
    let is_complete = report.is_complete();
    let ReleaseReport { releases, discovery_error, has_lost_entries, .. } = report;
    let (text, rows): (String, Vec<_>) =
        releases.iter().map(|release| describe_release(release, is_check_in)).unzip();
    let loss_error = has_lost_entries.then(|| {
        anyhow::anyhow!(
            "the list of names lost entries, so a release that this device never saw may be \
             missing; `tiwa check-in` on the device that set it adds it again, and \
             `tiwa ls --acknowledge-loss` ends this error"
        )
    });
    let json = json!({ "releases": rows, "complete": is_complete });
    PartialReport {
        report: Report { text, json },
        error: find_failure(releases, discovery_error, is_check_in).or(loss_error),
    }
}

/// A failure that a retry can cure outranks a firing, since another release may still be stopped.
fn find_failure(
    releases: Vec<ReleaseInfo>,
    discovery_error: Option<VaultError>,
    is_check_in: bool,
) -> Option<anyhow::Error> {
    let (states, errors): (Vec<_>, Vec<_>) =
        releases.into_iter().map(|release| release.state).partition(Result::is_ok);
    let error_count = errors.len();
    if let Some(error) =
        errors.into_iter().filter_map(Result::err).max_by_key(VaultError::is_retryable)
    {
        let failure =
            if is_check_in { "the check-in is NOT saved" } else { "the state is unknown" };
        let total_count = error_count + states.len();
        let others = if discovery_error.is_some() { ", and others may be missing" } else { "" };
        let context = format!("{failure} for {error_count} of {total_count} releases{others}");
        return Some(anyhow::Error::from(error).context(context));
    }
    if let Some(error) = discovery_error {
        let effect = if is_check_in { "NOT be postponed" } else { "be missing" };
        let context = format!("cannot find all releases, so some may {effect}");
        return Some(anyhow::Error::from(error).context(context));
    }
    let count_fired = |is_new| {
        states.iter().flatten().filter(|&&state| state == ReleaseState::Fired { is_new }).count()
    };
    let is_too_late = count_fired(true) > 0 || count_fired(false) == states.len().max(1);
    (is_check_in && is_too_late).then(|| VaultError::Fired.into())
}

pub fn describe_release(release: &ReleaseInfo, is_check_in: bool) -> (String, Value) {
    let mut json = json!({ "name": release.name });
    let (state, mut detail) = match release.state {
        Ok(ReleaseState::Pending { deadline_ms, remaining_ms }) => {
            json["deadline"] = json!(format_utc(deadline_ms));
            json["deadline_unix_ms"] = json!(deadline_ms);
            json["remaining_ms"] = json!(remaining_ms);
            let remaining = match remaining_ms {
                0 => "overdue since".to_owned(),
                _ => format!("fires in {}, on", format_duration(remaining_ms)),
            };
            let detail = format!("{remaining} {}", format_time(deadline_ms));
            (if is_check_in { "saved" } else { "pending" }, detail)
        }
        Ok(ReleaseState::Postponed) => {
            ("saved", "it is postponed, but its deadline could not be read".to_owned())
        }
        Ok(ReleaseState::Fired { .. }) | Err(VaultError::Fired) => {
            let is_new = matches!(release.state, Ok(ReleaseState::Fired { is_new: true }));
            json["newly_fired"] = json!(is_new);
            ("fired", "its recipients can collect it".to_owned())
        }
        Err(ref error) => {
            json["error"] = json!(error.to_string());
            let is_suspended = matches!(error, VaultError::Unconfirmed | VaultError::Lost { .. });
            let effect = if is_suspended { "; its release cannot fire meanwhile" } else { "" };
            (if is_check_in { "not_saved" } else { "unknown" }, format!("{error}{effect}"))
        }
    };
    json["state"] = json!(state);
    if let Some(ReleaseLock { final_deadline_ms, interval_ms }) = release.lock {
        (json["locked"], json["interval_ms"]) = (json!(true), json!(interval_ms));
        add_final_deadline(&mut json, final_deadline_ms);
        detail += &match json["deadline_unix_ms"].as_u64() {
            Some(time_ms) if time_ms >= final_deadline_ms => {
                "; locked, and this is its FINAL deadline, which no check-in postpones".to_owned()
            }
            _ if state == "fired" => "; locked".to_owned(),
            _ => format!("; locked, with the final deadline {}", format_time(final_deadline_ms)),
        };
    }
    let (name, label) =
        (escape_controls(&release.name, &[]), state.replace("not_saved", "NOT SAVED"));
    let text = format!("{name}: {label}; {}\n", escape_controls(&detail, &[]));
    if let Some((policy, note)) = &release.terms {
        json["recipients"] = json!(list_addresses(&note.recipients));
        json["anonymous"] = json!(note.is_anonymous);
        json["interval_ms"] = json!(policy.interval_ms);
    }
    (text, json)
}

#[cfg(test)]
mod tests {
    use super::{super::failure::classify_error, ReleaseState::*, *};

    #[test]
    fn check_in_succeeds_only_if_every_release_that_can_be_postponed_is() {
        const SAVED: Result<ReleaseState, VaultError> =
            Ok(Pending { deadline_ms: 1, remaining_ms: 1 });
        let fired = |is_new| Ok(Fired { is_new });
        for (states, discovery_error, expected) in [
            (vec![], None, 0),
            (vec![SAVED, fired(false)], None, 0),
            (vec![SAVED, fired(true)], None, 5),
            (vec![fired(false)], None, 5),
            (vec![fired(true), Err(VaultError::Fired), Err(VaultError::Contention)], None, 4),
            (vec![SAVED], Some(VaultError::UnconfirmedCatalog), 4),
        ] {
            let build_info =
                |state| ReleaseInfo { name: String::new(), terms: None, lock: None, state };
            let error =
                find_failure(states.into_iter().map(build_info).collect(), discovery_error, true);
            assert_eq!(error.map_or(0, |error| classify_error(&error).exit_code), expected);
        }
    }
}
