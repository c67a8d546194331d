//! The compared engines. Only the SQLite ones encrypt states and verify rows.

use std::{
    collections::HashMap,
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Mutex, RwLock},
    time::Duration,
};

use redb::{ReadableDatabase, ReadableTable};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::register::{PieceKey, PieceStore, RecordKey, RecordStore, RowReader};
use tiwa_storage::{DiskReader, DiskStore};

#[derive(Clone, Copy)]
pub enum Key {
    Record(RecordKey),
    Piece(u32, PieceKey),
}

/// `None` deletes the row. A configuration's records are deleted only together.
pub type Batch = Vec<(Key, Option<Vec<u8>>)>;

pub trait Engine: Send + Sync {
    fn commit_batch(&self, batch: Batch);
    fn read_row(&self, key: Key) -> Option<Vec<u8>>;
}

impl Key {
    /// Keeps the rows of a shard adjacent, and the stripes of a fragment.
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Record(key) => encode(&(0u8, key.configuration, key.record_id)),
            Self::Piece(shard, key) => {
                encode(&(1u8, shard, key.record_id, key.version, key.stripe_index))
            }
        }
    }
}

pub fn open_engine(name: &str, directory: &Path) -> Box<dyn Engine> {
    std::fs::create_dir_all(directory).unwrap();
    match name {
        "sqlite-one-thread" => Box::new(Sqlite::open(directory, false, false)),
        "sqlite-reader" => Box::new(Sqlite::open(directory, true, false)),
        "sqlite-reader-steps" => Box::new(Sqlite::open(directory, true, true)),
        "redb" => {
            let mut builder = redb::Builder::new();
            Box::new(builder.set_cache_size(8 << 20).create(directory.join("redb")).unwrap())
        }
        "fjall" => Box::new(Fjall::open(directory)),
        "log" => Box::new(Log::open(directory)),
        _ => panic!("unknown engine {name}"),
    }
}

struct Sqlite {
    store: Mutex<DiskStore>,
    reader: Option<Mutex<DiskReader>>,
}

impl Sqlite {
    fn open(directory: &Path, has_reader: bool, has_steps: bool) -> Self {
        let (store, _) = DiskStore::open_or_recover(directory).unwrap();
        let checkpointer = store.create_checkpointer();
        std::thread::spawn(move || {
            while has_steps && checkpointer.run_step().is_ok() {
                std::thread::sleep(Duration::from_millis(250));
            }
        });
        let reader = has_reader.then(|| Mutex::new(store.create_reader()));
        Self { store: Mutex::new(store), reader }
    }
}

fn read_from(reader: &mut impl RowReader, key: Key) -> Option<Vec<u8>> {
    match key {
        Key::Record(key) => reader.read_record(&key).ok().flatten(),
        Key::Piece(_, key) => reader.read_piece(&key).ok().flatten(),
    }
}

impl Engine for Sqlite {
    fn commit_batch(&self, batch: Batch) {
        let (mut store, mut erased) = (self.store.lock().unwrap(), None);
        for (key, value) in batch {
            match (key, value) {
                (Key::Record(key), Some(value)) => store.put_record(&key, &value),
                (Key::Record(key), None) => erased = Some(key.configuration),
                (Key::Piece(_, key), Some(value)) => store.put_piece(&key, &value),
                (Key::Piece(_, key), None) => store.delete_piece(&key),
            }
        }
        match erased {
            Some(configuration) => store.erase_configuration(configuration).unwrap(),
            None => store.sync().unwrap(),
        }
        drop(store);
        // The mutex is not fair. A peer's one thread answers the waiting reads between two syncs.
        if self.reader.is_none() {
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn read_row(&self, key: Key) -> Option<Vec<u8>> {
        match &self.reader {
            Some(reader) => read_from(&mut *reader.lock().unwrap(), key),
            None => read_from(&mut *self.store.lock().unwrap(), key),
        }
    }
}

const REDB_TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows");

impl Engine for redb::Database {
    fn commit_batch(&self, batch: Batch) {
        let transaction = self.begin_write().unwrap();
        let mut table = transaction.open_table(REDB_TABLE).unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => drop(table.insert(&key.to_bytes()[..], &value[..]).unwrap()),
                None => drop(table.remove(&key.to_bytes()[..]).unwrap()),
            }
        }
        drop(table);
        transaction.commit().unwrap();
    }

    fn read_row(&self, key: Key) -> Option<Vec<u8>> {
        let table = self.begin_read().unwrap().open_table(REDB_TABLE).unwrap();
        table.get(&key.to_bytes()[..]).unwrap().map(|value| value.value().to_vec())
    }
}

struct Fjall {
    database: fjall::Database,
    rows: fjall::Keyspace,
}

impl Fjall {
    fn open(directory: &Path) -> Self {
        let database = fjall::Database::builder(directory).cache_size(8 << 20).open().unwrap();
        let create_options = || {
            fjall::KeyspaceCreateOptions::default()
                .max_memtable_size(16 << 20)
                .with_kv_separation(Some(Default::default()))
        };
        Self { rows: database.keyspace("rows", create_options).unwrap(), database }
    }
}

impl Engine for Fjall {
    fn commit_batch(&self, batch: Batch) {
        let mut writes = self.database.batch().durability(Some(fjall::PersistMode::SyncData));
        for (key, value) in batch {
            match value {
                Some(value) => writes.insert(&self.rows, key.to_bytes(), value),
                None => writes.remove(&self.rows, key.to_bytes()),
            }
        }
        writes.commit().unwrap();
    }

    fn read_row(&self, key: Key) -> Option<Vec<u8>> {
        self.rows.get(key.to_bytes()).unwrap().map(|value| value.to_vec())
    }
}

/// The roofline, and no usable store: a preallocated log that frees no space, with its index in
/// memory. It writes that index only when it closes.
struct Log {
    file: File,
    index_file: File,
    end_offset: Mutex<u64>,
    index: RwLock<HashMap<Vec<u8>, (u64, usize)>>,
}

impl Log {
    fn open(directory: &Path) -> Self {
        let [file, index_file] = ["log", "index"].map(|name| {
            let mut options = File::options();
            options.read(true).write(true).create(true).open(directory.join(name)).unwrap()
        });
        file.set_len(3 << 30).unwrap();
        let mut bytes = vec![0; index_file.metadata().unwrap().len() as usize];
        index_file.read_exact_at(&mut bytes, 0).unwrap();
        let (end_offset, index) = decode(&bytes).unwrap_or_default();
        Self { file, index_file, end_offset: Mutex::new(end_offset), index: RwLock::new(index) }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let state = (*self.end_offset.lock().unwrap(), &*self.index.read().unwrap());
        self.index_file.set_len(0).unwrap();
        self.index_file.write_all_at(&encode(&state), 0).unwrap();
    }
}

impl Engine for Log {
    fn commit_batch(&self, batch: Batch) {
        let (mut end_offset, mut bytes) = (self.end_offset.lock().unwrap(), Vec::new());
        let mut entries = Vec::new();
        for (key, value) in batch {
            bytes.extend(key.to_bytes());
            let offset = *end_offset + bytes.len() as u64;
            entries.push((key.to_bytes(), value.as_ref().map(|value| (offset, value.len()))));
            bytes.extend(value.unwrap_or_default());
        }
        self.file.write_all_at(&bytes, *end_offset).unwrap();
        self.file.sync_data().unwrap();
        *end_offset += bytes.len() as u64;
        let mut index = self.index.write().unwrap();
        for (key, entry) in entries {
            match entry {
                Some(entry) => index.insert(key, entry),
                None => index.remove(&key),
            };
        }
    }

    fn read_row(&self, key: Key) -> Option<Vec<u8>> {
        let (offset, length) = *self.index.read().unwrap().get(&key.to_bytes())?;
        let mut value = vec![0; length];
        self.file.read_exact_at(&mut value, offset).unwrap();
        Some(value)
    }
}
