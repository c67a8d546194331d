//! The certified tables that were added after stored format 1.
//!
//! A table exists from its first row, so a state without it keeps its encoding and its hash. To add
//! one, append a variant to [`TableId`] and to [`ExtensionRow`]. Never reorder or edit a variant.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::{Digest, hash_value};

use super::{
    designation::DesignationRecord,
    table::{Table, TableDelta},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum TableId {
    /// Keyed by the version of the rules that derive epochs.
    RuleVersions,
    /// Keyed by the ID of a listed or former peer.
    DesignatedPeers,
    /// Keyed in order of first inclusion. No row is ever removed.
    Designations,
    /// Keyed by group ID.
    JoinBuckets,
}

/// One variant for each [`TableId`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ExtensionRow {
    RuleVersion { first_epoch: u64 },
    DesignatedPeer,
    Designation(DesignationRecord),
    JoinBucket { full_at_ms: u64 },
}

/// The changed tables.
pub(super) type ExtensionDelta = BTreeMap<TableId, TableDelta<ExtensionRow>>;

/// Clients and peers both hold these tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Extensions(BTreeMap<TableId, Table<ExtensionRow>>);

impl Extensions {
    pub fn get_row(&self, table_id: TableId, key: u32) -> Option<&ExtensionRow> {
        self.0.get(&table_id)?.get(key)
    }

    pub fn iter_rows(&self, table_id: TableId) -> impl Iterator<Item = (u32, &ExtensionRow)> {
        self.0.get(&table_id).into_iter().flat_map(Table::iter)
    }

    pub fn insert_row(&mut self, table_id: TableId, key: u32, row: ExtensionRow, epoch: u64) {
        self.0.entry(table_id).or_default().insert(key, row, epoch);
    }

    pub fn remove_row(&mut self, table_id: TableId, key: u32, epoch: u64) {
        if let Some(table) = self.0.get_mut(&table_id) {
            table.remove(key, epoch);
        }
    }

    /// Chains the hash of each table that has a row onto `base_hash`.
    pub fn extend_hash(&self, base_hash: Digest) -> Digest {
        let tables = self.0.iter().filter(|(_, table)| table.iter().next().is_some());
        tables.fold(base_hash, |hash, (table_id, table)| {
            hash_value("tiwa/2/extension-table", &(hash, table_id, table.compute_hash()))
        })
    }

    pub fn compute_delta(&self, base_epoch: u64) -> ExtensionDelta {
        let deltas = self.0.iter().map(|(&id, table)| (id, table.compute_delta(base_epoch)));
        deltas.filter(|(_, delta)| !delta.is_empty()).collect()
    }

    pub fn apply_delta(&mut self, delta: &ExtensionDelta, old_epoch: u64, new_epoch: u64) {
        for &table_id in delta.keys() {
            self.0.entry(table_id).or_default();
        }
        let empty_delta = TableDelta::default();
        for (table_id, table) in &mut self.0 {
            table.apply_delta(delta.get(table_id).unwrap_or(&empty_delta), old_epoch, new_epoch);
        }
    }
}
