//! Tests against real peer processes.

mod access;
mod browser;
mod churn;
mod command_line;
mod operators;
