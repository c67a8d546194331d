//! Reads a running cluster's directory, and submits its groups' decisions.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::{Directory, Entry, GroupDecision, LinkRate, ParameterChange},
    token::Invitation,
};
use tokio::time::{sleep, timeout};

use super::{ClusterPeer, LocalCluster};
use crate::directory_client::DirectoryClient;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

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
        let (client, peer) = (self.create_directory_client(), self.roster.get_peer(index)?);
        client.sync_directory(base, peer.address.listen, Some(peer.identity_key)).await
    }

    /// Sets the link rate by a decision of all groups, and returns once the directory includes it.
    pub async fn set_link_rate(&self, link_rate: LinkRate) -> Result<()> {
        self.decide_change(ParameterChange::SetLinkRate(link_rate)).await
    }

    /// Makes the cluster require storage tokens, from the peers at `indexes` in order of priority.
    pub async fn set_issuers(&self, indexes: &[usize]) -> Result<()> {
        let export_issuer =
            |&index| PeerConfig::load(&self.get_config_path(index))?.export_issuer();
        let issuers = indexes.iter().map(export_issuer).collect::<Result<_, _>>()?;
        self.decide_change(ParameterChange::SetIssuers(issuers)).await
    }

    /// Signs an invitation for `quota` new records, as the first group.
    pub fn create_invitation(&self, quota: u32) -> Invitation {
        let (group, group_key) = self.roster.iter_group_keys().next().expect("it has 8 groups");
        let network_id = self.genesis.genesis.compute_network_id();
        Invitation::sign(network_id, group, quota, rand::random(), &group_key)
    }

    /// Makes `change` by a decision of all groups, and returns once the directory includes it.
    pub async fn decide_change(&self, change: ParameterChange) -> Result<()> {
        let directory = self.fetch_directory().await?;
        let mut decision = GroupDecision::new(&directory, change);
        for (group, group_key) in self.roster.iter_group_keys() {
            decision.add_signature(directory.network_id(), group, &group_key);
        }
        let entry = Entry::GroupDecision(decision);
        self.create_directory_client().submit_entry(directory, &entry).await.map(drop)
    }

    /// The client uses the listen addresses, so it bypasses a network emulator.
    fn create_directory_client(&self) -> DirectoryClient {
        let addresses =
            self.roster.iter_peers().map(|(_, peer)| (peer.identity_key, peer.address.listen));
        DirectoryClient {
            exchange_timeout: EXCHANGE_TIMEOUT,
            address_overrides: addresses.collect(),
            dialer: None,
        }
    }
}
