//! The public tables and the peers' fields that a compact directory lacks. One hash stands for all of them.

use tiwa_crypto::hash::{Digest, hash_value};

use crate::directory::{Directory, PeerInfo, PeerStatus, extension::TableId};

/// Only peers and operators read these, and they grow with the peers or with time.
pub(super) const OMITTED_TABLES: [TableId; 5] = [
    TableId::Designations,
    TableId::JoinBuckets,
    TableId::Penalties,
    TableId::RevokedCodes,
    TableId::JoinCodes,
];

impl PeerInfo {
    /// Returns the row as a compact directory holds it: without the times that only validation reads,
    /// and without the onion key of a peer at which no circuit may end.
    pub(super) fn project_for_client(&self) -> Self {
        Self {
            onion_key: self.onion_key.filter(|_| self.status == PeerStatus::Active),
            status_changed_ms: self.admitted_ms,
            statement_epoch: 0,
            ..self.clone()
        }
    }
}

impl Directory {
    /// Hashes the peer table as a client holds it.
    pub(in crate::directory) fn hash_client_peers(&self) -> Digest {
        match self.has_rules_v5() && !self.is_compact() {
            true => self.peers.compute_projected_hash(PeerInfo::project_for_client),
            false => self.peers.compute_hash(),
        }
    }

    /// Gives the peers a client's rows, before the directory becomes compact.
    pub(in crate::directory) fn project_peers(&mut self) {
        for (key, peer) in self.peers.clone().iter() {
            self.peers.insert(key, peer.project_for_client(), self.header.number);
        }
    }

    /// Hashes the shard table, and from version 5 of the rules also the whole peer table and the
    /// [`OMITTED_TABLES`].
    pub(in crate::directory) fn hash_omitted_tables(&self) -> Digest {
        let shards_hash = self.shards.compute_hash();
        if !self.has_rules_v5() {
            return shards_hash;
        }
        let hashes = OMITTED_TABLES.map(|table_id| self.extensions.compute_table_hash(table_id));
        hash_value("tiwa/5/omitted-tables", &(shards_hash, self.peers.compute_hash(), hashes))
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
