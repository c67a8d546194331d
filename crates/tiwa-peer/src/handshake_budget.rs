//! Bounds the QUIC handshakes that others can start, which the link loop must compute.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use tiwa_protocol::{link::SourceId, time::MonotonicTime};

use crate::connection_pool::compute_source_id;

const PERIOD: Duration = Duration::from_secs(1);
/// The address of a listed peer may always start this many in a period. No other may start more.
const MAX_PER_SOURCE: usize = 16;
/// Listed addresses may start further ones up to this total, because peers can share an address.
const MAX_LISTED: usize = 256;
/// A peer's connections can come from another address than the one that it advertises.
const MAX_UNLISTED: usize = 64;

#[derive(Default)]
pub struct HandshakeBudget {
    period_end: MonotonicTime,
    source_counts: BTreeMap<SourceId, usize>,
    /// Of unlisted addresses, and of listed ones.
    total_counts: [usize; 2],
}

impl HandshakeBudget {
    /// Returns whether `source_ip` may start a handshake, and counts it.
    pub fn admit_handshake(
        &mut self,
        source_ip: IpAddr,
        is_listed: bool,
        now: MonotonicTime,
    ) -> bool {
        if now >= self.period_end {
            *self = Self { period_end: now + PERIOD, ..Self::default() };
        }
        let source_id = compute_source_id(source_ip);
        let source_count = self.source_counts.get(&source_id).copied().unwrap_or(0);
        let total_count = &mut self.total_counts[usize::from(is_listed)];
        let is_admitted = match is_listed {
            true => source_count < MAX_PER_SOURCE || *total_count < MAX_LISTED,
            false => source_count < MAX_PER_SOURCE && *total_count < MAX_UNLISTED,
        };
        if is_admitted {
            *total_count += 1;
            self.source_counts.insert(source_id, source_count + 1);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_bounded_and_leaves_a_listed_address_its_share() {
        let mut budget = HandshakeBudget::default();
        let mut count_admitted = |host, is_listed, time_s| {
            let (ip, now) = (IpAddr::from([192, 0, 2, host]), MonotonicTime(PERIOD * time_s));
            (0..1000).filter(|_| budget.admit_handshake(ip, is_listed, now)).count()
        };
        let unlisted_counts = [1, 2, 3, 4, 5].map(|host| count_admitted(host, false, 0));
        assert_eq!(unlisted_counts, [16, 16, 16, 16, 0]);
        assert_eq!([6, 7].map(|host| count_admitted(host, true, 0)), [256, 16]);
        assert_eq!(count_admitted(5, false, 1), 16);
    }
}
