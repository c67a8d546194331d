//! The `release` field of a report.

use std::fmt;

use serde::Serialize;

use crate::{
    checker::{Violation, ViolationKind},
    report::{LatencySummary, format_value},
};

/// The outcome of a release storm. Each count is of releases.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ReleaseSummary {
    /// Had no check-in, or fired after one that was not saved.
    pub due: usize,
    /// Reached a recipient.
    pub fired: usize,
    /// Had a saved check-in.
    pub cancelled: usize,
    /// Had a check-in that was not saved, and did not fire.
    pub undecided: usize,
    /// Reached a recipient before the first deadline.
    pub early: usize,
    /// Reached one device twice.
    pub duplicate: usize,
    /// Fired despite a saved check-in or write.
    pub fired_after_cancel: usize,
    /// Did not reach every recipient within P4's limit, or could not be collected at the end.
    pub missed: usize,
    /// The maximum of `delay` and `collection_delay`, or `None` if a due release did not arrive.
    pub max_delay_s: Option<f64>,
    /// From each due release's deadline until its last recipient had the envelope from a guard.
    pub delay: LatencySummary,
    /// For a sample, from the deadline until one recipient had the envelope and then the content.
    pub collection_delay: LatencySummary,
    /// The clients that polled the feeds.
    pub poller_count: usize,
    /// A new device's scan after the storm, on the emulated network.
    pub full_scan: Option<FullScan>,
    /// How much longer than planned the set-up took. The deadlines came this much earlier.
    pub start_lag_s: f64,
}

/// One scan of the feeds from genesis.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct FullScan {
    /// Includes connecting, and trying every envelope on all cores.
    pub duration_s: f64,
    /// The envelopes that were fetched and tried.
    pub envelope_count: usize,
    /// The feeds that no guard proved to be complete.
    pub unread_feed_count: usize,
}

impl ReleaseSummary {
    /// Adds the violations of P4 among `violations`.
    pub fn count_violations(&mut self, violations: &[Violation]) {
        for violation in violations {
            match violation.kind {
                ViolationKind::EarlyRelease => self.early += 1,
                ViolationKind::DuplicateRelease => self.duplicate += 1,
                ViolationKind::MissedRelease => self.missed += 1,
                ViolationKind::FiredAfterCheckIn
                | ViolationKind::FiredAfterCancel
                | ViolationKind::ReplacedReleaseFired => self.fired_after_cancel += 1,
                _ => {}
            }
        }
    }
}

impl fmt::Display for ReleaseSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { due, fired, early, duplicate, fired_after_cancel, missed, .. } = self;
        write!(
            formatter,
            "releases due: {due}, fired: {fired}, early: {early}, duplicate: {duplicate}, \
             fired after cancel: {fired_after_cancel}, missed: {missed}, max delay: {} s",
            format_value(self.max_delay_s, 1)
        )?;
        self.full_scan.iter().try_for_each(
            |FullScan { duration_s, envelope_count, unread_feed_count }| {
                write!(
                    formatter,
                    "\nfull scan: {envelope_count} envelopes in {duration_s:.1} s, \
                 unread feeds: {unread_feed_count}"
                )
            },
        )
    }
}
