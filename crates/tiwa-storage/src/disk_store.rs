//! The [`RecordStore`] of a running peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    mem,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rusqlite::Connection;
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    handoff::mark_outdated_configurations,
    placement::{ConfigurationId, compute_shard},
    probe::{ProbeTimer, STORE_SYNC},
    register::{PieceKey, PieceStore, RecordKey, RecordStore, StoreError},
};
use zeroize::Zeroizing;

use crate::{
    capacity::{
        FillLevel, limit_database_size, measure_available_bytes, measure_used_bytes, reclaim_space,
        refill_reserve,
    },
    checkpoint::{Checkpointer, Checkpoints},
    commit_history::CommitHistory,
    committed_rows::{CommittedRecords, DiskReader, read_piece},
    database::{
        load_summary, open_connection, open_database, set_checkpoint_on_close, write_summary,
    },
    directory::{KEY_FILE_NAME, LockedDirectory, SUMMARY_FILE_NAME, WAL_FILE_NAME},
    error::{convert_database_error, convert_io_error},
    key_file::KeyFile,
    record_index::{RecordIndex, encode_record_key},
    recovery::{DAMAGE_MARKER_FILE_NAME, is_recovery_pending},
    revocable::RevocationGuard,
    summary::{Summary, TableDigest},
    table::{PIECES, RECORDS, Salt, ScanSource},
    wal_reader::WalReader,
};

/// Disk space that is kept for check-ins, votes and seals.
const BASE_RESERVE_BYTES: u64 = 8 << 20;
/// Most piece deletions in one transaction. Each puts the zeroed pages of its piece in the WAL.
const MAX_DELETIONS_PER_COMMIT: usize = 256;

/// A store in one directory. Its methods block on disk I/O.
///
/// Writes stay in memory until [`RecordStore::sync`], so the caller bounds the size of a batch.
/// Reading an absent piece scans all piece keys; a record's state tells which pieces exist.
pub struct DiskStore {
    /// Declared before `connection`, which must close last.
    reader_connection: RevocationGuard<Connection>,
    checkpoints: Checkpoints,
    connection: Connection,
    key_file: KeyFile,
    records: CommittedRecords,
    summary: Summary,
    summary_file: File,
    commit_history: Option<CommitHistory>,
    batch: Batch,
    /// Synced deletions of pieces that are not yet committed.
    deferred_deletions: BTreeSet<PieceKey>,
    rng: StdRng,
    max_bytes: u64,
    fill_level: FillLevel,
    /// Set by the first scan that finds damage, so that reads of a lost piece do not repeat it.
    piece_index_damage: Option<StoreError>,
    /// Present until a deferred check of that index has run. True once its pages are cached.
    is_index_check_due: Option<Arc<AtomicBool>>,
    /// Declared last, so that the lock is released after the database is closed.
    directory: LockedDirectory,
}

/// The writes since the last sync.
#[derive(Default)]
struct Batch {
    records: BTreeMap<RecordKey, Zeroizing<Vec<u8>>>,
    deleted_records: Vec<RecordKey>,
    /// Rows of a recovery, whose salts and ciphertexts keep their row IDs.
    recovered_records: Vec<(RecordKey, Salt, Vec<u8>)>,
    /// `None` deletes the piece.
    pieces: BTreeMap<PieceKey, Option<Vec<u8>>>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.records.is_empty()
            && self.deleted_records.is_empty()
            && self.recovered_records.is_empty()
            && self.pieces.is_empty()
    }
}

impl DiskStore {
    /// Opens and exclusively locks the store in `directory`, creating both if they are absent.
    ///
    /// A store with damaged rows opens, and reports the damage when those rows are read.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        Self::open_with_rng(directory, StdRng::from_rng(&mut rand::rng()))
    }

    /// Like [`Self::open`], with keys, nonces and salts from `rng`, so that a seed replays a test.
    pub fn open_with_rng(directory: &Path, rng: StdRng) -> Result<Self, StoreError> {
        let directory = LockedDirectory::open(directory)?;
        if is_recovery_pending(directory.path())? {
            return Err(StoreError::Damaged("its recovery was interrupted".to_owned()));
        }
        Self::open_locked(directory, rng)
    }

    pub(crate) fn open_locked(
        mut directory: LockedDirectory,
        rng: StdRng,
    ) -> Result<Self, StoreError> {
        let min_commit_count =
            WalReader::open(&directory.path().join(WAL_FILE_NAME))?.get_min_commit_count();
        let connection = open_database(&directory)?;
        let key_file = KeyFile::load(directory.open_file(KEY_FILE_NAME)?).map_err(|error| {
            convert_io_error("read", &directory.path().join(KEY_FILE_NAME), error)
        })?;
        let summary_file = directory.open_file(SUMMARY_FILE_NAME)?;
        let summary = load_summary(&connection, &summary_file, min_commit_count)?;
        let record_index = RecordIndex::load(&connection, summary.records);
        let reader_connection = RevocationGuard::new(open_connection(&directory)?);
        let checkpoints = Checkpoints::open(&directory)?;
        directory.sync_entries()?;
        Ok(Self {
            reader_connection,
            checkpoints,
            connection,
            records: CommittedRecords::new(record_index, key_file.keys.clone()),
            key_file,
            summary,
            summary_file,
            commit_history: None,
            batch: Batch::default(),
            deferred_deletions: BTreeSet::new(),
            rng,
            max_bytes: u64::MAX,
            fill_level: FillLevel::Normal,
            piece_index_damage: None,
            is_index_check_due: None,
            directory,
        })
    }

    /// Returns a reader for another thread. All readers share one connection.
    pub fn create_reader(&self) -> DiskReader {
        let connection = self.reader_connection.create_handle();
        DiskReader { connection, records: self.records.clone() }
    }

    /// Returns a checkpointer for another thread.
    pub fn create_checkpointer(&self) -> Checkpointer {
        self.checkpoints.create_checkpointer()
    }

    /// Returns whether the file at `history_path` shows commits that this store lacks. Its seals then
    /// no longer state that it is complete. The call must precede any write.
    pub fn mark_old_copy(&mut self, history_path: &Path) -> Result<bool, StoreError> {
        let (path, commit_count) = (self.directory.path(), self.summary.commit_count);
        let is_old = CommitHistory::has_later_commit(history_path, path, commit_count);
        if is_old {
            mark_outdated_configurations(self)?;
        }
        Ok(is_old)
    }

    /// Records each further commit at `history_path`, outside the store's directory. The call must
    /// follow [`Self::mark_old_copy`], whose evidence it replaces.
    pub fn start_commit_history(&mut self, history_path: &Path) -> std::io::Result<()> {
        let (path, commit_count) = (self.directory.path(), self.summary.commit_count);
        self.commit_history = Some(CommitHistory::start_run(history_path, path, commit_count)?);
        Ok(())
    }

    /// Limits the database, so that all of a peer's files stay within `cap_bytes`.
    pub fn set_max_bytes(&mut self, cap_bytes: u64) -> Result<(), StoreError> {
        self.max_bytes = limit_database_size(&self.directory, &self.connection, cap_bytes)?;
        Ok(())
    }

    /// Updates [`RecordStore::is_full`] and the reserved disk space, and overwrites the file times
    /// that requests have left. A peer calls this on a timer.
    pub fn update_capacity(&mut self) {
        self.directory.touch_files();
        self.commit_history.iter().for_each(CommitHistory::touch_file);
        let used_bytes = measure_used_bytes(&self.connection);
        refill_reserve(&self.directory, BASE_RESERVE_BYTES, used_bytes);
        let available_bytes = measure_available_bytes(&self.directory);
        self.fill_level = FillLevel::from_usage(used_bytes, self.max_bytes, available_bytes);
    }

    /// As [`RecordStore::erase_configuration`] for each of `configurations`, with the syncs of one.
    pub fn erase_configurations(
        &mut self,
        configurations: &BTreeSet<ConfigurationId>,
    ) -> Result<(), StoreError> {
        self.sync()?;
        // The keys go first, so that a damaged database cannot keep the shares readable.
        self.key_file
            .erase_keys(configurations, 0)
            .map_err(|error| self.convert_key_file_error("overwrite", error))?;
        let list_keys =
            |&configuration| self.records.read_index().list_configuration(configuration).0;
        let deleted_records = configurations.iter().flat_map(list_keys).collect();
        // Freed pages hold only values that the erased keys encrypted, so zeroing them gains nothing.
        self.set_secure_delete("FAST")?;
        let result = self.write_batch(&Batch { deleted_records, ..Batch::default() });
        self.set_secure_delete("ON").and(result)
    }

    /// Verifies the index of the pieces, once the [`Checkpointer`] of a large store has read it. A peer
    /// calls this on a timer, and restarts after `Damaged`, so that the store is recovered.
    pub fn run_deferred_check(&mut self) -> Result<(), StoreError> {
        if self.is_index_check_due.take_if(|is_due| is_due.load(Ordering::Relaxed)).is_none() {
            return Ok(());
        }
        self.mark_damage(self.list_pieces().1)
    }

    pub(crate) fn defer_index_check(&mut self) -> Result<(), StoreError> {
        self.is_index_check_due = Some(self.checkpoints.start_prefetch()?);
        Ok(())
    }

    /// Has the next start recover the store, if `result` shows damage.
    fn mark_damage(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        if matches!(result, Err(StoreError::Damaged(_))) {
            // If this fails, the next write to a damaged page repeats it.
            let _ = File::create(self.directory.path().join(DAMAGE_MARKER_FILE_NAME));
        }
        result
    }

    /// Lists the known keys of synced pieces, with an error if the list may be incomplete.
    pub(crate) fn list_pieces(&self) -> (Vec<PieceKey>, Result<(), StoreError>) {
        let mut keys = Vec::new();
        let completeness = PIECES.scan_entries(
            &self.connection,
            ScanSource::KeyIndex,
            self.summary.pieces,
            |key, _| keys.extend(decode_piece_key(key)),
        );
        (keys, completeness)
    }

    pub(crate) fn decrypt_record(
        &self,
        key: &RecordKey,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        self.records.keys.decrypt_record(key, ciphertext)
    }

    /// Adds a row for `key`, which must have none. It is readable after the next sync.
    pub(crate) fn put_recovered_record(&mut self, key: RecordKey, salt: Salt, ciphertext: Vec<u8>) {
        self.batch.recovered_records.push((key, salt, ciphertext));
    }

    /// Deletes the synced row of `key` at the next sync.
    pub(crate) fn delete_record(&mut self, key: RecordKey) {
        self.batch.deleted_records.push(key);
    }

    pub(crate) fn get_records_digest(&self) -> TableDigest {
        self.summary.records
    }

    /// Makes the next commit overwrite the WAL instead of extending it.
    pub(crate) fn restart_wal(&self) -> Result<(), StoreError> {
        self.checkpoints.restart_wal()
    }

    fn set_secure_delete(&self, mode: &str) -> Result<(), StoreError> {
        self.connection.pragma_update(None, "secure_delete", mode).map_err(convert_database_error)
    }

    fn convert_key_file_error(&self, action: &str, error: std::io::Error) -> StoreError {
        convert_io_error(action, &self.directory.path().join(KEY_FILE_NAME), error)
    }

    /// Confirms a failed index search against the digest of all piece keys.
    fn verify_piece_absence(&mut self, encoded_key: &[u8]) -> Result<(), StoreError> {
        if let Some(error) = &self.piece_index_damage {
            return Err(error.clone());
        }
        let mut is_listed = false;
        let mut result = PIECES.scan_entries(
            &self.connection,
            ScanSource::KeyIndex,
            self.summary.pieces,
            |key, _| {
                is_listed |= key == encoded_key;
            },
        );
        if is_listed {
            result = Err(StoreError::Damaged("the key index of pieces is out of order".to_owned()));
        }
        if let Err(error @ StoreError::Damaged(_)) = &result {
            self.piece_index_damage = Some(error.clone());
        }
        result
    }

    /// Commits `batch`, in the reserved space if the disk refuses it.
    fn write_batch(&mut self, batch: &Batch) -> Result<(), StoreError> {
        self.checkpoints.verify_usable()?;
        let mut failure_count = 0;
        loop {
            let result = self.commit_batch(batch);
            failure_count += 1;
            if !matches!(result, Err(StoreError::Unavailable(_)))
                || !reclaim_space(&self.directory, failure_count, || drop(self.restart_wal()))
            {
                return result;
            }
        }
    }

    /// Commits `batch`, and then its excess deletions. Those that fail follow the next batch.
    fn write_bounded_batches(&mut self, mut batch: Batch) -> Result<(), StoreError> {
        let deletions = batch.pieces.iter().filter(|(_, value)| value.is_none());
        let excess: BTreeSet<_> =
            deletions.map(|(&key, _)| key).skip(MAX_DELETIONS_PER_COMMIT).collect();
        batch.pieces.retain(|key, _| !excess.contains(key));
        self.write_batch(&batch)?;
        self.deferred_deletions.retain(|key| !batch.pieces.contains_key(key));
        self.deferred_deletions.extend(excess);
        while !self.deferred_deletions.is_empty() {
            let keys = self.deferred_deletions.iter().take(MAX_DELETIONS_PER_COMMIT);
            let batch =
                Batch { pieces: keys.map(|&key| (key, None)).collect(), ..Batch::default() };
            if self.write_batch(&batch).is_err() {
                break;
            }
            self.deferred_deletions.retain(|key| !batch.pieces.contains_key(key));
        }
        Ok(())
    }

    /// Writes `batch` in one transaction. The state in memory changes only after the commit.
    fn commit_batch(&mut self, batch: &Batch) -> Result<(), StoreError> {
        let configurations = batch.records.keys().map(|key| key.configuration).collect();
        self.key_file
            .create_missing_keys(configurations, &mut self.rng)
            .map_err(|error| self.convert_key_file_error("write", error))?;
        // Reseeding makes past keys underivable from the generator's state.
        self.rng = StdRng::from_rng(&mut self.rng);
        let mut summary = Summary { commit_count: self.summary.commit_count + 1, ..self.summary };
        let transaction =
            self.connection.unchecked_transaction().map_err(convert_database_error)?;
        for (key, value) in &batch.pieces {
            let encoded_key = encode_piece_key(key);
            if let Some(row_id) = PIECES.find_row(&transaction, &encoded_key)? {
                PIECES.delete_row(&transaction, &encoded_key, row_id, &mut summary.pieces)?;
            }
            if let Some(value) = value {
                PIECES.insert_row(
                    &transaction,
                    &encoded_key,
                    self.rng.random(),
                    value,
                    &mut summary.pieces,
                )?;
            }
        }
        for key in &batch.deleted_records {
            if let Some(row_id) = self.records.read_index().find_row(key)? {
                RECORDS.delete_row(
                    &transaction,
                    &encode_record_key(key),
                    row_id,
                    &mut summary.records,
                )?;
            }
        }
        let mut record_rows = BTreeMap::new();
        for (&key, value) in &batch.records {
            let encoded_key = encode_record_key(&key);
            if let Some(row_id) = self.records.read_index().find_row(&key)? {
                RECORDS.delete_row(&transaction, &encoded_key, row_id, &mut summary.records)?;
            }
            let ciphertext = self.records.keys.encrypt_record(&key, value, &mut self.rng)?;
            let row_id = RECORDS.insert_row(
                &transaction,
                &encoded_key,
                self.rng.random(),
                &ciphertext,
                &mut summary.records,
            )?;
            record_rows.insert(key, row_id);
        }
        for (key, salt, ciphertext) in &batch.recovered_records {
            let (encoded_key, digest) = (encode_record_key(key), &mut summary.records);
            let row_id =
                RECORDS.insert_row(&transaction, &encoded_key, *salt, ciphertext, digest)?;
            record_rows.insert(*key, row_id);
        }
        write_summary(&transaction, summary)?;
        self.records.write_index().start_commit(record_rows);
        let timer = ProbeTimer::start();
        let result = transaction.commit().map_err(convert_database_error);
        result.inspect_err(|_| self.records.write_index().abort_commit())?;
        timer.record_elapsed(STORE_SYNC);

        self.records.write_index().finish_commit(&batch.deleted_records);
        self.summary = summary;
        // The batch is already durable. Without this copy, only rollback detection is weaker.
        let _ = self.summary_file.write_all_at(&summary.to_bytes(), 0);
        if let Some(history) = &self.commit_history {
            history.record_commit(summary.commit_count);
        }
        self.checkpoints.limit_wal(&self.connection);
        Ok(())
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        let may_checkpoint = self.checkpoints.close_connection();
        // Without that checkpoint, the WAL stays, as after a crash.
        let _ = set_checkpoint_on_close(&self.connection, may_checkpoint);
    }
}

impl PieceStore for DiskStore {
    fn get_piece(&mut self, key: &PieceKey) -> Result<Option<Vec<u8>>, StoreError> {
        if let Some(value) = self.batch.pieces.get(key) {
            return Ok(value.clone());
        } else if self.deferred_deletions.contains(key) {
            return Ok(None);
        }
        match read_piece(&self.connection, key)? {
            None => self.verify_piece_absence(&encode_piece_key(key)).map(|()| None),
            piece => Ok(piece),
        }
    }

    fn contains_piece(&mut self, key: &PieceKey) -> bool {
        if let Some(value) = self.batch.pieces.get(key) {
            return value.is_some();
        }
        !self.deferred_deletions.contains(key)
            && matches!(PIECES.find_row(&self.connection, &encode_piece_key(key)), Ok(Some(_)))
    }

    fn put_piece(&mut self, key: &PieceKey, value: &[u8]) {
        self.batch.pieces.insert(*key, Some(value.to_vec()));
    }

    fn delete_piece(&mut self, key: &PieceKey) {
        self.batch.pieces.insert(*key, None);
    }

    fn has_piece_space(&self) -> bool {
        self.fill_level < FillLevel::Critical
    }
}

impl RecordStore for DiskStore {
    fn get_record(&mut self, key: &RecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        if let Some(value) = self.batch.records.get(key) {
            return Ok(Some(value.to_vec()));
        }
        self.records.read_record(&self.connection, key)
    }

    fn put_record(&mut self, key: &RecordKey, value: &[u8]) {
        self.batch.records.insert(*key, Zeroizing::new(value.to_vec()));
    }

    fn list_records(&mut self) -> Result<Vec<RecordKey>, StoreError> {
        let index = self.records.read_index();
        let mut keys: Vec<_> =
            index.list_keys()?.chain(self.batch.records.keys()).copied().collect();
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    fn list_configuration(
        &mut self,
        configuration: ConfigurationId,
    ) -> (Vec<RecordKey>, Result<(), StoreError>) {
        let (mut keys, completeness) = self.records.read_index().list_configuration(configuration);
        keys.extend(
            self.batch.records.range(RecordKey::get_range(configuration)).map(|(&key, _)| key),
        );
        keys.sort_unstable();
        keys.dedup();
        (keys, completeness)
    }

    fn list_configurations(&mut self) -> BTreeSet<ConfigurationId> {
        let index = self.records.read_index();
        index.iter_configurations().chain(self.records.keys.list_configurations()).collect()
    }

    fn erase_configuration(&mut self, configuration: ConfigurationId) -> Result<(), StoreError> {
        self.erase_configurations(&[configuration].into())
    }

    fn retain_records(
        &mut self,
        configuration: ConfigurationId,
        retained_keys: &BTreeSet<RecordKey>,
    ) -> Result<(), StoreError> {
        self.sync()?;
        let mut batch = Batch::default();
        let (keys, _) = self.records.read_index().list_configuration(configuration);
        for key in keys {
            match retained_keys.contains(&key).then(|| self.get_record(&key)) {
                Some(Ok(Some(value))) => drop(batch.records.insert(key, Zeroizing::new(value))),
                Some(Err(error @ StoreError::Unavailable(_))) => return Err(error),
                _ => batch.deleted_records.push(key),
            }
        }
        // Both keys exist while the retained rows are encrypted again, so a crash loses none.
        (self.key_file.add_keys([configuration].into(), &mut self.rng))
            .map_err(|error| self.convert_key_file_error("write", error))?;
        self.write_batch(&batch)?;
        (self.key_file.erase_keys(&[configuration].into(), 1))
            .map_err(|error| self.convert_key_file_error("overwrite", error))
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        let batch = mem::take(&mut self.batch);
        if batch.is_empty() {
            return Ok(());
        }
        self.directory.verify_entries()?;
        let result = self.write_bounded_batches(batch);
        self.mark_damage(result)
    }

    fn is_full(&self) -> bool {
        self.fill_level >= FillLevel::Full
    }
}

/// The records of a shard agree in as many low bits of their hash as `shard_count` has factors of 2.
/// Those bits come first, so that a shard's pieces are adjacent.
pub(crate) fn encode_piece_key(key: &PieceKey) -> Vec<u8> {
    let cluster = (compute_shard(1 << u16::BITS, &key.record_id).0 as u16).reverse_bits();
    let position = u16::from_be_bytes([key.member_index.to_usize() as u8, key.stripe_index]);
    encode(&(cluster.to_be_bytes(), key.record_id, key.version, position))
}

pub(crate) fn decode_piece_key(encoded_key: &[u8]) -> Option<PieceKey> {
    let (_, record_id, version, position): ([u8; 2], _, _, _) = decode(encoded_key).ok()?;
    let [member_index, stripe_index] = u16::to_be_bytes(position);
    Some(PieceKey { record_id, version, member_index: member_index.try_into().ok()?, stripe_index })
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::keys::RecordId;
    use tiwa_protocol::placement::ShardId;

    use super::*;

    #[test]
    fn full_database_discards_the_batch_and_stays_usable() {
        let [first_key, second_key] = [1, 2].map(|number| RecordKey {
            configuration: ConfigurationId { shard: ShardId(0), number },
            record_id: RecordId::from_bytes([7; 32]),
        });
        let directory = tempfile::tempdir().unwrap();
        let mut store = DiskStore::open(directory.path()).unwrap();
        store.put_record(&first_key, b"synced");
        store.sync().unwrap();

        store.connection.pragma_update(None, "max_page_count", 10).unwrap();
        store.put_record(&first_key, b"discarded");
        store.put_record(&second_key, &[0; 100_000]);
        assert!(
            matches!(store.sync(), Err(StoreError::Unavailable(text)) if text.contains("full"))
        );
        assert_eq!(store.get_record(&first_key), Ok(Some(b"synced".to_vec())));
        assert_eq!(store.get_record(&second_key), Ok(None));

        store.put_record(&second_key, b"small");
        store.sync().unwrap();
        drop(store);
        let mut store = DiskStore::open(directory.path()).unwrap();
        assert_eq!(store.list_records(), Ok(vec![first_key, second_key]));
        assert_eq!(store.get_record(&first_key), Ok(Some(b"synced".to_vec())));
        assert_eq!(store.get_record(&second_key), Ok(Some(b"small".to_vec())));
    }
}
