//! Tests of the lab.

mod emulator;
mod report;
mod run;
mod schedule;
mod workload;
