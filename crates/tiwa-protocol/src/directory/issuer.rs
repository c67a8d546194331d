//! The peers that the groups have named to issue storage tokens.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::BlindVerifyingKey,
    hash::{Digest, hash_value},
    secret::Secret,
    signature::VerifyingKey,
};

use super::{
    Directory, PeerId, Role,
    extension::{ExtensionRow, TableId},
};
use crate::placement::compute_score;

/// Most issuers of a network.
pub const MAX_ISSUER_COUNT: usize = 16;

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

    /// Of the issuers that can sign, the one with the lowest rank exchanges the voucher `serial`.
    pub fn compute_rank(&self, serial: &Secret) -> u64 {
        let voucher_key = hash_value("tiwa/1/voucher-rank", serial).to_u64();
        compute_score(voucher_key, hash_value("tiwa/1/issuer-rank", &self.identity_key).to_u64())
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

    /// Iterates over the reachable issuers that have not failed, in order of priority.
    fn iter_signing_issuers(&self) -> impl Iterator<Item = (PeerId, &IssuerInfo)> {
        (self.issuers().iter())
            .filter_map(|issuer| Some((self.find_issuer_peer(issuer)?, issuer)))
            .filter(|&(peer_id, _)| !self.is_issuer_failed(peer_id))
    }

    /// Returns the first issuer that can sign, which is the only one that signs vouchers.
    pub fn find_active_issuer(&self) -> Option<(PeerId, &IssuerInfo)> {
        self.iter_signing_issuers().next()
    }

    /// Returns the only issuer that exchanges the voucher `serial`.
    pub fn find_exchanging_issuer(&self, serial: &Secret) -> Option<(PeerId, &IssuerInfo)> {
        self.iter_signing_issuers().min_by_key(|(_, issuer)| issuer.compute_rank(serial))
    }

    /// Iterates over the IDs of the issuers that the groups have omitted. None is listed again.
    pub fn iter_retired_issuers(&self) -> impl Iterator<Item = Digest> {
        self.extensions.iter_rows(TableId::RetiredIssuers).filter_map(|(_, row)| match row {
            &ExtensionRow::RetiredIssuer(issuer_id) => Some(issuer_id),
            _ => None,
        })
    }

    /// Retires the listed issuers that `issuers` omits, so that ledgers can forget their vouchers.
    pub(super) fn retire_omitted_issuers(&mut self, issuers: &[IssuerInfo]) {
        let omitted = self.issuers().iter().filter(|issuer| !issuers.contains(issuer));
        let omitted_ids: Vec<_> = omitted.map(IssuerInfo::compute_id).collect();
        for (key, issuer_id) in (self.iter_retired_issuers().count() as u32..).zip(omitted_ids) {
            let row = ExtensionRow::RetiredIssuer(issuer_id);
            self.insert_extension_row(TableId::RetiredIssuers, key, row);
        }
    }

    /// Returns the first requirement that `issuers` breaks.
    pub(super) fn find_invalid_issuer(&self, issuers: &[IssuerInfo]) -> Option<&'static str> {
        let keys: Vec<_> =
            issuers.iter().flat_map(|issuer| [&issuer.voucher_key, &issuer.token_key]).collect();
        let identity_keys: Vec<_> = issuers.iter().map(|issuer| issuer.identity_key).collect();
        let issuer_ids: Vec<_> = issuers.iter().map(IssuerInfo::compute_id).collect();
        if !(1..=MAX_ISSUER_COUNT).contains(&issuers.len()) {
            Some("1 to 16 issuers are required")
        } else if !keys.iter().all(|key| key.is_well_formed()) {
            Some("an issuer's keys must be RSA moduli of 2,048 bits")
        } else if has_duplicate(&keys) || has_duplicate(&identity_keys) {
            Some("an issuer or one of its keys occurs twice")
        } else if self.iter_retired_issuers().any(|issuer_id| issuer_ids.contains(&issuer_id)) {
            Some("an omitted issuer needs new keys; delete its issuer.key and export it again")
        } else {
            None
        }
    }

    /// Whether `peer_id` signs vouchers in place of the first issuer.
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

    /// Whether the peer with `identity_key` is a listed issuer.
    pub fn is_issuer(&self, identity_key: &VerifyingKey) -> bool {
        self.issuers().iter().any(|issuer| issuer.identity_key == *identity_key)
    }
}

fn has_duplicate<T: PartialEq>(items: &[T]) -> bool {
    items.iter().enumerate().any(|(index, item)| items[..index].contains(item))
}
