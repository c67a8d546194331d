//! Tests against real peer processes.

mod access;
mod backward_compatibility;
mod browser;
mod churn;
mod command_line;
mod operators;
