//! The parts that a client has received and not yet verified.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{DecodeError, decode};

use super::{
    ViewBase, ViewPart, ViewRequest,
    transfer::{Content, MAX_PROGRESS_STEPS, Progress},
};

/// Unverified parts, in order of arrival. Clones share the parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewDownload {
    parts: Vec<Arc<ViewPart>>,
    byte_count: usize,
}

impl ViewDownload {
    /// Decodes and appends a part. Returns whether it ends an update.
    pub fn add_part(&mut self, bytes: &[u8]) -> Result<bool, DecodeError> {
        self.parts.push(decode(bytes)?);
        // Short parts count with the memory that they occupy.
        self.byte_count += bytes.len().max(size_of::<ViewPart>());
        Ok(self.is_complete())
    }

    /// The encoded length of the parts, which the caller bounds.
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
        ViewRequest { base, progress }
    }
}
