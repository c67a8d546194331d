//! Saves a record together with its catalog entry, in the 2 round trips of any write.
//!
//! 1. Read the record, fetch its token, and stage both the record and the catalog's last page.
//! 2. Commit both.
//!
//! The creation succeeds only once both have receipts. After a crash, only the record may exist. Its
//! version therefore has a tag, and whoever replaces a tagged version first makes sure of the entry.

use std::convert::Infallible;

use futures_util::future::join;
use tokio::sync::SetOnce;

use super::{
    VaultError,
    catalog::Catalog,
    catalog_page::CatalogEntry,
    commit_gate::CommitGate,
    index::{CachedRecord, Index, derive_record_index},
    outage::is_transient,
    write::RecordWriter,
};
use crate::{ClientError, OperationError, Plaintext, Version, client::WriteOptions};

/// Larger content is staged after the reads and the entry that its commit needs. On a slow link,
/// their requests would otherwise queue behind it until they time out.
pub const MAX_OVERLAPPED_BYTES: usize = 64 << 10;

impl Catalog<'_> {
    /// Adds the catalog entry of the content `record`, if a crash of its creation may have left none.
    pub(super) async fn restore_missing_entry(
        self,
        record: Option<&CachedRecord>,
        index: &Index,
    ) -> Result<(), VaultError> {
        let record = record.filter(|record| record.version.is_tagged());
        let Some((name, version)) = record.and_then(|it| Some((it.get_name()?, it.version))) else {
            return Ok(());
        };
        let base_version = Version { counter: version.counter.saturating_sub(1), random: 0 };
        // An entry of an earlier content may have been erased since this device read its page. A
        // preempted creation has a higher counter, and at worst gets a second entry.
        let is_listed = |index: &Index| {
            index.has_matching_entry(|it| it.name == name && it.base_version >= Some(base_version))
        };
        let restoration = async {
            if is_listed(index) || is_listed(&self.refresh_changed_pages().await?) {
                return Ok(());
            }
            self.add_catalog_entries(&[CatalogEntry::new(name, Some(base_version))]).await
        };
        match Box::pin(restoration).await {
            Err(error) if is_transient(&error) => Err(error),
            // A permanent fault of the catalog, or a lack of tokens, must not stop an overwrite.
            _ => Ok(()),
        }
    }
}

impl RecordWriter<'_> {
    /// Fetches the token of `name` unless `index` knows it, and keeps it for the next write until the
    /// future is dropped.
    pub(super) async fn prefetch_token(self, name: &str, index: &Index) -> Infallible {
        let record_index = derive_record_index(&self.vault.seed, name);
        if !index.records.contains_key(&record_index) && !index.has_entry(name) {
            return self
                .vault
                .client
                .prefetch_token(self.vault.derive_keys(record_index).record_id())
                .await;
        }
        std::future::pending().await
    }

    /// Saves a catalog entry, and `plaintext` over `base_version`, which has no content. It commits
    /// nothing unless `check` returns true in time. `replaced_version` is the write's precondition.
    pub(super) async fn create_record(
        self,
        plaintext: Plaintext,
        (base_version, replaced_version): (Option<Version>, Option<Version>),
        is_seen: bool,
        check: impl Future<Output = Result<bool, VaultError>>,
    ) -> Result<Option<CachedRecord>, VaultError> {
        let name = &plaintext.name;
        let record_index = derive_record_index(&self.vault.seed, name);
        // The generation must be that of the latest directory.
        self.vault.client.connect().await?;
        // If a concurrent removal erases the entry, the write fails even once its marker is reclaimed.
        let absence = Version::start_generation(
            self.vault.get_generation(&self.vault.derive_keys(record_index)),
        );
        let replaced_version = replaced_version.or(Some(absence));
        let (entry_gate, record_gate) = (CommitGate::default(), CommitGate::default());
        let has_entry = SetOnce::new();
        let save_entry = Box::pin(async {
            let write = self.vault.as_catalog().add_catalog_entry(
                name,
                base_version.or(replaced_version),
                &entry_gate,
            );
            let result = entry_gate.run_write(write, check).await.and_then(Option::transpose);
            let _ = has_entry.set(matches!(result, Ok(Some(()))));
            result
        });
        let content = || Some((plaintext.clone(), None));
        let save_record = Box::pin(async {
            if plaintext.content.len() > MAX_OVERLAPPED_BYTES {
                return Ok(None);
            }
            let options =
                WriteOptions { defers_token: true, tags_version: true, ..WriteOptions::default() };
            let barrier = record_gate.wait_until_open();
            let write = self.vault.write_with_barrier(
                record_index,
                content(),
                replaced_version,
                is_seen,
                options,
                barrier,
            );
            let may_commit = async {
                tokio::select! {
                    biased;
                    has_entry = has_entry.wait() => Ok(*has_entry),
                    () = entry_gate.wait_for_commit() => Ok(true),
                }
            };
            record_gate.run_write(write, may_commit).await.and_then(Option::transpose)
        });
        match join(save_entry, save_record).await {
            (Ok(Some(())), Ok(None)) => self
                .vault
                .write_version(record_index, content(), replaced_version, is_seen)
                .await
                .map(Some),
            (Ok(Some(())), result) => result,
            (_, Ok(Some(record))) => {
                let error = OperationError::OutcomeUnknown(record.version);
                Err(ClientError::Operation { error, faults: Vec::new() }.into())
            }
            (_, Err(error)) if !error.has_changed_nothing() => Err(error),
            (entry, _) => entry.map(|_| None),
        }
    }
}
