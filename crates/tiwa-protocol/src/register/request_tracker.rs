//! Retries, hedging, faults and the stall timeout, common to reads and writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    encoding::decode,
    keys::RecordId,
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{
    CarriedVersion, Commit, FaultKind, MemberFault, OperationError, OutgoingMembers,
    OutgoingRequest, ReadRequest, Refusal, Reply, ReplyBody, RequestEvent, RequestId,
    VerifiedCommit, Version, hedge_budget::HedgeBudget, member_progress::MemberProgress,
    operation::RequestTemplate,
};
use crate::{
    placement::{Configuration, QUORUM},
    time::MonotonicTime,
};

/// An operation ends when no task has completed for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A member is given up when one of its tasks still fails this long after its first failure. Replies
/// to other tasks do not extend this, and the time that a request spends on a slow link ends no task.
const RETRY_DEADLINE: Duration = Duration::from_secs(20);
/// A task's first failures are retried at once, since another path probably works.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
/// Each further failure adds this much delay, up to [`MAX_RETRY_DELAY`].
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A member that refuses a busy record does so for about this long.
const RATE_LIMITED_RETRY_DELAY: Duration = Duration::from_millis(750);
/// The fixed delay after a member has answered that it is sealed or not yet serving.
const HANDOFF_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Later requests to that member are this far apart, until it serves one.
const HANDOFF_PROBE_INTERVAL: Duration = Duration::from_millis(750);

/// A request that is repeated until its member answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Task {
    pub member_index: MemberIndex,
    pub kind: TaskKind,
    /// `None` reads the member's highest commit.
    pub version: Option<Version>,
    pub stripe_index: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TaskKind {
    Read,
    Store,
    Commit,
    MissedWrite {
        is_provisional: bool,
    },
    /// The value is the index of the attempt.
    CheckIn(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TaskStatus {
    /// Never sent, or all its requests have failed and it may be retried.
    Ready,
    /// Its latest request is in flight and not overdue.
    InFlight,
    /// A request is overdue, and none is on time.
    Overdue,
    /// Its latest request failed, and the retry delay has not passed.
    Delayed,
    Completed,
}

#[derive(Default)]
struct TaskState {
    in_flight: Option<RequestId>,
    /// Requests that have neither failed nor been answered, overdue ones included.
    open_requests: BTreeSet<RequestId>,
    is_completed: bool,
    failure_count: u32,
    retry_at: MonotonicTime,
    first_failed_at: Option<MonotonicTime>,
    /// How often the member has refused it because the record is busy.
    rate_limited_count: u32,
}

pub(crate) struct RequestTracker {
    pub record_id: RecordId,
    pub configuration: Configuration,
    pub faults: BTreeSet<MemberFault>,
    /// See [`ReadRequest::read_number`].
    read_number: u16,
    /// The members with a fault in this configuration.
    faulty_members: BTreeSet<MemberIndex>,
    /// Honest members send these too, so they are not listed in `faults`.
    pub capacity_refusals: BTreeMap<MemberIndex, Refusal>,
    /// The members that have answered from a sealed seat, with the latest list of each.
    pub sealed_members: BTreeMap<MemberIndex, OutgoingMembers>,
    /// The first version that each member reports as fired, so that a liar cannot undo a tally.
    fired_reports: BTreeMap<MemberIndex, CarriedVersion>,
    tasks: BTreeMap<Task, TaskState>,
    requests: BTreeMap<RequestId, Task>,
    next_request_id: RequestId,
    outgoing: Vec<OutgoingRequest>,
    /// Failed and overdue requests to each member since its last reply.
    failure_counts: [u32; SHARE_COUNT],
    hedge_budgets: [HedgeBudget; SHARE_COUNT],
    /// While a member is in a handoff, the time of the next single request to it.
    probe_times: [Option<MonotonicTime>; SHARE_COUNT],
    member_progress: [MemberProgress; SHARE_COUNT],
    /// Whether every task so far was a read.
    is_read_only: bool,
    /// The retry time of the guard's latest refusal. No request is sent before it.
    paused_until: MonotonicTime,
    verified_commits: Vec<VerifiedCommit>,
    progressed_at: MonotonicTime,
    now: MonotonicTime,
}

impl RequestTracker {
    pub fn new(record_id: RecordId, configuration: Configuration, now: MonotonicTime) -> Self {
        Self {
            record_id,
            configuration,
            faults: BTreeSet::new(),
            read_number: 0,
            faulty_members: BTreeSet::new(),
            capacity_refusals: BTreeMap::new(),
            sealed_members: BTreeMap::new(),
            fired_reports: BTreeMap::new(),
            tasks: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_request_id: RequestId::default(),
            outgoing: Vec::new(),
            failure_counts: [0; SHARE_COUNT],
            hedge_budgets: Default::default(),
            probe_times: Default::default(),
            member_progress: [MemberProgress::new(now); SHARE_COUNT],
            is_read_only: true,
            paused_until: now,
            verified_commits: Vec::new(),
            progressed_at: now,
            now,
        }
    }

    pub fn with_read_number(self, read_number: u16) -> Self {
        Self { read_number, ..self }
    }

    /// Forgets every task and returns true if `configuration` succeeds the current one.
    pub fn restart_in(&mut self, configuration: Configuration, now: MonotonicTime) -> bool {
        let is_later = configuration.id.shard == self.configuration.id.shard
            && configuration.id > self.configuration.id;
        if is_later {
            let (faults, next_request_id) =
                (std::mem::take(&mut self.faults), self.next_request_id);
            *self = Self {
                faults,
                next_request_id,
                read_number: self.read_number,
                ..Self::new(self.record_id, configuration, now)
            };
        }
        is_later
    }

    pub fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
    }

    /// Whether the operation should end. Under overload it ends early, so no backlog builds up.
    pub fn is_stalled(&self) -> bool {
        let members = self.member_progress.iter();
        let is_lost = |member: &&MemberProgress| {
            member.is_given_up()
                || self.get_silence_deadline(member).is_some_and(|at| at <= self.now)
        };
        self.now >= self.progressed_at + STALL_TIMEOUT
            || members.filter(is_lost).count() > SHARE_COUNT - QUORUM
    }

    /// Returns when a read stops waiting for a silent member. Until another member has answered, the
    /// guard may be at fault, and a standby needs time. A write may have taken effect, so it waits.
    fn get_silence_deadline(&self, member: &MemberProgress) -> Option<MonotonicTime> {
        let first_reply_at =
            self.member_progress.iter().filter_map(|it| it.first_reply_at).min()?;
        member.get_silence_deadline(first_reply_at).filter(|_| self.is_read_only)
    }

    /// Returns the commit and commitments that 5 members, and so an honest one, report as fired.
    pub fn get_fired_report(&self) -> Option<&CarriedVersion> {
        let reports = self.fired_reports.values();
        let count_reports = |report| reports.clone().filter(|&other| other == report).count();
        reports.clone().find(|&report| count_reports(report) >= THRESHOLD)
    }

    pub fn get_fired_version(&self) -> Option<Version> {
        self.get_fired_report().map(|report| report.commit.proposal.version())
    }

    pub fn has_reported_firing(&self, member_index: MemberIndex) -> bool {
        self.fired_reports.contains_key(&member_index)
    }

    /// Returns why an operation that needs an unfired record must end.
    pub fn find_error(&self) -> Option<OperationError> {
        let fired = self.get_fired_version().map(OperationError::Fired);
        fired.or(self.is_stalled().then_some(OperationError::Refused))
    }

    pub fn get_next_timeout(&self) -> MonotonicTime {
        let retry_times = self
            .tasks
            .values()
            .map(|task| task.retry_at)
            .chain(self.hedge_budgets.map(|budget| budget.available_at))
            .chain(self.probe_times.into_iter().flatten())
            .chain(self.member_progress.iter().filter_map(|it| self.get_silence_deadline(it)))
            .chain([self.paused_until])
            .filter(|&time| time > self.now);
        retry_times.fold(self.progressed_at + STALL_TIMEOUT, MonotonicTime::min)
    }

    pub fn get_status(&self, task: &Task) -> TaskStatus {
        match self.tasks.get(task) {
            Some(state) if state.is_completed => TaskStatus::Completed,
            Some(state) if state.in_flight.is_some() => TaskStatus::InFlight,
            _ if self.paused_until > self.now => TaskStatus::Delayed,
            _ if self.probe_times[task.member_index.to_usize()] > Some(self.now) => {
                TaskStatus::Delayed
            }
            Some(state) if state.retry_at > self.now => TaskStatus::Delayed,
            Some(state) if !state.open_requests.is_empty() => TaskStatus::Overdue,
            _ => TaskStatus::Ready,
        }
    }

    /// Returns a rank that is lower for members that are more likely to answer correctly.
    pub fn get_suspicion_rank(&self, member_index: MemberIndex) -> (bool, u32) {
        let is_faulty = self.faulty_members.contains(&member_index);
        (is_faulty, self.failure_counts[member_index.to_usize()])
    }

    /// Takes one hedge from the budget for `member_index`, if it has one.
    pub fn try_spend_hedge(&mut self, member_index: MemberIndex) -> bool {
        self.hedge_budgets[member_index.to_usize()].try_spend(self.now)
    }

    /// Queues a request for `task` if it is ready, or overdue and within the hedge budget.
    pub fn send_if_ready(&mut self, task: Task, build_request: impl FnOnce() -> RequestTemplate) {
        match self.get_status(&task) {
            TaskStatus::Ready => {}
            TaskStatus::Overdue if self.try_spend_hedge(task.member_index) => {}
            _ => return,
        }
        if let Some(probe_time) = &mut self.probe_times[task.member_index.to_usize()] {
            *probe_time = self.now + HANDOFF_PROBE_INTERVAL;
        }
        let request_id = self.next_request_id;
        self.next_request_id.0 += 1;
        let state = self.tasks.entry(task).or_insert_with(|| {
            self.member_progress[task.member_index.to_usize()].add_task();
            TaskState::default()
        });
        self.is_read_only &= task.kind == TaskKind::Read;
        state.in_flight = Some(request_id);
        state.open_requests.insert(request_id);
        self.requests.insert(request_id, task);
        let peer_id = self.configuration.get_seat(task.member_index).peer_id;
        let template = build_request();
        self.outgoing.push(OutgoingRequest {
            request_id,
            peer_id,
            template,
            substitute: None,
            expected_content: Default::default(),
        });
    }

    /// Makes `task` ready again at `retry_at`, if it is completed.
    pub fn repeat_task(&mut self, task: &Task, retry_at: MonotonicTime) {
        if let Some(state) = self.tasks.get_mut(task).filter(|state| state.is_completed) {
            *state = TaskState { retry_at, ..TaskState::default() };
        }
    }

    /// Builds a request for the record in this configuration.
    pub fn build_read(&self, version: Option<Version>, stripe_index: Option<u8>) -> ReadRequest {
        let (configuration_number, read_number) = (self.configuration.id.number, self.read_number);
        ReadRequest {
            record_id: self.record_id,
            configuration_number,
            version,
            stripe_index,
            read_number,
        }
    }

    /// Whether the latest reply of `member_index` says that it does not serve this configuration.
    pub fn is_handing_off(&self, member_index: MemberIndex) -> bool {
        self.probe_times[member_index.to_usize()].is_some()
    }

    /// Returns when a task last completed, or when the guard's latest refusal ends.
    pub fn get_progress_time(&self) -> MonotonicTime {
        self.progressed_at
    }

    /// Whether a request has been sent in this configuration.
    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn take_requests(&mut self) -> Vec<OutgoingRequest> {
        std::mem::take(&mut self.outgoing)
    }

    /// Applies `event`, and returns the reply if it is the first usable one for its task.
    pub fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
    ) -> Option<(Task, ReplyBody)> {
        self.now = now;
        let task = match event {
            RequestEvent::Overdue => self.requests.get(&request_id).copied(),
            _ => self.requests.remove(&request_id),
        }?;
        let state = self.tasks.get_mut(&task).filter(|state| !state.is_completed)?;
        if event != RequestEvent::Overdue {
            state.open_requests.remove(&request_id);
        }
        let progress = &mut self.member_progress[task.member_index.to_usize()];
        let failure_count = &mut self.failure_counts[task.member_index.to_usize()];
        let reply = match &event {
            RequestEvent::Reply(message) => {
                progress.record_reply(now);
                Some(decode::<Reply>(message))
            }
            &RequestEvent::Busy { retry_after, is_final } => {
                state.in_flight.take_if(|latest| *latest == request_id);
                state.first_failed_at = None;
                self.paused_until = self.paused_until.max(now + retry_after);
                self.progressed_at = self.progressed_at.max(self.paused_until);
                if is_final {
                    // The other members would be refused too.
                    self.member_progress.iter_mut().for_each(MemberProgress::give_up);
                }
                return None;
            }
            RequestEvent::Overloaded => {
                progress.record_overload();
                None
            }
            RequestEvent::Unreachable => {
                progress.record_unreachable(request_id, self.next_request_id);
                None
            }
            RequestEvent::Failed => {
                progress.record_failure(request_id, self.next_request_id);
                None
            }
            RequestEvent::Overdue => None,
        };
        if let Some(Ok(Reply::Sealed { outgoing, .. })) = reply {
            self.sealed_members.insert(task.member_index, outgoing);
        }
        let is_handing_off =
            matches!(&reply, Some(Ok(reply)) if reply.indicates_handoff(self.configuration.id));
        let result = match reply {
            _ if is_handing_off => {
                state.in_flight.take_if(|latest| *latest == request_id)?;
                *failure_count += 1;
                self.probe_times[task.member_index.to_usize()]
                    .get_or_insert(now + HANDOFF_RETRY_DELAY);
                return None;
            }
            None | Some(Ok(Reply::Refused(Refusal::RateLimited | Refusal::Firing))) => {
                state.in_flight.take_if(|latest| *latest == request_id)?;
                *failure_count += 1;
                if now >= *state.first_failed_at.get_or_insert(now) + RETRY_DEADLINE {
                    progress.give_up();
                }
                if event != RequestEvent::Overdue {
                    state.failure_count += 1;
                    let delay = RETRY_DELAY_STEP
                        * state.failure_count.saturating_sub(IMMEDIATE_RETRY_COUNT);
                    state.retry_at = now + delay.min(MAX_RETRY_DELAY);
                }
                if matches!(reply, Some(Ok(Reply::Refused(Refusal::RateLimited)))) {
                    state.retry_at = state.retry_at.max(now + RATE_LIMITED_RETRY_DELAY);
                    state.rate_limited_count += 1;
                    self.end_if_record_is_busy();
                }
                return None;
            }
            Some(Ok(
                Reply::Served { configuration, body } | Reply::Sealed { configuration, body, .. },
            )) if configuration == self.configuration.id => {
                if let ReplyBody::Fired { version, .. } = &*body {
                    self.fired_reports
                        .entry(task.member_index)
                        .or_insert_with(|| (**version).clone());
                }
                Ok(*body)
            }
            Some(Ok(Reply::Refused(refusal))) => Err(FaultKind::Refused(refusal)),
            Some(_) => Err(FaultKind::MalformedReply),
        };
        state.is_completed = true;
        self.probe_times[task.member_index.to_usize()] = None;
        if state.open_requests.first().is_some_and(|&earliest| earliest < request_id) {
            self.hedge_budgets[task.member_index.to_usize()].record_won_hedge();
        }
        *failure_count = 0;
        self.progressed_at = self.progressed_at.max(now);
        Some((task, self.record_fault(task.member_index, result)?))
    }

    /// Ends a read once too many members for a quorum have refused it and served nothing, or have refused
    /// one request twice. More retries would take the links from the reads that they have accepted.
    fn end_if_record_is_busy(&mut self) {
        let (completed, open): (Vec<_>, Vec<_>) =
            self.tasks.iter().partition(|(_, it)| it.is_completed);
        let serving_members =
            BTreeSet::from_iter(completed.iter().map(|(task, _)| task.member_index));
        let refused = open.iter().filter(|(task, state)| {
            state.rate_limited_count > u32::from(serving_members.contains(&task.member_index))
        });
        let members = BTreeSet::from_iter(refused.map(|(task, _)| task.member_index));
        if self.is_read_only && members.len() > SHARE_COUNT - QUORUM {
            for member_index in members {
                self.member_progress[member_index.to_usize()].give_up();
                self.record_fault::<()>(
                    member_index,
                    Err(FaultKind::Refused(Refusal::RateLimited)),
                );
            }
        }
    }

    /// Attributes an error in `result` to `member_index`.
    pub fn record_fault<T>(
        &mut self,
        member_index: MemberIndex,
        result: Result<T, FaultKind>,
    ) -> Option<T> {
        let peer_id = self.configuration.get_seat(member_index).peer_id;
        self.faulty_members.extend(result.is_err().then_some(member_index));
        if let Err(FaultKind::Refused(
            refusal @ (Refusal::ShardFull | Refusal::StagingFull | Refusal::StoreFull),
        )) = result
        {
            self.capacity_refusals.insert(member_index, refusal);
            return None;
        }
        result.map_err(|kind| self.faults.insert(MemberFault { member_index, peer_id, kind })).ok()
    }

    /// Verifies a commit of an earlier configuration, which does not show that it was carried.
    pub fn verify_earlier_commit(&self, commit: Commit) -> Result<VerifiedCommit, FaultKind> {
        if commit.proposal.configuration == self.configuration.id {
            return Err(FaultKind::InvalidVersion);
        }
        self.verify_shard_commit(commit)
    }

    /// Verifies a commit of this configuration or an earlier one of its shard.
    pub fn verify_shard_commit(&self, commit: Commit) -> Result<VerifiedCommit, FaultKind> {
        let (named, current) = (commit.proposal.configuration, self.configuration.id);
        let verified = commit.verify(&self.record_id, named).ok();
        verified
            .filter(|_| named.shard == current.shard && named <= current)
            .ok_or(FaultKind::InvalidVersion)
    }

    /// Verifies a commit from a reply. Repeats of one commit cost one verification.
    pub fn verify_commit(&mut self, commit: Commit) -> Result<VerifiedCommit, FaultKind> {
        if let Some(verified) = self.verified_commits.iter().find(|&verified| **verified == commit)
        {
            return Ok(verified.clone());
        }
        let verified = commit
            .verify(&self.record_id, self.configuration.id)
            .map_err(|_| FaultKind::InvalidVersion)?;
        self.verified_commits.push(verified.clone());
        Ok(verified)
    }
}
