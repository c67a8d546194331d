//! Measures how long an authority's messages wait in queues, which its timeouts must allow for.
//!
//! The samples are the clock polls. They share their links with consensus, so they also wait behind
//! its messages. See `journal/directory-at-4000-peers.md`.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tiwa_crypto::hash::Digest;

use super::context::Context;
use crate::{directory::PeerId, time::MonotonicTime};

/// The fixed timeouts cover a round trip of this length.
const UNQUEUED_ROUND_TRIP: Duration = Duration::from_millis(150);
/// Bounds the time that a failed proposer costs after an outlier.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(6);
/// A poll starts every 5 s.
const MAX_OPEN_POLLS: usize = 3;

#[derive(Default)]
pub(super) struct RoundTrips {
    /// The nonce, the start and the responders of each poll that a quorum has not answered.
    polls: VecDeque<(Digest, MonotonicTime, BTreeSet<PeerId>)>,
    /// The excess of the latest round trip to a quorum. Faulty authorities can raise it only to that
    /// of the slowest honest one.
    pub queue_delay: Duration,
}

impl RoundTrips {
    pub fn record_request(&mut self, nonce: Digest, now: MonotonicTime) {
        if self.polls.len() == MAX_OPEN_POLLS {
            self.polls.pop_front();
        }
        self.polls.push_back((nonce, now, BTreeSet::new()));
    }

    pub fn record_reply(&mut self, context: &Context, sender: PeerId, nonce: Digest) {
        let Some(index) = self.polls.iter().position(|poll| poll.0 == nonce) else { return };
        let (_, started_at, responders) = &mut self.polls[index];
        responders.insert(sender);
        if responders.len() + 1 >= context.directory.get_authorities().get_quorum() {
            let round_trip = context.now.duration_since(*started_at);
            self.queue_delay = round_trip.saturating_sub(UNQUEUED_ROUND_TRIP).min(MAX_QUEUE_DELAY);
            self.polls.drain(..=index);
        }
    }
}
