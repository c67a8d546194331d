//! The subcommands, and the input and output that they share.

pub mod cluster;
pub mod demo;
mod destination;
mod failure;
pub mod init;
mod input;
pub mod output;
pub mod records;
pub mod session;
