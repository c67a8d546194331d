//! The steps of one timed operation, as its client reports them.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tiwa_client::OperationStep;
use tiwa_crypto::{encoding::decode, vss::SHARE_COUNT};
use tiwa_protocol::{
    directory::PeerId,
    overlay::CircuitRequest,
    placement::QUORUM,
    register::{Reply, RequestEvent, RequestId},
};

/// A longer reply is a served one, and is not decoded.
const MAX_UNSERVED_REPLY_BYTES: usize = 1024;

/// Times are milliseconds from the scheduled arrival, and 0 for a step that has not happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationSteps {
    /// When the connection was open and the directory current.
    pub start_ms: u32,
    pub first_request_ms: u32,
    pub first_reply_ms: u32,
    /// When a seventh member had replied.
    pub seventh_reply_ms: u32,
    /// When the latest batch was queued. After the first, that is a retry, a hedge or a next phase.
    pub last_request_ms: u32,
    pub first_batch_circuit_count: u32,
    /// The first batch, and a write's commits.
    pub planned_circuit_count: u32,
    pub circuit_count: u32,
    pub overdue_count: u32,
    pub failed_count: u32,
    pub overloaded_count: u32,
    /// The replies that served nothing, such as those of a sealed member.
    pub unserved_count: u32,
    /// The requests for a member that the directory lists as unreachable.
    pub substitute_count: u32,
    /// More than 9 members show a restart after a handoff.
    pub member_count: u32,
}

#[derive(Default)]
pub struct StepRecorder {
    is_write: bool,
    is_first_batch: bool,
    members: HashMap<RequestId, PeerId>,
    asked_members: BTreeSet<PeerId>,
    replied_members: BTreeSet<PeerId>,
}

impl StepRecorder {
    pub fn new(is_write: bool) -> Self {
        Self { is_write, ..Self::default() }
    }

    /// Adds `step`, which happened `elapsed` after the arrival, to `steps`.
    pub fn record_step(
        &mut self,
        steps: &mut OperationSteps,
        step: OperationStep<'_>,
        elapsed: Duration,
    ) {
        let set_once = |time_ms: &mut u32| {
            if *time_ms == 0 {
                *time_ms = (elapsed.as_millis() as u32).max(1);
            }
        };
        match step {
            OperationStep::Started => {
                set_once(&mut steps.start_ms);
                self.is_first_batch = true;
            }
            OperationStep::Sent(requests) => {
                set_once(&mut steps.first_request_ms);
                steps.last_request_ms = elapsed.as_millis() as u32;
                steps.circuit_count += requests.len() as u32;
                steps.substitute_count +=
                    requests.iter().filter(|it| it.destination() != it.peer_id).count() as u32;
                self.asked_members.extend(requests.iter().map(|it| it.peer_id));
                steps.member_count = self.asked_members.len() as u32;
                if std::mem::take(&mut self.is_first_batch) {
                    let commit_count = if self.is_write { SHARE_COUNT } else { 0 };
                    steps.first_batch_circuit_count = requests.len() as u32;
                    steps.planned_circuit_count += (requests.len() + commit_count) as u32;
                }
                self.members.extend(requests.iter().map(|it| (it.request_id, it.peer_id)));
            }
            OperationStep::Received(request_id, RequestEvent::Reply(message)) => {
                let is_unserved = message.len() <= MAX_UNSERVED_REPLY_BYTES
                    && decode(message).is_ok_and(|reply| !matches!(reply, Reply::Served { .. }));
                steps.unserved_count += u32::from(is_unserved);
                set_once(&mut steps.first_reply_ms);
                self.replied_members.extend(self.members.remove(&request_id));
                if self.replied_members.len() >= QUORUM {
                    set_once(&mut steps.seventh_reply_ms);
                }
            }
            OperationStep::Received(_, RequestEvent::Overdue) => steps.overdue_count += 1,
            OperationStep::Received(_, RequestEvent::Failed | RequestEvent::Unreachable) => {
                steps.failed_count += 1
            }
            OperationStep::Received(..) => steps.overloaded_count += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::keys::RecordId;
    use tiwa_protocol::register::{OutgoingRequest, Request};

    use super::*;

    #[test]
    fn hedges_are_unplanned_and_a_member_counts_once() {
        let build_request = |id: u64| {
            let request = Request::Attest(RecordId::from_bytes([0; 32]));
            OutgoingRequest::new(RequestId(id), PeerId(id as u32 / 2), request)
        };
        let requests: Vec<_> = (0..20).map(build_request).collect();
        let (mut recorder, mut steps) = (StepRecorder::new(false), OperationSteps::default());
        let mut record_step = |step: OperationStep<'_>, time_ms| {
            recorder.record_step(&mut steps, step, Duration::from_millis(time_ms));
        };
        record_step(OperationStep::Started, 10);
        record_step(OperationStep::Sent(&requests[..18]), 12);
        record_step(OperationStep::Received(RequestId(17), &RequestEvent::Overdue), 90);
        record_step(OperationStep::Sent(&requests[18..]), 90);
        for id in 0..17 {
            let event = RequestEvent::Reply(Vec::new());
            record_step(OperationStep::Received(RequestId(id), &event), 100 + id);
        }
        let expected = OperationSteps {
            start_ms: 10,
            first_request_ms: 12,
            first_reply_ms: 100,
            seventh_reply_ms: 112,
            last_request_ms: 90,
            first_batch_circuit_count: 18,
            member_count: 10,
            planned_circuit_count: 18,
            circuit_count: 20,
            overdue_count: 1,
            ..OperationSteps::default()
        };
        assert_eq!(steps, expected);
    }
}
