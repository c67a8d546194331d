//! The shares and the deletion marker of one record, through two doublings and further handoffs.
//!
//! Two members of every configuration lie, and one honest member departs. A handoff may leave 2 more
//! without shares, so the record can need the fallback of an earlier configuration, whose shard ID
//! may differ.

use stateright::{Model, Property};
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::placement::QUORUM;

use super::{CheckedModel, MAX_SHARD_COUNT, ShardTable, assert_properties, assert_violation};

const ONE_OWNER: &str = "the lookup finds the only shard that owns a hash";
const NO_LOST_SHARES: &str = "the record can be rebuilt";
const NO_REVIVAL: &str = "no replayed write revives a reclaimed record";
const LIAR_COUNT: usize = 2;
/// The configuration in which the record was created.
const GENERATION: u8 = 3;
const MAX_HANDOFF_COUNT: u8 = 3;

/// A rule that a test disables.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// Only the members of the parent's shard ID must report their shares.
    EraseAfterOwnShard,
    /// Those of both children must, but not those of a later doubling.
    EraseAfterChildren,
    /// A handoff asks for the fallback under its own shard ID.
    FallbackUnderOwnId,
    /// A new shard starts at configuration 0.
    RestartNumbers,
    /// The lookup uses the decided count, although the shard has not split.
    LookUpByDecidedCount,
}

#[derive(Clone, Copy, Debug)]
struct LineageModel(Option<Defect>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Live,
    /// With the handoffs since the deletion.
    Deleted(u8),
    Reclaimed,
    Revived,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    table: ShardTable,
    hash: usize,
    record: Record,
    /// Of the record's active configuration.
    number: u8,
    holder_count: usize,
    /// Whether every member of a shard's active configuration has reported all its shares.
    is_complete: [bool; MAX_SHARD_COUNT],
    /// The shard and the modulus of the record's last complete configuration, until it is erased.
    fallback: Option<(usize, usize)>,
    has_departure: bool,
    handoff_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Decide,
    HandOff { shard: usize, is_split: bool, is_complete: bool },
    Depart,
    Erase,
    Delete,
    ReplayCreation,
}

impl LineageModel {
    /// A holder erases each descendant's records once the members of that shard report their shares.
    fn may_erase(&self, state: &State, (parent, modulus): (usize, usize)) -> bool {
        let is_awaited = |&shard: &usize| match self.0 {
            Some(Defect::EraseAfterOwnShard) => shard == parent,
            Some(Defect::EraseAfterChildren) => shard == parent || shard == parent + modulus,
            _ => shard == state.table.find_active_shard(state.hash),
        };
        state.table.iter_shards().filter(is_awaited).all(|shard| state.is_complete[shard])
    }

    fn hand_off(&self, state: &mut State, shard: usize, is_split: bool, is_complete: bool) {
        let (before, is_owner) = (*state, state.table.find_active_shard(state.hash) == shard);
        let child = if is_split { state.table.split_shard(shard) } else { shard };
        (state.is_complete[shard], state.is_complete[child]) = (is_complete, is_complete);
        state.handoff_count += u8::from(!is_split);
        if !is_owner {
            return;
        }
        let has_fallback = before.fallback.is_some_and(|(parent, _)| {
            parent == shard || self.0 != Some(Defect::FallbackUnderOwnId)
        });
        state.record = match before.record {
            Record::Live if before.holder_count < THRESHOLD && !has_fallback => Record::Lost,
            Record::Deleted(0) => Record::Deleted(1),
            Record::Deleted(_) => Record::Reclaimed,
            record => record,
        };
        if before.is_complete[shard] {
            state.fallback = Some((shard, before.table.moduli[shard]));
        }
        state.holder_count = if is_complete { SHARE_COUNT } else { QUORUM } - LIAR_COUNT;
        let is_moved = state.table.find_active_shard(state.hash) != shard;
        state.number =
            if is_moved && self.0 == Some(Defect::RestartNumbers) { 0 } else { before.number + 1 };
    }
}

impl Model for LineageModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |hash| State {
            table: ShardTable::GENESIS,
            hash,
            record: Record::Live,
            number: GENERATION,
            holder_count: SHARE_COUNT - LIAR_COUNT,
            is_complete: [true; MAX_SHARD_COUNT],
            fallback: None,
            has_departure: false,
            handoff_count: 0,
        };
        (0..MAX_SHARD_COUNT).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (action, is_enabled) in [
            (Action::Decide, state.table.may_double()),
            (Action::Depart, !state.has_departure),
            (Action::Erase, state.fallback.is_some_and(|it| self.may_erase(state, it))),
            (Action::Delete, state.record == Record::Live),
            // Members refuse a creation whose generation is 2 or more configurations old.
            (
                Action::ReplayCreation,
                state.record == Record::Reclaimed && state.number < GENERATION + 2,
            ),
        ] {
            actions.extend(is_enabled.then_some(action));
        }
        let handoffs =
            state.table.iter_shards().filter(|_| state.handoff_count < MAX_HANDOFF_COUNT);
        let splits = state.table.iter_unsplit_shards().map(|shard| (shard, true));
        for (shard, is_split) in handoffs.map(|shard| (shard, false)).chain(splits) {
            actions.extend([false, true].map(|is_complete| Action::HandOff {
                shard,
                is_split,
                is_complete,
            }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Decide => state.table.decided_count *= 2,
            Action::HandOff { shard, is_split, is_complete } => {
                self.hand_off(&mut state, shard, is_split, is_complete)
            }
            Action::Depart => {
                (state.holder_count, state.has_departure) = (state.holder_count - 1, true)
            }
            Action::Erase => state.fallback = None,
            Action::Delete => state.record = Record::Deleted(0),
            Action::ReplayCreation => state.record = Record::Revived,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_OWNER, |model, &State { table, hash, .. }| {
                let found = match model.0 {
                    Some(Defect::LookUpByDecidedCount) => hash % table.decided_count,
                    _ => table.find_active_shard(hash),
                };
                table.iter_shards().filter(|&shard| hash % table.moduli[shard] == shard).eq([found])
            }),
            Property::<Self>::always(NO_LOST_SHARES, |_, state| state.record != Record::Lost),
            Property::<Self>::always(NO_REVIVAL, |_, state| state.record != Record::Revived),
            Property::<Self>::sometimes("the record depends on its grandparent", |_, state| {
                state.holder_count < THRESHOLD
                    && state.fallback == Some((0, 1))
                    && state.table.find_active_shard(state.hash) == MAX_SHARD_COUNT - 1
            }),
        ]
    }
}

impl CheckedModel for LineageModel {}

#[test]
fn record_survives_two_doublings_and_stays_deleted() {
    assert_properties(LineageModel(None));
}

#[test]
fn each_rule_for_lineages_is_necessary() {
    for (defect, property) in [
        (Defect::EraseAfterOwnShard, NO_LOST_SHARES),
        (Defect::EraseAfterChildren, NO_LOST_SHARES),
        (Defect::FallbackUnderOwnId, NO_LOST_SHARES),
        (Defect::RestartNumbers, NO_REVIVAL),
        (Defect::LookUpByDecidedCount, ONE_OWNER),
    ] {
        assert_violation(LineageModel(Some(defect)), property);
    }
}
