//! Tests against real peer processes.

mod command_line;
