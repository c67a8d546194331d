//! Withholds a new member's signature until the others have confirmed their shares.
//!
//! Seven signatures activate a manifest, so a coordinator could otherwise leave 2 honest members
//! without shares. If confirmations stay missing, the `forwarding` module ends the wait.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tiwa_crypto::{
    hash::Digest,
    signature::Signature,
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{Message, context::Context, forwarding::Forwarding, shard::Shard, target::Target};
use crate::{
    directory::{ActivationProposal, PeerId},
    placement::{ConfigurationId, QUORUM},
    time::MonotonicTime,
};

/// Time without progress in which the coordinators of ranks 1 to 3 take over.
pub(super) const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// A signer does not wait for this many members, so that one faulty member cannot delay it.
const MAX_UNCONFIRMED_MEMBERS: usize = 1;
/// This many coordinators include one that sent its proposal to every member.
const HONEST_COORDINATOR_THRESHOLD: usize = SHARE_COUNT - QUORUM + 1;
/// The epoch after a submission may already have been proposed.
const ACTIVATION_EPOCH_COUNT: u64 = 2;
const MAX_MANIFESTS_PER_MEMBER: usize = 64;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The latest synced proposal of each coordinator.
    pub accepted: BTreeMap<PeerId, AcceptedProposal>,
    pub stored_manifests: StoredManifests,
    /// Each new member's latest signature, until a proposal has to wait.
    unverified_signatures: BTreeMap<PeerId, Signature>,
    /// The new members that have sent any signature.
    signers: BTreeSet<PeerId>,
    /// The epoch and the time at which those became a quorum.
    quorum_seen: Option<(u64, MonotonicTime)>,
}

/// The hashes of the latest manifests whose shares each new member has confirmed.
#[derive(Default)]
pub(super) struct StoredManifests(BTreeMap<PeerId, VecDeque<Digest>>);

pub(super) struct AcceptedProposal {
    pub message_hash: Digest,
    pub target: Target,
    pub activation: ActivationProposal,
    pub forwarding: Forwarding,
    /// The members that have signed while this one waited.
    pub signers: BTreeSet<PeerId>,
    pub is_answered: bool,
}

impl Confirmations {
    pub fn record_signature(&mut self, context: &Context, member: PeerId, signature: Signature) {
        self.unverified_signatures.insert(member, signature);
        if self.signers.insert(member) && self.signers.len() == QUORUM {
            self.quorum_seen = Some((context.directory.epoch(), context.now));
        }
    }

    /// Whether a signed activation may be waiting for the directory. A takeover would then only
    /// repeat the handoff, and do so for every shard while the directory is slow.
    pub fn awaits_activation(&self, context: &Context) -> bool {
        self.quorum_seen.is_some_and(|(epoch, seen_at)| {
            context.directory.epoch() < epoch + ACTIVATION_EPOCH_COUNT
                && context.now < seen_at + TAKEOVER_TIMEOUT
        })
    }
}

impl StoredManifests {
    pub fn insert(&mut self, member: PeerId, manifest_hash: Digest) {
        let hashes = self.0.entry(member).or_default();
        hashes.retain(|&hash| hash != manifest_hash);
        hashes.push_front(manifest_hash);
        hashes.truncate(MAX_MANIFESTS_PER_MEMBER);
    }

    pub fn contains(&self, member: PeerId, manifest_hash: Digest) -> bool {
        self.0.get(&member).is_some_and(|hashes| hashes.contains(&manifest_hash))
    }

    /// Lists the active members that have not confirmed the manifest of `activation`.
    pub fn list_unconfirmed_members(
        &self,
        context: &Context,
        activation: &ActivationProposal,
    ) -> Vec<(MemberIndex, PeerId)> {
        let members = activation.seats.iter().map(|&(member, _)| member);
        let is_unconfirmed = |&(_, member): &(MemberIndex, PeerId)| {
            context.is_active(member) && !self.contains(member, activation.manifest_hash)
        };
        MemberIndex::ALL.into_iter().zip(members).filter(is_unconfirmed).collect()
    }
}

impl AcceptedProposal {
    fn is_signed_by(&self, context: &Context, member: PeerId, signature: &Signature) -> bool {
        let network_id = context.directory.network_id();
        let peer = context.directory.get_peer(member);
        peer.is_some_and(|peer| {
            self.activation.verify(network_id, &peer.identity_key, signature).is_ok()
        })
    }

    fn send_to_members(&self, context: &mut Context, active: ConfigurationId, message: &Message) {
        for (member, _) in self.activation.seats {
            context.send_for_target(member, active, &self.target.selection, message.clone());
        }
    }
}

impl Shard {
    /// Tells the new members that this one has synced the proposal of `coordinator`.
    pub fn confirm_shares(&mut self, context: &mut Context, coordinator: PeerId) {
        let Some(accepted) = self.confirmations.accepted.get_mut(&coordinator) else { return };
        accepted.is_answered = false;
        let manifest_hash = accepted.activation.manifest_hash;
        accepted.send_to_members(context, self.active.id, &Message::SharesStored(manifest_hash));
    }

    pub fn send_signatures(&mut self, context: &mut Context) {
        let Confirmations { accepted, stored_manifests, unverified_signatures, .. } =
            &mut self.confirmations;
        let may_forward = accepted.len() >= HONEST_COORDINATOR_THRESHOLD
            || context.now >= self.progressed_at + TAKEOVER_TIMEOUT;
        for (&coordinator, accepted) in accepted {
            if accepted.is_answered
                || accepted.target.awaits_fragments(&self.repair, &self.active, context.peer_id)
            {
                continue;
            }
            let unconfirmed =
                stored_manifests.list_unconfirmed_members(context, &accepted.activation);
            let must_wait = unconfirmed.len() > MAX_UNCONFIRMED_MEMBERS
                && !accepted.forwarding.is_complete(context.now);
            if must_wait {
                unverified_signatures.retain(|&member, signature| {
                    !(accepted.is_signed_by(context, member, signature)
                        && accepted.signers.insert(member))
                });
            }
            // Five signers include an honest one. Without this, 2 liars could withhold their
            // confirmations from one member, and have it skipped as a non-signer.
            if !must_wait || accepted.signers.len() >= THRESHOLD {
                accepted.is_answered = true;
                self.joins.record_signature(&accepted.target.selection.newcomers, context.now);
                let signature = accepted
                    .activation
                    .sign(context.directory.network_id(), &context.shared.identity_key);
                accepted.send_to_members(context, self.active.id, &Message::Signature(signature));
            } else {
                for request in accepted.forwarding.poll_requests(may_forward, context.now) {
                    context.send_message(coordinator, self.active.id, request);
                }
            }
        }
    }

    pub fn handle_forwarded_signatures(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        signatures: &BTreeMap<MemberIndex, Signature>,
    ) {
        let accepted = self.confirmations.accepted.get_mut(&coordinator);
        let Some(accepted) = accepted.filter(|accepted| !accepted.is_answered) else { return };
        for (member_index, signature) in signatures {
            let (member, _) = accepted.activation.seats[member_index.to_usize()];
            if !accepted.signers.contains(&member)
                && accepted.is_signed_by(context, member, signature)
            {
                accepted.signers.insert(member);
            }
        }
        self.send_signatures(context);
    }

    /// Stops accusing `member` if `signature` is for a proposal that this peer has accepted.
    ///
    /// After a failed join the accusation stays, or 3 members could keep their seats by signing only
    /// the proposals without one.
    pub fn clear_non_signer(&mut self, context: &Context, member: PeerId, signature: &Signature) {
        if self.non_signers.contains(&member)
            && !self.joins.has_failed_join()
            && self
                .confirmations
                .accepted
                .values()
                .any(|accepted| accepted.is_signed_by(context, member, signature))
        {
            self.non_signers.remove(&member);
        }
    }
}
