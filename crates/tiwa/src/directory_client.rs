//! Reads a network's directory and submits entries, over direct connections.
//!
//! The peers that are asked see the caller's address, so this is for operators, not for owners.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use rand::seq::SliceRandom;
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, Envelope, MAX_SYNC_RESPONSE_BYTES, Message, PeerId, SignedGenesis,
    },
    link::{DirectChannel, LinkPurpose},
    overlay::AccessMessage,
};
use tiwa_transport::{Connector, LinkOptions};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PARALLEL_DOWNLOADS: usize = 4;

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
}

impl Default for DirectoryClient {
    fn default() -> Self {
        Self { exchange_timeout: Duration::from_secs(4), address_overrides: BTreeMap::new() }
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
                    return Ok(self.poll_authorities(&directory).await.0);
                }
                Some(Err(error)) => last_error = error,
                None => bail!(NetworkUnavailable(format!(
                    "no peer in the network file supplied the directory (last error: {last_error})"
                ))),
            }
        }
    }

    /// Updates `base` from the peer at `address`, in one attempt.
    pub fn sync_directory(
        &self,
        base: &Directory,
        address: SocketAddr,
        identity_key: Option<VerifyingKey>,
    ) -> impl Future<Output = Result<Directory>> + use<> {
        let request = encode(&AccessMessage::Subscribe(base.create_sync_request()));
        let (connector, base) = (Connector::for_client(base.network_id()), base.clone());
        let purpose = LinkPurpose::Bootstrap;
        let reply = self.exchange_message(connector, address, identity_key, purpose, Some(request));
        async move {
            let AccessMessage::DirectoryUpdate(response) = decode(&reply.await?)? else {
                bail!("the peer at {address} sent no directory");
            };
            Ok(base.apply_sync_response(&decode(&response)?)?.unwrap_or(base))
        }
    }

    /// Asks every authority of `base`. Returns the latest epoch, and the authorities that answered.
    pub async fn poll_authorities(&self, base: &Directory) -> (Directory, BTreeSet<PeerId>) {
        let mut requests = JoinSet::new();
        for (peer_id, address, identity_key) in self.iter_authorities(base) {
            let request = self.sync_directory(base, address, Some(identity_key));
            requests.spawn(async move { Some((peer_id, request.await.ok()?)) });
        }
        let answers: BTreeMap<_, _> = requests.join_all().await.into_iter().flatten().collect();
        let latest = answers.values().max_by_key(|directory| directory.epoch()).unwrap_or(base);
        (latest.clone(), answers.into_keys().collect())
    }

    /// Submits `entry` until it is no longer valid, and returns that epoch. The caller checks the
    /// effect, because a competing entry may have been included instead.
    pub async fn submit_entry(&self, mut directory: Directory, entry: &Entry) -> Result<Directory> {
        directory.validate_entry(entry)?;
        // Authorities accept entries from any authenticated key.
        let link_key = SigningKey::from_secret(&Secret::generate(&mut rand::rng()));
        let connector =
            Connector::for_peer(directory.network_id(), &link_key, Ipv4Addr::UNSPECIFIED.into());
        let submit_until_included = async {
            while directory.validate_entry(entry).is_ok() {
                let message = Message::Submit(vec![entry.clone()]);
                let bytes = Envelope { epoch: directory.epoch(), message }.to_bytes();
                let purpose = LinkPurpose::Direct(DirectChannel::Directory);
                let _submissions: JoinSet<_> = (self.iter_authorities(&directory))
                    .map(|(_, address, key)| {
                        let (connector, message) = (connector.clone(), Some(bytes.clone()));
                        self.exchange_message(connector, address, Some(key), purpose, message)
                    })
                    .collect();
                sleep(RETRY_INTERVAL).await;
                (directory, _) = self.poll_authorities(&directory).await;
            }
            directory
        };
        timeout(SUBMISSION_TIMEOUT, submit_until_included).await.map_err(|_| {
            anyhow!(NetworkUnavailable(format!(
                "the authorities did not include the entry within {SUBMISSION_TIMEOUT:?}"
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
            max_queued_bytes: 64 << 10,
            silence_timeout: self.exchange_timeout,
            heartbeat_interval: None,
        };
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
        directory.get_authorities().members.iter().filter_map(|(&peer_id, &key)| {
            let listed_address = &directory.get_peer(peer_id)?.address;
            Some((peer_id, *self.address_overrides.get(&key).unwrap_or(listed_address), key))
        })
    }
}
