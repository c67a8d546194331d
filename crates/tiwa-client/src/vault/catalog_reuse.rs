//! Tells polling devices that a new name has taken an erased catalog entry.
//!
//! Such a name does not extend the catalog, so its writer also overwrites one empty record, the
//! *reuse marker*. Complete listings read every entry, and do not depend on the marker.

use super::{Vault, VaultError};
use crate::{ClientError, OperationError, Plaintext, Precondition, ReadHint, RecordKeys, Version};

/// Holds the marker's version from before this device last read every entry.
const MARKER_FILE_NAME: &str = "catalog-reuse";

impl Vault {
    /// Overwrites the marker, and returns whether that is saved.
    pub(super) async fn announce_entry_reuse(&self) -> bool {
        let keys = self.derive_marker_keys();
        let content = Some(Plaintext { name: String::new(), content: Vec::new() });
        Box::pin(self.client.write(&keys, content, Precondition::Overwrite(None))).await.is_ok()
    }

    /// Returns the marker's version, if it has changed since this device last read every entry.
    pub(super) async fn find_entry_reuse(&self) -> Result<Option<Version>, VaultError> {
        let version = match self.client.read(&self.derive_marker_keys(), ReadHint::HeaderOnly).await
        {
            Err(ClientError::Operation {
                error: OperationError::Unconfirmed(version, _), ..
            }) => version,
            result => self.collect_faults(result, |read| &read.faults)?.version,
        };
        let seen_version: Option<Version> = self.state.load_cache(MARKER_FILE_NAME).unwrap_or(None);
        Ok(version.filter(|_| version != seen_version))
    }

    /// Like [`Self::refresh_catalog`], but skips the entries that this device saved, unless some entry
    /// was reused.
    pub(super) async fn refresh_changed_entries(&self) -> Result<(), VaultError> {
        if let version @ Some(_) = self.find_entry_reuse().await? {
            self.refresh_catalog().await?;
            return self.state.update_cache(MARKER_FILE_NAME, |seen| *seen = version).map(drop);
        }
        self.verify_cached_catalog().await?;
        let record_indexes = (self.state.load_index()?.iter_catalog())
            .filter_map(|(record_index, entry)| entry.proof.is_none().then_some(record_index))
            .collect();
        self.refresh_entries(record_indexes).await.map(drop)
    }

    fn derive_marker_keys(&self) -> RecordKeys {
        let seed = self.seed.derive_secret("tiwa/2/reuse-marker", &());
        RecordKeys::derive(&seed, &self.network().directory().network_id(), 0)
    }
}
