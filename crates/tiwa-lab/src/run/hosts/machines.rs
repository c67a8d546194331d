//! Compares the machines of a run: when each ended each phase, and how each fared under load.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_protocol::{directory::PeerClass, probe};

use super::host_list::Host;
use crate::{
    report::LatencySummary,
    run::{
        breakdown::{compute_shares, count_peers, summarize_probe, summarize_thread},
        load::Sample,
        probes::{HostTotals, LINK_THREAD_NAME},
        summarize_latency,
    },
    schedule::OperationKind,
    time_breakdown::{MachineShares, compute_percentile},
};

/// The steps of a host's run, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Preload,
    /// Until the directory lists every peer as announced or silent, and the issuers.
    PeerStart,
    Vouchers,
    UserConnection,
    ReleaseWrites,
    /// From the end of the timed part until its last operation has ended.
    LastOperations,
    FinalReads,
}

/// The duration of each phase that a host has ended.
pub type PhaseDurations = BTreeMap<Phase, Duration>;

/// One value of every machine. A machine without the value ranks last, and gives `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineSpread {
    pub half_s: Option<f64>,
    pub ninety_percent_s: Option<f64>,
    pub last_s: Option<f64>,
    pub last_host: usize,
}

/// One machine, over the period of the report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineReport {
    pub host: usize,
    /// The `cores=` of the hosts file.
    pub core_count: Option<usize>,
    /// The mean number of running peers.
    pub peer_counts: BTreeMap<PeerClass, f64>,
    /// Its own users' reads.
    pub read: LatencySummary,
    pub shares: Option<MachineShares>,
    /// The share of the time in which its peers' link threads waited for a core.
    pub link_waiting_percent: Option<f64>,
    pub tick_lag_p99_ms: Option<f64>,
    /// The mean over the cells of long messages.
    pub long_queue_wait_ms: Option<f64>,
    /// The mean over the commits of its stores.
    pub store_sync_ms: Option<f64>,
}

/// Each item is a host index and that host's value in seconds.
pub fn compute_spread(values: impl Iterator<Item = (usize, Option<f64>)>) -> Option<MachineSpread> {
    let mut values: Vec<_> =
        values.map(|(host, value)| (value.unwrap_or(f64::INFINITY), host)).collect();
    values.sort_by(|first, second| first.0.total_cmp(&second.0));
    let [half_s, ninety_percent_s, last_s] = [500, 900, 1000].map(|per_mille| {
        Some(compute_percentile(&values, values.len(), per_mille)?.0).filter(|it| it.is_finite())
    });
    Some(MachineSpread { half_s, ninety_percent_s, last_s, last_host: values.last()?.1 })
}

/// `durations` is indexed by host. Only the preload also runs on hosts without users.
pub fn summarize_phases(
    hosts: &[Host],
    durations: &[PhaseDurations],
) -> BTreeMap<Phase, MachineSpread> {
    let summarize_phase = |phase: Phase| {
        let indexes = (0..hosts.len()).filter(|&it| hosts[it].has_users || phase == Phase::Preload);
        let get_duration_s = |index: usize| durations[index].get(&phase).map(Duration::as_secs_f64);
        Some((phase, compute_spread(indexes.map(|index| (index, get_duration_s(index))))?))
    };
    // A phase that no host has ended has no row.
    let phases: BTreeMap<_, _> = durations.iter().flatten().collect();
    phases.into_keys().copied().filter_map(summarize_phase).collect()
}

pub fn summarize_machine(
    (index, host): (usize, &Host),
    samples: &[Sample],
    totals: &HostTotals,
) -> MachineReport {
    let peers = totals.sum_roles(|_| true);
    MachineReport {
        host: index,
        core_count: host.core_count,
        peer_counts: totals.roles.keys().map(|&role| (role, count_peers(totals, role))).collect(),
        read: summarize_latency(samples, OperationKind::Read, usize::MAX),
        shares: compute_shares(&totals.machine),
        link_waiting_percent: summarize_thread(&peers, LINK_THREAD_NAME)
            .map(|it| it.waiting_percent),
        tick_lag_p99_ms: summarize_probe(&peers, probe::TICK_LAG).map(|it| it.p99),
        long_queue_wait_ms: summarize_probe(&peers, probe::LONG_QUEUE_WAIT).map(|it| it.mean),
        store_sync_ms: summarize_probe(&peers, probe::STORE_SYNC).map(|it| it.mean),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_that_has_not_finished_ranks_last() {
        let values = (0..10).map(|host| (host, (host != 3).then_some(host as f64)));
        let expected = MachineSpread {
            half_s: Some(5.0),
            ninety_percent_s: Some(9.0),
            last_s: None,
            last_host: 3,
        };
        assert_eq!(compute_spread(values), Some(expected));
    }
}
