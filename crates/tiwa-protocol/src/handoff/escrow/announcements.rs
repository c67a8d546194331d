//! The replicas that have offered to deal in the next handoff.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use crate::directory::PeerId;

/// Any peer can claim to be a replica, and only an invalid dealing disproves that. The best ranks
/// are kept, since an index gets its replicas in that order.
const MAX_REPLICAS_PER_INDEX: usize = 3;
pub(in crate::handoff) const MAX_REPLICA_COUNT: usize = MAX_REPLICAS_PER_INDEX * SHARE_COUNT;

/// The placement score and the ID of the replicas of each index.
#[derive(Default)]
pub(super) struct Announcements(BTreeMap<MemberIndex, BTreeSet<(u64, PeerId)>>);

impl Announcements {
    /// Returns whether `replica` is new, and is kept.
    pub fn insert_replica(
        &mut self,
        member_index: MemberIndex,
        score: u64,
        replica: PeerId,
    ) -> bool {
        if self.iter_replicas().any(|other| other == replica) {
            return false;
        }
        let replicas = self.0.entry(member_index).or_default();
        replicas.insert((score, replica));
        replicas.len() <= MAX_REPLICAS_PER_INDEX || replicas.pop_last() != Some((score, replica))
    }

    pub fn retain_replicas(&mut self, is_kept: impl Fn(PeerId) -> bool) {
        self.0.values_mut().for_each(|replicas| replicas.retain(|&(_, id)| is_kept(id)));
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = PeerId> {
        self.0.values().flatten().map(|&(_, replica)| replica)
    }
}
