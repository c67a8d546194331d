//! The overlay state machines, connected in memory.

mod circuits;
mod fairness;
mod network;
mod robustness;
