//! The parts that a client has received and not yet verified.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{DecodeError, decode};

use super::{
    PACKED_TABLES, ViewBase, ViewPart, ViewRequest,
    transfer::{Content, MAX_PROGRESS_STEPS, PROOFS_PER_PART, Progress},
};

/// No part may follow this many bytes of others, whose decoded form can be 10 times larger. A
/// snapshot of 65,536 peers and the most shards has about 10 MB.
const MAX_EARLIER_BYTES: usize = 16 << 20;

/// A sender's part of an update is unusable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ViewPartError {
    /// The bytes are not a part.
    #[error("invalid directory update: {0}")]
    Malformed(#[from] DecodeError),
    /// The part has no batch, more than there are tables or a wrong count of proofs, or follows too many bytes.
    #[error("the directory update exceeds {MAX_EARLIER_BYTES} bytes or one batch a table and part")]
    TooLarge,
}

/// Unverified parts, in order of arrival. Clones share the parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewDownload {
    parts: Vec<Arc<ViewPart>>,
    byte_count: usize,
}

impl ViewDownload {
    /// Decodes and appends a part. Returns whether it ends an update.
    pub fn add_part(&mut self, bytes: &[u8]) -> Result<bool, ViewPartError> {
        let part: ViewPart = decode(bytes)?;
        let max_batch_count = PACKED_TABLES.len() + 2;
        if self.byte_count > MAX_EARLIER_BYTES
            || matches!(&part.0, Content::Rows(batches, _) if !(1..=max_batch_count).contains(&batches.len()))
            || matches!(&part.0, Content::Proofs(proofs) if proofs.len() != PROOFS_PER_PART)
        {
            return Err(ViewPartError::TooLarge);
        }
        self.parts.push(part.into());
        // Short parts count with the memory that they occupy.
        self.byte_count += bytes.len().max(size_of::<ViewPart>());
        Ok(self.is_complete())
    }

    /// The encoded length of the parts.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Whether the last part ends an update.
    pub fn is_complete(&self) -> bool {
        self.parts.last().is_some_and(|part| part.is_last())
    }

    /// Iterates over the parts, oldest first.
    pub fn iter_parts(&self) -> impl Iterator<Item = &ViewPart> {
        self.parts.iter().map(|part| &**part)
    }

    /// Returns the request that resumes this download, which started at `base`.
    pub fn create_request(&self, base: ViewBase) -> ViewRequest {
        let mut progress = Vec::<Progress>::new();
        for part in self.iter_parts() {
            if let Content::Rows(_, step) = part.0 {
                progress.retain(|earlier| earlier.last_row > step.last_row);
                progress.insert(0, step);
            }
        }
        // The remaining steps also cover the rows of the dropped ones, at an earlier epoch.
        progress.drain(..progress.len().saturating_sub(MAX_PROGRESS_STEPS));
        let last_proof = self.iter_parts().flat_map(ViewPart::get_proofs).last();
        let proven_epoch = last_proof.map_or(0, |proof| proof.signers.first_epoch);
        ViewRequest { base, progress, proven_epoch }
    }
}
