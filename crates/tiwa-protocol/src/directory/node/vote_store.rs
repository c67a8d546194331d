//! The verified votes on one epoch.

use std::collections::{BTreeMap, BTreeSet};

use super::Vote;
use crate::directory::{AUTHORITY_COUNT, Ballot, Certificate, Directory, PeerId, VoteKind};

/// Both steps of two rounds.
pub(super) const MAX_VOTES_PER_MESSAGE: usize = 4 * AUTHORITY_COUNT;

#[derive(Default)]
pub(super) struct VoteStore {
    /// Each voter's first vote in each step.
    votes: BTreeMap<(u32, VoteKind, PeerId), Vote>,
    /// Quorums that arrived with proposals. They may include an equivocator's other vote.
    certificates: BTreeMap<Ballot, Certificate>,
}

fn get_key(vote: &Vote) -> (u32, VoteKind, PeerId) {
    (vote.ballot.round, vote.ballot.kind, vote.voter)
}

impl VoteStore {
    pub fn insert_vote(&mut self, vote: Vote) {
        self.votes.entry(get_key(&vote)).or_insert(vote);
    }

    pub fn insert_certificate(&mut self, certificate: Certificate) {
        for (&voter, &signature) in &certificate.signatures {
            self.insert_vote(Vote { voter, ballot: certificate.ballot, signature });
        }
        self.certificates.insert(certificate.ballot, certificate);
    }

    /// Iterates in order of round and step.
    pub fn iter_votes(&self) -> impl DoubleEndedIterator<Item = Vote> {
        self.votes.values().copied()
    }

    pub fn has_prevoted(&self, round: u32, voter: PeerId) -> bool {
        self.votes.contains_key(&(round, VoteKind::Prevote, voter))
    }

    pub fn find_certificate(&self, ballot: Ballot, quorum: usize) -> Option<Certificate> {
        let votes = self.iter_votes().filter(|vote| vote.ballot == ballot).take(quorum);
        let signatures: BTreeMap<_, _> = votes.map(|vote| (vote.voter, vote.signature)).collect();
        if signatures.len() == quorum {
            Some(Certificate { ballot, signatures })
        } else {
            self.certificates.get(&ballot).cloned()
        }
    }

    /// Returns the new and valid ones of `votes`. To bound the store, a round beyond the next
    /// counts only if an honest authority has reached it.
    pub fn verify_votes(
        &self,
        mut votes: Vec<Vote>,
        round: u32,
        directory: &Directory,
    ) -> Vec<Vote> {
        let authorities = directory.get_authorities();
        votes.truncate(MAX_VOTES_PER_MESSAGE);
        votes.retain(|vote @ Vote { voter, ballot, signature }| {
            ballot.epoch == directory.epoch() + 1
                && !self.votes.contains_key(&get_key(vote))
                && ballot.verify(directory.network_id(), authorities, *voter, signature).is_ok()
        });
        let count_voters = |round| {
            let all_votes = votes.iter().chain(self.votes.values());
            let voters = all_votes.filter(|vote| vote.ballot.round == round).map(|vote| vote.voter);
            voters.collect::<BTreeSet<_>>().len()
        };
        let is_plausible = |vote: &Vote| {
            vote.ballot.round <= round + 1
                || count_voters(vote.ballot.round) >= authorities.get_honest_threshold()
        };
        votes.iter().copied().filter(is_plausible).collect()
    }

    /// Returns the ballot that `voter` may sign in place of `ballot`. They differ only if the store
    /// has votes that `voter` lost with its disk and then received from other authorities.
    pub fn restrict_ballot(&self, voter: PeerId, ballot: Ballot, quorum: usize) -> Ballot {
        if let Some(earlier) = self.votes.get(&(ballot.round, ballot.kind, voter)) {
            return earlier.ballot;
        }
        let is_conflict = |earlier: Ballot| {
            let has_prevote_quorum = |round| {
                let prevote = Ballot { round, kind: VoteKind::Prevote, ..ballot };
                self.find_certificate(prevote, quorum).is_some()
            };
            let is_other_lock = earlier.kind == VoteKind::Precommit
                && earlier.epoch_hash.is_some()
                && earlier.epoch_hash != ballot.epoch_hash;
            earlier.round > ballot.round
                || (is_other_lock && !(earlier.round..=ballot.round).any(has_prevote_quorum))
        };
        if self.iter_votes().any(|vote| vote.voter == voter && is_conflict(vote.ballot)) {
            Ballot { epoch_hash: None, ..ballot }
        } else {
            ballot
        }
    }
}
