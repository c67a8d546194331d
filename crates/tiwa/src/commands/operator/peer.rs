//! `tiwa peer setup`, `run`, `status` and `leave`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tiwa_peer::{
    MISSING_LINK_REASON, PeerConfig, PeerStatus, ResourceUsage, count_stored_configurations,
    is_peer_running, read_network_file, read_status, verify_store_is_mounted,
};
use tiwa_protocol::{
    directory::{self, Directory, PeerId},
    placement::compute_target_configuration,
};
use tokio::time::{Instant, sleep};

use super::{
    compute_deadline,
    peer_service::{PeerUser, has_service},
    peer_setup::{self, InitArguments, JoinArguments, SetupArguments},
    recovery, tokens,
};
use crate::commands::{
    failure::classify_error,
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::{DirectoryClient, NetworkUnavailable};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than a peer without seats waits until it may erase its shares.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(900);
const SETUP_TIMEOUT_S: u32 = 600;
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(20);
const NO_SUCCESSOR_REASON: &str =
    "no other peer can take this peer's seats; ask a partner group to admit one first";
pub(super) const STALL_REASON: &str =
    "the process is paused, or its disk is hung, full or read-only";
const FORK_REASON: &str = "other peers were rolled back, and their log has lost epochs that this peer \
    holds; keep its files and tell your partner group, which may ask you to run `tiwa peer rejoin`";

#[derive(clap::Args)]
pub struct PeerArguments {
    /// The peer's configuration file
    #[arg(
        long = "config",
        value_name = "FILE",
        env = "TIWA_PEER_CONFIG",
        default_value = "/var/lib/tiwa/peer.toml",
        global = true
    )]
    config_path: PathBuf,
    #[command(subcommand)]
    command: PeerCommand,
}

#[derive(clap::Subcommand)]
enum PeerCommand {
    /// Create a peer with a join code, start it, and wait until it serves
    Setup(SetupArguments),
    /// State the monthly traffic, test reachability, and create a peer and its join request
    Init(InitArguments),
    /// Check and store the credential from a partner group, or a founder's network file
    Join(JoinArguments),
    /// Run the peer until SIGINT or SIGTERM, or until it has left
    Run,
    /// Show the peer's state, seats, disk use and traffic
    Status {
        /// Wait until the peer serves all its seats, and exit with code 4 after SECONDS
        #[arg(long = "wait", value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600")]
        timeout_s: Option<u32>,
    },
    /// Create the keys with which this peer can issue storage tokens, and write the public ones
    ExportIssuer {
        /// The file to write
        #[arg(long = "output", short, value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Stop voting on a stalled directory, and write the report that its recovery needs
    StopVoting {
        /// The file to write
        #[arg(long = "output", short, value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Make a stopped peer follow the other peers' log after a rollback, instead of its own
    Rejoin,
    /// Hand off every seat, and wait until the peer has left and stopped
    Leave,
}

pub fn run_command(arguments: PeerArguments, session: &Session) -> Result<Report> {
    let PeerArguments { config_path: path, command } = arguments;
    // The daemon builds its own runtimes.
    let build_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    ensure!(
        matches!(command, PeerCommand::Init(_) | PeerCommand::Setup(_))
            || path.try_exists().unwrap_or(true),
        "{path:?} does not exist; run `tiwa peer setup` or `tiwa peer init`, or pass --config"
    );
    match command {
        PeerCommand::Init(arguments) => {
            build_runtime()?.block_on(peer_setup::create_peer(&path, arguments, session))
        }
        PeerCommand::Join(arguments) => {
            build_runtime()?.block_on(peer_setup::join_network(&path, arguments))
        }
        PeerCommand::Setup(arguments) => {
            let (has_service, user) = (has_service(&path), PeerUser::switch_to_owner(&path)?);
            build_runtime()?.block_on(peer_setup::join_with_code(&path, arguments, session))?;
            if has_service {
                user.enable_service()?;
            } else if !is_peer_running(&path)? {
                print_progress(
                    "No service manages this peer, so it runs here until it is stopped.",
                );
                return user.drop_privileges().and_then(|()| run_daemon(&path));
            }
            print_progress("The peer has started. It continues if this command is interrupted.");
            build_runtime()?.block_on(report_status(&path, Some(SETUP_TIMEOUT_S)))
        }
        PeerCommand::Run => run_daemon(&path),
        PeerCommand::Status { timeout_s } => {
            build_runtime()?.block_on(report_status(&path, timeout_s))
        }
        PeerCommand::ExportIssuer { output_path } => tokens::export_issuer(&path, &output_path),
        PeerCommand::StopVoting { output_path } => {
            build_runtime()?.block_on(recovery::stop_voting(&path, &output_path, session))
        }
        PeerCommand::Rejoin => delete_directory_log(&path, session),
        PeerCommand::Leave => build_runtime()?.block_on(leave_network(&path, session)),
    }
}

fn run_daemon(config_path: &Path) -> Result<Report> {
    let result = tiwa_peer::run_peer(config_path).map_err(anyhow::Error::from);
    schedule_exit(result.as_ref().err().map_or(0, |error| classify_error(error).exit_code));
    result.map(|()| Report::from_json(json!({ "state": "down" })))
}

/// Ends the process even if printing its outcome blocks, because it holds the peer's locks.
fn schedule_exit(exit_code: u8) {
    const OUTPUT_TIMEOUT: Duration = Duration::from_secs(3);
    let _ = std::thread::Builder::new().spawn(move || {
        std::thread::sleep(OUTPUT_TIMEOUT);
        std::process::exit(exit_code.into());
    });
}

fn describe_state(status: Option<&PeerStatus>, is_running: bool) -> &'static str {
    match status {
        None if is_running => "stalled",
        None => "down",
        Some(status) if status.is_stalled() => "stalled",
        Some(status) if status.lost_period_ms.is_some() => "forked",
        Some(status) if status.refusal.is_some() => "refused",
        Some(status) if status.is_leaving => "leaving",
        Some(status) if status.is_ready() => "running",
        Some(status) if status.peer_id.is_some() => "connecting",
        Some(_) => "joining",
    }
}

pub(super) fn read_state(config_path: &Path) -> Result<(&'static str, Option<PeerStatus>)> {
    // A process that starts or exits between these calls also has no status.
    let was_running = is_peer_running(config_path)?;
    let status = read_status(config_path)?;
    Ok((describe_state(status.as_ref(), was_running && is_peer_running(config_path)?), status))
}

async fn report_status(config_path: &Path, timeout_s: Option<u32>) -> Result<Report> {
    let config = PeerConfig::load(config_path)?;
    let deadline = compute_deadline(timeout_s.unwrap_or(0));
    let (mut state, mut status) = read_state(config_path)?;
    while state != "running" && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        (state, status) = read_state(config_path)?;
    }
    let network_time_ms = status.as_ref().and_then(|status| status.epoch_time_ms);
    let usage = ResourceUsage::measure(&config, config_path, network_time_ms)?;
    let report = build_status_report(&config, state, status.as_ref(), usage);
    ensure!(
        timeout_s.is_none() || report.json["state"] == "running",
        NetworkUnavailable(format!("the timeout of --wait has expired\n{}", report.text))
    );
    Ok(report)
}

fn build_status_report(
    config: &PeerConfig,
    state: &str,
    status: Option<&PeerStatus>,
    usage: ResourceUsage,
) -> Report {
    let reason = match state {
        "stalled" => Some(STALL_REASON.to_owned()),
        "forked" => Some(FORK_REASON.to_owned()),
        _ => status.and_then(|status| {
            let issuer_reason = status
                .issuer_fault
                .map(|fault| format!("the peer issues no storage token: {fault}"));
            let lacks_link = state == "connecting" && status.lacks_link();
            (status.refusal.clone().or(status.departure_cause.map(|cause| cause.to_string())))
                .or(status.address_fault.clone())
                .or(issuer_reason)
                .or(lacks_link.then(|| MISSING_LINK_REASON.to_owned()))
        }),
    };
    let mut text = format!("State: {state}\n");
    if let Some(reason) = &reason {
        text += &format!("Reason: {reason}\n");
    }
    if let Some(warning) = status.and_then(PeerStatus::describe_wrong_clock) {
        text += &format!("Warning: {warning}\n");
    }
    if let Some(penalty) = status.and_then(|status| status.penalty) {
        text += &format!("Warning: {penalty}\n");
    }
    if status.is_some_and(|status| status.is_directory_stalled) {
        text += "Warning: the peer has had no new directory epoch for 30 s\n";
    }
    if status.is_some_and(|status| status.has_stopped_voting) {
        text += "Warning: the peer has stopped voting; unless a recovery follows, replace it\n";
    }
    let address = (status.and_then(|status| status.address))
        .map_or_else(|| config.get_advertised_address(), Into::into);
    text += &format!("Address: {address}\n");
    if let Some(status @ PeerStatus { peer_id: Some(peer_id), role: Some(role), .. }) = status {
        let role = format!("{role:?}").to_lowercase();
        let authority_note = if status.is_authority { ", authority" } else { "" };
        text += &format!("Peer ID: {peer_id} ({role}{authority_note})\n");
        text += &format!("Seats: {}\nEpoch: {}\n", status.seat_count, status.epoch);
    }
    let describe_usage = |used_bytes, cap: Option<ByteSize>| {
        let used = ByteSize(used_bytes).display().si();
        cap.map_or(format!("{used}, no cap"), |cap| format!("{used} of {}", cap.display().si()))
    };
    text += &format!("Disk: {}\n", describe_usage(usage.disk_bytes, config.max_disk));
    if let Some(used_bytes) = usage.monthly_traffic_bytes {
        let traffic = describe_usage(used_bytes, config.max_monthly_traffic);
        text += &format!("Traffic in the last 31 days: {traffic}\n");
    }
    let json = json!({
        "state": state,
        "reason": reason,
        "advertised_address": address,
        "pid": status.map(|status| status.pid),
        "peer_id": status.and_then(|status| status.peer_id),
        "role": status.and_then(|status| status.role),
        "is_authority": status.map(|status| status.is_authority),
        "seat_count": status.map(|status| status.seat_count),
        "penalty": status.and_then(|status| status.penalty),
        "epoch": status.map(|status| status.epoch),
        "clock_offset_s": status.and_then(|status| status.clock_offset_s),
        "is_clock_wrong": status.map(PeerStatus::is_clock_wrong),
        "is_directory_stalled": status.map(|status| status.is_directory_stalled),
        "unreadable_record_count": status.map(PeerStatus::count_unreadable_records),
        "disk_bytes": usage.disk_bytes,
        "max_disk_bytes": config.max_disk.map(|cap| cap.as_u64()),
        "monthly_traffic_bytes": usage.monthly_traffic_bytes,
        "max_monthly_traffic_bytes": config.max_monthly_traffic.map(|cap| cap.as_u64()),
    });
    Report { text, json }
}

fn delete_directory_log(config_path: &Path, session: &Session) -> Result<Report> {
    let config = PeerConfig::load(config_path)?;
    ensure!(!is_peer_running(config_path)?, "the peer is running; stop it first");
    verify_store_is_mounted(config_path, &config.get_store_path())?;
    if !session.is_confirmed {
        ask_confirmation(
            "The peer will erase its shares from handoffs that the others have lost. Rejoin?",
        )?;
    }
    config.reset_directory_log()?;
    print_progress("Start the peer again.");
    Ok(Report::from_json(json!({ "state": "down" })))
}

pub(super) async fn fetch_directory(config: &PeerConfig) -> Result<Directory> {
    DirectoryClient::default().fetch_directory(&read_network_file(&config.network_file)?).await
}

async fn leave_network(config_path: &Path, session: &Session) -> Result<Report> {
    let config = PeerConfig::load(config_path)?;
    verify_store_is_mounted(config_path, &config.get_store_path())?;
    let identity_key = config.read_identity_key()?.verifying_key();
    let find_peer_id = |directory: &Directory| {
        // The shards of a removed peer may still need its shares until they are repaired.
        let (peer_id, peer) = directory.find_peer(&identity_key)?;
        let is_removed = peer.status == directory::PeerStatus::Removed;
        (!is_removed || directory.get_seat_count(peer_id) > 0).then_some(peer_id)
    };
    let mut directory = fetch_directory(&config).await?;
    ensure!(
        find_peer_id(&directory).is_none_or(|peer_id| has_successors(&directory, peer_id)),
        "{NO_SUCCESSOR_REASON}"
    );
    ensure!(
        find_peer_id(&directory)
            .is_none_or(|peer_id| !directory.is_irreplaceable_authority(peer_id)),
        "this peer is an authority, and no designated machine can replace it; ask a partner group \
         to run `tiwa group designate` for another peer first"
    );
    if !session.is_confirmed {
        ask_confirmation("Hand off all seats and leave the network?")?;
    }
    if drain_process(&config, config_path).await? {
        directory = fetch_directory(&config).await?;
    }
    ensure!(
        find_peer_id(&directory).is_none(),
        "the peer is stopped, but has not left; start it and run this command again"
    );
    let stored_count = count_stored_configurations(&config)?;
    ensure!(
        stored_count == 0,
        "the peer is stopped, but its successors may still need its shares of {stored_count} \
         configurations; start it and run this command again"
    );
    print_progress(&format!("The peer has left. You can delete {:?}.", config.data_dir));
    Ok(Report::from_json(json!({ "state": "left" })))
}

fn has_successors(directory: &Directory, peer_id: PeerId) -> bool {
    directory.iter_seated_shards(peer_id).next().is_none_or(|shard| {
        let successors = compute_target_configuration(directory, shard, &[peer_id]);
        successors.find_member_index(peer_id).is_none()
    })
}

/// Asks the peer's process to leave, and waits until it has ended. Returns false if none ran.
async fn drain_process(config: &PeerConfig, config_path: &Path) -> Result<bool> {
    let (mut signalled_pid, mut printed_count) = (None, None);
    let (mut progressed_at, mut checked_at) = (Instant::now(), Instant::now());
    loop {
        let (state, status) = read_state(config_path)?;
        ensure!(state != "stalled", "the peer cannot hand off its seats: {STALL_REASON}");
        let Some(status) = status else { return Ok(signalled_pid.is_some()) };
        // A process that has replaced the first one may not know of the request.
        if signalled_pid.replace(status.pid) != Some(status.pid) {
            kill(Pid::from_raw(status.get_local_pid()?.try_into()?), Signal::SIGUSR1)
                .context("cannot signal the peer; run this command as the peer's user")?;
            print_progress("The peer is leaving. It continues if this command is interrupted.");
        }
        if printed_count.replace(status.seat_count) != Some(status.seat_count) {
            print_progress(&format!("Seats to hand off: {}", status.seat_count));
            progressed_at = Instant::now();
        }
        ensure!(
            progressed_at.elapsed() < HANDOFF_TIMEOUT,
            NetworkUnavailable(format!(
                "the peer has handed off no seat for {} s, and keeps trying",
                HANDOFF_TIMEOUT.as_secs()
            ))
        );
        // Another peer may have started to leave at the same time.
        if progressed_at.max(checked_at).elapsed() >= SUCCESSOR_CHECK_INTERVAL {
            if let (Some(peer_id), Ok(directory)) = (status.peer_id, fetch_directory(config).await)
            {
                ensure!(
                    has_successors(&directory, peer_id),
                    "{NO_SUCCESSOR_REASON}; the peer keeps serving until then"
                );
            }
            checked_at = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
}
