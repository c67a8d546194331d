//! The CPU and network counters of the whole machine.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};

use super::{add_counters, subtract_counters};
use crate::run::usage::read_cpu_ticks;

/// The kernel's counters, or their growth in one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineTotals {
    /// The ticks of all cores: in user mode, in the kernel, idle with pending disk I/O, otherwise
    /// idle, and taken by the hypervisor.
    pub cpu_ticks: [u64; 5],
    /// The ticks of this process.
    pub lab_cpu_ticks: u64,
    /// The datagrams that a full receive buffer dropped.
    pub dropped_datagram_count: u64,
    /// The bytes and the packets that the busiest interface sent, and the packets that its queue dropped.
    pub interface_counters: [u64; 3],
    /// The length of the period.
    pub duration_ms: u64,
}

impl MachineTotals {
    /// Returns zeros for the counters that the system lacks.
    pub fn read_counters() -> Self {
        let [stat, snmp, devices] = ["/proc/stat", "/proc/net/snmp", "/proc/net/dev"]
            .map(|path| fs::read_to_string(path).unwrap_or_default());
        let lab_cpu_ticks = read_cpu_ticks(Path::new("/proc/self")).unwrap_or(0);
        let interface_counters = parse_interfaces(&devices);
        Self { lab_cpu_ticks, interface_counters, ..Self::parse_counters(&stat, &snmp) }
    }

    fn parse_counters(stat: &str, snmp: &str) -> Self {
        let mut fields = stat.split_whitespace().skip(1).map(|field| field.parse().unwrap_or(0));
        let [user, nice, system, idle, iowait, irq, softirq, steal] =
            std::array::from_fn(|_| fields.next().unwrap_or(0u64));
        let mut rows = snmp.lines().filter(|line| line.starts_with("Udp:"));
        let [names, values] = [(); 2].map(|()| rows.next().unwrap_or_default().split_whitespace());
        let dropped_count = names.zip(values).find(|&(name, _)| name == "RcvbufErrors");
        Self {
            cpu_ticks: [user + nice, system + irq + softirq, iowait, idle, steal],
            dropped_datagram_count: dropped_count.map_or(0, |(_, text)| text.parse().unwrap_or(0)),
            ..Self::default()
        }
    }

    pub fn subtract_totals(&self, previous: &Self, duration_ms: u64) -> Self {
        Self {
            duration_ms,
            interface_counters: subtract_counters(
                self.interface_counters,
                previous.interface_counters,
            ),
            lab_cpu_ticks: self.lab_cpu_ticks.saturating_sub(previous.lab_cpu_ticks),
            cpu_ticks: subtract_counters(self.cpu_ticks, previous.cpu_ticks),
            dropped_datagram_count: (self.dropped_datagram_count)
                .saturating_sub(previous.dropped_datagram_count),
        }
    }

    pub fn add_totals(&mut self, other: &Self) {
        add_counters(&mut self.cpu_ticks, &other.cpu_ticks);
        add_counters(&mut self.interface_counters, &other.interface_counters);
        self.lab_cpu_ticks = self.lab_cpu_ticks.saturating_add(other.lab_cpu_ticks);
        self.duration_ms = self.duration_ms.saturating_add(other.duration_ms);
        self.dropped_datagram_count =
            self.dropped_datagram_count.saturating_add(other.dropped_datagram_count);
    }
}

/// A tunnel's traffic also crosses the interface below it, so only the one with most packets counts.
fn parse_interfaces(devices: &str) -> [u64; 3] {
    let rows = devices.lines().filter_map(|line| {
        let (_, fields) = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?;
        let fields: Vec<_> = fields.split_whitespace().map_while(|it| it.parse().ok()).collect();
        Some([*fields.get(8)?, *fields.get(9)?, *fields.get(11)?])
    });
    rows.max_by_key(|&[_, packet_count, _]| packet_count).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busiest_interface_other_than_loopback_counts() {
        let devices = "Inter-| Receive | Transmit\n   lo: 0 0 0 0 0 0 0 0 900 90 0 0\n\
                       eth0: 0 0 0 0 0 0 0 0 800 4 0 0\ntun0: 1 2 3 4 5 6 7 8 700 70 0 9\n";
        assert_eq!(parse_interfaces(devices), [700, 70, 9]);
    }

    #[test]
    fn counters_are_grouped_by_what_the_cores_did() {
        let stat = "cpu  1 2 40 800 16 100 200 7 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n";
        let snmp = "Udp: InDatagrams RcvbufErrors\nUdp: 90 6\nUdpLite: RcvbufErrors\nUdpLite: 1\n";
        let expected = MachineTotals {
            cpu_ticks: [3, 340, 16, 800, 7],
            dropped_datagram_count: 6,
            ..MachineTotals::default()
        };
        assert_eq!(MachineTotals::parse_counters(stat, snmp), expected);
        assert_eq!(MachineTotals::parse_counters("", ""), MachineTotals::default());
    }
}
