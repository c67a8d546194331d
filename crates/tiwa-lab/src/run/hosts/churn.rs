//! Computes detection times, repair times and live shares from the results of all hosts.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_protocol::{directory::PeerId, placement::ShardId};

use super::{plan::Plan, results::PeerResults};
use crate::{
    live_shares::{Holding, Outage, SavedVersion, ShareTimeline},
    report::{DirectoryChange, DirectoryEvent, LatencySummary, LinkRateChange},
    run::monitor::summarize_seal_durations,
};

/// The periods in which each peer's shares do not count.
type Outages = BTreeMap<PeerId, Vec<Range<Duration>>>;

/// The latest epoch that one host had at an offset in the timed part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectoryProgress {
    pub at_s: f64,
    pub epoch: u64,
    /// Since the genesis.
    pub handoff_count: u64,
}

#[derive(Debug, Serialize)]
pub struct MergedChurn {
    /// For each departure in the period, the time until routing avoided the peer.
    pub departure_to_silence: LatencySummary,
    /// The same until its removal.
    pub departure_to_removal: LatencySummary,
    /// For each of its shards, the time until that had 9 complete live members again.
    pub departure_to_repair: LatencySummary,
    /// The fourth root of the mean fourth power of the completed repair times. Losses grow with that power.
    pub effective_repair_s: Option<f64>,
    /// Up to the end of the period.
    pub min_live_shares: Option<usize>,
    /// This and the following fields cover the whole run.
    pub seal_to_activation: LatencySummary,
    pub handoff_count: u64,
    pub directory_progress: Vec<DirectoryProgress>,
    pub link_rates: Vec<LinkRateChange>,
    pub directory_event_counts: BTreeMap<DirectoryChange, usize>,
    pub directory_events: Vec<DirectoryEvent>,
}

/// `hosts` has the results of each run of each host's command, and at least one in all.
pub fn merge_churn(
    plan: &Plan,
    hosts: &[Vec<PeerResults>],
    versions: Vec<SavedVersion>,
    period: &Range<Duration>,
) -> MergedChurn {
    let iter_results = || hosts.iter().flatten();
    // Only hosts without users may have faults, and those miss epochs.
    let observer = (plan.hosts.iter().zip(hosts).filter(|(host, _)| host.has_users))
        .find_map(|(_, results)| results.first())
        .or(iter_results().next())
        .expect("there is a result");
    let events = &observer.directory_events;
    let measure_detection = |change| {
        let departures = iter_results().flat_map(|results| &results.departures);
        (departures.filter(|departure| period.contains(&plan.convert_offset(departure.at_s))))
            .map(|departure| {
                let mut events = events.iter().filter(|event| {
                    Some(event.peer_id) == departure.peer_id && event.change == change
                });
                events
                    .find_map(|event| Duration::try_from_secs_f64(event.at_s - departure.at_s).ok())
            })
            .collect()
    };
    let shards = split_by_shard(hosts, versions, &list_outages(plan, hosts, events), period.end);
    let repairs: Vec<_> = (iter_results().flat_map(|results| &results.vacated))
        .filter(|(_, time)| period.contains(time))
        .map(|&(id, time)| shards.get(&id.shard)?.0.compute_repair_duration(id, time))
        .collect();
    let powers = repairs.iter().flatten().map(|duration| duration.as_secs_f64().powi(4));
    let (mut seal_durations, mut directory_event_counts) = (BTreeMap::new(), BTreeMap::new());
    for (&id, durations) in iter_results().flat_map(|results| &results.seal_durations) {
        seal_durations.entry(id).or_insert_with(Vec::new).extend(durations);
    }
    for event in events {
        *directory_event_counts.entry(event.change).or_default() += 1;
    }
    MergedChurn {
        departure_to_silence: measure_detection(DirectoryChange::Silent),
        departure_to_removal: measure_detection(DirectoryChange::Removed),
        departure_to_repair: repairs.iter().copied().collect(),
        effective_repair_s: (powers.clone().reduce(|sum, power| sum + power))
            .map(|sum| (sum / powers.count() as f64).powf(0.25)),
        min_live_shares: (shards.values())
            .filter_map(|(timeline, versions)| timeline.compute_min_live_shares(versions))
            .min(),
        seal_to_activation: summarize_seal_durations(seal_durations),
        handoff_count: observer.directory_progress.last().map_or(0, |it| it.handoff_count),
        directory_progress: observer.directory_progress.clone(),
        link_rates: (observer.link_rates.iter())
            .map(|&(at_s, link_rate)| LinkRateChange { at_s, link_rate })
            .collect(),
        directory_event_counts,
        directory_events: events.clone(),
    }
}

/// Combines the departures, the times at which a host did not run, and the directory's silences. Only
/// the last reveal a partition, about 6 s late.
fn list_outages(plan: &Plan, hosts: &[Vec<PeerResults>], events: &[DirectoryEvent]) -> Outages {
    let mut outages = Outages::new();
    for &DirectoryEvent { at_s, peer_id, change } in events {
        let (periods, time) = (outages.entry(peer_id).or_default(), plan.convert_offset(at_s));
        match change {
            DirectoryChange::Silent => periods.push(time..Duration::MAX),
            DirectoryChange::Joined | DirectoryChange::Restarted | DirectoryChange::Resumed => {
                periods.iter_mut().for_each(|period| period.end = period.end.min(time));
            }
            _ => {}
        }
    }
    for host in hosts {
        let running_periods = host.iter().flat_map(|results| results.running_periods.clone());
        let gaps =
            list_gaps(running_periods.collect(), plan.convert_offset(plan.workload.duration_s));
        for results in host {
            for &peer_id in &results.peer_ids {
                outages.entry(peer_id).or_default().extend(gaps.clone());
            }
            for outage in &results.timeline.outages {
                if let Outage::Unreachable(peer_id, period) = outage {
                    outages.entry(*peer_id).or_default().push(period.clone());
                }
            }
        }
    }
    outages
}

/// Returns the gaps between `periods`, and an endless one if the last ends before `expected_end`.
fn list_gaps(mut periods: Vec<[Duration; 2]>, expected_end: Duration) -> Vec<Range<Duration>> {
    periods.sort_unstable();
    let last_end = periods.last().map(|&[_, end]| end).filter(|&end| end < expected_end);
    let gaps = periods.windows(2).map(|pair| pair[0][1]..pair[1][0]);
    gaps.chain(last_end.map(|end| end..Duration::MAX)).collect()
}

/// Gives each shard only its own members' outages, which keeps the time linear in the number of shards.
/// It omits the outages, erasures and versions from `end_time` on.
fn split_by_shard(
    hosts: &[Vec<PeerResults>],
    versions: Vec<SavedVersion>,
    outages: &Outages,
    end_time: Duration,
) -> BTreeMap<ShardId, (ShareTimeline, Vec<SavedVersion>)> {
    let mut shards = BTreeMap::<_, (ShareTimeline, Vec<SavedVersion>)>::new();
    for (&id, peers) in hosts.iter().flatten().flat_map(|results| &results.timeline.holdings) {
        let holdings = shards.entry(id.shard).or_default().0.holdings.entry(id).or_default();
        for (&peer_id, &Holding { complete_time, erase_time }) in peers {
            // A restarted host reports a configuration twice.
            let holding = holdings.entry(peer_id).or_default();
            holding.complete_time = holding.complete_time.into_iter().chain(complete_time).min();
            holding.erase_time = holding.erase_time.or(erase_time.filter(|&time| time < end_time));
        }
    }
    for version in versions.into_iter().filter(|version| version.save_time < end_time) {
        shards.entry(version.configuration.shard).or_default().1.push(version);
    }
    for (timeline, _) in shards.values_mut() {
        let members: BTreeMap<_, _> = timeline.holdings.values().flatten().collect();
        for &peer_id in members.into_keys() {
            let periods = outages.get(&peer_id).into_iter().flatten();
            let periods = periods.filter(|period| period.start < end_time).cloned();
            timeline.outages.extend(periods.map(|period| Outage::Unreachable(peer_id, period)));
        }
    }
    shards
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_restart_and_early_end_are_gaps() {
        let time = Duration::from_secs;
        let periods = vec![[time(30), time(40)], [time(0), time(10)]];
        assert_eq!(list_gaps(periods.clone(), time(40)), [time(10)..time(30)]);
        assert_eq!(list_gaps(periods, time(41)), [time(10)..time(30), time(40)..Duration::MAX]);
    }
}
