//! Detects repeated create cells.

use std::collections::BTreeSet;

use tiwa_crypto::{hash::hash_value, onion::CircuitBinding};

/// The filter remembers between one and two times this many circuits.
const GENERATION_CAPACITY: usize = 1 << 18;

#[derive(Default)]
pub(super) struct ReplayFilter {
    current: BTreeSet<u64>,
    previous: BTreeSet<u64>,
}

impl ReplayFilter {
    /// Records `binding`, and returns whether it is new.
    pub fn insert_binding(&mut self, binding: &CircuitBinding) -> bool {
        if self.current.len() == GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        let tag = hash_value("tiwa/1/replay-tag", binding).to_u64();
        !self.previous.contains(&tag) && self.current.insert(tag)
    }
}
