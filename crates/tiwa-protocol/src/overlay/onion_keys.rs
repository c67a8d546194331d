//! A relay's valid onion keys, each with a filter for repeated create cells.

use std::collections::BTreeSet;

use tiwa_crypto::{
    hash::hash_value,
    onion::{CircuitBinding, OnionPublicKey, OnionSecretKey},
};

use super::{
    cell::CellBody,
    hop::{Hop, Instruction},
};

/// A filter remembers at least this many circuits, which is 290 a second for a key's hour.
const GENERATION_CAPACITY: usize = 1 << 20;

#[derive(Default)]
pub(super) struct OnionKeys(Vec<(OnionPublicKey, OnionSecretKey, ReplayFilter)>);

#[derive(Default)]
struct ReplayFilter {
    current: BTreeSet<u64>,
    previous: BTreeSet<u64>,
}

impl OnionKeys {
    /// Replaces the keys. Those that stay keep their filters.
    pub fn set_keys(&mut self, keys: &[OnionSecretKey]) {
        let mut previous = std::mem::take(&mut self.0);
        for key in keys {
            let public_key = key.public_key();
            let entry = previous.iter_mut().find(|entry| entry.0 == public_key);
            let filter = entry.map(|entry| std::mem::take(&mut entry.2)).unwrap_or_default();
            self.0.push((public_key, key.clone(), filter));
        }
    }

    /// Tries the keys from last to first. Returns `None` if none fits, or the cell is a replay.
    pub fn open_create_cell(
        &mut self,
        body: &CellBody,
        is_from_guard: bool,
    ) -> Option<(Hop, Instruction)> {
        self.0.iter_mut().rev().find_map(|(_, key, filter)| {
            let opened = Hop::open_create_cell(body, is_from_guard, key).ok();
            opened.filter(|(hop, _)| filter.insert_binding(hop.binding()))
        })
    }
}

impl ReplayFilter {
    /// Records `binding`, and returns whether it is new.
    fn insert_binding(&mut self, binding: &CircuitBinding) -> bool {
        if self.current.len() == GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        let tag = hash_value("tiwa/1/replay-tag", binding).to_u64();
        !self.previous.contains(&tag) && self.current.insert(tag)
    }
}
