//! The `tiwa-lab` command line.

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use clap::{Parser, Subcommand};
use tiwa_lab::{
    checker::check_history,
    history::read_history,
    run::{RunOptions, run_command},
};

/// Tests Tiwa's promises. Every command exits non-zero on a broken promise.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Drives real peers with a workload on an emulated network, and checks every answer.
    Run(RunOptions),
    /// The peer processes that `run` starts.
    #[command(subcommand, hide = true)]
    Peer(PeerCommand),
    /// Checks a recorded history for lost records (P1) and wrong reads (P2).
    Check {
        /// The history file.
        #[arg(value_name = "HISTORY.jsonl")]
        history_path: PathBuf,
    },
}

#[derive(Subcommand)]
enum PeerCommand {
    Run {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
        Command::Run(options) => run_command(&options),
        Command::Peer(PeerCommand::Run { config }) => run_child_peer(&config),
        Command::Check { history_path } => check_history_file(&history_path),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_child_peer(config_path: &Path) -> anyhow::Result<()> {
    // Ends the peer even if the lab is killed before it can stop its cluster.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?;
    Ok(tiwa_peer::run_peer(config_path)?)
}

fn check_history_file(path: &Path) -> anyhow::Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let entries =
        read_history(BufReader::new(file)).with_context(|| format!("cannot check {path:?}"))?;
    let report = check_history(&entries);
    for violation in &report.violations {
        println!("{violation}");
    }
    println!(
        "operations: {}, violations: {}, lost records: {}",
        entries.len(),
        report.violations.len(),
        report.lost_record_count
    );
    ensure!(report.violations.is_empty(), "the history breaks a promise");
    Ok(())
}
