//! Bounds the number of peers that connect to one authority.
//!
//! In a large network a peer sends its entries and reports of silence only to its *contacts*, two of
//! the authorities, which relay them to the others. See `journal/mass-failures.md`.

use super::{Message, context::Context};
use crate::directory::PeerStatus;

/// Relaying adds one link's delay, so up to this many storage peers send to every authority.
const MAX_PEERS_WITHOUT_RELAYING: usize = 64;
/// One failed contact causes no delay.
const CONTACT_COUNT: usize = 2;

impl Context {
    /// Whether peers send to their contacts instead of to every authority.
    pub fn is_relaying_required(&self) -> bool {
        self.directory.get_candidates().len() > MAX_PEERS_WITHOUT_RELAYING
    }

    /// Each `attempt_index` selects the next contacts, because all the earlier ones may be faulty.
    pub fn send_to_contacts(&mut self, attempt_index: u32, message: Message) {
        let directory = self.directory.clone();
        let authorities = directory.get_authorities();
        // No authority relays the entries of another.
        if !self.is_relaying_required() || self.is_authority() {
            return self.send_to_authorities(message);
        }
        let [low, high, ..] = self.identity_key.verifying_key().0;
        let offset =
            usize::from(u16::from_le_bytes([low, high])) + attempt_index as usize * CONTACT_COUNT;
        let mut peer_ids: Vec<_> = authorities.members.keys().copied().collect();
        peer_ids.rotate_left(offset % authorities.members.len());
        peer_ids.sort_by_key(|&id| directory.get_listed_peer(id).status != PeerStatus::Active);
        self.send_to_peers(peer_ids.into_iter().take(CONTACT_COUNT), message);
    }
}
