//! Replaces the state of a directory with that of another seed, so that any crash leaves one of them.
//!
//! The new state is built in a subdirectory, whose name then records each step. The steps need no key,
//! and opening the state completes them. The old state ends up in another subdirectory.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use tiwa_fs::{
    TEMPORARY_PREFIX, create_private_directory, rename_durably, sync_path, write_private_file,
};

use super::{
    Vault, VaultError,
    incomplete_output::is_output_link,
    partial_file::is_partial_file,
    reminders::REMINDERS_FILE_NAME,
    state::{IDENTITY_FILE_NAME, INDEX_LOCK_FILE_NAME},
    wipe::{erase_file, is_state_file, overwrite_file},
};

pub const NEXT_DIRECTORY_NAME: &str = "phrase-next";
/// The swap is committed, and the directory may still have old files.
const COMMITTED_DIRECTORY_NAME: &str = "phrase-committed";
/// The directory has no old file.
const CURRENT_DIRECTORY_NAME: &str = "phrase-current";
pub const PREVIOUS_DIRECTORY_NAME: &str = "phrase-previous";
const SUBDIRECTORY_NAMES: [&str; 4] = [
    NEXT_DIRECTORY_NAME,
    COMMITTED_DIRECTORY_NAME,
    CURRENT_DIRECTORY_NAME,
    PREVIOUS_DIRECTORY_NAME,
];

/// Replaces the identity file of `directory`, or the target of that link, and overwrites the old one.
pub fn replace_identity_file(directory: &Path, content: &[u8]) -> io::Result<()> {
    let path = directory.join(IDENTITY_FILE_NAME).canonicalize()?;
    let mut replaced = File::options().write(true).open(&path)?;
    write_private_file(&path, content)?;
    overwrite_file(&mut replaced)
}

/// The caller holds the index lock, and then calls [`complete_swap`].
pub fn commit_swap(directory: &Path) -> io::Result<()> {
    rename_durably(&directory.join(NEXT_DIRECTORY_NAME), &directory.join(COMMITTED_DIRECTORY_NAME))
}

pub fn has_unfinished_swap(directory: &Path) -> bool {
    [COMMITTED_DIRECTORY_NAME, CURRENT_DIRECTORY_NAME].iter().any(|it| directory.join(it).is_dir())
}

/// The caller holds the index lock.
pub fn complete_swap(directory: &Path) -> io::Result<()> {
    let [_, committed, current, previous] = SUBDIRECTORY_NAMES.map(|name| directory.join(name));
    if committed.is_dir() {
        // Processes with the old seed then create no further file.
        replace_identity_file(directory, &fs::read(committed.join(IDENTITY_FILE_NAME))?)?;
        create_private_directory(&previous)?;
        move_state_files(directory, &previous)?;
        rename_durably(&committed, &current)?;
    }
    if current.is_dir() {
        move_state_files(&current, directory)?;
        for entry in fs::read_dir(&current)? {
            erase_file(&entry?.path())?;
        }
        fs::remove_dir(&current)?;
        sync_path(directory)?;
    }
    Ok(())
}

/// Erases the states in the subdirectories of `directory`.
pub fn wipe_subdirectories(directory: &Path) -> Vec<(std::path::PathBuf, io::Error)> {
    let paths = SUBDIRECTORY_NAMES.map(|name| directory.join(name)).into_iter();
    let states = paths.filter(|path| path.symlink_metadata().is_ok_and(|it| it.is_dir()));
    let failures = states.filter_map(|path| {
        let error = wipe_subdirectory(&path).err()?;
        Some((path, io::Error::other(error)))
    });
    failures.collect()
}

pub fn wipe_subdirectory(path: &Path) -> Result<(), VaultError> {
    // Without an identity, only this file marks a state. A full disk may refuse it.
    let _ = File::options().create(true).append(true).open(path.join(INDEX_LOCK_FILE_NAME));
    Vault::wipe(path)
}

/// Locks, downloads and reminders belong to the directory, whatever its seed.
fn move_state_files(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()? {
        let Ok(name) = entry.file_name().into_string() else { continue };
        let is_kept = [IDENTITY_FILE_NAME, REMINDERS_FILE_NAME].contains(&name.as_str())
            || name.ends_with(".lock")
            || name.starts_with(TEMPORARY_PREFIX)
            || is_partial_file(&name)
            || is_output_link(&name);
        if is_state_file(&name) && !is_kept {
            fs::rename(entry.path(), destination.join(name))?;
        }
    }
    sync_path(destination).and_then(|()| sync_path(source))
}

#[cfg(test)]
mod tests {
    use super::{
        super::state::{Identity, StateDirectory},
        *,
    };
    use crate::Secret;

    fn create_state(path: &Path, seed_byte: u8) {
        let seed = Secret::from_bytes([seed_byte; 32]);
        let identity = Identity { seed, network_toml: String::new() };
        let state = StateDirectory::create(path, "passphrase", &identity, None).unwrap();
        state.store_cache("application", &seed_byte).unwrap();
    }

    #[test]
    fn opening_completes_a_swap_after_a_crash_at_any_step() {
        for step_count in 0..5 {
            let directory = tempfile::tempdir().unwrap();
            let home = &directory.path().join("home");
            let [next, committed, current, previous] = SUBDIRECTORY_NAMES.map(|it| home.join(it));
            create_state(home, 1);
            create_state(&next, 2);
            commit_swap(home).unwrap();
            let move_file = |from: &Path, to: &Path| {
                fs::rename(from.join("application"), to.join("application"))
            };
            let steps: [&dyn Fn() -> io::Result<()>; 4] = [
                &|| replace_identity_file(home, &fs::read(committed.join(IDENTITY_FILE_NAME))?),
                &|| fs::create_dir(&previous).and_then(|()| move_file(home, &previous)),
                &|| {
                    move_state_files(home, &previous)
                        .and_then(|()| fs::rename(&committed, &current))
                },
                &|| move_file(&current, home),
            ];
            steps[..step_count].iter().for_each(|run_step| run_step().unwrap());

            let (state, identity) = StateDirectory::open(home, "passphrase").unwrap();
            assert_eq!(identity.seed.expose_bytes(), &[2; 32]);
            assert_eq!(state.load_cache::<u8>("application").unwrap(), 2);
            let old_state = StateDirectory::new(&previous, &Secret::from_bytes([1; 32]));
            assert_eq!(old_state.load_cache::<u8>("application").unwrap(), 1);
            assert!(state.load_settings().is_ok() && !has_unfinished_swap(home));
            create_state(&next, 3);
            Vault::wipe(home).unwrap();
            assert!(!home.exists());
        }
    }
}
