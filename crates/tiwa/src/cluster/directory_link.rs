//! Reads a running cluster's directory, and submits its groups' decisions.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::seq::SliceRandom;
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, Envelope, GroupDecision, LinkRate, MAX_SYNC_RESPONSE_BYTES, Message,
        ParameterChange,
    },
    link::{DirectChannel, LinkPurpose},
    overlay::AccessMessage,
};
use tiwa_transport::{Connector, LinkOptions};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{ClusterPeer, LocalCluster, roster::RosterEntry};

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const OPERATOR_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_SYNC_RESPONSE_BYTES,
    max_queued_bytes: 64 << 10,
    silence_timeout: EXCHANGE_TIMEOUT,
    heartbeat_interval: None,
};

impl LocalCluster {
    /// Returns the cluster's current verified directory.
    pub async fn fetch_directory(&self) -> Result<Directory> {
        let genesis = self.genesis.verify()?;
        let fetch_with_retries = async {
            loop {
                if let Ok(directory) = self.sync_directory(&genesis, &self.list_peers()?).await {
                    return Ok(directory);
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(RETRY_TIMEOUT, fetch_with_retries)
            .await
            .with_context(|| format!("no peer supplied the directory within {RETRY_TIMEOUT:?}"))?
    }

    /// Updates `base` from one of the `peers` with the latest epoch, in one attempt.
    pub async fn sync_directory(
        &self,
        base: &Directory,
        peers: &[ClusterPeer],
    ) -> Result<Directory> {
        let mut epochs: Vec<_> = peers
            .iter()
            .filter_map(|peer| Some((peer.index, peer.status.as_ref()?.epoch)))
            .collect();
        epochs.shuffle(&mut rand::rng());
        let (index, _) =
            epochs.into_iter().max_by_key(|&(_, epoch)| epoch).context("every peer is down")?;
        let request = encode(&AccessMessage::Subscribe(base.create_sync_request()));
        let (connector, peer) =
            (Connector::for_client(base.network_id()), *self.roster.get_peer(index)?);
        let reply = exchange_message(connector, peer, LinkPurpose::Bootstrap, request).await?;
        let AccessMessage::DirectoryUpdate(response) = decode(&reply)? else {
            bail!("peer {index} sent no directory");
        };
        Ok(base.apply_sync_response(&decode(&response)?)?.unwrap_or_else(|| base.clone()))
    }

    /// Sets the link rate by a decision of all groups, and returns once the directory includes it.
    pub async fn set_link_rate(&self, link_rate: LinkRate) -> Result<()> {
        let mut directory = self.fetch_directory().await?;
        let network_id = directory.network_id();
        let mut decision = GroupDecision::new(&directory, ParameterChange::SetLinkRate(link_rate));
        for (group, group_key) in self.roster.iter_group_keys() {
            decision.add_signature(network_id, group, &group_key);
        }
        let entry = Entry::GroupDecision(decision);
        directory.validate_entry(&entry)?;
        // Authorities accept entries from any authenticated key.
        let link_key = SigningKey::from_secret(&Secret::generate(&mut rand::rng()));
        let connector =
            Connector::for_peer(network_id, &link_key, std::net::Ipv4Addr::UNSPECIFIED.into());
        let submit_until_included = async {
            while directory.validate_entry(&entry).is_ok() {
                let message = Message::Submit(vec![entry.clone()]);
                let bytes = Envelope { epoch: directory.epoch(), message }.to_bytes();
                let purpose = LinkPurpose::Direct(DirectChannel::Directory);
                let authorities = &directory.get_authorities().members;
                let _submissions: JoinSet<_> = (self.roster.iter_peers())
                    .filter(|(_, peer)| authorities.values().any(|key| *key == peer.identity_key))
                    .map(|(_, &peer)| {
                        exchange_message(connector.clone(), peer, purpose, bytes.clone())
                    })
                    .collect();
                sleep(RETRY_INTERVAL).await;
                directory = self.fetch_directory().await?;
            }
            Ok(())
        };
        timeout(RETRY_TIMEOUT, submit_until_included).await.with_context(|| {
            format!("the directory did not set {link_rate:?} within {RETRY_TIMEOUT:?}")
        })?
    }
}

/// Sends `message` to the listen address of `peer`, and returns the first message from it.
async fn exchange_message(
    connector: Connector,
    peer: RosterEntry,
    purpose: LinkPurpose,
    message: Vec<u8>,
) -> Result<Vec<u8>> {
    let connection = connector.connect(peer.address.listen, Some(peer.identity_key), purpose);
    let (mut link, sender, writer) =
        timeout(EXCHANGE_TIMEOUT, connection).await??.into_link(OPERATOR_LINK);
    sender.send_message(message);
    tokio::select! {
        error = writer.run() => Err(error.into()),
        reply = link.receive_message() => Ok(reply?),
    }
}
