//! The ranked peers that a shard's committee omits, as 16 bits.

use tiwa_crypto::vss::SHARE_COUNT;

use crate::{
    directory::PeerId,
    placement::{Candidate, MAX_SEATS_PER_GROUP, ShardId, select_committee},
};

/// Skips the departing peers, and does not count them in the other bits. A mass repair gives most
/// shards just this bit.
const SKIPS_DEPARTING: u16 = 1;

/// Bit `i + 1` skips the peer at index `i` among those that the ranking offers a seat. The default
/// skips nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SkipMask(pub u16);

impl SkipMask {
    /// Returns a mask that selects `members`, or `None` if they rank too low or break the group limit.
    /// `contenders` are the ranked peers down to the last member, in rank order.
    pub fn find(
        members: &[PeerId; SHARE_COUNT],
        contenders: &[Candidate],
        is_departing: impl Fn(PeerId) -> bool,
    ) -> Option<Self> {
        let compute_mask = |skips_departing: bool| {
            let (mut groups, mut mask) = (Vec::new(), u16::from(skips_departing));
            let mut offer_count = 0;
            for peer in
                contenders.iter().filter(|it| !(skips_departing && is_departing(it.peer_id)))
            {
                if groups.iter().filter(|&&group| group == peer.group).count() < MAX_SEATS_PER_GROUP
                {
                    offer_count += 1;
                    match members.contains(&peer.peer_id) {
                        true => groups.push(peer.group),
                        false => mask |= 1u16.checked_shl(offer_count)?,
                    }
                }
            }
            (groups.len() == SHARE_COUNT).then_some(mask)
        };
        [false, true].into_iter().filter_map(compute_mask).min().map(Self)
    }

    /// Whether the members depend on which peers are departing.
    pub fn skips_departing(self) -> bool {
        self.0 & SKIPS_DEPARTING != 0
    }

    /// Returns the members of `shard`, in rank order.
    pub fn select_members(
        self,
        shard: ShardId,
        ranked_peers: &[Candidate],
        is_departing: impl Fn(PeerId) -> bool,
    ) -> Option<[PeerId; SHARE_COUNT]> {
        let (mut skipped, mut remaining_bits) = (Vec::new(), self.0 >> 1);
        loop {
            let candidates = ranked_peers.iter().filter(|peer| !skipped.contains(&peer.peer_id));
            let committee: [Candidate; SHARE_COUNT] =
                select_committee(shard, candidates.copied()).try_into().ok()?;
            let members = committee.map(|member| member.peer_id);
            let earlier_count = skipped.len();
            skipped
                .extend(members.iter().filter(|&&id| self.skips_departing() && is_departing(id)));
            if skipped.len() == earlier_count {
                if remaining_bits == 0 {
                    return Some(members);
                }
                skipped.push(*members.get(remaining_bits.trailing_zeros() as usize)?);
                // The later offers move up by one.
                remaining_bits = (remaining_bits & (remaining_bits - 1)) >> 1;
            }
        }
    }
}
