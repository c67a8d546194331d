//! Moves an owner to a new seed, after the old one may have been stolen.
//!
//! 1. The records are copied, while the device keeps the old seed.
//! 2. The device switches, atomically. From then on its check-ins cover both seeds.
//! 3. Each release is set again, and the old records are deleted.
//!
//! The device's seed therefore has every record at all times. See `journal/phrase-change.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;
use tiwa_fs::create_private_directory;

use super::{
    Progress, ReleaseReport, ReleaseState, Vault, VaultError,
    check_in::Pass,
    ledger_file::lock_linked_file,
    lock_list::{LockEntries, merge_lock},
    release_index::{IndexCopy, ReleaseIndex},
    state::{Identity, StateDirectory},
    state_swap::{NEXT_DIRECTORY_NAME, PREVIOUS_DIRECTORY_NAME, commit_swap, complete_swap},
};
use crate::{Secret, Wallet};

pub const CHANGE_FILE_NAME: &str = "phrase-change";
/// Holds the `age` identities of earlier seeds, as text.
const FORMER_IDENTITIES_FILE_NAME: &str = "former-identities";
/// The files that do not depend on the seed.
const CARRIED_FILE_NAMES: [&str; 6] =
    ["application", "checkpoint", "clock", "exposure", "inbox-times", "loss-history"];

/// What the state of the new seed holds until the change is finished.
#[derive(Default, Serialize, Deserialize)]
pub struct SeedChange {
    /// By old name, the digest of the copied content and the copy's name.
    pub copies: BTreeMap<String, (Digest, String)>,
    /// Present from the switch on.
    previous_seed: Option<Secret>,
    /// The names whose release the old seed still has.
    pub unmoved_names: BTreeSet<String>,
    /// As in [`SeedChangeReport`].
    pub cancelled_names: BTreeSet<String>,
}

/// An event of a running change of the seed.
pub enum SeedChangeProgress {
    /// This many of the records are copied, of this total.
    Copied(usize, usize),
    /// The progress of one large record.
    Transfer(Progress),
    /// This many of the old records are deleted, after their releases have moved, of this total.
    Deleted(usize, usize),
}

/// The outcome of [`Vault::finish_seed_change`].
#[derive(Default)]
pub struct SeedChangeReport {
    /// The number of records that the new seed got.
    pub record_count: usize,
    /// The names whose fired version cannot be deleted, so the old seed still reads it.
    pub fired_names: Vec<String>,
    /// The names of the further copies of records that the old seed changed after their first copy.
    pub conflict_names: Vec<String>,
    /// The names whose release this device knew, and another has cancelled before it could move.
    pub cancelled_names: Vec<String>,
}

/// Gets each [`SeedChangeProgress`].
pub type ChangeCallback<'a> = &'a (dyn Fn(SeedChangeProgress) + Sync);

impl Vault {
    /// Returns the vault of the new seed, which the first call draws. The caller has the owner confirm
    /// its phrase, and passes it to [`Self::switch_seed`]. `passphrase` is this device's, and stays the
    /// same. It blocks to run Argon2id.
    pub fn prepare_seed_change(&self, passphrase: &str) -> Result<Self, VaultError> {
        if self.has_previous_seed() {
            return Err(VaultError::UnfinishedSeedChange);
        }
        let path = self.state.path.join(NEXT_DIRECTORY_NAME);
        let (_, Identity { network_toml, .. }) =
            StateDirectory::open(&self.state.path, passphrase)?;
        let (state, identity) = if Self::exists(&path) {
            StateDirectory::open(&path, passphrase)?
        } else {
            let identity = Identity { seed: Secret::generate(&mut rand::rng()), network_toml };
            (StateDirectory::create(&path, passphrase, &identity, None)?, identity)
        };
        Ok(self.connect_other_seed(identity.seed, state))
    }

    /// Copies every record and the list of locked releases to `next`, and makes that this device's
    /// state. It returns the new vault, on which the caller calls [`Self::finish_seed_change`]. This one
    /// then counts as wiped. Copies take storage tokens. A repeated call skips those that are saved.
    ///
    /// A release that this device has not shown needs consent, since a thief may have changed it.
    pub async fn switch_seed(
        &self,
        next: &Self,
        on_progress: ChangeCallback<'_>,
    ) -> Result<Self, VaultError> {
        let _change_lock = self.lock_seed_change()?;
        let mut change: SeedChange = next.state.load_cache(CHANGE_FILE_NAME)?;
        let names = self.list_names_to_move().await?;
        let records = Box::pin(next.copy_records(self, &names, &mut change, on_progress)).await?;
        for name in
            Vec::from_iter(change.copies.keys().filter(|it| !records.contains_key(*it)).cloned())
        {
            match Box::pin(next.remove(&name)).await {
                Ok(()) | Err(VaultError::NotFound) => change.copies.remove(&name),
                Err(error) => return Err(error),
            };
        }
        next.delete_unused_chunks(&|_| {}).await?;
        for (name, record) in records.iter().filter(|(_, it)| it.has_pending_release()) {
            self.authorize_move(name, record)?;
            change.unmoved_names.insert(name.clone());
        }
        let external = self.list_external_changes(&self.list_cached_releases()?)?.into_iter();
        change.cancelled_names = external.filter(|it| it.is_cancelled).map(|it| it.name).collect();
        // The cache drops a removed record once its marker is reclaimed.
        let uncached = self.list_uncached_seen_names(&self.state.load_index()?);
        change.cancelled_names.extend(uncached);
        let locks = self.read_all_locks().await?;
        if !locks.is_empty() || !change.unmoved_names.is_empty() {
            next.add_moved_locks(&locks).await?;
        }
        next.client.close().await;
        change.previous_seed = Some(self.seed.clone());
        self.swap_states(next, &change)?;
        let (seed, state) = (next.seed.clone(), next.state.relocate(&self.state.path, &next.seed));
        let (state, network) = (Arc::new(state), self.network());
        let stored = state.attach_proxy(&network)?;
        // This vault may have a proxy of its own.
        let network = if stored.proxy() == network.proxy() { stored.into() } else { network };
        let vault = Self::connect(seed, state, network, Arc::default());
        Ok(Self { consent_handler: self.consent_handler.clone(), ..vault })
    }

    /// Whether [`Self::finish_seed_change`] is still needed. Until then, a record whose release has not
    /// moved cannot be changed, and only this device's check-ins cover both seeds.
    pub fn has_previous_seed(&self) -> bool {
        self.load_seed_change().previous_seed.is_some()
    }

    /// Whether [`Self::prepare_seed_change`] has drawn a seed to which this device has not switched.
    pub fn has_next_seed(&self) -> bool {
        !self.state.is_in_memory() && Self::exists(&self.state.path.join(NEXT_DIRECTORY_NAME))
    }

    pub(super) fn open_previous_vault(&self) -> Option<Self> {
        let seed = self.load_seed_change().previous_seed?;
        Some(self.connect_other_seed(seed, self.open_previous_state()?.0))
    }

    /// Also returns the names whose release it still has.
    pub(super) fn open_previous_state(&self) -> Option<(StateDirectory, BTreeSet<String>)> {
        let SeedChange { previous_seed, unmoved_names, .. } = self.load_seed_change();
        let (seed, path) = (previous_seed?, self.state.path.join(PREVIOUS_DIRECTORY_NAME));
        let is_stored = !self.state.is_in_memory() && create_private_directory(&path).is_ok();
        let state = if is_stored {
            StateDirectory::new(&path, &seed)
        } else {
            StateDirectory::in_memory(&seed)
        };
        Some((state, unmoved_names))
    }

    /// Fails if the release of `name` is still under the old seed, where a change would not reach it.
    pub(super) fn check_release_moved(&self, name: &str) -> Result<(), VaultError> {
        let is_moved = !self.load_seed_change().unmoved_names.contains(name);
        is_moved.then_some(()).ok_or(VaultError::UnfinishedSeedChange)
    }

    /// Like [`Self::visit_releases`], with the releases that the old seed still has.
    pub(super) async fn visit_releases_of_both_seeds(
        &self,
        pass: &Pass<'_>,
        spread: std::time::Duration,
    ) -> ReleaseReport {
        let visit_previous = async {
            let previous = self.open_previous_vault()?;
            let pass = pass.fork(previous.state.load_releases([]).unwrap_or_default());
            Some(Box::pin(previous.visit_releases(&pass, spread)).await)
        };
        let (mut report, previous) =
            tokio::join!(self.visit_releases(pass, spread), visit_previous);
        let Some(ReleaseReport { mut releases, discovery_error, .. }) = previous else {
            return report;
        };
        let unmoved_names = self.load_seed_change().unmoved_names;
        releases.retain(|release| {
            let is_fired = matches!(release.state, Ok(ReleaseState::Fired { .. }));
            release.lock.is_none() && (!is_fired || unmoved_names.contains(&release.name))
        });
        // Terms would count as those of the new seed's record.
        releases.iter_mut().for_each(|release| release.terms = None);
        report.releases.extend(releases);
        report.releases.sort_by(|left, right| left.name.cmp(&right.name));
        ReleaseReport { discovery_error: report.discovery_error.or(discovery_error), ..report }
    }

    /// Lists the identities of this device's earlier seeds, whose addresses senders may still use.
    pub(super) fn list_former_identities(&self) -> Vec<crate::Identity> {
        let texts: Vec<String> =
            self.state.load_cache(FORMER_IDENTITIES_FILE_NAME).unwrap_or_default();
        zeroize::Zeroizing::new(texts).iter().flat_map(|text| text.parse()).collect()
    }

    /// A thief can erase a name from the catalog, and its release would still fire.
    pub(super) async fn list_names_to_move(&self) -> Result<BTreeSet<String>, VaultError> {
        let (cache, stored) = tokio::try_join!(
            Box::pin(self.as_catalog().refresh_catalog()),
            Box::pin(self.read_release_index())
        )?;
        Ok(cache.list_names().into_iter().chain(stored.index.entries.into_keys()).collect())
    }

    pub(super) fn lock_seed_change(&self) -> Result<File, VaultError> {
        let file = self.state.open_lock_file(&format!("{CHANGE_FILE_NAME}.lock"))?;
        lock_linked_file(&file).map(|_| file)
    }

    /// No scan finds a locked release, so this combines every list of them.
    pub(super) async fn read_all_locks(&self) -> Result<LockEntries, VaultError> {
        let (primary, backup) = tokio::try_join!(
            self.read_index_copy(IndexCopy::Primary),
            self.read_index_copy(IndexCopy::LockBackup)
        )?;
        let mut locks = primary.index.locks;
        let cached = self.load_cached_locks().into_values().map(|lock| lock.entry);
        backup.index.locks.into_values().chain(cached).for_each(|it| merge_lock(&mut locks, &it));
        Ok(locks)
    }

    /// The index of a new seed needs no scan, since every release of that seed gets an entry.
    pub(super) async fn add_moved_locks(&self, locks: &LockEntries) -> Result<(), VaultError> {
        let update = |index: &mut ReleaseIndex| {
            locks.values().for_each(|entry| merge_lock(&mut index.locks, entry));
            index.is_complete |= index.generation == 0;
            Ok(true)
        };
        match locks.is_empty() {
            true => self.update_release_index(update).await.map(drop),
            false => self.update_both_indexes(update).await,
        }?;
        self.cache_lock_entries(locks.values())
    }

    fn load_seed_change(&self) -> SeedChange {
        self.state.load_cache(CHANGE_FILE_NAME).unwrap_or_default()
    }

    /// The result uses this vault's network, tokens and consent.
    fn connect_other_seed(&self, seed: Secret, mut state: StateDirectory) -> Self {
        state.wallet_owner = Some(self.state.clone());
        let vault = Self::connect(seed, state.into(), self.network(), Arc::default());
        Self { consent_handler: self.consent_handler.clone(), ..vault }
    }

    /// The lock keeps other processes from spending a token that is already copied.
    fn swap_states(&self, next: &Self, change: &SeedChange) -> Result<(), VaultError> {
        // It is only a cache.
        let _ = self.state.save_network(&self.network());
        let _lock = self.state.lock_index()?;
        for file_name in CARRIED_FILE_NAMES {
            self.state.copy_cache(&next.state, file_name)?;
        }
        let wallet: Wallet = self.state.load_cache(super::tokens::WALLET_FILE_NAME)?;
        next.state.store_cache(super::tokens::WALLET_FILE_NAME, &wallet)?;
        let proxy = self.state.load_settings()?.proxy;
        next.state.update_settings(|settings| settings.proxy = proxy)?;
        let mut identities: zeroize::Zeroizing<Vec<String>> =
            zeroize::Zeroizing::new(self.state.load_cache(FORMER_IDENTITIES_FILE_NAME)?);
        identities.push(crate::Identity::derive_text(&self.seed).to_string());
        next.state.store_cache(FORMER_IDENTITIES_FILE_NAME, &*identities)?;
        next.state.store_cache(CHANGE_FILE_NAME, change)?;
        let path = &self.state.path;
        commit_swap(path).and_then(|()| complete_swap(path)).map_err(VaultError::for_path(path))
    }
}
