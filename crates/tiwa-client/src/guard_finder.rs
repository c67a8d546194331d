//! Finds a working guard, and brings the client's directory up to date on the way.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tiwa_crypto::{encoding::encode, secret::Secret};
use tiwa_protocol::{
    directory::{PeerId, PeerStatus, SyncRequest},
    link::LinkPurpose,
    overlay::{AccessMessage, select_guards},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, ClientError, NetworkView,
    guard_link::GuardLink,
    peer_search::{Candidate, PeerSearch},
};

/// Covers the whole first update, because heartbeats or single bytes reset the silence timeout.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(120);
const ROLLBACK_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ROLLBACK_POLL_COUNT: usize = 40;
/// After this long without a guard, a write assumes that its guards have left the network.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(300);
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The client's directory, and its means of updating it.
pub struct GuardFinder {
    pub network: watch::Sender<Arc<NetworkView>>,
    /// Selects the guards.
    pub seed: Secret,
    /// The client's epoch may be on a lost branch, so the next request starts at genesis.
    pub has_rejected_update: AtomicBool,
}

impl GuardFinder {
    pub fn get_network(&self) -> Arc<NetworkView> {
        self.network.borrow().clone()
    }

    /// Connects to the first working one of the user's guards, with `failed_guards` last and in
    /// their order. If none works, they may have left the network, so other peers are asked for the
    /// current directory.
    pub async fn connect_to_guard(
        &self,
        failed_guards: &[PeerId],
    ) -> Result<(PeerId, GuardLink), ClientError> {
        let mut search = self.create_guard_search(failed_guards);
        let mut result = self.try_guards(&mut search).await;
        if result.is_err() {
            let discovery = self.discover_directory(&search.silent_addresses).await;
            if discovery.may_reach_guard {
                result = self.try_guards(&mut self.create_guard_search(failed_guards)).await;
            }
            let guard_id = result.as_ref().ok().map(|&(guard_id, _)| guard_id);
            self.finish_discovery(discovery, &search.unaccepted_addresses, guard_id);
        }
        result.map_err(ClientError::GuardUnreachable)
    }

    fn create_guard_search(&self, failed_guards: &[PeerId]) -> PeerSearch {
        PeerSearch::new(&self.get_network(), self.list_guards(failed_guards), LinkPurpose::Client)
    }

    async fn try_guards(&self, search: &mut PeerSearch) -> Result<(PeerId, GuardLink), String> {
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
                Err(reason) => search.reasons.push(format!("{address}: {reason}")),
            }
        }
        let is_unlisted = search.reasons.is_empty();
        Err(if is_unlisted {
            "the directory lists none".to_owned()
        } else {
            search.reasons.join("; ")
        })
    }

    fn list_guards(&self, failed_guards: &[PeerId]) -> Vec<Candidate> {
        let network = self.get_network();
        let guard_ids = select_guards(network.directory(), &self.seed).into_iter();
        let mut guards: Vec<_> = guard_ids
            .filter_map(|guard_id| Some((guard_id, network.directory().get_peer(guard_id)?)))
            .collect();
        guards.sort_by_key(|&(guard_id, guard)| {
            let failure_index = failed_guards.iter().position(|&id| id == guard_id);
            (guard.status != PeerStatus::Active, failure_index)
        });
        guards.into_iter().map(|(_, guard)| (guard.address, Some(guard.identity_key))).collect()
    }

    /// Fetches, verifies and publishes the first update of `link`.
    pub async fn sync_directory(&self, link: &mut GuardLink) -> Result<(), String> {
        if self.has_rejected_update.load(Ordering::Relaxed) {
            link.sender.send_message(encode(&AccessMessage::Subscribe(SyncRequest::default())));
        } else {
            link.request_update(&self.get_network());
        }
        let response = timeout(SUBSCRIPTION_TIMEOUT, link.receive_update()).await;
        let result = self.apply_update(&response.ok().flatten().ok_or("it sent no directory")?);
        self.has_rejected_update.store(result.is_err(), Ordering::Relaxed);
        result
    }

    /// No operation starts before the log has recorded a rollback that this client can prove, since
    /// members would confirm old versions until then.
    async fn report_rollback(&self, link: &mut GuardLink) -> Result<(), String> {
        let Some(proof) = self.get_network().rollback_proof.clone() else { return Ok(()) };
        link.sender.send_message(encode(&AccessMessage::Rollback(proof)));
        for _ in 0..MAX_ROLLBACK_POLL_COUNT {
            link.request_update(&self.get_network());
            if let Ok(response) = timeout(ROLLBACK_POLL_INTERVAL, link.receive_update()).await {
                self.apply_update(&response.ok_or("it closed the connection")?)?;
            }
            if self.get_network().rollback_proof.is_none() {
                return Ok(());
            }
        }
        Err("the network was rolled back to an earlier state, and has not yet recorded that".into())
    }

    fn apply_update(&self, response: &[u8]) -> Result<(), String> {
        if let Some(network) = self.get_network().apply_update(response)? {
            self.network.send_replace(Arc::new(network));
        }
        Ok(())
    }
}

impl Client {
    /// Waits until one of the user's guards accepts a connection, and contacts no other peer. During
    /// a further outage of the link, a search would start the next avoidance, and so delay a write again.
    pub(crate) async fn wait_for_known_guard(&self) {
        let (network, started_at) = (self.network(), Instant::now());
        let finder = GuardFinder {
            network: watch::Sender::new(network.clone()),
            seed: self.seed.clone(),
            has_rejected_update: false.into(),
        };
        let probe_guards = async {
            let mut probed_at = network.avoidance.probed_at.lock().await;
            while *probed_at < Some(started_at) {
                match finder.create_guard_search(&[]).connect_to_next().await {
                    Some(_) => *probed_at = Some(Instant::now()),
                    None => sleep(PROBE_RETRY_DELAY).await,
                }
            }
        };
        let _ = timeout(MAX_PROBE_DURATION, probe_guards).await;
    }
}
