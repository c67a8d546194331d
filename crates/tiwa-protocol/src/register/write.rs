//! The client's side of a write: stage on 7 members, commit, and collect 7 receipts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{CryptoRng, RngExt};
use tiwa_crypto::{
    keys::RecordKeys,
    record::{Plaintext, SizeError},
    vss::{MemberIndex, THRESHOLD},
};

use super::{
    Body, Commit, EncodedVersion, FaultKind, MemberFault, Operation, OperationError,
    OutgoingRequest, Receipt, ReplyBody, Request, RequestEvent, RequestId, SaveProof,
    SignedProposal, StoreRequest, Version,
    firing_query::FiringQuery,
    operation::RequestTemplate,
    request_tracker::{RequestTracker, Task, TaskKind, TaskStatus},
};
use crate::{
    directory::PeerId,
    placement::{Configuration, QUORUM},
    release::ReleaseDraft,
    time::MonotonicTime,
};

/// Most versions that one write tries to stage while other writers preempt it.
const MAX_ATTEMPT_COUNT: u32 = 8;
/// The random delay before an attempt is up to this much for each earlier restart.
const RESTART_DELAY_STEP: Duration = Duration::from_millis(500);
/// How long a conditional write waits for the commit of another writer's staged version, before it
/// assumes that the writer has crashed. A commit that arrives later has an unknown outcome.
pub const CONTENTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay between a member's rejection and the next request during that wait.
const CONTENTION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a saved write keeps trying to reach the remaining members.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it then keeps trying to report the members that it missed.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// The signers that get that report. Two may be faulty.
const REPORT_RECIPIENT_COUNT: usize = 3;

/// Which existing version a write may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precondition {
    /// Fail with a conflict if the record has a newer version. `None` requires a new record.
    /// It waits up to [`CONTENTION_TIMEOUT`] for a concurrent write, instead of preempting it.
    NotNewerThan(Option<Version>),
    /// Replace any version. The last known version saves a round trip if it is still the newest.
    Overwrite(Option<Version>),
    /// Like `NotNewerThan(None)`, but also fail if the record may have been created and reclaimed
    /// since the configuration with this number.
    AbsentSince(u64),
}

impl Precondition {
    /// Returns the newest version that the first attempt replaces.
    pub fn get_base_version(self) -> Option<Version> {
        match self {
            Self::NotNewerThan(version) | Self::Overwrite(version) => version,
            Self::AbsentSince(_) => None,
        }
    }
}

/// A saved write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteOutcome {
    /// The commit and 7 or more verified receipts.
    pub proof: SaveProof,
}

/// The state machine of one write or delete.
///
/// It tries new versions until 7 members stage one, and signs a commit for that one only. A second
/// commit could make one write visible twice, with another writer's content in between. It starts
/// again only if 5 members show that the first commit was not carried.
pub struct WriteOperation {
    keys: RecordKeys,
    content: Content,
    precondition: Precondition,
    tracker: RequestTracker,
    attempt: Attempt,
    attempt_count: u32,
    /// The version of [`Self::with_abandoned_version`].
    abandoned_version: Option<Version>,
    /// The commit for the current configuration.
    commit: Option<Commit>,
    /// The number of the first configuration in which a commit was signed, which fixes the version.
    first_commit_number: Option<u64>,
    is_commit_deferred: bool,
    tags_versions: bool,
    receipts: BTreeMap<MemberIndex, Receipt>,
    /// The members to which the driver sends no request.
    substituted_members: Vec<PeerId>,
    /// The signers that get the reports of missed members. Empty while there is none.
    report_recipients: Vec<MemberIndex>,
    firing_query: FiringQuery,
    phase: Phase,
    result: Option<Result<WriteOutcome, OperationError>>,
}

enum Content {
    Plaintext(Box<(Plaintext, Option<ReleaseDraft>)>),
    ReclaimableMarker,
    PermanentMarker,
}

struct Attempt {
    encoded: EncodedVersion,
    signed: SignedProposal,
    staged_members: BTreeSet<MemberIndex>,
    /// Each member's answer with an owner-signed version that this one cannot follow.
    rejections: BTreeMap<MemberIndex, Version>,
    /// The highest of those versions and this one.
    highest_version: Version,
    /// The end of the wait for another writer's commit.
    contention_deadline: Option<MonotonicTime>,
    /// Members that answered with a newer commit of an earlier configuration.
    carried_conflicts: BTreeMap<MemberIndex, Version>,
    /// Members that hold this version through a handoff.
    carrying_members: BTreeSet<MemberIndex>,
    /// Members that answered with [`ReplyBody::Reclaimed`], each with its `unreclaimed_since`.
    reclaiming_members: BTreeMap<MemberIndex, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Backing off from another writer.
    Delayed {
        until: MonotonicTime,
    },
    Saving,
    /// Saved, and still sending to the remaining members.
    Completing {
        until: MonotonicTime,
    },
    /// Saved, and telling signers which members it missed.
    Reporting {
        until: MonotonicTime,
    },
    Ended,
}

impl Attempt {
    fn new(
        keys: &RecordKeys,
        content: &Content,
        version: Version,
        replaces: Option<Version>,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SizeError> {
        let plaintext = match content {
            Content::Plaintext(content) => Some((&content.0, content.1.as_ref())),
            Content::ReclaimableMarker | Content::PermanentMarker => None,
        };
        let mut encoded = EncodedVersion::deal_with_release(
            keys,
            plaintext,
            version,
            replaces,
            configuration.id,
            rng,
        )?;
        if matches!(content, Content::ReclaimableMarker) {
            encoded.proposal.header.body = Body::Reclaimable;
        }
        let signed = encoded.proposal.clone().sign_proposal(&keys.owner_key);
        Ok(Self {
            encoded,
            signed,
            staged_members: BTreeSet::new(),
            rejections: BTreeMap::new(),
            highest_version: version,
            contention_deadline: None,
            carried_conflicts: BTreeMap::new(),
            carrying_members: BTreeSet::new(),
            reclaiming_members: BTreeMap::new(),
        })
    }

    fn record_rejection(&mut self, member_index: MemberIndex, version: Version) {
        self.rejections.insert(member_index, version);
        self.highest_version = self.highest_version.max(version);
    }
}

impl WriteOperation {
    /// Starts writing `plaintext`, or deleting the record if it is `None`. Either cancels a release.
    pub fn new(
        keys: RecordKeys,
        configuration: Configuration,
        plaintext: Option<Plaintext>,
        precondition: Precondition,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SizeError> {
        let content = plaintext.map(|plaintext| (plaintext, None));
        Self::with_release(keys, configuration, content, precondition, now, rng)
    }

    /// Like [`Self::new`], with an optional release of the plaintext, which replaces any other.
    pub fn with_release(
        keys: RecordKeys,
        configuration: Configuration,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        precondition: Precondition,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SizeError> {
        let replaces = precondition.get_base_version();
        let base = replaces.unwrap_or(Version::start_generation(match precondition {
            Precondition::AbsentSince(number) => number,
            _ => configuration.id.number,
        }));
        let content = content
            .map_or(Content::ReclaimableMarker, |content| Content::Plaintext(Box::new(content)));
        Ok(Self {
            attempt: Attempt::new(
                &keys,
                &content,
                Version { counter: base.counter.saturating_add(1), random: rng.random() },
                replaces,
                &configuration,
                rng,
            )?,
            tracker: RequestTracker::new(keys.record_id(), configuration, now),
            keys,
            content,
            precondition,
            attempt_count: 1,
            abandoned_version: None,
            commit: None,
            first_commit_number: None,
            is_commit_deferred: false,
            tags_versions: false,
            receipts: BTreeMap::new(),
            substituted_members: Vec::new(),
            report_recipients: Vec::new(),
            firing_query: FiringQuery::default(),
            phase: Phase::Saving,
            result: None,
        })
    }

    /// Makes the write wait for [`Self::allow_commit`], so that it can be staged while the version
    /// that it replaces is still collecting receipts.
    pub fn defer_commit(mut self) -> Self {
        self.is_commit_deferred = true;
        self
    }

    /// Makes a deletion keep its slot, so that the record never reads as absent. It must precede the
    /// first request.
    pub fn keep_marker(mut self, rng: &mut impl CryptoRng) -> Self {
        if matches!(self.content, Content::ReclaimableMarker) {
            self.content = Content::PermanentMarker;
            self.start_attempt(self.version().counter, self.precondition.get_base_version(), rng);
        }
        self
    }

    /// Gives every attempt's version a [tag](Version::with_tag). It must precede the first request.
    pub fn tag_versions(mut self, rng: &mut impl CryptoRng) -> Self {
        self.tags_versions = true;
        self.start_attempt(self.version().counter, self.precondition.get_base_version(), rng);
        self
    }

    /// Names a staged version of the caller's own ended write, so that this one does not wait for it.
    pub fn with_abandoned_version(mut self, version: Option<Version>) -> Self {
        self.abandoned_version = version;
        self
    }

    /// Whether 7 members of the current configuration have staged the version.
    pub fn is_staged(&self) -> bool {
        self.attempt.staged_members.len() >= QUORUM
    }

    /// Undoes [`Self::defer_commit`], and returns the commit if the write has one now.
    pub fn allow_commit(&mut self) -> Option<&Commit> {
        self.is_commit_deferred = false;
        self.sign_commit_if_staged();
        self.commit.as_ref()
    }

    fn has_committed(&self) -> bool {
        self.first_commit_number.is_some()
    }

    fn sign_commit_if_staged(&mut self) {
        if self.commit.is_none()
            && self.is_staged()
            && !self.is_commit_deferred
            && self.phase != Phase::Ended
        {
            self.first_commit_number.get_or_insert(self.tracker.configuration.id.number);
            self.commit =
                Some(self.attempt.signed.proposal.clone().sign_commit(&self.keys.owner_key));
        }
    }

    /// Returns the commit and all receipts so far, if the write is saved.
    pub fn get_proof(&self) -> Option<SaveProof> {
        if self.receipts.len() < QUORUM {
            return None;
        }
        // A carried version gets its receipts without a commit in this configuration.
        let sign_commit = || self.attempt.signed.proposal.clone().sign_commit(&self.keys.owner_key);
        let commit = self.commit.clone().unwrap_or_else(sign_commit);
        Some(SaveProof { commit, receipts: self.receipts.values().copied().collect() })
    }

    /// The version of the current attempt.
    pub fn version(&self) -> Version {
        self.attempt.signed.proposal.version()
    }

    fn get_commit_task(&self, member_index: MemberIndex) -> Task {
        Task {
            member_index,
            kind: TaskKind::Commit,
            version: Some(self.version()),
            stripe_index: None,
        }
    }

    fn handle_reply(
        &mut self,
        task: Task,
        body: ReplyBody,
        rng: &mut impl CryptoRng,
    ) -> Result<(), FaultKind> {
        let proposal = &self.attempt.signed.proposal;
        let replaces = proposal.header.replaces;
        match (task.kind, body) {
            (TaskKind::Store, ReplyBody::Staged) => {
                self.attempt.staged_members.insert(task.member_index);
                self.sign_commit_if_staged();
            }
            (TaskKind::Store, ReplyBody::Conflict(commit)) => {
                let is_current = commit.proposal.configuration == proposal.configuration;
                let verified = if is_current {
                    self.tracker.verify_commit(commit)
                } else {
                    self.tracker.verify_earlier_commit(commit)
                };
                let newer = verified?.proposal.version();
                match self.precondition {
                    _ if Some(newer) <= replaces => return Err(FaultKind::MalformedReply),
                    _ if self.has_committed() => {
                        self.attempt.record_rejection(task.member_index, newer)
                    }
                    Precondition::Overwrite(_) => {
                        self.attempt.record_rejection(task.member_index, newer)
                    }
                    // A liar can replay a commit that no manifest carried.
                    _ if !is_current => {
                        let conflicts = &mut self.attempt.carried_conflicts;
                        conflicts.insert(task.member_index, newer);
                        if conflicts.values().filter(|&&version| version == newer).count()
                            >= THRESHOLD
                        {
                            self.end_with_error(OperationError::Conflict(newer))
                        }
                    }
                    _ => self.end_with_error(OperationError::Conflict(newer)),
                }
            }
            (TaskKind::Store, ReplyBody::Reclaimed { unreclaimed_since }) => {
                self.attempt.reclaiming_members.insert(task.member_index, unreclaimed_since);
                self.handle_reclaimed(rng);
            }
            (TaskKind::Store, ReplyBody::Preempted(competitor)) => {
                competitor
                    .verify(&self.tracker.record_id, proposal.configuration)
                    .map_err(|_| FaultKind::InvalidVersion)?;
                let version = competitor.proposal.version();
                if version.counter < self.version().counter || version == self.version() {
                    return Err(FaultKind::MalformedReply);
                }
                self.attempt.record_rejection(task.member_index, version);
            }
            (TaskKind::Store, ReplyBody::Carried(receipt)) if self.has_committed() => {
                self.attempt.carrying_members.insert(task.member_index);
                receipt.map_or(Ok(()), |receipt| self.add_receipt(task.member_index, receipt))?
            }
            (TaskKind::Commit, ReplyBody::Committed(Some(receipt))) => {
                self.add_receipt(task.member_index, receipt)?
            }
            (_, ReplyBody::Incomplete | ReplyBody::Fired { .. })
            | (TaskKind::MissedWrite { .. }, _)
            | (TaskKind::Read, ReplyBody::ReleaseStatus { .. })
            | (TaskKind::Commit, ReplyBody::Committed(None) | ReplyBody::Conflict(_)) => {}
            _ => return Err(FaultKind::MalformedReply),
        }
        Ok(())
    }

    /// The reply has no signature, so it counts only once it leaves no quorum.
    fn handle_reclaimed(&mut self, rng: &mut impl CryptoRng) {
        let replies = &self.attempt.reclaiming_members;
        if replies.len() <= MemberIndex::ALL.len() - QUORUM || self.phase != Phase::Saving {
            return;
        }
        match self.first_commit_number {
            None if matches!(self.precondition, Precondition::Overwrite(_)) => {}
            None => return self.end_with_error(OperationError::Reclaimed),
            Some(_) if self.commit.is_some() => {}
            // The first handoff reclaims no marker that followed the commit. If an honest member has
            // no version, and no later handoff reclaimed one, the commit was not carried.
            Some(commit_number) => {
                let proof_count =
                    replies.values().filter(|&&since| since <= commit_number + 1).count();
                if proof_count >= THRESHOLD {
                    return self.restart_after_lost_commit(rng);
                }
                if replies.len() - proof_count < THRESHOLD {
                    return;
                }
            }
        }
        let base = Version::start_generation(self.tracker.configuration.id.number);
        for member_index in replies.clone().into_keys() {
            self.attempt.record_rejection(member_index, base);
        }
    }

    /// No read has returned the commit, and none can, so the write may sign another version.
    fn restart_after_lost_commit(&mut self, rng: &mut impl CryptoRng) {
        let base = Version::start_generation(self.tracker.configuration.id.number);
        let replaces = match self.precondition {
            Precondition::NotNewerThan(None) => None,
            Precondition::Overwrite(_) => Some(base),
            _ => return self.end_with_error(OperationError::Reclaimed),
        };
        self.first_commit_number = None;
        self.receipts.clear();
        self.start_attempt(base.counter + 1, replaces, rng);
    }

    fn start_attempt(&mut self, counter: u64, replaces: Option<Version>, rng: &mut impl CryptoRng) {
        let configuration = &self.tracker.configuration;
        let version = Version { counter, random: rng.random() };
        let version = if self.tags_versions { version.with_tag() } else { version };
        self.attempt =
            Attempt::new(&self.keys, &self.content, version, replaces, configuration, rng)
                .expect("the first attempt checked the size");
    }

    fn add_receipt(
        &mut self,
        member_index: MemberIndex,
        receipt: Receipt,
    ) -> Result<(), FaultKind> {
        if receipt.member_index != member_index
            || receipt.verify(&self.attempt.signed.proposal, &self.tracker.configuration).is_err()
        {
            return Err(FaultKind::InvalidReceipt);
        }
        self.receipts.insert(member_index, receipt);
        Ok(())
    }

    /// Starts the next attempt once 7 members have answered and under 7 have staged. If the first
    /// rejection were enough, one fast liar could use up the attempts by replaying old versions.
    fn restart_if_rejected(&mut self, now: MonotonicTime, rng: &mut impl CryptoRng) {
        let Attempt { staged_members, rejections, .. } = &self.attempt;
        let answer_count =
            BTreeSet::from_iter(staged_members.iter().chain(rejections.keys())).len();
        if self.phase != Phase::Saving
            || self.has_committed()
            || self.is_staged()
            || answer_count < QUORUM
        {
            return;
        }
        let highest = self.attempt.highest_version;
        let next_counter = highest.counter.saturating_add(1);
        let expected = self.precondition.get_base_version();
        let (counter, replaces) = match self.precondition {
            // Also covers staged versions, whose commits a liar could reveal one at a time.
            Precondition::Overwrite(_) => (next_counter, Some(highest)),
            // An attempt with the same counter does not preempt that version's commit.
            _ if highest.counter > self.version().counter => (highest.counter, expected),
            _ => {
                let deadline =
                    *self.attempt.contention_deadline.get_or_insert(now + CONTENTION_TIMEOUT);
                if now < deadline && self.may_competitor_commit() {
                    return self.repeat_rejected_requests(now + CONTENTION_POLL_INTERVAL);
                }
                (next_counter, expected)
            }
        };
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return self.end_with_error(OperationError::Refused);
        }
        self.start_attempt(counter, replaces, rng);
        let delay = (RESTART_DELAY_STEP * (self.attempt_count - 1)).mul_f64(rng.random());
        self.phase = Phase::Delayed { until: now + delay };
        self.attempt_count += 1;
    }

    /// Whether 7 members may have staged another writer's version with this attempt's counter.
    fn may_competitor_commit(&self) -> bool {
        let Attempt { staged_members, rejections, .. } = &self.attempt;
        let abandoned = rejections.values().filter(|&&held| Some(held) == self.abandoned_version);
        staged_members.len() + abandoned.count() <= MemberIndex::ALL.len() - QUORUM
    }

    /// Sends the first stripe again, which a member answers with a conflict once it has a commit.
    fn repeat_rejected_requests(&mut self, retry_at: MonotonicTime) {
        let version = Some(self.version());
        for &member_index in self.attempt.rejections.keys() {
            let task = Task { member_index, kind: TaskKind::Store, version, stripe_index: Some(0) };
            self.tracker.repeat_task(&task, retry_at);
        }
    }

    fn end_with_error(&mut self, error: OperationError) {
        self.result = Some(Err(error));
        self.phase = Phase::Ended;
    }

    /// Counts the members that have signed no receipt and still may.
    fn count_undecided_members(&self) -> usize {
        let is_undecided = |&member_index: &MemberIndex| {
            // Further reports of the firing will decide the result.
            if self.tracker.has_reported_firing(member_index) {
                return true;
            }
            let (is_faulty, _) = self.tracker.get_suspicion_rank(member_index);
            let may_stage = !is_faulty || self.attempt.staged_members.contains(&member_index);
            let is_rejected = self.has_committed()
                && self.attempt.rejections.contains_key(&member_index)
                && !self.attempt.staged_members.contains(&member_index);
            may_stage
                && !is_rejected
                && !self.attempt.carrying_members.contains(&member_index)
                && self.tracker.get_status(&self.get_commit_task(member_index))
                    != TaskStatus::Completed
        };
        MemberIndex::ALL.into_iter().filter(is_undecided).count()
    }

    fn advance_phase(&mut self, now: MonotonicTime) {
        if matches!(self.phase, Phase::Delayed { until } if until <= now) {
            self.phase = Phase::Saving;
        }
        let undecided_count = self.count_undecided_members();
        if self.phase == Phase::Saving {
            if let Some(proof) = self.get_proof() {
                self.result = Some(Ok(WriteOutcome { proof }));
                self.phase = Phase::Completing { until: now + COMPLETION_TIMEOUT };
            } else if let Some(fired) = self.tracker.get_fired_version() {
                self.end_with_error(OperationError::Fired(fired));
            } else if self.tracker.is_stalled() || self.receipts.len() + undecided_count < QUORUM {
                self.end_with_error(if self.has_committed() {
                    OperationError::OutcomeUnknown(self.version())
                } else {
                    let refusal = self
                        .tracker
                        .capacity_refusals
                        .values()
                        .nth(MemberIndex::ALL.len() - QUORUM);
                    refusal.copied().map_or(OperationError::Refused, OperationError::NoCapacity)
                });
            }
        }
        if matches!(self.phase, Phase::Completing { .. })
            && self.report_recipients.is_empty()
            && !self.list_missed_members().is_empty()
        {
            self.report_recipients.extend(self.receipts.keys().take(REPORT_RECIPIENT_COUNT));
        }
        if matches!(self.phase, Phase::Completing { until } if until <= now || undecided_count == 0)
        {
            self.phase = Phase::Reporting { until: now + REPORT_TIMEOUT };
        }
        if let Phase::Reporting { until } = self.phase {
            let is_completed = |task| self.tracker.get_status(task) == TaskStatus::Completed;
            if until <= now || self.list_report_tasks(false).iter().all(is_completed) {
                self.phase = Phase::Ended;
            }
        }
    }

    /// Lists the members that were sent the version, and have not acknowledged a share of it.
    fn list_missed_members(&self) -> BTreeSet<MemberIndex> {
        let Attempt { staged_members, carrying_members, .. } = &self.attempt;
        let is_missed = |index: &MemberIndex| {
            let peer_id = self.tracker.configuration.get_seat(*index).peer_id;
            !staged_members.contains(index)
                && !carrying_members.contains(index)
                && !self.substituted_members.contains(&peer_id)
        };
        MemberIndex::ALL.into_iter().filter(is_missed).collect()
    }

    fn list_report_tasks(&self, is_provisional: bool) -> Vec<Task> {
        let (kind, signers) = (TaskKind::MissedWrite { is_provisional }, &self.report_recipients);
        signers.iter().map(|&index| Task { kind, ..self.get_commit_task(index) }).collect()
    }

    /// The provisional report is sent at the save, because the writer may stop at any time after it.
    fn send_reports(&mut self, is_provisional: bool) {
        let Some(SaveProof { commit, .. }) = self.get_proof() else { return };
        let members = self.list_missed_members();
        let request = Request::MissedWrite { commit, members, is_provisional };
        for task in self.list_report_tasks(is_provisional) {
            self.tracker
                .send_if_ready(task, || RequestTemplate::Complete(Box::new(request.clone())));
        }
    }
}

fn get_stored_stripe(outgoing: &OutgoingRequest) -> Option<u8> {
    let RequestTemplate::Complete(request) = &outgoing.template else { return None };
    let Request::Store(StoreRequest { part, .. }) = &**request else { return None };
    part.as_ref().map(|part| part.stripe_index)
}

impl Operation for WriteOperation {
    type Output = WriteOutcome;

    fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        if self.phase != Phase::Ended
            && let Some((task, body)) = self.tracker.handle_event(request_id, event, now)
            && task.version == Some(self.version())
        {
            let result = self.handle_reply(task, body, rng);
            self.tracker.record_fault(task.member_index, result);
            self.restart_if_rejected(now, rng);
        }
    }

    fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        let is_decided = self.phase == Phase::Ended || self.receipts.len() >= QUORUM;
        if is_decided || !self.tracker.restart_in(configuration, now) {
            return;
        }
        if !self.has_committed() && self.precondition == Precondition::NotNewerThan(None) {
            let base = Version::start_generation(self.tracker.configuration.id.number);
            return self.start_attempt(base.counter + 1, None, rng);
        }
        let attempt = &mut self.attempt;
        attempt.encoded.redeal(self.tracker.configuration.id, rng);
        attempt.signed = attempt.encoded.proposal.clone().sign_proposal(&self.keys.owner_key);
        attempt.staged_members.clear();
        attempt.rejections.clear();
        attempt.contention_deadline = None;
        attempt.carried_conflicts.clear();
        attempt.carrying_members.clear();
        attempt.reclaiming_members.clear();
        self.firing_query = FiringQuery::default();
        self.commit = None;
        self.receipts.clear();
    }

    fn configuration(&self) -> &Configuration {
        &self.tracker.configuration
    }

    fn deprioritize_members(&mut self, members: &[PeerId]) {
        self.substituted_members = members.to_vec();
    }

    fn poll_requests(&mut self, now: MonotonicTime) -> Vec<OutgoingRequest> {
        self.tracker.set_time(now);
        self.advance_phase(now);
        if matches!(self.phase, Phase::Delayed { .. } | Phase::Ended) {
            return Vec::new();
        }
        if matches!(self.phase, Phase::Reporting { .. }) {
            self.send_reports(false);
            return self.tracker.take_requests();
        }
        if !self.report_recipients.is_empty() {
            self.send_reports(true);
        }
        if self.phase == Phase::Saving {
            let version = self.version();
            self.firing_query.send_queries(&mut self.tracker, &self.keys, version, now);
        }
        for member_index in MemberIndex::ALL {
            if !self.attempt.staged_members.contains(&member_index) {
                self.attempt.encoded.send_parts(
                    &mut self.tracker,
                    member_index,
                    TaskKind::Store,
                    |part| {
                        Request::Store(StoreRequest {
                            authorization: self.attempt.signed.clone(),
                            part,
                        })
                    },
                );
            } else if let Some(commit) = &self.commit {
                self.tracker.send_if_ready(self.get_commit_task(member_index), || {
                    RequestTemplate::from_commit(commit)
                });
            }
        }
        // A member's links are slower than the client's, so all members receive their pieces at once.
        let mut requests = self.tracker.take_requests();
        requests.sort_by_key(get_stored_stripe);
        requests
    }

    fn poll_result(&mut self) -> Option<Result<WriteOutcome, OperationError>> {
        self.result.take()
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        match self.phase {
            Phase::Delayed { until } => Some(until),
            Phase::Saving => Some(self.tracker.get_next_timeout()),
            Phase::Completing { until } | Phase::Reporting { until } => {
                Some(self.tracker.get_next_timeout().min(until))
            }
            Phase::Ended => None,
        }
    }

    fn faults(&self) -> &BTreeSet<MemberFault> {
        &self.tracker.faults
    }
}
