//! A cluster of Tiwa peer processes on one machine, an operator's access to any network, and the
//! text formats of the command line.

pub mod cluster;
// The hidden modules are public for the executable and the fuzzer only.
#[doc(hidden)]
pub mod commands;
pub mod deadline;
pub mod directory_client;
pub mod documents;
mod reachability;
#[doc(hidden)]
pub mod ui;
