//! The options and outputs of `tiwa-lab adversary` and `tiwa-lab score`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::{report::Evaluation, simulation::simulate_trace, trace::Trace};
use crate::run::{RunOptions, check_output_paths, execute_run, write_report};

/// The arguments of `tiwa-lab adversary`.
#[derive(Debug, clap::Args)]
pub struct AdversaryOptions {
    #[command(flatten)]
    run: RunOptions,
    /// Simulates the network instead of starting peers.
    #[arg(long, conflicts_with_all = ["history", "keep_dir", "shards", "cells_per_frame", "tick_ms"])]
    simulate: bool,
    /// The number of simulated records that are each read 100 times.
    #[arg(long, value_name = "COUNT", default_value_t = 400, requires = "simulate")]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=10_000))]
    records: u16,
    /// Makes each simulated link's round trip proportional to the distance of two random points.
    #[arg(long, requires = "simulate")]
    unequal_delays: bool,
    /// Runs only the analyses with this text in their names.
    #[arg(long, value_name = "TEXT", default_value = "")]
    only: String,
}

/// The arguments of `tiwa-lab score`.
#[derive(Debug, clap::Args)]
pub struct ScoreOptions {
    /// Traces of runs with equal numbers of peers and users. Their trials are merged.
    #[arg(value_name = "TRACE", required = true)]
    traces: Vec<PathBuf>,
    /// Where to write the report.
    #[arg(long, value_name = "REPORT.json")]
    report: PathBuf,
    /// Runs only the analyses with this text in their names.
    #[arg(long, value_name = "TEXT", default_value = "")]
    only: String,
    /// Prints the report instead of the summary.
    #[arg(long)]
    json: bool,
}

/// Records or simulates a run, and scores it. Fails on a broken promise or a failed control.
pub fn run_adversary_command(options: &AdversaryOptions) -> Result<()> {
    let run = &options.run;
    ensure!(run.network.is_none(), "only the lab's own clusters can be traced; omit --network");
    run.check_output_paths()?;
    let trace = if options.simulate {
        let peer_count = run.get_peer_count()?;
        let (workload, _) = run.load_workload(peer_count)?;
        let trace =
            simulate_trace(workload, peer_count, options.records.into(), options.unequal_delays)?;
        run.save_trace(Some(&trace))?;
        trace
    } else {
        let output = execute_run(run, true)?;
        output.save_files(run)?;
        if let Some(violation) = output.report.violations.first() {
            anyhow::bail!("the run broke a promise: {violation}");
        }
        output.trace.expect("the run was traced")
    };
    eprintln!("analysing {} operations", trace.operations.len());
    let mut evaluation = Evaluation::default();
    evaluation.add_trace(&trace, &options.only)?;
    finish_evaluation(evaluation, &run.report, run.json)
}

/// Scores saved traces. Fails on a failed control.
pub fn run_score_command(options: &ScoreOptions) -> Result<()> {
    check_output_paths(options.traces.iter().collect(), [&options.report])?;
    let mut evaluation = Evaluation::default();
    for path in &options.traces {
        Trace::load(path)
            .and_then(|trace| evaluation.add_trace(&trace, &options.only))
            .with_context(|| format!("cannot score {path:?}"))?;
    }
    finish_evaluation(evaluation, &options.report, options.json)
}

fn finish_evaluation(evaluation: Evaluation, report_path: &Path, prints_json: bool) -> Result<()> {
    let report = evaluation.into_report();
    write_report(&report, report_path, prints_json)?;
    ensure!(
        report.failed_controls.is_empty(),
        "these analyses failed their controls, so their scores prove nothing: {}; a longer run \
         gives them more to learn from, unless the peers lack CPU time, which blurs their timing",
        report.failed_controls.join(", ")
    );
    Ok(())
}
