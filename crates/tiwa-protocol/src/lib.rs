//! Messages and I/O-free state machines for Tiwa peers and clients.
//!
//! `handle_*` methods take input, the time and randomness. `poll_*` methods return output. The
//! daemon, the client library and the simulator drive the same state machines.

pub mod directory;
pub mod handoff;
pub mod link;
pub mod overlay;
pub mod placement;
pub mod rate_limit;
pub mod register;
pub mod release;
pub mod time;

/// Reads an experiment's numeric switch from the environment, once.
#[macro_export]
macro_rules! get_switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name)
                .map_or($default, |value| value.parse().expect("a switch is a number"))
        });
        *VALUE
    }};
}
