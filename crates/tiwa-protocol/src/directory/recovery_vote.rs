//! The groups' agreement on one recovery epoch, by Tendermint's locking rules.
//!
//! Votes travel as files, and a person starts each round. A single signature would not do: groups
//! that sign only once can deadlock, and groups that simply sign again can certify two epochs.
//!
//! The rules apply among the proposals for one stall. The reporters' stop ends a log at a proposal's
//! anchor or base, so any two proposals for it share one of those epochs. A proposal that shares
//! neither follows a later stall, or a restore that has undone the earlier recovery.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::{InvalidSignature, Signature, SigningKey, VerifyingKey},
};

use super::{
    AuthorityReport, AuthoritySet, Ballot, Certificate, Directory, PeerId, RecoveryError,
    RecoveryPlan, VoteKind,
    sync::{Scope, Update},
};

/// A coordinator cannot use up the round numbers.
const MAX_SKIPPED_ROUNDS: u32 = 16;

/// A recovery epoch on which the groups vote in one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryProposal {
    /// The round. After a failed round, the coordinator raises it and changes nothing else.
    pub round: u32,
    reports: Vec<AuthorityReport>,
    /// Leads from genesis to the last certified epoch. Peers may advance past that epoch while the
    /// groups are locked on this proposal.
    anchor: Box<Update>,
    /// The latest quorum of the groups' prevotes for this epoch.
    prevotes: Option<Certificate>,
}

/// A proposal whose epoch the caller has derived itself.
pub struct VerifiedRecovery {
    /// The proposal, with any votes that were added.
    pub proposal: RecoveryProposal,
    /// The epoch.
    pub plan: RecoveryPlan,
    /// The number of the last certified epoch.
    pub anchor_epoch: u64,
    stall: Stall,
}

/// The hashes of the epochs at which a log may have ended: a proposal's anchor and its base.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stall([Digest; 2]);

/// What a group must store durably before it sends a vote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupVotes {
    /// Every vote, oldest first. A restore can return the log to any earlier stall.
    votes: Vec<(Stall, Ballot)>,
    votes_v1: GroupVotesV1,
}

/// Format 1 of [`GroupVotes`], which has only the votes on the latest recovery.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupVotesV1 {
    /// The number of recoveries, the one under vote included.
    recovery_count: u32,
    last_prevote: Option<Ballot>,
    last_precommit: Option<Ballot>,
}

impl RecoveryProposal {
    /// Proposes to recover `directory`, a peer's latest epoch, from `reports`.
    pub fn new(
        directory: &Directory,
        reports: Vec<AuthorityReport>,
    ) -> Result<Self, RecoveryError> {
        let anchor = directory.create_update(0, Scope::Peer).ok_or(RecoveryError::NoEpoch)?;
        Ok(Self { round: 0, reports, anchor: anchor.into(), prevotes: None })
    }

    /// Checks the proposal against `latest`, the latest epoch that any peer supplies. Otherwise the
    /// keys of former authorities could start a recovery from an old epoch.
    pub fn verify(
        self,
        genesis: &Directory,
        latest: &Directory,
    ) -> Result<VerifiedRecovery, RecoveryError> {
        let anchor = genesis.apply_update(&self.anchor, Scope::Peer);
        let anchor = anchor.map_err(|_| RecoveryError::Mismatch)?;
        let plan = anchor.plan_recovery(&self.reports)?;
        let stall = Stall([anchor.compute_epoch_hash(), plan.base_hash]);
        let follows_latest = if latest.epoch() < anchor.epoch() {
            latest.apply_update(&self.anchor, Scope::Client).is_ok()
        } else {
            stall.0.contains(&latest.compute_epoch_hash())
        };
        let recovery =
            VerifiedRecovery { proposal: self, plan, anchor_epoch: anchor.epoch(), stall };
        let is_valid_quorum = |prevotes: &Certificate| {
            prevotes.ballot.round <= recovery.proposal.round
                && prevotes.ballot
                    == recovery.create_ballot(prevotes.ballot.round, VoteKind::Prevote)
                && prevotes.verify(genesis.network_id, recovery.voters()).is_ok()
        };
        let is_valid =
            follows_latest && recovery.proposal.prevotes.as_ref().is_none_or(is_valid_quorum);
        is_valid.then_some(recovery).ok_or(RecoveryError::Mismatch)
    }
}

impl VerifiedRecovery {
    /// Returns the ballot that the groups sign next.
    pub fn get_ballot(&self) -> Ballot {
        let RecoveryProposal { round, prevotes, .. } = &self.proposal;
        let has_quorum = prevotes.as_ref().is_some_and(|votes| votes.ballot.round == *round);
        self.create_ballot(*round, if has_quorum { VoteKind::Precommit } else { VoteKind::Prevote })
    }

    /// Computes the hash by which a vote names [`Self::get_ballot`].
    pub fn compute_ballot_id(&self) -> Digest {
        hash_value("tiwa/2/recovery-ballot", &self.get_ballot())
    }

    /// Returns the number of groups that must vote in each step.
    pub fn get_quorum(&self) -> usize {
        self.voters().get_quorum()
    }

    /// Whether `group_key` belongs to a voting group.
    pub fn is_voter(&self, group_key: VerifyingKey) -> bool {
        self.find_voter(group_key).is_some()
    }

    /// Completes the current step with a quorum of `votes`. After the second step it returns the
    /// certified epoch.
    pub fn add_votes(
        &mut self,
        votes: &[(VerifyingKey, Signature)],
    ) -> Result<Option<Directory>, InvalidSignature> {
        let signatures = votes.iter().map(|&(key, vote)| Some((self.find_voter(key)?, vote)));
        let signatures = signatures.collect::<Option<_>>().ok_or(InvalidSignature)?;
        let certificate = Certificate { ballot: self.get_ballot(), signatures };
        let mut directory = self.plan.directory.clone();
        certificate.verify(directory.network_id, self.voters())?;
        if certificate.ballot.kind == VoteKind::Prevote {
            self.proposal.prevotes = Some(certificate);
            return Ok(None);
        }
        directory.set_certificate(certificate);
        Ok(Some(directory))
    }

    fn voters(&self) -> &AuthoritySet {
        &self.plan.directory.signers
    }

    fn find_voter(&self, group_key: VerifyingKey) -> Option<PeerId> {
        self.voters().members.iter().find_map(|(&id, &key)| (key == group_key).then_some(id))
    }

    fn create_ballot(&self, round: u32, kind: VoteKind) -> Ballot {
        let directory = &self.plan.directory;
        let epoch_hash = Some(directory.compute_epoch_hash());
        Ballot { epoch: directory.epoch(), round, kind, epoch_hash }
    }
}

impl GroupVotes {
    /// Signs the current ballot of `recovery`, if the group's earlier votes allow that.
    pub fn cast_vote(
        &mut self,
        recovery: &VerifiedRecovery,
        group_key: &SigningKey,
    ) -> Result<Signature, RecoveryError> {
        let (directory, ballot) = (&recovery.plan.directory, recovery.get_ballot());
        let votes = self.list_conflicting_votes(recovery)?;
        let last_round = votes.iter().map(|vote| vote.round).max().unwrap_or(0);
        let is_second_vote = (votes.iter())
            .any(|vote| (vote.round, vote.kind) == (ballot.round, ballot.kind) && *vote != ballot);
        if is_second_vote || !(last_round..=last_round + MAX_SKIPPED_ROUNDS).contains(&ballot.round)
        {
            return Err(RecoveryError::WrongRound(last_round));
        }
        let quorum_round = recovery.proposal.prevotes.as_ref().map(|votes| votes.ballot.round);
        if let Some(lock) = votes.iter().rfind(|vote| vote.kind == VoteKind::Precommit)
            && lock.epoch_hash != ballot.epoch_hash
            && quorum_round <= Some(lock.round)
        {
            return Err(RecoveryError::Locked(lock.round));
        }
        self.votes.push((recovery.stall, ballot));
        Ok(ballot.sign(directory.network_id, group_key))
    }

    /// Lists the votes on the stall of `recovery`, oldest first.
    fn list_conflicting_votes(
        &self,
        recovery: &VerifiedRecovery,
    ) -> Result<Vec<Ballot>, RecoveryError> {
        let GroupVotesV1 { recovery_count, last_prevote, last_precommit } = self.votes_v1;
        let directory = &recovery.plan.directory;
        if directory.count_recoveries() < recovery_count {
            return Err(RecoveryError::Mismatch);
        }
        // Format 1 has no hashes, but the recovery epochs of one stall are at most one apart.
        let votes_v1 = [last_prevote, last_precommit].into_iter().flatten().filter(|vote| {
            directory.count_recoveries() == recovery_count
                && vote.epoch.abs_diff(directory.epoch()) <= 1
        });
        let votes = (self.votes.iter())
            .filter(|(stall, _)| stall.0.iter().any(|hash| recovery.stall.0.contains(hash)));
        Ok(votes_v1.chain(votes.map(|&(_, ballot)| ballot)).collect())
    }
}

impl From<GroupVotesV1> for GroupVotes {
    fn from(votes_v1: GroupVotesV1) -> Self {
        Self { votes: Vec::new(), votes_v1 }
    }
}
