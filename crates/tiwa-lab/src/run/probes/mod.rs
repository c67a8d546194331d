//! Measures where the time goes, inside the lab's own peers and clients and on their machine.
//!
//! Each peer appends a [`PeerTotals`] to its log every second. A [`ProbeCollector`] adds those up by
//! role and interval.

mod circuit;
mod collector;
mod machine;
mod operation;
mod peer;

use std::collections::BTreeMap;

pub use circuit::{
    ENTRY_ROUND_TRIP_SHORT, EXIT_ROUND_TRIP_SHORT, MEMBER_READ, MIDDLE_ROUND_TRIP_SHORT,
    REPLY_SLOT_WAIT_SHORT,
};
pub use collector::{ProbeCollector, ProbeLog};
pub use machine::MachineTotals;
pub use operation::{OperationSteps, StepRecorder};
pub use peer::{LINK_THREAD_NAME, PeerSettings, enable_probes, get_no_escrow_path, start_probes};
use serde::{Deserialize, Serialize};
use tiwa_protocol::directory::PeerClass;

use crate::histogram::Histogram;

/// The measurements of some peers in one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerTotals {
    /// The sum of the peers' elapsed times.
    pub peer_time_us: u64,
    pub cpu_time_us: u64,
    pub sent_bytes: u64,
    /// By probe name.
    pub histograms: BTreeMap<String, Histogram>,
    /// By thread name, the microseconds spent running and waiting for a core.
    pub thread_times_us: BTreeMap<String, [u64; 2]>,
}

/// The measurements of one machine and its peers in one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostTotals {
    pub roles: BTreeMap<PeerClass, PeerTotals>,
    pub machine: MachineTotals,
}

impl PeerTotals {
    pub fn add_totals(&mut self, other: &Self) {
        self.peer_time_us = self.peer_time_us.saturating_add(other.peer_time_us);
        self.cpu_time_us = self.cpu_time_us.saturating_add(other.cpu_time_us);
        self.sent_bytes = self.sent_bytes.saturating_add(other.sent_bytes);
        for (name, histogram) in &other.histograms {
            self.histograms.entry(name.clone()).or_default().add_histogram(histogram);
        }
        for (name, times) in &other.thread_times_us {
            add_counters(self.thread_times_us.entry(name.clone()).or_default(), times);
        }
    }
}

impl HostTotals {
    pub fn add_totals(&mut self, other: &Self) {
        for (&role, totals) in &other.roles {
            self.roles.entry(role).or_default().add_totals(totals);
        }
        self.machine.add_totals(&other.machine);
    }

    /// Returns the totals of the peers whose role `is_selected`.
    pub fn sum_roles(&self, is_selected: impl Fn(PeerClass) -> bool) -> PeerTotals {
        let mut sum = PeerTotals::default();
        let roles = self.roles.iter().filter(|&(&role, _)| is_selected(role));
        roles.for_each(|(_, totals)| sum.add_totals(totals));
        sum
    }
}

fn add_counters(totals: &mut [u64], counters: &[u64]) {
    for (total, &counter) in totals.iter_mut().zip(counters) {
        *total = total.saturating_add(counter);
    }
}

fn subtract_counters<const N: usize>(current: [u64; N], previous: [u64; N]) -> [u64; N] {
    std::array::from_fn(|index| current[index].saturating_sub(previous[index]))
}
