//! Single-use onion circuits over constant-rate links.
//!
//! ```text
//! Originator - Guard - entry Relay = middle Relay = exit Relay = member's Relay
//! ```
//!
//! `-` links carry whole requests and replies as [`AccessMessage`]s. `=` links carry one frame of
//! cells every tick, whether or not any circuit uses them.

mod access;
mod admission;
mod backoff;
mod cell;
mod cell_ledger;
mod cell_queue;
mod client_circuit;
mod core_congestion;
mod cover;
mod delivery_limit;
mod demand;
mod early_reply;
mod fair_queue;
mod frame_codec;
mod frame_receiver;
mod frame_sender;
mod guard;
mod guard_client;
mod guard_cover;
mod guard_replies;
mod guard_selection;
mod guard_share;
mod guard_subscriptions;
mod heartbeat;
mod hedge_control;
mod hop;
mod link_monitor;
mod link_rates;
mod link_silence;
mod local_circuit;
mod neighbor_monitor;
mod observer;
mod onion_keys;
mod onion_layout;
mod originator;
mod packet;
mod padded_link;
mod path;
mod record_rates;
mod relay;
mod relay_link;
mod reply_queue;
mod reply_schedule;
mod round_trips;
mod send_gate;
mod topology;
mod update_pacer;

pub use access::{
    AccessEvent, AccessMessage, BatchSize, MAX_ACCESS_MESSAGE_BYTES, PeerGauges, PeerHealth,
};
pub use cell::{CELL_BYTES, CHUNK_HEADER_BYTES, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE};
pub use cover::{CoverRequest, PIECE_OVERHEAD_BYTES, draw_interval, draw_size_class};
pub use frame_codec::{FrameCodec, FrameError};
pub use frame_sender::ReservedCells;
pub use guard::Guard;
pub use guard_client::HEARTBEAT_INTERVAL;
pub use guard_selection::{GuardKey, GuardSelector, rank_guard_groups, rank_guards, select_guards};
pub use heartbeat::Heartbeat;
pub use link_monitor::LinkReport;
pub use link_rates::{CoreShape, MIN_CORE_MULTIPLE};
pub use neighbor_monitor::{LinkProgress, NeighborMonitor, NeighborReport};
pub use observer::{CircuitEvent, CircuitObserver};
pub use onion_layout::{MAX_MESSAGE_BYTES, MIN_REQUEST_BYTES, Onion, ReplyClass, RequestClass};
pub use originator::{CircuitRequest, Originator};
pub use packet::PACKET_BYTES;
pub use padded_link::{CircuitDirection, PaddedLink, TICK_PHASE_COUNT, count_tick_phases};
pub use path::{Path, PathSelector};
pub use relay::{CircuitHandle, Relay, RelayOutput};
pub use reply_schedule::{CircuitShape, ReplySchedule};
pub use send_gate::SendGate;
pub use topology::{AssignedLink, Topology, select_entry_relays};
pub use update_pacer::UpdatePacer;
