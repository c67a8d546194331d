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

/// Returns the epochs that each voter of the last and of the second-last epoch before `outage` had
/// stored. Each has its own finding, because different intact authorities may have skipped them.
fn list_base_epochs(key: u32, outage: &LogOutage) -> [(Finding, u64); 2] {
    [(Finding::Restore(key), 2), (Finding::EarlierRestore(key), 3)]
        .map(|(finding, distance)| (finding, outage.first_epoch.saturating_sub(distance)))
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
            let outages = next.iter_recent_outages();
            let mut base_epochs = outages.flat_map(|(key, outage)| list_base_epochs(key, outage));
            range.end + 1 >= next.epoch() || base_epochs.any(|(_, epoch)| range.contains(&epoch))
        });
    }
}

/// Attests each recent outage on whose preceding epoch this peer, then an authority, cannot have
/// voted unless it was restored. The log may have replaced it since.
pub(super) fn attest_restores(context: &mut Context) {
    let (directory, own_id) = (context.directory.clone(), context.get_own_peer_id());
    let mut findings = Vec::new();
    for (key, outage) in directory.iter_recent_outages() {
        let ranges = &context.record_log.skipped_epochs.ranges;
        for (finding, base_epoch) in list_base_epochs(key, outage) {
            if ranges.iter().any(|range| range.contains(&base_epoch))
                && own_id.is_some_and(|id| outage.authorities.contains(id))
            {
                findings.push(finding);
            }
        }
    }
    for finding in findings {
        // A build without this finding drops the whole message that contains it.
        let attestation = Attestation::sign(&directory, finding, &context.identity_key);
        context.send_to_authorities(Message::Attest(vec![(finding, attestation)]));
    }
}
