//! Adds opened envelopes to a feed, until 7 of its members hold each.
//!
//! Every member of the record's committee delivers by itself, so none depends on another.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    envelope::Envelope,
    hash::Digest,
    vss::{MemberIndex, THRESHOLD},
};

use super::{
    EntryState, ReleaseMessage,
    context::Context,
    feed::{AdmissionProof, FeedId, FiringProof, compute_period},
};
use crate::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId, QUORUM},
    register::{RecordKey, RecordState, StoreError},
    time::MonotonicTime,
};

/// Each retry waits this much longer than the one before.
const RETRY_STEP: Duration = Duration::from_secs(1);
/// After this many attempts, which take 21 s, the delivery moves to the root of its next path.
const ATTEMPTS_PER_FEED: u32 = 6;

/// By envelope hash and then by record, since an owner can attach one envelope to many records.
#[derive(Default)]
pub(super) struct Deliveries(BTreeMap<Digest, BTreeMap<RecordKey, Delivery>>);

struct Delivery {
    envelope: Envelope,
    firing_proof: FiringProof,
    feed: FeedId,
    /// The number of paths on which the delivery has failed.
    path_index: u32,
    /// The feed member that gets each proof first. The others ask for it if they still lack it.
    counterpart: MemberIndex,
    /// The attempts at `feed`.
    attempt_count: u32,
    retry_at: MonotonicTime,
    answers: Answers,
}

/// The answers of one configuration of one feed.
#[derive(Default)]
struct Answers {
    configuration: Option<ConfigurationId>,
    admission_proof: AdmissionProof,
    holders: BTreeSet<MemberIndex>,
    full_members: BTreeSet<MemberIndex>,
    /// The feed members that may still be sent a proof in this attempt.
    asked_members: BTreeSet<MemberIndex>,
    /// Whether `admission_proof` was complete when this attempt started.
    was_admitted: bool,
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
        let Some((envelope, firing_proof)) = opened else { return Ok(()) };
        let hash = envelope.compute_hash();
        let delivery = Delivery {
            envelope,
            firing_proof,
            feed: FeedId::select(context.directory, hash, 0),
            path_index: 0,
            counterpart,
            attempt_count: 0,
            retry_at: context.now,
            answers: Answers::default(),
        };
        self.0.entry(hash).or_default().insert(key, delivery);
        Ok(())
    }

    pub fn iter_configurations(&self) -> impl Iterator<Item = ConfigurationId> {
        self.0.values().flat_map(BTreeMap::keys).map(|key| key.configuration)
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        from: PeerId,
        about: ConfigurationId,
        (feed, hash): (FeedId, Digest),
        state: EntryState,
    ) {
        let Some(deliveries) = self.0.get_mut(&hash) else { return };
        let configuration = feed.get_configuration(context.directory);
        let sender = configuration.find_member_index(from).filter(|_| configuration.id == about);
        let Some(sender) = sender else { return };
        for delivery in deliveries.values_mut() {
            if delivery.feed == feed && delivery.answers.configuration == Some(about) {
                delivery.handle_answer(context, &configuration, sender, hash, state);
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
                if delivery.answers.holders.len() >= QUORUM {
                    delivered_keys.push(*key);
                    return false;
                }
                // The proof of firing is for one day, so the round must collect another.
                if delivery.must_change_feed(context.now) && delivery.feed.period != period {
                    expired_keys.push(*key);
                    return false;
                }
                delivery.send_requests(context, hash);
                true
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
    fn handle_answer(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        sender: MemberIndex,
        hash: Digest,
        state: EntryState,
    ) {
        let (answers, mut recipient) = (&mut self.answers, sender);
        let request = match state {
            EntryState::Held => return answers.holders.extend([sender]),
            EntryState::Full => return answers.full_members.extend([sender]),
            EntryState::Missing if answers.asked_members.remove(&sender) => self.build_request(),
            EntryState::Missing => return,
            EntryState::Admitted(signature) => {
                let proof = &mut answers.admission_proof;
                let may_send = if proof.is_complete() {
                    answers.was_admitted && answers.asked_members.remove(&sender)
                } else {
                    let (network_id, part) =
                        (context.directory.network_id(), (&sender, &signature));
                    if !proof.0.contains_key(&sender)
                        && AdmissionProof::is_valid_part(
                            network_id,
                            configuration,
                            (self.feed, hash),
                            part,
                        )
                    {
                        proof.0.insert(sender, signature);
                    }
                    recipient = self.counterpart;
                    proof.is_complete()
                };
                if !may_send {
                    return;
                }
                ReleaseMessage::Certify(self.feed, hash, proof.clone())
            }
        };
        let peer_id = configuration.get_seat(recipient).peer_id;
        context.outbox.send_message(peer_id, configuration.id, request);
    }

    fn build_request(&self) -> ReleaseMessage {
        ReleaseMessage::Deliver(self.feed, self.envelope.clone(), self.firing_proof.clone())
    }

    /// Recipients read a feed's children only if its honest members state that it is full.
    fn is_feed_full(&self) -> bool {
        self.answers.full_members.len() >= THRESHOLD
    }

    fn must_change_feed(&self, now: MonotonicTime) -> bool {
        now >= self.retry_at && (self.is_feed_full() || self.attempt_count >= ATTEMPTS_PER_FEED)
    }

    fn send_requests(&mut self, context: &mut Context, hash: Digest) {
        if context.now < self.retry_at {
            return;
        }
        if self.must_change_feed(context.now) {
            let child = self.feed.select_child(context.directory, hash);
            self.feed = child.filter(|_| self.is_feed_full()).unwrap_or_else(|| {
                self.path_index += 1;
                FeedId::select(context.directory, hash, self.path_index)
            });
            (self.attempt_count, self.answers) = (0, Answers::default());
        }
        let configuration = self.feed.get_configuration(context.directory);
        if self.answers.configuration != Some(configuration.id) {
            self.answers = Answers { configuration: Some(configuration.id), ..Answers::default() };
        }
        self.answers.was_admitted = self.answers.admission_proof.is_complete();
        self.attempt_count += 1;
        self.retry_at = context.now + RETRY_STEP * self.attempt_count;
        for index in MemberIndex::ALL {
            let request = match self.attempt_count {
                1 if index == self.counterpart => self.build_request(),
                2.. if !self.answers.holders.contains(&index) => {
                    self.answers.asked_members.insert(index);
                    ReleaseMessage::Confirm(self.feed, hash)
                }
                _ => continue,
            };
            let peer_id = configuration.get_seat(index).peer_id;
            context.outbox.send_message(peer_id, configuration.id, request);
        }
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
