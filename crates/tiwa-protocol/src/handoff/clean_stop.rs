//! Seals, at a clean stop, the configurations that the process has not yet served.
//!
//! The directory can activate one during the stop or after it. Only the seated incarnation may serve,
//! so a store with this record has all that the member acknowledged there, which is nothing.

use std::collections::BTreeMap;

use super::{context::Context, durable::Row, salvage::SALVAGE_NUMBER, shard::Shard};
use crate::{
    directory::PeerId,
    placement::{Configuration, Seat},
};

/// For each ID and incarnation that has stopped, the number from which it served no configuration.
type CleanStops = BTreeMap<(PeerId, u32), u64>;

impl Shard {
    /// The caller must sync, and the process must then serve no further configuration.
    pub fn record_clean_stop(&self, context: &mut Context) {
        let Some(&number) = self.held.range(..SALVAGE_NUMBER).next_back() else { return };
        let mut stops = self.load_clean_stops(context, number);
        stops.insert(
            (context.peer_id, context.incarnation),
            self.active.id.number + u64::from(self.has_served),
        );
        Row::CleanStops.save(context.store, self.get_configuration_id(number), &stops);
    }

    /// Whether `configuration` seats an earlier incarnation of this peer that never served it.
    pub fn has_stopped_before(&self, context: &mut Context, configuration: &Configuration) -> bool {
        let Some(member_index) = context.find_earlier_seat(configuration) else {
            return false;
        };
        let &Seat { peer_id, incarnation, .. } = configuration.get_seat(member_index);
        (peer_id, incarnation) != (context.peer_id, context.incarnation)
            && self.held.range(..SALVAGE_NUMBER).any(|&number| {
                let stops = self.load_clean_stops(context, number);
                stops
                    .get(&(peer_id, incarnation))
                    .is_some_and(|&first| first <= configuration.id.number)
            })
    }

    /// An unreadable row proves no stop.
    fn load_clean_stops(&self, context: &mut Context, number: u64) -> CleanStops {
        let stops = Row::CleanStops.load(context.store, self.get_configuration_id(number));
        stops.ok().flatten().unwrap_or_default()
    }
}
