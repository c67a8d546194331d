//! What the command line and the page keep in the vault's encrypted application data.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tiwa_client::{Identity, OpenedEnvelope, Recipient, Vault, vault::parse_identities};
use zeroize::ZeroizeOnDrop;

use super::contacts::ContactList;

/// Each identity costs one decryption attempt for every envelope in the feeds.
const MAX_IDENTITY_COUNT: usize = 16;

/// A passphrase, recovery phrase, invitation or private key.
#[derive(Clone, PartialEq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct SecretText(pub String);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub contacts: ContactList,
    /// Imported `age` private keys, by address.
    pub identities: BTreeMap<Recipient, SecretText>,
    /// In order of discovery.
    pub received_releases: Vec<ReceivedRelease>,
}

/// A release in the page's inbox, without its content.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ReceivedRelease {
    pub envelope: OpenedEnvelope,
    pub summary: ReleaseSummary,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ReleaseSummary {
    pub id: String,
    pub name: String,
    /// The verified fingerprint.
    pub sender: Option<String>,
    pub size_bytes: u64,
    pub is_directory: bool,
    pub is_rehearsal: bool,
    pub is_read: bool,
    /// By the device's clock.
    pub received_unix_ms: i64,
}

impl Profile {
    pub fn load(vault: &Vault) -> Result<Self> {
        Ok(vault.load_application_data()?)
    }

    /// Applies `update` atomically. If it fails, nothing is stored.
    pub fn update(vault: &Vault, update: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        let last_result = std::cell::Cell::new(Ok(()));
        vault.update_application_data(|stored: &mut Self| {
            let mut updated = stored.clone();
            last_result.set(update(&mut updated).map(|()| *stored = updated));
        })?;
        last_result.into_inner()
    }

    /// Adds the keys of an `age` identity file.
    pub fn add_identities(&mut self, file_text: &str) -> Result<()> {
        parse_identities(file_text)?;
        for line in file_text.lines() {
            for identity in parse_identities(line).unwrap_or_default() {
                self.identities.insert(identity.to_recipient(), SecretText(line.to_owned()));
            }
        }
        ensure!(
            self.identities.len() <= MAX_IDENTITY_COUNT,
            "a device stores at most {MAX_IDENTITY_COUNT} age keys; remove one first"
        );
        Ok(())
    }

    pub fn list_identities(&self) -> Vec<Identity> {
        self.identities.values().flat_map(|line| parse_identities(&line.0)).flatten().collect()
    }
}
