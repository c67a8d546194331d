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
pub mod token;

/// An experiment's switch.
pub fn x(name: &str, default: usize) -> usize {
    static VALUES: std::sync::LazyLock<Vec<(String, usize)>> = std::sync::LazyLock::new(|| {
        std::env::vars()
            .filter_map(|(k, v)| Some((k.strip_prefix("X_")?.to_owned(), v.parse().ok()?)))
            .collect()
    });
    VALUES.iter().find(|(key, _)| key == name).map_or(default, |(_, value)| *value)
}
