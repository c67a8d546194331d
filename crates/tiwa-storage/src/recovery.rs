//! Replaces a damaged database with one that holds its intact rows, in the same directory.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    mem,
    os::unix::fs::FileExt,
    path::Path,
};

use rand::{SeedableRng, rngs::StdRng};
use tiwa_protocol::{
    handoff::{is_completeness_proof, mark_recovered_configuration},
    register::{PieceKey, PieceStore, RecordStore, StoreError, unmark_missing_pieces},
};
use zeroize::Zeroizing;

use crate::{
    DiskStore,
    capacity::{RESERVE_FILE_NAME, SIZE_LIMIT_FILE_NAME, measure_available_bytes},
    commit_history::RUN_ID_FILE_NAME,
    damaged_file::confirm_damage,
    directory::{
        DATABASE_FILE_NAME, KEY_FILE_NAME, LockedDirectory, SUMMARY_FILE_NAME, WAL_FILE_NAME,
    },
    disk_store::decode_piece_key,
    error::convert_io_error,
    index_check::MAX_RECORDS_CHECKED_AT_OPENING,
    page_reader::{PAGE_BYTES, PageReader},
    record_index::decode_record_key,
    row_selection::RowSelection,
    summary::Summary,
    table::{PIECES, RECORDS},
};

/// Marks damage that opening does not find, because it reads only the key indexes.
pub(crate) const DAMAGE_MARKER_FILE_NAME: &str = "needs-recovery";
const DATABASE_FILE_NAMES: [&str; 2] = [DATABASE_FILE_NAME, WAL_FILE_NAME];
/// The names of the damaged database and its WAL until all their rows have moved.
const SOURCE_FILE_NAMES: [&str; 2] = ["recovery-source.sqlite", "recovery-source.sqlite-wal"];
/// The name of the damaged database's `last-commit` meanwhile.
const SOURCE_SUMMARY_FILE_NAME: &str = "recovery-source.last-commit";
/// These describe the damaged database, or hold space that the new one needs.
const AUXILIARY_FILE_NAMES: [&str; 5] = [
    SUMMARY_FILE_NAME,
    RUN_ID_FILE_NAME,
    DAMAGE_MARKER_FILE_NAME,
    RESERVE_FILE_NAME,
    SIZE_LIMIT_FILE_NAME,
];
const MAX_PAGES_PER_BATCH: u64 = 512;
/// A batch takes its size in the WAL and again in the database, and can exceed its limit.
const AVAILABLE_BYTES_PER_BATCH_PAGE: u64 = 4 * PAGE_BYTES as u64;

impl DiskStore {
    /// Like [`Self::open`], but first rebuilds a store that cannot list or write its rows.
    /// Also returns that damage, for the operator's log. Handoffs then restore what was lost.
    ///
    /// A rebuilt store vouches for an absent record only if it has exactly the records of the last
    /// commit. After an error or a crash, the next call continues with every row.
    pub fn open_or_recover(directory: &Path) -> Result<(Self, Option<StoreError>), StoreError> {
        adopt_replacement(directory)
            .map_err(|error| convert_io_error("recover", directory, error))?;
        match confirm_damage(directory, DATABASE_FILE_NAMES, || open_intact_store(directory)) {
            Err(damage @ StoreError::Damaged(_)) => Ok((rebuild_store(directory)?, Some(damage))),
            result => Ok((result?, None)),
        }
    }

    /// Whether `directory` holds a store, intact or not.
    pub fn exists(directory: &Path) -> bool {
        [DATABASE_FILE_NAME, KEY_FILE_NAME].iter().any(|name| directory.join(name).exists())
    }

    /// Overwrites the keys of the closed store in `directory`, and then deletes its files.
    pub fn erase_store(directory: &Path) -> io::Result<()> {
        let key_file = File::options().write(true).open(directory.join(KEY_FILE_NAME));
        ignore_absence(key_file.and_then(|file| {
            file.write_all_at(&vec![0; file.metadata()?.len() as usize], 0)?;
            file.sync_data()
        }))?;
        for names in [
            &[KEY_FILE_NAME, SOURCE_SUMMARY_FILE_NAME][..],
            &AUXILIARY_FILE_NAMES,
            &SOURCE_FILE_NAMES,
            &DATABASE_FILE_NAMES,
        ] {
            remove_files(directory, names)?;
        }
        // A mount point stays, and so does a directory with other files.
        let _ = fs::remove_dir(directory);
        Ok(())
    }
}

pub(crate) fn is_recovery_pending(directory: &Path) -> Result<bool, StoreError> {
    let [has_database, has_wal] = SOURCE_FILE_NAMES.map(|name| {
        let path = directory.join(name);
        path.try_exists().map_err(|error| convert_io_error("access", &path, error))
    });
    Ok(has_database? || has_wal?)
}

fn open_intact_store(directory: &Path) -> Result<DiskStore, StoreError> {
    let mut store = DiskStore::open(directory)?;
    match store.list_records()?.len() > MAX_RECORDS_CHECKED_AT_OPENING {
        true => store.defer_index_check()?,
        false => store.list_pieces().1?,
    }
    if directory.join(DAMAGE_MARKER_FILE_NAME).exists() {
        return Err(StoreError::Damaged("an earlier run found damage".to_owned()));
    }
    Ok(store)
}

fn rebuild_store(path: &Path) -> Result<DiskStore, StoreError> {
    let convert_error = |error| convert_io_error("recover", path, error);
    let directory = LockedDirectory::open(path)?;
    rename_damaged_database(path).map_err(convert_error)?;
    let summary_copy = read_source_summary(path);
    let source = open_source(&directory, summary_copy.map_or(0, |copy| copy.commit_count))?;
    let page_count = measure_available_bytes(&directory) / AVAILABLE_BYTES_PER_BATCH_PAGE;
    let pages_per_batch = page_count.clamp(1, MAX_PAGES_PER_BATCH) as usize;
    let summaries = source.read_summary()?.into_iter().chain(summary_copy);
    let expected = summaries.max_by_key(|summary| summary.commit_count);
    let selection = RowSelection::load(&source, expected)?;
    let mut store = DiskStore::open_locked(directory, StdRng::from_rng(&mut rand::rng()))?;
    let piece_keys = move_intact_rows(&source, &selection, pages_per_batch, &mut store)?;
    // Without the copy, nothing shows whether the last commits are lost.
    let has_all_records = summary_copy.and(expected).map(|summary| summary.records)
        == Some(store.get_records_digest());
    for configuration in store.list_configurations() {
        let (keys, _) = store.list_configuration(configuration);
        for key in &keys {
            unmark_missing_pieces(&mut store, key, &piece_keys)?;
        }
        if !has_all_records {
            mark_recovered_configuration(&mut store, configuration);
            keys.into_iter().filter(is_completeness_proof).for_each(|key| store.delete_record(key));
        }
        store.sync()?;
    }
    remove_source_files(path).map_err(convert_error)?;
    Ok(store)
}

/// An unreadable copy only makes the recovery distrust its rows.
fn read_source_summary(directory: &Path) -> Option<Summary> {
    Summary::from_bytes(&fs::read(directory.join(SOURCE_SUMMARY_FILE_NAME)).ok()?)
}

/// The space of a WAL is freed only at the end. Without room for its rows, it is checkpointed first.
fn open_source(
    directory: &LockedDirectory,
    min_commit_count: u64,
) -> Result<PageReader, StoreError> {
    let paths = SOURCE_FILE_NAMES.map(|name| directory.path().join(name));
    let source = PageReader::open(&paths, min_commit_count)?;
    let required_bytes =
        source.get_wal_bytes() + MAX_PAGES_PER_BATCH * AVAILABLE_BYTES_PER_BATCH_PAGE;
    if source.get_wal_bytes() == 0 || measure_available_bytes(directory) >= required_bytes {
        return Ok(source);
    }
    source.checkpoint_wal()?;
    PageReader::open(&paths, min_commit_count)
}

fn rename_damaged_database(directory: &Path) -> io::Result<()> {
    let [database, wal] = DATABASE_FILE_NAMES.map(|name| directory.join(name));
    let [source, source_wal] = SOURCE_FILE_NAMES.map(|name| directory.join(name));
    // Once `source` exists, `database` and `wal` are the new ones.
    if !source.try_exists()? {
        ignore_absence(tiwa_fs::rename_durably(&wal, &source_wal))?;
        match database.try_exists()? {
            true => tiwa_fs::rename_durably(&database, &source)?,
            false => tiwa_fs::write_private_file(&source, &[])?,
        }
    }
    if !database.try_exists()? {
        let [summary, source_summary] =
            [SUMMARY_FILE_NAME, SOURCE_SUMMARY_FILE_NAME].map(|name| directory.join(name));
        ignore_absence(tiwa_fs::rename_durably(&summary, &source_summary))?;
    }
    remove_files(directory, &AUXILIARY_FILE_NAMES)
}

/// Adds the selected rows of `source` that `store` lacks, and returns the keys of all its pieces.
fn move_intact_rows(
    source: &PageReader,
    selection: &RowSelection,
    pages_per_batch: usize,
    store: &mut DiskStore,
) -> Result<BTreeSet<PieceKey>, StoreError> {
    let (piece_keys, completeness) = store.list_pieces();
    completeness?;
    let mut piece_keys = BTreeSet::from_iter(piece_keys);
    let mut record_keys = BTreeSet::from_iter(store.list_records()?);
    let mut moved_pages = BTreeSet::new();
    for version in source.iter_page_versions() {
        for row in source.read_rows(version, |key, row_id| selection.is_selected(key, row_id))? {
            if PIECES.compute_row_id(&row.key, &row.salt, &row.value) == row.row_id
                && let Some(key) = decode_piece_key(&row.key)
            {
                if piece_keys.insert(key) {
                    store.put_piece(&key, &row.value);
                }
            } else if RECORDS.compute_row_id(&row.key, &row.salt, &row.value) == row.row_id
                && let Some(key) = decode_record_key(&row.key)
                && store.decrypt_record(&key, &row.value).map(Zeroizing::new).is_ok()
            {
                if record_keys.insert(key) {
                    store.put_recovered_record(key, row.salt, row.value);
                }
            } else {
                continue;
            }
            moved_pages.extend(row.overflow_pages.into_iter().chain([version.number]));
        }
        if moved_pages.len() >= pages_per_batch {
            store.sync()?;
            source.deallocate_pages(mem::take(&mut moved_pages));
            store.restart_wal()?;
        }
    }
    store.sync()?;
    Ok(piece_keys)
}

fn remove_source_files(directory: &Path) -> io::Result<()> {
    let [source, source_wal] = SOURCE_FILE_NAMES;
    // Without its WAL, the database would offer deleted rows to a repeated recovery.
    tiwa_fs::write_private_file(&directory.join(source), &[])?;
    for name in [SOURCE_SUMMARY_FILE_NAME, source_wal, source] {
        remove_files(directory, &[name])?;
        tiwa_fs::sync_path(directory)?;
    }
    Ok(())
}

/// Released builds replace `directory` with a sibling, and can crash between their two renames.
fn adopt_replacement(directory: &Path) -> io::Result<()> {
    let [recovered, damaged] =
        ["recovered", "damaged"].map(|name| directory.with_added_extension(name));
    if !directory.try_exists()? && damaged.exists() && recovered.join(KEY_FILE_NAME).exists() {
        tiwa_fs::rename_durably(&recovered, directory)?;
    }
    Ok(())
}

fn remove_files(directory: &Path, names: &[&str]) -> io::Result<()> {
    names.iter().try_for_each(|name| ignore_absence(fs::remove_file(directory.join(name))))
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_recovery_does_not_hide_lost_commits() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("store");
        drop(DiskStore::open(&directory).unwrap());
        let later_summary = Summary { commit_count: 1, ..Summary::default() };
        fs::write(directory.join(SUMMARY_FILE_NAME), later_summary.to_bytes()).unwrap();
        rename_damaged_database(&directory).unwrap();
        for expected in [true, false] {
            assert_eq!(DiskStore::open_or_recover(&directory).unwrap().1.is_some(), expected);
        }
    }
}
