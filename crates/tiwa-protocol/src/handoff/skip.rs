//! Decides whether a coordinator may exclude a peer from the target committee.
//!
//! Each skipped peer seats the next in rank, so 3 liars could skip 2 honest members and hold 5
//! seats. They can also stall a handoff past any delay. Every dealer and signer therefore probes a
//! skipped peer itself.

use std::time::Duration;

use super::{
    Message,
    context::{Context, RetryTimer, StepResult, ignore_unless},
    shard::Shard,
};
use crate::{directory::PeerId, time::MonotonicTime};

/// Half of a coordinator's timeout for offers, which wait for the probe.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const PROBE_RETRY_STEP: Duration = Duration::from_millis(200);

/// The probe of one peer. Its result holds until the next activation.
pub(super) enum Probe {
    Unanswered { timeout_at: MonotonicTime, timer: RetryTimer },
    Answered,
}

impl Shard {
    /// Fails unless the probe of each newly skipped, active peer has timed out. Starts the missing
    /// probes.
    pub fn verify_skipped_peers(&mut self, context: &Context, skipped: &[PeerId]) -> StepResult {
        let mut is_verified = true;
        for &peer_id in skipped {
            if context.is_active(peer_id) && !self.skipped.contains(&peer_id) {
                let probe = self.probes.entry(peer_id).or_insert(Probe::Unanswered {
                    timeout_at: context.now + PROBE_TIMEOUT,
                    timer: RetryTimer::default(),
                });
                is_verified &= matches!(probe, Probe::Unanswered { timeout_at, .. } if context.now >= *timeout_at);
            }
        }
        ignore_unless(is_verified)
    }

    pub fn advance_probes(&mut self, context: &mut Context) {
        for (&peer_id, probe) in &mut self.probes {
            if let Probe::Unanswered { timeout_at, timer } = probe
                && context.now < *timeout_at
                && timer.start_attempt(PROBE_RETRY_STEP, context.now)
            {
                context.send_message(peer_id, self.active.id, &[], Message::Probe);
            }
        }
    }

    /// A peer that cannot store a proposal does not answer, so that it can be skipped.
    pub fn handle_probe(&self, context: &mut Context, from: PeerId) {
        if !self.signer.is_store_failing {
            context.send_message(from, self.active.id, &[], Message::ProbeReply);
        }
    }

    pub fn handle_probe_reply(&mut self, from: PeerId, now: MonotonicTime) {
        if let Some(probe) = self.probes.get_mut(&from)
            && matches!(probe, Probe::Unanswered { timeout_at, .. } if now < *timeout_at)
        {
            *probe = Probe::Answered;
        }
    }
}
