//! Circuits that carry no operation. Only their originator and their last hop can tell.

use std::{sync::LazyLock, time::Duration};

use rand::{CryptoRng, RngExt, seq::IndexedRandom};
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::CircuitBinding,
    signature::SigningKey,
    size_class::SizeClass,
};

use super::{
    access::{AccessEvent, AccessMessage, BatchSize},
    cell::CircuitId,
    heartbeat::Heartbeat,
    onion_layout::{HOP_COUNT, MAX_MESSAGE_BYTES},
    originator::{CircuitRequest, Originator, estimate_circuit_size},
    topology::Topology,
};
use crate::{
    directory::{Directory, PeerId},
    time::MonotonicTime,
};

/// The mean rate of circuits at a relay, below which guards add cover circuits.
const MIN_CIRCUITS_PER_RELAY_PER_S: f64 = 55.0;
/// The same at a member, for which their heartbeats show that owners can reach it.
const MIN_CIRCUITS_PER_MEMBER_PER_S: f64 = 3.3;
/// Clients' circuits may all go to one committee, so they never replace this part of a member's rate.
const MIN_COVER_PER_MEMBER_PER_S: f64 = 1.0;
/// How long a burst of real circuits, or a late tick, affects the cover schedule.
const SCHEDULE_WINDOW: Duration = Duration::from_secs(1);
/// No encoded request starts with this.
const COVER_PREFIX: &[u8] = b"\xffcover";
/// The header, signatures, share and Merkle proof that accompany a piece.
pub const PIECE_OVERHEAD_BYTES: usize = 640;
/// Of all circuits, the share that carries a piece in neither direction.
const CONTROL_FRACTION: f64 = 0.17;
/// Of the circuits that carry a piece, the share that carries it towards the member.
const WRITE_FRACTION: f64 = 0.32;

/// A request that its destination answers with `reply_bytes` zeros.
pub struct CoverRequest {
    destination: PeerId,
    request_bytes: usize,
    reply_bytes: usize,
    has_early_reply: bool,
    is_size_known: bool,
}

/// Returns the length of a read's reply with a piece of `size_class`, or 0 for a control message.
pub(super) fn predict_read_reply_bytes(size_class: Option<SizeClass>) -> usize {
    size_class.map_or(0, |class| class.piece_bytes() + PIECE_OVERHEAD_BYTES)
}

impl CoverRequest {
    /// Imitates a request that fetches a piece of `size_class`, or no piece for `None`.
    pub fn imitate_read(destination: PeerId, size_class: Option<SizeClass>) -> Self {
        let reply_bytes = predict_read_reply_bytes(size_class);
        let has_early_reply = size_class.is_none_or(|class| class.stripe_count() == 1);
        Self { destination, request_bytes: 0, reply_bytes, has_early_reply, is_size_known: true }
    }

    /// Imitates a reader that does not know the record's size.
    pub fn without_early_reply(self) -> Self {
        Self { has_early_reply: false, is_size_known: false, ..self }
    }

    /// Imitates a request of `request_bytes` that has a short reply.
    pub fn imitate_write(destination: PeerId, request_bytes: usize) -> Self {
        Self {
            destination,
            request_bytes,
            reply_bytes: 0,
            has_early_reply: false,
            is_size_known: true,
        }
    }

    fn encode_message(&self, content: &[u8]) -> Vec<u8> {
        let mut message =
            [COVER_PREFIX, &(self.reply_bytes as u16).to_le_bytes(), content].concat();
        message.resize(self.request_bytes.max(message.len()), 0);
        message
    }

    /// Draws the sizes from those of all circuits in a busy network.
    fn generate(destination: PeerId, rng: &mut impl CryptoRng) -> Self {
        let size_class = draw_size_class(|class| class.stripe_count().into(), rng);
        let mut request = Self::imitate_read(
            destination,
            Some(size_class).filter(|_| !rng.random_bool(CONTROL_FRACTION)),
        );
        if rng.random_bool(WRITE_FRACTION) {
            std::mem::swap(&mut request.request_bytes, &mut request.reply_bytes);
            request.has_early_reply = request.request_bytes == 0;
        }
        request
    }
}

impl CircuitRequest for CoverRequest {
    fn destination(&self) -> PeerId {
        self.destination
    }

    fn estimate_size(&self) -> BatchSize {
        estimate_circuit_size(self.request_bytes, (self.reply_bytes > 0).then_some(0))
    }

    fn predict_reply_bytes(&self) -> Option<usize> {
        self.has_early_reply.then_some(self.reply_bytes)
    }

    fn get_padded_reply_bytes(&self) -> usize {
        if self.is_size_known { self.reply_bytes } else { 0 }
    }

    fn into_message(self, _binding: &CircuitBinding) -> Vec<u8> {
        self.encode_message(&[])
    }
}

/// A guard's cover request, with the key and the log time of its [`Heartbeat`].
struct SignedCoverRequest(CoverRequest, SigningKey, u64);

impl CircuitRequest for SignedCoverRequest {
    fn destination(&self) -> PeerId {
        self.0.destination
    }

    fn estimate_size(&self) -> BatchSize {
        self.0.estimate_size()
    }

    fn predict_reply_bytes(&self) -> Option<usize> {
        self.0.predict_reply_bytes()
    }

    fn get_padded_reply_bytes(&self) -> usize {
        self.0.get_padded_reply_bytes()
    }

    fn into_message(self, binding: &CircuitBinding) -> Vec<u8> {
        let Self(request, identity_key, log_time_ms) = self;
        let heartbeat = encode(&Heartbeat::sign(&identity_key, log_time_ms, binding));
        request.encode_message(&[&[heartbeat.len() as u8], &heartbeat[..]].concat())
    }
}

/// Returns the unverified heartbeat in `message`, if that is a guard's cover request.
pub(super) fn decode_heartbeat(message: &[u8]) -> Option<Heartbeat> {
    let (&length, bytes) = message.strip_prefix(COVER_PREFIX)?.get(2..)?.split_first()?;
    decode(bytes.get(..usize::from(length))?).ok()
}

/// Returns the reply to `message` if that is a cover request.
pub(super) fn build_cover_reply(message: &[u8]) -> Option<Vec<u8>> {
    let reply_bytes = u16::from_le_bytes(*message.strip_prefix(COVER_PREFIX)?.first_chunk()?);
    Some(vec![0; usize::from(reply_bytes).min(MAX_MESSAGE_BYTES)])
}

/// Draws a size class, weighted by `get_factor` times its expected share of all records: 60% up to
/// 16 KiB, 32% up to 256 KiB and 8% above.
pub fn draw_size_class(get_factor: fn(SizeClass) -> u32, rng: &mut impl CryptoRng) -> SizeClass {
    static CLASSES: LazyLock<Vec<SizeClass>> =
        LazyLock::new(|| (0..).map_while(|index| SizeClass::try_from(index).ok()).collect());
    let get_weight = |&class: &SizeClass| {
        get_factor(class)
            * match class.capacity_bytes() >> 10 {
                ..=16 => 9,
                17..=256 => 3,
                _ => 1,
            }
    };
    *CLASSES.choose_weighted(rng, get_weight).expect("the weights are positive")
}

/// Draws the time between two events of a Poisson process.
pub fn draw_interval(mean: Duration, rng: &mut impl CryptoRng) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

/// Tops one guard's circuits up to its share of the network's lowest rate.
pub(super) struct CoverSource {
    topology: Topology,
    originator: Originator<(), SignedCoverRequest>,
    mean_interval: Duration,
    next_circuit_at: MonotonicTime,
    /// The guard's share of [`MIN_COVER_PER_MEMBER_PER_S`].
    max_interval: Duration,
    latest_circuit_at: MonotonicTime,
}

impl CoverSource {
    pub fn new(
        directory: &Directory,
        guard_count: usize,
        entry_relays: Vec<PeerId>,
        now: MonotonicTime,
    ) -> Self {
        let topology = Topology::new(directory);
        let (relay_count, peer_count) =
            (topology.relay_count().max(1), topology.peer_count().max(1));
        // A circuit passes 3 relays, and may also end at one.
        let relays_per_circuit = (HOP_COUNT - 1) as f64 + relay_count as f64 / peer_count as f64;
        let total_rate = (MIN_CIRCUITS_PER_RELAY_PER_S * relay_count as f64 / relays_per_circuit)
            .max(MIN_CIRCUITS_PER_MEMBER_PER_S * peer_count as f64);
        let mean_interval_s = guard_count.max(1) as f64 / total_rate;
        Self {
            topology,
            originator: Originator::new(entry_relays),
            mean_interval: Duration::from_secs_f64(mean_interval_s),
            next_circuit_at: now,
            max_interval: Duration::from_secs_f64(
                guard_count.max(1) as f64 / (MIN_COVER_PER_MEMBER_PER_S * peer_count as f64),
            ),
            latest_circuit_at: now,
        }
    }

    /// A client's circuit replaces one cover circuit.
    pub fn count_client_circuit(&mut self, now: MonotonicTime) {
        self.next_circuit_at =
            (self.next_circuit_at + self.mean_interval).min(now + SCHEDULE_WINDOW);
    }

    /// Returns the requests of the circuits that are due.
    pub fn poll_messages(
        &mut self,
        directory: &Directory,
        identity_key: &SigningKey,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Vec<AccessMessage> {
        let sign = |request| {
            ((), SignedCoverRequest(request, identity_key.clone(), directory.log_time_ms()))
        };
        if now > self.next_circuit_at + SCHEDULE_WINDOW {
            self.next_circuit_at = now;
        }
        let mut requests = Vec::new();
        while self.next_circuit_at <= now {
            self.next_circuit_at = self.next_circuit_at + draw_interval(self.mean_interval, rng);
            let destination = self.topology.draw_peer(rng);
            requests.extend(destination.map(|peer_id| sign(CoverRequest::generate(peer_id, rng))));
        }
        if !requests.is_empty()
            || now > self.latest_circuit_at + self.max_interval + SCHEDULE_WINDOW
        {
            self.latest_circuit_at = now;
        }
        while self.latest_circuit_at + self.max_interval <= now {
            self.latest_circuit_at = self.latest_circuit_at + self.max_interval;
            let destination = self.topology.draw_peer(rng);
            requests
                .extend(destination.map(|peer_id| sign(CoverRequest::imitate_read(peer_id, None))));
        }
        self.originator.queue_requests(requests, directory, &self.topology, now, rng);
        self.originator.poll_events(now);
        std::iter::from_fn(|| self.originator.poll_message(now, rng)).collect()
    }

    /// Ends a circuit. Like a client, the source then avoids the relays that are reported dead.
    pub fn handle_event(
        &mut self,
        circuit_id: CircuitId,
        event: AccessEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> bool {
        self.originator.handle_event(circuit_id, event, now, rng)
    }
}
