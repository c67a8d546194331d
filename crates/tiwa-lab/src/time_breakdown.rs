//! The part of a report that shows where the time went. `None` means that nothing was measured.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use tiwa_protocol::directory::PeerClass;

use crate::{
    report::{LatencySummary, format_value},
    run::{DelayCause, SizeLatency},
};

/// The fields that a run on one machine and a run on several have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunProfile {
    /// The resource use of a peer in each role.
    pub roles: BTreeMap<PeerClass, RoleUsage>,
    /// From the scheduled arrival until each refusal.
    pub refusal_delay: LatencySummary,
    /// The number of refused timed operations, by cause.
    pub refusal_causes: BTreeMap<RefusalCause, usize>,
    /// All circuits of timed operations, over those that they need without a hedge or a retry.
    pub circuits_per_planned_circuit: Option<f64>,
    /// The steps of operations and circuits, and what the machines did meanwhile.
    pub time_breakdown: TimeBreakdown,
}

/// Why an operation gave no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCause {
    /// The guard had no capacity.
    Busy,
    /// No guard accepted a connection.
    GuardUnreachable,
    /// A new record got no storage token.
    Token,
    /// The committee did not complete it.
    Committee,
}

/// Means over the period and the running peers of one role.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RoleUsage {
    /// The number of peers.
    pub count: f64,
    /// Of one core.
    pub cpu_percent: Option<f64>,
    /// Cover included.
    pub sent_mbit_per_s: Option<f64>,
}

/// Where the time of operations, circuits and machines went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimeBreakdown {
    /// Timed reads.
    pub read: OperationBreakdown,
    /// Timed writes.
    pub save: OperationBreakdown,
    /// Each cause's percentage of the slowest 1% of the reads, and of any further refused ones.
    #[serde(default)]
    pub slow_read_causes: BTreeMap<DelayCause, f64>,
    /// Timed reads, by the size of their record.
    #[serde(default)]
    pub reads_by_size: Vec<SizeLatency>,
    /// From an exit relay to a leaf and back, for circuits of at most 6 cells.
    pub exit_round_trip_ms: Option<Distribution>,
    /// The same from a middle relay.
    pub middle_round_trip_ms: Option<Distribution>,
    /// The same from an entry relay.
    pub short_round_trip_ms: Option<Distribution>,
    /// The wait of those circuits for their reply slot.
    pub reply_slot_wait_ms: Option<Distribution>,
    /// The wait of a cell of a long message in one link's queue.
    pub long_queue_wait_ms: Option<Distribution>,
    /// From a complete read request until the member's reply.
    pub member_read_ms: Option<Distribution>,
    /// The median of each share, over the machines.
    pub median_machine: Option<MachineShares>,
    /// The thread that runs a peer's QUIC links.
    pub link_thread: BTreeMap<PeerClass, ThreadShares>,
    /// The share of the sent frames that is not padding.
    pub used_cell_percent: BTreeMap<PeerClass, f64>,
    /// Every probe, by name.
    pub probes: BTreeMap<PeerClass, BTreeMap<String, Distribution>>,
    /// Every thread, by name.
    pub threads: BTreeMap<PeerClass, BTreeMap<String, ThreadShares>>,
}

/// The latency and the steps of one kind of operation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OperationBreakdown {
    /// Arrivals a second.
    pub per_s: f64,
    /// Operations that were refused, or had not ended.
    pub refused_percent: Option<f64>,
    /// A percentile that lands on a refusal is `None`.
    pub p50_ms: Option<f64>,
    /// The 90th percentile.
    pub p90_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The answered operations from the 45th to the 55th percentile.
    pub typical: Option<StepMeans>,
    /// The slowest 1% of the answered operations.
    pub slowest: Option<StepMeans>,
}

/// Means over some operations. The five times add up to their latency.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StepMeans {
    /// From the arrival until the connection was open and the directory current.
    pub directory_wait_ms: f64,
    /// From then until the first request. A write encodes its content and fetches its token.
    pub preparation_ms: f64,
    /// From then until the first member's reply.
    pub first_reply_ms: f64,
    /// From then until the seventh member's.
    pub seventh_reply_ms: f64,
    /// The remaining pieces, and a write's commit.
    pub remaining_ms: f64,
    /// See [`RunProfile::circuits_per_planned_circuit`].
    pub circuits_per_planned_circuit: Option<f64>,
    /// The record's size.
    pub content_kib: f64,
    /// The operations with an overdue circuit.
    pub overdue_percent: f64,
    /// Those with a broken one.
    pub failed_percent: f64,
    /// Those with one that a guard or a relay had no capacity for.
    pub overloaded_percent: f64,
}

/// The values of one probe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Distribution {
    /// Values a second and peer.
    pub per_peer_s: f64,
    /// The exact mean.
    pub mean: f64,
    /// The median, within about 2%.
    pub p50: f64,
    /// The 99th percentile, likewise.
    pub p99: f64,
}

/// Shares of one thread's time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ThreadShares {
    /// On a core.
    pub running_percent: f64,
    /// Runnable, and waiting for a core.
    pub waiting_percent: f64,
}

/// Shares of the time of all cores of a machine, other programs included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineShares {
    /// In user mode.
    pub computing_percent: f64,
    /// In the kernel, mostly for the network.
    pub kernel_percent: f64,
    /// Idle with pending disk I/O.
    pub disk_percent: f64,
    /// Otherwise idle.
    pub idle_percent: f64,
    /// Taken by the hypervisor.
    pub stolen_percent: f64,
    /// The part of those in which the lab's own process ran, with its clients.
    pub lab_percent: f64,
    /// The datagrams that full receive buffers dropped.
    pub dropped_datagrams_per_s: f64,
    /// Of the interface that sends most packets, apart from loopback.
    pub sent_mbit_per_s: f64,
    /// Its packets.
    pub sent_packets_per_s: f64,
    /// The packets that its queue dropped.
    pub dropped_packets_per_s: f64,
}

/// The operations that arrived in up to 10 s of the timed part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadInterval {
    /// Its offset in the timed part.
    pub start_s: u32,
    /// Its length.
    pub duration_s: f64,
    /// Its reads.
    pub read: LatencySummary,
    /// Its writes.
    pub write: LatencySummary,
}

/// Returns the nearest-rank percentile of `count` values. The lowest are `sorted_values`, and a
/// percentile that lands on another is `None`.
pub fn compute_percentile<T: Copy>(
    sorted_values: &[T],
    count: usize,
    per_mille: usize,
) -> Option<T> {
    sorted_values.get((count * per_mille).div_ceil(1000).checked_sub(1)?).copied()
}

/// Returns the median of `values`.
pub fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    compute_percentile(&values, values.len(), 500)
}

/// Returns the name that `role` has in a report.
pub fn get_role_name(role: PeerClass) -> &'static str {
    match role {
        PeerClass::Leaf => "leaf",
        PeerClass::Relay => "relay",
        PeerClass::Guard => "guard",
    }
}

impl StepMeans {
    /// Returns the five times, in order.
    pub fn list_steps_ms(&self) -> [f64; 5] {
        [
            self.directory_wait_ms,
            self.preparation_ms,
            self.first_reply_ms,
            self.seventh_reply_ms,
            self.remaining_ms,
        ]
    }
}

impl MachineShares {
    /// Returns the median of each field of `machines`.
    pub fn compute_median(machines: &[Self]) -> Option<Self> {
        let select_median =
            |get_value: fn(&Self) -> f64| compute_median(machines.iter().map(get_value));
        Some(Self {
            computing_percent: select_median(|it| it.computing_percent)?,
            kernel_percent: select_median(|it| it.kernel_percent)?,
            disk_percent: select_median(|it| it.disk_percent)?,
            idle_percent: select_median(|it| it.idle_percent)?,
            stolen_percent: select_median(|it| it.stolen_percent)?,
            sent_mbit_per_s: select_median(|it| it.sent_mbit_per_s)?,
            sent_packets_per_s: select_median(|it| it.sent_packets_per_s)?,
            dropped_packets_per_s: select_median(|it| it.dropped_packets_per_s)?,
            lab_percent: select_median(|it| it.lab_percent)?,
            dropped_datagrams_per_s: select_median(|it| it.dropped_datagrams_per_s)?,
        })
    }
}

impl fmt::Display for RunProfile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let read = &self.time_breakdown.read;
        writeln!(formatter, "read steps, ms  directory  request  1st reply  7th reply     rest")?;
        for (label, steps) in [("typical", read.typical), ("slowest 1%", read.slowest)] {
            let Some([start, request, first, seventh, rest]) = steps.map(|it| it.list_steps_ms())
            else {
                continue;
            };
            writeln!(
                formatter,
                "{label:14}{start:11.0}{request:9.0}{first:11.0}{seventh:11.0}{rest:9.0}"
            )?;
        }
        for (&role, usage) in self.roles.iter().filter(|(_, usage)| usage.count > 0.0) {
            writeln!(
                formatter,
                "{}: {:.0} peers, each with {}% CPU and {} Mbit/s sent",
                get_role_name(role),
                usage.count,
                format_value(usage.cpu_percent, 1),
                format_value(usage.sent_mbit_per_s, 1),
            )?;
        }
        if !self.refusal_causes.is_empty() {
            writeln!(formatter, "refusals: {:?}", self.refusal_causes)?;
        }
        let ratio = format_value(self.circuits_per_planned_circuit, 2);
        writeln!(formatter, "circuits per planned circuit: {ratio}")
    }
}
