//! Erases a device's state.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::Path,
};

use tiwa_fs::{TEMPORARY_PREFIX, sync_path};

use super::{
    Vault, VaultError,
    ledger_file::parse_ledger_file_name,
    partial_file::is_partial_file,
    staging::{erase_staging_directory, find_staging_directory},
    state::{IDENTITY_FILE_NAME, INDEX_LOCK_FILE_NAME},
};

/// With or without `.lock`.
const STATE_FILE_STEMS: &[&str] = &[
    "application",
    "avoided-peers",
    "catalog",
    "catalog-reuse",
    "catalog-verified",
    "check-in",
    "checkpoint",
    "clock",
    "identity",
    "inbox",
    "inbox-times",
    "loss-history",
    "index",
    "phrase-unconfirmed",
    "recovered",
    "releases",
    "settings",
    "wallet",
];

/// Whether a vault creates files of this name.
pub fn is_state_file(file_name: &str) -> bool {
    let stem = file_name.strip_suffix(".lock").unwrap_or(file_name);
    STATE_FILE_STEMS.contains(&stem)
        || parse_ledger_file_name(stem).is_some()
        || is_partial_file(file_name)
        || file_name.starts_with(TEMPORARY_PREFIX)
}

impl Vault {
    /// Overwrites and removes the vault's files, and then `directory` unless it holds other files.
    /// That includes unfinished downloads, but not finished ones. A failure stops no other erasure.
    ///
    /// It needs no passphrase and no network. Records stay saved, and releases stay set.
    pub fn wipe(directory: &Path) -> Result<(), VaultError> {
        if !Self::exists(directory) && !directory.join(INDEX_LOCK_FILE_NAME).exists() {
            return Err(VaultError::NotInitialized(directory.to_owned()));
        }
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(VaultError::for_path(directory))?.into_iter();
        let mut file_names: Vec<_> = (entries
            .filter_map(|entry| entry.file_name().into_string().ok()))
        .filter(|file_name| is_state_file(file_name))
        .collect();
        // The identity holds the key of every other file. The lock file marks an interrupted wipe.
        file_names.sort_by_key(|name| (name != IDENTITY_FILE_NAME, name == INDEX_LOCK_FILE_NAME));
        let (mut failures, mut has_remaining_state) = (Vec::new(), false);
        for file_name in file_names {
            let path = directory.join(&file_name);
            let result = if file_name == INDEX_LOCK_FILE_NAME && has_remaining_state {
                continue;
            } else if is_partial_file(&file_name) {
                // Its keys were never on the disk, and overwriting 8 GiB would delay the wipe.
                fs::remove_file(&path)
            } else if let Some(staging_path) = find_staging_directory(&path) {
                erase_staging_directory(&path).or_else(|error| {
                    // The link is absent if a download has erased its own directory meanwhile.
                    fs::remove_file(&path).map(|()| failures.push((staging_path, error)))
                })
            } else {
                erase_file(&path)
            };
            if let Some(error) =
                result.err().filter(|error| error.kind() != io::ErrorKind::NotFound)
            {
                has_remaining_state = true;
                failures.push((path, error));
            }
        }
        let result = sync_path(directory).map_err(VaultError::for_path(directory));
        let _ = fs::remove_dir(directory);
        if failures.is_empty() { result } else { Err(VaultError::NotErased(failures)) }
    }
}

/// Overwrites and removes `path`, unless it is a directory.
pub fn erase_file(path: &Path) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    if metadata.is_dir() {
        return Ok(());
    } else if metadata.is_file() {
        let mut file = File::options().write(true).open(path)?;
        io::copy(&mut io::repeat(0).take(metadata.len()), &mut file)?;
        file.sync_all()?;
    }
    fs::remove_file(path)
}
