//! Checks a history against the promises P1 (durability), P2 (linearizable reads) and P4 (releases).
//!
//! The checker sees only what clients sent and received, and takes O(n log n) time.

mod deletions;
mod durability;
mod linearizability;
mod release;

use std::{collections::BTreeMap, fmt};

pub use release::MAX_RELEASE_DELAY_MS;
use serde::Serialize;
use tiwa_crypto::hash::Digest;
use tiwa_protocol::register::Version;

use crate::history::{Action, HistoryEntry, ReadResult, WriteResult};

const MIN_RECORDS_PER_THREAD: usize = 1024;

/// How a promise was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ViolationKind {
    #[error("P1: a write was reported as saved without valid receipts from 7 distinct members")]
    TooFewReceipts,
    #[error("P1: a save proof has an invalid signature, or is for another record or version")]
    InvalidProof,
    #[error("P1: the final read of a saved record failed, or returned an older or wrong value")]
    LostRecord,
    #[error("P1: a saved record has no final read after its last saved write")]
    MissingFinalRead,
    #[error("P2: a read returned an older version than an operation that ended before it started")]
    StaleRead,
    #[error("P2: a write's version is not above that of an operation that ended before it started")]
    StaleWrite,
    #[error("P2: a read returned content that was not written for its version")]
    WrongContent,
    #[error("P2: a write that was reported as refused or conflicting is visible")]
    FailedWriteVisible,
    #[error("P2: one write is visible under a second version")]
    WriteVisibleTwice,
    #[error("P2: two writes have the same version")]
    DuplicateVersion,
    #[error("P2: two saved writes both replace the same older version")]
    LostUpdate,
    #[error("P4: a release fired before its first deadline")]
    EarlyRelease,
    #[error("P4: a record fired twice, or one device received its envelope twice")]
    DuplicateRelease,
    #[error("P4: a due release did not reach a recipient in 10 minutes, or cannot be collected")]
    MissedRelease,
    #[error("P4: a release fired although a saved check-in postponed it")]
    FiredAfterCheckIn,
    #[error("P4: a release fired although a saved overwrite or delete cancelled it")]
    FiredAfterCancel,
    #[error("P4: a release fired although a saved release replaced it")]
    ReplacedReleaseFired,
    #[error("P4: a release reached a recipient that its owner did not name")]
    WrongRecipient,
    #[error("P4: a check-in was reported as saved without valid receipts from 7 distinct members")]
    UnprovenCheckIn,
    #[error("P4: a saved release has no `set` event or no `polling_ended` event")]
    UnobservedRelease,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// What went wrong.
    pub kind: ViolationKind,
    /// The operations that show it, by index in the history.
    pub operations: BTreeMap<usize, HistoryEntry>,
}

/// The result of [`check_history`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    /// Empty if the history keeps P1, P2 and P4.
    pub violations: Vec<Violation>,
    /// The number of [`ViolationKind::LostRecord`] violations, at most one for each record.
    pub lost_record_count: usize,
}

/// An entry and its index in the history.
type IndexedEntry<'a> = (usize, &'a HistoryEntry);

/// The state of a record that a successful operation reported.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Observation {
    version: Option<Version>,
    content_hash: Option<Digest>,
}

/// Checks `entries`, which may be in any order and must include every write to their records.
pub fn check_history(entries: &[HistoryEntry]) -> CheckReport {
    let mut records = BTreeMap::<_, Vec<_>>::new();
    for (index, entry) in entries.iter().enumerate() {
        records.entry(entry.record_id).or_default().push((index, entry));
    }
    let mut records: Vec<_> = records.into_values().collect();
    let core_count = std::thread::available_parallelism().map_or(1, std::num::NonZero::get);
    let chunk_length = records.len().div_ceil(core_count).max(MIN_RECORDS_PER_THREAD);
    let violations: Vec<_> = std::thread::scope(|scope| {
        let chunks = records.chunks_mut(chunk_length);
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| check_records(chunk))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a check panicked")).collect()
    });
    let lost_record_count =
        violations.iter().filter(|violation| violation.kind == ViolationKind::LostRecord).count();
    CheckReport { violations, lost_record_count }
}

fn check_records(records: &mut [Vec<IndexedEntry>]) -> Vec<Violation> {
    let mut violations = Vec::new();
    for operations in records {
        operations.sort_by_key(|(_, entry)| entry.start_us);
        durability::check_record(operations, &mut violations);
        linearizability::check_record(operations, &mut violations);
        release::check_record(operations, &mut violations);
    }
    violations
}

/// Returns `None` unless `entry` is a saved write or a successful read.
fn get_observation(entry: &HistoryEntry) -> Option<Observation> {
    let (version, content_hash) = match entry.action {
        Action::Write { content_hash, outcome: WriteResult::Saved { version, .. } } => {
            (Some(version), content_hash)
        }
        Action::Read { outcome: ReadResult::Found { version, content_hash }, .. } => {
            (Some(version), Some(content_hash))
        }
        Action::Read { outcome: ReadResult::NotFound { version, .. }, .. } => (version, None),
        _ => return None,
    };
    Some(Observation { version, content_hash })
}

impl Violation {
    fn new<'a>(kind: ViolationKind, entries: impl IntoIterator<Item = IndexedEntry<'a>>) -> Self {
        let operations = entries.into_iter().map(|(index, entry)| (index, entry.clone())).collect();
        Self { kind, operations }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.fmt(formatter)?;
        for (index, entry) in &self.operations {
            write!(formatter, "\n  operation {index}: {entry}")?;
        }
        Ok(())
    }
}
