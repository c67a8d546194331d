//! Named records for one owner, on any number of devices.
//!
//! A name determines its record's keys, so each name is one linearizable register. The catalog
//! lists the names for a device that does not know them. The local index is only a cache.

mod catalog;
mod catalog_repair;
mod check_in;
mod checkpoint;
mod error;
mod inbox;
mod index;
mod phrase;
mod release;
mod remote;
mod state;

use std::{
    collections::BTreeSet,
    fmt,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

pub use check_in::{ReleaseInfo, ReleaseReport, ReleaseState};
pub use error::VaultError;
pub use inbox::Inbox;
use index::{
    CachedRecord, ContentSummary, Index, Intent, derive_record_index, hash_content, normalize_name,
};
pub use phrase::{
    PhraseError, RECOVERY_WORD_COUNT, format_recovery_phrase, parse_recovery_phrase,
    split_recovery_words,
};
pub use release::{Deadline, ReleasePlan};
use serde::{Deserialize, Serialize};
pub use state::write_private_file;
use state::{Identity, StateDirectory};
use tiwa_crypto::size_class::SizeClass;
pub use tiwa_protocol::directory::SignedGenesis;
use tiwa_protocol::{directory::PeerId, placement::Configuration};

use crate::{
    Client, ClientError, MemberFault, NetworkView, Plaintext, ReadHint, SaveProof, Secret, Version,
};

/// Most writes that one call starts while concurrent writers cause conflicts.
const MAX_WRITE_ATTEMPTS: usize = 16;

/// One owner's records, with this device's encrypted state.
///
/// Any number of tasks and processes may use the same directory at once. Dropping a future or
/// killing the process is safe, and repeating the call completes it. Methods do short blocking
/// file I/O. `examples/save_and_read.rs` is a complete program.
pub struct Vault {
    seed: Secret,
    state: StateDirectory,
    client: Client,
    /// Bounded by the number of peers, member indexes and fault kinds.
    faults: Mutex<BTreeSet<MemberFault>>,
}

/// What [`Vault::put`] does if the name exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutMode {
    /// Fail with [`VaultError::AlreadyExists`].
    Create,
    /// Replace the content, provided that this device has read or written it.
    Overwrite,
}

/// One version of a named record, without its content.
#[derive(Clone, PartialEq, Eq)]
pub struct RecordInfo {
    /// In Unicode Normalization Form C. It may hold control characters and path separators.
    pub name: String,
    /// The length of the content.
    pub size_bytes: usize,
    /// The version.
    pub version: Version,
    /// The verified receipts, if this device saved the version.
    pub proof: Option<StoredProof>,
    /// Whether the version has a release, fired or not.
    pub has_release: bool,
}

/// Evidence of a saved write, which stays verifiable after its committee has been replaced.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredProof {
    /// The commit and its receipts.
    pub save_proof: SaveProof,
    /// The committee that signed the receipts, for [`SaveProof::verify`].
    pub configuration: Configuration,
}

impl RecordInfo {
    /// Returns the peers whose receipts this device holds for the version.
    pub fn list_receipt_signers(&self) -> Vec<PeerId> {
        let Some(StoredProof { save_proof, configuration }) = &self.proof else {
            return Vec::new();
        };
        let receipts = save_proof.receipts.iter();
        receipts.map(|receipt| configuration.get_seat(receipt.member_index).peer_id).collect()
    }
}

impl fmt::Debug for RecordInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecordInfo(redacted)")
    }
}

impl Vault {
    /// Whether `directory` holds a vault.
    pub fn exists(directory: &Path) -> bool {
        StateDirectory::exists(directory)
    }

    /// Creates the state for a new or recovered `seed` in `directory`, without using the network.
    /// It never replaces existing state. `passphrase` is trimmed and NFKC-normalized.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn create(
        directory: &Path,
        passphrase: &str,
        genesis: &SignedGenesis,
        seed: Secret,
    ) -> Result<Self, VaultError> {
        let network = NetworkView::from_genesis(genesis)?;
        let identity = Identity { seed, network_toml: genesis.to_toml() };
        let state = StateDirectory::create(directory, passphrase, &identity)?;
        Ok(Self::new(state, network, identity.seed))
    }

    /// Unlocks the state in `directory`, without using the network. It blocks to run Argon2id.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn open(directory: &Path, passphrase: &str) -> Result<Self, VaultError> {
        let (state, identity) = StateDirectory::open(directory, passphrase)?;
        let network = state.load_network(SignedGenesis::from_toml(&identity.network_toml)?)?;
        Ok(Self::new(state, network, identity.seed))
    }

    fn new(state: StateDirectory, network: NetworkView, seed: Secret) -> Self {
        let client = Client::new(Arc::new(network), &seed);
        Self { seed, state, client, faults: Mutex::default() }
    }

    /// Saves `content` under `name`, and returns once 7 members have signed receipts.
    ///
    /// An overwrite keeps the latest version's release and its deadline. It drops the release of an
    /// unconfirmed record, which a lost version may have cancelled.
    pub async fn put(
        &self,
        name: &str,
        content: Vec<u8>,
        mode: PutMode,
    ) -> Result<RecordInfo, VaultError> {
        let plaintext = Plaintext { name: normalize_name(name)?, content };
        plaintext.get_size_class().map_err(ClientError::from)?;
        let intent = Intent {
            record_index: derive_record_index(&self.seed, &plaintext.name),
            content_digest: Some(hash_content(&plaintext.content)),
        };
        let record = self.apply_intent(intent, &plaintext.name, Some(&plaintext), mode).await?;
        self.state.update_index(|index| index.intents.retain(|other| *other != intent))?;
        Ok(record.to_info().expect("the saved version has content"))
    }

    /// Returns the latest saved version of `name` and its content, always from the network.
    pub async fn get(&self, name: &str) -> Result<(RecordInfo, Vec<u8>), VaultError> {
        let name = normalize_name(name)?;
        let record_index = derive_record_index(&self.seed, &name);
        let cached = self.state.load_index()?.records.remove(&record_index);
        let hint = (cached.as_ref().and_then(CachedRecord::as_content))
            .and_then(|summary| SizeClass::from_content_bytes(summary.size_bytes))
            .map_or(ReadHint::None, ReadHint::SizeClass);
        let latest = self.read_record(record_index, cached.as_ref(), hint).await?;
        self.accept_content(&name, latest, cached)?.ok_or(VaultError::NotFound)
    }

    /// Returns the surviving version of `name` after [`VaultError::Unconfirmed`]. It may be older
    /// than the latest saved version, so only the owner's explicit request justifies this call.
    pub async fn get_surviving(&self, name: &str) -> Result<(RecordInfo, Vec<u8>), VaultError> {
        let name = normalize_name(name)?;
        let surviving = self.read_surviving_record(derive_record_index(&self.seed, &name)).await?;
        self.accept_content(&name, surviving, None)?.ok_or(VaultError::NoSurvivingVersion)
    }

    /// Caches the result of a `read` of `name` as seen. Returns `None` unless it has content.
    fn accept_content(
        &self,
        name: &str,
        read: Option<(CachedRecord, Vec<u8>)>,
        cached: Option<CachedRecord>,
    ) -> Result<Option<(RecordInfo, Vec<u8>)>, VaultError> {
        let Some((mut record, content)) = read else { return Ok(None) };
        check_name(record.as_content(), name)?;
        record.mark_seen();
        record.proof = cached
            .filter(|cached| cached.version == record.version)
            .and_then(|cached| cached.proof);
        let info = record.to_info();
        self.cache_records(&[(derive_record_index(&self.seed, name), record)])?;
        Ok(info.map(|info| (info, content)))
    }

    /// Lists every record in name order, each confirmed by a quorum. It downloads the records that
    /// are new or changed, and fails rather than return a partial list.
    pub async fn list(&self) -> Result<Vec<RecordInfo>, VaultError> {
        Ok(list_records(&self.refresh_all_records().await?))
    }

    /// Lists the records in the index cache, in name order, without using the network.
    pub fn list_cached(&self) -> Result<Vec<RecordInfo>, VaultError> {
        Ok(list_records(&self.state.load_index()?))
    }

    /// Like [`Self::list`], and lets this device overwrite or remove the listed versions without
    /// reading them. A device calls this once, after [`Self::create`] with a recovered seed.
    pub async fn recover_records(&self) -> Result<Vec<RecordInfo>, VaultError> {
        let mut records: Vec<_> = self.refresh_all_records().await?.records.into_iter().collect();
        records.iter_mut().for_each(|(_, record)| record.mark_seen());
        Ok(list_records(&self.cache_records(&records)?))
    }

    /// Deletes the content of `name`, provided that this device has read or written it, and then
    /// erases the name from the catalog.
    pub async fn remove(&self, name: &str) -> Result<(), VaultError> {
        let name = normalize_name(name)?;
        let record_index = derive_record_index(&self.seed, &name);
        let intent = Intent { record_index, content_digest: None };
        let deletion = self.apply_intent(intent, &name, None, PutMode::Overwrite).await?;
        let result = self.erase_catalog_entries(&name, deletion.version).await;
        result.map_err(|error| VaultError::NameNotErased(Box::new(error)))?;
        self.state.update_index(|index| {
            index.intents.retain(|other| other.record_index != record_index)
        })?;
        Ok(())
    }

    /// Returns the members that refused or misbehaved since the last call, in failed calls too.
    pub fn take_faults(&self) -> Vec<MemberFault> {
        std::mem::take(&mut *self.lock_faults()).into_iter().collect()
    }

    /// The vault's view of the network.
    pub fn network(&self) -> Arc<NetworkView> {
        self.client.network()
    }

    /// Waits for saved writes to reach their remaining members, and stores the latest verified
    /// directory. A program calls this before it exits. An error affects no record.
    pub async fn close(&self) -> Result<(), VaultError> {
        self.client.close().await;
        self.state.save_directory(self.network().directory())
    }

    /// Reads the record, checks that the write is allowed, and writes over exactly that version.
    ///
    /// A retry writes again even if the earlier write is visible: only receipts prove that no
    /// concurrent write will replace it.
    async fn apply_intent(
        &self,
        intent: Intent,
        name: &str,
        plaintext: Option<&Plaintext>,
        mode: PutMode,
    ) -> Result<CachedRecord, VaultError> {
        let mut conflicting_version = None;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let (index, lost_version, is_confirmed) =
                match self.refresh_records(vec![intent.record_index]).await {
                    // The record is still unconfirmed after the conflict, so that version is unreadable.
                    Err(VaultError::Unconfirmed)
                        if mode == PutMode::Overwrite && plaintext.is_some() =>
                    {
                        let surviving = self.read_surviving_record(intent.record_index).await?;
                        let surviving = surviving.map(|(record, _)| (intent.record_index, record));
                        (self.cache_records(surviving.as_slice())?, conflicting_version, false)
                    }
                    result => (result?, None, true),
                };
            let latest = index.records.get(&intent.record_index);
            let existing = latest.and_then(CachedRecord::as_content);
            check_name(existing, name)?;
            if mode == PutMode::Overwrite && latest.is_some_and(CachedRecord::is_fired) {
                return Err(VaultError::Fired);
            }
            check_intent(intent, mode, existing, &index.intents)?;
            let base_version = latest.map(|record| record.version);
            if plaintext.is_some() && existing.is_none() {
                self.add_catalog_entry(name, base_version).await?;
            }
            self.state.update_index(|index| index.add_intent(intent))?;
            let replaced_version = base_version.max(lost_version);
            let release = latest.and_then(CachedRecord::as_release).filter(|_| is_confirmed);
            let draft = release.map(|release| self.redraft_release(intent.record_index, release));
            let content = plaintext.cloned().zip(Some(draft.transpose()?));
            match self.write_version(intent.record_index, content, replaced_version, true).await {
                Ok(record) => return Ok(record),
                Err(error) => {
                    conflicting_version = Some(error.get_conflicting_version().ok_or(error)?)
                }
            }
        }
        Err(VaultError::Contention)
    }

    async fn refresh_all_records(&self) -> Result<Index, VaultError> {
        let names = self.refresh_catalog().await?.list_names();
        self.refresh_records(
            names.iter().map(|name| derive_record_index(&self.seed, name)).collect(),
        )
        .await
    }

    fn lock_faults(&self) -> MutexGuard<'_, BTreeSet<MemberFault>> {
        self.faults.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn list_records(index: &Index) -> Vec<RecordInfo> {
    let mut records: Vec<_> = index.records.values().filter_map(CachedRecord::to_info).collect();
    records.sort_by(|left, right| left.name.cmp(&right.name));
    records
}

/// Rejects the record of another name whose 63-bit record index collides with that of `name`.
fn check_name(existing: Option<&ContentSummary>, name: &str) -> Result<(), VaultError> {
    match existing {
        Some(existing) if existing.name != name => Err(VaultError::UnexpectedRecord),
        _ => Ok(()),
    }
}

/// Decides whether `intent` may replace `existing`, given this device's `unresolved` intents.
fn check_intent(
    intent: Intent,
    mode: PutMode,
    existing: Option<&ContentSummary>,
    unresolved: &[Intent],
) -> Result<(), VaultError> {
    let Some(existing) = existing else {
        let is_allowed = intent.content_digest.is_some() || unresolved.contains(&intent);
        return if is_allowed { Ok(()) } else { Err(VaultError::NotFound) };
    };
    let existing_intent = Intent { content_digest: Some(existing.digest), ..intent };
    let (is_own_write, is_identical) =
        (unresolved.contains(&existing_intent), existing_intent == intent);
    match mode {
        PutMode::Create if is_own_write && is_identical => Ok(()),
        PutMode::Create => Err(VaultError::AlreadyExists),
        PutMode::Overwrite if existing.is_seen || is_own_write || is_identical => Ok(()),
        PutMode::Overwrite => Err(VaultError::UnseenVersion),
    }
}

#[cfg(test)]
mod tests {
    use super::{PutMode::*, VaultError::*, *};

    #[test]
    fn unresolved_intent_permits_only_its_own_retry_or_an_overwrite() {
        let digest = hash_content(b"draft");
        let [draft, other, removal] = [Some(digest), Some(hash_content(b"other")), None]
            .map(|content_digest| Intent { record_index: 1, content_digest });
        let unseen =
            Some(&ContentSummary { name: String::new(), size_bytes: 5, digest, is_seen: false });
        assert!(check_intent(draft, Create, unseen, &[draft]).is_ok());
        assert!(check_intent(other, Overwrite, unseen, &[draft]).is_ok());
        assert!(check_intent(removal, Overwrite, None, &[removal]).is_ok());
        assert!(matches!(check_intent(draft, Create, unseen, &[]), Err(AlreadyExists)));
        assert!(matches!(check_intent(other, Create, unseen, &[draft, other]), Err(AlreadyExists)));
        assert!(matches!(check_intent(other, Overwrite, unseen, &[other]), Err(UnseenVersion)));
        assert!(matches!(check_intent(removal, Overwrite, unseen, &[removal]), Err(UnseenVersion)));
        assert!(matches!(check_intent(removal, Overwrite, None, &[draft]), Err(NotFound)));
    }
}
