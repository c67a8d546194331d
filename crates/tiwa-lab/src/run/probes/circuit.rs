//! Times the circuits that pass one storage peer.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use tiwa_protocol::{
    directory::PeerId,
    overlay::{CircuitEvent, CircuitId},
    probe::ProbeSink,
};

/// From an entry relay to the member and back, for at most [`MAX_SHORT_CIRCUIT_CELLS`].
pub const ENTRY_ROUND_TRIP_SHORT: &str = "entry_round_trip_short_us";
const ENTRY_ROUND_TRIP_LONG: &str = "entry_round_trip_long_us";
/// The same from a later relay whose next hop is a relay. That includes the exits of members that
/// are relays, which only a small network has.
pub const MIDDLE_ROUND_TRIP_SHORT: &str = "middle_round_trip_short_us";
const MIDDLE_ROUND_TRIP_LONG: &str = "middle_round_trip_long_us";
/// The same from a relay whose next hop is a leaf.
pub const EXIT_ROUND_TRIP_SHORT: &str = "exit_round_trip_short_us";
const EXIT_ROUND_TRIP_LONG: &str = "exit_round_trip_long_us";
/// From the reply's arrival at the entry relay until that sends it to the guard.
pub const REPLY_SLOT_WAIT_SHORT: &str = "reply_slot_wait_short_us";
const REPLY_SLOT_WAIT_LONG: &str = "reply_slot_wait_long_us";
/// The round trip and the wait for the slot together.
const ENTRY_TOTAL_SHORT: &str = "entry_total_short_us";
const ENTRY_TOTAL_LONG: &str = "entry_total_long_us";
/// From a complete request until the member's reply.
pub const MEMBER_READ: &str = "member_read_us";
const MEMBER_STORE: &str = "member_store_us";
const MEMBER_COMMIT: &str = "member_commit_us";
const MEMBER_OTHER: &str = "member_other_us";

/// Of the request and the reply together.
const MAX_SHORT_CIRCUIT_CELLS: usize = 6;
/// Longer than a relay keeps a circuit.
const CIRCUIT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct CircuitTimer {
    /// The relays of a recent epoch.
    pub relays: BTreeSet<PeerId>,
    /// Each with the time of its first event.
    circuits: HashMap<[u8; 4], (Duration, Stage)>,
}

#[derive(Clone, Copy)]
enum Stage {
    RoundTrip { position: Position, request_cell_count: usize },
    ReplySlot { is_short: bool, answer_time: Duration },
    Member { probe_name: &'static str },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    Entry,
    Middle,
    Exit,
}

impl CircuitTimer {
    /// Records each time that `event` ends in `sink`, whose clock it uses.
    pub fn handle_event(&mut self, id: CircuitId, event: &CircuitEvent, sink: &impl ProbeSink) {
        let now = sink.get_time();
        let record_since = |name, time| sink.record_value(name, (now - time).as_micros() as u64);
        let next = match (self.circuits.remove(&id.0), event) {
            (_, &CircuitEvent::Opened { is_entry, cell_count, next_hop: Some((next_id, _)) }) => {
                let position = match (is_entry, self.relays.contains(&next_id)) {
                    (true, _) => Position::Entry,
                    (false, true) => Position::Middle,
                    (false, false) => Position::Exit,
                };
                Some((now, Stage::RoundTrip { position, request_cell_count: cell_count }))
            }
            (_, CircuitEvent::Delivered(request)) => {
                // The first byte is the index of the `Request` variant. Decoding would delay the links.
                let probe_name = match request.first() {
                    Some(0) => MEMBER_READ,
                    Some(1 | 6) => MEMBER_STORE,
                    Some(2) => MEMBER_COMMIT,
                    _ => MEMBER_OTHER,
                };
                Some((now, Stage::Member { probe_name }))
            }
            (
                Some((start, Stage::RoundTrip { position, request_cell_count })),
                CircuitEvent::Answered { cell_count },
            ) => {
                let is_short = request_cell_count + cell_count <= MAX_SHORT_CIRCUIT_CELLS;
                let names = match position {
                    Position::Entry => [ENTRY_ROUND_TRIP_LONG, ENTRY_ROUND_TRIP_SHORT],
                    Position::Middle => [MIDDLE_ROUND_TRIP_LONG, MIDDLE_ROUND_TRIP_SHORT],
                    Position::Exit => [EXIT_ROUND_TRIP_LONG, EXIT_ROUND_TRIP_SHORT],
                };
                record_since(names[usize::from(is_short)], start);
                (position == Position::Entry)
                    .then_some((start, Stage::ReplySlot { is_short, answer_time: now }))
            }
            (Some((start, Stage::Member { probe_name })), CircuitEvent::Answered { .. }) => {
                record_since(probe_name, start);
                None
            }
            (
                Some((start, Stage::ReplySlot { is_short, answer_time })),
                CircuitEvent::Returned | CircuitEvent::ReturnedEarly,
            ) => {
                let index = usize::from(is_short);
                record_since([REPLY_SLOT_WAIT_LONG, REPLY_SLOT_WAIT_SHORT][index], answer_time);
                record_since([ENTRY_TOTAL_LONG, ENTRY_TOTAL_SHORT][index], start);
                None
            }
            // A dummy.
            (circuit, CircuitEvent::ReturnedEarly) => circuit,
            _ => None,
        };
        self.circuits.extend(next.map(|circuit| (id.0, circuit)));
    }

    /// Forgets the circuits that have failed.
    pub fn remove_expired(&mut self, now: Duration) {
        self.circuits.retain(|_, (start, _)| now < *start + CIRCUIT_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Has the current time in microseconds, and the recorded values.
    #[derive(Default)]
    struct TestSink(Mutex<(u64, Vec<(&'static str, u64)>)>);

    impl ProbeSink for TestSink {
        fn get_time(&self) -> Duration {
            Duration::from_micros(self.0.lock().unwrap().0)
        }

        fn record_value(&self, name: &'static str, value: u64) {
            self.0.lock().unwrap().1.push((name, value));
        }
    }

    /// The events are 1 µs apart, and peer 0 is the only relay.
    fn list_values(events: &[CircuitEvent]) -> Vec<(&'static str, u64)> {
        let sink = TestSink::default();
        let mut timer = CircuitTimer { relays: [PeerId(0)].into(), ..CircuitTimer::default() };
        for event in events {
            sink.0.lock().unwrap().0 += 1;
            timer.handle_event(CircuitId([0; 4]), event, &sink);
        }
        sink.0.into_inner().unwrap().1
    }

    #[test]
    fn each_stage_of_a_circuit_ends_in_its_probe() {
        use CircuitEvent::{Answered, Delivered, Opened, Returned};
        let open_circuit = |is_entry, next_id| Opened {
            is_entry,
            cell_count: 1,
            next_hop: Some((PeerId(next_id), CircuitId([1; 4]))),
        };
        assert_eq!(
            list_values(&[open_circuit(true, 0), Answered { cell_count: 5 }, Returned]),
            [(ENTRY_ROUND_TRIP_SHORT, 1), (REPLY_SLOT_WAIT_SHORT, 1), (ENTRY_TOTAL_SHORT, 2)]
        );
        assert_eq!(
            list_values(&[open_circuit(true, 0), Answered { cell_count: 6 }, Returned]),
            [(ENTRY_ROUND_TRIP_LONG, 1), (REPLY_SLOT_WAIT_LONG, 1), (ENTRY_TOTAL_LONG, 2)]
        );
        for (next_id, name) in [(0, MIDDLE_ROUND_TRIP_SHORT), (1, EXIT_ROUND_TRIP_SHORT)] {
            let events = [open_circuit(false, next_id), Answered { cell_count: 1 }, Returned];
            assert_eq!(list_values(&events), [(name, 1)]);
        }
        assert_eq!(list_values(&[Delivered(&[0]), Answered { cell_count: 1 }]), [(MEMBER_READ, 1)]);
        assert!(list_values(&[Answered { cell_count: 1 }]).is_empty());
    }
}
