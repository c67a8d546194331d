//! Scans a store for late releases and for its fill level, for the operators' log and metrics.

use std::collections::BTreeMap;

use crate::{
    directory::Directory,
    placement::{ConfigurationId, ShardId},
    register::{RecordState, RecordStore},
};

/// Exceeds the two grace periods of a release that fires without the directory.
const OVERDUE_THRESHOLD_MS: u64 = 300_000;

/// Counts the unfired releases of each active configuration in `store` that were due over 5 minutes
/// before `time_ms`. It reads every record's state.
pub fn count_overdue_releases(
    store: &mut dyn RecordStore,
    directory: &Directory,
    time_ms: u64,
) -> BTreeMap<ShardId, usize> {
    let mut counts = BTreeMap::new();
    let mut configurations = Vec::from_iter(store.list_configurations());
    configurations.retain(|&id| directory.is_active_configuration(id));
    for configuration in configurations {
        let states = iter_overdue_states(store, configuration, time_ms);
        if let count @ 1.. = states.filter(|state| state.release.fired_version.is_none()).count() {
            counts.insert(configuration.shard, count);
        }
    }
    counts
}

/// Whether `configuration` has an undelivered release that was due over 5 minutes before `time_ms`.
pub fn has_late_release(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
    time_ms: u64,
) -> bool {
    iter_overdue_states(store, configuration, time_ms).any(|state| !state.release.is_delivered)
}

/// Counts the records of `configuration` without reading them.
pub fn count_shard_records(store: &mut dyn RecordStore, configuration: ConfigurationId) -> usize {
    store.list_configuration(configuration).0.iter().filter(|key| !key.is_metadata()).count()
}

fn iter_overdue_states(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
    time_ms: u64,
) -> impl Iterator<Item = RecordState> {
    let (keys, _) = store.list_configuration(configuration);
    let is_overdue = move |deadline_ms| time_ms.saturating_sub(deadline_ms) > OVERDUE_THRESHOLD_MS;
    (keys.into_iter().filter(|key| !key.is_metadata()))
        .filter_map(move |key| RecordState::load(store, &key).ok())
        .filter(move |state| state.get_deadline_ms().is_some_and(is_overdue))
}
