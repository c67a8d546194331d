//! P2: the operations of a record are linearizable in the order of its versions.
//!
//! Every result names its version, so no search is needed. It is enough that each returned version
//! has exactly one write, and that versions never decrease in real time.

use std::collections::{BTreeMap, VecDeque};

use tiwa_crypto::hash::Digest;
use tiwa_protocol::register::Version;

use super::{IndexedEntry, Violation, ViolationKind, deletions::Deletions, get_observation};
use crate::history::{Action, WriteResult};

/// `operations` are those of one record, in order of start time.
pub(super) fn check_record(operations: &[IndexedEntry], violations: &mut Vec<Violation>) {
    let visible_writes = match_reads_to_writes(operations, violations);
    check_real_time_order(operations, &visible_writes, violations);
    check_replaced_versions(operations, violations);
}

/// The writes of one record. A content hash of `None` is a delete.
#[derive(Default)]
struct WriteIndex<'a> {
    by_version: BTreeMap<Version, (IndexedEntry<'a>, Option<Digest>)>,
    /// Writes that may have taken effect under any one version, in order of start time.
    unversioned: BTreeMap<Option<Digest>, VecDeque<IndexedEntry<'a>>>,
    /// The violation to report if a content appears under a version that no write accounts for.
    by_content: BTreeMap<Option<Digest>, (IndexedEntry<'a>, ViolationKind)>,
}

impl<'a> WriteIndex<'a> {
    fn new(operations: &[IndexedEntry<'a>], violations: &mut Vec<Violation>) -> Self {
        let mut index = Self::default();
        for &write in operations {
            let Action::Write { content_hash, ref outcome } = write.1.action else { continue };
            let mut kind = ViolationKind::WriteVisibleTwice;
            match *outcome {
                WriteResult::Saved { version, .. }
                | WriteResult::Unknown { version: Some(version), .. } => {
                    let duplicate = index.by_version.insert(version, (write, content_hash));
                    violations.extend(duplicate.map(|(other, _)| {
                        Violation::new(ViolationKind::DuplicateVersion, [other, write])
                    }));
                }
                WriteResult::Unknown { version: None, .. } | WriteResult::Crashed => {
                    index.unversioned.entry(content_hash).or_default().push_back(write);
                }
                WriteResult::Conflict | WriteResult::Refused => {
                    kind = ViolationKind::FailedWriteVisible;
                }
            }
            index.by_content.insert(content_hash, (write, kind));
        }
        index
    }

    /// Returns the write of `version` and its content hash. A version that no write reported is
    /// assigned to the earliest unversioned write of `content_hash`.
    fn claim_write(
        &mut self,
        version: Version,
        content_hash: Option<Digest>,
    ) -> Option<(IndexedEntry<'a>, Option<Digest>)> {
        if let Some(&write) = self.by_version.get(&version) {
            return Some(write);
        }
        let write = (self.unversioned.get_mut(&content_hash)?.pop_front()?, content_hash);
        self.by_version.insert(version, write);
        Some(write)
    }
}

/// Returns the version of each write that a read returned, by the write's index.
fn match_reads_to_writes(
    operations: &[IndexedEntry],
    violations: &mut Vec<Violation>,
) -> BTreeMap<usize, Version> {
    let mut writes = WriteIndex::new(operations, violations);
    let mut reads: Vec<_> = operations
        .iter()
        .filter(|(_, entry)| matches!(entry.action, Action::Read { .. }))
        .filter_map(|&read| Some((read, get_observation(read.1)?)))
        .collect();
    // Among unversioned writes of equal content, giving the lowest version to the earliest start
    // satisfies the real-time order whenever any assignment does.
    reads.sort_by_key(|(_, returned)| returned.version);
    let mut visible_writes = BTreeMap::new();
    for (read, returned) in reads {
        let Some(version) = returned.version else { continue };
        match writes.claim_write(version, returned.content_hash) {
            Some(((index, _), content_hash)) if content_hash == returned.content_hash => {
                visible_writes.insert(index, version);
            }
            Some((write, _)) => {
                violations.push(Violation::new(ViolationKind::WrongContent, [write, read]));
            }
            None => violations.push(match writes.by_content.get(&returned.content_hash) {
                Some(&(write, kind)) => Violation::new(kind, [write, read]),
                None => Violation::new(ViolationKind::WrongContent, [read]),
            }),
        }
    }
    visible_writes
}

/// Compares each operation with the highest version that was reported before it started.
fn check_real_time_order(
    operations: &[IndexedEntry],
    visible_writes: &BTreeMap<usize, Version>,
    violations: &mut Vec<Violation>,
) {
    let mut by_end_time: BTreeMap<_, _> = (operations.iter())
        .filter_map(|&operation @ (index, entry)| {
            Some(((entry.end_us, index), (operation, get_observation(entry)?.version?)))
        })
        .collect();
    let (deletions, mut highest) = (Deletions::new(operations), None);
    for &(index, entry) in operations {
        while let Some(first) = by_end_time.first_entry().filter(|it| it.key().0 < entry.start_us) {
            let (ended, version) = first.remove();
            if highest.is_none_or(|(_, highest_version)| version > highest_version) {
                highest = Some((ended, version));
            }
        }
        let Some((earlier, earlier_version)) = highest else { continue };
        let mut reported_version = get_observation(entry).map(|observation| observation.version);
        if reported_version == Some(None)
            && let Some(version) = deletions.find_lowest_version(earlier_version, entry)
        {
            reported_version = Some(Some(version));
            by_end_time.insert((entry.end_us, index), ((index, entry), version));
        }
        let kind = match entry.action {
            Action::Read { .. } => reported_version
                .is_some_and(|version| version < Some(earlier_version))
                .then_some(ViolationKind::StaleRead),
            Action::Write { .. } => reported_version
                .flatten()
                .or(visible_writes.get(&index).copied())
                .is_some_and(|version| version <= earlier_version)
                .then_some(ViolationKind::StaleWrite),
            Action::Release { .. } => None,
        };
        violations.extend(kind.map(|kind| Violation::new(kind, [earlier, (index, entry)])));
    }
}

/// Each saved write must replace the previous saved version, a later one, or its reclaimed deletion.
fn check_replaced_versions(operations: &[IndexedEntry], violations: &mut Vec<Violation>) {
    let mut saved_writes = BTreeMap::new();
    for &write in operations {
        if let Action::Write {
            outcome: WriteResult::Saved { version, proof, configuration, .. },
            ..
        } = &write.1.action
        {
            let replaces = proof.commit.proposal.header.replaces;
            saved_writes.insert(*version, (write, replaces, configuration.id.number));
        }
    }
    let deletions = Deletions::new(operations);
    for ((&version, &(lower, ..)), (higher_version, &(higher, replaces, number))) in
        saved_writes.iter().zip(saved_writes.iter().skip(1))
    {
        if replaces < Some(version)
            && !deletions.allows_recreation(version, higher.1, higher_version.generation(), number)
        {
            violations.push(Violation::new(ViolationKind::LostUpdate, [lower, higher]));
        }
    }
}
