//! Overlaps the steps that create a name, so that they take 5 round trips, or 4 without tokens.
//!
//! 1. Read the name's record. With tokens, also fetch its token and read the end of the catalog.
//! 2. Fetch the token of the catalog entry.
//! 3. Stage both.
//! 4. Commit the catalog entry.
//! 5. Commit the record. A version that is only staged never becomes visible.

use std::{convert::Infallible, pin::pin, time::Duration};

use tiwa_protocol::register::CONTENTION_TIMEOUT;
use tokio::{sync::Notify, time::timeout};

use super::{
    Vault, VaultError,
    index::{CachedRecord, Index, derive_record_index},
};
use crate::{Plaintext, Version, client::WriteOptions};

/// Larger content is staged after the catalog entry is saved. On a slow link, the entry's requests
/// would otherwise queue behind it until they time out.
pub const MAX_OVERLAPPED_BYTES: usize = 64 << 10;
/// The content is staged again if the catalog entry takes longer, because its commit must reach the
/// members before a concurrent writer stops waiting for it.
const MAX_COMMIT_DELAY: Duration = CONTENTION_TIMEOUT.saturating_sub(Duration::from_secs(3));
/// An unavailable end of the catalog delays the refusal of a creation by at most this.
const MAX_SCAN_DELAY: Duration = Duration::from_secs(10);

impl Vault {
    /// Fetches the token of `name` unless `index` knows it, and keeps it for the next write until the
    /// future is dropped.
    pub(super) async fn prefetch_token(&self, name: &str, index: &Index) -> Infallible {
        let record_index = derive_record_index(&self.seed, name);
        if is_new_name(name, index) && !index.records.contains_key(&record_index) {
            return self.client.prefetch_token(self.derive_keys(record_index).record_id()).await;
        }
        std::future::pending().await
    }

    /// Reads the end of the catalog if the entry of `name` would take a token there, because a claim of
    /// an index that another device has taken wastes it. The claim reports any lasting failure.
    pub(super) async fn scan_catalog_before_claim(&self, name: &str, index: &Index) {
        let scan = async {
            if self.network().directory().requires_tokens() {
                self.verify_catalog_before_claim().await?;
                self.scan_new_entries().await?;
            }
            Ok::<_, VaultError>(())
        };
        // A proxy can take longer than `MAX_SCAN_DELAY` to connect.
        if is_new_name(name, index)
            && index.iter_free_entries().next().is_none()
            && self.client.connect().await.is_ok()
        {
            let _ = timeout(MAX_SCAN_DELAY, scan).await;
        }
    }

    /// Saves a catalog entry, and then `plaintext` over `base_version`, which has no content.
    /// `replaced_version` is the write's precondition.
    pub(super) async fn create_record(
        &self,
        plaintext: Plaintext,
        base_version: Option<Version>,
        replaced_version: Option<Version>,
    ) -> Result<CachedRecord, VaultError> {
        let name = plaintext.name.clone();
        let record_index = derive_record_index(&self.seed, &name);
        // Remembers the first staged version, so that a second write does not wait for its commit.
        let keys = self.derive_keys(record_index);
        let _activity = self.client.active_records.open_record(keys.record_id());
        // If a concurrent removal erases the entry, the write fails even once its marker is reclaimed.
        let absence = Version::start_generation(self.get_generation(&keys));
        let replaced_version = replaced_version.or(Some(absence));
        let base_version = base_version.or(replaced_version);
        let mut entry_write = pin!(self.add_catalog_entry(&name, base_version));
        if plaintext.content.len() <= MAX_OVERLAPPED_BYTES {
            let (barrier, content) = (Notify::new(), Some((plaintext.clone(), None)));
            // The error is `None` for a timeout. Any error drops the other future.
            let allow_commit = async {
                let result = timeout(MAX_COMMIT_DELAY, &mut entry_write).await;
                result.map_err(|_| None)?.map(|()| barrier.notify_one()).map_err(Some)
            };
            let write = self.write_with_barrier(
                record_index,
                content,
                replaced_version,
                true,
                WriteOptions::default(),
                barrier.notified(),
            );
            // A failed write waits for the entry, so that its retry does not claim a second one.
            let write = async { Ok(write.await) };
            match tokio::try_join!(allow_commit, write) {
                Ok(((), result)) => return result,
                Err(Some(error)) => return Err(error),
                Err(None) => {}
            }
        }
        entry_write.await?;
        self.write_record(record_index, Some(plaintext), replaced_version).await
    }
}

fn is_new_name(name: &str, index: &Index) -> bool {
    index.records.values().all(|record| record.get_name() != Some(name))
}
