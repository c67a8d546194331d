//! The repair of one fragment: which holders to ask, and what they have answered.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    erasure::{Codeword, Piece, PieceCommitment, VerifiedPiece},
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::history::RepairHistory;
use crate::{
    directory::{PeerId, PeerStatus},
    placement::QUORUM,
    time::MonotonicTime,
};

/// How certain it is that the sources of a fragment have received theirs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::handoff) enum VersionStatus {
    /// One member has listed it, so its write may be in progress.
    Reported,
    /// This member or a manifest has its commit.
    Committed,
}

/// What a repair needs of the directory and the clock.
pub(in crate::handoff) struct PeerStates<'a> {
    pub own_id: PeerId,
    pub get_status: &'a dyn Fn(PeerId) -> PeerStatus,
    pub now: MonotonicTime,
}

pub(super) struct RepairTask {
    pub status: VersionStatus,
    pub commitment: PieceCommitment,
    pub holders: [PeerId; SHARE_COUNT],
    pub sources: BTreeMap<MemberIndex, Source>,
}

pub(super) enum Source {
    Requested { request_count: u32, requested_at: MonotonicTime, timeout_at: MonotonicTime },
    Received(Vec<VerifiedPiece>),
    Absent,
}

impl RepairTask {
    /// Whether more members lack the fragment than a saved write leaves out.
    fn is_scarce(&self, peers: &PeerStates, own_index: MemberIndex) -> bool {
        let absent_count = usize::from(self.holders[own_index.to_usize()] == peers.own_id)
            + self.sources.values().filter(|source| matches!(source, Source::Absent)).count();
        absent_count > SHARE_COUNT - QUORUM
    }

    /// Charges each holder that is not silent for its ignored request, if the fragment is scarce.
    pub fn record_timeouts(
        &self,
        peers: &PeerStates,
        own_index: MemberIndex,
        history: &mut RepairHistory,
    ) {
        if !self.is_scarce(peers, own_index) {
            return;
        }
        for (index, source) in &self.sources {
            let holder = self.holders[index.to_usize()];
            if let &Source::Requested { requested_at, timeout_at, .. } = source
                && timeout_at <= peers.now
                && (peers.get_status)(holder) != PeerStatus::Silent
            {
                history.record_timeout(holder, requested_at, timeout_at);
            }
        }
    }

    /// Returns the sources to ask now, or `None` if the remaining ones cannot supply the fragment.
    pub fn select_sources(
        &self,
        peers: &PeerStates,
        own_index: MemberIndex,
        history: &RepairHistory,
        dealers: &BTreeSet<PeerId>,
    ) -> Option<Vec<MemberIndex>> {
        let (mut candidates, mut expected_count) = (Vec::new(), 0);
        let is_scarce = self.is_scarce(peers, own_index);
        for index in MemberIndex::ALL {
            let holder = self.holders[index.to_usize()];
            let status = (peers.get_status)(holder);
            match self.sources.get(&index) {
                Some(Source::Received(_)) => expected_count += 1,
                Some(Source::Absent) => {}
                _ if (status == PeerStatus::Removed && !dealers.contains(&holder))
                    || (index, holder) == (own_index, peers.own_id) => {}
                Some(&Source::Requested { timeout_at, .. }) if peers.now < timeout_at => {
                    if index == own_index {
                        return Some(Vec::new());
                    }
                    expected_count += 1;
                }
                Some(Source::Requested { .. })
                    if is_scarce
                        && status != PeerStatus::Silent
                        && history.is_withholding(holder) => {}
                Some(&Source::Requested { request_count, .. }) => {
                    candidates.push((request_count, status, index))
                }
                None if index == own_index && status == PeerStatus::Active => {
                    return Some(vec![index]);
                }
                None => candidates.push((0, status, index)),
            }
        }
        let has_direct_source = candidates.iter().any(|&(.., index)| index == own_index);
        if expected_count + candidates.len() < THRESHOLD && !has_direct_source {
            return None;
        }
        candidates.sort_by_key(|&(request_count, status, index)| {
            (request_count, status, index < own_index)
        });
        candidates.truncate(THRESHOLD.saturating_sub(expected_count));
        Some(candidates.into_iter().map(|(.., index)| index).collect())
    }

    pub fn count_received(&self) -> usize {
        self.sources.values().filter(|source| matches!(source, Source::Received(_))).count()
    }

    /// Consumes the received pieces. Returns `None` if they are not a codeword.
    pub fn rebuild_fragment(&mut self, member_index: MemberIndex) -> Option<Vec<Piece>> {
        let received =
            std::mem::take(&mut self.sources).into_values().flat_map(|source| match source {
                Source::Received(pieces) => pieces,
                _ => Vec::new(),
            });
        let codeword = Codeword::rebuild(&self.commitment, received).ok()?;
        let stripes = 0..self.commitment.size_class.stripe_count();
        Some(stripes.map(|stripe_index| codeword.get_piece(stripe_index, member_index)).collect())
    }
}
