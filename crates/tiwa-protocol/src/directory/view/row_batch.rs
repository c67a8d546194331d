//! Packed rows of the large tables of a compact directory.

use serde::{Deserialize, Serialize};

use super::{
    ShardSummary,
    column::{Column, KeyList},
    extension_rows::ExtensionRows,
    peer_rows::PeerRows,
};
use crate::directory::{
    Directory, PeerInfo,
    extension::{ExtensionRow, TableId},
};

/// Unverified rows of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::directory) struct RowBatch(Rows);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Rows {
    Summaries { shards: KeyList, numbers: Column, orders: Column },
    Peers(Box<PeerRows>),
    Extension(ExtensionRows),
}

impl RowBatch {
    pub(in crate::directory) fn pack_summaries(rows: &[(u32, ShardSummary)]) -> Self {
        Self(Rows::Summaries {
            shards: KeyList::pack(rows.iter().map(|&(key, _)| key)),
            numbers: Column::pack(rows.iter().map(|(_, summary)| summary.number)),
            orders: Column::pack(rows.iter().map(|(_, summary)| summary.order.into())),
        })
    }

    pub(super) fn pack_peers(rows: &[(u32, &PeerInfo)], known_until_ms: u64) -> Self {
        Self(Rows::Peers(PeerRows::pack(rows, known_until_ms).into()))
    }

    pub(super) fn pack_extension(table_id: TableId, rows: &[(u32, &ExtensionRow)]) -> Self {
        Self(Rows::Extension(ExtensionRows::pack(table_id, rows)))
    }

    /// Returns an upper bound on the memory that the unpacked rows occupy.
    pub(super) fn estimate_unpacked_bytes(&self) -> usize {
        match &self.0 {
            Rows::Summaries { shards, .. } => shards.count_keys() * 32,
            Rows::Peers(rows) => rows.count_rows() * 2 * size_of::<PeerInfo>(),
            Rows::Extension(rows) => rows.count_rows() * 256,
        }
    }

    /// Writes the rows into the compact `directory`. Returns `None` if they are malformed.
    pub(in crate::directory) fn insert_rows(&self, directory: &mut Directory) -> Option<()> {
        match &self.0 {
            Rows::Summaries { shards, numbers, orders } => {
                let (keys, row_count) = (shards.unpack()?, shards.count_keys());
                let fields = numbers.unpack(row_count)?.into_iter().zip(orders.unpack(row_count)?);
                let summaries =
                    fields.map(|(number, order)| ShardSummary { number, order: order as u32 });
                directory.summaries.get_mut()?.insert_rows(keys.into_iter().zip(summaries));
            }
            Rows::Peers(rows) => {
                for (key, peer) in rows.unpack(&directory.peers)? {
                    directory.peers.insert(key, peer, directory.header.number);
                }
            }
            Rows::Extension(rows) => {
                for (key, row) in rows.unpack()? {
                    directory.insert_extension_row(rows.table_id, key, row);
                }
            }
        }
        Some(())
    }
}
