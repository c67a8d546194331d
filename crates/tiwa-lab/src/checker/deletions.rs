//! Finds the deletion that explains why a record which once existed is absent.

use tiwa_protocol::register::{Body, Version};

use super::IndexedEntry;
use crate::history::{Action, HistoryEntry, WriteResult};

struct Deletion {
    start_us: u64,
    version: Version,
    /// The configuration that saved the marker, or a lower bound if the outcome is unknown.
    configuration_number: u64,
}

/// Each deletion whose marker a handoff may have dropped. A deletion that reported no version
/// explains nothing, because it could stand for any later loss.
#[derive(Default)]
pub(super) struct Deletions(Vec<Deletion>);

impl Deletions {
    pub fn new(operations: &[IndexedEntry]) -> Self {
        let deletions = operations.iter().filter_map(|(_, entry)| {
            let Action::Write { content_hash: None, outcome } = &entry.action else { return None };
            let (version, configuration_number) = match outcome {
                WriteResult::Saved { version, proof, configuration } => {
                    (proof.commit.proposal.header.body == Body::Reclaimable)
                        .then_some((*version, configuration.id.number))
                }
                WriteResult::Unknown { version } => {
                    version.map(|version| (version, version.generation()))
                }
                WriteResult::Crashed | WriteResult::Conflict | WriteResult::Refused => None,
            }?;
            Some(Deletion { start_us: entry.start_us, version, configuration_number })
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
        self.iter_candidates(min_version, observer).map(|deletion| deletion.version).min()
    }

    /// Whether a deletion from `min_version` on can have been reclaimed before `writer` created the
    /// record in `generation`. That takes 2 handoffs, of which only 1 can follow `generation`.
    pub fn allows_recreation(
        &self,
        min_version: Version,
        writer: &HistoryEntry,
        generation: u64,
    ) -> bool {
        self.iter_candidates(min_version, writer).any(|deletion| {
            deletion.version.generation() < generation && deletion.configuration_number < generation
        })
    }

    fn iter_candidates(
        &self,
        min_version: Version,
        observer: &HistoryEntry,
    ) -> impl Iterator<Item = &Deletion> {
        let end_us = observer.end_us;
        (self.0.iter())
            .filter(move |deletion| deletion.start_us <= end_us && deletion.version >= min_version)
    }
}
