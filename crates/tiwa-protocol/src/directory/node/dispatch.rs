//! Routes messages, ticks and new epochs to the parts of a node.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::signature::VerifyingKey;

use super::{
    DirectoryAction, DirectoryNode, Envelope, Message, consensus::ConsensusInput,
    skipped_epochs::attest_restores, voter::Voter,
};
use crate::{
    directory::{
        Directory, Entry, PeerId, Statement, StatementKind, restore::MAX_ANNOUNCEMENT_LAG_EPOCHS,
        sync::Scope,
    },
    rate_limit::{RateLimit, TokenBucket},
};

/// The period of probes, reports and retries.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// An idle network makes an epoch sooner than this.
pub(super) const EPOCH_TIMEOUT: Duration = Duration::from_secs(4);
/// Each request after that opens a connection, and all peers make them when the log stalls.
const EPOCH_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// In a large network the interval grows to this. The flood brings the epoch that ends a stall.
const MAX_EPOCH_REQUEST_INTERVAL: Duration = Duration::from_secs(20);
/// Until then a peer asks only its parents in the tree, which bounds its connections.
const PARENT_TIMEOUT: Duration = Duration::from_secs(12);
/// Covers the bytes that a sender sends and those that it fetches.
const SENDER_LIMIT: RateLimit = RateLimit { bytes_per_s: 1 << 20, burst: Duration::from_secs(16) };
const MIN_MESSAGE_COST_BYTES: usize = 512;
const UNLISTED_BUCKET_COUNT: u8 = 8;

/// Unlisted senders share a fixed number of rate limits.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BucketKey {
    Listed(PeerId),
    Unlisted(u8),
}

/// Whether a peer whose stored `epoch` is far behind `directory` submits an announcement. It must
/// catch up first: a new incarnation replaces the row that shows whether its disk is an old copy.
fn is_premature_announcement(directory: &Directory, epoch: u64, entries: &[Entry]) -> bool {
    let is_announcement = |entry: &Entry| {
        matches!(entry, Entry::Statement(Statement { kind: StatementKind::Announce { .. }, .. }))
    };
    (1..directory.epoch().saturating_sub(MAX_ANNOUNCEMENT_LAG_EPOCHS)).contains(&epoch)
        && entries.iter().any(is_announcement)
}

impl DirectoryNode {
    pub(super) fn admit_message(&mut self, sender: VerifyingKey, byte_count: usize) -> bool {
        let now = self.context.now;
        let bucket = self.get_sender_bucket(sender);
        let is_admitted = !bucket.is_empty(SENDER_LIMIT, now);
        if is_admitted {
            bucket.consume_bytes(byte_count.max(MIN_MESSAGE_COST_BYTES), SENDER_LIMIT, now);
        }
        is_admitted
    }

    /// A peer on a lost branch serves nothing on this one, so its bytes must not keep it listed.
    pub(super) fn exchange_fork_notice(&mut self, sender: VerifyingKey, envelope: &Envelope) {
        let is_notice = matches!(envelope.message, Message::Forked);
        if self.follower.fork.is_some() && !is_notice {
            self.context.send_message([sender], Message::Forked);
        }
        let Some((peer_id, _)) = self.context.directory.find_peer(&sender) else { return };
        if is_notice {
            self.forked_peers.insert(peer_id, envelope.epoch);
        } else if self.forked_peers.get(&peer_id) != Some(&envelope.epoch) {
            self.forked_peers.remove(&peer_id);
        }
    }

    pub(super) fn dispatch_message(&mut self, sender: VerifyingKey, envelope: Envelope) {
        let context = &mut self.context;
        let sender_id = context.directory.find_peer(&sender).map(|(peer_id, _)| peer_id);
        self.follower.handle_claimed_epoch(context, sender, envelope.epoch);
        match (sender_id, envelope.message) {
            (_, Message::Status | Message::Forked) => {}
            (_, Message::Probe) => context.send_message([sender], Message::Status),
            (_, Message::Fetch { base, offset }) => {
                let byte_count = self.follower.handle_fetch(context, sender, base, offset);
                let now = context.now;
                self.get_sender_bucket(sender).consume_bytes(byte_count, SENDER_LIMIT, now);
            }
            (_, Message::Chunk(chunk)) => {
                if let Some(directory) = self.follower.handle_chunk(context, sender, chunk) {
                    self.install_directory(directory);
                }
            }
            (_, Message::Rollback(proof)) => {
                // The sender repeats the proof, and needs no answer if it is invalid or included.
                let _ = self.submitter.submit_entry(context, proof.into());
            }
            (_, Message::Submit(entries))
                if is_premature_announcement(&context.directory, envelope.epoch, &entries) =>
            {
                context.send_message([sender], Message::Status)
            }
            (Some(sender_id), Message::Submit(entries))
                if self.voter.is_none() && context.directory.has_large_core() =>
            {
                self.forwarder.forward_entries(context, sender_id, entries)
            }
            (Some(sender_id), Message::SealDemand(configuration)) => {
                self.reporter.handle_seal_demand(context, sender_id, configuration);
            }
            (_, message) => {
                // A late vote is normal. Any other stale message shows that an authority is stuck.
                // A follower would answer with a fetch, although the flood is about to reach it.
                if envelope.epoch < context.directory.epoch()
                    && sender_id.is_some_and(|id| context.directory.get_authorities().contains(id))
                    && !matches!(message, Message::Consensus(super::ConsensusMessage::Votes(_)))
                {
                    context.send_message([sender], Message::Status);
                }
                if let (Some(sender_id), &Message::CatchUpRequest(nonce), Some(voter)) =
                    (sender_id, &message, &self.voter)
                {
                    let reply = Message::CatchUpReply(nonce, voter.get_votes(sender_id));
                    context.send_message([sender], reply);
                }
                if let Some(voter) = &mut self.voter {
                    voter.handle_message(context, sender_id, Envelope { message, ..envelope });
                }
            }
        }
    }

    pub(super) fn handle_tick(&mut self) {
        let now = self.context.now;
        self.next_tick_at = now + TICK_INTERVAL;
        self.sender_buckets.retain(|_, bucket| !bucket.is_full(now));
        self.follower.notify_backup_children(&mut self.context);
        self.reporter.handle_tick(&mut self.context);
        self.rate_voter.handle_tick(&mut self.context);
        self.submitter.handle_tick(&mut self.context);
        if let Some(voter) = &mut self.voter {
            voter.handle_tick(&mut self.context);
        }
        attest_restores(&mut self.context);
        self.record_running_time();
        self.forked_peers.retain(|&peer_id, _| self.context.directory.get_peer(peer_id).is_some());
        if !self.submitter.was_announced() || now >= self.next_epoch_request_at {
            let backoff = match self.context.is_relaying_required() {
                true => now.duration_since(self.context.epoch_installed_at) / 2,
                false => Duration::ZERO,
            };
            self.next_epoch_request_at =
                now + backoff.clamp(EPOCH_REQUEST_INTERVAL, MAX_EPOCH_REQUEST_INTERVAL);
            self.request_missed_epochs();
        }
    }

    /// Asks one parent or random listed peer, and one bootstrap peer if this process is not yet
    /// announced.
    pub(super) fn request_missed_epochs(&mut self) {
        let context = &mut self.context;
        if self.submitter.was_announced()
            && context.now < context.epoch_installed_at + PARENT_TIMEOUT
            && !context.tree.parents.is_empty()
        {
            // The first parents would have sent the epoch unasked.
            let mut parents = context.tree.parents.iter().rev().cycle();
            let parent = *parents.nth(self.parent_request_count).expect("there is a parent");
            let parent = context.directory.get_listed_peer(parent).identity_key;
            self.parent_request_count += 1;
            return self.follower.request_update(context, parent);
        }
        let peers = self.context.directory.iter_unremoved_peers();
        let listed_keys = peers.map(|(_, peer)| peer.identity_key);
        let all_keys: Vec<_> = listed_keys.chain(self.bootstrap_keys.iter().copied()).collect();
        let bootstrap_keys = (!self.submitter.was_announced()).then_some(&self.bootstrap_keys);
        for keys in [&all_keys].into_iter().chain(bootstrap_keys) {
            if let Some(&source) = keys.get(self.context.choose_index(keys.len())) {
                self.follower.request_update(&mut self.context, source);
            }
        }
    }

    pub(super) fn clear_suspicion(&mut self, peer_id: PeerId) {
        if let Some(voter) = &mut self.voter {
            voter.detector.handle_bytes_received(peer_id);
        }
    }

    pub(super) fn advance_voter(&mut self) {
        while let Some(voter) = &mut self.voter
            && let Some(directory) = voter.poll_decision(&mut self.context)
        {
            self.install_directory(directory);
        }
    }

    /// Starts, advances or stops the authority role, as the latest directory says.
    pub(super) fn update_voter(&mut self, saved_inputs: &[ConsensusInput]) {
        let is_rejoining = self.has_rejoined() && self.context.directory.epoch() == 0;
        let context = &mut self.context;
        let own_id = context.get_own_peer_id().filter(|_| !is_rejoining);
        match (
            own_id.filter(|&id| context.directory.get_authorities().contains(id)),
            &mut self.voter,
        ) {
            (Some(peer_id), Some(voter)) if voter.peer_id == peer_id => voter.handle_epoch(context),
            (Some(peer_id), _) => self.voter = Some(Voter::new(context, peer_id, saved_inputs)),
            (None, _) => self.voter = None,
        }
    }

    fn install_directory(&mut self, directory: Directory) {
        self.next_epoch_request_at = self.context.now + EPOCH_TIMEOUT;
        self.parent_request_count = 0;
        self.context.epoch_installed_at = self.context.now;
        let context = &mut self.context;
        let update = directory
            .create_update(context.directory.epoch(), Scope::Peer)
            .expect("an installed directory is certified and later than its predecessor");
        let directory = Arc::new(directory);
        let identity_key = context.identity_key.verifying_key();
        let running_until_ms = context.record_log.running_until_ms;
        context.record_log.is_outdated |=
            directory.has_outdated_disk(&context.directory, running_until_ms, &identity_key);
        let has_later_incarnation =
            directory.has_later_incarnation(&context.directory, &identity_key);
        let record = context.record_log.record_epoch(&context.directory, &directory, &update);
        context.next_epoch = directory.begin_epoch(0);
        context.directory = directory;
        context.persist_record(&record);
        context.actions.push_back(DirectoryAction::DirectoryUpdated(context.directory.clone()));
        self.follower.handle_epoch(context, &update, self.reporter.get_neighbours());
        self.submitter.handle_epoch(context, update.base_epoch);
        context.record_log.is_outdated |= has_later_incarnation && !self.submitter.was_announced();
        if self.submitter.was_announced() {
            let clock = self.epoch_clock.get_or_insert_default();
            clock.observe_time(context.directory.time_ms(), context.now);
        }
        // A checkpoint has replaced that record, and the epoch may come from a peer that is behind.
        self.record_running_time();
        self.update_voter(&[]);
    }

    /// Overlay links keep a peer active in the log while it receives no epoch, so its disk must show
    /// that it still ran.
    fn record_running_time(&mut self) {
        let context = &mut self.context;
        if let Some(clock) = &self.epoch_clock {
            context.record_log.running_until_ms = clock.get_time_ms(context.now);
        }
        context.actions.extend(context.record_log.record_running_time(&context.directory));
    }

    fn get_sender_bucket(&mut self, sender: VerifyingKey) -> &mut TokenBucket {
        let key = match self.context.directory.find_peer(&sender) {
            Some((peer_id, _)) => BucketKey::Listed(peer_id),
            None => BucketKey::Unlisted(sender.0[0] % UNLISTED_BUCKET_COUNT),
        };
        self.sender_buckets.entry(key).or_default()
    }
}
