//! The part of a node that runs only while the log names it an authority.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use tiwa_crypto::hash::Digest;

use super::{
    Block, ConsensusMessage, Envelope, Message, Vote,
    authority_clock::AuthorityClock,
    catch_up::CatchUp,
    consensus::ConsensusInput,
    context::Context,
    detector::FailureDetector,
    pacemaker::Pacemaker,
    pool::{EntryPool, EntrySource},
    vote_store::MAX_VOTES_PER_MESSAGE,
};
use crate::{
    directory::{Certificate, Directory, Entry, PeerId},
    time::MonotonicTime,
};

const MAX_DEFERRED_MESSAGES_PER_AUTHORITY: usize = 6;

/// An epoch's number and hash.
type EpochId = (u64, Digest);

pub(super) struct Voter {
    pub peer_id: PeerId,
    catch_up: CatchUp,
    pub clock: AuthorityClock,
    pacemaker: Pacemaker,
    pub pool: EntryPool,
    pub detector: FailureDetector,
    /// Messages that arrived before this authority reached their sender's epoch or caught up.
    deferred_messages: BTreeMap<PeerId, VecDeque<(EpochId, ConsensusMessage)>>,
}

impl Voter {
    pub fn new(context: &mut Context, peer_id: PeerId, saved_inputs: &[ConsensusInput]) -> Self {
        Self {
            peer_id,
            catch_up: CatchUp::new(context, peer_id),
            clock: AuthorityClock::new(context),
            pacemaker: Pacemaker::new(context, peer_id, saved_inputs),
            pool: EntryPool::default(),
            detector: FailureDetector::default(),
            deferred_messages: BTreeMap::new(),
        }
    }

    /// Returns the latest votes of `voter` on the next epoch.
    pub fn get_votes(&self, voter: PeerId) -> Vec<Vote> {
        let votes = self.pacemaker.consensus.votes.iter_votes().rev();
        votes.filter(|vote| vote.voter == voter).take(MAX_VOTES_PER_MESSAGE).collect()
    }

    pub fn find_lock(&self) -> Option<(Block, Certificate)> {
        self.pacemaker.consensus.find_own_lock()
    }

    pub fn get_deadline(&self, context: &Context) -> Option<MonotonicTime> {
        (self.may_vote(context) && self.clock.is_running()).then(|| self.pacemaker.get_deadline())
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: Option<PeerId>,
        envelope: Envelope,
    ) {
        let is_authority =
            sender.is_some_and(|id| context.directory.get_authorities().contains(id));
        match (sender, envelope.message) {
            (_, Message::Submit(entries)) => {
                // An unlisted sender has only its own announcement to submit.
                let max_count = if sender.is_some() { entries.len() } else { 1 };
                let source =
                    if is_authority { EntrySource::Authority } else { EntrySource::Submitter };
                for entry in entries.into_iter().take(max_count) {
                    self.pool.insert_entry(context, entry, source);
                }
            }
            (Some(_), Message::SubmitToAll(entries)) => {
                for entry in entries {
                    self.pool.insert_entry(context, entry, EntrySource::Authority);
                }
            }
            (Some(sender), Message::Silences(list)) if is_authority => {
                let entry = self.detector.silence_lists.insert_list(context, sender, list);
                self.pool.set_silences(context, entry);
            }
            (Some(sender), Message::Report(findings)) => {
                self.detector.handle_report(context, sender, findings, self.catch_up.is_complete());
            }
            (Some(sender), Message::RateVote(vote)) if self.catch_up.is_complete() => {
                self.detector.handle_rate_vote(context, sender, vote);
            }
            (Some(sender), Message::Suspects(list)) if is_authority => {
                self.detector.relayed_suspects.insert_list(sender, list, context.now);
            }
            (Some(sender), Message::Attest(mut attestations)) => {
                attestations.retain(|&(finding, _)| {
                    context.directory.get_attesters(finding).contains(sender)
                        && !self.pool.has_verdict(finding)
                });
                for verdict in self.detector.handle_attestations(context, sender, attestations) {
                    self.pool.insert_entry(
                        context,
                        Entry::Verdict(verdict),
                        EntrySource::Authority,
                    );
                }
            }
            // The sender has just started, so it missed any earlier request.
            (Some(sender), Message::CatchUpRequest(_)) => {
                self.catch_up.send_requests(context, |peer_id| peer_id == sender);
                self.clock.repeat_request(context, sender);
            }
            (Some(sender), Message::ClockRequest(nonce)) if is_authority => {
                let reply = Message::ClockReply(nonce, self.clock.create_report(context));
                context.send_to_peers([sender], reply);
            }
            (Some(sender), Message::ClockReply(nonce, report)) if is_authority => {
                self.clock.handle_report(context, sender, nonce, report);
            }
            (Some(sender), Message::CatchUpReply(nonce, votes))
                if is_authority
                    && !context.is_on_other_branch(envelope.epoch, envelope.epoch_hash) =>
            {
                self.catch_up.handle_reply(
                    &context.directory,
                    sender,
                    envelope.epoch,
                    nonce,
                    votes,
                );
                self.resume_consensus(context);
            }
            (Some(sender), Message::Consensus(message)) if is_authority => {
                let sender_epoch = (envelope.epoch, envelope.epoch_hash);
                self.handle_consensus_message(context, sender, sender_epoch, message);
            }
            _ => {}
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.catch_up.send_requests(context, |_| true);
        self.clock.handle_tick(context);
        if self.catch_up.is_complete() {
            self.detector.handle_bytes_received(self.peer_id);
            self.detector.handle_tick(context);
        }
    }

    pub fn handle_epoch(&mut self, context: &mut Context) {
        self.pacemaker = Pacemaker::new(context, self.peer_id, &[]);
        self.pool.handle_epoch(context);
        self.resume_consensus(context);
    }

    /// Does all that is due, and returns the next epoch if it is decided.
    pub fn poll_decision(&mut self, context: &mut Context) -> Option<Directory> {
        if self.may_vote(context)
            && self.pacemaker.consensus.decision.is_none()
            && let Some(time_ms) = self.clock.create_report(context).network_time_ms
        {
            self.pacemaker.queue_delay = self.clock.round_trips.queue_delay;
            self.pacemaker.advance_consensus(context, &self.pool, time_ms);
        }
        self.pacemaker.consensus.decision.take()
    }

    fn may_vote(&self, context: &Context) -> bool {
        self.catch_up.is_complete() && !context.has_stopped_voting()
    }

    fn resume_consensus(&mut self, context: &mut Context) {
        if context.has_stopped_voting() {
            return;
        }
        let recovered_votes = self.catch_up.update_progress(&context.directory);
        // All of them must restrict this authority's ballots before the first can cause a vote.
        for &vote in &recovered_votes {
            self.pacemaker.consensus.votes.insert_vote(vote);
        }
        for vote in recovered_votes {
            self.pacemaker.consensus.handle_input(context, ConsensusInput::Vote(vote));
        }
        for (sender, messages) in mem::take(&mut self.deferred_messages) {
            if context.directory.get_authorities().contains(sender) {
                for (sender_epoch, message) in messages {
                    self.handle_consensus_message(context, sender, sender_epoch, message);
                }
            }
        }
    }

    fn handle_consensus_message(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        (sender_epoch, epoch_hash): EpochId,
        message: ConsensusMessage,
    ) {
        if context.is_on_other_branch(sender_epoch, epoch_hash) {
            return;
        }
        if sender_epoch == context.directory.epoch() && self.may_vote(context) {
            self.pacemaker.handle_message(context, &self.pool, sender, message);
        } else if sender_epoch >= context.directory.epoch() {
            let messages = self.deferred_messages.entry(sender).or_default();
            if messages.len() == MAX_DEFERRED_MESSAGES_PER_AUTHORITY {
                messages.pop_front();
            }
            messages.push_back(((sender_epoch, epoch_hash), message));
        }
    }
}
