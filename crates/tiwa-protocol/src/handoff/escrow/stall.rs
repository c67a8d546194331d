//! One holder's view of a shard while the directory is stalled: who holds each index, and who answers.

use std::{collections::BTreeSet, time::Duration};

use rand::RngExt;
use tiwa_crypto::secret::Secret;

use super::{
    liveness::Liveness,
    replica::Replica,
    succession::{Holders, Succession, count_escrow_candidates},
};
use crate::{
    directory::PeerId, handoff::context::Context, placement::Configuration, time::MonotonicTime,
};

/// Each holder polls one other at a time, so somebody polls each holder this often.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// Limits a peer to 5 polls a second. In a large network each one opens a connection.
const POLL_INTERVAL_PER_SHARD: Duration = Duration::from_millis(200);
/// A poll or another holder's suspicion starts a probe unless the peer's latest message is newer than this.
const MAX_MESSAGE_AGE: Duration = Duration::from_secs(1);

pub(super) struct Stall {
    succession: Succession,
    /// The candidates that `succession` has for each index.
    candidate_count: usize,
    /// Treats silent peers as absent. Only these holders get shares.
    pub holders: Holders,
    /// Treats suspected peers as absent too, so a successor is probed and alerted before it is needed.
    pub expected_holders: Holders,
    pub mask_secret: Secret,
    pub replica: Option<Replica>,
    next_poll_at: MonotonicTime,
}

/// Returns how often a peer with `shard_count` shards polls a holder of each.
pub fn compute_poll_interval(shard_count: usize) -> Duration {
    MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_SHARD * shard_count as u32)
}

impl Stall {
    pub fn new(context: &mut Context, active: &Configuration) -> Self {
        // Every shard's stall starts in the same tick.
        let delay = compute_poll_interval(context.shared.shard_count).mul_f64(context.rng.random());
        let mut stall = Self {
            succession: Succession::from_members(active),
            candidate_count: 0,
            holders: Holders::default(),
            expected_holders: Holders::default(),
            mask_secret: Secret::generate(&mut context.rng),
            replica: None,
            next_poll_at: context.now + delay,
        };
        stall.update_holders(context, active);
        stall
    }

    /// Whether `peer_id` is a member, or a candidate that this peer has had a reason to rank.
    pub fn contains_peer(&self, peer_id: PeerId) -> bool {
        self.succession.contains_peer(peer_id)
    }

    pub fn update_holders(&mut self, context: &Context, active: &Configuration) {
        let candidate_count = count_escrow_candidates(context.get_time_since_epoch());
        if self.candidate_count != candidate_count
            && (self.expected_holders.needs_replicas() || !self.contains_peer(context.peer_id))
        {
            self.succession = Succession::compute(context.directory, active, candidate_count);
            self.candidate_count = candidate_count;
        }
        [self.holders, self.expected_holders] = [Liveness::Silent, Liveness::Suspected]
            .map(|min| self.succession.select_holders(|id| context.get_liveness(id) >= min));
    }

    /// Lists the peers whose liveness matters to this one, apart from witnesses.
    pub fn list_watched_peers(&self) -> BTreeSet<PeerId> {
        self.expected_holders.authorized.iter().map(|&(peer_id, _)| peer_id).collect()
    }

    /// Probes each of `responsive` that has never been heard. If a poll is due, also probes one of
    /// `unresponsive`, and probes and returns one of `responsive`, which must include this peer.
    pub fn poll_peers(
        &mut self,
        context: &mut Context,
        responsive: &BTreeSet<PeerId>,
        unresponsive: &BTreeSet<PeerId>,
    ) -> Option<PeerId> {
        let now = context.now;
        // A healthy shard costs only its polls.
        for &peer_id in responsive.iter().filter(|_| self.expected_holders.needs_replicas()) {
            if context.get_liveness(peer_id) == Liveness::Unknown {
                context.shared.monitor.start_probe(peer_id, Duration::ZERO, now);
            }
        }
        if now < self.next_poll_at || context.shared.is_backlogged {
            return None;
        }
        let interval = compute_poll_interval(context.shared.shard_count);
        self.next_poll_at = now + interval;
        // Holders with equal intervals share this turn, and so poll different peers.
        let turn = context.get_time_since_epoch().div_duration_f64(interval) as usize;
        let position = responsive.range(..context.peer_id).count();
        if let Some(&peer_id) =
            unresponsive.iter().nth((position + turn) % unresponsive.len().max(1))
        {
            context.shared.monitor.start_probe(peer_id, Duration::ZERO, now);
        }
        let offset = 1 + turn.checked_rem(responsive.len() - 1)?;
        let &peer_id = responsive.iter().cycle().nth(position + offset)?;
        context.shared.monitor.start_probe(peer_id, MAX_MESSAGE_AGE, now);
        Some(peer_id)
    }

    /// Probes each peer about which another holder, to whom `unresponsive` do not answer, disagrees.
    pub fn check_differences(&self, context: &mut Context, unresponsive: &BTreeSet<PeerId>) {
        let reported = unresponsive.iter().copied().filter(|&id| self.contains_peer(id));
        for peer_id in reported.chain(self.list_watched_peers()) {
            let is_unresponsive = context.shared.monitor.is_unresponsive(peer_id);
            if is_unresponsive != unresponsive.contains(&peer_id) && peer_id != context.peer_id {
                context.shared.monitor.start_probe(peer_id, MAX_MESSAGE_AGE, context.now);
            }
        }
    }
}
