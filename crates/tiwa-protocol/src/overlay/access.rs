//! Messages on the unpadded links: client to guard, and guard to entry relay.

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::encode;

use super::cell::{CELL_BYTES, CellBody, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE};
use crate::{
    directory::{PeerId, RollbackProof, SyncRequest, ViewPart, ViewRequest},
    placement::ShardId,
    token::IssuerFault,
};

/// Upper bound on the length of an encoded [`AccessMessage`] about a circuit.
pub const MAX_ACCESS_MESSAGE_BYTES: usize = MAX_CELLS_PER_MESSAGE * CELL_BYTES;

/// A message about one circuit, or about the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessMessage {
    /// Opens a circuit. Travels towards the entry relay.
    Request {
        /// Names the circuit on this link.
        circuit_id: CircuitId,
        /// The first hop.
        entry_relay: PeerId,
        /// All forward cells, starting with the create cell.
        bodies: Vec<CellBody>,
    },
    /// Reports on a circuit. Travels towards the client.
    Event {
        /// Names the circuit on this link.
        circuit_id: CircuitId,
        /// What happened.
        event: AccessEvent,
    },
    /// Asks once for the changes after a client's epoch. It is a client's first message.
    Subscribe(ViewRequest),
    /// Starts every operation and every batch of circuits. The guard then pushes updates for 2 minutes.
    RenewSubscription,
    /// An encoded [`crate::directory::ViewPart`].
    ViewPart(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The immediate answer to each `RenewSubscription`, which shows that the guard still runs.
    Acknowledgement,
    /// Tells a client that gets no pushed updates, once, that its directory has fallen behind.
    DirectoryOutdated,
    /// A client's certified epoch that the log has lost, for the peer to submit.
    Rollback(RollbackProof),
    /// An operator's request for the public tables. Only a bootstrap link answers it.
    FetchPublicTables(SyncRequest),
    /// Like `FetchPublicTables`, for all the tables of a peer.
    FetchPeerTables(SyncRequest),
    /// An encoded [`crate::directory::SyncResponse`], which answers either of those.
    DirectoryUpdate(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Asks for `Health`. Only a bootstrap link answers it.
    GetHealth,
    /// A peer's unverified statement on what the directory does not show.
    Health(PeerHealth),
}

impl AccessMessage {
    /// Encodes one message for each of `parts`.
    pub fn encode_view_parts(parts: &[ViewPart]) -> Vec<Vec<u8>> {
        parts.iter().map(|part| encode(&Self::ViewPart(encode(part)))).collect()
    }
}

/// What a peer tells any operator about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHealth {
    /// The incarnation of its process, once the directory lists that.
    pub incarnation: Option<u32>,
    /// Whether all its overlay links to reachable peers are open.
    pub is_connected: bool,
    /// Whether a thread that uses its disk makes no progress.
    pub is_stalled: bool,
    /// Why it cannot sign storage tokens, if it is an issuer.
    pub issuer_fault: Option<IssuerFault>,
    /// Whether it votes only after the next recovery of the directory.
    pub has_stopped_voting: bool,
    /// Its shards that have unconfirmed records until earlier members return or are abandoned.
    pub unconfirmed_shards: Vec<ShardId>,
    /// Its shards in which it lacks a fragment that it cannot rebuild.
    pub unrepairable_shards: Vec<ShardId>,
}

/// What happened to a circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEvent {
    /// All backward cells. Ends the circuit.
    Reply(Vec<CellBody>),
    /// The guard has waited longer than a working circuit takes.
    Overdue,
    /// The guard or the entry relay ended the circuit.
    Failed(FailureReason),
}
