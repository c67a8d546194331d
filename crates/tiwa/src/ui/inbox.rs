//! Watches the feeds while the vault is unlocked, and lists what arrives in the profile.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use serde_json::json;
use tiwa_client::{OpenedEnvelope, Vault, vault::VaultError};

use super::unlocked::{UnlockedVault, describe_failure};
use crate::commands::{
    inbox::{MAX_CONCURRENT_COLLECTIONS, WATCH_INTERVAL_MS},
    profile::{Profile, ReceivedRelease, ReleaseSummary},
};

#[derive(Default)]
struct InboxScanner {
    /// Anyone can address an invalid release to this user. It is tried again at the next unlock.
    invalid_ids: BTreeSet<String>,
    /// The envelopes whose record was unavailable at the last attempt.
    unopened_count: usize,
}

pub async fn watch_inbox(unlocked: Arc<UnlockedVault>) -> Result<()> {
    let mut scanner = InboxScanner::default();
    loop {
        let result = scanner.scan_feeds(&unlocked).await;
        let scan = json!({
            "time_unix_ms": Timestamp::now().as_millisecond(),
            "unopened_count": scanner.unopened_count,
            "failure": result.as_ref().err().map(describe_failure),
        });
        unlocked.publish_profile();
        unlocked.publish_field("scan", scan);
        tokio::time::sleep(Duration::from_millis(rand::random_range(WATCH_INTERVAL_MS))).await;
    }
}

impl InboxScanner {
    /// Fails unless the profile then lists every release.
    async fn scan_feeds(&mut self, unlocked: &UnlockedVault) -> Result<()> {
        let progress = &mut tiwa_client::ScanProgress::default();
        loop {
            let identities = Profile::load(&unlocked.vault)?.list_identities();
            let inbox = unlocked.vault.scan_inbox_step(&identities, progress).await?;
            let is_last_step = inbox.remaining_feed_count == 0;
            let result = self.add_releases(&unlocked.vault, inbox).await;
            if is_last_step {
                return result;
            }
            unlocked.publish_profile();
        }
    }

    async fn add_releases(
        &mut self,
        vault: &Vault,
        mut inbox: tiwa_client::vault::Inbox,
    ) -> Result<()> {
        let profile = Profile::load(vault)?;
        let listed_ids = profile.received_releases.into_iter().map(|release| release.summary.id);
        let known_ids: BTreeSet<_> = listed_ids.chain(self.invalid_ids.clone()).collect();
        inbox.envelopes.retain(|envelope| !known_ids.contains(&envelope.get_id()));
        let additions = stream::iter(inbox.envelopes)
            .map(|envelope| async move { (envelope.get_id(), add_release(vault, envelope).await) });
        let results: Vec<_> =
            additions.buffer_unordered(MAX_CONCURRENT_COLLECTIONS).collect().await;
        let mut errors = Vec::new();
        for (id, result) in results {
            match result {
                Err(error) if error.downcast_ref().is_some_and(VaultError::is_invalid_release) => {
                    self.invalid_ids.insert(id);
                }
                result => errors.extend(result.err()),
            }
        }
        self.unopened_count = errors.len();
        match (errors.pop(), inbox.unread_feed_count + inbox.unconfirmed_feed_count) {
            (Some(error), _) => Err(error),
            (None, 0) => Ok(()),
            (None, feed_count) => Err(VaultError::IncompleteFeeds(feed_count).into()),
        }
    }
}

async fn add_release(vault: &Vault, envelope: OpenedEnvelope) -> Result<()> {
    let content = vault.open_release(&envelope).await?;
    let summary = ReleaseSummary {
        id: envelope.get_id(),
        name: content.name,
        sender: envelope.grant.verify_sender().map(|sender| sender.to_string()),
        size_bytes: content.size_bytes,
        is_directory: content.is_directory,
        is_rehearsal: content.is_rehearsal,
        is_read: false,
        received_unix_ms: Timestamp::now().as_millisecond(),
    };
    let release = ReceivedRelease { envelope, summary };
    Profile::update(vault, |profile| {
        // Another process may have added it meanwhile.
        if profile.received_releases.iter().all(|other| other.envelope != release.envelope) {
            profile.received_releases.push(release.clone());
        }
        Ok(())
    })
}

pub fn find_release<'a>(profile: &'a mut Profile, id: &str) -> Result<&'a mut ReceivedRelease> {
    let mut releases = profile.received_releases.iter_mut();
    releases.find(|release| release.summary.id == id).context("the inbox has no such release")
}

pub fn mark_read(vault: &Vault, id: &str) -> Result<()> {
    Profile::update(vault, |profile| {
        find_release(profile, id).map(|release| release.summary.is_read = true)
    })
}
