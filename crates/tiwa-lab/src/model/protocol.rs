//! The states and transitions of the model.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::seals::{SealSet, list_seal_sets};

pub const NO_STALE_READ: &str = "no quorum hides a saved or returned version";
pub const NO_LOST_UPDATE: &str = "version 2 never replaces a saved version 1 that it did not see";

pub const COMMIT_HAS_SHARES: &str = "a commit that a reader can see has 5 shares";

const HANDOFF_COUNT: u8 = 2;

/// A rule of the protocol that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    ServeAfterSeal,
    SixSealsWithoutRemoval,
    NoWriteBack,
    ReceiptBelowStagedVersion,
    AcceptUncarriedCommit,
    TrustRestartedSeals,
    /// The save that takes one round trip.
    CommitWithoutStaging,
}

#[derive(Clone, Copy, Debug)]
pub struct HandoffModel {
    pub liar_count: usize,
    /// Disks that roll back in each configuration.
    pub rollback_count: usize,
    pub writer_count: usize,
    /// Whether the directory may remove any members, which enables the path with 5 or 6 seals.
    pub has_removals: bool,
    pub defect: Option<Defect>,
}

/// Indexed by version.
type VersionSet = [bool; 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    committed: usize,
    /// Acknowledgements and receipts stay with the writer when the disk rolls back.
    staged: VersionSet,
    receipts: VersionSet,
    is_rolled_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    configuration: u8,
    carried: usize,
    is_unconfirmed: bool,
    /// Commits that count in this configuration.
    commits: VersionSet,
    /// Commits that can still collect 7 receipts in an earlier configuration.
    late_saves: VersionSet,
    saved: VersionSet,
    /// The highest version that was saved or that a read returned.
    visible: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Store {
        index: usize,
        version: usize,
    },
    SignCommit(usize),
    /// From the writer, or from a reader's write-back.
    Commit {
        index: usize,
        version: usize,
    },
    Save(usize),
    Read(usize),
    RollBack(usize),
    Activate(SealSet),
}

impl HandoffModel {
    fn has_quorum(&self, state: &State, predicate: impl Fn(&Member) -> bool) -> bool {
        state.members.iter().filter(|member| predicate(member)).count() + self.liar_count >= QUORUM
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn add_activations(&self, state: &State, actions: &mut Vec<Action>) {
        let min_count = if self.has_removals {
            THRESHOLD
        } else {
            QUORUM - usize::from(self.has_defect(Defect::SixSealsWithoutRemoval))
        };
        let seal_sets = list_seal_sets(&state.members, self.liar_count, min_count);
        actions.extend(seal_sets.into_iter().map(Action::Activate));
    }

    fn activate_manifest(&self, state: &mut State, seals: SealSet) {
        let sealed = seals.select_members(&state.members);
        let carried = sealed.iter().map(|member| member.committed).fold(state.carried, usize::max);
        let continuous = sealed.iter().filter(|member| !member.is_rolled_back);
        let is_trusted = seals.is_trusted(continuous.clone().count())
            || self.has_defect(Defect::TrustRestartedSeals);
        let holders =
            continuous.filter(|member| member.staged[carried] || member.committed == carried);
        let is_recoverable =
            carried == state.carried || holders.count() + seals.lying_count >= THRESHOLD;
        for version in 1..=self.writer_count {
            let signers = state.members.iter().enumerate().filter(|(index, member)| {
                let is_serving = (seals.honest_mask >> index & 1 == 0
                    || self.has_defect(Defect::ServeAfterSeal))
                    && !member.is_rolled_back;
                let is_preempted = version == 1 && (member.staged[2] || member.committed == 2);
                member.receipts[version] || (is_serving && !is_preempted)
            });
            state.late_saves[version] |=
                state.commits[version] && signers.count() + self.liar_count >= QUORUM;
            state.commits[version] &= self.has_defect(Defect::AcceptUncarriedCommit);
        }
        state.members.fill(Member { committed: carried, ..Member::default() });
        state.configuration += 1;
        state.carried = carried;
        state.is_unconfirmed = !is_trusted || !is_recoverable;
    }
}

impl Model for HandoffModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = vec![Member::default(); SHARE_COUNT - self.liar_count];
        vec![State { members, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_unconfirmed {
            return;
        }
        let rollback_count = state.members.iter().filter(|member| member.is_rolled_back).count();
        for (index, member) in state.members.iter().enumerate() {
            if member.is_rolled_back || state.members[..index].last() == Some(member) {
                continue;
            }
            if rollback_count < self.rollback_count {
                actions.push(Action::RollBack(index));
            }
            for version in 1..=self.writer_count {
                if member.committed == version || (member.committed == 0 && !member.staged[2]) {
                    actions.push(Action::Store { index, version });
                }
                if state.commits[version] && member.committed <= version {
                    actions.push(Action::Commit { index, version });
                }
            }
        }
        for version in 1..=self.writer_count {
            if self.has_quorum(state, |member| member.staged[version])
                || self.has_defect(Defect::CommitWithoutStaging)
            {
                actions.push(Action::SignCommit(version));
            }
            if state.late_saves[version]
                || self.has_quorum(state, |member| member.receipts[version])
            {
                actions.push(Action::Save(version));
            }
            let is_written_back = self.has_defect(Defect::NoWriteBack)
                || self.has_quorum(state, |member| member.committed >= version);
            if state.carried == version || (state.commits[version] && is_written_back) {
                actions.push(Action::Read(version));
            }
        }
        if state.configuration < HANDOFF_COUNT {
            self.add_activations(state, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Store { index, version } => state.members[index].staged[version] = true,
            Action::SignCommit(version) => state.commits[version] = true,
            Action::Commit { index, version } => {
                let member = &mut state.members[index];
                member.committed = version;
                member.receipts[version] |= version == 2
                    || !member.staged[2]
                    || self.has_defect(Defect::ReceiptBelowStagedVersion);
            }
            Action::Save(version) => {
                state.saved[version] = true;
                state.visible = state.visible.max(version);
            }
            Action::Read(version) => state.visible = state.visible.max(version),
            Action::RollBack(index) => {
                state.members[index].committed = state.carried;
                state.members[index].is_rolled_back = true;
            }
            Action::Activate(seals) => self.activate_manifest(&mut state, seals),
        }
        state.members.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_STALE_READ, |model, state| {
                let is_stale =
                    |member: &Member| !member.is_rolled_back && member.committed < state.visible;
                state.is_unconfirmed || !model.has_quorum(state, is_stale)
            }),
            Property::<Self>::always(NO_LOST_UPDATE, |_, state| {
                !state.saved[1] || state.visible < 2
            }),
            Property::<Self>::always(COMMIT_HAS_SHARES, |model, state| {
                state.members.iter().all(|&Member { committed, .. }| {
                    let holders = state
                        .members
                        .iter()
                        .filter(|member| member.staged[committed] || member.committed == committed);
                    committed == state.carried || holders.count() + model.liar_count >= THRESHOLD
                })
            }),
            Property::<Self>::sometimes("a saved version survives every handoff", |_, state| {
                state.configuration == HANDOFF_COUNT && state.saved[1] && !state.is_unconfirmed
            }),
        ]
    }
}
