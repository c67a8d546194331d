//! Load generator, fault injector, history checker and simulator for Tiwa.

pub mod adversary;
pub mod checker;
pub mod emulator;
pub mod escrow_loss;
mod histogram;
pub mod history;
pub mod live_shares;
#[cfg(test)]
mod model;
mod parallel;
pub mod release_report;
pub mod report;
pub mod run;
pub mod schedule;
pub mod simulator;
pub mod table;
pub mod time_breakdown;
pub mod workload;
