//! The faults of the full-size run.

use std::time::Duration;

use rand::RngExt;

use super::{Simulation, Statistics};
use crate::directory::{AUTHORITY_COUNT, PeerId};

/// A tenth of the peers leaves each hour.
const STEPS_PER_DEPARTURE_OF_ONE_PEER: usize = 360_000;

/// What the machines suffer during one period.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    pub has_churn: bool,
    /// The longest queue of the saturated machines, which are one in 8 and half of the authorities'.
    pub max_queue_delay_ms: u64,
    /// Whether one machine in 50 stalls for up to 9 s at a time, and loses links.
    pub has_starved_machines: bool,
}

/// What happened in one period.
pub(super) struct Summary {
    pub statistics: Statistics,
    pub handoff_count: usize,
    pub inclusion_delays: Vec<Duration>,
    pub packet_count: u64,
    pub byte_count: u64,
    pub handshake_count: u64,
    /// That of the median authority.
    pub authority_cpu_time: Duration,
}

impl Simulation {
    pub(super) fn run_period(&mut self, duration_s: usize, conditions: Conditions) -> Summary {
        for _ in 0..10 * duration_s {
            self.apply_conditions(conditions);
            self.run_step();
        }
        let authority_ids = self.directory.get_authorities().members.keys();
        let mut cpu_times =
            Vec::from_iter(authority_ids.map(|id| self.hosts[id.0 as usize].cpu_time));
        cpu_times.sort();
        self.hosts.iter_mut().for_each(|host| host.cpu_time = Duration::ZERO);
        Summary {
            statistics: std::mem::take(&mut self.statistics),
            handoff_count: std::mem::take(&mut self.handoffs.completed_count),
            inclusion_delays: std::mem::take(&mut self.handoffs.inclusion_delays),
            packet_count: std::mem::take(&mut self.transport.packet_count),
            byte_count: std::mem::take(&mut self.transport.byte_count),
            handshake_count: std::mem::take(&mut self.transport.handshake_count),
            authority_cpu_time: cpu_times[cpu_times.len() / 2],
        }
    }

    /// The machine has no authority.
    pub(super) fn kill_machine(&mut self) {
        let machine_count = self.transport.machines.len();
        (AUTHORITY_COUNT + 2..self.hosts.len())
            .step_by(machine_count)
            .for_each(|it| self.kill_host(it));
    }

    /// Cuts off or reconnects a fifth of the machines, with 3 authorities.
    pub(super) fn set_partition(&mut self, is_cut_off: bool) {
        self.transport
            .machines
            .iter_mut()
            .skip(1)
            .step_by(5)
            .for_each(|it| it.is_cut_off = is_cut_off);
    }

    fn apply_conditions(&mut self, conditions: Conditions) {
        let (now, rng) = (self.now, &mut self.rng);
        for (index, machine) in self.transport.machines.iter_mut().enumerate() {
            let is_saturated = index.is_multiple_of(if index < AUTHORITY_COUNT { 2 } else { 8 });
            let max_delay_ms = if is_saturated { conditions.max_queue_delay_ms as i64 } else { 0 };
            let step_ms = rng.random_range(-max_delay_ms / 10..=max_delay_ms / 10);
            let delay_ms = machine.load_delay.as_millis() as i64 + step_ms;
            machine.load_delay =
                Duration::from_millis(delay_ms.clamp(max_delay_ms / 4, max_delay_ms) as u64);
            machine.is_lossy = conditions.has_starved_machines && index % 50 == 7;
            if machine.is_lossy && now >= machine.stalled_until && rng.random_ratio(1, 120) {
                machine.stalled_until = now + Duration::from_millis(rng.random_range(1000..9000));
            }
        }
        let interval = STEPS_PER_DEPARTURE_OF_ONE_PEER / self.hosts.len();
        if conditions.has_churn && self.step_index.is_multiple_of(interval) {
            let index = self.rng.random_range(AUTHORITY_COUNT..self.hosts.len());
            self.kill_host(index);
            if self.directory.get_known_peer(PeerId(self.hosts.len() as u32 - 1)).is_some() {
                self.start_joiner();
            }
        }
    }
}
