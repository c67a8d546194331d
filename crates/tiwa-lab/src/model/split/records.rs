//! Writes, reads and the release of one record, in a split and in the handoffs around it.
//!
//! The record has an old version, whose release is due, and its owner writes a new one. That stands
//! for a check-in or a cancellation too. A client may address any configuration at any time, which
//! covers every stale view. Four liars join any quorum, and put any commit or certificate that exists
//! into their seals, or omit it.
//!
//! The parent's honest members are all members of both children. That loses no case, because a split
//! has one target, so rule 1 of [`crate::model::sealed_reads`] counts only such members.

use stateright::{Model, Property};
use tiwa_crypto::vss::SHARE_COUNT;
use tiwa_protocol::placement::QUORUM;

use super::{CheckedModel, assert_properties, assert_violation};
use crate::model::{protocol::NO_STALE_READ, seals::list_seal_sets};

const NO_LOST_STATE: &str = "the owning shard has the record, its saved version and its firing";
const NO_CANCELLED_FIRING: &str = "no release fires beside a saved cancellation";
/// The child that keeps the parent's shard ID. The other has index 1.
const LOW_CHILD: usize = 0;

/// A rule that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// A merge checks the ownership of a seal's commits by the decided count.
    CheckSealByDecidedCount,
    /// The low child answers for every record of the parent.
    ServeForeignRecord,
    /// The high child activates, while the parent's ID gets an unsplit configuration.
    ActivateChildAlone,
    /// A child's merge takes a commit of its sibling's record from a liar.
    MergeForeignCommit,
    /// The high child ignores a certificate that names the parent's shard ID.
    DropParentCertificate,
    /// A step in the high child does not stop the parent's sealed reads.
    AnswerAfterStepInChild,
    /// Nor does a seal of the high child.
    AnswerAfterSealOfChild,
    /// The high child starts with its own committee, which sealed replies do not mention.
    SeatChildSeparately,
}

#[derive(Clone, Copy, Debug)]
struct RecordModel {
    liar_count: usize,
    /// The child that owns the record.
    owner: usize,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Carried {
    Absent,
    #[default]
    Old,
    New,
    /// The old version, with a certificate.
    Fired,
}

/// What an honest member has signed in one configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mark {
    #[default]
    Nothing,
    Receipt,
    Vote,
    /// It has stored a certificate, and acknowledged that.
    Certificate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    mark: Mark,
    is_sealed: bool,
    /// It answers no further read.
    is_stopped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Configuration {
    carried: Carried,
    /// Sorted, since equal members are interchangeable.
    members: Vec<Member>,
    answers_clients: bool,
    /// Whether an ordinary handoff has started it.
    is_successor: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    is_decided: bool,
    parent: Configuration,
    /// Empty before the split. A child's handoff replaces its configuration and all its members.
    children: Vec<Configuration>,
    /// Whether a client has saved or read the new version.
    is_saved: bool,
    has_fired: bool,
}

/// The parent, or the index of a child.
type Location = Option<usize>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The member with this index signs.
    Sign(usize, Mark),
    Save,
    Fire,
    /// The mask selects the honest seals, and the value is the merge.
    HandOff(u16, Carried),
    Split(u16, Carried),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Decide,
    Stop(usize),
    Take(Location, Step),
}

impl Configuration {
    fn count_members(&self, predicate: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| predicate(member)).count()
    }

    fn count_marks(&self, mark: Mark) -> usize {
        self.count_members(|member| member.mark == mark)
    }
}

impl State {
    fn iter_configurations(&self) -> impl Iterator<Item = (Location, &Configuration)> {
        let children = self.children.iter().enumerate().map(|(index, it)| (Some(index), it));
        std::iter::once((None, &self.parent)).chain(children)
    }
}

impl RecordModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn is_quorum(&self, honest_count: usize) -> bool {
        honest_count + self.liar_count >= QUORUM
    }

    fn create_configuration(&self, carried: Carried, answers_clients: bool) -> Configuration {
        let members = vec![Member::default(); SHARE_COUNT - self.liar_count];
        Configuration { carried, members, answers_clients, is_successor: false }
    }

    fn has_certificate(&self, configuration: &Configuration) -> bool {
        self.is_quorum(configuration.count_members(|member| member.mark >= Mark::Vote))
    }

    /// Whether `actor_count` honest members can act in a child. Each first stops the parent's reads.
    fn may_act(
        &self,
        state: &State,
        location: Location,
        actor_count: usize,
        defect: Defect,
    ) -> bool {
        let Some(index) = location else { return true };
        let skips_stop = index != LOW_CHILD
            && (self.has_defect(defect) || self.has_defect(Defect::SeatChildSeparately));
        skips_stop
            || state.children[index].is_successor
            || state.parent.count_members(|member| member.is_stopped) >= actor_count
    }

    /// Lists what a merge of the honest seals in `mask` and of the liars' seals can carry.
    fn list_merges(
        &self,
        state: &State,
        location: Location,
        from: &Configuration,
        mask: u16,
    ) -> Vec<Carried> {
        let has_mark = |mark| {
            (0..from.members.len())
                .any(|index| mask >> index & 1 == 1 && from.members[index].mark == mark)
        };
        let drops_commits = self.has_defect(Defect::CheckSealByDecidedCount)
            && state.is_decided
            && location.is_none()
            && self.owner != LOW_CHILD;
        match from.carried {
            Carried::Absent if self.has_defect(Defect::MergeForeignCommit) => vec![Carried::Old],
            Carried::Old if has_mark(Mark::Certificate) => vec![Carried::Fired],
            Carried::Old => {
                let omits_commit = !has_mark(Mark::Receipt) || drops_commits;
                let merges = [
                    (Carried::Old, omits_commit),
                    (Carried::New, !drops_commits),
                    (Carried::Fired, self.has_certificate(from)),
                ];
                merges
                    .into_iter()
                    .filter_map(|(it, is_possible)| is_possible.then_some(it))
                    .collect()
            }
            carried => vec![carried],
        }
    }

    fn list_steps(
        &self,
        state: &State,
        location: Location,
        configuration: &Configuration,
    ) -> Vec<Step> {
        let Configuration { carried, ref members, answers_clients, is_successor } = *configuration;
        let may_act = |count| self.may_act(state, location, count, Defect::AnswerAfterStepInChild);
        let (mut steps, actor_count) =
            (Vec::new(), members.len() - configuration.count_marks(Mark::Nothing));
        for (index, member) in members.iter().enumerate() {
            let is_free = member.mark == Mark::Nothing && may_act(actor_count + 1);
            for (mark, is_enabled) in [
                (Mark::Receipt, is_free && answers_clients),
                (Mark::Vote, is_free),
                (
                    Mark::Certificate,
                    member.mark == Mark::Vote && self.has_certificate(configuration),
                ),
            ] {
                if is_enabled
                    && carried == Carried::Old
                    && !member.is_sealed
                    && members[..index].last() != Some(member)
                {
                    steps.push(Step::Sign(index, mark));
                }
            }
        }
        let may_use_carried = may_act(QUORUM.saturating_sub(self.liar_count));
        let is_saved = self.is_quorum(configuration.count_marks(Mark::Receipt))
            || (carried == Carried::New && answers_clients && may_use_carried);
        let has_fired = self.is_quorum(configuration.count_marks(Mark::Certificate))
            || carried == Carried::Fired;
        steps.extend(
            is_saved.then_some(Step::Save).into_iter().chain(has_fired.then_some(Step::Fire)),
        );
        if location.is_none() && !state.children.is_empty() {
            return steps;
        }
        let mut masks = Vec::from_iter(
            list_seal_sets(members, self.liar_count, QUORUM).into_iter().map(|it| it.honest_mask),
        );
        masks.dedup();
        for mask in masks {
            let may_seal = self.may_act(
                state,
                location,
                mask.count_ones() as usize,
                Defect::AnswerAfterSealOfChild,
            );
            for merge in self.list_merges(state, location, configuration, mask) {
                steps.extend((may_seal && !is_successor).then_some(Step::HandOff(mask, merge)));
                steps.extend(
                    (location.is_none() && state.is_decided).then_some(Step::Split(mask, merge)),
                );
            }
        }
        steps
    }

    fn create_child(&self, index: usize, merge: Carried) -> Configuration {
        let keeps_all = index == LOW_CHILD && self.has_defect(Defect::ActivateChildAlone);
        let drops_certificate =
            index != LOW_CHILD && self.has_defect(Defect::DropParentCertificate);
        match merge {
            _ if index != self.owner && !keeps_all => self
                .create_configuration(Carried::Absent, self.has_defect(Defect::ServeForeignRecord)),
            Carried::Fired if drops_certificate => self.create_configuration(Carried::Old, true),
            _ => self.create_configuration(merge, true),
        }
    }

    /// Whether 7 members of `configuration` can return less than what was saved.
    fn has_stale_quorum(&self, state: &State, configuration: &Configuration) -> bool {
        let stale_count = configuration.count_members(|member| {
            !member.is_stopped
                && match configuration.carried {
                    Carried::Absent => true,
                    Carried::Old | Carried::Fired => state.is_saved && member.mark != Mark::Receipt,
                    Carried::New => false,
                }
        });
        configuration.answers_clients && self.is_quorum(stale_count)
    }
}

impl Model for RecordModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let parent = self.create_configuration(Carried::Old, true);
        vec![State {
            is_decided: false,
            parent,
            children: Vec::new(),
            is_saved: false,
            has_fired: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Decide);
        if !state.children.is_empty() {
            actions.extend((0..state.parent.members.len()).map(Action::Stop));
        }
        for (location, configuration) in state.iter_configurations() {
            let steps = self.list_steps(state, location, configuration).into_iter();
            actions.extend(steps.map(|step| Action::Take(location, step)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Decide => state.is_decided = true,
            Action::Stop(index) => state.parent.members[index].is_stopped = true,
            Action::Take(location, step) => {
                let configuration =
                    location.map_or(&mut state.parent, |index| &mut state.children[index]);
                match step {
                    Step::Sign(index, mark) => configuration.members[index].mark = mark,
                    Step::Save => state.is_saved = true,
                    Step::Fire => state.has_fired = true,
                    Step::HandOff(_, merge) => {
                        let successor =
                            self.create_configuration(merge, configuration.answers_clients);
                        *configuration = Configuration { is_successor: true, ..successor };
                    }
                    Step::Split(mask, merge) => {
                        for (index, member) in configuration.members.iter_mut().enumerate() {
                            member.is_sealed = mask >> index & 1 == 1;
                        }
                        configuration.is_successor = true;
                        state.children =
                            (0..2).map(|index| self.create_child(index, merge)).collect();
                    }
                }
            }
        }
        state
            .children
            .iter_mut()
            .chain([&mut state.parent])
            .for_each(|it| it.members.sort_unstable());
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_STALE_READ, |model, state| {
                !state.iter_configurations().any(|(_, it)| model.has_stale_quorum(state, it))
            }),
            Property::<Self>::always(NO_CANCELLED_FIRING, |_, state| {
                !(state.is_saved && state.has_fired)
            }),
            Property::<Self>::always(NO_LOST_STATE, |model, state| {
                let owner = state.children.get(model.owner).unwrap_or(&state.parent);
                let holds = |carried, mark| {
                    owner.carried == carried || model.is_quorum(owner.count_marks(mark))
                };
                owner.carried != Carried::Absent
                    && (!state.is_saved || holds(Carried::New, Mark::Receipt))
                    && (!state.has_fired || holds(Carried::Fired, Mark::Certificate))
            }),
            Property::<Self>::sometimes(
                "a pending release fires two handoffs later",
                |model, state| {
                    let owner = state.children.get(model.owner);
                    state.has_fired
                        && owner.is_some_and(|it| it.is_successor && it.carried == Carried::Old)
                },
            ),
            Property::<Self>::sometimes("only sealed replies complete a read", |model, state| {
                let count_replies = |is_counted: fn(&Member) -> bool| {
                    state.parent.count_members(|member| !member.is_stopped && is_counted(member))
                };
                model.is_quorum(count_replies(|_| true))
                    && !model.is_quorum(count_replies(|it| !it.is_sealed))
            }),
        ]
    }
}

impl CheckedModel for RecordModel {}

const FOUR_LIARS: RecordModel = RecordModel { liar_count: 4, owner: 1, defect: None };

#[test]
fn record_of_either_child_keeps_its_promises_with_4_liars_but_not_5() {
    assert_properties(FOUR_LIARS);
    assert_properties(RecordModel { owner: LOW_CHILD, ..FOUR_LIARS });
    assert_violation(RecordModel { liar_count: 5, ..FOUR_LIARS }, NO_STALE_READ);
}

#[test]
fn each_rule_for_records_is_necessary() {
    for (defect, property) in [
        (Defect::CheckSealByDecidedCount, NO_LOST_STATE),
        (Defect::ServeForeignRecord, NO_STALE_READ),
        (Defect::ActivateChildAlone, NO_CANCELLED_FIRING),
        (Defect::MergeForeignCommit, NO_CANCELLED_FIRING),
        (Defect::DropParentCertificate, NO_CANCELLED_FIRING),
        (Defect::AnswerAfterStepInChild, NO_STALE_READ),
        (Defect::AnswerAfterSealOfChild, NO_STALE_READ),
        (Defect::SeatChildSeparately, NO_STALE_READ),
    ] {
        assert_violation(RecordModel { defect: Some(defect), ..FOUR_LIARS }, property);
    }
}
