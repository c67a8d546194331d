//! Finds the deletion that explains why a record which once existed is absent.

use tiwa_protocol::register::{Body, Version};

use super::IndexedEntry;
use crate::history::{Action, HistoryEntry, ReadResult, WriteResult};

/// The first handoff carries a deletion's marker, and the second drops it.
const RECLAIMING_HANDOFF_COUNT: u64 = 2;

struct Deletion {
    start_us: u64,
    version: Version,
    /// The earliest configuration in which the marker can have been committed.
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
                WriteResult::Saved {
                    version,
                    proof,
                    configuration,
                    first_configuration_number,
                } => (proof.commit.proposal.header.body == Body::Reclaimable).then_some((
                    *version,
                    first_configuration_number.unwrap_or(configuration.id.number),
                )),
                WriteResult::Unknown { version, configuration_number } => version
                    .map(|version| (version, version.generation().max(*configuration_number))),
                WriteResult::Crashed | WriteResult::Conflict | WriteResult::Refused => None,
            }?;
            Some(Deletion { start_us: entry.start_us, version, configuration_number })
        });
        Self(deletions.collect())
    }

    /// Returns the lowest version from `min_version` on among the deletions that can have been
    /// reclaimed in the configuration in which `read` found no record.
    pub fn find_lowest_version(
        &self,
        min_version: Version,
        read: &HistoryEntry,
    ) -> Option<Version> {
        let Action::Read { outcome: ReadResult::NotFound { configuration_number, .. }, .. } =
            read.action
        else {
            return None;
        };
        let candidates = self.iter_candidates(min_version, read, configuration_number);
        candidates.map(|deletion| deletion.version).min()
    }

    /// Whether a deletion from `min_version` on can have been reclaimed before `writer` created the
    /// record in `generation`, in a configuration up to `configuration_number`. Only 1 of the 2
    /// handoffs can follow `generation`.
    pub fn allows_recreation(
        &self,
        min_version: Version,
        writer: &HistoryEntry,
        generation: u64,
        configuration_number: u64,
    ) -> bool {
        let configuration_number = configuration_number.min(generation + 1);
        self.iter_candidates(min_version, writer, configuration_number)
            .any(|deletion| deletion.version.generation() < generation)
    }

    /// Iterates over the deletions from `min_version` on that started before `observer` ended, and
    /// that 2 handoffs separate from `configuration_number`.
    fn iter_candidates(
        &self,
        min_version: Version,
        observer: &HistoryEntry,
        configuration_number: u64,
    ) -> impl Iterator<Item = &Deletion> {
        let end_us = observer.end_us;
        self.0.iter().filter(move |deletion| {
            deletion.start_us <= end_us
                && deletion.version >= min_version
                && configuration_number.saturating_sub(deletion.configuration_number)
                    >= RECLAIMING_HANDOFF_COUNT
        })
    }
}
