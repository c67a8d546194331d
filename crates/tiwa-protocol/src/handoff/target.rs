//! One target committee, as the envelope of a message selects it.

use std::collections::BTreeSet;

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{Selection, context::Context, repair::Repair, shard::Shard};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, Placement, ShardId},
};

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Target {
    pub selection: Selection,
    pub configuration: Configuration,
    /// The indexes at which a newcomer displaces a live member. Each must offer keys and sign.
    pub admitted: BTreeSet<MemberIndex>,
}

impl Target {
    /// Returns `None` if no activation may skip the peers of `selection`.
    pub fn compute(directory: &Directory, shard: ShardId, selection: Selection) -> Option<Self> {
        let placement = Placement::compute_checked(directory, shard, &selection.skipped)?;
        Some(Self::new(&placement, selection))
    }

    /// Whether the signature of new member `peer_id` waits for its `repair` after `active`.
    pub fn awaits_fragments(
        &self,
        repair: &Repair,
        active: &Configuration,
        peer_id: PeerId,
    ) -> bool {
        let own_index = self.configuration.find_member_index(peer_id);
        if own_index.is_some_and(|index| self.admitted.contains(&index)) {
            return !repair.is_idle();
        }
        // An admitted newcomer holds all that its predecessor could supply.
        repair.delays_activation(MemberIndex::ALL.map(|index| {
            let source = if self.admitted.contains(&index) { active } else { &self.configuration };
            source.get_seat(index).peer_id
        }))
    }

    fn new(placement: &Placement, selection: Selection) -> Self {
        let configuration = selection.build_target(placement);
        Self { admitted: placement.list_admitted_indexes(&configuration), selection, configuration }
    }
}

impl Shard {
    /// As [`Target::compute`], and ranks the peers only if `selection` skips one.
    pub fn resolve_target(&self, context: &Context, selection: Selection) -> Option<Target> {
        match selection.skipped.is_empty() {
            _ if selection.newcomers.len() > SHARE_COUNT => None,
            true => Some(Target::new(&self.placement, selection)),
            false => Target::compute(context.directory, self.active.id.shard, selection),
        }
    }
}
