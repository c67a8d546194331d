//! Keeps a read from retrying a failed member while the other members can still complete it.
//!
//! A guard cannot tell a member's failure from its reply, but it would see the retry. A failure is
//! public a few seconds later, and is on few committees. See `journal/hidden-member-failures.md`.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{encoding::decode, vss::SHARE_COUNT};

use super::{OutgoingRequest, Reply, RequestEvent, RequestId, RequestTemplate};
use crate::{
    directory::PeerId,
    overlay::ReplyClass,
    placement::{ConfigurationId, QUORUM},
};

/// Filters the events of one operation, until it has released any that it deferred.
#[derive(Default)]
pub struct FailureDeferral {
    /// Each request without an event: its member, and whether it asks for a piece.
    open_requests: BTreeMap<RequestId, (PeerId, bool)>,
    deferred_events: Vec<(RequestId, RequestEvent)>,
    failed_members: BTreeSet<PeerId>,
    /// Failed relays break other circuits too, which then needs the spare member.
    has_broken_circuit: bool,
    is_ended: bool,
}

impl FailureDeferral {
    /// Notes the requests that the operation sends. One that is no read ends the deferral.
    pub fn add_requests(&mut self, requests: &[OutgoingRequest]) {
        for request in requests {
            match &request.template {
                RequestTemplate::Read(_, read, _) if !self.is_ended => {
                    let entry = (request.peer_id, read.stripe_index.is_some());
                    self.open_requests.insert(request.request_id, entry);
                }
                _ => self.is_ended = true,
            }
        }
    }

    /// Returns the events that the operation gets now: `events` without the deferred ones, or with
    /// all that were deferred.
    pub fn filter_events(
        &mut self,
        events: Vec<(RequestId, RequestEvent)>,
        configuration: ConfigurationId,
    ) -> Vec<(RequestId, RequestEvent)> {
        let mut passed = Vec::new();
        for (request_id, event) in events {
            let request = self.open_requests.remove(&request_id).filter(|_| !self.is_ended);
            let is_failure = request.is_some_and(|(_, asks_for_piece)| match &event {
                RequestEvent::Reply(message) => {
                    ReplyClass::for_message(message.len()).count_cells() == 1
                        && (asks_for_piece
                            || decode(message)
                                .is_ok_and(|it: Reply| it.indicates_handoff(configuration)))
                }
                RequestEvent::Unreachable | RequestEvent::Failed => true,
                RequestEvent::Overdue | RequestEvent::Overloaded | RequestEvent::Busy { .. } => {
                    self.is_ended = true;
                    false
                }
            });
            if is_failure {
                self.failed_members.extend(request.map(|(member, _)| member));
                self.has_broken_circuit |= event == RequestEvent::Failed;
                self.deferred_events.push((request_id, event));
            } else {
                passed.push((request_id, event));
            }
        }
        let spare_count = SHARE_COUNT - QUORUM - usize::from(self.has_broken_circuit);
        let is_waiting =
            self.open_requests.values().any(|(member, _)| !self.failed_members.contains(member));
        self.is_ended |= self.failed_members.len() > spare_count
            || !(is_waiting || self.failed_members.is_empty());
        if self.is_ended {
            passed.append(&mut self.deferred_events);
        }
        passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::ShardId;

    /// Each of 9 members is asked for a piece. Returns the count of events that pass at each step.
    fn count_passed_events(events: &[RequestEvent]) -> Vec<usize> {
        let open_requests =
            (0..9).map(|index| (RequestId(index.into()), (PeerId(index), true))).collect();
        let mut deferral = FailureDeferral { open_requests, ..FailureDeferral::default() };
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        let events = (0..).map(RequestId).zip(events.iter().cloned());
        events.map(|event| deferral.filter_events(vec![event], configuration).len()).collect()
    }

    #[test]
    fn two_failures_wait_for_the_other_members_but_not_for_a_third_failure_or_a_late_circuit() {
        use RequestEvent::{Failed, Overdue, Unreachable};
        let [piece, header] =
            [3000, 400].map(|byte_count| RequestEvent::Reply(vec![0; byte_count]));
        let events = [&[Unreachable, header.clone()][..], &vec![piece.clone(); 7]].concat();
        assert_eq!(count_passed_events(&events), [0, 0, 1, 1, 1, 1, 1, 1, 3]);
        assert_eq!(
            count_passed_events(&[Unreachable, header.clone(), header, Unreachable]),
            [0, 0, 3, 1]
        );
        assert_eq!(count_passed_events(&[Failed, piece, Overdue]), [0, 1, 2]);
        assert_eq!(count_passed_events(&[Failed, Unreachable]), [0, 2]);
    }
}
