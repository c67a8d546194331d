//! What a relay knows of each circuit, for the privacy measurements of test clusters.

use super::cell::CircuitId;
use crate::directory::PeerId;

/// Receives each event of a circuit, with the circuit's ID on the link that it arrived on.
pub type CircuitObserver = fn(CircuitId, CircuitEvent);

/// A step of one circuit at one storage peer.
pub enum CircuitEvent<'a> {
    /// The peer accepted the start of the request.
    Opened {
        /// Whether the request came from a guard.
        is_entry: bool,
        /// The length of the request.
        cell_count: usize,
        /// The next peer and the circuit's ID there, unless the circuit ends here.
        next_hop: Option<(PeerId, CircuitId)>,
    },
    /// The peer is the member, and has this complete request.
    Delivered(&'a [u8]),
    /// The peer has the last cell of the reply.
    Answered {
        /// The length of the reply.
        cell_count: usize,
    },
    /// The peer is the entry relay, and sends the reply to the guard.
    Returned,
    /// The peer is the entry relay, and sends an early reply to the guard.
    ReturnedEarly,
}
