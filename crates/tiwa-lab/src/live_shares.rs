//! Computes the fewest usable shares that any record's latest saved version had.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tiwa_protocol::directory::PeerId;

/// A saved write or delete.
#[derive(Clone, Debug)]
pub struct SavedVersion {
    /// The record.
    pub record_index: usize,
    /// When the client had 7 receipts.
    pub save_time: Duration,
    /// Every member that signed a receipt, or `None` for a delete, which has no shares.
    pub holders: Option<Vec<PeerId>>,
}

/// Why a peer's shares do not count.
#[derive(Clone, Debug)]
pub enum Outage {
    /// The peer was down or unreachable during this period.
    Unreachable(PeerId, Range<Duration>),
    /// Any share that the peer held at this time may be damaged for good.
    Damaged(PeerId, Duration),
}

impl Outage {
    fn get_start_time(&self) -> Duration {
        match self {
            Self::Unreachable(_, period) => period.start,
            Self::Damaged(_, damage_time) => *damage_time,
        }
    }

    fn affects_share(&self, holder: PeerId, save_time: Duration, time: Duration) -> bool {
        match self {
            Self::Unreachable(peer_id, period) => *peer_id == holder && period.contains(&time),
            Self::Damaged(peer_id, damage_time) => {
                *peer_id == holder && (save_time..=time).contains(damage_time)
            }
        }
    }
}

/// Returns a lower bound, since a member may hold a share whose receipt never arrived. Returns
/// `None` if no content was saved.
pub fn compute_min_live_shares(versions: &[SavedVersion], outages: &[Outage]) -> Option<usize> {
    let mut versions: Vec<_> = versions.iter().collect();
    versions.sort_by_key(|version| version.save_time);
    let mut next_save_times = BTreeMap::new();
    let minimums = versions.into_iter().rev().filter_map(|version| {
        let SavedVersion { record_index, save_time, ref holders } = *version;
        let end_time = next_save_times.insert(record_index, save_time).unwrap_or(Duration::MAX);
        let holders = holders.as_ref()?;
        let count_live_shares = |time| {
            let is_live = |holder| {
                !outages.iter().any(|outage| outage.affects_share(holder, save_time, time))
            };
            holders.iter().filter(|&&holder| is_live(holder)).count()
        };
        // The count falls only when an outage starts.
        let start_times = outages.iter().map(Outage::get_start_time);
        let times = start_times.filter(|time| (save_time..end_time).contains(time));
        times.chain([save_time]).map(count_live_shares).min()
    });
    minimums.min()
}
