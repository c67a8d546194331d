//! Adds and removes peers, and keeps the bootstrap list in `network.toml` current.

use std::{
    fs::{self, DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use anyhow::{Context, Result};
use tiwa_crypto::secret::Secret;
use tiwa_peer::{PeerConfig, write_network_file};
use tiwa_protocol::directory::{Credential, GroupId, PeerKeys, Role};

use super::{
    DATA_DIRECTORY_NAME, LocalCluster, NETWORK_FILE_NAME, PeerAddress,
    addresses::iter_free_addresses,
    roster::{Roster, RosterEntry},
};

impl LocalCluster {
    /// Returns an address for a new peer, and the smallest group. It prefers the address of a
    /// removed peer, which old copies of `network.toml` may list.
    pub fn find_vacancy(&self) -> Result<(PeerAddress, GroupId)> {
        let iter_peers = || self.roster.iter_peers().map(|(_, peer)| peer);
        let address = (self.roster.peers.iter().map(|peer| peer.address))
            .chain(iter_free_addresses())
            .find(|&address| iter_peers().all(|peer| peer.address != address));
        let group = (self.roster.iter_group_keys().map(|(group, _)| group))
            .min_by_key(|&group| iter_peers().filter(|peer| peer.group == group).count());
        address.zip(group).context("no loopback port is free")
    }

    /// Starts a new designated peer of `group`, and returns its index without waiting.
    pub fn add_peer(&mut self, address: PeerAddress, group: GroupId) -> Result<usize> {
        self.add_machine(address, group, true)
    }

    /// Like [`Self::add_peer`], but the peer is a volunteer unless `is_designated`.
    pub fn add_machine(
        &mut self,
        address: PeerAddress,
        group: GroupId,
        is_designated: bool,
    ) -> Result<usize> {
        let seed = Secret::generate(&mut rand::rng());
        let identity_key = PeerKeys::from_seed(&seed).identity_key.verifying_key();
        let (_, group_key) = (self.roster.iter_group_keys().nth(group.0.into()))
            .with_context(|| format!("the cluster has no group {}", group.0))?;
        let network_id = self.genesis.genesis.compute_network_id();
        let sign = if is_designated { Credential::sign_designated } else { Credential::sign };
        let credential = sign(network_id, group, &identity_key, &group_key);
        let index = self.update_roster(|cluster| {
            let index = cluster.roster.peers.len();
            // An interrupted call may have left files, of a peer that never ran.
            cluster.delete_peer_files(index)?;
            cluster.create_peer_files(index, address, &seed, Some(credential))?;
            let (role, is_removed) = (Role::Storage, false);
            let entry = RosterEntry { identity_key, group, address, role, is_removed };
            cluster.roster.peers.push(entry);
            Ok(index)
        })?;
        self.start_peer(index)?;
        Ok(index)
    }

    /// Kills peer `index` and deletes its files. It is never started again.
    pub fn remove_peer(&mut self, index: usize) -> Result<()> {
        self.update_roster(|cluster| {
            cluster.kill_peer(index)?;
            cluster.roster.peers[index].is_removed = true;
            Ok(())
        })?;
        self.delete_peer_files(index)
    }

    /// Records the roles of the running peers, and lists the guards in `network.toml`.
    pub fn refresh_bootstrap_peers(&mut self) -> Result<()> {
        self.update_roster(|_| Ok(()))
    }

    /// Applies `update` to the latest roster, under a lock that excludes other processes.
    fn update_roster<T>(&mut self, update: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let _lock = File::open(&self.directory)
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {:?}", self.directory))?;
        self.roster = Roster::load(&self.directory)?;
        for peer in self.list_peers()? {
            self.roster.peers[peer.index].role = peer.role;
        }
        let output = update(self)?;
        self.save_files()?;
        Ok(output)
    }

    pub(super) fn save_files(&mut self) -> Result<()> {
        self.roster.save(&self.directory)?;
        self.genesis.bootstrap_peers = self.roster.list_guards();
        Ok(write_network_file(&self.network_path(), &self.genesis)?)
    }

    pub(super) fn create_peer_files(
        &self,
        index: usize,
        address: PeerAddress,
        seed: &Secret,
        credential: Option<Credential>,
    ) -> Result<()> {
        let peer_directory = self.get_peer_directory(index);
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(peer_directory.join(DATA_DIRECTORY_NAME))
            .with_context(|| format!("cannot create {peer_directory:?}"))?;
        let config = PeerConfig {
            network_file: Path::new("..").join(NETWORK_FILE_NAME),
            data_dir: DATA_DIRECTORY_NAME.into(),
            advertised_address: Some(address.advertised.into()),
            credential,
            ..PeerConfig::new(address.listen)
        };
        Ok(config.create(&self.get_config_path(index), seed)?)
    }

    fn delete_peer_files(&self, index: usize) -> Result<()> {
        let path = self.get_peer_directory(index);
        if path.exists() {
            fs::remove_dir_all(&path).with_context(|| format!("cannot delete {path:?}"))?;
        }
        Ok(())
    }
}
