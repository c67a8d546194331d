//! Stages small content over the cached version while the record is being read.
//!
//! The commit waits for that read, so consent, firings and losses are still judged on the record's
//! true state. If the cache is outdated, members answer with a conflict and stage nothing.

use std::{
    ops::ControlFlow::{self, Break, Continue},
    sync::OnceLock,
};

use super::{
    Vault, VaultError,
    commit_gate::CommitGate,
    creation::MAX_OVERLAPPED_BYTES,
    index::{CachedRecord, Index},
    write::{Change, NamedWrite, WriteBase},
};
use crate::client::WriteOptions;

impl Vault {
    /// Whether `write` is small, and needs no consent if `cache` is up to date.
    pub(super) fn may_write_optimistically(&self, write: NamedWrite<'_>, cache: &Index) -> bool {
        let cached = cache.records.get(&write.intent.record_index);
        let vault = Self { consent_handler: None, ..self.clone() };
        // A listed name without cached content probably has content.
        let is_predictable = match cached.filter(|record| record.as_content().is_some()) {
            Some(record) => !record.is_fired(),
            None => !cache.has_entry(write.name),
        };
        matches!(write.change, Change::Inline(content) if content.len() <= MAX_OVERLAPPED_BYTES)
            && is_predictable
            && matches!(self.involves_chunks(write.intent.record_index, cached), Ok(false))
            && vault
                .authorize_write(cache, write.intent, write.mode, write.change.to_kind(), true)
                .is_ok()
    }

    /// Saves `write` if the record is as in `cache`. Otherwise it changes nothing, and continues with
    /// the record's state unless a conflict has outdated that.
    pub(super) async fn write_optimistically(
        &self,
        write: NamedWrite<'_>,
        cache: &Index,
    ) -> Result<ControlFlow<CachedRecord, Option<WriteBase>>, VaultError> {
        let NamedWrite { name, change, mode, intent } = write;
        let get_version = |index: &Index| Some(index.records.get(&intent.record_index)?.version);
        let (gate, read_base) = (CommitGate::default(), OnceLock::new());
        let confirm_cache = async {
            let base = self.read_write_base(name, mode, true).await?;
            let base = read_base.get_or_init(|| base);
            if !base.is_confirmed || get_version(&base.index) != get_version(cache) {
                return Ok(false);
            }
            self.authorize_write(&base.index, intent, mode, change.to_kind(), true)?;
            self.update_index(|index| index.add_intent(intent)).map(|_| true)
        };
        let (cached, version) = (cache.records.get(&intent.record_index), get_version(cache));
        let confirm_cache = Box::pin(confirm_cache);
        let result = match self.build_content(write, cached).await? {
            Some((plaintext, _)) if cached.and_then(CachedRecord::as_content).is_none() => {
                Box::pin(self.create_after_check(plaintext, version, version, true, confirm_cache))
                    .await
                    .transpose()
            }
            content => {
                let (options, barrier) = (WriteOptions::default(), gate.wait_until_open());
                let staging = self.write_with_barrier(
                    intent.record_index,
                    content,
                    version,
                    true,
                    options,
                    barrier,
                );
                gate.run_write(staging, confirm_cache).await?
            }
        };
        match (result, read_base.into_inner()) {
            (Some(Err(error)), _) if error.is_conflict() => Ok(Continue(None)),
            (Some(result), Some(base)) => {
                let record = result?;
                self.complete_change(write, &base, &record).await;
                Ok(Break(record))
            }
            (Some(Err(error)), None) => Err(error),
            (_, base) => Ok(Continue(base)),
        }
    }
}
