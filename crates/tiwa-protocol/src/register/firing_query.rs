//! Asks the members that answered a write before a release fired whether it has fired since.

use std::time::Duration;

use tiwa_crypto::{keys::RecordKeys, vss::MemberIndex};

use super::{ReadKind, RequestTemplate, RequestTracker, Task, TaskKind, Version};
use crate::time::MonotonicTime;

/// How long a write asks. The limit keeps one false report of a firing from prolonging it.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay between a member's answer and the next query.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// A write needs 5 reports of a firing, and up to 6 members may have staged it just before.
#[derive(Default)]
pub(super) struct FiringQuery {
    /// Set at the first report of a firing.
    deadline: Option<MonotonicTime>,
}

impl FiringQuery {
    /// Once one member has reported a firing, queues a status query to each of the others. `tracker`
    /// counts their reports. `version` is that of the write's current attempt.
    pub fn send_queries(
        &mut self,
        tracker: &mut RequestTracker,
        keys: &RecordKeys,
        version: Version,
        now: MonotonicTime,
    ) {
        if !MemberIndex::ALL.into_iter().any(|index| tracker.has_reported_firing(index))
            || *self.deadline.get_or_insert(now + QUERY_TIMEOUT) <= now
        {
            return;
        }
        for member_index in MemberIndex::ALL {
            if tracker.has_reported_firing(member_index) {
                continue;
            }
            let (kind, version) = (TaskKind::Read, Some(version));
            let task = Task { member_index, kind, version, stripe_index: None };
            tracker.repeat_task(&task, now + QUERY_INTERVAL);
            let request = tracker.build_read(None, None);
            tracker.send_if_ready(task, || {
                RequestTemplate::Read(ReadKind::ReleaseStatus, request, keys.read_key.clone())
            });
        }
    }
}
