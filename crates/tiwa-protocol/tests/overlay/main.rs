//! The overlay state machines, connected in memory.

mod circuits;
mod network;
mod robustness;
