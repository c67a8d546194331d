//! The sets of seals that a handoff can merge.

use tiwa_crypto::vss::THRESHOLD;
use tiwa_protocol::placement::QUORUM;

/// A sealed member's state is final, so choosing the seals at activation covers every set of
/// competing manifests.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SealSet {
    /// Bit `i` selects honest member `i`.
    pub honest_mask: u16,
    pub lying_count: usize,
}

impl SealSet {
    pub fn select_members<M: Copy>(self, members: &[M]) -> Vec<M> {
        let indexes = (0..members.len()).filter(|index| self.honest_mask >> index & 1 == 1);
        indexes.map(|index| members[index]).collect()
    }

    /// `continuous_count` of the honest seals are from members that have not restarted.
    pub fn is_trusted(self, continuous_count: usize) -> bool {
        self.honest_mask.count_ones() as usize + self.lying_count >= QUORUM
            || continuous_count + self.lying_count >= 3
    }
}

/// Lists the sets of at least `min_count` seals, up to the symmetry of the sorted honest `members`.
pub fn list_seal_sets<M: PartialEq>(
    members: &[M],
    liar_count: usize,
    min_count: usize,
) -> Vec<SealSet> {
    let (mut masks, mut offset) = (vec![0u16], 0);
    for run in members.chunk_by(|left, right| left == right) {
        let extend = |mask| (0..=run.len()).map(move |count| mask | ((1 << count) - 1) << offset);
        masks = masks.into_iter().flat_map(extend).collect();
        offset += run.len();
    }
    let add_liars = |honest_mask: u16| {
        let honest_count = honest_mask.count_ones() as usize;
        // Liars can declare their stores empty, which counts as a removal.
        let required_count = if honest_count == members.len() { THRESHOLD } else { min_count };
        (required_count.saturating_sub(honest_count)..=liar_count)
            .map(move |lying_count| SealSet { honest_mask, lying_count })
    };
    masks.into_iter().flat_map(add_liars).collect()
}
