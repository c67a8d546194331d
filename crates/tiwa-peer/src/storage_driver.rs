//! The event loop that runs the shard host on the peer's store.

use std::{
    mem,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use rand::rngs::ThreadRng;
use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::{Entry, EntryError, Membership, Role},
    handoff::{HostAction, ShardHost},
    link::DirectChannel,
    overlay::CircuitHandle,
    placement::ConfigurationId,
    register::{RecordStore, StoreError},
    time::MonotonicTime,
};
use tiwa_storage::{Checkpointer, DiskStore};
use tokio::sync::{mpsc, watch};

use crate::{
    DepartureCause, PeerConfig, PeerError, ShardReport,
    batched_store::BatchedStore,
    daemon::{PeerContext, run_task},
    direct_links::{DirectLinks, DirectMessage},
    directory_driver::DirectoryCommand,
    escrow_log::{EscrowLog, is_escrow_disabled},
    feed_server::FeedQuery,
    gauge_sampler::GaugeSampler,
    logging::log_untimed_warning,
    overdue_releases::OverdueReleaseMonitor,
    peer_view::PeerView,
    read_driver::{QueuedRequest, ReadDriver},
    status::{DiskThread, PenaltyReport},
    sync_monitor::SyncMonitor,
};

/// Most requests that share one sync.
const MAX_BATCH_REQUESTS: usize = 128;
/// Peer messages share one sync for at least this long, unless a client request is waiting.
const IDLE_BATCH_DURATION: Duration = Duration::from_millis(20);
/// The longest that a batch of peer messages delays client requests.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(500);
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two steps of a checkpoint.
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(250);
/// The peer is backlogged once its handoff inbox has not been empty for this long.
const BACKLOG_THRESHOLD: Duration = Duration::from_secs(1);
/// The storage thread then gets a third of another thread's share of a busy core. A late frame or
/// read delays many clients, and a late handoff none.
const NICE_INCREMENT: i32 = 5;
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
    pub requests: mpsc::Receiver<QueuedRequest>,
    pub replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
}

/// What woke the event loop.
#[derive(Default)]
struct Event {
    requests: Vec<QueuedRequest>,
    peer_message: Option<DirectMessage>,
    seal_demand: Option<ConfigurationId>,
}

struct StorageDriver {
    channels: StorageChannels,
    context: Arc<PeerContext>,
    path: PathBuf,
    store: BatchedStore<DiskStore>,
    host: ShardHost,
    rng: ThreadRng,
    views: watch::Receiver<PeerView>,
    view: PeerView,
    /// Compared with the clock, because a runtime fires no timer while its task always has input.
    tick_at: MonotonicTime,
    overdue_releases: OverdueReleaseMonitor,
    escrow_log: EscrowLog,
    gauges: GaugeSampler,
    /// When the handoff inbox was last empty.
    inbox_empty_at: MonotonicTime,
    /// The duration of the latest batch's sync.
    sync_duration: Duration,
    sync_monitor: SyncMonitor,
    stated_is_full: Option<bool>,
    has_missing_seals: bool,
    has_logged_error: bool,
    has_logged_capacity: bool,
    guard_since: Option<MonotonicTime>,
    departed_at: Option<MonotonicTime>,
}

/// Runs until a shutdown, or until the peer has left the network and erased every share.
pub async fn run_storage(mut channels: StorageChannels) -> Result<(), PeerError> {
    let context = channels.context.clone();
    let store = open_store(&context.config)?;
    let (reader, checkpointer) = (store.create_reader(), store.create_checkpointer());
    let (storage_requests, receiver) = mpsc::channel(channels.requests.max_capacity());
    let requests = mem::replace(&mut channels.requests, receiver);
    let (replies, driver) = (channels.replies.clone(), StorageDriver::new(channels, store));
    let (server, is_embedded) =
        (driver.host.get_read_server(), context.embedded_start_ms.is_some());
    let reads = ReadDriver { context, server, reader, requests, storage_requests, replies };
    // The threads start when they are first polled, which must precede the first blocking step.
    tokio::select! {
        biased;
        result = run_task("reads", is_embedded, || reads.run()) => result,
        result = run_task("checkpoints", is_embedded, || run_checkpoints(checkpointer)) => result,
        result = driver.run_iterations() => result,
    }
}

async fn run_checkpoints(checkpointer: Checkpointer) -> Result<(), PeerError> {
    loop {
        tokio::time::sleep(CHECKPOINT_INTERVAL).await;
        checkpointer.run_step().map_err(PeerError::StoreDamaged)?;
    }
}

fn open_store(config: &PeerConfig) -> Result<DiskStore, PeerError> {
    let path = config.get_store_path();
    let (mut store, damage) =
        DiskStore::open_or_recover(&path).map_err(PeerError::for_file(&path))?;
    if let Some(error) = damage {
        tracing::warn!(%error, "kept the store's readable rows; handoffs restore the rest");
    }
    let history_path = config.get_commit_history_path();
    if store.mark_old_copy(&history_path).map_err(PeerError::for_file(&path))? {
        tracing::warn!(?path, "the store is an old copy, so it confirms none of its records");
    }
    if let Err(error) = store.start_commit_history(&history_path) {
        tracing::warn!(%error, ?history_path, "cannot record the commit count of the store");
    }
    if let Some(cap) = config.max_disk {
        store.set_max_bytes(cap.as_u64()).map_err(PeerError::for_file(&path))?;
    }
    Ok(store)
}

impl StorageDriver {
    fn new(channels: StorageChannels, store: DiskStore) -> Self {
        let context = channels.context.clone();
        let view = context.view.borrow().clone();
        let mut host =
            ShardHost::new(context.identity_key.clone(), context.config.repair_bytes_per_s);
        if is_escrow_disabled() {
            host.disable_escrow();
        }
        Self {
            path: context.config.get_store_path(),
            store: BatchedStore::new(store),
            host,
            rng: rand::rng(),
            views: context.view.clone(),
            view,
            tick_at: context.clock.now(),
            overdue_releases: OverdueReleaseMonitor::default(),
            escrow_log: EscrowLog::default(),
            gauges: GaugeSampler::default(),
            inbox_empty_at: context.clock.now(),
            sync_duration: Duration::ZERO,
            sync_monitor: SyncMonitor::new(context.clock.now()),
            stated_is_full: None,
            has_missing_seals: false,
            has_logged_error: false,
            has_logged_capacity: false,
            guard_since: None,
            departed_at: None,
            channels,
            context,
        }
    }

    async fn run_iterations(mut self) -> Result<(), PeerError> {
        let clock = self.context.clock;
        // On Linux this affects only the calling thread, whose other threads have started.
        if cfg!(target_os = "linux") && self.context.embedded_start_ms.is_none() {
            let _ = rustix::process::nice(NICE_INCREMENT);
        }
        loop {
            let event = self.wait_for_event().await;
            self.context.status.record_progress(DiskThread::Storage);
            let started_at = clock.now();
            self.store.defer_syncs(true);
            if self.context.is_shutting_down.load(Ordering::Relaxed) {
                self.host.handle_shutdown(&mut self.store, clock.now(), &mut self.rng);
                return self.store.finish_batch().map_err(PeerError::for_file(&self.path));
            }
            self.host.set_backlogged(clock.now() >= self.inbox_empty_at + BACKLOG_THRESHOLD);
            self.handle_seal_demands(event.seal_demand);
            // The sender of a message may already act on an epoch that this peer has just received.
            self.update_view().await;
            self.handle_peer_messages(event.peer_message, started_at, !event.requests.is_empty())
                .await;
            // The timers follow the messages, which may answer what they would repeat.
            let is_tick = clock.now() >= self.tick_at;
            if is_tick {
                self.tick_at = clock.now() + TIMER_INTERVAL;
                // A later read or write reports a disk that is unavailable.
                if let Err(error @ StoreError::Damaged(_)) = self.store.store.run_deferred_check() {
                    return Err(PeerError::StoreDamaged(error));
                }
                self.handle_tick().await;
            }
            self.finish_batch(event.requests).await?;
            if let Some(cause) = find_permanent_refusal(&self.view) {
                drop(self.store);
                DiskStore::erase_store(&self.path).map_err(PeerError::for_file(&self.path))?;
                return Err(PeerError::Departed(cause));
            }
            if is_tick && self.has_finished_departure()? {
                return Ok(());
            }
        }
    }

    async fn wait_for_event(&mut self) -> Event {
        let (mut event, channels) = (Event::default(), &mut self.channels);
        tokio::select! {
            _ = self.views.changed() => self.views.mark_changed(),
            1.. = channels.requests.recv_many(&mut event.requests, MAX_BATCH_REQUESTS) => {}
            Some(message) = channels.handoff_messages.recv() => event.peer_message = Some(message),
            Some(message) = channels.repair_messages.recv() => event.peer_message = Some(message),
            Some(demand) = channels.seal_demands.recv() => event.seal_demand = Some(demand),
            Some(query) = channels.feed_queries.recv() => {
                query.answer_from(&mut self.host, self.context.clock.now())
            }
            () = self.context.clock.sleep_until(Some(self.tick_at)) => {}
        }
        event
    }

    /// Answers the waiting requests, with one sync for their writes and all earlier ones.
    async fn answer_requests(&mut self, requests: Vec<QueuedRequest>) -> Result<(), PeerError> {
        self.store.defer_syncs(false);
        let waiting = std::iter::from_fn(|| self.channels.requests.try_recv().ok());
        let (handles, requests): (Vec<_>, Vec<_>) =
            requests.into_iter().chain(waiting).take(MAX_BATCH_REQUESTS).unzip();
        let replies =
            self.host.handle_requests(&mut self.store, &requests, self.context.clock.now());
        for reply in handles.into_iter().zip(replies.iter().map(encode)) {
            self.channels.replies.send(reply).await.map_err(|_| PeerError::ThreadStopped)?;
        }
        Ok(())
    }

    /// An unanswered demand removes this peer, so all of them precede other handoff work.
    fn handle_seal_demands(&mut self, mut first_demand: Option<ConfigurationId>) {
        while let Some(configuration) =
            first_demand.take().or_else(|| self.channels.seal_demands.try_recv().ok())
        {
            let now = self.context.clock.now();
            self.host.handle_seal_demand(&mut self.store, configuration, now, &mut self.rng);
        }
    }

    async fn handle_tick(&mut self) {
        let clock = self.context.clock;
        self.update_capacity().await;
        let Self { host, store, rng, view, .. } = self;
        if self.context.has_heartbeat.swap(false, Ordering::Relaxed) {
            host.handle_guard_heartbeat(clock.now());
        }
        host.handle_timeout(store, clock.now(), rng);
        self.overdue_releases.handle_tick(store, view, clock.now());
        self.escrow_log.handle_tick(host, clock.now());
        self.gauges.handle_tick((host, store), view, &self.context.status, clock.now());
        let is_guard = view.get_role() == Some(Role::Guard);
        self.guard_since = is_guard.then(|| self.guard_since.unwrap_or(clock.now()));
        publish_status(&self.context, view, host, store, self.guard_since);
        let seals = host.get_missing_seals().to_vec();
        if mem::replace(&mut self.has_missing_seals, !seals.is_empty()) || self.has_missing_seals {
            self.channels.send_command(DirectoryCommand::SetMissingSeals(seals, clock.now())).await;
        }
    }

    async fn update_capacity(&mut self) {
        self.store.store.update_capacity();
        let is_full = self.store.is_full();
        if self.stated_is_full.replace(is_full) != Some(is_full) {
            self.channels.send_command(DirectoryCommand::SetStoreFull(is_full)).await;
        }
        if is_full && !mem::replace(&mut self.has_logged_capacity, true) {
            log_untimed_warning(format_args!(
                "{:?} is full, so the peer refuses new records and seats",
                self.path
            ));
        }
    }

    async fn update_view(&mut self) {
        match self.views.has_changed() {
            Ok(true) => self.view = self.views.borrow_and_update().clone(),
            Ok(false) => return,
            // The directory thread has ended, and its result ends the process.
            Err(_) => std::future::pending().await,
        }
        let Self { host, store, rng, view, .. } = self;
        // With incarnation 0, the host caches feeds, but takes no seat for its own.
        let incarnation = (view.get_incarnation().map(|(_, incarnation)| incarnation))
            .or(view.find_unannounced_guard().map(|_| 0));
        host.set_rejoined(view.has_rejoined);
        host.set_outdated(view.has_outdated_disk);
        let now = self.context.clock.now();
        host.handle_directory(store, view.directory.clone(), incarnation, now, rng);
    }

    /// Peers get as much time as the iteration has taken since `started_at`. On a slow disk a client
    /// request is always waiting, and yielding to it at once would leave one message for each sync.
    async fn handle_peer_messages(
        &mut self,
        mut first_message: Option<DirectMessage>,
        started_at: MonotonicTime,
        has_requests: bool,
    ) {
        let clock = self.context.clock;
        let batch_start = clock.now();
        let reserved_duration =
            MAX_BATCH_DURATION.min(batch_start.duration_since(started_at) + self.sync_duration);
        while let Some((sender_key, message)) = match first_message.take() {
            None => self.channels.receive_queued_message().await,
            message => message,
        } {
            let Self { host, store, rng, view, .. } = self;
            if let Some((sender_id, _)) = view.directory.find_known_peer(&sender_key) {
                host.handle_peer_message(store, sender_id, &message, clock.now(), rng);
            }
            self.perform_durable_actions().await;
            let elapsed = clock.now().duration_since(batch_start);
            if elapsed >= reserved_duration
                && (elapsed >= IDLE_BATCH_DURATION
                    || has_requests
                    || !self.channels.requests.is_empty())
            {
                break;
            }
        }
        if !has_queued_message(&self.channels.handoff_messages) {
            self.inbox_empty_at = clock.now();
        }
    }

    /// Answers `requests`, syncs the iteration's writes, and performs the actions that need them.
    async fn finish_batch(&mut self, requests: Vec<QueuedRequest>) -> Result<(), PeerError> {
        self.perform_durable_actions().await;
        let sync_start = self.context.clock.now();
        // A full store may refuse a client's write, which must not fail a handoff's.
        if self.store.is_full() {
            self.sync_writes()?;
        }
        self.answer_requests(requests).await?;
        self.sync_writes()?;
        let now = self.context.clock.now();
        self.sync_duration = now.duration_since(sync_start);
        if let Some(is_overloaded) = self.sync_monitor.record_sync(self.sync_duration, now) {
            self.channels.send_command(DirectoryCommand::SetDiskOverloaded(is_overloaded)).await;
        }
        self.host.publish_seats();
        self.perform_durable_actions().await;
        // A request may have caused the error, so the line has no timestamp and is not repeated.
        if let Some(error) = self.host.poll_store_error()
            && !mem::replace(&mut self.has_logged_error, true)
        {
            log_untimed_warning(error);
        }
        Ok(())
    }

    fn sync_writes(&mut self) -> Result<(), PeerError> {
        self.store.finish_batch().map_err(|error| match error {
            StoreError::Damaged(_) => PeerError::StoreDamaged(error),
            StoreError::Unavailable(_) => PeerError::for_file(&self.path)(error),
        })
    }

    /// Performs the host's actions, unless one may depend on a write that is not durable.
    async fn perform_durable_actions(&mut self) {
        while self.store.is_synced()
            && let Some(action) = self.host.poll_action()
        {
            self.channels.perform_action(action, &self.view).await;
        }
    }

    /// Whether the peer has left and erased every share. Fails after [`ERASURE_TIMEOUT`].
    fn has_finished_departure(&mut self) -> Result<bool, PeerError> {
        if self.view.membership != Membership::Departed {
            return Ok(false);
        }
        let (held_count, now) = (self.store.list_configurations().len(), self.context.clock.now());
        if held_count > 0 && now >= *self.departed_at.get_or_insert(now) + ERASURE_TIMEOUT {
            return Err(PeerError::for_file(&self.path)(format!(
                "the peer has left, but its successors may still need its shares of \
                 {held_count} configurations; start the peer again, and then leave again"
            )));
        }
        Ok(held_count == 0)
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
        status.penalty =
            view.get_peer_id().and_then(|id| view.directory.get_penalty(id)).map(|it| {
                let remaining_ms = it.get_end_ms().saturating_sub(view.directory.log_time_ms());
                PenaltyReport {
                    shed_level: it.shed_level,
                    remaining_minutes: remaining_ms.div_ceil(60_000),
                }
            });
    });
}
