//! The overlay state machines, connected in memory.

mod circuits;
mod directory_updates;
mod early_replies;
mod fairness;
mod frame_codec;
mod known_issues;
mod network;
mod padded_links;
mod paths;
mod robustness;
