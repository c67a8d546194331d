//! The deletion markers of recent manifests. They show a writer that its commit was not reclaimed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tiwa_crypto::keys::RecordId;

use super::{Member, Proposal, Version};
use crate::{
    placement::{ConfigurationId, ShardId},
    time::MonotonicTime,
};

/// Most manifests of one shard that a member remembers.
const MAX_MANIFEST_COUNT: usize = 8;
/// How long it remembers each.
const RETENTION: Duration = Duration::from_secs(600);

/// For each shard, manifests with consecutive numbers. Kept in memory only.
#[derive(Default)]
pub(super) struct MarkerHistory {
    manifests: BTreeMap<ShardId, VecDeque<ManifestMarkers>>,
}

struct ManifestMarkers {
    number: u64,
    expires_at: MonotonicTime,
    versions: BTreeMap<RecordId, Version>,
}

impl Member {
    /// Remembers the reclaimable markers of the manifest of `configuration`, which must confirm that
    /// every record without an entry is absent.
    pub(crate) fn record_markers(
        &mut self,
        configuration: ConfigurationId,
        versions: BTreeMap<RecordId, Version>,
        now: MonotonicTime,
    ) {
        let ConfigurationId { shard, number } = configuration;
        let manifests = self.marker_history.manifests.entry(shard).or_default();
        manifests.pop_back_if(|latest| latest.number == number);
        if manifests.back().is_some_and(|latest| latest.number + 1 != number) {
            manifests.clear();
        }
        if manifests.len() == MAX_MANIFEST_COUNT {
            manifests.pop_front();
        }
        manifests.push_back(ManifestMarkers { number, expires_at: now + RETENTION, versions });
    }
}

impl MarkerHistory {
    pub fn remove_expired(&mut self, now: MonotonicTime) {
        self.manifests.retain(|_, manifests| {
            manifests.retain(|manifest| now < manifest.expires_at);
            !manifests.is_empty()
        });
    }

    /// Returns the number of the earliest configuration since which no handoff can have dropped a
    /// marker that followed `proposal`. Without a history, that is the proposal's own configuration.
    pub fn find_unreclaimed_since(&self, proposal: &Proposal) -> u64 {
        let ConfigurationId { shard, number } = proposal.configuration;
        let manifests = (self.manifests.get(&shard))
            .filter(|manifests| manifests.back().is_some_and(|latest| latest.number == number));
        let has_no_later_marker = |manifest: &&ManifestMarkers| {
            manifest.versions.get(&proposal.record_id()) < Some(&proposal.version())
        };
        let earliest = manifests.into_iter().flatten().rev().take_while(has_no_later_marker).last();
        earliest.map_or(number, |manifest| manifest.number)
    }
}
