//! The `tiwa-lab` command line.

use std::{
    fs::File,
    io::BufReader,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use clap::{Parser, Subcommand};
use tiwa_lab::{
    adversary::{
        AdversaryOptions, ScoreOptions, open_circuit_log, run_adversary_command, run_score_command,
    },
    checker::check_history,
    escrow_loss::print_stall_losses,
    history::read_history,
    run::{
        HostsCommand, RunOptions, VaultOptions, run_command, run_vault_command, start_probes,
        start_traffic_log,
    },
    simulator::{ChurnScenario, simulate_seeds},
    table::{TableOptions, run_table_command},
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
    /// Times a reporter's tasks through the library that the command line uses, and checks their results.
    Vault(VaultOptions),
    /// Runs peers and a workload on several machines, over their real network.
    #[command(subcommand)]
    Hosts(HostsCommand),
    /// Shows where the time went in the reports of earlier runs.
    Table(TableOptions),
    /// Measures what observers and curious peers learn from a run. Fails if a control does.
    Adversary(AdversaryOptions),
    /// Measures the same from the traces of earlier runs.
    Score(ScoreOptions),
    /// The peer processes that `run` starts.
    #[command(subcommand, hide = true)]
    Peer(PeerCommand),
    /// Checks a recorded history for lost records (P1), wrong reads (P2) and wrong releases (P4).
    Check {
        /// The history file.
        #[arg(value_name = "HISTORY.jsonl")]
        history_path: PathBuf,
    },
    /// Runs the protocol under seeded faults in virtual time on all cores, and checks each history.
    Simulate {
        /// The seeds to run, both ends included.
        #[arg(long, value_name = "FIRST..LAST", value_parser = parse_seed_range)]
        seeds: RangeInclusive<u64>,
        /// Runs this scenario with handoffs, instead of one fixed committee.
        #[arg(long)]
        churn: Option<ChurnScenario>,
        /// Prints the scenario and the operations of every seed.
        #[arg(long)]
        verbose: bool,
    },
    /// Estimates the records that stalls of the directory lose at the target, with and without escrow.
    StallLoss {
        /// Batches of 10,000 simulated shards for each figure.
        #[arg(long, value_name = "COUNT", default_value = "2000")]
        batches: std::num::NonZero<usize>,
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
        Command::Vault(options) => run_vault_command(&options),
        Command::Hosts(command) => command.execute_command(),
        Command::Table(options) => run_table_command(&options),
        Command::Adversary(options) => run_adversary_command(&options),
        Command::Score(options) => run_score_command(&options),
        Command::Peer(PeerCommand::Run { config }) => run_child_peer(&config),
        Command::Check { history_path } => check_history_file(&history_path),
        Command::Simulate { seeds, churn, verbose } => simulate_seeds(seeds, churn, verbose),
        Command::StallLoss { batches } => {
            print_stall_losses(batches.get());
            Ok(())
        }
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
    start_traffic_log(config_path);
    let observer = start_probes(config_path, open_circuit_log(config_path));
    Ok(tiwa_peer::run_observed_peer(config_path, observer)?)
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

fn parse_seed_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    text.split_once("..")
        .and_then(|(first, last)| Some(first.trim().parse().ok()?..=last.trim().parse().ok()?))
        .filter(|seeds| !seeds.is_empty())
        .ok_or("expected two unsigned integers with FIRST at most LAST, such as 1..100 or 7..7")
}
