//! Agreement on one epoch: Malachite's Tendermint driver, with a write-ahead log of its inputs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use malachitebft_core_driver::{Driver, Input, Output};
use malachitebft_core_types::{
    Context as _, PolkaCertificate, PolkaSignature, Round, SignedMessage, ThresholdParams, Timeout,
    Validity,
};
use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

use super::{
    Block, CompactProposal, ConsensusMessage, Message, Proposal, Vote,
    block::is_prevote_quorum,
    compact_proposal::EntryName,
    context::Context,
    malachite::{
        BftContext, BftProposal, BftVote, EpochHash, Height, Validators, get_round_number,
    },
    pool::EntryPool,
    storage::Record,
    vote_store::VoteStore,
};
use crate::{
    directory::{AUTHORITY_COUNT, Ballot, Certificate, Directory, PeerId, VoteKind},
    time::MonotonicTime,
};

/// The requests of one authority that are answered in a round. Each may cost a block.
const MAX_ANSWERS_PER_ROUND: u32 = 4;

/// An authenticated input. Replaying the inputs restores the round, the lock and the own votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ConsensusInput {
    Proposal(Proposal),
    Vote(Vote),
    ProposeTimeout,
    PrevoteTimeout,
    PrecommitTimeout,
}

pub(super) struct Consensus {
    driver: Driver<BftContext>,
    quorum: usize,
    pub votes: VoteStore,
    /// The valid proposed blocks and the epochs that they produce, by epoch hash.
    blocks: BTreeMap<Digest, (Block, Directory)>,
    proposed_rounds: BTreeSet<u32>,
    own_proposal: Option<Proposal>,
    /// The entries of `own_proposal` that the other authorities may lack.
    recent_entries: BTreeSet<EntryName>,
    /// By the authority that has asked for entries or a lock in the current round.
    answer_counts: BTreeMap<PeerId, u32>,
    /// The latest block that another authority showed with a quorum of prevotes.
    received_lock: Option<(Block, Certificate)>,
    /// The authorities whose lock was examined in the current round.
    lock_senders: BTreeSet<PeerId>,
    /// The current round's pending timeouts, and when each was scheduled.
    pub timeouts: Vec<(Timeout, MonotonicTime)>,
    unsaved_inputs: Vec<ConsensusInput>,
    pub decision: Option<Directory>,
}

impl Consensus {
    /// Starts on the epoch after `context.directory`, and replays `saved_inputs`.
    pub fn new(context: &mut Context, peer_id: PeerId, saved_inputs: &[ConsensusInput]) -> Self {
        let height = Height(context.directory.epoch() + 1);
        let validators = Validators::new(&context.directory);
        let mut consensus = Self {
            driver: Driver::new(
                BftContext,
                height,
                validators,
                peer_id,
                ThresholdParams::default(),
            ),
            quorum: context.directory.get_authorities().get_quorum(),
            votes: VoteStore::default(),
            blocks: BTreeMap::new(),
            proposed_rounds: BTreeSet::new(),
            own_proposal: None,
            recent_entries: BTreeSet::new(),
            answer_counts: BTreeMap::new(),
            received_lock: None,
            lock_senders: BTreeSet::new(),
            timeouts: Vec::new(),
            unsaved_inputs: Vec::new(),
            decision: None,
        };
        // The own messages that a replayed input causes are themselves among `saved_inputs`.
        let own_messages = &mut VecDeque::new();
        consensus.start_round(context, Round::ZERO, own_messages);
        for input in saved_inputs {
            consensus.apply_input(context, input, own_messages);
        }
        consensus
    }

    pub fn get_round(&self) -> u32 {
        get_round_number(self.driver.round())
    }

    pub fn get_proposer(&self, round: u32) -> PeerId {
        *BftContext.select_proposer(self.driver.validator_set(), self.driver.height(), round.into())
    }

    /// Whether this authority must now propose a new block.
    pub fn is_block_required(&self) -> bool {
        self.driver.step_is_propose()
            && self.get_proposer(self.get_round()) == *self.driver.address()
            && !self.proposed_rounds.contains(&self.get_round())
    }

    /// Whether a quorum precommitted nil, so that the current round cannot decide. Once every
    /// authority has had a round this is false, so that each proposer waits for the others' locks.
    pub fn has_round_failed(&self) -> bool {
        (self.get_round() as usize) < AUTHORITY_COUNT
            && self.find_certificate(self.get_round(), VoteKind::Precommit, None).is_some()
    }

    pub fn propose_block(
        &mut self,
        context: &mut Context,
        block: Block,
        recent_entries: BTreeSet<EntryName>,
    ) {
        self.recent_entries = recent_entries;
        let proposal = self.repeat_latest_lock().unwrap_or(Proposal {
            round: self.get_round(),
            block,
            prevotes: None,
        });
        self.publish_messages(context, VecDeque::from([ConsensusInput::Proposal(proposal)]));
    }

    pub fn handle_proposal(&mut self, context: &mut Context, sender: PeerId, proposal: Proposal) {
        let is_earlier_quorum = |prevotes: &Certificate| {
            prevotes.ballot.round < proposal.round
                && is_prevote_quorum(prevotes, &context.directory)
        };
        if self.is_proposal_expected(sender, proposal.round)
            && proposal.prevotes.as_ref().is_none_or(is_earlier_quorum)
        {
            self.handle_input(context, ConsensusInput::Proposal(proposal));
        }
    }

    pub fn handle_compact_proposal(
        &mut self,
        context: &mut Context,
        pool: &EntryPool,
        sender: PeerId,
        proposal: CompactProposal,
    ) {
        let round = proposal.round;
        if !self.is_proposal_expected(sender, round) {
            return;
        }
        match proposal.restore_entries(&context.directory, pool) {
            Ok(proposal) => self.handle_proposal(context, sender, proposal),
            Err(names) if names.is_empty() => {}
            Err(names) => {
                let message = ConsensusMessage::MissingEntries(round, names);
                context.send_to_peers([sender], Message::Consensus(message));
            }
        }
    }

    pub fn send_missing_entries(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        round: u32,
        names: &BTreeSet<EntryName>,
    ) {
        if self.admit_request(sender)
            && let Some(proposal) = self.own_proposal.as_ref().filter(|own| own.round == round)
        {
            let message = proposal.create_message(&self.recent_entries, names);
            context.send_to_peers([sender], Message::Consensus(message));
        }
    }

    pub fn handle_lock_certificate(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        prevotes: Certificate,
    ) {
        match prevotes.ballot.epoch_hash.and_then(|hash| self.blocks.get(&hash)) {
            Some((block, _)) => self.handle_lock(context, sender, block.clone(), prevotes),
            None => {
                context.send_to_peers([sender], Message::Consensus(ConsensusMessage::MissingLock))
            }
        }
    }

    pub fn send_missing_lock(&mut self, context: &mut Context, sender: PeerId) {
        if self.admit_request(sender)
            && let Some((block, prevotes)) = self.find_own_lock()
        {
            let message = ConsensusMessage::Lock(block, prevotes);
            context.send_to_peers([sender], Message::Consensus(message));
        }
    }

    fn admit_request(&mut self, sender: PeerId) -> bool {
        let answer_count = self.answer_counts.entry(sender).or_default();
        *answer_count = answer_count.saturating_add(1);
        *answer_count <= MAX_ANSWERS_PER_ROUND
    }

    fn is_proposal_expected(&self, sender: PeerId, round: u32) -> bool {
        round <= self.get_round() + 1
            && sender == self.get_proposer(round)
            && !self.proposed_rounds.contains(&round)
    }

    fn create_proposal_message(&self, proposal: &Proposal) -> ConsensusMessage {
        proposal.create_message(&self.recent_entries, &BTreeSet::new())
    }

    /// Faulty authorities can show a quorum of prevotes to one honest authority alone, which then
    /// refuses every other block. Malachite's driver leaves it to its caller to spread that lock.
    pub fn handle_lock(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        block: Block,
        prevotes: Certificate,
    ) {
        let round = prevotes.ballot.round;
        if self.lock_senders.insert(sender)
            && self.received_lock.as_ref().is_none_or(|(_, known)| known.ballot.round < round)
            && block
                .derive_locked_epoch(&prevotes, &context.directory, &mut context.signature_cache)
                .is_some()
        {
            self.received_lock = Some((block, prevotes));
        }
    }

    pub fn handle_votes(&mut self, context: &mut Context, votes: Vec<Vote>) {
        for vote in self.votes.verify_votes(votes, self.get_round(), &context.directory) {
            self.handle_input(context, ConsensusInput::Vote(vote));
        }
    }

    pub fn handle_input(&mut self, context: &mut Context, input: ConsensusInput) {
        if self.decision.is_none() {
            let mut own_messages = VecDeque::new();
            self.apply_input(context, &input, &mut own_messages);
            self.unsaved_inputs.push(input);
            self.publish_messages(context, own_messages);
        }
    }

    /// Repeats all that another authority needs to reach the current round and to vote in it.
    pub fn retransmit_messages(&self, context: &mut Context) {
        let round = self.get_round();
        let rounds = round.saturating_sub(1)..=round;
        let votes: Vec<_> =
            self.votes.iter_votes().filter(|vote| rounds.contains(&vote.ballot.round)).collect();
        if !votes.is_empty() {
            context.send_to_authorities(Message::Consensus(ConsensusMessage::Votes(votes)));
        }
        if let Some(proposal) = self.own_proposal.as_ref().filter(|own| own.round == round) {
            let authorities = self.driver.validator_set().0.iter().copied();
            context.send_to_peers(
                authorities.filter(|&peer_id| !self.votes.has_prevoted(round, peer_id)),
                Message::Consensus(self.create_proposal_message(proposal)),
            );
        }
    }

    /// Applies this authority's own proposals and votes, and sends them once they are durable.
    fn publish_messages(&mut self, context: &mut Context, mut inputs: VecDeque<ConsensusInput>) {
        let mut messages = Vec::new();
        while let Some(input) = inputs.pop_front() {
            if let ConsensusInput::Vote(Vote { ballot, .. }) = input
                && ballot.kind == VoteKind::Precommit
                && ballot.round > 0
                && let Some((block, prevotes)) = self.find_own_lock()
            {
                let message = match block.is_short() {
                    true => ConsensusMessage::Lock(block, prevotes),
                    false => ConsensusMessage::LockCertificate(prevotes),
                };
                context.send_to_peers(
                    [self.get_proposer(ballot.round + 1)],
                    Message::Consensus(message),
                );
            }
            self.apply_input(context, &input, &mut inputs);
            messages.extend(match &input {
                ConsensusInput::Proposal(proposal) => Some(self.create_proposal_message(proposal)),
                ConsensusInput::Vote(vote) => Some(ConsensusMessage::Votes(vec![*vote])),
                _ => None,
            });
            self.unsaved_inputs.push(input);
        }
        if !messages.is_empty() {
            let inputs = mem::take(&mut self.unsaved_inputs);
            context.persist_record(&Record::ConsensusInputs(self.driver.height().0, inputs));
        }
        for message in messages {
            context.send_to_authorities(Message::Consensus(message));
        }
    }

    fn apply_input(
        &mut self,
        context: &mut Context,
        input: &ConsensusInput,
        own_messages: &mut VecDeque<ConsensusInput>,
    ) {
        let round = self.driver.round();
        let input = match input {
            ConsensusInput::Proposal(proposal) => {
                if let Some(prevotes) = &proposal.prevotes {
                    let input = self.store_prevotes(prevotes);
                    self.run_driver(context, input, own_messages);
                }
                self.store_proposal(context, proposal)
            }
            ConsensusInput::Vote(vote) => {
                self.votes.insert_vote(*vote);
                Input::Vote(SignedMessage::new(BftVote::new(vote.voter, vote.ballot), ()))
            }
            ConsensusInput::ProposeTimeout => Input::TimeoutElapsed(Timeout::propose(round)),
            ConsensusInput::PrevoteTimeout => Input::TimeoutElapsed(Timeout::prevote(round)),
            ConsensusInput::PrecommitTimeout => Input::TimeoutElapsed(Timeout::precommit(round)),
        };
        if let Input::TimeoutElapsed(elapsed) = &input {
            self.timeouts.retain(|(timeout, _)| timeout != elapsed);
        }
        self.run_driver(context, input, own_messages);
    }

    fn store_prevotes(&mut self, prevotes: &Certificate) -> Input<BftContext> {
        self.votes.insert_certificate(prevotes.clone());
        let voters = prevotes.signatures.keys();
        Input::PolkaCertificate(PolkaCertificate {
            height: self.driver.height(),
            round: prevotes.ballot.round.into(),
            value_id: EpochHash(prevotes.ballot.epoch_hash.unwrap_or_default()),
            polka_signatures: voters.map(|&voter| PolkaSignature::new(voter, ())).collect(),
        })
    }

    fn store_proposal(&mut self, context: &mut Context, proposal: &Proposal) -> Input<BftContext> {
        let proposer = self.get_proposer(proposal.round);
        self.proposed_rounds.insert(proposal.round);
        if proposer == *self.driver.address() {
            self.own_proposal = Some(proposal.clone());
        }
        let derived = proposal.block.derive_epoch(&context.directory, &mut context.signature_cache);
        let validity = Validity::from_bool(derived.is_some());
        let hash = derived.as_ref().map(Directory::compute_epoch_hash).unwrap_or_default();
        self.blocks.extend(derived.map(|epoch| (hash, (proposal.block.clone(), epoch))));
        let proposal = BftProposal {
            height: self.driver.height(),
            round: proposal.round.into(),
            value: EpochHash(hash),
            pol_round: proposal.prevotes.as_ref().map(|prevotes| prevotes.ballot.round).into(),
            proposer,
        };
        Input::Proposal(SignedMessage::new(proposal, ()), validity)
    }

    fn start_round(
        &mut self,
        context: &Context,
        round: Round,
        own_messages: &mut VecDeque<ConsensusInput>,
    ) {
        self.timeouts.clear();
        self.lock_senders.clear();
        self.answer_counts.clear();
        let proposer = self.get_proposer(get_round_number(round));
        self.run_driver(
            context,
            Input::NewRound(self.driver.height(), round, proposer),
            own_messages,
        );
    }

    fn run_driver(
        &mut self,
        context: &Context,
        input: Input<BftContext>,
        own_messages: &mut VecDeque<ConsensusInput>,
    ) {
        let outputs =
            self.driver.process(input).expect("the input's epoch and signer are verified");
        for output in outputs {
            match output {
                Output::NewRound(_, round) => self.start_round(context, round, own_messages),
                Output::ScheduleTimeout(timeout) if timeout.round == self.driver.round() => {
                    self.timeouts.push((timeout, context.now));
                }
                // The caller polls `is_block_required`, which also holds after a replay.
                Output::GetValue(..) | Output::ScheduleTimeout(_) => {}
                Output::Propose(_) => {
                    own_messages.extend(self.repeat_latest_lock().map(ConsensusInput::Proposal));
                }
                Output::Vote(vote) => {
                    let voter = *self.driver.address();
                    let ballot = self.votes.restrict_ballot(voter, vote.to_ballot(), self.quorum);
                    let signature =
                        ballot.sign(context.directory.network_id(), &context.identity_key);
                    own_messages.push_back(ConsensusInput::Vote(Vote { voter, ballot, signature }));
                }
                Output::Decide(_, BftProposal { round, value, .. }) => {
                    let certificate = self
                        .find_certificate(
                            get_round_number(round),
                            VoteKind::Precommit,
                            Some(value.0),
                        )
                        .expect("the store has every precommit that the driver counted");
                    let mut decided = self.blocks[&value.0].1.clone();
                    decided.set_certificate(certificate);
                    self.decision = Some(decided);
                }
            }
        }
    }

    /// Returns Tendermint's valid value, which is at least as recent as its locked value.
    pub fn find_own_lock(&self) -> Option<(Block, Certificate)> {
        let valid = self.driver.valid_value()?;
        let (round, EpochHash(hash)) = (get_round_number(valid.round), valid.value);
        let prevotes = self.find_certificate(round, VoteKind::Prevote, Some(hash))?;
        Some((self.blocks[&hash].0.clone(), prevotes))
    }

    fn repeat_latest_lock(&self) -> Option<Proposal> {
        let round = self.get_round();
        let (block, prevotes) =
            (self.find_own_lock().into_iter().chain(self.received_lock.clone()))
                .filter(|(_, prevotes)| prevotes.ballot.round < round)
                .max_by_key(|(_, prevotes)| prevotes.ballot.round)?;
        Some(Proposal { round, block, prevotes: Some(prevotes) })
    }

    fn find_certificate(
        &self,
        round: u32,
        kind: VoteKind,
        epoch_hash: Option<Digest>,
    ) -> Option<Certificate> {
        let ballot = Ballot { epoch: self.driver.height().0, round, kind, epoch_hash };
        self.votes.find_certificate(ballot, self.quorum)
    }
}
