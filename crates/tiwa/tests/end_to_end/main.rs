//! Tests against real peer processes.

mod churn;
mod command_line;
mod operators;
