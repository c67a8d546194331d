//! Messages and I/O-free state machines for Tiwa peers and clients.
//!
//! `handle_*` methods take input, the time and randomness. `poll_*` methods return output. The
//! daemon, the client library and the simulator drive the same state machines.

pub mod directory;
pub mod experiment;
pub mod handoff;
pub mod link;
pub mod overlay;
pub mod placement;
pub mod probe;
pub mod rate_limit;
pub mod register;
pub mod release;
pub mod time;
pub mod token;
