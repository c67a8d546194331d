//! Moves shards from one configuration to the next. `docs/handoff.md` describes the protocol.
//!
//! [`ShardHost`] is the only state machine that a storage peer's driver runs.

mod attempt;
mod audit;
mod clean_stop;
mod commit_summary;
mod confirmation;
mod context;
mod contribution;
mod coordinator;
mod copy;
mod dealer;
mod durable;
mod earlier_manifest;
mod escrow;
mod forwarding;
mod fragment_retention;
mod host;
mod host_releases;
mod joins;
mod late_signer;
mod loss;
mod manifest;
mod message;
mod message_size;
mod pacing;
mod repair;
mod restart_history;
mod retirement;
mod salvage;
mod seal_demand;
mod shard;
mod sharing_selection;
mod signer;
mod skip;
mod target;

pub use commit_summary::CommitSummary;
pub use contribution::{Complaint, Contribution, Seal, SealRole, SealedPart, SignedSeal};
pub use durable::{
    is_completeness_proof, mark_outdated_configurations, mark_recovered_configuration,
};
pub use escrow::{
    ESCROW_DELAY, EscrowMessage, EscrowStatus, FINALIZATION_QUORUM, Listing, Report, SignedMaskKey,
    SummandRequest, Witnesses, compute_poll_interval, count_escrow_candidates, find_escrow_index,
};
pub use host::{DEFAULT_REPAIR_BYTES_PER_S, HostAction, ShardHost, ShardStatus};
pub use late_signer::AwaitedSource;
pub use loss::LossReport;
pub use manifest::Manifest;
pub use message::{
    CompleteProposal, Dependency, Envelope, FragmentId, MAX_PEER_MESSAGE_BYTES, ManifestProposal,
    MemberStatus, Message, Offer, Selection,
};
