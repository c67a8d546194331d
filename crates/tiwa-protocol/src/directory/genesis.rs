//! The signed first epoch, and `network.toml`, which holds it.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{Signature, SigningKey, VerifyingKey},
};

use super::{
    Directory, Group, GroupId, LinkRate, PeerId, PeerInfo, Role,
    parameters::{MIN_GROUP_COUNT, find_invalid_parameter},
};
use crate::placement::{Candidate, can_seat_committee};

/// Largest accepted `network.toml`.
pub const MAX_NETWORK_FILE_BYTES: usize = 32 << 20;

const FORMAT_VERSION: u32 = 1;
pub(super) const MAX_SHARD_COUNT: u32 = 1 << 20;
const GENESIS_DOMAIN: &str = "tiwa/1/genesis";

/// A founding peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisPeer {
    /// Authenticates the peer's links and receipts.
    pub identity_key: VerifyingKey,
    /// The partner group that admitted the peer.
    pub group: GroupId,
    /// Guard or storage.
    pub role: Role,
    /// Where other peers and clients connect.
    pub address: SocketAddr,
    /// Decides the peer's committees and links.
    pub placement_seed: Digest,
}

/// A stable peer to ask for the directory when the listed peers are gone. It is not trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BootstrapPeer {
    /// Authenticates the link.
    pub identity_key: VerifyingKey,
    /// Where to connect.
    pub address: SocketAddr,
}

/// The first epoch of a network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// 16 for each planned peer.
    pub shard_count: u32,
    /// The lowest level of the padded links' rates.
    pub link_rate: LinkRate,
    /// Whether members refuse new records until the groups name an issuer of storage tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_tokens: bool,
    /// Indexed by group ID.
    pub groups: Vec<Group>,
    /// Indexed by peer ID.
    pub peers: Vec<GenesisPeer>,
    /// Unless it is 0, only the founders with a lower ID are designated, and this epoch already
    /// selects the relays. The first committees of a large network then need no handoff.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub designated_count: u32,
    /// The log time of this epoch. Only a test or a measurement of an old network sets it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub log_time_ms: u64,
}

fn is_zero<T: Copy + Into<u64>>(value: &T) -> bool {
    (*value).into() == 0
}

/// The unverified content of `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedGenesis {
    format_version: u32,
    /// One signature from each group, indexed by group ID.
    pub signatures: Vec<Signature>,
    /// Not signed, so operators can update the list.
    #[serde(default)]
    pub bootstrap_peers: Vec<BootstrapPeer>,
    /// The signed value.
    pub genesis: Genesis,
}

/// `network.toml` does not describe a usable network.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// The file exceeds [`MAX_NETWORK_FILE_BYTES`].
    #[error("the network file exceeds {MAX_NETWORK_FILE_BYTES} bytes")]
    TooLarge,
    /// The file is not TOML with the expected fields.
    #[error("the network file is malformed: {0}")]
    Malformed(String),
    /// The file has this `format_version`.
    #[error("the network file has format_version {0}, but this build reads {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    /// The signature of the group with this name is missing or invalid.
    #[error("the network file lacks a valid signature from group {0:?}; it may have been edited")]
    InvalidSignature(String),
    /// The network breaks this requirement.
    #[error("the network is invalid: {0}")]
    InvalidNetwork(&'static str),
}

impl Genesis {
    /// Signs with every group's key, in group order.
    pub fn sign(self, group_keys: &[SigningKey]) -> SignedGenesis {
        let signatures = group_keys.iter().map(|key| self.sign_as_group(key)).collect();
        self.attach_signatures(signatures)
    }

    /// Computes the hash that names the network.
    pub fn compute_network_id(&self) -> Digest {
        hash_value(GENESIS_DOMAIN, self)
    }

    /// Returns one group's signature.
    pub fn sign_as_group(&self, group_key: &SigningKey) -> Signature {
        group_key.sign_value(GENESIS_DOMAIN, &self.compute_network_id())
    }

    /// Checks the requirements on the membership and the parameters.
    pub fn check_requirements(&self) -> Result<(), GenesisError> {
        self.find_unmet_requirement().map_or(Ok(()), |text| Err(GenesisError::InvalidNetwork(text)))
    }

    /// Checks the requirements but no signature, and derives the epoch.
    pub fn derive_epoch(&self) -> Result<Directory, GenesisError> {
        self.check_requirements()?;
        Ok(Directory::from_genesis(self.compute_network_id(), self))
    }

    /// Adds the unverified `signatures`, which are in group order.
    pub fn attach_signatures(self, signatures: Vec<Signature>) -> SignedGenesis {
        SignedGenesis {
            format_version: FORMAT_VERSION,
            signatures,
            bootstrap_peers: Vec::new(),
            genesis: self,
        }
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = (PeerId, PeerInfo)> {
        let (admitted_ms, status_changed_ms) = (self.log_time_ms, self.log_time_ms);
        let describe_peer =
            move |peer| PeerInfo { admitted_ms, status_changed_ms, ..PeerInfo::from(peer) };
        (0..).map(PeerId).zip(self.peers.iter().map(describe_peer))
    }

    fn find_unmet_requirement(&self) -> Option<&'static str> {
        let candidates: Vec<_> = self
            .iter_peers()
            .filter(|(_, peer)| peer.role == Role::Storage && peer.has_placement_seed())
            .map(|(peer_id, peer)| Candidate::new(peer_id, &peer))
            .collect();
        let storage_groups: BTreeSet<_> = candidates.iter().map(|peer| peer.group).collect();
        let identity_keys: BTreeSet<_> = self.peers.iter().map(|peer| peer.identity_key).collect();
        let requirements = [
            (
                (1..=MAX_SHARD_COUNT).contains(&self.shard_count),
                "shard_count must be from 1 to 1048576",
            ),
            (
                self.peers.iter().all(|peer| usize::from(peer.group.0) < self.groups.len()),
                "every peer must belong to a listed group",
            ),
            (self.log_time_ms < 1 << 40, "log_time_ms must be below 2^40"),
            (identity_keys.len() == self.peers.len(), "identity keys must be distinct"),
            (storage_groups.len() >= MIN_GROUP_COUNT, "at least 6 groups must have storage peers"),
            (
                can_seat_committee(candidates.into_iter()),
                "a committee needs 9 storage peers, at most 2 a group",
            ),
            (self.peers.iter().any(|peer| peer.role == Role::Guard), "a guard is required"),
        ];
        requirements
            .into_iter()
            .find_map(|(is_met, text)| (!is_met).then_some(text))
            .or_else(|| find_invalid_parameter(&self.groups, self.link_rate))
    }
}

impl SignedGenesis {
    /// Parses the text of `network.toml`.
    pub fn from_toml(text: &str) -> Result<Self, GenesisError> {
        #[derive(Deserialize)]
        struct VersionField {
            format_version: u32,
        }
        if text.len() > MAX_NETWORK_FILE_BYTES {
            return Err(GenesisError::TooLarge);
        }
        // The parser's own message quotes the file, which may hold terminal control characters.
        let describe_error = |error: toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            GenesisError::Malformed(format!(
                "line {line_number}: {}",
                error.message().escape_debug()
            ))
        };
        match toml::from_str::<VersionField>(text).map_err(describe_error)?.format_version {
            FORMAT_VERSION => toml::from_str(text).map_err(describe_error),
            format_version => Err(GenesisError::UnsupportedVersion(format_version)),
        }
    }

    /// Returns the text of `network.toml`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML representation")
    }

    /// Checks every group's signature and the requirements on the membership.
    pub fn verify(&self) -> Result<Directory, GenesisError> {
        let mut directory = self.verify_compact()?;
        directory.seat_founders();
        Ok(directory)
    }

    /// Like [`Self::verify`], for a client. It does not compute the shard table, and so lacks the
    /// genesis epoch's hashes.
    pub fn verify_compact(&self) -> Result<Directory, GenesisError> {
        let genesis = &self.genesis;
        let network_id = genesis.compute_network_id();
        for (index, group) in genesis.groups.iter().enumerate() {
            self.signatures
                .get(index)
                .filter(|signature| {
                    group.key.verify_value(GENESIS_DOMAIN, &network_id, signature).is_ok()
                })
                .ok_or_else(|| GenesisError::InvalidSignature(group.name.clone()))?;
        }
        genesis.check_requirements()?;
        Ok(Directory::from_genesis(network_id, genesis))
    }
}
