//! Links from the state directory to the plaintext that an unfinished download leaves for the user.
//!
//! Their targets are the `incomplete-*` directories, and the markers of partly filled destinations.
//! After the path and a NUL byte, a link has the ID of the target's parent directory.

use std::{
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    time::UNIX_EPOCH,
};

use tiwa_crypto::hash::hash_value;

use super::{
    VaultError,
    staging::{erase_staging_directory, get_erased_path},
    state::StateDirectory,
    wipe::erase_file,
};

const LINK_PREFIX: &str = "unfinished-";

pub fn is_output_link(file_name: &str) -> bool {
    let digits = file_name.strip_prefix(LINK_PREFIX);
    digits.is_some_and(|digits| digits.len() == 16 && u64::from_str_radix(digits, 16).is_ok())
}

fn format_link_name(path: &Path) -> String {
    let digest = hash_value("tiwa/1/output-link", path.as_os_str().as_bytes());
    format!("{LINK_PREFIX}{:016x}", digest.to_u64())
}

/// Returns the inode number and the birth time of the parent of `path`. The number alone, or a birth
/// time of 0, can be the same on another disk at the same mount point.
fn read_parent_id(path: &Path) -> Option<String> {
    let metadata = path.parent()?.metadata().ok()?;
    let birth_time = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    (!birth_time.is_zero()).then(|| format!("\0{} {}", metadata.ino(), birth_time.as_nanos()))
}

/// Whether the user has deleted or moved `target`: it is absent from the directory that held it.
fn is_removed_by_user(link_path: &Path, target: &Path) -> bool {
    let is_absent = |path: &Path| matches!(path.try_exists(), Ok(false));
    let has_parent_id =
        |id: String| fs::read(link_path).is_ok_and(|it| it.ends_with(id.as_bytes()));
    is_absent(target)
        && is_absent(&get_erased_path(target))
        && read_parent_id(target).is_some_and(has_parent_id)
}

/// Erases `target`, the target of `link_path`, and removes the link. It fails for a marker, because
/// the entries beside it may be the user's own.
pub fn erase_incomplete_output(link_path: &Path, target: &Path) -> io::Result<()> {
    if is_removed_by_user(link_path, target) {
        return erase_file(link_path);
    } else if target.is_file() {
        return Err(io::Error::other("its directory holds a part of an unfinished download"));
    }
    erase_staging_directory(link_path)
}

impl StateDirectory {
    /// Makes a wipe erase or report the absolute `path`. The call precedes the creation of `path`.
    pub(super) fn add_output_link(&self, path: &Path) -> Result<(), VaultError> {
        let parent_id = read_parent_id(path).unwrap_or_default();
        let content = [path.as_os_str().as_bytes(), parent_id.as_bytes()].concat();
        self.write_plain_file(&format_link_name(path), &content)
    }

    /// Removes the link of `path` if that is absent. After a disk error, a wipe reports the path.
    pub(super) fn remove_unused_output_link(&self, path: &Path) {
        if matches!(path.try_exists(), Ok(false)) {
            let _ = self.remove_file(&format_link_name(path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::state::Identity, *};
    use crate::{Secret, Vault};

    fn create_state(path: &Path) -> StateDirectory {
        let identity = Identity { seed: Secret::from_bytes([1; 32]), network_toml: String::new() };
        StateDirectory::create(path, "passphrase", &identity, None).unwrap()
    }

    #[test]
    fn wipe_reports_an_absent_directory_only_if_its_parent_was_replaced() {
        let [state_directory, root] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let state = create_state(state_directory.path());
        let [downloads, mount_point] = ["downloads", "mount"].map(|name| root.path().join(name));
        for parent in [&downloads, &mount_point] {
            fs::create_dir(parent).unwrap();
            state.add_output_link(&parent.join("incomplete-1")).unwrap();
            fs::create_dir(parent.join("incomplete-1")).unwrap();
        }
        fs::remove_dir(downloads.join("incomplete-1")).unwrap();
        fs::rename(&mount_point, root.path().join("unmounted")).unwrap();
        fs::create_dir(&mount_point).unwrap();

        let Err(VaultError::NotErased(failures)) = Vault::wipe(state_directory.path()) else {
            panic!("the wipe did not report the unmounted directory");
        };
        let is_reported = |parent| failures.iter().any(|(path, _)| path.starts_with(parent));
        let has_birth_time = downloads.metadata().unwrap().created().is_ok();
        assert_eq!([&downloads, &mount_point].map(is_reported), [!has_birth_time, true]);
        assert!(!state_directory.path().exists());
    }

    #[test]
    fn wipe_reports_the_marker_of_a_partly_filled_destination() {
        let [state_directory, destination] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let marker_path = destination.path().join("incomplete-1.txt");
        create_state(state_directory.path()).add_output_link(&marker_path).unwrap();
        fs::write(&marker_path, "").unwrap();
        let message = Vault::wipe(state_directory.path()).unwrap_err().to_string();
        assert!(message.contains(marker_path.to_str().unwrap()), "{message}");
        assert!(!state_directory.path().exists());
    }
}
