//! The state machine of a storage peer: reads, writes and handoffs for all its shards.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use rand::CryptoRng;
use tiwa_crypto::{encoding::decode, keys::RecordId, signature::SigningKey};

use super::{
    Envelope, EscrowMessage, EscrowStatus, LossReport, MAX_PEER_MESSAGE_BYTES, Message,
    context::{Context, SharedState, StepResult, UNANNOUNCED_INCARNATION, ignore_unless},
    copy::MAX_CONCURRENT_COPIES,
    durable::mark_outdated_configurations,
    escrow::PeerMonitor,
    pacing::schedule_handoffs,
    repair::RepairBudget,
    shard::Shard,
};
use crate::{
    directory::{Activation, Directory, PeerId, PeerStatus},
    placement::{ConfigurationId, Placement, ShardId, list_changed_candidates},
    register::{IncomingRequest, Member, ReadServer, RecordStore, Reply, StoreError},
    release::ReleaseHost,
    time::MonotonicTime,
};

/// The default cap on the fragment bytes that a peer requests: 50 Mbit/s.
pub const DEFAULT_REPAIR_BYTES_PER_S: u64 = 6_250_000;

/// Most shards that one coordinator has sealed at once. The others keep serving while they wait.
const MAX_CONCURRENT_SEALS: usize = 1;
/// A peer that is resharing this many versions, about 4 full shards, seals no further shard. More
/// would queue at the members while their clients wait.
const MAX_RESHARING_VERSIONS: usize = 1200;
/// Most handoffs that one peer coordinates at once. Without a limit, the retries and takeovers of
/// waiting shards can take all the CPU time of a busy peer, and no handoff completes.
const MAX_CONCURRENT_COORDINATORS: usize = 4;

/// What the driver must do.
#[derive(Clone, PartialEq, Eq)]
pub enum HostAction {
    /// Send `message` on a direct link. It may be dropped.
    Send {
        /// A listed or former peer, never this one.
        to: PeerId,
        /// At most [`MAX_PEER_MESSAGE_BYTES`].
        message: Vec<u8>,
        /// Whether other messages should overtake this one.
        is_bulk: bool,
    },
    /// Submit this entry to the directory. The action repeats until the directory shows a result.
    SubmitActivation(Box<Activation>),
}

/// One peer's view of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardStatus {
    /// The active configuration.
    pub configuration: ConfigurationId,
    /// Whether the peer answers clients.
    pub is_serving: bool,
    /// Its part in an escrow of `configuration`.
    pub escrow: Option<EscrowStatus>,
    /// Whether the peer was seated in `configuration` and knows of no missing share or fragment.
    pub has_all_shares: bool,
    /// The records that `configuration` started without, if the peer has served it.
    pub loss: LossReport,
    /// When the peer sealed `configuration`.
    pub sealed_at: Option<MonotonicTime>,
    /// The time from the peer's seal of the previous configuration until it saw this one.
    pub last_seal_duration: Option<Duration>,
    /// The number of earlier configurations that the peer has not erased.
    pub unerased_count: usize,
}

type Shards = BTreeMap<ShardId, Shard>;

/// The state machine of a storage peer. Every method syncs its writes before it returns.
///
/// The driver drains [`Self::poll_action`] after each call.
pub struct ShardHost {
    pub(super) shared: SharedState,
    /// The latest directory, this peer's ID and its incarnation, once the directory has accepted it.
    pub(super) membership: Option<(Arc<Directory>, PeerId, u32)>,
    pub(super) shards: Shards,
    pub(super) releases: ReleaseHost,
}

impl ShardHost {
    /// Creates a host that serves nothing until [`Self::handle_directory`] gives it an incarnation.
    pub fn new(identity_key: SigningKey, repair_bytes_per_s: u64) -> Self {
        let shared = SharedState {
            member: Member::new(identity_key.clone()),
            identity_key,
            actions: Default::default(),
            loopback: Default::default(),
            repair_budget: RepairBudget::new(repair_bytes_per_s),
            requester_buckets: BTreeMap::new(),
            faulty_dealers: BTreeSet::new(),
            is_backlogged: false,
            has_rejoined: false,
            is_outdated: false,
            missing_seals: Vec::new(),
            free_coordinator_slots: MAX_CONCURRENT_COORDINATORS,
            free_seal_slots: MAX_CONCURRENT_SEALS,
            free_copy_slots: MAX_CONCURRENT_COPIES,
            is_resharing_saturated: false,
            due_shard_count: 0,
            directory_advanced_at: MonotonicTime::default(),
            is_escrow_enabled: true,
            monitor: PeerMonitor::default(),
            shard_count: 0,
            resumed_shards: Vec::new(),
            store_error: None,
        };
        Self { shared, membership: None, shards: BTreeMap::new(), releases: ReleaseHost::default() }
    }

    /// Returns one reply for each of `requests`, after one sync has made their writes durable.
    pub fn handle_requests(
        &mut self,
        store: &mut impl RecordStore,
        requests: &[IncomingRequest],
        now: MonotonicTime,
    ) -> Vec<Reply> {
        self.shared.member.handle_requests(store, requests, now)
    }

    /// Returns the server that answers reads for this host from another thread.
    pub fn get_read_server(&self) -> ReadServer {
        self.shared.member.get_read_server()
    }

    /// Lets the [`ReadServer`] serve the new seats. Every write so far must be durable.
    pub fn publish_seats(&mut self) {
        self.shared.member.publish_seats();
    }

    /// Applies a new epoch. Epochs may be skipped.
    ///
    /// `incarnation` must come from an announcement of this process, never of an earlier one. With
    /// `None`, the host keeps the incarnation that it has, if any. A former peer needs none to erase
    /// its shares.
    pub fn handle_directory(
        &mut self,
        store: &mut impl RecordStore,
        directory: Arc<Directory>,
        incarnation: Option<u32>,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        let identity_key = self.shared.identity_key.verifying_key();
        let listed = directory.find_peer(&identity_key);
        let previous =
            self.membership.as_ref().map(|&(_, peer_id, incarnation)| (peer_id, incarnation));
        // The next process has an up-to-date log, so the mark cannot wait for an announcement.
        if self.shared.is_outdated
            && previous.is_none_or(|(_, incarnation)| incarnation == UNANNOUNCED_INCARNATION)
            && let Err(error) = mark_outdated_configurations(store)
        {
            self.shared.store_error = Some(error);
        }
        let previous_epoch = self.membership.as_ref().map(|(directory, ..)| directory.epoch());
        let identity =
            listed.map(|(peer_id, _)| peer_id).zip(incarnation).or(previous).or_else(|| {
                // A removed authority stays listed until it is replaced.
                let (peer_id, peer) = directory.find_known_peer(&identity_key)?;
                (peer.status == PeerStatus::Removed && directory.get_seat_count(peer_id) == 0)
                    .then_some((peer_id, UNANNOUNCED_INCARNATION))
            });
        let Some((peer_id, incarnation)) =
            identity.filter(|_| previous_epoch <= Some(directory.epoch()))
        else {
            return;
        };
        if previous_epoch < Some(directory.epoch()) {
            (self.shared.directory_advanced_at, self.shared.monitor) =
                (now, PeerMonitor::default());
        }
        let was_silent = self.membership.as_ref().is_some_and(|(directory, ..)| {
            directory.get_peer(peer_id).is_some_and(|peer| peer.status == PeerStatus::Silent)
        });
        let configurations = self.shards.values().map(|shard| &shard.active);
        self.releases.link_outages.observe_members(&directory, configurations, now);
        self.releases.handle_directory(&mut self.shared.member, &directory, peer_id, now);
        self.shared.member.set_directory(directory.clone());
        let changed_candidates = (self.membership.as_ref())
            .map_or(Vec::new(), |(earlier, ..)| list_changed_candidates(earlier, &directory));
        self.membership = Some((directory, peer_id, incarnation));
        self.run_step(store, now, rng, |shards, context| {
            let mut tracked: BTreeMap<_, BTreeSet<_>> = context
                .directory
                .iter_new_seats(peer_id, previous_epoch.map_or(0, |epoch| epoch + 1))
                .map(|shard| (shard, BTreeSet::new()))
                .collect();
            if previous.is_none() {
                for ConfigurationId { shard, number } in context.store.list_configurations() {
                    tracked.entry(shard).or_default().insert(number);
                }
                tracked.retain(|shard, _| shard.0 < context.directory.shard_count());
            }
            // No old member may be left to tell the new ones.
            for (abandoned, _) in context.directory.iter_abandoned_configurations() {
                if context.directory.is_active_configuration(abandoned)
                    && Placement::compute(context.directory, abandoned.shard, &[])
                        .base
                        .find_member_index(peer_id)
                        .is_some()
                {
                    tracked.entry(abandoned.shard).or_default();
                }
            }
            for (shard, held) in tracked {
                shards.entry(shard).or_insert_with(|| Shard::new(context, shard, held));
            }
            let has_rollback = context.shared.has_rejoined
                || context.directory.iter_outages().any(|outage| outage.is_rollback);
            for shard in shards.values_mut() {
                if has_rollback && incarnation != UNANNOUNCED_INCARNATION && previous != identity {
                    let result = shard.erase_foreign_configurations(context);
                    context.record_error(result);
                }
                if was_silent && context.is_active(peer_id) {
                    shard.audit.handle_resume(context);
                }
                let result = shard.handle_directory(context, &changed_candidates);
                context.record_error(result);
            }
            advance_shards(shards, context);
        });
        for shard in self.shared.resumed_shards.drain(..) {
            self.releases.link_outages.record_outage(shard, now);
        }
    }

    /// Handles the `message` of a [`HostAction::Send`] of peer `from`. Invalid ones are dropped.
    pub fn handle_peer_message(
        &mut self,
        store: &mut impl RecordStore,
        from: PeerId,
        message: &[u8],
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        if message.len() <= MAX_PEER_MESSAGE_BYTES
            && let Ok(envelope) = decode(message)
        {
            if let Envelope::V1 { message: Message::Release(batch), .. } = envelope {
                return self.handle_release_batch(store, from, batch, now);
            }
            self.run_step(store, now, rng, |shards, context| {
                let result = dispatch_envelope(shards, context, from, envelope);
                context.record_error(result);
            });
        }
    }

    /// Runs the timers. The driver calls this every 100 ms.
    pub fn handle_timeout(
        &mut self,
        store: &mut impl RecordStore,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.shared.member.handle_timeout(store, now);
        self.advance_releases(store, now);
        self.run_step(store, now, rng, advance_shards);
    }

    /// Seals `configuration` and sends the seal to the new members, if it is active and seats this peer.
    pub fn handle_seal_demand(
        &mut self,
        store: &mut impl RecordStore,
        configuration: ConfigurationId,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.run_step(store, now, rng, |shards, context| {
            if let Some(shard) = shards.get_mut(&configuration.shard)
                && shard.active.id == configuration
            {
                let result = shard.handle_seal_demand(context);
                context.record_error(result);
            }
        });
    }

    /// Seals every configuration that this process serves or could serve. It is the driver's last call.
    ///
    /// No later process serves them, so a store with such a seal has everything that the member
    /// acknowledged. A copy from before the stop lacks the seal, as does the store after a crash.
    pub fn handle_shutdown(
        &mut self,
        store: &mut impl RecordStore,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        self.run_step(store, now, rng, |shards, context| {
            for shard in shards.values_mut().filter(|shard| shard.has_served) {
                let result = shard.seal_configuration(context);
                context.record_error(result);
            }
            shards.values().for_each(|shard| shard.record_clean_stop(context));
            let result = context.store.sync().map_err(Into::into);
            context.record_error(result);
        });
    }

    /// States, before the first epoch with an incarnation, whether the store may hold configurations
    /// of another branch of the log.
    pub fn set_rejoined(&mut self, has_rejoined: bool) {
        self.shared.has_rejoined = has_rejoined;
    }

    /// States, before the first epoch with an incarnation, whether the store is an old copy, which
    /// may lack what the peer has acknowledged.
    pub fn set_outdated(&mut self, is_outdated: bool) {
        self.shared.is_outdated = is_outdated;
    }

    /// Switches off repair while the directory is stalled, only to measure what is lost without it.
    /// `journal/repair-without-the-directory.md` has that comparison.
    pub fn disable_escrow(&mut self) {
        self.shared.is_escrow_enabled = false;
    }

    /// States whether messages from peers have been queued for over a second. While they are, the
    /// host accuses no peer of silence, and takes over handoffs later.
    pub fn set_backlogged(&mut self, is_backlogged: bool) {
        self.shared.is_backlogged = is_backlogged;
    }

    /// Returns each old member and configuration whose seal this peer lacked at the latest tick, for
    /// [`crate::directory::DirectoryNode::set_missing_seals`].
    pub fn get_missing_seals(&self) -> &[(PeerId, ConfigurationId)] {
        if self.shared.is_backlogged { &[] } else { &self.shared.missing_seals }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<HostAction> {
        self.shared.actions.pop_front()
    }

    /// Returns the latest store error since the last call, for the operator's log.
    pub fn poll_store_error(&mut self) -> Option<StoreError> {
        self.shared.member.poll_store_error().or(self.shared.store_error.take())
    }

    /// Describes each shard in which this peer has, had or is about to get a seat.
    pub fn get_status(&self) -> Vec<ShardStatus> {
        self.shards.values().map(Shard::get_status).collect()
    }

    /// Like [`ShardStatus::has_all_shares`], but ignores the fragments of the records that `is_exempt`.
    pub fn has_all_shares(&self, shard: ShardId, is_exempt: impl Fn(&RecordId) -> bool) -> bool {
        self.shards.get(&shard).is_some_and(|shard| shard.has_all_shares(is_exempt))
    }

    /// Runs `step`, and then delivers the messages that this peer sent to itself.
    fn run_step<T>(
        &mut self,
        store: &mut dyn RecordStore,
        now: MonotonicTime,
        rng: &mut dyn CryptoRng,
        step: impl FnOnce(&mut Shards, &mut Context) -> T,
    ) -> Option<T> {
        let &(ref directory, peer_id, incarnation) = self.membership.as_ref()?;
        let mut context =
            Context { shared: &mut self.shared, store, rng, directory, peer_id, incarnation, now };
        let output = step(&mut self.shards, &mut context);
        while let Some(envelope) = context.shared.loopback.pop_front() {
            let result = dispatch_envelope(&mut self.shards, &mut context, peer_id, envelope);
            context.record_error(result);
        }
        Some(output)
    }
}

fn dispatch_envelope(
    shards: &mut Shards,
    context: &mut Context,
    from: PeerId,
    envelope: Envelope,
) -> StepResult {
    let Envelope::V1 { active, selection, message } = envelope;
    ignore_unless(active.shard.0 < context.directory.shard_count())?;
    let is_listed = context.directory.get_peer(from).is_some();
    ignore_unless(is_listed || matches!(message, Message::GetStatus { .. }))?;
    if context.is_escrow_due() {
        context.shared.monitor.record_message(from, context.now);
    }
    if let Message::Escrow(EscrowMessage::Ping) = message {
        context.send_escrow(from, active, EscrowMessage::Pong);
        return Ok(());
    }
    match shards.entry(active.shard) {
        Entry::Occupied(entry) => {
            entry.into_mut().handle_message(context, from, active, selection, message)
        }
        Entry::Vacant(entry) => {
            ignore_unless(matches!(
                message,
                Message::Prepare(_)
                    | Message::Invite
                    | Message::RequestHandoff
                    | Message::Probe
                    | Message::Escrow(
                        EscrowMessage::Report(_)
                            | EscrowMessage::AnnounceReplica(..)
                            | EscrowMessage::Cancel(_)
                    )
            ))?;
            let mut shard = Shard::new(context, active.shard, BTreeSet::new());
            shard.handle_message(context, from, active, selection, message)?;
            shard.handle_timeout(context)?;
            ignore_unless(is_tracked(&shard, context))?;
            entry.insert(shard);
            Ok(())
        }
    }
}

/// Whether this peer has rows of `shard`, or may get some.
fn is_tracked(shard: &Shard, context: &Context) -> bool {
    !shard.held.is_empty() || shard.is_candidate() || shard.escrow.is_candidate(context.peer_id)
}

/// Runs each shard's timers.
fn advance_shards(shards: &mut Shards, context: &mut Context) {
    shards.retain(|_, shard| {
        is_tracked(shard, context)
            || context.directory.is_abandoned(shard.active.id)
            || shard.active.find_member_index(context.peer_id).is_some()
    });
    context.shared.shard_count = shards.len();
    let (is_backlogged, now) = (context.shared.is_backlogged, context.now);
    for peer_id in context.shared.monitor.poll_pings(is_backlogged, now) {
        let unused = ConfigurationId { shard: ShardId(0), number: 0 };
        context.send_escrow(peer_id, unused, EscrowMessage::Ping);
    }
    let mut busy_shards = Vec::new();
    for shard in shards.values_mut() {
        if shard.is_quiet() {
            let result = shard.advance_escrow(context);
            context.record_error(result);
        }
        if let Some(hints) = context.shared.member.take_repair_hints(shard.active.id.shard) {
            shard.handle_repair_hints(context, hints);
        }
        if shard.is_quiet() {
            let result = shard.advance_audit(context);
            context.record_error(result);
        }
        if !shard.is_quiet() {
            busy_shards.push(shard);
        }
    }
    advance_busy_shards(busy_shards, context);
}

/// Sealed shards, and then those with the fewest complete members, are first to take repair bandwidth
/// and slots. Among equals, takeovers come last.
fn advance_busy_shards(mut shards: Vec<&mut Shard>, context: &mut Context) {
    let coordinators = shards.iter().filter_map(|shard| shard.coordinator.as_ref());
    let running_count =
        coordinators.clone().filter(|coordinator| coordinator.is_running(context.now)).count();
    context.shared.free_coordinator_slots =
        MAX_CONCURRENT_COORDINATORS.saturating_sub(running_count);
    let sealing_count =
        coordinators.filter(|coordinator| coordinator.occupies_seal_slot(context.now)).count();
    context.shared.free_seal_slots = MAX_CONCURRENT_SEALS.saturating_sub(sealing_count);
    let copies = shards.iter().flat_map(|shard| &shard.copy);
    let copying_count = copies.filter(|copy| copy.occupies_slot(context.now)).count()
        + shards.iter().filter(|shard| shard.escrow.occupies_copy_slot(context.now)).count();
    let max_copy_count = if context.is_network_congested() { 1 } else { MAX_CONCURRENT_COPIES };
    context.shared.free_copy_slots = max_copy_count.saturating_sub(copying_count);
    let resharing_counts = shards.iter().map(|shard| shard.count_resharing_versions(context.now));
    context.shared.is_resharing_saturated =
        resharing_counts.sum::<usize>() >= MAX_RESHARING_VERSIONS;
    let is_due =
        |shard: &&&mut Shard| shard.due_since.is_some() || !shard.placement.joins.is_empty();
    context.shared.due_shard_count = shards.iter().filter(is_due).count();
    let repairs =
        shards.iter().flat_map(|it| it.escrow.get_repair().into_iter().chain([&it.repair]));
    let requested_bytes = repairs.map(|repair| repair.count_requested_bytes(context.now));
    context.shared.repair_budget.set_requested_bytes(requested_bytes.sum());
    schedule_handoffs(shards.iter_mut().map(|shard| &mut **shard), context);
    shards.sort_by_cached_key(|shard| {
        let rank = shard.due_since.and_then(|_| shard.find_coordinator_rank(context));
        let complete_count = shard.repair.count_complete_members(shard.live_member_count);
        (!shard.repair.is_urgent() && shard.sealed_at.is_none(), complete_count, rank)
    });
    context.shared.missing_seals.clear();
    for shard in shards {
        for result in [shard.advance_escrow(context), shard.handle_timeout(context)] {
            context.record_error(result);
        }
        // The timers may have installed a configuration, and queued its missing fragments.
        if shard.may_request_fragments(context) {
            shard.request_fragments(context);
        }
        let members = shard.list_missing_seals(context).into_iter();
        context.shared.missing_seals.extend(members.map(|member| (member, shard.active.id)));
    }
}
