//! Runs the releases and the feeds of all of a peer's seats, and batches their messages.

use std::{collections::BTreeMap, time::Duration};

use super::{
    ReleaseBatch, ReleaseMessage,
    context::{Context, MAX_BATCH_MESSAGES, Outbox, Position},
    delivery::Deliveries,
    feed::{FeedCache, FeedReply, FeedRequest},
    grace::{
        DETECTION_DELAY, OUTAGE_THRESHOLD, OutageTracker, Reachability, find_joint_restart_ms,
        has_live_guard, has_live_quorum,
    },
    guard_heartbeats::GuardHeartbeats,
    link_outages::LinkOutageHistory,
    seat::ReleaseSeat,
    service_history::ServiceHistory,
};
use crate::{
    directory::{Directory, PeerId, Role},
    placement::{ConfigurationId, ShardId},
    rate_limit::{RateLimit, TokenBucket},
    register::{Member, RecordStore, StoreError},
    time::MonotonicTime,
};

/// What one peer can make this one read and send: 4,096 messages a second, or 4 MiB of replies.
const SENDER_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 4 << 20, burst: Duration::from_secs(1) };
const MESSAGE_COST_BYTES: usize = 1024;
/// After this long without an epoch, the directory says nothing about a committee's availability.
const DIRECTORY_STALL_TIMEOUT: Duration = DETECTION_DELAY;
/// A longer backward step of the network time invalidates the scheduled ends of grace periods.
const MAX_BACKWARD_STEP_MS: u64 = 30_000;

#[derive(Clone, Copy)]
struct CommitteeState {
    has_linked_quorum: bool,
    has_active_quorum: bool,
    joint_restart_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct ReleaseHost {
    /// `None` after a store error, which may have lost writes that the seat's memory depends on.
    seats: BTreeMap<ConfigurationId, Option<ReleaseSeat>>,
    outages: BTreeMap<ShardId, OutageTracker>,
    /// The histories of former seats and processes. `None` until the first tick loads them.
    inactive_histories: Option<BTreeMap<ShardId, ServiceHistory>>,
    pub guard_heartbeats: GuardHeartbeats,
    pub link_outages: LinkOutageHistory,
    deliveries: Deliveries,
    feed_cache: FeedCache,
    outbox: Outbox,
    /// Only the buckets that were not full at the latest tick.
    sender_buckets: BTreeMap<PeerId, TokenBucket>,
    /// The latest epoch, and when it arrived.
    latest_epoch: Option<(u64, MonotonicTime)>,
    has_live_guard: bool,
    /// Caches what the latest directory says about each seat's committee.
    committee_states: BTreeMap<ConfigurationId, CommitteeState>,
    /// The time of the groups' latest abandonment of a shard, or 0.
    abandonment_ms: u64,
    /// The network time at the latest tick.
    tick_time_ms: u64,
}

impl ReleaseHost {
    /// Applies a directory that lists this process.
    pub fn handle_directory(
        &mut self,
        member: &mut Member,
        directory: &Directory,
        peer_id: PeerId,
        now: MonotonicTime,
    ) {
        member.observe_network_time(directory.time_ms(), now);
        self.has_live_guard = has_live_guard(directory);
        self.committee_states.clear();
        let abandonment_times =
            directory.iter_abandoned_configurations().map(|(_, time_ms)| time_ms);
        self.abandonment_ms = abandonment_times.max().unwrap_or(0);
        if self.latest_epoch.is_none() {
            for shard in directory.iter_seated_shards(peer_id) {
                if !has_live_quorum(directory, &directory.get_configuration(shard), true) {
                    self.outages.insert(shard, OutageTracker::after_restart_in_outage());
                }
            }
        }
        if self.latest_epoch.is_none_or(|(epoch, _)| epoch < directory.epoch()) {
            self.latest_epoch = Some((directory.epoch(), now));
        }
        let unseated = self.outages.extract_if(.., |&shard, _| {
            directory.get_configuration(shard).find_member_index(peer_id).is_none()
        });
        for (shard, outages) in unseated {
            if let Some(histories) = &mut self.inactive_histories {
                histories.entry(shard).or_insert(outages.service_history);
            }
        }
    }

    /// Handles a batch with one sync. The answers leave at the next tick.
    pub fn handle_batch(
        &mut self,
        member: &mut Member,
        store: &mut dyn RecordStore,
        directory: &Directory,
        (from, batch): (PeerId, ReleaseBatch),
        now: MonotonicTime,
    ) -> Result<(), StoreError> {
        self.remove_sealed_seats(member);
        let (time_ms, outbox) = (member.get_network_time_ms(now), &mut self.outbox);
        let context = &mut Context { member, store, directory, outbox, now, time_ms };
        let is_guard = directory.get_peer(from).is_some_and(|peer| peer.role == Role::Guard);
        let bucket = self.sender_buckets.entry(from).or_default();
        let (mut used_seats, mut result) = (Vec::new(), Ok(()));
        for (about, message) in batch.into_iter().take(MAX_BATCH_MESSAGES) {
            if bucket.is_empty(SENDER_RATE_LIMIT, now) {
                break;
            }
            let mut reply_bytes = 0;
            match (message, self.seats.get_mut(&about).and_then(Option::as_mut)) {
                (ReleaseMessage::Entry(feed, hash, state), _) => {
                    self.deliveries.handle_answer(context, from, about, (feed, hash), state)
                }
                (reply @ (ReleaseMessage::Index { .. } | ReleaseMessage::Envelopes(..)), _) => self
                    .feed_cache
                    .handle_reply(directory, context.outbox, (from, about), reply, now),
                (ReleaseMessage::Round(record_id, message), Some(seat)) => {
                    if let Some(sender) = seat.position.configuration.find_member_index(from) {
                        let outages = self.outages.entry(about.shard).or_default();
                        used_seats.push(about);
                        result = seat
                            .handle_message(context, outages, sender, record_id, message)
                            .and(result);
                    }
                }
                (ReleaseMessage::GraceEnd(end_ms), Some(seat)) => {
                    if let Some(sender) = seat.position.configuration.find_member_index(from)
                        && let Some(end_ms) = seat.grace_exchange.add_report(sender, end_ms)
                    {
                        self.outages
                            .entry(about.shard)
                            .or_default()
                            .adopt_grace_period(end_ms, time_ms);
                    }
                }
                (ReleaseMessage::Service(times_ms), Some(seat)) => {
                    if let Some(sender) = seat.position.configuration.find_member_index(from) {
                        let samples = seat.grace_exchange.add_service_report(sender, times_ms);
                        let outages = self.outages.entry(about.shard).or_default();
                        outages
                            .service_history
                            .add_samples(samples.range(..=time_ms).copied(), true);
                    }
                }
                (ReleaseMessage::GuardQuery, Some(_)) => {
                    if self.guard_heartbeats.has_recent_heartbeat(now) {
                        context.outbox.send_message(from, about, ReleaseMessage::GuardHeard);
                    }
                }
                (ReleaseMessage::GuardHeard, Some(seat)) => {
                    if seat.position.configuration.find_member_index(from).is_some() {
                        self.guard_heartbeats.record_answer(now);
                    }
                }
                (request, Some(seat)) => {
                    used_seats.push(about);
                    match seat.feeds.handle_request(context, from, is_guard, request) {
                        Ok(byte_count) => reply_bytes = byte_count,
                        Err(error) => (seat.needs_handoff, result) = (true, Err(error)),
                    }
                }
                (_, None) => {}
            }
            bucket.consume_bytes(MESSAGE_COST_BYTES + reply_bytes, SENDER_RATE_LIMIT, now);
        }
        self.sync_writes(store, used_seats).and(result)
    }

    /// Advances every round and delivery with one sync.
    pub fn handle_timeout(
        &mut self,
        member: &mut Member,
        store: &mut dyn RecordStore,
        directory: &Directory,
        peer_id: PeerId,
        is_backlogged: bool,
        now: MonotonicTime,
    ) -> Result<(), StoreError> {
        self.remove_sealed_seats(member);
        self.sender_buckets.retain(|_, bucket| !bucket.is_full(now));
        let own_batch = self.outbox.0.remove_entry(&peer_id);
        let mut result =
            own_batch.map_or(Ok(()), |own| self.handle_batch(member, store, directory, own, now));
        let (time_ms, outbox) = (member.get_network_time_ms(now), &mut self.outbox);
        let context = &mut Context { member, store, directory, outbox, now, time_ms };
        for (id, member_index) in context.member.list_seats() {
            self.seats.entry(id).or_insert_with(|| {
                let configuration = directory.get_configuration(id.shard);
                let seat = ReleaseSeat::load(context, Position { configuration, member_index });
                seat.map_err(|error| result = Err(error)).ok()
            });
        }
        let is_advancing =
            self.latest_epoch.is_some_and(|(_, time)| now < time + DIRECTORY_STALL_TIMEOUT);
        let is_cut_off = self.guard_heartbeats.is_cut_off(now);
        let is_query_due = is_cut_off && self.guard_heartbeats.take_due_query(now);
        let is_guard_outage = is_cut_off && !self.guard_heartbeats.has_recent_answer(now);
        // A stated outage outlasts the real one by up to a minute. Only the members that are still
        // cut off therefore wait without limit, which withholds the quorum while owners lack theirs.
        let lacks_links = directory.has_link_outage(peer_id)
            && self.guard_heartbeats.get_silence(now).is_none_or(|it| it >= OUTAGE_THRESHOLD);
        let backward_step_ms =
            std::mem::replace(&mut self.tick_time_ms, time_ms).saturating_sub(time_ms);
        let histories =
            self.inactive_histories.get_or_insert_with(|| ServiceHistory::load_all(context.store));
        for (id, slot) in &mut self.seats {
            let Some(seat) = slot else { continue };
            let outages = self.outages.entry(id.shard).or_default();
            if is_query_due {
                seat.position.broadcast_message(context.outbox, ReleaseMessage::GuardQuery);
            }
            let configuration = &seat.position.configuration;
            let CommitteeState { has_linked_quorum, has_active_quorum, joint_restart_ms } =
                *self.committee_states.entry(*id).or_insert_with(|| CommitteeState {
                    has_linked_quorum: has_live_quorum(directory, configuration, true),
                    has_active_quorum: has_live_quorum(directory, configuration, false),
                    joint_restart_ms: find_joint_restart_ms(directory, configuration),
                });
            let has_quorum = has_linked_quorum || (!lacks_links && has_active_quorum);
            // A handoff resolves split votes. It only delays a round that waits for an overload or
            // a partition to end.
            if is_backlogged || !has_quorum || !is_advancing {
                seat.restart_stall_timeouts(now);
            }
            let reachability = match (is_advancing, has_quorum && self.has_live_guard) {
                _ if is_guard_outage => Reachability::Unreachable,
                (false, _) => Reachability::Unknown,
                (true, false) => Reachability::Unreachable,
                (true, true) if !has_linked_quorum => Reachability::Degraded,
                (true, true) => Reachability::Reachable,
            };
            if let Some(history) = histories.remove(&id.shard) {
                outages.service_history = history;
            }
            if let Some(end_ms) = joint_restart_ms {
                outages.record_outage_end(end_ms);
            }
            if let Some(delay) = self.link_outages.get_delay(id.shard, now) {
                outages.adopt_grace_period(time_ms + delay.as_millis() as u64, time_ms);
            }
            if let Some(silence) = self.guard_heartbeats.get_silence(now) {
                outages.observe_guard_silence(silence, time_ms);
            }
            outages.observe_reachability(reachability, now, time_ms);
            outages.save_history(context.store, *id);
            if backward_step_ms > MAX_BACKWARD_STEP_MS {
                ReleaseSeat::schedule_releases(context, *id);
            }
            seat.repeat_deliveries(context, self.abandonment_ms);
            if let Err(error) = seat.handle_timeout(context, outages, &mut self.deliveries) {
                (*slot, result) = (None, Err(error));
            }
        }
        result = self.deliveries.handle_timeout(context).and(result);
        self.sync_writes(store, self.seats.keys().copied().collect()).and(result)
    }

    /// A sealed member must neither vote nor acknowledge, since its seal would not show it.
    fn remove_sealed_seats(&mut self, member: &Member) {
        self.seats.retain(|&configuration, _| member.is_serving(configuration));
    }

    /// Answers from a guard's cache. Returns `None` while the cache is being filled.
    pub fn handle_feed_request(
        &mut self,
        directory: &Directory,
        request: &FeedRequest,
        may_wait: bool,
        now: MonotonicTime,
    ) -> Option<FeedReply> {
        self.feed_cache.handle_request(directory, &mut self.outbox, request, may_wait, now)
    }

    /// Returns the messages for each peer but `own_id`. Their writes are synced.
    pub fn take_batches(&mut self, own_id: PeerId) -> Vec<(PeerId, ReleaseBatch)> {
        self.outbox.0.extract_if(.., |&peer_id, _| peer_id != own_id).collect()
    }

    /// Iterates over the configurations that only a handoff can repair.
    pub fn iter_stalled_configurations(&self) -> impl Iterator<Item = ConfigurationId> {
        let stalled = self.seats.iter().filter(|(_, seat)| {
            seat.as_ref().is_none_or(|seat| seat.needs_handoff || seat.feeds.needs_handoff())
        });
        stalled.map(|(&configuration, _)| configuration)
    }

    /// Iterates, with repeats, over the configurations that have a due release or a delivery.
    pub fn iter_firing_configurations(&self) -> impl Iterator<Item = ConfigurationId> {
        let seats = self.seats.iter().filter(|(_, seat)| {
            seat.as_ref().is_none_or(|seat| seat.has_due_release(self.tick_time_ms))
        });
        seats.map(|(&configuration, _)| configuration).chain(self.deliveries.iter_configurations())
    }

    /// After a failure, `used_seats` stop and no message about their lost writes is sent.
    fn sync_writes(
        &mut self,
        store: &mut dyn RecordStore,
        used_seats: Vec<ConfigurationId>,
    ) -> Result<(), StoreError> {
        for id in &used_seats {
            if let Some(Some(seat)) = self.seats.get_mut(id) {
                seat.feeds.save_index(store);
            }
        }
        store.sync().inspect_err(|_| {
            self.outbox.0.clear();
            self.seats.extend(used_seats.into_iter().map(|configuration| (configuration, None)));
        })
    }
}
