//! Cover circuits that replace the requests to members that the directory lists as unreachable.
//!
//! That list is public, so an operation that visibly omitted a member would reveal its committee.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{CryptoRng, seq::IteratorRandom};
use tiwa_crypto::{encoding::encode, size_class::SizeClass, vss::SHARE_COUNT};

use super::{
    Operation, OutgoingRequest, Request, RequestEvent, RequestId, RequestTemplate, WriteRequest,
};
use crate::{
    directory::{Directory, PeerId, PeerInfo, Role},
    overlay::CoverRequest,
    placement::{ConfigurationId, QUORUM},
    time::MonotonicTime,
};

/// A replaced request fails this long after its substitute's reply. Nearly every operation has ended
/// by then, so no retry follows.
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// Above the request IDs of an operation, and below those of an [`super::AdmissionTracker`].
const FIRST_COMMIT_ID: u64 = 1 << 62;

/// Makes one operation's circuits look as if all its members were reachable.
#[derive(Default)]
pub struct Substitution {
    configuration_id: Option<ConfigurationId>,
    /// By unreachable member.
    substitutes: BTreeMap<PeerId, Substitute>,
    /// Entries are never removed, because a substitute's reply must never pass for a member's.
    replaced_requests: BTreeMap<RequestId, ReplacedRequest>,
    /// The operation's latest `Commit` request in this configuration.
    commit: Option<Request>,
    added_commit_count: u64,
}

struct Substitute {
    peer_id: PeerId,
    /// The stripes whose `Store` is unanswered.
    open_stripes: BTreeSet<u8>,
    phase: WritePhase,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WritePhase {
    Idle,
    Storing,
    Committing,
    Committed,
}

struct ReplacedRequest {
    member: PeerId,
    step: Option<WriteStep>,
    fails_at: Option<MonotonicTime>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteStep {
    Store { stripe_index: u8 },
    Commit,
}

impl Substitution {
    /// Draws a substitute for each member that is unreachable, and returns the requests that the caller
    /// must report to `operation` as failed. It precedes each [`Operation::poll_requests`].
    pub fn update_members(
        &mut self,
        operation: &mut impl Operation,
        directory: &Directory,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Vec<RequestId> {
        let configuration = operation.configuration();
        if self.configuration_id.replace(configuration.id) != Some(configuration.id) {
            (self.substitutes, self.commit) = (BTreeMap::new(), None);
        }
        let mut members = configuration.seats.map(|seat| seat.peer_id).to_vec();
        members.retain(|&member| !directory.get_peer(member).is_some_and(PeerInfo::is_reachable));
        // Without a quorum the operation stalls visibly, and only its retries fetch new epochs.
        if members.len() > SHARE_COUNT - QUORUM {
            members.clear();
        }
        operation.deprioritize_members(&members);
        self.substitutes.retain(|member, _| members.contains(member));
        members.retain(|member| !self.substitutes.contains_key(member));
        self.substitutes.extend(members.into_iter().filter_map(|member| {
            let peers = directory.iter_peers_with_role(Role::Storage);
            let (peer_id, _) = peers.filter(|(_, peer)| peer.is_routable()).choose(rng)?;
            let (open_stripes, phase) = (BTreeSet::new(), WritePhase::Idle);
            Some((member, Substitute { peer_id, open_stripes, phase }))
        }));
        let failures = self.replaced_requests.iter_mut().filter_map(|(&request_id, replaced)| {
            let is_substituted = self.substitutes.contains_key(&replaced.member);
            replaced.fails_at.take_if(|time| *time <= now || !is_substituted).map(|_| request_id)
        });
        failures.collect()
    }

    /// Redirects the `requests` to unreachable members, and adds the commits that they would get.
    pub fn replace_requests(
        &mut self,
        operation: &impl Operation,
        requests: &mut Vec<OutgoingRequest>,
    ) {
        for request in requests.iter().filter(|_| !self.substitutes.is_empty()) {
            if let RequestTemplate::Complete(request) = &request.template
                && get_write_step(request) == Some(WriteStep::Commit)
            {
                self.commit = Some(Request::clone(request));
            }
        }
        for (&member, substitute) in &self.substitutes {
            if let Some(commit) = &self.commit
                && substitute.phase == WritePhase::Storing
                && substitute.open_stripes.is_empty()
            {
                let request_id = RequestId(FIRST_COMMIT_ID + self.added_commit_count);
                self.added_commit_count += 1;
                requests.push(OutgoingRequest::new(request_id, member, commit.clone()));
            }
        }
        let size_class = operation.get_read_size_class();
        requests.iter_mut().for_each(|request| self.replace_request(request, size_class));
    }

    fn replace_request(&mut self, request: &mut OutgoingRequest, size_class: Option<SizeClass>) {
        let Some(substitute) = self.substitutes.get_mut(&request.peer_id) else { return };
        let (cover, step) = match &request.template {
            RequestTemplate::Read(_, read, _) => {
                let size_class = read.stripe_index.and(size_class);
                (CoverRequest::imitate_read(substitute.peer_id, size_class), None)
            }
            RequestTemplate::Complete(request) => {
                let cover = CoverRequest::imitate_write(substitute.peer_id, encode(request).len());
                (cover, get_write_step(request))
            }
        };
        substitute.phase = substitute.phase.max(match step {
            Some(WriteStep::Store { stripe_index }) => {
                substitute.open_stripes.insert(stripe_index);
                WritePhase::Storing
            }
            Some(WriteStep::Commit) => WritePhase::Committing,
            None => WritePhase::Idle,
        });
        request.substitute = Some(cover);
        let replaced = ReplacedRequest { member: request.peer_id, step, fails_at: None };
        self.replaced_requests.insert(request.request_id, replaced);
    }

    /// Withholds a substitute's reply. Its other events cause the same retries as a member's.
    pub fn filter_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
    ) -> Option<RequestEvent> {
        let (RequestEvent::Reply(_), Some(replaced)) =
            (&event, self.replaced_requests.get_mut(&request_id))
        else {
            return Some(event);
        };
        replaced.fails_at = Some(now + FAILURE_DELAY);
        let substitute = self.substitutes.get_mut(&replaced.member)?;
        match replaced.step? {
            WriteStep::Store { stripe_index } => _ = substitute.open_stripes.remove(&stripe_index),
            WriteStep::Commit => substitute.phase = WritePhase::Committed,
        }
        None
    }

    /// Counts the unreachable members whose substitutes have answered a commit.
    pub fn count_committed_substitutes(&self) -> usize {
        let phases = self.substitutes.values().map(|substitute| substitute.phase);
        phases.filter(|&phase| phase == WritePhase::Committed).count()
    }

    /// Returns when to call [`Self::update_members`] next.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.replaced_requests.values().filter_map(|replaced| replaced.fails_at).min()
    }
}

fn get_write_step(request: &Request) -> Option<WriteStep> {
    let admitted = match request {
        Request::Admitted(request, _) => Some(&**request),
        _ => None,
    };
    match (request, admitted) {
        (Request::Store(store), _) | (_, Some(WriteRequest::Store(store))) => {
            let stripe_index = store.part.as_ref().map_or(0, |part| part.stripe_index);
            Some(WriteStep::Store { stripe_index })
        }
        (Request::Commit(_), _) | (_, Some(WriteRequest::Commit(_))) => Some(WriteStep::Commit),
        _ => None,
    }
}
