//! A bearer code with which one volunteer finds a network and joins a group.
//!
//! The code holds a private key, which the group has certified. That key signs the volunteer's
//! identity key, so neither the group's signer nor an authority that sees the result learns a secret
//! of the peer. See `journal/join-codes.md`.

use std::net::SocketAddr;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode_text_code, encode_text_code},
    hash::{Digest, hash_value},
    secret::Secret,
    signature::{Signature, SigningKey, VerifyingKey},
};
use zeroize::Zeroizing;

use super::{
    CodeId, Directory, EntryError, GroupId, PeerId,
    delegation::RevokedCode,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
    validation::require,
};

const CODE_PREFIX: &str = "tiwajoin";
const CODE_KEY_DOMAIN: &str = "tiwa/5/join-code";
const TICKET_DOMAIN: &str = "tiwa/5/join-ticket";
const MAX_ADDRESS_COUNT: usize = 8;

/// Everything that a volunteer needs to join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinCode {
    /// Authenticates the genesis that the volunteer downloads.
    pub network_id: Digest,
    /// Untrusted peers that supply the genesis.
    pub addresses: Vec<SocketAddr>,
    /// The admitting group.
    pub group: GroupId,
    seed: Secret,
    /// By the group's key or a delegate's, over the network ID, `group` and the key of `seed`.
    signature: Signature,
}

/// The text is not a join code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the join code is incomplete or mistyped; copy all of it, starting with \"{CODE_PREFIX}1\""
)]
pub struct MalformedJoinCode;

/// A join code that is bound to one identity key. It holds no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinTicket {
    /// The admitting group.
    pub group: GroupId,
    code_key: VerifyingKey,
    code_signature: Signature,
    /// By `code_key`, over the network ID and the identity key.
    identity_signature: Signature,
}

impl JoinCode {
    /// Signs a new code with the key of `group`, or of one of its delegates. It keeps the first 8
    /// of `addresses`.
    pub fn generate(
        network_id: Digest,
        group: GroupId,
        addresses: impl IntoIterator<Item = SocketAddr>,
        key: &SigningKey,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let seed = Secret::generate(rng);
        let code_key = SigningKey::from_secret(&seed).verifying_key();
        let signature = key.sign_value(CODE_KEY_DOMAIN, &(network_id, group, code_key));
        let addresses = addresses.into_iter().take(MAX_ADDRESS_COUNT).collect();
        Self { network_id, addresses, group, seed, signature }
    }

    /// Parses the output of [`Self::to_text`], ignoring letter case and whitespace.
    pub fn from_text(text: &str) -> Result<Self, MalformedJoinCode> {
        let code = decode_text_code::<Self>(CODE_PREFIX, text);
        code.filter(|code| code.addresses.len() <= MAX_ADDRESS_COUNT).ok_or(MalformedJoinCode)
    }

    /// Returns the text that a group gives to a volunteer.
    pub fn to_text(&self) -> Zeroizing<String> {
        encode_text_code(CODE_PREFIX, self)
    }

    /// Computes the ID by which the group revokes the code.
    pub fn compute_id(&self) -> CodeId {
        compute_code_id(&SigningKey::from_secret(&self.seed).verifying_key())
    }

    /// Binds the code to `identity_key`.
    pub fn sign_ticket(&self, identity_key: &VerifyingKey) -> JoinTicket {
        let code_key = SigningKey::from_secret(&self.seed);
        JoinTicket {
            group: self.group,
            code_key: code_key.verifying_key(),
            code_signature: self.signature,
            identity_signature: code_key
                .sign_value(TICKET_DOMAIN, &(self.network_id, identity_key)),
        }
    }
}

/// The directory stores one ID for each peer, so it has only 32 bits. A collision within a group
/// makes a new code count as used.
fn compute_code_id(code_key: &VerifyingKey) -> CodeId {
    CodeId(hash_value(CODE_KEY_DOMAIN, code_key).to_u64() >> 32)
}

impl JoinTicket {
    pub(super) fn compute_code_id(&self) -> CodeId {
        compute_code_id(&self.code_key)
    }
}

impl Directory {
    /// Returns the ID of the code with which the listed or former peer `peer_id` has joined.
    pub fn get_join_code_id(&self, peer_id: PeerId) -> Option<CodeId> {
        match self.extensions.get_row(TableId::JoinCodes, peer_id.0)? {
            &ExtensionRow::JoinCode(code_id) => Some(code_id),
            _ => None,
        }
    }

    /// Checks that `ticket` admits `identity_key`, which is neither a listed nor a former peer.
    pub(super) fn verify_ticket(
        &self,
        ticket: &JoinTicket,
        identity_key: VerifyingKey,
        cache: &mut SignatureCache,
    ) -> Result<GroupId, EntryError> {
        let &JoinTicket { group, code_key, code_signature, identity_signature } = ticket;
        self.get_group(group)?;
        let value = (self.network_id, identity_key);
        cache.verify_value(&code_key, TICKET_DOMAIN, &value, &identity_signature)?;
        let (value, code_id) = ((self.network_id, group, code_key), ticket.compute_code_id());
        let is_signed = (self.iter_code_signers(group))
            .any(|key| cache.verify_value(key, CODE_KEY_DOMAIN, &value, &code_signature).is_ok());
        require(!self.is_revoked(group, identity_key), EntryError::Revoked)?;
        require(is_signed && !self.is_code_revoked(group, code_id), EntryError::InvalidJoinCode)?;
        let is_used = self.extensions.iter_rows(TableId::JoinCodes).any(|(key, row)| {
            matches!(row, ExtensionRow::JoinCode(used_id) if *used_id == code_id)
                && self.get_known_peer(PeerId(key)).is_some_and(|peer| peer.group == group)
        });
        require(!is_used, EntryError::UsedJoinCode).map(|()| group)
    }

    /// Called when the directory forgets a former peer, whose ticket then admits it again.
    pub(super) fn release_join_code(&mut self, peer_id: PeerId) {
        self.extensions.remove_row(TableId::JoinCodes, peer_id.0, self.header.number);
    }

    /// Keeps a revoked peer's code from admitting another identity once the peer is forgotten.
    pub(super) fn revoke_join_code(&mut self, group: GroupId, identity_key: VerifyingKey) {
        if let Some((peer_id, peer)) = self.find_known_peer(&identity_key)
            && peer.group == group
            && let Some(code_id) = self.get_join_code_id(peer_id)
        {
            self.insert_revoked_code(RevokedCode { group, code_id, is_by_delegate: false });
        }
    }
}
