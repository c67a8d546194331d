//! The switches to versions 3 to 5 of the rules that derive an epoch.
//!
//! An upgraded authority may hold a lock on a block of an earlier build, so a block that such a build
//! can decode must derive the same epoch in this one. Each version therefore starts with a statement
//! that earlier builds cannot decode. For version 5 that is the announcement of any peer that starts.

use super::{
    Directory,
    extension::{ExtensionRow, TableId},
};

impl Directory {
    /// Whether guard selection keeps spare storage peers.
    pub(super) fn has_rules_v3(&self) -> bool {
        self.has_rules(3)
    }

    /// Whether guard selection ignores the peers that have stated a link outage.
    pub(super) fn has_rules_v4(&self) -> bool {
        self.has_rules(4)
    }

    /// Whether the log follows the rules of this build.
    pub fn has_rules_v5(&self) -> bool {
        self.has_rules(5)
    }

    /// Returns the first epoch of version 5.
    pub(super) fn get_rules_v5_epoch(&self) -> Option<u64> {
        match self.extensions.get_row(TableId::RuleVersions, 5)? {
            &ExtensionRow::RuleVersion { first_epoch } => Some(first_epoch),
            _ => None,
        }
    }

    pub(super) fn has_rules(&self, version: u32) -> bool {
        self.extensions.get_row(TableId::RuleVersions, version).is_some()
    }

    /// Starts `last_version`, and the versions from 3 that it extends.
    pub(super) fn start_rules(&mut self, last_version: u32) {
        for version in 3..=last_version {
            if !self.has_rules(version) {
                let row = ExtensionRow::RuleVersion { first_epoch: self.epoch() };
                self.insert_extension_row(TableId::RuleVersions, version, row);
            }
        }
    }
}
