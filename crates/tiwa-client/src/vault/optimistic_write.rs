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
        matches!(write.change, Change::Inline(content) if content.len() <= MAX_OVERLAPPED_BYTES)
            && cached.is_some_and(|record| record.as_content().is_some() && !record.is_fired())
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
        let content = self.build_content(write, cache.records.get(&intent.record_index))?;
        let staging = self.write_with_barrier(
            intent.record_index,
            content,
            get_version(cache),
            true,
            WriteOptions::default(),
            gate.wait_until_open(),
        );
        let result = gate.run_write(staging, Box::pin(confirm_cache)).await?;
        match (result, read_base.into_inner()) {
            (Some(Err(error)), _) if error.is_conflict() => Ok(Continue(None)),
            (Some(result), Some(base)) => {
                let record = result?;
                self.complete_change(write, &base, &record).await;
                Ok(Break(record))
            }
            (_, base) => Ok(Continue(base)),
        }
    }
}
