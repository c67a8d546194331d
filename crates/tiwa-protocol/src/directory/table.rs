//! A copy-on-write map with an incremental hash, which can list its changes since any epoch.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::{Digest, hash_value};

const KEYS_PER_CHUNK: u32 = 32;
const MAX_LOGGED_DELETIONS: usize = 256;

/// Clones share every chunk that neither has modified.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredTable<V>", into = "StoredTable<V>")]
pub(super) struct Table<V: Clone + Serialize> {
    chunks: Arc<BTreeMap<u32, Arc<Chunk<V>>>>,
    hash: OnceLock<Digest>,
    deletion_log: DeletionLog,
}

#[derive(Clone, Debug)]
struct Chunk<V> {
    /// Sorted by key, and never empty.
    rows: Vec<Row<V>>,
    /// No row has a later `modified_epoch`.
    modified_epoch: u64,
    hash: OnceLock<Digest>,
    projected_hash: OnceLock<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Row<V> {
    key: u32,
    /// The epoch at which this replica learned the value. It is local, and is not hashed.
    modified_epoch: u64,
    value: V,
}

/// The epoch and key of every deletion after `start_epoch`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct DeletionLog {
    start_epoch: u64,
    deletions: VecDeque<(u64, u32)>,
}

#[derive(Serialize, Deserialize)]
struct StoredTable<V>(Vec<Row<V>>, DeletionLog);

/// The changes to a table since a base epoch. It also applies to any later state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TableDelta<V> {
    pub rows: BTreeMap<u32, V>,
    deletions: Deletions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Deletions {
    Keys(Vec<u32>),
    /// Every key outside these sorted inclusive ranges.
    Complement(Vec<(u32, u32)>),
}

impl<V> Chunk<V> {
    fn hash_rows<'a, T: Serialize>(&'a self, map_value: impl Fn(&'a V) -> T) -> Digest {
        let rows = Vec::from_iter(self.rows.iter().map(|row| (row.key, map_value(&row.value))));
        hash_value("tiwa/1/table-chunk", &rows)
    }
}

impl<V> Default for TableDelta<V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), deletions: Deletions::Keys(Vec::new()) }
    }
}

impl<V> TableDelta<V> {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && matches!(&self.deletions, Deletions::Keys(keys) if keys.is_empty())
    }
}

impl<V: Clone + Serialize> Default for Table<V> {
    fn default() -> Self {
        Self { chunks: Arc::default(), hash: OnceLock::new(), deletion_log: DeletionLog::default() }
    }
}

impl<V: Clone + Serialize> Table<V> {
    pub fn get(&self, key: u32) -> Option<&V> {
        let rows = &self.chunks.get(&(key / KEYS_PER_CHUNK))?.rows;
        rows.binary_search_by_key(&key, |row| row.key).ok().map(|index| &rows[index].value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &V)> {
        self.iter_rows().map(|row| (row.key, &row.value))
    }

    /// Iterates over the rows that this replica learned in `first_epoch` or later.
    pub fn iter_modified(&self, first_epoch: u64) -> impl Iterator<Item = (u32, &V)> {
        self.iter_modified_rows(first_epoch).map(|(key, _, value)| (key, value))
    }

    /// Like [`Self::iter_modified`], with each row's epoch after its key.
    pub fn iter_modified_rows(&self, first_epoch: u64) -> impl Iterator<Item = (u32, u64, &V)> {
        (self.chunks.values().filter(move |chunk| chunk.modified_epoch >= first_epoch))
            .flat_map(|chunk| &chunk.rows)
            .filter(move |row| row.modified_epoch >= first_epoch)
            .map(|row| (row.key, row.modified_epoch, &row.value))
    }

    /// Lists, in ascending order, the absent keys that existed in `base_epoch` or later. Returns
    /// `None` if the log of deletions does not reach back that far.
    pub fn list_keys_removed_since(&self, base_epoch: u64) -> Option<Vec<u32>> {
        let logged = self.deletion_log.deletions.iter().filter(|(epoch, _)| *epoch > base_epoch);
        let keys = BTreeSet::from_iter(logged.map(|&(_, key)| key));
        (base_epoch >= self.deletion_log.start_epoch)
            .then(|| keys.into_iter().filter(|&key| self.get(key).is_none()).collect())
    }

    /// Lists, in ascending order, the keys of `base` that this table lacks.
    pub fn list_keys_removed_from(&self, base: &Self) -> Vec<u32> {
        let modified_chunks = base.chunks.iter().filter(|(index, base_chunk)| {
            self.chunks.get(index).is_none_or(|chunk| !Arc::ptr_eq(chunk, base_chunk))
        });
        let keys = modified_chunks.flat_map(|(_, chunk)| &chunk.rows).map(|row| row.key);
        keys.filter(|&key| self.get(key).is_none()).collect()
    }

    pub fn insert(&mut self, key: u32, value: V, epoch: u64) {
        let Chunk { rows, modified_epoch, .. } = self.modify_chunk(key);
        *modified_epoch = epoch.max(*modified_epoch);
        let row = Row { key, modified_epoch: epoch, value };
        match rows.binary_search_by_key(&key, |row| row.key) {
            Ok(index) => rows[index] = row,
            Err(index) => rows.insert(index, row),
        }
    }

    pub fn remove(&mut self, key: u32, epoch: u64) {
        if self.get(key).is_none() {
            return;
        }
        let rows = &mut self.modify_chunk(key).rows;
        rows.retain(|row| row.key != key);
        if rows.is_empty() {
            Arc::make_mut(&mut self.chunks).remove(&(key / KEYS_PER_CHUNK));
        }
        let log = &mut self.deletion_log;
        log.deletions.push_back((epoch, key));
        if log.deletions.len() > MAX_LOGGED_DELETIONS
            && let Some((dropped_epoch, _)) = log.deletions.pop_front()
        {
            log.start_epoch = log.start_epoch.max(dropped_epoch);
        }
    }

    pub fn compute_hash(&self) -> Digest {
        *self.hash.get_or_init(|| {
            self.hash_chunks(|chunk| *chunk.hash.get_or_init(|| chunk.hash_rows(|value| value)))
        })
    }

    /// Returns the hash of a table that has `project` of each value. Every call passes the same function.
    pub fn compute_projected_hash(&self, project: fn(&V) -> V) -> Digest {
        self.hash_chunks(|chunk| *chunk.projected_hash.get_or_init(|| chunk.hash_rows(project)))
    }

    fn hash_chunks(&self, hash_chunk: impl Fn(&Arc<Chunk<V>>) -> Digest) -> Digest {
        hash_value("tiwa/1/table", &Vec::from_iter(self.chunks.values().map(hash_chunk)))
    }

    pub fn compute_delta(&self, base_epoch: u64) -> TableDelta<V> {
        let deletions = if base_epoch >= self.deletion_log.start_epoch {
            let logged = self.deletion_log.deletions.iter();
            Deletions::Keys(
                logged.filter(|(epoch, _)| *epoch > base_epoch).map(|&(_, key)| key).collect(),
            )
        } else {
            let mut ranges = Vec::<(u32, u32)>::new();
            for (key, _) in self.iter() {
                match ranges.last_mut() {
                    Some((_, last)) if *last + 1 == key => *last = key,
                    _ => ranges.push((key, key)),
                }
            }
            Deletions::Complement(ranges)
        };
        let rows = self.iter_modified(base_epoch.saturating_add(1));
        TableDelta { rows: rows.map(|(key, value)| (key, value.clone())).collect(), deletions }
    }

    /// Advances the table from `old_epoch` to `new_epoch`.
    pub fn apply_delta(&mut self, delta: &TableDelta<V>, old_epoch: u64, new_epoch: u64) {
        let deleted_keys = match &delta.deletions {
            Deletions::Keys(keys) => keys.clone(),
            Deletions::Complement(ranges) => {
                let is_deleted = |key: &u32| {
                    let index = ranges.partition_point(|(_, last)| last < key);
                    ranges.get(index).is_none_or(|(first, _)| key < first)
                };
                self.iter().map(|(key, _)| key).filter(is_deleted).collect()
            }
        };
        for key in deleted_keys {
            self.remove(key, new_epoch);
        }
        for (&key, value) in &delta.rows {
            self.insert(key, value.clone(), new_epoch);
        }
        // A row may have been both inserted and deleted in the skipped epochs.
        if new_epoch > old_epoch + 1 {
            self.deletion_log = DeletionLog { start_epoch: new_epoch, deletions: VecDeque::new() };
        }
    }

    fn iter_rows(&self) -> impl Iterator<Item = &Row<V>> {
        self.chunks.values().flat_map(|chunk| &chunk.rows)
    }

    fn modify_chunk(&mut self, key: u32) -> &mut Chunk<V> {
        self.hash.take();
        let chunk =
            Arc::make_mut(&mut self.chunks).entry(key / KEYS_PER_CHUNK).or_insert_with(|| {
                let (hash, projected_hash) = Default::default();
                Arc::new(Chunk { rows: Vec::new(), modified_epoch: 0, hash, projected_hash })
            });
        let chunk = Arc::make_mut(chunk);
        (chunk.hash, chunk.projected_hash) = Default::default();
        chunk
    }
}

impl<V: Clone + Serialize> From<Table<V>> for StoredTable<V> {
    fn from(table: Table<V>) -> Self {
        Self(table.iter_rows().cloned().collect(), table.deletion_log)
    }
}

impl<V: Clone + Serialize> From<StoredTable<V>> for Table<V> {
    fn from(StoredTable(rows, deletion_log): StoredTable<V>) -> Self {
        let mut table = Self { deletion_log, ..Self::default() };
        for row in rows {
            table.insert(row.key, row.value, row.modified_epoch);
        }
        table
    }
}
