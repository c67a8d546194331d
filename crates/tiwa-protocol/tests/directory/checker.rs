//! The safety properties that every simulated run must keep.

use std::collections::BTreeMap;

use tiwa_crypto::hash::Digest;
use tiwa_protocol::directory::{Ballot, Directory, PeerId, Vote, VoteKind};

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    /// Two nodes accepted different states for this epoch.
    Disagreement(u64),
    /// An honest authority signed two values in one step.
    Equivocation(PeerId, Ballot),
    /// This epoch's signed time is ahead of every honest clock.
    FutureTime(u64),
}

#[derive(Default)]
pub struct Checker {
    epoch_hashes: BTreeMap<u64, Digest>,
    pub ballots: BTreeMap<(PeerId, u64, u32, VoteKind), Ballot>,
    pub violations: Vec<Violation>,
}

impl Checker {
    pub fn check_epoch(&mut self, directory: &Directory, wall_time_ms: u64) {
        let hash = directory.compute_epoch_hash();
        if *self.epoch_hashes.entry(directory.epoch()).or_insert(hash) != hash {
            self.record_violation(Violation::Disagreement(directory.epoch()));
        }
        if directory.time_ms() > wall_time_ms {
            self.record_violation(Violation::FutureTime(directory.epoch()));
        }
    }

    pub fn check_vote(&mut self, &Vote { voter, ballot, .. }: &Vote) {
        let key = (voter, ballot.epoch, ballot.round, ballot.kind);
        if *self.ballots.entry(key).or_insert(ballot) != ballot {
            self.record_violation(Violation::Equivocation(voter, ballot));
        }
    }

    fn record_violation(&mut self, violation: Violation) {
        if !self.violations.contains(&violation) {
            self.violations.push(violation);
        }
    }
}
