//! `tiwa cluster up`, `status`, `add`, `remove` and `down`.

use std::{
    env::current_exe,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use clap::builder::RangedU64ValueParser;
use serde_json::json;
use tiwa_protocol::directory::PeerStatus;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::cluster::{
    LOCAL_LINK_RATE, LocalCluster, PEER_COUNT_RANGE, PeerState, allocate_loopback_addresses,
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
    /// Start a new peer, and wait until it has joined
    Add(ClusterLocation),
    /// Let a peer hand off its seats and leave, then delete its files
    Remove {
        #[command(flatten)]
        location: ClusterLocation,
        /// The peer's index, as `tiwa cluster status` shows it
        index: usize,
        /// Kill the peer without a handoff; the network detects that and repairs its shards
        #[arg(long)]
        kill: bool,
    },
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
                result = wait_until_down(&location) => result?,
            }
            Ok(Report::default())
        }
        ClusterCommand::Status(location) => build_status_report(&location.open_cluster()?),
        ClusterCommand::Add(location) => add_peer(&location),
        ClusterCommand::Remove { location, index, kill } => {
            remove_peer(location.open_cluster()?, index, kill, session).await
        }
        ClusterCommand::Down(location) => {
            let mut cluster = location.open_cluster()?;
            cluster.terminate_peers()?;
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
    LocalCluster::create(directory, &current_exe()?, &addresses, LOCAL_LINK_RATE)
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

fn add_peer(location: &ClusterLocation) -> Result<Report> {
    let mut cluster = location.open_cluster()?;
    ensure!(
        cluster.list_peers()?.iter().any(|peer| peer.state != PeerState::Down),
        "the cluster is down; start it with `tiwa cluster up`"
    );
    let (address, group) = cluster.find_vacancy()?;
    let index = cluster.add_peer(address, group)?;
    let result = cluster.wait_until_ready().and_then(|()| build_change_report(&cluster, index));
    // The peer may already hold seats, so it keeps running even after a timeout.
    cluster.detach();
    result.inspect(|_| print_progress(&format!("Peer {index} has joined group {}.", group.0)))
}

async fn remove_peer(
    mut cluster: LocalCluster,
    index: usize,
    is_silent: bool,
    session: &Session,
) -> Result<Report> {
    let peer_id = cluster.get_peer(index)?.peer_id;
    if !is_silent {
        let min_count = *PEER_COUNT_RANGE.start();
        ensure!(
            cluster.peer_count() > min_count,
            "a cluster needs {min_count} peers; run `tiwa cluster add` first, or pass --kill"
        );
        let peer_id = peer_id.ok_or_else(|| {
            anyhow!("peer {index} is not in the network; run `tiwa cluster up`, or pass --kill")
        })?;
        print_progress(&format!("Waiting for peer {index} to hand off its seats..."));
        cluster.drain_peer(index)?;
        // The process may also have ended for another reason, such as `tiwa cluster down`.
        let directory = cluster.fetch_directory().await?;
        ensure!(
            directory.get_peer(peer_id).is_none_or(|peer| peer.status == PeerStatus::Removed),
            "peer {index} stopped before it had left; run `tiwa cluster up` and repeat this command"
        );
        cluster.verify_erasure(index)?;
    } else if !session.is_confirmed {
        ask_confirmation(&format!("Delete the shares of peer {index} without a handoff?"))?;
    }
    cluster.remove_peer(index)?;
    print_progress(&format!("Removed peer {index} and its files."));
    build_change_report(&cluster, index)
}

fn build_change_report(cluster: &LocalCluster, index: usize) -> Result<Report> {
    let mut report = Report::from_json(build_status_report(cluster)?.json);
    report.json["index"] = json!(index);
    Ok(report)
}

/// Completes when no peer runs, for example after `tiwa cluster down`.
async fn wait_until_down(location: &ClusterLocation) -> Result<()> {
    while location.open_cluster()?.list_peers()?.iter().any(|peer| peer.state != PeerState::Down) {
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
