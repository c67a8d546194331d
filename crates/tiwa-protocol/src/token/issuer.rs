//! The issuer: charges each request to its invitation or voucher, and then signs blindly.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::{BlindSigningKey, BlindedValue},
    hash::hash_value,
    signature::VerifyingKey,
};

use super::{
    IssuedBatch, IssuerRefusal, IssuerReply, IssuerRequest, MAX_BATCH_SIZE, Payment,
    ledger::{CounterKey, IssuerLedger, LedgerTransaction},
    message::VOUCHER_DOMAIN,
};
use crate::{
    directory::{Directory, IssuerInfo},
    register::StoreError,
};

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
/// With a single key, a voucher could be exchanged for another voucher any number of times, and a
/// standby, which has its own ledger, would then accept each of them.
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
        let mut transaction = LedgerTransaction::new(ledger);
        let mut results = Vec::with_capacity(requests.len());
        for request in requests {
            results.push(match self.verify_request(directory, &request) {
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
        transaction.commit()?;
        Ok(results)
    }

    /// Returns the key that signs `request`, and the account and the quota of its payment.
    fn verify_request(
        &self,
        directory: &Directory,
        request: &IssuerRequest,
    ) -> Result<(&BlindSigningKey, CounterKey, u32), IssuerRefusal> {
        let (key, responsible_issuer) = match &request.payment {
            Payment::Invitation(_) => (&self.voucher_key, directory.find_active_issuer()),
            Payment::Voucher { serial, .. } => {
                (&self.token_key, directory.find_exchanging_issuer(serial))
            }
        };
        let is_responsible = responsible_issuer.is_some_and(|(_, issuer)| {
            *issuer == self.to_info(issuer.identity_key) && issuer.compute_id() == request.issuer_id
        });
        if !is_responsible {
            return Err(IssuerRefusal::Unavailable);
        }
        let (account, quota) =
            verify_payment(request, directory).ok_or(IssuerRefusal::InvalidPayment)?;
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

/// Returns the account and the quota of the payment of `request`, if it is valid.
fn verify_payment(request: &IssuerRequest, directory: &Directory) -> Option<(CounterKey, u32)> {
    match &request.payment {
        Payment::Invitation(invitation) => {
            invitation.verify(directory).ok()?;
            let account =
                CounterKey { issuer_id: request.issuer_id, hash: invitation.compute_id() };
            Some((account, invitation.quota))
        }
        Payment::Voucher { serial, signature } => {
            let signer = directory.issuers().iter().find(|issuer| {
                issuer.voucher_key.verify_value(VOUCHER_DOMAIN, serial, signature).is_ok()
            })?;
            let hash = hash_value(VOUCHER_DOMAIN, serial);
            Some((CounterKey { issuer_id: signer.compute_id(), hash }, 1))
        }
    }
}
