//! The shares of one version while peers depart and return, and escrows repeat.
//!
//! Liars hold a position in every sharing, answer probes, sign, and deal nothing. They coordinate
//! too, so any 2 honest holders can miss an escrow, and a coordinator can stop before it is
//! complete. The model assumes that no peer departs while an escrow is due.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use crate::model::{CheckedModel, assert_properties, assert_violation};

const HAS_FIVE_DEALERS: &str = "5 live honest peers hold one sharing";
/// Sharing 0 is that of the members.
const MAX_SHARING_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum DurabilityDefect {
    FirstEscrowAtSixMembers,
    CountHoldersThatDidNotSign,
    ReplaceSharesWhenSigning,
}

#[derive(Clone, Copy, Debug)]
struct DurabilityModel {
    liar_count: usize,
    defect: Option<DurabilityDefect>,
}

/// An honest peer. Bit `i` of a mask is for sharing `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    is_live: bool,
    /// Whether the latest complete sharing lists it, and whether it has signed that.
    is_listed: bool,
    has_signed: bool,
    share_mask: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Sorted. Any number of further live peers hold nothing.
    peers: Vec<Peer>,
    sharing_count: u8,
    has_complete_escrow: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SetLiveness(usize, bool),
    /// Of the live listed peers and then the new ones, those in this range store their shares.
    Escrow(std::ops::Range<usize>),
}

impl DurabilityModel {
    fn is_escrow_due(&self, state: &State) -> bool {
        let counts_listed = self.defect == Some(DurabilityDefect::CountHoldersThatDidNotSign);
        let is_counted =
            |it: &&Peer| it.is_live && (it.has_signed || counts_listed && it.is_listed);
        let is_late = self.defect == Some(DurabilityDefect::FirstEscrowAtSixMembers)
            && !state.has_complete_escrow;
        state.peers.iter().filter(is_counted).count() + self.liar_count
            <= QUORUM - usize::from(is_late)
    }

    fn run_escrow(&self, state: &mut State, storing: std::ops::Range<usize>) {
        let is_complete = storing.len() + self.liar_count >= QUORUM;
        let (mut holders, mut others): (Vec<_>, Vec<_>) =
            state.peers.iter().partition(|peer| peer.is_live && peer.is_listed);
        let newcomer = Peer { is_live: true, is_listed: false, has_signed: false, share_mask: 0 };
        holders.resize(SHARE_COUNT - self.liar_count, newcomer);
        for (index, holder) in holders.iter_mut().enumerate() {
            if storing.contains(&index) {
                if self.defect == Some(DurabilityDefect::ReplaceSharesWhenSigning) {
                    holder.share_mask &= 1;
                }
                holder.share_mask |= 1 << state.sharing_count;
            }
            if is_complete {
                (holder.is_listed, holder.has_signed) = (true, storing.contains(&index));
            }
        }
        for other in others.iter_mut().filter(|_| is_complete) {
            (other.is_listed, other.has_signed) = (false, false);
        }
        state.peers = [holders, others].concat();
        state.peers.retain(|peer| peer.is_listed || peer.share_mask != 0);
        state.sharing_count += 1;
        state.has_complete_escrow |= is_complete;
    }
}

impl State {
    fn count_dealers(&self, sharing_index: u8) -> usize {
        let has_share = |peer: &&Peer| peer.is_live && peer.share_mask >> sharing_index & 1 == 1;
        self.peers.iter().filter(has_share).count()
    }
}

impl Model for DurabilityModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let member = Peer { is_live: true, is_listed: true, has_signed: true, share_mask: 1 };
        let peers = vec![member; SHARE_COUNT - self.liar_count];
        vec![State { peers, sharing_count: 1, has_complete_escrow: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_due = self.is_escrow_due(state);
        for (index, peer) in state.peers.iter().enumerate() {
            if state.peers[..index].last() != Some(peer) && !(is_due && peer.is_live) {
                actions.push(Action::SetLiveness(index, !peer.is_live));
            }
        }
        if is_due && state.sharing_count < MAX_SHARING_COUNT {
            let honest_count = SHARE_COUNT - self.liar_count;
            // The coordinator omits the first or the last holders.
            for count in [1, honest_count - 2, honest_count - 1, honest_count] {
                actions.extend([0..count, honest_count - count..honest_count].map(Action::Escrow));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SetLiveness(index, is_live) => state.peers[index].is_live = is_live,
            Action::Escrow(storing) => self.run_escrow(&mut state, storing),
        }
        state.peers.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HAS_FIVE_DEALERS, |_, state| {
                (0..state.sharing_count).any(|index| state.count_dealers(index) >= THRESHOLD)
            }),
            Property::<Self>::sometimes(
                "the version outlasts the members and an escrow",
                |_, it| {
                    it.sharing_count > 2 && (0..2).all(|index| it.count_dealers(index) < THRESHOLD)
                },
            ),
        ]
    }
}

impl CheckedModel for DurabilityModel {}

#[test]
fn repeated_escrows_tolerate_2_liars() {
    assert_properties(DurabilityModel { liar_count: 2, defect: None });
    assert_violation(DurabilityModel { liar_count: 3, defect: None }, HAS_FIVE_DEALERS);
}

#[test]
fn each_planted_durability_defect_loses_the_version() {
    use DurabilityDefect::*;
    for defect in [FirstEscrowAtSixMembers, CountHoldersThatDidNotSign, ReplaceSharesWhenSigning] {
        assert_violation(DurabilityModel { liar_count: 2, defect: Some(defect) }, HAS_FIVE_DEALERS);
    }
}
