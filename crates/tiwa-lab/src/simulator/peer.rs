//! A storage peer: the real `Member` on a store in memory, with crashes and a lasting fault.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use tiwa_crypto::{encoding::encode, keys::RecordId, onion::CircuitBinding, signature::SigningKey};
use tiwa_protocol::{
    directory::{Directory, PeerId},
    register::{
        Commit, FaultKind, IncomingRequest, Member, MemoryStore, Proposal, Receipt, Reply,
        ReplyBody, Request, RequestId, Version,
    },
    time::MonotonicTime,
};

use super::{Failure, PeerFault, SeededRng, liar::Liar, scenario::choose_value};

const SYNC_FAILURE_PROBABILITY: f64 = 0.3;
const MAX_RESTART_DELAY: Duration = Duration::from_millis(1500);

/// The return address of a client's request.
#[derive(Clone, Copy)]
pub(super) struct Circuit {
    pub operation_id: usize,
    pub request_id: RequestId,
    pub peer_id: PeerId,
    pub is_commit: bool,
}

#[derive(Clone)]
pub(super) struct RequestMessage {
    /// `None` if another peer sent the request.
    pub circuit: Option<Circuit>,
    pub request: Request,
    pub binding: CircuitBinding,
}

pub(super) enum PeerOutput {
    Reply { circuit: Circuit, encoded: Vec<u8>, expected_fault: Option<FaultKind> },
    ForwardedCommit(Box<Commit>),
}

/// The part of a peer that runs product code.
pub(super) struct PeerProcess {
    pub store: MemoryStore,
    member: Member,
    directory: Arc<Directory>,
    peer_id: PeerId,
    identity_key: SigningKey,
    now: MonotonicTime,
}

pub(super) struct SimulatedPeer {
    /// The shortest one-way delay of its messages.
    pub latency: Duration,
    pub fault: Option<PeerFault>,
    /// The requests of the next batch.
    pub inbox: Vec<RequestMessage>,
    process: PeerProcess,
    liar: Liar,
    batch_count: u32,
    restart_at: MonotonicTime,
    /// What a crash leaves of a [`PeerFault::DeferredSync`] store.
    flushed_store: MemoryStore,
    acknowledged_commits: BTreeMap<RecordId, Option<Version>>,
}

impl RequestMessage {
    pub fn build_reply(
        &self,
        encoded: Vec<u8>,
        expected_fault: Option<FaultKind>,
    ) -> Option<PeerOutput> {
        Some(PeerOutput::Reply { circuit: self.circuit?, encoded, expected_fault })
    }
}

impl PeerProcess {
    pub fn start(
        directory: Arc<Directory>,
        peer_id: PeerId,
        identity_key: SigningKey,
        store: MemoryStore,
        now: MonotonicTime,
    ) -> Self {
        // This process keeps its seats across restarts, which tests the register's own durability.
        let mut member = Member::new(identity_key.clone());
        for shard in directory.iter_seated_shards(peer_id) {
            let configuration = directory.get_configuration(shard);
            let member_index =
                configuration.find_member_index(peer_id).expect("the peer is seated");
            member.start_serving(
                directory.shard_count(),
                configuration.id,
                member_index,
                Default::default(),
            );
        }
        Self { store, member, directory, peer_id, identity_key, now }
    }

    pub fn handle_request(&mut self, message: &RequestMessage) -> Reply {
        self.handle_requests(std::slice::from_ref(message)).remove(0)
    }

    pub fn sign_receipt(&self, proposal: &Proposal) -> Option<Receipt> {
        let configuration = self.directory.get_configuration(proposal.configuration.shard);
        let member_index = configuration.find_member_index(self.peer_id)?;
        Some(Receipt::sign(proposal, member_index, &self.identity_key))
    }

    fn handle_requests(&mut self, messages: &[RequestMessage]) -> Vec<Reply> {
        let encode_request = |message: &RequestMessage| IncomingRequest {
            message: encode(&message.request),
            binding: message.binding.clone(),
        };
        let requests: Vec<_> = messages.iter().map(encode_request).collect();
        self.member.handle_requests(&mut self.store, &requests, self.now)
    }
}

impl SimulatedPeer {
    pub fn new(process: PeerProcess, fault: Option<PeerFault>, rng: &mut SeededRng) -> Self {
        // A liar has the most influence when its reply is first.
        let is_lying = matches!(fault, Some(PeerFault::Lying { .. }));
        let latencies_ms = if is_lying { [1, 1, 1, 60] } else { [20, 40, 60, 200] };
        Self {
            latency: Duration::from_millis(choose_value(&latencies_ms, rng)),
            fault,
            inbox: Vec::new(),
            process,
            liar: Liar::default(),
            batch_count: 0,
            restart_at: MonotonicTime::default(),
            flushed_store: MemoryStore::default(),
            acknowledged_commits: BTreeMap::new(),
        }
    }

    /// Handles the inbox. A crash, before or after the sync, loses every reply.
    pub fn handle_batch(
        &mut self,
        crash_probability: f64,
        now: MonotonicTime,
        rng: &mut SeededRng,
    ) -> Result<Vec<PeerOutput>, Failure> {
        let messages = std::mem::take(&mut self.inbox);
        if !self.is_running(now) {
            return Ok(Vec::new());
        }
        self.batch_count += 1;
        let is_crashing = rng.random_bool(crash_probability);
        self.prepare_step(now, rng);
        self.process.store.is_sync_failing |= is_crashing && rng.random();
        let mut outputs = Vec::new();
        if let Some(PeerFault::Lying { lies, probability }) = &self.fault {
            for message in &messages {
                let lie = lies.choose(rng).copied().filter(|_| rng.random_bool(*probability));
                outputs.extend(self.liar.handle_request(&mut self.process, message, lie, rng));
            }
        } else {
            for (message, reply) in messages.iter().zip(self.process.handle_requests(&messages)) {
                self.check_commit_is_kept(&message.request, &reply)?;
                outputs.extend(message.build_reply(encode(&reply), None));
            }
        }
        if is_crashing {
            self.crash_and_restart(now, rng);
            outputs.clear();
        }
        Ok(outputs)
    }

    pub fn handle_tick(&mut self, now: MonotonicTime, rng: &mut SeededRng) {
        if !self.is_running(now) {
            return;
        }
        self.prepare_step(now, rng);
        self.process.member.handle_timeout(&mut self.process.store, now);
        if let Some(PeerFault::DeferredSync { flush_probability }) = self.fault
            && rng.random_bool(flush_probability)
        {
            self.flushed_store = self.process.store.clone();
        }
    }

    /// Loses the member's memory and its unsynced writes, and drops requests until the restart.
    pub fn crash_and_restart(&mut self, now: MonotonicTime, rng: &mut SeededRng) {
        let mut store = match self.fault {
            Some(PeerFault::DeferredSync { .. }) => self.flushed_store.clone(),
            _ => std::mem::take(&mut self.process.store),
        };
        store.discard_unsynced_writes();
        self.restart_at = now + MAX_RESTART_DELAY.mul_f64(rng.random());
        self.process = PeerProcess::start(
            self.process.directory.clone(),
            self.process.peer_id,
            self.process.identity_key.clone(),
            store,
            self.restart_at,
        );
    }

    fn is_running(&self, now: MonotonicTime) -> bool {
        match self.fault {
            Some(PeerFault::Down { after_batch_count })
                if self.batch_count >= after_batch_count =>
            {
                false
            }
            _ => now >= self.restart_at,
        }
    }

    fn prepare_step(&mut self, now: MonotonicTime, rng: &mut SeededRng) {
        self.process.now = now;
        self.process.store.is_sync_failing =
            self.fault == Some(PeerFault::FailingSync) && rng.random_bool(SYNC_FAILURE_PROBABILITY);
    }

    /// The quorum masks one member that loses a commit, so the history alone would not show it.
    fn check_commit_is_kept(&mut self, request: &Request, reply: &Reply) -> Result<(), Failure> {
        let (Reply::Served { body, .. }, Some(record_id)) = (reply, request.record_id()) else {
            return Ok(());
        };
        let acknowledged = self.acknowledged_commits.entry(record_id).or_default();
        match (request, &**body) {
            (Request::Commit(commit), ReplyBody::Committed(_)) => {
                *acknowledged = Some(commit.authorization.proposal.version()).max(*acknowledged);
            }
            (_, ReplyBody::State { commit, .. })
                if commit.as_ref().map(|commit| commit.proposal.version()) < *acknowledged
                    && !matches!(self.fault, Some(PeerFault::DeferredSync { .. })) =>
            {
                return Err(Failure::CommitLost(self.process.peer_id));
            }
            _ => {}
        }
        Ok(())
    }
}
