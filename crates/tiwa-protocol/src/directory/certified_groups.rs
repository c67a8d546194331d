//! A proof of the partner groups at one epoch, for a receiver that lacks that epoch's state.

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{
    AuthorityProof, Directory, SyncError, parameters::Parameters, state::PublicHashes, table::Table,
};

/// A certified epoch, its parameters, and the hashes of its other tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedGroups {
    pub(super) proof: AuthorityProof,
    pub(super) parameters: Parameters,
    table_hashes: PublicHashes,
}

impl CertifiedGroups {
    /// Returns `None` at genesis, which has no certificate.
    pub fn new(directory: &Directory) -> Option<Self> {
        Some(Self {
            proof: directory.to_proof()?,
            parameters: directory.get_parameters().clone(),
            table_hashes: directory.list_public_hashes(),
        })
    }

    /// The number of the epoch.
    pub fn epoch(&self) -> u64 {
        self.proof.header.number
    }

    /// The generation of the authority set that certified the epoch.
    pub fn generation(&self) -> u64 {
        self.proof.signers.generation
    }

    /// The caller checks that it trusts the signers.
    pub(super) fn verify(&self, network_id: Digest) -> Result<(), SyncError> {
        let mut table = Table::default();
        table.insert(0, self.parameters.clone(), 0);
        if table.compute_hash() != self.table_hashes.parameters
            || self.table_hashes.combine_hashes() != self.proof.header.public_tables_hash
        {
            return Err(SyncError::StateMismatch(self.epoch()));
        }
        self.proof.verify(network_id)
    }
}
