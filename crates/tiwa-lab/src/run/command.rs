//! The options, runtimes, signals and output files of `tiwa-lab run`.

use std::{
    fmt::Display,
    fs::{self, File, OpenOptions},
    io::{self, Write},
    num::NonZero,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_all;
use serde::Serialize;
use tiwa::cluster::PEER_COUNT_RANGE;
use tiwa_client::Invitation;
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};

use super::{run_workload, usage::CLIENT_THREAD_NAME};
use crate::{
    adversary::Trace,
    emulator::EMULATOR_THREAD_NAME,
    history::{HistoryEntry, write_history},
    report::Report,
    workload::Workload,
};

const CORES_PER_EMULATOR_THREAD: usize = 4;
/// The cluster size that workload files are written for.
pub(super) const WORKLOAD_PEER_COUNT: f64 = 64.0;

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
    /// Where to write what observers and peers saw, for `tiwa-lab score`.
    #[arg(long, value_name = "TRACE", conflicts_with = "network")]
    pub trace: Option<PathBuf>,
    /// Cells in each frame at the initial and lowest link rate [default: fits the initial load].
    #[arg(long, value_name = "COUNT")]
    pub cells_per_frame: Option<u16>,
    /// Time between frames at that rate [default: fits the initial load].
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<u16>,
    /// The highest link rate, in cells a second, which limits the capacity [default: the highest step].
    #[arg(long, value_name = "COUNT", conflicts_with = "network")]
    pub max_cells_per_s: Option<u32>,
    /// Drives the running cluster of this network.toml, without emulation or faults.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cells_per_frame", "tick_ms", "shards", "keep_dir"])]
    pub network: Option<PathBuf>,
    /// An invitation for every record of the run, if the cluster of --network requires tokens.
    #[arg(long, value_name = "CODE", requires = "network", value_parser = Invitation::from_code)]
    pub invite: Option<Invitation>,
    /// Names no issuer, so new records need no storage token. For measuring what tokens cost.
    #[arg(long, conflicts_with = "network")]
    pub no_tokens: bool,
    /// Repairs nothing while the directory is stalled. For measuring what is lost without that.
    #[arg(long, conflicts_with = "network")]
    pub no_escrow: bool,
    /// Prints the report instead of the summary.
    #[arg(long)]
    pub json: bool,
}

/// The results of a run.
pub struct RunOutput {
    pub report: Report,
    pub history: Vec<HistoryEntry>,
    pub trace: Option<Trace>,
}

impl RunOptions {
    pub(crate) fn get_peer_count(&self) -> Result<usize> {
        let (min, max) = PEER_COUNT_RANGE.into_inner();
        let peer_count = self.peers.filter(|count| PEER_COUNT_RANGE.contains(count));
        peer_count.with_context(|| format!("--peers must be from {min} to {max}"))
    }

    /// Returns the workload with its overrides and scaled for `peer_count` peers, and that scale.
    pub(crate) fn load_workload(&self, peer_count: usize) -> Result<(Workload, f64)> {
        let mut workload = Workload::load(&self.workload)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        workload.users = self.users.unwrap_or(workload.users);
        let scale = self.scale.unwrap_or(peer_count as f64 / WORKLOAD_PEER_COUNT);
        let workload = workload.apply_scale(scale)?;
        workload.check_process_limits().map(|()| (workload, scale))
    }

    pub(crate) fn check_output_paths(&self) -> Result<()> {
        let input_paths = self.network.iter().chain([&self.workload]).collect();
        check_output_paths(
            input_paths,
            self.history.iter().chain(&self.trace).chain([&self.report]),
        )
    }

    pub(crate) fn save_trace(&self, trace: Option<&Trace>) -> Result<()> {
        let Some((trace, path)) = trace.zip(self.trace.as_ref()) else { return Ok(()) };
        trace.save(path).with_context(|| format!("cannot write {path:?}"))
    }
}

impl RunOutput {
    /// Writes the history and the trace, if `options` names files for them.
    pub fn save_files(&self, options: &RunOptions) -> Result<()> {
        let history_result = options.history.iter().try_for_each(|path| {
            File::create(path)
                .and_then(|file| write_history(file, &self.history))
                .with_context(|| format!("cannot write {path:?}"))
        });
        history_result.and(options.save_trace(self.trace.as_ref()))
    }
}

/// Runs a workload and writes its report. Returns an error if a promise was broken.
///
/// The current executable must implement `peer run --config FILE`.
pub fn run_command(options: &RunOptions) -> Result<()> {
    options.check_output_paths()?;
    let output = execute_run(options, options.trace.is_some())?;
    // Every output is attempted, so that one failure does not discard the whole result.
    output.save_files(options).and(write_report(&output.report, &options.report, options.json))?;
    ensure!(
        output.report.violations.is_empty(),
        "the run broke a promise; see {:?}",
        options.report
    );
    Ok(())
}

/// Writes `report` to `path` as JSON, and prints that or its summary.
pub fn write_report(
    report: &(impl Serialize + Display),
    path: &Path,
    prints_json: bool,
) -> Result<()> {
    let json = serde_json::to_string_pretty(report)?;
    let result = fs::write(path, format!("{json}\n"));
    writeln!(io::stdout(), "{}", if prints_json { json } else { report.to_string() })?;
    result.with_context(|| format!("cannot write {path:?}"))
}

/// Runs a workload on runtimes of its own, until it ends or a signal arrives.
pub fn execute_run(options: &RunOptions, is_traced: bool) -> Result<RunOutput> {
    // Separate threads keep the clients' cryptography from delaying frames in the emulator.
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let emulator_runtime =
        build_runtime(EMULATOR_THREAD_NAME, core_count.div_ceil(CORES_PER_EMULATOR_THREAD))?;
    let output = build_runtime(CLIENT_THREAD_NAME, core_count)?.block_on(async {
        let stop_signal = listen_for_stop_signal()?;
        tokio::select! {
            result = run_workload(options, emulator_runtime.handle(), is_traced) => result,
            () = stop_signal => bail!("interrupted; no report was written"),
        }
    })?;
    for (peer_index, log_line) in &output.report.exited_peers {
        eprintln!("warning: peer {peer_index} exited: {log_line:?}");
    }
    Ok(output)
}

/// Returns a future that completes at the first SIGINT or SIGTERM after this call.
pub(super) fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
    let mut signals = kinds.into_iter().map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move {
        select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    })
}

pub(super) fn build_runtime(thread_name: &str, thread_count: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(thread_name).worker_threads(thread_count).enable_all();
    builder.build().context("cannot start the async runtime")
}

/// Checks that `output_paths` are writable, distinct and none of `input_paths`.
pub fn check_output_paths<'a>(
    mut input_paths: Vec<&'a PathBuf>,
    output_paths: impl IntoIterator<Item = &'a PathBuf>,
) -> Result<()> {
    for path in output_paths {
        check_output_path(path, &input_paths).with_context(|| format!("cannot write {path:?}"))?;
        input_paths.push(path);
    }
    Ok(())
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
