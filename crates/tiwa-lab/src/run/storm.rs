//! The recipients of a release storm: they poll their guards, try to collect early, and collect.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tiwa_client::{Client, FeedCursor, Identity, Secret};
use tiwa_crypto::hash::Digest;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    user_releases::{RELEASE_INTERVAL_MS, Release, get_unix_time_ms},
    users::Users,
};
use crate::{
    checker::MAX_RELEASE_DELAY_MS,
    history::ReleaseEvent,
    release_report::{FullScan, ReleaseSummary},
    schedule::{ScheduledRelease, count_recipients},
    workload::Workload,
};

/// Each poller holds one more connection during a scan.
const MAX_POLLER_COUNT: usize = 200;
const USERS_PER_POLLER: usize = 8;
const RECIPIENT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// For the pollers that no release names. They fetch every envelope, and skip the decryption.
const UNNAMED_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// About this many releases are tried before their deadline, and collected as soon as they arrive.
const SAMPLE_COUNT: usize = 200;
/// The early attempts start up to this long before the deadline.
const MAX_EARLY_MARGIN_MS: u64 = 4000;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The releases of one run.
pub struct Storm {
    users: Arc<Users>,
    releases: Vec<ScheduledRelease>,
    /// By recipient ID.
    identities: Vec<Identity>,
    poller_count: usize,
    is_stopped: AtomicBool,
}

/// Each task returns the delay of the sampled releases that it tried to collect.
pub type RecipientTasks = JoinSet<Vec<Option<Duration>>>;

/// Returns the number of clients that poll the feeds.
pub fn count_pollers(workload: &Workload) -> usize {
    let count =
        (workload.users / USERS_PER_POLLER).clamp(count_recipients(workload), MAX_POLLER_COUNT);
    workload.release_storm.map_or(0, |_| count)
}

pub async fn sleep_until_unix_time(time_ms: u64) {
    sleep(Duration::from_millis(time_ms.saturating_sub(get_unix_time_ms()))).await;
}

impl Storm {
    pub fn new(
        users: Arc<Users>,
        releases: Vec<ScheduledRelease>,
        workload: &Workload,
        poller_count: usize,
    ) -> Self {
        let identities = (0..count_recipients(workload))
            .map(|_| Identity::derive(&Secret::generate(&mut rand::rng())))
            .collect();
        Self { users, releases, identities, poller_count, is_stopped: AtomicBool::new(false) }
    }

    /// Fixes the storm's deadlines for a timed part that starts at `start_ms`, or for `None` those
    /// of the releases that are never due. Returns the record indexes and content sizes to write.
    pub fn plan_releases(&self, start_ms: Option<u64>) -> Vec<(usize, usize)> {
        let plan_release = |scheduled: &ScheduledRelease| {
            let deadline_ms = match (start_ms, scheduled.deadline_offset) {
                (Some(start_ms), Some(offset)) => start_ms + offset.as_millis() as u64,
                (None, None) => get_unix_time_ms() + RELEASE_INTERVAL_MS,
                _ => return None,
            };
            let ids = scheduled.recipient_ids.iter();
            let identities = ids.map(|&id| (id as u64, self.identities[id].clone())).collect();
            let release = Release { deadline_ms, identities, ..Release::default() };
            self.users.plan_release(scheduled.record_index, release);
            Some((scheduled.record_index, scheduled.content_bytes))
        };
        self.releases.iter().filter_map(plan_release).collect()
    }

    /// Iterates over the releases whose first deadline is in the timed part.
    pub fn iter_storm_releases(&self) -> impl Iterator<Item = &ScheduledRelease> {
        self.releases.iter().filter(|release| release.deadline_offset.is_some())
    }

    fn read_release<T>(&self, record_index: usize, read: impl FnOnce(&Release) -> T) -> T {
        read(&self.users.lock_release(record_index).expect("the release was planned"))
    }

    /// Starts the pollers and the early attempts. Every release must have been written.
    pub fn start_recipients(self: &Arc<Self>) -> RecipientTasks {
        let (mut tasks, mut records) = (JoinSet::new(), BTreeMap::new());
        let sample_step = self.iter_storm_releases().count().div_ceil(SAMPLE_COUNT);
        for (position, scheduled) in self.iter_storm_releases().enumerate() {
            let (record_index, is_sampled) = (scheduled.record_index, position % sample_step == 0);
            let policy = self.read_release(record_index, |release| {
                release.written.as_ref().expect("the release was written").0
            });
            let collector_id = is_sampled.then_some(scheduled.recipient_ids[0]);
            records.insert(policy.envelope_hash, (record_index, collector_id));
            if is_sampled {
                let margin_ms = rand::random_range(MAX_EARLY_MARGIN_MS / 4..=MAX_EARLY_MARGIN_MS);
                let users = self.users.clone();
                tasks.spawn(async move {
                    sleep_until_unix_time(policy.first_deadline_ms - margin_ms).await;
                    // The checker judges the recorded outcome.
                    let _ = users.collect_release(record_index, false).await;
                    Vec::new()
                });
            }
        }
        let records = Arc::new(records);
        for poller_id in 0..self.poller_count {
            tasks.spawn(self.clone().poll_feeds(poller_id, records.clone()));
        }
        tasks
    }

    /// `records` has each envelope's record index, and the recipient that collects it at once.
    async fn poll_feeds(
        self: Arc<Self>,
        poller_id: usize,
        records: Arc<BTreeMap<Digest, (usize, Option<usize>)>>,
    ) -> Vec<Option<Duration>> {
        let identities = self.identities.get(poller_id..=poller_id).unwrap_or_default();
        let interval =
            if identities.is_empty() { UNNAMED_POLL_INTERVAL } else { RECIPIENT_POLL_INTERVAL };
        let (id, client) = (poller_id as u64, self.users.get_client(poller_id));
        let (mut cursor, mut collections) = (FeedCursor::default(), JoinSet::new());
        sleep(interval.mul_f64(rand::random())).await;
        while !self.is_stopped.load(Relaxed) {
            let result = self.users.scan_feeds((id, client), cursor.clone(), id, identities).await;
            if let Ok(scan) = result {
                cursor = scan.cursor;
                for opened in scan.opened {
                    let Some(&(record_index, collector_id)) = records.get(&opened.hash) else {
                        continue;
                    };
                    self.users.update_release(record_index, |release| {
                        release.received_times_ms.entry(id).or_insert_with(get_unix_time_ms);
                    });
                    if collector_id == Some(poller_id) {
                        collections.spawn(self.clone().measure_collection(record_index));
                    }
                }
            }
            sleep(interval).await;
        }
        collections.join_all().await
    }

    /// Returns the time from the deadline until the recipient had the content.
    async fn measure_collection(self: Arc<Self>, record_index: usize) -> Option<Duration> {
        while self.users.collect_release(record_index, false).await != Ok(true) {
            if self.is_stopped.load(Relaxed) {
                return None;
            }
            sleep(RETRY_INTERVAL).await;
        }
        let deadline_ms = self.read_release(record_index, |release| release.deadline_ms);
        Some(Duration::from_millis(get_unix_time_ms().saturating_sub(deadline_ms)))
    }

    /// Waits until every due release has arrived or is missed, and then stops the recipients.
    /// Returns what they measured. Every quorum was reachable from the Unix time `quorum_since_ms`.
    pub async fn stop_recipients(
        &self,
        tasks: RecipientTasks,
        quorum_since_ms: u64,
    ) -> ReleaseSummary {
        let is_pending = |scheduled: &&ScheduledRelease| {
            self.read_release(scheduled.record_index, |release| {
                let limit_ms = release.deadline_ms.max(quorum_since_ms) + MAX_RELEASE_DELAY_MS;
                (!scheduled.is_cancelled || !release.received_times_ms.is_empty())
                    && release.compute_delay().is_none()
                    && get_unix_time_ms() <= limit_ms
            })
        };
        let count_pending = || self.iter_storm_releases().filter(is_pending).count();
        if let pending_count @ 1.. = count_pending() {
            eprintln!("waiting up to 10 minutes for {pending_count} releases");
        }
        while count_pending() > 0 {
            sleep(RETRY_INTERVAL).await;
        }
        let full_scan = if self.poller_count > 0 { self.measure_full_scan().await } else { None };
        self.is_stopped.store(true, Relaxed);
        let collection_delay = tasks.join_all().await.into_iter().flatten().collect();
        for release in &self.releases {
            let (event, time) =
                (ReleaseEvent::PollingEnded { quorum_since_ms }, self.users.origin.elapsed());
            self.users.log_release_event(release.record_index, time, event, None);
        }
        ReleaseSummary {
            collection_delay,
            full_scan,
            poller_count: self.poller_count,
            ..Default::default()
        }
    }

    /// Reads the feeds from genesis on a new device of recipient 0.
    async fn measure_full_scan(&self) -> Option<FullScan> {
        let seed = Secret::generate(&mut rand::rng());
        let (client, start) =
            (Client::new(self.users.get_client(0).network(), &seed), Instant::now());
        let device = (self.poller_count as u64, &client);
        let scan = self.users.scan_feeds(device, FeedCursor::default(), 0, &self.identities[..1]);
        let scan = scan
            .await
            .inspect_err(|error| eprintln!("warning: the full scan failed: {error}"))
            .ok()?;
        Some(FullScan {
            duration_s: start.elapsed().as_secs_f64(),
            envelope_count: scan.envelope_count,
            unread_feed_count: scan.unread_feed_count,
        })
    }

    /// Adds the counts and delays to `summary`, after the final collections. Returns the delay of
    /// each due release.
    pub fn count_outcomes(&self, summary: &mut ReleaseSummary) -> Vec<Option<Duration>> {
        let mut delays = Vec::new();
        for scheduled in self.iter_storm_releases() {
            self.read_release(scheduled.record_index, |release| {
                let has_fired = release.is_collected || !release.received_times_ms.is_empty();
                summary.fired += usize::from(has_fired);
                if release.has_saved_check_in {
                    summary.cancelled += 1;
                } else if scheduled.is_cancelled && !has_fired {
                    summary.undecided += 1;
                } else {
                    delays.push(release.compute_delay());
                }
            });
        }
        summary.due = delays.len();
        summary.delay = delays.iter().copied().collect();
        let sample = summary.collection_delay;
        let sample_max_ms = if sample.count == 0 { Some(0.0) } else { sample.max_ms };
        summary.max_delay_s =
            summary.delay.max_ms.zip(sample_max_ms).map(|(all, sampled)| all.max(sampled) / 1000.0);
        delays
    }
}
