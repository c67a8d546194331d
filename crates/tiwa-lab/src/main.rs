//! The `tiwa-lab` command line.

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use clap::{Parser, Subcommand};
use tiwa_lab::{checker::check_history, history::read_history};

/// Tests Tiwa's promises. Every command exits non-zero on a broken promise.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Checks a recorded history for lost records (P1) and wrong reads (P2).
    Check {
        /// The history file.
        #[arg(value_name = "HISTORY.jsonl")]
        history_path: PathBuf,
    },
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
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
