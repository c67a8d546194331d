//! Dead-man releases. `docs/release.md` describes the protocol.
//!
//! A client sets, changes or cancels a release with a [`crate::register::WriteOperation`], postpones
//! it with a [`CheckInOperation`], and collects it with a [`crate::register::ReadOperation`]. A
//! peer's [`crate::handoff::ShardHost`] votes, fires, delivers and serves the [`feed`]s.

mod certificate;
mod check_in;
mod check_in_operation;
mod context;
mod delivery;
mod evidence;
pub mod feed;
mod grace;
mod grace_exchange;
mod guard_heartbeats;
mod host;
mod link_outages;
mod message;
mod overdue;
mod policy;
mod round;
mod seat;
mod service_history;
mod status;
mod time_tally;

pub(crate) use certificate::CertifiedVersion;
pub use certificate::{Ballot, Certificate};
pub use check_in::{
    CheckIn, CheckInKey, Delegation, MAX_LEAD_MS, REVOCATION_OFFSET_MS, draw_extension_ms,
};
pub use check_in_operation::{CheckInOperation, SavedCheckIn};
pub use evidence::Evidence;
pub(crate) use evidence::{
    CertificateEffect, EvidenceTable, MAX_CARRIED_BYTES, MAX_SEALED_BYTES, MAX_SEALED_EVIDENCE,
    ReleaseManifest, ReleaseState, list_evidence,
};
pub(crate) use host::ReleaseHost;
pub use message::{EntryState, ReleaseBatch, ReleaseMessage, RoundMessage};
pub use overdue::{count_overdue_releases, count_shard_records, has_late_release};
pub(crate) use policy::open_note;
pub use policy::{Policy, ReleaseDraft, ReleaseNote};
pub use status::{CommitteeStatus, StatusOperation};
