//! The temporary directory beside a destination in which a finished download is decrypted.
//!
//! The state directory has a symbolic link to it, so that after a crash the next download or a wipe
//! erases the plaintext.

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;
use tiwa_fs::{TEMPORARY_PREFIX, sync_path};
use walkdir::WalkDir;

use super::wipe::erase_file;

/// Dropping it erases the directory, unless that has been renamed.
pub struct StagingDirectory {
    pub path: PathBuf,
    link_path: PathBuf,
    _lock_file: File,
}

impl StagingDirectory {
    /// Creates it in the absolute path `parent`, and erases those of processes that have ended.
    pub fn create(state_directory: &Path, parent: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(state_directory)?.flatten() {
            if let Some(path) = find_staging_directory(&entry.path())
                && File::open(path).ok().is_none_or(|directory| directory.try_lock().is_ok())
            {
                // A failure must not block downloads to other destinations.
                let _ = erase_staging_directory(&entry.path());
            }
        }
        let mut builder = tempfile::Builder::new();
        builder.prefix(TEMPORARY_PREFIX).permissions(Permissions::from_mode(0o700));
        let directory = builder.tempdir_in(parent)?;
        let lock_file = File::open(&directory)?;
        // Some network file systems cannot lock a directory, and then `try_lock` above fails too.
        let _ = lock_file.try_lock();
        let link_path = state_directory.join(directory.path().file_name().unwrap_or_default());
        symlink(&directory, &link_path)?;
        let staging = Self { path: directory.keep(), link_path, _lock_file: lock_file };
        sync_path(state_directory)?;
        Ok(staging)
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        let _ = erase_staging_directory(&self.link_path);
    }
}

/// Returns the target of `link_path`, if that is the link of a [`StagingDirectory`].
pub fn find_staging_directory(link_path: &Path) -> Option<PathBuf> {
    let name = link_path.file_name()?.to_str().filter(|name| name.starts_with(TEMPORARY_PREFIX))?;
    link_path.read_link().ok().filter(|path| path.ends_with(name))
}

/// Erases the target of `link_path`, and removes the link. It fails if plaintext may remain.
pub fn erase_staging_directory(link_path: &Path) -> io::Result<()> {
    let (path, user_id) = (link_path.read_link()?, link_path.symlink_metadata()?.uid());
    let parent = path.parent().ok_or(ErrorKind::InvalidInput)?;
    if !path.exists() && !parent.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(io::Error::other("its disk may be unmounted"));
    }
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
    let erased_path = path.with_extension("erased");
    if is_own_directory(&path)? {
        fs::rename(&path, &erased_path)?;
    }
    if is_own_directory(&erased_path)? {
        for entry in WalkDir::new(&erased_path) {
            erase_file(entry?.path())?;
        }
        fs::remove_dir_all(&erased_path)?;
    }
    if path.exists() || erased_path.exists() {
        return Err(io::Error::other("it has another owner"));
    }
    fs::remove_file(link_path)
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
    fn wipe_erases_the_state_and_reports_plaintext_on_an_unmounted_disk() {
        let [state_directory, mount_point, disk] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let staging = StagingDirectory::create(state_directory.path(), mount_point.path()).unwrap();
        fs::rename(&staging.path, disk.path().join("staging")).unwrap();
        drop(StagingDirectory::create(state_directory.path(), disk.path()).unwrap());
        fs::write(state_directory.path().join(INDEX_LOCK_FILE_NAME), "").unwrap();
        let message = Vault::wipe(state_directory.path()).unwrap_err().to_string();
        assert!(message.contains(staging.path.to_str().unwrap()), "{message}");
        assert!(!state_directory.path().exists());
    }
}
