//! How long a committee has served since a deadline, which limits the delay that outages cause.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::hash_value,
};

use crate::{
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
};

/// Service is sampled at multiples of this network time, so that all members' samples coincide.
pub(super) const SAMPLE_INTERVAL_MS: u64 = 5000;
/// Outages delay a release until its committee has served for this many samples: 6.5 minutes.
pub(super) const BUDGET_SAMPLE_COUNT: usize = 78;

/// The latest times at which the shard served, each with whether other members may rely on it.
///
/// It is stored. A new format needs a new row.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ServiceHistory(BTreeMap<u64, bool>);

impl ServiceHistory {
    /// Loads each shard's latest readable row. A missing one can only lengthen a delay.
    pub fn load_all(store: &mut dyn RecordStore) -> BTreeMap<ShardId, Self> {
        let mut histories = BTreeMap::new();
        for configuration in store.list_configurations() {
            if let Ok(Some(bytes)) = store.get_record(&get_row_key(configuration))
                && let Ok(history) = decode(&bytes)
            {
                histories.insert(configuration.shard, history);
            }
        }
        histories
    }

    pub fn save(&self, store: &mut dyn RecordStore, configuration: ConfigurationId) {
        store.put_record(&get_row_key(configuration), &encode(self));
    }

    /// Records service for the `duration` that ends at `time_ms`.
    pub fn add_service(&mut self, duration: Duration, time_ms: u64, is_certain: bool) {
        let start_ms = time_ms.saturating_sub(duration.as_millis() as u64);
        let indexes = start_ms / SAMPLE_INTERVAL_MS + 1..=time_ms / SAMPLE_INTERVAL_MS;
        self.add_samples(indexes.map(|index| index * SAMPLE_INTERVAL_MS), is_certain);
    }

    pub fn add_samples(&mut self, times_ms: impl IntoIterator<Item = u64>, is_certain: bool) {
        for time_ms in times_ms {
            *self.0.entry(time_ms).or_default() |= is_certain;
            if self.0.len() > BUDGET_SAMPLE_COUNT {
                self.0.pop_first();
            }
        }
    }

    pub fn list_certain_samples(&self) -> Vec<u64> {
        self.0.iter().filter(|&(_, &is_certain)| is_certain).map(|(&time_ms, _)| time_ms).collect()
    }

    /// Whether outages may no longer delay a release that was due at `deadline_ms`.
    pub fn is_delay_exhausted(&self, deadline_ms: u64) -> bool {
        self.0.len() >= BUDGET_SAMPLE_COUNT && self.0.range(..deadline_ms).next().is_none()
    }

    pub fn has_service_after(&self, time_ms: u64) -> bool {
        self.0.last_key_value().is_some_and(|(&latest_ms, _)| latest_ms > time_ms)
    }
}

fn get_row_key(configuration: ConfigurationId) -> RecordKey {
    RecordKey::for_metadata(configuration, hash_value("tiwa/2/service-history-row", &()))
}
