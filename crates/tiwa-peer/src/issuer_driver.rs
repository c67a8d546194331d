//! The issuer's key file, and the thread that signs. It is idle unless the groups name this peer.

use std::{fs, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::IssuerInfo,
    overlay::CircuitHandle,
    register::Request,
    token::{IssuerKeys, IssuerRefusal, IssuerReply, IssuerRequest},
};
use tiwa_storage::DiskLedger;
use tokio::sync::mpsc;
use zeroize::Zeroizing;

use crate::{
    PeerConfig, PeerError, create_private_file, daemon::PeerContext, logging::log_untimed_warning,
};

/// Most requests that wait for the issuer's thread. Further circuits are refused.
const MAX_QUEUED_REQUESTS: usize = 256;
const LEDGER_DIRECTORY_NAME: &str = "issuer";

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
            let keys = EncodedKeys::V1(IssuerKeys::generate(&mut rand::rng()));
            create_private_file(&path, &Zeroizing::new(encode(&keys)))?;
        }
        Ok(self.read_issuer_keys()?.to_info(identity_key.verifying_key()))
    }

    fn read_issuer_keys(&self) -> Result<IssuerKeys, PeerError> {
        let path = self.get_issuer_key_path();
        let bytes = Zeroizing::new(fs::read(&path).map_err(PeerError::for_file(&path))?);
        let EncodedKeys::V1(keys) = decode(&bytes).map_err(PeerError::for_file(&path))?;
        Ok(keys)
    }
}

type QueuedRequest = (CircuitHandle, Box<IssuerRequest>);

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
        Some(self.requests.try_send((handle, request)).is_ok())
    }
}

pub struct IssuerDriver {
    context: Arc<PeerContext>,
    requests: mpsc::Receiver<QueuedRequest>,
    replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
    /// Opened for the first request, so that the keys can be created while the peer runs.
    files: Option<(IssuerKeys, DiskLedger)>,
}

impl IssuerDriver {
    pub fn new(
        context: Arc<PeerContext>,
        replies: mpsc::Sender<(CircuitHandle, Vec<u8>)>,
    ) -> (Self, IssuerQueue) {
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let queue = IssuerQueue { context: context.clone(), requests: sender };
        (Self { context, requests, replies, files: None }, queue)
    }

    pub async fn run(mut self) -> Result<(), PeerError> {
        let mut has_logged_error = false;
        while let Some((handle, request)) = self.requests.recv().await {
            let reply = self.answer_request(&request).unwrap_or_else(|error| {
                // A request caused the line, so it has no timestamp and is not repeated.
                if !std::mem::replace(&mut has_logged_error, true) {
                    log_untimed_warning(format_args!("the peer issues no storage token: {error}"));
                }
                Err(IssuerRefusal::Unavailable)
            });
            // This fails only while the process is ending.
            let _ = self.replies.send((handle, encode(&reply))).await;
        }
        Ok(())
    }

    fn answer_request(&mut self, request: &IssuerRequest) -> Result<IssuerReply, PeerError> {
        let config = &self.context.config;
        let path = config.data_dir.join(LEDGER_DIRECTORY_NAME);
        let (keys, ledger) = match &mut self.files {
            Some(files) => files,
            files @ None => files.insert((
                config.read_issuer_keys()?,
                DiskLedger::open(&path).map_err(PeerError::for_file(&path))?,
            )),
        };
        let directory = self.context.view.borrow().directory.clone();
        keys.handle_request(ledger, &directory, request, &mut rand::rng())
            .map_err(PeerError::for_file(&path))
    }
}
