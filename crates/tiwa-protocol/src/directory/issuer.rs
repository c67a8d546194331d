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

/// Most issuers of a network.
pub const MAX_ISSUER_COUNT: usize = 16;
/// The least duration of a generation after the first, so a faulty issuer voids no newer voucher.
const MIN_GENERATION_MS: u64 = 30 * 24 * 3_600_000;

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

    /// Returns the peer of `issuer`, if it is reachable and has not failed.
    pub fn find_signing_peer(&self, issuer: &IssuerInfo) -> Option<PeerId> {
        self.find_issuer_peer(issuer).filter(|&peer_id| !self.is_issuer_failed(peer_id))
    }

    /// Returns the first issuer that can sign, which is the only one that signs vouchers.
    pub fn find_active_issuer(&self) -> Option<(PeerId, &IssuerInfo)> {
        self.issuers().iter().find_map(|issuer| Some((self.find_signing_peer(issuer)?, issuer)))
    }

    /// Vouchers are valid in the generation of their withdrawal and in the next.
    pub fn get_voucher_generation(&self) -> u32 {
        self.get_generation_row().0
    }

    /// Returns the generation's number, and the earliest log time at which it can end.
    fn get_generation_row(&self) -> (u32, u64) {
        match self.extensions.get_row(TableId::VoucherGeneration, 0) {
            Some(&ExtensionRow::VoucherGeneration { number, started_ms }) => {
                (number, started_ms + MIN_GENERATION_MS)
            }
            _ => (0, 0),
        }
    }

    pub(super) fn may_end_generation(&self, identity_key: &VerifyingKey, number: u32) -> bool {
        let (current, min_end_ms) = self.get_generation_row();
        self.has_rules_v5()
            && self.is_issuer(identity_key)
            && number == current
            && self.log_time_ms() >= min_end_ms
    }

    pub(super) fn end_generation(&mut self) {
        let (number, started_ms) = (self.get_voucher_generation() + 1, self.log_time_ms());
        let row = ExtensionRow::VoucherGeneration { number, started_ms };
        self.insert_extension_row(TableId::VoucherGeneration, 0, row);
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
