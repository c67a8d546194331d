//! Feeds: the grow-only sets of envelopes that have fired.
//!
//! Each day of log time has 16 feeds, on consecutive shards from a start that changes daily. The
//! history therefore spreads over all shards, and a past day's feeds never change.

mod cache;
mod cursor;
mod page;
mod set;

use std::collections::BTreeMap;

pub(super) use cache::FeedCache;
pub use cursor::FeedCursor;
pub use page::{
    FeedAttestation, FeedPage, FeedReply, FeedRequest, MAX_FEED_MESSAGE_BYTES,
    MAX_REQUESTED_ENVELOPES, MAX_REQUESTED_PAGES, PageError, VerifiedPage,
};
use serde::{Deserialize, Serialize};
pub(super) use set::FeedSet;
use tiwa_crypto::{
    envelope::{Envelope, MAX_ENVELOPE_BYTES},
    hash::{Digest, hash_value},
    signature::{Signature, SigningKey, VerifyingKey},
    vss::{SHARE_COUNT, THRESHOLD},
};

use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, MAX_SEATS_PER_GROUP, ShardId},
};

const LANE_COUNT: u8 = 16;
/// An envelope may use this many consecutive lanes, which bounds the effect of replaying it.
const LANES_PER_ENVELOPE: u8 = 4;
const PERIOD_MS: u64 = 24 * 3_600_000;
/// Members accept entries this long before and after a period, since their epochs differ.
const PERIOD_MARGIN_MS: u64 = 60_000;

/// Most entries that a member accepts in one configuration. It then requests a handoff.
pub(super) const MAX_NEW_ENTRIES: usize = 1024;
/// A member accepts no entry while its shard's feeds have this many together.
pub(super) const MAX_ACCEPTED_ENTRIES: usize = 4096;
/// Members apply the caps separately, so a merge of their seals can exceed them.
pub(super) const MAX_FEED_ENTRIES: usize = MAX_ACCEPTED_ENTRIES + SHARE_COUNT * MAX_NEW_ENTRIES;
/// Bounds an encoded [`FeedEntry`] and its hash.
pub(super) const MAX_ENTRY_BYTES: usize = MAX_ENVELOPE_BYTES + 400;

const FIRING_DOMAIN: &str = "tiwa/1/release-fired";

/// Names one feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId {
    /// The day of log time, from 0 at genesis.
    pub period: u32,
    /// From 0 to 15.
    pub lane: u8,
}

/// The signatures of 5 members that they have fired an envelope, for one day's feeds. One of them
/// is honest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FiringProof(pub BTreeMap<PeerId, Signature>);

/// An envelope for one feed. It names neither its record nor its recipients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedEntry {
    /// The feed.
    pub feed: FeedId,
    /// The envelope.
    pub envelope: Envelope,
    /// Shows that the envelope has fired.
    pub proof: FiringProof,
}

pub(super) fn compute_period(log_time_ms: u64) -> u32 {
    (log_time_ms / PERIOD_MS) as u32
}

impl FeedId {
    /// Returns the current feed for an envelope that `lane_offset` feeds have failed to take.
    pub fn select(directory: &Directory, envelope_hash: Digest, lane_offset: u32) -> Self {
        let lane =
            envelope_hash.0[0].wrapping_add(lane_offset as u8 % LANES_PER_ENVELOPE) % LANE_COUNT;
        Self { period: compute_period(directory.log_time_ms()), lane }
    }

    /// Returns the committee that holds the feed.
    pub fn get_configuration(self, directory: &Directory) -> Configuration {
        directory.get_configuration(self.get_shard(directory))
    }

    fn get_shard(self, directory: &Directory) -> ShardId {
        let first_shard = hash_value("tiwa/1/feed-shard", &self.period).to_u64() >> 1;
        ShardId(((first_shard + u64::from(self.lane)) % u64::from(directory.shard_count())) as u32)
    }

    /// Whether a member accepts entries at `log_time_ms`.
    fn is_open(self, log_time_ms: u64) -> bool {
        self.lane < LANE_COUNT
            && self.period <= compute_period(log_time_ms + PERIOD_MARGIN_MS)
            && !self.is_closed(log_time_ms)
    }

    /// Whether a member that has reached `log_time_ms` never accepts another entry.
    fn is_closed(self, log_time_ms: u64) -> bool {
        (u64::from(self.period) + 1) * PERIOD_MS + PERIOD_MARGIN_MS <= log_time_ms
    }
}

impl FiringProof {
    /// Signs one member's part, for the feeds of the current day of `directory`.
    pub fn sign_part(directory: &Directory, envelope_hash: Digest, key: &SigningKey) -> Signature {
        let period = compute_period(directory.log_time_ms());
        key.sign_value(FIRING_DOMAIN, &(directory.network_id(), period, envelope_hash))
    }

    pub(super) fn is_valid_part(
        directory: &Directory,
        (period, envelope_hash): (u32, Digest),
        key: &VerifyingKey,
        signature: &Signature,
    ) -> bool {
        let value = (directory.network_id(), period, envelope_hash);
        key.verify_value(FIRING_DOMAIN, &value, signature).is_ok()
    }
}

impl FeedEntry {
    /// Whether the entry belongs on `shard`, and 5 peers signed it, at most 2 from one group. The
    /// directory keeps no past configurations, and a proof must outlast the one that made it.
    pub fn is_valid(&self, directory: &Directory, shard: ShardId) -> bool {
        let (hash, FeedId { period, lane }) = (self.envelope.compute_hash(), self.feed);
        let mut group_counts = BTreeMap::<_, usize>::new();
        self.feed.get_shard(directory) == shard
            && lane < LANE_COUNT
            && lane.wrapping_sub(hash.0[0]) % LANE_COUNT < LANES_PER_ENVELOPE
            && self.envelope.0.len() <= MAX_ENVELOPE_BYTES
            && self.proof.0.len() == THRESHOLD
            && self.proof.0.iter().all(|(&peer_id, signature)| {
                directory.get_known_peer(peer_id).is_some_and(|peer| {
                    let group_count = group_counts.entry(peer.group).or_default();
                    *group_count += 1;
                    *group_count <= MAX_SEATS_PER_GROUP
                        && FiringProof::is_valid_part(
                            directory,
                            (period, hash),
                            &peer.identity_key,
                            signature,
                        )
                })
            })
    }
}
