//! An exhaustive model check of which seals a handoff may trust after stops, crashes and restores.
//!
//! The update stands for anything that 7 members must store: a commit, a check-in or the
//! acknowledgement of a certificate. The other models rely on every trusted merge showing it.

use stateright::{Checker, Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::{
    CheckedModel, assert_properties, assert_violation,
    seals::{SealSet, list_seal_sets},
};

const NO_HIDDEN_UPDATE: &str = "every trusted merge shows a saved update";
const CLEAN_STOP_IS_TRUSTED: &str = "any 5 intact members that did not crash are trusted";
const RUNNING_HOLDER_IS_MERGED: &str = "any number of restores hides no update of a running member";

#[derive(Clone, Copy, Debug, PartialEq)]
enum RestartDefect {
    /// A merge with under 3 continuous seals does not wait for every running member.
    NoWaitForRunningMembers,
    NoSealAtStop,
    NoSealBeforeInstallation,
    ServeAfterSeal,
    /// The record of a clean stop is not restored together with the records.
    SealOutsideStore,
}

#[derive(Clone, Copy, Debug)]
struct RestartModel {
    liar_count: usize,
    restore_count: usize,
    /// Whether the directory has recorded a restore, after which 7 seals alone are not trusted.
    is_restore_recorded: bool,
    min_seal_count: usize,
    defect: Option<RestartDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lifecycle {
    /// It has not seen the activation, and installs the configuration before it seals.
    #[default]
    Seated,
    Serving,
    Stopped,
    Crashed,
    /// The disk is from before the update and the seal. Any later copy equals a crash or a stop.
    Restored,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    lifecycle: Lifecycle,
    has_signed_receipt: bool,
    has_stored_update: bool,
    has_stored_seal: bool,
    /// Whether a copy of the disk can have the seal but not the update.
    has_sealed_snapshot: bool,
}

impl RestartModel {
    fn list_transitions(&self, member: Member, may_restore: bool) -> Vec<Member> {
        let has_defect = |defect| self.defect == Some(defect);
        let (mut transitions, lifecycle) = (Vec::new(), member.lifecycle);
        let updated = Member { has_signed_receipt: true, has_stored_update: true, ..member };
        if lifecycle <= Lifecycle::Serving {
            let (next, defect) = match lifecycle {
                Lifecycle::Seated => (
                    Member { lifecycle: Lifecycle::Serving, ..member },
                    RestartDefect::NoSealBeforeInstallation,
                ),
                _ => (updated, RestartDefect::NoSealAtStop),
            };
            let has_stored_seal = !has_defect(defect);
            transitions.push(next);
            transitions.push(Member { lifecycle: Lifecycle::Stopped, has_stored_seal, ..member });
            transitions.push(Member { lifecycle: Lifecycle::Crashed, ..member });
        } else if lifecycle == Lifecycle::Stopped && has_defect(RestartDefect::ServeAfterSeal) {
            transitions.push(Member { has_sealed_snapshot: !member.has_stored_update, ..updated });
        }
        if may_restore {
            transitions.push(Member {
                lifecycle: Lifecycle::Restored,
                has_stored_update: false,
                has_stored_seal: member.has_sealed_snapshot
                    || (member.has_stored_seal && has_defect(RestartDefect::SealOutsideStore)),
                ..member
            });
        }
        transitions
    }

    /// Whether `predicate` holds for the honest members of each possible merge, and its trust. No
    /// merge waits for a running member that is silent, so only one property assumes that wait.
    fn check_merges(
        &self,
        members: &[Member],
        waits_for_running_members: bool,
        predicate: fn(&[Member], bool) -> bool,
    ) -> bool {
        let check_merge = |seals: SealSet| {
            let sealed = seals.select_members(members);
            let continuous =
                sealed.iter().filter(|it| it.has_stored_seal || it.lifecycle <= Lifecycle::Serving);
            let continuous_count = continuous.count();
            let has_continuous_seals = continuous_count + seals.lying_count > SHARE_COUNT - QUORUM;
            let is_trusted = match self.is_restore_recorded {
                true => has_continuous_seals,
                false => seals.is_trusted(continuous_count),
            };
            let count_running = |members: &[Member]| {
                members.iter().filter(|it| it.lifecycle <= Lifecycle::Serving).count()
            };
            let must_wait = waits_for_running_members
                && !has_continuous_seals
                && count_running(&sealed) < count_running(members);
            must_wait || predicate(&sealed, is_trusted)
        };
        list_seal_sets(members, self.liar_count, self.min_seal_count).into_iter().all(check_merge)
    }
}

impl Model for RestartModel {
    /// The sorted honest members.
    type State = Vec<Member>;
    /// A member's index and its next state.
    type Action = (usize, Member);

    fn init_states(&self) -> Vec<Self::State> {
        vec![vec![Member::default(); SHARE_COUNT - self.liar_count]]
    }

    fn actions(&self, members: &Self::State, actions: &mut Vec<Self::Action>) {
        let restored = members.iter().filter(|member| member.lifecycle == Lifecycle::Restored);
        let may_restore = restored.count() < self.restore_count;
        for (index, member) in members.iter().enumerate() {
            if members[..index].last() != Some(member) {
                let transitions = self.list_transitions(*member, may_restore);
                actions.extend(transitions.into_iter().map(|next| (index, next)));
            }
        }
    }

    fn next_state(&self, previous: &Self::State, action: Self::Action) -> Option<Self::State> {
        let (mut members, (index, next)) = (previous.clone(), action);
        members[index] = next;
        members.sort_unstable();
        (members != *previous).then_some(members)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_HIDDEN_UPDATE, |model, members| {
                let receipt_count = members.iter().filter(|it| it.has_signed_receipt).count();
                receipt_count + model.liar_count < QUORUM
                    || model.check_merges(members, false, |sealed, is_trusted| {
                        !is_trusted || sealed.iter().any(|member| member.has_stored_update)
                    })
            }),
            Property::<Self>::always(RUNNING_HOLDER_IS_MERGED, |model, members| {
                let receipt_count = members.iter().filter(|it| it.has_signed_receipt).count();
                let waits = model.defect != Some(RestartDefect::NoWaitForRunningMembers);
                receipt_count + model.liar_count < QUORUM
                    || !members
                        .iter()
                        .any(|it| it.lifecycle == Lifecycle::Serving && it.has_stored_update)
                    || model.check_merges(members, waits, |sealed, is_trusted| {
                        !is_trusted || sealed.iter().any(|member| member.has_stored_update)
                    })
            }),
            Property::<Self>::always(CLEAN_STOP_IS_TRUSTED, |model, members| {
                model.check_merges(members, false, |sealed, is_trusted| {
                    let intact = sealed.iter().filter(|it| it.lifecycle <= Lifecycle::Stopped);
                    is_trusted || intact.count() < THRESHOLD
                })
            }),
        ]
    }
}

impl CheckedModel for RestartModel {}

const FOUR_RESTORES: RestartModel = RestartModel {
    liar_count: 0,
    restore_count: 4,
    is_restore_recorded: false,
    min_seal_count: THRESHOLD,
    defect: None,
};
const RECORDED_RESTORE: RestartModel =
    RestartModel { restore_count: SHARE_COUNT, is_restore_recorded: true, ..FOUR_RESTORES };

#[test]
fn restarts_are_safe_within_the_fault_budget() {
    assert_properties(FOUR_RESTORES);
    assert_properties(RECORDED_RESTORE);
    for min_seal_count in THRESHOLD..=QUORUM {
        let fault_count = min_seal_count - 3;
        for liar_count in 1..=fault_count {
            let restore_count = fault_count - liar_count;
            let model = RestartModel { liar_count, restore_count, min_seal_count, ..FOUR_RESTORES };
            assert_properties(model);
            assert_properties(RestartModel { is_restore_recorded: true, ..model });
        }
    }
}

#[test]
fn each_planted_restart_defect_breaks_a_property() {
    for (defect, property) in [
        (RestartDefect::NoSealAtStop, CLEAN_STOP_IS_TRUSTED),
        (RestartDefect::NoSealBeforeInstallation, CLEAN_STOP_IS_TRUSTED),
        (RestartDefect::ServeAfterSeal, NO_HIDDEN_UPDATE),
        (RestartDefect::SealOutsideStore, NO_HIDDEN_UPDATE),
    ] {
        assert_violation(RestartModel { defect: Some(defect), ..FOUR_RESTORES }, property);
    }
}

#[test]
fn restores_beyond_the_budget_hide_an_update() {
    assert_violation(RestartModel { restore_count: 5, ..FOUR_RESTORES }, NO_HIDDEN_UPDATE);
    assert_violation(RestartModel { liar_count: 1, ..RECORDED_RESTORE }, NO_HIDDEN_UPDATE);
}

#[test]
fn unrecorded_restore_hides_no_update_that_a_running_member_holds() {
    let model = RestartModel { restore_count: SHARE_COUNT, ..FOUR_RESTORES };
    model.checker().spawn_bfs().join().assert_no_discovery(RUNNING_HOLDER_IS_MERGED);
    let defect = Some(RestartDefect::NoWaitForRunningMembers);
    assert_violation(RestartModel { defect, ..model }, RUNNING_HOLDER_IS_MERGED);
}
