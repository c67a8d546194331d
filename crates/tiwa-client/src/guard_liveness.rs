//! Decides when a client suspects its guard of being down or slow.
//!
//! A suspicion only starts a connection to a standby. The client keeps its guard if that answers
//! first, so a delay of the client's own link or of all guards ends no connection. See
//! `journal/guard-failover.md`.

use std::time::Duration;

use tiwa_protocol::{
    overlay::{AccessMessage, HEARTBEAT_INTERVAL},
    time::MonotonicTime,
};

/// A guard answers a request on an idle link within this time, which allows for one retransmission.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A link that took longer to connect is distant or thin, and its timeouts grow with the excess.
const FAST_LINK_DELAY: Duration = Duration::from_millis(180);
const ANSWER_TIMEOUT_FACTOR: u32 = 3;
/// A heartbeat may follow a full reply, which has this many times the bytes of a handshake.
const HEARTBEAT_TIMEOUT_FACTOR: u32 = 8;
/// A link is idle this long after a circuit's event. A reply follows its early copy sooner.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// After a false alarm, the timeouts are twice that silence for this long.
const BACKOFF_PERIOD: Duration = Duration::from_secs(120);
/// No timeout exceeds the time that connecting took by more.
const MAX_TIMEOUT: Duration = Duration::from_secs(4);
/// The guard pushes updates for this long after a request, so probes show an observer nothing new.
const ACTIVE_PERIOD: Duration = Duration::from_secs(120);
/// A busy directory has a push every second, which makes probes unnecessary.
const PROBE_INTERVAL: Duration = Duration::from_millis(1250);
/// A guard is slow after this many late answers in a row.
const MAX_LATE_ANSWER_COUNT: u32 = 2;
/// A timer that fires later than this shows that the client itself was not running.
const MIN_OWN_LAG: Duration = Duration::from_millis(50);
const MAX_LAG_ALLOWANCE: Duration = Duration::from_secs(4);

/// What the client does at a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LivenessAction {
    Wait,
    SendProbe,
    ConnectToStandby,
    CloseConnection,
}

/// The state of one guard connection.
pub(crate) struct GuardLiveness {
    /// The time that connecting took.
    link_delay: Duration,
    message_at: MonotonicTime,
    /// The time of the latest message that was not about the directory.
    answer_at: MonotonicTime,
    idle_at: MonotonicTime,
    request_at: MonotonicTime,
    /// The time of the request whose acknowledgement measures the round trip.
    measured_request_at: Option<MonotonicTime>,
    active_until: MonotonicTime,
    /// Since when the guard has owed a message.
    silence: Option<Silence>,
    /// Whether the client has been told to connect to a standby since the latest message.
    is_suspected: bool,
    /// The least timeout, and when that ends.
    backoff: (Duration, MonotonicTime),
    late_answer_count: u32,
    /// Before this time the client does not compare the guard with a standby again.
    next_comparison_at: MonotonicTime,
    /// No timeout fires earlier. It is set at most once between two messages.
    lag_allowance_end: Option<MonotonicTime>,
}

#[derive(Clone, Copy)]
struct Silence {
    started_at: MonotonicTime,
    /// Whether the next message answers a request that was sent at `started_at`.
    is_round_trip: bool,
}

impl GuardLiveness {
    pub fn new(link_delay: Duration, now: MonotonicTime) -> Self {
        Self {
            link_delay,
            message_at: now,
            answer_at: now,
            idle_at: now,
            request_at: now,
            measured_request_at: None,
            active_until: now,
            silence: None,
            is_suspected: false,
            backoff: Default::default(),
            late_answer_count: 0,
            next_comparison_at: now,
            lag_allowance_end: None,
        }
    }

    /// Notes a renewal of the subscription. With open circuits, it may wait behind a slow upload.
    pub fn record_request(&mut self, has_circuits: bool, now: MonotonicTime) {
        (self.request_at, self.active_until) = (now, now + ACTIVE_PERIOD);
        // An earlier search may have ended without a result.
        self.is_suspected = false;
        if !has_circuits && now >= self.idle_at {
            self.expect_answer(now);
        }
    }

    fn expect_answer(&mut self, now: MonotonicTime) {
        self.silence.get_or_insert(Silence { started_at: now, is_round_trip: true });
        self.measured_request_at.get_or_insert(now);
    }

    /// Notes whether the guard owes a report on a circuit, and so sends heartbeats.
    pub fn set_waiting(&mut self, is_waiting: bool, now: MonotonicTime) {
        if is_waiting {
            self.silence.get_or_insert(Silence { started_at: now, is_round_trip: false });
        } else {
            self.silence.take_if(|silence| !silence.is_round_trip);
        }
    }

    /// Notes any message. Returns the guard's round trip, if the client should compare it with a standby.
    pub fn record_message(
        &mut self,
        message: &AccessMessage,
        now: MonotonicTime,
    ) -> Option<Duration> {
        self.message_at = now;
        let was_suspected = std::mem::take(&mut self.is_suspected);
        if let Some(silence) = self.silence.take().filter(|_| was_suspected) {
            self.backoff = (2 * now.duration_since(silence.started_at), now + BACKOFF_PERIOD);
        }
        if self.lag_allowance_end.take().is_some() {
            self.measured_request_at = None;
        }
        match message {
            AccessMessage::Acknowledgement => self.answer_at = now,
            AccessMessage::Event { .. } => (self.answer_at, self.idle_at) = (now, now + IDLE_DELAY),
            _ => return None,
        }
        let duration = now.duration_since(self.measured_request_at.take()?);
        let is_late = duration > self.compute_base_timeout(true);
        self.late_answer_count = if is_late { self.late_answer_count + 1 } else { 0 };
        (self.late_answer_count >= MAX_LATE_ANSWER_COUNT && now >= self.next_comparison_at).then(
            || {
                self.next_comparison_at = now + BACKOFF_PERIOD;
                duration
            },
        )
    }

    /// Whether the guard has had a request in the last 2 minutes.
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.active_until
    }

    /// Returns when to call [`Self::handle_timeout`]. The connection ends at `close_at`.
    pub fn get_deadline(&self, close_at: Option<MonotonicTime>) -> Option<MonotonicTime> {
        let own_deadline = match self.silence {
            _ if self.is_suspected => None,
            Some(silence) => Some(silence.started_at + self.compute_timeout(silence)),
            None => {
                // Pushes show that the guard runs, but not whether it is still late.
                let is_late = self.late_answer_count > 0 && self.measured_request_at.is_none();
                let quiet_since = if is_late { self.answer_at } else { self.message_at };
                Some(quiet_since + PROBE_INTERVAL + self.link_delay / 2)
                    .filter(|&probe_at| self.is_active(probe_at))
            }
        };
        let deadline = own_deadline.into_iter().chain(close_at).min()?;
        Some(deadline.max(self.lag_allowance_end.unwrap_or_default()))
    }

    /// The guard's messages may be waiting in a client that lacks CPU time, so a late timer is repeated.
    pub fn handle_timeout(
        &mut self,
        close_at: Option<MonotonicTime>,
        now: MonotonicTime,
    ) -> LivenessAction {
        let Some(deadline) = self.get_deadline(close_at).filter(|&time| time <= now) else {
            return LivenessAction::Wait;
        };
        let lag = now.duration_since(deadline.max(self.message_at).max(self.request_at));
        if lag > MIN_OWN_LAG && self.lag_allowance_end.is_none() {
            // A message passes two more tasks, which lag alike.
            self.lag_allowance_end = Some(now + (2 * lag).min(MAX_LAG_ALLOWANCE));
            LivenessAction::Wait
        } else if close_at.is_some_and(|time| time <= now) {
            LivenessAction::CloseConnection
        } else if self.silence.is_some() {
            self.is_suspected = true;
            LivenessAction::ConnectToStandby
        } else {
            self.expect_answer(now);
            self.lag_allowance_end = None;
            LivenessAction::SendProbe
        }
    }

    fn compute_timeout(&self, Silence { started_at, is_round_trip }: Silence) -> Duration {
        let (backoff, ends_at) = self.backoff;
        let backoff = if started_at < ends_at { backoff } else { Duration::ZERO };
        self.compute_base_timeout(is_round_trip).max(backoff).min(MAX_TIMEOUT + self.link_delay)
    }

    fn compute_base_timeout(&self, is_round_trip: bool) -> Duration {
        let excess = self.link_delay.saturating_sub(FAST_LINK_DELAY);
        match is_round_trip {
            true => MIN_ANSWER_TIMEOUT + ANSWER_TIMEOUT_FACTOR * excess,
            false => MIN_ANSWER_TIMEOUT + HEARTBEAT_INTERVAL + HEARTBEAT_TIMEOUT_FACTOR * excess,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{AccessMessage::Acknowledgement, LivenessAction::*, *};

    fn at_ms(time_ms: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(time_ms))
    }

    fn start_request() -> GuardLiveness {
        let mut liveness = GuardLiveness::new(Duration::from_millis(160), at_ms(0));
        liveness.record_request(false, at_ms(0));
        liveness
    }

    #[test]
    fn false_alarm_lengthens_the_timeout_for_2_minutes() {
        let mut liveness = start_request();
        assert_eq!(liveness.handle_timeout(None, at_ms(400)), ConnectToStandby);
        assert_eq!(liveness.get_deadline(None), None);
        for (message_ms, request_ms, expected_ms) in [(700, 1000, 1400), (1080, 121_000, 400)] {
            liveness.record_message(&Acknowledgement, at_ms(message_ms));
            liveness.record_request(false, at_ms(request_ms));
            assert_eq!(liveness.get_deadline(None), Some(at_ms(request_ms + expected_ms)));
        }
    }

    #[test]
    fn late_timer_is_repeated_once() {
        for (close_at, expected) in [(None, ConnectToStandby), (Some(at_ms(900)), CloseConnection)]
        {
            let mut liveness = start_request();
            assert_eq!(liveness.handle_timeout(close_at, at_ms(1400)), Wait);
            assert_eq!(liveness.get_deadline(close_at), Some(at_ms(3400)));
            assert_eq!(liveness.handle_timeout(close_at, at_ms(4400)), expected);
        }
    }

    #[test]
    fn probes_end_2_minutes_after_the_last_request() {
        let (mut liveness, mut probe_count) = (start_request(), 0);
        liveness.record_message(&Acknowledgement, at_ms(80));
        while let Some(deadline) = liveness.get_deadline(None) {
            assert_eq!(liveness.handle_timeout(None, deadline), SendProbe);
            assert_eq!(
                liveness.record_message(&Acknowledgement, deadline + Duration::from_millis(80)),
                None
            );
            probe_count += 1;
        }
        assert_eq!(probe_count, 85);
    }

    #[test]
    fn late_answers_cause_one_comparison_in_2_minutes() {
        let mut liveness = start_request();
        let compared_indexes = (0..130).filter(|index| {
            liveness.record_request(false, at_ms(1000 * index));
            liveness.record_message(&Acknowledgement, at_ms(1000 * index + 500)).is_some()
        });
        assert_eq!(Vec::from_iter(compared_indexes), [1, 121]);
    }
}
