//! The issuer's key file, and the threads that charge and sign. They are idle unless the groups
//! name this peer.

use std::{fs, sync::Arc, thread::available_parallelism, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::{Directory, IssuerInfo},
    overlay::CircuitHandle,
    register::{Request, StoreError},
    token::{
        Grant, IssuerFault, IssuerKeys, IssuerLedger, IssuerRefusal, IssuerRequest,
        list_void_scopes,
    },
};
use tiwa_storage::DiskLedger;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep_until},
};
use zeroize::Zeroizing;

use crate::{
    PeerConfig, PeerError, create_private_file, daemon::PeerContext,
    directory_driver::DirectoryCommand, logging::log_untimed_warning,
};

/// Most requests that wait for the issuer's thread. Further circuits are refused.
const MAX_QUEUED_REQUESTS: usize = 512;
/// Bounds the time for which requests wait behind the deletion of void counters.
const MAX_DELETIONS_PER_CHECK: usize = 10_000;
const LEDGER_DIRECTORY_NAME: &str = "issuer";
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A ledger that opens may still fail each request, so a standby serves for this long after one.
const LEDGER_RETRY_DELAY: Duration = Duration::from_secs(60);

/// A fault, and its details for the log.
type Failure = (IssuerFault, String);

/// The format of the key file.
#[derive(Serialize, Deserialize)]
enum EncodedKeys {
    V1(IssuerKeys),
}

impl PeerConfig {
    /// Returns the peer's public keys as an issuer. The first call generates the private ones.
    pub fn export_issuer(&self) -> Result<IssuerInfo, PeerError> {
        let (identity_key, path) = (self.read_identity_key()?, self.get_issuer_key_path());
        if !path.exists() {
            self.import_issuer(IssuerKeys::generate(&mut rand::rng()))?;
        }
        Ok(self.read_issuer_keys()?.to_info(identity_key.verifying_key()))
    }

    /// Creates the peer's key file as an issuer, with `keys`. It fails if that file exists.
    pub fn import_issuer(&self, keys: IssuerKeys) -> Result<(), PeerError> {
        let content = Zeroizing::new(encode(&EncodedKeys::V1(keys)));
        create_private_file(&self.get_issuer_key_path(), &content)
    }

    fn read_issuer_keys(&self) -> Result<IssuerKeys, PeerError> {
        let path = self.get_issuer_key_path();
        let bytes = Zeroizing::new(fs::read(&path).map_err(PeerError::for_file(&path))?);
        let EncodedKeys::V1(keys) = decode(&bytes).map_err(PeerError::for_file(&path))?;
        Ok(keys)
    }
}

type QueuedRequest = (CircuitHandle, IssuerRequest);

pub struct IssuerQueue {
    context: Arc<PeerContext>,
    requests: mpsc::Sender<QueuedRequest>,
}

impl IssuerQueue {
    /// Returns `None` unless `message` is for this peer's issuer, and otherwise whether it is queued.
    pub fn offer_request(&self, handle: CircuitHandle, message: &[u8]) -> Option<bool> {
        let identity_key = self.context.identity_key.verifying_key();
        let is_issuer = self.context.view.borrow().directory.is_issuer(&identity_key);
        let Ok(Request::Issue(request)) = is_issuer.then(|| decode(message))? else { return None };
        Some(self.requests.try_send((handle, *request)).is_ok())
    }
}

pub struct IssuerDriver {
    context: Arc<PeerContext>,
    requests: mpsc::Receiver<QueuedRequest>,
    replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
    /// Opened once the directory names this peer, so that the keys can be created while it runs.
    files: Option<(IssuerKeys, DiskLedger)>,
    /// One for each thread that may sign. Half of the cores stay free for the links and the store.
    signing_permits: Arc<Semaphore>,
    next_check_at: Instant,
    /// `None` before the first check.
    published_fault: Option<Option<IssuerFault>>,
}

impl IssuerDriver {
    pub fn new(
        context: Arc<PeerContext>,
        replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
    ) -> (Self, IssuerQueue) {
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let queue = IssuerQueue { context: context.clone(), requests: sender };
        let (files, next_check_at, published_fault) = (None, Instant::now(), None);
        let thread_count = available_parallelism().map_or(1, |count| count.get().div_ceil(2));
        let signing_permits = Arc::new(Semaphore::new(thread_count));
        (
            Self {
                context,
                requests,
                replies,
                files,
                signing_permits,
                next_check_at,
                published_fault,
            },
            queue,
        )
    }

    pub async fn run(mut self) -> Result<(), PeerError> {
        loop {
            let mut batch = Vec::new();
            tokio::select! {
                biased;
                () = sleep_until(self.next_check_at) => self.check_files().await,
                count = self.requests.recv_many(&mut batch, MAX_QUEUED_REQUESTS) => match count {
                    0 => return Ok(()),
                    _ => self.answer_requests(batch).await,
                }
            }
        }
    }

    async fn check_files(&mut self) {
        self.next_check_at = Instant::now() + CHECK_INTERVAL;
        let view = self.context.view.borrow().clone();
        // Until the peer is listed, its directory may be out of date.
        if view.get_peer_id().is_some() {
            let identity_key = self.context.identity_key.verifying_key();
            let mut issuers = view.directory.issuers().iter();
            let listing = issuers.find(|issuer| issuer.identity_key == identity_key);
            let failure = listing.and_then(|listing| self.open_files(listing).err());
            self.publish_failure(failure).await;
        }
        match self.prune_ledger(&view.directory) {
            Ok(false) => {}
            Ok(true) => {
                let generation = view.directory.get_voucher_generation();
                let command = DirectoryCommand::SetFullGeneration(generation);
                // This fails only while the process is ending.
                let _ = self.context.directory_commands.send(command).await;
            }
            Err(error) => self.close_failed_ledger(error).await,
        }
    }

    /// Deletes void counters, and returns whether the ledger is full for the current generation.
    fn prune_ledger(&mut self, directory: &Directory) -> Result<bool, StoreError> {
        let Some((keys, ledger)) = &mut self.files else { return Ok(false) };
        let mut remaining_count = MAX_DELETIONS_PER_CHECK;
        for scope in list_void_scopes(directory) {
            remaining_count -= ledger.delete_counters(scope, remaining_count)?;
        }
        keys.is_generation_full(ledger, directory)
    }

    fn open_files(&mut self, listing: &IssuerInfo) -> Result<(), Failure> {
        let is_listed = |keys: &IssuerKeys| keys.to_info(listing.identity_key) == *listing;
        self.files.take_if(|(keys, _)| !is_listed(keys));
        if self.files.is_none() {
            let config = &self.context.config;
            let keys = (config.read_issuer_keys())
                .map_err(|error| (IssuerFault::UnreadableKey, error.to_string()))?;
            if !is_listed(&keys) {
                return Err((IssuerFault::WrongKey, format!("{:?}", config.get_issuer_key_path())));
            }
            let ledger = DiskLedger::open(&config.data_dir.join(LEDGER_DIRECTORY_NAME))
                .map_err(|error| (IssuerFault::FailedLedger, error.to_string()))?;
            self.files = Some((keys, ledger));
        }
        Ok(())
    }

    /// The next batch is charged while the last grants of this one are signed.
    async fn answer_requests(&mut self, batch: Vec<QueuedRequest>) {
        let (handles, requests): (Vec<_>, _) = batch.into_iter().unzip();
        let mut results = self.charge_requests(requests).await.into_iter();
        for handle in handles {
            let result = results.next().unwrap_or(Err(IssuerRefusal::Unavailable));
            // This fails only while the process is ending.
            let Ok(reply_permit) = self.replies.clone().reserve_owned().await else { return };
            let signing_permit = self.signing_permits.clone().acquire_owned().await;
            let send_reply = move || {
                reply_permit.send((handle, encode(&result.and_then(Grant::sign_messages))));
                drop(signing_permit);
            };
            // An embedded peer has no threads, so that a seed replays its run.
            match self.context.embedded_start_ms {
                Some(_) => send_reply(),
                None => drop(spawn_blocking(send_reply)),
            }
        }
    }

    /// Returns no result while the peer cannot sign.
    async fn charge_requests(
        &mut self,
        requests: Vec<IssuerRequest>,
    ) -> Vec<Result<Grant, IssuerRefusal>> {
        let Some((keys, ledger)) = &mut self.files else { return Vec::new() };
        let directory = self.context.view.borrow().directory.clone();
        match keys.charge_requests(ledger, &directory, requests) {
            Ok(results) => results,
            Err(error) => {
                self.close_failed_ledger(error).await;
                Vec::new()
            }
        }
    }

    async fn close_failed_ledger(&mut self, error: StoreError) {
        (self.files, self.next_check_at) = (None, Instant::now() + LEDGER_RETRY_DELAY);
        self.publish_failure(Some((IssuerFault::FailedLedger, error.to_string()))).await;
    }

    /// Passes a changed result to the status, the log and the directory.
    async fn publish_failure(&mut self, failure: Option<Failure>) {
        let fault = failure.as_ref().map(|&(fault, _)| fault);
        if self.published_fault.replace(fault) == Some(fault) {
            return;
        }
        if let Some((fault, detail)) = failure {
            // A request may have caused the line, so it has no timestamp.
            log_untimed_warning(format_args!(
                "the peer issues no storage token: {fault} ({detail})"
            ));
        }
        self.context.status.update_status(|status| status.issuer_fault = fault);
        let command = DirectoryCommand::SetIssuerFailed(fault.is_some());
        // This fails only while the process is ending.
        let _ = self.context.directory_commands.send(command).await;
    }
}
