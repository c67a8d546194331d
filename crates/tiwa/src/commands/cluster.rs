//! `tiwa cluster up`, `status` and `down`.

use std::{
    env::current_exe,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use serde_json::json;
use tiwa::cluster::{LocalCluster, PEER_COUNT_RANGE, PeerState, allocate_loopback_addresses};
use tiwa_protocol::directory::LinkRate;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    output::{Report, print_progress},
    session::Session,
};

pub const DEFAULT_PEER_COUNT: usize = 16;
const STATUS_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster and start it, or restart the peers that are down
    Up {
        #[command(flatten)]
        location: ClusterLocation,
        /// The number of peers in a new cluster [default: 16]
        #[arg(long = "peers", value_name = "COUNT", value_parser = build_peer_count_parser())]
        peer_count: Option<usize>,
        /// Return when the cluster is ready, and leave it running
        #[arg(long)]
        detach: bool,
    },
    /// Show each peer's role, state and process ID
    Status(ClusterLocation),
    /// Stop every peer and keep its data
    Down(ClusterLocation),
}

#[derive(clap::Args)]
pub struct ClusterLocation {
    /// The directory for network.toml and the peers' data
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

impl ClusterLocation {
    fn open_cluster(&self) -> Result<LocalCluster> {
        LocalCluster::open(&self.directory, &current_exe()?)
    }
}

fn build_peer_count_parser() -> RangedU64ValueParser<usize> {
    (*PEER_COUNT_RANGE.start() as u64..=*PEER_COUNT_RANGE.end() as u64).into()
}

pub async fn run_command(command: ClusterCommand, session: &Session) -> Result<Report> {
    match command {
        ClusterCommand::Up { location, peer_count, detach } => {
            let termination = listen_for_termination()?;
            let cluster = start_cluster(&location, peer_count)?;
            let report = Report::from_json(build_status_report(&cluster)?.json);
            if detach {
                cluster.detach();
                return Ok(report);
            }
            report.print(session)?;
            print_progress("Press Ctrl-C to stop the peers that this command started.");
            tokio::select! {
                () = termination => {}
                result = wait_until_down(&cluster) => result?,
            }
            Ok(Report::default())
        }
        ClusterCommand::Status(location) => build_status_report(&location.open_cluster()?),
        ClusterCommand::Down(location) => {
            let mut cluster = location.open_cluster()?;
            cluster.stop()?;
            print_progress(&format!("Stopped. The peers' data stays in {:?}.", location.directory));
            Ok(Report::from_json(build_status_report(&cluster)?.json))
        }
    }
}

/// Handles SIGINT, SIGTERM and SIGHUP from now on, so that destructors stop the peers. The future
/// completes at the first of them.
pub fn listen_for_termination() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

/// Generates a cluster on loopback ports, without starting it.
pub fn create_cluster(directory: &Path, peer_count: usize) -> Result<LocalCluster> {
    let addresses = allocate_loopback_addresses(peer_count)?;
    LocalCluster::create(directory, &current_exe()?, &addresses, LinkRate::default())
}

fn start_cluster(
    location: &ClusterLocation,
    requested_count: Option<usize>,
) -> Result<LocalCluster> {
    let directory = &location.directory;
    let mut cluster = if LocalCluster::exists(directory) {
        location.open_cluster()?
    } else {
        create_cluster(directory, requested_count.unwrap_or(DEFAULT_PEER_COUNT))?
    };
    let (peer_count, network_path) = (cluster.peer_count(), cluster.network_path());
    ensure!(
        requested_count.is_none_or(|count| count == peer_count),
        "{directory:?} holds a cluster of {peer_count} peers; omit --peers or use another --dir"
    );
    cluster.start()?;
    print_progress(&format!(
        "{peer_count} peers are ready. To use them: tiwa init --network {network_path:?}"
    ));
    Ok(cluster)
}

/// Completes when no peer runs, for example after `tiwa cluster down`.
async fn wait_until_down(cluster: &LocalCluster) -> Result<()> {
    while cluster.list_peers()?.iter().any(|peer| peer.state != PeerState::Down) {
        tokio::time::sleep(STATUS_POLL_INTERVAL).await;
    }
    Ok(())
}

fn build_status_report(cluster: &LocalCluster) -> Result<Report> {
    let peers = cluster.list_peers()?;
    let mut text = "INDEX  ROLE     STATE       PID\n".to_owned();
    for peer in &peers {
        let (role, state) = (format!("{:?}", peer.role), format!("{:?}", peer.state));
        let pid = peer.pid.map_or("-".to_owned(), |pid| pid.to_string());
        text += &format!("{:<5}  {role:<7}  {state:<10}  {pid}\n", peer.index).to_lowercase();
    }
    let json = json!({
        "network_file": cluster.network_path().to_string_lossy(),
        "peers": serde_json::to_value(peers)?,
    });
    Ok(Report { text, json })
}
