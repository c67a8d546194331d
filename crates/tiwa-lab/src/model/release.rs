//! The states and transitions of one release, and of one update that races its deadline.
//!
//! Ballot 0 is the release as it was set, and ballot 1 is the record after the update. Members vote
//! without the sync step, which only removes behaviours. Liars sign every receipt, vote and
//! acknowledgement, and show or hide any certificate.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::seals::{SealSet, list_seal_sets};

pub const NOT_EARLY: &str = "no ballot fires before its deadline";
pub const NOT_AFTER_UPDATE: &str = "a saved update and the firing of ballot 0 exclude each other";
pub const AT_MOST_ONCE: &str = "one ballot fires, and no later configuration certifies it again";

const HANDOFF_COUNT: u8 = 2;
const FIRST_DEADLINE: u8 = 1;
const POSTPONED_DEADLINE: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub enum Update {
    CheckIn,
    /// An overwrite or a delete.
    Cancellation,
    /// A release to another recipient, with the same deadline.
    Replacement,
}

/// A rule of the protocol that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReleaseDefect {
    ReceiptAfterVote,
    FireWithoutAcknowledgements,
    AcceptEarlierCertificate,
    HandoffDropsCertificates,
    HandoffDropsUpdate,
    TrustRestartedSeals,
}

#[derive(Clone, Copy, Debug)]
pub struct ReleaseModel {
    pub update: Update,
    pub liar_count: usize,
    /// Disks that roll back in each configuration.
    pub rollback_count: usize,
    /// Honest members for which every deadline has passed. Any clock may be slow.
    pub fast_clock_count: usize,
    /// Whether the directory may remove any members, which enables the path with 5 or 6 seals.
    pub has_removals: bool,
    pub defect: Option<ReleaseDefect>,
}

/// Indexed by ballot.
type BallotSet = [bool; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    has_fast_clock: bool,
    has_update: bool,
    vote: Option<u8>,
    acknowledgement: Option<u8>,
    /// Its messages still count, but its seal shows none of them.
    is_rolled_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    time: u8,
    configuration: u8,
    is_unconfirmed: bool,
    is_update_carried: bool,
    /// Whether a manifest has carried a certificate, after which members accept nothing.
    is_firing_carried: bool,
    /// Certificates of earlier configurations.
    withheld: BallotSet,
    is_saved: bool,
    fired: BallotSet,
    has_fired_earlier: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    AdvanceTime,
    /// From the owner, or from another member.
    AcceptUpdate(usize),
    Save,
    Vote(usize),
    Acknowledge {
        index: usize,
        ballot: u8,
    },
    Fire(u8),
    RollBack(usize),
    /// The lying seals show `shown_ballot`'s certificate, and the update if `shows_update`.
    Activate {
        seals: SealSet,
        shown_ballot: Option<u8>,
        shows_update: bool,
    },
}

impl ReleaseModel {
    fn has_quorum(&self, state: &State, predicate: impl Fn(&Member) -> bool) -> bool {
        state.members.iter().filter(|member| predicate(member)).count() + self.liar_count >= QUORUM
    }

    fn has_defect(&self, defect: ReleaseDefect) -> bool {
        self.defect == Some(defect)
    }

    fn is_due(&self, ballot: u8, time: u8) -> bool {
        match (ballot, self.update) {
            (0, _) | (_, Update::Replacement) => time >= FIRST_DEADLINE,
            (_, Update::CheckIn) => time >= POSTPONED_DEADLINE,
            (_, Update::Cancellation) => false,
        }
    }

    fn is_certified(&self, state: &State, ballot: u8) -> bool {
        self.has_quorum(state, |member| member.vote == Some(ballot))
            || (state.withheld[usize::from(ballot)]
                && self.has_defect(ReleaseDefect::AcceptEarlierCertificate))
    }

    fn add_member_actions(&self, state: &State, certified: &[u8], actions: &mut Vec<Action>) {
        let rollback_count = state.members.iter().filter(|member| member.is_rolled_back).count();
        for (index, member) in state.members.iter().enumerate() {
            if member.is_rolled_back || state.members[..index].last() == Some(member) {
                continue;
            }
            if rollback_count < self.rollback_count {
                actions.push(Action::RollBack(index));
            }
            let is_frozen = member.vote.or(member.acknowledgement).is_some();
            if !is_frozen || self.has_defect(ReleaseDefect::ReceiptAfterVote) {
                actions.push(Action::AcceptUpdate(index));
            }
            let time = if member.has_fast_clock { POSTPONED_DEADLINE } else { state.time };
            if !is_frozen && self.is_due(member.has_update.into(), time) {
                actions.push(Action::Vote(index));
            }
            if member.acknowledgement.is_none() {
                actions
                    .extend(certified.iter().map(|&ballot| Action::Acknowledge { index, ballot }));
            }
        }
    }

    fn activate_manifest(
        &self,
        state: &mut State,
        seals: SealSet,
        shown_ballot: Option<u8>,
        shows_update: bool,
    ) {
        let mut sealed = seals.select_members(&state.members);
        sealed.retain(|member| !member.is_rolled_back);
        state.is_unconfirmed =
            !seals.is_trusted(sealed.len()) && !self.has_defect(ReleaseDefect::TrustRestartedSeals);
        state.is_update_carried |= (shows_update || sealed.iter().any(|member| member.has_update))
            && !self.has_defect(ReleaseDefect::HandoffDropsUpdate);
        for ballot in sealed.iter().filter_map(|member| member.acknowledgement).chain(shown_ballot)
        {
            if !self.has_defect(ReleaseDefect::HandoffDropsCertificates) {
                (state.fired[usize::from(ballot)], state.is_firing_carried) = (true, true);
            }
        }
        for ballot in [0, 1] {
            state.withheld[usize::from(ballot)] |= self.is_certified(state, ballot);
        }
        state.has_fired_earlier = state.fired.contains(&true);
        state.configuration += 1;
        state.members = self.build_members(state.is_update_carried);
    }

    fn build_members(&self, has_update: bool) -> Vec<Member> {
        let build_member = |index| Member {
            has_fast_clock: index < self.fast_clock_count,
            has_update,
            ..Member::default()
        };
        (0..SHARE_COUNT - self.liar_count).rev().map(build_member).collect()
    }
}

impl Model for ReleaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { members: self.build_members(false), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_unconfirmed || state.is_firing_carried {
            return;
        }
        actions.extend((state.time < POSTPONED_DEADLINE).then_some(Action::AdvanceTime));
        actions.extend(self.has_quorum(state, |member| member.has_update).then_some(Action::Save));
        let certified: Vec<_> = (0..2).filter(|&ballot| self.is_certified(state, ballot)).collect();
        self.add_member_actions(state, &certified, actions);
        for &ballot in &certified {
            if self.has_quorum(state, |member| member.acknowledgement == Some(ballot))
                || self.has_defect(ReleaseDefect::FireWithoutAcknowledgements)
            {
                actions.push(Action::Fire(ballot));
            }
        }
        if state.configuration == HANDOFF_COUNT {
            return;
        }
        let min_count = if self.has_removals { THRESHOLD } else { QUORUM };
        for seals in list_seal_sets(&state.members, self.liar_count, min_count) {
            for shown_ballot in certified.iter().copied().map(Some).chain([None]) {
                for shows_update in [false, true] {
                    if seals.lying_count > 0 || (shown_ballot, shows_update) == (None, false) {
                        actions.push(Action::Activate { seals, shown_ballot, shows_update });
                    }
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AdvanceTime => state.time += 1,
            Action::AcceptUpdate(index) => state.members[index].has_update = true,
            Action::Save => state.is_saved = true,
            Action::Vote(index) => {
                state.members[index].vote = Some(state.members[index].has_update.into())
            }
            Action::Acknowledge { index, ballot } => {
                state.members[index].acknowledgement = Some(ballot)
            }
            Action::Fire(ballot) => state.fired[usize::from(ballot)] = true,
            Action::RollBack(index) => state.members[index].is_rolled_back = true,
            Action::Activate { seals, shown_ballot, shows_update } => {
                self.activate_manifest(&mut state, seals, shown_ballot, shows_update)
            }
        }
        state.members.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_EARLY, |model, state| {
                (0..2).all(|ballot| {
                    !state.fired[usize::from(ballot)] || model.is_due(ballot, state.time)
                })
            }),
            Property::<Self>::always(NOT_AFTER_UPDATE, |_, state| {
                !state.is_saved || !state.fired[0]
            }),
            Property::<Self>::always(AT_MOST_ONCE, |model, state| {
                let is_certified = (0..2).any(|ballot| model.is_certified(state, ballot));
                state.fired.contains(&false) && !(state.has_fired_earlier && is_certified)
            }),
            Property::<Self>::sometimes("a release fires after every handoff", |_, state| {
                state.configuration == HANDOFF_COUNT && state.fired[0] && !state.has_fired_earlier
            }),
            Property::<Self>::sometimes(
                "an update is saved after a withheld certificate",
                |_, state| state.withheld[0] && state.is_saved,
            ),
        ]
    }
}
