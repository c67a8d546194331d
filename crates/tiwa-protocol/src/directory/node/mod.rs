//! The state machine with which a peer follows the log, and votes while it is an authority.

mod authority_clock;
mod block;
mod catch_up;
mod clock_poll;
mod compact_proposal;
mod consensus;
mod contacts;
mod context;
mod detector;
mod dispatch;
mod flood_tree;
mod follower;
mod forwarder;
mod leaf_probes;
mod malachite;
mod message;
mod pacemaker;
mod pool;
mod rate_votes;
mod report_pacer;
mod reporter;
mod round_trips;
mod silence_lists;
#[cfg(test)]
mod simulation;
mod skipped_epochs;
mod steady_clock;
mod storage;
mod submitter;
mod suspects;
mod vote_store;
mod voter;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

pub use block::{Block, ClockReading};
pub use clock_poll::ClockReport;
pub use compact_proposal::CompactProposal;
pub use context::DirectoryAction;
pub use detector::{SEAL_DEMAND_REPORTER_COUNT, SEAL_VERDICT_REPORTER_COUNT, count_seal_reporters};
pub use message::{
    ConsensusMessage, Envelope, MAX_MESSAGE_BYTES, MAX_UNLISTED_MESSAGE_BYTES, Message, Proposal,
    UpdateChunk, Vote,
};
use rand::{CryptoRng, RngExt};
pub use storage::encode_rejoin_record;
pub use submitter::Membership;
use tiwa_crypto::{
    hash::Digest,
    onion::OnionPublicKey,
    signature::{SigningKey, VerifyingKey},
};

use self::{
    context::Context, dispatch::BucketKey, follower::Follower, reporter::Reporter,
    storage::RecordLog, submitter::Submitter, voter::Voter,
};
use super::{
    AuthorityReport, Credential, Directory, DirectoryFormatError, Entry, EntryError, Finding,
    JoinTicket, LinkRate, LogOutage, PeerId, signature_cache::SignatureCache,
};
use crate::{
    placement::ConfigurationId,
    rate_limit::TokenBucket,
    time::{EpochClock, MonotonicTime},
};

/// What one start of a peer announces.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The peer's identity.
    pub identity_key: SigningKey,
    /// Where the peer listens.
    pub address: SocketAddr,
    /// Must be fresh at every start: the node recognises its own incarnation by this key.
    pub onion_key: OnionPublicKey,
    /// Required unless the peer is in the genesis epoch.
    pub credential: Option<Credential>,
    /// Replaces a missing `credential`.
    pub join_ticket: Option<JoinTicket>,
    /// Peers to ask for the directory in addition to the listed ones.
    pub bootstrap_keys: Vec<VerifyingKey>,
}

/// One peer's replica of the directory.
///
/// After any other call, the driver calls [`Self::poll_action`] until it returns `None`, and then
/// sets its timer to [`Self::poll_timeout`].
pub struct DirectoryNode {
    context: Context,
    bootstrap_keys: Vec<VerifyingKey>,
    follower: Follower,
    forwarder: forwarder::Forwarder,
    reporter: Reporter,
    rate_voter: rate_votes::RateVoter,
    submitter: Submitter,
    voter: Option<Voter>,
    /// `None` until an epoch has announced this process.
    epoch_clock: Option<EpochClock>,
    sender_buckets: BTreeMap<BucketKey, TokenBucket>,
    /// The epoch of each listed peer that has sent [`Message::Forked`] at its latest one.
    forked_peers: BTreeMap<PeerId, u64>,
    next_tick_at: MonotonicTime,
    next_epoch_request_at: MonotonicTime,
    /// The parents in the tree that were asked since the latest epoch.
    parent_request_count: usize,
}

impl DirectoryNode {
    /// Starts a new incarnation from `genesis` and the stored `records`, in index order. The
    /// records may be missing, old or damaged. `wall_time_ms` is the Unix time at `now`.
    pub fn new(
        config: NodeConfig,
        genesis: Arc<Directory>,
        records: &[Vec<u8>],
        wall_time_ms: u64,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, DirectoryFormatError> {
        let (record_log, directory, saved_inputs) =
            RecordLog::restore_state(genesis.clone(), records)?;
        let mut node = Self {
            follower: Follower::default(),
            forwarder: Default::default(),
            reporter: Reporter::default(),
            rate_voter: Default::default(),
            submitter: Submitter::new(&config),
            voter: None,
            epoch_clock: None,
            sender_buckets: BTreeMap::new(),
            forked_peers: BTreeMap::new(),
            next_tick_at: now + dispatch::TICK_INTERVAL,
            next_epoch_request_at: now + dispatch::EPOCH_TIMEOUT,
            parent_request_count: 0,
            bootstrap_keys: config.bootstrap_keys,
            context: Context {
                identity_key: config.identity_key,
                next_epoch: directory.begin_epoch(0),
                genesis,
                directory,
                tree: Default::default(),
                min_recovery_count: 0,
                signature_cache: SignatureCache::default(),
                now,
                epoch_installed_at: now,
                wall_clock: (wall_time_ms, now),
                stored_min_time_ms: 0,
                record_log,
                actions: VecDeque::new(),
                loopback: VecDeque::new(),
                random_seed: Digest(rng.random()),
            },
        };
        node.context.update_tree();
        node.update_voter(&saved_inputs);
        node.submitter.update_statement(&mut node.context);
        node.request_missed_epochs();
        Ok(node)
    }

    /// Returns the latest verified directory. It may be stale until the node is announced.
    pub fn get_directory(&self) -> &Arc<Directory> {
        &self.context.directory
    }

    /// Returns this process's standing in the latest directory.
    pub fn get_membership(&self) -> Membership {
        self.submitter.membership
    }

    /// Handles a message from the holder of the identity key `sender`, who need not be listed.
    /// Malformed messages, and those over the sender's rate limit, are dropped.
    pub fn handle_message(&mut self, sender: VerifyingKey, bytes: &[u8], now: MonotonicTime) {
        self.context.now = now;
        if let Some((peer_id, _)) = self.context.directory.find_peer(&sender)
            && !self.forked_peers.contains_key(&peer_id)
        {
            self.reporter.handle_bytes_received(peer_id, now);
            self.clear_suspicion(peer_id);
        }
        if self.admit_message(sender, bytes.len())
            && let Some(envelope) = Envelope::from_bytes(bytes)
        {
            self.exchange_fork_notice(sender, &envelope);
            self.dispatch_message(sender, envelope);
            self.advance_voter();
        }
    }

    /// Handles the deadline from [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.context.now = now;
        self.follower.handle_timeout(&mut self.context);
        if now >= self.next_tick_at {
            self.handle_tick();
        }
        self.advance_voter();
    }

    /// Sends `entry` to the authorities until it is included or becomes invalid.
    pub fn submit_entry(&mut self, entry: Entry, now: MonotonicTime) -> Result<(), EntryError> {
        self.context.now = now;
        self.submitter.submit_entry(&mut self.context, entry)
    }

    /// Publishes a new onion key. The driver keeps the old one until the directory lists this one.
    pub fn rotate_onion_key(&mut self, onion_key: OnionPublicKey, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.set_onion_key(onion_key);
        self.submitter.update_statement(&mut self.context);
    }

    /// Asks to hand off every seat. The membership then becomes [`Membership::Departed`].
    pub fn request_departure(&mut self, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.is_leaving = true;
        self.submitter.update_statement(&mut self.context);
    }

    /// States whether this peer, if it is an issuer, cannot sign. The next issuer then takes over.
    pub fn set_issuer_failed(&mut self, is_failed: bool, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.is_issuer_failed = Some(is_failed);
        self.submitter.update_statement(&mut self.context);
    }

    /// States that this issuer's ledger is full for the `generation` of vouchers, which then ends.
    pub fn set_full_generation(&mut self, generation: u32, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.full_generation = Some(generation);
        self.submitter.update_statement(&mut self.context);
    }

    /// States whether all of the peer's overlay links are closed, so that placement replaces it.
    pub fn set_link_outage(&mut self, has_outage: bool, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.has_link_outage = Some(has_outage);
        self.submitter.update_statement(&mut self.context);
    }

    /// Replaces [`NodeConfig::address`]. A listed peer keeps its incarnation and its seats.
    pub fn set_address(&mut self, address: SocketAddr, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.address = address;
        self.submitter.update_statement(&mut self.context);
    }

    /// States whether the peer's caps are too low for a relay, so that other peers take that role.
    pub fn set_relay_refusal(&mut self, is_refusing: bool, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.refuses_to_relay = Some(is_refusing);
        self.submitter.update_statement(&mut self.context);
    }

    /// States whether the peer's disk is too slow for its seats. While it is, the peer sheds them.
    pub fn set_disk_overloaded(&mut self, is_overloaded: bool, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.is_disk_overloaded = is_overloaded;
        self.submitter.update_statement(&mut self.context);
    }

    /// States whether the peer's store is full, so that placement gives it no further seat.
    pub fn set_store_full(&mut self, is_full: bool, now: MonotonicTime) {
        self.context.now = now;
        self.submitter.is_store_full = Some(is_full);
        self.submitter.update_statement(&mut self.context);
    }

    /// Whether the log shows that this peer ran for minutes after it had stored its last epoch.
    pub fn has_outdated_disk(&self) -> bool {
        self.context.record_log.is_outdated
    }

    /// Whether the records once started with [`encode_rejoin_record`].
    pub fn has_rejoined(&self) -> bool {
        self.context.record_log.skipped_epochs.has_rejoined
    }

    /// Stops voting until the log has had `min_recovery_count` recoveries. The driver stores that
    /// count durably first, and repeats the call after each start, before any other.
    pub fn stop_voting(&mut self, min_recovery_count: u32) {
        self.context.min_recovery_count = self.context.min_recovery_count.max(min_recovery_count);
    }

    /// Whether [`Self::stop_voting`] applies to the current log.
    pub fn has_stopped_voting(&self) -> bool {
        self.context.has_stopped_voting()
    }

    /// Returns this node's report for a recovery, while it has stopped voting.
    pub fn create_authority_report(&self) -> Option<AuthorityReport> {
        let Context { directory, identity_key, .. } = &self.context;
        self.context.has_stopped_voting().then(|| {
            let lock = self.voter.as_ref().and_then(Voter::find_lock);
            AuthorityReport::sign(directory, lock, identity_key)
        })
    }

    /// Returns the period in which other peers' log has lost this node's latest epoch. The node
    /// does not follow that log.
    pub fn get_lost_period(&self) -> Option<&LogOutage> {
        self.follower.fork.as_ref().map(|fork| &fork.lost_period)
    }

    /// Sets the peers that this one has links to. It floods epochs to them and reports their
    /// silence. The relation must be symmetric.
    pub fn set_watched_peers(
        &mut self,
        peer_ids: impl IntoIterator<Item = PeerId>,
        now: MonotonicTime,
    ) {
        self.reporter.set_neighbours(peer_ids.into_iter().collect(), now);
    }

    /// Records when bytes last arrived from a watched peer. Without a call in the last second,
    /// the node probes that peer itself.
    pub fn handle_bytes_received(&mut self, peer_id: PeerId, received_at: MonotonicTime) {
        if !self.forked_peers.contains_key(&peer_id)
            && self.reporter.handle_bytes_received(peer_id, received_at)
        {
            self.clear_suspicion(peer_id);
        }
    }

    /// Sets the neighbours that have stopped acknowledging frames.
    pub fn set_stalled_peers(&mut self, peer_ids: Vec<PeerId>, now: MonotonicTime) {
        self.context.now = now;
        self.reporter.set_stalled_peers(&mut self.context, peer_ids);
    }

    /// Sets the neighbours that persistently delay frames, or deliver less than the link rate.
    pub fn set_slow_peers(&mut self, peer_ids: Vec<PeerId>) {
        self.reporter.slow_peers = peer_ids;
    }

    /// Sets the link rate that fits this guard's demand. It must be repeated every second.
    pub fn set_demanded_link_rate(&mut self, link_rate: LinkRate, now: MonotonicTime) {
        self.context.now = now;
        let cells_per_s = link_rate.cells_per_s();
        match cells_per_s.cmp(&self.context.directory.link_rate().cells_per_s()) {
            Ordering::Greater => {
                self.rate_voter.set_vote(&mut self.context, Finding::HighDemand(cells_per_s))
            }
            Ordering::Less => {
                self.rate_voter.set_vote(&mut self.context, Finding::LowDemand(cells_per_s))
            }
            Ordering::Equal => self.rate_voter.clear_vote(),
        }
    }

    /// Reports that this relay misses ticks at `link_rate`. It must be repeated every second.
    pub fn report_missed_ticks(&mut self, link_rate: LinkRate, now: MonotonicTime) {
        self.context.now = now;
        self.rate_voter.set_vote(&mut self.context, Finding::MissedTicks(link_rate));
    }

    /// Sets the Unix time at `now`. The driver calls this before each [`Self::handle_timeout`].
    pub fn set_wall_time(&mut self, wall_time_ms: u64, now: MonotonicTime) {
        self.context.wall_clock = (wall_time_ms, now);
    }

    /// Returns the wall clock minus the network time, once this process is announced.
    pub fn get_clock_offset_ms(&self) -> Option<i64> {
        let time_ms = self.epoch_clock.as_ref()?.get_time_ms(self.context.now);
        self.context.get_wall_time_ms().checked_signed_diff(time_ms)
    }

    /// Returns an authority's lower bound of the true time, which the driver stores periodically.
    pub fn get_min_time_ms(&self) -> Option<u64> {
        let report = self.voter.as_ref()?.clock.create_report(&self.context);
        report.network_time_ms.and(Some(report.min_time_ms))
    }

    /// Restores the stored result of [`Self::get_min_time_ms`], before any message is handled.
    pub fn restore_min_time(&mut self, min_time_ms: u64) {
        self.context.stored_min_time_ms = min_time_ms;
    }

    /// Reports a suspension of the machine for `duration`, which `now` does not include. The call
    /// must precede the next [`Self::handle_timeout`].
    pub fn handle_suspension(&mut self, duration: Duration, now: MonotonicTime) {
        self.context.now = now;
        if let Some(voter) = &mut self.voter {
            voter.clock.handle_suspension(&mut self.context, duration);
        }
    }

    /// Sets each member and configuration whose seal this peer lacked at `observed_at`. The reports
    /// end 2 s after that, so a shard host that has stalled accuses no member.
    pub fn set_missing_seals(
        &mut self,
        seals: &[(PeerId, ConfigurationId)],
        observed_at: MonotonicTime,
    ) {
        let findings = seals.iter().map(|&(member, id)| Finding::SealWithheld(member, id));
        self.reporter.set_missing_seals(findings, observed_at);
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<DirectoryAction> {
        self.submitter.flush_entries(&mut self.context);
        if let Some(voter) = &mut self.voter {
            voter.pool.relay_entries(&mut self.context);
        }
        while let Some(envelope) = self.context.loopback.pop_front() {
            self.dispatch_message(self.context.identity_key.verifying_key(), envelope);
            self.advance_voter();
        }
        self.context.actions.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> MonotonicTime {
        let deadlines = [
            self.follower.next_fetch_at,
            self.voter.as_ref().and_then(|voter| voter.get_deadline(&self.context)),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick_at, MonotonicTime::min)
    }
}
