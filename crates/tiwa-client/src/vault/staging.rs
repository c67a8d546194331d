//! The temporary directory beside a destination in which a finished download is decrypted.
//!
//! The state directory has a *link*, a file with its path, so that after a crash the next download or
//! a wipe erases the plaintext. The link is removed before its target, so a missing target never
//! proves an erasure: another disk can have the same mount point, and even the same device number.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Read},
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use nix::libc::PATH_MAX;
use tempfile::NamedTempFile;
use tiwa_fs::{TEMPORARY_PREFIX, write_private_file};
use walkdir::WalkDir;

use super::wipe::{erase_file, ignore_errors};

/// Dropping it erases the directory.
pub struct StagingDirectory {
    /// A subdirectory of the link's target. The caller may rename it or its entries.
    pub path: PathBuf,
    link_path: PathBuf,
    /// It is beside the link, because the destination's file system may have no locks.
    _lock_file: File,
}

impl StagingDirectory {
    /// Creates it in the absolute path `parent`, and erases those of processes that have ended.
    pub fn create(state_directory: &Path, parent: &Path) -> io::Result<Self> {
        erase_abandoned_directories(state_directory);
        let mut builder = tempfile::Builder::new();
        builder.prefix(TEMPORARY_PREFIX).permissions(Permissions::from_mode(0o700));
        let directory = builder.tempdir_in(parent)?;
        let link_path = state_directory.join(directory.path().file_name().unwrap_or_default());
        let lock_path = get_lock_path(&link_path);
        let lock_file = File::options().create(true).append(true).mode(0o600).open(&lock_path)?;
        let target = directory.path().as_os_str().as_bytes();
        let result = lock_file.lock().and_then(|()| write_private_file(&link_path, target));
        result.inspect_err(|_| drop([&link_path, &lock_path].map(fs::remove_file)))?;
        let staging =
            Self { path: directory.keep().join("content"), link_path, _lock_file: lock_file };
        DirBuilder::new().mode(0o700).create(&staging.path)?;
        Ok(staging)
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        let _ = erase_staging_directory(&self.link_path);
    }
}

/// Erases the staging directories of processes that have ended. It ignores failures, which must not
/// block downloads to other destinations.
pub fn erase_abandoned_directories(state_directory: &Path) {
    for link_path in
        fs::read_dir(state_directory).into_iter().flatten().flatten().map(|it| it.path())
    {
        if find_staging_directory(&link_path).is_some()
            && File::open(get_lock_path(&link_path)).ok().is_none_or(|it| it.try_lock().is_ok())
        {
            let _ = erase_staging_directory(&link_path);
        }
    }
}

fn get_lock_path(link_path: &Path) -> PathBuf {
    link_path.with_extension("lock")
}

/// Returns the path that the directory `path` has during its erasure.
pub fn get_erased_path(path: &Path) -> PathBuf {
    path.with_extension("erased")
}

/// Reads the path up to any NUL byte. It also accepts a symbolic link, which earlier releases created.
/// FAT and exFAT have none.
pub fn read_link_target(link_path: &Path) -> io::Result<PathBuf> {
    if link_path.is_symlink() {
        return link_path.read_link();
    }
    let mut target = Vec::new();
    File::open(link_path)?.take(PATH_MAX as u64).read_to_end(&mut target)?;
    target.truncate(target.iter().position(|&byte| byte == 0).unwrap_or(target.len()));
    Ok(OsString::from_vec(target).into())
}

/// Returns the target of `link_path`, if that is the link of a [`StagingDirectory`].
pub fn find_staging_directory(link_path: &Path) -> Option<PathBuf> {
    let name = link_path.file_name()?.to_str().filter(|name| name.starts_with(TEMPORARY_PREFIX))?;
    read_link_target(link_path).ok().filter(|path| path.ends_with(name))
}

/// Erases the target of `link_path`, and removes the link. It fails if plaintext may remain.
pub fn erase_staging_directory(link_path: &Path) -> io::Result<()> {
    let (path, user_id) = (read_link_target(link_path)?, link_path.symlink_metadata()?.uid());
    let parent = path.parent().ok_or(ErrorKind::InvalidInput)?;
    // In a shared directory, another user can create an entry with the same name. File systems such
    // as exFAT and NFS can report another owner for this user's entries, which a new file shows.
    let is_own_directory = |path: &Path| match path.symlink_metadata() {
        Ok(metadata) => Ok(metadata.is_dir()
            && (metadata.uid() == user_id
                || metadata.uid() == NamedTempFile::new_in(parent)?.path().metadata()?.uid())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    };
    // A running download then fails, instead of moving erased files to its destination.
    let erased_path = get_erased_path(&path);
    if is_own_directory(&path)? {
        // A full disk can refuse it.
        let _ = fs::rename(&path, &erased_path);
    }
    let directory = if is_own_directory(&path)? {
        &path
    } else if is_own_directory(&erased_path)? {
        &erased_path
    } else if path.exists() || erased_path.exists() {
        return Err(io::Error::other("it has another owner"));
    } else {
        return Err(io::Error::other("its disk is unmounted, or it was moved or deleted"));
    };
    erase_entries(directory)?;
    fs::remove_file(link_path)?;
    // Both are empty.
    let _ = (fs::remove_file(get_lock_path(link_path)), fs::remove_dir(directory));
    Ok(())
}

/// Empties `directory`. A failure stops no other erasure.
fn erase_entries(directory: &Path) -> io::Result<()> {
    let erase_entry = |entry: walkdir::DirEntry| match entry.file_type().is_dir() {
        true => fs::remove_dir_all(entry.path()),
        false => erase_file(entry.path()),
    };
    let mut result = Ok(());
    for entry in WalkDir::new(directory).min_depth(1).contents_first(true) {
        // A wipe and a failing download can erase the same directory at once.
        let erasure = entry.map_err(io::Error::from).and_then(erase_entry);
        result = result.and(ignore_errors(erasure, &[ErrorKind::NotFound]));
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Vault, vault::state::INDEX_LOCK_FILE_NAME};

    #[test]
    fn plaintext_of_a_killed_download_is_erased_by_the_next_one_or_by_a_wipe() {
        let [state_directory, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stage_plaintext = || {
            let staging = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
            fs::create_dir(staging.path.join("story")).unwrap();
            fs::write(staging.path.join("story/notes"), "plaintext").unwrap();
            staging
        };
        let (running, killed) = (stage_plaintext(), stage_plaintext());
        killed._lock_file.unlock().unwrap();
        drop(stage_plaintext());
        assert!(!killed.path.exists());

        fs::hard_link(running.path.join("story/notes"), parent.path().join("link")).unwrap();
        fs::write(state_directory.path().join(INDEX_LOCK_FILE_NAME), "").unwrap();
        Vault::wipe(state_directory.path()).unwrap();
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 1);
        assert_eq!(fs::read(parent.path().join("link")).unwrap(), [0; 9]);
        assert!(!state_directory.path().exists());
    }

    /// FAT and exFAT have no symbolic links.
    #[test]
    fn state_directory_gets_only_regular_files() {
        let [state_directory, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let _staging = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
        for entry in fs::read_dir(&state_directory).unwrap() {
            assert!(entry.unwrap().file_type().unwrap().is_file());
        }
    }

    #[test]
    fn wipe_follows_the_symbolic_link_of_an_earlier_release() {
        let [state_directory, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let staging = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
        fs::write(staging.path.join("notes"), "plaintext").unwrap();
        fs::remove_file(&staging.link_path).unwrap();
        std::os::unix::fs::symlink(staging.path.parent().unwrap(), &staging.link_path).unwrap();
        fs::write(state_directory.path().join(INDEX_LOCK_FILE_NAME), "").unwrap();
        Vault::wipe(state_directory.path()).unwrap();
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    }

    #[test]
    fn wipe_erases_plaintext_whose_owner_differs_from_that_of_its_link() {
        let [state_directory, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let staging = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
        fs::write(staging.path.join("notes"), "plaintext").unwrap();
        // Only root can change the owner. Otherwise the test covers equal owners.
        let _ = std::os::unix::fs::lchown(&staging.link_path, Some(4711), None);
        erase_staging_directory(&staging.link_path).unwrap();
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    }

    #[test]
    fn next_download_erases_plaintext_in_a_directory_that_it_cannot_lock() {
        let [state_directory, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let killed = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
        killed._lock_file.unlock().unwrap();
        let directory = File::open(killed.path.parent().unwrap()).unwrap();
        directory.lock().unwrap();
        drop(StagingDirectory::create(state_directory.path(), parent.path()).unwrap());
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    }

    /// A full copy-on-write file system refuses both operations.
    #[test]
    fn plaintext_is_removed_although_the_rename_and_the_overwrite_fail() {
        let state_directory = tempfile::tempdir().unwrap();
        let executable_path = std::env::current_exe().unwrap();
        let parent = tempfile::tempdir_in(executable_path.parent().unwrap()).unwrap();
        let staging = StagingDirectory::create(state_directory.path(), parent.path()).unwrap();
        // Not even root can rename a directory over a file, or write to a running program.
        fs::write(read_link_target(&staging.link_path).unwrap().with_extension("erased"), "")
            .unwrap();
        let path = staging.path.join("sleep");
        fs::copy("/bin/sleep", &path).unwrap();
        let mut child = std::process::Command::new(&path).arg("60").spawn().unwrap();
        drop(staging);
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn wipe_reports_plaintext_if_another_disk_has_the_same_mount_point() {
        let [state_directory, mount_point, disk] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let staging = StagingDirectory::create(state_directory.path(), mount_point.path()).unwrap();
        let path = read_link_target(&staging.link_path).unwrap();
        staging._lock_file.unlock().unwrap();
        fs::rename(&path, disk.path().join("staging")).unwrap();
        fs::write(mount_point.path().join("photo"), "").unwrap();
        drop(StagingDirectory::create(state_directory.path(), mount_point.path()).unwrap());
        fs::write(state_directory.path().join(INDEX_LOCK_FILE_NAME), "").unwrap();
        let message = Vault::wipe(state_directory.path()).unwrap_err().to_string();
        assert!(message.contains(path.to_str().unwrap()), "{message}");
    }

    #[test]
    fn wipe_erases_the_state_and_reports_plaintext_on_an_unmounted_disk() {
        let [state_directory, mount_point, disk] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let staging = StagingDirectory::create(state_directory.path(), mount_point.path()).unwrap();
        let path = read_link_target(&staging.link_path).unwrap();
        fs::rename(&path, disk.path().join("staging")).unwrap();
        drop(StagingDirectory::create(state_directory.path(), disk.path()).unwrap());
        fs::write(state_directory.path().join(INDEX_LOCK_FILE_NAME), "").unwrap();
        let message = Vault::wipe(state_directory.path()).unwrap_err().to_string();
        assert!(message.contains(path.to_str().unwrap()), "{message}");
        assert!(!state_directory.path().exists());
    }
}
