//! Overlaps the steps that create a name, so that they take 3 round trips.
//!
//! 1. Read the name's record, fetch its token, and stage the catalog's last page with its entry.
//! 2. Commit the page, and stage the record.
//! 3. Commit the record.

use std::{convert::Infallible, future::ready};

use super::{
    Vault, VaultError,
    commit_gate::CommitGate,
    index::{CachedRecord, Index, derive_record_index},
};
use crate::{Plaintext, Version, client::WriteOptions};

/// Larger content is staged after the reads and the entry that its commit needs. On a slow link,
/// their requests would otherwise queue behind it until they time out.
pub const MAX_OVERLAPPED_BYTES: usize = 64 << 10;

impl Vault {
    /// Fetches the token of `name` unless `index` knows it, and keeps it for the next write until the
    /// future is dropped.
    pub(super) async fn prefetch_token(&self, name: &str, index: &Index) -> Infallible {
        let record_index = derive_record_index(&self.seed, name);
        if !index.records.contains_key(&record_index) && !index.has_entry(name) {
            return self.client.prefetch_token(self.derive_keys(record_index).record_id()).await;
        }
        std::future::pending().await
    }

    /// Saves a catalog entry, and then `plaintext` over `base_version`, which has no content.
    /// `replaced_version` is the write's precondition.
    pub(super) async fn create_record(
        &self,
        plaintext: Plaintext,
        base_version: Option<Version>,
        replaced_version: Option<Version>,
        is_seen: bool,
    ) -> Result<CachedRecord, VaultError> {
        let creation = self.create_after_check(
            plaintext,
            base_version,
            replaced_version,
            is_seen,
            ready(Ok(true)),
        );
        Ok(creation.await?.expect("the check is complete before anything is staged"))
    }

    /// Like [`Self::create_record`], but commits nothing unless `check` returns true in time.
    pub(super) async fn create_after_check(
        &self,
        plaintext: Plaintext,
        base_version: Option<Version>,
        replaced_version: Option<Version>,
        is_seen: bool,
        check: impl Future<Output = Result<bool, VaultError>>,
    ) -> Result<Option<CachedRecord>, VaultError> {
        let name = plaintext.name.clone();
        let record_index = derive_record_index(&self.seed, &name);
        // The generation must be that of the latest directory.
        self.client.connect().await?;
        // If a concurrent removal erases the entry, the write fails even once its marker is reclaimed.
        let absence =
            Version::start_generation(self.get_generation(&self.derive_keys(record_index)));
        let replaced_version = replaced_version.or(Some(absence));
        let (entry_gate, record_gate) = (CommitGate::default(), CommitGate::default());
        let entry_write =
            self.add_catalog_entry(&name, base_version.or(replaced_version), &entry_gate);
        let mut has_entry = false;
        let save_entry = Box::pin(async {
            has_entry = entry_gate.run_write(entry_write, check).await?.transpose()?.is_some();
            Ok::<_, VaultError>(has_entry)
        });
        if plaintext.content.len() > MAX_OVERLAPPED_BYTES {
            save_entry.await?;
        } else {
            let write = self.write_with_barrier(
                record_index,
                Some((plaintext.clone(), None)),
                replaced_version,
                is_seen,
                WriteOptions::default(),
                record_gate.wait_until_open(),
            );
            if let Some(result) = record_gate.run_write(write, save_entry).await? {
                return result.map(Some);
            }
        }
        if !has_entry {
            return Ok(None);
        }
        self.write_version(record_index, Some((plaintext, None)), replaced_version, is_seen)
            .await
            .map(Some)
    }
}
