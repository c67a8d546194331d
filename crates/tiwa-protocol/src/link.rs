//! The first message on every TLS link, and the names that drivers give to links.

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::Digest;

/// The version of every message that follows a [`Hello`].
pub const WIRE_VERSION: u16 = 7;

/// Names one connection for its lifetime. The driver never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Equal for connections from one address. It does not reveal the address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourceId(pub u64);

/// What a link carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LinkPurpose {
    /// Access messages from an anonymous client to its guard.
    Client,
    /// Access messages from a guard to one of its entry relays.
    Entry,
    /// Constant-rate frames between two relays.
    Core,
    /// Messages between any two peers, outside the overlay.
    Direct(DirectChannel),
    /// One directory sync of a client that knows no working guard.
    Bootstrap,
    /// Asks for the sender's IP address, and for a connection to that address.
    DialBack {
        /// The TCP and UDP port to connect to.
        port: u16,
    },
    /// Feed requests from an anonymous recipient to its guard.
    Feed,
    /// Constant-rate frames between a leaf and one of its exit relays.
    Leaf,
}

impl LinkPurpose {
    /// Whether the link carries frames at a constant rate.
    pub fn is_padded(self) -> bool {
        matches!(self, Self::Core | Self::Leaf)
    }
}

/// A class of direct messages. Each has its own connection, so none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DirectChannel {
    /// Consensus, epochs and failure detection.
    Directory,
    /// Seals, dealings, manifests and signatures.
    Handoff,
    /// Fragments.
    Repair,
}

/// Which earlier messages a message of a client link must not overtake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageOrder {
    /// Any of them.
    Strict,
    /// The last `Strict` one, and those before it. A request follows the declaration of its batch.
    AfterStrict,
    /// None. A circuit's last event makes its others obsolete.
    Any,
}

impl MessageOrder {
    /// Classifies an encoded [`crate::overlay::AccessMessage`] by the index of its variant.
    pub fn of_message(message: &[u8]) -> Self {
        match message.first() {
            Some(0) => Self::AfterStrict,
            Some(1) => Self::Any,
            _ => Self::Strict,
        }
    }
}

/// Sent by the side that opened the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's [`WIRE_VERSION`]. This field comes first in every version.
    pub wire_version: u16,
    /// The sender's network.
    pub network_id: Digest,
    /// What the link carries.
    pub purpose: LinkPurpose,
}

impl Hello {
    /// Builds a hello with the current wire version.
    pub fn new(network_id: Digest, purpose: LinkPurpose) -> Self {
        Self { wire_version: WIRE_VERSION, network_id, purpose }
    }
}

/// Whether the variable `TIWA_EXPERIMENT` contains the letter `switch`.
#[allow(clippy::disallowed_methods)]
pub fn has_switch(switch: char) -> bool {
    static SWITCHES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TIWA_EXPERIMENT").unwrap_or_default());
    SWITCHES.contains(switch)
}
