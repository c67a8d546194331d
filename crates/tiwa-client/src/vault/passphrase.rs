//! Changes the passphrase that encrypts a device's seed.

use std::path::Path;

use super::{Vault, VaultError, state::StateDirectory, state_swap::NEXT_DIRECTORY_NAME};

impl Vault {
    /// Encrypts the seed in `directory` under `new_passphrase`, atomically. Vaults that are open keep
    /// working. A copy of the state still opens with the old passphrase. It blocks to run Argon2id.
    pub fn change_passphrase(
        directory: &Path,
        passphrase: &str,
        new_passphrase: &str,
    ) -> Result<(), VaultError> {
        let (state, identity) = StateDirectory::open(directory, passphrase)?;
        // It goes first, so that the same call completes an interrupted change.
        let next_path = directory.join(NEXT_DIRECTORY_NAME);
        if Self::exists(&next_path) {
            let (next_state, next_identity) = StateDirectory::open(&next_path, passphrase)
                .or_else(|_| StateDirectory::open(&next_path, new_passphrase))?;
            next_state.store_identity(&next_identity, new_passphrase)?;
        }
        state.store_identity(&identity, new_passphrase)
    }

    /// Returns the path of the state directory, which is empty for an ephemeral vault.
    pub fn get_directory(&self) -> &Path {
        &self.state.path
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Read};

    use super::{super::state::Identity, *};
    use crate::Secret;

    #[test]
    fn only_the_new_passphrase_opens_the_state_and_the_old_file_is_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let (home, target) = (&directory.path().join("home"), directory.path().join("key"));
        let identity = Identity { seed: Secret::from_bytes([1; 32]), network_toml: String::new() };
        let open_state = StateDirectory::create(home, "old passphrase", &identity, None).unwrap();
        fs::rename(home.join("identity"), &target).unwrap();
        std::os::unix::fs::symlink(&target, home.join("identity")).unwrap();
        let (mut old_file, mut old_bytes) = (fs::File::open(&target).unwrap(), Vec::new());

        let wrong = Vault::change_passphrase(home, "other passphrase", "new passphrase");
        assert!(matches!(wrong, Err(VaultError::WrongPassphrase(_))));
        let short = Vault::change_passphrase(home, "old passphrase", "short");
        assert!(matches!(short, Err(VaultError::ShortPassphrase)));
        Vault::change_passphrase(home, "old passphrase", "new passphrase").unwrap();
        assert!(StateDirectory::open(home, "old passphrase").is_err());
        let (_, opened) = StateDirectory::open(home, "new passphrase").unwrap();
        assert_eq!(opened.seed.expose_bytes(), &[1; 32]);
        assert!(open_state.check_identity().is_ok() && home.join("identity").is_symlink());
        old_file.read_to_end(&mut old_bytes).unwrap();
        assert!(!old_bytes.is_empty() && old_bytes.iter().all(|&byte| byte == 0));
    }
}
