//! A cluster of Tiwa peer processes on one machine, and an operator's access to any network.

pub mod cluster;
pub mod directory_client;
mod reachability;
