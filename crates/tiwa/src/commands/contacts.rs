//! `tiwa contact`: names for addresses and sender fingerprints.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tiwa_client::{Recipient, Vault};
use unicode_normalization::UnicodeNormalization;

use super::{
    failure::UsageError,
    output::{Report, escape_controls},
    profile::Profile,
    session::Session,
};

const MAX_CONTACT_COUNT: usize = 1000;
/// Shorter than an address, so that no name can stand in for one.
const MAX_NAME_CHARACTERS: usize = 50;
const FINGERPRINT_BYTES: usize = 16;

#[derive(clap::Subcommand)]
pub enum ContactCommand {
    /// Add a contact; compare the address and the fingerprint with that person first
    Add {
        /// The name to use with --to, in any letter case
        name: String,
        /// The contact's address, to which you release
        #[arg(long)]
        address: Option<String>,
        /// The contact's fingerprint, by which your inbox names the sender
        #[arg(long)]
        fingerprint: Option<String>,
    },
    /// List this device's contacts
    List,
    /// Remove a contact; releases to its address stay set
    Rm {
        /// The contact's name
        name: String,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    name: String,
    address: Option<Recipient>,
    fingerprint: Option<String>,
}

/// Sorted by name. No two contacts share a name, an address or a fingerprint.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ContactList(Vec<Contact>);

impl Contact {
    pub fn parse(name: &str, address: Option<&str>, fingerprint: Option<&str>) -> Result<Self> {
        let name = collapse_whitespace(name);
        ensure!(
            (1..=MAX_NAME_CHARACTERS).contains(&name.chars().count())
                && !name.contains(',')
                && escape_controls(&name, &[]) == name,
            "a contact's name needs 1 to {MAX_NAME_CHARACTERS} characters, without commas or control characters"
        );
        ensure!(address.or(fingerprint).is_some(), "a contact needs an address or a fingerprint");
        Ok(Self {
            name,
            address: address.map(str::parse).transpose()?,
            fingerprint: fingerprint.map(normalize_fingerprint).transpose()?,
        })
    }
}

impl ContactList {
    pub fn add_contact(&mut self, contact: &Contact) -> Result<()> {
        ensure!(
            self.0.len() < MAX_CONTACT_COUNT,
            "a device stores at most {MAX_CONTACT_COUNT} contacts; remove one first"
        );
        for other in &self.0 {
            let shared_field = if fold_name(&other.name) == fold_name(&contact.name) {
                "name"
            } else if other.address.is_some() && other.address == contact.address {
                "address"
            } else if other.fingerprint.is_some() && other.fingerprint == contact.fingerprint {
                "fingerprint"
            } else {
                continue;
            };
            bail!(
                "the contact {:?} already has this {shared_field}; nothing was changed",
                other.name
            );
        }
        self.0.push(contact.clone());
        self.0.sort_by_cached_key(|contact| fold_name(&contact.name));
        Ok(())
    }

    pub fn remove_contact(&mut self, name: &str) -> Result<()> {
        let Some(index) = self.find_index(name) else { bail!("no contact is named {name:?}") };
        self.0.remove(index);
        Ok(())
    }

    pub fn find_sender_name(&self, fingerprint: &str) -> Option<&str> {
        let mut contacts = self.0.iter();
        Some(&contacts.find(|contact| contact.fingerprint.as_deref() == Some(fingerprint))?.name)
    }

    /// Returns the address, after the name of its contact if it has one.
    pub fn describe_recipient(&self, recipient: &Recipient) -> String {
        let contact = self.0.iter().find(|contact| contact.address.as_ref() == Some(recipient));
        contact.map_or(recipient.to_string(), |contact| format!("{} ({recipient})", contact.name))
    }

    /// Iterates over the addresses, each with the name of its contact.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (Recipient, String)> {
        self.0.iter().filter_map(|contact| Some((contact.address?, contact.name.clone())))
    }

    pub fn to_json(&self) -> Value {
        let describe_contact = |Contact { name, address, fingerprint }: &Contact| {
            let address = address.as_ref().map(Recipient::to_string);
            json!({ "name": name, "address": address, "fingerprint": fingerprint })
        };
        self.0.iter().map(describe_contact).collect()
    }

    fn find_index(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|contact| fold_name(&contact.name) == fold_name(name))
    }
}

/// Unreadable contacts must not stop a check-in or a cancellation, so they give an empty list.
pub fn load_contacts_for_display(vault: &Vault) -> ContactList {
    Profile::load(vault).unwrap_or_default().contacts
}

/// Parses addresses and contact names. An error omits the text, which may be a private key.
pub fn resolve_recipients(vault: &Vault, texts: &[String]) -> Result<Vec<Recipient>> {
    let resolve_recipient = |(text, number): (&String, usize)| {
        text.parse().or_else(|error| {
            let contacts = Profile::load(vault)?.contacts;
            let cause = match contacts.find_index(text).map(|index| contacts.0[index].address) {
                Some(Some(address)) => return Ok(address),
                Some(None) => "this contact has no address".to_owned(),
                None => format!("{error}; no contact has this name either"),
            };
            Err(UsageError(format!("recipient {number}: {cause}")).into())
        })
    };
    texts.iter().filter(|text| !text.trim().is_empty()).zip(1..).map(resolve_recipient).collect()
}

pub fn run_command(command: ContactCommand, session: &mut Session) -> Result<Report> {
    let vault = session.open_vault()?;
    match command {
        ContactCommand::Add { name, address, fingerprint } => {
            let contact = Contact::parse(&name, address.as_deref(), fingerprint.as_deref())
                .map_err(|error| UsageError(error.to_string()))?;
            Profile::update(vault, |profile| profile.contacts.add_contact(&contact))?;
        }
        ContactCommand::Rm { name } => {
            Profile::update(vault, |profile| profile.contacts.remove_contact(&name))?;
        }
        ContactCommand::List => {}
    }
    let contacts = Profile::load(vault)?.contacts;
    let mut text = String::new();
    for Contact { name, address, fingerprint } in &contacts.0 {
        text += &format!("{name}\n");
        text.extend(address.map(|address| format!("  address      {address}\n")));
        text.extend(
            fingerprint.iter().map(|fingerprint| format!("  fingerprint  {fingerprint}\n")),
        );
    }
    Ok(Report { text, json: json!({ "contacts": contacts.to_json() }) })
}

fn collapse_whitespace(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

fn fold_name(name: &str) -> String {
    collapse_whitespace(name).to_lowercase().nfkc().collect()
}

/// Accepts any letter case and any separators, and returns the form that Tiwa prints.
fn normalize_fingerprint(text: &str) -> Result<String> {
    let digits: String = text.chars().filter(|character| character.is_alphanumeric()).collect();
    let bytes = hex::decode(digits).unwrap_or_default();
    ensure!(
        bytes.len() == FINGERPRINT_BYTES,
        "the fingerprint is incomplete or mistyped; it has 8 groups of 4 characters, 0-9 and a-f"
    );
    Ok(bytes.chunks(2).map(hex::encode).collect::<Vec<_>>().join("-"))
}

#[cfg(test)]
mod tests {
    use tiwa_client::{Fingerprint, Secret};
    use tiwa_crypto::signature::SigningKey;

    use super::*;

    fn derive_fingerprint(seed_byte: u8) -> String {
        let key = SigningKey::from_secret(&Secret::from_bytes([seed_byte; 32]));
        Fingerprint::from_key(&key.verifying_key()).to_string()
    }

    #[test]
    fn typed_fingerprint_equals_the_printed_one() {
        let printed = derive_fingerprint(1);
        for typed in
            [printed.replace('-', ""), printed.to_uppercase().replace('-', " \u{2013}\r\n")]
        {
            assert_eq!(normalize_fingerprint(&typed).unwrap(), printed);
        }
        for invalid in [&printed[5..], &format!("{printed}-0000"), &format!("O{}", &printed[1..])] {
            assert!(normalize_fingerprint(invalid).is_err());
        }
    }

    #[test]
    fn no_contact_can_take_the_name_or_fingerprint_of_another() {
        let mut contacts = ContactList::default();
        let mut add_contact = |name, seed_byte| {
            let contact = Contact::parse(name, None, Some(&derive_fingerprint(seed_byte)))?;
            contacts.add_contact(&contact)
        };
        add_contact("Ren\u{e9}e Obi", 1).unwrap();
        for (name, seed_byte, expected) in [
            (" RENE\u{301}E  obi", 2, "already has this name"),
            ("Other", 1, "already has this fingerprint"),
            ("a\u{202e}b", 2, "control characters"),
        ] {
            assert!(add_contact(name, seed_byte).unwrap_err().to_string().contains(expected));
        }
        assert_eq!(contacts.find_sender_name(&derive_fingerprint(1)), Some("Ren\u{e9}e Obi"));
        assert_eq!(contacts.find_sender_name(&derive_fingerprint(2)), None);
    }
}
