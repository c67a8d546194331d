//! A bounded set of connections, shared fairly among source addresses.
//!
//! One address may be a Tor exit or a NAT with many users, so it may take every free slot. When none
//! is free, a new connection displaces one of the address that has the most.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::{Arc, LazyLock, Mutex, MutexGuard},
};

use tiwa_protocol::link::SourceId;
use tiwa_transport::Throttle;
use tokio::sync::oneshot;

/// What one address may send and receive together, on all its connections of a pool: 400 Mbit/s.
const SOURCE_BYTES_PER_S: u64 = 50_000_000;
/// One IPv6 customer commonly has all addresses under a prefix of this length.
const IPV6_PREFIX_BITS: u32 = 48;

/// Hashes `address` under a key that exists only in this process.
pub fn compute_source_id(address: IpAddr) -> SourceId {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    SourceId(match address.to_canonical() {
        IpAddr::V4(address) => HASHER.hash_one(address),
        IpAddr::V6(address) => HASHER.hash_one(address.to_bits() >> (128 - IPV6_PREFIX_BITS)),
    })
}

#[derive(Clone)]
pub struct ConnectionPool {
    max_slot_count: usize,
    state: Arc<Mutex<PoolState>>,
}

#[derive(Default)]
struct PoolState {
    sources: HashMap<SourceId, Source>,
    slot_count: usize,
    next_slot_id: u64,
}

struct Source {
    /// Dropping a sender evicts its slot.
    slots: BTreeMap<u64, oneshot::Sender<()>>,
    throttle: Arc<Throttle>,
}

/// Dropping it frees the slot.
pub struct Slot {
    /// Shared by the slots of one source.
    pub throttle: Arc<Throttle>,
    pool: ConnectionPool,
    key: (SourceId, u64),
    eviction: oneshot::Receiver<()>,
}

impl ConnectionPool {
    pub fn new(max_slot_count: usize) -> Self {
        Self { max_slot_count, state: Arc::default() }
    }

    /// Returns `None` if the pool is full and no source has 2 slots more than `source_id`.
    pub fn acquire_slot(&self, source_id: SourceId) -> Option<Slot> {
        let mut state = self.lock_state();
        if state.slot_count >= self.max_slot_count {
            let own_count = state.sources.get(&source_id).map_or(0, |source| source.slots.len());
            let (&largest_id, largest) = (state.sources.iter())
                .max_by_key(|(_, source)| source.slots.len())
                .filter(|(_, source)| source.slots.len() > own_count + 1)?;
            // The newest goes, so a flood does not displace earlier users of the same address.
            let newest_id = *largest.slots.last_key_value()?.0;
            state.remove_slot((largest_id, newest_id));
        }
        let ((sender, eviction), slot_id) = (oneshot::channel(), state.next_slot_id);
        state.next_slot_id += 1;
        state.slot_count += 1;
        let source = state.sources.entry(source_id).or_insert_with(|| Source {
            slots: BTreeMap::new(),
            throttle: Arc::new(Throttle::new(SOURCE_BYTES_PER_S)),
        });
        source.slots.insert(slot_id, sender);
        let throttle = source.throttle.clone();
        Some(Slot { throttle, pool: self.clone(), key: (source_id, slot_id), eviction })
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl PoolState {
    fn remove_slot(&mut self, (source_id, slot_id): (SourceId, u64)) {
        let Some(source) = self.sources.get_mut(&source_id) else { return };
        self.slot_count -= usize::from(source.slots.remove(&slot_id).is_some());
        if source.slots.is_empty() {
            self.sources.remove(&source_id);
        }
    }
}

impl Slot {
    /// Runs `task`. Returns `None` if the slot is evicted first, and must then not be called again.
    pub async fn run_task<T>(&mut self, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.eviction => None,
            output = task => Some(output),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.lock_state().remove_slot(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_address_may_fill_the_pool_but_yields_an_equal_share() {
        let pool = ConnectionPool::new(6);
        let acquire_slots = |addresses: [&str; 2]| -> Vec<_> {
            let source_ids = addresses.map(|text| compute_source_id(text.parse().unwrap()));
            source_ids.repeat(10).into_iter().filter_map(|id| pool.acquire_slot(id)).collect()
        };
        let mut first_slots = acquire_slots(["2001:db8:0:1::1", "2001:db8:0:2::2"]);
        let second_slots = acquire_slots(["192.0.2.1", "::ffff:192.0.2.1"]);
        assert_eq!((first_slots.len(), second_slots.len()), (6, 3));
        for (index, slot) in first_slots.iter_mut().enumerate() {
            assert_eq!(slot.run_task(async {}).await.is_some(), index < 3);
        }
        drop((first_slots, second_slots));
        assert_eq!(acquire_slots(["192.0.2.2"; 2]).len(), 6);
        assert!(pool.lock_state().sources.is_empty());
    }
}
