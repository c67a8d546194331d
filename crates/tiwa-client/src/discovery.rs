//! Fetches the directory from other addresses, after all of a client's guards have failed.

use std::{
    collections::HashSet,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use rand::seq::SliceRandom;
use tiwa_protocol::{
    directory::{Directory, Role},
    link::LinkPurpose,
    overlay::GuardKey,
    overlay::{rank_guard_groups, rank_guards},
};

use crate::{NetworkView, guard_finder::GuardFinder, peer_search::PeerSearch};

/// A peer that supplies an older epoch, by the device's clock, does not end the search.
const MAX_EPOCH_AGE: Duration = Duration::from_secs(600);
/// A storage peer sees the client's address if an outage of the client's link ends within this time.
const SUCCESSOR_SEARCH_DURATION: Duration = Duration::from_secs(25);
/// Every running attempt is accepted when such an outage ends. This many cover 16 silent addresses.
const MAX_RUNNING_SUCCESSOR_ATTEMPTS: usize = 4;
/// The other storage peers follow in random order, so that repeated searches reach all of them.
const RANKED_SUCCESSOR_COUNT: usize = 2;
/// A search passes this many silent addresses in 27 s, which leaves it time for other groups.
const RANKED_GUARD_COUNT: usize = 64;

/// The result of a search for the directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Discovery {
    /// No address accepted or refused a connection, so the client's own link may be down.
    Silence,
    /// An address responded, but supplied no valid directory.
    Response,
    OldDirectory,
    RecentDirectory,
}

impl GuardFinder {
    /// Asks the addresses at which the client expects a guard, except for `silent_addresses`.
    pub async fn ask_guards(&self, silent_addresses: &[SocketAddr]) -> Discovery {
        let mut addresses = list_guard_addresses(&self.get_network(), &self.guard_key);
        addresses.retain(|address| !silent_addresses.contains(address));
        self.fetch_directory(self.create_search(addresses), usize::MAX).await
    }

    /// Asks storage peers, first those that the directory would have promoted to guards. Without a
    /// proxy it contacts few, and stops at the second that answers.
    pub async fn ask_successors(&self) -> Discovery {
        let network = self.get_network();
        let mut search = self.create_search(list_successor_addresses(&network));
        if network.proxy().is_some() {
            return self.fetch_directory(search, usize::MAX).await;
        }
        search.limit_attempts(MAX_RUNNING_SUCCESSOR_ATTEMPTS, SUCCESSOR_SEARCH_DURATION);
        self.fetch_directory(search, 2).await
    }

    fn create_search(&self, addresses: Vec<SocketAddr>) -> PeerSearch {
        // An address may have a new peer, and the response needs no trust in its sender.
        let candidates = addresses.into_iter().map(|address| (address, None)).collect();
        PeerSearch::new(&self.get_network(), candidates, LinkPurpose::Bootstrap)
    }

    async fn fetch_directory(&self, mut search: PeerSearch, max_answer_count: usize) -> Discovery {
        let (mut discovery, mut answer_count) = (Discovery::Silence, 0);
        while discovery < Discovery::RecentDirectory
            && answer_count < max_answer_count
            && let Some((_, mut link)) = search.connect_to_next().await
        {
            answer_count += 1;
            self.record_exposure(&search);
            if self.sync_directory(&mut link).await.is_ok() {
                discovery = match is_recent(self.get_network().directory()) {
                    true => Discovery::RecentDirectory,
                    false => Discovery::OldDirectory,
                };
            }
        }
        self.record_exposure(&search);
        if search.has_response() { discovery.max(Discovery::Response) } else { discovery }
    }

    /// Once one peer has accepted, the link works, so the silent ones may have seen the address too.
    fn record_exposure(&self, search: &PeerSearch) {
        let network = self.get_network();
        let guard_addresses: HashSet<_> =
            list_addresses(network.directory(), Role::Guard).collect();
        let mut addresses = search.contacted_addresses.clone();
        addresses.retain(|address| !guard_addresses.contains(address));
        if search.has_acceptance() && network.proxy().is_none() && !addresses.is_empty() {
            network.exposure.add_addresses(&addresses);
        }
    }
}

/// Lists the addresses at which a guard is or was, the most stable kind first. Those of the owner's
/// group lead their kind, because each peer that is asked sees when the owner connects.
pub fn list_guard_addresses(network: &NetworkView, guard_key: &GuardKey) -> Vec<SocketAddr> {
    let directory = network.directory();
    let storage_addresses: HashSet<_> = list_addresses(directory, Role::Storage).collect();
    let is_seatless = |address: &SocketAddr| !storage_addresses.contains(address);
    let groups = rank_guard_groups(directory, guard_key).into_iter();
    let stable = groups.flat_map(|group| directory.get_stable_addresses(group)).copied();
    let ranked = rank_guards(directory, guard_key).into_iter().take(RANKED_GUARD_COUNT);
    let [bootstrap, guards, founders]: [Vec<_>; 3] = [
        // This list may be newer than the directory.
        network.lock_bootstrap_peers().iter().map(|peer| peer.address).collect(),
        list_addresses(directory, Role::Guard).collect(),
        list_founder_addresses(network, Role::Guard).filter(is_seatless).collect(),
    ]
    .map(|mut addresses: Vec<_>| {
        addresses.shuffle(&mut rand::rng());
        addresses
    });
    let first = stable.filter(is_seatless).chain(bootstrap).chain(ranked.map(|it| it.1.address));
    remove_duplicates(first.chain(guards).chain(founders))
}

fn list_successor_addresses(network: &NetworkView) -> Vec<SocketAddr> {
    let directory = network.directory();
    let ranking = directory.rank_guard_candidates().into_iter();
    let candidates = ranking.filter_map(|peer_id| directory.get_peer(peer_id));
    let successors = candidates.filter(|peer| peer.role == Role::Storage).map(|peer| peer.address);
    let mut others = [
        Vec::from_iter(list_addresses(directory, Role::Storage)),
        Vec::from_iter(list_founder_addresses(network, Role::Storage)),
    ];
    others.iter_mut().for_each(|addresses| addresses.shuffle(&mut rand::rng()));
    remove_duplicates(successors.take(RANKED_SUCCESSOR_COUNT).chain(others.into_iter().flatten()))
}

fn list_addresses(directory: &Directory, role: Role) -> impl Iterator<Item = SocketAddr> {
    directory.iter_peers_with_role(role).map(|(_, peer)| peer.address)
}

fn list_founder_addresses(network: &NetworkView, role: Role) -> impl Iterator<Item = SocketAddr> {
    let founders = network.network_file.genesis.peers.iter();
    founders.filter(move |peer| peer.role == role).map(|peer| peer.address)
}

fn remove_duplicates(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut listed_addresses = HashSet::new();
    addresses.filter(|&address| listed_addresses.insert(address)).collect()
}

fn is_recent(directory: &Directory) -> bool {
    let device_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    device_time.saturating_sub(Duration::from_millis(directory.time_ms())) < MAX_EPOCH_AGE
}
