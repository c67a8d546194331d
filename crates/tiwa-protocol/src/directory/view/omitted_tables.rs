//! The public tables that a compact directory lacks. One hash stands for all of them.

use tiwa_crypto::hash::{Digest, hash_value};

use crate::directory::{Directory, extension::TableId};

/// Only peers and operators read these, and they grow with the peers or with time.
pub(super) const OMITTED_TABLES: [TableId; 5] = [
    TableId::Designations,
    TableId::JoinBuckets,
    TableId::Penalties,
    TableId::RevokedCodes,
    TableId::JoinCodes,
];

impl Directory {
    /// Hashes the shard table, and from version 5 of the rules also the [`OMITTED_TABLES`].
    pub(in crate::directory) fn hash_omitted_tables(&self) -> Digest {
        let shards_hash = self.shards.compute_hash();
        if !self.has_rules_v5() {
            return shards_hash;
        }
        let hashes = OMITTED_TABLES.map(|table_id| self.extensions.compute_table_hash(table_id));
        hash_value("tiwa/5/omitted-tables", &(shards_hash, hashes))
    }

    /// Removes the rows that the directory had before it became compact.
    pub(in crate::directory) fn remove_omitted_rows(&mut self) {
        for table_id in OMITTED_TABLES {
            for key in Vec::from_iter(self.extensions.iter_rows(table_id).map(|row| row.0)) {
                self.extensions.remove_row(table_id, key, self.header.number);
            }
        }
    }
}
