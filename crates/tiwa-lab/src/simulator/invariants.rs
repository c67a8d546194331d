//! What a run must satisfy beyond P1 and P2. These checks know which members are faulty.

use tiwa_crypto::hash::Digest;
use tiwa_protocol::{
    directory::PeerId,
    register::{FaultKind, MemberFault, Precondition, Refusal, Version},
};

use super::PeerFault;
use crate::{
    checker::Violation,
    history::{HistoryEntry, WriteResult},
};

/// A broken promise or invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The history checker found a violation.
    #[error("{0}")]
    Violation(Violation),
    /// An operation failed within the fault budget, or a write ignored its precondition.
    #[error("the faults, contention and precondition do not allow this outcome: {0}")]
    UnexpectedOutcome(Box<HistoryEntry>),
    /// A client attributed a fault to a member that follows the protocol.
    #[error("a client named an honest member: {0}")]
    HonestMemberNamed(MemberFault),
    /// A client received an invalid value and did not name its sender.
    #[error("peer {0} {1}, and the client did not name it")]
    FaultNotNamed(PeerId, FaultKind),
    /// A member that follows the protocol reported an older commit than it had acknowledged.
    #[error("honest peer {0} lost a commit that it had acknowledged")]
    CommitLost(PeerId),
    /// A scenario did not have this result.
    #[error("expected that {0}")]
    ExpectationNotMet(&'static str),
    /// The run reached its limit of this many events.
    #[error("the operations did not end within {0} events")]
    EventLimitReached(usize),
    /// The faulty party can rebuild the shared secret of this honest version, which has not fired.
    #[error("the faulty party rebuilt the secret of the unfired honest version {0:?}")]
    SecretLeaked(Version),
    /// The faulty party or a feed has the envelope with this hash, whose release has not fired.
    #[error("the faulty party has the envelope {0:?} of an unfired honest release")]
    EnvelopeLeaked(Digest),
    /// Two collections of one record returned different content.
    #[error("two recipients of one record collected different content")]
    RecipientsDisagree,
}

impl Failure {
    /// Names the failure without the values of one run.
    pub(super) fn describe_kind(&self) -> String {
        match self {
            Self::Violation(violation) => format!("{:?}", violation.kind),
            Self::ExpectationNotMet(_) => self.to_string(),
            _ => format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect(),
        }
    }
}

/// Tracks the writes to one record, to decide which outcomes each may have.
#[derive(Clone, Copy, Default)]
pub(super) struct WriteActivity {
    pub started_count: usize,
    pub ended_count: usize,
    pub highest_proposed: Option<Version>,
    pub highest_saved: Option<Version>,
}

/// `before` and `after` are the record's activity just before the write's start and its end.
pub(super) fn is_write_outcome_allowed(
    outcome: &WriteResult,
    precondition: Precondition,
    before: WriteActivity,
    after: WriteActivity,
    is_progress_promised: bool,
) -> bool {
    let must_progress = is_progress_promised && after.started_count == before.ended_count + 1;
    // An abandoned version contends with later writes until a higher one is saved.
    let has_abandoned_version = before.highest_proposed > before.highest_saved;
    match (outcome, precondition) {
        (WriteResult::Saved { proof, .. }, Precondition::NotNewerThan(expected)) => {
            proof.commit.proposal.header.replaces == expected
        }
        (WriteResult::Saved { .. } | WriteResult::Crashed, _) => true,
        (WriteResult::Conflict, Precondition::Overwrite(_)) => false,
        (WriteResult::Conflict, _) => {
            !must_progress || before.highest_proposed > precondition.get_base_version()
        }
        (WriteResult::Unknown { .. }, _) => !must_progress || has_abandoned_version,
        (WriteResult::Refused, _) => !must_progress,
    }
}

/// Whether a client may attribute `kind` to a member that has `peer_fault`.
pub(super) fn is_attribution_allowed(kind: FaultKind, peer_fault: Option<&PeerFault>) -> bool {
    match peer_fault {
        Some(PeerFault::Lying { .. }) => true,
        Some(PeerFault::FailingSync) => kind == FaultKind::Refused(Refusal::StoreFailure),
        Some(PeerFault::Down { .. } | PeerFault::DeferredSync { .. }) | None => false,
    }
}
