//! A member's view of the newcomers that are to displace live members of its shard.
//!
//! A newcomer copies without a seat, and no handoff waits for it. [`Joins`] knows neither the directory
//! nor the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{Selection, context::RetryTimer};
use crate::{
    directory::PeerId,
    placement::{Placement, Seat},
    time::MonotonicTime,
};

const INVITATION_RETRY_STEP: Duration = Duration::from_secs(1);
/// A shard that was sealed for a join is handed off without it after this long. It outlasts the delay
/// that 2 faulty members can cause.
const SEATING_TIMEOUT: Duration = Duration::from_secs(45);
/// The same from this member's signature, after which only the newcomer can delay the handoff.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(12);
/// The pause after a failed join. It doubles with each further failure, up to 640 s.
const FIRST_BACKOFF: Duration = Duration::from_secs(20);
const MAX_DOUBLING_COUNT: u32 = 5;
/// A failure is forgotten this long after its backoff, if the newcomer has no join.
const FAILURE_LIFETIME: Duration = Duration::from_secs(600);
/// A copy that ends this soon shares the next handoff.
const SHORT_COPY_DURATION: Duration = Duration::from_secs(2);
/// A leaving member waits this long for its successor's copy. Its seat then counts as vacant.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
enum Phase {
    /// This member invites the newcomer until it reports a complete copy.
    Copying { since: MonotonicTime, timer: RetryTimer },
    /// A handoff may seat it.
    Complete,
    /// This member has sealed for a target that seats it.
    Seating { timeout_at: MonotonicTime },
    /// This member coordinates no handoff for it. If `was_sealed`, it refuses to seal for it too.
    Failed { retry_at: MonotonicTime, was_sealed: bool },
}

struct Join {
    /// `None` while placement has no join for the newcomer.
    seat: Option<(MemberIndex, Seat)>,
    phase: Phase,
    failure_count: u32,
}

/// It outlasts configurations, since one member can cause handoffs.
#[derive(Default)]
pub(super) struct Joins {
    by_newcomer: BTreeMap<PeerId, Join>,
    /// Since when each leaving member has waited for its successor.
    leaving_since: BTreeMap<PeerId, MonotonicTime>,
}

impl Phase {
    fn start_copying(now: MonotonicTime) -> Self {
        Self::Copying { since: now, timer: RetryTimer::default() }
    }
}

impl Join {
    fn is_admissible(&self) -> bool {
        matches!(self.phase, Phase::Complete | Phase::Seating { .. })
    }

    fn is_seating(&self) -> bool {
        matches!(self.phase, Phase::Seating { .. })
    }

    fn record_failure(&mut self, now: MonotonicTime) {
        let backoff = FIRST_BACKOFF * (1 << self.failure_count.min(MAX_DOUBLING_COUNT));
        self.failure_count = self.failure_count.saturating_add(1);
        self.phase = Phase::Failed { retry_at: now + backoff, was_sealed: self.is_seating() };
    }
}

impl Joins {
    pub fn is_empty(&self) -> bool {
        self.by_newcomer.is_empty()
    }

    /// Whether a join has failed after its seal, and is not yet tried again.
    pub fn has_failed_join(&self) -> bool {
        self.by_newcomer
            .values()
            .any(|join| matches!(join.phase, Phase::Failed { was_sealed: true, .. }))
    }

    /// Whether a copy has just started, so that a handoff without urgency should wait for it.
    pub fn has_new_copy(&self, now: MonotonicTime) -> bool {
        let mut phases = self.by_newcomer.values().map(|join| join.phase);
        phases.any(
            |it| matches!(it, Phase::Copying { since, .. } if now < since + SHORT_COPY_DURATION),
        )
    }

    pub fn handle_placement(&mut self, placement: &Placement, now: MonotonicTime) {
        for seat in placement.joins.values() {
            let phase = Phase::start_copying(now);
            self.by_newcomer.entry(seat.peer_id).or_insert(Join {
                seat: None,
                phase,
                failure_count: 0,
            });
        }
        for (&newcomer, join) in &mut self.by_newcomer {
            let seat = placement.find_join_index(newcomer).map(|it| (it, placement.joins[&it]));
            let earlier = std::mem::replace(&mut join.seat, seat);
            if earlier == seat || !join.is_admissible() {
                continue;
            }
            // Each change of the target restarts a handoff, so a newcomer that restarts, or that
            // comes and goes, must not be admitted again at once.
            match earlier.map(|(_, seat)| seat) == seat.map(|(_, seat)| seat) {
                true => join.phase = Phase::start_copying(now),
                false => join.record_failure(now),
            }
        }
        self.by_newcomer
            .retain(|_, join| join.seat.is_some() || matches!(join.phase, Phase::Failed { .. }));
        let displaced = placement.joins.keys().map(|&index| placement.base.get_seat(index).peer_id);
        let leaving = displaced.filter(|member| placement.leaving.contains(member));
        let get_start = |member| (member, self.leaving_since.get(&member).map_or(now, |&at| at));
        self.leaving_since = leaving.map(get_start).collect();
    }

    /// Starts the next configuration, which seats `members`. Each other newcomer has a new manifest to copy.
    pub fn handle_activation(&mut self, members: &[Seat], now: MonotonicTime) {
        self.by_newcomer.retain(|&id, _| members.iter().all(|seat| seat.peer_id != id));
        for join in self.by_newcomer.values_mut() {
            match join.phase {
                Phase::Seating { .. } => join.record_failure(now),
                Phase::Complete => join.phase = Phase::start_copying(now),
                Phase::Copying { .. } | Phase::Failed { .. } => {}
            }
        }
    }

    /// Runs the timers of the member at `own_index`, and returns the newcomers to invite. The members
    /// take turns, so that a short copy costs one invitation.
    pub fn handle_timeout(
        &mut self,
        own_index: MemberIndex,
        is_backlogged: bool,
        now: MonotonicTime,
    ) -> Vec<PeerId> {
        let mut invited = Vec::new();
        self.by_newcomer.retain(|&newcomer, join| {
            match (&mut join.phase, join.seat) {
                (Phase::Copying { since, timer }, Some((index, _))) => {
                    let turn =
                        (own_index.to_usize() + SHARE_COUNT - index.to_usize()) % SHARE_COUNT;
                    let is_due = now >= *since + INVITATION_RETRY_STEP * turn as u32
                        && timer.start_attempt(INVITATION_RETRY_STEP, now);
                    invited.extend(is_due.then_some(newcomer));
                }
                // The queue of a backlogged member may hold the messages that complete the join.
                (&mut Phase::Seating { timeout_at }, _)
                    if now >= timeout_at + SIGNATURE_TIMEOUT * is_backlogged.into() =>
                {
                    join.record_failure(now)
                }
                (&mut Phase::Failed { retry_at, .. }, None) => {
                    return now < retry_at + FAILURE_LIFETIME;
                }
                (&mut Phase::Failed { retry_at, .. }, Some(_)) if now >= retry_at => {
                    join.phase = Phase::start_copying(now)
                }
                _ => {}
            }
            true
        });
        invited
    }

    /// Records that `newcomer` has copied the fragments of `member_index` in its `incarnation`.
    pub fn handle_complete_copy(
        &mut self,
        newcomer: PeerId,
        member_index: MemberIndex,
        incarnation: u32,
    ) {
        if let Some(join) = self.by_newcomer.get_mut(&newcomer)
            && matches!(join.phase, Phase::Copying { .. })
            && join.seat.is_some_and(|(index, seat)| {
                (index, seat.incarnation) == (member_index, incarnation)
            })
        {
            join.phase = Phase::Complete;
        }
    }

    /// Records that `newcomer` has made no offer, although it has reported a complete copy.
    pub fn record_failure(&mut self, newcomer: PeerId, now: MonotonicTime) {
        if let Some(join) = self.by_newcomer.get_mut(&newcomer).filter(|it| it.is_admissible()) {
            join.record_failure(now);
        }
    }

    /// Records a seal for a target with the joins of `newcomers`, whose offers prove their copies.
    pub fn record_seal(&mut self, newcomers: &BTreeSet<PeerId>, now: MonotonicTime) {
        let joins = self.by_newcomer.iter_mut().filter(|(_, join)| join.seat.is_some());
        for (_, join) in joins.filter(|(id, _)| newcomers.contains(id)) {
            if !matches!(join.phase, Phase::Seating { .. } | Phase::Failed { was_sealed: true, .. })
            {
                join.phase = Phase::Seating { timeout_at: now + SEATING_TIMEOUT };
            }
        }
    }

    /// Records this member's signature on a target with the joins of `newcomers`.
    pub fn record_signature(&mut self, newcomers: &BTreeSet<PeerId>, now: MonotonicTime) {
        for (_, join) in self.by_newcomer.iter_mut().filter(|(id, _)| newcomers.contains(id)) {
            if let Phase::Seating { timeout_at } = &mut join.phase {
                *timeout_at = (now + SIGNATURE_TIMEOUT).min(*timeout_at);
            }
        }
    }

    /// Whether a serving shard may be sealed for the joins of `newcomers`.
    pub fn allows_seal(&self, newcomers: &BTreeSet<PeerId>) -> bool {
        let mut joins = newcomers.iter().filter_map(|newcomer| self.by_newcomer.get(newcomer));
        joins.all(|join| !matches!(join.phase, Phase::Failed { was_sealed: true, .. }))
    }

    /// Whether a target with the joins of `newcomers` may be dealt to or signed. A member could
    /// otherwise keep its seat by sealing the shard for a join, and proposing a target without it.
    /// The member at `own_index` allows any if it is displaced, since it then sees no signature.
    pub fn allows_target(
        &self,
        newcomers: &BTreeSet<PeerId>,
        own_index: Option<MemberIndex>,
    ) -> bool {
        let has_join = |id| self.by_newcomer.get(id).is_some_and(|join| join.seat.is_some());
        let mut seating = self.by_newcomer.values().filter(|join| join.is_seating());
        seating.clone().next().is_none()
            || seating.any(|join| join.seat.map(|(index, _)| index) == own_index)
            || newcomers.iter().any(has_join)
    }

    /// Selects up to `max_count` complete joins, and the leaving members that no longer wait for one.
    pub fn select_target(&self, max_count: usize, now: MonotonicTime) -> Selection {
        let mut joins =
            Vec::from_iter(self.by_newcomer.iter().filter(|(_, it)| it.is_admissible()));
        if joins.iter().any(|(_, join)| join.is_seating()) {
            joins.retain(|(_, join)| join.is_seating());
        } else {
            joins.sort_by_key(|(_, join)| join.failure_count);
            // After a failure a newcomer is seated alone, or it would fail the other one again.
            let first_try_count = joins.partition_point(|(_, join)| join.failure_count == 0);
            joins.truncate(max_count.min(first_try_count.max(1)));
        }
        let overdue = (self.leaving_since.iter())
            .filter(|&(_, &since)| joins.is_empty() && now >= since + LEAVING_TIMEOUT);
        Selection {
            skipped: overdue.map(|(&member, _)| member).collect(),
            newcomers: joins.iter().map(|&(&newcomer, _)| newcomer).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::{secret::Secret, signature::SigningKey};

    use super::*;
    use crate::placement::{Configuration, ConfigurationId, ShardId};

    const NEWCOMERS: [PeerId; 3] = [PeerId(10), PeerId(11), PeerId(12)];

    fn to_time(time_s: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_secs(time_s))
    }

    /// Newcomer `i` displaces peer `i`, which has index `i`.
    fn build_placement(incarnation: u32) -> Placement {
        let identity_key = SigningKey::from_secret(&Secret::from_bytes([1; 32])).verifying_key();
        let build_seat = |peer_id| Seat { peer_id, incarnation, identity_key };
        let id = ConfigurationId { shard: ShardId(0), number: 1 };
        let seats = std::array::from_fn(|index| build_seat(PeerId(index as u32)));
        let joins = MemberIndex::ALL.into_iter().zip(NEWCOMERS.map(build_seat)).collect();
        Placement {
            base: Configuration { id, seats },
            joins,
            leaving: BTreeSet::new(),
            is_settled: false,
        }
    }

    fn complete_copies(joins: &mut Joins, incarnation: u32) {
        for (newcomer, index) in NEWCOMERS.into_iter().zip(MemberIndex::ALL) {
            joins.handle_complete_copy(newcomer, index, incarnation);
        }
    }

    fn start_joins() -> Joins {
        let mut joins = Joins::default();
        joins.handle_placement(&build_placement(1), to_time(0));
        joins
    }

    fn select_newcomers(joins: &Joins) -> Vec<PeerId> {
        joins.select_target(2, to_time(0)).newcomers.into_iter().collect()
    }

    #[test]
    fn only_a_copy_of_the_placed_index_and_incarnation_is_admitted() {
        let mut joins = start_joins();
        assert_eq!(joins.handle_timeout(MemberIndex::ALL[1], false, to_time(0)), [NEWCOMERS[1]]);
        joins.handle_complete_copy(NEWCOMERS[0], MemberIndex::ALL[1], 1);
        joins.handle_complete_copy(NEWCOMERS[0], MemberIndex::ALL[0], 2);
        assert_eq!(select_newcomers(&joins), []);
        complete_copies(&mut joins, 1);
        assert_eq!(select_newcomers(&joins), NEWCOMERS[..2]);
        assert_eq!(joins.handle_timeout(MemberIndex::ALL[1], false, to_time(60)), []);
    }

    #[test]
    fn failed_joins_are_retried_alone_after_a_backoff_that_doubles() {
        let (mut joins, mut time_s) = (start_joins(), 0);
        for backoff_s in [20, 40, 80] {
            complete_copies(&mut joins, 1);
            joins.record_seal(&NEWCOMERS.into(), to_time(time_s));
            assert!(!joins.allows_target(&BTreeSet::new(), Some(MemberIndex::ALL[8])));
            assert!(joins.allows_target(&BTreeSet::new(), Some(MemberIndex::ALL[0])));
            joins.record_signature(&NEWCOMERS.into(), to_time(time_s));
            time_s += SIGNATURE_TIMEOUT.as_secs();
            joins.handle_timeout(MemberIndex::ALL[0], false, to_time(time_s));
            assert!(joins.allows_target(&BTreeSet::new(), Some(MemberIndex::ALL[8])));
            time_s += backoff_s;
            joins.handle_timeout(MemberIndex::ALL[0], false, to_time(time_s - 1));
            complete_copies(&mut joins, 1);
            assert!(!joins.allows_seal(&[NEWCOMERS[0]].into()));
            assert_eq!(select_newcomers(&joins), []);
            joins.handle_timeout(MemberIndex::ALL[0], false, to_time(time_s));
            complete_copies(&mut joins, 1);
            assert_eq!(select_newcomers(&joins), NEWCOMERS[..1]);
        }
    }

    #[test]
    fn newcomer_that_restarts_with_a_complete_copy_is_not_admitted_at_once() {
        let mut joins = start_joins();
        complete_copies(&mut joins, 1);
        joins.handle_placement(&build_placement(2), to_time(0));
        complete_copies(&mut joins, 2);
        assert_eq!(select_newcomers(&joins), []);
    }

    #[test]
    fn leaving_member_is_skipped_after_120_s_whatever_handoffs_precede() {
        let (mut joins, mut placement) = (Joins::default(), build_placement(1));
        placement.leaving = [PeerId(0), PeerId(8)].into();
        joins.handle_placement(&placement, to_time(0));
        joins.handle_activation(&placement.base.seats, to_time(100));
        joins.handle_placement(&placement, to_time(100));
        assert_eq!(joins.select_target(2, to_time(119)).skipped, []);
        assert_eq!(joins.select_target(2, to_time(120)).skipped, [PeerId(0)]);
    }
}
