//! Restores a directory that has lost its quorum: reports, the proposal, and the groups' two votes.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tiwa_peer::{PeerConfig, read_network_file};
use tiwa_protocol::directory::{Directory, RecoveryProposal, VerifiedRecovery, VoteKind};
use tokio::time::{Instant, sleep};

use super::{
    NetworkLocation, compute_deadline,
    documents::{
        Encoded, GroupSignature, read_document, read_group_votes, read_signatures, store_document,
        write_document,
    },
    group_state::GroupState,
    peer::{STALL_REASON, read_state},
};
use crate::{
    commands::{
        input::ask_confirmation,
        output::{Report, print_progress},
        session::Session,
    },
    directory_client::{DirectoryClient, NetworkUnavailable},
};

const REPORT_TIMEOUT_S: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// The files from `tiwa peer stop-voting`, of every authority that survives
    #[arg(value_name = "REPORT", required_unless_present = "resumed_path")]
    report_paths: Vec<PathBuf>,
    /// Propose this earlier file from `tiwa network recover` again, in another round
    #[arg(
        long = "resume",
        value_name = "FILE",
        conflicts_with = "report_paths",
        requires = "round"
    )]
    resumed_path: Option<PathBuf>,
    /// The round; after a round that failed, the next one
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    round: u32,
    /// The recovery to write
    #[arg(long = "output", short, value_name = "FILE", default_value = "recovery.toml")]
    output_path: PathBuf,
    #[command(flatten)]
    network: NetworkLocation,
}

pub async fn stop_voting(
    config_path: &Path,
    output_path: &Path,
    session: &Session,
) -> Result<Report> {
    let config = PeerConfig::load(config_path)?;
    let (state, status) = read_state(config_path)?;
    ensure!(state != "stalled", "the peer cannot write a report: {STALL_REASON}");
    let status = status.context("the peer is not running; start it first")?;
    ensure!(
        status.is_directory_stalled,
        "the peer has started or had a new epoch in the last 30 s; a running directory needs no recovery"
    );
    if !session.is_confirmed {
        ask_confirmation(
            "This peer then votes only after the groups sign a recovery. Stop voting?",
        )?;
    }
    config.stop_voting(status.recovery_count)?;
    let deadline = compute_deadline(REPORT_TIMEOUT_S);
    let report = loop {
        if let Some(report) = config.read_authority_report() {
            break report;
        }
        let message = format!("the peer wrote no report within {REPORT_TIMEOUT_S} s");
        ensure!(Instant::now() < deadline, NetworkUnavailable(message));
        sleep(POLL_INTERVAL).await;
    };
    write_document(output_path, &Encoded(report))?;
    print_progress(&format!("Send {output_path:?} to the coordinator, and keep the peer running."));
    Ok(Report::from_json(json!({ "epoch": status.epoch })))
}

pub async fn propose_recovery(arguments: RecoverArguments) -> Result<Report> {
    let RecoverArguments { report_paths, resumed_path, round, output_path, network } = arguments;
    let read_report = |path: &PathBuf| read_document(path).map(|Encoded(report)| report);
    let reports = report_paths.iter().map(read_report).collect::<Result<_>>()?;
    let (genesis, latest) = fetch_epochs(&network).await?;
    let mut proposal = match resumed_path {
        Some(path) => read_proposal(&path)?,
        None => {
            let directory = DirectoryClient::default().fetch_peer_tables(&genesis, &latest).await?;
            RecoveryProposal::new(&directory, reports)?
        }
    };
    proposal.round = round;
    let recovery = proposal.verify(&genesis, &latest)?;
    let report = request_votes(&recovery, &output_path)?;
    Ok(Report { text: describe_recovery(&recovery), ..report })
}

pub async fn sign_recovery(
    group: &GroupState,
    proposal_path: &Path,
    network: &NetworkLocation,
    session: &Session,
) -> Result<GroupSignature> {
    let (proposal, group_key) = (read_proposal(proposal_path)?, group.key.verifying_key());
    let (genesis, latest) = fetch_epochs(network).await?;
    let recovery = proposal.verify(&genesis, &latest)?;
    ensure!(recovery.is_voter(group_key), "the network has no group with this key; check --dir");
    let _lock = group.lock_directory()?;
    let votes_path = group.get_votes_path(genesis.network_id());
    let mut votes = read_group_votes(&votes_path)?;
    let signature = votes.cast_vote(&recovery, &group.key)?;
    print_progress(describe_recovery(&recovery).trim_end());
    if !session.is_confirmed {
        ask_confirmation("Sign this recovery?")?;
    }
    store_document(&votes_path, &Encoded(votes))?;
    Ok(GroupSignature { subject_id: recovery.compute_ballot_id(), group_key, signature })
}

pub async fn submit_votes(
    proposal_path: &Path,
    signature_paths: &[PathBuf],
    network: &NetworkLocation,
) -> Result<Report> {
    let proposal = read_proposal(proposal_path)?;
    let genesis = read_network_file(&network.network_path)?.verify()?;
    // The groups have checked the base, and an earlier call may already have advanced the log.
    let mut recovery = proposal.verify(&genesis, &genesis)?;
    let signatures = read_signatures(signature_paths, recovery.compute_ballot_id())?;
    let votes: Vec<_> = signatures.iter().map(|vote| (vote.group_key, vote.signature)).collect();
    let quorum = recovery.get_quorum();
    let certified = (recovery.add_votes(&votes).ok())
        .with_context(|| format!("valid signatures of {quorum} different groups are required"))?;
    let Some(recovered) = certified else { return request_votes(&recovery, proposal_path) };
    let latest =
        DirectoryClient::default().submit_recovery(recovered, recovery.anchor_epoch).await?;
    print_progress("The directory runs again.");
    Ok(Report::from_json(json!({ "state": "recovered", "epoch": latest.epoch() })))
}

fn read_proposal(path: &Path) -> Result<RecoveryProposal> {
    read_document(path).map(|Encoded(proposal)| proposal)
}

/// Returns genesis and the latest epoch.
async fn fetch_epochs(network: &NetworkLocation) -> Result<(Directory, Directory)> {
    Ok((read_network_file(&network.network_path)?.verify()?, network.fetch_directory().await?))
}

fn request_votes(recovery: &VerifiedRecovery, path: &Path) -> Result<Report> {
    write_document(path, &Encoded(recovery.proposal.clone()))?;
    let (step, quorum) = (get_step_number(recovery), recovery.get_quorum());
    print_progress(&format!(
        "Vote {step} of 2: {quorum} groups must run `tiwa group sign {path:?}`."
    ));
    Ok(Report::from_json(json!({
        "state": "voting",
        "vote_number": step,
        "required_signature_count": quorum,
        "tolerated_fault_count": recovery.plan.tolerated_fault_count,
    })))
}

fn get_step_number(recovery: &VerifiedRecovery) -> u8 {
    1 + u8::from(recovery.get_ballot().kind == VoteKind::Precommit)
}

fn describe_recovery(recovery: &VerifiedRecovery) -> String {
    let directory = &recovery.plan.directory;
    let members = directory.get_authorities().members.keys().filter_map(|&peer_id| {
        let group = directory.groups().get(usize::from(directory.get_peer(peer_id)?.group.0))?;
        Some(format!("  peer {peer_id} of {:?}\n", group.name))
    });
    format!(
        "Restart the directory at epoch {}, with these authorities:\n{}\
         This is safe if at most {} of them lie or run from an old disk.\n\
         Recovery ID: {:?}\nRound {}, vote {} of 2\n",
        directory.epoch(),
        members.collect::<String>(),
        recovery.plan.tolerated_fault_count,
        directory.compute_epoch_hash(),
        recovery.proposal.round,
        get_step_number(recovery),
    )
}
