//! Links from the state directory to the plaintext that an unfinished download leaves for the user.
//!
//! Their targets are the `incomplete-*` directories, and the markers of partly filled destinations.

use std::{io, os::unix::ffi::OsStrExt, path::Path};

use tiwa_crypto::hash::hash_value;

use super::{VaultError, staging::erase_staging_directory, state::StateDirectory};

const LINK_PREFIX: &str = "unfinished-";

pub fn is_output_link(file_name: &str) -> bool {
    let digits = file_name.strip_prefix(LINK_PREFIX);
    digits.is_some_and(|digits| digits.len() == 16 && u64::from_str_radix(digits, 16).is_ok())
}

fn format_link_name(path: &Path) -> String {
    let digest = hash_value("tiwa/1/output-link", path.as_os_str().as_bytes());
    format!("{LINK_PREFIX}{:016x}", digest.to_u64())
}

/// Erases `target`, the target of `link_path`, and removes the link. It fails for a marker, because
/// the entries beside it may be the user's own.
pub fn erase_incomplete_output(link_path: &Path, target: &Path) -> io::Result<()> {
    if target.is_file() {
        return Err(io::Error::other("its directory holds a part of an unfinished download"));
    }
    erase_staging_directory(link_path)
}

impl StateDirectory {
    /// Makes a wipe erase or report the absolute `path`. The call precedes the creation of `path`.
    pub(super) fn add_output_link(&self, path: &Path) -> Result<(), VaultError> {
        self.write_plain_file(&format_link_name(path), path.as_os_str().as_bytes())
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

    #[test]
    fn wipe_reports_the_marker_of_a_partly_filled_destination() {
        let [state_directory, destination] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let identity = Identity { seed: Secret::from_bytes([1; 32]), network_toml: String::new() };
        let state = StateDirectory::create(state_directory.path(), "passphrase", &identity, None);
        let marker_path = destination.path().join("incomplete-1.txt");
        state.unwrap().add_output_link(&marker_path).unwrap();
        std::fs::write(&marker_path, "").unwrap();
        let message = Vault::wipe(state_directory.path()).unwrap_err().to_string();
        assert!(message.contains(marker_path.to_str().unwrap()), "{message}");
        assert!(!state_directory.path().exists());
    }
}
