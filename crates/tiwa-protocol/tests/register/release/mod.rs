//! Releases on a network of shard hosts, in virtual time.

mod feed_capacity;
mod feeds;
mod firing;
mod grace;
mod known_issues;
mod liars;
mod network;
