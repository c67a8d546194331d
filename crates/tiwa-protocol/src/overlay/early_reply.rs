//! An encrypted copy of a reply, which its entry relay sends before the reply's slot.
//!
//! Its time and its length do not depend on the path: it is a dummy if the reply is not yet complete.
//! The reply follows in its slot either way. See `journal/early-replies.md`.

use rand::CryptoRng;
use tiwa_crypto::{aead::AeadKey, onion::CircuitBinding};

use super::onion_layout::{
    LENGTH_PREFIX_BYTES, MAX_MESSAGE_BYTES, Onion, ReplyClass, pad_message, remove_padding,
};

/// The key that a client shares with the entry relay of one circuit.
pub(super) struct EarlyReplyKey(AeadKey);

/// Returns the capacity of an early reply that holds a member's message of `message_bytes`.
pub(super) fn compute_capacity(message_bytes: usize) -> u16 {
    ReplyClass::for_message(message_bytes.min(MAX_MESSAGE_BYTES)).compute_onion_bytes(0) as u16
}

impl EarlyReplyKey {
    /// `binding` is the entry relay's.
    pub fn new(binding: &CircuitBinding) -> Self {
        Self(AeadKey::new(&binding.0.derive_secret("tiwa/1/early-reply", &())))
    }

    /// Returns a ciphertext whose length depends only on `capacity`. It is a dummy unless `reply` fits.
    pub fn seal_reply(
        &self,
        reply: Option<&Onion>,
        capacity: u16,
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let reply = reply.map(|it| &it.0[..]).filter(|bytes| bytes.len() <= capacity.into());
        let plaintext =
            pad_message(reply.unwrap_or_default(), LENGTH_PREFIX_BYTES + usize::from(capacity));
        self.0.seal_message(&[], &plaintext, rng)
    }

    /// Returns `None` for a dummy or an invalid `ciphertext`.
    pub fn open_reply(&self, ciphertext: &[u8]) -> Option<Onion> {
        let bytes = remove_padding(self.0.open_message(&[], ciphertext).ok()?)?;
        (!bytes.is_empty()).then_some(Onion(bytes))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tiwa_crypto::{encoding::encode, secret::Secret};

    use super::*;
    use crate::overlay::{AccessEvent, AccessMessage, CircuitId, MAX_ACCESS_MESSAGE_BYTES};

    #[test]
    fn dummy_has_the_length_of_a_reply_and_the_largest_fits_a_message() {
        let key = EarlyReplyKey::new(&CircuitBinding(Secret::from_bytes([1; 32])));
        let (capacity, rng) =
            (compute_capacity(MAX_MESSAGE_BYTES), &mut ChaCha8Rng::seed_from_u64(1));
        let reply = Onion(vec![7; capacity.into()]);
        let [real, dummy] = [Some(&reply), None].map(|it| key.seal_reply(it, capacity, rng));
        assert_eq!(real.len(), dummy.len());
        assert_eq!([&real, &dummy].map(|it| key.open_reply(it)), [Some(reply.clone()), None]);
        assert_eq!(key.open_reply(&key.seal_reply(Some(&reply), capacity - 1, rng)), None);
        let circuit_id = CircuitId::generate_unused(rng, |_| false);
        let message = AccessMessage::Event { circuit_id, event: AccessEvent::EarlyReply(real) };
        assert!(encode(&message).len() <= MAX_ACCESS_MESSAGE_BYTES);
    }
}
