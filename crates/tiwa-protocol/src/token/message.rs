//! Requests to the issuer, its replies, and the signed values that they produce.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::{BlindedValue, RsaSignature},
    hash::Digest,
    keys::RecordId,
    secret::Secret,
};

use super::Invitation;
use crate::directory::Directory;

/// Most vouchers in one withdrawal. Their request fills one circuit.
pub const MAX_BATCH_SIZE: usize = 56;

pub(super) const VOUCHER_DOMAIN: &str = "tiwa/1/voucher";
pub(super) const TOKEN_DOMAIN: &str = "tiwa/1/storage-token";

/// An issuer's signature on the network ID and a record ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorageToken(pub RsaSignature);

impl StorageToken {
    /// Whether an issuer that `directory` lists signed `record_id`.
    pub fn is_valid(&self, directory: &Directory, record_id: &RecordId) -> bool {
        let value = (directory.network_id(), record_id);
        (directory.issuers().iter())
            .any(|issuer| issuer.token_key.verify_value(TOKEN_DOMAIN, &value, &self.0).is_ok())
    }
}

/// What a request is charged to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payment {
    /// Withdraws vouchers, up to the invitation's quota.
    Invitation(Invitation),
    /// Is exchanged for one storage token.
    Voucher {
        /// Random, and hidden from the issuer until now.
        serial: Secret,
        /// Names the voucher's signer, its generation and the only issuer that exchanges it.
        series_id: Digest,
        /// By the signer's voucher key, over `serial` and `series_id`.
        signature: Box<RsaSignature>,
    },
}

/// Asks for blind signatures. An identical request is charged only once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuerRequest {
    /// The issuer for whose key the messages are blinded.
    pub issuer_id: Digest,
    /// What the signatures are charged to.
    pub payment: Payment,
    /// At most [`MAX_BATCH_SIZE`].
    pub blinded_messages: Vec<BlindedValue>,
}

/// The issuer's answer.
pub type IssuerReply = Result<IssuedBatch, IssuerRefusal>;

/// The signatures that a payment covered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedBatch {
    /// For a prefix of the request's messages. Empty if the payment was already used up.
    pub blinded_signatures: Vec<BlindedValue>,
    /// The number of further signatures that the payment covers.
    pub remaining_count: u32,
}

/// Why the issuer signed nothing and charged nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IssuerRefusal {
    /// Another issuer is responsible, or the keys or the ledger failed. The client retries.
    Unavailable,
    /// No current group or listed issuer signed the payment.
    InvalidPayment,
    /// The request has too many messages, or one that is not below the modulus.
    Malformed,
}
