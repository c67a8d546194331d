//! Preloads the stores of a cluster that has not started, without the overlay.
//!
//! A record is dealt as a client deals it, and each member's own state machine verifies and stores
//! its part, as for a reader's write-back. Nothing is computed for a member on another host, apart
//! from its receipt for a local owner.

use std::{
    collections::BTreeMap,
    num::NonZero,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tiwa::cluster::LocalCluster;
use tiwa_crypto::{
    encoding::encode,
    hash::Digest,
    keys::{RecordId, RecordKeys},
    onion::CircuitBinding,
    secret::Secret,
    signature::SigningKey,
    vss::MemberIndex,
};
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::{Directory, PeerId, PeerKeys, Role},
    placement::{Configuration, ShardId, get_shard},
    register::{
        Commit, EncodedVersion, IncomingRequest, MAX_RECORDS_PER_SHARD, Member, Receipt, Reply,
        ReplyBody, Request, SaveProof, StoreRequest, Version,
    },
    release::ReleaseDraft,
    time::MonotonicTime,
};
use tiwa_storage::DiskStore;

use super::users::{Users, generate_plaintext};
use crate::{history::hash_content, parallel::map_indexes};

/// The version of every record with [`Checking::Digest`], by which a store's audit finds those.
pub const UNREAD_VERSION: Version = Version { counter: 1, random: 0 };

/// A chunk's writes share their syncs. Each thread holds one chunk in memory.
const CHUNK_BYTES: usize = 4 << 20;
/// What a write counts as in a chunk, on top of its content.
const WRITE_OVERHEAD_BYTES: usize = 4 << 10;
/// Threads also wait for syncs and for each other.
const THREADS_PER_CORE: usize = 2;

/// A record to preload.
#[derive(Clone, Copy)]
pub struct PreloadRecord {
    pub shard: ShardId,
    /// The host of its owner. The two other indexes apply on that host.
    pub host_index: usize,
    pub user_index: usize,
    pub record_index: usize,
    pub content_bytes: usize,
    pub checking: Checking,
}

/// How a run finds out whether a record survived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Checking {
    /// Its owner is in this process, and reads it back.
    LocalRead,
    /// Its owner's host does so.
    RemoteRead,
    /// Nobody reads it, and its members' digests are compared.
    Digest,
}

/// The keys and the content of the records to preload.
pub trait RecordSource: Send + Sync {
    fn derive_keys(&self, record: &PreloadRecord) -> RecordKeys;

    /// Returns the generator of the record's content and shares.
    fn create_rng(&self, record: &PreloadRecord) -> ChaCha8Rng;

    fn create_draft(&self, _record: &PreloadRecord) -> Option<ReleaseDraft> {
        None
    }
}

/// A saved write that bypassed the clients.
#[derive(Serialize, Deserialize)]
pub struct PreloadedWrite {
    pub record_index: usize,
    pub content_bytes: usize,
    pub content_hash: Digest,
    pub proof: SaveProof,
    pub configuration: Configuration,
}

impl RecordSource for Users {
    fn derive_keys(&self, record: &PreloadRecord) -> RecordKeys {
        self.derive_keys(record.record_index)
    }

    fn create_rng(&self, _record: &PreloadRecord) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut rand::rng())
    }

    fn create_draft(&self, record: &PreloadRecord) -> Option<ReleaseDraft> {
        self.create_draft(record.record_index)
    }
}

/// Holds the stores open, so it must be dropped before the peers start.
pub struct Preloader {
    directory: Directory,
    members: BTreeMap<PeerId, Mutex<(Member, DiskStore)>>,
    /// Whether one of `members` has a seat, by shard.
    has_seats: Vec<bool>,
    /// By peer ID.
    identity_keys: Vec<SigningKey>,
    source: Arc<dyn RecordSource>,
}

/// A record's version, and the receipts so far.
struct Dealing {
    encoded: EncodedVersion,
    write: PreloadedWrite,
}

/// Saves `records`. Returns the writes of those with [`Checking::LocalRead`].
pub async fn preload_stores(
    preloader: &Arc<Preloader>,
    mut records: Vec<PreloadRecord>,
) -> Result<Vec<PreloadedWrite>> {
    // A chunk then writes adjacent rows of a few stores.
    records.sort_by_key(|record| record.shard);
    let mut records = records.into_iter();
    let chunks = std::iter::from_fn(|| {
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < CHUNK_BYTES
            && let Some(record) = records.next()
        {
            chunk.push(record);
            chunk_bytes += record.content_bytes + WRITE_OVERHEAD_BYTES;
        }
        (!chunk.is_empty()).then(|| (preloader.clone(), chunk))
    });
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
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
        peer_seeds: &[Secret],
    ) -> Result<Self> {
        let (directory, mut members) = (cluster.genesis().verify()?, BTreeMap::new());
        let mut has_seats = vec![false; directory.shard_count() as usize];
        for peer in cluster.list_peers()?.iter().filter(|peer| peer.role == Role::Storage) {
            let config = PeerConfig::load(&cluster.get_config_path(peer.index))?;
            let identity_key = config.read_identity_key()?;
            let (peer_id, _) =
                directory.find_peer(&identity_key.verifying_key()).expect("it is a founding peer");
            let mut member = Member::new(identity_key);
            for shard in directory.iter_seated_shards(peer_id) {
                let configuration = directory.get_configuration(shard);
                let index = configuration.find_member_index(peer_id).expect("it is seated");
                member.start_serving(
                    directory.shard_count(),
                    configuration.id,
                    index,
                    Default::default(),
                );
                has_seats[shard.0 as usize] = true;
            }
            members
                .insert(peer_id, Mutex::new((member, DiskStore::open(&config.get_store_path())?)));
        }
        let identity_keys =
            peer_seeds.iter().map(|seed| PeerKeys::from_seed(seed).identity_key).collect();
        Ok(Self { directory, members, has_seats, identity_keys, source })
    }

    /// Returns the shard of `record_id`, and whether a peer of this host has a seat in it.
    pub fn locate_record(&self, record_id: &RecordId) -> (ShardId, bool) {
        let shard = get_shard(&self.directory, record_id);
        (shard, self.has_seats[shard.0 as usize])
    }

    /// Describes the records of `users` with the record indexes and content sizes in `sizes`.
    pub fn list_records(&self, users: &Users, sizes: &[(usize, usize)]) -> Vec<PreloadRecord> {
        map_indexes(sizes.len(), |position| {
            let (record_index, content_bytes) = sizes[position];
            PreloadRecord {
                shard: self.locate_record(&users.derive_keys(record_index).record_id()).0,
                host_index: 0,
                user_index: users.records[record_index].user_index,
                record_index,
                content_bytes,
                checking: Checking::LocalRead,
            }
        })
    }

    fn write_chunk(&self, chunk: &[PreloadRecord]) -> Result<Vec<PreloadedWrite>> {
        let mut dealings =
            chunk.iter().map(|it| self.deal_record(it)).collect::<Result<Vec<_>>>()?;
        // For each local member, the position in `chunk` and the member index of each of its records.
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (position, Dealing { write, .. }) in dealings.iter_mut().enumerate() {
            for index in MemberIndex::ALL {
                let peer_id = write.configuration.get_seat(index).peer_id;
                if self.members.contains_key(&peer_id) {
                    batches.entry(peer_id).or_default().push((position, index));
                } else if chunk[position].checking == Checking::LocalRead {
                    let SaveProof { commit, receipts } = &mut write.proof;
                    let identity_key = &self.identity_keys[peer_id.0 as usize];
                    receipts.push(Receipt::sign(&commit.proposal, index, identity_key));
                }
            }
        }
        // Threads that visit the members in the same order would queue behind each other.
        let mut batches = Vec::from_iter(batches);
        batches.shuffle(&mut rand::rng());
        for (peer_id, seats) in batches {
            self.deliver_parts(peer_id, &seats, &mut dealings)
                .with_context(|| format!("cannot preload the store of peer {peer_id}"))?;
        }
        let writes = dealings.into_iter().zip(chunk);
        let writes = writes.filter(|(_, record)| record.checking == Checking::LocalRead);
        Ok(writes.map(|(dealing, _)| dealing.write).collect())
    }

    fn deal_record(&self, record: &PreloadRecord) -> Result<Dealing> {
        let &PreloadRecord { shard, record_index, content_bytes, checking, .. } = record;
        let (keys, rng) = (self.source.derive_keys(record), &mut self.source.create_rng(record));
        let plaintext = generate_plaintext(record_index, content_bytes, rng);
        let version = match checking {
            Checking::Digest => UNREAD_VERSION,
            _ => Version { random: rng.random_range(1..=u64::MAX), ..UNREAD_VERSION },
        };
        let (configuration, draft) =
            (self.directory.get_configuration(shard), self.source.create_draft(record));
        let content = Some((&plaintext, draft.as_ref()));
        let encoded = EncodedVersion::deal_with_release(
            &keys,
            content,
            version,
            None,
            configuration.id,
            rng,
        )?;
        let commit = encoded.proposal.clone().sign_commit(&keys.owner_key);
        let write = PreloadedWrite {
            record_index,
            content_bytes,
            content_hash: hash_content(&plaintext.content),
            proof: SaveProof { commit, receipts: Vec::new() },
            configuration,
        };
        Ok(Dealing { encoded, write })
    }

    /// Stores one member's parts with one sync, and adds its receipts to `dealings`.
    fn deliver_parts(
        &self,
        peer_id: PeerId,
        seats: &[(usize, MemberIndex)],
        dealings: &mut [Dealing],
    ) -> Result<()> {
        let (mut requests, mut positions) = (Vec::new(), Vec::new());
        for &(position, member_index) in seats {
            let Dealing { encoded, write } = &dealings[position];
            for stripe_index in 0..encoded.proposal.stripe_count() {
                requests.push(build_request(
                    &write.proof.commit,
                    encoded,
                    stripe_index,
                    member_index,
                ));
                positions.push((position, stripe_index + 1 == encoded.proposal.stripe_count()));
            }
        }
        let (member, store) = &mut *self.members[&peer_id].lock().expect("no member panics");
        let replies = member.handle_requests(store, &requests, MonotonicTime::default());
        member.poll_store_error().map_or(Ok(()), Err)?;
        for ((position, is_last_part), reply) in positions.into_iter().zip(replies) {
            match reply {
                Reply::Refused(refusal) => bail!(
                    "a preloaded write failed: {refusal}; \
                     use enough --shards for at most {MAX_RECORDS_PER_SHARD} records each"
                ),
                Reply::Served { body, .. } | Reply::Sealed { body, .. } => match *body {
                    ReplyBody::Committed(Some(receipt)) => {
                        dealings[position].write.proof.receipts.push(receipt);
                    }
                    ReplyBody::Incomplete if !is_last_part => {}
                    _ => bail!("the member signed no receipt for a preloaded write"),
                },
            }
        }
        Ok(())
    }
}

fn build_request(
    commit: &Commit,
    encoded: &EncodedVersion,
    stripe_index: u8,
    member_index: MemberIndex,
) -> IncomingRequest {
    let part = encoded.get_part(stripe_index, member_index);
    let request = Request::Commit(StoreRequest { authorization: commit.clone(), part });
    // Only reads depend on their circuit.
    IncomingRequest {
        message: encode(&request),
        binding: CircuitBinding(Secret::from_bytes([0; 32])),
    }
}
