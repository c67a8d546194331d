//! What a client must be told about each shard: its configuration number and its members' indexes.

use tiwa_crypto::{hash::Digest, vss::SHARE_COUNT};

use super::shard_array::ShardArray;
use crate::{
    directory::{PeerId, state::ShardRow},
    placement::ShardId,
};

/// Holds the 9! = 362,880 orders of a committee.
const ORDER_BITS: u32 = 19;

/// A shard's row without the identities of its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::directory) struct ShardSummary {
    /// The number of the active configuration.
    pub number: u64,
    /// The Lehmer code of the members' peer IDs, taken in the order of their member indexes.
    pub order: u32,
}

/// The summaries, indexed by shard. A shard has none until its parent has split.
#[derive(Clone, Debug, Default)]
pub(in crate::directory) struct ShardSummaries {
    /// Little-endian `number << ORDER_BITS | (order + 1)`, or zero.
    words: ShardArray<8>,
    /// Little-endian. Only a compact directory has them here. A peer needs the epochs of their
    /// changes, and holds them in a table.
    pub(super) skip_masks: ShardArray<2>,
}

impl From<&ShardRow> for ShardSummary {
    fn from(row: &ShardRow) -> Self {
        let order = row.seats.iter().enumerate().fold(0, |order, (index, (peer_id, _))| {
            let lower_count = row.seats[index..].iter().filter(|(id, _)| id < peer_id).count();
            order * (SHARE_COUNT - index) + lower_count
        });
        Self { number: row.number, order: order as u32 }
    }
}

impl ShardSummary {
    /// Sorts `members` by member index.
    pub fn arrange_members(self, mut members: [PeerId; SHARE_COUNT]) -> [PeerId; SHARE_COUNT] {
        members.sort_unstable();
        let mut radix: usize = (1..=SHARE_COUNT).product();
        for index in 0..SHARE_COUNT {
            radix /= SHARE_COUNT - index;
            let lower_count = self.order as usize / radix % (SHARE_COUNT - index);
            members[index..=index + lower_count].rotate_right(1);
        }
        members
    }
}

impl ShardSummaries {
    pub fn get(&self, shard: ShardId) -> Option<ShardSummary> {
        let word = u64::from_le_bytes(self.words.get(shard.0));
        let order = (word as u32 % (1 << ORDER_BITS)).checked_sub(1)?;
        Some(ShardSummary { number: word >> ORDER_BITS, order })
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, ShardSummary)> {
        self.words.iter().filter_map(|(key, _)| Some((key, self.get(ShardId(key))?)))
    }

    pub fn insert_rows(&mut self, rows: impl IntoIterator<Item = (u32, ShardSummary)>) {
        self.words.set_elements(rows.into_iter().map(|(key, ShardSummary { number, order })| {
            (key, (number << ORDER_BITS | (u64::from(order) + 1)).to_le_bytes())
        }));
    }

    /// Omits the skip masks.
    pub fn compute_hash(&self) -> Digest {
        self.words.compute_hash()
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn summary_restores_the_order_of_the_members() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let sorted = [2, 3, 5, 70, 71, 900, 4000, 65_536, u32::MAX].map(PeerId);
        let mut members = sorted;
        members.reverse();
        for number in 0..1000 {
            let row = ShardRow { number, seats: members.map(|peer_id| (peer_id, 1)) };
            let mut summaries = ShardSummaries::default();
            summaries.insert_rows([(3, ShardSummary::from(&row))]);
            let summary = summaries.get(ShardId(3)).unwrap();
            assert_eq!((summary.number, summary.arrange_members(sorted)), (number, members));
            assert_eq!(summaries.get(ShardId(2)), None);
            members.shuffle(rng);
        }
    }
}
