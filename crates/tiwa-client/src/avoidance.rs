//! The storage peers that have just seen a client's address, and therefore get none of its requests.

use std::{
    collections::BTreeSet,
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

/// Clones share the state.
#[derive(Clone, Debug)]
pub struct Avoidance {
    /// The state, and the start of its `duration`.
    state: Arc<Mutex<(AvoidanceState, Instant)>>,
    /// Held by the one client that is contacting storage peers.
    pub search_lock: Arc<tokio::sync::Mutex<()>>,
    /// When a guard last accepted a probe. It is held by the one write that is probing.
    pub probed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

#[derive(Clone, Debug, Default)]
pub struct AvoidanceState {
    /// Those that accepted a connection come first.
    pub peer_ids: Vec<PeerId>,
    /// The rest of the period.
    pub duration: Duration,
    /// Whether the client's own link had failed, rather than its guards.
    pub follows_link_outage: bool,
}

impl Default for Avoidance {
    fn default() -> Self {
        let state = Arc::new(Mutex::new((AvoidanceState::default(), Instant::now())));
        Self { state, search_lock: Arc::default(), probed_at: Arc::default() }
    }
}

impl Avoidance {
    pub fn get_state(&self) -> AvoidanceState {
        let (state, started_at) = &*self.lock_state();
        match state.duration.saturating_sub(started_at.elapsed()) {
            Duration::ZERO => AvoidanceState::default(),
            duration => AvoidanceState { duration, ..state.clone() },
        }
    }

    pub fn set_state(&self, state: AvoidanceState) {
        let duration = state.duration.min(AVOIDANCE_PERIOD);
        *self.lock_state() = (AvoidanceState { duration, ..state }, Instant::now());
    }

    /// Returns the rest of the period if it follows a link outage, or if a write could reach only 7
    /// members during it.
    pub fn get_write_delay(&self) -> Option<Duration> {
        let AvoidanceState { peer_ids, duration, follows_link_outage } = self.get_state();
        (follows_link_outage || peer_ids.len() == MAX_AVOIDED_PEERS).then_some(duration)
    }

    /// Returns how many further storage peers may accept a connection. After a link outage the guards
    /// are known to exist, and a second avoided peer would leave no quorum if a member is down.
    pub fn count_permitted_connections(&self) -> usize {
        let state = self.get_state();
        if state.follows_link_outage { 0 } else { MAX_AVOIDED_PEERS - state.peer_ids.len() }
    }

    /// Applies to the current period, if there is one.
    pub fn record_link_outage(&self) {
        self.lock_state().0.follows_link_outage = true;
    }

    /// Avoids the reachable storage peers of `latest` that have, or in `earlier` had, one of
    /// `addresses`, the last ones first. Unless they `have_accepted`, they replace no avoided peer.
    pub fn add_addresses(
        &self,
        addresses: &[SocketAddr],
        have_accepted: bool,
        earlier: &NetworkView,
        latest: &Directory,
    ) {
        let mut new_ids = Vec::new();
        for &address in addresses.iter().rev() {
            let listed = earlier.directory().iter_peers().chain(latest.iter_peers());
            let peer_ids = listed.filter(|(_, peer)| peer.address == address).map(|(id, _)| id);
            new_ids.extend(peer_ids.filter(|&peer_id| {
                (latest.get_peer(peer_id))
                    .is_some_and(|peer| peer.role == Role::Storage && peer.is_reachable())
            }));
        }
        let state = self.get_state();
        let lists =
            if have_accepted { [&new_ids, &state.peer_ids] } else { [&state.peer_ids, &new_ids] };
        let mut listed_ids = BTreeSet::new();
        let unique_ids = lists.into_iter().flatten().copied().filter(|&id| listed_ids.insert(id));
        let peer_ids = Vec::from_iter(unique_ids.take(MAX_AVOIDED_PEERS));
        if peer_ids.iter().any(|peer_id| new_ids.contains(peer_id)) {
            self.set_state(AvoidanceState { peer_ids, duration: AVOIDANCE_PERIOD, ..state });
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, (AvoidanceState, Instant)> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
