//! The chunked format of earlier releases, which this one only reads.
//!
//! The content is one byte stream: the files, and for a directory its listing after them. If a
//! directory's stream has several chunks, further chunks hold a copy of its listing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::{Digest, hash_value};

use super::{
    DirectoryEntry, VaultError,
    listing::{MAX_LISTING_BYTES, decode_listing},
    pack_reader::PackRetries,
    root::{CHUNK_BYTES, ChunkReference, ChunkSecret, MAX_TOTAL_BYTES},
    transfer::ChunkStore,
    tree::manifest::{Blob, ChunkSet, Entry, EntryKind, Manifest, Pack},
};
use crate::Secret;

#[derive(Clone, Serialize, Deserialize)]
pub struct StreamRoot {
    /// The total length of the files.
    pub size_bytes: u64,
    /// Present for a directory.
    pub listing_bytes: Option<u64>,
    pub chunks: Vec<ChunkReference>,
    /// Derives the chunks' owner keys. A root that has ever had a release omits it.
    pub upload_secret: Option<Secret>,
}

/// Splits `range` of the stream at the chunks' boundaries.
fn locate_blobs(range: Range<u64>) -> Vec<Blob> {
    let (mut blobs, mut start) = (Vec::new(), range.start);
    while start < range.end {
        let (chunk_index, offset) = (start / CHUNK_BYTES as u64, start % CHUNK_BYTES as u64);
        let byte_count = (range.end - start).min(CHUNK_BYTES as u64 - offset);
        let pack_index = Some(chunk_index as u32);
        blobs.push(Blob {
            pack_index,
            offset: offset as u32,
            byte_count: byte_count as u32,
            key: None,
        });
        start += byte_count;
    }
    blobs
}

impl StreamRoot {
    /// Returns the length of the files and the listing.
    pub fn get_stream_bytes(&self) -> u64 {
        self.size_bytes + self.listing_bytes.unwrap_or(0)
    }

    /// Hashes the content, and none of its keys.
    pub fn compute_digest(&self) -> Digest {
        let digests: Vec<_> = self.chunks.iter().map(|chunk| chunk.digest).collect();
        hash_value("tiwa/1/chunked-content", &(self.listing_bytes, digests))
    }

    /// A repeated chunk would let a sender fill a recipient's disk from one record.
    pub fn is_valid(&self) -> bool {
        let record_ids: BTreeSet<_> = self.chunks.iter().map(|chunk| chunk.record_id).collect();
        self.size_bytes <= MAX_TOTAL_BYTES
            && self.listing_bytes <= Some(MAX_LISTING_BYTES as u64)
            && record_ids.len() == self.chunks.len()
            && self.get_copy_range().end.div_ceil(CHUNK_BYTES as u64) == self.chunks.len() as u64
    }

    pub fn list_chunks(&self) -> ChunkSet {
        let describe_chunk = |(chunk_index, chunk): (usize, &ChunkReference)| {
            let derive_secret = |secret| ChunkSecret::derive(secret, chunk_index, chunk.digest);
            (chunk.record_id, self.upload_secret.as_ref().map(derive_secret))
        };
        self.chunks.iter().enumerate().map(describe_chunk).collect()
    }

    /// Returns the range of the listing's copy. It starts at the first chunk boundary after the stream,
    /// and is empty if there is no copy.
    fn get_copy_range(&self) -> Range<u64> {
        let start = self.get_stream_bytes().next_multiple_of(CHUNK_BYTES as u64);
        start..start + self.listing_bytes.filter(|_| start > CHUNK_BYTES as u64).unwrap_or(0)
    }

    fn list_packs(&self) -> Vec<Pack> {
        let blobs = locate_blobs(0..self.get_stream_bytes());
        let blobs = blobs.into_iter().chain(locate_blobs(self.get_copy_range()));
        let build_pack = |(Blob { byte_count, .. }, chunk): (_, &ChunkReference)| Pack {
            nonce: [0; 16],
            byte_count,
            copies: vec![chunk.clone()],
        };
        blobs.zip(&self.chunks).map(build_pack).collect()
    }
}

impl ChunkStore<'_> {
    pub(super) async fn read_stream_manifest(
        self,
        root: &StreamRoot,
    ) -> Result<Manifest, VaultError> {
        let packs = root.list_packs();
        let entries = match root.listing_bytes {
            None => vec![DirectoryEntry { path: String::new(), size_bytes: Some(root.size_bytes) }],
            Some(_) => decode_listing(&self.read_listing(root, &packs).await?, root.size_bytes)?,
        };
        let mut offset = 0;
        let locate_entry = |DirectoryEntry { path, size_bytes }| {
            let start = offset;
            offset += size_bytes.unwrap_or(0);
            let kind = size_bytes.map_or(EntryKind::Directory, EntryKind::File);
            Entry { path, kind, sealed_attributes: Vec::new(), blobs: locate_blobs(start..offset) }
        };
        let entries = entries.into_iter().map(locate_entry).collect();
        Ok(Manifest { entries, packs, ..Manifest::default() })
    }

    /// Downloads a directory's listing, or its copy if a chunk of that is missing.
    async fn read_listing(self, root: &StreamRoot, packs: &[Pack]) -> Result<Vec<u8>, VaultError> {
        let mut chunk_error = VaultError::UnexpectedRecord;
        for range in [root.size_bytes..root.get_stream_bytes(), root.get_copy_range()] {
            let blobs: BTreeMap<_, _> = (locate_blobs(range).into_iter())
                .filter_map(|blob| Some((blob.pack_index? as usize, blob)))
                .collect();
            let mut parts = BTreeMap::new();
            let add_part = |pack_index, pack: Vec<u8>| {
                parts.insert(pack_index, pack[blobs[&pack_index].get_range()].to_vec());
                Ok(())
            };
            let (indexes, retries) = (blobs.keys().copied().collect(), PackRetries::UntilTimeout);
            match Box::pin(self.download_packs(packs, indexes, 0, retries, &|_| {}, add_part))
                .await?
            {
                Some(error) => chunk_error = error,
                None if parts.is_empty() => {}
                None => return Ok(parts.into_values().flatten().collect()),
            }
        }
        Err(chunk_error)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::root::Root, *};

    /// Builds a root of full chunks, each with a digest of one repeated byte of `digest_bytes`.
    fn build_root(upload_secret: &Secret, digest_bytes: &[u8]) -> StreamRoot {
        let build_chunk = |(chunk_index, &byte): (usize, &u8)| {
            let digest = Digest([byte; 32]);
            ChunkSecret::derive(upload_secret, chunk_index, digest).to_reference(digest)
        };
        StreamRoot {
            size_bytes: (digest_bytes.len() * CHUNK_BYTES) as u64,
            listing_bytes: None,
            chunks: digest_bytes.iter().enumerate().map(build_chunk).collect(),
            upload_secret: Some(upload_secret.clone()),
        }
    }

    #[test]
    fn root_with_a_release_grants_only_read_access() {
        let upload_secret = Secret::from_bytes([7; 32]);
        let stream_root = build_root(&upload_secret, &[1]);
        let (reader, root) = (stream_root.chunks[0].derive_keys(), Root::Stream(stream_root));
        let has_secret = |content: &[u8]| content.windows(32).any(|window| window == [7; 32]);
        assert!(has_secret(&root.to_content(false)) && !has_secret(&root.to_content(true)));
        let released = Root::from_content(&root.to_content(true)).unwrap().unwrap();
        assert_eq!(released.get_digest(), root.get_digest());
        let writer = ChunkSecret::derive(&upload_secret, 0, Digest([1; 32])).derive_keys();
        assert_eq!(reader.record_id(), writer.record_id());
        assert_eq!(reader.read_key.verifying_key(), writer.read_key.verifying_key());
        assert_ne!(reader.owner_key.verifying_key(), writer.owner_key.verifying_key());
    }

    /// A deletion silently skips a chunk whose owner key it cannot derive.
    #[test]
    fn owner_keys_derive_from_the_stored_format() {
        let upload_secret = Secret::from_bytes([7; 32]);
        let chunks = [(0_u64, Digest([1; 32])), (1, Digest([2; 32]))].map(|(index, digest)| {
            let secret = upload_secret.derive_secret("tiwa/1/chunk", &(index, digest));
            let record_secret = secret.derive_secret("tiwa/1/chunk-record", &());
            let owner_seed = secret.derive_secret("tiwa/1/chunk-owner", &());
            let keys = crate::RecordKeys::for_writer(&owner_seed, record_secret.clone());
            (keys.record_id(), record_secret, digest)
        });
        let fields = (2 * CHUNK_BYTES as u64, None::<u64>, &chunks[..], Some(upload_secret));
        let encoded = tiwa_crypto::encoding::encode(&fields);
        let content = [&b"\0tiwa/structured-content\0\0"[..], &encoded].concat();
        let Ok(Some(Root::Stream(root))) = Root::from_content(&content) else {
            panic!("the content is no stream root");
        };
        let secrets = root.list_chunks();
        for (record_id, ..) in chunks {
            assert_eq!(secrets[&record_id].as_ref().unwrap().derive_keys().record_id(), record_id);
        }
    }

    #[test]
    fn inconsistent_roots_are_rejected() {
        let root = build_root(&Secret::from_bytes([7; 32]), &[1, 2]);
        for invalid in [
            StreamRoot { size_bytes: 1, ..root.clone() },
            StreamRoot { size_bytes: u64::MAX, listing_bytes: Some(1), ..root.clone() },
            StreamRoot { listing_bytes: Some(u64::MAX), ..root.clone() },
            StreamRoot { chunks: vec![root.chunks[0].clone(); 2], ..root.clone() },
        ] {
            assert!(Root::from_content(&Root::Stream(invalid).to_content(true)).is_err());
        }
    }
}
