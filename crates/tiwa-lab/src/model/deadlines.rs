//! The deadline of one release under postponements, a check-in key, its revocation and a lock.
//!
//! The release model shows that saved check-ins and writes are atomic with a firing. This one takes
//! that as given, and runs the real [`Policy`] and [`CheckInKey`]. A faulty member can store any
//! check-in that verifies, whatever its time.

use stateright::{Model, Property};
use tiwa_crypto::{hash::Digest, secret::Secret, signature::SigningKey};
use tiwa_protocol::release::{CheckInKey, Delegation, Policy};

use super::{assert_properties, assert_violation};

const NOT_BEFORE_SAVED: &str = "no release fires before a deadline that a check-in has saved";
const VOID_KEY: &str = "a revoked key moves no deadline";
const NOT_AFTER_FINAL: &str = "no deadline is after the final one";

const STEP_MS: u64 = 86_400_000;
const START_MS: u64 = 20_000 * STEP_MS;
const INTERVAL_MS: u64 = 2 * STEP_MS;
const END_MS: u64 = START_MS + 6 * STEP_MS;
const FINAL_DEADLINE_MS: u64 = START_MS + 5 * STEP_MS;
const LEADS_MS: [u64; 2] = [0, 3 * STEP_MS];

/// A step of the revocation that a test omits.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    DropsDeadline,
    KeepsOffset,
    SkipsSecondQuery,
    CommitsLate,
    RepeatsAnyTime,
    TrustsRacingPostponement,
}

#[derive(Clone, Copy, Debug)]
pub struct DeadlineModel {
    is_locked: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Revocation {
    NotStarted,
    /// The owner has read, at this time, this deadline.
    Queried(u64, u64),
    /// The new policy is saved, and the owner has yet to repeat a check-in that raced it.
    Written,
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    time_ms: u64,
    first_deadline_ms: u64,
    revocation_count: u16,
    check_in_ms: Option<u64>,
    revocation: Revocation,
    /// The latest deadline that a check-in has reported as saved.
    saved_deadline_ms: u64,
    is_fired: bool,
    has_revoked_key_moved_deadline: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    AdvanceTime,
    /// By the owner's device, with this lead.
    CheckIn(u64),
    UseKey,
    /// A faulty member stores the latest time that the key can sign.
    InjectCheckIn,
    ContinueRevocation,
    Fire,
}

fn derive_key(byte: u8) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes([byte; 32]))
}

fn build_policy(first_deadline_ms: u64, revocation_count: u16) -> Policy {
    let mut policy = Policy {
        first_deadline_ms,
        interval_ms: INTERVAL_MS,
        check_in_offset_ms: 0,
        collection_key: derive_key(3).verifying_key(),
        envelope_hash: Digest::default(),
    };
    policy.apply_revocations(revocation_count);
    policy
}

impl State {
    fn get_policy(&self) -> Policy {
        build_policy(self.first_deadline_ms, self.revocation_count)
    }

    fn compute_deadline_ms(&self) -> u64 {
        self.get_policy().compute_deadline_ms(self.check_in_ms)
    }

    fn store_check_in(&mut self, time_ms: u64) {
        self.check_in_ms = self.check_in_ms.max(Some(time_ms));
    }
}

impl DeadlineModel {
    /// Returns the time that the delegate signs in place of `time_ms`.
    fn sign_as_delegate(&self, time_ms: u64) -> u64 {
        let (owner_key, key) = (derive_key(1), derive_key(2));
        let delegation = match self.is_locked {
            true => {
                Delegation::sign(&owner_key, key.verifying_key(), FINAL_DEADLINE_MS - INTERVAL_MS)
            }
            false => Delegation::sign_revocable(&owner_key, key.verifying_key(), 0),
        };
        let key = CheckInKey::for_delegate(key, owner_key.verifying_key(), delegation);
        key.sign_check_in(time_ms).time_ms
    }

    fn continue_revocation(&self, state: &mut State) {
        let min_deadline_ms = state.time_ms + INTERVAL_MS;
        state.revocation = match state.revocation {
            Revocation::NotStarted if self.defect == Some(Defect::DropsDeadline) => {
                Revocation::Queried(state.time_ms, min_deadline_ms)
            }
            Revocation::NotStarted => {
                Revocation::Queried(state.time_ms, state.compute_deadline_ms().max(min_deadline_ms))
            }
            Revocation::Queried(time_ms, _)
                if state.time_ms > time_ms + INTERVAL_MS / 2
                    && self.defect != Some(Defect::CommitsLate) =>
            {
                Revocation::NotStarted
            }
            Revocation::Queried(_, deadline_ms) => {
                state.first_deadline_ms = deadline_ms;
                state.revocation_count += u16::from(self.defect != Some(Defect::KeepsOffset));
                Revocation::Written
            }
            _ => {
                let offset_ms = state.get_policy().check_in_offset_ms;
                let earlier_ms = state.check_in_ms.filter(|&time_ms| time_ms < offset_ms);
                if let Some(time_ms) = earlier_ms
                    && !matches!(
                        self.defect,
                        Some(Defect::SkipsSecondQuery | Defect::DropsDeadline)
                    )
                {
                    let is_limited = self.defect != Some(Defect::RepeatsAnyTime);
                    let time_ms = if is_limited { time_ms.min(state.time_ms) } else { time_ms };
                    state.store_check_in(time_ms + offset_ms);
                }
                Revocation::Complete
            }
        }
    }
}

impl Model for DeadlineModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            time_ms: START_MS,
            first_deadline_ms: START_MS + INTERVAL_MS,
            revocation_count: 0,
            check_in_ms: None,
            revocation: Revocation::NotStarted,
            saved_deadline_ms: START_MS + INTERVAL_MS,
            is_fired: false,
            has_revoked_key_moved_deadline: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_fired {
            return;
        }
        // The second query follows the write within seconds.
        let is_revoking = state.revocation == Revocation::Written;
        actions.extend((state.time_ms < END_MS && !is_revoking).then_some(Action::AdvanceTime));
        actions.extend(LEADS_MS.map(Action::CheckIn));
        actions.extend([Action::UseKey, Action::InjectCheckIn]);
        let may_revoke = !self.is_locked && state.revocation != Revocation::Complete;
        actions.extend(may_revoke.then_some(Action::ContinueRevocation));
        actions.extend((state.compute_deadline_ms() <= state.time_ms).then_some(Action::Fire));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let member_time_ms = state.time_ms + state.get_policy().check_in_offset_ms;
        let is_revoked = matches!(state.revocation, Revocation::Written | Revocation::Complete);
        match action {
            Action::AdvanceTime => state.time_ms += STEP_MS,
            // Its device then finds the revocation in the index, and repeats it under the new policy.
            Action::CheckIn(lead_ms @ 1..)
                if matches!(state.revocation, Revocation::Queried(..))
                    && self.defect != Some(Defect::TrustsRacingPostponement) =>
            {
                state.store_check_in(member_time_ms + lead_ms)
            }
            Action::CheckIn(lead_ms) if !self.is_locked => {
                state.store_check_in(member_time_ms + lead_ms);
                state.saved_deadline_ms =
                    state.saved_deadline_ms.max(state.time_ms + lead_ms + INTERVAL_MS);
            }
            Action::CheckIn(lead_ms) => {
                state.store_check_in(self.sign_as_delegate(member_time_ms + lead_ms));
                state.saved_deadline_ms = state.compute_deadline_ms();
            }
            Action::UseKey => {
                let time_ms = self.sign_as_delegate(member_time_ms);
                state.store_check_in(time_ms);
                // The client reports a time that the delegation has limited as a failure.
                if time_ms == member_time_ms {
                    state.saved_deadline_ms =
                        state.saved_deadline_ms.max(state.time_ms + INTERVAL_MS);
                }
            }
            Action::InjectCheckIn => state.store_check_in(self.sign_as_delegate(u64::MAX)),
            Action::ContinueRevocation => self.continue_revocation(&mut state),
            Action::Fire => state.is_fired = true,
        }
        state.has_revoked_key_moved_deadline |= is_revoked
            && matches!(action, Action::UseKey | Action::InjectCheckIn)
            && state.compute_deadline_ms() != previous.compute_deadline_ms();
        state.has_revoked_key_moved_deadline |= is_revoked
            && action == Action::ContinueRevocation
            && state.compute_deadline_ms()
                > previous.compute_deadline_ms().max(state.time_ms + INTERVAL_MS);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOT_BEFORE_SAVED, |_, state| {
                !state.is_fired || state.time_ms >= state.saved_deadline_ms
            }),
            Property::<Self>::always(VOID_KEY, |_, state| !state.has_revoked_key_moved_deadline),
            Property::<Self>::always(NOT_AFTER_FINAL, |model, state| {
                !model.is_locked || state.compute_deadline_ms() <= FINAL_DEADLINE_MS
            }),
            Property::<Self>::sometimes("a postponed release fires", |model, state| {
                let is_revoked = state.revocation == Revocation::Complete;
                state.is_fired
                    && state.saved_deadline_ms >= FINAL_DEADLINE_MS
                    && (model.is_locked || is_revoked)
            }),
        ]
    }
}

#[test]
fn deadlines_hold_under_postponements_keys_revocations_and_locks() {
    for is_locked in [false, true] {
        assert_properties(DeadlineModel { is_locked, defect: None });
    }
}

#[test]
fn each_step_of_a_revocation_is_needed() {
    for (defect, property) in [
        (Defect::DropsDeadline, NOT_BEFORE_SAVED),
        (Defect::SkipsSecondQuery, NOT_BEFORE_SAVED),
        (Defect::CommitsLate, NOT_BEFORE_SAVED),
        (Defect::TrustsRacingPostponement, NOT_BEFORE_SAVED),
        (Defect::RepeatsAnyTime, VOID_KEY),
        (Defect::KeepsOffset, VOID_KEY),
    ] {
        assert_violation(DeadlineModel { is_locked: false, defect: Some(defect) }, property);
    }
}
