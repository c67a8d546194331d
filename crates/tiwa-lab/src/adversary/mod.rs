//! Measures what observers and curious peers learn from the traces of a test cluster.
//!
//! A trace comes from a real run or from the simulator. Each analysis turns one operation into a
//! score for every candidate, and a trial adds the scores of several operations on one record.

mod analysis;
mod assembly;
#[doc(hidden)]
mod circuit_log;
mod client_log;
mod command;
mod frames;
mod owners;
mod report;
#[doc(hidden)]
mod simulation;
mod statistics;
mod tally;
#[doc(hidden)]
mod trace;

pub(crate) use assembly::Recording;
pub use circuit_log::open_circuit_log;
pub(crate) use circuit_log::{create_circuit_log, get_unix_time_us};
pub(crate) use client_log::ClientLog;
pub use command::{AdversaryOptions, ScoreOptions, run_adversary_command, run_score_command};
pub(crate) use owners::run_owner_commands;
pub(crate) use trace::{Epoch, Network};

// Public for the fuzzer only.
#[doc(hidden)]
pub use self::{circuit_log::read_circuit_logs, simulation::simulate_trace, trace::Trace};
