//! The epochs that an authority has never stored, from which it attests a restore.

use std::ops::Range;

use super::context::Context;
use crate::directory::{Directory, Finding};

/// A restore shows in the first updates after a start, so later ranges are dropped.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct SkippedEpochs(Vec<Range<u64>>);

impl SkippedEpochs {
    /// Records that this authority went from `previous` directly to `next`.
    pub fn record_update(&mut self, previous: &Directory, next: &Directory) {
        let range = previous.epoch() + 1..next.epoch();
        // An empty disk makes no complete seal, and a recovery epoch has no voters.
        if !range.is_empty()
            && self.0.len() < MAX_RANGE_COUNT
            && previous.epoch() > 0
            && previous.count_recoveries() == next.count_recoveries()
        {
            self.0.push(range);
        }
    }

    /// Lists a finding for each recent outage on whose preceding epoch this authority cannot have
    /// voted, unless it was restored.
    pub fn list_findings(&self, context: &Context) -> Vec<Finding> {
        let outages = context.directory.iter_recent_outages().filter(|(_, outage)| {
            let base_epoch = outage.first_epoch.saturating_sub(2);
            self.0.iter().any(|range| range.contains(&base_epoch))
                && context.get_own_peer_id().is_some_and(|id| outage.authorities.contains(id))
        });
        outages.map(|(key, _)| Finding::Restore(key)).collect()
    }
}
