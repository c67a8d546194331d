//! Recognizes a committee's outage that members without overlay links have caused.
//!
//! The directory shows such a member 12 s late, and the handoff that replaces it follows at once. No
//! served seat therefore observes that outage, and no single configuration may show all its members.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::vss::SHARE_COUNT;

use super::grace::{DETECTION_DELAY, GRACE_PERIOD};
use crate::{
    directory::{Directory, PeerId, PeerStatus},
    placement::{Configuration, QUORUM, ShardId},
    time::MonotonicTime,
};

/// A member that states a link outage this long after another's replacement was down together with it.
const OVERLAP_WINDOW: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct LinkOutageHistory(BTreeMap<ShardId, ShardHistory>);

#[derive(Default)]
struct ShardHistory {
    /// When each recent member was last seen seated, and inactive or with a link outage.
    down_at: BTreeMap<PeerId, MonotonicTime>,
    /// No member acts on a deadline before this.
    delay_end: MonotonicTime,
}

impl LinkOutageHistory {
    /// Observes the members of `configurations`, which were active before `directory` arrived.
    pub fn observe_members<'a>(
        &mut self,
        directory: &Directory,
        configurations: impl Iterator<Item = &'a Configuration>,
        now: MonotonicTime,
    ) {
        self.0.retain(|_, history| {
            history.down_at.retain(|_, time| now < *time + OVERLAP_WINDOW);
            !history.down_at.is_empty() || now < history.delay_end
        });
        for configuration in configurations {
            let shard = configuration.id.shard;
            let members = configuration.seats.map(|seat| seat.peer_id);
            for member in members {
                let status = directory.get_peer(member).map(|peer| peer.status);
                if status != Some(PeerStatus::Active) || directory.has_link_outage(member) {
                    self.0.entry(shard).or_default().down_at.insert(member, now);
                }
            }
            let Some(history) = self.0.get_mut(&shard) else { continue };
            let has_link_outage = members.iter().any(|&id| directory.has_link_outage(id));
            let active = directory.get_configuration(shard);
            let is_replaced_while_down = |id: &PeerId| {
                history.down_at.get(id) == Some(&now) && active.find_member_index(*id).is_none()
            };
            let delay = if has_link_outage && history.down_at.len() > SHARE_COUNT - QUORUM {
                GRACE_PERIOD
            } else if members.iter().any(is_replaced_while_down) {
                // Further members may be about to state an outage that has overlapped.
                DETECTION_DELAY
            } else {
                continue;
            };
            history.delay_end = history.delay_end.max(now + delay);
        }
    }

    /// Starts the grace period of `shard`, whose outage its new members may not have seen.
    pub fn record_outage(&mut self, shard: ShardId, now: MonotonicTime) {
        self.0.entry(shard).or_default().delay_end = now + GRACE_PERIOD;
    }

    /// Returns how long the members of `shard` still wait before they act on a deadline.
    pub fn get_delay(&self, shard: ShardId, now: MonotonicTime) -> Option<Duration> {
        let delay_end = self.0.get(&shard)?.delay_end;
        (now < delay_end).then(|| delay_end.duration_since(now))
    }
}
