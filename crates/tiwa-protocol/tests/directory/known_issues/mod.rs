//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

mod consensus;
mod failure_detection;
mod governance;
mod network_time;
