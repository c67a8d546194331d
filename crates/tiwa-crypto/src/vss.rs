//! Feldman verifiable secret sharing on Ristretto, 5 of 9.

use std::{array, collections::BTreeMap, fmt};

use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::CompressedRistretto};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::secret::Secret;

/// Number of shares, and of members in a committee.
pub const SHARE_COUNT: usize = 9;
/// Number of shares that rebuild a secret.
pub const THRESHOLD: usize = 5;

/// A member's index in a committee, from 0 to 8. Index `i` holds the polynomial's value at `i + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct MemberIndex(u8);

impl MemberIndex {
    /// Every index, in ascending order.
    pub const ALL: [Self; SHARE_COUNT] =
        [Self(0), Self(1), Self(2), Self(3), Self(4), Self(5), Self(6), Self(7), Self(8)];

    /// Returns the index for use with arrays.
    pub fn to_usize(self) -> usize {
        self.0.into()
    }

    pub(crate) fn to_scalar(self) -> Scalar {
        Scalar::from(self.0 + 1)
    }
}

impl TryFrom<u8> for MemberIndex {
    type Error = VssError;

    fn try_from(index: u8) -> Result<Self, VssError> {
        Self::ALL.get(usize::from(index)).copied().ok_or(VssError::IndexOutOfRange(index))
    }
}

impl fmt::Display for MemberIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A share or a set of commitments is invalid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum VssError {
    /// A member index is 9 or more.
    #[error("member index {0} is not below {SHARE_COUNT}")]
    IndexOutOfRange(u8),
    /// A commitment does not encode a group element.
    #[error("a commitment is not a Ristretto point")]
    InvalidCommitments,
    /// The share for this index is not on the committed polynomial.
    #[error("the share for member index {0} does not match the commitments")]
    InvalidShare(MemberIndex),
    /// Only this many distinct shares were supplied.
    #[error("{0} distinct shares were supplied, but {THRESHOLD} are required")]
    TooFewShares(usize),
}

/// An unverified share, as transmitted and stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share(pub Secret);

/// A share that is known to be on a committed polynomial.
#[derive(Clone, Debug)]
pub struct VerifiedShare {
    member_index: MemberIndex,
    share: Share,
}

/// `g^a` for each of the polynomial's 5 coefficients `a`. The first is `g^s`.
///
/// The fixed length prevents a dealer from raising the threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitments(pub [[u8; 32]; THRESHOLD]);

/// The commitments to the coefficients of degree 1 to 4, which resharing replaces.
pub type CoefficientCommitments = [[u8; 32]; THRESHOLD - 1];

/// A secret polynomial of degree 4, whose constant term is the shared secret `s`.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct Polynomial(pub(crate) [Scalar; THRESHOLD]);

impl Share {
    /// Compares in constant time.
    pub fn is_equal_to(&self, other: &Self) -> bool {
        self.0.expose_bytes().ct_eq(other.0.expose_bytes()).into()
    }

    pub(crate) fn to_scalar(&self) -> Option<Scalar> {
        Scalar::from_canonical_bytes(*self.0.expose_bytes()).into()
    }
}

/// Evaluates a committed polynomial in the exponent, by Horner's rule.
pub(crate) fn evaluate_points(points: &[RistrettoPoint], index: MemberIndex) -> RistrettoPoint {
    // The factor is at most 9, so additions beat a scalar multiplication.
    points.iter().rev().fold(RistrettoPoint::default(), |sum, point| {
        (0..=index.0).map(|_| sum).sum::<RistrettoPoint>() + point
    })
}

pub(crate) fn decompress_point(bytes: &[u8; 32]) -> Result<RistrettoPoint, VssError> {
    CompressedRistretto(*bytes).decompress().ok_or(VssError::InvalidCommitments)
}

impl Commitments {
    /// Joins `g^s` and the commitments of one configuration.
    pub fn from_parts(secret_commitment: [u8; 32], coefficients: CoefficientCommitments) -> Self {
        let [first, second, third, fourth] = coefficients;
        Self([secret_commitment, first, second, third, fourth])
    }

    pub(crate) fn decompress_points(&self) -> Result<Vec<RistrettoPoint>, VssError> {
        self.0.iter().map(decompress_point).collect()
    }

    /// Checks that `share` is the committed polynomial's value for `member_index`.
    pub fn verify_share(
        &self,
        member_index: MemberIndex,
        share: &Share,
    ) -> Result<VerifiedShare, VssError> {
        let expected_point = evaluate_points(&self.decompress_points()?, member_index);
        match share.to_scalar() {
            Some(scalar) if RistrettoPoint::mul_base(&scalar) == expected_point => {
                Ok(VerifiedShare { member_index, share: share.clone() })
            }
            _ => Err(VssError::InvalidShare(member_index)),
        }
    }
}

impl Polynomial {
    /// Draws a polynomial with a fresh secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(array::from_fn(|_| Scalar::from_bytes_mod_order_wide(&Zeroizing::new(rng.random()))))
    }

    /// Redraws every coefficient but the secret, and returns their commitments.
    pub fn redraw_coefficients(&mut self, rng: &mut impl CryptoRng) -> CoefficientCommitments {
        // Only doubled points can be compressed with one shared field inversion.
        let halves = Self::generate(rng);
        let points: Vec<_> = halves.0[1..].iter().map(RistrettoPoint::mul_base).collect();
        for degree in 1..THRESHOLD {
            self.0[degree] = halves.0[degree] + halves.0[degree];
        }
        let compressed = RistrettoPoint::double_and_compress_batch(&points);
        array::from_fn(|index| compressed[index].0)
    }

    /// Rebuilds the polynomial from at least 5 shares that the same commitments verified.
    pub fn interpolate<'a>(
        shares: impl IntoIterator<Item = &'a VerifiedShare>,
    ) -> Result<Self, VssError> {
        let shares: BTreeMap<_, _> =
            shares.into_iter().map(|verified| (verified.member_index, &verified.share)).collect();
        if shares.len() < THRESHOLD {
            return Err(VssError::TooFewShares(shares.len()));
        }
        let mut polynomial = Self([Scalar::ZERO; THRESHOLD]);
        let (mut bases, mut denominators) = (Vec::new(), [Scalar::ONE; THRESHOLD]);
        for (member_index, denominator) in shares.keys().zip(&mut denominators) {
            // The Lagrange basis polynomial is the product of (x - root) / (own x - root).
            let mut basis = [Scalar::ZERO; THRESHOLD];
            basis[0] = Scalar::ONE;
            for other_index in shares.keys().take(THRESHOLD).filter(|&other| other != member_index)
            {
                let root = other_index.to_scalar();
                for degree in (1..THRESHOLD).rev() {
                    basis[degree] = basis[degree - 1] - root * basis[degree];
                }
                basis[0] *= -root;
                *denominator *= member_index.to_scalar() - root;
            }
            bases.push(basis);
        }
        Scalar::invert_batch(&mut denominators);
        for ((share, basis), inverse) in shares.values().zip(bases).zip(denominators) {
            let value = share.to_scalar().expect("a verified share is canonical");
            let weight = Zeroizing::new(value * inverse);
            for (coefficient, basis_coefficient) in polynomial.0.iter_mut().zip(basis) {
                *coefficient += *weight * basis_coefficient;
            }
        }
        Ok(polynomial)
    }

    /// Computes the public commitments.
    pub fn compute_commitments(&self) -> Commitments {
        Commitments(array::from_fn(|degree| RistrettoPoint::mul_base(&self.0[degree]).compress().0))
    }

    /// Computes the share of `member_index`.
    pub fn compute_share(&self, member_index: MemberIndex) -> Share {
        let x = member_index.to_scalar();
        let value =
            self.0.iter().rev().fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient);
        Share(Secret::from_bytes(value.to_bytes()))
    }

    /// Returns the shared secret `s`.
    pub fn to_secret(&self) -> Secret {
        Secret::from_bytes(self.0[0].to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn generate_polynomial(seed: u64) -> Polynomial {
        Polynomial::generate(&mut ChaCha8Rng::seed_from_u64(seed))
    }

    #[test]
    fn every_subset_of_five_rebuilds_and_no_smaller_subset_does() {
        let polynomial = generate_polynomial(1);
        let commitments = polynomial.compute_commitments();
        let shares = MemberIndex::ALL.map(|index| {
            commitments.verify_share(index, &polynomial.compute_share(index)).unwrap()
        });
        for mask in 0u16..1 << SHARE_COUNT {
            let subset = shares.iter().filter(|share| mask >> share.member_index.0 & 1 == 1);
            let rebuilt = Polynomial::interpolate(subset.clone().chain(subset));
            let expected = (mask.count_ones() >= 5).then_some(polynomial.0);
            assert_eq!(rebuilt.ok().map(|rebuilt| rebuilt.0), expected, "mask {mask:09b}");
        }
    }

    #[test]
    fn invalid_share_names_its_member() {
        let polynomial = generate_polynomial(1);
        let [first, second, ..] = MemberIndex::ALL;
        for share in [
            polynomial.compute_share(first),
            generate_polynomial(2).compute_share(second),
            Share(Secret::from_bytes([0xff; 32])),
        ] {
            let result = polynomial.compute_commitments().verify_share(second, &share);
            assert_eq!(result.unwrap_err(), VssError::InvalidShare(second));
        }
    }

    #[test]
    fn malformed_commitments_and_indexes_are_rejected() {
        let index = MemberIndex::ALL[0];
        let share = generate_polynomial(1).compute_share(index);
        let result = Commitments([[0xff; 32]; THRESHOLD]).verify_share(index, &share);
        assert_eq!(result.unwrap_err(), VssError::InvalidCommitments);
        assert!(crate::encoding::decode::<MemberIndex>(&[9]).is_err());
    }
}
