//! A relay's valid onion keys, each with a filter for repeated circuits.

use std::collections::BTreeSet;

use tiwa_crypto::{
    hash::hash_value,
    onion::{OnionPublicKey, OnionSecretKey},
};

use super::hop::{Hop, Instruction};

/// A key opens at most this many circuits. No tag is evicted, since its circuit could then be replayed.
const MAX_CIRCUITS_PER_KEY: usize = 1 << 21;

#[derive(Default)]
pub(super) struct OnionKeys(Vec<(OnionPublicKey, OnionSecretKey, ReplayFilter)>);

#[derive(Default)]
struct ReplayFilter(BTreeSet<u64>);

impl OnionKeys {
    /// Replaces the keys. Those that stay keep their filters.
    pub fn set_keys(&mut self, keys: &[OnionSecretKey]) {
        let mut previous = std::mem::take(&mut self.0);
        for key in keys {
            let public_key = key.public_key();
            let entry = previous.iter_mut().find(|entry| entry.0 == public_key);
            let filter = entry.map(|entry| std::mem::take(&mut entry.2)).unwrap_or_default();
            self.0.push((public_key, key.clone(), filter));
        }
    }

    /// Returns the newest key if it has opened half of its circuits.
    pub fn find_depleted_key(&self) -> Option<OnionPublicKey> {
        let (public_key, _, filter) = self.0.last()?;
        filter.is_half_full().then_some(*public_key)
    }

    /// Tries the keys from last to first. Returns `None` if none fits, or `create` is a replay.
    pub fn open_create_layer(
        &mut self,
        create: &[u8],
        is_from_guard: bool,
    ) -> Option<(Hop, Instruction)> {
        self.0.iter_mut().rev().find_map(|(_, key, filter)| {
            let opened = Hop::open_create_layer(create, is_from_guard, key).ok();
            opened.filter(|(hop, _)| {
                filter.insert_tag(hash_value("tiwa/1/replay-tag", hop.binding()).to_u64())
            })
        })
    }
}

impl ReplayFilter {
    /// Records `tag`. Returns false if it is not new, or the filter is full.
    fn insert_tag(&mut self, tag: u64) -> bool {
        self.0.len() < MAX_CIRCUITS_PER_KEY && self.0.insert(tag)
    }

    fn is_half_full(&self) -> bool {
        self.0.len() >= MAX_CIRCUITS_PER_KEY / 2
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::secret::Secret;

    use super::*;

    #[test]
    fn flood_depletes_the_key_and_evicts_no_tag() {
        let secret_keys =
            [1, 2].map(|byte| OnionSecretKey::from_secret(&Secret::from_bytes([byte; 32])));
        let mut keys = OnionKeys::default();
        keys.set_keys(&secret_keys[..1]);
        let half = MAX_CIRCUITS_PER_KEY as u64 / 2;
        assert!(
            (0..half).all(|tag| keys.find_depleted_key().is_none() && keys.0[0].2.insert_tag(tag))
        );
        assert_eq!(keys.find_depleted_key(), Some(secret_keys[0].public_key()));
        keys.set_keys(&secret_keys);
        assert_eq!(keys.find_depleted_key(), None);
        let filter = &mut keys.0[0].2;
        assert_eq!((half..4 * half).filter(|&tag| filter.insert_tag(tag)).count() as u64, half);
        assert!(!filter.insert_tag(0));
    }
}
