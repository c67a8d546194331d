//! A guard's proof, inside each of its cover circuits, that it has just reached a storage peer.
//!
//! Any relay can open a circuit, so an unsigned one says nothing about owners' access.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    onion::CircuitBinding,
    signature::{Signature, SigningKey, VerifyingKey},
};

use crate::directory::{Directory, Role};

const HEARTBEAT_DOMAIN: &str = "tiwa/2/guard-heartbeat";
/// A guard's epoch may lag by this much. A relay that holds circuits back gains no more.
const MAX_LAG_MS: u64 = 30_000;

/// It is valid only for one circuit, so its recipient cannot pass it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    guard_key: VerifyingKey,
    /// The log time of the guard's latest epoch.
    log_time_ms: u64,
    signature: Signature,
}

impl Heartbeat {
    /// Signs the circuit with `binding`.
    pub fn sign(identity_key: &SigningKey, log_time_ms: u64, binding: &CircuitBinding) -> Self {
        let signature = identity_key.sign_value(HEARTBEAT_DOMAIN, &(log_time_ms, binding));
        Self { guard_key: identity_key.verifying_key(), log_time_ms, signature }
    }

    /// Whether a guard of `directory` has recently signed the circuit with `binding`.
    pub fn is_valid(&self, directory: &Directory, binding: &CircuitBinding) -> bool {
        let Self { guard_key, log_time_ms, signature } = self;
        directory.log_time_ms().saturating_sub(*log_time_ms) <= MAX_LAG_MS
            && directory.find_peer(guard_key).is_some_and(|(_, peer)| peer.role == Role::Guard)
            && guard_key.verify_value(HEARTBEAT_DOMAIN, &(log_time_ms, binding), signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tiwa_crypto::secret::Secret;

    use super::*;
    use crate::directory::{LinkRate, PeerKeys, generate_local_network};

    #[test]
    fn heartbeat_counts_only_from_a_guard_in_its_own_circuit_and_for_30_s() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let addresses = ["192.0.2.1:7400".parse().unwrap(); 16];
        let network = generate_local_network(&addresses, LinkRate::default(), rng);
        let mut directory = network.genesis.verify().unwrap();
        let [guard_key, relay_key] =
            [0, 15].map(|index| PeerKeys::from_seed(&network.peer_seeds[index]).identity_key);
        let [binding, other_binding] = [(); 2].map(|()| CircuitBinding(Secret::generate(rng)));
        let start_ms = directory.log_time_ms();
        let heartbeat = Heartbeat::sign(&guard_key, start_ms, &binding);
        assert!(heartbeat.is_valid(&directory, &binding));
        assert!(!heartbeat.is_valid(&directory, &other_binding));
        assert!(!Heartbeat::sign(&relay_key, start_ms, &binding).is_valid(&directory, &binding));
        while directory.log_time_ms() <= start_ms + MAX_LAG_MS {
            directory = directory.apply_entries(&[], directory.time_ms() + 3000).unwrap();
        }
        assert!(!heartbeat.is_valid(&directory, &binding));
    }
}
