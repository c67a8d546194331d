//! `tiwa reminders`: a systemd user service that has no key and uses no network.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::json;
use tiwa_client::{Vault, vault::Reminder};
use tiwa_crypto::hash::hash_value;

use super::{
    cluster::listen_for_termination,
    deadline::{format_duration, format_time},
    input::{ask_confirmation, get_path_variable},
    output::{Report, print_progress},
    session::{Session, get_state_directory},
};

const EXPOSURE: &str = "Without your passphrase, whoever has this device then sees how many releases \
                        you have and when they are due, but no name or recipient.";
/// A timer does not count a suspension of the device, so the service polls the wall clock.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// A reminder is repeated when half of its remaining time has passed, but not sooner than this.
const MIN_REPEAT_DELAY_MS: u64 = 600_000;

#[derive(clap::Subcommand)]
pub enum ReminderCommand {
    /// Store the deadlines unencrypted, and start the service now and at each login
    On {
        /// Install no systemd unit; you then start `tiwa reminders run` yourself
        #[arg(long)]
        no_service: bool,
    },
    /// Stop the service, and erase the stored deadlines
    Off,
    /// Show the stored deadlines, without the passphrase
    Status,
    /// Notify with notify-send until reminders are turned off, as the service does
    Run,
}

/// Decides when to remind. It has the remaining time at the latest reminder, by deadline.
#[derive(Default)]
struct ReminderSchedule(BTreeMap<u64, u64>);

impl ReminderSchedule {
    /// Returns the message for the most urgent of `reminders` that is due at `time_ms`.
    fn take_message(&mut self, reminders: &[Reminder], time_ms: u64) -> Option<String> {
        self.0.retain(|&deadline_ms, _| reminders.iter().any(|it| it.deadline_ms == deadline_ms));
        let get_remaining_ms = |reminder: &Reminder| reminder.deadline_ms.saturating_sub(time_ms);
        let warned = reminders.iter().filter(|reminder| reminder.warning_ms <= time_ms);
        let due = warned.filter(|reminder| {
            self.0.get(&reminder.deadline_ms).is_none_or(|&last_ms| {
                let delay_ms = MIN_REPEAT_DELAY_MS.max(last_ms / 2);
                last_ms > 0 && get_remaining_ms(reminder) <= last_ms.saturating_sub(delay_ms)
            })
        });
        // A check-in can still help only before a deadline.
        let next = *due.min_by_key(|it| (get_remaining_ms(it) == 0, it.deadline_ms))?;
        let covered = reminders.iter().filter(|it| {
            it.warning_ms <= time_ms + MIN_REPEAT_DELAY_MS
                && it.is_final == next.is_final
                && it.deadline_ms >= next.deadline_ms
        });
        self.0.extend(covered.map(|it| (it.deadline_ms, get_remaining_ms(it))));
        let remaining = format_duration(get_remaining_ms(&next));
        Some(match (get_remaining_ms(&next), next.is_final) {
            (0, _) => {
                "A deadline has passed, unless you checked in elsewhere. Check in.".to_owned()
            }
            (_, true) => format!("A final deadline is in {remaining}. No check-in postpones it."),
            (_, false) => {
                format!("Check in within {remaining}, unless you have done so elsewhere.")
            }
        })
    }
}

pub async fn run_command(command: ReminderCommand, session: &mut Session) -> Result<Report> {
    let directory = get_state_directory()?;
    match command {
        ReminderCommand::On { no_service } => {
            let is_confirmed = session.is_confirmed;
            let vault = session.open_vault()?;
            print_progress(EXPOSURE);
            if !is_confirmed {
                ask_confirmation("Turn on reminders?")?;
            }
            if no_service { vault.enable_reminders()? } else { enable_reminders(vault)? }
        }
        ReminderCommand::Off => disable_reminders(&directory)?,
        ReminderCommand::Status => {}
        ReminderCommand::Run => {
            let termination = listen_for_termination()?;
            return tokio::select! {
                () = termination => Ok(Report::default()),
                () = send_reminders(&directory) => Ok(Report::default()),
            };
        }
    }
    let reminders = Vault::load_reminders(&directory)?;
    let mut text = format!("Reminders are {}.\n", if reminders.is_some() { "on" } else { "off" });
    let mut rows = Vec::new();
    for Reminder { deadline_ms, warning_ms, is_final } in reminders.iter().flatten().copied() {
        text += &format!(
            "Deadline {}; reminder from {}\n",
            format_time(deadline_ms),
            format_time(warning_ms)
        );
        rows.push(json!({ "deadline_unix_ms": deadline_ms, "warning_unix_ms": warning_ms, "final": is_final }));
    }
    Ok(Report { text, json: json!({ "enabled": reminders.is_some(), "deadlines": rows }) })
}

/// Leaves nothing behind if the service does not start.
pub fn enable_reminders(vault: &Vault) -> Result<()> {
    let directory = &std::path::absolute(vault.get_directory())?;
    let (unit_name, unit_path) = find_unit(directory)?;
    let unit = format_unit(&std::env::current_exe()?, directory)?;
    let install_unit = || {
        tiwa_fs::create_private_directory(
            unit_path.parent().context("the unit has no directory")?,
        )?;
        tiwa_fs::write_private_file(&unit_path, unit.as_bytes())?;
        vault.enable_reminders()?;
        run_systemctl(&["daemon-reload"])?;
        run_systemctl(&["enable", "--now", &unit_name])
    };
    install_unit().inspect_err(|_| drop(disable_reminders(directory))).context(
        "reminders are NOT on; without systemd, run `tiwa reminders on --no-service`, and start \
         `tiwa reminders run` at login",
    )
}

pub fn disable_reminders(directory: &Path) -> Result<()> {
    Vault::disable_reminders(directory)?;
    remove_service(directory)
}

/// A service that keeps running ends by itself once the stored deadlines are gone.
pub fn remove_service(directory: &Path) -> Result<()> {
    let Ok((unit_name, unit_path)) = find_unit(directory) else { return Ok(()) };
    // This is what `systemctl enable` creates. A wipe must not wait for systemd.
    let link_path = unit_path.with_file_name("default.target.wants").join(unit_name);
    for path in [link_path, unit_path] {
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error)
                .with_context(|| format!("cannot remove the reminder service {path:?}"));
        }
    }
    Ok(())
}

/// Returns the name and the path of the unit for the state in `directory`.
fn find_unit(directory: &Path) -> Result<(String, PathBuf)> {
    let directory = PathBuf::from_iter(std::path::absolute(directory)?.components());
    let digest = hash_value("tiwa/2/reminder-unit", directory.as_os_str().as_encoded_bytes());
    let name = format!("tiwa-reminders-{:08x}.service", digest.to_u64() as u32);
    let configuration = get_path_variable("XDG_CONFIG_HOME")
        .or_else(|| Some(std::env::home_dir()?.join(".config")))
        .context("the home directory is unknown; set XDG_CONFIG_HOME")?;
    Ok((name.clone(), configuration.join("systemd/user").join(name)))
}

fn format_unit(executable: &Path, directory: &Path) -> Result<String> {
    let escape_path = |path: &Path| {
        let text = path.to_str().filter(|text| !text.contains(char::is_control));
        let text = text.with_context(|| format!("a systemd unit cannot hold the path {path:?}"))?;
        anyhow::Ok(text.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%"))
    };
    Ok(format!(
        "[Unit]\nDescription=Tiwa reminders\n\n\
         [Service]\nEnvironment=\"TIWA_HOME={}\"\nExecStart=\"{}\" reminders run\n\
         Restart=on-failure\nRestartSec=60\nStandardOutput=null\nStandardError=null\n\n\
         [Install]\nWantedBy=default.target\n",
        escape_path(directory)?,
        escape_path(executable)?,
    ))
}

fn run_systemctl(arguments: &[&str]) -> Result<()> {
    let output =
        Command::new("systemctl").arg("--user").args(arguments).stdin(Stdio::null()).output();
    let output = output.context("cannot run systemctl")?;
    ensure!(
        output.status.success(),
        "systemctl: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Repeats a notification that fails, as it does before the desktop has started.
async fn send_reminders(directory: &Path) {
    let (mut schedule, mut has_failed) = (ReminderSchedule::default(), false);
    loop {
        let reminders = match Vault::load_reminders(directory) {
            Ok(None) => return print_progress("Reminders are off."),
            Ok(Some(reminders)) => reminders,
            // Unknown deadlines count as passed.
            Err(_) => vec![Reminder { deadline_ms: 0, warning_ms: 0, is_final: false }],
        };
        let time_ms = Timestamp::now().as_millisecond().try_into().unwrap_or(0);
        if let Some(message) = schedule.take_message(&reminders, time_ms) {
            let mut command = Command::new("notify-send");
            let result = command.args(["--urgency=critical", "Tiwa", &message]).status();
            let is_sent = result.is_ok_and(|status| status.success());
            if !has_failed {
                print_progress(&message);
            }
            has_failed = !is_sent;
            if has_failed {
                schedule = ReminderSchedule::default();
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn reminders_repeat_as_a_deadline_nears_and_once_after_it() {
        let build_reminder = |deadline_ms| Reminder {
            deadline_ms,
            warning_ms: deadline_ms - 4 * HOUR_MS,
            is_final: false,
        };
        let reminders = [10 * HOUR_MS, 10 * HOUR_MS + 1000].map(build_reminder);
        let mut schedule = ReminderSchedule::default();
        let minutes =
            (0..900).filter(|it| schedule.take_message(&reminders, it * 60_000).is_some());
        let remaining = Vec::from_iter(minutes.map(|minute| 600 - minute as i64));
        assert_eq!(remaining, [240, 120, 60, 30, 15, 5, 0, -1]);
        let postponed = [build_reminder(20 * HOUR_MS)];
        assert_eq!(schedule.take_message(&postponed, 15 * HOUR_MS), None);
        assert!(schedule.take_message(&postponed, 17 * HOUR_MS).unwrap().contains("within 3"));
    }

    #[test]
    fn unit_quotes_its_paths() {
        let unit = format_unit(Path::new("/opt/my tools/tiwa"), Path::new("/a\"b\\%h")).unwrap();
        assert!(unit.contains("ExecStart=\"/opt/my tools/tiwa\" reminders run\n"));
        assert!(unit.contains(r#"Environment="TIWA_HOME=/a\"b\\%%h""#));
        assert!(format_unit(Path::new("/tiwa"), Path::new("/a\nExecStartPre=b")).is_err());
    }
}
