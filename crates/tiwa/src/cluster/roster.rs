//! The private file that holds a cluster's group seeds and lists its peers.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tiwa_client::vault::write_private_file;
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::directory::{BootstrapPeer, GroupId, Role};
use zeroize::Zeroizing;

use super::PeerAddress;

const ROSTER_FILE_NAME: &str = "roster";

#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// Indexed by group ID.
    pub group_seeds: Vec<Secret>,
    /// Every peer that the cluster has ever had, by peer index.
    pub peers: Vec<RosterEntry>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RosterEntry {
    pub identity_key: VerifyingKey,
    pub group: GroupId,
    pub address: PeerAddress,
    /// The last role that the peer was seen to report.
    pub role: Role,
    pub is_removed: bool,
}

#[derive(Serialize, Deserialize)]
enum EncodedRoster {
    V1(Roster),
}

impl Roster {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(ROSTER_FILE_NAME);
        let describe_error = || format!("cannot read {path:?}");
        let bytes = Zeroizing::new(fs::read(&path).with_context(describe_error)?);
        let EncodedRoster::V1(roster) = decode(&bytes).with_context(describe_error)?;
        Ok(roster)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        let path = directory.join(ROSTER_FILE_NAME);
        write_private_file(&path, &Zeroizing::new(encode(&EncodedRoster::V1(self.clone()))))
            .with_context(|| format!("cannot write {path:?}"))
    }

    /// Iterates over the unremoved peers and their indexes.
    pub fn iter_peers(&self) -> impl Iterator<Item = (usize, &RosterEntry)> {
        self.peers.iter().enumerate().filter(|(_, peer)| !peer.is_removed)
    }

    pub fn get_peer(&self, index: usize) -> Result<&RosterEntry> {
        self.peers.get(index).filter(|peer| !peer.is_removed).with_context(|| {
            format!("the cluster has no peer {index}; `tiwa cluster status` lists the indexes")
        })
    }

    pub fn iter_group_keys(&self) -> impl Iterator<Item = (GroupId, SigningKey)> {
        (0..).map(GroupId).zip(self.group_seeds.iter().map(SigningKey::from_secret))
    }

    pub fn list_guards(&self) -> Vec<BootstrapPeer> {
        self.iter_peers()
            .filter(|(_, peer)| peer.role == Role::Guard)
            .map(|(_, peer)| BootstrapPeer {
                identity_key: peer.identity_key,
                address: peer.address.advertised,
            })
            .collect()
    }
}
