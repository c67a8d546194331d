//! The certified tables that were added after stored format 1.
//!
//! A table exists from its first row, so a state without it keeps its encoding and its hash. To add
//! one, append a variant to [`TableId`] and to [`ExtensionRow`]. Never reorder or edit a variant.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, signature::VerifyingKey};

use super::{
    CodeId, Directory, LinkRate, LogOutage, PeerId, Penalty,
    checkpoint::CheckpointRun,
    delegation::RevokedCode,
    designation::DesignationRecord,
    recovery::RecoveryRecord,
    relays::Exits,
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
    /// Keyed by group ID.
    StableAddresses,
    /// Keyed in order of creation. No row is ever removed.
    Checkpoints,
    /// Keyed in order of creation. No row is ever removed.
    Recoveries,
    /// Keyed in order of creation.
    Outages,
    /// Keyed by shard.
    RolledBackShards,
    /// Keyed by shard.
    AbandonedShards,
    /// Keyed by outage: those with an attested restore, but no proof of a lost epoch.
    Restores,
    /// Keyed by shard.
    RestoredShards,
    /// Keyed by the ID of a peer that has stated that it cannot sign storage tokens.
    FailedIssuers,
    /// Keyed by the ID of a listed peer.
    FullPeers,
    /// Keyed by shard: the epoch of its latest abandonment.
    AbandonmentEpochs,
    /// Keyed by the ID of a listed peer.
    LinkOutages,
    /// Keyed in order of omission. No row is ever removed.
    RetiredIssuers,
    /// Has no row. Its hash is that of the summaries, which follow from the shard table.
    ShardSummaries,
    /// Keyed by the ID of a listed peer.
    SeatlessPeers,
    /// Keyed by shard.
    CommitteeExceptions,
    /// Has at most the key 0.
    LinkRateCeiling,
    /// Keyed by position. It has a row for each position of the core.
    RelayPositions,
    /// Keyed by the ID of a leaf.
    LeafExits,
    /// Keyed by the ID of a listed peer.
    RelayRefusals,
    /// Keyed by the ID of a leaf.
    RelayStandbys,
    /// Keyed by the ID of a listed or former peer.
    RelayStalls,
    /// Keyed by the ID of a listed or former peer.
    Penalties,
    /// Keyed by the ID of a listed peer.
    UnseatedRelays,
    /// Has at most the key 0.
    VoucherGeneration,
    /// Keyed by group ID.
    Delegates,
    /// Keyed in order of inclusion. No row is ever removed.
    RevokedCodes,
    /// Keyed by the ID of a listed or former peer.
    JoinCodes,
    /// Keyed by shard. A compact directory holds its rows with the summaries.
    SkipMasks,
}

/// One variant for each [`TableId`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ExtensionRow {
    RuleVersion { first_epoch: u64 },
    DesignatedPeer,
    Designation(DesignationRecord),
    JoinBucket { full_at_ms: u64 },
    StableAddresses { list_count: u64, addresses: Vec<SocketAddr> },
    Checkpoint(Box<CheckpointRun>),
    Recovery(Box<RecoveryRecord>),
    Outage(Box<LogOutage>),
    RolledBackShard { number: u64, proof_epoch: u64 },
    AbandonedShard { number: u64, time_ms: u64 },
    Restore,
    RestoredShard { number: u64, verdict_epoch: u64 },
    FailedIssuer,
    FullPeer { stated_ms: u64 },
    AbandonmentEpoch { decision_epoch: u64 },
    LinkOutage { stated_ms: u64 },
    RetiredIssuer(Digest),
    SeatlessPeer,
    CommitteeException(Vec<PeerId>),
    LinkRateCeiling { link_rate: LinkRate, lowered_ms: u64 },
    RelayPosition { holder: Option<PeerId>, since_ms: u64 },
    LeafExits { exits: Exits },
    RelayRefusal { stated_ms: u64 },
    RelayStandby { proven_ms: u64 },
    RelayStall { ended_ms: u64 },
    Penalty(Penalty),
    UnseatedRelay { handoff_ms: u64 },
    VoucherGeneration { number: u32, started_ms: u64 },
    Delegates { list_count: u64, group_key: VerifyingKey, keys: Vec<VerifyingKey> },
    RevokedCode(RevokedCode),
    JoinCode(CodeId),
    SkipMask(u16),
}

/// The changed tables.
pub(super) type ExtensionDelta = BTreeMap<TableId, TableDelta<ExtensionRow>>;

/// Clients and peers both hold these tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Extensions(BTreeMap<TableId, Table<ExtensionRow>>);

impl Directory {
    pub(super) fn insert_extension_row(&mut self, table_id: TableId, key: u32, row: ExtensionRow) {
        self.extensions.0.entry(table_id).or_default().insert(key, row, self.header.number);
    }
}

impl Extensions {
    pub fn get_row(&self, table_id: TableId, key: u32) -> Option<&ExtensionRow> {
        self.0.get(&table_id)?.get(key)
    }

    /// Returns a clone, which shares the rows.
    pub fn get_table(&self, table_id: TableId) -> Table<ExtensionRow> {
        self.0.get(&table_id).cloned().unwrap_or_default()
    }

    pub fn iter_rows(&self, table_id: TableId) -> impl Iterator<Item = (u32, &ExtensionRow)> {
        self.0.get(&table_id).into_iter().flat_map(Table::iter)
    }

    pub fn remove_row(&mut self, table_id: TableId, key: u32, epoch: u64) {
        if let Some(table) = self.0.get_mut(&table_id) {
            table.remove(key, epoch);
        }
    }

    pub fn compute_table_hash(&self, table_id: TableId) -> Option<Digest> {
        self.0.get(&table_id).filter(|table| table.iter().next().is_some()).map(Table::compute_hash)
    }

    /// Lists the hash of each table that has a row.
    pub fn list_hashes(&self) -> Vec<(TableId, Digest)> {
        let tables = self.0.iter().filter(|(_, table)| table.iter().next().is_some());
        tables.map(|(&table_id, table)| (table_id, table.compute_hash())).collect()
    }

    pub fn compute_delta(
        &self,
        base_epoch: u64,
        is_included: fn(&TableId) -> bool,
    ) -> ExtensionDelta {
        let tables = self.0.iter().filter(|(table_id, _)| is_included(table_id));
        let deltas = tables.map(|(&id, table)| (id, table.compute_delta(base_epoch)));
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
