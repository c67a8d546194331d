//! Releases on a network of shard hosts, in virtual time.

mod feed_capacity;
mod feeds;
mod firing;
mod full_shard;
mod grace;
mod known_issues;
mod liars;
mod lost_feeds;
mod lying_feed_members;
mod network;
mod reclaiming;
mod split_votes;
