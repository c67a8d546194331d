//! `tiwa network`: the commands for partner groups that need no private key.

use anyhow::{Result, ensure};
use serde_json::json;
use tiwa_peer::{read_network_file, write_network_file};
use tiwa_protocol::directory::{BootstrapPeer, Directory, PeerStatus, Role};

use super::{
    NetworkLocation,
    founding::{self, DraftArguments, FoundArguments},
    monitor::{self, MonitorArguments},
    proposal::{self, ProposeArguments, SubmitArguments},
    recovery::{self, RecoverArguments},
    status::{self, StatusArguments},
};
use crate::commands::output::{Report, print_progress};

const MAX_BOOTSTRAP_PEERS: usize = 32;

#[derive(clap::Subcommand)]
pub enum NetworkCommand {
    /// Combine the groups' profiles into a genesis for them to sign
    Draft(DraftArguments),
    /// Combine a draft and every group's signature into network.toml
    Found(FoundArguments),
    /// Show the authority quorum, the degraded shards, the fill levels and the groups
    Status(StatusArguments),
    /// Serve that status as Prometheus metrics, until SIGINT or SIGTERM
    Monitor(MonitorArguments),
    /// Write a change for the groups to sign
    Propose(ProposeArguments),
    /// Write a recovery of a directory that has lost its quorum, for the groups to sign
    Recover(RecoverArguments),
    /// Apply a proposal or a recovery that over two thirds of the groups have signed
    Submit(SubmitArguments),
    /// List the current guards as the bootstrap peers of network.toml
    Refresh(NetworkLocation),
}

pub async fn run_command(command: NetworkCommand) -> Result<Report> {
    match command {
        NetworkCommand::Draft(arguments) => founding::draft_genesis(arguments),
        NetworkCommand::Found(arguments) => founding::found_network(arguments),
        NetworkCommand::Status(arguments) => status::report_status(arguments).await,
        NetworkCommand::Monitor(arguments) => monitor::serve_metrics(arguments).await,
        NetworkCommand::Propose(arguments) => proposal::propose_change(arguments).await,
        NetworkCommand::Submit(arguments) => proposal::submit_proposal(arguments).await,
        NetworkCommand::Recover(arguments) => recovery::propose_recovery(arguments).await,
        NetworkCommand::Refresh(location) => refresh_network_file(&location).await,
    }
}

/// Lists the active guards with the highest ranks: first those at stable addresses.
pub(super) fn list_bootstrap_peers(directory: &Directory) -> Vec<BootstrapPeer> {
    (directory.rank_guard_candidates().into_iter())
        .filter_map(|peer_id| directory.get_peer(peer_id))
        .filter(|peer| peer.role == Role::Guard && peer.status == PeerStatus::Active)
        .map(|guard| BootstrapPeer { identity_key: guard.identity_key, address: guard.address })
        .take(MAX_BOOTSTRAP_PEERS)
        .collect()
}

async fn refresh_network_file(location: &NetworkLocation) -> Result<Report> {
    let path = &location.network_path;
    let mut network = read_network_file(path)?;
    network.bootstrap_peers = list_bootstrap_peers(&location.fetch_directory().await?);
    let peer_count = network.bootstrap_peers.len();
    ensure!(peer_count > 0, "the network has no active guard; {path:?} is unchanged");
    write_network_file(path, &network)?;
    print_progress(&format!("{path:?} now lists {peer_count} current guards."));
    Ok(Report::from_json(json!({ "bootstrap_peer_count": peer_count })))
}
