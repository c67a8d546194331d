//! Makes `hpke`'s DHKEM(X25519, HKDF-SHA256) use aws-lc's X25519, which takes much less CPU time.
//!
//! Encodings and key derivation are `hpke`'s own, and every output is identical to its KEM's.

use std::sync::Arc;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use hpke::{
    Deserializable, HpkeError, Kem, Serializable,
    kdf::{HkdfSha256, Kdf},
    kem::{SharedSecret, X25519HkdfSha256},
};
use rand::CryptoRng;
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

/// `KEM` and the KEM's ID, by RFC 9180, section 4.1.
const SUITE_ID: [u8; 5] = *b"KEM\x00\x20";

/// Supports only HPKE's base mode, which has no sender key.
pub struct AwsLcKem;

type StockPrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;

/// A private key in both libraries' forms. Expanding it would take a fifth of each decapsulation.
#[derive(Clone)]
pub struct ExpandedKey {
    stock: StockPrivateKey,
    expanded: Arc<(agreement::PrivateKey, agreement::PublicKey)>,
}

impl ExpandedKey {
    fn new(stock: StockPrivateKey) -> Self {
        let mut key_bytes = Zeroizing::new([0; 32]);
        stock.write_exact(&mut *key_bytes);
        Self { stock, expanded: Arc::new(expand_key(&key_bytes)) }
    }
}

impl ConstantTimeEq for ExpandedKey {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.stock.ct_eq(&other.stock)
    }
}

impl Serializable for ExpandedKey {
    type OutputSize = <StockPrivateKey as Serializable>::OutputSize;

    fn write_exact(&self, output: &mut [u8]) {
        self.stock.write_exact(output);
    }
}

impl Deserializable for ExpandedKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        StockPrivateKey::from_bytes(bytes).map(Self::new)
    }
}

impl Kem for AwsLcKem {
    type PublicKey = <X25519HkdfSha256 as Kem>::PublicKey;
    type PrivateKey = ExpandedKey;
    type EncappedKey = <X25519HkdfSha256 as Kem>::EncappedKey;
    type NSecret = <X25519HkdfSha256 as Kem>::NSecret;

    const KEM_ID: u16 = X25519HkdfSha256::KEM_ID;

    fn sk_to_pk(private_key: &Self::PrivateKey) -> Self::PublicKey {
        X25519HkdfSha256::sk_to_pk(&private_key.stock)
    }

    fn derive_keypair(seed: &[u8]) -> (Self::PrivateKey, Self::PublicKey) {
        let (private_key, public_key) = X25519HkdfSha256::derive_keypair(seed);
        (ExpandedKey::new(private_key), public_key)
    }

    fn decap(
        recipient_key: &Self::PrivateKey,
        sender_key: Option<&Self::PublicKey>,
        encapsulated_key: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        assert!(sender_key.is_none(), "only base mode is supported");
        let (private_key, public_key) = &*recipient_key.expanded;
        let remote_key = encapsulated_key.to_bytes();
        compute_shared_secret(private_key, &remote_key, [&remote_key, public_key.as_ref()])
            .ok_or(HpkeError::DecapError)
    }

    fn encap_with_rng(
        recipient_key: &Self::PublicKey,
        sender_keys: Option<(&Self::PrivateKey, &Self::PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        assert!(sender_keys.is_none(), "only base mode is supported");
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        let key_bytes = Zeroizing::new(HkdfSha256::derive_x25519_sk_eph_bytes(&SUITE_ID, &*seed));
        let (private_key, public_key) = expand_key(&key_bytes);
        let (public_key, remote_key) = (public_key.as_ref(), recipient_key.to_bytes());
        let secret = compute_shared_secret(&private_key, &remote_key, [public_key, &remote_key]);
        Ok((secret.ok_or(HpkeError::EncapError)?, Deserializable::from_bytes(public_key)?))
    }
}

fn expand_key(key_bytes: &[u8; 32]) -> (agreement::PrivateKey, agreement::PublicKey) {
    let private_key = agreement::PrivateKey::from_private_key(&X25519, key_bytes)
        .expect("any 32 bytes are an X25519 key");
    let public_key = private_key.compute_public_key().expect("an X25519 key has a public key");
    (private_key, public_key)
}

/// `context` is the encapsulated key and the recipient's. Returns `None` for a low-order `remote_key`.
fn compute_shared_secret(
    private_key: &agreement::PrivateKey,
    remote_key: &[u8],
    context: [&[u8]; 2],
) -> Option<SharedSecret<AwsLcKem>> {
    let mut secret = SharedSecret::<AwsLcKem>::default();
    let derive_secret = |point: &[u8]| {
        HkdfSha256::extract_and_expand(point, &SUITE_ID, &context.concat(), &mut secret.0)
    };
    let remote_key = UnparsedPublicKey::new(&X25519, remote_key);
    agreement::agree(private_key, remote_key, HpkeError::ValidationError, derive_secret).ok()?;
    Some(secret)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn outputs_equal_those_of_the_hpke_crate() {
        for seed in 0..32 {
            let create_rng = || ChaCha8Rng::seed_from_u64(seed);
            let (private_key, public_key) = AwsLcKem::derive_keypair(&seed.to_le_bytes());
            let (expected_secret, expected_key) =
                X25519HkdfSha256::encap_with_rng(&public_key, None, &mut create_rng()).unwrap();
            let (secret, key) =
                AwsLcKem::encap_with_rng(&public_key, None, &mut create_rng()).unwrap();
            assert_eq!((secret.0, key.to_bytes()), (expected_secret.0, expected_key.to_bytes()));
            assert_eq!(AwsLcKem::decap(&private_key, None, &key).unwrap().0, expected_secret.0);
        }
    }

    #[test]
    fn low_order_points_are_rejected() {
        let (private_key, _) = AwsLcKem::derive_keypair(b"seed");
        for coordinate in [0, 1] {
            let point = [&[coordinate][..], &[0; 31]].concat();
            let encapsulated_key = Deserializable::from_bytes(&point).unwrap();
            assert!(AwsLcKem::decap(&private_key, None, &encapsulated_key).is_err());
            let (public_key, mut rng) =
                (Deserializable::from_bytes(&point).unwrap(), ChaCha8Rng::seed_from_u64(1));
            assert!(AwsLcKem::encap_with_rng(&public_key, None, &mut rng).is_err());
        }
    }
}
