//! The result of a run on several hosts, as JSON and as a short summary.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    audit::UnreadRecords,
    churn::MergedChurn,
    machines::{MachineReport, MachineSpread, Phase},
    peer_usage::{MeanAndMax, UsageSummary},
};
use crate::{
    report::{LatencySummary, format_value, write_latency_table},
    time_breakdown::{LoadInterval, RunProfile},
    workload::Workload,
};

/// The fields from `read` to `machines` cover the period from `from_s` to `until_s`.
#[derive(Debug, Serialize)]
pub struct MergedReport {
    pub workload: Workload,
    pub hosts: usize,
    pub peers: usize,
    pub preloaded_records: usize,
    pub from_s: u32,
    pub until_s: Option<u32>,
    pub read: LatencySummary,
    pub small_read: LatencySummary,
    /// Omits the most popular record of each host.
    pub cold_read: LatencySummary,
    pub write: LatencySummary,
    pub check_in: LatencySummary,
    pub scheduler_lag: LatencySummary,
    pub useful_bytes: u64,
    pub storage_peers: Option<UsageSummary>,
    pub guards: Option<UsageSummary>,
    /// Each is also a guard or a storage peer.
    pub authorities: Option<UsageSummary>,
    /// Operations that had not ended when their host last wrote its results. They count as refused.
    pub unfinished_operations: usize,
    #[serde(flatten)]
    pub profile: RunProfile,
    /// The read p99 of each machine's own users.
    pub machine_read_p99: Option<MachineSpread>,
    pub machines: Vec<MachineReport>,
    pub phases: BTreeMap<Phase, MachineSpread>,
    pub intervals: Vec<LoadInterval>,
    /// From each due release's deadline until its last recipient had the envelope.
    pub release_delay: LatencySummary,
    /// How much later than planned the last host ended its set-up. Latencies include it.
    pub start_lag_s: f64,
    /// From the end of the timed part until the directory had settled, if every host saw that.
    pub recovery_s: Option<f64>,
    /// By description.
    pub violation_counts: BTreeMap<String, usize>,
    pub violation_examples: Vec<String>,
    pub lost_records: usize,
    /// With `--sample-untouched`.
    pub unread_records: Option<UnreadRecords>,
    pub exited_peers: usize,
    /// The hosts whose results are missing, or whose users did not read every record back.
    pub incomplete_hosts: Vec<usize>,
    pub churn: MergedChurn,
}

impl fmt::Display for MergedReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hosts, peers, preloaded_records, churn, .. } = self;
        let Workload { name, users, duration_s, .. } = &self.workload;
        writeln!(
            formatter,
            "{name:?}: {peers} peers on {hosts} hosts, {users} users, {preloaded_records} preloaded \
             records, {duration_s} s"
        )?;
        let rows = [
            ("read", self.read),
            ("small read", self.small_read),
            ("cold read", self.cold_read),
            ("write", self.write),
            ("check-in", self.check_in),
            ("refusal delay", self.profile.refusal_delay),
            ("scheduler lag", self.scheduler_lag),
            ("removal", churn.departure_to_removal),
            ("shard repair", churn.departure_to_repair),
            ("sealed shard", churn.seal_to_activation),
            ("release delay", self.release_delay),
        ];
        write_latency_table(formatter, rows)?;
        write!(formatter, "{}", self.profile)?;
        writeln!(
            formatter,
            "mean (max)             CPU %        Mbit/s           MiB    open files"
        )?;
        let kinds = [
            ("storage peer", &self.storage_peers),
            ("guard", &self.guards),
            ("authority", &self.authorities),
        ];
        for (label, usage) in kinds {
            let Some(usage) = usage else { continue };
            let cells = [usage.cpu_percent, usage.mbit_per_s, usage.peak_rss_mib, usage.open_files]
                .map(|MeanAndMax { mean, max }| format!("{:>14}", format!("{mean:.0} ({max:.0})")));
            writeln!(formatter, "{label:14}{}", cells.concat())?;
        }
        let rates = churn.link_rates.iter().map(|change| change.link_rate.cells_per_s());
        writeln!(
            formatter,
            "handoffs: {}, cells a second: {:?}, peers: {:?}",
            churn.handoff_count,
            rates.collect::<Vec<_>>(),
            churn.directory_event_counts,
        )?;
        if let Some(UnreadRecords { count, shards_by_holder_count: counts, .. }) =
            &self.unread_records
        {
            writeln!(formatter, "unread records: {count}, shards by complete members: {counts:?}")?;
        }
        self.violation_examples.iter().try_for_each(|text| writeln!(formatter, "{text}"))?;
        write!(
            formatter,
            "violations: {}, lost records: {}, min live shares: {}, exited peers: {}",
            self.violation_counts.values().sum::<usize>(),
            self.lost_records,
            format_value(churn.min_live_shares, 0),
            self.exited_peers,
        )
    }
}
