//! One record for each name that was ever renamed, with the chunks that other names took over.
//!
//! Any device can still have those chunks in its ledger of the name, so a deletion reads this record
//! first. A rename saves it before it confirms the version that it moves. A device that deletes a chunk
//! of that version has saved a later one, and therefore finds the chunk here.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow::{Break, Continue},
};

use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    keys::RecordId,
};

use super::{VaultError, retry::retry_on_conflict, transfer::ChunkStore};
use crate::{Plaintext, RecordKeys, Version};

/// The first 8 bytes of the chunks' IDs, by the record index of the name that got them.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct MovedChunks(BTreeMap<u64, BTreeSet<u64>>);

fn shorten_id(record_id: &RecordId) -> u64 {
    Digest(*record_id.expose_bytes()).to_u64()
}

impl MovedChunks {
    pub fn has_chunk(&self, record_id: &RecordId) -> bool {
        self.0.values().any(|ids| ids.contains(&shorten_id(record_id)))
    }

    pub fn remove_target(&mut self, target_index: u64) {
        self.0.remove(&target_index);
    }
}

impl ChunkStore<'_> {
    /// Returns the version too. If the network has lost the latest, it returns the surviving one.
    pub(super) async fn read_moved_chunks(
        self,
        record_index: u64,
    ) -> Result<(MovedChunks, Option<Version>), VaultError> {
        let keys = self.derive_moved_chunks_keys(record_index);
        let (content, version) = self.vault.read_surviving_content(&keys).await?;
        let moved = content.map(|it| decode(&it).map_err(|_| VaultError::UnexpectedRecord));
        Ok((moved.transpose()?.unwrap_or_default(), version))
    }

    /// Saves that `target_index` is about to hold `chunk_ids` of the record `record_index`.
    pub(super) async fn add_moved_chunks(
        self,
        record_index: u64,
        target_index: u64,
        chunk_ids: &BTreeSet<RecordId>,
    ) -> Result<(), VaultError> {
        let keys = &self.derive_moved_chunks_keys(record_index);
        retry_on_conflict((), |()| async move {
            let (mut moved, version) = self.read_moved_chunks(record_index).await?;
            moved.0.entry(target_index).or_default().extend(chunk_ids.iter().map(shorten_id));
            let plaintext = Plaintext { name: String::new(), content: encode(&moved) };
            match Box::pin(self.vault.save_version(keys, Some((plaintext, None)), version)).await {
                Err(error) if error.may_be_contention() => Ok(Continue(())),
                result => result.map(|_| Break(())),
            }
        })
        .await
    }

    fn derive_moved_chunks_keys(self, record_index: u64) -> RecordKeys {
        let seed = self.vault.seed.derive_secret("tiwa/2/moved-chunks", &());
        RecordKeys::derive(&seed, &self.vault.network().directory().network_id(), record_index)
    }
}
