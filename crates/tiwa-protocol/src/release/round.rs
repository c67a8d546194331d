//! One member's work on one due record: sync, vote, certify, fire and open the envelope.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    envelope::Envelope,
    keys::RecordId,
    signature::Signature,
    vss::{MemberIndex, Polynomial, Share, THRESHOLD, VerifiedShare},
};

use super::{
    Ballot, Certificate, RoundMessage,
    context::{Context, Position},
    feed::{FiringProof, FiringSource, compute_period},
    grace::{GRACE_PERIOD, MAX_QUORUM_DELAY},
    policy::open_envelope,
};
use crate::{
    placement::QUORUM,
    register::{Header, RecordState, StoreError},
    time::MonotonicTime,
};

/// A round that has not fired after this long needs a handoff, which clears the votes.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Each poll waits this much longer than the one before, up to [`MAX_POLL_INTERVAL`].
const POLL_INTERVAL_STEP: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Round {
    record_id: RecordId,
    started_at: MonotonicTime,
    stalls_at: MonotonicTime,
    poll_at: MonotonicTime,
    poll_count: u32,
    /// Each member's latest `Due`, this member's included.
    due_ballots: BTreeMap<MemberIndex, Ballot>,
    /// Each member's first valid vote, or its later one with a higher check-in.
    votes: BTreeMap<MemberIndex, (Ballot, Signature)>,
    acknowledgements: BTreeSet<MemberIndex>,
    /// `Fired` messages, which are verified once this member has fired.
    unverified_firings: BTreeMap<MemberIndex, (Signature, Share)>,
    firings: BTreeMap<MemberIndex, (Signature, VerifiedShare)>,
    /// The day that `firings` are signed for.
    period: u32,
}

pub(super) enum Progress {
    Pending,
    /// The envelope is ready for delivery. `None` if the owner attached an invalid one.
    Opened(Option<(Envelope, FiringProof)>),
}

impl Round {
    pub fn new(record_id: RecordId, now: MonotonicTime) -> Self {
        Self {
            record_id,
            started_at: now,
            stalls_at: now + STALL_TIMEOUT,
            poll_at: now + POLL_INTERVAL_STEP,
            poll_count: 1,
            due_ballots: BTreeMap::new(),
            votes: BTreeMap::new(),
            acknowledgements: BTreeSet::new(),
            unverified_firings: BTreeMap::new(),
            firings: BTreeMap::new(),
            period: 0,
        }
    }

    pub fn is_stalled(&self, now: MonotonicTime) -> bool {
        now >= self.stalls_at && self.firings.len() < THRESHOLD
    }

    pub fn restart_stall_timeout(&mut self, now: MonotonicTime) {
        self.stalls_at = self.stalls_at.max(now + STALL_TIMEOUT);
    }

    pub fn is_poll_due(&self, now: MonotonicTime) -> bool {
        now >= self.poll_at
    }

    /// Whether 7 members are due, and it took them longer than connected members take.
    pub fn is_quorum_late(&self, now: MonotonicTime) -> bool {
        self.due_ballots.len() >= QUORUM && now > self.started_at + MAX_QUORUM_DELAY
    }

    pub fn handle_message(
        &mut self,
        position: &Position,
        from: MemberIndex,
        message: RoundMessage,
        now: MonotonicTime,
    ) {
        match message {
            RoundMessage::Due(ballot) => drop(self.due_ballots.insert(from, ballot)),
            RoundMessage::Vote(ballot, signature) => {
                if self.is_vote_new(from, &ballot)
                    && ballot.record_id == self.record_id
                    && ballot.verify(&position.configuration, from, &signature).is_ok()
                {
                    self.due_ballots.insert(from, ballot);
                    self.votes.insert(from, (ballot, signature));
                }
            }
            RoundMessage::Certificate(_) | RoundMessage::Acknowledge => {
                self.acknowledgements.insert(from);
            }
            RoundMessage::Fired(signature, share) => {
                self.acknowledgements.insert(from);
                self.unverified_firings.insert(from, (signature, share));
            }
            // The limit keeps a liar from preventing the handoff.
            RoundMessage::Waiting => {
                self.restart_stall_timeout(now.min(self.started_at + GRACE_PERIOD))
            }
            RoundMessage::Poll | RoundMessage::Commit(_) | RoundMessage::CheckIn(_) => {}
        }
    }

    /// Takes every step that the messages so far allow. `due_ballot` is `None` unless the record is
    /// due by this member's own state and clock.
    pub fn advance(
        &mut self,
        context: &mut Context,
        position: &Position,
        state: &mut RecordState,
        due_ballot: Option<Ballot>,
    ) -> Result<Progress, StoreError> {
        let (own_index, mut messages) = (position.member_index, Vec::new());
        let previous = state.release.clone();
        if let Some(ballot) = due_ballot {
            if self.due_ballots.insert(own_index, ballot) != Some(ballot) {
                messages.push(RoundMessage::Due(ballot));
            }
            if self.is_vote_new(own_index, &ballot)
                && self.due_ballots.values().filter(|&&other| other == ballot).count() >= QUORUM
            {
                let signature = ballot.sign(context.member.identity_key());
                state.release.voted_version = Some(ballot.version);
                self.votes.insert(own_index, (ballot, signature));
                messages.push(RoundMessage::Vote(ballot, signature));
            }
        }
        let release = &mut state.release;
        if release.fired_version.is_none() {
            release.certificate = release.certificate.take().or_else(|| self.find_certificate());
            if let Some(certificate) = &release.certificate {
                if self.acknowledgements.insert(own_index) {
                    messages.push(RoundMessage::Acknowledge);
                }
                if self.acknowledgements.len() >= QUORUM {
                    let certified = certificate.ballot.to_certified_version();
                    state.fire_version(context.store, certified);
                }
            }
        }
        if state.release != previous {
            state.save(context.store, &position.get_record_key(self.record_id));
        }
        if !self.firings.contains_key(&own_index)
            && let Some((signature, share)) = sign_firing(context, position, state)
        {
            messages.push(RoundMessage::Fired(signature, share.clone()));
            self.unverified_firings.insert(own_index, (signature, share));
        }
        if self.is_poll_due(context.now) {
            self.poll_count += 1;
            self.poll_at =
                context.now + MAX_POLL_INTERVAL.min(POLL_INTERVAL_STEP * self.poll_count);
            messages.extend(list_sync_messages(state).chain([RoundMessage::Poll]));
        }
        for message in messages {
            position.send_to_members(context.outbox, None, self.record_id, message);
        }
        self.open_envelope(context, position, state)
    }

    /// Returns this member's latest `Due`, or its vote for that ballot, to answer a `Poll`.
    pub fn get_own_message(&self, own_index: MemberIndex) -> Option<RoundMessage> {
        let &ballot = self.due_ballots.get(&own_index)?;
        Some(match self.votes.get(&own_index) {
            Some(&(voted, signature)) if voted == ballot => RoundMessage::Vote(ballot, signature),
            _ => RoundMessage::Due(ballot),
        })
    }

    fn is_vote_new(&self, voter: MemberIndex, ballot: &Ballot) -> bool {
        self.votes.get(&voter).is_none_or(|(voted, _)| voted.check_in_ms < ballot.check_in_ms)
    }

    fn find_certificate(&self) -> Option<Certificate> {
        self.votes.values().find_map(|&(ballot, _)| {
            let matching = self.votes.iter().filter(|(_, (other, _))| *other == ballot);
            let votes: BTreeMap<_, _> =
                matching.map(|(&voter, &(_, vote))| (voter, vote)).take(QUORUM).collect();
            (votes.len() == QUORUM).then_some(Certificate { ballot, votes })
        })
    }

    fn open_envelope(
        &mut self,
        context: &mut Context,
        position: &Position,
        state: &RecordState,
    ) -> Result<Progress, StoreError> {
        let Some(held) = state.get_fired_version() else { return Ok(Progress::Pending) };
        let Some((policy, (_, commitments))) = held.proposal.policy().zip(held.get_commitments())
        else {
            return Ok(Progress::Opened(None));
        };
        let period = compute_period(context.directory.log_time_ms());
        if std::mem::replace(&mut self.period, period) != period {
            self.firings.clear();
        }
        let source = build_firing_source(position, &held.proposal.header);
        for (index, (signature, share)) in std::mem::take(&mut self.unverified_firings) {
            let key = position.configuration.get_seat(index).identity_key;
            if (self.firings.len() < THRESHOLD || index == position.member_index)
                && FiringProof::is_valid_part(
                    context.directory,
                    source,
                    (period, policy.envelope_hash),
                    &key,
                    &signature,
                )
                && let Ok(share) = commitments.verify_share(index, &share)
            {
                self.firings.insert(index, (signature, share));
            }
        }
        let shares = self.firings.values().map(|(_, share)| share);
        let Ok(polynomial) = Polynomial::interpolate(shares) else { return Ok(Progress::Pending) };
        let Some(attachment) = held.get_attachment(context.store)? else {
            return Ok(Progress::Pending);
        };
        // A feed takes an entry only from one of its signers.
        let own_first = self
            .firings
            .range(position.member_index..)
            .chain(self.firings.range(..position.member_index));
        let signatures =
            own_first.take(THRESHOLD).map(|(&index, &(signature, _))| (index, signature));
        let proof = FiringProof { source, signatures: signatures.collect() };
        let envelope = open_envelope(&attachment, &polynomial.to_secret())
            .filter(|envelope| envelope.compute_hash() == policy.envelope_hash);
        Ok(Progress::Opened(envelope.map(|envelope| (envelope, proof))))
    }
}

/// Lists what another member may have missed.
pub(super) fn list_sync_messages(
    state: &RecordState,
) -> impl Iterator<Item = RoundMessage> + use<> {
    [
        state.get_highest_commit().map(|commit| RoundMessage::Commit(Box::new(commit))),
        state.release.check_in.map(RoundMessage::CheckIn),
        state.release.certificate.clone().map(RoundMessage::Certificate),
    ]
    .into_iter()
    .flatten()
}

/// Returns the content of this member's `Fired`, if it has fired and holds a share. There is none
/// once a manifest has carried the delivery, or one member could fill each day's feeds with repeats.
pub(super) fn sign_firing(
    context: &Context,
    position: &Position,
    state: &RecordState,
) -> Option<(Signature, Share)> {
    let held = state
        .get_fired_version()
        .filter(|_| state.release.is_opened || !state.release.is_delivered)?;
    let (hash, share) = (held.proposal.policy()?.envelope_hash, held.share.clone()?);
    let source = build_firing_source(position, &held.proposal.header);
    Some((
        FiringProof::sign_part(context.directory, source, hash, context.member.identity_key()),
        share,
    ))
}

fn build_firing_source(position: &Position, header: &Header) -> FiringSource {
    FiringSource { configuration: position.configuration.id, header_hash: header.compute_hash() }
}
