//! The classes of vouchers. Each has one ledger, so no failure lets a voucher be spent twice.

use std::collections::BTreeMap;

use serde::Serialize;
use tiwa_crypto::{
    hash::{Digest, hash_value},
    secret::Secret,
};

use crate::directory::{Directory, IssuerInfo, PeerId};

/// The vouchers that one issuer has signed in one generation, for one issuer to exchange.
///
/// The blinded value names the series, so its holder chooses it, and the signer does not see it.
#[derive(Clone, Copy)]
pub(super) struct Series<'a> {
    pub signer: &'a IssuerInfo,
    pub exchanger: &'a IssuerInfo,
    pub generation: u32,
}

/// The series whose vouchers are valid, by ID.
pub(super) struct SeriesTable<'a> {
    directory: &'a Directory,
    series: BTreeMap<Digest, Series<'a>>,
}

pub(super) fn compute_series_id(
    signer_id: Digest,
    exchanger_id: Digest,
    generation: u32,
) -> Digest {
    // The vouchers of earlier builds name no series, and their signer's ledger has their rows.
    match (signer_id == exchanger_id, generation) {
        (true, 0) => signer_id,
        _ => hash_value("tiwa/5/voucher-series", &(signer_id, exchanger_id, generation)),
    }
}

/// Returns the [`super::CounterKey::scope`] of the vouchers that `signer_id` signs in `generation`.
pub(super) fn compute_scope(signer_id: Digest, generation: u32) -> Digest {
    compute_series_id(signer_id, signer_id, generation)
}

/// Lists the scopes whose vouchers are permanently void, so that ledgers can delete their counters.
pub fn list_void_scopes(directory: &Directory) -> Vec<Digest> {
    let current = directory.get_voucher_generation();
    let retired = directory.iter_retired_issuers().map(|signer_id| (signer_id, current + 1));
    let listed = directory.issuers().iter().map(|it| (it.compute_id(), current.saturating_sub(1)));
    let list_scopes = |(signer_id, end)| (0..end).map(move |it| compute_scope(signer_id, it));
    retired.chain(listed).flat_map(list_scopes).collect()
}

/// What the signer of a voucher signs.
#[derive(Serialize)]
pub(super) struct VoucherValue<'a> {
    serial: &'a Secret,
    #[serde(skip_serializing_if = "Option::is_none")]
    series_id: Option<Digest>,
}

impl<'a> VoucherValue<'a> {
    pub fn new(serial: &'a Secret, series_id: Digest, signer_id: Digest) -> Self {
        Self { serial, series_id: Some(series_id).filter(|&id| id != signer_id) }
    }
}

impl<'a> SeriesTable<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        let issuers = Vec::from_iter(directory.issuers().iter().map(|it| (it.compute_id(), it)));
        let (current, mut series) = (directory.get_voucher_generation(), BTreeMap::new());
        for &(signer_id, signer) in &issuers {
            for &(exchanger_id, exchanger) in &issuers {
                for generation in current.saturating_sub(1)..=current {
                    let id = compute_series_id(signer_id, exchanger_id, generation);
                    series.insert(id, Series { signer, exchanger, generation });
                }
            }
        }
        Self { directory, series }
    }

    pub fn get_series(&self, series_id: Digest) -> Option<Series<'a>> {
        self.series.get(&series_id).copied()
    }

    /// Returns the issuer that exchanges the series, if it can sign now.
    pub fn find_exchanger(&self, series_id: Digest) -> Option<(PeerId, &'a IssuerInfo)> {
        let exchanger = self.get_series(series_id)?.exchanger;
        Some((self.directory.find_signing_peer(exchanger)?, exchanger))
    }

    /// Whether a refill should replace the vouchers of the series. It keeps those that only wait for
    /// their exchanger, unless the first issuer has changed, whose ledger has not charged them.
    pub fn is_replaceable(&self, series_id: Digest) -> bool {
        self.get_series(series_id).is_none_or(|series| {
            self.directory.issuers().first() != Some(series.signer)
                && self.directory.find_signing_peer(series.exchanger).is_none()
        })
    }
}
