//! The directory's description of one peer.

use std::{fmt, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, onion::OnionPublicKey, signature::VerifyingKey};

use super::{GenesisPeer, GroupId};

/// A peer's number in order of admission. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u32);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a peer does. No peer has both roles at once, so none sees both a client and a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Accepts client connections and holds no share.
    Guard,
    /// Relays circuits and holds shares.
    Storage,
}

/// Whether a peer is reachable, in the authorities' judgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerStatus {
    /// Not known to be unreachable.
    Active,
    /// Unreachable. Routing avoids it, and it is removed unless it resumes in time.
    Silent,
    /// Outside the network. It stays listed while it holds a seat or is an authority.
    Removed,
}

/// Why a peer is handing off all its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainReason {
    /// It becomes a guard once it holds no seat.
    Promotion,
    /// It is removed once it holds no seat.
    Departure,
}

/// The public description of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    /// Authenticates the peer's links and receipts.
    pub identity_key: VerifyingKey,
    /// Opens the peer's layer of a circuit. `None` until the peer's first announcement.
    pub onion_key: Option<OnionPublicKey>,
    /// The partner group that admitted the peer.
    pub group: GroupId,
    /// Guard or storage.
    pub role: Role,
    /// Where other peers and clients connect.
    pub address: SocketAddr,
    /// Decides the peer's committees and links. It is zero in the epoch that admits the peer.
    pub placement_seed: Digest,
    /// The number of the peer's announcements so far.
    pub incarnation: u32,
    /// The protocol version of the peer's last statement, or 0 before its first.
    pub protocol_version: u32,
    /// Active, silent or removed.
    pub status: PeerStatus,
    /// Set while the peer is excluded from placement.
    pub drain: Option<DrainReason>,
    /// The log time at which the peer is routed through again.
    pub(super) slow_until_ms: Option<u64>,
    /// The log time until which announcements are refused, after a withheld seal.
    pub(super) suspended_until_ms: u64,
    /// The log time of the peer's admission or its last return from removal.
    pub(super) admitted_ms: u64,
    /// The log time of the last announcement or change of `status`.
    pub(crate) status_changed_ms: u64,
    /// Whether the peer's current silence was part of a mass silence.
    pub(crate) is_removal_deferred: bool,
    /// The epoch that included the peer's last statement.
    pub(super) statement_epoch: u64,
}

impl PeerInfo {
    /// Whether the peer is announced and active, so that a circuit may end at it.
    pub fn is_reachable(&self) -> bool {
        self.status == PeerStatus::Active && self.onion_key.is_some()
    }

    /// Whether the peer's linked relays have recently found it slow or stalled.
    pub fn is_slow(&self) -> bool {
        self.slow_until_ms.is_some()
    }

    /// Whether a circuit may pass through the peer.
    pub fn is_routable(&self) -> bool {
        self.is_reachable() && !self.is_slow()
    }

    /// Whether the log has assigned the seed. Until then the peer has no seat, link or other role.
    pub fn has_placement_seed(&self) -> bool {
        self.placement_seed != Digest::default()
    }

    /// Returns the log time of the last announcement or change of `status`.
    pub fn get_status_changed_ms(&self) -> u64 {
        self.status_changed_ms
    }

    /// Whether the peer is removed or leaving.
    pub(super) fn is_departing(&self) -> bool {
        self.status == PeerStatus::Removed || self.drain == Some(DrainReason::Departure)
    }

    pub(super) fn set_status(&mut self, status: PeerStatus, log_time_ms: u64) {
        self.status = status;
        self.status_changed_ms = log_time_ms;
        self.is_removal_deferred = false;
    }
}

impl From<&GenesisPeer> for PeerInfo {
    fn from(peer: &GenesisPeer) -> Self {
        Self {
            identity_key: peer.identity_key,
            onion_key: None,
            group: peer.group,
            role: peer.role,
            address: peer.address,
            placement_seed: peer.placement_seed,
            incarnation: 0,
            protocol_version: 0,
            status: PeerStatus::Active,
            drain: None,
            slow_until_ms: None,
            suspended_until_ms: 0,
            admitted_ms: 0,
            status_changed_ms: 0,
            is_removal_deferred: false,
            statement_epoch: 0,
        }
    }
}
