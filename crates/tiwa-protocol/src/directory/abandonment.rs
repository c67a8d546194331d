//! The groups' decision that the missing members of some configurations will never return.

use super::{
    ActivationProposal, Directory,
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

    /// Whether `configuration` or a later one of its shard was abandoned.
    pub fn has_abandoned_since(&self, configuration: ConfigurationId) -> bool {
        matches!(
            self.extensions.get_row(TableId::AbandonedShards, configuration.shard.0),
            Some(&ExtensionRow::AbandonedShard { number, .. }) if number >= configuration.number
        )
    }

    /// Returns the active configuration that a decision on `configuration` abandons. A handoff while
    /// the groups sign carries the missing members over, as unconfirmed records.
    pub fn find_abandonment_target(
        &self,
        configuration: ConfigurationId,
    ) -> Option<ConfigurationId> {
        let number = self.get_configuration_number(configuration.shard)?;
        (number >= configuration.number).then_some(ConfigurationId { number, ..configuration })
    }

    pub(super) fn abandon_configurations(&mut self, configurations: &[ConfigurationId]) {
        for &id in configurations {
            if let Some(ConfigurationId { shard, number }) = self.find_abandonment_target(id) {
                let row = ExtensionRow::AbandonedShard { number, time_ms: self.time_ms() };
                self.insert_extension_row(TableId::AbandonedShards, shard.0, row);
                let row = ExtensionRow::AbandonmentEpoch { decision_epoch: self.epoch() };
                self.insert_extension_row(TableId::AbandonmentEpochs, shard.0, row);
            }
        }
    }

    /// Abandons the configuration that `proposal` has activated, if its manifest precedes the
    /// decision and so still waits for the missing members.
    pub(super) fn carry_abandonment(&mut self, proposal: &ActivationProposal) {
        let ConfigurationId { shard: ShardId(key), number } = proposal.configuration;
        if let Some(&ExtensionRow::AbandonmentEpoch { decision_epoch }) =
            self.extensions.get_row(TableId::AbandonmentEpochs, key)
            && proposal.epoch < decision_epoch
            && let Some(&ExtensionRow::AbandonedShard { number: abandoned_number, time_ms }) =
                self.extensions.get_row(TableId::AbandonedShards, key)
            && abandoned_number + 1 == number
        {
            let row = ExtensionRow::AbandonedShard { number, time_ms };
            self.insert_extension_row(TableId::AbandonedShards, key, row);
        }
    }
}
