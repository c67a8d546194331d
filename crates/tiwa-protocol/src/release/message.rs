//! Release messages between peers. Their link authenticates the sender, and may lose them.
//!
//! Variants are encoded by index: add new ones at the end.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    envelope::Envelope, hash::Digest, keys::RecordId, signature::Signature, vss::Share,
};

use super::{
    Ballot, Certificate, CheckIn,
    feed::{AdmissionProof, FeedAttestation, FeedId, FiringProof},
};
use crate::{placement::ConfigurationId, register::Commit};

/// What one peer sends another in one tick, for all their common shards. Each message names the
/// configuration of its record or of its feed, and counts only in that one.
pub type ReleaseBatch = Vec<(ConfigurationId, ReleaseMessage)>;

/// One message of a [`ReleaseBatch`].
#[derive(Clone, Serialize, Deserialize)]
pub enum ReleaseMessage {
    /// Between members of the record's committee.
    Round(RecordId, RoundMessage),
    /// From a member that has fired to a feed member, which stores the envelope. Answered by `Entry`.
    Deliver(FeedId, Envelope, FiringProof),
    /// Asks a feed member about the envelope with this hash. Answered by `Entry`.
    Confirm(FeedId, Digest),
    /// Gives a feed member the proof that a handoff requires of the envelope. Answered by `Entry`.
    Certify(FeedId, Digest, AdmissionProof),
    /// The feed member's state for the envelope with this hash.
    Entry(FeedId, Digest, EntryState),
    /// From a guard to a feed member, with the number of that member's hashes that the guard has.
    GetIndex(FeedId, usize),
    /// Answers `GetIndex`.
    Index {
        /// The feed.
        feed: FeedId,
        /// The position of `hashes` in the member's list.
        offset: usize,
        /// The rest of that list.
        hashes: Vec<Digest>,
        /// Covers the whole list.
        attestation: FeedAttestation,
    },
    /// From a guard to a feed member. Answered by `Envelopes`.
    GetEnvelopes(FeedId, Vec<Digest>),
    /// The requested envelopes that the member holds.
    Envelopes(FeedId, Vec<Envelope>),
    /// Between members of a new configuration: the network time at which the sender's grace period ends.
    GraceEnd(u64),
    /// From a member that hears no guard. A member that does answers with `GuardHeard`.
    GuardQuery,
    /// The sender has just received a guard's heartbeat.
    GuardHeard,
    /// From a member with an overdue release: the latest network times at which the shard served.
    Service(Vec<u64>),
}

/// How far one envelope's delivery to one feed member has advanced.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum EntryState {
    /// The member needs a `Deliver`.
    Missing,
    /// The feed is open, but its shard accepts no further envelope.
    Full,
    /// The member serves the envelope and needs a `Certify`. The value is its part of that proof.
    Admitted(Signature),
    /// The member has synced the envelope, and a handoff carries it.
    Held,
}

/// One step from a deadline to the firing.
#[derive(Clone, Serialize, Deserialize)]
pub enum RoundMessage {
    /// The sender would vote for this ballot. A member votes when 7 agree with it.
    Due(Ballot),
    /// The sender accepts no further write or check-in in this configuration.
    Vote(Ballot, Signature),
    /// The sender has synced this certificate. A member fires when 7 have.
    Certificate(Certificate),
    /// As `Certificate`, for a recipient that has probably assembled its own.
    Acknowledge,
    /// The sender has fired: its part of the proof of firing, and its share of the version.
    Fired(Signature, Share),
    /// Asks the recipient to repeat all its messages for the record.
    Poll,
    /// The sender's highest commit.
    Commit(Box<Commit>),
    /// The sender's highest check-in.
    CheckIn(CheckIn),
    /// The sender is in the grace period after an outage.
    Waiting,
}
