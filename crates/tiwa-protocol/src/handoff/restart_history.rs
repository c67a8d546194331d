//! Recognizes the handoffs that only seat a repeatedly restarting member again.

use tiwa_crypto::vss::SHARE_COUNT;

use crate::{
    directory::PeerId,
    placement::{Configuration, QUORUM},
};

/// The members that a shard can serve without.
const MAX_MEMBER_COUNT: usize = SHARE_COUNT - QUORUM;

/// The members that handoffs most recently seated in a later incarnation, latest first.
#[derive(Default)]
pub(super) struct RestartHistory(Vec<PeerId>);

impl RestartHistory {
    pub fn record_handoff(&mut self, previous: &Configuration, next: &Configuration) {
        for (old, new) in previous.seats.iter().zip(&next.seats) {
            if old != new && old.peer_id == new.peer_id {
                self.0.retain(|&member| member != new.peer_id);
                self.0.insert(0, new.peer_id);
            }
        }
        self.0.truncate(MAX_MEMBER_COUNT);
    }

    pub fn contains_member(&self, peer_id: PeerId) -> bool {
        self.0.contains(&peer_id)
    }

    /// Counts the seats that differ, or returns `None` unless each is a recorded member's restart.
    pub fn count_repeated_restarts(
        &self,
        previous: &Configuration,
        next: &Configuration,
    ) -> Option<usize> {
        let changes = previous.seats.iter().zip(&next.seats).filter(|(old, new)| old != new);
        (changes.clone())
            .all(|(old, new)| old.peer_id == new.peer_id && self.0.contains(&new.peer_id))
            .then(|| changes.count())
    }
}
