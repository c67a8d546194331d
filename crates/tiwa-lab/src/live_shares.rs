//! Counts usable shares over time, from receipts, the peers' reports and the injected faults.
//!
//! Shares of different configurations do not combine, so a version has the count of its best
//! configuration: the one that saved it, or any later one that carried it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::{directory::PeerId, placement::ConfigurationId};

/// A saved write or delete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedVersion {
    /// The record.
    pub record_index: usize,
    /// The configuration that saved it.
    pub configuration: ConfigurationId,
    /// When the client had 7 receipts.
    pub save_time: Duration,
    /// Every member that signed a receipt, or `None` for a delete, which has no shares.
    pub holders: Option<Vec<PeerId>>,
}

/// Why a peer's shares do not count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outage {
    /// The peer was down or unreachable during this period.
    Unreachable(PeerId, Range<Duration>),
    /// At the end of this period, the peer lost the shares that it had received during it.
    Damaged(PeerId, Range<Duration>),
}

/// What one peer reported about one configuration.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    /// When it first had every share and fragment.
    pub complete_time: Option<Duration>,
    /// When it had erased them.
    pub erase_time: Option<Duration>,
}

/// The reports and outages of a run. All times count from one origin.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShareTimeline {
    /// The reports on each configuration.
    pub holdings: BTreeMap<ConfigurationId, BTreeMap<PeerId, Holding>>,
    /// The faults and departures.
    pub outages: Vec<Outage>,
}

impl ShareTimeline {
    /// Returns the fewest live shares of any record's latest version, or `None` if no content was
    /// saved. A member that holds a share does not count without a receipt or a complete report.
    pub fn compute_min_live_shares(&self, versions: &[SavedVersion]) -> Option<usize> {
        let mut versions: Vec<_> = versions.iter().collect();
        versions.sort_by_key(|version| version.save_time);
        let (mut next_save_times, mut carried_counts) = (BTreeMap::new(), BTreeMap::new());
        let mut minimum = usize::MAX;
        for version in versions.into_iter().rev() {
            let SavedVersion { record_index, configuration, save_time, ref holders } = *version;
            let end_time = next_save_times.insert(record_index, save_time).unwrap_or(Duration::MAX);
            let Some(holders) = holders else { continue };
            let add_count = |time| (time, self.count_carried_shares(configuration, time));
            let later_counts: &mut Vec<_> = carried_counts
                .entry(configuration)
                .or_insert_with(|| self.iter_loss_times(configuration).map(add_count).collect());
            let later_counts =
                later_counts.iter().filter(|(time, _)| (save_time..end_time).contains(time));
            for &(time, carried_count) in later_counts.chain([&add_count(save_time)]) {
                if carried_count < minimum {
                    let is_live =
                        |&&holder: &_| self.is_live(holder, configuration, save_time, time);
                    minimum =
                        minimum.min(carried_count.max(holders.iter().filter(is_live).count()));
                }
            }
        }
        (minimum < usize::MAX).then_some(minimum)
    }

    /// Returns the time from `departure_time` until a successor of `configuration` had 9 complete
    /// live members, or `None` if none ever did.
    pub fn compute_repair_duration(
        &self,
        configuration: ConfigurationId,
        departure_time: Duration,
    ) -> Option<Duration> {
        let holdings = self.iter_successors(configuration).flat_map(|(_, peers)| peers.values());
        let return_times = self.outages.iter().filter_map(|outage| match outage {
            Outage::Unreachable(_, period) if period.end < Duration::MAX => Some(period.end),
            _ => None,
        });
        (holdings.filter_map(|holding| holding.complete_time).chain(return_times))
            .map(|time| time.max(departure_time))
            .filter(|&time| self.count_carried_shares(configuration, time) == SHARE_COUNT)
            .min()
            .map(|time| time - departure_time)
    }

    fn iter_successors(
        &self,
        configuration: ConfigurationId,
    ) -> impl Iterator<Item = (&ConfigurationId, &BTreeMap<PeerId, Holding>)> {
        let get_id = |number| ConfigurationId { number, ..configuration };
        self.holdings.range(get_id(configuration.number + 1)..get_id(u64::MAX))
    }

    /// Iterates over the only times at which a version of `configuration` can lose a share.
    fn iter_loss_times(&self, configuration: ConfigurationId) -> impl Iterator<Item = Duration> {
        let successors = self.iter_successors(configuration).map(|(_, peers)| peers);
        let holdings =
            successors.chain(self.holdings.get(&configuration)).flat_map(BTreeMap::values);
        let fault_times = self.outages.iter().map(|outage| match outage {
            Outage::Unreachable(_, period) => period.start,
            Outage::Damaged(_, period) => period.end,
        });
        holdings.filter_map(|holding| holding.erase_time).chain(fault_times)
    }

    /// Counts the complete live members of the best successor of `configuration`.
    fn count_carried_shares(&self, configuration: ConfigurationId, time: Duration) -> usize {
        let counts = self.iter_successors(configuration).map(|(&successor, peers)| {
            let live_peers = peers.iter().filter(|&(&peer_id, holding)| {
                (holding.complete_time)
                    .is_some_and(|since| self.is_live(peer_id, successor, since, time))
            });
            live_peers.count()
        });
        counts.max().unwrap_or(0)
    }

    /// Whether a share that `holder` received at `receive_time` is usable at `time`.
    fn is_live(
        &self,
        holder: PeerId,
        configuration: ConfigurationId,
        receive_time: Duration,
        time: Duration,
    ) -> bool {
        let erase_time =
            self.holdings.get(&configuration).and_then(|peers| peers.get(&holder)?.erase_time);
        (receive_time..erase_time.unwrap_or(Duration::MAX)).contains(&time)
            && !self.outages.iter().any(|outage| match outage {
                Outage::Unreachable(peer_id, period) => {
                    *peer_id == holder && period.contains(&time)
                }
                Outage::Damaged(peer_id, period) => {
                    *peer_id == holder && period.contains(&receive_time) && time >= period.end
                }
            })
    }
}
