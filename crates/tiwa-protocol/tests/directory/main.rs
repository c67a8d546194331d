//! Tests of the directory: its rules without consensus, and its nodes on a seeded network.

mod checker;
mod client_sync;
mod consensus;
mod failure_detection;
mod fixture;
mod governance;
mod hidden_lock;
mod liar;
mod measurements;
mod network;
mod relaying;
mod rules;
