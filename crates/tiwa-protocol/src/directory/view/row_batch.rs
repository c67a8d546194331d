//! Packed rows of the large tables of a compact directory.

use serde::{Deserialize, Serialize};

use super::{
    ShardSummary,
    column::{Column, KeyList},
    committees::read_mask,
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
    SkipMasks { shards: KeyList, masks: Column },
}

impl RowBatch {
    pub(super) fn pack_summaries(rows: &[(u32, ShardSummary)]) -> Self {
        Self(Rows::Summaries {
            shards: KeyList::pack(rows.iter().map(|&(key, _)| key)),
            numbers: Column::pack(rows.iter().map(|(_, summary)| summary.number)),
            orders: Column::pack(rows.iter().map(|(_, summary)| summary.order.into())),
        })
    }

    pub(super) fn pack_peers(rows: &[(u32, &PeerInfo)], known_until_ms: u64) -> Self {
        let rows = Vec::from_iter(rows.iter().map(|&(key, peer)| (key, peer.project_for_client())));
        Self(Rows::Peers(PeerRows::pack(&rows, known_until_ms).into()))
    }

    pub(super) fn pack_extension(table_id: TableId, rows: &[(u32, &ExtensionRow)]) -> Self {
        match table_id {
            TableId::SkipMasks => Self::pack_masks(&Vec::from_iter(
                rows.iter().map(|&(key, row)| (key, read_mask(row).0)),
            )),
            _ => Self(Rows::Extension(ExtensionRows::pack(table_id, rows))),
        }
    }

    /// Packs the arrays that only a compact `directory` has.
    pub(in crate::directory) fn pack_arrays(directory: &Directory) -> [Self; 2] {
        let summaries = directory.get_summaries();
        let masks = summaries.skip_masks.iter().map(|(key, mask)| (key, u16::from_le_bytes(mask)));
        [
            Self::pack_summaries(&Vec::from_iter(summaries.iter())),
            Self::pack_masks(&Vec::from_iter(masks)),
        ]
    }

    fn pack_masks(rows: &[(u32, u16)]) -> Self {
        Self(Rows::SkipMasks {
            shards: KeyList::pack(rows.iter().map(|&(key, _)| key)),
            masks: Column::pack(rows.iter().map(|&(_, mask)| mask.into())),
        })
    }

    /// Returns an upper bound on the memory that the unpacked rows occupy.
    pub(super) fn estimate_unpacked_bytes(&self) -> usize {
        match &self.0 {
            Rows::Summaries { shards, .. } | Rows::SkipMasks { shards, .. } => {
                shards.count_keys() * 32
            }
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
            Rows::SkipMasks { shards, masks } => {
                let masks = masks.unpack(shards.count_keys())?.into_iter();
                let rows =
                    shards.unpack()?.into_iter().zip(masks.map(|it| (it as u16).to_le_bytes()));
                directory.summaries.get_mut()?.skip_masks.set_elements(rows);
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
