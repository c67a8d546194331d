//! The shares of one version while members and replicas depart and return.
//!
//! Liars hold an index each, answer probes, and supply nothing.
//! The model assumes that no peer departs during the copies that a departure starts, and that
//! candidates never run out.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use crate::model::{CheckedModel, assert_properties, assert_violation};

const HAS_FIVE_DEALERS: &str = "live honest peers hold 5 indexes";
/// The member and its replicas.
const PEERS_PER_INDEX: usize = 3;
const MAX_RETURN_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum DurabilityDefect {
    FirstReplicaAtSixMembers,
    ReplaceOnlyMembers,
    ReplicasDoNotHelp,
    /// A replica copies once, although 7 members still save writes.
    NoFurtherPass,
}

#[derive(Clone, Copy, Debug)]
struct DurabilityModel {
    liar_count: usize,
    /// The honest members that have missed the first write.
    missing_count: usize,
    defect: Option<DurabilityDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    is_absent: bool,
    has_copied: bool,
    has_share: bool,
}

/// The peers of one honest index.
type Succession = [Peer; PEERS_PER_INDEX];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Sorted.
    indexes: Vec<Succession>,
    has_second_write: bool,
    /// Replicas may learn of a write only at the next departure.
    is_write_unnoticed: bool,
    return_count: usize,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// Makes the holder of this index absent.
    Depart(usize),
    ReturnMember(usize),
    Copy(usize),
    /// Saves a version on 7 or more live honest members.
    Write,
}

fn find_holder(peers: &Succession) -> usize {
    peers.iter().position(|peer| !peer.is_absent).expect("the last candidate never departs")
}

impl State {
    fn count_absent_members(&self) -> usize {
        self.indexes.iter().filter(|peers| peers[0].is_absent).count()
    }
}

impl DurabilityModel {
    fn can_copy(&self, state: &State, index: usize) -> bool {
        let has_defect = |defect| self.defect == Some(defect);
        let is_helper = |peers: &&Succession| match has_defect(DurabilityDefect::ReplicasDoNotHelp)
        {
            true => !peers[0].is_absent && peers[0].has_share,
            false => peers[find_holder(peers)].has_share,
        };
        let rank = find_holder(&state.indexes[index]);
        let replica = state.indexes[index][rank];
        let min_absent_count =
            2 + usize::from(has_defect(DurabilityDefect::FirstReplicaAtSixMembers));
        rank > 0
            && !replica.has_share
            && state.count_absent_members() >= min_absent_count
            && state.indexes.iter().filter(is_helper).count() >= THRESHOLD
            && !(has_defect(DurabilityDefect::ReplaceOnlyMembers) && rank > 1)
            && !(has_defect(DurabilityDefect::NoFurtherPass) && replica.has_copied)
    }
}

impl Model for DurabilityModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut indexes = vec![Succession::default(); SHARE_COUNT - self.liar_count];
        indexes[self.missing_count..].iter_mut().for_each(|peers| peers[0].has_share = true);
        vec![State { indexes, has_second_write: false, is_write_unnoticed: false, return_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_copying = !state.is_write_unnoticed
            && (0..state.indexes.len()).any(|index| self.can_copy(state, index));
        for (index, peers) in state.indexes.iter().enumerate() {
            if state.indexes[..index].last() == Some(peers) {
                continue;
            }
            actions.extend(self.can_copy(state, index).then_some(Action::Copy(index)));
            let may_return = peers[0].is_absent && state.return_count < MAX_RETURN_COUNT;
            actions.extend(may_return.then_some(Action::ReturnMember(index)));
            if !is_copying && find_holder(peers) + 1 < PEERS_PER_INDEX {
                actions.push(Action::Depart(index));
            }
        }
        if !state.has_second_write && state.indexes.len() - state.count_absent_members() >= QUORUM {
            actions.push(Action::Write);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Depart(index) => {
                let rank = find_holder(&previous.indexes[index]);
                let peer = &mut state.indexes[index][rank];
                // Only members return.
                *peer = Peer { is_absent: true, ..if rank == 0 { *peer } else { Peer::default() } };
                state.is_write_unnoticed = false;
            }
            Action::ReturnMember(index) => {
                state.indexes[index][0].is_absent = false;
                state.return_count += 1;
            }
            Action::Copy(index) => {
                let replica = &mut state.indexes[index][find_holder(&previous.indexes[index])];
                // Only the defect needs this part of the state.
                replica.has_copied = self.defect == Some(DurabilityDefect::NoFurtherPass);
                replica.has_share = true;
            }
            Action::Write => {
                (state.has_second_write, state.is_write_unnoticed) = (true, true);
                for peers in &mut state.indexes {
                    peers.iter_mut().for_each(|peer| peer.has_share = false);
                    peers[0].has_share = !peers[0].is_absent;
                }
            }
        }
        state.indexes.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HAS_FIVE_DEALERS, |_, state| {
                let is_dealer = |peer: &Peer| peer.has_share && !peer.is_absent;
                state.indexes.iter().filter(|it| it.iter().any(is_dealer)).count() >= THRESHOLD
            }),
            Property::<Self>::sometimes("the second version outlasts every member", |_, state| {
                state.has_second_write && state.count_absent_members() == state.indexes.len()
            }),
        ]
    }
}

impl CheckedModel for DurabilityModel {}

const TWO_MISSING: DurabilityModel =
    DurabilityModel { liar_count: 0, missing_count: 2, defect: None };

#[test]
fn replicas_keep_every_version_that_7_honest_members_have_saved() {
    for liar_count in 0..=2 {
        assert_properties(DurabilityModel {
            liar_count,
            missing_count: 2 - liar_count,
            defect: None,
        });
    }
    assert_violation(DurabilityModel { liar_count: 1, ..TWO_MISSING }, HAS_FIVE_DEALERS);
}

#[test]
fn each_planted_durability_defect_loses_the_version() {
    use DurabilityDefect::*;
    for defect in [FirstReplicaAtSixMembers, ReplaceOnlyMembers, ReplicasDoNotHelp, NoFurtherPass] {
        assert_violation(DurabilityModel { defect: Some(defect), ..TWO_MISSING }, HAS_FIVE_DEALERS);
    }
}
