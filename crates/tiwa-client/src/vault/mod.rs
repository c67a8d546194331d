//! Named records for one owner, on any number of devices.
//!
//! A name determines its record's keys, so each name is one linearizable register. The catalog
//! lists the names for a device that does not know them, and the release index lists the releases.
//! The local index is only a cache.
//!
//! [`Vault`] has the public calls. Their steps belong to three handles that borrow it: `Catalog` for the
//! list of names, `RecordWriter` for the one path that changes a named record, and `ChunkStore`.

mod batch;
mod call_window;
// The hidden modules are public for the fuzzer only.
#[doc(hidden)]
pub mod catalog;
#[doc(hidden)]
pub mod catalog_page;
mod catalog_repair;
mod catalog_update;
mod check_in;
mod check_in_key;
mod checkpoint;
#[doc(hidden)]
pub mod chunk_ledger;
mod clock_offset;
mod commit_gate;
mod companion;
mod consent;
mod content_copy;
mod creation;
mod data_loss;
mod deadlines;
mod destination;
mod download;
mod entries;
mod error;
mod export;
mod extraction;
mod file_name;
#[doc(hidden)]
pub mod inbox;
mod incomplete_output;
#[doc(hidden)]
pub mod index;
mod index_file;
mod index_lock;
mod key_check_in;
mod key_list;
mod key_revocation;
mod ledger_file;
#[doc(hidden)]
pub mod listing;
mod lock_list;
mod lock_visit;
mod locked_release;
mod loss_history;
mod moved_chunks;
mod names;
mod outage;
mod pack_reader;
mod pack_upload;
#[doc(hidden)]
pub mod partial_file;
mod passphrase;
mod phrase;
mod record_map;
mod release;
mod release_code;
mod release_discovery;
mod release_firings;
mod release_index;
mod release_plan;
mod release_report;
mod release_scan;
mod release_visit;
mod reminders;
mod remote;
mod rename;
mod restoration;
mod retry;
#[doc(hidden)]
pub mod root;
mod seed_change;
mod seed_copy;
mod seed_retirement;
mod seen_releases;
mod settings;
mod source;
mod staging;
#[doc(hidden)]
pub mod state;
mod state_swap;
#[doc(hidden)]
pub mod stream_root;
mod successors;
mod tokens;
mod transfer;
#[doc(hidden)]
pub mod tree;
mod update;
mod upload;
mod upload_base;
mod upload_source;
mod watcher;
mod wipe;
mod write;

use std::{
    collections::BTreeSet,
    fmt,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

pub use batch::ResultCallback;
pub use check_in::{CheckInOptions, CheckInProgress};
pub use check_in_key::{CHECK_IN_KEY_WORD_COUNT, CheckInKeyError, CheckInWords};
use consent::ConsentHandler;
pub use consent::Hazard;
pub use data_loss::RecordLoss;
pub use deadlines::ApproachingDeadline;
pub use download::Content;
pub use entries::EntryInfo;
pub use error::VaultError;
pub use export::SavedCopy;
pub use file_name::{REHEARSAL_FILE_NAME, RENAME_LIST_FILE_NAME, Rename};
pub use inbox::{IdentityFileError, Inbox, parse_identities};
use index::{CachedRecord, ContentSummary, Index, derive_record_index};
pub use key_revocation::Revocation;
pub use listing::DirectoryEntry;
pub use locked_release::LockedPlan;
pub use outage::is_transient;
pub use phrase::{
    PhraseError, RECOVERY_WORD_COUNT, format_recovery_phrase, parse_recovery_phrase,
    split_recovery_words,
};
pub use release_code::{RELEASE_CODE_WORD_COUNT, ReleaseCode, ReleaseCodeError};
pub use release_plan::{Deadline, ReleaseChange, ReleasePlan};
pub use release_report::{ReleaseInfo, ReleaseLock, ReleaseReport, ReleaseState};
pub use reminders::Reminder;
pub use seed_change::{ChangeCallback, SeedChangeProgress, SeedChangeReport};
pub use seen_releases::{ExternalChange, ReleaseTerms};
use serde::{Deserialize, Serialize};
pub use source::{PathFilter, stream_reader, verify_second_pass};
use state::{Identity, StateDirectory};
pub use tiwa_fs::write_private_file;
pub use tiwa_protocol::directory::SignedGenesis;
use tiwa_protocol::{directory::PeerId, placement::Configuration};
pub use transfer::{Progress, ProgressCallback, TransferState};
pub use update::{CopyUpdate, UpdateOptions};
pub use upload::PutOptions;
pub use upload_source::StreamEntry;
pub use watcher::Watcher;

use crate::{
    Client, MemberFault, NetworkView, SaveProof, Secret, Version,
    busy::{BusyPolicy, LONG_BUSY_TIMEOUT},
};

/// Most chunked releases that download at once, which bounds memory. One that is retrying does not count.
const MAX_CONCURRENT_EXPORTS: usize = 3;

/// One owner's records, with this device's encrypted state.
///
/// Any number of tasks and processes may use the same directory at once. Dropping a future or
/// killing the process is safe, and repeating the call completes it. Methods do short blocking
/// file I/O. `examples/save_and_read.rs` is a complete program.
/// Clones share the connection.
#[derive(Clone)]
pub struct Vault {
    seed: Secret,
    state: Arc<StateDirectory>,
    client: Client,
    shared: Arc<SharedState>,
    consent_handler: Option<Arc<ConsentHandler>>,
}

/// Common to all handles of one unlocked vault.
struct SharedState {
    export_permits: tokio::sync::Semaphore,
    /// Bounded by the number of peers, member indexes and fault kinds.
    faults: Mutex<BTreeSet<MemberFault>>,
    pause: transfer::SharedPause,
    busy_policy: BusyPolicy,
    successors: Mutex<successors::SuccessorMemory>,
}

impl Default for SharedState {
    fn default() -> Self {
        Self {
            export_permits: tokio::sync::Semaphore::new(MAX_CONCURRENT_EXPORTS),
            faults: Mutex::default(),
            pause: Mutex::default(),
            busy_policy: BusyPolicy::with_timeout(LONG_BUSY_TIMEOUT),
            successors: Mutex::default(),
        }
    }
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
    /// The length of the file, or the total of the directory's files.
    pub size_bytes: usize,
    /// Whether the content is a directory.
    pub is_directory: bool,
    /// The version.
    pub version: Version,
    /// Whether this device has read or written the content, and so may overwrite it. It is false after
    /// a save that has merged another device's changes.
    pub is_seen: bool,
    /// The verified receipts, if this device saved the version.
    pub proof: Option<StoredProof>,
    /// Whether the version has a release, fired or not.
    pub has_release: bool,
    /// Whether this device has seen that the release has fired.
    pub is_fired: bool,
    /// Set by a listing if the network may have lost the latest version. The other fields then
    /// describe the best known version, and are zero if there is none.
    pub loss: Option<RecordLoss>,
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
    /// It never replaces existing state. `passphrase` is trimmed and NFKC-normalized, and needs at
    /// least 8 characters.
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
        Self::create_with_proxy(directory, passphrase, genesis, seed, None)
    }

    /// Like [`Self::create`], but the state has `proxy` from the moment that it exists.
    pub fn create_with_proxy(
        directory: &Path,
        passphrase: &str,
        genesis: &SignedGenesis,
        seed: Secret,
        proxy: Option<std::net::SocketAddr>,
    ) -> Result<Self, VaultError> {
        let network = NetworkView::from_genesis(genesis)?;
        let identity = Identity { seed, network_toml: genesis.to_toml() };
        let state = StateDirectory::create(directory, passphrase, &identity, proxy)?;
        Self::new(state, network, identity.seed)
    }

    /// Unlocks the state in `directory`, without using the network. It blocks to run Argon2id.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn open(directory: &Path, passphrase: &str) -> Result<Self, VaultError> {
        let (state, identity) = StateDirectory::open(directory, passphrase)?;
        let network = state.load_network(SignedGenesis::from_toml(&identity.network_toml)?)?;
        Self::new(state, network, identity.seed)
    }

    /// Creates a vault whose state is only in memory, to check in or read without using the disk.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn create_ephemeral(genesis: &SignedGenesis, seed: Secret) -> Result<Self, VaultError> {
        Self::new(StateDirectory::in_memory(&seed), NetworkView::from_genesis(genesis)?, seed)
    }

    /// Like [`Self::create_ephemeral`], with this vault's seed, directory, proxy and known releases.
    pub fn into_ephemeral(self) -> Self {
        let (state, network) = (StateDirectory::in_memory(&self.seed), self.network());
        for file_name in [
            index_file::CHANGES_FILE_NAME,
            state::INDEX_FILE_NAME,
            deadlines::CHECK_IN_FILE_NAME,
            lock_list::LOCKS_FILE_NAME,
            seen_releases::SEEN_RELEASES_FILE_NAME,
            seed_change::CHANGE_FILE_NAME,
            successors::SUCCESSORS_FILE_NAME,
        ] {
            state.copy_into_memory(&self.state, file_name);
        }
        Self::connect(self.seed, state.into(), network, self.shared)
    }

    fn new(state: StateDirectory, network: NetworkView, seed: Secret) -> Result<Self, VaultError> {
        let state = Arc::new(state);
        let network = if state.is_in_memory() { network } else { state.attach_proxy(&network)? };
        Ok(Self::connect(seed, state, network.into(), Arc::default()))
    }

    /// Builds a handle with a new client, which connects on first use.
    fn connect(
        seed: Secret,
        state: Arc<StateDirectory>,
        network: Arc<NetworkView>,
        shared: Arc<SharedState>,
    ) -> Self {
        let client = Client::new(network, &seed)
            .with_wallet_store(state.clone())
            .with_busy_policy(shared.busy_policy.clone());
        Self { seed, state, client, shared, consent_handler: None }
    }

    pub(crate) fn get_busy_policy(&self) -> &BusyPolicy {
        &self.shared.busy_policy
    }

    /// Returns a clone that has its own guard connection.
    fn fork_connection(&self) -> Self {
        Self::connect(self.seed.clone(), self.state.clone(), self.network(), self.shared.clone())
    }

    /// Returns a clone for concurrent reads, whose large downloads take turns.
    fn queue_downloads(&self) -> Self {
        Self { client: self.client.queue_downloads(), ..self.clone() }
    }

    /// Lists every record in name order, each confirmed by a quorum or marked with its
    /// [`RecordInfo::loss`]. It downloads the records that are new or changed,
    /// and fails rather than return a partial list.
    pub async fn list(&self) -> Result<Vec<RecordInfo>, VaultError> {
        let names = self.as_catalog().refresh_catalog().await?.list_names();
        let record_indexes = names.iter().map(|name| derive_record_index(&self.seed, name));
        self.list_and_recover(record_indexes.collect()).await
    }

    /// Lists the records in the index cache, in name order, without using the network.
    pub fn list_cached(&self) -> Result<Vec<RecordInfo>, VaultError> {
        Ok(list_records(&self.state.load_index()?))
    }

    /// Like [`Self::list`], and lets this device remove the listed versions without reading them, or
    /// overwrite and release them with consent to [`Hazard::UnreadContent`]. A device calls this once,
    /// after [`Self::create`] with a recovered seed. If it fails, the next listing completes it.
    pub async fn recover_records(&self) -> Result<Vec<RecordInfo>, VaultError> {
        self.begin_recovery()?;
        let records = self.list().await?;
        self.store_recovered_digests(&self.state.load_index()?).map(|()| records)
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
    /// directory and any reminders. A program calls this before it exits. An error affects no record.
    pub async fn close(&self) -> Result<(), VaultError> {
        self.client.close().await;
        self.state.restore_phrase_marker();
        self.state.save_network(&self.network()).and(self.update_reminders())
    }

    fn as_catalog(&self) -> catalog::Catalog<'_> {
        catalog::Catalog { vault: self }
    }

    fn as_writer(&self) -> write::RecordWriter<'_> {
        write::RecordWriter { vault: self }
    }

    fn as_chunk_store(&self) -> transfer::ChunkStore<'_> {
        transfer::ChunkStore { vault: self }
    }

    fn lock_faults(&self) -> MutexGuard<'_, BTreeSet<MemberFault>> {
        self.shared.faults.lock().unwrap_or_else(PoisonError::into_inner)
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
