//! The traffic that the padded links cost a leaf or a relay.

use bytesize::ByteSize;
use tiwa_protocol::{
    directory::{Directory, LinkRate, PeerClass},
    overlay::{CoreShape, PACKET_BYTES, Topology},
};

pub(crate) const SECONDS_PER_DAY: u64 = 86_400;
/// The longest billing period.
pub(crate) const DAYS_PER_MONTH: u64 = 31;

/// An allowance for packet headers, acknowledgements and retransmissions, which no socket reports.
const PACKET_OVERHEAD_PERCENT: u64 = 10;
/// What a bandwidth cap must leave for guards, repair, the directory and lingering links.
const BANDWIDTH_MARGIN_PERCENT: u64 = 50;
const BYTES_PER_MEGABIT: u64 = 125_000;
/// The time for which a leaving peer's traffic is reserved.
const DEPARTURE_DURATION_S: u64 = 3600;

/// The padded traffic of one class of peers in one epoch.
#[derive(Clone, Copy)]
pub struct TrafficEstimate {
    shape: CoreShape,
    class: PeerClass,
    level_range: [LinkRate; 2],
}

impl TrafficEstimate {
    /// Estimates for the class that a joining volunteer can expect.
    pub fn new(directory: &Directory) -> Self {
        Self::from_topology(directory, &Topology::new(directory))
    }

    /// The same, with the `topology` of `directory`.
    pub(crate) fn from_topology(directory: &Directory, topology: &Topology) -> Self {
        let (shape, level_range) = (topology.shape(), directory.get_link_rate_range());
        Self { shape, class: shape.get_volunteer_class(), level_range }
    }

    /// Estimates for `class` instead.
    pub fn with_class(self, class: PeerClass) -> Self {
        Self { class, ..self }
    }

    /// Returns the bytes a second that the peer sends at `level`.
    pub fn compute_sent_bytes_per_s(self, level: LinkRate) -> u64 {
        self.compute_bytes_per_s(level)[0]
    }

    /// Returns the traffic of 31 days at `level`, sent plus received, with packet overhead.
    pub fn compute_monthly_traffic(self, level: LinkRate) -> ByteSize {
        ByteSize(self.compute_total_bytes(level, DAYS_PER_MONTH * SECONDS_PER_DAY))
    }

    /// Returns the smallest `max_monthly_traffic` with which the peer can stay at the lowest level.
    pub fn compute_min_traffic_cap(self) -> ByteSize {
        // The ledger sums the current day and the 31 before it.
        let duration_s = (DAYS_PER_MONTH + 1) * SECONDS_PER_DAY;
        let padded_bytes = self.compute_total_bytes(self.level_range[0], duration_s);
        ByteSize(padded_bytes + self.compute_departure_reserve(0))
    }

    /// Returns the smallest `max_bandwidth_mbit_s` with which the peer can hold the highest level.
    pub fn compute_min_bandwidth_cap(self) -> u32 {
        let [sent, received] = self.compute_bytes_per_s(self.level_range[1]);
        let bytes_per_s = add_packet_overhead(sent.max(received));
        (bytes_per_s * (100 + BANDWIDTH_MARGIN_PERCENT)).div_ceil(100 * BYTES_PER_MEGABIT) as u32
    }

    /// Returns the bytes that leaving may take: the links at the highest level, and the store twice.
    pub(crate) fn compute_departure_reserve(self, disk_bytes: u64) -> u64 {
        self.compute_total_bytes(self.level_range[1], DEPARTURE_DURATION_S) + 2 * disk_bytes
    }

    fn compute_bytes_per_s(self, level: LinkRate) -> [u64; 2] {
        self.shape.compute_padded_cells(self.class, level).map(|count| count * PACKET_BYTES as u64)
    }

    fn compute_total_bytes(self, level: LinkRate, duration_s: u64) -> u64 {
        add_packet_overhead(self.compute_bytes_per_s(level).iter().sum::<u64>() * duration_s)
    }
}

/// Returns the message bytes a second that `megabits_per_s` carry after packet overhead.
pub(crate) fn compute_payload_rate(megabits_per_s: u32) -> u64 {
    u64::from(megabits_per_s) * BYTES_PER_MEGABIT * 100 / (100 + PACKET_OVERHEAD_PERCENT)
}

/// Returns the bytes a second at which strangers' directory traffic uses 2% of `monthly_cap`.
pub(crate) fn compute_unlisted_rate(monthly_cap: ByteSize) -> u64 {
    monthly_cap.as_u64() / 50 / (DAYS_PER_MONTH * SECONDS_PER_DAY)
}

pub(crate) fn add_packet_overhead(byte_count: u64) -> u64 {
    byte_count + byte_count * PACKET_OVERHEAD_PERCENT / 100
}
