//! Keeps the directories of a guard's clients up to date.
//!
//! A client is *active* for 2 minutes after it renews its subscription. All active clients get the
//! same update every 2 s, so an operation can start without a round trip. One that is *busy* with an
//! operation gets another in between.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tiwa_crypto::encoding::encode;

use super::access::AccessMessage;
use crate::{
    directory::{
        Directory, MAX_VIEW_REQUEST_COUNT, RollbackProof, SNAPSHOT_BYTES_PER_S, ViewBase,
        ViewRequest,
    },
    link::{LinkId, SourceId},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// Pushing to every connected device would cost each of them gigabytes a month.
const ACTIVE_PERIOD: Duration = Duration::from_secs(120);
/// An operation that waits for an activation renews the subscription more often than this.
const BUSY_PERIOD: Duration = Duration::from_secs(4);
const PUSH_INTERVAL: Duration = Duration::from_secs(1);
/// It leaves an epoch 3 s to reach a client, before the client's view is too old.
const COMMON_PUSH_INTERVAL: Duration = Duration::from_secs(2);

/// The requested updates of the connections from one address. Further ones wait.
const SOURCE_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 8 << 20, burst: Duration::from_secs(1) };
/// The snapshots of all clients. The thread that encodes them also forwards every circuit.
const SNAPSHOT_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: SNAPSHOT_BYTES_PER_S, burst: Duration::from_secs(1) };
/// Every update is charged as at least this many bytes, which allows an address 256 a second.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// After this many bytes of snapshots, others wait for the next tick.
const MAX_SNAPSHOT_BYTES_PER_TICK: usize = 256 << 10;

/// The directory state of each client connection. Methods append encoded messages to `outbox`.
pub(super) struct Subscriptions {
    rollback_proof: Option<RollbackProof>,
    /// The last epoch that changed a table that clients track.
    changed_epoch: u64,
    /// The epochs of the last push, and of the last *common* one, which all active clients got.
    pushed: [Arc<Directory>; 2],
    next_common_push_at: MonotonicTime,
    /// When a changed table may be pushed, and when an epoch without a change may.
    next_push_at: [MonotonicTime; 2],
    subscribers: BTreeMap<LinkId, Subscriber>,
    /// The requests that wait for a rate limit.
    waiting_requests: BTreeMap<LinkId, ViewRequest>,
    /// Only the buckets that were not full at the latest tick.
    source_buckets: BTreeMap<SourceId, TokenBucket>,
    snapshot_bucket: TokenBucket,
    snapshot_bytes_in_tick: usize,
}

struct Subscriber {
    /// A link may carry one proof of a rollback, since verifying it is expensive.
    has_sent_proof: bool,
    request_count: usize,
    source_id: SourceId,
    /// The epoch that the client has, once it has subscribed.
    base: Option<ViewBase>,
    /// `None` once the client has had its last push.
    active_until: Option<MonotonicTime>,
}

type Outbox = Vec<(LinkId, Vec<u8>)>;

impl Subscriber {
    /// Returns the client's epoch if that precedes `latest`, and then records `latest` as sent.
    fn advance_base(&mut self, latest: ViewBase) -> Option<ViewBase> {
        let base = self.base.as_mut()?;
        (base.request.base_epoch < latest.request.base_epoch)
            .then(|| std::mem::replace(base, latest))
    }
}

impl Subscriptions {
    pub fn new(directory: &Arc<Directory>) -> Self {
        Self {
            rollback_proof: None,
            changed_epoch: directory.epoch(),
            pushed: [directory.clone(), directory.clone()],
            next_common_push_at: MonotonicTime::default(),
            next_push_at: Default::default(),
            subscribers: BTreeMap::new(),
            waiting_requests: BTreeMap::new(),
            source_buckets: BTreeMap::new(),
            snapshot_bucket: TokenBucket::default(),
            snapshot_bytes_in_tick: 0,
        }
    }

    pub fn add_client(&mut self, link_id: LinkId, source_id: SourceId) {
        let active_until = None;
        self.subscribers.insert(
            link_id,
            Subscriber {
                has_sent_proof: false,
                request_count: 0,
                source_id,
                base: None,
                active_until,
            },
        );
    }

    pub fn remove_client(&mut self, link_id: LinkId) {
        self.subscribers.remove(&link_id);
        self.waiting_requests.remove(&link_id);
    }

    /// Tells each inactive client once that it has fallen behind.
    pub fn handle_directory(
        &mut self,
        previous: &Directory,
        directory: &Directory,
        outbox: &mut Outbox,
    ) {
        if previous.get_public_hash() == directory.get_public_hash() {
            return;
        }
        // Clients lose circuits until they learn of a failed relay.
        let is_routable = |id| directory.get_peer(id).is_some_and(|relay| relay.is_routable());
        if previous.iter_relays().any(|(id, it)| it.is_routable() && !is_routable(id)) {
            (self.next_push_at, self.next_common_push_at) = Default::default();
        }
        let outdated_epochs = self.changed_epoch..directory.epoch();
        self.changed_epoch = outdated_epochs.end;
        for (&link_id, subscriber) in &self.subscribers {
            if subscriber.active_until.is_none()
                && subscriber
                    .base
                    .is_some_and(|it| outdated_epochs.contains(&it.request.base_epoch))
            {
                outbox.push((link_id, encode(&AccessMessage::DirectoryOutdated)));
            }
        }
    }

    /// Handles any message from `link_id` that is not about circuits.
    pub fn handle_message(
        &mut self,
        link_id: LinkId,
        message: AccessMessage,
        directory: &Directory,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        let Some(subscriber) = self.subscribers.get_mut(&link_id) else { return };
        match message {
            AccessMessage::Subscribe(request)
                if subscriber.request_count < MAX_VIEW_REQUEST_COUNT =>
            {
                subscriber.request_count += 1;
                self.answer_request(link_id, request, directory, now, outbox)
            }
            AccessMessage::RenewSubscription => {
                if subscriber.active_until.replace(now + ACTIVE_PERIOD).is_none()
                    && let Some(base) = subscriber.advance_base(directory.compute_view_base())
                {
                    let messages = encode_update(directory, &base.into());
                    outbox.extend(messages.into_iter().map(|message| (link_id, message)));
                }
                // It follows the update, so a client that has got none need not wait for one.
                outbox.push((link_id, encode(&AccessMessage::Acknowledgement)));
            }
            AccessMessage::Rollback(proof) if !subscriber.has_sent_proof => {
                (subscriber.has_sent_proof, self.rollback_proof) = (true, Some(proof));
            }
            _ => {}
        }
    }

    /// Answers the waiting requests, and pushes the update that is due.
    pub fn handle_tick(
        &mut self,
        directory: &Arc<Directory>,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        self.source_buckets.retain(|_, bucket| !bucket.is_full(now));
        self.snapshot_bytes_in_tick = 0;
        for (link_id, request) in std::mem::take(&mut self.waiting_requests) {
            self.answer_request(link_id, request, directory, now, outbox);
        }
        let is_common = now >= self.next_common_push_at;
        let pushed_epoch = self.pushed[usize::from(is_common)].epoch();
        // An epoch without a change only proves the time, and must not delay the next change.
        let has_change = self.changed_epoch > self.pushed[0].epoch();
        let next_push_at = &mut self.next_push_at[usize::from(!has_change)..];
        if directory.epoch() > pushed_epoch && now >= next_push_at[0] {
            next_push_at.fill(now + PUSH_INTERVAL);
            self.push_update(directory, is_common, now, outbox);
            self.pushed[..=usize::from(is_common)].fill(directory.clone());
            if is_common {
                self.next_common_push_at = now + COMMON_PUSH_INTERVAL;
            }
        }
    }

    pub fn poll_rollback_proof(&mut self) -> Option<RollbackProof> {
        self.rollback_proof.take()
    }

    /// Updates the busy clients, or all active ones. One whose period has ended gets that as its last.
    fn push_update(
        &mut self,
        directory: &Directory,
        is_common: bool,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        let (mut latest, mut updates) = (None, BTreeMap::new());
        for (&link_id, subscriber) in &mut self.subscribers {
            let is_due =
                |time: MonotonicTime| is_common || time + BUSY_PERIOD > now + ACTIVE_PERIOD;
            if !subscriber.active_until.is_some_and(is_due) {
                // The client would otherwise send a probe, which takes more packets.
                outbox.extend(
                    subscriber
                        .active_until
                        .map(|_| (link_id, encode(&AccessMessage::Acknowledgement))),
                );
                continue;
            }
            subscriber.active_until.take_if(|time| *time <= now);
            let latest = *latest.get_or_insert_with(|| directory.compute_view_base());
            let Some(base) = subscriber.advance_base(latest) else { continue };
            // A client that has just become active has neither of the pushed epochs.
            let messages =
                match self.pushed.iter().find(|it| it.create_sync_request() == base.request) {
                    Some(pushed) => {
                        let encode_shared = || {
                            AccessMessage::encode_view_parts(&directory.serve_view_since(pushed))
                        };
                        updates.entry(pushed.epoch()).or_insert_with(encode_shared).clone()
                    }
                    None => encode_update(directory, &base.into()),
                };
            outbox.extend(messages.into_iter().map(|message| (link_id, message)));
        }
    }

    fn answer_request(
        &mut self,
        link_id: LinkId,
        request: ViewRequest,
        directory: &Directory,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        let Some(subscriber) = self.subscribers.get_mut(&link_id) else { return };
        let base_epoch = directory.find_common_epoch(request.base.request);
        let is_snapshot = directory.needs_snapshot(request.base.request);
        let source_bucket = self.source_buckets.entry(subscriber.source_id).or_default();
        if source_bucket.is_empty(SOURCE_RATE_LIMIT, now)
            || (is_snapshot
                && (self.snapshot_bucket.is_empty(SNAPSHOT_RATE_LIMIT, now)
                    || self.snapshot_bytes_in_tick >= MAX_SNAPSHOT_BYTES_PER_TICK))
        {
            self.waiting_requests.insert(link_id, request);
            return;
        }
        self.waiting_requests.remove(&link_id);
        let is_ahead = base_epoch > directory.epoch();
        subscriber.base = Some(if is_ahead { request.base } else { directory.compute_view_base() });
        let messages = encode_update(directory, &request);
        let byte_count = messages.iter().map(Vec::len).sum::<usize>();
        source_bucket.consume_bytes(byte_count.max(MIN_CHARGED_BYTES), SOURCE_RATE_LIMIT, now);
        if is_snapshot {
            let charged_bytes = byte_count.max(MIN_CHARGED_BYTES);
            self.snapshot_bucket.consume_bytes(charged_bytes, SNAPSHOT_RATE_LIMIT, now);
            self.snapshot_bytes_in_tick += byte_count;
        }
        outbox.extend(messages.into_iter().map(|message| (link_id, message)));
    }
}

fn encode_update(directory: &Directory, request: &ViewRequest) -> Vec<Vec<u8>> {
    AccessMessage::encode_view_parts(&directory.serve_view(request))
}
