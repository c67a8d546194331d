//! Runs real shard hosts and client operations through handoffs, with a directory that applies
//! entries without consensus.

mod accusation_scripts;
mod adversary;
#[cfg(test)]
mod audit_tests;
mod authority;
#[cfg(test)]
mod binding_tests;
mod byzantine_scripts;
mod clients;
mod cluster;
#[cfg(test)]
mod crash_loop_tests;
#[cfg(test)]
mod departure_tests;
mod fault_scripts;
mod fragment_scripts;
#[cfg(test)]
mod join_tests;
#[cfg(test)]
mod known_issues;
mod late_signer_scripts;
#[cfg(test)]
mod obsolete_copy_tests;
mod obstruction_scripts;
#[cfg(test)]
mod penalty_tests;
#[cfg(test)]
mod placement_tests;
#[cfg(test)]
mod reclaiming_tests;
#[cfg(test)]
mod recovered_store_tests;
#[cfg(test)]
mod redundancy_tests;
mod release;
mod resource_scripts;
#[cfg(test)]
mod salvage_tests;
mod scenarios;
#[cfg(test)]
mod sealed_read_tests;
#[cfg(test)]
mod slow_join_tests;
mod stall_scripts;
#[cfg(test)]
mod stall_tests;
#[cfg(test)]
mod vacancy_tests;

use std::time::Duration;

pub use scenarios::ChurnScenario;

use super::SimulationReport;

/// What the handoffs of one run cost, in virtual time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HandoffMetrics {
    /// The number of activations.
    pub handoff_count: usize,
    /// The longest time from a shard's first seal until its activation.
    pub max_seal_duration: Duration,
    /// The bytes of all messages between peers.
    pub sent_bytes: usize,
    /// The size of the largest message between peers.
    pub max_message_bytes: usize,
}

/// Runs `scenario` with the randomness of `seed`, and checks its history.
pub fn run_churn_scenario(
    scenario: ChurnScenario,
    seed: u64,
) -> (SimulationReport, HandoffMetrics) {
    scenario.run_script(seed).into_report()
}
