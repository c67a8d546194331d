//! Tests that run the `tiwa` binary as a user does.

mod absence;
pub mod busy_network;
mod check_in_cost;
mod cluster;
mod connection_errors;
mod devices;
mod directories;
mod faults;
mod full_disk;
mod input;
mod large_directory;
mod local_state;
mod locked_releases;
pub mod lost_chunks;
mod many_files;
mod membership;
mod records;
pub mod release_index;
pub mod releases;
pub mod reporter;
mod resource_limits;
mod slow_proxy;
mod socks_proxy;
pub mod support;
#[cfg(target_os = "linux")]
mod syncs;
