//! Records each circuit on the users' links, as their guards see it.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use tiwa_client::Client;
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::overlay::{AccessEvent, AccessMessage};

use super::{get_unix_time_us, trace::ClientCircuit};

type CircuitKey = (RecordId, [u8; 4]);

/// Unlike the peers' logs, it attributes substitutes and failed circuits to their records.
#[derive(Clone, Default)]
pub struct ClientLog(Arc<Mutex<HashMap<CircuitKey, ClientCircuit>>>);

impl ClientLog {
    pub fn observe_client(&self, client: &Client) {
        let log = self.clone();
        client.observe_link(move |record_id, message| log.add_message(record_id, message));
    }

    fn add_message(&self, record_id: RecordId, message: &AccessMessage) {
        let mut circuits = self.0.lock().expect("no holder of the lock panics");
        match message {
            AccessMessage::Request { circuit_id, onion, .. } => {
                let (sent_us, request_cell_count) = (get_unix_time_us(), onion.count_cells());
                let circuit = ClientCircuit { sent_us, request_cell_count, reply_cell_count: 0 };
                circuits.insert((record_id, circuit_id.0), circuit);
            }
            AccessMessage::Event { circuit_id, event: AccessEvent::Reply(onion) } => {
                let circuit = circuits.entry((record_id, circuit_id.0));
                circuit.and_modify(|circuit| circuit.reply_cell_count = onion.count_cells());
            }
            _ => {}
        }
    }

    /// Returns the circuits in order of time, which counts from the Unix time `origin_us`.
    pub fn take_circuits(&self, origin_us: i64) -> Vec<(RecordId, ClientCircuit)> {
        let mut circuits = self.0.lock().expect("no holder of the lock panics");
        let mut circuits: Vec<_> =
            circuits.drain().map(|(key, circuit)| (key.0, circuit)).collect();
        circuits.iter_mut().for_each(|(_, circuit)| circuit.sent_us -= origin_us);
        circuits.sort_by_key(|(_, circuit)| circuit.sent_us);
        circuits
    }
}
