//! The result of a run, as JSON and as a short summary.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_protocol::{
    directory::{LinkRate, PeerId, Role},
    register,
};

use crate::{
    checker::Violation,
    release_report::ReleaseSummary,
    time_breakdown::{LoadInterval, RunProfile, compute_percentile},
    workload::{FaultKind, Workload},
};

pub(crate) const MAX_PRINTED_VIOLATIONS: usize = 10;

/// The content of `REPORT.json`. `None` means that nothing was measured.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The workload after scaling and overrides.
    pub workload: Workload,
    /// The factor that was applied to the workload file.
    pub scale: f64,
    /// The number of peers.
    pub peers: usize,
    /// The rate of the constant-rate links at the start of the timed part.
    pub link_rate: LinkRate,
    /// What the workload asked for and the run did not do, each as `field: reason`.
    pub not_applied: Vec<String>,
    /// Timed reads.
    pub read: LatencySummary,
    /// Timed reads of up to 64 KiB.
    pub small_read: LatencySummary,
    /// Timed writes.
    pub write: LatencySummary,
    /// Timed deletes.
    pub delete: LatencySummary,
    /// Timed check-ins, the storm's included.
    pub check_in: LatencySummary,
    /// The release storm. All counts are 0 without one.
    pub release: ReleaseSummary,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// Saved records that the final reads did not return.
    pub lost_records: usize,
    /// See [`crate::live_shares`].
    pub min_live_shares: Option<usize>,
    /// Content that successful timed operations read and wrote.
    pub useful_bytes: u64,
    /// `None` for a cluster that runs elsewhere.
    pub churn: Option<ChurnSummary>,
    /// Over the timed part.
    #[serde(flatten)]
    pub usage: ResourceUsage,
    /// Over the timed part.
    #[serde(flatten)]
    pub profile: RunProfile,
    /// The latency of every 10 s.
    pub intervals: Vec<LoadInterval>,
    /// The peer indexes of each of the workload's `peer_classes`.
    pub class_members: Vec<Vec<usize>>,
    /// From creating the cluster until all its peers were ready.
    pub cluster_start_s: Option<f64>,
    /// Time to write the preloaded records.
    pub preload_s: f64,
    /// Time to read every record at the end.
    pub final_read_s: f64,
    /// From each scheduled arrival until its task ran. Latencies include it.
    pub scheduler_lag: LatencySummary,
    /// How late the emulator's timers fired. Every hop of an operation includes it.
    pub emulator_lag: LatencySummary,
    /// The injected faults.
    pub faults: Vec<AppliedFault>,
    /// The permanent departures.
    pub departures: Vec<Departure>,
    /// The faults that clients attributed to members, in all parts of the run.
    pub member_faults: Vec<MemberFaultCount>,
    /// The last log line of each peer that was down after all faults were undone, by peer index.
    pub exited_peers: BTreeMap<usize, String>,
}

/// Bandwidth, CPU time and memory.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ResourceUsage {
    /// TCP and UDP payload that all peers sent.
    pub peer_sent_bytes: Option<u64>,
    /// Handoff, anti-entropy and repair messages that all peers sent, without framing and TLS.
    pub repair_sent_bytes: Option<u64>,
    /// User and system time of all peers.
    pub peer_cpu_s: Option<f64>,
    /// User and system time of the clients and the load generator.
    pub client_cpu_s: Option<f64>,
    /// User and system time of the network emulator.
    pub emulator_cpu_s: Option<f64>,
    /// The highest peak resident set of any peer.
    pub peer_max_rss_bytes: Option<u64>,
    /// The peak resident set of the lab, over the whole run.
    pub lab_max_rss_bytes: Option<u64>,
}

/// Handoffs and membership changes, from the start of the timed part until the cluster settled.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ChurnSummary {
    /// For each shard of each departed peer, the time until it had 9 complete live members again.
    /// A shard that never did counts as refused.
    pub departure_to_repair: LatencySummary,
    /// For each handoff, the median time from a member's seal until it saw the activation.
    pub seal_to_activation: LatencySummary,
    /// Activated configurations.
    pub handoff_count: u64,
    /// Configurations that were activated before the timed part.
    pub preload_handoff_count: u64,
    /// Removals by the directory. A peer that returns can be removed again.
    pub removal_count: usize,
    /// From the end of the timed part until the cluster settled, or `None` if it did not.
    pub recovery_s: Option<f64>,
    /// [`ResourceUsage::repair_sent_bytes`], with those of the recovery.
    pub total_repair_sent_bytes: Option<u64>,
    /// The first link rate, and each change.
    pub link_rates: Vec<LinkRateChange>,
    /// Each change of a peer in the directory.
    pub directory_events: Vec<DirectoryEvent>,
}

/// A link rate that the directory set.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LinkRateChange {
    /// Offset in the timed part.
    pub at_s: f64,
    /// The new rate.
    #[serde(flatten)]
    pub link_rate: LinkRate,
}

/// A change of one peer in the directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectoryEvent {
    /// Offset in the timed part.
    pub at_s: f64,
    /// The peer.
    pub peer_id: PeerId,
    /// What changed.
    pub change: DirectoryChange,
}

/// How a peer changed. A return from removal is `Joined`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each variant names the peer's new state")]
pub enum DirectoryChange {
    Joined,
    Restarted,
    Silent,
    Resumed,
    Slow,
    Promoted,
    Removed,
    /// It got a position in the core.
    Relay,
    /// It lost its position.
    Leaf,
    /// A committee skipped it, so it gets no further seat.
    Penalized,
    /// It gives up half of its seats, because its disk is overloaded.
    Shedding,
}

/// A peer that left silently and permanently.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Departure {
    /// Offset in the timed part.
    pub at_s: f64,
    /// Its index in the cluster.
    pub peer_index: usize,
    /// Its ID, unless it had not yet joined.
    pub peer_id: Option<PeerId>,
    /// Its role.
    pub role: Role,
    /// Whether it voted on epochs.
    pub is_authority: bool,
}

/// A fault as it was injected. Times are offsets in the timed part.
#[derive(Clone, Debug, Serialize)]
pub struct AppliedFault {
    /// What was done.
    pub kind: FaultKind,
    /// The affected peers.
    pub peer_indexes: Vec<usize>,
    /// When it was injected.
    pub start_s: f64,
    /// When it was undone.
    pub end_s: f64,
}

/// How many operations attributed one kind of fault to one peer.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MemberFaultCount {
    /// The member.
    pub peer_id: PeerId,
    /// What it did.
    pub kind: register::FaultKind,
    /// The number of operations.
    pub count: usize,
}

/// Nearest-rank percentiles. Refusals rank last, and a percentile that is a refusal is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    /// All operations, refusals included.
    pub count: usize,
    /// Operations that were refused, or whose outcome is unknown.
    pub refused: usize,
    /// The median.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The 99.9th percentile.
    pub p999_ms: Option<f64>,
    /// The maximum.
    pub max_ms: Option<f64>,
}

/// Each item is a latency, or `None` for a refusal.
impl FromIterator<Option<Duration>> for LatencySummary {
    fn from_iter<I: IntoIterator<Item = Option<Duration>>>(samples: I) -> Self {
        let mut count = 0usize;
        let mut latencies: Vec<_> = samples.into_iter().inspect(|_| count += 1).flatten().collect();
        latencies.sort_unstable();
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(|per_mille| {
            Some(compute_percentile(&latencies, count, per_mille)?.as_micros() as f64 / 1000.0)
        });
        Self { count, refused: count - latencies.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, usage, peers, scale, .. } = self;
        let Workload { name, users, duration_s, seed, .. } = workload;
        writeln!(
            formatter,
            "{name:?}: {peers} peers, {users} users, {duration_s} s, scale {scale}, seed {seed}"
        )?;
        let churn_rows = self.churn.iter().flat_map(|churn| {
            [
                ("shard repair", churn.departure_to_repair),
                ("sealed shard", churn.seal_to_activation),
            ]
        });
        let rows = [
            ("read", self.read),
            ("small read", self.small_read),
            ("write", self.write),
            ("delete", self.delete),
            ("check-in", self.check_in),
            ("refusal delay", self.profile.refusal_delay),
            ("scheduler lag", self.scheduler_lag),
            ("emulator lag", self.emulator_lag),
        ];
        let storm = workload.release_storm.map(|_| self.release);
        let storm_rows = storm.iter().flat_map(|storm| {
            [("release delay", storm.delay), ("collect delay", storm.collection_delay)]
        });
        write_latency_table(formatter, rows.into_iter().chain(churn_rows).chain(storm_rows))?;
        write!(formatter, "{}", self.profile)?;
        let overhead = usage.peer_sent_bytes.map(|bytes| bytes as f64 / self.useful_bytes as f64);
        writeln!(
            formatter,
            "peer bytes per useful byte: {}; CPU seconds: peers {}, clients {}, emulator {}",
            format_value(overhead.filter(|ratio| ratio.is_finite()), 1),
            format_value(usage.peer_cpu_s, 1),
            format_value(usage.client_cpu_s, 1),
            format_value(usage.emulator_cpu_s, 1),
        )?;
        if let Some(churn) = &self.churn {
            let rates = churn.link_rates.iter().map(|change| change.link_rate.cells_per_s());
            writeln!(
                formatter,
                "departures: {}, removals: {}, handoffs: {}, repair MB: {}, cells a second: {:?}",
                self.departures.len(),
                churn.removal_count,
                churn.handoff_count,
                format_value(churn.total_repair_sent_bytes.map(|bytes| bytes as f64 / 1e6), 1),
                rates.collect::<Vec<_>>(),
            )?;
        }
        storm.iter().try_for_each(|storm| writeln!(formatter, "{storm}"))?;
        for violation in self.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            writeln!(formatter, "{violation}")?;
        }
        write!(
            formatter,
            "violations: {}, lost records: {}, min live shares: {}, member faults: {}",
            self.violations.len(),
            self.lost_records,
            format_value(self.min_live_shares, 0),
            self.member_faults.iter().map(|fault| fault.count).sum::<usize>(),
        )
    }
}

pub(crate) fn write_latency_table(
    formatter: &mut fmt::Formatter<'_>,
    rows: impl IntoIterator<Item = (&'static str, LatencySummary)>,
) -> fmt::Result {
    writeln!(formatter, "                  count  refused   p50 ms   p99 ms p99.9 ms")?;
    rows.into_iter().try_for_each(|(label, summary)| {
        let LatencySummary { count, refused, p50_ms, p99_ms, p999_ms, .. } = summary;
        let [p50, p99, p999] = [p50_ms, p99_ms, p999_ms].map(|value| format_value(value, 0));
        writeln!(formatter, "{label:14}{count:9}{refused:9}{p50:>9}{p99:>9}{p999:>9}")
    })
}

pub(crate) fn format_value(value: Option<impl fmt::Display>, precision: usize) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value:.precision$}"))
}
