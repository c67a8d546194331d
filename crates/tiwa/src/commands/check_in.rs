//! `tiwa check-in`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use tiwa_client::{
    Vault,
    vault::{CheckInOptions, CheckInProgress, ReleaseReport, ReleaseState},
};

use super::{
    check_in_key::check_in_with_key,
    deadline::{format_duration, format_time, parse_duration, parse_time},
    failure::UsageError,
    init::read_network,
    input::{ask_confirmation, read_recovery_phrase},
    output::{Report, print_progress},
    release::{describe_release, report_releases},
    session::{Session, get_state_directory},
};

pub const FAILURE: &str = "the check-in is NOT saved";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("stateless"))]
pub struct CheckInArguments {
    /// Write nothing to disk; without a state, read the recovery phrase from standard input
    #[arg(long, group = "stateless")]
    ephemeral: bool,
    /// Check in for the owner of a check-in key, which is read from standard input; writes nothing to disk
    #[arg(long, group = "stateless", conflicts_with_all = ["spread", "until"])]
    key: bool,
    /// Postpone every release to this time, such as "2031-03-14 18:00", once; its interval then applies again
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// The network file, for use with the recovery phrase or a check-in key [default: network.toml]
    #[arg(long, value_name = "FILE", requires = "stateless")]
    network: Option<PathBuf>,
    /// Keep running for up to this long, such as 1h, so that peers need more check-ins to relate your records
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "network")]
    spread: Option<Duration>,
    /// In an outage, keep trying for this long [default: 10min]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retry_for: Option<Duration>,
}

pub async fn check_in(arguments: CheckInArguments, session: &mut Session) -> Result<Report> {
    let (is_json, defaults) = (session.is_json, CheckInOptions::default());
    let options = CheckInOptions {
        spread: arguments.spread.unwrap_or(defaults.spread),
        retry_timeout: arguments.retry_for.unwrap_or(defaults.retry_timeout),
        until_ms: arguments.until,
    };
    let on_progress = |progress| print_check_in_progress(progress, options, is_json);
    if arguments.key {
        return check_in_with_key(arguments.network, options, on_progress, session).await;
    }
    let is_confirmed = session.is_confirmed;
    let vault = if arguments.ephemeral {
        open_ephemeral_vault(arguments.network, session)
    } else {
        session.open_vault()
    };
    let vault = vault.context(FAILURE)?;
    if arguments.spread.is_some() {
        print_progress(
            "Keep this command running and the device awake; the check-in is NOT saved until it says so.",
        );
    }
    if let Some(until_ms) = options.until_ms.filter(|_| !is_confirmed) {
        ask_confirmation(&format!(
            "No release will fire before {}, even if you are arrested meanwhile, except at a final \
             deadline.\nNo check-in brings that time forward. Postpone them?",
            format_time(until_ms)
        ))?;
    }
    let report =
        vault.check_in_without_acknowledging(options, on_progress).await.context(FAILURE)?;
    let text = describe_unsaved_releases(&report);
    let mut outcome = report_releases(report, vault.clone(), true, session);
    outcome.report.text = text;
    outcome.into_result(session)
}

/// The saved releases are printed as they are saved.
pub fn describe_unsaved_releases(report: &ReleaseReport) -> String {
    let unsaved = report.releases.iter().filter(|release| {
        !matches!(release.state, Ok(ReleaseState::Pending { .. } | ReleaseState::Postponed))
    });
    unsaved.map(|release| describe_release(release, true).0).collect()
}

fn print_check_in_progress(progress: CheckInProgress, options: CheckInOptions, is_json: bool) {
    match progress {
        CheckInProgress::Saved(release) => {
            let (text, _) = describe_release(&release, true);
            // A failure to print must not stop the other releases' check-ins.
            if is_json
                || (Report { text: text.clone(), ..Report::default() }).print_as(false).is_err()
            {
                print_progress(text.trim_end());
            }
        }
        CheckInProgress::Scanning => print_progress(
            "Reading every record, because the release index is incomplete or unreadable.",
        ),
        CheckInProgress::StillTrying { last_error } => print_progress(&format!(
            "Still trying, for up to {} after a failure. Only a release that is shown as saved is postponed. \
             Check the network connection and any proxy, or check in from another network or device.{}",
            format_duration(options.retry_timeout.as_millis() as u64),
            last_error.map_or(String::new(), |error| format!(" Last error: {error}")),
        )),
    }
}

/// Uses the recovery phrase if there is a `network_path` or no state, and otherwise that state's seed.
fn open_ephemeral_vault(network_path: Option<PathBuf>, session: &mut Session) -> Result<&Vault> {
    let has_state = get_state_directory().is_ok_and(|directory| Vault::exists(&directory));
    let vault = if has_state && network_path.is_none() {
        session.open_vault()?.clone().into_ephemeral()
    } else if has_state && session.proxy.is_none() {
        let message = "with --network, a proxy that this device has stored would be ignored; \
                       omit --network, or pass --proxy ADDRESS or --proxy none";
        return Err(UsageError(message.to_owned()).into());
    } else {
        let genesis = read_network(&network_path.unwrap_or("network.toml".into()))?;
        Vault::create_ephemeral(&genesis, read_recovery_phrase()?)?
    };
    Ok(session.set_vault(vault))
}
