//! Recovers the share of one index from 5 other holders, who reveal nothing else.
//!
//! That share is the sum of the 5 *helpers'* shares, each times its Lagrange weight. Every pair of
//! helpers derives a mask by Diffie-Hellman, which one adds and the other subtracts. Only the sum of
//! all 5 summands is therefore unmasked. The recipient verifies it against the sharing's commitments.

use std::collections::BTreeMap;

use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    hash::Digest,
    secret::Secret,
    vss::{MemberIndex, Share, THRESHOLD, decompress_point},
};

/// A helper's public Diffie-Hellman key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskKey([u8; 32]);

/// One helper's part in recovering one index with one set of helpers.
pub struct RecoveryHelper {
    weight: Scalar,
    /// The seed of each pair's masks, and whether this helper adds them.
    mask_seeds: Vec<(Secret, bool)>,
}

/// The group order is within 2^125 of 2^252, so the bias of this reduction is under 2^-127.
fn reduce_secret(secret: &Secret) -> Zeroizing<Scalar> {
    Zeroizing::new(Scalar::from_bytes_mod_order(*secret.expose_bytes()))
}

impl MaskKey {
    /// Derives the public key of `secret`.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(RistrettoPoint::mul_base(&reduce_secret(secret)).compress().0)
    }
}

impl RecoveryHelper {
    /// Prepares the summands of `own_index` for `recovered_index`.
    ///
    /// The caller must know that each of `helper_keys` belongs to a holder of its index, since the
    /// owner of the 4 other keys can unmask a summand. Returns `None` unless they are 5 valid keys
    /// that include `own_index` and omit `recovered_index`.
    pub fn new(
        secret: &Secret,
        own_index: MemberIndex,
        helper_keys: &BTreeMap<MemberIndex, MaskKey>,
        recovered_index: MemberIndex,
    ) -> Option<Self> {
        if helper_keys.len() != THRESHOLD
            || !helper_keys.contains_key(&own_index)
            || helper_keys.contains_key(&recovered_index)
        {
            return None;
        }
        let (mut numerator, mut denominator, mut mask_seeds) = (Scalar::ONE, Scalar::ONE, vec![]);
        for (&index, key) in helper_keys.iter().filter(|&(&index, _)| index != own_index) {
            numerator *= recovered_index.to_scalar() - index.to_scalar();
            denominator *= own_index.to_scalar() - index.to_scalar();
            let point = Zeroizing::new(decompress_point(&key.0).ok()? * *reduce_secret(secret));
            // The indexes keep a helper that copies another's key from cancelling its mask.
            let input = (own_index.min(index), own_index.max(index), helper_keys, recovered_index);
            let seed = Secret::from_bytes(point.compress().0).derive_secret("tiwa/1/masks", &input);
            mask_seeds.push((seed, own_index < index));
        }
        Some(Self { weight: numerator * denominator.invert(), mask_seeds })
    }

    /// Masks the weighted `share`. `sharing_hash` must name its polynomial and no other.
    pub fn compute_summand(&self, share: &Share, sharing_hash: Digest) -> Share {
        let mut summand = Zeroizing::new(self.weight * *reduce_secret(&share.0));
        for (seed, is_added) in &self.mask_seeds {
            let mask = reduce_secret(&seed.derive_secret("tiwa/1/mask", &sharing_hash));
            *summand += if *is_added { *mask } else { -*mask };
        }
        Share(Secret::from_bytes(summand.to_bytes()))
    }
}

/// Adds the helpers' summands. The resulting share is not yet verified.
pub fn add_summands<'a>(summands: impl IntoIterator<Item = &'a Share>) -> Share {
    let sum = Zeroizing::new(summands.into_iter().map(|it| *reduce_secret(&it.0)).sum::<Scalar>());
    Share(Secret::from_bytes(sum.to_bytes()))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::vss::{Polynomial, SHARE_COUNT};

    const HASH: Digest = Digest([1; 32]);

    struct Committee {
        polynomial: Polynomial,
        secrets: [Secret; SHARE_COUNT],
    }

    impl Committee {
        fn generate() -> Self {
            let rng = &mut ChaCha8Rng::seed_from_u64(1);
            let secrets = MemberIndex::ALL.map(|_| Secret::generate(rng));
            Self { polynomial: Polynomial::generate(rng), secrets }
        }

        fn select_keys(&self, helper_mask: u16) -> BTreeMap<MemberIndex, MaskKey> {
            let keys =
                MemberIndex::ALL.into_iter().zip(self.secrets.iter().map(MaskKey::from_secret));
            keys.filter(|(index, _)| helper_mask >> index.to_usize() & 1 == 1).collect()
        }

        fn build_helper(
            &self,
            index: MemberIndex,
            keys: &BTreeMap<MemberIndex, MaskKey>,
            recovered_index: MemberIndex,
        ) -> Option<RecoveryHelper> {
            RecoveryHelper::new(&self.secrets[index.to_usize()], index, keys, recovered_index)
        }
    }

    #[test]
    fn every_set_of_helpers_recovers_every_other_index() {
        let committee = Committee::generate();
        for helper_mask in (0u16..1 << SHARE_COUNT).filter(|mask| mask.count_ones() == 5) {
            let keys = committee.select_keys(helper_mask);
            for recovered in MemberIndex::ALL.into_iter().filter(|it| !keys.contains_key(it)) {
                let summands = Vec::from_iter(keys.keys().map(|&index| {
                    let helper = committee.build_helper(index, &keys, recovered).unwrap();
                    helper.compute_summand(&committee.polynomial.compute_share(index), HASH)
                }));
                let expected = committee.polynomial.compute_share(recovered);
                assert!(add_summands(&summands).is_equal_to(&expected));
            }
        }
    }

    /// Two summands with one mask would reveal their difference, which depends only on the shares.
    #[test]
    fn masks_differ_for_each_sharing_helper_set_and_recovered_index() {
        let (committee, zero) = (Committee::generate(), Share(Secret::from_bytes([0; 32])));
        let mut copied_keys = committee.select_keys(0b1_1111);
        let copied_key = copied_keys[&MemberIndex::ALL[0]];
        copied_keys.values_mut().for_each(|key| *key = copied_key);
        let cases = [
            (committee.select_keys(0b1_1111), 8, HASH),
            (committee.select_keys(0b1_1111), 8, Digest([2; 32])),
            (committee.select_keys(0b1_1111), 7, HASH),
            (committee.select_keys(0b10_1111), 8, HASH),
            // Index 2 adds 2 of these masks and subtracts 2.
            (copied_keys, 8, HASH),
        ];
        let mut masks = vec![zero.clone()];
        for (keys, recovered, hash) in cases {
            let [index, recovered] = [2, recovered].map(|index| MemberIndex::ALL[index]);
            let mask = committee
                .build_helper(index, &keys, recovered)
                .unwrap()
                .compute_summand(&zero, hash);
            assert!(masks.iter().all(|other| !other.is_equal_to(&mask)));
            masks.push(mask);
        }
    }

    #[test]
    fn helper_refuses_a_set_that_is_too_small_omits_it_or_has_the_recovered_index() {
        let committee = Committee::generate();
        let [own_index, .., recovered] = MemberIndex::ALL;
        for helper_mask in [0b1111, 0b11_1110, 0b1_0000_1111, 0b11_1111] {
            let keys = committee.select_keys(helper_mask);
            assert!(committee.build_helper(own_index, &keys, recovered).is_none());
        }
    }
}
