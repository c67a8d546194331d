//! The client's side of a status query, which changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use tiwa_crypto::{
    keys::RecordKeys,
    vss::{MemberIndex, THRESHOLD},
};

use super::time_tally::TimeTally;
use crate::{
    placement::{Configuration, QUORUM},
    register::{
        FaultKind, MemberFault, Operation, OperationError, OutgoingRequest, ReadKind, ReplyBody,
        RequestEvent, RequestId, RequestTemplate, RequestTracker, Task, TaskKind,
    },
    time::{MonotonicTime, NetworkClock},
};

/// What a committee says of the time and of one record's check-ins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitteeStatus {
    /// The network time. It lags by the replies' delay, which is at most `round_trip_ms`.
    pub clock: NetworkClock,
    /// How long the query took.
    pub round_trip_ms: u64,
    /// The highest check-in time that 5 members report. A check-in that reached fewer may not
    /// stop the release, so it does not count.
    pub check_in_ms: Option<u64>,
}

/// The state machine of one status query. It fails with [`OperationError::Fired`] after firing.
pub struct StatusOperation {
    keys: RecordKeys,
    tracker: RequestTracker,
    started_at: MonotonicTime,
    times: TimeTally,
    check_in_times: BTreeMap<MemberIndex, Option<u64>>,
    result: Option<Result<CommitteeStatus, OperationError>>,
    is_ended: bool,
}

impl StatusOperation {
    /// Starts the query. The record need not exist.
    pub fn new(keys: RecordKeys, configuration: Configuration, now: MonotonicTime) -> Self {
        Self {
            tracker: RequestTracker::new(keys.record_id(), configuration, now),
            keys,
            started_at: now,
            times: TimeTally::default(),
            check_in_times: BTreeMap::new(),
            result: None,
            is_ended: false,
        }
    }

    fn compute_status(&self, now: MonotonicTime) -> Option<CommitteeStatus> {
        let mut check_in_times: Vec<_> = self.check_in_times.values().copied().collect();
        check_in_times.sort_unstable_by(|left, right| right.cmp(left));
        let time_ms = self.times.find_agreed_time_ms(now)?;
        (check_in_times.len() >= QUORUM).then(|| CommitteeStatus {
            clock: NetworkClock::new(time_ms, now),
            round_trip_ms: now.duration_since(self.started_at).as_millis() as u64,
            check_in_ms: check_in_times[THRESHOLD - 1],
        })
    }
}

impl Operation for StatusOperation {
    type Output = CommitteeStatus;

    fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        match self.tracker.handle_event(request_id, event, now) {
            None | Some((_, ReplyBody::Fired { .. })) => {}
            Some((task, ReplyBody::ReleaseStatus { time_ms, check_in_ms })) => {
                self.times.add_reading(task.member_index, time_ms, now);
                self.check_in_times.insert(task.member_index, check_in_ms);
            }
            Some((task, _)) => {
                self.tracker.record_fault::<()>(task.member_index, Err(FaultKind::MalformedReply));
            }
        }
    }

    fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        if self.tracker.restart_in(configuration, now) {
            (self.times, self.started_at) = (TimeTally::default(), now);
            self.check_in_times.clear();
        }
    }

    fn configuration(&self) -> &Configuration {
        &self.tracker.configuration
    }

    fn poll_requests(&mut self, now: MonotonicTime) -> Vec<OutgoingRequest> {
        self.tracker.set_time(now);
        if !self.is_ended {
            self.result = self.compute_status(now).map(Ok).or(self.tracker.find_error().map(Err));
            self.is_ended = self.result.is_some();
        }
        for member_index in MemberIndex::ALL.into_iter().filter(|_| !self.is_ended) {
            let (version, stripe_index) = (None, None);
            let request = self.tracker.build_read(version, stripe_index);
            let task = Task { member_index, kind: TaskKind::Read, version, stripe_index };
            self.tracker.send_if_ready(task, || {
                RequestTemplate::Read(ReadKind::ReleaseStatus, request, self.keys.read_key.clone())
            });
        }
        self.tracker.take_requests()
    }

    fn poll_result(&mut self) -> Option<Result<CommitteeStatus, OperationError>> {
        self.result.take()
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.is_ended).then(|| self.tracker.get_next_timeout())
    }

    fn faults(&self) -> &BTreeSet<MemberFault> {
        &self.tracker.faults
    }
}
