//! Decides when an authority starts on an epoch, proposes, retransmits and gives up on a round.

use std::{collections::BTreeMap, time::Duration};

use malachitebft_core_types::{LinearTimeouts, Timeout, TimeoutKind};

use super::{
    ClockReading, ConsensusMessage, Message,
    consensus::{Consensus, ConsensusInput},
    context::Context,
    pool::EntryPool,
};
use crate::{
    directory::{PeerId, PeerStatus},
    time::MonotonicTime,
};

const IDLE_EPOCH_INTERVAL: Duration = Duration::from_secs(3);
/// Applies while a removal timeout is running, because only an epoch can end it.
const REMOVAL_EPOCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CLOCK_READING_AGE: Duration = Duration::from_secs(3);
/// How long after a quorum of clock readings a proposer may take to send its own.
const ABSENT_PROPOSER_TIMEOUT: Duration = Duration::from_millis(80);
/// The readings of a quorum must stay within [`MAX_CLOCK_READING_AGE`].
const MAX_CLOCK_INTERVAL: Duration = Duration::from_millis(1500);
/// The time in which a contact's entry reaches the other authorities, without queues.
const RELAYING_DELAY: Duration = Duration::from_millis(60);
/// Each is extended by a multiple of [`Pacemaker::queue_delay`].
const TIMEOUTS: LinearTimeouts = LinearTimeouts {
    propose: Duration::from_millis(1000),
    propose_delta: Duration::from_millis(250),
    prevote: Duration::from_millis(150),
    prevote_delta: Duration::from_millis(100),
    precommit: Duration::from_millis(150),
    precommit_delta: Duration::from_millis(100),
    rebroadcast: Duration::from_millis(400),
    max_timeout: Duration::from_secs(10),
};

/// An authority's work on one epoch.
pub(super) struct Pacemaker {
    pub consensus: Consensus,
    /// Each authority's latest reading, and when it arrived.
    clock_readings: BTreeMap<PeerId, (ClockReading, MonotonicTime)>,
    /// When a quorum of authorities had started.
    quorum_started_at: Option<MonotonicTime>,
    has_started: bool,
    next_transmission_at: MonotonicTime,
    /// When this authority last proposed, or repeated its messages.
    retransmitted_at: MonotonicTime,
    /// How much longer than usual a round trip to a quorum takes.
    pub queue_delay: Duration,
}

impl Pacemaker {
    pub fn new(context: &mut Context, peer_id: PeerId, saved_inputs: &[ConsensusInput]) -> Self {
        let is_change_pending = context.directory.iter_peers().any(|(_, peer)| {
            peer.status == PeerStatus::Silent && !peer.is_removal_deferred
                || peer.is_reachable() && !peer.has_placement_seed()
        });
        let interval = if is_change_pending { REMOVAL_EPOCH_INTERVAL } else { IDLE_EPOCH_INTERVAL };
        Self {
            consensus: Consensus::new(context, peer_id, saved_inputs),
            clock_readings: BTreeMap::new(),
            quorum_started_at: None,
            has_started: false,
            next_transmission_at: context.now + interval,
            retransmitted_at: MonotonicTime::default(),
            queue_delay: Duration::ZERO,
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        pool: &EntryPool,
        sender: PeerId,
        message: ConsensusMessage,
    ) {
        match message {
            ConsensusMessage::Clock(reading) => {
                if reading.is_signed_by(sender, &context.directory, &mut context.signature_cache) {
                    self.clock_readings.insert(sender, (reading, context.now));
                }
                if self.clock_readings.len() >= context.directory.get_authorities().get_quorum() {
                    self.quorum_started_at.get_or_insert(context.now);
                }
            }
            ConsensusMessage::Proposal(proposal) => {
                self.consensus.handle_proposal(context, sender, proposal);
            }
            ConsensusMessage::CompactProposal(proposal) => {
                self.consensus.handle_compact_proposal(context, pool, sender, proposal);
            }
            ConsensusMessage::MissingEntries(round, names) => {
                self.consensus.send_missing_entries(context, sender, round, &names);
            }
            ConsensusMessage::LockCertificate(prevotes) => {
                self.consensus.handle_lock_certificate(context, sender, prevotes);
            }
            ConsensusMessage::MissingLock => self.consensus.send_missing_lock(context, sender),
            ConsensusMessage::Votes(votes) => self.consensus.handle_votes(context, votes),
            ConsensusMessage::Lock(block, prevotes) => {
                self.consensus.handle_lock(context, sender, block, prevotes);
            }
        }
    }

    /// Does all that is due at `context.now`, which is the network time `time_ms`.
    pub fn advance_consensus(&mut self, context: &mut Context, pool: &EntryPool, time_ms: u64) {
        let honest_threshold = context.directory.get_authorities().get_honest_threshold();
        let has_work = !pool.is_empty() || self.clock_readings.len() >= honest_threshold;
        if context.now >= self.next_transmission_at || (has_work && !self.has_started) {
            let reading = ClockReading::sign(&context.directory, time_ms, &context.identity_key);
            context.send_to_authorities(Message::Consensus(ConsensusMessage::Clock(reading)));
            // A copy that follows a queued message would only lengthen the queue.
            if context.now >= self.retransmitted_at + 2 * self.queue_delay {
                self.retransmitted_at = context.now;
                self.consensus.retransmit_messages(context);
            }
            self.has_started = true;
            self.next_transmission_at =
                context.now + MAX_CLOCK_INTERVAL.min(TIMEOUTS.rebroadcast + self.queue_delay);
        }
        while let Some((deadline, timeout)) = self.find_next_timeout()
            && deadline <= context.now
            && self.consensus.decision.is_none()
        {
            let input = match timeout.kind {
                TimeoutKind::Propose => ConsensusInput::ProposeTimeout,
                TimeoutKind::Prevote => ConsensusInput::PrevoteTimeout,
                _ => ConsensusInput::PrecommitTimeout,
            };
            self.consensus.handle_input(context, input);
        }
        if self.consensus.is_block_required() {
            let readings: BTreeMap<_, _> = self
                .clock_readings
                .iter()
                .filter(|(_, (_, received_at))| context.now <= *received_at + MAX_CLOCK_READING_AGE)
                .map(|(&peer_id, &(reading, _))| (peer_id, reading))
                .collect();
            if readings.len() >= context.directory.get_authorities().get_quorum() {
                let block = pool.build_block(context, readings);
                let relaying_delay = RELAYING_DELAY + self.queue_delay / 2;
                let recent_entries = pool.list_recent_entries(relaying_delay, context.now);
                self.consensus.propose_block(context, block, recent_entries);
                self.retransmitted_at = context.now;
            }
        }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        let transmission_at = self.next_transmission_at;
        self.find_next_timeout()
            .map_or(transmission_at, |(deadline, _)| deadline.min(transmission_at))
    }

    fn find_next_timeout(&self) -> Option<(MonotonicTime, Timeout)> {
        let deadlines = self.consensus.timeouts.iter().filter_map(|&(timeout, scheduled_at)| {
            Some((self.compute_deadline(timeout, scheduled_at)?, timeout))
        });
        deadlines.min_by_key(|&(deadline, _)| deadline)
    }

    fn compute_deadline(
        &self,
        timeout: Timeout,
        scheduled_at: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let one_way_delay = self.queue_delay / 2;
        let duration = TIMEOUTS.duration_for(timeout) + one_way_delay;
        let proposer = self.consensus.get_proposer(self.consensus.get_round());
        Some(match timeout.kind {
            // The proposer collects a quorum of readings, and may then be asked for an entry.
            TimeoutKind::Propose if self.clock_readings.contains_key(&proposer) => {
                scheduled_at.max(self.quorum_started_at?) + duration + 2 * self.queue_delay
            }
            TimeoutKind::Propose => {
                self.quorum_started_at? + ABSENT_PROPOSER_TIMEOUT + self.queue_delay
            }
            TimeoutKind::Precommit if self.consensus.has_round_failed() => scheduled_at,
            _ => scheduled_at + duration,
        })
    }
}
