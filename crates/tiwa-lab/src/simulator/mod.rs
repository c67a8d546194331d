//! Runs the real register state machines under a seeded scheduler, in virtual time.
//!
//! A seed expands into a [`Scenario`], and a scenario determines the whole run.

mod churn;
mod client;
mod command;
mod invariants;
mod liar;
mod peer;
mod scenario;
mod scheduler;
mod workload;
mod world;

use std::collections::BTreeSet;

pub use churn::{ChurnScenario, HandoffMetrics, run_churn_scenario};
pub use command::simulate_seeds;
pub use invariants::Failure;
pub use liar::Lie;
pub use scenario::{NetworkConditions, PeerFault, Scenario};
use tiwa_protocol::register::MemberFault;

use crate::{
    checker::{ViolationKind, check_history},
    history::HistoryEntry,
};

/// The only source of randomness in a run.
type SeededRng = rand_chacha::ChaCha8Rng;

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SimulationReport {
    /// What the clients sent and received, in order of end time.
    pub history: Vec<HistoryEntry>,
    /// Every fault that a client attributed to a member.
    pub detected_faults: BTreeSet<MemberFault>,
    /// Empty if the run kept every promise and invariant.
    pub failures: Vec<Failure>,
}

/// Runs `scenario` and checks its history.
pub fn run_scenario(scenario: &Scenario) -> SimulationReport {
    let mut report = world::World::new(scenario).run_to_completion();
    let mut violations = check_history(&report.history).violations;
    if !scenario.is_durability_promised() {
        // A final read may refuse. An older or wrong result is still reported under P2.
        violations.retain(|violation| violation.kind != ViolationKind::LostRecord);
    }
    report.failures.extend(violations.into_iter().map(Failure::Violation));
    report
}
