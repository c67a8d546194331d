//! A cluster of Tiwa peer processes on one machine, an operator's access to any network, and the
//! text formats of the command line.

pub mod cluster;
pub mod deadline;
pub mod directory_client;
pub mod documents;
mod reachability;
