//! P1: a saved write has 7 receipts, and the record is still readable at the end.

use std::collections::BTreeSet;

use super::{IndexedEntry, Violation, ViolationKind, deletions::Deletions, get_observation};
use crate::history::{Action, HistoryEntry, WriteResult};

/// Independent of the protocol's constant, so that lowering that one fails the check.
pub(super) const REQUIRED_RECEIPT_COUNT: usize = 7;

/// `operations` are those of one record, in order of start time.
pub(super) fn check_record(operations: &[IndexedEntry], violations: &mut Vec<Violation>) {
    for &operation in operations {
        violations.extend(check_proof(operation.1).map(|kind| Violation::new(kind, [operation])));
    }
    violations.extend(check_final_read(operations));
}

fn check_proof(entry: &HistoryEntry) -> Option<ViolationKind> {
    let Action::Write { content_hash, outcome } = &entry.action else { return None };
    let WriteResult::Saved { version, proof, configuration, .. } = outcome else { return None };
    let proposal = &proof.commit.proposal;
    let is_valid = proposal.version() == *version
        && proposal.size_class().is_some() == content_hash.is_some()
        && proof.commit.clone().verify(&entry.record_id, configuration.id).is_ok()
        && proof.receipts.iter().all(|receipt| receipt.verify(proposal, configuration).is_ok());
    if !is_valid {
        return Some(ViolationKind::InvalidProof);
    }
    let seats = proof.receipts.iter().map(|receipt| configuration.get_seat(receipt.member_index));
    let signers: BTreeSet<_> = seats.map(|seat| seat.identity_key).collect();
    (signers.len() < REQUIRED_RECEIPT_COUNT).then_some(ViolationKind::TooFewReceipts)
}

/// Compares the last final read with the highest saved write, so a refused one may be retried.
fn check_final_read(operations: &[IndexedEntry]) -> Option<Violation> {
    let (write, saved) = operations
        .iter()
        .filter(|(_, entry)| matches!(entry.action, Action::Write { .. }))
        .filter_map(|&write| Some((write, get_observation(write.1)?)))
        .max_by_key(|(_, saved)| saved.version)?;
    let final_read = operations.iter().rfind(|(_, entry)| {
        matches!(entry.action, Action::Read { is_final: true, .. })
            && entry.start_us >= write.1.end_us
    });
    let Some(&read) = final_read else {
        return Some(Violation::new(ViolationKind::MissingFinalRead, [write]));
    };
    let deletion = Deletions::new(operations).find_lowest_version(saved.version?, read.1);
    let is_readable = get_observation(read.1).is_some_and(|returned| {
        returned == saved
            || returned.version > saved.version
            || (returned.version.is_none() && deletion.is_some())
    });
    (!is_readable).then(|| Violation::new(ViolationKind::LostRecord, [write, read]))
}
