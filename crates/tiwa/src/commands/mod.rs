//! The subcommands, and the input and output that they share.

mod arrival_command;
pub mod check_in;
pub mod check_in_key;
pub mod cluster;
mod collection_queue;
pub mod consent;
pub mod contacts;
pub mod data_loss;
pub mod demo;
mod destination;
pub mod device;
pub mod failure;
pub mod inbox;
pub mod init;
mod input;
pub mod manual;
pub mod operator;
pub mod output;
pub mod phrase_change;
pub mod profile;
mod progress;
pub mod put;
pub mod records;
pub mod release;
pub mod release_lock;
mod release_terms;
pub mod reminders;
pub mod session;
pub mod tokens;

pub use crate::deadline;
