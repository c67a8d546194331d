//! Decides which sets of 7 replies bound the latest version, if some of their senders have sealed.
//!
//! Seven members that all continue in the next configuration share an honest member with each of its
//! quorums. That member stops answering before it acts there, so its reply precedes any later version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::Version;
use crate::placement::{Configuration, QUORUM};

/// The members of a sealed configuration that lack a seat in any target of the sender's seals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutgoingMembers(u16);

impl OutgoingMembers {
    /// Adds the members of `source` whose incarnation `target` does not seat.
    pub(super) fn add_target(&mut self, source: &Configuration, target: &Configuration) {
        for (index, seat) in source.seats.iter().enumerate() {
            self.0 |= u16::from(!target.seats.contains(seat)) << index;
        }
    }
}

/// Each member's first reply to one read.
#[derive(Default)]
pub(super) struct FirstReplies(BTreeMap<MemberIndex, FirstReply>);

struct FirstReply {
    /// The member's highest commit of this configuration.
    version: Option<Version>,
    outgoing: OutgoingMembers,
}

impl FirstReplies {
    pub fn add_reply(
        &mut self,
        member_index: MemberIndex,
        version: Option<Version>,
        outgoing: OutgoingMembers,
    ) {
        self.0.entry(member_index).or_insert(FirstReply { version, outgoing });
    }

    /// Returns the lowest commit that a read may return, or `None` until the replies have a quorum.
    pub fn find_lower_bound(&self) -> Option<Option<Version>> {
        let quorums = self.iter_quorums(|index| self.0.contains_key(&index));
        quorums.map(|quorum| self.iter_replies(quorum).filter_map(|it| it.version).max()).min()
    }

    /// Whether the members that `is_available` form a quorum, if those without a reply list nobody.
    pub fn is_quorum_possible(&self, is_available: impl Fn(MemberIndex) -> bool) -> bool {
        self.iter_quorums(is_available).next().is_some()
    }

    /// Iterates over the masks of 7 eligible members, none of which the reply of one lists.
    fn iter_quorums(&self, is_eligible: impl Fn(MemberIndex) -> bool) -> impl Iterator<Item = u16> {
        let eligible = MemberIndex::ALL.into_iter().filter(|&index| is_eligible(index));
        let eligible_mask: u16 = eligible.map(|index| 1 << index.to_usize()).sum();
        (0..1u16 << SHARE_COUNT).filter(move |&mask| {
            mask & !eligible_mask == 0
                && mask.count_ones() as usize == QUORUM
                && self.iter_replies(mask).all(|reply| reply.outgoing.0 & mask == 0)
        })
    }

    fn iter_replies(&self, mask: u16) -> impl Iterator<Item = &FirstReply> {
        let replies = self.0.iter().filter(move |(index, _)| mask >> index.to_usize() & 1 == 1);
        replies.map(|(_, reply)| reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each member's version counter, with 0 for no commit, and its mask of outgoing members.
    fn find_bound_counter(replies: &[(u64, u16)]) -> Option<u64> {
        let mut first_replies = FirstReplies::default();
        for (index, &(counter, mask)) in MemberIndex::ALL.into_iter().zip(replies) {
            let version = (counter > 0).then_some(Version { counter, random: 0 });
            first_replies.add_reply(index, version, OutgoingMembers(mask));
        }
        first_replies.find_lower_bound().map(|bound| bound.map_or(0, |version| version.counter))
    }

    #[test]
    fn listed_member_does_not_count_beside_a_reply_that_lists_it() {
        assert_eq!(find_bound_counter(&[(1, 0); 7]), Some(1));
        assert_eq!(find_bound_counter(&[&[(1, 0); 6][..], &[(1, 1)]].concat()), None);
        assert_eq!(find_bound_counter(&[(1, 1); 8]), Some(1));
        assert_eq!(find_bound_counter(&[(1, 0b111); 9]), None);
    }

    #[test]
    fn two_members_that_list_everyone_block_no_read() {
        assert_eq!(find_bound_counter(&[&[(1, u16::MAX); 2][..], &[(2, 0); 7]].concat()), Some(2));
    }

    #[test]
    fn outgoing_member_does_not_lower_the_bound() {
        let build_replies = |mask| [&[(0, mask); 7][..], &[(2, mask)]].concat();
        assert_eq!(find_bound_counter(&build_replies(0)), Some(0));
        assert_eq!(find_bound_counter(&build_replies(1)), Some(2));
    }
}
