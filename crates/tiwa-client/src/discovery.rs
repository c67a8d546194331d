//! Fetches the directory from any known address, after all of a client's guards have failed.

use std::{
    collections::HashSet,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use rand::seq::SliceRandom;
use tiwa_protocol::{
    directory::{Directory, Role},
    link::LinkPurpose,
};

use crate::{
    NetworkView, avoidance::MAX_AVOIDED_PEERS, guard_finder::GuardFinder, peer_search::PeerSearch,
};

/// A peer that supplies an older epoch, by the device's clock, does not end the search.
const MAX_EPOCH_AGE: Duration = Duration::from_secs(600);

impl GuardFinder {
    /// Returns whether a peer supplied a directory. Storage peers are asked last, because they also
    /// see records.
    pub async fn discover_directory(&self, silent_addresses: &[SocketAddr]) -> bool {
        let network = self.get_network();
        let mut visited: HashSet<_> = silent_addresses.iter().copied().collect();
        let (mut contacted_addresses, mut has_answer) = (Vec::new(), false);
        for role in [Role::Guard, Role::Storage] {
            let addresses = list_addresses(&network, role).filter(|&it| visited.insert(it));
            // An address may have a new peer, and the response needs no trust in its sender.
            let candidates = addresses.map(|address| (address, None)).collect();
            let mut search = PeerSearch::new(&network, candidates, LinkPurpose::Bootstrap);
            if role == Role::Storage && network.proxy().is_none() {
                // A further peer would see the address, and could not be avoided.
                search.max_connection_count =
                    MAX_AVOIDED_PEERS - network.avoidance.get_peers().0.len();
            }
            let (mut source, mut answer_count) = (None, 0);
            while source.is_none()
                && let Some(((address, _), mut link)) = search.connect_to_next().await
            {
                let is_valid = self.sync_directory(&mut link).await.is_ok();
                answer_count += 1;
                let is_last = (role == Role::Storage && answer_count == MAX_AVOIDED_PEERS)
                    || (is_valid && is_recent(self.get_network().directory()));
                has_answer |= is_valid;
                source = is_last.then_some(address);
            }
            contacted_addresses.extend(search.contacted_addresses.into_iter().chain(source));
            if source.is_some() {
                break;
            }
        }
        if network.proxy().is_none() {
            let latest = self.get_network();
            network.avoidance.add_addresses(&contacted_addresses, &network, latest.directory());
        }
        has_answer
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
