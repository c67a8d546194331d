//! Chooses which pieces a read requests from which members.

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT, THRESHOLD};

use super::{
    reader::Reader,
    request_tracker::{RequestTracker, Task, TaskKind, TaskStatus},
    version_collector::VersionCollector,
};
use crate::placement::QUORUM;

/// Returns how many pieces a read requests: the fewest for which those of any 7 members suffice.
pub fn count_requested_pieces(stripe_count: u8) -> usize {
    let required_count = THRESHOLD * usize::from(stripe_count);
    required_count + (SHARE_COUNT - QUORUM) * required_count.div_ceil(QUORUM)
}

/// What a read knows about the pieces that it needs.
pub(super) struct PieceFetch<'a> {
    pub member_order: [MemberIndex; SHARE_COUNT],
    pub stripe_count: u8,
    /// `None` before the target is known. Members are then asked for their highest commit.
    pub target: Option<&'a VersionCollector>,
    /// Whether each member's highest commit is the target, if that is known.
    pub holds_target: [Option<bool>; SHARE_COUNT],
}

/// The requests that count towards one goal.
struct Quota {
    required_count: usize,
    /// Received, or in flight and not overdue.
    timely_count: usize,
    overdue_count: usize,
}

impl Quota {
    fn new(required_count: usize) -> Self {
        Self { required_count, timely_count: 0, overdue_count: 0 }
    }

    fn is_met(&self) -> bool {
        self.timely_count >= self.required_count
    }

    fn is_met_with_overdue(&self) -> bool {
        self.timely_count + self.overdue_count >= self.required_count
    }
}

impl PieceFetch<'_> {
    /// Tops the requests up to [`count_requested_pieces`]. Those to known holders must also suffice
    /// alone, so that the read never waits for a member that has not answered.
    pub fn send_requests(&self, reader: &Reader, tracker: &mut RequestTracker) {
        let required_count = THRESHOLD * usize::from(self.stripe_count);
        let mut quotas =
            [count_requested_pieces(self.stripe_count), required_count].map(Quota::new);
        let mut received_counts = vec![0; self.stripe_count.into()];
        let mut candidates = Vec::new();
        let version = self.target.map(|target| target.commit.proposal.version());
        for (stripe_index, member_index) in self.iter_positions() {
            let task = Task {
                member_index,
                kind: TaskKind::Read,
                version,
                stripe_index: Some(stripe_index),
            };
            let status = tracker.get_status(&task);
            let holds_target = self.holds_target[member_index.to_usize()];
            let is_received = self.target.map_or(status == TaskStatus::Completed, |target| {
                target.has_piece(stripe_index, member_index)
            });
            // A request for the member's highest commit yields the target, unless it has another.
            let is_query_useful = holds_target != Some(false)
                && tracker.get_status(&Task { version: None, ..task }) == TaskStatus::InFlight;
            let is_timely = is_received || status == TaskStatus::InFlight || is_query_useful;
            let is_overdue = !is_timely && status == TaskStatus::Overdue;
            let quota_count = if holds_target == Some(true) { 2 } else { 1 };
            for quota in &mut quotas[..quota_count] {
                quota.timely_count += usize::from(is_timely);
                quota.overdue_count += usize::from(is_overdue);
            }
            received_counts[usize::from(stripe_index)] += usize::from(is_received);
            if is_overdue || (!is_timely && status == TaskStatus::Ready) {
                let suspicion = tracker.get_suspicion_rank(member_index);
                let rank = (is_overdue, suspicion, holds_target == Some(false));
                candidates.push((rank, task, stripe_index, quota_count));
            }
        }
        let has_enough = received_counts.iter().sum::<usize>() >= required_count;
        candidates.sort_by_key(|&(rank, ..)| rank);
        for ((is_overdue, ..), task, stripe_index, quota_count) in candidates {
            let quotas = &mut quotas[..quota_count];
            let should_send = if has_enough {
                received_counts[usize::from(stripe_index)] == 0
            } else {
                // Replacing an overdue request is a hedge too, although it asks for another piece.
                let is_replacement = !is_overdue && quotas.iter().all(Quota::is_met_with_overdue);
                !quotas.iter().all(Quota::is_met)
                    && (!is_replacement || tracker.try_spend_hedge(task.member_index))
            };
            if should_send {
                reader.send_read(tracker, task);
                let is_sent = tracker.get_status(&task) == TaskStatus::InFlight;
                quotas.iter_mut().for_each(|quota| quota.timely_count += usize::from(is_sent));
            }
        }
    }

    /// Iterates over all pieces so that every prefix is even over the members. After stripe 0 each
    /// member starts at another stripe, so that the requests cover every stripe.
    fn iter_positions(&self) -> impl Iterator<Item = (u8, MemberIndex)> {
        let later_count = usize::from(self.stripe_count).saturating_sub(1);
        (0..usize::from(self.stripe_count)).flat_map(move |round| {
            self.member_order.into_iter().enumerate().map(move |(position, member_index)| {
                let offset = position * later_count / SHARE_COUNT;
                let stripe_index = if round == 0 { 0 } else { 1 + (round + offset) % later_count };
                (stripe_index as u8, member_index)
            })
        })
    }
}

impl Reader {
    pub(super) fn send_read(&self, tracker: &mut RequestTracker, task: Task) {
        let Task { version, stripe_index, .. } = task;
        let request = tracker.build_read(version, stripe_index);
        tracker.send_if_ready(task, || self.build_request(request));
    }
}
