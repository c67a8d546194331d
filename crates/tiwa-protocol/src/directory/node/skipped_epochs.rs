//! The epochs that a peer has never stored, from which an authority attests a restore.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Message, context::Context};
use crate::directory::{Attestation, Directory, Finding, LogOutage};

/// Only the ranges that can matter for a recent or a future outage.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SkippedEpochs {
    ranges: Vec<Range<u64>>,
    /// Whether an operator has discarded this peer's earlier log, which was on another branch.
    pub has_rejoined: bool,
}

/// Returns the epoch that each voter of the last epoch before `outage` had stored.
fn get_base_epoch(outage: &LogOutage) -> u64 {
    outage.first_epoch.saturating_sub(2)
}

impl SkippedEpochs {
    /// Records that this peer went from `previous` directly to `next`.
    pub fn record_update(&mut self, previous: &Directory, next: &Directory) {
        let is_evidence = match previous.epoch() {
            // An empty disk makes no complete seal, but a peer that rejoins keeps its store.
            0 => self.has_rejoined,
            // A recovery epoch has no voters.
            _ => previous.count_recoveries() == next.count_recoveries(),
        };
        let range = previous.epoch() + 1..next.epoch();
        if is_evidence && !range.is_empty() {
            self.ranges.push(range);
        }
        self.ranges.retain(|range| {
            range.end == next.epoch()
                || next.iter_recent_outages().any(|(_, it)| range.contains(&get_base_epoch(it)))
        });
    }
}

/// Attests each recent outage on whose preceding epoch this peer, then an authority, cannot have
/// voted unless it was restored. The log may have replaced it since.
pub(super) fn attest_restores(context: &mut Context) {
    let (directory, own_id) = (context.directory.clone(), context.get_own_peer_id());
    for (key, outage) in directory.iter_recent_outages() {
        let ranges = &context.record_log.skipped_epochs.ranges;
        if ranges.iter().any(|range| range.contains(&get_base_epoch(outage)))
            && own_id.is_some_and(|id| outage.authorities.contains(id))
        {
            // A build without this finding drops the whole message that contains it.
            let finding = Finding::Restore(key);
            let attestation = Attestation::sign(&directory, finding, &context.identity_key);
            context.send_to_authorities(Message::Attest(vec![(finding, attestation)]));
        }
    }
}
