//! Erases a device's state.

use std::{
    fs::{self, File},
    io::{
        self,
        ErrorKind::{NotFound, QuotaExceeded, StorageFull},
        Read,
    },
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use nix::libc::O_NOFOLLOW;
use tiwa_fs::{TEMPORARY_PREFIX, sync_path};

use super::{
    Vault, VaultError,
    incomplete_output::{erase_incomplete_output, is_output_link},
    ledger_file::parse_ledger_file_name,
    partial_file::is_partial_file,
    staging::{erase_staging_directory, find_staging_directory, read_link_target},
    state::{IDENTITY_FILE_NAME, INDEX_LOCK_FILE_NAME, is_identity_file},
    state_swap::wipe_subdirectories,
};

/// With or without `.lock`.
const STATE_FILE_STEMS: &[&str] = &[
    "application",
    "avoided-peers",
    "baselines",
    "catalog",
    "catalog-read",
    // Only earlier builds create it.
    "catalog-reuse",
    "catalog-verified",
    "check-in",
    "checkpoint",
    "clock",
    "directory-download",
    "exposure",
    "former-identities",
    "identity",
    "inbox",
    "inbox-times",
    "inbox-rollbacks",
    "fired-versions",
    "firings",
    "listed-releases",
    "locked-releases",
    "loss-history",
    "manifest-nodes",
    "index",
    "index-changes",
    "phrase-change",
    "phrase-unconfirmed",
    "recovered",
    "recovered-counters",
    "recovery-pending",
    "releases",
    "reminders",
    "settings",
    "successors",
    "wallet",
];

/// Whether a vault creates files of this name.
pub fn is_state_file(file_name: &str) -> bool {
    let stem = file_name.strip_suffix(".lock").unwrap_or(file_name);
    STATE_FILE_STEMS.contains(&stem)
        || parse_ledger_file_name(stem).is_some()
        || is_partial_file(file_name)
        || is_output_link(file_name)
        || file_name.starts_with(TEMPORARY_PREFIX)
}

impl Vault {
    /// Whether a wipe has erased this vault's state, even if its directory now holds another vault.
    pub fn is_wiped(&self) -> bool {
        self.state.check_identity().is_err()
    }

    /// Overwrites and removes the vault's files, and then `directory` unless it holds other files.
    /// That includes unfinished and incomplete downloads, but not finished ones. A failure stops no other
    /// erasure.
    ///
    /// It needs no passphrase and no network. Records stay saved, and releases stay set.
    pub fn wipe(directory: &Path) -> Result<(), VaultError> {
        if !Self::exists(directory) && !directory.join(INDEX_LOCK_FILE_NAME).exists() {
            return Err(VaultError::NotInitialized(directory.to_owned()));
        }
        // The identity holds the key of every other file, and without it no process creates one.
        let identity_path = directory.join(IDENTITY_FILE_NAME);
        let target_failure = identity_path.read_link().ok().and_then(|target| {
            let target = directory.join(target);
            erase_linked_identity(&target).err().map(|error| (target, error))
        });
        let mut failures =
            Vec::from_iter(erase_file(&identity_path).err().map(|error| (identity_path, error)));
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(VaultError::for_path(directory))?.into_iter();
        let mut file_names: Vec<_> = (entries
            .filter_map(|entry| entry.file_name().into_string().ok()))
        .filter(|file_name| is_state_file(file_name) && file_name != IDENTITY_FILE_NAME)
        .collect();
        // The lock file marks an interrupted wipe. Until its staging directory is erased, a running
        // download can still create the target of an output link.
        file_names.sort_by_key(|name| (name == INDEX_LOCK_FILE_NAME, is_output_link(name)));
        let mut has_remaining_state = !failures.is_empty();
        failures.extend(target_failure.into_iter().chain(wipe_subdirectories(directory)));
        for file_name in file_names {
            let path = directory.join(&file_name);
            let result = if file_name == INDEX_LOCK_FILE_NAME && has_remaining_state {
                continue;
            } else if is_partial_file(&file_name) {
                // Its keys were never on the disk, and overwriting 8 GiB would delay the wipe.
                // The truncation stops a download that is decrypting it.
                let _ =
                    File::options().write(true).truncate(true).custom_flags(O_NOFOLLOW).open(&path);
                fs::remove_file(&path)
            } else if let Some(staging_path) = find_staging_directory(&path) {
                erase_staging_directory(&path).or_else(|error| {
                    // The link is absent if a download has erased its own directory meanwhile.
                    fs::remove_file(&path).map(|()| failures.push((staging_path, error)))
                })
            } else if is_output_link(&file_name) {
                read_link_target(&path).and_then(|target| {
                    erase_incomplete_output(&path, &target)
                        .or_else(|error| erase_file(&path).map(|()| failures.push((target, error))))
                })
            } else {
                erase_file(&path)
            };
            if let Err(error) = ignore_errors(result, &[NotFound]) {
                has_remaining_state = true;
                failures.push((path, error));
            }
        }
        let result = sync_path(directory).map_err(VaultError::for_path(directory));
        let _ = fs::remove_dir(directory);
        if failures.is_empty() { result } else { Err(VaultError::NotErased(failures)) }
    }
}

/// Erases the file to which a symbolic link `identity` points, unless it has other content.
fn erase_linked_identity(target: &Path) -> io::Result<()> {
    let path = target.canonicalize()?;
    if !is_identity_file(&path)? {
        return Err(io::Error::other("`identity` links to it, but it is not an identity file"));
    }
    erase_file(&path).and_then(|()| path.parent().map_or(Ok(()), sync_path))
}

/// Overwrites and removes `path`, unless it is a directory or absent. It also removes a file that it
/// cannot overwrite.
pub fn erase_file(path: &Path) -> io::Result<()> {
    let result = match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => return Ok(()),
        Ok(metadata) if metadata.is_file() => {
            File::options().write(true).open(path).and_then(|mut file| overwrite_file(&mut file))
        }
        result => result.map(drop),
    };
    ignore_errors(fs::remove_file(path), &[NotFound]).and(ignore_errors(result, &[NotFound]))
}

pub fn overwrite_file(file: &mut File) -> io::Result<()> {
    let result = io::copy(&mut io::repeat(0).take(file.metadata()?.len()), file);
    // An overwrite that needs free space is copy-on-write, and would not reach the old blocks.
    ignore_errors(result.and_then(|_| file.sync_all()), &[StorageFull, QuotaExceeded])
}

pub fn ignore_errors(result: io::Result<()>, kinds: &[io::ErrorKind]) -> io::Result<()> {
    result.or_else(|error| if kinds.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::{
        super::state::{Identity, StateDirectory},
        *,
    };
    use crate::Secret;

    /// Moves the identity of a new state to `target`, calls `change_target`, and wipes the state.
    fn wipe_linked_identity(target: &Path, change_target: fn(&Path)) -> Result<(), VaultError> {
        let directory = tempfile::tempdir().unwrap();
        let identity = Identity { seed: Secret::from_bytes([1; 32]), network_toml: String::new() };
        StateDirectory::create(directory.path(), "passphrase", &identity, None).unwrap();
        let link_path = directory.path().join(IDENTITY_FILE_NAME);
        fs::rename(&link_path, target).unwrap();
        std::os::unix::fs::symlink(target, link_path).unwrap();
        change_target(target);
        let result = Vault::wipe(directory.path());
        assert!(!directory.path().exists());
        result
    }

    #[test]
    fn wipe_erases_or_reports_the_target_of_a_linked_identity() {
        let disk = tempfile::tempdir().unwrap();
        let target = &disk.path().join("key");
        wipe_linked_identity(target, |_| {}).unwrap();
        assert!(!target.exists());

        let unmounted = wipe_linked_identity(target, |path| fs::remove_file(path).unwrap());
        let unrelated = wipe_linked_identity(target, |path| fs::write(path, "notes").unwrap());
        for message in [unmounted, unrelated].map(|result| result.unwrap_err().to_string()) {
            assert!(message.contains(target.to_str().unwrap()), "{message}");
        }
        assert_eq!(fs::read(target).unwrap(), b"notes");
    }
}
