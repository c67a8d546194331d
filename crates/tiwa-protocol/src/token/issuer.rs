//! The issuer: charges each request to its invitation or voucher, and then signs blindly.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::{BlindSigningKey, BlindedValue},
    hash::{Digest, hash_value},
    signature::VerifyingKey,
};

use super::{
    IssuedBatch, IssuerRefusal, IssuerReply, IssuerRequest, MAX_BATCH_SIZE, Payment,
    ledger::{CounterKey, IssuerLedger, LedgerTransaction},
    message::VOUCHER_DOMAIN,
    series::{SeriesTable, VoucherValue, compute_scope},
};
use crate::{
    directory::{Directory, IssuerInfo},
    register::StoreError,
};

/// A ledger that has written this many rows in one generation, about 2.5 GB, asks for the next.
pub const MAX_ROWS_PER_GENERATION: u32 = 50_000_000;

/// Why a peer that the groups have named as an issuer cannot sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum IssuerFault {
    /// The key file is missing, inaccessible or damaged.
    #[error("its issuer.key is missing or unreadable; restore it, or decide `set-issuers`")]
    UnreadableKey,
    /// The key file holds other keys than the directory lists.
    #[error("its issuer.key differs from the listed key; restore it, or decide `set-issuers`")]
    WrongKey,
    /// The ledger failed.
    #[error("its ledger cannot be read or written; check data_dir/issuer and its disk")]
    FailedLedger,
}

/// An issuer's private keys.
///
/// With a single key, a voucher could be exchanged for another voucher any number of times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuerKeys {
    voucher_key: BlindSigningKey,
    token_key: BlindSigningKey,
}

impl IssuerKeys {
    /// Generates both keys.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self {
            voucher_key: BlindSigningKey::generate(rng),
            token_key: BlindSigningKey::generate(rng),
        }
    }

    /// Returns the directory's entry for the peer with `identity_key` and these keys.
    pub fn to_info(&self, identity_key: VerifyingKey) -> IssuerInfo {
        IssuerInfo {
            identity_key,
            voucher_key: self.voucher_key.verifying_key(),
            token_key: self.token_key.verifying_key(),
        }
    }

    /// Charges `requests` to `ledger` in one durable write, and returns one result for each.
    pub fn charge_requests(
        &self,
        ledger: &mut impl IssuerLedger,
        directory: &Directory,
        requests: Vec<IssuerRequest>,
    ) -> Result<Vec<Result<Grant, IssuerRefusal>>, StoreError> {
        let Some(listing) = self.find_listing(directory) else {
            return Ok(requests.iter().map(|_| Err(IssuerRefusal::Unavailable)).collect());
        };
        let (mut transaction, table) =
            (LedgerTransaction::new(ledger), SeriesTable::new(directory));
        let mut results = Vec::with_capacity(requests.len());
        for request in requests {
            results.push(match self.verify_request(directory, &table, listing, &request) {
                Ok((key, account, quota)) => {
                    let mut messages = request.blinded_messages;
                    let (granted_count, remaining_count) =
                        transaction.charge_account(account, quota, &messages)?;
                    messages.truncate(granted_count as usize);
                    Ok(Grant { key: key.clone(), messages, remaining_count })
                }
                Err(refusal) => Err(refusal),
            });
        }
        transaction.count_rows(listing.compute_row_count_key(directory))?;
        transaction.commit()?;
        Ok(results)
    }

    /// Whether `ledger` has written [`MAX_ROWS_PER_GENERATION`] rows in the current generation.
    pub fn is_generation_full(
        &self,
        ledger: &mut impl IssuerLedger,
        directory: &Directory,
    ) -> Result<bool, StoreError> {
        let Some(listing) = self.find_listing(directory) else { return Ok(false) };
        Ok(ledger.get_counter(&listing.compute_row_count_key(directory))?
            >= MAX_ROWS_PER_GENERATION)
    }

    fn find_listing<'a>(&self, directory: &'a Directory) -> Option<&'a IssuerInfo> {
        directory.issuers().iter().find(|issuer| **issuer == self.to_info(issuer.identity_key))
    }

    /// Returns the key that signs `request`, and the account and the quota of its payment.
    fn verify_request(
        &self,
        directory: &Directory,
        table: &SeriesTable,
        listing: &IssuerInfo,
        request: &IssuerRequest,
    ) -> Result<(&BlindSigningKey, CounterKey, u32), IssuerRefusal> {
        if request.issuer_id != listing.compute_id() {
            return Err(IssuerRefusal::Unavailable);
        }
        let (key, account, quota) = match &request.payment {
            Payment::Invitation(invitation) => {
                if directory.find_active_issuer().is_none_or(|(_, active)| active != listing) {
                    return Err(IssuerRefusal::Unavailable);
                }
                invitation.verify(directory).map_err(|_| IssuerRefusal::InvalidPayment)?;
                // Each generation grants the quota again, so that refills replace expired vouchers.
                let generation = directory.get_voucher_generation();
                let hash = compute_scope(invitation.compute_id(), generation);
                let scope = compute_scope(request.issuer_id, generation);
                (&self.voucher_key, CounterKey { scope, hash }, invitation.quota)
            }
            &Payment::Voucher { ref serial, series_id, ref signature } => {
                let series = table.get_series(series_id).ok_or(IssuerRefusal::InvalidPayment)?;
                if series.exchanger != listing {
                    return Err(IssuerRefusal::Unavailable);
                }
                let signer_id = series.signer.compute_id();
                let value = VoucherValue::new(serial, series_id, signer_id);
                (series.signer.voucher_key.verify_value(VOUCHER_DOMAIN, &value, signature))
                    .map_err(|_| IssuerRefusal::InvalidPayment)?;
                let scope = compute_scope(signer_id, series.generation);
                (&self.token_key, CounterKey { scope, hash: hash_value(VOUCHER_DOMAIN, &value) }, 1)
            }
        };
        let (messages, modulus) = (&request.blinded_messages, key.verifying_key().0);
        if messages.len() > MAX_BATCH_SIZE || messages.iter().any(|message| message.0 >= modulus) {
            return Err(IssuerRefusal::Malformed);
        }
        Ok((key, account, quota))
    }
}

/// Blinded messages whose charge is durable. Any thread can sign them.
pub struct Grant {
    key: BlindSigningKey,
    messages: Vec<BlindedValue>,
    remaining_count: u32,
}

impl Grant {
    /// Signs the messages.
    pub fn sign_messages(self) -> IssuerReply {
        let Self { key, messages, remaining_count } = self;
        let signatures: Option<_> =
            messages.iter().map(|message| key.sign_blinded(message)).collect();
        signatures
            .map(|blinded_signatures| IssuedBatch { blinded_signatures, remaining_count })
            .ok_or(IssuerRefusal::Unavailable)
    }
}

impl IssuerInfo {
    /// Names the counter of the rows that this issuer has written in the current generation.
    pub fn compute_row_count_key(&self, directory: &Directory) -> CounterKey {
        let scope = compute_scope(self.compute_id(), directory.get_voucher_generation());
        CounterKey { scope, hash: Digest::default() }
    }
}
