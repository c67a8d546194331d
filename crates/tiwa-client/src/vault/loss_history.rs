//! When this device learned of the network's latest loss of data, and what it had cached by then.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Vault, VaultError, index::Index};
use crate::{DataLoss, Version};

const HISTORY_FILE_NAME: &str = "loss-history";
/// A loss stays recent for this long. Affected records report it until they are overwritten.
const NOTICE_PERIOD_MS: u64 = 30 * 86_400_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct LossHistory {
    /// By the time of each loss, the network time at which this device learned of it.
    discovery_times_ms: BTreeMap<u64, u64>,
    /// The time of the latest loss that the directory has recorded.
    recorded_loss_ms: Option<u64>,
    /// The versions that were cached before this device learned of that loss, by record index.
    earlier_versions: BTreeMap<u64, Version>,
}

impl Vault {
    /// Lists the losses of which this device has learned in the last 30 days, however old they are.
    pub fn list_recent_losses(&self) -> Vec<DataLoss> {
        let (network, history) = (self.network(), self.update_loss_history());
        let mut losses = network.list_data_losses();
        losses.retain(|loss| {
            let discovery_ms = history.discovery_times_ms.get(&loss.time_ms());
            discovery_ms.is_none_or(|it| network.directory().time_ms() < it + NOTICE_PERIOD_MS)
        });
        losses
    }

    /// Updates the index after the history, so that no later version counts as an earlier one.
    pub(super) fn update_index(&self, update: impl Fn(&mut Index)) -> Result<Index, VaultError> {
        self.update_loss_history();
        self.state.update_index(update)
    }

    pub(super) fn is_cached_before_loss(&self, record_index: u64, version: Version) -> bool {
        self.update_loss_history().earlier_versions.get(&record_index) == Some(&version)
    }

    /// A disk error gives an empty history, by which every loss is recent and no version precedes it.
    fn update_loss_history(&self) -> LossHistory {
        let network = self.network();
        let losses = network.list_data_losses();
        if losses.is_empty() {
            return LossHistory::default();
        }
        let directory = network.directory();
        let rollbacks = directory.iter_outages().filter(|outage| outage.is_rollback);
        let abandonments = directory.iter_abandoned_configurations().map(|(_, time_ms)| time_ms);
        let recorded_loss_ms = rollbacks.map(|outage| outage.end_ms).chain(abandonments).max();
        let update = |history: &mut LossHistory| {
            for loss in &losses {
                let entry = history.discovery_times_ms.entry(loss.time_ms());
                entry.or_insert(directory.time_ms());
            }
            if recorded_loss_ms > history.recorded_loss_ms
                && let Ok(Index { records, .. }) = self.state.load_index()
            {
                history.recorded_loss_ms = recorded_loss_ms;
                history.earlier_versions =
                    records.iter().map(|(&key, record)| (key, record.version)).collect();
            }
        };
        self.state.update_cache(HISTORY_FILE_NAME, update).unwrap_or_default()
    }
}
