//! Reads and writes of single records.

use std::{future::ready, sync::Arc};

use futures_util::FutureExt;
use tiwa_crypto::{
    keys::{RecordId, RecordKeys},
    record::Plaintext,
};
use tiwa_protocol::{
    overlay::{GuardKey, GuardSelector},
    placement::Configuration,
    register::{
        MemberFault, Operation, Precondition, ReadHint, ReadOperation, ReadOutcome, ReadValue,
        SaveProof, StoredRelease, Version, WriteOperation,
    },
    release::ReleaseDraft,
};
use tiwa_transport::Clock;
use tokio::{
    sync::{Semaphore, mpsc, oneshot, watch},
    task::JoinHandle,
};

use crate::{
    ClientError, MemoryWalletStore, NetworkView, OperationObserver, WalletStore,
    busy::BusyPolicy,
    download_queue::DownloadQueue,
    feed_scan::ScanClock,
    guard_finder::GuardFinder,
    issuer_call::SilentIssuers,
    link_activity::LinkActivity,
    operation_driver::OperationDriver,
    record_activity::{ActiveRecords, Download, RecordActivity},
    session::{Command, Session},
};

/// Further operations wait for one of these to end.
const MAX_CONCURRENT_OPERATIONS: u32 = 64;

/// One user's connection to a network. Clones share the connection.
#[derive(Clone)]
pub struct Client {
    pub(crate) network: watch::Receiver<Arc<NetworkView>>,
    pub(crate) commands: mpsc::UnboundedSender<Command>,
    operation_permits: Arc<Semaphore>,
    pub(crate) active_records: ActiveRecords,
    pub(crate) clock: Clock,
    pub(crate) scan_clock: ScanClock,
    pub(crate) link_activity: LinkActivity,
    pub(crate) busy_policy: BusyPolicy,
    pub(crate) guard_key: GuardKey,
    pub(crate) wallet_store: Arc<dyn WalletStore>,
    pub(crate) silent_issuers: SilentIssuers,
    pub(crate) download_queue: Arc<DownloadQueue>,
    pub(crate) operation_observer: Option<OperationObserver>,
    /// Whether reads of the owner's records use that queue. Collections always do.
    queues_downloads: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct WriteOptions {
    /// Fetch a storage token even if the precondition names a version.
    pub may_be_new: bool,
    /// A deletion keeps the record's slot.
    pub keeps_marker: bool,
    /// Stage a small new record while its token is being fetched.
    pub defers_token: bool,
    /// See [`Version::with_tag`].
    pub tags_version: bool,
}

/// A successful read.
#[derive(Clone, Debug)]
pub struct CompletedRead {
    /// The latest version, or `None` if the record was never written or its deletion is reclaimed.
    pub version: Option<Version>,
    /// Its content.
    pub value: ReadValue,
    /// Its release, if it has one.
    pub release: Option<StoredRelease>,
    /// Whether it is a deletion that no handoff reclaims.
    pub is_permanent_marker: bool,
    /// The members that refused or misbehaved.
    pub faults: Vec<MemberFault>,
}

/// A write that 7 members have synced to disk.
#[derive(Debug)]
pub struct SavedWrite {
    /// The commit and the verified receipts.
    pub proof: SaveProof,
    /// The committee whose members signed the receipts.
    pub configuration: Configuration,
    /// The members that refused or misbehaved.
    pub faults: Vec<MemberFault>,
    completion: JoinHandle<Option<SaveProof>>,
}

impl SavedWrite {
    /// The saved version.
    pub fn version(&self) -> Version {
        self.proof.commit.proposal.version()
    }

    /// Waits up to 3 s for the remaining members, and returns the proof with their receipts too.
    /// The client sends to them whether or not this is called.
    pub async fn wait_for_all_receipts(self) -> SaveProof {
        self.completion.await.ok().flatten().unwrap_or(self.proof)
    }
}

impl Client {
    /// Creates a client for the owner of `seed`, of which it keeps only the [`GuardKey`]. It connects on first use.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn new(network: Arc<NetworkView>, seed: &impl GuardSelector) -> Self {
        let guard_key = seed.to_guard_key(network.directory());
        let (command_sender, commands) = mpsc::unbounded_channel();
        let clock = Clock::start();
        let (network_sender, network) = watch::channel(network);
        let finder = GuardFinder {
            network: network_sender,
            guard_key: guard_key.clone(),
            has_rejected_update: false.into(),
        };
        tokio::spawn(Session::new(finder, commands, clock).run());
        let operation_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_OPERATIONS as usize));
        Self {
            network,
            commands: command_sender,
            operation_permits,
            active_records: ActiveRecords::default(),
            clock,
            scan_clock: ScanClock::default(),
            wallet_store: Arc::new(MemoryWalletStore::default()),
            silent_issuers: SilentIssuers::default(),
            link_activity: LinkActivity::default(),
            busy_policy: BusyPolicy::default(),
            guard_key,
            download_queue: Arc::default(),
            operation_observer: None,
            queues_downloads: false,
        }
    }

    pub(crate) fn queue_downloads(&self) -> Self {
        Self { queues_downloads: true, ..self.clone() }
    }

    /// Like [`Self::queue_downloads`], with a new queue in which no other download is ahead.
    pub(crate) fn isolate_downloads(&self) -> Self {
        Self { download_queue: Arc::default(), ..self.queue_downloads() }
    }

    /// The client's latest view of the network. Its directory is a checkpoint for the next run.
    pub fn network(&self) -> Arc<NetworkView> {
        self.network.borrow().clone()
    }

    /// Opens the guard connection unless it is open, and waits for an announced directory update.
    pub async fn connect(&self) -> Result<(), ClientError> {
        let (sender, result) = oneshot::channel();
        let _ = self.commands.send(Command::Connect(sender));
        result
            .await
            .map_err(|_| ClientError::GuardUnreachable("the runtime is shutting down".into()))?
    }

    /// Returns the latest saved version of a record, or an error. It never returns an older one.
    ///
    /// Concurrent reads of a large record fetch its content once, but each confirms the version.
    /// Beyond 16, they wait, and share the result of one that starts after their calls.
    pub async fn read(
        &self,
        keys: &RecordKeys,
        hint: ReadHint,
    ) -> Result<CompletedRead, ClientError> {
        let activity = self.active_records.open_record(keys.record_id());
        activity.reads.run_read(hint, Box::pin(self.read_or_follow(keys, hint, &activity))).await
    }

    async fn read_or_follow(
        &self,
        keys: &RecordKeys,
        hint: ReadHint,
        activity: &RecordActivity,
    ) -> Result<CompletedRead, ClientError> {
        let read_with_hint = |hint| {
            self.run_read(keys, hint, |operation| match activity.get_last_commit() {
                Some(commit) => operation.expect_commit(commit),
                None => operation,
            })
        };
        let stripe_count = match (hint, activity.get_last_commit()) {
            (ReadHint::None | ReadHint::SizeClass(_), Some(commit)) => {
                commit.proposal.stripe_count()
            }
            (ReadHint::SizeClass(size_class), None) => size_class.stripe_count(),
            _ => 0,
        };
        match (stripe_count > 1).then(|| activity.join_download()) {
            None => read_with_hint(hint).await,
            Some(Download::Leader(result)) => {
                read_with_hint(hint).await.inspect(|read| drop(result.send(Some(read.clone()))))
            }
            Some(Download::Follower(mut result)) => {
                let header = read_with_hint(ReadHint::HeaderOnly).await?;
                let shared =
                    result.wait_for(Option::is_some).await.ok().and_then(|read| read.clone());
                match shared.filter(|shared| shared.version == header.version) {
                    Some(shared) => {
                        // The note is part of the content, so a header has none.
                        let note = shared.release.and_then(|release| release.note);
                        let release =
                            header.release.map(|release| StoredRelease { note, ..release });
                        Ok(CompletedRead { value: shared.value, release, ..header })
                    }
                    None => read_with_hint(hint).await,
                }
            }
        }
    }

    /// Like [`Self::read`], but returns the surviving version of an unconfirmed record, which may be
    /// older than the latest saved one.
    pub async fn read_unconfirmed(&self, keys: &RecordKeys) -> Result<CompletedRead, ClientError> {
        self.run_read(keys, ReadHint::None, ReadOperation::accept_unconfirmed).await
    }

    /// Saves `plaintext` as the record's next version, or deletes the record if it is `None`. Either
    /// cancels the record's release. Two handoffs after a deletion, the record is absent again.
    ///
    /// Concurrent writes of one record through this client are saved in the order of their calls.
    /// If the future is dropped before it completes, the write may or may not take effect.
    pub async fn write(
        &self,
        keys: &RecordKeys,
        plaintext: Option<Plaintext>,
        precondition: Precondition,
    ) -> Result<SavedWrite, ClientError> {
        self.write_with_release(keys, plaintext.map(|plaintext| (plaintext, None)), precondition)
            .await
    }

    /// Like [`Self::write`], with an optional release of the plaintext, which replaces any other.
    pub async fn write_with_release(
        &self,
        keys: &RecordKeys,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        precondition: Precondition,
    ) -> Result<SavedWrite, ClientError> {
        let options = WriteOptions { defers_token: true, ..WriteOptions::default() };
        self.run_write(keys, content, precondition, options, ready(())).await
    }

    /// Stages the version, and signs no commit before `commit_barrier` has completed.
    pub(crate) async fn run_write(
        &self,
        keys: &RecordKeys,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        mut precondition: Precondition,
        options: WriteOptions,
        commit_barrier: impl Future<Output = ()>,
    ) -> Result<SavedWrite, ClientError> {
        let size_class = content.as_ref().map(|(it, _)| it.get_size_class()).transpose()?;
        let activity = self.active_records.open_record(keys.record_id());
        let staging_guard = activity.staging_lock.lock().await;
        match &mut precondition {
            Precondition::Overwrite(version) => {
                *version = activity
                    .get_last_commit()
                    .map(|commit| commit.proposal.version())
                    .max(*version);
            }
            // Staging a version that does not replace the previous write would preempt that one.
            _ => drop(activity.commit_lock.lock().await),
        }
        let mut driver = self.start_driver(keys.record_id()).await?;
        let mut deferred_token = None;
        if options.may_be_new || precondition.get_base_version().is_none() {
            let mut token = Box::pin(self.fetch_token(keys.record_id()));
            match token.as_mut().now_or_never() {
                Some(result) => driver.set_token(result),
                None if options.defers_token
                    && size_class.is_some_and(|it| it.stripe_count() == 1) =>
                {
                    deferred_token = Some(token)
                }
                None => driver.set_token(token.await),
            }
        }
        let create_operation = || {
            let configuration = self.network().get_configuration(&keys.record_id());
            let operation = WriteOperation::with_release(
                keys.clone(),
                configuration,
                content.clone(),
                precondition,
                self.clock.now(),
                &mut rand::rng(),
            )?
            .with_abandoned_version(activity.get_last_staged_version())
            .defer_commit();
            // An unboxed operation enlarges every caller's future, and overflows an unoptimized stack.
            let operation = Box::new(match options {
                WriteOptions { tags_version: true, .. } => operation.tag_versions(&mut rand::rng()),
                WriteOptions { keeps_marker: true, .. } => operation.keep_marker(&mut rand::rng()),
                _ => operation,
            });
            // The caller may drop this future while members stage the version.
            activity.set_last_staged_version(operation.version());
            Ok::<_, ClientError>(operation)
        };
        let mut operation = create_operation()?;
        if let Some(token) = deferred_token
            && let Some(result) = Box::pin(driver.stage_until_token(&mut operation, token)).await
        {
            // The unpaid version must get no commit, but an existing record needs no token.
            drop(driver);
            driver = self.start_driver(keys.record_id()).await?;
            driver.set_token(result);
            operation = create_operation()?;
        }
        driver.run_until(&mut *operation, WriteOperation::is_staged).await;
        if operation.is_staged() {
            activity.set_last_staged_version(operation.version());
            commit_barrier.await;
        }
        let _commit_guard = activity.commit_lock.lock().await;
        if let Some(commit) = operation.allow_commit() {
            activity.set_last_commit(commit.clone());
        }
        drop(staging_guard);
        let (outcome, faults) = driver.wait_for_result(&mut *operation).await?;
        let configuration = operation.configuration().clone();
        let completion = tokio::spawn(driver.complete_write(*operation));
        Ok(SavedWrite { proof: outcome.proof, configuration, faults, completion })
    }

    /// Waits until every operation has ended, so that saved writes reach their remaining members.
    /// A program calls this before it exits.
    pub async fn close(&self) {
        drop(self.operation_permits.acquire_many(MAX_CONCURRENT_OPERATIONS).await);
        self.wait_for_gate().await;
    }

    async fn run_read(
        &self,
        keys: &RecordKeys,
        hint: ReadHint,
        configure: impl Fn(ReadOperation) -> ReadOperation,
    ) -> Result<CompletedRead, ClientError> {
        let create_operation = |client: &Self| {
            let configuration = client.network().get_configuration(&keys.record_id());
            let (now, rng) = (client.clock.now(), &mut rand::rng());
            configure(ReadOperation::new(keys.clone(), configuration, hint, now, rng))
        };
        let start_read = || async {
            match self.queues_downloads {
                true => {
                    Box::pin(self.download_queue.run_read(
                        self,
                        keys.record_id(),
                        &create_operation,
                    ))
                    .await
                }
                false => self.run_read_operation(keys.record_id(), &create_operation).await,
            }
        };
        let (outcome, faults) = self.busy_policy.retry_while_busy(start_read).await?;
        Ok(CompletedRead {
            version: outcome.version,
            value: outcome.value,
            release: outcome.release,
            is_permanent_marker: outcome.is_permanent_marker,
            faults,
        })
    }

    pub(crate) async fn run_read_operation(
        &self,
        record_id: RecordId,
        create_operation: impl Fn(&Self) -> ReadOperation,
    ) -> Result<(ReadOutcome, Vec<MemberFault>), ClientError> {
        let mut driver = self.start_driver(record_id).await?;
        let mut operation = Box::new(create_operation(self));
        driver.wait_for_result(&mut *operation).await
    }

    pub(crate) async fn start_driver(
        &self,
        record_id: RecordId,
    ) -> Result<OperationDriver, ClientError> {
        let permit = self
            .operation_permits
            .clone()
            .acquire_owned()
            .await
            .expect("the semaphore is never closed");
        self.connect().await?;
        Ok(OperationDriver::new(self.clone(), record_id, permit))
    }
}
