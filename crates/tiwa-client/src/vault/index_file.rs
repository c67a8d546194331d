//! The device's index on disk: a base file, and for a large one a file of the changes since then.
//!
//! Both are replaced atomically. A reader takes no lock: it reads the changes first, and ignores them
//! if they belong to another base, since a new base includes the changes to the previous one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Cursor, ErrorKind, Read},
    sync::{Arc, PoisonError},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{
    VaultError,
    index::{CachedRecord, Index, Intent},
    state::{EncodedCache, INDEX_FILE_NAME, MIN_INDEX_BYTES, StateDirectory},
};

pub const CHANGES_FILE_NAME: &str = "index-changes";
/// The associated data of the index's summary.
const SUMMARY_LABEL: &str = "index/summary";
/// A base file up to this size is rewritten by each update.
const MAX_REWRITTEN_BYTES: usize = 4 * MIN_INDEX_BYTES;
/// More changes are merged into the base, so their file always has the smallest padded size.
const MAX_CHANGE_BYTES: usize = MIN_INDEX_BYTES - size_of::<u64>();

/// The first bytes of a base file, which include a random nonce.
type BaseId = [u8; 32];
type OpenBase = (BaseId, Box<dyn Read>);

/// A decoded base file. The default stands for an absent one.
#[derive(Default)]
pub struct IndexBase {
    id: BaseId,
    index: Index,
    file_bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct IndexChanges {
    base_id: BaseId,
    /// `None` removes a record.
    records: BTreeMap<u64, Option<CachedRecord>>,
    intents: Vec<Intent>,
}

impl IndexChanges {
    /// Returns `None` if `index` must become the next base.
    fn compute(base: &IndexBase, index: &Index) -> Option<Self> {
        let old_records = &base.index.records;
        // The base's summary may lack the record of a release that is being set.
        let is_release = |intent: &&Intent| **intent == Intent::for_release(intent.record_index);
        let releases = index.intents.iter().filter(is_release).map(|intent| &intent.record_index);
        let changed = (index.records.iter_changed(old_records))
            .chain(releases.filter_map(|key| Some((key, index.records.get(key)?))));
        let removed = old_records.iter_changed(&index.records).map(|(key, _)| key);
        let removed = removed.filter(|key| !index.records.contains_key(key));
        let records = (changed.map(|(&key, record)| (key, Some(record.clone()))))
            .chain(removed.map(|&key| (key, None)))
            .collect();
        let changes = Self { base_id: base.id, records, intents: index.intents.clone() };
        // A removed name must not stay on the disk.
        let has_lost_name = |(key, record): (&u64, &Option<CachedRecord>)| {
            let names = record.as_ref().map(list_names).unwrap_or_default();
            old_records.get(key).is_some_and(|old| !list_names(old).is_subset(&names))
        };
        (base.file_bytes > MAX_REWRITTEN_BYTES
            && encode(&changes).len() <= MAX_CHANGE_BYTES
            && !changes.records.iter().any(has_lost_name))
        .then_some(changes)
    }
}

fn list_names(record: &CachedRecord) -> BTreeSet<String> {
    record.list_entry_names().chain(record.get_name().map(str::to_owned)).collect()
}

fn apply_changes(mut index: Index, base_id: BaseId, changes: Option<IndexChanges>) -> Index {
    let Some(changes) = changes.filter(|changes| changes.base_id == base_id) else { return index };
    for (record_index, record) in changes.records {
        index.records.remove(&record_index);
        index.records.extend(record.map(|record| (record_index, record)));
    }
    Index { intents: changes.intents, ..index }
}

/// Reads only the `summary` of an [`EncodedCache::V2`].
fn read_summary(mut reader: impl Read) -> Option<Vec<u8>> {
    let mut prefix = [0; 6];
    reader.read_exact(&mut prefix).ok()?;
    let decode_header = |length| Some((decode::<(u8, u32)>(&prefix[..length]).ok()?, length));
    let ((1, summary_bytes), header_bytes) = (2..=prefix.len()).find_map(decode_header)? else {
        return None;
    };
    let mut summary = Vec::new();
    prefix[header_bytes..]
        .chain(reader)
        .take(summary_bytes.into())
        .read_to_end(&mut summary)
        .ok()?;
    Some(summary)
}

impl StateDirectory {
    /// Returns the latest index, which is empty if there is no base file.
    pub fn load_index(&self) -> Result<Index, VaultError> {
        self.load_index_with_base().map(|(index, _)| index)
    }

    /// Applies `update` to the latest index, and returns the result. An update that changes nothing
    /// takes no lock and writes nothing.
    pub fn update_index(&self, update: impl Fn(&mut Index)) -> Result<Index, VaultError> {
        let previous = self.load_index()?;
        let mut index = previous.clone();
        update(&mut index);
        if index == previous {
            return Ok(index);
        }
        let _lock = (!self.is_in_memory()).then(|| self.lock_index()).transpose()?;
        let (mut index, base) = self.load_index_with_base()?;
        update(&mut index);
        if let Some(changes) = IndexChanges::compute(&base, &index) {
            return self.store_cache(CHANGES_FILE_NAME, &changes).map(|()| index);
        }
        let bytes = encode(&EncodedCache::V2 {
            summary: self.encrypt_value(SUMMARY_LABEL, &index.summarize_releases()),
            ciphertext: self.encrypt_value(INDEX_FILE_NAME, &index),
        });
        self.write_plain_file(INDEX_FILE_NAME, &bytes)?;
        let id = *bytes.first_chunk().expect("the file is padded");
        self.keep_base(IndexBase { id, index: index.clone(), file_bytes: bytes.len() });
        self.remove_file(CHANGES_FILE_NAME).map(|()| index)
    }

    /// Returns a part of the index that has [`Index::summarize_releases`] and whatever is cached of
    /// `record_indexes`. If those have releases, the cost does not depend on the other records.
    pub fn load_releases(
        &self,
        record_indexes: impl IntoIterator<Item = u64>,
    ) -> Result<Index, VaultError> {
        let changes = self.load_optional_cache(CHANGES_FILE_NAME)?;
        let summary = self.open_base().ok().flatten().and_then(|(base_id, reader)| {
            let summary = self.decrypt_value(SUMMARY_LABEL, &read_summary(reader)?)?;
            Some(apply_changes(summary, base_id, changes).summarize_releases())
        });
        let has_all_records = |summary: &Index| {
            record_indexes.into_iter().all(|key| summary.records.contains_key(&key))
        };
        summary.filter(has_all_records).map_or_else(|| self.load_index(), Ok)
    }

    fn load_index_with_base(&self) -> Result<(Index, Arc<IndexBase>), VaultError> {
        let changes = self.load_optional_cache(CHANGES_FILE_NAME)?;
        let base = self.load_base()?;
        Ok((apply_changes(base.index.clone(), base.id, changes), base))
    }

    fn load_base(&self) -> Result<Arc<IndexBase>, VaultError> {
        let path = self.path.join(INDEX_FILE_NAME);
        let (id, mut reader) = match self.open_base() {
            Ok(None) => return Ok(Arc::default()),
            Ok(Some(opened)) => opened,
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                return Err(VaultError::UnreadableIndex(path));
            }
            Err(source) => return Err(VaultError::Io { path, source }),
        };
        let kept = self.index_base.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if kept.id == id && kept.file_bytes > MAX_REWRITTEN_BYTES {
            return Ok(kept);
        }
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map_err(VaultError::for_path(&path))?;
        let index =
            self.decrypt_cache(INDEX_FILE_NAME, &bytes).ok_or(VaultError::UnreadableIndex(path))?;
        Ok(self.keep_base(IndexBase { id, index, file_bytes: bytes.len() }))
    }

    fn keep_base(&self, base: IndexBase) -> Arc<IndexBase> {
        let base = Arc::new(base);
        *self.index_base.lock().unwrap_or_else(PoisonError::into_inner) = base.clone();
        base
    }

    /// Returns the ID of the base file, and a reader of the whole file.
    fn open_base(&self) -> io::Result<Option<OpenBase>> {
        let mut reader: Box<dyn Read> = match self.lock_memory() {
            Some(files) => match files.get(INDEX_FILE_NAME) {
                Some(bytes) => Box::new(Cursor::new(bytes.clone())),
                None => return Ok(None),
            },
            None => match File::open(self.path.join(INDEX_FILE_NAME)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                file => Box::new(file?),
            },
        };
        let mut id = BaseId::default();
        reader.read_exact(&mut id)?;
        Ok(Some((id, Box::new(Cursor::new(id).chain(reader)))))
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path, time::Instant};

    use super::{
        super::{
            index::{CachedValue, NAMED_RECORD_BIT, derive_record_index},
            state::Identity,
        },
        *,
    };

    const PASSPHRASE: &str = "passphrase";

    /// Returns a state with `record_count` saved records, from [`NAMED_RECORD_BIT`] on.
    fn create_state(path: &Path, record_count: u64) -> StateDirectory {
        let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/vault/fixtures/v1");
        let (fixture, Identity { seed, .. }) =
            StateDirectory::open(&fixture_path, "fixture").unwrap();
        let record =
            &fixture.load_index().unwrap().records[&derive_record_index(&seed, "notes.txt")];
        let identity = Identity { seed, network_toml: String::new() };
        let state = StateDirectory::create(path, PASSPHRASE, &identity, None).unwrap();
        let records = (0..record_count).map(|number| (NAMED_RECORD_BIT + number, record.clone()));
        state.update_index(|index| index.records.extend(records.clone())).unwrap();
        state
    }

    fn raise_version(index: &mut Index, number: u64) {
        index.records.get_mut(&(NAMED_RECORD_BIT + number)).unwrap().version.counter += 1;
    }

    #[test]
    fn large_index_is_rewritten_only_after_many_changes_or_a_removal() {
        let directory = tempfile::tempdir().unwrap();
        let state = create_state(directory.path(), 300);
        let other_process = StateDirectory::open(directory.path(), PASSPHRASE).unwrap().0;
        let (mut expected, mut rewrite_count) = (state.load_index().unwrap(), 0);
        let mut run_update = |writer: &StateDirectory, update: &dyn Fn(&mut Index)| {
            let base_id = state.load_base().unwrap().id;
            update(&mut expected);
            assert!(writer.update_index(update).unwrap() == expected);
            for reader in [&state, &other_process] {
                assert!(reader.load_index().unwrap() == expected);
                assert!(reader.load_releases([]).unwrap() == expected.summarize_releases());
            }
            state.load_base().unwrap().id != base_id
        };
        for (number, writer) in (0..100).zip([&state, &other_process].into_iter().cycle()) {
            rewrite_count += u32::from(run_update(writer, &|index| raise_version(index, number)));
        }
        assert!((1..=3).contains(&rewrite_count), "{rewrite_count}");
        let release = Intent::for_release(NAMED_RECORD_BIT + 299);
        assert!(!run_update(&state, &|index| index.add_intent(release)));
        let changes_path = directory.path().join(CHANGES_FILE_NAME);
        let earlier_changes = fs::read(&changes_path).unwrap();
        assert!(run_update(&state, &|index| {
            index.records.get_mut(&NAMED_RECORD_BIT).unwrap().value = CachedValue::Deleted;
            index.intents.clear();
        }));
        assert!(!changes_path.exists());

        // A crash can leave the changes to the previous base.
        fs::write(&changes_path, earlier_changes).unwrap();
        assert!(!run_update(&other_process, &|index| raise_version(index, 1)));
        fs::remove_file(directory.path().join(INDEX_FILE_NAME)).unwrap();
        assert!(state.load_index().unwrap() == Index::default());
    }

    #[test]
    #[ignore = "prints the times for journal/device-index.md"]
    fn measure_index_of_5000_records() {
        let directory = tempfile::tempdir().unwrap();
        drop(create_state(directory.path(), 5000));
        let state = StateDirectory::open(directory.path(), PASSPHRASE).unwrap().0;
        let measure = |label: &str, call: &dyn Fn() -> Result<Index, VaultError>| {
            let started_at = Instant::now();
            assert_eq!(call().unwrap().records.keys().count(), 5000);
            println!("{label}: {:.1?}", started_at.elapsed());
        };
        println!("{} bytes", directory.path().join(INDEX_FILE_NAME).metadata().unwrap().len());
        measure("first load", &|| state.load_index());
        for number in 0..3 {
            measure("load", &|| state.load_index());
            measure("update", &|| state.update_index(|index| raise_version(index, number)));
            let key = NAMED_RECORD_BIT + number;
            let remove_name = |index: &mut Index| {
                index.records.get_mut(&key).unwrap().value = CachedValue::Deleted
            };
            measure("rewrite", &|| state.update_index(remove_name));
        }
    }
}
