//! A guard's cache of the feeds. However many recipients poll, it asks each feed member at most once
//! every 2 s.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    envelope::{Envelope, MAX_ENVELOPE_BYTES},
    hash::Digest,
    vss::MemberIndex,
};

use super::{
    FAN_OUT, FeedAttestation, FeedId, FeedPage, FeedReply, FeedRequest, MAX_FEED_ENTRIES,
    MAX_REQUESTED_ENVELOPES, MAX_REQUESTED_PAGES, compute_period,
    page::{compute_digest, has_settled_quorum},
};
use crate::{
    directory::{Directory, PeerId},
    placement::ConfigurationId,
    release::{ReleaseMessage, context::Outbox},
    time::MonotonicTime,
};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// An older attestation is served only if it is final.
const MAX_SERVED_AGE: Duration = Duration::from_secs(5);
/// Beyond this, the least recently used feeds are dropped.
const MAX_CACHE_BYTES: usize = 128 << 20;
const FEED_OVERHEAD_BYTES: usize = 8192;

#[derive(Default)]
pub(crate) struct FeedCache {
    feeds: BTreeMap<FeedId, CachedFeed>,
}

#[derive(Default)]
struct CachedFeed {
    /// The configuration of `members`.
    configuration: Option<ConfigurationId>,
    members: BTreeMap<MemberIndex, MemberList>,
    envelopes: BTreeMap<Digest, Envelope>,
    /// The envelopes that were requested since the last refresh.
    requested: BTreeSet<Digest>,
    refresh_at: MonotonicTime,
    used_at: MonotonicTime,
}

#[derive(Default)]
struct MemberList {
    /// In the member's order, which only grows within a configuration.
    hashes: Vec<Digest>,
    /// Covers all of `hashes`.
    latest: Option<Snapshot>,
    /// The latest snapshot whose envelopes are all cached. A liar's invented hashes never are.
    served: Option<Snapshot>,
    /// Whether `latest` was still not served at a refresh. Its member is then asked directly.
    is_lagging: bool,
}

#[derive(Clone, Copy)]
struct Snapshot {
    attestation: FeedAttestation,
    hash_count: usize,
    received_at: MonotonicTime,
}

impl FeedCache {
    pub(in crate::release) fn handle_request(
        &mut self,
        directory: &Directory,
        outbox: &mut Outbox,
        request: &FeedRequest,
        may_wait: bool,
        now: MonotonicTime,
    ) -> Option<FeedReply> {
        let (items, max_count) = match request {
            FeedRequest::Pages(items) => (items, MAX_REQUESTED_PAGES),
            FeedRequest::Envelopes(items) => (items, MAX_REQUESTED_ENVELOPES),
        };
        let items = &items[..items.len().min(max_count)];
        let feeds: BTreeSet<_> = items.iter().map(|&(feed, _)| feed).collect();
        let last_period = compute_period(directory.log_time_ms()) + 1;
        let mut is_refreshed = false;
        for feed in feeds.into_iter().take(MAX_REQUESTED_PAGES) {
            if feed.period <= last_period && feed.lane < FAN_OUT.max(directory.shard_count()) {
                is_refreshed |=
                    self.feeds.entry(feed).or_default().refresh(directory, outbox, feed, now);
            }
        }
        if is_refreshed {
            self.evict_feeds(now);
        }
        if let FeedRequest::Pages(_) = request {
            let is_ready = |(feed, _): &(FeedId, _)| {
                let cached = self.feeds.get(feed);
                cached.is_none_or(|cached| {
                    let lists = cached.iter_served_lists(*feed, now);
                    let attestations: Vec<_> =
                        lists.map(|(_, attestation, _)| attestation).collect();
                    has_settled_quorum(*feed, &attestations)
                })
            };
            let build_page = |&(feed, known_digest)| {
                let cached = self.feeds.get(&feed);
                cached.map(|cached| cached.build_page(feed, known_digest, now)).unwrap_or_default()
            };
            return (!may_wait || items.iter().all(is_ready))
                .then(|| FeedReply::Pages(items.iter().map(build_page).collect()));
        }
        let envelopes =
            items.iter().filter_map(|(feed, hash)| self.feeds.get(feed)?.envelopes.get(hash));
        (!may_wait || envelopes.clone().count() == items.len())
            .then(|| FeedReply::Envelopes(envelopes.cloned().collect()))
    }

    /// Handles a feed member's `Index` or `Envelopes`.
    pub(in crate::release) fn handle_reply(
        &mut self,
        directory: &Directory,
        outbox: &mut Outbox,
        (from, about): (PeerId, ConfigurationId),
        reply: ReleaseMessage,
        now: MonotonicTime,
    ) {
        let (ReleaseMessage::Index { feed, .. } | ReleaseMessage::Envelopes(feed, _)) = reply
        else {
            return;
        };
        let cached = self.feeds.get_mut(&feed).filter(|cached| cached.configuration == Some(about));
        let member_index = feed.get_configuration(directory).find_member_index(from);
        let Some((cached, member_index)) = cached.zip(member_index) else { return };
        let list = cached.members.entry(member_index).or_default();
        let mut sorted: BTreeSet<_> = list.hashes.iter().copied().collect();
        match reply {
            ReleaseMessage::Index { offset, hashes, attestation, .. } => {
                let hash_count = list.hashes.len() + hashes.len();
                if offset != list.hashes.len() || hash_count > MAX_FEED_ENTRIES {
                    return;
                }
                sorted.extend(&hashes);
                if !attestation.is_valid(directory, feed, member_index, compute_digest(&sorted)) {
                    return;
                }
                list.hashes.extend(hashes);
                list.latest = Some(Snapshot { attestation, hash_count, received_at: now });
                let is_lagging = std::mem::take(&mut list.is_lagging);
                sorted.retain(|hash| !cached.envelopes.contains_key(hash));
                let missing: Vec<_> = sorted
                    .into_iter()
                    .filter(|&hash| cached.requested.insert(hash) || is_lagging)
                    .take(MAX_REQUESTED_ENVELOPES)
                    .collect();
                if !missing.is_empty() {
                    outbox.send_message(from, about, ReleaseMessage::GetEnvelopes(feed, missing));
                }
            }
            ReleaseMessage::Envelopes(_, envelopes) => {
                for envelope in envelopes {
                    let hash = envelope.compute_hash();
                    if envelope.0.len() <= MAX_ENVELOPE_BYTES && sorted.contains(&hash) {
                        cached.envelopes.insert(hash, envelope);
                    }
                }
            }
            _ => {}
        }
        for list in cached.members.values_mut() {
            let served_count = list.served.map_or(0, |served| served.hash_count);
            if list.hashes[served_count..].iter().all(|hash| cached.envelopes.contains_key(hash)) {
                list.served = list.latest;
            }
        }
    }

    fn evict_feeds(&mut self, now: MonotonicTime) {
        let mut byte_count: usize = self.feeds.values().map(CachedFeed::estimate_bytes).sum();
        while byte_count > MAX_CACHE_BYTES
            && let Some((&feed, oldest)) = self.feeds.iter().min_by_key(|(_, feed)| feed.used_at)
            && oldest.used_at < now
        {
            byte_count -= oldest.estimate_bytes();
            self.feeds.remove(&feed);
        }
    }
}

impl CachedFeed {
    /// Asks the members for their new hashes, unless it did so recently. Returns whether it asked.
    fn refresh(
        &mut self,
        directory: &Directory,
        outbox: &mut Outbox,
        feed: FeedId,
        now: MonotonicTime,
    ) -> bool {
        self.used_at = now;
        let configuration = feed.get_configuration(directory);
        if self.configuration.replace(configuration.id) != Some(configuration.id) {
            self.members.clear();
        } else if now < self.refresh_at {
            return false;
        }
        self.refresh_at = now + REFRESH_INTERVAL;
        self.requested.clear();
        for member_index in MemberIndex::ALL {
            let list = self.members.entry(member_index).or_default();
            list.is_lagging = list.served.map_or(0, |served| served.hash_count) < list.hashes.len();
            if list.served.is_none_or(|served| !served.attestation.is_final(feed)) {
                let peer_id = configuration.get_seat(member_index).peer_id;
                let request = ReleaseMessage::GetIndex(feed, list.hashes.len());
                outbox.send_message(peer_id, configuration.id, request);
            }
        }
        true
    }

    fn iter_served_lists(
        &self,
        feed: FeedId,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (MemberIndex, FeedAttestation, &[Digest])> {
        self.members.iter().filter_map(move |(&member_index, list)| {
            let Snapshot { attestation, hash_count, received_at } = list.served?;
            let is_usable = now < received_at + MAX_SERVED_AGE || attestation.is_final(feed);
            is_usable.then(|| (member_index, attestation, &list.hashes[..hash_count]))
        })
    }

    fn build_page(&self, feed: FeedId, known_digest: Digest, now: MonotonicTime) -> FeedPage {
        let union: BTreeSet<_> =
            self.iter_served_lists(feed, now).flat_map(|(.., hashes)| hashes).copied().collect();
        let attestations = self.iter_served_lists(feed, now).map(|(index, attestation, hashes)| {
            let held: BTreeSet<_> = hashes.iter().collect();
            let absent = (0..).zip(&union).filter(|(_, hash)| !held.contains(hash));
            (index, (attestation, absent.map(|(position, _)| position).collect()))
        });
        let attestations = attestations.collect();
        FeedPage { hashes: (compute_digest(&union) != known_digest).then_some(union), attestations }
    }

    fn estimate_bytes(&self) -> usize {
        let hash_count: usize = self.members.values().map(|list| list.hashes.len()).sum();
        FEED_OVERHEAD_BYTES
            + hash_count * size_of::<Digest>()
            + self.envelopes.len() * MAX_ENVELOPE_BYTES
    }
}
