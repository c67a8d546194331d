//! Floods new epochs, fetches missed ones and serves them to other peers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tiwa_crypto::{encoding::encode, signature::VerifyingKey};

use super::{Message, UpdateChunk, context::Context, message::MAX_PAYLOAD_BYTES};
use crate::{
    directory::{
        Directory, LogOutage, MAX_SYNC_RESPONSE_BYTES, PeerId, RollbackProof, SyncRequest,
        sync::{Scope, Update},
    },
    time::MonotonicTime,
};

/// Without a tree, the number of neighbours that get a new epoch's content. The others get only its number.
const FOLLOWER_FAN_OUT: usize = 4;
const AUTHORITY_FAN_OUT: usize = 16;
const MAX_NOTIFIED_NEIGHBOURS: usize = 64;
/// Leaves time for a flooded copy, or this authority's own decision, to make a fetch unnecessary.
const FETCH_DELAY: Duration = Duration::from_millis(30);
/// The same for the copy of a parent in the tree, whose backup may be faster.
const TREE_FETCH_DELAY: Duration = Duration::from_millis(300);
const FETCH_INTERVAL: Duration = Duration::from_millis(250);
/// Each answer may be a full epoch, and in a large network many peers fall behind together.
const TREE_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between the messages to a backup child.
const BACKUP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TRACKED_SOURCES: usize = 16;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CHUNK_RETRIES: u32 = 5;
const MAX_UPLOADS: usize = 4;
const UPLOAD_LIFETIME: Duration = Duration::from_secs(120);

/// A partly received update.
struct Download {
    source: VerifyingKey,
    /// All the chunks so far, concatenated.
    prefix: UpdateChunk,
    started_at: MonotonicTime,
    requested_at: MonotonicTime,
    retry_count: u32,
}

/// An encoded update.
struct Upload {
    base_epoch: u64,
    epoch: u64,
    bytes: Vec<u8>,
    created_at: MonotonicTime,
}

/// Evidence that other peers follow a log that has lost this node's latest epoch.
pub(super) struct Fork {
    pub lost_period: LogOutage,
    /// `None` if that log has recorded the rollback, or would accept no proof from this node.
    proof: Option<RollbackProof>,
}

#[derive(Default)]
pub(super) struct Follower {
    pub fork: Option<Fork>,
    /// Peers that claim a later epoch.
    sources: BTreeMap<VerifyingKey, u64>,
    pub next_fetch_at: Option<MonotonicTime>,
    /// Only a peer that was recently asked can start a download. Empty during a download.
    asked_peers: VecDeque<VerifyingKey>,
    download: Option<Download>,
    /// The updates of more than one chunk that peers are fetching.
    uploads: Vec<Upload>,
    /// The epoch that the backup children know this peer to have, and when it told them.
    backup_status: (u64, MonotonicTime),
}

fn get_fetch_delay(context: &Context) -> Duration {
    if context.tree.parents.is_empty() { FETCH_DELAY } else { TREE_FETCH_DELAY }
}

impl Download {
    fn request_chunk(&mut self, context: &mut Context) {
        self.requested_at = context.now;
        let base = SyncRequest { base_epoch: self.prefix.base_epoch, base_time_ms: 0 };
        let message = Message::Fetch { base, offset: self.prefix.bytes.len() };
        context.send_message([self.source], message);
    }
}

impl Upload {
    fn new(update: &Update, now: MonotonicTime) -> Self {
        let (base_epoch, epoch) = (update.base_epoch, update.header.number);
        Self { base_epoch, epoch, bytes: encode(update), created_at: now }
    }

    fn get_chunk(&self, offset: usize) -> UpdateChunk {
        let remainder = self.bytes.get(offset..).unwrap_or_default();
        UpdateChunk {
            base_epoch: self.base_epoch,
            epoch: self.epoch,
            offset,
            total_bytes: self.bytes.len(),
            bytes: remainder[..remainder.len().min(MAX_PAYLOAD_BYTES)].to_vec(),
        }
    }
}

impl Directory {
    /// Returns the message that advances a peer from `base_epoch` to this certified epoch, unless the
    /// changes need several messages.
    pub fn create_update_message(&self, base_epoch: u64) -> Option<Message> {
        let update = self.create_update(base_epoch, Scope::Peer)?;
        let upload = Upload::new(&update, MonotonicTime::default());
        (upload.bytes.len() <= MAX_PAYLOAD_BYTES).then(|| Message::Chunk(upload.get_chunk(0)))
    }
}

impl Follower {
    pub fn handle_claimed_epoch(
        &mut self,
        context: &mut Context,
        sender: VerifyingKey,
        epoch: u64,
    ) {
        if epoch > context.directory.epoch() {
            self.sources.insert(sender, epoch);
            if self.sources.len() > MAX_TRACKED_SOURCES {
                self.take_random_source(context);
            }
            self.next_fetch_at.get_or_insert(context.now + get_fetch_delay(context));
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        self.uploads.retain(|upload| now < upload.created_at + UPLOAD_LIFETIME);
        if let Some(download) = &mut self.download
            && now >= download.requested_at + CHUNK_TIMEOUT
        {
            download.retry_count += 1;
            download.request_chunk(context);
        }
        self.download.take_if(|download| {
            download.retry_count > MAX_CHUNK_RETRIES || now >= download.started_at + UPLOAD_LIFETIME
        });
        if self.next_fetch_at.take_if(|fetch_at| *fetch_at <= now).is_some()
            && let Some(source) = self.take_random_source(context)
        {
            self.request_update(context, source);
            let has_tree = context.directory.has_large_core();
            self.next_fetch_at =
                Some(now + if has_tree { TREE_FETCH_INTERVAL } else { FETCH_INTERVAL });
        }
    }

    pub fn notify_backup_children(&mut self, context: &mut Context) {
        let (notified_epoch, notified_at) = self.backup_status;
        if context.directory.epoch() > notified_epoch
            && context.now >= notified_at + BACKUP_INTERVAL
            && !context.tree.backup_children.is_empty()
        {
            self.backup_status = (context.directory.epoch(), context.now);
            context.send_to_peers(context.tree.backup_children.clone(), Message::Status);
        }
    }

    /// A download is unverified until it ends, so it must not block updates of a single chunk.
    pub fn request_update(&mut self, context: &mut Context, source: VerifyingKey) {
        if self.download.is_none() {
            self.asked_peers.push_front(source);
            self.asked_peers.truncate(MAX_TRACKED_SOURCES);
        }
        let mut base = context.directory.create_sync_request();
        if let Some(fork) = &self.fork {
            // The time would make every peer of the other branch send all of it again.
            base.base_time_ms = 0;
            if let Some(proof) = &fork.proof {
                context.send_message([source], Message::Rollback(proof.clone()));
            }
        }
        context.send_message([source], Message::Fetch { base, offset: 0 });
    }

    /// Answers a fetch, and returns the number of bytes that it encoded or copied.
    pub fn handle_fetch(
        &mut self,
        context: &mut Context,
        sender: VerifyingKey,
        base: SyncRequest,
        offset: usize,
    ) -> usize {
        let base_epoch = context.directory.find_common_epoch(base);
        if let Some(upload) = self.uploads.iter().find(|upload| upload.base_epoch == base_epoch) {
            let chunk = upload.get_chunk(offset);
            let byte_count = chunk.bytes.len();
            context.send_message([sender], Message::Chunk(chunk));
            return byte_count;
        }
        if offset > 0 {
            return 0;
        }
        let Some(update) = context.directory.create_update(base_epoch, Scope::Peer) else {
            return 0;
        };
        let upload = Upload::new(&update, context.now);
        let byte_count = upload.bytes.len();
        if byte_count <= MAX_PAYLOAD_BYTES || self.uploads.len() < MAX_UPLOADS {
            context.send_message([sender], Message::Chunk(upload.get_chunk(0)));
            self.uploads.extend((byte_count > MAX_PAYLOAD_BYTES).then_some(upload));
        }
        byte_count
    }

    /// Returns a later, verified directory if `chunk` completes a valid update.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        source: VerifyingKey,
        chunk: UpdateChunk,
    ) -> Option<Directory> {
        let remaining_bytes = chunk.total_bytes.checked_sub(chunk.offset)?;
        let is_later = (chunk.base_epoch..chunk.epoch).contains(&context.directory.epoch());
        let may_be_other_branch = chunk.base_epoch == 0 && self.fork.is_none();
        if !(is_later || may_be_other_branch)
            || chunk.total_bytes > MAX_SYNC_RESPONSE_BYTES
            || chunk.bytes.len() != remaining_bytes.min(MAX_PAYLOAD_BYTES)
        {
            return None;
        }
        let is_first_chunk = chunk.offset == 0;
        let mut download = if is_first_chunk {
            let now = context.now;
            Download { source, prefix: chunk, started_at: now, requested_at: now, retry_count: 0 }
        } else {
            let mut download =
                self.download.take_if(|Download { source: expected, prefix, .. }| {
                    (*expected, prefix.epoch, prefix.total_bytes, prefix.bytes.len())
                        == (source, chunk.epoch, chunk.total_bytes, chunk.offset)
                })?;
            download.prefix.bytes.extend(chunk.bytes);
            download
        };
        if download.prefix.bytes.len() < download.prefix.total_bytes {
            if !is_first_chunk || self.asked_peers.contains(&source) {
                self.asked_peers.clear();
                download.request_chunk(context);
                self.download = Some(download);
            }
            return None;
        }
        let update = Update::from_bytes(&download.prefix.bytes);
        let update = update.filter(|update| update.header.number == download.prefix.epoch)?;
        self.apply_update(context, &update)
    }

    /// A peer never switches branches by itself, because it would erase the shares of its own branch,
    /// which may be the one that most peers hold.
    fn apply_update(&mut self, context: &Context, update: &Update) -> Option<Directory> {
        let directory = &context.directory;
        let is_later = update.header.number > directory.epoch();
        #[cfg(test)]
        if let Some(shared) = super::simulation::find_shared_epoch(update.header.number) {
            return is_later.then_some(shared);
        }
        let next = is_later.then(|| directory.apply_update(update, Scope::Peer).ok()).flatten();
        let received = match &next {
            None if update.base_epoch == 0 => &directory.verify_branch(&context.genesis, update)?,
            next => next.as_ref()?,
        };
        let Some(lost_period) = received.find_lost_period(directory).cloned() else { return next };
        self.fork = Some(Fork { lost_period, proof: received.find_rollback_proof(directory) });
        None
    }

    /// Floods `update`, which led to `context.directory`.
    pub fn handle_epoch(
        &mut self,
        context: &mut Context,
        update: &Update,
        neighbours: Vec<PeerId>,
    ) {
        let (epoch, previous_tree) = (context.directory.epoch(), context.update_tree());
        self.fork = None;
        self.sources.retain(|_, claimed_epoch| *claimed_epoch > epoch);
        self.next_fetch_at =
            (!self.sources.is_empty()).then_some(context.now + get_fetch_delay(context));
        self.download.take_if(|download| download.prefix.epoch <= epoch);

        let (mut receivers, mut notified) = if context.directory.has_large_core() {
            // A former child may be removed, or have no connection to its new parents yet.
            let former_children = previous_tree.map(|tree| tree.children).unwrap_or_default();
            (Vec::from_iter(&former_children | &context.tree.children), Vec::new())
        } else {
            select_receivers(context, neighbours)
        };
        if !receivers.is_empty() {
            let upload = Upload::new(update, context.now);
            if upload.bytes.len() > MAX_PAYLOAD_BYTES {
                receivers.append(&mut notified);
                notified = receivers;
            } else {
                context.send_to_peers(receivers, Message::Chunk(upload.get_chunk(0)));
            }
        }
        context.send_to_peers(notified, Message::Status);
    }

    fn take_random_source(&mut self, context: &mut Context) -> Option<VerifyingKey> {
        let source = *self.sources.keys().nth(context.choose_index(self.sources.len()))?;
        self.sources.remove(&source);
        Some(source)
    }
}

/// Splits `neighbours` into those that get an epoch's content, and those that get its number.
fn select_receivers(
    context: &mut Context,
    mut neighbours: Vec<PeerId>,
) -> (Vec<PeerId>, Vec<PeerId>) {
    let directory = context.directory.clone();
    // Authorities decide the epoch themselves, so they come last.
    let authorities = directory.get_authorities();
    neighbours.sort_by_cached_key(|&id| (authorities.contains(id), context.generate_nonce()));
    neighbours.truncate(MAX_NOTIFIED_NEIGHBOURS);
    let fan_out = if context.is_authority() { AUTHORITY_FAN_OUT } else { FOLLOWER_FAN_OUT };
    let follower_count = neighbours.partition_point(|&id| !authorities.contains(id));
    let notified = neighbours.split_off(fan_out.min(follower_count));
    (neighbours, notified)
}
