//! Keeps the directories of a guard's clients up to date.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::encoding::encode;

use super::access::AccessMessage;
use crate::{
    directory::{Directory, RollbackProof, SyncRequest},
    link::{LinkId, SourceId},
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// The first updates of the connections from one address. Further ones wait.
const SUBSCRIPTION_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 8 << 20, burst: Duration::from_secs(1) };
/// A shorter first update is charged as this many bytes, which allows 256 a second.
const MIN_SUBSCRIPTION_BYTES: usize = 32 << 10;

/// The directory state of each client connection. Methods append encoded messages to `outbox`.
pub(super) struct Subscriptions {
    rollback_proof: Option<RollbackProof>,
    /// The last epoch that changed a table that clients track.
    changed_epoch: u64,
    subscribers: BTreeMap<LinkId, Subscriber>,
    /// The first subscriptions that wait for [`SUBSCRIPTION_RATE_LIMIT`].
    waiting_subscriptions: BTreeMap<LinkId, SyncRequest>,
    /// Only the buckets that were not full at the latest tick.
    buckets: BTreeMap<SourceId, TokenBucket>,
}

struct Subscriber {
    /// A link may carry one proof of a rollback, since verifying it is expensive.
    has_sent_proof: bool,
    source_id: SourceId,
    /// The epoch that the client has, once it has subscribed.
    epoch: Option<u64>,
}

type Outbox = Vec<(LinkId, Vec<u8>)>;

impl Subscriptions {
    pub fn new(directory: &Directory) -> Self {
        Self {
            rollback_proof: None,
            changed_epoch: directory.epoch(),
            subscribers: BTreeMap::new(),
            waiting_subscriptions: BTreeMap::new(),
            buckets: BTreeMap::new(),
        }
    }

    pub fn add_client(&mut self, link_id: LinkId, source_id: SourceId) {
        self.subscribers
            .insert(link_id, Subscriber { has_sent_proof: false, source_id, epoch: None });
    }

    pub fn remove_client(&mut self, link_id: LinkId) {
        self.subscribers.remove(&link_id);
    }

    /// Sends the changes since `previous` to the clients that have open circuits. Each other client
    /// is told once that it has fallen behind.
    pub fn handle_directory(
        &mut self,
        previous: &Directory,
        directory: &Directory,
        has_open_circuits: impl Fn(LinkId) -> bool,
        outbox: &mut Outbox,
    ) {
        if previous.get_public_hash() == directory.get_public_hash() {
            return;
        }
        let outdated_epochs = self.changed_epoch..directory.epoch();
        self.changed_epoch = outdated_epochs.end;
        let mut active_links = Vec::new();
        for (&link_id, subscriber) in &self.subscribers {
            if has_open_circuits(link_id) {
                active_links.push(link_id);
            } else if subscriber.epoch.is_some_and(|epoch| outdated_epochs.contains(&epoch)) {
                outbox.push((link_id, encode(&AccessMessage::DirectoryOutdated)));
            }
        }
        active_links.into_iter().for_each(|link_id| self.update_client(link_id, directory, outbox));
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
        match message {
            AccessMessage::Subscribe(request) => {
                self.handle_subscription(link_id, request, directory, now, outbox)
            }
            AccessMessage::Rollback(proof) => {
                if let Some(subscriber) = self.subscribers.get_mut(&link_id)
                    && !std::mem::replace(&mut subscriber.has_sent_proof, true)
                {
                    self.rollback_proof = Some(proof);
                }
            }
            _ => {}
        }
    }

    /// Answers the waiting subscriptions.
    pub fn handle_tick(&mut self, directory: &Directory, now: MonotonicTime, outbox: &mut Outbox) {
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
        for (link_id, request) in std::mem::take(&mut self.waiting_subscriptions) {
            self.handle_subscription(link_id, request, directory, now, outbox);
        }
    }

    pub fn poll_rollback_proof(&mut self) -> Option<RollbackProof> {
        self.rollback_proof.take()
    }

    /// A repeated subscription asks only for what changed since the last update.
    fn handle_subscription(
        &mut self,
        link_id: LinkId,
        request: SyncRequest,
        directory: &Directory,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        match self.subscribers.get(&link_id) {
            Some(&Subscriber { epoch: None, source_id, .. }) => {
                let mut bucket = *self.buckets.entry(source_id).or_default();
                if bucket.is_empty(SUBSCRIPTION_RATE_LIMIT, now) {
                    self.waiting_subscriptions.insert(link_id, request);
                    return;
                }
                self.waiting_subscriptions.remove(&link_id);
                let byte_count = self.send_update(link_id, request, directory, outbox);
                let charged_bytes = byte_count.max(MIN_SUBSCRIPTION_BYTES);
                bucket.consume_bytes(charged_bytes, SUBSCRIPTION_RATE_LIMIT, now);
                self.buckets.insert(source_id, bucket);
            }
            Some(_) => {
                outbox.push((link_id, encode(&AccessMessage::Acknowledgement)));
                self.update_client(link_id, directory, outbox);
            }
            None => {}
        }
    }

    fn update_client(&mut self, link_id: LinkId, directory: &Directory, outbox: &mut Outbox) {
        let epoch = self.subscribers.get(&link_id).and_then(|subscriber| subscriber.epoch);
        if let Some(base_epoch) = epoch.filter(|&epoch| epoch < self.changed_epoch) {
            let request = SyncRequest { base_epoch, base_time_ms: 0 };
            self.send_update(link_id, request, directory, outbox);
        }
    }

    /// Returns the length of the update.
    fn send_update(
        &mut self,
        link_id: LinkId,
        request: SyncRequest,
        directory: &Directory,
        outbox: &mut Outbox,
    ) -> usize {
        let epoch = directory.epoch().max(directory.find_common_epoch(request));
        self.subscribers.entry(link_id).and_modify(|subscriber| subscriber.epoch = Some(epoch));
        let response = encode(&directory.serve_sync_request(request));
        let byte_count = response.len();
        outbox.push((link_id, encode(&AccessMessage::DirectoryUpdate(response))));
        byte_count
    }
}
