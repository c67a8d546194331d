//! Delivers a proposal to the members that have not confirmed their shares.
//!
//! A signer cannot tell 2 omitted members from 2 liars. It therefore fetches their parts from the
//! coordinator and forwards them, or asks for an offer that the coordinator lacks. It signs only if
//! they do not object. An objection is a valid complaint or offer, with which an honest coordinator
//! makes a new proposal.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{hash::Digest, vss::MemberIndex};

use super::{
    CompleteProposal, Manifest, ManifestProposal, Message, Seal,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    contribution::SealId,
    escrow::MAX_REPLICA_COUNT,
    shard::Shard,
    signer::ProposalSource,
    target::Target,
};
use crate::{
    directory::{Directory, PeerId},
    placement::Configuration,
    time::MonotonicTime,
};

const OBJECTION_TIMEOUT: Duration = Duration::from_secs(4);
const REQUEST_RETRY_STEP: Duration = Duration::from_secs(2);

/// A signer's progress in forwarding one proposal.
#[derive(Default)]
pub(super) struct Forwarding {
    request_timer: RetryTimer,
    /// Limits the coordinator to one complete proposal for each request.
    is_reply_expected: bool,
    delivery: Option<Delivery>,
}

struct Delivery {
    target: Configuration,
    timeout_at: MonotonicTime,
    /// The members whose offers the coordinator has used.
    recipients: BTreeSet<MemberIndex>,
    /// The IDs of the seals that no complaint in the proposal accuses.
    unaccused_seals: BTreeSet<SealId>,
    /// The peers for which every offer must have a key.
    dealers: BTreeSet<PeerId>,
    /// Each member's first valid objection, as a message for the coordinator.
    objections: BTreeMap<PeerId, Message>,
}

impl Forwarding {
    pub fn is_complete(&self, now: MonotonicTime) -> bool {
        let delivery = self.delivery.as_ref();
        delivery
            .is_some_and(|delivery| delivery.objections.is_empty() && now >= delivery.timeout_at)
    }

    /// Returns the messages for the coordinator that are due.
    pub fn poll_requests(&mut self, may_start: bool, now: MonotonicTime) -> Vec<Message> {
        let is_started = may_start || self.request_timer.attempt_count > 0;
        if !is_started || !self.request_timer.start_attempt(REQUEST_RETRY_STEP, now) {
            return Vec::new();
        }
        if let Some(delivery) = &self.delivery
            && !delivery.objections.is_empty()
        {
            return delivery.objections.values().cloned().collect();
        }
        self.is_reply_expected = true;
        vec![Message::GetCompleteProposal]
    }
}

impl Delivery {
    /// Returns the message for the coordinator if `reply` proves that a member can get no shares.
    fn verify_objection(
        &self,
        base: &Manifest,
        directory: &Directory,
        sender: PeerId,
        reply: &Message,
    ) -> StepResult<Message> {
        let member_index = self.target.find_member_index(sender).ok_or(StepError::Ignored)?;
        match reply {
            Message::Offer(offer) if !self.recipients.contains(&member_index) => {
                offer.verify_for_dealers(
                    (base, &self.dealers),
                    directory.network_id(),
                    &self.target,
                    member_index,
                )?;
                Ok(Message::ForwardedOffer(member_index, offer.clone()))
            }
            Message::Complaint(complaint)
                if self.unaccused_seals.contains(&complaint.part.signed.seal.get_id()) =>
            {
                complaint.verify(base, directory).map(|_| reply.clone())
            }
            _ => Err(StepError::Ignored),
        }
    }
}

impl CompleteProposal {
    /// Checks that each member in `member_parts` can compute either its shares or a complaint.
    /// Returns the peers for which their offers have keys.
    fn verify(
        &self,
        base: &Manifest,
        directory: &Directory,
        target: &Configuration,
    ) -> StepResult<BTreeSet<PeerId>> {
        let (first_offer, _) = self.member_parts.values().next().ok_or(StepError::Ignored)?;
        let dealers = BTreeSet::from_iter(first_offer.keys.keys().copied());
        ignore_unless(dealers.difference(&base.list_dealers()).count() <= MAX_REPLICA_COUNT)?;
        let ManifestProposal { parts, commits, dealt_commitments, .. } = &self.proposal;
        let seals = parts.iter().map(|part| &part.signed.seal);
        let expected_hashes: BTreeSet<_> =
            seals.clone().flat_map(|seal| &seal.commit_hashes).copied().collect();
        let commit_hashes: BTreeSet<_> = commits.iter().map(Seal::hash_item).collect();
        ignore_unless(commit_hashes == expected_hashes)?;
        let dealing_hashes = dealt_commitments.iter().map(Seal::hash_item);
        ignore_unless(dealing_hashes.eq(seals.map(|seal| seal.commitments_hash)))?;
        for (&member_index, (offer, ciphertexts)) in &self.member_parts {
            offer.verify_for_dealers(
                (base, &dealers),
                directory.network_id(),
                target,
                member_index,
            )?;
            ignore_unless(ciphertexts.len() == parts.len())?;
        }
        for (seal_index, part) in parts.iter().enumerate() {
            let (dealer, seal) = (part.signed.verify(base, directory)?, &part.signed.seal);
            ignore_unless(
                seal.sharing_hashes.is_empty()
                    || self.member_parts.iter().all(|(&index, (offer, ciphertexts))| {
                        offer.keys.get(&dealer).is_some_and(|&key| {
                            seal.names_part(index, key, &ciphertexts[seal_index])
                        })
                    }),
            )?;
        }
        Ok(dealers)
    }
}

impl Shard {
    /// Sends the accepted proposal of `coordinator` to each member that has not confirmed it.
    pub fn forward_proposal(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        Target { selection, configuration: target, .. }: &Target,
        complete: CompleteProposal,
    ) -> StepResult {
        let accepted = self.confirmations.accepted.get_mut(&coordinator);
        let (accepted, base) = accepted.zip(self.base.as_ref()).ok_or(StepError::Ignored)?;
        ignore_unless(
            accepted.message_hash == complete.proposal.compute_hash(&selection.skipped, target),
        )?;
        ignore_unless(std::mem::take(&mut accepted.forwarding.is_reply_expected))?;
        let dealers = complete.verify(base, context.directory, target)?;
        let prepare = Message::Prepare(&dealers - &base.list_dealers());
        let CompleteProposal { proposal, mut member_parts } = complete;
        // Otherwise a dealer could give a member subshares that match the dealing's commitments but
        // not the manifest's, so that it has neither shares nor a valid complaint.
        let (plan, _) = self.merge_proposal(context, base, target, &proposal)?;
        let combined = plan.combine_commitments(&proposal.dealt_commitments);
        ignore_unless(combined.as_ref() == Some(&proposal.commitments))?;
        let accepted =
            self.confirmations.accepted.get_mut(&coordinator).ok_or(StepError::Ignored)?;
        let mut unaccused_seals: BTreeSet<_> =
            proposal.parts.iter().map(|part| part.signed.seal.get_id()).collect();
        for complaint in &proposal.complaints {
            unaccused_seals.remove(&complaint.part.signed.seal.get_id());
        }
        accepted.forwarding.delivery.get_or_insert_with(|| Delivery {
            target: target.clone(),
            timeout_at: context.now + OBJECTION_TIMEOUT,
            recipients: member_parts.keys().copied().collect(),
            unaccused_seals,
            dealers,
            objections: BTreeMap::new(),
        });
        let (manifest_hash, stored) =
            (accepted.activation.manifest_hash, &self.confirmations.stored_manifests);
        for (index, member) in stored.list_unconfirmed_members(context, &accepted.activation) {
            let message = member_parts.remove(&index).map_or(prepare.clone(), |(_, parts)| {
                let mut proposal = Box::new(proposal.clone());
                for (part, ciphertext) in proposal.parts.iter_mut().zip(parts) {
                    part.ciphertext = ciphertext;
                }
                Message::ForwardedProposal { manifest_hash, proposal }
            });
            context.send_for_target(member, self.active.id, selection, message);
        }
        Ok(())
    }

    /// Stores and confirms the shares in `proposal`. This member does not sign it.
    pub fn handle_forwarded_proposal(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        target: &Target,
        mut manifest_hash: Digest,
        proposal: ManifestProposal,
    ) -> StepResult {
        if !self.confirmations.stored_manifests.contains(context.peer_id, manifest_hash) {
            manifest_hash =
                self.accept_proposal(context, sender, target, proposal, ProposalSource::Signer)?;
        }
        for seat in target.configuration.seats {
            let message = Message::SharesStored(manifest_hash);
            context.send_for_target(seat.peer_id, self.active.id, &target.selection, message);
        }
        Ok(())
    }

    /// Withholds this member's signature from each forwarded proposal that `reply` disproves.
    pub fn record_objection(&mut self, context: &Context, sender: PeerId, reply: &Message) {
        for accepted in self.confirmations.accepted.values_mut() {
            if let Some(base) = &self.base
                && let Some(delivery) = &mut accepted.forwarding.delivery
                && !delivery.objections.contains_key(&sender)
                && let Ok(objection) =
                    delivery.verify_objection(base, context.directory, sender, reply)
            {
                delivery.objections.insert(sender, objection);
            }
        }
    }
}
