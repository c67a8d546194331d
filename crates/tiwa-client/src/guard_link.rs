//! Finds a working guard, and brings the client's directory up to date on the way.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::IteratorRandom;
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::VerifyingKey,
};
use tiwa_protocol::{
    directory::{MAX_SYNC_RESPONSE_BYTES, PeerId, PeerStatus, Role},
    link::LinkPurpose,
    overlay::{AccessMessage, select_guards},
};
use tiwa_transport::{Connection, LinkOptions, LinkSender};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::{ClientError, NetworkView};

/// The next candidate is contacted when the one before it has not answered for this long.
const STANDBY_DELAY: Duration = Duration::from_secs(2);
/// Most bootstrap addresses, and most other guards, that one attempt to connect asks.
const MAX_BOOTSTRAP_CANDIDATES: usize = 16;
/// Covers the whole first update, because heartbeats or single bytes reset the silence timeout.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_QUEUED_MESSAGES: usize = 64;
/// An idle connection closes before the guard's own timeout closes it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(840);
/// The silence timeout applies until the first directory update has arrived.
const GUARD_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_SYNC_RESPONSE_BYTES,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(5),
    heartbeat_interval: None,
};

/// A subscribed connection. Dropping it closes the connection.
pub struct GuardLink {
    pub sender: LinkSender,
    pub messages: mpsc::Receiver<Vec<u8>>,
    _task: JoinSet<()>,
}

/// A peer to contact, with its key if the directory lists it.
type Candidate = (SocketAddr, Option<VerifyingKey>);

/// The client's directory, and its means of updating it.
pub struct GuardFinder {
    pub network: watch::Sender<Arc<NetworkView>>,
    /// Selects the guards.
    pub seed: Secret,
}

impl GuardLink {
    fn start(connection: Connection) -> Self {
        let (mut link, sender, writer) = connection.into_link(GUARD_LINK);
        let (message_sender, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let forward_messages = async move {
            while let Ok(message) = link.receive_message().await
                && message_sender.send(message).await.is_ok()
            {
                link.set_silence_timeout(IDLE_TIMEOUT);
            }
        };
        let mut task = JoinSet::new();
        task.spawn(async move {
            tokio::select! {
                _ = writer.run() => {}
                () = forward_messages => {}
            }
        });
        Self { sender, messages, _task: task }
    }

    /// Asks for the changes after the epoch of `network`.
    pub fn request_update(&self, network: &NetworkView) {
        self.sender.send_message(encode(&AccessMessage::Subscribe(
            network.directory().create_sync_request(),
        )));
    }
}

impl GuardFinder {
    pub fn get_network(&self) -> Arc<NetworkView> {
        self.network.borrow().clone()
    }

    /// Verifies and publishes an encoded sync response.
    fn apply_update(&self, response: &[u8]) -> Result<(), String> {
        if let Some(network) = self.get_network().apply_update(response)? {
            self.network.send_replace(Arc::new(network));
        }
        Ok(())
    }

    /// Connects to the first working one of the user's guards, with `failed_guard` last. If none
    /// works, they may have left the network, so other peers are asked for the current directory.
    pub async fn connect_to_guard(
        &self,
        failed_guard: Option<PeerId>,
    ) -> Result<(PeerId, GuardLink), ClientError> {
        let guards = self.list_guards(failed_guard);
        let mut result = self.subscribe_to_first(guards.clone(), LinkPurpose::Client).await;
        if result.is_err()
            && self
                .subscribe_to_first(self.list_bootstrap_peers(&guards), LinkPurpose::Bootstrap)
                .await
                .is_ok()
            && self.list_guards(failed_guard) != guards
        {
            result =
                self.subscribe_to_first(self.list_guards(failed_guard), LinkPurpose::Client).await;
        }
        let ((_, identity_key), link) = result.map_err(ClientError::GuardUnreachable)?;
        let network = self.get_network();
        let guard = identity_key.and_then(|key| network.directory().find_peer(&key));
        let (guard_id, _) = guard.ok_or_else(|| {
            ClientError::GuardUnreachable("the guard has left the network".to_owned())
        })?;
        Ok((guard_id, link))
    }

    fn list_guards(&self, failed_guard: Option<PeerId>) -> Vec<Candidate> {
        let network = self.get_network();
        let guard_ids = select_guards(network.directory(), &self.seed).into_iter();
        let mut guards: Vec<_> = guard_ids
            .filter_map(|guard_id| Some((guard_id, network.directory().get_peer(guard_id)?)))
            .collect();
        guards.sort_by_key(|&(guard_id, guard)| {
            (guard.status != PeerStatus::Active, Some(guard_id) == failed_guard)
        });
        guards.into_iter().map(|(_, guard)| (guard.address, Some(guard.identity_key))).collect()
    }

    /// A bootstrap address may have a new operator, so its key is not checked. Storage peers are
    /// not asked, because they must not see clients.
    fn list_bootstrap_peers(&self, own_guards: &[Candidate]) -> Vec<Candidate> {
        let (network, mut rng) = (self.get_network(), rand::rng());
        let addresses = network.bootstrap_addresses.iter().map(|&address| (address, None));
        let guards = network
            .directory()
            .iter_peers_with_role(Role::Guard)
            .map(|(_, guard)| (guard.address, Some(guard.identity_key)));
        let other_guards = guards.filter(|guard| !own_guards.contains(guard));
        [
            addresses.sample(&mut rng, MAX_BOOTSTRAP_CANDIDATES),
            other_guards.sample(&mut rng, MAX_BOOTSTRAP_CANDIDATES),
        ]
        .concat()
    }

    /// Returns the first of `candidates` that supplies a valid directory, or why each did not.
    async fn subscribe_to_first(
        &self,
        candidates: Vec<Candidate>,
        purpose: LinkPurpose,
    ) -> Result<(Candidate, GuardLink), String> {
        let connector = &self.get_network().create_connector();
        let mut candidates = candidates.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut reasons = Vec::new();
        loop {
            attempts.extend(candidates.next().map(
                |candidate @ (address, identity_key)| async move {
                    (candidate, connector.connect(address, identity_key, purpose).await)
                },
            ));
            let Ok(attempt) = tokio::time::timeout(STANDBY_DELAY, attempts.next()).await else {
                continue;
            };
            let (candidate, connection) = attempt.ok_or_else(|| reasons.join("; "))?;
            let link = match connection {
                Ok(connection) => self.subscribe(connection).await,
                Err(error) => Err(error.to_string()),
            };
            match link {
                Ok(link) => return Ok((candidate, link)),
                Err(reason) => reasons.push(format!("{}: {reason}", candidate.0)),
            }
        }
    }

    async fn subscribe(&self, connection: Connection) -> Result<GuardLink, String> {
        let mut link = GuardLink::start(connection);
        link.request_update(&self.get_network());
        let message = tokio::time::timeout(SUBSCRIPTION_TIMEOUT, link.messages.recv()).await;
        match message.ok().flatten().as_deref().map(decode) {
            Some(Ok(AccessMessage::DirectoryUpdate(response))) => {
                self.apply_update(&response).map(|()| link)
            }
            _ => Err("it sent no directory".to_owned()),
        }
    }
}
