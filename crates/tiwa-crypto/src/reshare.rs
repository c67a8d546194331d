//! Verifiable resharing (Desmedt and Jajodia), with the checks of Wong, Wang and Wing.
//!
//! Each of 5 dealers shares its own share. A new member's share is the Lagrange combination of its
//! 5 subshares, so the secret is never rebuilt. The member checks all its combined shares at once
//! with [`verify_shares`], and needs [`verify_subshare`] only to find the dealer at fault.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    secret::Secret,
    vss::{
        CoefficientCommitments, Commitments, MemberIndex, Polynomial, SHARE_COUNT, Share,
        THRESHOLD, VssError, decompress_point, evaluate_points,
    },
};

/// 8!, the least common denominator of all Lagrange weights. A dealer commits to its coefficients
/// divided by this, so commitments are combined with 25-bit integers instead of full scalars.
const WEIGHT_DENOMINATOR: u32 = 40_320;

/// The Lagrange weights of 5 dealers. Computing them costs an inversion, so callers reuse them.
pub struct DealerWeights {
    weights: [Scalar; THRESHOLD],
    /// Each weight times [`WEIGHT_DENOMINATOR`].
    numerators: [i64; THRESHOLD],
}

/// Shares `share` on a fresh polynomial. Returns `None` if `share` is not a canonical scalar.
pub fn deal_subshares(
    share: &Share,
    rng: &mut impl CryptoRng,
) -> Option<(CoefficientCommitments, [Share; SHARE_COUNT])> {
    let mut polynomial = Polynomial([share.to_scalar()?; THRESHOLD]);
    let commitments = polynomial.redraw_coefficients(rng);
    polynomial.0[1..].iter_mut().for_each(|value| *value *= Scalar::from(WEIGHT_DENOMINATOR));
    Some((commitments, MemberIndex::ALL.map(|index| polynomial.compute_share(index))))
}

/// Checks that `subshare` is the value for `recipient` of a polynomial that has the coefficients
/// in `dealt`, and whose constant term is the share of `dealer` under `old_commitments`.
pub fn verify_subshare(
    old_commitments: &Commitments,
    dealer: MemberIndex,
    dealt: &CoefficientCommitments,
    recipient: MemberIndex,
    subshare: &Share,
) -> Result<(), VssError> {
    let constant = evaluate_points(&old_commitments.decompress_points()?, dealer);
    let points = Commitments::from_parts([0; 32], *dealt).decompress_points()?;
    let offset = sum_multiples([(WEIGHT_DENOMINATOR.into(), evaluate_points(&points, recipient))]);
    let is_valid = subshare
        .to_scalar()
        .is_some_and(|value| RistrettoPoint::mul_base(&value) == constant + offset);
    is_valid.then_some(()).ok_or(VssError::InvalidShare(recipient))
}

/// Sums small multiples of public points. The library's methods take as long as for full scalars.
fn sum_multiples<const N: usize>(terms: [(i64, RistrettoPoint); N]) -> RistrettoPoint {
    let terms = terms
        .map(|(factor, point)| (factor.unsigned_abs(), if factor < 0 { -point } else { point }));
    let top_bit = terms.iter().fold(1u64, |bits, (factor, _)| bits | factor).ilog2();
    (0..=top_bit).rev().fold(RistrettoPoint::default(), |sum, bit| {
        let selected = terms.iter().filter(|(factor, _)| factor >> bit & 1 == 1);
        selected.fold(sum + sum, |sum, (_, point)| sum + point)
    })
}

/// Checks many shares of `member_index` in one multiscalar multiplication. An invalid share
/// passes with probability 2^-128.
pub fn verify_shares<'a>(
    member_index: MemberIndex,
    shares: impl IntoIterator<Item = (Commitments, &'a Share)>,
    rng: &mut impl CryptoRng,
) -> Result<(), VssError> {
    let invalid_share = VssError::InvalidShare(member_index);
    let mut weighted_sum = Zeroizing::new(Scalar::ZERO);
    let (mut weights, mut points) = (Vec::new(), Vec::new());
    for (commitments, share) in shares {
        let weight = Scalar::from(rng.random::<u128>());
        *weighted_sum += weight * share.to_scalar().ok_or(invalid_share)?;
        weights.push(weight);
        points.push(evaluate_points(&commitments.decompress_points()?, member_index));
    }
    let expected_point = RistrettoPoint::vartime_multiscalar_mul(weights, points);
    (RistrettoPoint::mul_base(&weighted_sum) == expected_point).then_some(()).ok_or(invalid_share)
}

impl DealerWeights {
    /// Computes the weights of `dealers`, which must be distinct.
    pub fn new(dealers: [MemberIndex; THRESHOLD]) -> Self {
        let positions = dealers.map(|dealer| dealer.to_usize() as i64 + 1);
        let numerators = positions.map(|position| {
            let roots = positions.iter().filter(|&&root| root != position);
            let denominator: i64 = roots.clone().map(|root| root - position).product();
            i64::from(WEIGHT_DENOMINATOR) * roots.product::<i64>() / denominator
        });
        let inverse = Scalar::from(WEIGHT_DENOMINATOR).invert();
        let weights = numerators.map(|numerator| {
            Scalar::from(numerator.unsigned_abs()) * if numerator < 0 { -inverse } else { inverse }
        });
        Self { weights, numerators }
    }

    /// Combines the dealers' commitments into those of the new sharing.
    ///
    /// A commitment that is not a group element counts as the identity. If the new shares then
    /// fail, [`verify_subshare`] names its dealer.
    pub fn combine_commitments(
        &self,
        dealt: [&CoefficientCommitments; THRESHOLD],
    ) -> CoefficientCommitments {
        std::array::from_fn(|index| {
            let points = dealt.map(|dealing| decompress_point(&dealing[index]).unwrap_or_default());
            let terms = std::array::from_fn(|dealer| (self.numerators[dealer], points[dealer]));
            sum_multiples::<THRESHOLD>(terms).compress().0
        })
    }

    /// Combines one member's subshares into its new share, which is not yet verified.
    pub fn combine_subshares(&self, subshares: [&Share; THRESHOLD]) -> Share {
        let terms = self.weights.iter().zip(subshares).map(|(weight, subshare)| {
            weight * Scalar::from_bytes_mod_order(*subshare.0.expose_bytes())
        });
        Share(Secret::from_bytes(terms.sum::<Scalar>().to_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Sharing = (Commitments, [Share; SHARE_COUNT]);

    fn generate_sharing(rng: &mut ChaCha8Rng) -> (Secret, Sharing) {
        let polynomial = Polynomial::generate(rng);
        let shares = MemberIndex::ALL.map(|index| polynomial.compute_share(index));
        (polynomial.to_secret(), (polynomial.compute_commitments(), shares))
    }

    fn sample_indexes(rng: &mut ChaCha8Rng) -> [MemberIndex; THRESHOLD] {
        let mut indexes = MemberIndex::ALL;
        indexes.shuffle(rng);
        *indexes.first_chunk().unwrap()
    }

    fn reshare_secret(
        (commitments, shares): &Sharing,
        dealers: [MemberIndex; THRESHOLD],
        rng: &mut ChaCha8Rng,
    ) -> Sharing {
        let dealings = dealers.map(|index| deal_subshares(&shares[index.to_usize()], rng).unwrap());
        let weights = DealerWeights::new(dealers);
        let combined = weights.combine_commitments(dealings.each_ref().map(|dealing| &dealing.0));
        let shares = std::array::from_fn(|index| {
            weights.combine_subshares(dealings.each_ref().map(|dealing| &dealing.1[index]))
        });
        (Commitments::from_parts(commitments.0[0], combined), shares)
    }

    #[test]
    fn secret_survives_resharing_by_every_set_of_dealers() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (secret, mut sharing) = generate_sharing(&mut rng);
        for mask in (0u16..1 << SHARE_COUNT).filter(|mask| mask.count_ones() == 5) {
            let dealers =
                MemberIndex::ALL.into_iter().filter(|index| mask >> index.to_usize() & 1 == 1);
            sharing =
                reshare_secret(&sharing, Vec::from_iter(dealers).try_into().unwrap(), &mut rng);
            let shares = sample_indexes(&mut rng)
                .map(|index| sharing.0.verify_share(index, &sharing.1[index.to_usize()]).unwrap());
            let rebuilt = Polynomial::interpolate(&shares).unwrap().to_secret();
            assert_eq!(rebuilt.expose_bytes(), secret.expose_bytes());
        }
    }

    #[test]
    fn four_old_and_four_new_shares_do_not_rebuild_the_secret() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let (secret, old) = generate_sharing(&mut rng);
        let new = reshare_secret(&old, sample_indexes(&mut rng), &mut rng);
        for mask in (0u8..=255).filter(|mask| mask.count_ones() == 5) {
            let selected = (0..8).filter(|bit| mask >> bit & 1 == 1);
            let indexes: [usize; THRESHOLD] = selected.collect::<Vec<_>>().try_into().unwrap();
            let weights = DealerWeights::new(indexes.map(|index| MemberIndex::ALL[index]));
            let is_secret = |shares| {
                weights.combine_subshares(shares).0.expose_bytes() == secret.expose_bytes()
            };
            assert!(is_secret(indexes.map(|index| &new.1[index])));
            assert!(!is_secret(indexes.map(|index| &[&old, &new][index / 4].1[index])));
        }
    }

    #[test]
    fn subshare_of_another_share_or_recipient_is_rejected() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let (_, (commitments, shares)) = generate_sharing(&mut rng);
        let [first, second, ..] = MemberIndex::ALL;
        let (dealt, subshares) = deal_subshares(&shares[0], &mut rng).unwrap();
        assert!(verify_subshare(&commitments, first, &dealt, second, &subshares[1]).is_ok());
        assert!(verify_subshare(&commitments, second, &dealt, second, &subshares[1]).is_err());
        assert!(verify_subshare(&commitments, first, &dealt, second, &subshares[2]).is_err());
    }

    #[test]
    fn batch_rejects_errors_that_cancel_in_a_plain_sum() {
        let mut rng = ChaCha8Rng::seed_from_u64(4);
        let [first, second] = [(); 2].map(|()| generate_sharing(&mut rng).1);
        let index = MemberIndex::ALL[0];
        let valid = [(first.0, &first.1[0]), (second.0, &second.1[0])];
        let swapped = [(first.0, &second.1[0]), (second.0, &first.1[0])];
        assert!(verify_shares(index, valid, &mut rng).is_ok());
        assert_eq!(verify_shares(index, swapped, &mut rng), Err(VssError::InvalidShare(index)));
    }
}
