//! Tests of the lab.

mod adversary;
mod checker;
mod churn;
mod command_line;
mod emulator;
mod history_builder;
mod history_file;
mod hosts;
mod planted_faults;
mod release_checker;
mod report;
mod run;
mod schedule;
mod simulator;
mod stored_state;
mod vault;
mod workload;
