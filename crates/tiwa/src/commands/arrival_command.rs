//! `tiwa inbox --exec`. A sender's text reaches the command only as JSON on its standard input.

use std::{
    collections::BTreeSet,
    io::{Write, stderr},
    process::{Command, Stdio},
    sync::{Mutex, PoisonError, mpsc},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use tokio::sync::oneshot;

use super::output::{escape_controls, print_progress};

/// Each has a field of the release that Tiwa computes, and the sender cannot choose.
const VARIABLES: [(&str, &str); 4] = [
    ("TIWA_RELEASE_ID", "id"),
    ("TIWA_RELEASE_STATE", "state"),
    ("TIWA_RELEASE_DIRECTORY", "directory"),
    ("TIWA_RELEASE_SENDER", "sender"),
];

enum Job {
    Run(Value),
    Notify(oneshot::Sender<()>),
}

/// Runs the commands one at a time, on a thread, so that a slow one delays no collection.
pub struct ArrivalCommand {
    jobs: Option<mpsc::Sender<Job>>,
    /// A deferred release is reported again at each retry.
    deferred_ids: Mutex<BTreeSet<String>>,
}

impl ArrivalCommand {
    /// Without a `command`, it does nothing.
    pub fn start(command: Option<String>) -> Self {
        let jobs = command.map(|command| {
            let (sender, jobs) = mpsc::channel();
            std::thread::spawn(move || jobs.into_iter().for_each(|job| run_job(&command, job)));
            sender
        });
        Self { jobs, deferred_ids: Mutex::default() }
    }

    /// Queues a row of the inbox's report, if that is an arrival.
    pub fn add_release(&self, release: &Value) {
        let mut deferred_ids = self.deferred_ids.lock().unwrap_or_else(PoisonError::into_inner);
        let is_arrival = release["state"] == "collected"
            || (release["state"] == "deferred" && deferred_ids.insert(release["id"].to_string()));
        if let Some(jobs) = self.jobs.as_ref().filter(|_| is_arrival) {
            let _ = jobs.send(Job::Run(release.clone()));
        }
    }

    pub async fn wait_until_idle(&self) {
        let (sender, receiver) = oneshot::channel();
        drop(self.jobs.as_ref().map(move |jobs| jobs.send(Job::Notify(sender))));
        let _ = receiver.await;
    }
}

fn run_job(command: &str, job: Job) {
    match job {
        Job::Notify(sender) => drop(sender),
        Job::Run(release) => {
            if let Err(error) = run_command(command, &release) {
                let id = &release["id"];
                print_progress(&format!("warning: --exec failed for release {id}: {error:#}"));
            }
        }
    }
}

fn run_command(command: &str, release: &Value) -> Result<()> {
    let variables = VARIABLES.map(|(name, field)| (name, release[field].as_str().unwrap_or("")));
    let mut child = (Command::new("/bin/sh").arg("-c").arg(command).envs(variables))
        .stdin(Stdio::piped())
        // Standard output has only Tiwa's report.
        .stdout(stderr())
        .spawn()?;
    let input = escape_controls(&release.to_string(), &[]) + "\n";
    // The command need not read it.
    let _ = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
    let status = child.wait()?;
    ensure!(status.success(), "{status}");
    Ok(())
}
