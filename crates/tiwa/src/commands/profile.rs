//! What the command line and the page keep in the vault's encrypted application data.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Deserializer, Serialize};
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
    /// The replaced and removed addresses that releases still go to, each with the name that it had.
    #[serde(deserialize_with = "decode_appended_field")]
    pub former_addresses: BTreeMap<Recipient, String>,
}

/// Returns the default if the encoding ends before this field, as that of an older version does.
fn decode_appended_field<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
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
        let releases = vault.list_cached_releases().map_or(Vec::new(), |report| report.releases);
        let notes = releases.into_iter().filter_map(|release| Some(release.terms?.1));
        let recipients: Vec<_> = notes.flat_map(|note| note.recipients).collect();
        let last_result = std::cell::Cell::new(Ok(()));
        vault.update_application_data(|stored: &mut Self| {
            let mut updated = stored.clone();
            last_result.set(update(&mut updated).map(|()| {
                updated.record_former_addresses(&stored.contacts);
                updated.former_addresses.retain(|address, _| recipients.contains(address));
                *stored = updated;
            }));
        })?;
        last_result.into_inner()
    }

    /// Names the contact that has, or had, the address `recipient`.
    pub fn describe_recipient(&self, recipient: &Recipient) -> String {
        match self.former_addresses.get(recipient) {
            Some(name) => format!("the FORMER address of {name} ({recipient})"),
            None => self.contacts.describe_recipient(recipient),
        }
    }

    fn record_former_addresses(&mut self, previous_contacts: &ContactList) {
        self.former_addresses.extend(previous_contacts.iter_addresses());
        for (address, _) in self.contacts.iter_addresses() {
            self.former_addresses.remove(&address);
        }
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

#[cfg(test)]
mod tests {
    use tiwa_client::Secret;
    use tiwa_crypto::encoding::{decode, encode};

    use super::{super::contacts::Contact, *};

    #[test]
    fn older_profile_decodes_and_then_records_a_removed_address() {
        let address = Identity::derive(&Secret::from_bytes([1; 32])).to_recipient();
        let contact = Contact::parse("Bisi", Some(&address.to_string()), None).unwrap();
        let mut contacts = ContactList::default();
        contacts.add_contact(&contact).unwrap();
        let mut profile: Profile = decode(&encode(&(&contacts, 0u8, 0u8))).unwrap();
        profile.contacts.remove_contact("Bisi").unwrap();
        profile.record_former_addresses(&contacts);
        let mut profile: Profile = decode(&encode(&profile)).unwrap();
        assert_eq!(profile.former_addresses, [(address, "Bisi".to_owned())].into());
        profile.contacts = contacts;
        profile.record_former_addresses(&ContactList::default());
        assert!(profile.former_addresses.is_empty());
    }
}
