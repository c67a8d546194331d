//! Messages on the unpadded links: client to guard, and guard to entry relay.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{encoding::encode, vss::SHARE_COUNT};

use super::{
    Onion,
    cell::{CELL_BYTES, CircuitId, FailureReason, MAX_CELLS_PER_MESSAGE},
    hedge_control::MAX_SMALL_CIRCUIT_CELLS,
};
use crate::{
    directory::{PeerId, RollbackProof, SyncRequest, ViewPart, ViewRequest},
    placement::ShardId,
    token::IssuerFault,
};

/// Upper bound on the length of an encoded [`AccessMessage`] about a circuit.
pub const MAX_ACCESS_MESSAGE_BYTES: usize = MAX_CELLS_PER_MESSAGE * CELL_BYTES;

/// Most circuits of one batch. A write of the largest record has 252.
pub(super) const MAX_BATCH_CIRCUITS: usize = 512;
/// The longest time for which a guard's refusal makes a client wait.
pub(super) const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);

/// A message about one circuit, or about the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessMessage {
    /// Opens a circuit. Travels towards the entry relay.
    Request {
        /// Names the circuit on this link.
        circuit_id: CircuitId,
        /// The first hop.
        entry_relay: PeerId,
        /// The whole request.
        onion: Onion,
        /// The capacity of an [`AccessEvent::EarlyReply`], or 0 for none.
        early_reply_bytes: u16,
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
    /// Shows that the guard still runs. It answers each `RenewSubscription`, and is the heartbeat for a
    /// client that waits for circuits.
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
    /// Declares the client's next `Request`s. The guard admits or refuses them together.
    Batch(BatchSize),
    /// A new volunteer's request for `Genesis`. Only a bootstrap link answers it.
    FetchGenesis,
    /// The unverified text of the peer's `network.toml`.
    Genesis(String),
    /// Asks for an `Acknowledgement`, and renews no subscription.
    Probe,
}

/// The size of a batch of circuits. The guard settles any difference when the replies arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSize {
    /// The number of circuits.
    pub circuit_count: u16,
    /// The cells of all their requests.
    pub request_cells: u32,
    /// The cells that the client expects in all their replies.
    pub reply_cells: u32,
}

impl BatchSize {
    /// Returns the size of one circuit.
    pub fn for_circuit(request_cells: usize, reply_cells: usize) -> Self {
        let [request_cells, reply_cells] = [request_cells, reply_cells]
            .map(|cell_count| cell_count.clamp(1, MAX_CELLS_PER_MESSAGE) as u32);
        Self { circuit_count: 1, request_cells, reply_cells }
    }

    pub(super) fn combine(self, other: Self) -> Self {
        Self {
            circuit_count: self.circuit_count + other.circuit_count,
            request_cells: self.request_cells + other.request_cells,
            reply_cells: self.reply_cells + other.reply_cells,
        }
    }

    pub(super) fn is_valid(self) -> bool {
        let circuit_count = usize::from(self.circuit_count);
        let cell_range = circuit_count..=circuit_count * MAX_CELLS_PER_MESSAGE;
        (1..=MAX_BATCH_CIRCUITS).contains(&circuit_count)
            && cell_range.contains(&(self.request_cells as usize))
            && cell_range.contains(&(self.reply_cells as usize))
    }

    pub(super) fn count_cells(self) -> usize {
        self.request_cells as usize + self.reply_cells as usize
    }

    /// Whether it has the size of a check-in, a commit or a header read.
    pub(super) fn is_control(self) -> bool {
        let circuit_count = usize::from(self.circuit_count);
        circuit_count <= SHARE_COUNT && self.count_cells() == 2 * circuit_count
    }

    /// Whether it has at most the cells of a first read, or of a write of 16 KiB.
    pub(super) fn is_small(self) -> bool {
        self.count_cells() <= SHARE_COUNT * MAX_SMALL_CIRCUIT_CELLS
    }

    /// Whether its requests carry pieces, so that a commit follows.
    pub(super) fn is_upload(self) -> bool {
        self.request_cells > self.circuit_count.into()
    }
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
    /// Its fill levels and backlogs.
    pub gauges: PeerGauges,
}

/// Anyone can read these, so they are too coarse to show a client's request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerGauges {
    /// The used share of its shards' capacity for records. Sampled hourly, in steps of 5.
    pub record_percent: Option<u8>,
    /// The used share of its cap on disk space, in the same way.
    pub disk_percent: Option<u8>,
    /// The seat that has lacked shares or fragments for longest, and for how many minutes, from 2.
    pub oldest_repair: Option<(ShardId, u32)>,
    /// Its shards with a release that is in no feed 5 minutes after its deadline.
    pub late_shards: Vec<ShardId>,
}

/// What happened to a circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEvent {
    /// The whole reply. Ends the circuit.
    Reply(Onion),
    /// The guard has waited longer than a working circuit takes.
    Overdue,
    /// The guard or the entry relay ended the circuit.
    Failed(FailureReason),
    /// The guard has no capacity for the circuit's batch, and forwarded none of it.
    Refused {
        /// The time after which a retry has priority.
        retry_after_ms: u16,
    },
    /// The entry relay's encrypted copy of the reply, or a dummy. Another event ends the circuit.
    EarlyReply(#[serde(with = "serde_bytes")] Vec<u8>),
}
