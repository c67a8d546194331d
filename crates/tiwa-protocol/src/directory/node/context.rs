//! The state and the output queue that all parts of a node share.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{SigningKey, VerifyingKey},
};

use super::{
    Envelope, Message,
    flood_tree::FloodTree,
    storage::{Record, RecordLog},
};
use crate::{
    directory::{Directory, Entry, EntryError, PeerId, signature_cache::SignatureCache},
    placement::ConfigurationId,
    time::MonotonicTime,
};

/// Something that the driver must do, in order.
#[derive(Clone, Debug)]
pub enum DirectoryAction {
    /// Send a message, or drop it if the peer is unreachable. The peer is listed in the latest
    /// directory, is a bootstrap peer, or recently sent a message.
    Send {
        /// The receiver's identity key.
        peer: VerifyingKey,
        /// At most [`super::MAX_MESSAGE_BYTES`].
        bytes: Vec<u8>,
    },
    /// Atomically store a record and delete those with a higher index. Sync before any later
    /// action; if that fails, stop the node.
    Persist {
        /// At most the number of stored records.
        index: u32,
        /// The record, to be passed to [`super::DirectoryNode::new`] after a restart.
        bytes: Vec<u8>,
    },
    /// The node reached a later epoch, possibly skipping some.
    DirectoryUpdated(Arc<Directory>),
    /// Call [`crate::handoff::ShardHost::handle_seal_demand`] within 10 s, or the peer is removed.
    /// It repeats every 2 s while the authorities demand the seal.
    SealDemanded(ConfigurationId),
}

pub(super) struct Context {
    pub identity_key: SigningKey,
    pub genesis: Arc<Directory>,
    pub directory: Arc<Directory>,
    pub tree: FloodTree,
    /// This node votes on no log that has had fewer recoveries.
    pub min_recovery_count: u32,
    /// The start of the epoch after `directory`, against which entries are validated.
    pub next_epoch: Directory,
    pub signature_cache: SignatureCache,
    pub now: MonotonicTime,
    pub epoch_installed_at: MonotonicTime,
    /// A reading of the wall clock in Unix milliseconds, and when it was taken.
    pub wall_clock: (u64, MonotonicTime),
    /// The lower bound of the true time that an earlier process stored, or 0.
    pub stored_min_time_ms: u64,
    pub record_log: RecordLog,
    pub actions: VecDeque<DirectoryAction>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Envelope>,
    pub random_seed: Digest,
}

/// An idle network makes 3 epochs in this time.
const LOG_STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Context {
    pub fn is_log_stalled(&self) -> bool {
        self.now > self.epoch_installed_at + LOG_STALL_TIMEOUT
    }

    pub fn has_stopped_voting(&self) -> bool {
        self.min_recovery_count > self.directory.count_recoveries()
    }

    /// Whether a sender's latest `epoch` has this node's number, but not its hash. A vote from there
    /// would bind its voter to a block that is invalid on this branch.
    pub fn is_on_other_branch(&self, epoch: u64, epoch_hash: Digest) -> bool {
        epoch == self.directory.epoch() && epoch_hash != self.directory.compute_epoch_hash()
    }

    pub fn get_own_peer_id(&self) -> Option<PeerId> {
        self.directory.find_peer(&self.identity_key.verifying_key()).map(|(peer_id, _)| peer_id)
    }

    pub fn is_authority(&self) -> bool {
        self.get_own_peer_id().is_some_and(|id| self.directory.get_authorities().contains(id))
    }

    pub fn is_relay(&self) -> bool {
        self.get_own_peer_id().and_then(|id| self.directory.find_position(id)).is_some()
    }

    /// Makes the tree that of `directory`, and returns the previous one if it may differ.
    pub fn update_tree(&mut self) -> Option<FloodTree> {
        let tree = self.tree.compute_successor(&self.directory, self.get_own_peer_id())?;
        Some(std::mem::replace(&mut self.tree, tree))
    }

    pub fn get_wall_time_ms(&self) -> u64 {
        let (time_ms, read_at) = self.wall_clock;
        time_ms.saturating_add(self.now.duration_since(read_at).as_millis() as u64)
    }

    pub fn validate_entry(&mut self, entry: &Entry) -> Result<(), EntryError> {
        self.next_epoch.compute_change(entry, &mut self.signature_cache).map(drop)
    }

    pub fn generate_nonce(&mut self) -> Digest {
        self.random_seed = hash_value("tiwa/1/directory-seed", &self.random_seed);
        hash_value("tiwa/1/directory-nonce", &self.random_seed)
    }

    /// Returns a random index below `length`, or 0 if `length` is 0.
    pub fn choose_index(&mut self, length: usize) -> usize {
        (self.generate_nonce().to_u64() % length.max(1) as u64) as usize
    }

    pub fn persist_record(&mut self, record: &Record) {
        #[cfg(test)]
        if super::simulation::is_running() {
            return;
        }
        self.actions.push_back(self.record_log.append_record(record));
    }

    pub fn send_message(&mut self, keys: impl IntoIterator<Item = VerifyingKey>, message: Message) {
        let envelope = Envelope::new(&self.directory, message);
        let bytes = envelope.to_bytes();
        for peer in keys {
            if peer == self.identity_key.verifying_key() {
                self.loopback.push_back(envelope.clone());
            } else {
                self.actions.push_back(DirectoryAction::Send { peer, bytes: bytes.clone() });
            }
        }
    }

    pub fn send_to_peers(&mut self, peer_ids: impl IntoIterator<Item = PeerId>, message: Message) {
        let directory = self.directory.clone();
        let peers = peer_ids.into_iter().filter_map(|peer_id| directory.get_peer(peer_id));
        self.send_message(peers.map(|peer| peer.identity_key), message);
    }

    /// Sends to every authority, this node included if it is one.
    pub fn send_to_authorities(&mut self, message: Message) {
        let directory = self.directory.clone();
        self.send_message(directory.get_authorities().members.values().copied(), message);
    }
}
