//! `tiwa-lab hosts run`: runs one host's peers and users.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{runtime::Runtime, sync::watch, time::Instant};

use super::{
    audit::{StoreResults, audit_stores},
    host_load::run_users,
    host_peers::{PeerOptions, Preload, open_peers},
    peer_usage::enable_traffic_log,
    plan::Plan,
    results::ResultWriter,
    supervisor::supervise_peers,
};
use crate::run::{
    check_output_paths, command::listen_for_stop_signal, probes::enable_probes,
    user_releases::get_unix_time_ms,
};

const MAX_START_DISTANCE_MS: u64 = 2 * 86_400_000;

/// The arguments of `tiwa-lab hosts run`.
#[derive(Debug, clap::Args)]
pub struct HostOptions {
    #[command(flatten)]
    peers: PeerOptions,
    /// When every host starts its peers. It must leave time for the preload.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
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
    let has_users = context.plan.hosts[context.host_index].has_users;
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    let (mut cluster, Preload { writes, expected, duration: preload_duration }) =
        runtime.block_on(open_peers(&context.plan, &options.peers))?;
    if let (lag_s @ 1.., Some(_)) = (context.origin.elapsed().as_secs(), preload_duration) {
        eprintln!("warning: the preload ended {lag_s} s after --start-at; choose a later time");
    }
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
    let (plan, host_index) = (options.peers.load_plan()?, options.peers.host);
    check_output_paths(vec![&options.peers.plan], &options.history)?;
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
