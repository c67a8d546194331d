//! Packs the rows of the extension tables that grow with the peers or the shards.

use serde::{Deserialize, Serialize};
use tiwa_crypto::vss::SHARE_COUNT;

use super::column::{Column, KeyList};
use crate::directory::{
    PeerId,
    extension::{ExtensionRow, TableId},
    relays::EXIT_COUNT,
};

/// In ascending order. Each but the masks needs an arm in [`list_fields`] and in [`build_row`].
pub(in crate::directory) const PACKED_TABLES: &[TableId] = &[
    TableId::DesignatedPeers,
    TableId::RolledBackShards,
    TableId::RestoredShards,
    TableId::SeatlessPeers,
    TableId::CommitteeExceptions,
    TableId::LeafExits,
    TableId::SkipMasks,
];
const MAX_FIELD_COUNT: usize = SHARE_COUNT;

/// Rows of one of [`PACKED_TABLES`], each as a list of integer fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ExtensionRows {
    pub table_id: TableId,
    keys: KeyList,
    field_counts: Column,
    /// Column `i` has field `i` of the rows that have one.
    fields: Vec<Column>,
}

fn list_fields(row: &ExtensionRow) -> Vec<u64> {
    match *row {
        ExtensionRow::RolledBackShard { number, proof_epoch: epoch }
        | ExtensionRow::RestoredShard { number, verdict_epoch: epoch } => vec![number, epoch],
        ExtensionRow::CommitteeException(ref ids) => ids.iter().map(|id| id.0.into()).collect(),
        ExtensionRow::LeafExits { exits } => exits.map(u64::from).to_vec(),
        _ => Vec::new(),
    }
}

fn build_row(table_id: TableId, fields: &[u64]) -> Option<ExtensionRow> {
    Some(match (table_id, fields) {
        (TableId::DesignatedPeers, []) => ExtensionRow::DesignatedPeer,
        (TableId::RolledBackShards, &[number, proof_epoch]) => {
            ExtensionRow::RolledBackShard { number, proof_epoch }
        }
        (TableId::RestoredShards, &[number, verdict_epoch]) => {
            ExtensionRow::RestoredShard { number, verdict_epoch }
        }
        (TableId::SeatlessPeers, []) => ExtensionRow::SeatlessPeer,
        (TableId::CommitteeExceptions, ids) => {
            ExtensionRow::CommitteeException(ids.iter().map(|&id| PeerId(id as u32)).collect())
        }
        (TableId::LeafExits, positions) => {
            let positions: [u64; EXIT_COUNT] = positions.try_into().ok()?;
            ExtensionRow::LeafExits { exits: positions.map(|position| position as _) }
        }
        _ => return None,
    })
}

impl ExtensionRows {
    pub fn pack(table_id: TableId, rows: &[(u32, &ExtensionRow)]) -> Self {
        let lists = Vec::from_iter(rows.iter().map(|(_, row)| list_fields(row)));
        let column_count = lists.iter().map(Vec::len).max().unwrap_or(0);
        let pack_field = |index| Column::pack(lists.iter().filter_map(|it| it.get(index).copied()));
        Self {
            table_id,
            keys: KeyList::pack(rows.iter().map(|&(key, _)| key)),
            field_counts: Column::pack(lists.iter().map(|fields| fields.len() as u64)),
            fields: (0..column_count).map(pack_field).collect(),
        }
    }

    pub fn count_rows(&self) -> usize {
        self.keys.count_keys()
    }

    /// Returns `None` if the rows are malformed.
    pub fn unpack(&self) -> Option<Vec<(u32, ExtensionRow)>> {
        let field_counts = self.field_counts.unpack(self.count_rows())?;
        let columns = (0..).zip(self.fields.iter().take(MAX_FIELD_COUNT)).map(|(index, column)| {
            let value_count = field_counts.iter().filter(|&&count| count > index).count();
            column.unpack(value_count).map(Vec::into_iter)
        });
        let (mut columns, mut fields) = (columns.collect::<Option<Vec<_>>>()?, Vec::new());
        let rows = self.keys.unpack()?.into_iter().zip(field_counts).map(|(key, field_count)| {
            fields.clear();
            fields.extend(
                columns.get_mut(..field_count as usize)?.iter_mut().flat_map(Iterator::next),
            );
            Some((key, build_row(self.table_id, &fields)?))
        });
        rows.collect()
    }
}
