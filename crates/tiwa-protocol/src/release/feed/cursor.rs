//! How far a recipient has read the feeds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{
    FAN_OUT, FeedId, FeedPage, FeedRequest, MAX_REQUESTED_PAGES, PERIOD_MARGIN_MS, PageError,
    VerifiedPage, compute_period, page::compute_digest,
};
use crate::directory::Directory;

/// Every step of a scan reads the latest periods, whose feeds can still grow.
const RECENT_PERIOD_COUNT: u32 = 2;
/// The further periods of the first step, which then needs one request for pages.
const FIRST_STEP_PERIOD_COUNT: usize = 2;
/// The further periods of a later step. A new release waits for at most one step.
const STEP_PERIOD_COUNT: usize = 10;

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

/// The feeds that one step of a scan leaves to later ones.
#[must_use]
pub struct DeferredFeeds {
    feeds: BTreeMap<FeedId, BTreeSet<Digest>>,
    /// The next step continues below this period.
    pub end_period: u32,
}

impl DeferredFeeds {
    /// Counts the feeds that no step of this scan has tried.
    pub fn count_remaining_feeds(&self) -> usize {
        self.feeds.keys().take_while(|feed| feed.period < self.end_period).count()
    }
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

    /// Keeps only the feeds of one step: the recent ones, and those of the latest periods below the
    /// previous step's `end_period`. The cursor must not be stored before [`Self::restore_feeds`].
    pub fn defer_old_feeds(&mut self, end_period: Option<u32>) -> DeferredFeeds {
        let recent_period = self.next_period.saturating_sub(RECENT_PERIOD_COUNT);
        let step_count = end_period.map_or(FIRST_STEP_PERIOD_COUNT, |_| STEP_PERIOD_COUNT);
        let end_period = end_period.unwrap_or(recent_period);
        let periods = self.iter_open_feeds().map(|feed| feed.period);
        let periods = BTreeSet::from_iter(periods.filter(|&period| period < end_period));
        let start_period = periods.into_iter().nth_back(step_count - 1).unwrap_or(0);
        let feeds = self.open_feeds.extract_if(.., |feed, _| {
            feed.period < recent_period && !(start_period..end_period).contains(&feed.period)
        });
        DeferredFeeds { feeds: feeds.collect(), end_period: start_period }
    }

    /// Ends a step.
    pub fn restore_feeds(&mut self, mut deferred: DeferredFeeds) {
        self.open_feeds.append(&mut deferred.feeds);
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

#[cfg(test)]
mod tests {
    use super::{super::PERIOD_MS, *};

    #[test]
    fn steps_read_the_recent_feeds_and_each_other_one_once_although_none_closes() {
        let (mut cursor, mut end_period) = (FeedCursor::default(), None);
        cursor.open_feeds_until(365 * PERIOD_MS);
        let (whole, mut old_feeds) = (cursor.clone(), Vec::new());
        while end_period != Some(0) {
            let deferred = cursor.defer_old_feeds(end_period);
            let (recent, old): (Vec<_>, Vec<_>) =
                cursor.iter_open_feeds().partition(|it| it.period >= 364);
            assert_eq!(recent.len(), 32);
            assert!(old.len() <= if end_period.is_none() { 32 } else { 160 });
            old_feeds.extend(old.into_iter().rev());
            assert_eq!(deferred.count_remaining_feeds() + old_feeds.len(), 364 * 16);
            end_period = Some(deferred.end_period);
            cursor.restore_feeds(deferred);
            assert_eq!(cursor, whole);
        }
        assert!(old_feeds.into_iter().rev().eq(whole.iter_open_feeds().take(364 * 16)));
    }
}
