//! Postpones all of an owner's releases. A failure of one record never stops the others.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    future::pending,
    ops::Range,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use tiwa_protocol::release::MAX_LEAD_MS;
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    ReleaseInfo, ReleaseReport, Vault, VaultError,
    deadlines::CheckInSchedule,
    index::{Index, Intent, derive_record_index},
    lock_list::CachedLock,
    outage::{OUTAGE_TIMEOUT, Outage},
    release_index::ReleaseEntries,
    release_visit::{Target, Visit},
    remote::MAX_CONCURRENT_READS,
};
use crate::Client;

const FIRST_REMINDER_DELAY: Duration = Duration::from_secs(10);
/// With a spread, the interval is a tenth of that if it is longer.
const MIN_REMINDER_INTERVAL: Duration = Duration::from_secs(30);
/// No check-in is delayed further if the network's time or the release index takes longer to read.
const SCHEDULE_VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between reads of the release index while a check-in is delayed.
const INDEX_POLL_INTERVAL_MS: Range<u64> = 5000..8000;
/// A read that takes longer on an idle link probably lacks a quorum, and no longer counts against
/// the concurrent reads.
const MAX_READ_PERMIT_DURATION: Duration = Duration::from_secs(5);

/// The timing of [`Vault::check_in_with`].
#[derive(Clone, Copy, Debug)]
pub struct CheckInOptions {
    /// The releases that this device knows are postponed at random times within this, or within 1% of
    /// the time until the earliest of their deadlines if that is less. The default is 0.
    pub spread: Duration,
    /// No retry starts later than this after a release's first failure. The default is 10 minutes.
    pub retry_timeout: Duration,
    /// A Unix time, at most 10 years away, before which no release then fires, except at its final
    /// deadline. Later check-ins count from their own time again, and bring no deadline forward.
    pub until_ms: Option<u64>,
}

impl Default for CheckInOptions {
    fn default() -> Self {
        Self { spread: Duration::ZERO, retry_timeout: OUTAGE_TIMEOUT, until_ms: None }
    }
}

/// An event of a running check-in.
pub enum CheckInProgress {
    /// This release's check-in is saved. It has no `terms` yet.
    Saved(Box<ReleaseInfo>),
    /// The release index is incomplete or unreadable, so every record is being read.
    Scanning,
    /// Sent at the first failure that is retried, after 10 s, and then periodically.
    StillTrying {
        /// The message of the latest such failure.
        last_error: Option<String>,
    },
}

type ProgressHandler<'a> = &'a (dyn Fn(CheckInProgress) + Sync);

/// Holds a permit until it is dropped, or the link is idle after [`MAX_READ_PERMIT_DURATION`].
pub struct ReadPermit {
    _holder: JoinSet<()>,
}

/// What the tasks of one check-in or listing share.
pub struct Pass<'a> {
    /// As of the start. It may lack the records that have no release.
    pub cache: Index,
    pub is_check_in: bool,
    /// As in [`CheckInOptions`].
    pub until_ms: Option<u64>,
    /// Bounds the concurrent reads. A delayed check-in holds no permit.
    read_permits: Arc<Semaphore>,
    /// Has one receiver for each task that is using the network.
    activities: watch::Sender<()>,
    activity_started: Notify,
    retry_timeout: Duration,
    on_progress: ProgressHandler<'a>,
    last_error: Mutex<Option<String>>,
}

impl<'a> Pass<'a> {
    pub fn new(
        cache: Index,
        is_check_in: bool,
        retry_timeout: Duration,
        on_progress: ProgressHandler<'a>,
    ) -> Self {
        let read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        let last_error = Mutex::default();
        let (activities, activity_started) = (watch::Sender::new(()), Notify::new());
        Self {
            cache,
            is_check_in,
            until_ms: None,
            read_permits,
            activities,
            activity_started,
            retry_timeout,
            on_progress,
            last_error,
        }
    }

    /// Returns a pass with the same settings, for the records of another seed.
    pub fn fork(&self, cache: Index) -> Self {
        let pass = Self::new(cache, self.is_check_in, self.retry_timeout, self.on_progress);
        Self { until_ms: self.until_ms, ..pass }
    }

    /// A listing changes no release, and does not retry.
    pub fn for_listing(cache: Index) -> Self {
        Self::new(cache, false, Duration::ZERO, &|_| {})
    }

    /// It does not retry.
    pub fn for_single_check_in() -> Self {
        Self::new(Index::default(), true, Duration::ZERO, &|_| {})
    }

    /// Returns how far a check-in at the Unix time `time_ms` must be dated ahead.
    pub fn compute_lead_ms(&self, time_ms: u64, interval_ms: u64) -> u64 {
        let lead_ms =
            self.until_ms.unwrap_or(0).saturating_sub(time_ms.saturating_add(interval_ms));
        lead_ms.min(MAX_LEAD_MS)
    }

    pub async fn acquire_read_permit(&self, client: &Client) -> ReadPermit {
        let permit = self.read_permits.clone().acquire_owned().await;
        let (mut holder, link_activity) = (JoinSet::new(), client.link_activity.clone());
        holder.spawn(async move {
            sleep(MAX_READ_PERMIT_DURATION).await;
            link_activity.wait_until_idle().await;
            drop(permit);
        });
        ReadPermit { _holder: holder }
    }

    /// Pauses the chunk transfers of a check-in's device until the result is dropped.
    pub fn start_activity(&self) -> watch::Receiver<()> {
        self.activity_started.notify_one();
        self.activities.subscribe()
    }

    pub fn report_progress(&self, progress: CheckInProgress) {
        (self.on_progress)(progress);
    }

    pub fn create_outage(&self) -> Outage {
        Outage::with_timeout(self.retry_timeout)
    }

    /// Returns when the next attempt is due, or returns `error` if there is none.
    pub async fn wait_for_retry(
        &self,
        outage: &mut Outage,
        error: VaultError,
    ) -> Result<(), VaultError> {
        let message = error.to_string();
        let delay = outage.record_failure(error)?;
        let previous =
            self.last_error.lock().unwrap_or_else(PoisonError::into_inner).replace(message);
        if previous.is_none() {
            self.report_still_trying();
        }
        // Otherwise the retries of an owner's releases would reach their committees together.
        sleep(delay.mul_f64(rand::random_range(0.5..1.5))).await;
        Ok(())
    }

    /// Repeats `attempt` as [`Self::wait_for_retry`] allows.
    pub async fn repeat_until_answered<T, Attempt: Future<Output = Result<T, VaultError>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, VaultError> {
        let mut outage = self.create_outage();
        loop {
            match attempt().await {
                Err(error) => self.wait_for_retry(&mut outage, error).await?,
                result => return result,
            }
        }
    }

    fn report_still_trying(&self) {
        let last_error = self.last_error.lock().unwrap_or_else(PoisonError::into_inner).clone();
        self.report_progress(CheckInProgress::StillTrying { last_error });
    }

    async fn send_reminders(&self, interval: Duration) -> Infallible {
        sleep(FIRST_REMINDER_DELAY).await;
        loop {
            self.report_still_trying();
            sleep(interval).await;
        }
    }
}

impl Vault {
    /// Postpones every pending release, those of other devices included, to its interval from now.
    /// All are postponed only if no state is an error and [`ReleaseReport::is_complete`]. In an
    /// outage it retries for 10 minutes.
    ///
    /// It has its own connection, and pauses the chunk transfers of every process on this state,
    /// except while it only waits for a [`CheckInOptions::spread`].
    pub async fn check_in(&self) -> Result<ReleaseReport, VaultError> {
        self.check_in_with(CheckInOptions::default(), |_| {}).await
    }

    /// Like [`Self::check_in`], with other timing, and reports each event as it happens.
    pub async fn check_in_with(
        &self,
        options: CheckInOptions,
        on_progress: impl Fn(CheckInProgress) + Sync,
    ) -> Result<ReleaseReport, VaultError> {
        let report = self.check_in_without_acknowledging(options, on_progress).await?;
        // After a disk error, the next check-in reports them again.
        let _ = self.acknowledge_firings(&report.list_reportable_firings());
        Ok(report)
    }

    /// Like [`Self::check_in_with`], for a caller that can still fail to show the report. Each firing
    /// stays new until [`Self::acknowledge_firings`].
    pub async fn check_in_without_acknowledging(
        &self,
        options: CheckInOptions,
        on_progress: impl Fn(CheckInProgress) + Sync,
    ) -> Result<ReleaseReport, VaultError> {
        match options.until_ms.map(|it| it.checked_sub(self.estimate_network_time_ms())) {
            Some(None) => return Err(VaultError::DeadlinePassed),
            Some(Some(delay_ms)) if delay_ms > MAX_LEAD_MS => {
                return Err(VaultError::DeadlineTooFar);
            }
            _ => {}
        }
        // Without the cache, the release index names every release, as on a new device.
        let cache = self.state.load_releases([]).unwrap_or_default();
        let pass = Pass::new(cache, true, options.retry_timeout, &on_progress);
        let pass = Pass { until_ms: options.until_ms, ..pass };
        let vault = self.fork_connection();
        let _activity = options.spread.is_zero().then(|| pass.start_activity());
        let mut report = tokio::select! {
            biased;
            never = self.pause_transfers_during_activities(&pass) => match never {},
            report = Box::pin(vault.visit_releases_of_both_seeds(&pass, options.spread)) => report,
            never = pass.send_reminders(MIN_REMINDER_INTERVAL.max(options.spread / 10)) => match never {},
        };
        // The checkpoint is only a cache, and a full disk must not hide the outcome.
        let _ = vault.close().await;
        self.store_reported_names(&report);
        self.clear_unstorable_firings(&mut report);
        Ok(report)
    }

    async fn pause_transfers_during_activities(&self, pass: &Pass<'_>) -> Infallible {
        loop {
            pass.activity_started.notified().await;
            tokio::select! {
                never = self.pause_transfers() => match never {},
                () = pass.activities.closed() => {}
            }
        }
    }

    /// The releases that this device knows do not wait for the release index, and no check-in waits
    /// for a write of that index or the download of a record.
    pub(super) async fn visit_releases(&self, pass: &Pass<'_>, spread: Duration) -> ReleaseReport {
        self.store_own_terms(&pass.cache);
        let schedule = &CheckInSchedule::new(self.list_cached_deadlines(&pass.cache), spread);
        let (known_targets, entries_read) =
            (self.list_known_targets(pass, schedule), &Notify::new());
        let (sender, mut found_targets) = mpsc::unbounded_channel();
        let known_names = known_targets.iter().map(|target| target.name.clone());
        let names = Mutex::new(BTreeSet::from_iter(known_names));
        // Dropping this closure ends `found_targets`.
        let add_targets = move |mut entries: ReleaseEntries| {
            schedule.apply_entries(&entries);
            entries_read.notify_one();
            let mut names = names.lock().unwrap_or_else(PoisonError::into_inner);
            entries.retain(|name, _| names.insert(name.clone()));
            let release_count = names.len();
            for (name, entry) in entries {
                let interval_ms = entry.interval_ms;
                let _ = sender.send(Target { interval_ms, ..Target::new(name, release_count) });
            }
        };
        let cached_locks = &self.load_cached_locks();
        let known_count = known_targets.len();
        let visit_known_locks = self.visit_cached_locks(
            pass,
            cached_locks.values().cloned().collect(),
            (spread, known_count),
        );
        let discover = async move {
            let activity = pass.start_activity();
            let discovery = self.discover_releases(pass, &add_targets).await;
            drop((activity, add_targets));
            if discovery.error.is_some() {
                schedule.cancel_delays();
            }
            let found = discovery.locks.iter().filter(|&(record_id, entry)| {
                cached_locks.get(record_id).is_none_or(|cached| {
                    cached.entry.compute_final_deadline_ms() < entry.compute_final_deadline_ms()
                })
            });
            let found = found.map(|(_, entry)| CachedLock::new(entry.clone())).collect();
            (self.visit_cached_locks(pass, found, (Duration::ZERO, known_count)).await, discovery)
        };
        let visits = stream::iter(known_targets)
            .chain(stream::poll_fn(move |context| found_targets.poll_recv(context)))
            .map(|target: Target| async move {
                if target.is_scheduled {
                    schedule.wait_until_due(&target.name).await;
                }
                let _activity = pass.start_activity();
                self.visit_until_answered(pass, target).await
            })
            .buffer_unordered(usize::MAX)
            .collect::<Vec<Visit>>();
        let (mut visits, mut lock_visits, (found_locks, mut discovery)) = tokio::select! {
            biased;
            results = async { tokio::join!(visits, Box::pin(visit_known_locks), Box::pin(discover)) } => results,
            never = self.verify_schedule(schedule, entries_read), if pass.is_check_in && schedule.has_delay() => match never {},
        };
        let _activity = pass.start_activity();
        Box::pin(self.repeat_outdated_visits(pass, &mut visits)).await;
        let key_result = match discovery.index.as_ref().filter(|_| pass.is_check_in) {
            Some(index) => Box::pin(self.reconcile_key(pass, index, &mut visits)).await,
            None => Ok(()),
        };
        for visit in &mut visits {
            self.resolve_release_intent(pass, visit, discovery.index.as_ref());
        }
        let versions: Vec<_> = visits.iter().map(Visit::to_version).collect();
        let listed_locks = discovery.index.as_ref().map(|index| index.locks.clone());
        let (mut report, index_result) = tokio::join!(
            self.build_report(&pass.cache, visits),
            self.reconcile_release_index(&mut discovery, &versions)
        );
        lock_visits.extend(found_locks);
        let index_result =
            index_result.and(Box::pin(self.reconcile_locks(listed_locks, &lock_visits)).await);
        report.add_locks(self.report_locks(lock_visits));
        ReleaseReport {
            has_lost_entries: discovery.has_lost_entries(),
            discovery_error: discovery.error,
            index_error: index_result.err(),
            key_error: key_result.err(),
            ..report
        }
    }

    /// Applies a random committee's time to `schedule`, and cancels its delays unless that time and
    /// `entries_read` arrive promptly. It then polls the release index, which shows a release that
    /// another device shortens. Reading the releases instead would let members relate them.
    async fn verify_schedule(
        &self,
        schedule: &CheckInSchedule,
        entries_read: &Notify,
    ) -> Infallible {
        let verification = async {
            schedule.apply_network_time(self.client.get_network_time_ms().await.ok()?);
            entries_read.notified().await;
            Some(())
        };
        if self.client.connect().await.is_err()
            || timeout(SCHEDULE_VERIFICATION_TIMEOUT, verification).await != Ok(Some(()))
        {
            schedule.cancel_delays();
        }
        loop {
            sleep(Duration::from_millis(rand::random_range(INDEX_POLL_INTERVAL_MS))).await;
            if !schedule.has_delay() {
                return pending().await;
            }
            match timeout(SCHEDULE_VERIFICATION_TIMEOUT, self.read_release_index()).await {
                Ok(Ok(stored)) => schedule.apply_entries(&stored.index.entries),
                _ => schedule.cancel_delays(),
            }
        }
    }

    /// Lists the cached releases in the order of their deadlines, then the fired ones, those that an
    /// interrupted [`Self::set_release`] may have set, and the seen ones that are no longer cached.
    fn list_known_targets(&self, pass: &Pass<'_>, schedule: &CheckInSchedule) -> Vec<Target> {
        let names = schedule.list_names();
        let release_count = names.len();
        let scheduled = names.into_iter().map(|name| Target {
            is_scheduled: pass.is_check_in,
            ..Target::new(name, release_count)
        });
        let unscheduled = pass.cache.records.iter().filter_map(|(&record_index, record)| {
            let is_set_unresolved = record.as_release().is_none()
                && pass.cache.intents.contains(&Intent::for_release(record_index));
            record.get_name().filter(|_| is_set_unresolved || record.is_fired()).map(str::to_owned)
        });
        let unscheduled =
            unscheduled.chain(self.list_uncached_seen_names(&pass.cache)).map(|name| {
                let record_index = derive_record_index(&self.seed, &name);
                let interval_ms = self.find_seen_interval_ms(record_index).unwrap_or_default();
                Target { interval_ms, ..Target::new(name, release_count + 1) }
            });
        scheduled.chain(unscheduled).collect()
    }
}
