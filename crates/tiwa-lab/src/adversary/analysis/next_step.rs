//! What the time of a client's next message shows of an operation with early replies.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::{
    overlay::{AccessEvent, CircuitId, Onion, SendGate},
    placement::QUORUM,
    time::MonotonicTime,
};

use crate::adversary::trace::{Circuit, Operation};

/// A message that the client sends as soon as it has 7 replies, and the product's gate allows.
#[derive(Clone, Copy)]
pub struct NextStep {
    time_us: i64,
    /// The early replies that preceded it, if it left directly after a reply and not when the gate opened.
    early_count: Option<usize>,
    /// Whether any final reply preceded it.
    follows_final_reply: bool,
}

impl NextStep {
    /// Returns `None` unless `operation` is one batch with early replies.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let circuits = <&[Circuit; SHARE_COUNT]>::try_from(&operation.circuits[..]).ok()?;
        let mut rng = ChaCha8Rng::seed_from_u64(operation.start_us as u64);
        let (mut gate, mut events, mut reply_times_us) =
            (SendGate::default(), Vec::new(), Vec::new());
        for (index, circuit) in (0..).zip(circuits) {
            let (circuit_id, early_us) = (CircuitId([index; 4]), circuit.early_us?);
            gate.record_request(circuit_id, &mut rng);
            events.push((early_us, circuit_id, AccessEvent::EarlyReply(Vec::new())));
            events.push((circuit.returned_us, circuit_id, AccessEvent::Reply(Onion(Vec::new()))));
            let is_dummy = circuit.hops[0].answered_us > early_us;
            reply_times_us.push(if is_dummy { circuit.returned_us } else { early_us });
        }
        events.sort_by_key(|&(time_us, ..)| time_us);
        let quorum_us = *reply_times_us.select_nth_unstable(QUORUM - 1).1;
        let mut time_us = quorum_us;
        for (event_us, circuit_id, event) in events {
            if event_us > time_us {
                break;
            }
            let now = MonotonicTime(Duration::from_micros(event_us as u64));
            gate.record_event(circuit_id, &event, now);
            time_us = quorum_us.max(gate.get_opening_time().0.as_micros() as i64);
        }
        let follows_final_reply = circuits.iter().any(|circuit| circuit.returned_us <= time_us);
        let preceding = circuits.iter().filter(|circuit| circuit.early_us <= Some(time_us));
        let early_count = (time_us == quorum_us).then(|| preceding.count());
        Some(Self { time_us, early_count, follows_final_reply })
    }

    /// Returns a number for each distinct relation of the step to the replies of `circuit`.
    pub fn classify_circuit(self, circuit: &Circuit) -> i64 {
        let Some(early_count) = self.early_count.filter(|_| !self.follows_final_reply) else {
            return self.follows_final_reply.into();
        };
        3 * early_count as i64 + circuit.early_us.cmp(&Some(self.time_us)) as i64
    }
}
