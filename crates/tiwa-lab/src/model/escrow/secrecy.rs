//! What any 4 peers learn from every summand that helpers would send them, if they erase nothing.
//!
//! Each known value is a linear form in the polynomial's coefficients and the honest pairs' masks,
//! over a small prime field. The secret is revealed exactly if it is in the span of those forms. The
//! 4 peers may be members or replicas, and each requests its index from every set of 5 helpers.

use std::collections::BTreeMap;

use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};

const MODULUS: i64 = 65_537;

#[derive(Clone, Copy, Debug, PartialEq)]
enum SecrecyDefect {
    /// Candidates fill the vacancies in the order of their ranks, so one can get 2 indexes.
    IndexDependsOnVacancies,
    /// A replica signs the other helpers' keys with further identities of its own.
    AcceptKeysOfAnyPeer,
    MaskOmitsHelperSet,
    MaskOmitsRecoveredIndex,
}

/// Masks come first, so elimination leaves the forms without one for the coefficients.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Variable {
    Mask { helper_mask: u16, recovered_index: i64, pair: (i64, i64) },
    Coefficient(u32),
}

type LinearForm = BTreeMap<Variable, i64>;

/// A basis in echelon form, by each form's first variable.
#[derive(Default)]
struct Span(BTreeMap<Variable, LinearForm>);

impl Span {
    /// Returns whether `form` was already in the span.
    fn insert_form(&mut self, mut form: LinearForm) -> bool {
        loop {
            form.retain(|_, factor| *factor % MODULUS != 0);
            let Some((&variable, &factor)) = form.first_key_value() else { return true };
            let Some(pivot) = self.0.get(&variable) else {
                return self.0.insert(variable, form).is_some();
            };
            form.values_mut().for_each(|value| *value = *value * pivot[&variable] % MODULUS);
            for (&other, value) in pivot {
                *form.entry(other).or_default() -= value * factor % MODULUS;
            }
        }
    }
}

fn iter_indexes(mask: u16) -> impl Iterator<Item = i64> + Clone {
    (0..SHARE_COUNT as i64).filter(move |index| mask >> index & 1 == 1)
}

fn iter_masks(index_count: usize) -> impl Iterator<Item = u16> {
    (0u16..1 << SHARE_COUNT).filter(move |mask| mask.count_ones() as usize == index_count)
}

fn build_share(index: i64, weight: i64) -> LinearForm {
    let degrees = 0..THRESHOLD as u32;
    degrees.map(|it| (Variable::Coefficient(it), (index + 1).pow(it) * weight % MODULUS)).collect()
}

/// Returns the summand of `index`, times 8!, without the masks that it shares with `known_mask`.
fn build_summand(
    (index, helper_mask, recovered_index): (i64, u16, i64),
    known_mask: u16,
    defect: Option<SecrecyDefect>,
) -> LinearForm {
    let others = iter_indexes(helper_mask).filter(|&other| other != index);
    let numerator: i64 = others.clone().map(|other| recovered_index - other).product();
    let denominator: i64 = others.clone().map(|other| index - other).product();
    let mut form = build_share(index, 40_320 * numerator / denominator % MODULUS);
    for other in others.filter(|other| known_mask >> other & 1 == 0) {
        let variable = Variable::Mask {
            helper_mask: if defect == Some(SecrecyDefect::MaskOmitsHelperSet) {
                0
            } else {
                helper_mask
            },
            recovered_index: match defect {
                Some(SecrecyDefect::MaskOmitsRecoveredIndex) => 0,
                _ => recovered_index,
            },
            pair: (index.min(other), index.max(other)),
        };
        form.insert(variable, (other - index).signum());
    }
    form
}

fn is_secret_revealed(defect: Option<SecrecyDefect>) -> bool {
    let index_count =
        THRESHOLD - usize::from(defect != Some(SecrecyDefect::IndexDependsOnVacancies));
    iter_masks(index_count).any(|coalition_mask| {
        let mut span = Span::default();
        let known_mask = match defect {
            Some(SecrecyDefect::AcceptKeysOfAnyPeer) => u16::MAX,
            _ => coalition_mask,
        };
        for recovered_index in iter_indexes(coalition_mask) {
            for helper_mask in iter_masks(THRESHOLD).filter(|it| it >> recovered_index & 1 == 0) {
                for index in iter_indexes(helper_mask) {
                    let summand = (index, helper_mask, recovered_index);
                    span.insert_form(match coalition_mask >> index & 1 {
                        1 => build_share(index, 1),
                        _ => build_summand(summand, known_mask, defect),
                    });
                }
            }
        }
        assert!(iter_indexes(coalition_mask).all(|it| span.insert_form(build_share(it, 1))));
        span.insert_form([(Variable::Coefficient(0), 1)].into())
    })
}

#[test]
fn four_peers_learn_nothing_from_every_summand() {
    assert!(!is_secret_revealed(None));
}

#[test]
fn each_planted_secrecy_defect_reveals_the_secret() {
    use SecrecyDefect::*;
    for defect in
        [IndexDependsOnVacancies, AcceptKeysOfAnyPeer, MaskOmitsHelperSet, MaskOmitsRecoveredIndex]
    {
        assert!(is_secret_revealed(Some(defect)), "{defect:?}");
    }
}
