//! The event loop that runs the directory node.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{
    directory::{
        Directory, DirectoryAction, DirectoryNode, Entry, LinkRate, Membership, NodeConfig, PeerId,
        encode_rejoin_record,
    },
    link::DirectChannel,
    overlay::{LinkReport, NeighborReport},
    placement::ConfigurationId,
    register::StoreError,
    time::MonotonicTime,
};
use tiwa_storage::DirectoryLog;
use tokio::sync::{mpsc, watch};

use crate::{
    PeerConfig, PeerError,
    daemon::PeerContext,
    direct_links::{DirectLinks, DirectMessage},
    onion_keyring::OnionKeyring,
    peer_view::PeerView,
    status::DiskThread,
    system_clocks::{SystemClocks, get_wall_time_ms},
};

/// Most messages that share one sync.
const MAX_BATCH_MESSAGES: usize = 32;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Ten times the interval between the epochs of an idle log.
const STALL_THRESHOLD: Duration = Duration::from_secs(30);

/// A running directory announces a peer sooner.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Input from the peer's other threads.
pub enum DirectoryCommand {
    /// When each overlay link last received bytes, the relay's measurement if it has a new one, and the
    /// neighbours that delay its frames.
    ReportLinks(Vec<(PeerId, MonotonicTime)>, Option<LinkReport>, NeighborReport),
    /// The link rate that fits this guard's demand.
    SetDemand(LinkRate),
    SubmitEntry(Box<Entry>),
    ExpireOnionKey(OnionPublicKey),
    /// The seals that the shard host lacks, and the time of that observation.
    SetMissingSeals(Vec<(PeerId, ConfigurationId)>, MonotonicTime),
    SetIssuerFailed(bool),
    SetFullGeneration(u32),
    SetLinkOutage(bool),
    SetStoreFull(bool),
    SetDiskOverloaded(bool),
    SetRelayRefusal(bool),
    SetAddress(std::net::SocketAddr),
    Leave,
}

pub struct DirectoryChannels {
    pub context: Arc<PeerContext>,
    pub links: Arc<DirectLinks>,
    pub messages: mpsc::Receiver<DirectMessage>,
    pub authority_messages: mpsc::Receiver<DirectMessage>,
    pub commands: mpsc::Receiver<DirectoryCommand>,
    pub view: watch::Sender<PeerView>,
    pub seal_demands: mpsc::Sender<ConfigurationId>,
}

/// Reports a log that has stalled or forked.
struct LogProgress {
    epoch: u64,
    advanced_at: MonotonicTime,
    next_check_at: MonotonicTime,
}

impl LogProgress {
    fn publish_status(&mut self, node: &DirectoryNode, context: &PeerContext) {
        let (now, directory) = (context.clock.now(), node.get_directory());
        self.next_check_at = now + CHECK_INTERVAL;
        if directory.epoch() > self.epoch {
            (self.epoch, self.advanced_at) = (directory.epoch(), now);
        }
        let is_stalled = now >= self.advanced_at + STALL_THRESHOLD;
        let lost_period_ms = node.get_lost_period().map(|lost| (lost.start_ms, lost.end_ms));
        context.status.update_status(|status| {
            if is_stalled && !status.is_directory_stalled {
                tracing::warn!(epoch = self.epoch, "the directory has made no epoch for 30 s");
            }
            if lost_period_ms.is_some() && status.lost_period_ms.is_none() {
                tracing::warn!(
                    epoch = self.epoch,
                    "other peers were rolled back and have lost this epoch; see `tiwa peer status`"
                );
            }
            (status.is_directory_stalled, status.lost_period_ms) = (is_stalled, lost_period_ms);
            status.has_stopped_voting = node.has_stopped_voting();
            status.recovery_count = directory.count_recoveries();
        });
    }
}

impl PeerConfig {
    /// Makes a stopped peer discard its directory log, and follow that of the other peers.
    pub fn reset_directory_log(&self) -> Result<(), PeerError> {
        let path = self.get_directory_log_path();
        let (mut log, _) = DirectoryLog::open(&path).map_err(PeerError::for_file(&path))?;
        let records = [(0, encode_rejoin_record())];
        match log.write_records(&records) {
            Err(StoreError::Damaged(_)) => log.rebuild(&records).map(drop),
            result => result,
        }
        .map_err(PeerError::for_file(&path))
    }
}

/// Also follows the log after a departure, until the storage thread has erased every share.
pub async fn run_directory(mut channels: DirectoryChannels) -> Result<(), PeerError> {
    let context = channels.context.clone();
    let (config, clock) = (&context.config, context.clock);
    let path = config.get_directory_log_path();
    let (mut log, stored_records) =
        DirectoryLog::open(&path).map_err(PeerError::for_file(&path))?;
    let mut keyring = OnionKeyring::generate(clock.now());
    let node_config = NodeConfig {
        identity_key: context.identity_key.clone(),
        address: config.get_advertised_address().get_initial_address(),
        onion_key: keyring.get_public_key(),
        credential: config.credential,
        join_ticket: config.join_ticket,
        bootstrap_keys: context
            .network
            .bootstrap_peers
            .iter()
            .map(|peer| peer.identity_key)
            .collect(),
    };
    let genesis = context.view.borrow().directory.clone();
    let mut node = DirectoryNode::new(
        node_config,
        genesis,
        &stored_records,
        get_wall_time_ms(&context),
        clock.now(),
        &mut rand::rng(),
    )
    .map_err(PeerError::for_file(&path))?;
    config.apply_voting_stop(&mut node)?;
    let mut progress = LogProgress {
        epoch: node.get_directory().epoch(),
        advanced_at: clock.now(),
        next_check_at: clock.now(),
    };
    let mut system_clocks = SystemClocks::load(&config.data_dir, &mut node);
    // A copy of the log, from which it is rebuilt if the disk damages it while the peer runs.
    let mut records: Vec<_> = (0..).zip(stored_records).collect();
    channels.publish_directory(node.get_directory().clone(), &mut node, &mut keyring);
    loop {
        context.status.record_progress(DiskThread::Directory);
        if clock.now() >= progress.next_check_at {
            config.apply_voting_stop(&mut node)?;
            progress.publish_status(&node, &context);
            let was_overdue = context.view.borrow().is_announcement_overdue;
            if was_overdue != is_announcement_overdue(&node, clock.now()) {
                channels.publish_directory(node.get_directory().clone(), &mut node, &mut keyring);
            }
        }
        let mut actions: Vec<_> = std::iter::from_fn(|| node.poll_action()).collect();
        let is_idle = actions.is_empty();
        if let Some(first_index) = take_records(&mut actions, &mut records) {
            log = match log.write_records(&records[first_index..]) {
                Err(StoreError::Damaged(_)) => log.rebuild(&records),
                result => result.map(|()| log),
            }
            .map_err(PeerError::for_file(&path))?;
        }
        for action in actions {
            match action {
                DirectoryAction::Send { peer, bytes } => {
                    channels.links.send_message(peer, DirectChannel::Directory, bytes)
                }
                DirectoryAction::DirectoryUpdated(directory) => {
                    config.remove_ended_voting_stop(&directory);
                    channels.publish_directory(directory, &mut node, &mut keyring)
                }
                // The queue has room for every seat of a peer.
                DirectoryAction::SealDemanded(configuration) => {
                    let _ = channels.seal_demands.try_send(configuration);
                }
                DirectoryAction::Persist { .. } => {}
            }
        }
        match node.get_membership() {
            // A peer that was not listed departs without an epoch.
            Membership::Departed if context.view.borrow().membership != Membership::Departed => {
                channels.publish_directory(node.get_directory().clone(), &mut node, &mut keyring)
            }
            Membership::Superseded => return Err(PeerError::Superseded),
            _ if is_idle => {
                channels.wait_for_input(&mut node, &mut keyring, &mut system_clocks).await
            }
            _ => {}
        }
    }
}

impl DirectoryChannels {
    async fn wait_for_input(
        &mut self,
        node: &mut DirectoryNode,
        keyring: &mut OnionKeyring,
        system_clocks: &mut SystemClocks,
    ) {
        let clock = self.context.clock;
        let (mut messages, mut authority_messages) = (Vec::new(), Vec::new());
        tokio::select! {
            () = clock.sleep_until(Some(node.poll_timeout())) => {
                system_clocks.update_node(node, &self.context);
                node.handle_timeout(clock.now());
            }
            Some(command) = self.commands.recv() => handle_command(node, keyring, command, clock.now()),
            1.. = self.messages.recv_many(&mut messages, MAX_BATCH_MESSAGES) => {}
            1.. = self.authority_messages.recv_many(&mut authority_messages, MAX_BATCH_MESSAGES) => {}
        }
        for (sender, bytes) in authority_messages.into_iter().chain(messages) {
            node.handle_message(sender, &bytes, clock.now());
        }
    }

    fn publish_directory(
        &self,
        directory: Arc<Directory>,
        node: &mut DirectoryNode,
        keyring: &mut OnionKeyring,
    ) {
        // The membership belongs to the node's latest epoch, which a later action publishes.
        if directory.epoch() < node.get_directory().epoch() {
            return;
        }
        let (now, membership) = (self.context.clock.now(), node.get_membership());
        let mut view = self.view.borrow().clone();
        match membership {
            _ if membership == view.membership => {}
            Membership::Refused(error) => tracing::warn!(%error, "the directory refuses this peer"),
            _ => tracing::info!(epoch = directory.epoch(), ?membership, "membership changed"),
        }
        view.update_directory(directory.clone(), membership, is_announcement_overdue(node, now));
        node.set_watched_peers(view.links.iter().map(|link| link.remote_id), now);
        let listed_key =
            view.get_peer_id().and_then(|peer_id| directory.get_peer(peer_id)?.onion_key);
        if let Some(onion_key) = keyring.handle_epoch(listed_key, now) {
            node.rotate_onion_key(onion_key, now);
        }
        view.onion_keys = keyring.list_keys();
        view.has_rejoined = node.has_rejoined();
        view.has_outdated_disk = node.has_outdated_disk();
        // Only a change of the peers or the membership replaces `links`. An activation does not.
        let has_same_links = Arc::ptr_eq(&view.links, &self.view.borrow().links);
        self.context.status.update_status(|status| {
            // The other threads set these again once they have applied the change.
            if status.directory_hash != directory.get_public_hash() {
                status.is_connected &= has_same_links;
                status.is_serving = false;
            }
            status.peer_id = view.get_peer_id();
            status.role = view.get_role();
            status.is_authority =
                status.peer_id.is_some_and(|peer_id| directory.get_authorities().contains(peer_id));
            status.epoch = directory.epoch();
            status.epoch_time_ms = status.peer_id.map(|_| directory.time_ms());
            status.directory_hash = directory.get_public_hash();
        });
        self.view.send_replace(view);
    }
}

/// `now` is the time since the start of the process.
fn is_announcement_overdue(node: &DirectoryNode, now: MonotonicTime) -> bool {
    node.get_membership() == Membership::Announcing
        && now.0 >= ANNOUNCEMENT_TIMEOUT
        && node.get_lost_period().is_none()
}

fn handle_command(
    node: &mut DirectoryNode,
    keyring: &mut OnionKeyring,
    command: DirectoryCommand,
    now: MonotonicTime,
) {
    match command {
        DirectoryCommand::ReportLinks(received_times, report, neighbors) => {
            node.set_stalled_peers(neighbors.stalled_peers, now);
            for (peer_id, received_at) in received_times {
                node.handle_bytes_received(peer_id, received_at);
            }
            if let Some(report) = report {
                if report.is_missing_ticks {
                    node.report_missed_ticks(report.link_rate, now);
                }
                node.set_slow_peers([report.slow_peers, neighbors.slow_peers].concat());
            }
        }
        DirectoryCommand::SetDemand(link_rate) => node.set_demanded_link_rate(link_rate, now),
        DirectoryCommand::SubmitEntry(entry) => {
            // A client may have sent any other entry, and no line may date its connection.
            let is_activation = matches!(*entry, Entry::Activation(_));
            if let Err(error) = node.submit_entry(*entry, now)
                && is_activation
            {
                tracing::debug!(%error, "activation not submitted");
            }
        }
        DirectoryCommand::SetMissingSeals(seals, observed_at) => {
            node.set_missing_seals(&seals, observed_at)
        }
        DirectoryCommand::ExpireOnionKey(key) => keyring.expire_key(key),
        DirectoryCommand::SetFullGeneration(number) => node.set_full_generation(number, now),
        DirectoryCommand::SetIssuerFailed(is_failed) => node.set_issuer_failed(is_failed, now),
        DirectoryCommand::SetLinkOutage(has_outage) => node.set_link_outage(has_outage, now),
        DirectoryCommand::SetRelayRefusal(is_refusing) => node.set_relay_refusal(is_refusing, now),
        DirectoryCommand::SetDiskOverloaded(is_slow) => node.set_disk_overloaded(is_slow, now),
        DirectoryCommand::SetStoreFull(is_full) => node.set_store_full(is_full, now),
        DirectoryCommand::SetAddress(address) => node.set_address(address, now),
        DirectoryCommand::Leave => node.request_departure(now),
    }
}

/// Moves the records of `actions` into `records`, and returns the lowest index that changed.
fn take_records(
    actions: &mut [DirectoryAction],
    records: &mut Vec<(u32, Vec<u8>)>,
) -> Option<usize> {
    let changed_indexes = actions.iter_mut().filter_map(|action| {
        let DirectoryAction::Persist { index, bytes } = action else { return None };
        records.truncate(*index as usize);
        records.push((*index, std::mem::take(bytes)));
        Some(records.len() - 1)
    });
    changed_indexes.min()
}
