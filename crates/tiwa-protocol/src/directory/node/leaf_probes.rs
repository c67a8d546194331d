//! Limits the probes that a single report on a leaf starts.
//!
//! A leaf has only 4 neighbours, so two failed or hostile relays could otherwise hide its departure.
//! The verdict still needs the unanswered probes of a quorum of authorities.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    directory::{Directory, PeerClass, PeerId},
    time::MonotonicTime,
};

const MAX_STARTS_PER_TICK: usize = 16;
/// A leaf that has answered is not probed for a single report during this time.
const MIN_START_INTERVAL: Duration = Duration::from_secs(10);

/// When each leaf's latest such investigation started, and whether the leaf has answered since.
#[derive(Default)]
pub(super) struct LeafProbes(BTreeMap<PeerId, (MonotonicTime, bool)>);

impl LeafProbes {
    pub fn record_answer(&mut self, peer_id: PeerId) {
        self.0.entry(peer_id).and_modify(|(_, has_answered)| *has_answered = true);
    }

    /// Returns the leaves among the `reported` peers that are or may now be investigated. Those that
    /// have waited longest go first, so false reports delay a true one but cannot exclude it.
    pub fn select_leaves(
        &mut self,
        directory: &Directory,
        reported: BTreeSet<PeerId>,
        is_investigated: impl Fn(PeerId) -> bool,
        now: MonotonicTime,
    ) -> Vec<PeerId> {
        self.0.retain(|&peer_id, _| directory.get_peer(peer_id).is_some());
        // An investigation continues if its leaf replaces a relay that has failed with it.
        let (mut selected, mut waiting): (Vec<_>, Vec<_>) =
            reported.into_iter().partition(|&peer_id| is_investigated(peer_id));
        waiting.retain(|&peer_id| directory.get_peer_class(peer_id) == Some(PeerClass::Leaf));
        waiting.retain(|id| {
            self.0.get(id).is_none_or(|&(time, has_answered)| {
                !has_answered || now >= time + MIN_START_INTERVAL
            })
        });
        waiting.sort_by_key(|peer_id| self.0.get(peer_id).copied());
        waiting.truncate(MAX_STARTS_PER_TICK);
        self.0.extend(waiting.iter().map(|&peer_id| (peer_id, (now, false))));
        selected.append(&mut waiting);
        selected
    }
}
