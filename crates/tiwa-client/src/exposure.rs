//! The delay between a storage peer seeing a client's address and the client's next request.

use std::{
    net::SocketAddr,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_protocol::directory::{Directory, Role};
use tokio::time::Instant;

/// The delay is random, or it would date the first request. It ends within the grace period that
/// follows an outage of the guards.
const DELAY_RANGE: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(90);

/// The addresses that a client has asked for the directory, and the end of the delay.
type State = Option<(Vec<SocketAddr>, Instant)>;

/// Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct Exposure(Arc<Mutex<State>>);

impl Exposure {
    /// Restarts the delay, because the peers at `addresses` have seen the client's address.
    pub fn add_addresses(&self, addresses: &[SocketAddr]) {
        let mut all_addresses = self.get_state().map(|(earlier, _)| earlier).unwrap_or_default();
        all_addresses.extend(addresses);
        all_addresses.sort_unstable();
        all_addresses.dedup();
        self.set_state(all_addresses, rand::random_range(DELAY_RANGE));
    }

    /// Returns the rest of the delay if `directory` lists a reachable storage peer at one of the
    /// addresses. A guard holds no seat, and so gets no request.
    pub fn get_delay(&self, directory: &Directory) -> Option<Duration> {
        let (addresses, delay) = self.get_state()?;
        (directory.iter_peers_with_role(Role::Storage))
            .any(|(_, peer)| peer.is_reachable() && addresses.contains(&peer.address))
            .then_some(delay)
    }

    /// Returns the addresses and the rest of the delay, unless that has ended.
    pub fn get_state(&self) -> Option<(Vec<SocketAddr>, Duration)> {
        let (addresses, ends_at) = self.lock_state().clone()?;
        let delay = ends_at.saturating_duration_since(Instant::now());
        (!delay.is_zero()).then_some((addresses, delay))
    }

    pub fn set_state(&self, addresses: Vec<SocketAddr>, delay: Duration) {
        *self.lock_state() = Some((addresses, Instant::now() + delay.min(DELAY_RANGE.end)));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
