//! The types that Malachite's consensus driver is generic over.
//!
//! The driver sees only epoch hashes. Blocks and signatures stay outside it, and every input is
//! authenticated before it reaches the driver.

use std::{convert::Infallible, fmt};

use malachitebft_core_types::{
    self as bft, LinearTimeouts, NilOrVal, Round, SignedExtension, VoteType,
};
use tiwa_crypto::hash::Digest;

use crate::directory::{Ballot, Directory, PeerId, VoteKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BftContext;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Height(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EpochHash(pub Digest);

/// The authorities in the order in which they propose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Validators(pub Vec<PeerId>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BftProposal {
    pub height: Height,
    pub round: Round,
    pub value: EpochHash,
    pub pol_round: Round,
    pub proposer: PeerId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BftVote {
    height: Height,
    round: Round,
    vote_type: VoteType,
    value: NilOrVal<EpochHash>,
    voter: PeerId,
}

pub(super) fn get_round_number(round: Round) -> u32 {
    round.as_u32().expect("the driver starts round 0 before any other input")
}

impl Validators {
    /// Rotates the first proposer with the epoch. Silent and removed authorities come last.
    pub fn new(directory: &Directory) -> Self {
        let mut order: Vec<_> = directory.get_authorities().members.keys().copied().collect();
        let rotation = directory.epoch() % order.len() as u64;
        order.rotate_left(rotation as usize);
        order.sort_by_key(|&peer_id| directory.get_listed_peer(peer_id).status);
        Self(order)
    }
}

impl BftVote {
    pub fn new(voter: PeerId, ballot: Ballot) -> Self {
        let vote_type = match ballot.kind {
            VoteKind::Prevote => VoteType::Prevote,
            VoteKind::Precommit => VoteType::Precommit,
        };
        let value = ballot.epoch_hash.map(EpochHash).map_or(NilOrVal::Nil, NilOrVal::Val);
        Self { height: Height(ballot.epoch), round: ballot.round.into(), vote_type, value, voter }
    }

    pub fn to_ballot(&self) -> Ballot {
        let kind = match self.vote_type {
            VoteType::Prevote => VoteKind::Prevote,
            VoteType::Precommit => VoteKind::Precommit,
        };
        let epoch_hash = self.value.map(|hash| Some(hash.0)).value_or_default();
        Ballot { epoch: self.height.0, round: get_round_number(self.round), kind, epoch_hash }
    }
}

impl bft::Context for BftContext {
    type Address = PeerId;
    type Height = Height;
    type ProposalPart = BftProposal;
    type Proposal = BftProposal;
    type Validator = PeerId;
    type ValidatorSet = Validators;
    type Timeouts = LinearTimeouts;
    type Value = EpochHash;
    type Vote = BftVote;
    type Extension = ();
    type SigningScheme = Self;

    fn select_proposer<'a>(
        &self,
        validators: &'a Validators,
        _: Height,
        round: Round,
    ) -> &'a PeerId {
        &validators.0[get_round_number(round) as usize % validators.0.len()]
    }

    fn new_proposal(
        &self,
        height: Height,
        round: Round,
        value: EpochHash,
        pol_round: Round,
        proposer: PeerId,
    ) -> BftProposal {
        BftProposal { height, round, value, pol_round, proposer }
    }

    fn new_prevote(
        &self,
        height: Height,
        round: Round,
        value: NilOrVal<EpochHash>,
        voter: PeerId,
    ) -> BftVote {
        BftVote { height, round, vote_type: VoteType::Prevote, value, voter }
    }

    fn new_precommit(
        &self,
        height: Height,
        round: Round,
        value: NilOrVal<EpochHash>,
        voter: PeerId,
    ) -> BftVote {
        BftVote { height, round, vote_type: VoteType::Precommit, value, voter }
    }
}

impl bft::SigningScheme for BftContext {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_signature(_: &()) -> Vec<u8> {
        Vec::new()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_public_key(_: &()) -> Vec<u8> {
        Vec::new()
    }
}

impl fmt::Display for Height {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl bft::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0 + count)
    }

    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl fmt::Display for EpochHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.0)
    }
}

impl bft::Value for EpochHash {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl bft::Address for PeerId {}

impl bft::Validator<BftContext> for PeerId {
    fn address(&self) -> &PeerId {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl bft::ValidatorSet<BftContext> for Validators {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, address: &PeerId) -> Option<&PeerId> {
        self.0.iter().find(|&peer_id| peer_id == address)
    }

    fn get_by_index(&self, index: usize) -> Option<&PeerId> {
        self.0.get(index)
    }
}

impl bft::Proposal<BftContext> for BftProposal {
    fn height(&self) -> Height {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &EpochHash {
        &self.value
    }

    fn take_value(self) -> EpochHash {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.pol_round
    }

    fn validator_address(&self) -> &PeerId {
        &self.proposer
    }
}

impl bft::ProposalPart<BftContext> for BftProposal {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl bft::Vote<BftContext> for BftVote {
    fn height(&self) -> Height {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<EpochHash> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<EpochHash> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.vote_type
    }

    fn validator_address(&self) -> &PeerId {
        &self.voter
    }

    fn extension(&self) -> Option<&SignedExtension<BftContext>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<BftContext>> {
        None
    }

    fn extend(self, _: SignedExtension<BftContext>) -> Self {
        self
    }
}
