//! The analyses, and the control of each.
//!
//! Every adversary is told which operations and circuits belong to one user's record, and may learn
//! from the ground truth of half of all records. A real one has neither.

mod coincidence;
mod guard;
mod handoff;
mod learning;
mod next_hop;
mod next_step;
mod origin;
mod round_trip;
mod volume;

use std::time::Duration;

use anyhow::Result;
use coincidence::Coalition;
use handoff::Evidence;
use next_hop::HostileRelays;
use serde::Serialize;

use super::trace::{Operation, Trace};
use crate::schedule::OperationKind;

/// Returns the log-likelihood of each candidate, or `None` if the adversary never sees the record.
type ScoreOperation<'a> = Box<dyn Fn(&Operation) -> Option<Vec<f32>> + Sync + 'a>;
/// Prepares an analysis of a trace, or with `true` its control.
type BuildAnalysis = for<'a> fn(&'a Trace, bool) -> Analysis<'a>;

pub struct Analysis<'a> {
    pub target: Target,
    pub score_operation: ScoreOperation<'a>,
}

/// What an analysis tries to name.
#[derive(Clone, Copy)]
pub enum Target {
    /// The shard, and so the committee, of a user's record.
    Shard,
    /// The guard of a record's owner.
    Guard,
    /// The owner of a record, given each user's guard. Candidate `i` uses guard `i % guard_count`.
    User,
    /// The one of 100 shards of a member that has another record of the same owner.
    Sibling,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Label {
    /// The adversary's number in `docs/threat-model.md`.
    pub score: u8,
    pub name: &'static str,
    /// For a control, what is switched off.
    pub control: Option<&'static str>,
}

const SIBLING_CANDIDATE_COUNT: usize = 100;
/// Equals `GRADUAL_REFRESH_MS` in the web page's `refresh.js`.
const WEB_PAGE_SPREAD: Duration = Duration::from_secs(600);
const CHECK_IN_SPREAD: Duration = Duration::from_secs(3600);
const OWN_GUARD: Option<&str> = Some("a guard has one user and one entry relay, within 2 links");
const ALONE: Option<&str> = Some("no other user is active");

/// The score, the name, the control and the constructor of each analysis.
const ANALYSES: [(u8, &str, Option<&str>, BuildAnalysis); 24] = [
    (1, "observer: timing and volume", Some("no padding and no cover"), volume::build_analysis),
    (1, "observer: round trips", Some("one link, replies at once"), round_trip::build_analysis),
    (1, "observer: handoffs", Some("every read waits for a handoff"), |trace, control| {
        handoff::build_analysis(trace, &Evidence::ALL, control)
    }),
    (1, "observer: handoffs, by listed members alone", None, |trace, _| {
        handoff::build_analysis(trace, &[Evidence::ListedMembers], false)
    }),
    (1, "observer: handoffs, by unlisted members alone", None, |trace, _| {
        handoff::build_analysis(trace, &[Evidence::UnlistedMembers], false)
    }),
    (1, "observer: handoffs, by restarts alone", None, |trace, _| {
        handoff::build_analysis(trace, &[Evidence::Restarts], false)
    }),
    (2, "guard", Some("replies show each member's own latency"), guard::build_analysis),
    (2, "entry relay", OWN_GUARD, |trace, control| origin::find_user(trace, Some(0), control)),
    (2, "middle relay", OWN_GUARD, |trace, control| origin::find_user(trace, Some(1), control)),
    (2, "exit relay", OWN_GUARD, |trace, control| origin::find_user(trace, Some(2), control)),
    (2, "member", OWN_GUARD, |trace, control| origin::find_user(trace, None, control)),
    (3, "4 peers: the guard and 3 members", ALONE, |trace, control| {
        coincidence::find_shard(trace, Coalition::Members(3), control)
    }),
    (3, "4 random peers", None, |trace, _| {
        coincidence::find_shard(trace, Coalition::Random(4), false)
    }),
    (3, "10% of peers", None, |trace, _| {
        let peer_count = trace.network.neighbors.len();
        coincidence::find_shard(trace, Coalition::Random((peer_count + 5) / 10), false)
    }),
    (3, "10% of peers, by their exit relays", None, |trace, _| {
        let peer_count = trace.network.neighbors.len();
        next_hop::find_shard(trace, HostileRelays::RandomExits((peer_count + 5) / 10))
    }),
    (4, "client link and one member", ALONE, |trace, control| {
        coincidence::find_shard(trace, Coalition::Members(1), control)
    }),
    (4, "client link and one relay", Some("it runs every exit relay"), |trace, control| {
        let relays = if control { HostileRelays::AllExits } else { HostileRelays::One };
        next_hop::find_shard(trace, relays)
    }),
    (4, "client link and one relay, as the entry relay alone", None, |trace, _| {
        next_hop::find_shard(trace, HostileRelays::OneEntry)
    }),
    (
        5,
        "member: the record's guard",
        Some("a guard has one entry relay, 2 links away"),
        |trace, control| origin::find_guard(trace, None, control),
    ),
    (
        5,
        "member: same owner, by ls",
        Some("it reads every record, and no other user is active"),
        |trace, control| {
            let offsets =
                if control { &trace.long_listing_offsets_us } else { &trace.listing_offsets_us };
            coincidence::find_sibling(trace, offsets, OperationKind::Read, control)
        },
    ),
    (5, "member: same owner, by ls --long", ALONE, |trace, control| {
        coincidence::find_sibling(
            trace,
            &trace.long_listing_offsets_us,
            OperationKind::Read,
            control,
        )
    }),
    (5, "member: same owner, by check-in", ALONE, |trace, control| {
        coincidence::find_sibling(
            trace,
            &trace.check_in_offsets_us,
            OperationKind::CheckIn,
            control,
        )
    }),
    (5, "member: same owner, by check-in --spread 1h", ALONE, |trace, control| {
        coincidence::find_spread_sibling(trace, CHECK_IN_SPREAD, OperationKind::CheckIn, control)
    }),
    (5, "member: same owner, by opening the web page", ALONE, |trace, control| {
        coincidence::find_spread_sibling(trace, WEB_PAGE_SPREAD, OperationKind::Read, control)
    }),
];

/// Calls `visit_analysis` with each analysis and control whose name contains `name_filter`.
pub fn visit_analyses(
    trace: &Trace,
    name_filter: &str,
    visit_analysis: &mut dyn FnMut(Label, Analysis) -> Result<()>,
) -> Result<()> {
    for (score, name, control, build_analysis) in ANALYSES {
        // A model has constant-rate links by construction, and neither handoffs nor owners.
        let needs_recording =
            ["volume", "handoffs", "same owner"].iter().any(|text| name.contains(text));
        if name.contains(name_filter) && !(needs_recording && trace.is_simulated()) {
            visit_analysis(Label { score, name, control: None }, build_analysis(trace, false))?;
            if control.is_some() {
                visit_analysis(Label { score, name, control }, build_analysis(trace, true))?;
            }
        }
    }
    Ok(())
}

pub fn add_scores(total: &mut [f32], scores: &[f32]) {
    total.iter_mut().zip(scores).for_each(|(sum, score)| *sum += score);
}

impl<'a> Analysis<'a> {
    fn new(target: Target, score: impl Fn(&Operation) -> Option<Vec<f32>> + Sync + 'a) -> Self {
        Self { target, score_operation: Box::new(score) }
    }
}

impl Target {
    /// Returns the index of the true candidate for `operation`, and the number of candidates.
    pub fn locate_truth(self, trace: &Trace, operation: &Operation) -> (usize, usize) {
        let (guard, guard_count) = (trace.user_guards[operation.user], trace.network.guards.len());
        match self {
            Self::Shard => (operation.shard, trace.get_committees(0).len()),
            Self::Guard => (guard, guard_count),
            Self::User => (guard, trace.user_guards.len().next_multiple_of(guard_count)),
            Self::Sibling => (0, SIBLING_CANDIDATE_COUNT),
        }
    }
}
