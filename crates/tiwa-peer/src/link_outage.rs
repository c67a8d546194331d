//! Detects that a storage peer follows the directory, but can open no overlay link.
//!
//! Overlay links use UDP. The peer still answers probes over TCP, so no other peer reports it.

use tiwa_protocol::directory::{PeerInfo, Role};

use crate::peer_view::PeerView;

/// 12 s of the overlay's maintenance. Checks are counted, not timed, so that a pause is no outage.
const OUTAGE_CHECK_COUNT: u32 = 30;
/// Two idle epochs. A peer that gets none is cut off entirely, which the other peers detect.
const MAX_CHECKS_PER_EPOCH: u32 = 15;

#[derive(Clone, Copy)]
pub enum LinkState {
    /// A link is open, or the peer is a guard and so has no seat.
    Usable,
    /// The directory assigns no link to a reachable peer.
    Unassigned,
    Closed,
}

impl LinkState {
    pub fn from_view(view: &PeerView, has_open_link: bool) -> Self {
        let mut remotes = view.links.iter().flat_map(|it| view.directory.get_peer(it.remote_id));
        if has_open_link || view.get_role() == Some(Role::Guard) {
            Self::Usable
        } else if remotes.any(PeerInfo::is_reachable) {
            Self::Closed
        } else {
            Self::Unassigned
        }
    }
}

#[derive(Default)]
pub struct LinkOutageDetector {
    epoch: u64,
    checks_since_epoch: u32,
    failed_check_count: u32,
}

impl LinkOutageDetector {
    /// Returns whether the peer has an outage, or `None` while that is undecided.
    pub fn check_links(&mut self, state: LinkState, epoch: u64) -> Option<bool> {
        self.checks_since_epoch =
            if epoch == self.epoch { self.checks_since_epoch.saturating_add(1) } else { 0 };
        self.epoch = epoch;
        self.failed_check_count = match state {
            LinkState::Closed if self.checks_since_epoch <= MAX_CHECKS_PER_EPOCH => {
                self.failed_check_count.saturating_add(1)
            }
            _ => 0,
        };
        match state {
            LinkState::Usable => Some(false),
            _ => (self.failed_check_count >= OUTAGE_CHECK_COUNT).then_some(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{LinkState::*, *};

    #[test]
    fn outage_needs_30_checks_with_closed_links_and_an_advancing_directory() {
        let mut detector = LinkOutageDetector::default();
        for index in 0..100 {
            assert_eq!(detector.check_links(Unassigned, index), None);
        }
        for _ in 0..100 {
            assert_eq!(detector.check_links(Closed, 100), None);
        }
        for index in 0..100 {
            let expected = (index >= 29).then_some(true);
            assert_eq!(detector.check_links(Closed, 101 + index / 8), expected);
        }
        assert_eq!(detector.check_links(Usable, 200), Some(false));
        assert_eq!(detector.check_links(Closed, 201), None);
    }
}
