//! How far a recipient has read the feeds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{
    FAN_OUT, FeedId, FeedPage, FeedRequest, MAX_REQUESTED_PAGES, PERIOD_MARGIN_MS, PageError,
    VerifiedPage, compute_period, page::compute_digest,
};
use crate::directory::Directory;

/// The feeds that a recipient must still read. The default starts at genesis.
///
/// A feed leaves the cursor only when 7 members have signed its final content and the recipient has
/// tried all of it. A guard can therefore delay an envelope, but not hide it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The first period whose feeds were never opened.
    next_period: u32,
    /// The hashes of the envelopes that were tried.
    open_feeds: BTreeMap<FeedId, BTreeSet<Digest>>,
}

impl FeedCursor {
    /// Adds the feeds that may have entries at `log_time_ms`.
    pub fn open_feeds_until(&mut self, log_time_ms: u64) {
        while self.next_period <= compute_period(log_time_ms + PERIOD_MARGIN_MS) {
            let feeds = (0..FAN_OUT).map(|lane| FeedId { period: self.next_period, lane });
            self.open_feeds.extend(feeds.map(|feed| (feed, BTreeSet::new())));
            self.next_period += 1;
        }
    }

    /// Iterates over the open feeds, oldest first.
    pub fn iter_open_feeds(&self) -> impl Iterator<Item = FeedId> {
        self.open_feeds.keys().copied()
    }

    /// Selects the feeds of a scan's next request, and adds them to `visited`. Returns `None` once
    /// the scan has visited every open feed, those that [`Self::finish_page`] opened included.
    pub fn select_feeds(&self, visited: &mut BTreeSet<FeedId>) -> Option<Vec<FeedId>> {
        let unvisited = self.iter_open_feeds().filter(|&feed| visited.insert(feed));
        Some(unvisited.take(MAX_REQUESTED_PAGES).collect::<Vec<_>>())
            .filter(|feeds| !feeds.is_empty())
    }

    /// Builds the request for the pages of `feeds`, which are open.
    pub fn create_request(&self, feeds: &[FeedId]) -> FeedRequest {
        let describe_feed = |feed: &FeedId| (*feed, compute_digest(&self.open_feeds[feed]));
        FeedRequest::Pages(feeds.iter().map(describe_feed).collect())
    }

    /// Verifies the page of an open feed. `time_ms` must come from a committee, not from a guard.
    pub fn verify_page(
        &self,
        directory: &Directory,
        feed: FeedId,
        page: &FeedPage,
        time_ms: u64,
    ) -> Result<VerifiedPage, PageError> {
        page.verify(directory, feed, &self.open_feeds[&feed], time_ms)
    }

    /// Lists the envelopes of `page` that were not tried.
    pub fn list_new_envelopes(&self, page: &VerifiedPage) -> Vec<(FeedId, Digest)> {
        let new_hashes = page.hashes.difference(&self.open_feeds[&page.feed]);
        new_hashes.map(|&hash| (page.feed, hash)).collect()
    }

    /// Records an envelope as tried. Returns false if another open feed had it already.
    pub fn insert_envelope(&mut self, feed: FeedId, hash: Digest) -> bool {
        let is_repeated = self.open_feeds.values().any(|hashes| hashes.contains(&hash));
        self.open_feeds.entry(feed).or_default().insert(hash);
        !is_repeated
    }

    /// Closes the feed of `page` if that is final and all its envelopes were tried. Opens its
    /// children if it is full, and the feeds that a stale directory would hide. Returns false if an
    /// envelope was not tried, or the feed may be refusing one.
    pub fn finish_page(&mut self, page: &VerifiedPage) -> bool {
        self.open_feeds_until(page.log_time_ms);
        for &feed in &page.overflow_feeds {
            self.open_feeds.entry(feed).or_default();
        }
        let is_complete = self.list_new_envelopes(page).is_empty() && !page.is_refusing;
        if is_complete && page.is_final {
            self.open_feeds.remove(&page.feed);
        }
        is_complete
    }
}
