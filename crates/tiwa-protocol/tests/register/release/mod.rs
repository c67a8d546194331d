//! Releases on a network of shard hosts, in virtual time.

mod feeds;
mod firing;
mod liars;
mod network;
