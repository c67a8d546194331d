//! Feeds: the grow-only sets of envelopes that have fired.
//!
//! Each day of log time has one feed on each shard, from a start that changes daily. The first 16
//! are roots, and each feed has up to 16 children, which are used only if its shard is full. The
//! history therefore spreads over all shards, and a past day's feeds never change.

mod cache;
mod cursor;
mod page;
mod proof;
mod set;

pub(super) use cache::FeedCache;
pub use cursor::{DeferredFeeds, FeedCursor};
pub use page::{
    FeedAttestation, FeedPage, FeedReply, FeedRequest, MAX_FEED_MESSAGE_BYTES,
    MAX_REQUESTED_ENVELOPES, MAX_REQUESTED_PAGES, PageError, VerifiedPage,
};
pub use proof::{AdmissionProof, FiringProof, FiringSource};
use serde::{Deserialize, Serialize};
pub(super) use set::FeedSet;
use tiwa_crypto::{
    envelope::{Envelope, MAX_ENVELOPE_BYTES},
    hash::{Digest, hash_value},
    vss::SHARE_COUNT,
};

use crate::{
    directory::Directory,
    placement::{Configuration, ShardId},
};

/// The number of root feeds, and the most children of one feed.
const FAN_OUT: u32 = 16;
/// An envelope may use one path from each of this many roots, which bounds the effect of replaying it.
const PATHS_PER_ENVELOPE: u32 = 4;
/// The log time that one feed covers.
pub const PERIOD_MS: u64 = 24 * 3_600_000;
/// Members accept entries this long before and after a period, since their epochs differ.
const PERIOD_MARGIN_MS: u64 = 60_000;

/// Most entries that a member accepts in one configuration. It then requests a handoff.
pub(super) const MAX_NEW_ENTRIES: usize = 1024;
/// A shard is full, and accepts no further entry, once its manifest has this many.
pub(super) const MAX_ACCEPTED_ENTRIES: usize = 4096;
/// Members apply the caps separately, so a merge of their seals can exceed them.
pub(super) const MAX_FEED_ENTRIES: usize = MAX_ACCEPTED_ENTRIES + SHARE_COUNT * MAX_NEW_ENTRIES;
/// Bounds an encoded [`FeedEntry`] and its hash.
pub(super) const MAX_ENTRY_BYTES: usize = MAX_ENVELOPE_BYTES + 400;

/// Names one feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId {
    /// The day of log time, from 0 at genesis.
    pub period: u32,
    /// The index in the day's feeds, in breadth-first order.
    pub lane: u32,
}

/// An envelope for one feed. It names neither its record nor its recipients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedEntry {
    /// The feed.
    pub feed: FeedId,
    /// The envelope.
    pub envelope: Envelope,
    /// Empty until a delivering member has supplied it, and once a manifest has the entry.
    pub proof: AdmissionProof,
}

pub(super) fn compute_period(log_time_ms: u64) -> u32 {
    (log_time_ms / PERIOD_MS) as u32
}

impl FeedId {
    /// Returns the current day's root feed for an envelope whose delivery failed on `path_index` paths.
    pub fn select(directory: &Directory, envelope_hash: Digest, path_index: u32) -> Self {
        Self::select_root(compute_period(directory.log_time_ms()), envelope_hash, path_index)
    }

    fn select_root(period: u32, envelope_hash: Digest, path_index: u32) -> Self {
        let lane = (u32::from(envelope_hash.0[0]) + path_index % PATHS_PER_ENVELOPE) % FAN_OUT;
        Self { period, lane }
    }

    /// Returns the feed that takes an envelope if this one is full, or `None` for a leaf.
    pub fn select_child(self, directory: &Directory, envelope_hash: Digest) -> Option<Self> {
        let children = self.list_children(directory);
        let random = hash_value("tiwa/1/feed-child", &(self, envelope_hash)).to_u64();
        Some(children[random.checked_rem(children.len() as u64)? as usize])
    }

    /// The children of one level's feeds interleave, so a partial last level spreads evenly.
    fn list_children(self, directory: &Directory) -> Vec<Self> {
        let (lane, fan_out) = (u64::from(self.lane), u64::from(FAN_OUT));
        let (mut level_width, mut level_end) = (fan_out, fan_out);
        while level_end <= lane {
            level_width *= fan_out;
            level_end += level_width;
        }
        let lanes = (1..=fan_out).map(|child_number| lane + child_number * level_width);
        let lanes = lanes.take_while(|&lane| lane < self.get_shard_count(directory));
        lanes.map(|lane| Self { lane: lane as u32, ..self }).collect()
    }

    fn is_on_path(self, directory: &Directory, envelope_hash: Digest) -> bool {
        (0..PATHS_PER_ENVELOPE).any(|path_index| {
            let root = Self::select_root(self.period, envelope_hash, path_index);
            std::iter::successors(Some(root), |feed| feed.select_child(directory, envelope_hash))
                .any(|feed| feed == self)
        })
    }

    /// Returns the committee that holds the feed.
    pub fn get_configuration(self, directory: &Directory) -> Configuration {
        directory.get_configuration(self.get_shard(directory))
    }

    fn get_shard_count(self, directory: &Directory) -> u64 {
        directory.get_feed_shard_count(self.period).into()
    }

    fn get_shard(self, directory: &Directory) -> ShardId {
        let first_shard = hash_value("tiwa/1/feed-shard", &self.period).to_u64() >> 1;
        ShardId(((first_shard + u64::from(self.lane)) % self.get_shard_count(directory)) as u32)
    }

    /// Whether a member accepts entries at `log_time_ms`.
    fn is_open(self, log_time_ms: u64) -> bool {
        self.period <= compute_period(log_time_ms + PERIOD_MARGIN_MS)
            && !self.is_closed(log_time_ms)
    }

    /// Whether a member that has reached `log_time_ms` never accepts another entry.
    fn is_closed(self, log_time_ms: u64) -> bool {
        (u64::from(self.period) + 1) * PERIOD_MS + PERIOD_MARGIN_MS <= log_time_ms
    }
}
