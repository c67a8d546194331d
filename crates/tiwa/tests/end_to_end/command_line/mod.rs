//! Tests that run the `tiwa` binary as a user does.

mod cluster;
mod devices;
mod faults;
mod full_disk;
mod local_state;
mod membership;
mod records;
mod releases;
mod reporter;
mod socks_proxy;
pub mod support;
