//! A proposal that names the entries which the other authorities already hold.
//!
//! A full block takes many round trips on a TCP link, and 12 of them fill the proposer's uplink.
//! Its names take a thirtieth of that. See `journal/directory-at-4000-peers.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{encoding::encode, hash::hash_value};

use super::{
    Block, ClockReading, ConsensusMessage, Proposal, message::PayloadBudget, pool::EntryPool,
};
use crate::directory::{Certificate, Directory, Entry, PeerId};

/// A block of this length is sent whole, and a longer one has this many bytes of recent entries.
const MAX_INLINE_BYTES: usize = 12 << 10;

/// A hash of an entry. A collision, which would cost one round, takes a submitter 2^64 hashes.
pub(super) type EntryName = [u8; 16];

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
    Named(EntryName),
}

pub(super) fn compute_entry_name(entry: &Entry) -> EntryName {
    *hash_value("tiwa/5/entry-name", entry).0.first_chunk().expect("a digest has 32 bytes")
}

impl Block {
    /// Whether the block is sent whole.
    pub(super) fn is_short(&self) -> bool {
        encode(&self.entries).len() <= MAX_INLINE_BYTES
    }
}

impl Proposal {
    /// Returns the message that sends this proposal. Its receiver may still lack the `recent` entries,
    /// and has asked for the `missing` ones.
    pub(super) fn create_message(
        &self,
        recent: &BTreeSet<EntryName>,
        missing: &BTreeSet<EntryName>,
    ) -> ConsensusMessage {
        if self.block.is_short() {
            return ConsensusMessage::Proposal(self.clone());
        }
        let mut recent_bytes = 0;
        let entries = self.block.entries.iter().map(|entry| {
            let name = compute_entry_name(entry);
            recent_bytes += if recent.contains(&name) { encode(entry).len() } else { 0 };
            // Each authority assembles its own verdicts.
            let is_whole = matches!(entry, Entry::Verdict(_) | Entry::Silences(_))
                || (recent.contains(&name) && recent_bytes <= MAX_INLINE_BYTES)
                || missing.contains(&name);
            if is_whole {
                CompactEntry::Whole(Box::new(entry.clone()))
            } else {
                CompactEntry::Named(name)
            }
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
    /// Returns the proposal for the epoch after `directory`, or the names that `pool` lacks. There are
    /// none if the block is too long to be valid.
    pub(super) fn restore_entries(
        self,
        directory: &Directory,
        pool: &EntryPool,
    ) -> Result<Proposal, BTreeSet<EntryName>> {
        let (mut entries, mut missing) = (Vec::new(), BTreeSet::new());
        let (pooled, mut budget) = (pool.index_entries(), PayloadBudget::for_block(directory));
        for entry in self.entries {
            let entry = match entry {
                CompactEntry::Whole(entry) => *entry,
                CompactEntry::Named(name) => match pooled.get(&name) {
                    Some(&entry) => entry.clone(),
                    None => {
                        missing.insert(name);
                        continue;
                    }
                },
            };
            if !budget.add_entry(&entry) {
                return Err(BTreeSet::new());
            }
            entries.push(entry);
        }
        let block = Block { clock_readings: self.clock_readings, entries };
        let proposal = Proposal { round: self.round, block, prevotes: self.prevotes };
        if missing.is_empty() { Ok(proposal) } else { Err(missing) }
    }
}
