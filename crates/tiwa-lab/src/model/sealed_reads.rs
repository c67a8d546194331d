//! Reads that sealed members answer, which the product does not implement yet.
//!
//! Such a read names its configuration, needs 7 matching replies and does no write-back. Two rules
//! keep it from returning a stale version:
//!
//! 1. A seal names its target seats, and counts only for them. A sealed reply lists the members that
//!    are absent from that target, and a reader counts no member that a counted reply lists.
//! 2. A member stops answering for a record in earlier configurations before it sends a receipt or a
//!    read reply for it in a later one. It stops for all records when it seals a later one, or restarts.
//!
//! The model has one record with an old and a new version, and every overlap of the honest members of
//! 3 configurations. Liars keep their seats and send any reply. There is no clock, because a member
//! that is cut off never learns of an activation. A vote acts as a receipt. Shares, unconfirmed
//! records and reclaiming are not modelled. See `journal/sealed-reads-model.md`.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::{assert_properties, assert_violation, protocol::NO_STALE_READ, seals::list_seal_sets};

const CONFIGURATION_COUNT: usize = 3;

/// A rule that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    AcceptUnequalReplies,
    CommitAfterSeal,
    CountSealForAnyTarget,
    CountOutgoingMembers,
    AnswerAfterLaterReceipt,
    AnswerAfterLaterRead,
    AnswerAfterLaterSeal,
    AnswerAfterRestart,
}

#[derive(Clone, Copy, Debug)]
pub struct SealedReadModel {
    liar_count: usize,
    defect: Option<Defect>,
}

/// An honest peer in one configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    has_new_version: bool,
    is_sealed: bool,
    is_stopped: bool,
}

/// Indexed by configuration number.
type Peer = [Option<Seat>; CONFIGURATION_COUNT];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since peers with equal seats are interchangeable.
    peers: Vec<Peer>,
    active_number: usize,
    /// Whether the owner has signed a commit that counts in each configuration.
    has_commit: [bool; CONFIGURATION_COUNT],
    /// Whether the new version was saved, or a read returned it.
    is_visible: bool,
}

/// `peer_mask` selects the honest peers that act.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SignCommit {
        number: usize,
    },
    Save {
        number: usize,
        peer_mask: u16,
    },
    /// Includes any write-back to the members that have not sealed.
    Read {
        number: usize,
        peer_mask: u16,
    },
    Activate {
        peer_mask: u16,
        is_carried: bool,
    },
    Restart {
        peer_mask: u16,
    },
}

impl State {
    fn iter_seats(&self, number: usize) -> impl Iterator<Item = (&Peer, Seat)> {
        self.peers.iter().filter_map(move |peer| Some((peer, peer[number]?)))
    }

    /// Lists the masks of the sets of eligible members of configuration `number`, up to symmetry.
    fn list_member_sets(&self, number: usize, is_eligible: impl Fn(Seat) -> bool) -> Vec<u16> {
        let members = self.peers.iter().enumerate();
        let (indexes, members): (Vec<_>, Vec<&Peer>) =
            members.filter(|(_, peer)| peer[number].is_some_and(&is_eligible)).unzip();
        let sets = list_seal_sets(&members, THRESHOLD, 0).into_iter();
        let sets = sets.filter(|set| set.lying_count == THRESHOLD);
        sets.map(|set| set.select_members(&indexes).iter().map(|index| 1 << index).sum()).collect()
    }

    fn update_peers(&mut self, peer_mask: u16, update: impl Fn(&mut Peer)) {
        let peers = self.peers.iter_mut().enumerate();
        peers.filter(|(index, _)| peer_mask >> index & 1 == 1).for_each(|(_, peer)| update(peer));
    }
}

impl SealedReadModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Applies `update` to the seat of `peer` in configuration `number`. Its earlier seats stop
    /// answering, unless the model has `defect`.
    fn act_in_seat(&self, peer: &mut Peer, number: usize, defect: Defect, update: fn(&mut Seat)) {
        peer[number].iter_mut().for_each(update);
        peer[..number]
            .iter_mut()
            .flatten()
            .for_each(|seat| seat.is_stopped |= !self.has_defect(defect));
    }

    /// Returns the most replies with the old version that a reader of configuration `number` counts,
    /// without and with the replies of sealed members.
    fn count_old_replies(&self, state: &State, number: usize) -> [usize; 2] {
        let is_continuing = |peer: &Peer| {
            peer.get(number + 1).is_none_or(Option::is_some)
                || self.has_defect(Defect::CountOutgoingMembers)
                // The replies then list the outgoing members of another target, which may be none.
                || self.has_defect(Defect::CountSealForAnyTarget)
        };
        let seats =
            || state.iter_seats(number).filter(|(_, it)| !it.has_new_version && !it.is_stopped);
        let unsealed_count = seats().filter(|(_, seat)| !seat.is_sealed).count();
        let continuing_count = seats().filter(|(peer, _)| is_continuing(peer)).count();
        [unsealed_count, continuing_count].map(|count| count + self.liar_count)
    }
}

impl Model for SealedReadModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let honest_count = SHARE_COUNT - self.liar_count;
        let count_members = |state: &State, number| state.iter_seats(number).count();
        let mut states = vec![State::default()];
        for seat_mask in 1..1 << CONFIGURATION_COUNT {
            let peer: Peer =
                std::array::from_fn(|number| (seat_mask >> number & 1 == 1).then(Seat::default));
            let add_peers = |state: State| {
                (0..=honest_count).map(move |peer_count| State {
                    peers: [state.peers.clone(), vec![peer; peer_count]].concat(),
                    ..State::default()
                })
            };
            states = states.into_iter().flat_map(add_peers).collect();
            states.retain(|state| {
                (0..CONFIGURATION_COUNT).all(|it| count_members(state, it) <= honest_count)
            });
        }
        states.retain(|state| {
            (0..CONFIGURATION_COUNT).all(|it| count_members(state, it) == honest_count)
        });
        states.iter_mut().for_each(|state| state.peers.sort_unstable());
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_quorum =
            |peer_mask: &u16| peer_mask.count_ones() as usize + self.liar_count == QUORUM;
        // After the first, further saves and reads could only remove replies with the old version.
        for number in (0..=state.active_number).filter(|_| !state.is_visible) {
            if !state.has_commit[number] {
                actions.push(Action::SignCommit { number });
                continue;
            }
            let accepts_commit = |seat: Seat| {
                seat.has_new_version || !seat.is_sealed || self.has_defect(Defect::CommitAfterSeal)
            };
            for peer_mask in
                state.list_member_sets(number, accepts_commit).into_iter().filter(is_quorum)
            {
                actions.extend([
                    Action::Save { number, peer_mask },
                    Action::Read { number, peer_mask },
                ]);
            }
            if self.has_defect(Defect::AcceptUnequalReplies) && number < state.active_number {
                actions.push(Action::Read { number, peer_mask: 0 });
            }
        }
        let (number, member_sets) =
            (state.active_number, state.list_member_sets(state.active_number, |_| true));
        for peer_mask in member_sets.into_iter().filter(|_| number + 1 < CONFIGURATION_COUNT) {
            if peer_mask.count_ones() as usize + self.liar_count >= QUORUM {
                // A liar may or may not reveal a commit that no honest sealer has.
                let is_sealed_with_commit =
                    (state.peers.iter().enumerate()).any(|(index, peer)| {
                        peer_mask >> index & 1 == 1
                            && peer[number].is_some_and(|seat| seat.has_new_version)
                    });
                actions.extend(
                    (!is_sealed_with_commit)
                        .then_some(Action::Activate { peer_mask, is_carried: false }),
                );
                actions.extend(
                    state.has_commit[number]
                        .then_some(Action::Activate { peer_mask, is_carried: true }),
                );
            }
        }
        // A correct restart only removes replies.
        if self.has_defect(Defect::AnswerAfterRestart) {
            actions.extend(
                (0..state.peers.len()).map(|index| Action::Restart { peer_mask: 1 << index }),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SignCommit { number } => state.has_commit[number] = true,
            Action::Save { number, peer_mask } | Action::Read { number, peer_mask } => {
                let defect = match action {
                    Action::Save { .. } => Defect::AnswerAfterLaterReceipt,
                    _ => Defect::AnswerAfterLaterRead,
                };
                let commit = |peer: &mut Peer| {
                    self.act_in_seat(peer, number, defect, |it| it.has_new_version = true)
                };
                state.update_peers(peer_mask, commit);
                state.is_visible = true;
            }
            Action::Activate { peer_mask, is_carried } => {
                let (number, defect) = (state.active_number, Defect::AnswerAfterLaterSeal);
                state.update_peers(peer_mask, |peer| {
                    self.act_in_seat(peer, number, defect, |it| it.is_sealed = true)
                });
                let seats = state.peers.iter_mut().filter_map(|peer| peer[number + 1].as_mut());
                seats.for_each(|seat| seat.has_new_version = is_carried);
                (state.active_number, state.has_commit[number + 1]) = (number + 1, is_carried);
            }
            Action::Restart { peer_mask } => state.update_peers(peer_mask, |peer| {
                peer.iter_mut().flatten().for_each(|seat| seat.is_stopped = false)
            }),
        }
        state.peers.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Replies only become newer or stop, so it suffices to check a read that takes no time.
            Property::<Self>::always(NO_STALE_READ, |model, state| {
                let mut counts =
                    (0..=state.active_number).flat_map(|it| model.count_old_replies(state, it));
                !state.is_visible || counts.all(|count| count < QUORUM)
            }),
            Property::<Self>::sometimes("only sealed replies complete a read", |model, state| {
                let [unsealed_count, continuing_count] = model.count_old_replies(state, 0);
                unsealed_count < QUORUM && continuing_count >= QUORUM
            }),
        ]
    }
}

const FOUR_LIARS: SealedReadModel = SealedReadModel { liar_count: 4, defect: None };

#[test]
fn sealed_reads_are_never_stale_with_4_liars() {
    assert_properties(FOUR_LIARS);
}

#[test]
fn each_rule_of_sealed_reads_is_necessary() {
    for defect in [
        Defect::AcceptUnequalReplies,
        Defect::CommitAfterSeal,
        Defect::CountSealForAnyTarget,
        Defect::CountOutgoingMembers,
        Defect::AnswerAfterLaterReceipt,
        Defect::AnswerAfterLaterRead,
        Defect::AnswerAfterLaterSeal,
        Defect::AnswerAfterRestart,
    ] {
        assert_violation(SealedReadModel { defect: Some(defect), ..FOUR_LIARS }, NO_STALE_READ);
    }
    assert_violation(SealedReadModel { liar_count: 5, ..FOUR_LIARS }, NO_STALE_READ);
}
