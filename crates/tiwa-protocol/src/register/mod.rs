//! A record as a linearizable register on a committee of 9.
//!
//! [`WriteOperation`] and [`ReadOperation`] run on the client, and [`Member`] on storage peers.

mod admission;
mod admission_tracker;
mod carried_tally;
mod failure_deferral;
mod firing_query;
mod first_replies;
mod header;
mod hedge_budget;
mod marker_history;
mod member;
mod member_progress;
mod member_release;
mod message;
mod operation;
mod piece_fetch;
mod read;
mod read_server;
mod readable_seats;
mod reader;
mod receipt;
mod record_state;
mod repair_hints;
mod replication;
mod request_tracker;
mod store;
mod substitution;
mod version_collector;
mod write;

pub use admission::{Admission, WriteRequest};
pub use admission_tracker::AdmissionTracker;
pub use failure_deferral::FailureDeferral;
pub use first_replies::OutgoingMembers;
pub use header::{
    Body, CarriedRecord, CarriedVersion, Commit, Header, Proposal, SignedProposal, Uncertainty,
    VerifiedCommit, Version,
};
pub use member::{IncomingRequest, MAX_RECORDS_PER_SHARD, Member, ShardUncertainty};
pub use message::{Part, ReadKind, ReadRequest, Refusal, Reply, ReplyBody, Request, StoreRequest};
pub(crate) use operation::{ExpectedContent, RequestTemplate};
pub use operation::{
    FaultKind, MemberFault, Operation, OperationError, OutgoingRequest, RequestEvent, RequestId,
};
pub use piece_fetch::count_requested_pieces;
pub use read::{ReadHint, ReadOperation, ReadOutcome, ReadValue, StoredRelease};
pub use read_server::ReadServer;
pub use readable_seats::SEALED_READ_PERIOD;
pub use receipt::{Receipt, SaveProof, SaveProofError};
pub(crate) use record_state::RecordState;
pub use record_state::unmark_missing_pieces;
pub(crate) use repair_hints::RepairHints;
pub use replication::EncodedVersion;
pub(crate) use request_tracker::{RequestTracker, Task, TaskKind};
pub use store::{MemoryStore, PieceKey, PieceStore, RecordKey, RecordStore, RowReader, StoreError};
pub use substitution::Substitution;
pub use write::{CONTENTION_TIMEOUT, Precondition, WriteOperation, WriteOutcome};
