//! Tests against real peer processes.

mod browser;
mod churn;
mod command_line;
mod operators;
