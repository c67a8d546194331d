//! The switch to version 3 of the rules that derive an epoch, which keeps spare storage peers.
//!
//! A block that a version 2 build can decode must derive the same epoch in this build. Version 3
//! therefore starts with a statement that such a build cannot decode, and that the authorities submit.

use super::{
    Directory,
    extension::{ExtensionRow, TableId},
};

const VERSION: u32 = 3;

impl Directory {
    pub(super) fn has_rules_v3(&self) -> bool {
        self.extensions.get_row(TableId::RuleVersions, VERSION).is_some()
    }

    /// Only stable addresses can make so many guards, or so many in one group, that repair stops.
    pub(super) fn needs_rules_v3(&self) -> bool {
        !self.has_rules_v3() && self.iter_stable_addresses().next().is_some()
    }

    pub(super) fn start_rules_v3(&mut self) {
        let row = ExtensionRow::RuleVersion { first_epoch: self.epoch() };
        self.insert_extension_row(TableId::RuleVersions, VERSION, row);
    }
}
