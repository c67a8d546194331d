//! Withdraws vouchers from an issuer, and exchanges them for the storage tokens of new records.

use std::{
    convert::Infallible,
    iter::successors,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use futures_util::future::try_join_all;
use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    directory::{Directory, IssuerInfo, PeerId},
    token::{MAX_BATCH_SIZE, MalformedInvitation, StorageToken, UnblindedBatch, Withdrawal},
};
use tokio::time::timeout;

use crate::{Client, Invitation, Secret, TokenBalance, Wallet, issuer_call::IssuerAnswer};

/// Covers the waits for 3 silent issuers.
const ISSUER_TIMEOUT: Duration = Duration::from_secs(20);
/// A device's whole refill, which is 260 kB each way.
const MAX_CONCURRENT_WITHDRAWALS: usize = 18;
/// Most vouchers that one write offers, so that a faulty issuer cannot empty the wallet at once.
const MAX_VOUCHERS_PER_WRITE: usize = 4;

/// Why a client has no storage token or voucher.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The wallet has no voucher, and its invitations have this many left.
    #[error(
        "a new record needs a storage token, and this device has none; {}",
        if *.0 == 0 { "ask your group for an invitation" } else { "refill them from its invitation" }
    )]
    Exhausted(u64),
    /// An upload needs more tokens than the wallet and its invitations have. None was spent.
    #[error(
        "the upload needs at least {required_count} storage tokens, but this device and its invitations have {total_count}"
    )]
    Insufficient {
        /// One for each chunk that is not yet saved.
        required_count: u64,
        /// The available and the unclaimed tokens.
        total_count: u64,
    },
    /// The text is not an invitation code.
    #[error(transparent)]
    MalformedInvitation(#[from] MalformedInvitation),
    /// No current group of this network signed the invitation.
    #[error(
        "the invitation is for another network, or its group has revoked it, left or changed its \
         key; ask for a new one"
    )]
    InvalidInvitation,
    /// The directory names no issuer.
    #[error("the network has no issuer of storage tokens; ask its groups to name one")]
    NoIssuer,
    /// No issuer gave a valid answer in time. A retry offers the same vouchers.
    #[error("the issuer of storage tokens does not answer; existing records are not affected")]
    IssuerUnavailable,
    /// The issuer reported every offered voucher as spent.
    #[error("the issuer reports this device's storage tokens as spent; a copy of it may be in use")]
    VouchersSpent,
    /// The [`WalletStore`] failed, for this reason.
    #[error("cannot use this device's storage tokens: {0}")]
    WalletUnavailable(String),
}

impl TokenError {
    /// Whether repeating the same call may succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::NoIssuer | Self::IssuerUnavailable | Self::VouchersSpent)
    }
}

/// Holds a client's [`Wallet`].
pub trait WalletStore: Send + Sync {
    /// Applies `update` to the latest wallet atomically, stores the result and returns it.
    fn update_wallet(&self, update: &dyn Fn(&mut Wallet)) -> Result<Wallet, TokenError>;
}

/// A wallet that is lost when the program exits. A new [`Client`] has an empty one.
#[derive(Default)]
pub struct MemoryWalletStore(Mutex<Wallet>);

impl WalletStore for MemoryWalletStore {
    fn update_wallet(&self, update: &dyn Fn(&mut Wallet)) -> Result<Wallet, TokenError> {
        let mut wallet = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        update(&mut wallet);
        Ok(wallet.clone())
    }
}

impl Client {
    /// Makes this client, and its later clones, pay for new records from `wallet_store`.
    pub fn with_wallet_store(mut self, wallet_store: Arc<dyn WalletStore>) -> Self {
        self.wallet_store = wallet_store;
        self
    }

    /// Stores `invitation` for [`Self::refill_tokens`], without using the network.
    pub fn add_invitation(&self, invitation: &Invitation) -> Result<(), TokenError> {
        let seed = Secret::generate(&mut rand::rng());
        self.wallet_store.update_wallet(&|wallet| wallet.add_invitation(invitation, &seed))?;
        Ok(())
    }

    /// Returns how many new records the wallet can pay for, without using the network.
    pub fn get_token_balance(&self) -> Result<TokenBalance, TokenError> {
        Ok(self.wallet_store.update_wallet(&|_| {})?.get_balance(self.network().directory()))
    }

    /// Withdraws vouchers until the wallet has `target_count`, or its invitations are used up.
    /// It drops an invitation that the issuer refuses, and fails unless a later one is valid.
    ///
    /// The issuer sees the invitation and the time. No write calls this, because that time would
    /// link the invitation to the record.
    pub async fn refill_tokens(&self, target_count: usize) -> Result<TokenBalance, TokenError> {
        self.connect().await.map_err(|_| TokenError::IssuerUnavailable)?;
        let mut is_valid = true;
        loop {
            let (network, store) = (self.network(), &self.wallet_store);
            let directory = network.directory();
            let wallet = store.update_wallet(&|wallet| wallet.refund_void_vouchers(directory))?;
            let balance = wallet.get_balance(directory);
            let is_due = balance.is_required && balance.available_count < target_count;
            let Some(withdrawal) = wallet.plan_withdrawal(directory).filter(|_| is_due) else {
                return is_valid.then_some(balance).ok_or(TokenError::InvalidInvitation);
            };
            let batch_count = (target_count - balance.available_count).div_ceil(MAX_BATCH_SIZE);
            let withdrawals: Vec<_> = successors(Some(withdrawal), Withdrawal::plan_successor)
                .take(batch_count.min(MAX_CONCURRENT_WITHDRAWALS))
                .collect();
            let batches = try_join_all(withdrawals.iter().map(|next| self.withdraw_batch(next)));
            let result = timeout(ISSUER_TIMEOUT, batches).await;
            let batches = result.map_err(|_| TokenError::IssuerUnavailable)??;
            is_valid = batches.iter().all(Option::is_some);
            let batches: Vec<_> = batches.into_iter().map(Option::unwrap_or_default).collect();
            store.update_wallet(&|wallet| {
                for (withdrawal, batch) in withdrawals.iter().zip(&batches) {
                    wallet.complete_withdrawal(withdrawal, batch);
                }
            })?;
        }
    }

    /// Returns `None` if the invitation is invalid. The caller applies a timeout.
    async fn withdraw_batch(
        &self,
        withdrawal: &Withdrawal,
    ) -> Result<Option<UnblindedBatch>, TokenError> {
        loop {
            let answer =
                self.call_issuer(find_first_issuer, |issuer| withdrawal.build_request(issuer));
            if let IssuerAnswer::Batch(batch) = answer.await? {
                return Ok(batch);
            }
        }
    }

    /// Fetches the token of `record_id`, and keeps the result for the next write of that record
    /// until the future is dropped.
    pub(crate) async fn prefetch_token(&self, record_id: RecordId) -> Infallible {
        let activity = self.active_records.open_record(record_id);
        if self.connect().await.is_ok() {
            let mut prefetched_token = activity.prefetched_token.lock().await;
            *prefetched_token = Some(self.exchange_voucher(record_id).await);
        }
        std::future::pending().await
    }

    /// Returns the token of `record_id`, or `None` if the network needs none.
    #[doc(hidden)]
    pub async fn fetch_token(
        &self,
        record_id: RecordId,
    ) -> Result<Option<StorageToken>, TokenError> {
        let activity = self.active_records.open_record(record_id);
        let prefetched_token = activity.prefetched_token.lock().await.take();
        match prefetched_token {
            None | Some(Ok(None)) => self.exchange_voucher(record_id).await,
            Some(result) => result,
        }
    }

    async fn exchange_voucher(
        &self,
        record_id: RecordId,
    ) -> Result<Option<StorageToken>, TokenError> {
        let result = timeout(ISSUER_TIMEOUT, self.offer_vouchers(record_id)).await;
        result.map_err(|_| TokenError::IssuerUnavailable)?
    }

    async fn offer_vouchers(
        &self,
        record_id: RecordId,
    ) -> Result<Option<StorageToken>, TokenError> {
        let mut rejected_count = 0;
        while rejected_count < MAX_VOUCHERS_PER_WRITE {
            let (network, store) = (self.network(), &self.wallet_store);
            let (directory, silent_issuers) =
                (network.directory(), self.silent_issuers.list_peers());
            if !directory.requires_tokens() {
                return Ok(None);
            }
            let wallet = store.update_wallet(&|wallet| {
                wallet.reserve_voucher(directory, record_id, &silent_issuers)
            })?;
            let reservation = wallet.find_reservation(directory, &record_id, &silent_issuers);
            let Some(voucher) = reservation.cloned() else {
                return Err(TokenError::Exhausted(wallet.get_balance(directory).unclaimed_count));
            };
            drop(wallet);
            let answer = self.call_issuer(
                |latest| voucher.find_issuer(latest),
                |issuer| voucher.build_request(issuer, directory.network_id(), &record_id),
            );
            match answer.await? {
                IssuerAnswer::Reassigned => {}
                IssuerAnswer::Silence(peer_id) => {
                    let latest = self.network();
                    let issuers = latest.directory().issuers().iter();
                    let signing_ids =
                        issuers.filter_map(|it| latest.directory().find_signing_peer(it));
                    self.silent_issuers.insert_peer(peer_id, signing_ids)
                }
                IssuerAnswer::Batch(batch) => {
                    if let Some(signature) = batch.and_then(|mut batch| batch.signatures.pop()) {
                        return Ok(Some(StorageToken(signature)));
                    }
                    store.update_wallet(&|wallet| wallet.discard_reservation(&voucher))?;
                    rejected_count += 1;
                }
            }
        }
        Err(TokenError::VouchersSpent)
    }
}

/// Few users would hold vouchers under another issuer's key, so it would identify them.
fn find_first_issuer(directory: &Directory) -> Option<(PeerId, &IssuerInfo)> {
    let issuer = directory.issuers().first()?;
    Some((directory.find_signing_peer(issuer)?, issuer))
}
