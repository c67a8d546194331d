//! The client's side of saving a check-in.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use tiwa_crypto::{
    signature::Signature,
    vss::{MemberIndex, THRESHOLD},
};

use super::{CheckIn, CheckInKey, draw_extension_ms, time_tally::TimeTally};
use crate::{
    placement::{Configuration, QUORUM},
    register::{
        FaultKind, MemberFault, Operation, OperationError, OutgoingRequest, ReplyBody, Request,
        RequestEvent, RequestId, RequestTemplate, RequestTracker, Task, TaskKind, Uncertainty,
    },
    time::{MonotonicTime, NetworkClock},
};

const MAX_ATTEMPT_COUNT: u8 = 8;

/// A check-in that 7 members have synced to disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedCheckIn {
    /// The check-in.
    pub check_in: CheckIn,
    /// Each verifies with [`CheckIn::verify_receipt`] in the operation's configuration.
    pub receipts: BTreeMap<MemberIndex, Signature>,
}

/// The state machine of one check-in. It fails with [`OperationError::Fired`] after firing, and
/// with [`OperationError::Unconfirmed`] while a missing member may hold the release's certificate.
///
/// Members refuse a wrong time and report their own, with which the operation signs again.
pub struct CheckInOperation {
    key: CheckInKey,
    clock: NetworkClock,
    extension_ms: u64,
    tracker: RequestTracker,
    attempt: SavedCheckIn,
    attempt_index: u8,
    /// The members that have answered this attempt, with or without a receipt.
    answered_members: BTreeSet<MemberIndex>,
    /// Those of them that stored the check-in without a receipt, since the record is unconfirmed.
    unconfirmed_members: BTreeMap<MemberIndex, Uncertainty>,
    times: TimeTally,
    result: Option<Result<SavedCheckIn, OperationError>>,
    is_ended: bool,
}

impl CheckInOperation {
    /// Starts a check-in. `interval_ms` only scales the extension. `clock` is an estimate: if it
    /// is over 15 s wrong, the check-in takes a second round trip.
    pub fn new(
        key: impl Into<CheckInKey>,
        configuration: Configuration,
        interval_ms: u64,
        clock: NetworkClock,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let extension_ms = draw_extension_ms(interval_ms, rng);
        let time_ms = clock.get_time_ms(now).saturating_add(extension_ms);
        let key = key.into();
        let check_in = key.sign_check_in(time_ms);
        Self {
            tracker: RequestTracker::new(check_in.record_id(), configuration, now),
            key,
            clock,
            extension_ms,
            attempt: SavedCheckIn { check_in, receipts: BTreeMap::new() },
            attempt_index: 0,
            answered_members: BTreeSet::new(),
            unconfirmed_members: BTreeMap::new(),
            times: TimeTally::default(),
            result: None,
            is_ended: false,
        }
    }

    /// Dates the check-in `lead_ms` ahead, which postpones the deadline by that much more. It must
    /// precede the first request. Members refuse more than [`super::MAX_LEAD_MS`].
    pub fn with_lead(mut self, lead_ms: u64, now: MonotonicTime) -> Self {
        if lead_ms > 0 {
            self.extension_ms = self.extension_ms.saturating_add(lead_ms);
            self.restart_attempt(now);
        }
        self
    }

    fn restart_attempt(&mut self, now: MonotonicTime) {
        let time_ms = self.clock.get_time_ms(now).saturating_add(self.extension_ms);
        self.attempt.check_in = self.key.sign_check_in(time_ms);
        self.attempt.receipts.clear();
        self.answered_members.clear();
        self.unconfirmed_members.clear();
        self.times = TimeTally::default();
    }

    fn handle_reply(
        &mut self,
        member_index: MemberIndex,
        body: ReplyBody,
        now: MonotonicTime,
    ) -> Result<(), FaultKind> {
        let (time_ms, receipt) = match body {
            ReplyBody::CheckedIn { time_ms, receipt } => (time_ms, receipt),
            ReplyBody::Fired { .. } => return Ok(()),
            ReplyBody::CarriedState { record, .. } => {
                self.answered_members.insert(member_index);
                self.unconfirmed_members
                    .insert(member_index, record.uncertainty.unwrap_or_default());
                return Ok(());
            }
            _ => return Err(FaultKind::MalformedReply),
        };
        if let Some(receipt) = receipt {
            let check_in = self.attempt.check_in;
            check_in
                .verify_receipt(&self.tracker.configuration, member_index, &receipt)
                .map_err(|_| FaultKind::InvalidReceipt)?;
            self.attempt.receipts.insert(member_index, receipt);
        }
        self.answered_members.insert(member_index);
        self.times.add_reading(member_index, time_ms, now);
        Ok(())
    }

    /// Signs again once the remaining members would refuse the time too, or 3 have refused it.
    fn restart_if_outdated(&mut self, now: MonotonicTime) {
        let Some(time_ms) = self.times.find_agreed_time_ms(now) else { return };
        let refusal_count = self.answered_members.len() - self.attempt.receipts.len();
        let is_outdated = refusal_count > MemberIndex::ALL.len() - QUORUM
            || (refusal_count > 0 && !self.attempt.check_in.is_current(self.extension_ms, time_ms));
        if is_outdated && self.attempt_index + 1 < MAX_ATTEMPT_COUNT {
            self.attempt_index += 1;
            self.clock = NetworkClock::new(time_ms, now);
            self.restart_attempt(now);
        }
    }
}

impl Operation for CheckInOperation {
    type Output = SavedCheckIn;

    fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        if let Some((task, body)) = self.tracker.handle_event(request_id, event, now)
            && task.kind == TaskKind::CheckIn(self.attempt_index)
        {
            let result = self.handle_reply(task.member_index, body, now);
            self.tracker.record_fault(task.member_index, result);
        }
    }

    fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        if self.attempt.receipts.len() < QUORUM && self.tracker.restart_in(configuration, now) {
            self.restart_attempt(now);
        }
    }

    fn configuration(&self) -> &Configuration {
        &self.tracker.configuration
    }

    fn poll_requests(&mut self, now: MonotonicTime) -> Vec<OutgoingRequest> {
        if self.is_ended {
            return Vec::new();
        }
        self.tracker.set_time(now);
        self.result = match self.tracker.find_error() {
            _ if self.attempt.receipts.len() >= QUORUM => Some(Ok(self.attempt.clone())),
            _ if self.unconfirmed_members.len() >= THRESHOLD
                && self.answered_members.len() >= QUORUM =>
            {
                let kinds = self.unconfirmed_members.values().copied();
                let kind = kinds.filter(|&kind| kind == Uncertainty::Permanent).nth(THRESHOLD - 1);
                Some(Err(OperationError::Unconfirmed(None, kind.unwrap_or_default())))
            }
            Some(OperationError::Refused) => Some(Err(OperationError::CheckInUnsaved)),
            error => error.map(Err),
        };
        self.is_ended = self.result.is_some();
        if self.is_ended {
            return Vec::new();
        }
        self.restart_if_outdated(now);
        let (check_in, extension_ms) = (self.attempt.check_in, self.extension_ms);
        for member_index in MemberIndex::ALL {
            let kind = TaskKind::CheckIn(self.attempt_index);
            let task = Task { member_index, kind, version: None, stripe_index: None };
            self.tracker.send_if_ready(task, || {
                RequestTemplate::Complete(Box::new(Request::CheckIn { check_in, extension_ms }))
            });
        }
        self.tracker.take_requests()
    }

    fn poll_result(&mut self) -> Option<Result<SavedCheckIn, OperationError>> {
        self.result.take()
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.is_ended).then(|| self.tracker.get_next_timeout())
    }

    fn faults(&self) -> &BTreeSet<MemberFault> {
        &self.tracker.faults
    }
}
