//! A guard's own cover circuits.

use rand::CryptoRng;
use tiwa_crypto::signature::SigningKey;

use super::{
    access::{AccessEvent, AccessMessage},
    cell::CircuitId,
    cover::CoverSource,
    delivery_limit::DeliveryLimit,
};
use crate::{
    directory::{Directory, PeerId, Role},
    time::MonotonicTime,
};

#[derive(Default)]
pub(super) struct GuardCover {
    /// Built when it is first needed after a change of the peers or the entry links.
    source: Option<CoverSource>,
    /// What happened to cover circuits since the last tick.
    events: Vec<(CircuitId, AccessEvent)>,
}

impl GuardCover {
    pub fn handle_directory(&mut self, previous: &Directory, directory: &Directory) {
        if previous.get_peers_hash() != directory.get_peers_hash() {
            self.source = None;
        }
    }

    pub fn handle_new_entry_link(&mut self) {
        self.source = None;
    }

    /// A client's circuit replaces one cover circuit.
    pub fn count_client_circuit(&mut self, now: MonotonicTime) {
        if let Some(source) = &mut self.source {
            source.count_client_circuit(now);
        }
    }

    pub fn handle_event(&mut self, circuit_id: CircuitId, event: AccessEvent) {
        self.events.push((circuit_id, event));
    }

    /// Returns the requests of the cover circuits that are due, and counts the replies to earlier ones.
    pub fn poll_messages(
        &mut self,
        directory: &Directory,
        identity_key: &SigningKey,
        entry_relays: impl Iterator<Item = PeerId>,
        delivery_limit: &mut DeliveryLimit,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Vec<AccessMessage> {
        let source = self.source.get_or_insert_with(|| {
            let guards = directory.iter_peers_with_role(Role::Guard);
            let guard_count = guards.filter(|(_, guard)| guard.is_reachable()).count();
            CoverSource::new(directory, guard_count, entry_relays.collect(), now)
        });
        for (circuit_id, event) in self.events.drain(..) {
            let is_reply = matches!(event, AccessEvent::Reply(_));
            let is_failure_report = source.handle_event(circuit_id, event, now, rng);
            if is_reply {
                delivery_limit.record_cover_circuit(!is_failure_report);
            }
        }
        source.poll_messages(directory, identity_key, now, rng)
    }
}
