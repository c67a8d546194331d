//! Adds opened envelopes to a feed, until 7 of its members hold each.
//!
//! Every member of the record's committee delivers by itself, so none depends on another.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{envelope::Envelope, hash::Digest, vss::MemberIndex};

use super::{
    ReleaseMessage,
    context::Context,
    feed::{FeedEntry, FeedId, FiringProof, compute_period},
};
use crate::{
    directory::PeerId,
    placement::{ConfigurationId, QUORUM},
    register::{RecordKey, RecordState, StoreError},
    time::MonotonicTime,
};

/// Each retry waits this much longer than the one before.
const RETRY_STEP: Duration = Duration::from_secs(1);
/// After this many attempts, which take 21 s, the delivery moves to the next lane.
const ATTEMPTS_PER_FEED: u32 = 6;

/// By envelope hash and then by record, since an owner can attach one envelope to many records.
#[derive(Default)]
pub(super) struct Deliveries(BTreeMap<Digest, BTreeMap<RecordKey, Delivery>>);

struct Delivery {
    entry: FeedEntry,
    /// The feed member that gets the entry first. The others ask for it if they still lack it.
    counterpart: MemberIndex,
    attempt_count: u32,
    retry_at: MonotonicTime,
    holders: BTreeSet<(ConfigurationId, MemberIndex)>,
    /// The feed members whose `Missing` is still answered in this attempt.
    asked_members: BTreeSet<MemberIndex>,
}

impl Deliveries {
    /// A release with an invalid envelope (`None`) has nothing to deliver.
    pub fn start_delivery(
        &mut self,
        context: &mut Context,
        key: RecordKey,
        counterpart: MemberIndex,
        opened: Option<(Envelope, FiringProof)>,
    ) -> Result<(), StoreError> {
        record_progress(context, &key, true, opened.is_none())?;
        let Some((envelope, proof)) = opened else { return Ok(()) };
        let hash = envelope.compute_hash();
        let feed = FeedId::select(context.directory, hash, 0);
        let delivery = Delivery {
            entry: FeedEntry { feed, envelope, proof },
            counterpart,
            attempt_count: 0,
            retry_at: context.now,
            holders: BTreeSet::new(),
            asked_members: BTreeSet::new(),
        };
        self.0.entry(hash).or_default().insert(key, delivery);
        Ok(())
    }

    /// Handles a feed member's `Held` or `Missing`.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        from: PeerId,
        about: ConfigurationId,
        (feed, hash): (FeedId, Digest),
        is_held: bool,
    ) {
        let Some(deliveries) = self.0.get_mut(&hash) else { return };
        let configuration = feed.get_configuration(context.directory);
        let sender = configuration.find_member_index(from).filter(|_| configuration.id == about);
        let Some(sender) = sender else { return };
        for delivery in deliveries.values_mut().filter(|delivery| delivery.entry.feed == feed) {
            if is_held {
                delivery.holders.insert((about, sender));
            } else if delivery.asked_members.remove(&sender) {
                let message = ReleaseMessage::Deliver(delivery.entry.clone());
                context.outbox.send_message(from, about, message);
            }
        }
    }

    /// The next configuration repeats the deliveries of one that is no longer served.
    pub fn handle_timeout(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let (mut delivered_keys, mut expired_keys) = (Vec::new(), Vec::new());
        let period = compute_period(context.directory.log_time_ms());
        self.0.retain(|&hash, deliveries| {
            deliveries.retain(|key, delivery| {
                if !context.member.is_serving(key.configuration) {
                    return false;
                }
                // The proof is for one day, so the round must collect another.
                let is_changing_lane = delivery.attempt_count.is_multiple_of(ATTEMPTS_PER_FEED);
                if is_changing_lane && delivery.entry.feed.period != period {
                    expired_keys.push(*key);
                    return false;
                }
                let is_delivered =
                    context.now >= delivery.retry_at && delivery.retry(context, hash);
                delivered_keys.extend(is_delivered.then_some(*key));
                !is_delivered
            });
            !deliveries.is_empty()
        });
        for key in &expired_keys {
            record_progress(context, key, false, false)?;
            context.member.schedule_release(key, 0);
        }
        delivered_keys.iter().try_for_each(|key| record_progress(context, key, true, true))
    }
}

impl Delivery {
    /// Returns true if 7 members of one configuration hold the entry, and otherwise asks again.
    fn retry(&mut self, context: &mut Context, hash: Digest) -> bool {
        let current = self.entry.feed.get_configuration(context.directory).id;
        self.holders.retain(|&(configuration, _)| configuration == current);
        if self.holders.len() >= QUORUM {
            return true;
        }
        let (lane_offset, attempt_index) =
            (self.attempt_count / ATTEMPTS_PER_FEED, self.attempt_count % ATTEMPTS_PER_FEED);
        self.attempt_count += 1;
        self.retry_at = context.now + RETRY_STEP * (attempt_index + 1);
        if attempt_index == 0 {
            self.entry.feed = FeedId::select(context.directory, hash, lane_offset);
            self.holders.clear();
            let configuration = self.entry.feed.get_configuration(context.directory);
            let peer_id = configuration.get_seat(self.counterpart).peer_id;
            let message = ReleaseMessage::Deliver(self.entry.clone());
            context.outbox.send_message(peer_id, configuration.id, message);
            return false;
        }
        let configuration = self.entry.feed.get_configuration(context.directory);
        for index in MemberIndex::ALL {
            if !self.holders.contains(&(current, index)) {
                self.asked_members.insert(index);
                let message = ReleaseMessage::Confirm(self.entry.feed, hash);
                context.outbox.send_message(
                    configuration.get_seat(index).peer_id,
                    current,
                    message,
                );
            }
        }
        false
    }
}

fn record_progress(
    context: &mut Context,
    key: &RecordKey,
    is_opened: bool,
    is_delivered: bool,
) -> Result<(), StoreError> {
    let mut state = RecordState::load(context.store, key)?;
    (state.release.is_opened, state.release.is_delivered) = (is_opened, is_delivered);
    state.save(context.store, key);
    Ok(())
}
