//! A node's durable records: a checkpoint, the epochs after it, and the consensus input log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{DirectoryAction, consensus::ConsensusInput, skipped_epochs::SkippedEpochs};
use crate::directory::{
    Directory, DirectoryFormatError,
    sync::{Scope, Update, decode_stored, encode_stored},
};

const MAX_RECORDS_PER_CHECKPOINT: u32 = 2048;
const MIN_BYTES_PER_CHECKPOINT: usize = 64 << 10;
/// The records show that the process ran to within this time of its end.
const RUNNING_TIME_INTERVAL_MS: u64 = 30_000;

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// Replaces every earlier record.
    Checkpoint(Arc<Directory>),
    Update(Box<Update>),
    /// Inputs to consensus on the epoch with this number.
    ConsensusInputs(u64, Vec<ConsensusInput>),
    /// A checkpoint, and what the replaced records showed about skipped epochs.
    AnnotatedCheckpoint(Arc<Directory>, SkippedEpochs),
    /// The first record after an operator has discarded the log.
    Rejoin,
    /// An announced process still ran at this Unix time, although it had no epoch of that time.
    RunningUntil(u64),
}

/// Returns the record that must replace all others for a node to change its branch of the log.
/// Until the node has an epoch from another peer it does not vote, or the log could start again.
pub fn encode_rejoin_record() -> Vec<u8> {
    encode_stored(&Record::Rejoin)
}

/// Tracks the size of the stored records, and the epochs that they omit.
#[derive(Default)]
pub(super) struct RecordLog {
    record_count: u32,
    checkpoint_bytes: usize,
    appended_bytes: usize,
    pub skipped_epochs: SkippedEpochs,
    /// Whether an update to this process has shown that the records were an old copy.
    pub is_outdated: bool,
    /// The latest known Unix time at which an announced process ran, or 0.
    pub running_until_ms: u64,
    /// The value of the last [`Record::RunningUntil`] after the checkpoint, or 0.
    stored_running_until_ms: u64,
    ends_with_running_time: bool,
}

impl RecordLog {
    /// Replays `records` up to the first damaged one. Losing the rest equals a rollback.
    pub fn restore_state(
        genesis: Arc<Directory>,
        records: &[Vec<u8>],
    ) -> Result<(Self, Arc<Directory>, Vec<ConsensusInput>), DirectoryFormatError> {
        let (mut log, mut directory, mut inputs) = (Self::default(), genesis, Vec::new());
        for bytes in records {
            let record = match decode_stored(bytes) {
                Err(DirectoryFormatError::Damaged) => break,
                result => result?,
            };
            match &record {
                Record::Checkpoint(stored) | Record::AnnotatedCheckpoint(stored, _) => {
                    if stored.network_id() != directory.network_id() {
                        return Err(DirectoryFormatError::WrongNetwork);
                    }
                    if let Record::AnnotatedCheckpoint(_, skipped_epochs) = &record {
                        log.skipped_epochs = skipped_epochs.clone();
                    }
                    directory = Arc::new(directory.restore_checkpoint(stored))
                }
                Record::Rejoin => log.skipped_epochs.has_rejoined = true,
                &Record::RunningUntil(time_ms) => log.running_until_ms = time_ms,
                Record::Update(update) if update.header.number > directory.epoch() => {
                    let Ok(next) = directory.apply_update(update, Scope::Peer) else { break };
                    log.skipped_epochs.record_update(&directory, &next);
                    directory = Arc::new(next);
                    inputs.clear();
                }
                Record::ConsensusInputs(epoch, stored) if *epoch == directory.epoch() + 1 => {
                    inputs.extend_from_slice(stored);
                }
                Record::Update(_) | Record::ConsensusInputs(..) => break,
            }
            log.count_record(&record, bytes.len());
        }
        Ok((log, directory, inputs))
    }

    /// Returns the record for the step from `previous` to `next`, which `update` describes.
    pub fn record_epoch(
        &mut self,
        previous: &Directory,
        next: &Arc<Directory>,
        update: &Update,
    ) -> Record {
        self.skipped_epochs.record_update(previous, next);
        if !self.is_checkpoint_due() {
            Record::Update(Box::new(update.clone()))
        } else if self.skipped_epochs == SkippedEpochs::default() {
            Record::Checkpoint(next.clone())
        } else {
            Record::AnnotatedCheckpoint(next.clone(), self.skipped_epochs.clone())
        }
    }

    /// Stores `running_until_ms`, unless a record or the epoch of `directory` is nearly as late.
    pub fn record_running_time(&mut self, directory: &Directory) -> Option<DirectoryAction> {
        let stored_ms = self.stored_running_until_ms.max(directory.time_ms());
        (self.running_until_ms.saturating_sub(stored_ms) >= RUNNING_TIME_INTERVAL_MS).then(|| {
            // The record replaces its predecessor, so that a long stall does not extend the log.
            self.record_count -= u32::from(self.ends_with_running_time);
            self.append_record(&Record::RunningUntil(self.running_until_ms))
        })
    }

    fn is_checkpoint_due(&self) -> bool {
        self.record_count >= MAX_RECORDS_PER_CHECKPOINT
            || self.appended_bytes >= self.checkpoint_bytes.max(MIN_BYTES_PER_CHECKPOINT)
    }

    pub fn append_record(&mut self, record: &Record) -> DirectoryAction {
        let bytes = encode_stored(record);
        self.count_record(record, bytes.len());
        DirectoryAction::Persist { index: self.record_count - 1, bytes }
    }

    fn count_record(&mut self, record: &Record, byte_count: usize) {
        match record {
            Record::Checkpoint(_) | Record::AnnotatedCheckpoint(..) => {
                (self.record_count, self.checkpoint_bytes, self.appended_bytes) =
                    (0, byte_count, 0);
                self.stored_running_until_ms = 0;
            }
            &Record::RunningUntil(time_ms) => self.stored_running_until_ms = time_ms,
            _ => self.appended_bytes += byte_count,
        }
        self.ends_with_running_time = matches!(record, Record::RunningUntil(_));
        self.record_count += 1;
    }
}
