//! What a client knows about a network.

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    directory::Directory,
    overlay::Topology,
    placement::{Configuration, compute_configuration, get_shard},
};

/// A verified directory and the links that follow from it. It holds nothing about a user.
#[derive(Debug)]
pub struct NetworkView {
    directory: Directory,
    pub(crate) topology: Topology,
}

impl NetworkView {
    /// Computes the links of `directory`.
    pub fn new(directory: Directory) -> Self {
        Self { topology: Topology::new(&directory), directory }
    }

    /// The membership.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns the committee that holds `record_id`.
    pub fn get_configuration(&self, record_id: &RecordId) -> Configuration {
        compute_configuration(&self.directory, get_shard(&self.directory, record_id))
    }
}
