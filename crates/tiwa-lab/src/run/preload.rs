//! Preloads the stores of a cluster that has not started, without the overlay.
//!
//! The client's and the members' own state machines run every write, on the peers' own stores. A
//! member on another host runs on a temporary store, and its own host repeats the write.

use std::{
    collections::BTreeMap,
    num::NonZero,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa::cluster::LocalCluster;
use tiwa_crypto::{
    encoding::encode, hash::Digest, keys::RecordKeys, onion::CircuitBinding, secret::Secret,
    vss::MemberIndex,
};
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::{Directory, PeerId, PeerKeys, Role},
    placement::{Configuration, ConfigurationId, ShardId, get_shard},
    register::{
        IncomingRequest, MAX_RECORDS_PER_SHARD, Member, MemoryStore, Operation, Precondition,
        RecordStore, Reply, RequestEvent, SaveProof, WriteOperation,
    },
    release::ReleaseDraft,
    time::MonotonicTime,
};
use tiwa_storage::DiskStore;

use super::users::{Users, generate_plaintext};
use crate::history::hash_content;

/// A chunk's writes share their syncs. Each thread holds one chunk in memory.
const CHUNK_BYTES: usize = 4 << 20;
/// What a write counts as in a chunk, on top of its content.
const WRITE_OVERHEAD_BYTES: usize = 4 << 10;
/// Threads also wait for syncs and for each other.
const THREADS_PER_CORE: usize = 2;

/// The records to preload, by index.
pub trait RecordSource: Send + Sync {
    fn derive_keys(&self, index: usize) -> RecordKeys;

    /// Returns the generator of the record's content and shares.
    fn create_rng(&self, index: usize) -> ChaCha8Rng;

    fn create_draft(&self, _index: usize) -> Option<ReleaseDraft> {
        None
    }

    /// Returns the record's index in this process's [`Users`], if its owner is one of them.
    fn find_local_index(&self, index: usize) -> Option<usize>;
}

/// A saved write that bypassed the clients.
pub struct PreloadedWrite {
    pub record_index: usize,
    pub content_bytes: usize,
    pub content_hash: Digest,
    pub proof: SaveProof,
    pub configuration: Configuration,
}

impl RecordSource for Users {
    fn derive_keys(&self, index: usize) -> RecordKeys {
        self.derive_keys(index)
    }

    fn create_rng(&self, _index: usize) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut rand::rng())
    }

    fn create_draft(&self, index: usize) -> Option<ReleaseDraft> {
        self.create_draft(index)
    }

    fn find_local_index(&self, index: usize) -> Option<usize> {
        Some(index)
    }
}

/// Holds the stores open, so it must be dropped before the peers start.
pub struct Preloader {
    directory: Directory,
    members: BTreeMap<PeerId, Mutex<(Member, DiskStore)>>,
    peer_seeds: Vec<Secret>,
    source: Arc<dyn RecordSource>,
}

/// The members on other hosts that one chunk has written to.
type RemoteMembers = BTreeMap<PeerId, (Member, MemoryStore)>;

/// Saves each record index and content size in `records`. Returns the writes of local users.
pub async fn preload_stores(
    preloader: &Arc<Preloader>,
    records: Vec<(usize, usize)>,
) -> Result<Vec<PreloadedWrite>> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut records = preloader.sort_by_shard(records, core_count).into_iter();
    let chunks = std::iter::from_fn(|| {
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < CHUNK_BYTES
            && let Some(record @ (_, content_bytes)) = records.next()
        {
            chunk.push(record);
            chunk_bytes += content_bytes + WRITE_OVERHEAD_BYTES;
        }
        (!chunk.is_empty()).then(|| (preloader.clone(), chunk))
    });
    let mut tasks = stream::iter(chunks)
        .map(|(preloader, chunk)| {
            tokio::task::spawn_blocking(move || preloader.write_chunk(&chunk))
        })
        .buffer_unordered(THREADS_PER_CORE * core_count);
    let mut writes = Vec::new();
    while let Some(result) = tasks.next().await {
        writes.extend(result??);
    }
    Ok(writes)
}

impl Preloader {
    /// `peer_seeds` is indexed by peer ID. It may be empty if `cluster` has every peer.
    pub fn open(
        cluster: &LocalCluster,
        source: Arc<dyn RecordSource>,
        peer_seeds: Vec<Secret>,
    ) -> Result<Self> {
        let (directory, mut members) = (cluster.genesis().verify()?, BTreeMap::new());
        for peer in cluster.list_peers()?.iter().filter(|peer| peer.role == Role::Storage) {
            let config = PeerConfig::load(&cluster.get_config_path(peer.index))?;
            let identity_key = config.read_identity_key()?;
            let (peer_id, _) =
                directory.find_peer(&identity_key.verifying_key()).expect("it is a founding peer");
            let store = DiskStore::open(&config.get_store_path())?;
            members.insert(peer_id, Mutex::new((Member::new(identity_key), store)));
        }
        Ok(Self { directory, members, peer_seeds, source })
    }

    /// Orders `records` by shard, so that a chunk writes adjacent rows of a few stores. It omits those
    /// that have neither their owner nor a member here.
    fn sort_by_shard(
        &self,
        records: Vec<(usize, usize)>,
        thread_count: usize,
    ) -> Vec<(usize, usize)> {
        let record_count = records.len();
        let mut records: Vec<_> = records.into_iter().map(|record| (ShardId(0), record)).collect();
        std::thread::scope(|scope| {
            for chunk in records.chunks_mut(record_count / thread_count + 1) {
                scope.spawn(move || {
                    for (shard, (index, _)) in chunk {
                        *shard = get_shard(
                            &self.directory,
                            &self.source.derive_keys(*index).record_id(),
                        );
                    }
                });
            }
        });
        records.retain(|&(shard, (index, _))| {
            let seats = self.directory.get_configuration(shard).seats;
            seats.iter().any(|seat| self.members.contains_key(&seat.peer_id))
                || self.source.find_local_index(index).is_some()
        });
        records.sort_unstable();
        records.into_iter().map(|(_, record)| record).collect()
    }

    /// `chunk` holds record indexes and content sizes.
    fn write_chunk(&self, chunk: &[(usize, usize)]) -> Result<Vec<PreloadedWrite>> {
        let (mut content_hashes, mut local_writes) = (Vec::new(), Vec::new());
        let start_write = |&(record_index, content_bytes): &(usize, usize)| {
            let keys = self.source.derive_keys(record_index);
            let shard = get_shard(&self.directory, &keys.record_id());
            let rng = &mut self.source.create_rng(record_index);
            let plaintext = generate_plaintext(record_index, content_bytes, rng);
            content_hashes.push(hash_content(&plaintext.content));
            WriteOperation::with_release(
                keys,
                self.directory.get_configuration(shard),
                Some((plaintext, self.source.create_draft(record_index))),
                Precondition::NotNewerThan(None),
                MonotonicTime::default(),
                rng,
            )
        };
        let mut writes = chunk.iter().map(start_write).collect::<Result<Vec<_>, _>>()?;
        let mut remote_members = RemoteMembers::new();
        while self.deliver_requests(&mut writes, &mut remote_members)? {}
        for ((write, &(record_index, content_bytes)), content_hash) in
            writes.into_iter().zip(chunk).zip(content_hashes)
        {
            let proof = write.get_proof().ok_or_else(|| {
                let fault = write.faults().first().map(ToString::to_string).unwrap_or_default();
                anyhow!(
                    "a preloaded write failed: {fault}; \
                     use enough --shards for at most {MAX_RECORDS_PER_SHARD} records each"
                )
            })?;
            let configuration = write.configuration().clone();
            local_writes.extend(self.source.find_local_index(record_index).map(|record_index| {
                PreloadedWrite { record_index, content_bytes, content_hash, proof, configuration }
            }));
        }
        Ok(local_writes)
    }

    /// Answers the pending requests of `writes`. Returns whether there were any.
    fn deliver_requests(
        &self,
        writes: &mut [WriteOperation],
        remote_members: &mut RemoteMembers,
    ) -> Result<bool> {
        let (now, mut batches) = (MonotonicTime::default(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
        for (write_index, write) in writes.iter_mut().enumerate() {
            for request in write.poll_requests(now) {
                let (senders, requests) = batches.entry(request.peer_id).or_default();
                senders.push((write_index, request.request_id));
                let binding = CircuitBinding(Secret::generate(&mut rand::rng()));
                let message = encode(&request.into_request(&binding));
                requests.push(IncomingRequest { message, binding });
            }
        }
        // Threads that visit the members in the same order would queue behind each other.
        let mut batches: Vec<_> = batches.into_iter().collect();
        batches.shuffle(&mut rand::rng());
        for (peer_id, (senders, requests)) in &batches {
            let configurations = senders.iter().map(|&(index, _)| writes[index].configuration());
            let seats = configurations.map(|configuration| {
                (configuration.id, configuration.find_member_index(*peer_id).expect("it is seated"))
            });
            let replies = if let Some(member) = self.members.get(peer_id) {
                self.answer_requests(&mut member.lock().expect("no member panics"), seats, requests)
            } else {
                let member = remote_members.entry(*peer_id).or_insert_with(|| {
                    let keys = PeerKeys::from_seed(&self.peer_seeds[peer_id.0 as usize]);
                    (Member::new(keys.identity_key), MemoryStore::default())
                });
                self.answer_requests(member, seats, requests)
            }
            .with_context(|| format!("cannot preload the store of peer {peer_id}"))?;
            for (&(write_index, request_id), reply) in senders.iter().zip(replies) {
                let event = RequestEvent::Reply(encode(&reply));
                writes[write_index].handle_event(request_id, event, now, &mut rand::rng());
            }
        }
        Ok(!batches.is_empty())
    }

    fn answer_requests(
        &self,
        (member, store): &mut (Member, impl RecordStore),
        seats: impl Iterator<Item = (ConfigurationId, MemberIndex)>,
        requests: &[IncomingRequest],
    ) -> Result<Vec<Reply>> {
        for (configuration, member_index) in seats {
            member.start_serving(
                self.directory.shard_count(),
                configuration,
                member_index,
                Default::default(),
            );
        }
        let replies = member.handle_requests(store, requests, MonotonicTime::default());
        Ok(member.poll_store_error().map_or(Ok(replies), Err)?)
    }
}
