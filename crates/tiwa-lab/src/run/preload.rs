//! Preloads the stores of a cluster that has not started, without the overlay.
//!
//! The client's and the members' own state machines run every write, on the peers' own stores.

use std::{
    collections::BTreeMap,
    num::NonZero,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tiwa::cluster::LocalCluster;
use tiwa_crypto::{encoding::encode, onion::CircuitBinding, secret::Secret};
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::{Directory, PeerId, PeerKeys, Role},
    placement::{ShardId, get_shard},
    register::{
        IncomingRequest, MAX_RECORDS_PER_SHARD, Member, Operation, Precondition, RequestEvent,
        WriteOperation,
    },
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

/// Holds the stores open, so it must be dropped before the peers start.
pub struct Preloader {
    directory: Directory,
    members: BTreeMap<PeerId, Mutex<(Member, DiskStore)>>,
    users: Arc<Users>,
}

/// Saves each record index and content size in `records`, and adds the writes to the history.
pub async fn preload_stores(
    preloader: &Arc<Preloader>,
    records: Vec<(usize, usize)>,
) -> Result<()> {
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
    while let Some(result) = tasks.next().await {
        result??;
    }
    Ok(())
}

impl Preloader {
    pub fn open(cluster: &LocalCluster, users: Arc<Users>) -> Result<Self> {
        let (directory, mut members) = (cluster.genesis().verify()?, BTreeMap::new());
        for (peer_id, _) in directory.iter_peers_with_role(Role::Storage) {
            let config = PeerConfig::load(&cluster.get_config_path(peer_id.0 as usize))?;
            let mut member = Member::new(PeerKeys::from_seed(&config.read_seed()?).identity_key);
            for shard in directory.iter_seated_shards(peer_id) {
                let configuration = directory.get_configuration(shard);
                let member_index = configuration.find_member_index(peer_id).expect("it is seated");
                member.start_serving(
                    directory.shard_count(),
                    configuration.id,
                    member_index,
                    false,
                );
            }
            let store = DiskStore::open(&config.get_store_path())?;
            members.insert(peer_id, Mutex::new((member, store)));
        }
        Ok(Self { directory, members, users })
    }

    /// Orders `records` by shard, so that a chunk writes adjacent rows of a few stores.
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
                        *shard =
                            get_shard(&self.directory, &self.users.derive_keys(*index).record_id());
                    }
                });
            }
        });
        records.sort_unstable();
        records.into_iter().map(|(_, record)| record).collect()
    }

    /// `chunk` holds record indexes and content sizes.
    fn write_chunk(&self, chunk: &[(usize, usize)]) -> Result<()> {
        let mut content_hashes = Vec::new();
        let start_write = |&(record_index, content_bytes): &(usize, usize)| {
            let keys = self.users.derive_keys(record_index);
            let shard = get_shard(&self.directory, &keys.record_id());
            let plaintext = generate_plaintext(record_index, content_bytes);
            content_hashes.push(hash_content(&plaintext.content));
            WriteOperation::with_release(
                keys,
                self.directory.get_configuration(shard),
                Some((plaintext, self.users.create_draft(record_index))),
                Precondition::NotNewerThan(None),
                MonotonicTime::default(),
                &mut rand::rng(),
            )
        };
        let mut writes = chunk.iter().map(start_write).collect::<Result<Vec<_>, _>>()?;
        while self.deliver_requests(&mut writes)? {}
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
            self.users.add_preloaded_write(
                record_index,
                content_bytes,
                content_hash,
                proof,
                configuration,
            );
        }
        Ok(())
    }

    /// Answers the pending requests of `writes`. Returns whether there were any.
    fn deliver_requests(&self, writes: &mut [WriteOperation]) -> Result<bool> {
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
            let replies = {
                let (member, store) = &mut *self.members[peer_id].lock().expect("no member panics");
                let replies = member.handle_requests(store, requests, now);
                (member.poll_store_error().map_or(Ok(replies), Err))
                    .with_context(|| format!("cannot preload the store of peer {peer_id}"))?
            };
            for (&(write_index, request_id), reply) in senders.iter().zip(replies) {
                let event = RequestEvent::Reply(encode(&reply));
                writes[write_index].handle_event(request_id, event, now, &mut rand::rng());
            }
        }
        Ok(!batches.is_empty())
    }
}
