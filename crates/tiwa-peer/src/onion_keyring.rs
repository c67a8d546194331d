//! The rotation schedule of a peer's onion keys, which exist only in memory.

use std::time::Duration;

use tiwa_crypto::{
    onion::{OnionPublicKey, OnionSecretKey},
    secret::Secret,
};
use tiwa_protocol::time::MonotonicTime;

/// A key is replaced after a random time in this range, so that peers do not rotate together.
const LIFETIME_S: std::ops::RangeInclusive<u64> = 3000..=3600;
/// How long a key stays valid after the directory lists its successor.
const GRACE_PERIOD: Duration = Duration::from_secs(60);

pub struct OnionKeyring {
    current: OnionSecretKey,
    /// The predecessor, and its expiry once the directory lists `current`.
    previous: Option<(OnionSecretKey, Option<MonotonicTime>)>,
    rotate_at: MonotonicTime,
}

impl OnionKeyring {
    pub fn generate(now: MonotonicTime) -> Self {
        Self {
            current: OnionSecretKey::from_secret(&Secret::generate(&mut rand::rng())),
            previous: None,
            rotate_at: now + Duration::from_secs(rand::random_range(LIFETIME_S)),
        }
    }

    pub fn get_public_key(&self) -> OnionPublicKey {
        self.current.public_key()
    }

    /// Lists the valid keys, newest last.
    pub fn list_keys(&self) -> Vec<OnionSecretKey> {
        self.previous.iter().map(|(key, _)| key).chain([&self.current]).cloned().collect()
    }

    /// Ends the lifetime of `key` early, unless it is already replaced.
    pub fn expire_key(&mut self, key: OnionPublicKey) {
        if key == self.get_public_key() {
            self.rotate_at = MonotonicTime::default();
        }
    }

    /// Applies an epoch that lists `listed_key`. Returns a new key that the peer must publish.
    pub fn handle_epoch(
        &mut self,
        listed_key: Option<OnionPublicKey>,
        now: MonotonicTime,
    ) -> Option<OnionPublicKey> {
        match &mut self.previous {
            Some((_, Some(expires_at))) if *expires_at <= now => self.previous = None,
            Some((_, expires_at @ None)) if listed_key == Some(self.current.public_key()) => {
                *expires_at = Some(now + GRACE_PERIOD);
            }
            None if self.rotate_at <= now => {
                let replaced = std::mem::replace(self, Self::generate(now));
                self.previous = Some((replaced.current, None));
                return Some(self.get_public_key());
            }
            _ => {}
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_key_is_replaced_at_the_next_epoch() {
        let now = MonotonicTime::default();
        let mut keyring = OnionKeyring::generate(now);
        let key = keyring.get_public_key();
        keyring.expire_key(OnionPublicKey([9; 32]));
        assert_eq!(keyring.handle_epoch(Some(key), now), None);
        keyring.expire_key(key);
        assert!(keyring.handle_epoch(Some(key), now).is_some_and(|next_key| next_key != key));
    }

    #[test]
    fn key_stays_valid_until_the_directory_lists_its_successor() {
        let at_second = |second| MonotonicTime(Duration::from_secs(second));
        let mut keyring = OnionKeyring::generate(at_second(0));
        let first_key = Some(keyring.get_public_key());
        assert_eq!(keyring.handle_epoch(first_key, at_second(2999)), None);
        let second_key = keyring.handle_epoch(first_key, at_second(3600));
        assert!(second_key.is_some() && second_key != first_key);
        for (listed_key, second, expected_key_count) in [
            (first_key, 5000, 2),
            (second_key, 5001, 2),
            (second_key, 5060, 2),
            (second_key, 5061, 1),
        ] {
            assert_eq!(keyring.handle_epoch(listed_key, at_second(second)), None);
            assert_eq!(keyring.list_keys().len(), expected_key_count);
        }
        assert_eq!(Some(keyring.list_keys()[0].public_key()), second_key);
    }
}
