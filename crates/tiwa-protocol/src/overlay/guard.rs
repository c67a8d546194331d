//! A guard's forwarding between clients and entry relays.

use std::{collections::BTreeMap, time::Duration};

use rand::CryptoRng;
use tiwa_crypto::encoding::{decode, encode};

use super::{
    access::{AccessEvent, AccessMessage, MAX_ACCESS_MESSAGE_BYTES},
    cell::{CellBody, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE},
    relay::CIRCUIT_LIFETIME,
};
use crate::{
    directory::PeerId,
    link::LinkId,
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

/// The guard times circuits because its clock does not include the client's own link, so a slow
/// link never causes duplicate requests.
const OVERDUE_AFTER: Duration = Duration::from_millis(1500);
/// Most open circuits of one client connection.
pub(super) const MAX_CIRCUITS_PER_CLIENT: usize = 2048;
/// Every circuit is charged as a full one: 1,000 circuits a second, in bursts of up to 2,000.
const CLIENT_RATE_LIMIT: RateLimit = RateLimit {
    bytes_per_s: 1000 * MAX_ACCESS_MESSAGE_BYTES as u64,
    burst: Duration::from_secs(2),
};

/// The state machine of a guard. It sees clients and entry relays, but no member and no record.
#[derive(Default)]
pub struct Guard {
    clients: BTreeMap<LinkId, Client>,
    entry_links: BTreeMap<PeerId, LinkId>,
    /// Keyed by the entry link and the circuit's ID on it.
    circuits: BTreeMap<(LinkId, CircuitId), Circuit>,
    messages: Vec<(LinkId, Vec<u8>)>,
}

#[derive(Default)]
struct Client {
    circuit_count: usize,
    token_bucket: TokenBucket,
}

struct Circuit {
    client: (LinkId, CircuitId),
    opened_at: MonotonicTime,
    is_overdue: bool,
}

impl Guard {
    /// Starts accepting circuits from a client.
    pub fn add_client_link(&mut self, link_id: LinkId) {
        self.clients.insert(link_id, Client::default());
    }

    /// Starts forwarding circuits on an authenticated link to `entry_relay`.
    pub fn add_entry_link(&mut self, link_id: LinkId, entry_relay: PeerId) {
        self.entry_links.insert(entry_relay, link_id);
    }

    /// Forgets a closed link. The circuits on an entry link fail at once.
    pub fn remove_link(&mut self, link_id: LinkId) {
        if self.clients.remove(&link_id).is_none() {
            self.entry_links.retain(|_, entry_link_id| *entry_link_id != link_id);
            let keys: Vec<_> =
                self.circuits.keys().filter(|key| key.0 == link_id).copied().collect();
            for key in keys {
                self.forward_event(key, AccessEvent::Failed(FailureReason::NextHopUnreachable));
            }
        }
    }

    /// Handles an encoded [`AccessMessage`] from a client or an entry relay.
    pub fn handle_message(
        &mut self,
        link_id: LinkId,
        message: &[u8],
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        match decode(message) {
            Ok(AccessMessage::Request { circuit_id, entry_relay, bodies }) => {
                if let Err(reason) =
                    self.open_circuit((link_id, circuit_id), entry_relay, bodies, now, rng)
                {
                    self.send_event((link_id, circuit_id), AccessEvent::Failed(reason));
                }
            }
            Ok(AccessMessage::Event { circuit_id, event }) => {
                self.forward_event((link_id, circuit_id), event)
            }
            Err(_) => {}
        }
    }

    /// Reports overdue and expired circuits. The driver calls this every tick.
    pub fn handle_tick(&mut self, now: MonotonicTime) {
        let events: Vec<_> = self
            .circuits
            .iter()
            .filter_map(|(&key, circuit)| match now.duration_since(circuit.opened_at) {
                age if age >= CIRCUIT_LIFETIME => {
                    Some((key, AccessEvent::Failed(FailureReason::Overloaded)))
                }
                age if age >= OVERDUE_AFTER && !circuit.is_overdue => {
                    Some((key, AccessEvent::Overdue))
                }
                _ => None,
            })
            .collect();
        for (key, event) in events {
            self.forward_event(key, event);
        }
    }

    /// Returns the encoded messages to send.
    pub fn poll_messages(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        std::mem::take(&mut self.messages)
    }

    fn open_circuit(
        &mut self,
        client: (LinkId, CircuitId),
        entry_relay: PeerId,
        bodies: Vec<CellBody>,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Result<(), FailureReason> {
        let state = self.clients.get_mut(&client.0).ok_or(FailureReason::Overloaded)?;
        if bodies.len() > MAX_CELLS_PER_MESSAGE
            || state.circuit_count >= MAX_CIRCUITS_PER_CLIENT
            || state.token_bucket.is_empty(CLIENT_RATE_LIMIT, now)
        {
            return Err(FailureReason::Overloaded);
        }
        let &link_id =
            self.entry_links.get(&entry_relay).ok_or(FailureReason::NextHopUnreachable)?;
        state.token_bucket.consume_bytes(MAX_ACCESS_MESSAGE_BYTES, CLIENT_RATE_LIMIT, now);
        state.circuit_count += 1;
        let circuit_id =
            CircuitId::generate_unused(rng, |id| self.circuits.contains_key(&(link_id, id)));
        self.circuits
            .insert((link_id, circuit_id), Circuit { client, opened_at: now, is_overdue: false });
        self.messages
            .push((link_id, encode(&AccessMessage::Request { circuit_id, entry_relay, bodies })));
        Ok(())
    }

    fn forward_event(&mut self, key: (LinkId, CircuitId), event: AccessEvent) {
        let Some(circuit) = self.circuits.get_mut(&key) else { return };
        let client = circuit.client;
        if event != AccessEvent::Overdue {
            self.circuits.remove(&key);
            self.clients.entry(client.0).and_modify(|state| state.circuit_count -= 1);
        } else if std::mem::replace(&mut circuit.is_overdue, true) {
            return;
        }
        self.send_event(client, event);
    }

    fn send_event(&mut self, (link_id, circuit_id): (LinkId, CircuitId), event: AccessEvent) {
        if self.clients.contains_key(&link_id) {
            self.messages.push((link_id, encode(&AccessMessage::Event { circuit_id, event })));
        }
    }
}
