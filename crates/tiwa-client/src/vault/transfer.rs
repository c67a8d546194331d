//! Runs chunk operations in a window that follows the link's speed, and pauses for check-ins.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    fs::{File, TryLockError},
    future::ready,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, SystemTime},
};

use tiwa_crypto::{keys::RecordId, size_class::SizeClass, vss::THRESHOLD};
use tiwa_protocol::register::{FaultKind, Refusal};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use tokio::time::Instant;

use super::{
    Vault, VaultError,
    index::hash_content,
    outage::{OUTAGE_TIMEOUT, Outage},
    root::{CHUNK_BYTES, ChunkReference, ChunkSecret},
};
use crate::{
    ClientError, OperationError, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys,
    Uncertainty, Version, client::WriteOptions,
};

/// A check-in holds an exclusive lock on this file, and transfers poll it. Its modification time
/// identifies the check-in.
const CHECK_IN_LOCK_FILE_NAME: &str = "check-in.lock";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A transfer continues after this long, in case the process that holds the lock is suspended.
const MAX_PAUSE: Duration = Duration::from_secs(180);
/// About 3 s of downloads at 384 kbit/s.
const MAX_SHARED_BYTES: u64 = 128 << 10;
/// About what the check of one chunk moves.
const CHECK_BYTES: u64 = 24 << 10;
/// Most chunks in flight: about 3 s of uploads at 50 Mbit/s.
const MAX_WINDOW: usize = 20;
/// The window grows after a faster chunk and shrinks after a slower one. That keeps the queue on a
/// slow link far below the 20 s after which an operation stalls.
const TARGET_LATENCY: Duration = Duration::from_secs(5);

/// How far an upload, a download or a deletion of chunks has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Includes what an interrupted attempt completed.
    pub completed_bytes: u64,
    /// `None` for a stream of unknown length.
    pub total_bytes: Option<u64>,
    /// What the transfer is doing.
    pub state: TransferState,
}

/// What a transfer is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferState {
    /// Chunks are in flight.
    Running,
    /// A check-in on this device has the link to itself.
    PausedForCheckIn,
    /// The latest chunk failed. The transfer retries for up to 10 minutes.
    Retrying,
}

/// Called whenever the [`Progress`] of chunked content changes.
pub type ProgressCallback<'a> = &'a (dyn Fn(Progress) + Sync);

#[derive(Clone)]
pub enum ChunkJob {
    Write {
        secret: ChunkSecret,
        content: Arc<[u8]>,
        /// At least the sequence number of every earlier attempt.
        attempt_count: u64,
    },
    /// The value is the chunk's length.
    Read(ChunkReference, usize),
    /// Fails unless the chunk exists, without downloading it.
    Check(Arc<RecordKeys>),
    Delete(ChunkSecret),
}

/// The modification time of the check-in lock, and the start of a vault's pause for that check-in. One
/// command runs several transfers, which together pause for at most [`MAX_PAUSE`].
pub type SharedPause = Mutex<Option<(Option<SystemTime>, Instant)>>;

/// The chunk jobs of one call. `Key` identifies a job. Jobs start in the order of their failure
/// counts and then their keys, so that an unavailable chunk does not block the others.
pub struct Transfer<'a, Key> {
    /// Has its own guard connection, so that other operations never queue behind chunks.
    vault: Vault,
    /// Whether it has the caller's connection instead.
    is_shared: bool,
    on_progress: ProgressCallback<'a>,
    progress: Progress,
    /// Every unfinished job, with its failure count.
    jobs: BTreeMap<Key, (u32, ChunkJob)>,
    waiting_keys: BTreeSet<(u32, Key)>,
    running: JoinSet<(Key, Duration, Result<Vec<u8>, VaultError>)>,
    window: usize,
    outage: Outage,
    outage_timeout: Duration,
    retry_at: Instant,
    check_in_lock: Option<File>,
}

impl<'a, Key: Copy + Ord + Send + 'static> Transfer<'a, Key> {
    pub fn new(vault: &Vault, total_bytes: Option<u64>, on_progress: ProgressCallback<'a>) -> Self {
        Self {
            vault: vault.fork_connection(),
            is_shared: false,
            on_progress,
            progress: Progress { completed_bytes: 0, total_bytes, state: TransferState::Running },
            jobs: BTreeMap::new(),
            waiting_keys: BTreeSet::new(),
            running: JoinSet::new(),
            window: 1,
            outage: Outage::default(),
            outage_timeout: OUTAGE_TIMEOUT,
            retry_at: Instant::now(),
            check_in_lock: vault.state.open_lock_file(CHECK_IN_LOCK_FILE_NAME).ok(),
        }
    }

    /// Makes [`Self::wait_for_job`] return each job's first error.
    pub fn without_retries(self) -> Self {
        let outage_timeout = Duration::ZERO;
        Self { outage: Outage::with_timeout(outage_timeout), outage_timeout, ..self }
    }

    /// Uses the connection of `vault` if all jobs together have `total_bytes` that delay its other
    /// operations by little. That saves the round trips of a new connection.
    pub fn share_connection_if_small(self, vault: &Vault, total_bytes: u64) -> Self {
        match total_bytes {
            ..=MAX_SHARED_BYTES => {
                Self { vault: vault.clone(), is_shared: true, window: MAX_WINDOW, ..self }
            }
            _ => self,
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.jobs.len() < self.window
    }

    /// The job starts in [`Self::wait_for_job`].
    pub fn add_job(&mut self, key: Key, job: ChunkJob) {
        self.jobs.insert(key, (0, job));
        self.waiting_keys.insert((0, key));
    }

    pub fn add_completed_bytes(&mut self, byte_count: u64) {
        self.progress.completed_bytes += byte_count;
        (self.on_progress)(self.progress);
    }

    /// Returns the next job that succeeds, with the content that it read, or `None` without jobs.
    /// An error ends one job, and a further call continues with the others.
    pub async fn wait_for_job(&mut self) -> Result<Option<(Key, ChunkJob, Vec<u8>)>, VaultError> {
        while !self.jobs.is_empty() {
            self.vault.state.check_identity()?;
            self.schedule_jobs();
            let (key, latency, result) =
                match timeout(POLL_INTERVAL, self.running.join_next()).await {
                    Ok(Some(output)) => output.expect("a chunk job does not panic"),
                    Ok(None) => {
                        sleep(POLL_INTERVAL).await;
                        continue;
                    }
                    Err(_) => continue,
                };
            match result {
                Ok(content) => {
                    let change = if latency < TARGET_LATENCY { 1 } else { -1 };
                    self.window = self.window.saturating_add_signed(change).clamp(1, MAX_WINDOW);
                    self.outage = Outage::with_timeout(self.outage_timeout);
                    self.set_state(TransferState::Running);
                    return Ok(self.jobs.remove(&key).map(|(_, job)| (key, job, content)));
                }
                Err(error) => self.handle_failure(key, error)?,
            }
        }
        Ok(None)
    }

    /// Waits for saved chunks to reach their remaining members.
    pub async fn close(self) {
        if !self.is_shared {
            self.vault.client.close().await;
        }
    }

    fn handle_failure(&mut self, key: Key, error: VaultError) -> Result<(), VaultError> {
        let (failure_count, job) = self.jobs.remove(&key).expect("a running job is unfinished");
        self.retry_at = Instant::now() + self.outage.record_failure(error)?;
        self.window = self.window.div_ceil(2);
        self.jobs.insert(key, (failure_count + 1, job));
        self.waiting_keys.insert((failure_count + 1, key));
        self.set_state(TransferState::Retrying);
        if self.running.is_empty() {
            self.reset_connection();
        }
        Ok(())
    }

    fn schedule_jobs(&mut self) {
        if self.update_pause() {
            if !self.running.is_empty() {
                self.reset_connection();
            }
            return self.set_state(TransferState::PausedForCheckIn);
        }
        if self.progress.state == TransferState::PausedForCheckIn {
            self.set_state(TransferState::Running);
        }
        while self.running.len() < self.window
            && self.retry_at <= Instant::now()
            && let Some((_, key)) = self.waiting_keys.pop_first()
        {
            let (vault, job) = (self.vault.clone(), self.jobs[&key].1.clone());
            if let Some((_, ChunkJob::Write { attempt_count, .. })) = self.jobs.get_mut(&key) {
                *attempt_count += 1;
            }
            self.running.spawn(async move {
                let started_at = Instant::now();
                let result = vault.as_chunk_store().run_chunk_job(job).await;
                (key, started_at.elapsed(), result)
            });
        }
    }

    /// Aborts the running jobs, and discards their queued requests by closing the connection.
    fn reset_connection(&mut self) {
        self.running = JoinSet::new();
        self.waiting_keys =
            self.jobs.iter().map(|(&key, &(failure_count, _))| (failure_count, key)).collect();
        (self.vault, self.is_shared) = (self.vault.fork_connection(), false);
    }

    fn set_state(&mut self, state: TransferState) {
        if std::mem::replace(&mut self.progress.state, state) != state {
            (self.on_progress)(self.progress);
        }
    }

    /// Starts or ends the vault's pause, and returns whether this transfer must wait.
    fn update_pause(&self) -> bool {
        let mut pause = self.vault.shared.pause.lock().unwrap_or_else(PoisonError::into_inner);
        if !self.is_check_in_running() {
            *pause = None;
            return false;
        }
        let locked_at =
            self.check_in_lock.as_ref().and_then(|it| it.metadata().ok()?.modified().ok());
        pause.take_if(|(earlier, _)| *earlier != locked_at);
        pause.get_or_insert((locked_at, Instant::now())).1.elapsed() < MAX_PAUSE
    }

    fn is_check_in_running(&self) -> bool {
        self.check_in_lock.as_ref().is_some_and(|file| {
            let result = file.try_lock_shared();
            let _ = file.unlock();
            matches!(result, Err(TryLockError::WouldBlock))
        })
    }
}

/// Reads, checks and deletes the chunks of a vault's records.
#[derive(Clone, Copy)]
pub struct ChunkStore<'a> {
    pub vault: &'a Vault,
}

impl Vault {
    /// Pauses every transfer on this state directory until the future is dropped.
    pub(super) async fn pause_transfers(&self) -> Infallible {
        let lock_file = self.state.open_lock_file(CHECK_IN_LOCK_FILE_NAME).ok();
        while lock_file.as_ref().is_some_and(|file| file.try_lock().is_err()) {
            sleep(POLL_INTERVAL).await;
        }
        // After an error, a pause that has expired for an earlier check-in covers this one too.
        let _ = lock_file.as_ref().map(|file| file.set_modified(SystemTime::now()));
        std::future::pending().await
    }
}

impl ChunkStore<'_> {
    /// Returns those of `chunks` that are deleted or lost.
    pub(super) async fn find_missing_chunks(
        self,
        mut chunks: Vec<RecordKeys>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<BTreeSet<RecordId>, VaultError> {
        let mut missing_ids: BTreeSet<_> = chunks.iter().map(RecordKeys::record_id).collect();
        let total_bytes = chunks.len() as u64 * CHUNK_BYTES as u64;
        let mut transfer = Transfer::new(self.vault, Some(total_bytes), on_progress)
            .share_connection_if_small(self.vault, chunks.len() as u64 * CHECK_BYTES);
        loop {
            while transfer.has_capacity()
                && let Some(keys) = chunks.pop()
            {
                transfer.add_job(keys.record_id(), ChunkJob::Check(keys.into()));
            }
            match transfer.wait_for_job().await {
                Ok(None) => return Ok(missing_ids),
                Ok(Some((record_id, ..))) => {
                    missing_ids.remove(&record_id);
                }
                Err(error) if error.is_absent_chunk() => {}
                Err(error) => return Err(error),
            }
            transfer.add_completed_bytes(CHUNK_BYTES as u64);
        }
    }

    async fn run_chunk_job(self, job: ChunkJob) -> Result<Vec<u8>, VaultError> {
        let result = match job {
            ChunkJob::Read(chunk, byte_count) => return self.read_chunk(&chunk, byte_count).await,
            ChunkJob::Check(keys) => {
                let accept_value = |value| (value != ReadValue::NotFound).then(Vec::new);
                return self.read_chunk_record(&keys, ReadHint::HeaderOnly, accept_value).await;
            }
            ChunkJob::Write { secret, content, attempt_count } => {
                let plaintext = Plaintext { name: String::new(), content: content.to_vec() };
                let keys = secret.derive_keys();
                // Otherwise a staged earlier attempt may preempt this one after all of it is sent.
                let counter = Version::start_generation(self.vault.get_generation(&keys)).counter;
                let replaced = Version { counter: counter + attempt_count, random: u64::MAX };
                let precondition = Precondition::Overwrite((attempt_count > 0).then_some(replaced));
                self.vault
                    .client
                    .run_write(
                        &keys,
                        Some((plaintext, None)),
                        precondition,
                        WriteOptions { may_be_new: true, ..WriteOptions::default() },
                        ready(()),
                    )
                    .await
            }
            ChunkJob::Delete(secret) => {
                let keys = secret.derive_keys();
                let version = match self.vault.client.read(&keys, ReadHint::HeaderOnly).await {
                    Err(ClientError::Operation {
                        error: OperationError::Unconfirmed(version, _),
                        ..
                    }) => version,
                    result => result?.version,
                };
                // Deleting a chunk that was never committed would create a record.
                if version.is_none() {
                    return Ok(Vec::new());
                }
                self.vault.client.write(&keys, None, Precondition::Overwrite(version)).await
            }
        };
        self.vault.collect_faults(result, |saved| &saved.faults)?;
        Ok(Vec::new())
    }

    async fn read_chunk(
        self,
        chunk: &ChunkReference,
        byte_count: usize,
    ) -> Result<Vec<u8>, VaultError> {
        let hint = SizeClass::from_content_bytes(byte_count).map(ReadHint::SizeClass);
        let accept_value = |value| match value {
            ReadValue::Found(Plaintext { content, .. }) => Some(content).filter(|content| {
                content.len() == byte_count && hash_content(content) == chunk.digest
            }),
            _ => None,
        };
        self.read_chunk_record(&chunk.derive_keys(), hint.unwrap_or_default(), accept_value).await
    }

    /// The chunk is missing if `accept_value` returns `None`.
    async fn read_chunk_record(
        self,
        keys: &RecordKeys,
        hint: ReadHint,
        accept_value: impl FnOnce(ReadValue) -> Option<Vec<u8>>,
    ) -> Result<Vec<u8>, VaultError> {
        let mut result = self.vault.client.read(keys, hint).await;
        let mut missing_error = VaultError::MissingChunk;
        if let Err(client_error @ ClientError::Operation { error, faults }) = &result {
            let unauthorized = FaultKind::Refused(Refusal::Unauthorized);
            if faults.iter().filter(|fault| fault.kind == unauthorized).count() >= THRESHOLD {
                return Err(missing_error);
            } else if let OperationError::Unconfirmed(_, uncertainty) = error {
                // `accept_value` decides whether the surviving version is the chunk.
                missing_error = match uncertainty {
                    Uncertainty::Permanent => VaultError::LostChunk,
                    Uncertainty::Temporary => client_error.clone().into(),
                };
                result = self.vault.client.read_unconfirmed(keys).await;
            }
        }
        accept_value(self.vault.collect_faults(result, |read| &read.faults)?.value)
            .ok_or(missing_error)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::{
        super::{SignedGenesis, state::StateDirectory},
        *,
    };

    #[tokio::test(start_paused = true)]
    async fn all_transfers_of_a_vault_share_one_pause_for_each_check_in() {
        let fixture_path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/vault/fixtures/v1");
        let (_, identity) = StateDirectory::open(fixture_path.as_ref(), "fixture").unwrap();
        let genesis = SignedGenesis::from_toml(&identity.network_toml).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let vault = Vault::create(directory.path(), "passphrase", &genesis, identity.seed).unwrap();
        let is_new_transfer_paused = || {
            let mut transfer = Transfer::<u64>::new(&vault, None, &|_| {});
            transfer.schedule_jobs();
            transfer.progress.state == TransferState::PausedForCheckIn
        };
        for _ in 0..2 {
            let mut check_in = Box::pin(vault.pause_transfers());
            assert!(check_in.as_mut().now_or_never().is_none());
            assert!(is_new_transfer_paused());
            sleep(MAX_PAUSE).await;
            assert!(!is_new_transfer_paused());
        }
    }
}
