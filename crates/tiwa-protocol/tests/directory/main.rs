//! Tests of the directory: its rules without consensus, and its nodes on a seeded network.

mod abandonment;
mod capacity;
mod checker;
mod checkpoints;
mod client_sync;
mod consensus;
mod departures;
mod failure_detection;
mod fixture;
mod format_v1;
mod governance;
mod hidden_lock;
mod known_issues;
mod liar;
mod link_outages;
mod link_rate;
mod long_churn;
mod measurements;
mod network;
mod network_time;
mod recovery;
mod relay_core;
mod relaying;
mod restores;
mod roles;
mod rules;
