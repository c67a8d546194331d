//! Saves the chunks that a [`TreeWriter`] produces.

use std::collections::HashMap;

use tiwa_crypto::keys::RecordId;

use super::{
    ProgressCallback, Vault, VaultError,
    chunk_ledger::ChunkState,
    ledger_file::LedgerFile,
    transfer::{ChunkJob, Transfer},
    tree::writer::{NewChunk, TreeWriter},
};

/// One run of an upload is assumed to send a chunk at most this often. More cost one extra attempt.
const ATTEMPTS_PER_RUN: u64 = 1024;

pub struct PackUpload<'a, 'b> {
    vault: &'a Vault,
    transfer: Transfer<'a, RecordId>,
    has_sent_chunk: bool,
    /// It lists a chunk before that is sent.
    ledger_file: Option<&'a mut LedgerFile<'b>>,
    /// The [`NewChunk::progress_bytes`] of the chunks in flight.
    progress_bytes: HashMap<RecordId, u64>,
}

impl<'a, 'b> PackUpload<'a, 'b> {
    pub fn new(
        vault: &'a Vault,
        ledger_file: Option<&'a mut LedgerFile<'b>>,
        total_bytes: Option<u64>,
        on_progress: ProgressCallback<'a>,
    ) -> Self {
        let mut transfer = Transfer::new(vault, total_bytes, on_progress);
        transfer.add_completed_bytes(0);
        Self { vault, transfer, has_sent_chunk: false, ledger_file, progress_bytes: HashMap::new() }
    }

    /// Queues the new chunks of `writer`, and waits while the transfer's window is full.
    pub async fn send_chunks(&mut self, writer: &mut TreeWriter) -> Result<(), VaultError> {
        if let byte_count @ 1.. = writer.take_reused_bytes() {
            self.transfer.add_completed_bytes(byte_count);
        }
        for NewChunk { record_id, secret, content, progress_bytes } in writer.take_new_chunks() {
            let run_count = match &mut self.ledger_file {
                Some(file) => file.ledger.start_chunk(record_id, &secret),
                None => Some(0),
            };
            let Some(run_count) = run_count else {
                self.transfer.add_completed_bytes(progress_bytes);
                continue;
            };
            self.has_sent_chunk = true;
            let attempt_count = run_count * ATTEMPTS_PER_RUN;
            self.transfer.add_job(record_id, ChunkJob::Write { secret, content, attempt_count });
            self.progress_bytes.insert(record_id, progress_bytes);
            while !self.transfer.has_capacity() {
                self.wait_for_chunk().await?;
            }
        }
        Ok(())
    }

    /// Returns once every chunk of `writer` is saved.
    pub async fn finish_chunks(mut self, writer: &mut TreeWriter) -> Result<(), VaultError> {
        if !self.has_sent_chunk {
            self.transfer =
                self.transfer.share_connection_if_small(self.vault, writer.count_new_bytes());
        }
        self.send_chunks(writer).await?;
        while self.wait_for_chunk().await? {}
        self.transfer.close().await;
        Ok(())
    }

    /// Stores the ledger, and waits until a chunk is saved. Returns false if none is left.
    async fn wait_for_chunk(&mut self) -> Result<bool, VaultError> {
        self.ledger_file.iter().try_for_each(|file| file.store_ledger())?;
        let Some((record_id, job, _)) = self.transfer.wait_for_job().await? else {
            return Ok(false);
        };
        if let (Some(file), ChunkJob::Write { secret, .. }) = (&mut self.ledger_file, job) {
            file.ledger.chunks.insert(record_id, (secret, ChunkState::Saved));
        }
        self.transfer.add_completed_bytes(self.progress_bytes.remove(&record_id).unwrap_or(0));
        Ok(true)
    }
}
