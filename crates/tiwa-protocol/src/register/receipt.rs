//! Members' signed receipts, and the proof that a write is saved.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    signature::{InvalidSignature, Signature, SigningKey},
    vss::MemberIndex,
};

use super::{Commit, Proposal};
use crate::placement::{Configuration, QUORUM};

const RECEIPT_DOMAIN: &str = "tiwa/1/receipt";

/// A member's statement that it has synced a commit, its share and all its pieces to disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The signer's index in the proposal's configuration.
    pub member_index: MemberIndex,
    /// Over the proposal and `member_index`, by the member's identity key.
    pub signature: Signature,
}

/// A commit and its receipts, which a client keeps as evidence of a saved write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveProof {
    /// The saved version.
    pub commit: Commit,
    /// At least 7, from distinct members.
    pub receipts: Vec<Receipt>,
}

/// A [`SaveProof`] does not prove a saved write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SaveProofError {
    /// The owner did not sign the commit for this configuration.
    #[error("the commit is not signed by the owner for this configuration")]
    InvalidCommit,
    /// The receipt with this index is not signed by that member.
    #[error("the receipt of member index {0} is invalid")]
    InvalidReceipt(MemberIndex),
    /// Only this many distinct members signed.
    #[error("{0} distinct members signed receipts, but {QUORUM} are required")]
    TooFewReceipts(usize),
}

impl Receipt {
    /// Signs a receipt for `proposal`.
    pub fn sign(proposal: &Proposal, member_index: MemberIndex, identity_key: &SigningKey) -> Self {
        Self {
            member_index,
            signature: identity_key.sign_value(RECEIPT_DOMAIN, &(proposal, member_index)),
        }
    }

    /// Checks that the member of `configuration` at `member_index` signed for `proposal`.
    pub fn verify(
        &self,
        proposal: &Proposal,
        configuration: &Configuration,
    ) -> Result<(), InvalidSignature> {
        if proposal.configuration != configuration.id {
            return Err(InvalidSignature);
        }
        let identity_key = configuration.get_seat(self.member_index).identity_key;
        identity_key.verify_value(RECEIPT_DOMAIN, &(proposal, self.member_index), &self.signature)
    }
}

impl SaveProof {
    /// Checks the commit, every receipt, and that 7 distinct members signed.
    pub fn verify(&self, configuration: &Configuration) -> Result<(), SaveProofError> {
        let proposal = &self.commit.proposal;
        self.commit
            .clone()
            .verify(&proposal.record_id(), configuration.id)
            .map_err(|_| SaveProofError::InvalidCommit)?;
        let mut signers = BTreeSet::new();
        for receipt in &self.receipts {
            receipt
                .verify(proposal, configuration)
                .map_err(|_| SaveProofError::InvalidReceipt(receipt.member_index))?;
            signers.insert(receipt.member_index);
        }
        if signers.len() < QUORUM {
            return Err(SaveProofError::TooFewReceipts(signers.len()));
        }
        Ok(())
    }
}
