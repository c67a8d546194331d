//! How long a member has served a shard, which limits the delay that outages cause.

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

/// Repeated outages delay a release by at most this many minutes of service.
const MAX_DELAY_MINUTES: usize = 7;
const MINUTE: Duration = Duration::from_secs(60);

/// It is stored. A new format needs a new row.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ServiceHistory {
    /// The network times at which the latest minutes of service ended, oldest first.
    minute_ends_ms: [u64; MAX_DELAY_MINUTES],
    current_minute: Duration,
}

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

    pub fn add_service(&mut self, duration: Duration, time_ms: u64) {
        self.current_minute += duration;
        if self.current_minute >= MINUTE {
            self.current_minute -= MINUTE;
            self.minute_ends_ms[0] = time_ms;
            self.minute_ends_ms.rotate_left(1);
        }
    }

    /// Whether outages may no longer delay a release that was due at `deadline_ms`.
    pub fn is_delay_exhausted(&self, deadline_ms: u64) -> bool {
        deadline_ms <= self.minute_ends_ms[0]
    }

    pub fn has_service_after(&self, time_ms: u64) -> bool {
        self.minute_ends_ms[MAX_DELAY_MINUTES - 1] > time_ms
    }
}

fn get_row_key(configuration: ConfigurationId) -> RecordKey {
    RecordKey::for_metadata(configuration, hash_value("tiwa/1/service-history-row", &()))
}
