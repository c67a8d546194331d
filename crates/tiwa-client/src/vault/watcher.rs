//! Watches an owner's inbox and deadlines without the seed.

use std::{collections::BTreeSet, fs, path::PathBuf};

use tiwa_crypto::hash::Digest;

use super::{Reminder, Vault, VaultError, inbox::Mailbox, settings::SETTINGS_FILE_NAME};
use crate::{Client, FeedCursor, Identity};

/// What remains of a vault that an application has locked while it was idle.
///
/// It has the `age` identities, which open what is released to this user. It cannot read, change or
/// check in on any of the user's own records, and knows no name.
pub struct Watcher {
    client: Client,
    identities: Vec<Identity>,
    cursor: FeedCursor,
    known_hashes: BTreeSet<Digest>,
    arrival_count: usize,
    /// The deadlines at the time of its creation.
    pub reminders: Vec<Reminder>,
    settings_path: PathBuf,
    settings: Option<Vec<u8>>,
}

impl Vault {
    /// Returns a watcher that continues [`Self::scan_inbox`] with `other_identities`, through the same
    /// guards and proxy. It stores nothing, so the next scan of the vault finds the same envelopes.
    pub fn create_watcher(&self, other_identities: &[Identity]) -> Result<Watcher, VaultError> {
        let (identities, addresses) = self.list_inbox_keys(other_identities);
        let Mailbox { cursor, envelopes } = self.load_mailbox(&addresses)?;
        let settings_path = self.state.path.join(SETTINGS_FILE_NAME);
        let settings = fs::read(&settings_path).ok();
        // A view that follows the stored proxy holds the key of the state.
        let network = self.network().with_proxy(self.network().proxy());
        Ok(Watcher {
            client: Client::new(network.into(), &self.seed),
            identities,
            cursor,
            known_hashes: envelopes.iter().map(|envelope| envelope.hash).collect(),
            arrival_count: 0,
            reminders: self.list_reminders()?,
            settings_path,
            settings,
        })
    }
}

impl Watcher {
    /// Reads the feeds once. It fails if an envelope may be missing.
    pub async fn scan_feeds(&mut self) -> Result<(), VaultError> {
        let scan = self.client.scan_feeds(self.cursor.clone(), &self.identities).await?;
        self.cursor = scan.cursor;
        for envelope in scan.opened {
            self.arrival_count += usize::from(self.known_hashes.insert(envelope.hash));
        }
        match scan.unread_feed_count + scan.unconfirmed_feed_count {
            0 => Ok(()),
            feed_count => Err(VaultError::IncompleteFeeds(feed_count)),
        }
    }

    /// Returns the number of envelopes that have arrived since its creation.
    pub fn get_arrival_count(&self) -> usize {
        self.arrival_count
    }

    /// Returns a function that tells whether the state was wiped or its proxy may have changed. The
    /// watcher cannot decrypt the settings, so the application then drops it.
    pub fn create_expiry_check(&self) -> impl Fn() -> bool + Send + use<> {
        let (path, settings) = (self.settings_path.clone(), self.settings.clone());
        move || fs::read(&path).ok() != settings
    }
}
