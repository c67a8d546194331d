//! `tiwa-lab hosts`: runs one network and one workload on several machines.
//!
//! The hosts share only a plan and a start time. Each record has its owner on one host, so each host's
//! history is complete for its records, and no check compares the clocks of two hosts.

mod audit;
mod churn;
mod host;
mod host_list;
mod host_load;
mod host_peers;
mod host_preload;
mod issuers;
mod machines;
mod merge;
mod peer_usage;
mod plan;
mod report;
mod results;
mod supervisor;

use anyhow::Result;
pub use machines::{MachineReport, MachineSpread, Phase};
pub use peer_usage::start_traffic_log;

/// The steps of a run on several machines.
#[derive(Debug, clap::Subcommand)]
pub enum HostsCommand {
    /// Writes the plan that every host needs. It holds every key of the network.
    Plan(plan::PlanOptions),
    /// Creates and preloads one host's peers, so that the start can be chosen once all hosts are ready.
    Preload(host_peers::PeerOptions),
    /// Runs one host's peers and users, and checks those users' history. It preloads if necessary.
    Run(host::HostOptions),
    /// Combines the hosts' results into one report.
    Merge(merge::MergeOptions),
}

impl HostsCommand {
    /// The current executable must implement `peer run --config FILE`.
    pub fn execute_command(&self) -> Result<()> {
        match self {
            Self::Plan(options) => plan::write_plan(options),
            Self::Preload(options) => host_peers::save_preload(options),
            Self::Run(options) => host::run_host(options),
            Self::Merge(options) => merge::merge_results(options),
        }
    }
}
