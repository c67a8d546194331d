//! `tiwa-lab vault`: times a reporter's tasks through `Vault`, and checks every result.

mod device;
mod report;
mod tasks;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use device::{Bench, Link};
use report::VaultReport;
use tempfile::TempDir;
use tiwa::cluster::LocalCluster;
use tiwa_client::Invitation;
use tiwa_protocol::directory::Role;
use tokio::runtime::Handle;

use super::{
    check_output_paths,
    command::{WORKLOAD_PEER_COUNT, build_runtime, listen_for_stop_signal},
    select_link_rate,
    tokens::ISSUER_COUNT,
    usage::CLIENT_THREAD_NAME,
    write_report,
};
use crate::{
    emulator::{EMULATOR_THREAD_NAME, Emulator},
    workload::Workload,
};

const EMULATOR_THREAD_COUNT: usize = 4;
const CLIENT_THREAD_COUNT: usize = 4;
/// More than the tasks spend at the largest scale.
const TOKEN_QUOTA: u32 = 200_000;

/// A group of tasks, which has an owner of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TaskGroup {
    /// Single files of 4 kB to 10 MB, and a release.
    Files,
    /// 200 small files at once, and then an owner of 5,000 names.
    Names,
    /// A directory of 500 MB in 2,000 files.
    Directory,
}

/// The arguments of `tiwa-lab vault`.
#[derive(Debug, clap::Args)]
pub struct VaultOptions {
    /// The workload whose network is emulated, and whose load selects the link rate. That load is not run.
    #[arg(value_name = "WORKLOAD.json")]
    pub workload: PathBuf,
    /// The number of peers to start.
    #[arg(long, value_name = "N", required_unless_present = "network")]
    pub peers: Option<usize>,
    /// Multiplies the numbers of names and of the directory's files, up to 10.
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub scale: f64,
    /// How often each short task runs on each link.
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..))]
    pub repeats: u8,
    /// The groups of tasks to run.
    #[arg(long, value_delimiter = ',', default_value = "files,names,directory")]
    pub tasks: Vec<TaskGroup>,
    /// Also runs the short tasks at 384 kbit/s with a round trip of 600 ms.
    #[arg(long, conflicts_with = "network")]
    pub mobile: bool,
    /// Uses the running cluster of this network.toml, without emulation or byte counts.
    #[arg(long, value_name = "FILE", conflicts_with = "peers")]
    pub network: Option<PathBuf>,
    /// An invitation, if the cluster of --network requires tokens. All tasks take about 7,000.
    #[arg(long, value_name = "CODE", requires = "network", value_parser = Invitation::from_code)]
    pub invite: Option<Invitation>,
    /// Where to write the report.
    #[arg(long, value_name = "REPORT.json")]
    pub report: PathBuf,
    /// Prints the report instead of the table.
    #[arg(long)]
    pub json: bool,
}

/// Runs the tasks and writes the report. Returns an error if a task fails or its result is wrong.
///
/// The current executable must implement `peer run --config FILE`.
pub fn run_vault_command(options: &VaultOptions) -> Result<()> {
    ensure!(options.scale > 0.0 && options.scale <= 10.0, "--scale must be above 0 and at most 10");
    let input_paths = options.network.iter().chain([&options.workload]).collect();
    check_output_paths(input_paths, [&options.report])?;
    let workload = Workload::load(&options.workload)?;
    let emulator_runtime = build_runtime(EMULATOR_THREAD_NAME, EMULATOR_THREAD_COUNT)?;
    let report = build_runtime(CLIENT_THREAD_NAME, CLIENT_THREAD_COUNT)?.block_on(async {
        let stop_signal = listen_for_stop_signal()?;
        tokio::select! {
            result = Box::pin(run_tasks(options, workload, emulator_runtime.handle())) => result,
            () = stop_signal => bail!("interrupted; no report was written"),
        }
    })?;
    write_report(&report, &options.report, options.json)
}

async fn run_tasks(
    options: &VaultOptions,
    workload: Workload,
    emulator_runtime: &Handle,
) -> Result<VaultReport> {
    let directory = TempDir::with_prefix("tiwa-lab-")
        .context("cannot create a temporary directory; set TMPDIR to a writable one")?;
    let mut emulator = Emulator::new(workload.network, emulator_runtime.clone());
    let mut cluster = None;
    let (genesis, invitation) = match (&options.network, options.peers) {
        (Some(path), _) => (tiwa_peer::read_network_file(path)?, options.invite.clone()),
        (None, peer_count) => {
            let peer_count = peer_count.context("--peers is required without --network")?;
            let started = start_cluster(&directory, &mut emulator, &workload, peer_count).await?;
            let cluster = cluster.insert(started);
            (cluster.genesis().clone(), Some(cluster.create_invitation(TOKEN_QUOTA)))
        }
    };
    let mobile = Link::build_mobile(workload.network);
    let mut bench = Bench {
        genesis,
        invitation,
        emulator: cluster.as_ref().map(|_| &emulator),
        directory: directory.path(),
        links: [Link::REFERENCE].into_iter().chain(options.mobile.then_some(mobile)).collect(),
        repeat_count: options.repeats.into(),
        scale: options.scale,
        report: VaultReport { peers: options.peers, scale: options.scale, tasks: Vec::new() }
            .into(),
    };
    for group in &options.tasks {
        match group {
            TaskGroup::Files => Box::pin(tasks::run_file_tasks(&bench)).await?,
            TaskGroup::Names => Box::pin(tasks::run_name_tasks(&bench)).await?,
            TaskGroup::Directory => Box::pin(tasks::run_directory_tasks(&bench)).await?,
        }
    }
    Ok(std::mem::take(bench.report.get_mut()))
}

/// Starts peers that require storage tokens.
async fn start_cluster(
    directory: &TempDir,
    emulator: &mut Emulator,
    workload: &Workload,
    peer_count: usize,
) -> Result<LocalCluster> {
    tiwa_peer::raise_open_file_limit().context("cannot raise the limit on open files")?;
    let scaled = workload.clone().apply_scale(peer_count as f64 / WORKLOAD_PEER_COUNT)?;
    let addresses = (0..peer_count).map(|_| emulator.add_peer()).collect::<Result<Vec<_>>>()?;
    let mut cluster = LocalCluster::create(
        &directory.path().join("cluster"),
        &std::env::current_exe().context("cannot find this executable")?,
        &addresses,
        select_link_rate(&scaled, peer_count),
    )?;
    eprintln!("starting {peer_count} peers");
    emulator.suspend_delay(true);
    cluster.start()?;
    let storage_peers = cluster.list_peers()?.into_iter().filter(|peer| peer.role == Role::Storage);
    let issuers = Vec::from_iter(storage_peers.map(|peer| peer.index).take(ISSUER_COUNT));
    cluster.set_issuers(&issuers).await?;
    emulator.suspend_delay(false);
    Ok(cluster)
}
