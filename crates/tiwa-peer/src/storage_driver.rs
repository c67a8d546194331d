//! The event loop that runs the shard host on the peer's store.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::{Entry, EntryError, Membership, Role},
    handoff::{HostAction, ShardHost},
    link::DirectChannel,
    overlay::CircuitHandle,
    placement::ConfigurationId,
    register::{IncomingRequest, RecordStore, StoreError},
    release::encode_guard_heartbeat,
    time::MonotonicTime,
};
use tiwa_storage::DiskStore;
use tokio::{sync::mpsc, time::MissedTickBehavior};

use crate::{
    DepartureCause, PeerError, ShardReport,
    batched_store::BatchedStore,
    daemon::PeerContext,
    direct_links::{DirectLinks, DirectMessage},
    directory_driver::DirectoryCommand,
    feed_server::FeedQuery,
    logging::log_untimed_warning,
    overdue_releases::OverdueReleaseMonitor,
    peer_view::PeerView,
    status::DiskThread,
};

/// Most requests that share one sync.
const MAX_BATCH_REQUESTS: usize = 128;
/// Peer messages share one sync for at least this long, unless a client request is waiting.
const IDLE_BATCH_DURATION: Duration = Duration::from_millis(20);
/// The longest that a batch of peer messages delays client requests.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(500);
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// The peer is backlogged once its handoff inbox has not been empty for this long.
const BACKLOG_THRESHOLD: Duration = Duration::from_secs(1);
/// After 10 minutes, 7 members' confirmations are enough to erase a configuration.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(660);
/// A new guard waits this long for its store to be empty. Rows that an unconfirmed shard needs can
/// stay indefinitely, and the directory already counts on the guard.
const PROMOTION_ERASURE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct StorageChannels {
    pub context: Arc<PeerContext>,
    pub links: Arc<DirectLinks>,
    pub handoff_messages: mpsc::Receiver<DirectMessage>,
    pub repair_messages: mpsc::Receiver<DirectMessage>,
    pub seal_demands: mpsc::Receiver<ConfigurationId>,
    pub feed_queries: mpsc::Receiver<FeedQuery>,
    pub requests: mpsc::Receiver<(CircuitHandle, IncomingRequest)>,
    pub replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
}

/// Runs until a shutdown, or until the peer has left the network and erased every share.
pub async fn run_storage(mut channels: StorageChannels) -> Result<(), PeerError> {
    let context = channels.context.clone();
    let path = context.config.get_store_path();
    let (mut store, damage) =
        DiskStore::open_or_recover(&path).map_err(PeerError::for_file(&path))?;
    if let Some(error) = damage {
        tracing::warn!(%error, "kept the store's readable rows; handoffs restore the rest");
    }
    let history_path = context.config.get_commit_history_path();
    if store.mark_old_copy(&history_path).map_err(PeerError::for_file(&path))? {
        tracing::warn!(?path, "the store is an old copy, so it confirms none of its records");
    }
    if let Err(error) = store.start_commit_history(&history_path) {
        tracing::warn!(%error, ?history_path, "cannot record the commit count of the store");
    }
    if let Some(cap) = context.config.max_disk {
        store.set_max_bytes(cap.as_u64()).map_err(PeerError::for_file(&path))?;
    }
    let mut store = BatchedStore::new(store);
    let mut host = ShardHost::new(context.identity_key.clone(), context.config.repair_bytes_per_s);
    let (clock, mut views, mut rng) = (context.clock, context.view.clone(), rand::rng());
    let mut view = views.borrow().clone();
    let mut timer = tokio::time::interval(TIMER_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut has_logged_error, mut has_logged_capacity, mut departed_at) = (false, false, None);
    let (mut inbox_empty_at, mut has_missing_seals) = (clock.now(), false);
    let mut sync_duration = Duration::ZERO;
    let mut overdue_releases = OverdueReleaseMonitor::default();
    let (mut stated_is_full, mut guard_since) = (None, None);
    let (mut guard_heartbeats, heartbeat) =
        (context.guard_heartbeats.subscribe(), encode_guard_heartbeat());
    loop {
        let (mut requests, mut peer_message) = (Vec::new(), None);
        let (mut seal_demand, mut is_tick) = (None, false);
        tokio::select! {
            _ = views.changed() => views.mark_changed(),
            1.. = channels.requests.recv_many(&mut requests, MAX_BATCH_REQUESTS) => {}
            Some(message) = channels.handoff_messages.recv() => peer_message = Some(message),
            Some(message) = channels.repair_messages.recv() => peer_message = Some(message),
            Some(configuration) = channels.seal_demands.recv() => seal_demand = Some(configuration),
            Some(query) = channels.feed_queries.recv() => query.answer_from(&mut host, clock.now()),
            _ = timer.tick() => is_tick = true,
        }
        context.status.record_progress(DiskThread::Storage);
        let started_at = clock.now();
        // Clients go first, and do not wait for the sync of a handoff's writes.
        store.defer_syncs(false);
        let waiting = std::iter::from_fn(|| channels.requests.try_recv().ok());
        let (handles, requests): (Vec<_>, Vec<_>) =
            requests.into_iter().chain(waiting).take(MAX_BATCH_REQUESTS).unzip();
        let replies = host.handle_requests(&mut store, &requests, clock.now());
        for reply in handles.into_iter().zip(replies.iter().map(encode)) {
            channels.replies.send(reply).await.map_err(|_| PeerError::ThreadStopped)?;
        }
        store.defer_syncs(true);
        if context.is_shutting_down.load(Ordering::Relaxed) {
            host.handle_shutdown(&mut store, clock.now(), &mut rng);
            return store.finish_batch().map_err(PeerError::for_file(&path));
        }
        host.set_backlogged(clock.now() >= inbox_empty_at + BACKLOG_THRESHOLD);
        // An unanswered demand removes this peer, so all of them precede other handoff work.
        while let Some(configuration) =
            seal_demand.take().or_else(|| channels.seal_demands.try_recv().ok())
        {
            host.handle_seal_demand(&mut store, configuration, clock.now(), &mut rng);
        }
        if is_tick {
            store.store.update_capacity();
            let is_full = store.is_full();
            if stated_is_full.replace(is_full) != Some(is_full) {
                channels.send_command(DirectoryCommand::SetStoreFull(is_full)).await;
            }
            if store.is_full() && !std::mem::replace(&mut has_logged_capacity, true) {
                log_untimed_warning(format_args!(
                    "{path:?} is full, so the peer refuses new records and seats"
                ));
            }
            if guard_heartbeats.has_changed().unwrap_or(false) {
                let guard_id = *guard_heartbeats.borrow_and_update();
                host.handle_peer_message(&mut store, guard_id, &heartbeat, clock.now(), &mut rng);
            }
            host.handle_timeout(&mut store, clock.now(), &mut rng);
            overdue_releases.handle_tick(&mut store, &view.directory, clock.now());
            let is_guard = view.get_role() == Some(Role::Guard);
            guard_since = is_guard.then(|| guard_since.unwrap_or(clock.now()));
            publish_status(&context, &view, &host, &mut store, guard_since);
            let seals = host.get_missing_seals().to_vec();
            if std::mem::replace(&mut has_missing_seals, !seals.is_empty()) || has_missing_seals {
                channels.send_command(DirectoryCommand::SetMissingSeals(seals, clock.now())).await;
            }
        }
        // The sender of a message may already act on an epoch that this peer has just received.
        match views.has_changed() {
            Ok(true) => {
                view = views.borrow_and_update().clone();
                // With incarnation 0, the host caches feeds, but takes no seat for its own.
                let incarnation = (view.get_incarnation().map(|(_, incarnation)| incarnation))
                    .or(view.find_unannounced_guard().map(|_| 0));
                host.set_rejoined(view.has_rejoined);
                host.set_outdated(view.has_outdated_disk);
                host.handle_directory(
                    &mut store,
                    view.directory.clone(),
                    incarnation,
                    clock.now(),
                    &mut rng,
                );
            }
            Ok(false) => {}
            // The directory thread has ended, and its result ends the process.
            Err(_) => std::future::pending().await,
        }
        // Peers get as much time as the rest of the iteration took. On a slow disk a client request
        // is always waiting, and yielding to it at once would leave one peer message for each sync.
        let batch_start = clock.now();
        let reserved_duration =
            MAX_BATCH_DURATION.min(batch_start.duration_since(started_at) + sync_duration);
        while let Some((sender_key, message)) = match peer_message.take() {
            None => channels.receive_queued_message().await,
            message => message,
        } {
            if let Some((sender_id, _)) = view.directory.find_known_peer(&sender_key) {
                host.handle_peer_message(&mut store, sender_id, &message, clock.now(), &mut rng);
            }
            let elapsed = clock.now().duration_since(batch_start);
            if elapsed >= reserved_duration
                && (elapsed >= IDLE_BATCH_DURATION || !channels.requests.is_empty())
            {
                break;
            }
        }
        let sync_start = clock.now();
        if !has_queued_message(&channels.handoff_messages) {
            inbox_empty_at = sync_start;
        }
        store.finish_batch().map_err(|error| match error {
            StoreError::Damaged(_) => PeerError::StoreDamaged(error),
            StoreError::Unavailable(_) => PeerError::for_file(&path)(error),
        })?;
        sync_duration = clock.now().duration_since(sync_start);
        while let Some(action) = host.poll_action() {
            channels.perform_action(action, &view).await;
        }
        if let Some(error) = host.poll_store_error() {
            log_store_error(&error, &mut has_logged_error);
        }
        if let Some(cause) = find_permanent_refusal(&view) {
            drop(store);
            DiskStore::erase_store(&path).map_err(PeerError::for_file(&path))?;
            return Err(PeerError::Departed(cause));
        }
        if is_tick && view.membership == Membership::Departed {
            let held_count = store.list_configurations().len();
            if held_count == 0 {
                return Ok(());
            }
            if clock.now() >= *departed_at.get_or_insert(clock.now()) + ERASURE_TIMEOUT {
                return Err(PeerError::for_file(&path)(format!(
                    "the peer has left, but its successors may still need its shares of \
                     {held_count} configurations; start the peer again, and then leave again"
                )));
            }
        }
    }
}

/// Returns why a peer without a seat can never announce itself again, so that no handoff can use its
/// shares.
fn find_permanent_refusal(view: &PeerView) -> Option<DepartureCause> {
    match view.membership {
        Membership::Refused(EntryError::Revoked) => Some(DepartureCause::Revoked),
        // An old directory may lack the group.
        Membership::Refused(EntryError::UnknownGroup(group)) => {
            view.directory.groups().get(usize::from(group.0)).map(|_| DepartureCause::GroupExpelled)
        }
        _ => None,
    }
}

/// Unlike `is_empty`, the capacity also counts the links that wait to enqueue a message.
fn has_queued_message(inbox: &mpsc::Receiver<DirectMessage>) -> bool {
    inbox.capacity() < inbox.max_capacity()
}

impl StorageChannels {
    /// Waits only for a message that a link has already received.
    async fn receive_queued_message(&mut self) -> Option<DirectMessage> {
        if !has_queued_message(&self.handoff_messages) && !has_queued_message(&self.repair_messages)
        {
            return None;
        }
        tokio::select! {
            biased;
            message = self.handoff_messages.recv() => message,
            message = self.repair_messages.recv() => message,
            // The waiting link may have closed.
            () = tokio::time::sleep(IDLE_BATCH_DURATION) => None,
        }
    }

    async fn perform_action(&self, action: HostAction, view: &PeerView) {
        match action {
            HostAction::Send { to, message, is_bulk } => {
                let Some(peer) = view.directory.get_known_peer(to) else { return };
                self.context
                    .status
                    .update_status(|status| status.repair_sent_bytes += message.len() as u64);
                let channel = if is_bulk { DirectChannel::Repair } else { DirectChannel::Handoff };
                self.links.send_message(peer.identity_key, channel, message);
            }
            HostAction::SubmitActivation(activation) => {
                let entry = Box::new(Entry::Activation(*activation));
                self.send_command(DirectoryCommand::SubmitEntry(entry)).await
            }
        }
    }

    async fn send_command(&self, command: DirectoryCommand) {
        // This fails only while the process is ending.
        let _ = self.context.directory_commands.send(command).await;
    }
}

/// A request may have caused the error, so the line has no timestamp and is not repeated.
fn log_store_error(error: &StoreError, has_logged_error: &mut bool) {
    if !std::mem::replace(has_logged_error, true) {
        log_untimed_warning(error);
    }
}

fn publish_status(
    context: &PeerContext,
    view: &PeerView,
    host: &ShardHost,
    store: &mut impl RecordStore,
    guard_since: Option<MonotonicTime>,
) {
    let shards = host.get_status();
    let is_guard = guard_since.is_some();
    let is_serving = if let Some(since) = guard_since {
        context.clock.now() >= since + PROMOTION_ERASURE_TIMEOUT
            || store.list_configurations().is_empty()
    } else {
        let serving_count = shards.iter().filter(|shard| shard.is_serving).count();
        view.get_peer_id()
            .is_some_and(|peer_id| view.directory.get_seat_count(peer_id) as usize == serving_count)
    };
    context.accepts_clients.store(is_guard && is_serving, Ordering::Relaxed);
    let reports = shards.iter().map(|shard| ShardReport {
        shard: shard.configuration.shard,
        configuration_number: shard.configuration.number,
        has_all_shares: shard.has_all_shares,
        unerased_count: shard.unerased_count,
        unreadable_record_count: shard.loss.unreadable_record_count,
        lacks_fragments: shard.loss.lacks_fragments,
        awaits_members: shard.loss.awaits_members,
        seal_to_activation_ms: shard.last_seal_duration.map(|duration| duration.as_millis() as u64),
    });
    context.status.update_status(|status| {
        status.is_serving = is_serving && status.directory_hash == view.directory.get_public_hash();
        status.shards = reports.collect();
    });
}
