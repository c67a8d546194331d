//! Reads the feeds through a guard, and tries each new envelope.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::{Envelope, Identity},
    hash::Digest,
};
use tiwa_protocol::{
    directory::{PeerInfo, PeerStatus},
    link::LinkPurpose,
    overlay::select_guards,
    release::feed::{
        FeedCursor, FeedId, FeedReply, FeedRequest, MAX_FEED_MESSAGE_BYTES, MAX_REQUESTED_ENVELOPES,
    },
    time::NetworkClock,
};
use tiwa_transport::{Link, LinkOptions, LinkSender};
use tokio::{sync::Mutex, task::JoinSet};

use crate::{Client, ClientError, OpenedEnvelope, stopwatch::Stopwatch};

const FEED_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_FEED_MESSAGE_BYTES,
    max_queued_bytes: 1 << 20,
    silence_timeout: Duration::from_secs(15),
    heartbeat_interval: None,
};
/// Covers one whole reply, because single bytes reset the silence timeout.
const REPLY_TIMEOUT: Duration = Duration::from_secs(180);

/// A handoff can leave a feed without a quorum of attestations for a few seconds.
const MAX_PASS_COUNT: u32 = 3;
const PASS_DELAY_STEP: Duration = Duration::from_secs(2);

/// Scans reuse a committee's time for this long, so that polling takes few circuits.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(600);

/// The latest time that a scan got from a committee.
pub(crate) type ScanClock = Arc<Mutex<Option<(NetworkClock, Stopwatch)>>>;

/// The result of reading the feeds once.
#[derive(Clone, Debug, Default)]
pub struct FeedScan {
    /// For the next scan. It must be stored together with `opened`, which no later scan repeats.
    pub cursor: FeedCursor,
    /// The new envelopes for the caller. One that was delivered on two days occurs in two scans.
    pub opened: Vec<OpenedEnvelope>,
    /// The feed of each new envelope, by its hash.
    pub source_feeds: BTreeMap<Digest, FeedId>,
    /// The number of new envelopes, for anyone.
    pub envelope_count: usize,
    /// The feeds that no guard proved to be complete and to have capacity. Unless this is 0, an
    /// envelope may be missing.
    pub unread_feed_count: usize,
    /// The feeds that have lost too many members to confirm their content.
    pub unconfirmed_feed_count: usize,
    /// The older feeds that later steps will read. It is 0 once the scan has ended.
    pub remaining_feed_count: usize,
    /// A committee's Unix time at the end of the scan. It advances while the directory is stalled.
    pub end_time_ms: u64,
}

/// How far a scan in steps has come. The default starts a scan, and so does a finished one.
#[derive(Clone, Debug, Default)]
pub struct ScanProgress {
    /// The next step continues below this period.
    end_period: Option<u32>,
    /// The feeds that were not read completely in their latest step.
    unread_feeds: BTreeSet<FeedId>,
    unconfirmed_feeds: BTreeSet<FeedId>,
}

struct Scanner<'a> {
    client: &'a Client,
    identities: Arc<[Identity]>,
    /// From a committee, before the scan.
    time_ms: u64,
    scan: FeedScan,
    /// Of this step only.
    progress: ScanProgress,
}

impl Client {
    /// Fetches every envelope after `cursor`, and opens those for `identities`. A scan with no
    /// unread feed has every envelope that was delivered a minute before it.
    pub async fn scan_feeds(
        &self,
        cursor: FeedCursor,
        identities: &[Identity],
    ) -> Result<FeedScan, ClientError> {
        let progress = &mut ScanProgress::default();
        let mut scan = self.scan_feeds_step(cursor, identities, progress).await?;
        while scan.remaining_feed_count > 0 {
            let mut step = self.scan_feeds_step(scan.cursor, identities, progress).await?;
            step.opened.retain(|envelope| !scan.source_feeds.contains_key(&envelope.hash));
            // A later step has the earlier feed.
            scan.source_feeds.append(&mut step.source_feeds);
            step.opened.append(&mut scan.opened);
            step.envelope_count += scan.envelope_count;
            scan = FeedScan { source_feeds: scan.source_feeds, ..step };
        }
        Ok(scan)
    }

    /// Like [`Self::scan_feeds`], for the two latest days and a few of the latest other unread ones.
    /// Repeat it with the same `progress` until [`FeedScan::remaining_feed_count`] is 0. The counts of
    /// unread and unconfirmed feeds cover all steps so far.
    pub async fn scan_feeds_step(
        &self,
        mut cursor: FeedCursor,
        identities: &[Identity],
        progress: &mut ScanProgress,
    ) -> Result<FeedScan, ClientError> {
        let time_ms = self.get_scan_time_ms().await?;
        let network_clock = NetworkClock::new(time_ms, self.clock.now());
        cursor.open_feeds_until(self.network().directory().log_time_ms());
        let deferred = cursor.defer_old_feeds(progress.end_period);
        let step_feeds = BTreeSet::from_iter(cursor.iter_open_feeds());
        let mut scanner = Scanner {
            client: self,
            identities: identities.into(),
            time_ms,
            scan: FeedScan { cursor, ..FeedScan::default() },
            progress: ScanProgress { unread_feeds: step_feeds.clone(), ..ScanProgress::default() },
        };
        for pass_index in 0..MAX_PASS_COUNT {
            if !scanner.progress.unread_feeds.is_empty() {
                tokio::time::sleep(PASS_DELAY_STEP * pass_index).await;
                scanner.scan_through_guards().await;
            }
        }
        let Scanner { mut scan, progress: mut next, .. } = scanner;
        next.unread_feeds.extend(progress.unread_feeds.difference(&step_feeds));
        next.unconfirmed_feeds.extend(progress.unconfirmed_feeds.difference(&step_feeds));
        next.end_period = Some(deferred.end_period);
        scan.unread_feed_count = next.unread_feeds.len();
        scan.unconfirmed_feed_count = next.unconfirmed_feeds.len();
        scan.remaining_feed_count = deferred.count_remaining_feeds();
        scan.end_time_ms = network_clock.get_time_ms(self.clock.now());
        scan.cursor.restore_feeds(deferred);
        *progress = if scan.remaining_feed_count > 0 { next } else { ScanProgress::default() };
        Ok(scan)
    }

    async fn get_scan_time_ms(&self) -> Result<u64, ClientError> {
        // This also asks for the latest configurations, which verify the pages.
        self.connect().await?;
        let mut cached = self.scan_clock.lock().await;
        if let Some((clock, _)) = cached.filter(|(_, age)| age.is_within(MAX_CLOCK_AGE)) {
            return Ok(clock.get_time_ms(self.clock.now()));
        }
        let time_ms = self.get_network_time_ms().await?;
        *cached = Some((NetworkClock::new(time_ms, self.clock.now()), Stopwatch::start()));
        Ok(time_ms)
    }
}

impl Scanner<'_> {
    async fn scan_through_guards(&mut self) {
        let network = self.client.network();
        let guard_ids = select_guards(network.directory(), &self.client.guard_key).into_iter();
        let mut guards: Vec<_> =
            guard_ids.filter_map(|id| network.directory().get_peer(id)).collect();
        guards.sort_by_key(|guard| guard.status != PeerStatus::Active);
        for guard in guards {
            if let Some(progress) = self.scan_through_guard(guard).await {
                self.progress = progress;
            }
            if self.progress.unread_feeds.is_empty() {
                break;
            }
        }
    }

    /// Returns `None` if the connection fails.
    async fn scan_through_guard(&mut self, guard: &PeerInfo) -> Option<ScanProgress> {
        let connector = self.client.network().create_connector();
        let connection =
            connector.connect(guard.address, Some(guard.identity_key), LinkPurpose::Feed);
        let (link, sender, writer) = connection.await.ok()?.into_link(FEED_LINK);
        // A failed write must not cancel the scan between marking an envelope and trying it.
        let mut writer_task = JoinSet::new();
        writer_task.spawn(writer.run());
        let (mut link, mut visited) = ((link, sender), BTreeSet::new());
        let mut progress = ScanProgress::default();
        while let Some(feeds) = self.scan.cursor.select_feeds(&mut visited) {
            self.read_feeds(&mut link, &feeds, &mut progress).await?;
        }
        Some(progress)
    }

    /// Adds those of `feeds` that it cannot read completely to `progress`.
    async fn read_feeds(
        &mut self,
        link: &mut (Link, LinkSender),
        feeds: &[FeedId],
        progress: &mut ScanProgress,
    ) -> Option<()> {
        let request = self.scan.cursor.create_request(feeds);
        let FeedReply::Pages(pages) = send_request(link, &request).await? else { return None };
        // The pages may be signed in configurations that started while the guard collected them.
        self.client.connect().await.ok()?;
        let (network, cursor) = (self.client.network(), &self.scan.cursor);
        let pages: Vec<_> = (feeds.iter().zip(&pages))
            .filter_map(|(&feed, page)| {
                cursor.verify_page(network.directory(), feed, page, self.time_ms).ok()
            })
            .collect();
        let missing: Vec<_> =
            pages.iter().flat_map(|page| cursor.list_new_envelopes(page)).collect();
        for items in missing.chunks(MAX_REQUESTED_ENVELOPES) {
            let request = FeedRequest::Envelopes(items.to_vec());
            let FeedReply::Envelopes(envelopes) = send_request(link, &request).await? else {
                return None;
            };
            let received: BTreeMap<_, _> =
                envelopes.into_iter().map(|envelope| (envelope.compute_hash(), envelope)).collect();
            let mut new_envelopes = Vec::new();
            for &(feed, hash) in items {
                if let Some(envelope) = received.get(&hash)
                    && self.scan.cursor.insert_envelope(feed, hash)
                {
                    new_envelopes.push(envelope.clone());
                    self.scan.source_feeds.entry(hash).or_insert(feed);
                }
            }
            self.scan.envelope_count += new_envelopes.len();
            self.scan.opened.extend(open_envelopes(&new_envelopes, &self.identities).await);
        }
        progress.unread_feeds.extend(feeds);
        for page in &pages {
            progress.unconfirmed_feeds.extend(page.is_unconfirmed.then_some(page.feed));
            if self.scan.cursor.finish_page(page) {
                progress.unread_feeds.remove(&page.feed);
            }
        }
        Some(())
    }
}

async fn send_request(
    (link, sender): &mut (Link, LinkSender),
    request: &FeedRequest,
) -> Option<FeedReply> {
    sender.send_message(encode(request));
    decode(&tokio::time::timeout(REPLY_TIMEOUT, link.receive_message()).await.ok()?.ok()?).ok()
}

/// Tries `envelopes` on all cores.
async fn open_envelopes(
    envelopes: &[Envelope],
    identities: &Arc<[Identity]>,
) -> Vec<OpenedEnvelope> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut tasks = Vec::new();
    for chunk in envelopes.chunks(envelopes.len().div_ceil(core_count).max(64)) {
        let (chunk, identities) = (chunk.to_vec(), identities.clone());
        tasks.push(tokio::task::spawn_blocking(move || {
            let open_envelope = |envelope: &Envelope| {
                let grant = envelope.open(&identities)?;
                Some(OpenedEnvelope { hash: envelope.compute_hash(), grant })
            };
            chunk.iter().filter_map(open_envelope).collect::<Vec<_>>()
        }));
    }
    let results = join_all(tasks).await.into_iter();
    results.flat_map(|result| result.expect("opening an envelope does not panic")).collect()
}
