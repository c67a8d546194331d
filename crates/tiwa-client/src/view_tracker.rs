//! Follows the updates that a guard pushes, and starts operations only with a current view.
//!
//! An operation that started with an old view would restart only if its own shard had changed, and
//! its link would show that.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_protocol::{
    directory::{PeerId, ViewDownload, ViewPart},
    overlay::UpdatePacer,
    time::MonotonicTime,
};
use tiwa_transport::Clock;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{NetworkView, guard_finder::GuardFinder, view_download::fetch_standby_view};

/// An operation waits this long, and the link's delay, for an update on a link without long messages.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(2);
/// On a slow link, an update waits behind the messages of over this length.
const LONG_MESSAGE_BYTES: usize = 1024;
/// Long messages extend an operation's wait for an update to at most this.
const MAX_UPDATE_TIMEOUT: Duration = Duration::from_secs(20);
/// A later timer shows that the client lacks CPU time. The update may then wait in its own queues, as
/// behind a long message, and asking a standby would only add work.
const MAX_OWN_LAG: Duration = Duration::from_millis(100);
/// In addition to the link's delay. It covers the first attempts at both standby guards.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(3);
/// An idle client verifies its updates once they exceed this. Two minutes bring about 150 kB.
const MAX_UNVERIFIED_BYTES: usize = 512 << 10;

/// The directory updates of one guard connection. `Start` identifies an operation that has yet to start.
pub struct ViewTracker<Start> {
    guard_id: PeerId,
    link_delay: Duration,
    clock: Clock,
    pacer: UpdatePacer,
    /// Each part with its arrival time, until [`NetworkView::update_delay`] has passed.
    arrived_parts: VecDeque<(Instant, Vec<u8>)>,
    /// The parts after `unverified`. Decoded, each would occupy dozens of allocations while the client is idle.
    encoded_parts: Vec<Vec<u8>>,
    encoded_bytes: usize,
    unverified: ViewDownload,
    /// Whether the latest part ends an update.
    is_complete: bool,
    /// When the first part of the latest update arrived.
    received_at: Instant,
    /// When its last part arrived. The pacer counts from then, however late the update is verified.
    completed_at: MonotonicTime,
    /// Whether the guard has announced or begun an update that has not arrived.
    is_update_due: bool,
    starts: Vec<Start>,
    /// When the oldest of `starts` was queued.
    waiting_since: Instant,
    long_message_at: Instant,
    /// Whether the guard has acknowledged a renewal since `waiting_since`. Its update precedes that.
    is_acknowledged: bool,
    standby_query: Option<BoxFuture<'static, Option<Arc<NetworkView>>>>,
}

/// How a wait for the guard's update has ended without one.
#[derive(PartialEq, Eq)]
pub enum UpdateTimeout {
    /// The client has published the later epoch of a standby guard.
    GuardIsBehind,
    /// The waiting operations may start with the client's epoch.
    NoLaterEpoch,
}

impl<Start> ViewTracker<Start> {
    /// Starts at `network`, which the first update of the connection has produced.
    pub fn new(
        network: &NetworkView,
        guard_id: PeerId,
        link_delay: Duration,
        clock: Clock,
    ) -> Self {
        // On a slow link, the log has advanced by many seconds during that update.
        let started_at =
            MonotonicTime(clock.now().0.saturating_sub(network.age.received_at().elapsed()));
        Self {
            guard_id,
            link_delay,
            clock,
            pacer: UpdatePacer::new(network.directory().log_time_ms(), started_at),
            arrived_parts: VecDeque::new(),
            encoded_parts: Vec::new(),
            encoded_bytes: 0,
            unverified: ViewDownload::default(),
            is_complete: true,
            received_at: Instant::now(),
            completed_at: clock.now(),
            is_update_due: false,
            starts: Vec::new(),
            waiting_since: Instant::now(),
            long_message_at: Instant::now(),
            is_acknowledged: false,
            standby_query: None,
        }
    }

    /// The caller renews the subscription.
    pub fn queue_start(&mut self, start: Start) {
        if self.starts.is_empty() {
            (self.waiting_since, self.is_acknowledged) = (Instant::now(), false);
        }
        self.starts.push(start);
    }

    pub fn has_starts(&self) -> bool {
        !self.starts.is_empty()
    }

    /// Removes the operations that may start with `network`. It follows [`Self::verify_updates`].
    pub fn take_ready_starts(&mut self, network: &NetworkView) -> Vec<Start> {
        if self.is_update_due || !network.age.is_current(Instant::now()) {
            return Vec::new();
        }
        self.standby_query = None;
        std::mem::take(&mut self.starts)
    }

    /// Returns the operations that have not started.
    pub fn close(self) -> impl Iterator<Item = Start> {
        self.starts.into_iter()
    }

    /// Notes the arrival of any message.
    pub fn record_message(&mut self, byte_count: usize) {
        if byte_count > LONG_MESSAGE_BYTES {
            self.long_message_at = Instant::now();
        }
    }

    pub fn handle_acknowledgement(&mut self) {
        self.is_acknowledged = true;
    }

    pub fn handle_outdated_notice(&mut self) {
        self.is_update_due = true;
    }

    /// Keeps a part for [`Self::verify_updates`], which must follow.
    pub fn handle_part(&mut self, part: Vec<u8>) {
        self.arrived_parts.push_back((Instant::now(), part));
    }

    fn add_part(&mut self, part: Vec<u8>) {
        if self.is_complete {
            self.received_at = Instant::now();
        }
        self.completed_at = self.clock.now();
        self.is_complete = ViewPart::is_encoding_last(&part);
        self.is_update_due = !self.is_complete;
        self.encoded_bytes += part.len() + size_of::<Vec<u8>>();
        self.encoded_parts.push(part);
    }

    /// Verifies and publishes the complete updates if an operation is waiting or `is_running`. Returns
    /// `None` if the client must leave the guard.
    pub fn verify_updates(
        &mut self,
        finder: &GuardFinder,
        is_running: impl FnOnce() -> bool,
    ) -> Option<()> {
        let delay = finder.get_network().update_delay;
        while let Some((_, part)) = self.arrived_parts.pop_front_if(|it| it.0.elapsed() >= delay) {
            self.add_part(part);
        }
        let byte_count = self.unverified.byte_count() + self.encoded_bytes;
        let is_needed = byte_count > 0
            && (self.has_starts() || byte_count > MAX_UNVERIFIED_BYTES || is_running());
        if is_needed {
            self.encoded_bytes = 0;
            let mut parts = std::mem::take(&mut self.encoded_parts).into_iter();
            parts.try_for_each(|part| self.unverified.add_part(&part).map(drop)).ok()?;
        }
        if is_needed && self.unverified.is_complete() {
            let updates = std::mem::take(&mut self.unverified);
            if let Some(network) =
                finder.get_network().apply_updates(&updates, self.received_at).ok()?
            {
                let log_time_ms = network.directory().log_time_ms();
                self.pacer.admit_update(log_time_ms, self.completed_at).then_some(())?;
                finder.network.send_replace(network.into());
            }
        }
        // The next connection reports the rollback.
        finder.get_network().rollback_proof.is_none().then_some(())
    }

    /// Completes once the guard has not updated the view in time, and a standby guard was asked if the
    /// view is old. It is cancel-safe.
    pub async fn wait_for_timeout(&mut self, finder: &GuardFinder) -> UpdateTimeout {
        if self.starts.is_empty() {
            return std::future::pending().await;
        }
        while self.standby_query.is_none() {
            // If the guard has no later epoch, the time since the view became old counts as waited.
            let started_at = match self.is_acknowledged && !self.is_update_due {
                true => finder.get_network().age.compute_expiry().min(self.waiting_since),
                false => self.waiting_since,
            };
            let deadline = started_at.max(self.long_message_at) + UPDATE_TIMEOUT + self.link_delay;
            let last_deadline = self.waiting_since + MAX_UPDATE_TIMEOUT;
            let deadline = deadline.min(last_deadline).max(Instant::now());
            sleep_until(deadline).await;
            if deadline.elapsed() > MAX_OWN_LAG && deadline < last_deadline {
                self.long_message_at = Instant::now();
                continue;
            }
            self.is_update_due = false;
            if finder.get_network().age.is_current(Instant::now()) {
                return UpdateTimeout::NoLaterEpoch;
            }
            break;
        }
        let query = self.standby_query.get_or_insert_with(|| {
            let query =
                fetch_standby_view(finder.get_network(), finder.guard_key.clone(), self.guard_id);
            timeout(STANDBY_TIMEOUT + self.link_delay, query).map(|view| view.ok()?).boxed()
        });
        let (standby_view, guard_view) = (query.await, finder.get_network());
        (self.standby_query, self.is_update_due) = (None, false);
        let later_view =
            standby_view.filter(|it| it.directory().is_later_than(guard_view.directory()));
        let result = match later_view {
            Some(_) => UpdateTimeout::GuardIsBehind,
            None => UpdateTimeout::NoLaterEpoch,
        };
        let mut network = Arc::unwrap_or_clone(later_view.unwrap_or(guard_view));
        if !network.age.is_current(Instant::now()) {
            network.age = network.age.assume_stall(Instant::now());
        }
        finder.network.send_replace(network.into());
        result
    }
}
