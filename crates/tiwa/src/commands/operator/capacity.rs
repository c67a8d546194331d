//! How full a network is, how near its capacity, and how far behind with repairs and releases.

use std::collections::BTreeMap;

use serde::Serialize;
use tiwa_protocol::{
    directory::{Directory, PeerId, PeerStatus},
    overlay::{PeerGauges, PeerHealth},
    placement::ShardId,
    register::MAX_RECORDS_PER_SHARD,
};

use super::health::collect_reported_shards;

/// The alert rules in `packaging/prometheus/` have the same thresholds.
const FILL_WARNING_PERCENT: u8 = 70;
const LOAD_WARNING_PERCENT: u32 = 80;
const BACKLOG_WARNING_S: u64 = 600;

/// No value names a record, and no single peer can move a percentage.
#[derive(Serialize)]
pub(super) struct Capacity {
    pub max_record_count: u64,
    /// The median of the members' shares of it that are in use.
    pub record_percent: Option<u8>,
    /// The median of the members' used shares of `max_disk`.
    pub disk_percent: Option<u8>,
    /// The peers that refuse new records and seats.
    pub full_peer_count: usize,
    /// The link rate, which follows the demand, as a share of the highest that the network sustains.
    pub load_percent: u32,
    /// Whether the link rate is the lowest, so that the load can be anything below `load_percent`.
    pub is_link_rate_lowest: bool,
    /// The longest time for which a shard has lacked a member, or a member its shares or fragments.
    pub repair_backlog_age_s: u64,
    /// That shard and that member.
    pub oldest_repair: Option<(ShardId, PeerId)>,
    /// The shards with a release that is in no feed 5 minutes after its deadline.
    pub late_release_shard_count: usize,
}

impl Capacity {
    pub fn new(directory: &Directory, answers: &BTreeMap<PeerId, PeerHealth>) -> Self {
        let compute_median = |get_percent: fn(&PeerGauges) -> Option<u8>| {
            let members = answers.iter().filter(|&(&id, _)| directory.get_seat_count(id) > 0);
            let mut percents =
                Vec::from_iter(members.filter_map(|(_, it)| get_percent(&it.gauges)));
            percents.sort_unstable();
            percents.get(percents.len() / 2).copied()
        };
        let oldest_repair = find_oldest_repair(directory, answers);
        let (link_rate, ceiling) = (directory.link_rate(), directory.get_link_rate_ceiling());
        Self {
            max_record_count: u64::from(directory.shard_count()) * MAX_RECORDS_PER_SHARD as u64,
            record_percent: compute_median(|gauges| gauges.record_percent),
            disk_percent: compute_median(|gauges| gauges.disk_percent),
            full_peer_count: (directory.iter_unremoved_peers())
                .filter(|&(peer_id, _)| directory.is_store_full(peer_id))
                .count(),
            load_percent: 100 * link_rate.cells_per_s() / ceiling.cells_per_s().max(1),
            is_link_rate_lowest: link_rate == directory.get_link_rate_range()[0],
            repair_backlog_age_s: oldest_repair.map_or(0, |(age_s, ..)| age_s),
            oldest_repair: oldest_repair.map(|(_, shard, peer_id)| (shard, peer_id)),
            late_release_shard_count: collect_reported_shards(directory, answers, |it| {
                &it.gauges.late_shards
            })
            .len(),
        }
    }

    pub fn format_text(&self) -> String {
        let describe = |percent: Option<u8>| {
            percent.map_or("an unknown share".to_owned(), |percent| match percent {
                100.. => "all".to_owned(),
                _ => format!("{percent} to {}%", percent + 5),
            })
        };
        format!(
            "Records: {} of at most {}\nDisks: {} of a typical peer's cap; full peers: {}\n\
             Load: {} {}% of the capacity\nRepair backlog: {}\nShards with late releases: {}\n",
            describe(self.record_percent),
            self.max_record_count,
            describe(self.disk_percent),
            self.full_peer_count,
            if self.is_link_rate_lowest { "at most" } else { "about" },
            self.load_percent,
            self.oldest_repair.map_or("none".to_owned(), |(ShardId(shard), peer_id)| {
                let age_s = self.repair_backlog_age_s;
                format!("{age_s} s old, at the seat of peer {peer_id} in shard {shard}")
            }),
            self.late_release_shard_count,
        )
    }

    pub fn iter_warnings(&self) -> impl Iterator<Item = &'static str> {
        let warnings = [
            (
                self.record_percent >= Some(FILL_WARNING_PERCENT),
                "the shards are filling up, and a full one refuses new records; hand out fewer invitations",
            ),
            (
                self.disk_percent >= Some(FILL_WARNING_PERCENT),
                "the peers' disks are filling up; add peers, or raise max_disk",
            ),
            (
                self.load_percent >= LOAD_WARNING_PERCENT && !self.is_link_rate_lowest,
                "the load is near the capacity; if that lasts, decide `set-max-link-rate` or add relays",
            ),
            (
                self.repair_backlog_age_s >= BACKLOG_WARNING_S,
                "a repair has waited for 10 minutes; add peers if none can take the seat, or else check that peer",
            ),
            (
                self.late_release_shard_count > 0,
                "releases are over 5 minutes late; restore the directory and the degraded shards",
            ),
        ];
        warnings.into_iter().filter_map(|(applies, text)| applies.then_some(text))
    }
}

/// Returns an age in seconds, with its shard and member. The directory dates the seats of stopped and
/// restarted peers, and each member states how long it has lacked data.
fn find_oldest_repair(
    directory: &Directory,
    answers: &BTreeMap<PeerId, PeerHealth>,
) -> Option<(u64, ShardId, PeerId)> {
    let seats = (0..directory.shard_count())
        .flat_map(|index| directory.get_configuration(ShardId(index)).seats.map(|it| (index, it)));
    let ages = seats.filter_map(|(index, seat)| {
        let (shard, peer) = (ShardId(index), directory.get_peer(seat.peer_id)?);
        let age_s = if peer.status != PeerStatus::Active || peer.incarnation != seat.incarnation {
            directory.log_time_ms().saturating_sub(peer.get_status_changed_ms()) / 1000
        } else {
            let stated = answers.get(&seat.peer_id)?.gauges.oldest_repair;
            60 * u64::from(stated.filter(|&(stated_shard, _)| stated_shard == shard)?.1)
        };
        Some((age_s, shard, seat.peer_id))
    });
    ages.max()
}
