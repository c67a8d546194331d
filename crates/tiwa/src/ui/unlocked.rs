//! An unlocked vault, the tasks that use it, and the status that they publish.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use anyhow::Result;
use futures_util::future::AbortHandle;
use serde_json::{Value, json};
use tiwa_client::{Recipient, Vault, vault::is_transient};
use tokio::{
    sync::{Notify, watch},
    time::timeout_at,
};

use super::{
    inbox::watch_inbox,
    phrase_change::{self, finish_phrase_change},
};
use crate::commands::{failure::classify_error, profile::Profile};

#[derive(Debug, thiserror::Error)]
#[error("Tiwa is locked")]
pub struct LockedError;

pub struct UnlockedVault {
    pub vault: Vault,
    pub output_directory: PathBuf,
    /// Notified after each save and removal.
    pub cleanup_request: Notify,
    /// Notified after each release is set.
    pub index_request: Notify,
    operations: Mutex<Operations>,
    status: watch::Sender<Value>,
    /// Each running task holds a receiver.
    is_locked: watch::Sender<bool>,
}

/// The operations that a later call completes or cancels.
#[derive(Default)]
pub struct Operations {
    /// The latest plan and its ID.
    pub release_plan: Option<(u32, super::release_plans::ReviewedPlan)>,
    /// By transfer ID.
    pub transfers: BTreeMap<String, AbortHandle>,
    /// The vault of a new recovery phrase, before the switch to it.
    pub next_vault: Option<Vault>,
    /// The same after the switch, until the device has unlocked it.
    pub replacement: Option<Vault>,
}

pub fn describe_failure(error: &anyhow::Error) -> Value {
    json!({
        "kind": classify_error(error).kind,
        "message": format!("{error:#}"),
        "is_transient": error.downcast_ref().is_some_and(is_transient),
    })
}

impl UnlockedVault {
    pub fn start(
        vault: Vault,
        output_directory: PathBuf,
        status: watch::Sender<Value>,
    ) -> Arc<Self> {
        let unlocked = Arc::new(Self {
            vault,
            output_directory,
            cleanup_request: Notify::new(),
            index_request: Notify::new(),
            operations: Mutex::default(),
            status,
            is_locked: watch::Sender::new(false),
        });
        let profile = unlocked.describe_profile();
        unlocked.status.send_replace(json!({ "state": "unlocked", "profile": profile }));
        unlocked.spawn_task(watch_inbox);
        unlocked.spawn_task(delete_unused_chunks);
        unlocked.spawn_task(build_release_index);
        unlocked.spawn_task(publish_busy_state);
        if unlocked.vault.has_previous_seed() {
            unlocked.spawn_task(|it| async move { finish_phrase_change(&it, &it.vault).await });
        }
        unlocked
    }

    /// Runs `task` unless the vault is locked first, and then publishes the profile. Every use of
    /// the vault goes through this method, so that [`Self::stop_tasks`] ends it.
    pub async fn run_until_locked<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let mut receiver = self.is_locked.subscribe();
        tokio::select! {
            biased;
            _ = receiver.wait_for(|&is_locked| is_locked) => Err(LockedError.into()),
            result = task => {
                self.publish_profile();
                result
            }
        }
    }

    /// Runs a task in the background, and discards its result.
    pub fn spawn_task<F>(self: &Arc<Self>, create_task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (unlocked, task) = (self.clone(), create_task(self.clone()));
        tokio::spawn(async move { unlocked.run_until_locked(task).await });
    }

    /// Returns once every task is dropped.
    pub async fn stop_tasks(&self) {
        self.is_locked.send_replace(true);
        self.is_locked.closed().await;
    }

    /// Whether a check-in, a transfer or a move to a new phrase is running.
    pub fn is_busy(&self) -> bool {
        let status = self.status.borrow();
        status["check_in"].is_object()
            || status[phrase_change::STATUS_FIELD]["progress"].is_string()
            || !self.lock_operations().transfers.is_empty()
    }

    pub fn lock_operations(&self) -> MutexGuard<'_, Operations> {
        self.operations.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn update_status(&self, update: impl FnOnce(&mut Value)) {
        self.status.send_modify(update);
    }

    pub fn publish_field(&self, name: &str, value: Value) {
        self.update_status(|status| status[name] = value);
    }

    /// Returns `key` of the object in the status field `name`, or null.
    pub fn get_status_entry(&self, name: &str, key: &str) -> Value {
        self.status.borrow()[name][key].clone()
    }

    /// Removes `key` from the object in the status field `name`.
    pub fn remove_status_entry(&self, name: &str, key: &str) {
        self.update_status(|status| {
            if let Some(entries) = status[name].as_object_mut() {
                entries.remove(key);
            }
        });
    }

    pub fn publish_invitation_failure(&self, error: Option<anyhow::Error>) {
        self.publish_field("invitation_failure", json!(error.as_ref().map(describe_failure)));
    }

    pub fn publish_profile(&self) {
        // After an error, the service only reminds of an earlier deadline.
        let _ = self.vault.update_reminders();
        self.publish_field("profile", self.describe_profile());
    }

    /// An unreadable file gives a default, so that it cannot prevent a check-in. The calls and the
    /// inbox scan that need the file report the error.
    fn describe_profile(&self) -> Value {
        let (vault, network) = (&self.vault, self.vault.network());
        let Profile { contacts, identities, received_releases, former_addresses } =
            Profile::load(vault).unwrap_or_default();
        let identity_addresses: Vec<_> = identities.keys().map(Recipient::to_string).collect();
        let former_addresses: BTreeMap<_, _> =
            former_addresses.iter().map(|(address, name)| (address.to_string(), name)).collect();
        let summaries: Vec<_> = received_releases.iter().map(|release| &release.summary).collect();
        let deadlines = vault.list_approaching_deadlines().unwrap_or_default();
        let approaching_names: Vec<_> = deadlines.iter().map(|deadline| &deadline.name).collect();
        json!({
            "address": vault.get_address().to_string(),
            "fingerprint": vault.get_fingerprint().to_string(),
            "network_id": network.directory().network_id(),
            "proxy": network.proxy(),
            "output_directory": self.output_directory.to_string_lossy(),
            "is_phrase_confirmed": vault.is_phrase_confirmed().unwrap_or_default(),
            "has_next_phrase": vault.has_next_seed(),
            "has_reminders": !matches!(Vault::load_reminders(vault.get_directory()), Ok(None)),
            "contacts": contacts.to_json(),
            "former_addresses": former_addresses,
            "identity_addresses": identity_addresses,
            "received_releases": summaries,
            "release_times_ms": vault.load_release_times_ms(),
            "approaching_names": approaching_names,
            "tokens": vault.get_token_balance().ok(),
        })
    }
}

/// Sets the status field `is_network_busy` while an operation waits for its retry time.
async fn publish_busy_state(unlocked: Arc<UnlockedVault>) -> Result<()> {
    /// The answer to a retry takes less, so repeated refusals show one steady notice.
    const ANSWER_TIME: Duration = Duration::from_secs(1);
    let mut retries = unlocked.vault.watch_busy_retries();
    loop {
        retries.changed().await?;
        unlocked.publish_field("is_network_busy", json!(true));
        while let Some(retry_at) = { *retries.borrow_and_update() }
            && timeout_at(retry_at + ANSWER_TIME, retries.changed())
                .await
                .is_ok_and(|it| it.is_ok())
        {}
        unlocked.publish_field("is_network_busy", json!(false));
    }
}

async fn build_release_index(unlocked: Arc<UnlockedVault>) -> Result<()> {
    loop {
        unlocked.index_request.notified().await;
        // After an error, the next check-in builds the index.
        let _ = unlocked.vault.build_release_index(|| {}).await;
    }
}

async fn delete_unused_chunks(unlocked: Arc<UnlockedVault>) -> Result<()> {
    loop {
        // An error affects no record, and the next call continues.
        let _ = unlocked.vault.delete_unused_chunks(&|_| {}).await;
        unlocked.cleanup_request.notified().await;
    }
}
