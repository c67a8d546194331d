//! A proposal that names the activations which the other authorities already hold.
//!
//! A full block takes several round trips on a TCP link, and 12 of them fill the proposer's uplink.
//! Its names fit in one segment. See `journal/directory-at-4000-peers.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{encoding::encode, hash::hash_value};

use super::{
    Block, ClockReading, ConsensusMessage, Proposal, message::PayloadBudget, pool::EntryPool,
};
use crate::{
    directory::{Certificate, Entry, PeerId},
    placement::ShardId,
};

/// A block of this length is sent whole, and a longer one has this many bytes of recent entries.
const MAX_INLINE_BYTES: usize = 12 << 10;

/// A collision, which would cost one round, takes a submitter 2^64 hashes.
type EntryHash = [u8; 16];

/// A [`Proposal`] whose receiver takes some entries from its own pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactProposal {
    pub(super) round: u32,
    clock_readings: BTreeMap<PeerId, ClockReading>,
    entries: Vec<CompactEntry>,
    prevotes: Option<Certificate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum CompactEntry {
    Whole(Box<Entry>),
    Activation(ShardId, EntryHash),
}

fn compute_entry_hash(entry: &Entry) -> EntryHash {
    *hash_value("tiwa/5/entry-name", entry).0.first_chunk().expect("a digest has 32 bytes")
}

fn find_shard(entry: &Entry) -> Option<ShardId> {
    match entry {
        Entry::Activation(activation) => Some(activation.proposal.configuration.shard),
        _ => None,
    }
}

impl Proposal {
    /// Returns the message that sends this proposal. The shards that are `is_recent` have activations
    /// which the receiver may still lack.
    pub(super) fn create_message(&self, is_recent: impl Fn(ShardId) -> bool) -> ConsensusMessage {
        let activations = self.block.entries.iter().filter(|entry| find_shard(entry).is_some());
        if activations.map(|entry| encode(entry).len()).sum::<usize>() <= MAX_INLINE_BYTES {
            return ConsensusMessage::Proposal(self.clone());
        }
        let mut inline_bytes = 0;
        self.compact_entries(|shard, entry| {
            is_recent(shard) && {
                inline_bytes += encode(entry).len();
                inline_bytes <= MAX_INLINE_BYTES
            }
        })
    }

    /// Names each activation for which `is_inline` is false.
    pub(super) fn compact_entries(
        &self,
        mut is_inline: impl FnMut(ShardId, &Entry) -> bool,
    ) -> ConsensusMessage {
        let entries = self.block.entries.iter().map(|entry| match find_shard(entry) {
            Some(shard) if !is_inline(shard, entry) => {
                CompactEntry::Activation(shard, compute_entry_hash(entry))
            }
            _ => CompactEntry::Whole(Box::new(entry.clone())),
        });
        ConsensusMessage::CompactProposal(CompactProposal {
            round: self.round,
            clock_readings: self.block.clock_readings.clone(),
            entries: entries.collect(),
            prevotes: self.prevotes.clone(),
        })
    }
}

impl CompactProposal {
    /// Returns the proposal, or the shards whose activations `pool` lacks. There are none if the
    /// block is too long to be valid.
    pub(super) fn restore_entries(self, pool: &EntryPool) -> Result<Proposal, Vec<ShardId>> {
        let (mut entries, mut missing_shards) = (Vec::new(), Vec::new());
        let mut budget = PayloadBudget::default();
        for entry in self.entries {
            let entry = match entry {
                CompactEntry::Whole(entry) => *entry,
                CompactEntry::Activation(shard, hash) => match pool.find_activation(shard) {
                    Some(entry) if compute_entry_hash(entry) == hash => entry.clone(),
                    _ => {
                        missing_shards.push(shard);
                        continue;
                    }
                },
            };
            if !budget.add_entry(&entry) {
                return Err(Vec::new());
            }
            entries.push(entry);
        }
        let block = Block { clock_readings: self.clock_readings, entries };
        let proposal = Proposal { round: self.round, block, prevotes: self.prevotes };
        if missing_shards.is_empty() { Ok(proposal) } else { Err(missing_shards) }
    }
}
