//! What a device keeps of its owner's latest trees: their nodes, so that a save downloads none, and the
//! [`Baseline`] of each local copy.
//!
//! A node stays encrypted under its key, and a baseline has only keyed hashes. No root is stored, so
//! without the record they show no path and give no access to a chunk.

use std::collections::BTreeMap;

use serde::{Serialize, de::DeserializeOwned};
use serde_bytes::ByteBuf;
use tiwa_crypto::{
    encoding::encode,
    hash::{Digest, hash_value},
};

use super::merge::Baseline;
use crate::{
    Secret,
    vault::{VaultError, state::StateDirectory},
};

const NODE_FILE_NAME: &str = "manifest-nodes";
const BASELINE_FILE_NAME: &str = "baselines";
/// Beyond this size, a file drops its least recently changed values.
const MAX_FILE_BYTES: usize = 16 << 20;

/// The stored bytes of nodes, by [`derive_node_id`].
pub type SealedNodes = BTreeMap<Digest, ByteBuf>;
/// Encoded values by their keys, from the most recently changed.
type RecentValues = Vec<(u64, ByteBuf)>;

pub fn derive_node_id(key: &Secret) -> Digest {
    hash_value("tiwa/2/node-id", key)
}

impl StateDirectory {
    pub fn load_nodes(&self, record_index: u64) -> SealedNodes {
        self.load_recent_value(NODE_FILE_NAME, record_index).unwrap_or_default()
    }

    /// Replaces the record's nodes. It ignores errors, which only cost a later download.
    pub fn store_nodes(&self, record_index: u64, nodes: Vec<(Secret, Vec<u8>)>) {
        let nodes: SealedNodes =
            nodes.into_iter().map(|(key, sealed)| (derive_node_id(&key), sealed.into())).collect();
        let nodes = Some(&nodes).filter(|nodes| !nodes.is_empty());
        let _ = self.store_recent_value(NODE_FILE_NAME, record_index, nodes);
    }

    pub fn load_baseline(&self, copy_id: u64) -> Option<Baseline> {
        self.load_recent_value(BASELINE_FILE_NAME, copy_id)
    }

    pub fn store_baseline(&self, copy_id: u64, baseline: &Baseline) -> Result<(), VaultError> {
        self.store_recent_value(BASELINE_FILE_NAME, copy_id, Some(baseline))
    }

    /// An unreadable file counts as empty.
    fn load_recent_value<T: DeserializeOwned>(&self, file_name: &str, key: u64) -> Option<T> {
        let values: RecentValues = self.load_cache(file_name).ok()?;
        tiwa_crypto::encoding::decode(&values.iter().find(|(other, _)| *other == key)?.1).ok()
    }

    fn store_recent_value(
        &self,
        file_name: &str,
        key: u64,
        value: Option<&impl Serialize>,
    ) -> Result<(), VaultError> {
        let entry = value.map(|value| (key, ByteBuf::from(encode(value))));
        let update = |values: &mut RecentValues| {
            if values.iter().find(|(other, _)| *other == key) == entry.as_ref() {
                return;
            }
            values.retain(|(other, _)| *other != key);
            let mut total_bytes = entry.as_ref().map_or(0, |(_, bytes)| bytes.len());
            values.retain(|(_, bytes)| {
                total_bytes += bytes.len();
                total_bytes <= MAX_FILE_BYTES
            });
            values.splice(..0, entry.clone());
        };
        self.update_or_replace_cache(file_name, update).map(drop)
    }
}
