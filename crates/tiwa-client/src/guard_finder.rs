//! Finds a working guard, and brings the client's directory up to date on the way.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use tiwa_protocol::{
    directory::{PeerId, PeerStatus},
    link::LinkPurpose,
    overlay::GuardKey,
    overlay::select_guards,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    ClientError, ConnectionFailure, FailureCause, NetworkView,
    discovery::{Discovery, list_guard_addresses},
    guard_link::GuardLink,
    peer_search::{Candidate, PeerSearch},
};

/// A client that knows this many guards' addresses never shows its address to a storage peer.
const SUFFICIENT_GUARD_COUNT: usize = 16;
/// Guards whose machines respond get this long to restart before their successors are asked.
const GUARD_RESTART_TIMEOUT: Duration = Duration::from_secs(15);
/// The same for silent guards, which a client cannot tell from an outage of its own link.
const GUARD_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const GUARD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A client that has reached another group's guard gives two of its own group this long.
const PREFERRED_GROUP_TIMEOUT: Duration = Duration::from_secs(5);

/// The client's directory, and its means of updating it.
pub struct GuardFinder {
    pub network: watch::Sender<Arc<NetworkView>>,
    /// Selects the guards.
    pub guard_key: GuardKey,
    /// The client's epoch may be on a lost branch, so the next request starts at genesis.
    pub has_rejected_update: AtomicBool,
}

impl GuardFinder {
    pub fn get_network(&self) -> Arc<NetworkView> {
        self.network.borrow().clone()
    }

    /// Connects to the first working one of the user's guards, with `failed_guards` last and in
    /// their order. It returns no link while a storage peer could relate requests to the address.
    pub async fn connect_to_guard(
        &self,
        failed_guards: &[PeerId],
    ) -> Result<(PeerId, GuardLink), ClientError> {
        loop {
            let result = self.find_guard(failed_guards).await;
            let (connection, network) =
                (result.map_err(ClientError::GuardUnreachable)?, self.get_network());
            let Some(delay) = network.exposure.get_delay(network.directory()) else {
                return Ok(connection);
            };
            drop(connection);
            sleep(delay).await;
        }
    }

    /// If no guard works, all may have left the network, so it asks other peers for the directory.
    async fn find_guard(
        &self,
        failed_guards: &[PeerId],
    ) -> Result<(PeerId, GuardLink), ConnectionFailure> {
        let started_at = Instant::now();
        let try_new_guards =
            async || self.try_guards(&mut self.create_guard_search(failed_guards)).await;
        // After any failure the cause may be a path that drops UDP.
        let mut tries_quic = failed_guards.is_empty();
        let failure = loop {
            let mut search = self.create_guard_search(failed_guards);
            search.tries_quic = std::mem::take(&mut tries_quic);
            let mut failure = match self.try_guards(&mut search).await {
                Ok(connection) => {
                    let preferred = self.try_preferred_group(connection.0, search, failed_guards);
                    return Ok(preferred.await.unwrap_or(connection));
                }
                Err(failure) => failure,
            };
            let discovery = self.ask_guards(&search.silent_addresses).await;
            if discovery >= Discovery::OldDirectory {
                failure = match try_new_guards().await {
                    Ok(connection) => return Ok(connection),
                    Err(failure) => failure,
                };
            }
            let network = self.get_network();
            let timeout = match discovery {
                Discovery::RecentDirectory => return Err(failure),
                _ if network.proxy().is_some() => Duration::ZERO,
                _ if failure.cause == FailureCause::NoRoute
                    || list_guard_addresses(&network, &self.guard_key).len()
                        >= SUFFICIENT_GUARD_COUNT =>
                {
                    return Err(failure);
                }
                Discovery::Silence => GUARD_SILENCE_TIMEOUT,
                Discovery::Response | Discovery::OldDirectory => GUARD_RESTART_TIMEOUT,
            };
            if started_at.elapsed() >= timeout {
                break failure;
            }
            sleep(GUARD_RETRY_DELAY).await;
        };
        match self.ask_successors().await {
            Discovery::Silence | Discovery::Response => Err(failure),
            Discovery::OldDirectory | Discovery::RecentDirectory => try_new_guards().await,
        }
    }

    /// An old directory can lead `search` to a `guard_id` of another group than the owner's. This tries
    /// the guards of that group that the update has brought.
    async fn try_preferred_group(
        &self,
        guard_id: PeerId,
        search: PeerSearch,
        failed_guards: &[PeerId],
    ) -> Option<(PeerId, GuardLink)> {
        let network = self.get_network();
        let get_guard = |peer_id| network.directory().get_peer(peer_id);
        let group = get_guard(guard_id)?.group;
        let guard_ids = select_guards(network.directory(), &self.guard_key).into_iter();
        let candidates = (guard_ids.filter(|id| !failed_guards.contains(id)).filter_map(get_guard))
            .take_while(|guard| guard.group != group)
            .filter(|it| it.is_reachable() && !search.contacted_addresses.contains(&it.address))
            .map(|guard| (guard.address, Some(guard.identity_key)));
        let mut preferred = PeerSearch::new(&network, candidates.collect(), LinkPurpose::Client);
        preferred.tries_quic = search.tries_quic;
        // Ends its other attempts.
        drop(search);
        timeout(PREFERRED_GROUP_TIMEOUT, self.try_guards(&mut preferred)).await.ok()?.ok()
    }

    fn create_guard_search(&self, failed_guards: &[PeerId]) -> PeerSearch {
        PeerSearch::new(&self.get_network(), self.list_guards(failed_guards), LinkPurpose::Client)
    }

    async fn try_guards(
        &self,
        search: &mut PeerSearch,
    ) -> Result<(PeerId, GuardLink), ConnectionFailure> {
        while let Some(((address, identity_key), mut link)) = search.connect_to_next().await {
            let prepare_link = async {
                self.sync_directory(&mut link).await?;
                self.report_rollback(&mut link).await?;
                let network = self.get_network();
                let guard = identity_key.and_then(|key| network.directory().find_peer(&key));
                guard.map(|(guard_id, _)| guard_id).ok_or("it has left the network".to_owned())
            };
            match prepare_link.await {
                Ok(guard_id) => return Ok((guard_id, link)),
                Err(reason) => search.record_failure(address, reason),
            }
        }
        Err(search.describe_failure())
    }

    fn list_guards(&self, failed_guards: &[PeerId]) -> Vec<Candidate> {
        let network = self.get_network();
        let guard_ids = select_guards(network.directory(), &self.guard_key).into_iter();
        let mut guards: Vec<_> = guard_ids
            .filter_map(|guard_id| Some((guard_id, network.directory().get_peer(guard_id)?)))
            .collect();
        guards.sort_by_key(|&(guard_id, guard)| {
            let failure_index = failed_guards.iter().position(|&id| id == guard_id);
            (guard.status != PeerStatus::Active, failure_index)
        });
        guards.into_iter().map(|(_, guard)| (guard.address, Some(guard.identity_key))).collect()
    }
}
