//! A copy-on-write array with a few bytes for each shard, and an incremental hash.

use std::sync::{Arc, OnceLock};

use tiwa_crypto::hash::{Digest, hash_value};

use crate::directory::genesis::MAX_SHARD_COUNT;

/// The updates of 40 s modify nearly every kilobyte, so smaller chunks would only add overhead. One
/// chunk for all shards would be allocated and faulted in again at every update.
const SHARDS_PER_CHUNK: usize = 2048;

/// Every element is zero at first. Clones share the chunks that neither has modified.
#[derive(Clone, Debug, Default)]
pub(super) struct ShardArray<const N: usize>(Vec<Arc<Chunk<N>>>);

#[derive(Clone, Debug, Default)]
struct Chunk<const N: usize> {
    /// It ends at the highest index that was ever set.
    elements: Vec<[u8; N]>,
    /// `None` if all elements are zero.
    hash: OnceLock<Option<Digest>>,
}

impl<const N: usize> ShardArray<N> {
    pub fn get(&self, shard: u32) -> [u8; N] {
        let chunk = self.0.get(shard as usize / SHARDS_PER_CHUNK);
        *chunk.and_then(|it| it.elements.get(shard as usize % SHARDS_PER_CHUNK)).unwrap_or(&[0; N])
    }

    /// Iterates over the elements that are not zero.
    pub fn iter(&self) -> impl Iterator<Item = (u32, [u8; N])> {
        let chunks = (0..).step_by(SHARDS_PER_CHUNK).zip(&self.0);
        let elements =
            chunks.flat_map(|(start, chunk)| (start..).zip(chunk.elements.iter().copied()));
        elements.filter(|(_, element)| *element != [0; N])
    }

    /// Ignores shards beyond [`MAX_SHARD_COUNT`], which only a forged update names.
    pub fn set_elements(&mut self, rows: impl IntoIterator<Item = (u32, [u8; N])>) {
        let rows = rows.into_iter().filter(|&(shard, _)| shard < MAX_SHARD_COUNT);
        let mut rows = rows.map(|(shard, element)| (shard as usize, element)).peekable();
        while let Some(chunk_index) = rows.peek().map(|(shard, _)| shard / SHARDS_PER_CHUNK) {
            self.0.resize_with(self.0.len().max(chunk_index + 1), Arc::default);
            let Chunk { elements, hash } = Arc::make_mut(&mut self.0[chunk_index]);
            hash.take();
            while let Some((shard, element)) =
                rows.next_if(|it| it.0 / SHARDS_PER_CHUNK == chunk_index)
            {
                let index = shard % SHARDS_PER_CHUNK;
                elements.resize(elements.len().max(index + 1), [0; N]);
                elements[index] = element;
            }
        }
    }

    /// The hash depends only on the elements, and not on those that were set and cleared again.
    pub fn compute_hash(&self) -> Digest {
        let hashes = self.0.iter().enumerate().filter_map(|(index, chunk)| {
            let hash_chunk = || {
                let last_index = chunk.elements.iter().rposition(|it| *it != [0; N])?;
                let bytes = serde_bytes::Bytes::new(chunk.elements[..=last_index].as_flattened());
                Some(hash_value("tiwa/5/shard-array-chunk", bytes))
            };
            Some((index, (*chunk.hash.get_or_init(hash_chunk))?))
        });
        hash_value("tiwa/5/shard-array", &Vec::from_iter(hashes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_depends_on_each_element_and_not_on_cleared_ones() {
        let compute_hash = |rows: &[(u32, [u8; 2])]| {
            let mut array = ShardArray::default();
            rows.iter().for_each(|&row| array.set_elements([row]));
            array.compute_hash()
        };
        let hash = compute_hash(&[(5, [1, 0])]);
        let cleared = [(9, [1, 1]), (5000, [2, 0]), (5, [1, 0]), (9, [0; 2]), (5000, [0; 2])];
        assert_eq!(compute_hash(&cleared), hash);
        for row in [(6, [1, 0]), (5, [0, 1]), (5 + SHARDS_PER_CHUNK as u32, [1, 0])] {
            assert_ne!(compute_hash(&[row]), hash);
        }
    }
}
