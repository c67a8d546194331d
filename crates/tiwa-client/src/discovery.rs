//! Fetches the directory from any known address, after all of a client's guards have failed.

use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rand::seq::SliceRandom;
use tiwa_protocol::{
    directory::{Directory, PeerId, Role},
    link::LinkPurpose,
};
use tokio::sync::OwnedMutexGuard;

use crate::{
    NetworkView, avoidance::MAX_AVOIDED_PEERS, guard_finder::GuardFinder, peer_search::PeerSearch,
};

/// A peer that supplies an older epoch, by the device's clock, does not end the search.
const MAX_EPOCH_AGE: Duration = Duration::from_secs(600);

/// The result of [`GuardFinder::discover_directory`].
pub struct DirectoryDiscovery {
    /// Whether a peer supplied a directory, or another client's search has ended meanwhile.
    pub may_reach_guard: bool,
    /// The view before the search.
    network: Arc<NetworkView>,
    has_response: bool,
    /// The contacted addresses that did not accept the connection, in order.
    unaccepted_addresses: Vec<SocketAddr>,
    _search_lock: Option<OwnedMutexGuard<()>>,
}

impl GuardFinder {
    /// Avoids the peers that accept a connection. Storage peers are asked last, because they also see
    /// records. The caller passes the result to [`Self::finish_discovery`].
    pub async fn discover_directory(&self, silent_addresses: &[SocketAddr]) -> DirectoryDiscovery {
        let network = self.get_network();
        let mut visited: HashSet<_> = silent_addresses.iter().copied().collect();
        let (mut accepted_addresses, mut unaccepted_addresses) = (Vec::new(), Vec::new());
        let (mut may_reach_guard, mut has_response, mut search_lock) = (false, false, None);
        for role in [Role::Guard, Role::Storage] {
            let is_limited = role == Role::Storage && network.proxy().is_none();
            if is_limited {
                search_lock = network.avoidance.search_lock.clone().try_lock_owned().ok();
                if search_lock.is_none() {
                    drop(network.avoidance.search_lock.lock().await);
                    may_reach_guard = true;
                    break;
                }
            }
            let addresses = list_addresses(&network, role).filter(|&it| visited.insert(it));
            // An address may have a new peer, and the response needs no trust in its sender.
            let candidates = addresses.map(|address| (address, None)).collect();
            let mut search = PeerSearch::new(&network, candidates, LinkPurpose::Bootstrap);
            if is_limited {
                // A further peer would see the address, and could not be avoided.
                search.limit_connections(network.avoidance.count_permitted_connections());
            }
            let (mut source, mut answer_count) = (None, 0);
            while source.is_none()
                && let Some(((address, _), mut link)) = search.connect_to_next().await
            {
                let is_valid = self.sync_directory(&mut link).await.is_ok();
                answer_count += 1;
                let is_last = (role == Role::Storage && answer_count == MAX_AVOIDED_PEERS)
                    || (is_valid && is_recent(self.get_network().directory()));
                may_reach_guard |= is_valid;
                source = is_last.then_some(address);
            }
            has_response |= search.has_response();
            search.contacted_addresses.retain(|it| !search.unaccepted_addresses.contains(it));
            accepted_addresses.extend(search.contacted_addresses.into_iter().chain(source));
            unaccepted_addresses.extend(search.unaccepted_addresses);
            if source.is_some() {
                break;
            }
        }
        self.avoid_addresses(&accepted_addresses, true, &network);
        DirectoryDiscovery {
            may_reach_guard,
            network,
            has_response,
            unaccepted_addresses,
            _search_lock: search_lock,
        }
    }

    /// Also avoids the peers that did not accept the connection, since they may have noted the address,
    /// unless the client's own link had failed. That is so if `guard_id` is among the
    /// `unaccepted_guards` from before the search and answers now, or if no address has responded.
    pub fn finish_discovery(
        &self,
        discovery: DirectoryDiscovery,
        unaccepted_guards: &[SocketAddr],
        guard_id: Option<PeerId>,
    ) {
        let latest = self.get_network();
        let guard = guard_id.and_then(|guard_id| latest.directory().get_peer(guard_id));
        if guard.is_some_and(|guard| unaccepted_guards.contains(&guard.address)) {
            latest.avoidance.record_link_outage();
        } else if guard.is_some() || discovery.has_response || unaccepted_guards.is_empty() {
            self.avoid_addresses(&discovery.unaccepted_addresses, false, &discovery.network);
        }
    }

    fn avoid_addresses(
        &self,
        addresses: &[SocketAddr],
        have_accepted: bool,
        earlier: &NetworkView,
    ) {
        if earlier.proxy().is_none() {
            let latest = self.get_network();
            earlier.avoidance.add_addresses(addresses, have_accepted, earlier, latest.directory());
        }
    }
}

/// Lists the addresses at which a peer with `role` is or was, the most stable kind first.
fn list_addresses(network: &NetworkView, role: Role) -> impl Iterator<Item = SocketAddr> + use<> {
    let (directory, file) = (network.directory(), &network.network_file);
    let mut lists: Vec<Vec<_>> = Vec::new();
    if role == Role::Guard {
        lists.push(directory.iter_stable_addresses().collect());
        lists.push(network.lock_bootstrap_peers().iter().map(|peer| peer.address).collect());
    }
    lists.push(directory.iter_peers_with_role(role).map(|(_, peer)| peer.address).collect());
    let founders = file.genesis.peers.iter().filter(|peer| peer.role == role);
    lists.push(founders.map(|peer| peer.address).collect());
    lists.iter_mut().for_each(|addresses| addresses.shuffle(&mut rand::rng()));
    lists.into_iter().flatten()
}

fn is_recent(directory: &Directory) -> bool {
    let device_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    device_time.saturating_sub(Duration::from_millis(directory.time_ms())) < MAX_EPOCH_AGE
}
