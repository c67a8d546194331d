//! Load generator, fault injector, history checker and simulator for Tiwa.

pub mod checker;
pub mod history;
#[cfg(test)]
mod model;
