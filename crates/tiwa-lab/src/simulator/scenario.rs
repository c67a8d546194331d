//! The parameters of one run. Each seed enables a different subset of the faults, because a run
//! with all of them rarely gets far enough to expose any one.

use std::time::Duration;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};

use super::{Lie, SeededRng};

/// Most faulty members with which operations make progress and saved writes are durable.
pub(super) const PROGRESS_FAULT_BUDGET: usize = 2;
/// Longer than a client's stall timeout and a member's retention of superseded versions.
pub(super) const LONG_DELAY: Duration = Duration::from_secs(40);

/// Determines one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the keys, the workload and the schedule.
    pub seed: u64,
    /// The number of records that the clients share.
    pub record_count: usize,
    /// The number of operations before the final reads.
    pub operation_count: usize,
    /// Longest delay between two operations of one client.
    pub max_idle_time: Duration,
    /// That a write has more than one stripe.
    pub multi_stripe_probability: f64,
    /// That an operation is given a crash point.
    pub client_crash_probability: f64,
    /// That a peer, faulty or not, crashes in a batch of requests and restarts soon after.
    pub peer_crash_probability: f64,
    /// Applies to every message.
    pub network: NetworkConditions,
    /// One for each faulty member, so at most 9.
    pub peer_faults: Vec<PeerFault>,
}

/// The probabilities of what happens to a message.
#[derive(Clone, Copy, Debug)]
pub struct NetworkConditions {
    /// That it never arrives.
    pub loss_probability: f64,
    /// That it arrives twice.
    pub duplicate_probability: f64,
    /// That it takes up to 40 s.
    pub long_delay_probability: f64,
}

/// A lasting fault of one member.
#[derive(Clone, Debug, PartialEq)]
pub enum PeerFault {
    /// It stops and does not restart.
    Down {
        /// The number of request batches that it handles first.
        after_batch_count: u32,
    },
    /// Some of its syncs fail, and it keeps running.
    FailingSync,
    /// Its store acknowledges a sync before the writes are durable.
    DeferredSync {
        /// That the writes become durable in each second.
        flush_probability: f64,
    },
    /// It deviates from the protocol.
    Lying {
        /// The deviations that it chooses from.
        lies: Vec<Lie>,
        /// That it applies one of `lies` to a request.
        probability: f64,
    },
}

impl Scenario {
    /// Draws a scenario with up to 2 faulty members, or 3 that are down, or 4 that lie.
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut SeededRng::seed_from_u64(seed);
        // The run itself uses stream 0.
        rng.set_stream(1);
        let peer_faults = match rng.random_range(0..10) {
            0 => Vec::new(),
            1 => vec![PeerFault::generate(rng)],
            2 => (0..3).map(|_| PeerFault::generate_down(rng)).collect(),
            3 => (0..4).map(|_| PeerFault::generate_lying(rng)).collect(),
            4 | 5 => vec![PeerFault::generate_lying(rng); 4],
            6 | 7 => vec![PeerFault::generate(rng); 2],
            _ => (0..2).map(|_| PeerFault::generate(rng)).collect(),
        };
        Self {
            seed,
            record_count: choose_value(&[1, 1, 2], rng),
            operation_count: rng.random_range(8..=40),
            max_idle_time: Duration::from_millis(choose_value(&[50, 1_000, 10_000, 90_000], rng)),
            multi_stripe_probability: choose_value(&[0.0, 0.0, 0.3], rng),
            client_crash_probability: choose_value(&[0.0, 0.1, 0.5], rng),
            peer_crash_probability: choose_value(&[0.0, 0.01, 0.04], rng),
            network: NetworkConditions {
                loss_probability: choose_value(&[0.0, 0.02, 0.15], rng),
                duplicate_probability: choose_value(&[0.0, 0.1], rng),
                long_delay_probability: choose_value(&[0.0, 0.05], rng),
            },
            peer_faults,
        }
    }

    pub(super) fn is_progress_promised(&self) -> bool {
        self.peer_faults.len() <= PROGRESS_FAULT_BUDGET
    }

    /// More than 2 liars can destroy a saved version, by signing receipts without storing it.
    pub(super) fn is_durability_promised(&self) -> bool {
        let is_lying = |fault: &&PeerFault| matches!(fault, PeerFault::Lying { .. });
        self.peer_faults.iter().filter(is_lying).count() <= PROGRESS_FAULT_BUDGET
    }
}

impl NetworkConditions {
    /// Returns the delay of each copy of a message that arrives: none, one or two.
    pub(super) fn draw_delays(&self, latency: Duration, rng: &mut SeededRng) -> Vec<Duration> {
        if rng.random_bool(self.loss_probability) {
            return Vec::new();
        }
        let copy_count = 1 + usize::from(rng.random_bool(self.duplicate_probability));
        let draw_delay = |_| {
            let is_long = rng.random_bool(self.long_delay_probability);
            latency + if is_long { LONG_DELAY } else { latency }.mul_f64(rng.random())
        };
        (0..copy_count).map(draw_delay).collect()
    }
}

impl PeerFault {
    fn generate(rng: &mut SeededRng) -> Self {
        match rng.random_range(0..8) {
            0 => Self::generate_down(rng),
            1 => Self::FailingSync,
            2 => Self::DeferredSync { flush_probability: 0.1 },
            _ => Self::generate_lying(rng),
        }
    }

    fn generate_down(rng: &mut SeededRng) -> Self {
        Self::Down { after_batch_count: rng.random_range(0..30) }
    }

    fn generate_lying(rng: &mut SeededRng) -> Self {
        let lie_count = choose_value(&[1, 1, 2, 4, Lie::ALL.len()], rng);
        Self::Lying {
            lies: Lie::ALL.sample(rng, lie_count).copied().collect(),
            probability: choose_value(&[0.3, 0.7, 1.0, 1.0], rng),
        }
    }
}

/// Returns a random element of `values`, which must not be empty.
pub(super) fn choose_value<T: Copy>(values: &[T], rng: &mut SeededRng) -> T {
    *values.choose(rng).expect("values is not empty")
}
