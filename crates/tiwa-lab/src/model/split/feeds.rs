//! One envelope and its recipient, through two doublings.
//!
//! A day has one root feed, and a child on each further shard. A split leaves all entries under the
//! parent's shard ID. The recipient's guard may show it any earlier directory, and may ask any shard
//! for any feed. Members attest what they hold, and a quorum of them includes an honest one.

use stateright::{Model, Property};

use super::{CheckedModel, MAX_SHARD_COUNT, ShardTable, assert_properties, assert_violation};

const NO_HIDDEN_ENVELOPE: &str = "no complete scan misses an envelope";
const ENVELOPE_IS_FOUND: &str = "a scan with the current directory finds every envelope";
const DAY_COUNT: usize = 3;

/// A rule that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// All days use the decided count.
    UseDecidedCount,
    /// The days after the decision use its count, although shards have not split.
    ChangeCountAtDecision,
    /// The day of the last split already uses the new count.
    ChangeCountWithinDay,
    /// An attestation does not sign the count of its day.
    OmitCountFromAttestation,
}

#[derive(Clone, Copy, Debug)]
struct FeedModel(Option<Defect>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct View {
    table: ShardTable,
    day_counts: [usize; DAY_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Delivery {
    day: usize,
    lane: usize,
    shard: usize,
    /// The root's shard, if that is full.
    full_shard: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    current: View,
    recipient: View,
    day: usize,
    /// The hash that selects the root's shard.
    offset: usize,
    delivery: Option<Delivery>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Decide,
    Split(usize),
    EndDay,
    Deliver { lane: usize },
    UpdateRecipient,
}

#[derive(PartialEq)]
enum Outcome {
    Found,
    Incomplete,
    Missed,
}

impl State {
    fn find_shard(&self, view: View, day: usize, lane: usize) -> usize {
        view.table.find_active_shard((self.offset + lane) % view.day_counts[day])
    }
}

impl FeedModel {
    /// Returns `None` before the delivery.
    fn scan_feeds(&self, state: &State, view: View) -> Option<Outcome> {
        let Delivery { day, lane: held_lane, shard: holder, full_shard } = state.delivery?;
        let is_root_full = full_shard == Some(state.find_shard(view, day, 0));
        let has_same_count = view.day_counts[day] == state.current.day_counts[day]
            || self.0 == Some(Defect::OmitCountFromAttestation);
        let mut outcome = Outcome::Missed;
        for lane in 0..if is_root_full { view.day_counts[day] } else { 1 } {
            let shard = state.find_shard(view, day, lane);
            // A configuration that has since split attests nothing.
            if !has_same_count || view.table.moduli[shard] != state.current.table.moduli[shard] {
                outcome = Outcome::Incomplete;
            } else if (shard, lane) == (holder, held_lane) {
                return Some(Outcome::Found);
            }
        }
        Some(outcome)
    }

    /// Returns the first day that uses the decided count after `action`, if that changes any.
    fn find_changed_day(&self, state: &State, action: Action) -> Option<usize> {
        let is_last_split = state.current.table.iter_unsplit_shards().next().is_none();
        match (action, self.0) {
            (Action::Decide, Some(Defect::UseDecidedCount)) => Some(0),
            (Action::Decide, Some(Defect::ChangeCountAtDecision)) => Some(state.day + 1),
            (Action::Split(_), Some(Defect::ChangeCountWithinDay)) if is_last_split => {
                Some(state.day)
            }
            (Action::Split(_), _) if is_last_split => Some(state.day + 1),
            _ => None,
        }
    }
}

impl Model for FeedModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let current = View { table: ShardTable::GENESIS, day_counts: [1; DAY_COUNT] };
        let create_state =
            |offset| State { current, recipient: current, day: 0, offset, delivery: None };
        (0..MAX_SHARD_COUNT).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let View { table, day_counts } = state.current;
        actions.push(Action::UpdateRecipient);
        actions.extend(table.may_double().then_some(Action::Decide));
        actions.extend(table.iter_unsplit_shards().map(Action::Split));
        actions.extend((state.day + 1 < DAY_COUNT).then_some(Action::EndDay));
        if state.delivery.is_none() {
            actions.extend((0..day_counts[state.day]).map(|lane| Action::Deliver { lane }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Decide => state.current.table.decided_count *= 2,
            Action::Split(shard) => _ = state.current.table.split_shard(shard),
            Action::EndDay => state.day += 1,
            Action::UpdateRecipient => state.recipient = state.current,
            Action::Deliver { lane } => {
                let [shard, root] =
                    [lane, 0].map(|it| state.find_shard(state.current, state.day, it));
                let full_shard = (lane > 0).then_some(root);
                state.delivery = Some(Delivery { day: state.day, lane, shard, full_shard });
            }
        }
        if let Some(day) = self.find_changed_day(&state, action) {
            state.current.day_counts[day..].fill(state.current.table.decided_count);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_HIDDEN_ENVELOPE, |model, state| {
                model.scan_feeds(state, state.recipient) != Some(Outcome::Missed)
            }),
            Property::<Self>::always(ENVELOPE_IS_FOUND, |model, state| {
                model.scan_feeds(state, state.current).is_none_or(|it| it == Outcome::Found)
            }),
            Property::<Self>::sometimes("the newest shard holds an envelope", |_, state| {
                state.delivery.is_some_and(|delivery| delivery.shard == MAX_SHARD_COUNT - 1)
            }),
        ]
    }
}

impl CheckedModel for FeedModel {}

#[test]
fn envelope_survives_two_doublings_and_no_stale_view_hides_it() {
    assert_properties(FeedModel(None));
}

#[test]
fn each_rule_for_feeds_is_necessary() {
    for (defect, property) in [
        (Defect::UseDecidedCount, ENVELOPE_IS_FOUND),
        (Defect::ChangeCountAtDecision, ENVELOPE_IS_FOUND),
        (Defect::ChangeCountWithinDay, ENVELOPE_IS_FOUND),
        (Defect::OmitCountFromAttestation, NO_HIDDEN_ENVELOPE),
    ] {
        assert_violation(FeedModel(Some(defect)), property);
    }
}
