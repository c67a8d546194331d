//! A guard's cache of the feeds. However many recipients poll, it asks each feed member at most once
//! every 2 s.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tiwa_crypto::{
    envelope::{Envelope, MAX_ENVELOPE_BYTES},
    hash::Digest,
    vss::{MemberIndex, SHARE_COUNT},
};

use super::{
    FAN_OUT, FeedAttestation, FeedId, FeedPage, FeedReply, FeedRequest, MAX_FEED_ENTRIES,
    MAX_REQUESTED_ENVELOPES, MAX_REQUESTED_PAGES, compute_period,
    page::{compute_digest, has_settled_quorum},
};
use crate::{
    directory::{Directory, PeerId, Role},
    placement::{ConfigurationId, QUORUM},
    release::{ReleaseMessage, context::Outbox},
    time::MonotonicTime,
};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Every guard asks the same members, so the interval grows by the minimum for each this many guards.
const GUARDS_PER_REFRESH_STEP: usize = 128;
/// Below the time after which an idle connection closes.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(8);
/// An attestation is served for this much longer than the interval, unless it is final.
const REFRESH_MARGIN: Duration = Duration::from_secs(3);
/// In one refresh. One of these members works, and asking all 9 would slow members that are late.
const MAX_REQUESTS_PER_ENVELOPE: usize = SHARE_COUNT - QUORUM + 1;
/// Beyond this, the least recently used feeds are dropped.
const MAX_CACHE_BYTES: usize = 128 << 20;
const FEED_OVERHEAD_BYTES: usize = 8192;

#[derive(Default)]
pub(crate) struct FeedCache {
    feeds: BTreeMap<FeedId, CachedFeed>,
    /// With the epoch for which it was computed.
    refresh_interval: Option<(u64, Duration)>,
}

#[derive(Default)]
struct CachedFeed {
    /// The configuration of `members`.
    configuration: Option<ConfigurationId>,
    members: BTreeMap<MemberIndex, MemberList>,
    envelopes: BTreeMap<Digest, Envelope>,
    /// How many members were asked for each envelope since the last refresh.
    request_counts: BTreeMap<Digest, usize>,
    refresh_at: MonotonicTime,
    used_at: MonotonicTime,
    /// The last page, with the digest of its hashes. Many recipients ask between two refreshes.
    page: Option<(Digest, FeedPage)>,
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
    /// From this time it is served only if it is final.
    expires_at: MonotonicTime,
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
        let (mut is_refreshed, next_refresh_at) =
            (false, now + self.get_refresh_interval(directory));
        for feed in feeds.into_iter().take(MAX_REQUESTED_PAGES) {
            if feed.period <= last_period
                && feed.lane < FAN_OUT.max(directory.get_feed_shard_count(feed.period))
            {
                let cached = self.feeds.entry(feed).or_default();
                is_refreshed |= cached.refresh(directory, outbox, feed, now..next_refresh_at);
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
            if may_wait && !items.iter().all(is_ready) {
                return None;
            }
            let get_page = |&(feed, known_digest)| {
                let cached = self.feeds.get_mut(&feed);
                cached.map(|cached| cached.get_page(feed, known_digest, now)).unwrap_or_default()
            };
            return Some(FeedReply::Pages(items.iter().map(get_page).collect()));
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
        let expires_at = now + self.get_refresh_interval(directory) + REFRESH_MARGIN;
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
                list.latest = Some(Snapshot { attestation, hash_count, expires_at });
                let is_lagging = std::mem::take(&mut list.is_lagging);
                sorted.retain(|hash| !cached.envelopes.contains_key(hash));
                let max_count = if is_lagging { MAX_REQUESTS_PER_ENVELOPE } else { 1 };
                let count_request = |&hash: &Digest| {
                    let count = cached.request_counts.entry(hash).or_default();
                    (*count < max_count).then(|| *count += 1).is_some()
                };
                let missing: Vec<_> = sorted
                    .into_iter()
                    .filter(count_request)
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
        cached.page = None;
        for list in cached.members.values_mut() {
            let served_count = list.served.map_or(0, |served| served.hash_count);
            if list.hashes[served_count..].iter().all(|hash| cached.envelopes.contains_key(hash)) {
                list.served = list.latest;
            }
        }
    }

    fn get_refresh_interval(&mut self, directory: &Directory) -> Duration {
        self.refresh_interval.take_if(|(epoch, _)| *epoch != directory.epoch());
        let count_guards = || directory.iter_peers_with_role(Role::Guard).count();
        let compute_entry = || (directory.epoch(), compute_refresh_interval(count_guards()));
        self.refresh_interval.get_or_insert_with(compute_entry).1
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

fn compute_refresh_interval(guard_count: usize) -> Duration {
    (MIN_REFRESH_INTERVAL * guard_count.div_ceil(GUARDS_PER_REFRESH_STEP) as u32)
        .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL)
}

impl CachedFeed {
    /// Asks the members for their new hashes, unless it did so recently. Returns whether it asked.
    fn refresh(
        &mut self,
        directory: &Directory,
        outbox: &mut Outbox,
        feed: FeedId,
        Range { start: now, end: next_refresh_at }: Range<MonotonicTime>,
    ) -> bool {
        self.used_at = now;
        let configuration = feed.get_configuration(directory);
        if self.configuration.replace(configuration.id) != Some(configuration.id) {
            (self.members, self.page) = Default::default();
        } else if now < self.refresh_at {
            return false;
        }
        self.refresh_at = next_refresh_at;
        self.request_counts.clear();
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
            let Snapshot { attestation, hash_count, expires_at } = list.served?;
            let is_usable = now < expires_at || attestation.is_final(feed);
            is_usable.then(|| (member_index, attestation, &list.hashes[..hash_count]))
        })
    }

    fn get_page(&mut self, feed: FeedId, known_digest: Digest, now: MonotonicTime) -> FeedPage {
        // Between two replies, lists only expire.
        let served_count = self.iter_served_lists(feed, now).count();
        let cached = self.page.take().filter(|(_, page)| page.attestations.len() == served_count);
        let entry = cached.unwrap_or_else(|| self.build_page(feed, now));
        let (digest, page) = &*self.page.insert(entry);
        let hashes = page.hashes.as_ref().filter(|_| *digest != known_digest).cloned();
        FeedPage { hashes, attestations: page.attestations.clone() }
    }

    fn build_page(&self, feed: FeedId, now: MonotonicTime) -> (Digest, FeedPage) {
        let union: BTreeSet<_> =
            self.iter_served_lists(feed, now).flat_map(|(.., hashes)| hashes).copied().collect();
        let attestations = self.iter_served_lists(feed, now).map(|(index, attestation, hashes)| {
            let held: BTreeSet<_> = hashes.iter().collect();
            let absent = (0..).zip(&union).filter(|(_, hash)| !held.contains(hash));
            (index, (attestation, absent.map(|(position, _)| position).collect()))
        });
        let attestations = attestations.collect();
        (compute_digest(&union), FeedPage { hashes: Some(union), attestations })
    }

    fn estimate_bytes(&self) -> usize {
        let hash_count: usize = self.members.values().map(|list| list.hashes.len()).sum();
        FEED_OVERHEAD_BYTES
            + hash_count * size_of::<Digest>()
            + self.envelopes.len() * (MAX_ENVELOPE_BYTES + size_of::<Digest>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refresh_interval_grows_with_the_guards() {
        let intervals_s = [0, 128, 129, 500, 5000].map(|it| compute_refresh_interval(it).as_secs());
        assert_eq!(intervals_s, [2, 2, 4, 8, 8]);
    }
}
