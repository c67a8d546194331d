//! The storage peers that have just seen a client's address, and therefore get none of its requests.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::{
    directory::{Directory, PeerId, Role},
    placement::QUORUM,
};
use tokio::time::Instant;

use crate::NetworkView;

/// The other members of any committee are still a quorum.
pub const MAX_AVOIDED_PEERS: usize = SHARE_COUNT - QUORUM;
/// Half of the grace period after an outage, so that a check-in can still use every member.
pub const AVOIDANCE_PERIOD: Duration = Duration::from_secs(60);

/// The peers, and the end of the period. Clones share them.
#[derive(Clone, Debug)]
pub struct Avoidance(Arc<Mutex<(Vec<PeerId>, Instant)>>);

impl Default for Avoidance {
    fn default() -> Self {
        Self(Arc::new(Mutex::new((Vec::new(), Instant::now()))))
    }
}

impl Avoidance {
    /// Returns the peers, and the rest of the period.
    pub fn get_peers(&self) -> (Vec<PeerId>, Duration) {
        let (peer_ids, ends_at) = &*self.lock_state();
        let duration = ends_at.duration_since(Instant::now());
        (if duration.is_zero() { Vec::new() } else { peer_ids.clone() }, duration)
    }

    /// Returns the rest of the period if a write could reach only 7 members during it.
    pub fn get_write_delay(&self) -> Option<Duration> {
        let (peer_ids, duration) = self.get_peers();
        (peer_ids.len() == MAX_AVOIDED_PEERS).then_some(duration)
    }

    pub fn set_peers(&self, peer_ids: Vec<PeerId>, duration: Duration) {
        *self.lock_state() = (peer_ids, Instant::now() + duration.min(AVOIDANCE_PERIOD));
    }

    /// Avoids the reachable storage peers of `latest` that have, or in `earlier` had, the last of `addresses`.
    pub fn add_addresses(
        &self,
        addresses: &[SocketAddr],
        earlier: &NetworkView,
        latest: &Directory,
    ) {
        let (mut peer_ids, _) = self.get_peers();
        for &address in addresses {
            let listed = earlier.directory().iter_peers().chain(latest.iter_peers());
            for (peer_id, _) in listed.filter(|(_, peer)| peer.address == address) {
                if latest
                    .get_peer(peer_id)
                    .is_some_and(|peer| peer.role == Role::Storage && peer.is_reachable())
                {
                    peer_ids.retain(|&other| other != peer_id);
                    peer_ids.insert(0, peer_id);
                    peer_ids.truncate(MAX_AVOIDED_PEERS);
                    self.set_peers(peer_ids.clone(), AVOIDANCE_PERIOD);
                }
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, (Vec<PeerId>, Instant)> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
