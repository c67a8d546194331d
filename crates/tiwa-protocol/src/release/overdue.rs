//! Finds the releases that wait for a stalled directory, for the operator's log.

use std::collections::BTreeMap;

use crate::{
    directory::Directory,
    placement::ShardId,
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
        let (keys, _) = store.list_configuration(configuration);
        for key in keys.iter().filter(|key| !key.is_metadata()) {
            if let Ok(state) = RecordState::load(store, key)
                && state.release.fired_version.is_none()
                && let Some(deadline_ms) = state.get_deadline_ms()
                && time_ms.saturating_sub(deadline_ms) > OVERDUE_THRESHOLD_MS
            {
                *counts.entry(configuration.shard).or_default() += 1;
            }
        }
    }
    counts
}
