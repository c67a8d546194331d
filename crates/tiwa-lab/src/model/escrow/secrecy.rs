//! What any 4 peers learn from the escrows of one version, if they erase nothing.
//!
//! Members return and fall silent at any point, so dealers see different vacancies, and a candidate
//! gets different indexes. All dealers deal to every list, which only adds knowledge. Five points
//! of one dealer's polynomial reveal its share, and the same peers have as many of every other.
//! Holders repeat an escrow by the same rules, so the result holds for their shares too.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};

use crate::model::{CheckedModel, assert_properties, assert_violation};

const REVEALS_NOTHING: &str = "no 4 peers know 5 points of one polynomial";
/// The members with an index below this can be silent.
const UNSTABLE_COUNT: usize = 4;
const VACANCY_COUNT: usize = 3;
/// Peers 0 to 8 are the members, and the others are candidates in the order of their ranks.
const PEER_COUNT: usize = SHARE_COUNT + 4;
const MAX_LIST_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum SecrecyDefect {
    /// A dealer answers every list from the same cached polynomial.
    ReusePolynomial,
    /// A dealer compares peer IDs, and the last candidate is a member that has joined again.
    AcceptRepeatedIdentity,
}

#[derive(Clone, Copy, Debug)]
struct SecrecyModel {
    defect: Option<SecrecyDefect>,
}

/// The peer at each index.
type HolderList = [usize; SHARE_COUNT];

impl SecrecyModel {
    /// Survivors keep their indexes, and the candidates that answer fill the vacancies in order.
    fn build_list(&self, silent_mask: u32, silent_candidate: usize) -> Option<HolderList> {
        let get_identity = |peer| if peer == PEER_COUNT - 1 { SHARE_COUNT - 1 } else { peer };
        let mut candidates = (SHARE_COUNT..PEER_COUNT).filter(|&peer| peer != silent_candidate);
        let list: HolderList = std::array::from_fn(|index| match silent_mask >> index & 1 {
            1 => get_identity(candidates.next().expect("each vacancy has a candidate")),
            _ => index,
        });
        let is_distinct = BTreeSet::from(list).len() == SHARE_COUNT;
        (is_distinct || self.defect == Some(SecrecyDefect::AcceptRepeatedIdentity)).then_some(list)
    }

    /// Returns the most points of one polynomial of an honest dealer that `coalition_mask` has.
    fn count_known_points(&self, lists: &BTreeSet<HolderList>, coalition_mask: u32) -> u32 {
        let get_index_mask = |list: &HolderList| {
            let indexes = (0..SHARE_COUNT).filter(|&index| coalition_mask >> list[index] & 1 == 1);
            indexes.fold(0u32, |mask, index| mask | 1 << index)
        };
        let masks = lists.iter().map(get_index_mask);
        match self.defect {
            Some(SecrecyDefect::ReusePolynomial) => masks.fold(0, |all, it| all | it).count_ones(),
            _ => masks.map(u32::count_ones).max().unwrap_or(0),
        }
    }

    fn count_most_known_points(&self, lists: &BTreeSet<HolderList>) -> usize {
        let coalitions =
            (0u32..1 << PEER_COUNT).filter(|it| it.count_ones() as usize == THRESHOLD - 1);
        coalitions.map(|mask| self.count_known_points(lists, mask)).max().unwrap_or(0) as usize
    }
}

impl Model for SecrecyModel {
    /// The lists to which the members have dealt.
    type State = BTreeSet<HolderList>;
    type Action = HolderList;

    fn init_states(&self) -> Vec<Self::State> {
        vec![BTreeSet::new()]
    }

    fn actions(&self, lists: &Self::State, actions: &mut Vec<HolderList>) {
        let is_possible = |mask: &u32| {
            lists.len() < MAX_LIST_COUNT && mask.count_ones() as usize <= VACANCY_COUNT
        };
        for silent_mask in (1..1 << UNSTABLE_COUNT).filter(is_possible) {
            let candidates = SHARE_COUNT..PEER_COUNT;
            actions.extend(candidates.filter_map(|silent| self.build_list(silent_mask, silent)));
        }
    }

    fn next_state(&self, previous: &Self::State, list: HolderList) -> Option<Self::State> {
        let mut lists = previous.clone();
        lists.insert(list).then_some(lists)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REVEALS_NOTHING, |model, lists| {
                model.count_most_known_points(lists) < THRESHOLD
            }),
            Property::<Self>::sometimes("a candidate has 2 indexes", |_, lists| {
                let find_index = |list: &HolderList| list.iter().position(|&it| it == SHARE_COUNT);
                BTreeSet::from_iter(lists.iter().filter_map(find_index)).len() > 1
            }),
        ]
    }
}

impl CheckedModel for SecrecyModel {}

#[test]
fn four_peers_learn_nothing_from_escrows() {
    assert_properties(SecrecyModel { defect: None });
}

#[test]
fn each_planted_secrecy_defect_reveals_a_share() {
    for defect in [SecrecyDefect::ReusePolynomial, SecrecyDefect::AcceptRepeatedIdentity] {
        assert_violation(SecrecyModel { defect: Some(defect) }, REVEALS_NOTHING);
    }
}
