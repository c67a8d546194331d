//! The replicated log of a network's membership and committees.
//!
//! A [`Directory`] is the state after one epoch, and an [`Entry`] is a request to change it.
//! Every peer runs a [`DirectoryNode`]. Clients follow the log with a [`SyncRequest`].

mod abandonment;
mod admission;
mod assembly;
mod authority;
mod capacity;
mod certified_groups;
mod checkpoint;
mod core_graph;
mod core_size;
mod delegation;
mod designation;
mod entry;
mod epoch;
mod exit_assignment;
mod extension;
mod founding;
mod genesis;
mod guards;
mod issuer;
mod join_code;
mod link_outage;
mod link_rate;
mod maintenance;
mod node;
mod parameters;
mod peer;
mod penalty;
mod rate_control;
mod recovery;
mod recovery_vote;
mod relay_demotion;
mod relay_refusal;
mod relay_seats;
mod relay_selection;
mod relay_standbys;
mod relays;
mod restore;
mod revocation;
mod rollback;
mod rules;
mod rules_v1;
mod signature_cache;
mod silence_list;
mod stable_address;
mod state;
mod sync;
mod table;
mod trust;
mod validation;
mod view;

pub use abandonment::MAX_ABANDONED_CONFIGURATIONS;
pub use admission::Credential;
pub use assembly::GroupProfile;
pub use authority::{AUTHORITY_COUNT, AuthoritySet, MIN_SPARE_AUTHORITY_COUNT};
pub use certified_groups::CertifiedGroups;
pub(crate) use core_graph::{COMPLETE_CORE_SIZE, Position, get_core_graph};
pub use core_size::{compute_designated_target, compute_relay_target};
pub use delegation::{CodeId, CodeRevocation, DelegateList, MAX_DELEGATES_PER_GROUP};
pub use designation::Designation;
pub use entry::{
    Activation, ActivationProposal, Attestation, Entry, Finding, GroupDecision, ParameterChange,
    Statement, StatementKind, Verdict,
};
pub use epoch::{Ballot, Certificate, VoteKind};
pub use founding::{
    LOCAL_GROUP_COUNT, LocalNetwork, MIN_LOCAL_PEER_COUNT, PeerKeys, SHARDS_PER_PEER,
    generate_local_network,
};
pub use genesis::{
    BootstrapPeer, Genesis, GenesisError, GenesisPeer, MAX_NETWORK_FILE_BYTES, SignedGenesis,
};
pub use issuer::{IssuerInfo, MAX_ISSUER_COUNT};
pub use join_code::{JoinCode, JoinTicket, MalformedJoinCode};
pub use link_rate::{LinkRate, Utilization};
pub use node::{
    Block, ClockReading, ClockReport, CompactProposal, ConsensusMessage, DirectoryAction,
    DirectoryNode, Envelope, MAX_MESSAGE_BYTES, MAX_UNLISTED_MESSAGE_BYTES, Membership, Message,
    NodeConfig, Proposal, SEAL_DEMAND_REPORTER_COUNT, SEAL_VERDICT_REPORTER_COUNT, UpdateChunk,
    Vote, count_seal_reporters, encode_rejoin_record,
};
pub use parameters::{Group, GroupId, PROTOCOL_VERSION};
pub use peer::{DrainReason, PeerId, PeerInfo, PeerStatus, Role};
pub use penalty::Penalty;
pub use recovery::{AuthorityReport, RecoveryError, RecoveryPlan};
pub use recovery_vote::{GroupVotes, GroupVotesV1, RecoveryProposal, VerifiedRecovery};
pub(crate) use relays::CoreLayout;
pub use relays::{EXIT_COUNT, PeerClass};
pub use revocation::Revocation;
pub use rollback::{LogOutage, RollbackProof};
pub use rules_v1::CredentialV1;
pub use silence_list::SilenceList;
pub use stable_address::{MAX_STABLE_ADDRESSES, StableAddresses};
pub use state::{ActivationRecord, Directory};
pub use sync::{
    DirectoryFormatError, MAX_SYNC_RESPONSE_BYTES, Scope, SyncError, SyncRequest, SyncResponse,
};
pub use trust::AuthorityProof;
pub use validation::{EntryError, MAX_ENTRY_AGE_EPOCHS};
pub use view::{
    MAX_VIEW_REQUEST_COUNT, SNAPSHOT_BYTES_PER_S, ViewBase, ViewDownload, ViewPart, ViewPartError,
    ViewRequest, churn_model,
};
