//! The traffic that a link rate costs a storage peer.

use bytesize::ByteSize;
use tiwa_protocol::{
    directory::{Directory, LinkRate},
    overlay::{CELL_BYTES, RING_COUNT},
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

/// Returns the bytes a second that a storage peer sends on its ring links. It receives as many.
pub fn compute_cover_bytes_per_s(link_rate: LinkRate) -> u64 {
    2 * u64::from(RING_COUNT) * u64::from(link_rate.cells_per_s()) * CELL_BYTES as u64
}

/// Returns the ring traffic of 31 days, sent plus received, with packet overhead.
pub fn estimate_monthly_traffic(link_rate: LinkRate) -> ByteSize {
    ByteSize(estimate_cover_bytes(link_rate, DAYS_PER_MONTH * SECONDS_PER_DAY))
}

/// Returns the smallest `max_monthly_traffic` with which a peer can stay at the lowest link rate.
pub fn compute_min_traffic_cap(directory: &Directory) -> ByteSize {
    let [lowest_rate, _] = directory.get_link_rate_range();
    // The ledger sums the current day and the 31 before it.
    let cover_bytes = estimate_cover_bytes(lowest_rate, (DAYS_PER_MONTH + 1) * SECONDS_PER_DAY);
    ByteSize(cover_bytes + compute_departure_reserve(directory, 0))
}

/// Returns the smallest `max_bandwidth_mbit_s` with which a peer can hold the highest link rate.
pub fn compute_min_bandwidth_cap(directory: &Directory) -> u32 {
    let [_, highest_rate] = directory.get_link_rate_range();
    let bytes_per_s = add_packet_overhead(compute_cover_bytes_per_s(highest_rate));
    (bytes_per_s * (100 + BANDWIDTH_MARGIN_PERCENT)).div_ceil(100 * BYTES_PER_MEGABIT) as u32
}

/// Returns the message bytes a second that `megabits_per_s` carry after packet overhead.
pub(crate) fn compute_payload_rate(megabits_per_s: u32) -> u64 {
    u64::from(megabits_per_s) * BYTES_PER_MEGABIT * 100 / (100 + PACKET_OVERHEAD_PERCENT)
}

/// Returns the bytes a second at which strangers' directory traffic uses 2% of `monthly_cap`.
pub(crate) fn compute_unlisted_rate(monthly_cap: ByteSize) -> u64 {
    monthly_cap.as_u64() / 50 / (DAYS_PER_MONTH * SECONDS_PER_DAY)
}

/// Returns the bytes that leaving may take: relaying at the highest rate, and the store twice.
pub(crate) fn compute_departure_reserve(directory: &Directory, disk_bytes: u64) -> u64 {
    let [_, highest_rate] = directory.get_link_rate_range();
    estimate_cover_bytes(highest_rate, DEPARTURE_DURATION_S) + 2 * disk_bytes
}

pub(crate) fn add_packet_overhead(byte_count: u64) -> u64 {
    byte_count + byte_count * PACKET_OVERHEAD_PERCENT / 100
}

fn estimate_cover_bytes(link_rate: LinkRate, duration_s: u64) -> u64 {
    add_packet_overhead(2 * compute_cover_bytes_per_s(link_rate) * duration_s)
}
