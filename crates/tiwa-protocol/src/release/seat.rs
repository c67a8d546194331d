//! The releases of one served configuration: which are due, and their rounds.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{keys::RecordId, vss::MemberIndex};

use super::{
    Ballot, RoundMessage,
    context::{Context, Position},
    delivery::Deliveries,
    feed::{FeedSet, PERIOD_MS},
    grace::{OUTAGE_THRESHOLD, OutageTracker},
    grace_exchange::GraceExchange,
    round::{Progress, Round, list_sync_messages, sign_firing},
    service_history::SAMPLE_INTERVAL_MS,
};
use crate::{
    placement::ConfigurationId,
    register::{RecordState, StoreError},
    time::MonotonicTime,
};

/// Messages about a deadline that is at most this far ahead are kept, since clocks differ slightly.
const MAX_CLOCK_LEAD_MS: u64 = 5000;
/// Each configuration that serves within this time after an abandonment delivers its envelopes again.
const REDELIVERY_PERIOD_MS: u64 = PERIOD_MS;

pub(super) struct ReleaseSeat {
    pub position: Position,
    /// At most one for each record.
    rounds: BTreeMap<RecordId, Round>,
    /// The records that have had a message since the last tick.
    changed_records: BTreeSet<RecordId>,
    pub feeds: FeedSet,
    /// Whether a round is stalled.
    pub needs_handoff: bool,
    pub grace_exchange: GraceExchange,
    /// The time of the latest abandonment that [`Self::repeat_deliveries`] has handled.
    handled_abandonment_ms: u64,
    /// The time of the last scheduled visit of a release that is past its deadline.
    last_delayed_visit_ms: u64,
}

impl ReleaseSeat {
    /// Schedules the releases that the configuration started with.
    pub fn load(context: &mut Context, position: Position) -> Result<Self, StoreError> {
        let configuration = position.configuration.id;
        Self::schedule_releases(context, configuration);
        Ok(Self {
            feeds: FeedSet::load(context.store, configuration)?,
            position,
            rounds: BTreeMap::new(),
            changed_records: BTreeSet::new(),
            needs_handoff: false,
            grace_exchange: GraceExchange::default(),
            handled_abandonment_ms: 0,
            last_delayed_visit_ms: 0,
        })
    }

    /// Schedules each stored release of `configuration` for its deadline.
    pub fn schedule_releases(context: &mut Context, configuration: ConfigurationId) {
        let (keys, _) = context.store.list_configuration(configuration);
        for key in keys.iter().filter(|key| !key.is_metadata()) {
            // The audit starts a handoff for a row that is unreadable.
            if let Ok(state) = RecordState::load(context.store, key)
                && let Some(deadline_ms) = state.get_deadline_ms()
                && !state.release.is_delivered
            {
                let is_fired = state.release.fired_version.is_some();
                context.member.schedule_release(key, if is_fired { 0 } else { deadline_ms });
            }
        }
    }

    /// Delivers again each envelope that was due before `abandonment_ms`. Members do not store which
    /// feed took it, so it may have been in an abandoned shard.
    pub fn repeat_deliveries(&mut self, context: &mut Context, abandonment_ms: u64) {
        if std::mem::replace(&mut self.handled_abandonment_ms, abandonment_ms) == abandonment_ms
            || context.time_ms.saturating_sub(abandonment_ms) > REDELIVERY_PERIOD_MS
        {
            return;
        }
        let (keys, _) = context.store.list_configuration(self.position.configuration.id);
        for key in keys.iter().filter(|key| !key.is_metadata()) {
            if let Ok(mut state) = RecordState::load(context.store, key)
                && state.release.is_delivered
                && !state.is_unconfirmed
                && state.get_fired_version().is_some_and(|held| held.share.is_some())
                && state.get_deadline_ms() < Some(abandonment_ms)
            {
                (state.release.is_opened, state.release.is_delivered) = (false, false);
                state.save(context.store, key);
                context.member.schedule_release(key, 0);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        outages: &OutageTracker,
        from: MemberIndex,
        record_id: RecordId,
        message: RoundMessage,
    ) -> Result<(), StoreError> {
        let is_for_round_only = matches!(
            message,
            RoundMessage::Due(_)
                | RoundMessage::Vote(..)
                | RoundMessage::Acknowledge
                | RoundMessage::Fired(..)
        );
        if !is_for_round_only || !self.rounds.contains_key(&record_id) {
            let key = self.position.get_record_key(record_id);
            if key.is_metadata() {
                return Ok(());
            }
            let mut state = RecordState::load(context.store, &key)?;
            // A member that missed every write of the record gets it in a handoff.
            if state.versions().is_empty() {
                return Ok(());
            }
            match &message {
                RoundMessage::Poll => self.answer_poll(context, outages, from, record_id, &state),
                RoundMessage::Commit(commit) => {
                    context.member.adopt_commit(context.store, &key, commit, context.now);
                    return Ok(());
                }
                RoundMessage::CheckIn(check_in)
                    if Some(check_in.time_ms) > state.release.get_check_in_ms()
                        && check_in.record_id() == record_id
                        && check_in.verify().is_ok() =>
                {
                    state.release.add_check_in(*check_in);
                    state.save(context.store, &key);
                }
                RoundMessage::Certificate(certificate)
                    if state.release.certificate.is_none()
                        && certificate.ballot.record_id == record_id
                        && certificate.verify(&self.position.configuration).is_ok() =>
                {
                    state.release.certificate = Some(certificate.clone());
                    state.save(context.store, &key);
                }
                _ => {}
            }
            if needs_round(&state, outages, context.time_ms + MAX_CLOCK_LEAD_MS) {
                self.rounds.entry(record_id).or_insert_with(|| Round::new(record_id, context.now));
            }
        }
        if let Some(round) = self.rounds.get_mut(&record_id) {
            round.handle_message(&self.position, from, message, context.now);
            self.changed_records.insert(record_id);
        }
        Ok(())
    }

    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        outages: &mut OutageTracker,
        deliveries: &mut Deliveries,
    ) -> Result<(), StoreError> {
        let (now, shard) = (context.now, self.position.configuration.id.shard);
        self.grace_exchange.send_reports(context, &self.position, outages);
        let mut record_ids = std::mem::take(&mut self.changed_records);
        record_ids.extend(context.member.take_due_records(shard, context.time_ms));
        let polling = self.rounds.iter().filter(|(_, round)| round.is_poll_due(now));
        record_ids.extend(polling.map(|(&record_id, _)| record_id));
        for record_id in record_ids {
            self.advance_record(context, outages, deliveries, record_id)?;
        }
        Ok(())
    }

    /// Whether a release has a round, or waits for the end of an outage or a grace period.
    pub fn has_due_release(&self, time_ms: u64) -> bool {
        !self.rounds.is_empty() || self.last_delayed_visit_ms >= time_ms
    }

    pub fn restart_stall_timeouts(&mut self, now: MonotonicTime) {
        self.rounds.values_mut().for_each(|round| round.restart_stall_timeout(now));
    }

    fn advance_record(
        &mut self,
        context: &mut Context,
        outages: &mut OutageTracker,
        deliveries: &mut Deliveries,
        record_id: RecordId,
    ) -> Result<(), StoreError> {
        let (key, now) = (self.position.get_record_key(record_id), context.now);
        let mut state = RecordState::load(context.store, &key)?;
        // While the directory is down, only the returning quorum shows that an outage has ended.
        if self.rounds.get(&record_id).is_some_and(|round| round.is_quorum_late(now))
            && let Some(deadline_ms) = state.get_deadline_ms()
        {
            outages.record_late_quorum(deadline_ms, context.time_ms);
        }
        let start_ms = get_start_ms(&state, outages);
        if let Some((start_ms, deadline_ms)) = start_ms.zip(state.get_deadline_ms()) {
            if start_ms > context.time_ms {
                // The budget can end during a grace period. A visit just before `start_ms` would
                // open the round early, and its quorum would then seem late.
                let sample_ms = deadline_ms.max(context.time_ms).saturating_add(SAMPLE_INTERVAL_MS);
                let is_sample_due = sample_ms < start_ms.saturating_sub(2 * MAX_CLOCK_LEAD_MS);
                let visit_ms = if is_sample_due { sample_ms } else { start_ms };
                context.member.schedule_release(&key, visit_ms);
                if deadline_ms <= context.time_ms {
                    self.last_delayed_visit_ms = self.last_delayed_visit_ms.max(visit_ms);
                }
            }
            if context.time_ms.saturating_sub(deadline_ms) > OUTAGE_THRESHOLD.as_millis() as u64 {
                self.grace_exchange.report_service(context, &self.position, outages);
            }
        }
        if !needs_round(&state, outages, context.time_ms + MAX_CLOCK_LEAD_MS) {
            self.rounds.remove(&record_id);
            return Ok(());
        }
        let is_due = start_ms.is_some_and(|start_ms| start_ms <= context.time_ms);
        let due_commit = state.get_highest_commit().filter(|_| is_due);
        let due_ballot = due_commit.map(|commit| Ballot {
            configuration: key.configuration,
            record_id,
            version: commit.proposal.version(),
            check_in_ms: commit
                .proposal
                .policy()
                .map_or(state.release.get_check_in_ms(), |policy| {
                    state.release.get_ballot_check_in_ms(policy, context.time_ms)
                }),
            header_hash: Some(commit.proposal.header.compute_hash()),
        });
        context.member.stop_earlier_reads(&key);
        let round = self.rounds.entry(record_id).or_insert_with(|| Round::new(record_id, now));
        match round.advance(context, &self.position, &mut state, due_ballot)? {
            Progress::Pending => self.needs_handoff |= round.is_stalled(now),
            Progress::Opened(opened) => {
                self.rounds.remove(&record_id);
                deliveries.start_delivery(context, key, self.position.member_index, opened)?;
            }
        }
        Ok(())
    }

    fn answer_poll(
        &self,
        context: &mut Context,
        outages: &OutageTracker,
        requester: MemberIndex,
        record_id: RecordId,
        state: &RecordState,
    ) {
        let round = self.rounds.get(&record_id);
        let is_waiting = state.get_deadline_ms() <= Some(context.time_ms)
            && get_start_ms(state, outages) > Some(context.time_ms);
        let messages = [
            round.and_then(|round| round.get_own_message(self.position.member_index)),
            sign_firing(context, &self.position, state)
                .map(|(proof, share)| RoundMessage::Fired(proof, share)),
            is_waiting.then_some(RoundMessage::Waiting),
        ];
        for message in list_sync_messages(state).chain(messages.into_iter().flatten()) {
            self.position.send_to_members(context.outbox, Some(requester), record_id, message);
        }
    }
}

/// Returns when the member may vote, or `None` if it must not. A voter holds a share, so a certified
/// version is as durable as a saved one. It may vote again for the same version with a higher
/// check-in, since it has signed no receipt in between and both certificates fire the same content.
fn get_start_ms(state: &RecordState, outages: &OutageTracker) -> Option<u64> {
    let (version, release) = (state.get_highest_commit()?.proposal.version(), &state.release);
    let may_vote = state.find_version(version)?.share.is_some()
        && !state.is_unconfirmed
        && release.fired_version.is_none()
        && release.certificate.is_none()
        && release.voted_version.is_none_or(|voted_version| voted_version == version);
    state.get_deadline_ms().filter(|_| may_vote).map(|deadline| outages.get_start_ms(deadline))
}

fn needs_round(state: &RecordState, outages: &OutageTracker, time_ms: u64) -> bool {
    match state.release.get_frozen_version() {
        Some(_) => !state.release.is_opened && !state.release.is_delivered,
        None => get_start_ms(state, outages).is_some_and(|start_ms| start_ms <= time_ms),
    }
}
