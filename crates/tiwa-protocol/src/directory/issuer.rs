//! The peers that the groups have named to issue storage tokens.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::BlindVerifyingKey,
    hash::{Digest, hash_value},
    signature::VerifyingKey,
};

use super::{
    Directory, PeerId, Role,
    extension::{ExtensionRow, TableId},
};

/// The issuer and its standbys.
pub const MAX_ISSUER_COUNT: usize = 4;

/// An issuer's public keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerInfo {
    /// The peer that holds the private keys.
    pub identity_key: VerifyingKey,
    /// Verifies vouchers.
    pub voucher_key: BlindVerifyingKey,
    /// Verifies storage tokens.
    pub token_key: BlindVerifyingKey,
}

impl IssuerInfo {
    /// Computes the hash by which requests and vouchers name this issuer.
    pub fn compute_id(&self) -> Digest {
        hash_value("tiwa/1/issuer", self)
    }
}

impl Directory {
    /// Whether members refuse a new record without a storage token.
    pub fn requires_tokens(&self) -> bool {
        self.get_parameters().requires_tokens
    }

    /// The issuers whose vouchers and tokens are valid, in order of priority.
    pub fn issuers(&self) -> &[IssuerInfo] {
        &self.get_parameters().issuers
    }

    /// Returns the peer of `issuer`, if a circuit can end at it.
    pub fn find_issuer_peer(&self, issuer: &IssuerInfo) -> Option<PeerId> {
        let (peer_id, peer) = self.find_peer(&issuer.identity_key)?;
        (peer.role == Role::Storage && peer.is_reachable()).then_some(peer_id)
    }

    /// Returns the first reachable issuer that has not failed, which is the only one that signs.
    pub fn find_active_issuer(&self) -> Option<(PeerId, &IssuerInfo)> {
        (self.issuers().iter())
            .filter_map(|issuer| Some((self.find_issuer_peer(issuer)?, issuer)))
            .find(|&(peer_id, _)| !self.is_issuer_failed(peer_id))
    }

    /// Whether `peer_id` signs in place of the first issuer.
    pub(super) fn is_active_standby(&self, peer_id: PeerId) -> bool {
        self.find_active_issuer().is_some_and(|(active_id, issuer)| {
            active_id == peer_id && Some(issuer) != self.issuers().first()
        })
    }

    /// Moves the issuer with `identity_key` to the front. The others keep their order.
    pub(super) fn promote_issuer(&mut self, identity_key: VerifyingKey) {
        let mut parameters = self.get_parameters().clone();
        parameters.issuers.sort_by_key(|issuer| issuer.identity_key != identity_key);
        self.parameters.insert(0, parameters, self.header.number);
    }

    /// Whether the peer has stated that it cannot sign storage tokens.
    pub fn is_issuer_failed(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::FailedIssuers, peer_id.0).is_some()
    }

    pub(super) fn set_issuer_failed(&mut self, peer_id: PeerId, is_failed: bool) {
        if is_failed {
            self.insert_extension_row(
                TableId::FailedIssuers,
                peer_id.0,
                ExtensionRow::FailedIssuer,
            );
        } else {
            self.extensions.remove_row(TableId::FailedIssuers, peer_id.0, self.header.number);
        }
    }

    /// Whether the peer with `identity_key` is the issuer or a standby.
    pub fn is_issuer(&self, identity_key: &VerifyingKey) -> bool {
        self.issuers().iter().any(|issuer| issuer.identity_key == *identity_key)
    }
}

/// Returns the first requirement that `issuers` breaks.
pub(super) fn find_invalid_issuer(issuers: &[IssuerInfo]) -> Option<&'static str> {
    let keys: Vec<_> =
        issuers.iter().flat_map(|issuer| [&issuer.voucher_key, &issuer.token_key]).collect();
    let identity_keys: Vec<_> = issuers.iter().map(|issuer| issuer.identity_key).collect();
    if !(1..=MAX_ISSUER_COUNT).contains(&issuers.len()) {
        Some("1 to 4 issuers are required")
    } else if !keys.iter().all(|key| key.is_well_formed()) {
        Some("an issuer's keys must be RSA moduli of 2,048 bits")
    } else if has_duplicate(&keys) || has_duplicate(&identity_keys) {
        Some("an issuer or one of its keys occurs twice")
    } else {
        None
    }
}

fn has_duplicate<T: PartialEq>(items: &[T]) -> bool {
    items.iter().enumerate().any(|(index, item)| items[..index].contains(item))
}
