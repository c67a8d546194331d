//! Reads a network's directory and submits entries, over direct connections.
//!
//! The peers that are asked see the caller's address, so this is for operators, not for owners.

use std::{
    collections::BTreeMap,
    future::ready,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, Envelope, MAX_MESSAGE_BYTES, MAX_SYNC_RESPONSE_BYTES, Message, PeerId,
        Scope, SignedGenesis, SyncResponse,
    },
    link::{DirectChannel, LinkPurpose},
    overlay::{AccessMessage, PeerHealth},
};
use tiwa_transport::{Connector, Dialer, LinkOptions};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PARALLEL_DOWNLOADS: usize = 4;
const MAX_PARALLEL_QUERIES: usize = 256;

/// The network did not answer or did not finish in time. Retrying is safe.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NetworkUnavailable(pub String);

/// How to reach a network's peers.
#[derive(Clone, Debug)]
pub struct DirectoryClient {
    /// Time allowed for connecting, and for each silence of a peer.
    pub exchange_timeout: Duration,
    /// Replaces the addresses that the directory lists, by identity key.
    pub address_overrides: BTreeMap<VerifyingKey, SocketAddr>,
    /// Replaces TCP connections.
    pub dialer: Option<Arc<dyn Dialer>>,
}

impl Default for DirectoryClient {
    fn default() -> Self {
        Self {
            exchange_timeout: Duration::from_secs(4),
            address_overrides: BTreeMap::new(),
            dialer: None,
        }
    }
}

impl DirectoryClient {
    /// Downloads the directory from a peer that `network` lists, and updates it from the authorities.
    pub async fn fetch_directory(&self, network: &SignedGenesis) -> Result<Directory> {
        let genesis = network.verify()?;
        let mut addresses: Vec<_> =
            network.bootstrap_peers.iter().map(|peer| peer.address).collect();
        addresses.shuffle(&mut rand::rng());
        let mut addresses =
            addresses.into_iter().chain(genesis.iter_peers().map(|(_, peer)| peer.address));
        let (mut downloads, mut last_error) = (JoinSet::new(), anyhow!("it lists no address"));
        loop {
            for address in addresses.by_ref().take(MAX_PARALLEL_DOWNLOADS - downloads.len()) {
                downloads.spawn(self.sync_directory(&genesis, address, None));
            }
            match downloads.join_next().await.transpose()? {
                Some(Ok(directory)) => {
                    downloads.abort_all();
                    return Ok(self.poll_branches(&directory, Some(&genesis)).await);
                }
                Some(Err(error)) => last_error = error,
                None => bail!(NetworkUnavailable(format!(
                    "no peer in the network file supplied the directory (last error: {last_error})"
                ))),
            }
        }
    }

    /// Downloads the `network.toml` of `network_id` from one of `addresses`, with the directory.
    pub async fn fetch_network(
        &self,
        network_id: Digest,
        addresses: &[SocketAddr],
    ) -> Result<(SignedGenesis, Directory)> {
        let download = |address| async move {
            let (connector, request) =
                (Connector::for_client(network_id), Some(encode(&AccessMessage::FetchGenesis)));
            let reply =
                self.exchange_message(connector, address, None, LinkPurpose::Bootstrap, request);
            let AccessMessage::Genesis(text) = decode(&reply.await?)? else {
                bail!("the peer at {address} sent no genesis");
            };
            let network = SignedGenesis::from_toml(&text)?;
            let genesis = network.verify()?;
            ensure!(genesis.network_id() == network_id, "{address} sent another network's genesis");
            Ok((network, self.sync_directory(&genesis, address, None).await?, genesis))
        };
        let mut addresses = addresses.to_vec();
        addresses.shuffle(&mut rand::rng());
        let mut downloads =
            stream::iter(addresses).map(download).buffer_unordered(MAX_PARALLEL_DOWNLOADS);
        let mut last_error = anyhow!("it lists no address");
        while let Some(result) = downloads.next().await {
            match result {
                Ok((network, directory, genesis)) => {
                    drop(downloads);
                    return Ok((network, self.poll_branches(&directory, Some(&genesis)).await));
                }
                Err(error) => last_error = error,
            }
        }
        bail!(NetworkUnavailable(format!(
            "no peer that the join code names has answered (last error: {last_error}); check the \
             connection, or ask the group for a newer code"
        )))
    }

    /// Updates `base` from the peer at `address`, in one attempt.
    pub fn sync_directory(
        &self,
        base: &Directory,
        address: SocketAddr,
        identity_key: Option<VerifyingKey>,
    ) -> impl Future<Output = Result<Directory>> + use<> {
        self.sync_tables(base, None, address, identity_key, Scope::Client)
    }

    /// With `genesis`, the result may be on a branch that has lost `base`.
    fn sync_tables(
        &self,
        base: &Directory,
        genesis: Option<Directory>,
        address: SocketAddr,
        identity_key: Option<VerifyingKey>,
        scope: Scope,
    ) -> impl Future<Output = Result<Directory>> + use<> {
        let request = match scope {
            Scope::Client => AccessMessage::FetchPublicTables(base.create_sync_request()),
            Scope::Peer => AccessMessage::FetchPeerTables(base.create_sync_request()),
        };
        let (reply, base) = (self.query_peer(base, address, identity_key, &request), base.clone());
        async move {
            let AccessMessage::DirectoryUpdate(response) = reply.await? else {
                bail!("the peer at {address} sent no directory");
            };
            let response: SyncResponse = decode(&response)?;
            let result = base.apply_tables(&response, scope);
            if !matches!(result, Ok(Some(_)))
                && let Some(genesis) = genesis.filter(|_| response.starts_at_genesis())
                && let Some(branch) = base.switch_branch(&genesis, &response)
            {
                return Ok(branch);
            }
            Ok(result?.unwrap_or(base))
        }
    }

    /// Like [`Self::fetch_directory`], with the former peers, which can return.
    pub async fn fetch_peer_directory(&self, network: &SignedGenesis) -> Result<Directory> {
        self.fetch_peer_tables(&network.verify()?, &self.fetch_directory(network).await?).await
    }

    /// Downloads a peer's tables of the epoch of `latest`, or of a later one, from an authority.
    pub async fn fetch_peer_tables(
        &self,
        genesis: &Directory,
        latest: &Directory,
    ) -> Result<Directory> {
        let mut downloads: JoinSet<_> = (self.iter_authorities(latest))
            .map(|(_, address, key)| {
                self.sync_tables(genesis, None, address, Some(key), Scope::Peer)
            })
            .collect();
        while let Some(result) = downloads.join_next().await {
            if let Some(directory) = result?.ok().filter(|it| !latest.is_later_than(it)) {
                return Ok(directory);
            }
        }
        bail!(NetworkUnavailable(format!("no authority supplied epoch {}", latest.epoch())))
    }

    /// Returns the statement of each of `peer_ids` that answers.
    pub async fn poll_health(
        &self,
        directory: &Directory,
        peer_ids: impl Iterator<Item = PeerId>,
    ) -> BTreeMap<PeerId, PeerHealth> {
        let requests = self.iter_addresses(directory, peer_ids).map(|(peer_id, address, key)| {
            let reply = self.query_peer(directory, address, Some(key), &AccessMessage::GetHealth);
            async move {
                let AccessMessage::Health(health) = reply.await.ok()? else { return None };
                Some((peer_id, health))
            }
        });
        stream::iter(requests)
            .buffer_unordered(MAX_PARALLEL_QUERIES)
            .filter_map(ready)
            .collect()
            .await
    }

    fn query_peer(
        &self,
        directory: &Directory,
        address: SocketAddr,
        identity_key: Option<VerifyingKey>,
        request: &AccessMessage,
    ) -> impl Future<Output = Result<AccessMessage>> + use<> {
        let connector = Connector::for_client(directory.network_id());
        let (purpose, request) = (LinkPurpose::Bootstrap, Some(encode(request)));
        let reply = self.exchange_message(connector, address, identity_key, purpose, request);
        async move { Ok(decode(&reply.await?)?) }
    }

    /// Asks every authority of `base`, and returns the latest epoch of its branch.
    pub async fn poll_authorities(&self, base: &Directory) -> Directory {
        self.poll_branches(base, None).await
    }

    /// Like [`Self::poll_authorities`]. With `genesis`, it also follows a branch that has lost `base`.
    pub async fn poll_branches(&self, base: &Directory, genesis: Option<&Directory>) -> Directory {
        let requests: JoinSet<_> = (self.iter_authorities(base))
            .map(|(_, address, key)| {
                self.sync_tables(base, genesis.cloned(), address, Some(key), Scope::Client)
            })
            .collect();
        let answers = requests.join_all().await.into_iter().flatten();
        answers.fold(base.clone(), |latest, it| if it.is_later_than(&latest) { it } else { latest })
    }

    /// Submits `entry` until it is no longer valid, and returns that epoch. The caller checks the
    /// effect, because a competing entry may have been included instead.
    pub async fn submit_entry(&self, directory: Directory, entry: &Entry) -> Result<Directory> {
        directory.validate_entry(entry)?;
        let message = Message::Submit(vec![entry.clone()]);
        let is_done = |directory: &Directory| directory.validate_entry(entry).is_err();
        self.repeat_message(directory, &message, is_done, "include the entry").await
    }

    /// Sends the certified recovery epoch `recovered`, which applies from `anchor_epoch`, to its
    /// authorities. Returns once they have certified a later epoch during this call.
    pub async fn submit_recovery(
        &self,
        recovered: Directory,
        anchor_epoch: u64,
    ) -> Result<Directory> {
        let message = (recovered.create_update_message(anchor_epoch))
            .context("the recovery epoch does not fit in one message")?;
        let latest = self.poll_authorities(&recovered).await;
        let known_epoch = latest.epoch();
        let is_done = |directory: &Directory| directory.epoch() > known_epoch;
        let result = self.repeat_message(latest, &message, is_done, "make a new epoch").await;
        if known_epoch == recovered.epoch() {
            return result;
        }
        result.context(
            "this recovery ended an earlier stall; start a new one with `tiwa peer stop-voting`",
        )
    }

    /// Sends `message` to the authorities until their latest epoch `is_done`.
    async fn repeat_message(
        &self,
        mut directory: Directory,
        message: &Message,
        is_done: impl Fn(&Directory) -> bool,
        expected_action: &str,
    ) -> Result<Directory> {
        // Authorities accept messages from any authenticated key.
        let link_key = SigningKey::from_secret(&Secret::generate(&mut rand::rng()));
        let connector =
            Connector::for_peer(directory.network_id(), &link_key, Ipv4Addr::UNSPECIFIED.into());
        let repeat_until_done = async {
            while !is_done(&directory) {
                let bytes = Envelope::new(&directory, message.clone()).to_bytes();
                let purpose = LinkPurpose::Direct(DirectChannel::Directory);
                let _submissions: JoinSet<_> = (self.iter_authorities(&directory))
                    .map(|(_, address, key)| {
                        let (connector, message) = (connector.clone(), Some(bytes.clone()));
                        self.exchange_message(connector, address, Some(key), purpose, message)
                    })
                    .collect();
                sleep(RETRY_INTERVAL).await;
                directory = self.poll_authorities(&directory).await;
            }
            directory
        };
        timeout(SUBMISSION_TIMEOUT, repeat_until_done).await.map_err(|_| {
            anyhow!(NetworkUnavailable(format!(
                "the authorities did not {expected_action} within {SUBMISSION_TIMEOUT:?}"
            )))
        })
    }

    /// Connects to `address`, sends `message` if there is one, and returns the first reply.
    pub(crate) fn exchange_message(
        &self,
        connector: Connector,
        address: SocketAddr,
        identity_key: Option<VerifyingKey>,
        purpose: LinkPurpose,
        message: Option<Vec<u8>>,
    ) -> impl Future<Output = Result<Vec<u8>>> + use<> {
        let options = LinkOptions {
            max_message_bytes: MAX_SYNC_RESPONSE_BYTES,
            max_queued_bytes: MAX_MESSAGE_BYTES,
            silence_timeout: self.exchange_timeout,
            heartbeat_interval: None,
        };
        let connector = connector.with_dialer(self.dialer.clone());
        async move {
            let connection = connector.connect(address, identity_key, purpose);
            let (mut link, sender, writer) =
                timeout(options.silence_timeout, connection).await??.into_link(options);
            if let Some(message) = message {
                sender.send_message(message);
            }
            tokio::select! {
                error = writer.run() => Err(error.into()),
                reply = link.receive_message() => Ok(reply?),
            }
        }
    }

    fn iter_authorities(
        &self,
        directory: &Directory,
    ) -> impl Iterator<Item = (PeerId, SocketAddr, VerifyingKey)> {
        self.iter_addresses(directory, directory.get_authorities().members.keys().copied())
    }

    fn iter_addresses(
        &self,
        directory: &Directory,
        peer_ids: impl Iterator<Item = PeerId>,
    ) -> impl Iterator<Item = (PeerId, SocketAddr, VerifyingKey)> {
        peer_ids.filter_map(|peer_id| {
            let peer = directory.get_peer(peer_id)?;
            let (key, listed_address) = (peer.identity_key, &peer.address);
            Some((peer_id, *self.address_overrides.get(&key).unwrap_or(listed_address), key))
        })
    }
}
