//! Delays what a client sends directly after an operation with early replies.
//!
//! Such an operation ends at its seventh reply that is no dummy, so the time of the client's next
//! message would show which paths were late. The gate lets that message leave only after all early
//! replies, or after all final ones. It delays no result. See `journal/send-gate.md`.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use tiwa_crypto::vss::SHARE_COUNT;

use super::{AccessEvent, CircuitId};
use crate::{placement::QUORUM, time::MonotonicTime};

/// The gate waits this long after the seventh reply of a round for the others.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(60);
/// It waits this long after the last, in which the client builds its next circuits.
const PROCESSING_DURATION: Duration = Duration::from_millis(10);
/// It waits this long for the seventh final reply.
const FINAL_QUORUM_TIMEOUT: Duration = Duration::from_millis(500);
/// One operation in this many waits for its final replies, as if it had lacked an early quorum.
const OPERATIONS_PER_DECOY: u32 = 12;

/// Follows the latest circuits that asked for early replies. It cannot tell a dummy from a reply.
#[derive(Default)]
pub struct SendGate {
    /// With more than [`SHARE_COUNT`], the next message may follow any of several operations.
    circuits: Vec<(CircuitId, Round)>,
    is_decoy: bool,
    /// The round for which the gate has last closed.
    round: Round,
    opens_at: MonotonicTime,
}

/// The latest of a circuit's two replies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Round {
    #[default]
    None,
    Early,
    Final,
}

impl SendGate {
    /// Records a request that asks for an early reply, when it leaves.
    pub fn record_request(&mut self, circuit_id: CircuitId, rng: &mut impl CryptoRng) {
        if self.circuits.is_empty() || self.count_replies(Round::Early) > 0 {
            self.circuits.clear();
            (self.round, self.is_decoy) = (Round::None, rng.random_ratio(1, OPERATIONS_PER_DECOY));
        }
        if self.circuits.len() <= SHARE_COUNT {
            self.circuits.push((circuit_id, Round::None));
        }
    }

    /// Records any other request. The next message may then follow its reply instead.
    pub fn record_other_request(&mut self) {
        self.circuits.clear();
    }

    /// Whether [`Self::record_event`] can have any effect.
    pub fn has_circuits(&self) -> bool {
        !self.circuits.is_empty()
    }

    /// Records an event from the guard.
    pub fn record_event(&mut self, circuit_id: CircuitId, event: &AccessEvent, now: MonotonicTime) {
        let Some(index) = self.circuits.iter().position(|&(id, _)| id == circuit_id) else {
            return;
        };
        let round = match event {
            AccessEvent::EarlyReply(_) => Round::Early,
            AccessEvent::Reply(_) => Round::Final,
            // The guard already knows that this circuit failed, and a retry must not wait.
            _ => return *self = Self::default(),
        };
        self.circuits[index].1 = round.max(self.circuits[index].1);
        if self.circuits.len() > SHARE_COUNT || self.count_replies(Round::Early) < QUORUM {
            return;
        }
        let next_round = match self.round {
            Round::None if self.is_decoy => Round::Final,
            Round::None => Round::Early,
            Round::Early if now >= self.opens_at => round,
            current => current,
        };
        if std::mem::replace(&mut self.round, next_round) != next_round {
            self.opens_at = now + FINAL_QUORUM_TIMEOUT;
        }
        let reply_count = self.count_replies(self.round);
        if reply_count == self.circuits.len() {
            self.opens_at = self.opens_at.min(now + PROCESSING_DURATION);
        } else if reply_count >= QUORUM {
            self.opens_at = self.opens_at.min(now + STRAGGLER_TIMEOUT);
        }
    }

    /// Returns the time before which the client must send nothing, and not close its connection.
    pub fn get_opening_time(&self) -> MonotonicTime {
        self.opens_at
    }

    fn count_replies(&self, round: Round) -> usize {
        self.circuits.iter().filter(|&&(_, latest)| latest >= round).count()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::overlay::Onion;

    fn create_gate(circuit_count: u8, seed: u64) -> SendGate {
        let (mut gate, mut rng) = (SendGate::default(), ChaCha8Rng::seed_from_u64(seed));
        (0..circuit_count).for_each(|index| gate.record_request(CircuitId([index; 4]), &mut rng));
        gate
    }

    /// Gives each circuit `event` at its element of `times_ms`, and returns the opening time after each.
    fn record_events(gate: &mut SendGate, event: AccessEvent, times_ms: &[u64]) -> Vec<u128> {
        Vec::from_iter((0..).zip(times_ms).map(|(index, &time_ms)| {
            let now = MonotonicTime(Duration::from_millis(time_ms));
            gate.record_event(CircuitId([index; 4]), &event, now);
            gate.get_opening_time().0.as_millis()
        }))
    }

    const EARLY: AccessEvent = AccessEvent::EarlyReply(Vec::new());
    const FINAL: AccessEvent = AccessEvent::Reply(Onion(Vec::new()));
    const EARLY_TIMES_MS: [u64; 9] = [400, 401, 402, 403, 404, 405, 406, 420, 430];
    const FINAL_TIMES_MS: [u64; 9] = [600, 601, 602, 603, 604, 605, 606, 620, 900];

    #[test]
    fn gate_is_closed_from_the_first_possible_quorum_of_a_round_until_its_end() {
        let mut gate = SendGate { is_decoy: false, ..create_gate(9, 0) };
        assert_eq!(record_events(&mut gate, EARLY, &EARLY_TIMES_MS)[5..], [0, 466, 466, 440]);
        let opening_times_ms = record_events(&mut gate, FINAL, &FINAL_TIMES_MS);
        assert_eq!(opening_times_ms, [1100, 1100, 1100, 1100, 1100, 1100, 666, 666, 666]);
    }

    #[test]
    fn one_operation_in_twelve_waits_for_its_final_replies() {
        let is_decoy = |&seed: &u64| {
            let mut gate = create_gate(9, seed);
            let early_ms = record_events(&mut gate, EARLY, &EARLY_TIMES_MS)[8];
            assert_eq!(record_events(&mut gate, FINAL, &FINAL_TIMES_MS)[8], 666);
            early_ms > 600
        };
        assert!((160..240).contains(&(0..2400).filter(is_decoy).count()));
    }

    #[test]
    fn concurrent_operations_and_overdue_circuits_leave_the_gate_open() {
        assert_eq!(record_events(&mut create_gate(18, 0), EARLY, &[400; 18]), [0; 18]);
        let mut gate = create_gate(9, 0);
        gate.record_other_request();
        assert_eq!(record_events(&mut gate, EARLY, &EARLY_TIMES_MS), [0; 9]);
        let mut gate = create_gate(9, 0);
        record_events(&mut gate, EARLY, &EARLY_TIMES_MS);
        assert_eq!(record_events(&mut gate, AccessEvent::Overdue, &[435]), [0]);
    }
}
