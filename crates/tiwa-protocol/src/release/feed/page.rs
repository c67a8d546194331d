//! The signed lists of envelope hashes that guards serve to recipients.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    envelope::Envelope,
    hash::{Digest, hash_value},
    memory_limit::deserialize_within_limit,
    signature::Signature,
    vss::{MemberIndex, THRESHOLD},
};

use super::FeedId;
use crate::{
    directory::Directory,
    placement::{ConfigurationId, QUORUM},
    release::context::Context,
};

/// Most feeds in one [`FeedRequest::Pages`].
pub const MAX_REQUESTED_PAGES: usize = 64;
/// Most hashes in one request for envelopes.
pub const MAX_REQUESTED_ENVELOPES: usize = 2048;
/// Largest encoded [`FeedReply`] that a client accepts.
pub const MAX_FEED_MESSAGE_BYTES: usize = 48 << 20;

/// An older attestation does not count for a feed that can still grow.
const MAX_ATTESTATION_AGE_MS: u64 = 60_000;
const ATTESTATION_DOMAIN: &str = "tiwa/1/feed-attestation";

/// A recipient's request to its guard. Every recipient fetches every envelope, so a request says
/// only how far it has read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Each feed, with the digest of the hashes that the recipient already has.
    Pages(Vec<(FeedId, Digest)>),
    /// The feed and the hash of each envelope.
    Envelopes(Vec<(FeedId, Digest)>),
}

/// A guard's unverified reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedReply {
    /// One page for each requested feed, in order.
    Pages(#[serde(deserialize_with = "deserialize_within_limit")] Vec<FeedPage>),
    /// The requested envelopes that the guard could fetch.
    Envelopes(#[serde(deserialize_with = "deserialize_within_limit")] Vec<Envelope>),
}

/// A feed member's statement of all the hashes that it held at one time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedAttestation {
    statement: Statement,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Statement {
    time_ms: u64,
    log_time_ms: u64,
    /// Whether a late seal may still add entries.
    is_unconfirmed: bool,
    capacity: Capacity,
}

/// Whether a member accepts further entries in its shard's feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Capacity {
    Available,
    /// The member's seal is full, so it refuses entries until the next configuration.
    AwaitingHandoff,
    /// The shard is full, so entries go to each feed's children.
    Full,
}

/// The attestations that a guard has for one feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedPage {
    /// The union of the members' hashes, or `None` if it is what the recipient already has.
    pub hashes: Option<BTreeSet<Digest>>,
    /// Each attestation, with the positions in that union of the hashes that its member lacks.
    pub attestations: BTreeMap<MemberIndex, (FeedAttestation, BTreeSet<u32>)>,
}

/// A page that has every envelope that 7 members held a minute ago.
#[derive(Debug)]
pub struct VerifiedPage {
    /// The page's feed.
    pub feed: FeedId,
    pub(super) hashes: BTreeSet<Digest>,
    /// At most the log time of an honest member.
    pub(super) log_time_ms: u64,
    /// Whether the feed can no longer grow.
    pub(super) is_final: bool,
    /// The feeds that have taken the envelopes for which this one had no capacity.
    pub(super) overflow_feeds: Vec<FeedId>,
    /// Whether a delivery to the feed may be waiting for capacity.
    pub(super) is_refusing: bool,
    /// Whether a handoff lost too many of the feed's members to confirm its content.
    pub is_unconfirmed: bool,
}

/// A page does not prove that it is complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{0} members have signed the feed's current content, but {QUORUM} are required")]
pub struct PageError(pub usize);

/// Hashes a feed's content. `hashes` are in ascending order.
pub(super) fn compute_digest<'a>(hashes: impl IntoIterator<Item = &'a Digest>) -> Digest {
    hash_value("tiwa/1/feed-content", &hashes.into_iter().collect::<Vec<_>>())
}

/// Returns what an attestation is about. With another shard count for the day, a stale directory would
/// look for the feed in a committee that truthfully holds none of it.
fn describe_feed(
    directory: &Directory,
    configuration: ConfigurationId,
    feed: FeedId,
) -> (Digest, ConfigurationId, FeedId, u64) {
    (directory.network_id(), configuration, feed, feed.get_shard_count(directory))
}

/// Whether 7 of `attestations` show that no delivery to `feed` waits for a handoff.
pub(super) fn has_settled_quorum(feed: FeedId, attestations: &[FeedAttestation]) -> bool {
    [Capacity::Available, Capacity::Full].into_iter().any(|capacity| {
        let agreeing = attestations.iter().filter(|attestation| {
            attestation.statement.capacity == capacity || attestation.is_final(feed)
        });
        agreeing.count() >= QUORUM
    })
}

impl FeedAttestation {
    pub(super) fn sign(
        context: &Context,
        configuration: ConfigurationId,
        feed: FeedId,
        hashes: &BTreeSet<Digest>,
        capacity: Capacity,
    ) -> Self {
        let statement = Statement {
            time_ms: context.time_ms,
            log_time_ms: context.directory.log_time_ms(),
            is_unconfirmed: context.member.is_absence_unconfirmed(configuration.shard),
            capacity,
        };
        let value = (
            describe_feed(context.directory, configuration, feed),
            compute_digest(hashes),
            statement,
        );
        let signature = context.member.identity_key().sign_value(ATTESTATION_DOMAIN, &value);
        Self { statement, signature }
    }

    /// Whether the member at `member_index` of the feed's active configuration signed `digest`.
    pub(super) fn is_valid(
        &self,
        directory: &Directory,
        feed: FeedId,
        member_index: MemberIndex,
        digest: Digest,
    ) -> bool {
        let configuration = feed.get_configuration(directory);
        let value = (describe_feed(directory, configuration.id, feed), digest, self.statement);
        let key = configuration.get_seat(member_index).identity_key;
        key.verify_value(ATTESTATION_DOMAIN, &value, &self.signature).is_ok()
    }

    /// Whether the member will never hold another entry of `feed` that was delivered.
    pub(super) fn is_final(&self, feed: FeedId) -> bool {
        feed.is_closed(self.statement.log_time_ms) && !self.statement.is_unconfirmed
    }
}

impl FeedPage {
    /// `time_ms` must come from a committee, not from the guard that sent the page.
    pub(super) fn verify(
        &self,
        directory: &Directory,
        feed: FeedId,
        known_hashes: &BTreeSet<Digest>,
        time_ms: u64,
    ) -> Result<VerifiedPage, PageError> {
        let listed = self.hashes.as_ref().unwrap_or(known_hashes);
        let (mut hashes, mut attestations) = (BTreeSet::new(), Vec::new());
        for (&member_index, (attestation, absent_positions)) in &self.attestations {
            let held = (0..).zip(listed).filter(|(index, _)| !absent_positions.contains(index));
            let held = held.map(|(_, hash)| hash);
            let age_ms = time_ms.saturating_sub(attestation.statement.time_ms);
            if (age_ms <= MAX_ATTESTATION_AGE_MS || attestation.is_final(feed))
                && attestation.is_valid(directory, feed, member_index, compute_digest(held.clone()))
            {
                hashes.extend(held);
                attestations.push(*attestation);
            }
        }
        if attestations.len() < QUORUM {
            return Err(PageError(attestations.len()));
        }
        attestations
            .sort_by_key(|attestation| std::cmp::Reverse(attestation.statement.log_time_ms));
        let count = |is_counted: &dyn Fn(&FeedAttestation) -> bool| {
            attestations.iter().filter(|attestation| is_counted(attestation)).count()
        };
        let is_final = count(&|attestation| attestation.is_final(feed)) >= QUORUM;
        // Only an honest member can show that no envelope went to a child.
        let may_be_full =
            count(&|attestation| attestation.statement.capacity != Capacity::Full) < THRESHOLD;
        let overflow_feeds = if may_be_full { feed.list_children(directory) } else { Vec::new() };
        let is_full_leaf = may_be_full && overflow_feeds.is_empty();
        Ok(VerifiedPage {
            feed,
            hashes,
            log_time_ms: attestations[THRESHOLD - 1].statement.log_time_ms,
            is_final,
            overflow_feeds,
            is_refusing: !is_final && (is_full_leaf || !has_settled_quorum(feed, &attestations)),
            is_unconfirmed: count(&|attestation| attestation.statement.is_unconfirmed) >= THRESHOLD,
        })
    }
}
