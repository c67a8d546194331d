//! Replaces a damaged store with one that holds its readable rows.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use tiwa_protocol::{
    handoff::is_completeness_proof,
    register::{RecordStore, StoreError},
};
use zeroize::Zeroizing;

use crate::{
    DiskStore,
    directory::{KEY_FILE_NAME, SUMMARY_FILE_NAME},
    error::convert_io_error,
};

/// Marks damage that opening does not find, because it reads only the key indexes.
pub(crate) const DAMAGE_MARKER_FILE_NAME: &str = "needs-recovery";
const ROWS_PER_BATCH: usize = 512;

impl DiskStore {
    /// Like [`Self::open`], but first replaces a store that cannot list or write its rows.
    /// Also returns that damage, for the operator's log. Handoffs then restore what was lost.
    ///
    /// The copy needs as much free space as the store, and never vouches for an absent record.
    pub fn open_or_recover(directory: &Path) -> Result<(Self, Option<StoreError>), StoreError> {
        let [recovered, damaged] =
            ["recovered", "damaged"].map(|name| directory.with_added_extension(name));
        let convert_error = |error| convert_io_error("recover", directory, error);
        finish_replacement(directory, &recovered, &damaged).map_err(convert_error)?;
        let (source, damage) = match Self::open(directory) {
            Ok(mut store) => match verify_no_marker(directory)
                .and(store.list_records())
                .and(store.list_pieces().1)
            {
                Ok(()) => return Ok((store, None)),
                Err(error) => (Ok(store), error),
            },
            Err(error @ StoreError::Damaged(_)) => {
                accept_lost_commits(directory).map_err(convert_error)?;
                (Self::open(directory), error)
            }
            Err(error) => return Err(error),
        };
        if let (Err(error @ StoreError::Unavailable(_)), _)
        | (_, error @ StoreError::Unavailable(_)) = (&source, &damage)
        {
            return Err(error.clone());
        }
        let mut copy = Self::open(&recovered)?;
        if let Ok(mut source) = source {
            copy_readable_rows(&mut source, &mut copy)?;
        }
        drop(copy);
        fs::rename(directory, &damaged).map_err(convert_error)?;
        finish_replacement(directory, &recovered, &damaged).map_err(convert_error)?;
        Ok((Self::open(directory)?, Some(damage)))
    }

    /// Overwrites the keys of the closed store in `directory`, and then deletes it.
    pub fn erase_store(directory: &Path) -> io::Result<()> {
        let key_file = File::options().write(true).open(directory.join(KEY_FILE_NAME));
        ignore_absence(key_file.and_then(|file| {
            file.write_all_at(&vec![0; file.metadata()?.len() as usize], 0)?;
            file.sync_data()
        }))?;
        ignore_absence(fs::remove_dir_all(directory))
    }
}

/// Lets a database that lost its last commits open. The marker comes first, so that the store does
/// not count as intact if its recovery is interrupted.
fn accept_lost_commits(directory: &Path) -> io::Result<()> {
    File::create(directory.join(DAMAGE_MARKER_FILE_NAME))?;
    tiwa_fs::sync_path(directory)?;
    ignore_absence(fs::remove_file(directory.join(SUMMARY_FILE_NAME)))
}

fn verify_no_marker(directory: &Path) -> Result<(), StoreError> {
    if directory.join(DAMAGE_MARKER_FILE_NAME).exists() {
        return Err(StoreError::Damaged("an earlier run found damage".to_owned()));
    }
    Ok(())
}

fn copy_readable_rows(source: &mut DiskStore, copy: &mut DiskStore) -> Result<(), StoreError> {
    for configuration in source.list_configurations() {
        for key in source.list_configuration(configuration).0 {
            if !is_completeness_proof(&key)
                && let Ok(Some(value)) = source.get_record(&key)
            {
                copy.put_record(&key, &Zeroizing::new(value));
            }
        }
        copy.sync()?;
    }
    for keys in source.list_pieces().0.chunks(ROWS_PER_BATCH) {
        for key in keys {
            if let Ok(Some(value)) = source.get_piece(key) {
                copy.put_piece(key, &value);
            }
        }
        copy.sync()?;
    }
    Ok(())
}

/// Completes or undoes a replacement, wherever a crash interrupted it.
fn finish_replacement(directory: &Path, recovered: &Path, damaged: &Path) -> io::Result<()> {
    if damaged.exists() && recovered.exists() {
        tiwa_fs::rename_durably(recovered, directory)?;
    }
    [recovered, damaged].into_iter().try_for_each(DiskStore::erase_store)
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summary::Summary;

    #[test]
    fn interrupted_recovery_does_not_hide_lost_commits() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("store");
        drop(DiskStore::open(&directory).unwrap());
        let later_summary = Summary { commit_count: 1, ..Summary::default() };
        fs::write(directory.join(SUMMARY_FILE_NAME), later_summary.to_bytes()).unwrap();
        accept_lost_commits(&directory).unwrap();
        for expected in [true, false] {
            assert_eq!(DiskStore::open_or_recover(&directory).unwrap().1.is_some(), expected);
        }
    }
}
