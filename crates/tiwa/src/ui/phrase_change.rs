//! Moves the owner to a new recovery phrase, and publishes the progress, which a reload keeps.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{SeedChangeProgress, parse_recovery_phrase},
};
use tokio::task::spawn_blocking;

use super::unlocked::{UnlockedVault, describe_failure};
use crate::commands::{
    phrase_change::{FAILURE, describe_change},
    profile::SecretText,
};

/// `PhraseChange` in `page/types.js`.
pub const STATUS_FIELD: &str = "phrase_change";

/// Returns the new phrase, or null once it is confirmed.
pub async fn prepare_phrase(unlocked: &UnlockedVault, passphrase: SecretText) -> Result<Value> {
    let vault = unlocked.vault.clone();
    let next = spawn_blocking(move || vault.prepare_seed_change(&passphrase.0)).await??;
    let phrase = json!(next.get_unconfirmed_phrase()?.as_deref());
    unlocked.lock_operations().next_vault = Some(next);
    Ok(phrase)
}

pub fn confirm_next_phrase(unlocked: &UnlockedVault, phrase: &SecretText) -> Result<()> {
    Ok(get_next_vault(unlocked)?.confirm_phrase(&parse_recovery_phrase(&phrase.0)?)?)
}

/// `vault` is that of `unlocked`, with the owner's consent. The device then unlocks the new vault,
/// which finishes the move.
pub async fn switch_phrase(unlocked: &UnlockedVault, vault: &Vault) -> Result<()> {
    let next = get_next_vault(unlocked)?;
    anyhow::ensure!(next.is_phrase_confirmed()?, "confirm the new recovery phrase first");
    let on_progress = |progress| publish_progress(unlocked, progress);
    let result = Box::pin(vault.switch_seed(&next, &on_progress)).await;
    unlocked.publish_field(STATUS_FIELD, Value::Null);
    unlocked.lock_operations().replacement = Some(result.context(FAILURE)?);
    Ok(())
}

pub async fn finish_phrase_change(unlocked: &UnlockedVault, vault: &Vault) -> Result<()> {
    publish_progress(unlocked, SeedChangeProgress::Deleted(0, 0));
    let on_progress = |progress| publish_progress(unlocked, progress);
    let result = Box::pin(vault.finish_seed_change(&on_progress)).await.context(FAILURE);
    let outcome = match &result {
        Ok(report) => json!({ "summary": describe_change(vault, report) }),
        Err(error) => json!({ "failure": describe_failure(error) }),
    };
    unlocked.publish_field(STATUS_FIELD, outcome);
    result.map(drop)
}

fn get_next_vault(unlocked: &UnlockedVault) -> Result<Vault> {
    unlocked.lock_operations().next_vault.clone().context("start again, with the passphrase")
}

fn publish_progress(unlocked: &UnlockedVault, progress: SeedChangeProgress) {
    let text = match progress {
        SeedChangeProgress::Copied(count, total) => format!("Copied {count} of {total} records."),
        SeedChangeProgress::Deleted(count, _) => format!("Old records deleted so far: {count}."),
        SeedChangeProgress::Transfer(_) => return,
    };
    unlocked.publish_field(STATUS_FIELD, json!({ "progress": text }));
}
