//! The groups' decision that the missing members of some configurations will never return.

use super::{
    Directory,
    extension::{ExtensionRow, TableId},
};
use crate::placement::{ConfigurationId, ShardId};

/// Most configurations in one decision, which must fit in a message.
pub const MAX_ABANDONED_CONFIGURATIONS: usize = 8192;

impl Directory {
    /// Whether the handoff of `configuration` proceeds with whichever members remain.
    pub fn is_abandoned(&self, configuration: ConfigurationId) -> bool {
        matches!(
            self.extensions.get_row(TableId::AbandonedShards, configuration.shard.0),
            Some(&ExtensionRow::AbandonedShard { number, .. }) if number == configuration.number
        )
    }

    /// Iterates over each shard's latest abandoned configuration, with the Unix time of the decision.
    pub fn iter_abandoned_configurations(&self) -> impl Iterator<Item = (ConfigurationId, u64)> {
        self.extensions.iter_rows(TableId::AbandonedShards).filter_map(|(key, row)| match *row {
            ExtensionRow::AbandonedShard { number, time_ms } => {
                Some((ConfigurationId { shard: ShardId(key), number }, time_ms))
            }
            _ => None,
        })
    }

    /// Skips those of `configurations` that were handed off while the groups signed.
    pub(super) fn abandon_configurations(&mut self, configurations: &[ConfigurationId]) {
        for &id @ ConfigurationId { shard, number } in configurations {
            if self.is_active_configuration(id) {
                let row = ExtensionRow::AbandonedShard { number, time_ms: self.time_ms() };
                self.insert_extension_row(TableId::AbandonedShards, shard.0, row);
            }
        }
    }
}
