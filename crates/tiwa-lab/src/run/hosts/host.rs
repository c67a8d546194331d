//! `tiwa-lab hosts run`: creates and preloads one host's peers, and runs them and its users.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tiwa::cluster::{LocalCluster, PeerAddress};
use tokio::{runtime::Runtime, sync::watch, time::Instant};

use super::{
    audit::{ShardDigests, StoreResults, audit_stores},
    host_load::run_users,
    host_preload::preload_host,
    issuers::install_issuer_keys,
    peer_usage::enable_traffic_log,
    plan::Plan,
    results::ResultWriter,
    supervisor::supervise_peers,
};
use crate::run::{
    check_output_paths, command::listen_for_stop_signal, preload::PreloadedWrite,
    probes::enable_probes, user_releases::get_unix_time_ms,
};

const MAX_START_DISTANCE_MS: u64 = 2 * 86_400_000;

/// The arguments of `tiwa-lab hosts run`.
#[derive(Debug, clap::Args)]
pub struct HostOptions {
    /// The output of `tiwa-lab hosts plan`.
    #[arg(value_name = "PLAN.json")]
    plan: PathBuf,
    /// This host's position in the hosts file, from 0.
    #[arg(long, value_name = "INDEX")]
    host: usize,
    /// When every host starts its peers. It must leave time for the preload.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
    /// Holds the peers' disks and logs. If it has them already, the peers restart.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where to write the results for `tiwa-lab hosts merge`.
    #[arg(long, value_name = "DIR")]
    results: PathBuf,
    /// Where to write every operation of this host's users, for `tiwa-lab check`.
    #[arg(long, value_name = "HISTORY.jsonl")]
    history: Option<PathBuf>,
}

/// What a host's peers and users have in common.
pub struct HostContext {
    pub plan: Plan,
    pub host_index: usize,
    /// The start of the peers, which is the zero of all recorded times.
    pub origin: Instant,
    /// The same as a Unix time.
    pub origin_ms: u64,
    pub writer: ResultWriter,
    pub history_path: Option<PathBuf>,
}

impl HostContext {
    /// Returns the Unix time at which the timed part starts.
    pub fn get_start_ms(&self) -> u64 {
        self.origin_ms + 1000 * u64::from(self.plan.setup_s)
    }
}

/// Runs until SIGINT, SIGTERM or the supervisor's time limit.
pub fn run_host(options: &HostOptions) -> Result<()> {
    let context = &create_context(options)?;
    let has_users = context.plan.hosts[options.host].has_users;
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    let executable = std::env::current_exe().context("cannot find this executable")?;
    let (start, is_restart) = (Instant::now(), LocalCluster::exists(&options.dir));
    let (mut cluster, writes, expected) = if is_restart {
        let cluster = LocalCluster::open(&options.dir, &executable)?;
        ensure!(
            !has_users
                && cluster.genesis().genesis == context.plan.generate_network().genesis.genesis,
            "{:?} already holds peers, and only a no-users host of the same plan can restart; \
             name a new --dir",
            options.dir
        );
        (cluster, Vec::new(), ShardDigests::new())
    } else {
        runtime.block_on(create_peers(context, options, executable))?
    };
    let preload_duration = (!is_restart).then(|| start.elapsed());
    let mut stores = StoreResults { expected, ..StoreResults::default() };
    context.writer.write_results(&stores)?;
    enable_traffic_log(&cluster.get_config_path(0))?;
    enable_probes(&cluster.get_config_path(0))?;
    let (directory_sender, directory) = watch::channel(cluster.genesis().verify()?);
    let _runtime_guard = runtime.enter();
    let (user_signal, peer_signal) = (listen_for_stop_signal()?, listen_for_stop_signal()?);
    // Process control blocks, so the users have a thread of their own.
    std::thread::scope(|scope| {
        let user_thread = has_users.then(|| {
            scope.spawn(|| {
                let result = runtime.block_on(run_users(context, writes, directory, user_signal));
                result.inspect_err(|error| eprintln!("warning: the users stopped: {error:#}"))
            })
        });
        let supervisor =
            supervise_peers(context, &mut cluster, preload_duration, directory_sender, peer_signal);
        let result = runtime.block_on(supervisor);
        drop(cluster);
        let user_result = user_thread.map(|thread| thread.join().expect("a user panicked"));
        let config_paths = result?;
        if context.plan.untouched_sample.is_some() {
            stores.stored = audit_stores(&config_paths);
            context.writer.write_results(&stores)?;
        }
        user_result.unwrap_or(Ok(()))
    })
}

fn create_context(options: &HostOptions) -> Result<HostContext> {
    let (plan, host_index) = (Plan::load(&options.plan)?, options.host);
    ensure!(host_index < plan.hosts.len(), "--host must be below {}", plan.hosts.len());
    check_output_paths(vec![&options.plan], &options.history)?;
    let (origin_ms, now_ms) = (1000 * u64::from(options.start_at), get_unix_time_ms());
    ensure!(
        origin_ms.abs_diff(now_ms) <= MAX_START_DISTANCE_MS,
        "--start-at must be within 2 days of the current Unix time, {}",
        now_ms / 1000
    );
    let origin = Instant::now() + Duration::from_millis(origin_ms) - Duration::from_millis(now_ms);
    let writer = ResultWriter::create(&options.results, &plan, host_index)?;
    let history_path = options.history.clone();
    Ok(HostContext { plan, host_index, origin, origin_ms, writer, history_path })
}

/// Returns the preloaded peers, and the results of [`preload_host`].
async fn create_peers(
    HostContext { plan, origin, .. }: &HostContext,
    options: &HostOptions,
    executable: PathBuf,
) -> Result<(LocalCluster, Vec<PreloadedWrite>, ShardDigests)> {
    let (start, network) = (Instant::now(), plan.generate_network());
    let peers: Vec<_> = (plan.locate_peers().into_iter().enumerate())
        .filter(|&(_, (host_index, _))| host_index == options.host)
        .map(|(position, location)| (position, plan.get_address(location)))
        .map(|(position, listen)| (position, PeerAddress { listen, advertised: listen }))
        .collect();
    let cluster = LocalCluster::create_subset(&options.dir, &executable, network.clone(), &peers)?;
    install_issuer_keys(plan, options.host, &cluster)?;
    let (writes, expected) =
        preload_host(plan, options.host, &cluster, &network.peer_seeds).await?;
    eprintln!("preloaded {} peers in {:.1?}", peers.len(), start.elapsed());
    if let lag_s @ 1.. = origin.elapsed().as_secs() {
        eprintln!("warning: the preload ended {lag_s} s after --start-at; choose a later time");
    }
    Ok((cluster, writes, expected))
}
