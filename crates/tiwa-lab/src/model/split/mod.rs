//! Models of doubling the shard count. The product does not split shards yet. See
//! `journal/shard-split.md` for the rules.

mod feeds;
mod lineage;
mod records;

use super::{CheckedModel, assert_properties, assert_violation};

/// The models start with one shard, and double twice.
const MAX_SHARD_COUNT: usize = 4;

/// What the directory certifies about the shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ShardTable {
    /// The count that the groups have decided.
    decided_count: usize,
    /// Shard `s` owns the hashes that equal `s` modulo this. It is 0 until the shard exists.
    moduli: [usize; MAX_SHARD_COUNT],
}

impl ShardTable {
    const GENESIS: Self = Self { decided_count: 1, moduli: [1, 0, 0, 0] };

    fn iter_shards(self) -> impl Iterator<Item = usize> {
        (0..MAX_SHARD_COUNT).filter(move |&shard| self.moduli[shard] > 0)
    }

    fn iter_unsplit_shards(self) -> impl Iterator<Item = usize> {
        self.iter_shards().filter(move |&shard| self.moduli[shard] < self.decided_count)
    }

    fn may_double(self) -> bool {
        self.decided_count < MAX_SHARD_COUNT && self.iter_unsplit_shards().next().is_none()
    }

    /// Returns the new shard.
    fn split_shard(&mut self, shard: usize) -> usize {
        let child = shard + self.moduli[shard];
        (self.moduli[shard], self.moduli[child]) = (self.decided_count, self.decided_count);
        child
    }

    /// As `Directory::find_active_shard`.
    fn find_active_shard(self, hash: usize) -> usize {
        let mut count = self.decided_count;
        while self.moduli[hash % count] == 0 {
            count /= 2;
        }
        hash % count
    }
}
