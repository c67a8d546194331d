//! Serves and verifies the updates of a compact directory.
//!
//! An update is a series of *parts*. The last one has the certified header, and each other one
//! advances the receiver's progress, from which any peer can resume the update at any later epoch.

use std::{borrow::Cow, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    memory_limit::{MAX_ELEMENT_BYTES, deserialize_within_limit},
};

use super::{
    PACKED_TABLES, RowBatch, ShardSummary, column::KeyList, omitted_tables::OMITTED_TABLES,
};
use crate::directory::{
    AuthorityProof, Directory, Scope, SyncError, SyncRequest, extension::TableId, sync::Update,
    table::Table,
};

/// The most requests on one link. A client asks again if a resumed update proves to be invalid.
pub const MAX_VIEW_REQUEST_COUNT: usize = 2;
/// The rate at which a peer encodes snapshots, which then take about a tenth of a core.
pub const SNAPSHOT_BYTES_PER_S: u64 = 12 << 20;

/// At 4,000 peers, the changes of this many epochs fit in about one part.
const MAX_RECENT_EPOCHS: u64 = 512;
/// A part has about this many bytes of rows at most, which an interruption can waste.
const PART_BYTES: usize = 32 << 10;
/// About [`PART_BYTES`] of proofs of authority sets.
pub(super) const PROOFS_PER_PART: usize = 24;
/// The most steps of progress in a request.
pub(super) const MAX_PROGRESS_STEPS: usize = 8;

/// The epoch that a receiver has. The default asks for everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewBase {
    /// The epoch's number and time.
    pub request: SyncRequest,
    /// The receiver has the keys and seeds of the peers that were admitted before this log time.
    known_until_ms: u64,
}

/// A client's request for the changes after its epoch. The default asks for everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewRequest {
    /// The client's epoch.
    pub base: ViewBase,
    /// What interrupted updates have delivered since, in ascending order of `last_row`.
    pub(super) progress: Vec<Progress>,
    /// They have also delivered the proofs of the authority sets up to that of this epoch.
    pub(super) proven_epoch: u64,
}

/// The large tables, in the order of their transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum PackedTable {
    Summaries,
    Peers,
    Extension(TableId),
}

/// The receiver has every row up to `last_row`, as it was in `epoch` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub last_row: (PackedTable, u32),
    epoch: SyncRequest,
}

/// An unverified part of an update.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewPart(#[serde(deserialize_with = "deserialize_within_limit")] pub(super) Content);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Content {
    /// The sender has no later epoch.
    NoChange,
    Rows(Vec<RowBatch>, Progress),
    /// The last part. Its `Update` has the header, the proofs and the small tables.
    Compact(Box<Update>, CompactRows),
    /// A whole update of a log that has yet to start rules version 5, with rows of the shard table.
    Uncompacted(Box<Update>),
    /// Proofs that precede those of the last part.
    Proofs(Vec<Arc<AuthorityProof>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CompactRows {
    batches: Vec<RowBatch>,
    removed_peers: Removals,
    removed_extension_rows: Vec<(TableId, Removals)>,
    /// The header covers the shard table and the omitted ones, which the receiver lacks.
    shards_hash: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Removals {
    Keys(KeyList),
    AllExcept(KeyList),
}

/// Collects batches into parts of about [`PART_BYTES`].
struct PartBuilder {
    epoch: SyncRequest,
    parts: Vec<ViewPart>,
    batches: Vec<RowBatch>,
    batch_bytes: usize,
}

impl From<ViewBase> for ViewRequest {
    fn from(base: ViewBase) -> Self {
        Self { base, ..Self::default() }
    }
}

impl ViewPart {
    /// Whether the part ends its update.
    pub fn is_last(&self) -> bool {
        !matches!(self.0, Content::Rows(..) | Content::Proofs(_))
    }

    /// Like [`Self::is_last`], for the encoded part, which starts with the index of its variant.
    pub fn is_encoding_last(bytes: &[u8]) -> bool {
        !matches!(bytes.first(), Some(1 | 4))
    }

    pub(super) fn get_update(&self) -> Option<&Update> {
        match &self.0 {
            Content::Compact(update, _) | Content::Uncompacted(update) => Some(update),
            Content::NoChange | Content::Rows(..) | Content::Proofs(_) => None,
        }
    }

    pub(super) fn get_proofs(&self) -> &[Arc<AuthorityProof>] {
        if let Content::Proofs(proofs) = &self.0 { proofs } else { &[] }
    }

    /// A row can take no bit on the wire, so the length of a part does not bound this.
    fn estimate_unpacked_bytes(&self) -> usize {
        let estimate_batches =
            |batches: &[RowBatch]| batches.iter().map(RowBatch::estimate_unpacked_bytes).sum();
        match &self.0 {
            Content::Rows(batches, _) => estimate_batches(batches),
            Content::Compact(_, rows) => {
                let removals = rows.removed_extension_rows.iter().map(|(_, removals)| removals);
                let key_counts =
                    removals.chain([&rows.removed_peers]).map(|it| it.get_keys().count_keys());
                estimate_batches(&rows.batches) + 16 * key_counts.sum::<usize>()
            }
            Content::NoChange | Content::Uncompacted(_) | Content::Proofs(_) => 0,
        }
    }

    /// Writes the part into `next`, whose hashes the caller checks. Returns `None` if it is malformed.
    fn insert_rows(&self, next: &mut Directory, old_epoch: u64) -> Option<()> {
        let insert_batches = |batches: &[RowBatch], next: &mut Directory| {
            next.discard_shard_table();
            batches.iter().try_for_each(|batch| batch.insert_rows(next))
        };
        match &self.0 {
            Content::NoChange | Content::Proofs(_) => {}
            Content::Rows(batches, _) => insert_batches(batches, next)?,
            Content::Compact(update, rows) => {
                insert_batches(&rows.batches, next)?;
                next.insert_update_rows(update, old_epoch, Scope::Client);
                next.remove_omitted_rows();
                next.shards_hash = Some(rows.shards_hash);
                for key in rows.removed_peers.list_keys(next.peers.iter().map(|row| row.0))? {
                    next.peers.remove(key, update.header.number);
                }
                for (table_id, removals) in
                    rows.removed_extension_rows.iter().take(PACKED_TABLES.len())
                {
                    removals.remove_extension_rows(next, *table_id)?;
                }
            }
            Content::Uncompacted(update) => (!next.is_compact())
                .then(|| next.insert_update_rows(update, old_epoch, Scope::Client))?,
        }
        Some(())
    }
}

/// Returns the update of the last of `parts`, with the proofs of all of them.
fn assemble_update<'a>(parts: &[&'a ViewPart]) -> Option<Cow<'a, Update>> {
    let mut update = Cow::Borrowed(parts.last()?.get_update()?);
    let mut proofs = Vec::from_iter(parts.iter().flat_map(|part| part.get_proofs()).cloned());
    if !proofs.is_empty() {
        proofs.append(&mut update.to_mut().authority_proofs);
        update.to_mut().authority_proofs = proofs;
    }
    Some(update)
}

impl Removals {
    /// `base_table` is `table` in `base_epoch`, if the sender has that.
    fn new<V: Clone + Serialize>(
        table: &Table<V>,
        base_epoch: u64,
        base_table: Option<&Table<V>>,
    ) -> Self {
        let keys = match base_table {
            Some(base_table) => Some(table.list_keys_removed_from(base_table)),
            None => table.list_keys_removed_since(base_epoch),
        };
        match keys {
            Some(keys) => Self::Keys(KeyList::pack(keys.into_iter())),
            None => Self::AllExcept(KeyList::pack(table.iter().map(|(key, _)| key))),
        }
    }

    fn get_keys(&self) -> &KeyList {
        let (Self::Keys(keys) | Self::AllExcept(keys)) = self;
        keys
    }

    fn list_keys(&self, present_keys: impl Iterator<Item = u32>) -> Option<Vec<u32>> {
        let keys = self.get_keys().unpack()?;
        Some(match self {
            Self::Keys(_) => keys,
            Self::AllExcept(_) => {
                present_keys.filter(|it| keys.binary_search(it).is_err()).collect()
            }
        })
    }

    fn remove_extension_rows(&self, directory: &mut Directory, table_id: TableId) -> Option<()> {
        if table_id == TableId::SkipMasks {
            let masks = &mut directory.summaries.get_mut()?.skip_masks;
            let keys = self.list_keys(masks.iter().map(|row| row.0))?;
            masks.set_elements(keys.into_iter().map(|key| (key, [0; 2])));
        } else {
            for key in self.list_keys(directory.extensions.iter_rows(table_id).map(|row| row.0))? {
                directory.extensions.remove_row(table_id, key, directory.header.number);
            }
        }
        Some(())
    }
}

impl PartBuilder {
    /// A packed row has about `row_bytes`.
    fn add_rows<V>(
        &mut self,
        (table, row_bytes): (PackedTable, usize),
        rows: impl Iterator<Item = (u32, V)>,
        pack_rows: impl Fn(&[(u32, V)]) -> RowBatch,
    ) {
        let rows: Vec<_> = rows.collect();
        let mut rows = &rows[..];
        while !rows.is_empty() {
            let free_count = (PART_BYTES - self.batch_bytes).div_ceil(row_bytes);
            let (batch, remainder) = rows.split_at(free_count.min(rows.len()));
            self.batches.push(pack_rows(batch));
            self.batch_bytes += batch.len() * row_bytes;
            if self.batch_bytes >= PART_BYTES {
                let last_row = (table, batch[batch.len() - 1].0);
                let progress = Progress { last_row, epoch: self.epoch };
                self.parts
                    .push(ViewPart(Content::Rows(std::mem::take(&mut self.batches), progress)));
                self.batch_bytes = 0;
            }
            rows = remainder;
        }
    }
}

impl Directory {
    /// Returns what a sender must know of this epoch to update it.
    pub fn compute_view_base(&self) -> ViewBase {
        let unseeded = self.iter_peers().filter(|(_, peer)| !peer.has_placement_seed());
        let known_until_ms =
            unseeded.map(|(_, peer)| peer.admitted_ms).fold(self.log_time_ms() + 1, u64::min);
        ViewBase { request: self.create_sync_request(), known_until_ms }
    }

    /// Whether the answer to `request` is a *snapshot*: an update that may have most of the rows.
    pub fn needs_snapshot(&self, request: SyncRequest) -> bool {
        let base_epoch = self.find_common_epoch(request);
        base_epoch == 0 || self.epoch().saturating_sub(base_epoch) > MAX_RECENT_EPOCHS
    }

    /// Answers a client from a peer's directory.
    pub fn serve_view(&self, request: &ViewRequest) -> Vec<ViewPart> {
        self.create_parts(request, None)
    }

    /// Like [`Self::serve_view`], but shorter, for the clients that have exactly the epoch `base`.
    pub fn serve_view_since(&self, base: &Self) -> Vec<ViewPart> {
        self.create_parts(&base.compute_view_base().into(), Some(base))
    }

    /// Applies consecutive updates at a client, and returns `None` unless they hold a later epoch.
    /// The header covers the whole state, so the earlier updates need no verification of their own.
    pub fn apply_view<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a ViewPart>,
    ) -> Result<Option<Self>, SyncError> {
        let parts: Vec<_> = parts.into_iter().collect();
        let mut updates = (parts.split_inclusive(|part| part.is_last()))
            .filter_map(|parts| Some((parts, assemble_update(parts)?)))
            .filter(|(_, update)| update.header.number > self.epoch())
            .peekable();
        let (mut verified, mut unverified_parts) = (None::<Self>, Vec::new());
        while let Some((parts, update)) = updates.next() {
            unverified_parts.extend(parts);
            // A new authority set is trusted only by the verified state before it.
            if update.has_proofs() || updates.peek().is_none_or(|(_, next)| next.has_proofs()) {
                let base = verified.as_ref().unwrap_or(self);
                if update.header.number > base.epoch() {
                    let stage_rows = || base.stage_parts(&unverified_parts);
                    verified = Some(base.verify_update(&update, Scope::Client, stage_rows)?);
                }
                unverified_parts.clear();
            }
        }
        Ok(verified)
    }

    /// Like [`Self::switch_branch`], for the `parts` of one update. It calls `get_genesis` only if
    /// they start at genesis.
    pub fn switch_view_branch<'a>(
        &self,
        get_genesis: impl FnOnce() -> Option<Self>,
        parts: impl IntoIterator<Item = &'a ViewPart>,
    ) -> Option<Self> {
        let parts: Vec<_> = parts.into_iter().collect();
        let update = assemble_update(&parts).filter(|update| update.base_epoch == 0)?;
        let genesis = get_genesis()?;
        self.verify_staged_branch(&genesis, &update, || genesis.stage_parts(&parts))
    }

    /// Returns this state with the rows of `parts`, or `None` if they are malformed or too many.
    fn stage_parts(&self, parts: &[&ViewPart]) -> Option<Self> {
        let unpacked_bytes = parts.iter().map(|part| part.estimate_unpacked_bytes());
        if unpacked_bytes.fold(0, usize::saturating_add) > MAX_ELEMENT_BYTES {
            return None;
        }
        let mut next = self.clone();
        if self.is_compact()
            && self.epoch() == 0
            && matches!(parts.first()?.0, Content::Uncompacted(_))
        {
            next.seat_founders();
        }
        parts.iter().try_for_each(|part| part.insert_rows(&mut next, self.epoch()))?;
        Some(next)
    }

    fn create_parts(&self, request: &ViewRequest, base: Option<&Self>) -> Vec<ViewPart> {
        let base_epoch = self.find_common_epoch(request.base.request);
        let parts = match self.get_rules_v5_epoch() {
            Some(first_epoch) => self.create_compact_parts(request, base, base_epoch < first_epoch),
            None => (self.create_update(base_epoch, Scope::Client))
                .map(|update| vec![ViewPart(Content::Uncompacted(update.into()))]),
        };
        parts.unwrap_or_else(|| vec![ViewPart(Content::NoChange)])
    }

    /// A receiver that `lacks_summaries` gets those of the unchanged shards too.
    fn create_compact_parts(
        &self,
        ViewRequest { base: view_base, progress, proven_epoch }: &ViewRequest,
        base: Option<&Self>,
        lacks_summaries: bool,
    ) -> Option<Vec<ViewPart>> {
        let base_epoch = self.find_common_epoch(view_base.request);
        let mut update = self.create_update_of_small_tables(base_epoch, Scope::Client)?;
        update.extensions.retain(|table_id, _| !OMITTED_TABLES.contains(table_id));
        let is_same_branch = base_epoch == view_base.request.base_epoch;
        let known_until_ms = if is_same_branch { view_base.known_until_ms } else { 0 };
        let steps = progress.iter().take(MAX_PROGRESS_STEPS);
        let steps = Vec::from_iter(steps.map(|it| (it.last_row, self.find_common_epoch(it.epoch))));
        let is_missing = |row: (PackedTable, u32), modified_epoch: u64| {
            let step = steps.iter().find(|&&(last_row, _)| row <= last_row);
            step.is_none_or(|&(_, epoch)| modified_epoch > epoch || epoch == 0)
        };
        let mut builder = PartBuilder {
            epoch: self.create_sync_request(),
            parts: Vec::new(),
            batches: Vec::new(),
            batch_bytes: 0,
        };

        let rows = self.shards.iter_modified_rows(if lacks_summaries { 0 } else { base_epoch + 1 });
        let rows = rows.filter(|row| is_missing((PackedTable::Summaries, row.0), row.1));
        let rows = rows.map(|(key, _, row)| (key, ShardSummary::from(row)));
        builder.add_rows((PackedTable::Summaries, 4), rows, RowBatch::pack_summaries);

        let rows = self.peers.iter_modified_rows(base_epoch + 1);
        let rows = rows.filter(|row| is_missing((PackedTable::Peers, row.0), row.1));
        let pack_peers = |rows: &[_]| RowBatch::pack_peers(rows, known_until_ms);
        builder.add_rows((PackedTable::Peers, 84), rows.map(|row| (row.0, row.2)), pack_peers);

        let mut removed_extension_rows = Vec::new();
        for &table_id in PACKED_TABLES {
            let (table, packed_table) =
                (self.extensions.get_table(table_id), PackedTable::Extension(table_id));
            let rows = table.iter_modified_rows(base_epoch + 1);
            let rows = rows.filter(|row| is_missing((packed_table, row.0), row.1));
            let pack_rows = |rows: &[_]| RowBatch::pack_extension(table_id, rows);
            builder.add_rows((packed_table, 4), rows.map(|row| (row.0, row.2)), pack_rows);
            let base_table = base.map(|base| base.extensions.get_table(table_id));
            match Removals::new(&table, base_epoch, base_table.as_ref()) {
                Removals::Keys(keys) if keys.count_keys() == 0 => {}
                removals => removed_extension_rows.push((table_id, removals)),
            }
        }

        if *proven_epoch > base_epoch {
            update.authority_proofs = self.list_authority_proofs(*proven_epoch, Scope::Client);
        }
        let mut proof_parts =
            Vec::from_iter(update.authority_proofs.chunks(PROOFS_PER_PART).map(Vec::from));
        update.authority_proofs = proof_parts.pop().unwrap_or_default();
        builder.parts.extend(proof_parts.into_iter().map(|it| ViewPart(Content::Proofs(it))));

        let rows = CompactRows {
            batches: builder.batches,
            removed_peers: Removals::new(&self.peers, base_epoch, base.map(|it| &it.peers)),
            removed_extension_rows,
            shards_hash: self.hash_omitted_tables(),
        };
        builder.parts.push(ViewPart(Content::Compact(update.into(), rows)));
        Some(builder.parts)
    }
}
