//! The options, runtimes, signals and output files of `tiwa-lab run`.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    num::NonZero,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_all;

use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};

use super::{
    run_workload,
    usage::{CLIENT_THREAD_NAME, EMULATOR_THREAD_NAME},
};
use crate::history::write_history;

const CORES_PER_EMULATOR_THREAD: usize = 4;

/// The arguments of `tiwa-lab run`.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The workload file, sized for 64 peers.
    #[arg(value_name = "WORKLOAD.json")]
    pub workload: PathBuf,
    /// The number of peers to start.
    #[arg(long, value_name = "N", required_unless_present = "network")]
    pub peers: Option<usize>,
    /// Multiplies rates and counts [default: N / 64].
    #[arg(long, value_name = "X")]
    pub scale: Option<f64>,
    /// Replaces the workload's seed.
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Replaces the workload's duration_s.
    #[arg(long, value_name = "SECONDS")]
    pub duration_s: Option<f64>,
    /// Replaces the workload's users, before scaling.
    #[arg(long, value_name = "COUNT")]
    pub users: Option<usize>,
    /// Time from fixing a storm's deadlines until the timed part starts [default: an estimate].
    #[arg(long, value_name = "SECONDS")]
    pub storm_setup_s: Option<u16>,
    /// The number of shards [default: 16 a peer].
    #[arg(long, value_name = "N")]
    pub shards: Option<u32>,
    /// Keeps the peers' logs and disks in this new or empty directory.
    #[arg(long, value_name = "DIR")]
    pub keep_dir: Option<PathBuf>,
    /// Where to write the report.
    #[arg(long, value_name = "REPORT.json")]
    pub report: PathBuf,
    /// Where to write every operation, for `tiwa-lab check`.
    #[arg(long, value_name = "HISTORY.jsonl")]
    pub history: Option<PathBuf>,
    /// Cells in each frame at the initial and lowest link rate [default: fits the initial load].
    #[arg(long, value_name = "COUNT")]
    pub cells_per_frame: Option<u16>,
    /// Time between frames at that rate [default: fits the initial load].
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u16>,
    /// Drives the running cluster of this network.toml, without emulation or faults.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cells_per_frame", "tick_ms", "shards", "keep_dir"])]
    pub network: Option<PathBuf>,
    /// Prints the report instead of the summary.
    #[arg(long)]
    pub json: bool,
}

/// Runs a workload and writes its report. Returns an error if a promise was broken.
///
/// The current executable must implement `peer run --config FILE`.
pub fn run_command(options: &RunOptions) -> Result<()> {
    let mut input_paths = vec![&options.workload];
    input_paths.extend(&options.network);
    for path in options.history.iter().chain([&options.report]) {
        check_output_path(path, &input_paths).with_context(|| format!("cannot write {path:?}"))?;
        input_paths.push(path);
    }
    // Separate threads keep the clients' cryptography from delaying frames in the emulator.
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let emulator_runtime =
        build_runtime(EMULATOR_THREAD_NAME, core_count.div_ceil(CORES_PER_EMULATOR_THREAD))?;
    let (report, history) = build_runtime(CLIENT_THREAD_NAME, core_count)?.block_on(async {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
        let mut signals = kinds.into_iter().map(signal).collect::<io::Result<Vec<_>>>()?;
        tokio::select! {
            result = run_workload(options, emulator_runtime.handle()) => result,
            _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => {
                bail!("interrupted; no report was written")
            }
        }
    })?;
    for (peer_index, log_line) in &report.exited_peers {
        eprintln!("warning: peer {peer_index} exited: {log_line:?}");
    }
    // Every output is attempted, so that one failure does not discard the whole result.
    let json = serde_json::to_string_pretty(&report)?;
    let report_result = fs::write(&options.report, format!("{json}\n"))
        .with_context(|| format!("cannot write {:?}", options.report));
    let history_result = options.history.iter().try_for_each(|path| {
        File::create(path)
            .and_then(|file| write_history(file, &history))
            .with_context(|| format!("cannot write {path:?}"))
    });
    writeln!(io::stdout(), "{}", if options.json { json } else { report.to_string() })?;
    report_result.and(history_result)?;
    ensure!(report.violations.is_empty(), "the run broke a promise; see {:?}", options.report);
    Ok(())
}

fn build_runtime(thread_name: &str, thread_count: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(thread_name).worker_threads(thread_count).enable_all();
    builder.build().context("cannot start the async runtime")
}

/// Checks that `path` is writable and is none of `other_paths`, without changing it.
fn check_output_path(path: &Path, other_paths: &[&PathBuf]) -> Result<()> {
    let resolve_path = |path: &Path| fs::canonicalize(path).or_else(|_| std::path::absolute(path));
    let resolved_path = resolve_path(path)?;
    for other_path in other_paths {
        ensure!(resolve_path(other_path)? != resolved_path, "another argument names the same file");
    }
    match resolved_path.parent() {
        Some(directory) if !path.exists() => tempfile::tempfile_in(directory),
        _ => OpenOptions::new().append(true).open(path),
    }?;
    Ok(())
}
