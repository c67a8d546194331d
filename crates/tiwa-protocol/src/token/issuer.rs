//! The issuer: charges each request to its invitation or voucher, and then signs blindly.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::BlindSigningKey,
    hash::{Digest, hash_value},
    signature::VerifyingKey,
};

use super::{
    IssuedBatch, IssuerRefusal, IssuerReply, IssuerRequest, MAX_BATCH_SIZE, Payment,
    message::VOUCHER_DOMAIN,
};
use crate::{
    directory::{Directory, IssuerInfo},
    register::StoreError,
};

/// Most repeats of one request that are signed again. It bounds the CPU time that a payment buys.
const MAX_REPEAT_COUNT: u32 = 64;

/// The issuer's durable counters. They hold no time, no order and no record ID.
pub trait IssuerLedger {
    /// Returns 0 for a counter that was never set.
    fn get_counter(&mut self, key: &Digest) -> Result<u32, StoreError>;

    /// Sets all of `counters` durably, or none.
    fn set_counters(&mut self, counters: &[(Digest, u32)]) -> Result<(), StoreError>;
}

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

    /// Answers `request`, after its charge is durable in `ledger`.
    pub fn handle_request(
        &self,
        ledger: &mut impl IssuerLedger,
        directory: &Directory,
        request: &IssuerRequest,
        rng: &mut impl CryptoRng,
    ) -> Result<IssuerReply, StoreError> {
        let is_active = directory.find_active_issuer().is_some_and(|(_, active)| {
            *active == self.to_info(active.identity_key) && active.compute_id() == request.issuer_id
        });
        if !is_active {
            return Ok(Err(IssuerRefusal::Unavailable));
        }
        let Some((account_key, quota)) = verify_payment(&request.payment, directory) else {
            return Ok(Err(IssuerRefusal::InvalidPayment));
        };
        let key = match request.payment {
            Payment::Invitation(_) => &self.voucher_key,
            Payment::Voucher { .. } => &self.token_key,
        };
        let (messages, modulus) = (&request.blinded_messages, key.verifying_key().0);
        if messages.len() > MAX_BATCH_SIZE || messages.iter().any(|message| message.0 >= modulus) {
            return Ok(Err(IssuerRefusal::Malformed));
        }
        let (granted_count, remaining_count) = charge_request(ledger, account_key, quota, request)?;
        let granted_messages = messages.iter().take(granted_count as usize);
        let signatures: Option<_> =
            granted_messages.map(|message| key.sign_blinded(message, rng)).collect();
        Ok(signatures
            .map(|blinded_signatures| IssuedBatch { blinded_signatures, remaining_count })
            .ok_or(IssuerRefusal::Unavailable))
    }
}

/// Returns the ledger key and the quota of a valid `payment`.
fn verify_payment(payment: &Payment, directory: &Directory) -> Option<(Digest, u32)> {
    match payment {
        Payment::Invitation(invitation) => invitation
            .verify(directory)
            .is_ok()
            .then(|| (invitation.compute_id(), invitation.quota)),
        Payment::Voucher { serial, signature } => (directory.issuers().iter())
            .any(|issuer| {
                issuer.voucher_key.verify_value(VOUCHER_DOMAIN, serial, signature).is_ok()
            })
            .then(|| (hash_value(VOUCHER_DOMAIN, serial), 1)),
    }
}

/// Returns the number of messages to sign, and what then remains of `quota`.
fn charge_request(
    ledger: &mut impl IssuerLedger,
    account_key: Digest,
    quota: u32,
    request: &IssuerRequest,
) -> Result<(u32, u32), StoreError> {
    let grant_key = hash_value("tiwa/1/issuer-grant", &(account_key, &request.blinded_messages));
    let remaining_count = quota.saturating_sub(ledger.get_counter(&account_key)?);
    if let granted_count @ 1.. = ledger.get_counter(&grant_key)? {
        let repeat_key = hash_value("tiwa/1/issuer-repeat", &grant_key);
        let repeat_count = ledger.get_counter(&repeat_key)?;
        if repeat_count >= MAX_REPEAT_COUNT {
            return Ok((0, remaining_count));
        }
        ledger.set_counters(&[(repeat_key, repeat_count + 1)])?;
        return Ok((granted_count, remaining_count));
    }
    let granted_count = remaining_count.min(request.blinded_messages.len() as u32);
    let remaining_count = remaining_count - granted_count;
    if granted_count > 0 {
        ledger
            .set_counters(&[(account_key, quota - remaining_count), (grant_key, granted_count)])?;
    }
    Ok((granted_count, remaining_count))
}
