//! A peer's own failure detector, which runs only while the directory is stalled.

use std::{collections::BTreeMap, time::Duration};

use crate::{directory::PeerId, time::MonotonicTime};

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// The other holders then probe the peer too, and alert its successor.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(3);
/// As long as the directory takes to remove a peer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// A longer interval between ticks shows that this process was paused or starved.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Liveness {
    /// It has sent a message, and no later probe is overdue.
    Responsive,
    /// It has sent none, and no probe is overdue.
    Unknown,
    Suspected,
    Silent,
}

#[derive(Default)]
struct MonitoredPeer {
    heard_at: Option<MonotonicTime>,
    /// How long the current probe has been unanswered while this peer could have seen an answer.
    unanswered_for: Option<Duration>,
    next_ping_at: MonotonicTime,
    /// Whether a silent peer gets one more ping.
    is_ping_requested: bool,
}

/// The liveness of the holders of all of a peer's shards.
#[derive(Default)]
pub(in crate::handoff) struct PeerMonitor {
    peers: BTreeMap<PeerId, MonitoredPeer>,
    ticked_at: Option<MonotonicTime>,
}

impl PeerMonitor {
    pub fn record_message(&mut self, from: PeerId, now: MonotonicTime) {
        let peer = self.peers.entry(from).or_default();
        (peer.heard_at, peer.unanswered_for) = (Some(now), None);
    }

    /// Probes `peer_id` unless it has sent a message within `max_age`.
    pub(super) fn start_probe(&mut self, peer_id: PeerId, max_age: Duration, now: MonotonicTime) {
        let peer = self.peers.entry(peer_id).or_default();
        if peer.heard_at.is_none_or(|heard_at| now >= heard_at + max_age) {
            peer.unanswered_for.get_or_insert_default();
            peer.is_ping_requested = true;
        }
    }

    pub(super) fn get_liveness(&self, peer_id: PeerId) -> Liveness {
        let Some(peer) = self.peers.get(&peer_id) else { return Liveness::Unknown };
        match peer.unanswered_for {
            Some(duration) if duration >= SILENCE_TIMEOUT => Liveness::Silent,
            Some(duration) if duration >= SUSPICION_TIMEOUT => Liveness::Suspected,
            _ if peer.heard_at.is_some() => Liveness::Responsive,
            _ => Liveness::Unknown,
        }
    }

    pub fn is_unresponsive(&self, peer_id: PeerId) -> bool {
        self.get_liveness(peer_id) >= Liveness::Suspected
    }

    /// Returns the peers to ping. No probe ages or repeats while this peer `is_backlogged`.
    pub fn poll_pings(&mut self, is_backlogged: bool, now: MonotonicTime) -> Vec<PeerId> {
        let interval = now.duration_since(self.ticked_at.replace(now).unwrap_or(now));
        let mut recipients = Vec::new();
        if is_backlogged || interval > MAX_TICK_INTERVAL {
            return recipients;
        }
        for (&peer_id, peer) in &mut self.peers {
            let Some(unanswered_for) = &mut peer.unanswered_for else { continue };
            *unanswered_for += interval;
            if (peer.is_ping_requested || *unanswered_for < SILENCE_TIMEOUT)
                && now >= peer.next_ping_at
            {
                (peer.next_ping_at, peer.is_ping_requested) = (now + PING_INTERVAL, false);
                recipients.push(peer_id);
            }
        }
        recipients
    }
}

#[cfg(test)]
mod tests {
    use super::{Liveness::*, *};

    const PEER: PeerId = PeerId(1);

    fn get_time(second: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_secs(second))
    }

    /// Ticks at each of `seconds`, and returns the number of pings and the final liveness.
    fn run_ticks(
        monitor: &mut PeerMonitor,
        seconds: impl IntoIterator<Item = u64>,
        is_backlogged: bool,
    ) -> (usize, Liveness) {
        let pings = seconds.into_iter().map(|it| monitor.poll_pings(is_backlogged, get_time(it)));
        (pings.flatten().count(), monitor.get_liveness(PEER))
    }

    #[test]
    fn silent_peer_gets_one_ping_for_each_probe_and_is_responsive_after_any_message() {
        let mut monitor = PeerMonitor::default();
        monitor.start_probe(PEER, Duration::ZERO, get_time(0));
        assert_eq!(run_ticks(&mut monitor, 0..3, false), (3, Unknown));
        assert_eq!(run_ticks(&mut monitor, 3..15, false), (12, Suspected));
        assert_eq!(run_ticks(&mut monitor, 15..60, false), (0, Silent));
        monitor.start_probe(PEER, Duration::ZERO, get_time(60));
        assert_eq!(run_ticks(&mut monitor, 60..70, false), (1, Silent));
        monitor.record_message(PEER, get_time(70));
        monitor.start_probe(PEER, Duration::from_secs(5), get_time(70));
        assert_eq!(run_ticks(&mut monitor, 70..99, false), (0, Responsive));
    }

    #[test]
    fn backlogged_or_paused_peer_sends_no_ping_and_suspects_nobody() {
        let mut monitor = PeerMonitor::default();
        monitor.start_probe(PEER, Duration::ZERO, get_time(0));
        assert_eq!(run_ticks(&mut monitor, 0..100, true), (0, Unknown));
        assert_eq!(run_ticks(&mut monitor, [200, 300], false), (0, Unknown));
    }
}
