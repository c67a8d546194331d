//! The client's side of admission, between an operation and the circuits that carry it.

use std::collections::BTreeMap;

use rand::CryptoRng;
use tiwa_crypto::{
    encoding::{decode, encode},
    keys::RecordId,
    signature::Signature,
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{
    Admission, Operation, OutgoingRequest, Refusal, Reply, ReplyBody, Request, RequestEvent,
    RequestId, RequestTemplate, admission::is_valid_attestation,
};
use crate::{
    placement::{Configuration, QUORUM},
    time::MonotonicTime,
    token::StorageToken,
};

/// Operations number their requests from 0, and never reach this.
const FIRST_REQUEST_ID: u64 = 1 << 63;
/// A round no longer asks a member after this many failed or overdue requests.
const MAX_FAILURE_COUNT: u8 = 6;

/// Attaches an [`Admission`] to the writes of one operation.
///
/// When a member demands a token, the tracker withholds that refusal from the operation, collects
/// attestations from the other members, and then makes the operation repeat the request.
#[derive(Default)]
pub struct AdmissionTracker {
    token: Option<StorageToken>,
    has_requested_token: bool,
    is_token_deferred: bool,
    has_sent_store: bool,
    has_failed_admission: bool,
    /// The unanswered writes that were sent without an admission.
    unadmitted_requests: BTreeMap<RequestId, RecordId>,
    /// Those that were refused for that reason.
    deferred_requests: Vec<RequestId>,
    round: Option<AttestationRound>,
    sent_request_count: u64,
}

struct AttestationRound {
    record_id: RecordId,
    configuration: Configuration,
    due_members: Vec<MemberIndex>,
    requests: BTreeMap<RequestId, MemberIndex>,
    failure_counts: [u8; SHARE_COUNT],
    /// `None` if the member does not hold the record.
    answers: BTreeMap<MemberIndex, Option<Signature>>,
}

impl AdmissionTracker {
    /// Supplies the record's token, or `None` if the caller could not get one.
    pub fn set_token(&mut self, token: Option<StorageToken>) {
        (self.token, self.has_requested_token, self.is_token_deferred) = (token, true, false);
    }

    /// Stages with [`Admission::Deferred`] until [`Self::set_token`], which must precede the commit.
    pub fn defer_token(&mut self) {
        self.is_token_deferred = true;
    }

    /// Returns the record's ID if a write cannot succeed until [`Self::set_token`] is called.
    pub fn poll_token_request(&self) -> Option<RecordId> {
        let round = self.round.as_ref().filter(|round| round.has_failed())?;
        let is_new = round.count_denials() > SHARE_COUNT - QUORUM;
        (is_new && self.has_sent_store && !self.has_requested_token).then_some(round.record_id)
    }

    /// Whether the operation got [`Refusal::TokenRequired`] because the client had no admission. The
    /// members that sent it are not at fault.
    pub fn has_failed_admission(&self) -> bool {
        self.has_failed_admission
    }

    /// Replaces [`Operation::handle_event`].
    pub fn handle_event(
        &mut self,
        operation: &mut impl Operation,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) {
        if request_id.0 >= FIRST_REQUEST_ID {
            return self.round.iter_mut().for_each(|round| round.handle_event(request_id, &event));
        }
        if event != RequestEvent::Overdue
            && let Some(record_id) = self.unadmitted_requests.remove(&request_id)
            && event == build_refusal_event()
        {
            if self.token.is_none() && self.round.is_none() && !self.is_token_deferred {
                self.round = Some(AttestationRound::new(record_id, operation.configuration()));
            }
            return self.deferred_requests.push(request_id);
        }
        operation.handle_event(request_id, event, now, rng);
    }

    /// Replaces [`Operation::poll_requests`].
    pub fn poll_requests(
        &mut self,
        operation: &mut impl Operation,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Vec<OutgoingRequest> {
        let configuration_id = operation.configuration().id;
        if self.round.take_if(|round| round.configuration.id != configuration_id).is_some() {
            self.deferred_requests.clear();
        }
        let round = self.round.as_ref().filter(|round| round.has_failed());
        // A reader has no token, so it waits for the one attestation that an unpaid version needs.
        let unpaid_round =
            round.filter(|it| !self.has_sent_store && it.count_denials() >= THRESHOLD);
        let has_failed = round.is_some()
            && unpaid_round.is_none_or(AttestationRound::has_attestation_or_no_pending_member)
            && self.poll_token_request().is_none();
        let min_count = if unpaid_round.is_some() { 1 } else { THRESHOLD };
        let admission = (self.token.clone().map(Box::new).map(Admission::Token))
            .or_else(|| self.round.as_ref()?.build_admission(min_count));
        self.has_failed_admission |= has_failed && admission.is_some() && self.token.is_none();
        // After a round that only lost its requests, the operation's backoff paces the next round.
        let is_inconclusive =
            self.round.take_if(|round| has_failed && round.count_denials() < THRESHOLD).is_some();
        if admission.is_some() || has_failed {
            for request_id in self.deferred_requests.drain(..) {
                let is_retried = admission.is_some() || is_inconclusive;
                self.has_failed_admission |= !is_retried;
                let event = if is_retried { RequestEvent::Failed } else { build_refusal_event() };
                operation.handle_event(request_id, event, now, rng);
            }
        }
        let mut requests: Vec<_> = (operation.poll_requests(now).into_iter())
            .map(|outgoing| self.attach_admission(outgoing, admission.as_ref()))
            .collect();
        if let Some(round) = self.round.as_mut().filter(|_| admission.is_none()) {
            for member_index in round.due_members.drain(..) {
                let request_id = RequestId(FIRST_REQUEST_ID + self.sent_request_count);
                self.sent_request_count += 1;
                round.requests.insert(request_id, member_index);
                let peer_id = round.configuration.get_seat(member_index).peer_id;
                let request = Request::Attest(round.record_id);
                requests.push(OutgoingRequest::new(request_id, peer_id, request));
            }
        }
        requests
    }

    fn attach_admission(
        &mut self,
        outgoing: OutgoingRequest,
        admission: Option<&Admission>,
    ) -> OutgoingRequest {
        let mut request = match outgoing.template {
            RequestTemplate::Complete(request) if request.is_write() => request,
            _ => return outgoing,
        };
        self.has_sent_store |= matches!(*request, Request::Store(_));
        match admission {
            Some(admission) => *request = request.with_admission(admission.clone()),
            None => {
                (self.unadmitted_requests)
                    .extend(request.record_id().map(|record_id| (outgoing.request_id, record_id)));
                if self.is_token_deferred {
                    *request = request.with_admission(Admission::Deferred);
                }
            }
        }
        OutgoingRequest { template: RequestTemplate::Complete(request), ..outgoing }
    }
}

fn build_refusal_event() -> RequestEvent {
    RequestEvent::Reply(encode(&Reply::Refused(Refusal::TokenRequired)))
}

impl AttestationRound {
    fn new(record_id: RecordId, configuration: &Configuration) -> Self {
        Self {
            record_id,
            configuration: configuration.clone(),
            due_members: MemberIndex::ALL.to_vec(),
            requests: BTreeMap::new(),
            failure_counts: [0; SHARE_COUNT],
            answers: BTreeMap::new(),
        }
    }

    fn handle_event(&mut self, request_id: RequestId, event: &RequestEvent) {
        let Some(&member_index) = self.requests.get(&request_id) else { return };
        if let RequestEvent::Reply(message) = event
            && let Ok(Reply::Served { configuration, body }) = decode(message)
            && let ReplyBody::Attestation(signature) = *body
            && configuration == self.configuration.id
        {
            let is_valid = |signature: &Signature| {
                is_valid_attestation(&self.configuration, member_index, &self.record_id, signature)
            };
            let verified = signature.filter(is_valid);
            self.answers.entry(member_index).or_insert(verified);
        } else if self.is_pending(member_index) {
            self.failure_counts[member_index.to_usize()] += 1;
            self.due_members.extend(self.is_pending(member_index).then_some(member_index));
        }
    }

    fn is_pending(&self, member_index: MemberIndex) -> bool {
        !self.answers.contains_key(&member_index)
            && self.failure_counts[member_index.to_usize()] < MAX_FAILURE_COUNT
    }

    fn count_denials(&self) -> usize {
        self.answers.values().filter(|answer| answer.is_none()).count()
    }

    /// Whether too few members remain that could attest.
    fn has_failed(&self) -> bool {
        let pending = MemberIndex::ALL.into_iter().filter(|&index| self.is_pending(index));
        self.answers.values().flatten().count() + pending.count() < THRESHOLD
    }

    fn has_attestation_or_no_pending_member(&self) -> bool {
        self.answers.values().any(Option::is_some)
            || !MemberIndex::ALL.into_iter().any(|index| self.is_pending(index))
    }

    fn build_admission(&self, min_count: usize) -> Option<Admission> {
        let signatures: BTreeMap<_, _> = (self.answers.iter())
            .filter_map(|(&member_index, &answer)| Some((member_index, answer?)))
            .take(THRESHOLD)
            .collect();
        (signatures.len() >= min_count)
            .then_some(Admission::Attestations(self.configuration.id, signatures))
    }
}
