//! Verifies the parts of one version as they arrive, and rebuilds the version from them.

use std::collections::{BTreeMap, btree_map::Entry};

use tiwa_crypto::{
    erasure::{Codeword, VerifiedPiece},
    vss::{CoefficientCommitments, MemberIndex, Polynomial, THRESHOLD, VerifiedShare},
};

use super::{EncodedVersion, FaultKind, Part, Proposal, VerifiedCommit};

pub(super) struct VersionCollector {
    pub commit: VerifiedCommit,
    /// The committed proposal, with the commitments of the serving configuration.
    proposal: Proposal,
    shares: BTreeMap<MemberIndex, VerifiedShare>,
    /// Indexed by stripe.
    pieces: Vec<BTreeMap<MemberIndex, VerifiedPiece>>,
}

impl VersionCollector {
    pub fn new(commit: VerifiedCommit) -> Self {
        let pieces = (0..commit.proposal.stripe_count()).map(|_| BTreeMap::new()).collect();
        Self { proposal: commit.proposal.clone(), commit, shares: BTreeMap::new(), pieces }
    }

    /// Accepts a piece only from a member that has supplied a valid share, so enough pieces imply
    /// 5 shares.
    pub fn add_part(&mut self, member_index: MemberIndex, part: &Part) -> Result<(), FaultKind> {
        let (pieces, commitments) =
            self.proposal.get_commitments().ok_or(FaultKind::MalformedReply)?;
        if let Entry::Vacant(entry) = self.shares.entry(member_index) {
            let share = commitments.verify_share(member_index, &part.share);
            entry.insert(share.map_err(|_| FaultKind::InvalidShare)?);
        }
        let piece = pieces
            .verify_piece(part.stripe_index, member_index, &part.piece)
            .map_err(|_| FaultKind::InvalidPiece)?;
        self.pieces[usize::from(part.stripe_index)].insert(member_index, piece);
        Ok(())
    }

    /// Replaces the commitments, and discards what different ones had verified.
    pub fn set_commitments(&mut self, commitments: CoefficientCommitments) {
        if self.proposal.coefficient_commitments != commitments {
            *self = Self::new(self.commit.clone());
            self.proposal.coefficient_commitments = commitments;
        }
    }

    pub fn has_piece(&self, stripe_index: u8, member_index: MemberIndex) -> bool {
        self.pieces[usize::from(stripe_index)].contains_key(&member_index)
    }

    pub fn is_complete(&self) -> bool {
        self.pieces.iter().map(BTreeMap::len).sum::<usize>() >= THRESHOLD * self.pieces.len()
            && !self.pieces.iter().any(BTreeMap::is_empty)
    }

    /// Consumes the pieces of a complete collector. Returns `None` if the dealer's encoding is
    /// inconsistent.
    pub fn rebuild_version(&mut self) -> Option<EncodedVersion> {
        let proposal = self.proposal.clone();
        let Some((commitment, _)) = proposal.get_commitments() else {
            return Some(EncodedVersion { proposal, content: None });
        };
        let pieces = self.pieces.iter_mut().flat_map(|stripe| std::mem::take(stripe).into_values());
        let codeword = Codeword::rebuild(&commitment, pieces).ok()?;
        let polynomial = Polynomial::interpolate(self.shares.values()).ok()?;
        Some(EncodedVersion { proposal, content: Some((polynomial, codeword)) })
    }
}
