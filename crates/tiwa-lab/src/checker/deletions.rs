//! Finds the deletion that explains why a record which once existed is absent.

use tiwa_protocol::register::{Body, Version};

use super::IndexedEntry;
use crate::history::{Action, HistoryEntry, WriteResult};

/// The start time and the version of each deletion whose marker a handoff may have dropped. A deletion
/// that reported no version explains nothing, because it could stand for any later loss.
#[derive(Default)]
pub(super) struct Deletions(Vec<(u64, Version)>);

impl Deletions {
    pub fn new(operations: &[IndexedEntry]) -> Self {
        let deletions = operations.iter().filter_map(|(_, entry)| {
            let Action::Write { content_hash: None, outcome } = &entry.action else { return None };
            let version = match outcome {
                WriteResult::Saved { version, proof, .. } => {
                    (proof.commit.proposal.header.body == Body::Reclaimable).then_some(*version)
                }
                WriteResult::Unknown { version } => *version,
                WriteResult::Crashed | WriteResult::Conflict | WriteResult::Refused => None,
            };
            Some((entry.start_us, version?))
        });
        Self(deletions.collect())
    }

    /// Returns the lowest version from `min_version` on among the deletions that started before
    /// `observer` ended.
    pub fn find_lowest_version(
        &self,
        min_version: Version,
        observer: &HistoryEntry,
    ) -> Option<Version> {
        let started = self.0.iter().filter(|&&(start_us, _)| start_us <= observer.end_us);
        started.map(|&(_, version)| version).filter(|&version| version >= min_version).min()
    }
}
