//! A new member's side of a handoff: it offers keys, recomputes the manifest, and signs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    hash::Digest,
    onion::OnionSecretKey,
    reshare::{verify_shares, verify_subshare},
    secret::Secret,
    vss::{Commitments, MemberIndex},
};

use super::{
    Complaint, Manifest, ManifestProposal, Message, Offer, SealedPart, Selection,
    confirmation::{AcceptedProposal, TAKEOVER_TIMEOUT},
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    durable::{Row, StoredManifest},
    escrow::MAX_REPLICA_COUNT,
    forwarding::Forwarding,
    manifest::MergePlan,
    message_size::MAX_FAULTY_MEMBERS,
    repair::{HeldFragments, VersionStatus},
    shard::Shard,
    target::Target,
};
use crate::{
    directory::{ActivationProposal, DrainReason, PeerId},
    placement::{Configuration, ConfigurationId},
    register::Commit,
    time::MonotonicTime,
};

const INVENTORY_RETRY_STEP: Duration = Duration::from_millis(400);
/// Every attempt that has this peer's offer has ended this long after the request.
const CANDIDACY_TIMEOUT: Duration = Duration::from_secs(120);
const PROPOSAL_INTERVAL_STEP: Duration = Duration::from_millis(250);
/// Proposals of one coordinator that are not rate-limited. Excluding a faulty dealer takes 2.
const PROPOSAL_BURST_COUNT: u32 = 2 * MAX_FAULTY_MEMBERS as u32 + 1;

/// The role of a proposal's sender. A member signs only what a coordinator has sent it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProposalSource {
    Coordinator,
    Signer,
}

pub(super) struct SignerState {
    /// Exists only in memory, and only until the next activation.
    ephemeral_secret: Secret,
    /// Whether a target committee has seated this peer.
    pub is_candidate: bool,
    /// When a coordinator last requested its offer.
    prepared_at: MonotonicTime,
    /// Selects the latest such committee.
    pub selection: Selection,
    /// The coordinators that wait for this peer's offer, each with the replicas that it names.
    pub waiting_coordinators: BTreeMap<PeerId, BTreeSet<PeerId>>,
    /// The offer and the incarnation that signed it. Deriving its keys is expensive.
    pub offer: Option<(u32, Offer)>,
    /// Whether the latest proposal ended with a store error.
    pub is_store_failing: bool,
    inventory_timer: RetryTimer,
    /// Limits the rate of new proposals for each sender.
    timers: BTreeMap<PeerId, RetryTimer>,
}

impl SignerState {
    pub fn new(context: &mut Context) -> Self {
        Self {
            ephemeral_secret: Secret::generate(&mut context.rng),
            is_candidate: false,
            prepared_at: context.now,
            selection: Selection::default(),
            waiting_coordinators: BTreeMap::new(),
            offer: None,
            is_store_failing: false,
            inventory_timer: RetryTimer::default(),
            timers: BTreeMap::new(),
        }
    }

    fn build_offer(
        &mut self,
        context: &Context,
        target: ConfigurationId,
        dealers: &BTreeSet<PeerId>,
    ) -> Offer {
        let cached = self.offer.take().filter(|(incarnation, offer)| {
            *incarnation == context.incarnation && offer.keys.keys().eq(dealers)
        });
        let offer = cached.map(|(_, offer)| offer).unwrap_or_else(|| {
            let derive_key = |&dealer| {
                (dealer, OnionSecretKey::from_secret(&self.derive_key_seed(dealer)).public_key())
            };
            let (keys, network_id) =
                (dealers.iter().map(derive_key), context.directory.network_id());
            Offer::sign(
                keys.collect(),
                network_id,
                target,
                context.incarnation,
                &context.shared.identity_key,
            )
        });
        self.offer = Some((context.incarnation, offer.clone()));
        offer
    }

    fn derive_key_seed(&self, dealer: PeerId) -> Secret {
        self.ephemeral_secret.derive_secret("tiwa/1/handoff-key", &dealer)
    }
}

/// Lists the sources of `base` with the present ID of each member. A replica stands at each index
/// whose member has not dealt, by preference one whose part is in `used_seals`.
fn list_fragment_sources(
    context: &Context,
    base: &Manifest,
    parts: &[SealedPart],
    used_seals: &BTreeSet<usize>,
) -> Vec<Configuration> {
    let mut sources = Vec::from_iter(base.iter_sources().cloned());
    for source in &mut sources {
        for (index, seat) in MemberIndex::ALL.into_iter().zip(&mut source.seats) {
            let dealings =
                parts.iter().map(|part| &part.signed.seal).enumerate().filter(|(_, seal)| {
                    (seal.source, seal.dealer) == (source.id, index)
                        && !seal.sharing_hashes.is_empty()
                });
            let best = dealings.min_by_key(|(seal_index, _)| !used_seals.contains(seal_index));
            let replica = best.and_then(|(_, seal)| seal.get_replica());
            seat.peer_id = replica.unwrap_or_else(|| context.resolve_peer_id(seat));
        }
    }
    sources
}

impl Shard {
    /// Reads the active manifest from the store, if it is there.
    pub fn load_base(&mut self, context: &mut Context) -> StepResult {
        if self.base.is_none()
            && let Some(stored) = self.load_stored_manifest(context)
        {
            self.accept_manifest(context, stored)?;
        }
        Ok(())
    }

    /// Fetches a missing manifest, and sends the offers and signatures that waited for it.
    pub fn advance_signer(&mut self, context: &mut Context) -> StepResult {
        if self.due_since.is_some()
            && self.can_take_seat(context)
            && context.find_seat(&self.target).is_some()
            && !self.signer.is_candidate
        {
            (self.signer.is_candidate, self.signer.selection) = (true, self.selection.clone());
        }
        if self.needs_manifest(context) {
            self.load_base(context)?;
        }
        if self.needs_manifest(context) {
            // A copy sends its own requests.
            if self.copy.as_ref().is_none_or(|copy| !copy.is_started())
                && self.signer.inventory_timer.start_attempt(INVENTORY_RETRY_STEP, context.now)
            {
                self.request_inventory(context, true, None);
            }
            if !self.substitute_missing_base(context) {
                return Ok(());
            }
        }
        if self.is_awaiting_salvage(context) {
            return Ok(());
        }
        self.select_salvage(context);
        if let Some(base) =
            self.base.as_ref().filter(|_| !self.signer.waiting_coordinators.is_empty())
        {
            for (coordinator, replicas) in std::mem::take(&mut self.signer.waiting_coordinators) {
                let dealers = &base.list_dealers() | &replicas;
                let offer = self.signer.build_offer(context, self.target.id, &dealers);
                context.send_message(coordinator, self.active.id, Message::Offer(offer));
            }
        }
        self.send_signatures(context);
        Ok(())
    }

    /// Frees the manifest after a handoff has lost its cause, as when a silent member resumes.
    pub fn end_unused_candidacy(&mut self, context: &Context) {
        let is_member = self.active.find_member_index(context.peer_id).is_some();
        let is_needed = match is_member {
            true => !self.has_served || self.due_since.is_some() || self.sealed_at.is_some(),
            false => self.placement.find_member_index(context.peer_id).is_some(),
        };
        if !is_needed
            && context.now >= self.signer.prepared_at + CANDIDACY_TIMEOUT
            && self.confirmations.accepted.is_empty()
            && !context.directory.is_abandoned(self.active.id)
        {
            (self.signer.is_candidate, self.base) = (false, None);
        }
    }

    pub fn handle_prepare(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        target: &Target,
        replicas: BTreeSet<PeerId>,
    ) -> StepResult {
        ignore_unless(replicas.len() <= MAX_REPLICA_COUNT)?;
        let member_index = context.find_seat(&target.configuration).ok_or(StepError::Ignored)?;
        let has_copy = self.copy.as_ref().is_some_and(|copy| copy.is_complete(member_index));
        ignore_unless(self.can_take_seat(context))?;
        ignore_unless(has_copy || !target.admitted.contains(&member_index))?;
        (self.signer.is_candidate, self.signer.selection) = (true, target.selection.clone());
        self.signer.prepared_at = context.now;
        self.send_non_signers(context, coordinator);
        if self.verify_skipped_peers(context, &target.selection.skipped).is_err() {
            // After an error, a newcomer would discard the shard and its probes.
            return Ok(());
        }
        self.signer.waiting_coordinators.insert(coordinator, replicas);
        self.advance_signer(context)
    }

    pub fn handle_inventory(
        &mut self,
        context: &mut Context,
        manifest: Option<Box<Manifest>>,
        commits: Vec<Commit>,
    ) -> StepResult {
        if let Some(manifest) = manifest.filter(|_| self.needs_manifest(context)) {
            ignore_unless(Some(manifest.compute_hash()) == self.manifest_hash)?;
            self.accept_manifest(context, StoredManifest { manifest: *manifest, shares: None })?;
        }
        let mut table = CommitTable::default();
        table.insert_commits(commits, context.directory)?;
        table.0.retain(|_, commit| commit.proposal.configuration == self.active.id);
        self.audit.add_reported_commits(table.0.values(), context.now);
        let base = self.base.clone().ok_or(StepError::Ignored)?;
        self.queue_copied_fragments(context, &base, &table);
        self.advance_signer(context)
    }

    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        target: &Target,
        proposal: ManifestProposal,
    ) -> StepResult {
        let Target { selection: Selection { skipped, newcomers }, configuration, .. } = target;
        // The dealers' checks do not cover a demanded seal, nor peers whose skipping changes no seat.
        let own_index = self.active.find_member_index(context.peer_id);
        ignore_unless(self.joins.allows_target(newcomers, own_index))?;
        self.verify_skipped_peers(context, skipped)?;
        let message_hash = proposal.compute_hash(skipped, configuration);
        let accepted = self.confirmations.accepted.get(&coordinator);
        if accepted.is_none_or(|accepted| accepted.message_hash != message_hash) {
            let (epoch, source) = (proposal.epoch, ProposalSource::Coordinator);
            let hash = self.accept_proposal(context, coordinator, target, proposal, source)?;
            let accepted = AcceptedProposal {
                message_hash,
                target: target.clone(),
                activation: ActivationProposal::new(configuration, skipped.clone(), hash, epoch),
                forwarding: Forwarding::default(),
                signers: BTreeSet::new(),
                is_answered: false,
            };
            self.confirmations.accepted.insert(coordinator, accepted);
        }
        self.confirm_shares(context, coordinator);
        if self.repair.is_urgent() {
            self.request_fragments(context);
        }
        self.advance_signer(context)
    }

    /// Stores `proposal` and returns its manifest's hash. Answers `sender` if the shares are invalid.
    pub fn accept_proposal(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        target: &Target,
        proposal: ManifestProposal,
        source: ProposalSource,
    ) -> StepResult<Digest> {
        let timer = self.signer.timers.entry(sender).or_default();
        let is_limited = timer.attempt_count >= PROPOSAL_BURST_COUNT;
        let step = if is_limited { PROPOSAL_INTERVAL_STEP } else { Duration::ZERO };
        ignore_unless(timer.start_attempt(step, context.now))?;
        let result = self.store_proposal(context, &target.configuration, proposal, source);
        if matches!(result, Ok(Ok(_)))
            && target.awaits_fragments(&self.repair, &self.active, context.peer_id)
        {
            self.repair.mark_urgent();
        }
        self.signer.is_store_failing = matches!(result, Err(StepError::Store(_)));
        result?.map_err(|objection| {
            context.send_message(sender, self.active.id, objection);
            StepError::Ignored
        })
    }

    /// Verifies the seals, complaints and commits of `proposal`, and merges them into `base`. Also
    /// returns the dealer of each part.
    pub fn merge_proposal(
        &self,
        context: &mut Context,
        base: &Manifest,
        target: &Configuration,
        proposal: &ManifestProposal,
    ) -> StepResult<(MergePlan, Vec<PeerId>)> {
        let ManifestProposal { parts, commits, evidence, complaints, .. } = proposal;
        let dealers = parts
            .iter()
            .map(|part| part.signed.verify(base, context.directory))
            .collect::<StepResult<Vec<_>>>()?;
        for complaint in complaints {
            context.shared.faulty_dealers.insert(complaint.verify(base, context.directory)?);
        }
        let mut table = self.dealer.collect_sealed_commits();
        table.insert_commits(commits.clone(), context.directory)?;
        table.1.insert_evidence(evidence.clone())?;
        let seals: Vec<_> = parts.iter().map(|part| &part.signed.seal).collect();
        let plan = base.merge_seals(context, target, &seals, &table, complaints);
        Ok((plan.ok_or(StepError::Ignored)?, dealers))
    }

    /// Recomputes the manifest, syncs it with this member's shares, and queues the missing
    /// fragments. Returns the manifest's hash, or the reply to a proposal with invalid shares.
    fn store_proposal(
        &mut self,
        context: &mut Context,
        target: &Configuration,
        proposal: ManifestProposal,
        source: ProposalSource,
    ) -> StepResult<Result<Digest, Message>> {
        let ManifestProposal { parts, commitments, dealt_commitments, .. } = &proposal;
        let (recipient, base) =
            context.find_seat(target).zip(self.base.clone()).ok_or(StepError::Ignored)?;
        let directory = context.directory;
        let (mut plan, dealers) = self.merge_proposal(context, &base, target, &proposal)?;
        ignore_unless(commitments.len() == plan.reshares.len())?;
        let demanded =
            parts.iter().zip(&dealers).filter(|(part, _)| !part.signed.seal.has_dealing());
        let demanded_members: Vec<_> = demanded.map(|(_, &dealer)| dealer).collect();
        if source == ProposalSource::Coordinator {
            self.verify_omitted_dealings(context, &plan.manifest, &demanded_members)?;
            self.verify_omitted_replicas(context, &plan.manifest, &dealers)?;
        }
        plan.set_commitments(commitments);

        // The key is revealed only in a valid complaint, or a coordinator could collect subshares.
        let accuse_dealer = |seal_index: usize, evidence| {
            let key_seed = self.signer.derive_key_seed(dealers[seal_index]);
            let complaint =
                Complaint { part: parts[seal_index].clone(), recipient, key_seed, evidence };
            complaint.verify(&base, directory).map(|_| Err(Message::Complaint(Box::new(complaint))))
        };
        let used_seals: BTreeSet<_> = plan
            .reshares
            .iter()
            .flat_map(|reshare| reshare.positions)
            .map(|(index, _)| index)
            .collect();
        let mut subshares = BTreeMap::new();
        for &seal_index in &used_seals {
            let key_seed = self.signer.derive_key_seed(dealers[seal_index]);
            match parts[seal_index].open_subshares(recipient, &key_seed)? {
                Some(opened) => subshares.insert(seal_index, opened),
                None => return accuse_dealer(seal_index, None),
            };
        }
        let get_subshare =
            |(seal_index, item_index): (usize, usize)| &subshares[&seal_index][item_index];
        let mut shares = BTreeMap::new();
        for reshare in &plan.reshares {
            let share = plan.weights[&reshare.dealers]
                .combine_subshares(reshare.positions.map(get_subshare));
            shares.insert(reshare.record_id, share);
        }
        let new_commitments =
            plan.reshares.iter().zip(commitments).map(|(reshare, &coefficients)| {
                Commitments::from_parts(reshare.sharing_id.commitments.0[0], coefficients)
            });
        if verify_shares(recipient, new_commitments.zip(shares.values()), &mut context.rng).is_err()
        {
            for reshare in &plan.reshares {
                for (dealer, position @ (seal_index, item_index)) in
                    reshare.dealers.into_iter().zip(reshare.positions)
                {
                    let old = reshare.sharing_id.commitments;
                    if let Some(dealing) = dealt_commitments.get(seal_index)
                        && let Some(dealt) = dealing.get(item_index)
                        && verify_subshare(&old, dealer, dealt, recipient, get_subshare(position))
                            .is_err()
                    {
                        return accuse_dealer(
                            seal_index,
                            Some((reshare.sharing_id, dealing.clone())),
                        );
                    }
                }
            }
            return Ok(Err(Message::InvalidShares));
        }

        let manifest_hash = plan.manifest.compute_hash();
        Row::Manifest(manifest_hash).save(context.store, target.id, &plan.manifest);
        Row::Shares(manifest_hash).save(context.store, target.id, &Some(shares));
        self.held.insert(target.id.number);
        self.write_seal(context);
        context.store.sync()?;
        let sources = list_fragment_sources(context, &base, parts, &used_seals);
        let fragments = plan.reshares.iter().filter_map(|reshare| {
            let surviving = plan.manifest.records[&reshare.record_id].surviving.as_ref()?;
            let source = sources.iter().find(|source| source.id.number == reshare.source)?;
            Some((&surviving.commit.proposal, source))
        });
        let held = HeldFragments { target: self.target.id, numbers: &self.held };
        self.repair.queue_missing_fragments(
            context.store,
            held,
            recipient,
            fragments,
            VersionStatus::Committed,
        );
        let is_statement = |part: &SealedPart| part.signed.seal.is_statement();
        self.escrow.has_merged_statement |= parts.iter().any(is_statement);
        // A statement can outlast its member.
        let dealers = dealers.into_iter().zip(parts).filter(|(_, part)| !is_statement(part));
        self.repair.set_dealers(dealers.map(|(dealer, _)| dealer).collect());
        Ok(Ok(manifest_hash))
    }

    /// Limits how a coordinator can leave a record unconfirmed for lack of an active member's dealing.
    ///
    /// Other coordinators first get time to include it, if a member departs and so cannot deal later,
    /// or if the seals of `demanded_members` stand in for dealings. No member accepts that of its own.
    fn verify_omitted_dealings(
        &self,
        context: &Context,
        manifest: &Manifest,
        demanded_members: &[PeerId],
    ) -> StepResult {
        let is_dealing_omitted =
            manifest.list_awaited_dealers().into_iter().any(|(number, seat)| {
                number == self.active.id.number && context.is_active(seat.peer_id)
            });
        let has_departure = self.active.seats.iter().any(|seat| {
            context.directory.get_listed_peer(seat.peer_id).drain == Some(DrainReason::Departure)
        });
        let must_wait = (has_departure || !demanded_members.is_empty())
            && context.now < self.progressed_at + TAKEOVER_TIMEOUT;
        ignore_unless(
            !(is_dealing_omitted && (must_wait || demanded_members.contains(&context.peer_id))),
        )
    }

    /// Other coordinators get time to include a replica that could complete an unconfirmed record.
    fn verify_omitted_replicas(
        &self,
        context: &Context,
        manifest: &Manifest,
        dealers: &[PeerId],
    ) -> StepResult {
        ignore_unless(
            !manifest.has_earlier_sources()
                || context.now >= self.progressed_at + TAKEOVER_TIMEOUT
                || self.escrow.list_replicas(context).iter().all(|id| dealers.contains(id)),
        )
    }

    /// A peer with a full store keeps its seats, and is skipped for further ones.
    pub fn can_take_seat(&self, context: &Context) -> bool {
        !context.store.is_full() || self.active.find_member_index(context.peer_id).is_some()
    }

    /// Whether this peer is an old or a new member. Holders ignore the requests of any other peer,
    /// which would take its repair bandwidth from other shards until this one is handed off.
    pub fn may_request_fragments(&self, context: &Context) -> bool {
        let is_seated =
            |committee: &Configuration| committee.find_member_index(context.peer_id).is_some();
        let resolve_target = || self.resolve_target(context, self.signer.selection.clone());
        is_seated(&self.active)
            || self.placement.find_member_index(context.peer_id).is_some()
            || (!self.repair.is_idle()
                && resolve_target().is_some_and(|it| is_seated(&it.configuration)))
    }

    pub fn needs_manifest(&self, context: &Context) -> bool {
        let must_install = !self.has_served && context.find_seat(&self.active).is_some();
        let is_copying = self.copy.as_ref().is_some_and(|copy| copy.is_started());
        (self.base.is_none() || self.loss.has_substitute_base)
            && (must_install || is_copying || self.signer.is_candidate)
    }
}
