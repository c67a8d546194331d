//! A new member's side of a handoff: it copies, recomputes the manifest, and signs.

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
    Complaint, Manifest, ManifestProposal, MemberStatus, Message, Offer, Seal,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    durable::{Row, StoredManifest},
    shard::Shard,
};
use crate::{
    directory::{ActivationProposal, PeerId},
    placement::Configuration,
    register::Commit,
};

const INVENTORY_RETRY_STEP: Duration = Duration::from_millis(400);
const PROPOSAL_INTERVAL_STEP: Duration = Duration::from_millis(250);
/// Time without progress in which the coordinators of ranks 1 to 3 take over.
const OMITTED_SEAL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct SignerState {
    /// Exists only in memory, and only until the next activation.
    ephemeral_secret: Secret,
    /// The indexes at which a target committee has seated this peer, and whether the fragments of
    /// each are queued.
    copies: BTreeMap<MemberIndex, bool>,
    /// The skipped peers of the latest target committee that seats this peer.
    pub skipped: Vec<PeerId>,
    /// The coordinators that wait for this peer's offer.
    waiting_coordinators: BTreeSet<PeerId>,
    /// The offer and the incarnation that signed it. Deriving its keys is expensive.
    offer: Option<(u32, Offer)>,
    /// Whether the latest proposal ended with a store error.
    pub is_store_failing: bool,
    inventory_timer: RetryTimer,
    /// The latest synced proposal of each coordinator.
    accepted: BTreeMap<PeerId, AcceptedProposal>,
    /// Limits the rate of new proposals for each coordinator.
    timers: BTreeMap<PeerId, RetryTimer>,
}

struct AcceptedProposal {
    message_hash: Digest,
    activation: ActivationProposal,
    /// The numbers of the earlier configurations that the manifest depends on.
    unresolved: BTreeSet<u64>,
    is_answered: bool,
}

impl SignerState {
    pub fn new(context: &mut Context) -> Self {
        Self {
            ephemeral_secret: Secret::generate(&mut context.rng),
            copies: BTreeMap::new(),
            skipped: Vec::new(),
            waiting_coordinators: BTreeSet::new(),
            offer: None,
            is_store_failing: false,
            inventory_timer: RetryTimer::default(),
            accepted: BTreeMap::new(),
            timers: BTreeMap::new(),
        }
    }

    pub fn is_candidate(&self) -> bool {
        !self.copies.is_empty()
    }

    fn derive_key_seed(&self, dealer: PeerId) -> Secret {
        self.ephemeral_secret.derive_secret("tiwa/1/handoff-key", &dealer)
    }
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

    /// Fetches what this peer lacks, and sends the offers and signatures that waited for it.
    pub fn advance_signer(&mut self, context: &mut Context) -> StepResult {
        if self.due_since.is_some()
            && let Some(member_index) = context.find_seat(&self.target)
        {
            self.start_copy(member_index, self.skipped.clone());
        }
        if self.needs_manifest(context) {
            self.load_base(context)?;
        }
        let needs_manifest = self.needs_manifest(context);
        if needs_manifest || self.signer.copies.values().any(|is_queued| !is_queued) {
            if self.signer.inventory_timer.start_attempt(INVENTORY_RETRY_STEP, context.now) {
                self.request_inventory(context, needs_manifest, Vec::new());
            }
            return Ok(());
        }
        if !self.repair.is_idle() && !self.repair.is_urgent {
            return Ok(());
        }
        let network_id = context.directory.network_id();
        if let Some(base) =
            self.base.as_ref().filter(|_| !self.signer.waiting_coordinators.is_empty())
        {
            let derive_key = |dealer| {
                (
                    dealer,
                    OnionSecretKey::from_secret(&self.signer.derive_key_seed(dealer)).public_key(),
                )
            };
            let offer = match &self.signer.offer {
                Some((incarnation, offer)) if *incarnation == context.incarnation => offer.clone(),
                _ => Offer::sign(
                    base.list_dealers().into_iter().map(derive_key).collect(),
                    network_id,
                    self.target.id,
                    context.incarnation,
                    &context.shared.identity_key,
                ),
            };
            self.signer.offer = Some((context.incarnation, offer.clone()));
            for coordinator in std::mem::take(&mut self.signer.waiting_coordinators) {
                context.send_message(
                    coordinator,
                    self.active.id,
                    &[],
                    Message::Offer(offer.clone()),
                );
            }
        }
        for (&coordinator, accepted) in &mut self.signer.accepted {
            if self.repair.is_idle() && !std::mem::replace(&mut accepted.is_answered, true) {
                let signature = accepted.activation.sign(network_id, &context.shared.identity_key);
                context.send_message(
                    coordinator,
                    self.active.id,
                    &[],
                    Message::Signature(signature),
                );
                let ActivationProposal { manifest_hash, ref skipped, .. } = accepted.activation;
                for holder in self.base.iter().flat_map(|base| base.list_dealers()) {
                    if context.is_departing(holder) {
                        let status = MemberStatus {
                            is_complete: self.repair.is_complete(),
                            unresolved: accepted.unresolved.clone(),
                        };
                        let message = Message::SignerStatus { manifest_hash, status };
                        context.send_message(holder, self.active.id, skipped, message);
                    }
                }
            }
        }
        Ok(())
    }

    pub fn handle_prepare(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        skipped: &[PeerId],
        target: &Configuration,
    ) -> StepResult {
        let member_index = context.find_seat(target).ok_or(StepError::Ignored)?;
        self.start_copy(member_index, skipped.to_vec());
        if self.verify_skipped_peers(context, skipped).is_err() {
            // After an error, a newcomer would discard the shard and its probes.
            return Ok(());
        }
        self.signer.waiting_coordinators.insert(coordinator);
        self.advance_signer(context)?;
        if self.signer.waiting_coordinators.contains(&coordinator) {
            context.send_message(coordinator, self.active.id, &[], Message::Copying);
        }
        Ok(())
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
        let carried =
            base.records.values().filter_map(|entry| Some(&entry.surviving.as_ref()?.commit));
        let latest: BTreeMap<_, _> = carried
            .chain(table.0.values())
            .map(|commit| (commit.proposal.record_id(), &commit.proposal))
            .collect();
        for (member_index, is_queued) in self.signer.copies.clone() {
            if !is_queued {
                let fragments = latest.values().map(|&proposal| (proposal, &base.configuration));
                self.queue_missing_fragments(context, member_index, fragments);
                self.signer.copies.insert(member_index, true);
            }
        }
        self.advance_signer(context)
    }

    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        skipped: &[PeerId],
        target: &Configuration,
        proposal: ManifestProposal,
    ) -> StepResult {
        // A seal does not name its target, so the dealers' check does not cover `skipped`.
        self.verify_skipped_peers(context, skipped)?;
        let message_hash = Seal::hash_item(&(&proposal, skipped, target));
        match self.signer.accepted.get_mut(&coordinator) {
            Some(accepted) if accepted.message_hash == message_hash => accepted.is_answered = false,
            _ => {
                let timer = self.signer.timers.entry(coordinator).or_default();
                ignore_unless(timer.start_attempt(PROPOSAL_INTERVAL_STEP, context.now))?;
                let epoch = proposal.epoch;
                let result = self.store_proposal(context, target, proposal);
                self.signer.is_store_failing = matches!(result, Err(StepError::Store(_)));
                match result? {
                    Ok((manifest_hash, unresolved)) => {
                        let activation =
                            ActivationProposal::new(target, skipped.to_vec(), manifest_hash, epoch);
                        let accepted = AcceptedProposal {
                            message_hash,
                            activation,
                            unresolved,
                            is_answered: false,
                        };
                        self.signer.accepted.insert(coordinator, accepted);
                    }
                    Err(objection) => {
                        context.send_message(coordinator, self.active.id, &[], objection)
                    }
                }
            }
        }
        self.advance_repair(context);
        self.advance_signer(context)
    }

    /// Recomputes the manifest, syncs it with this member's shares, and queues the missing
    /// fragments. Returns the manifest's hash and unresolved configurations, or the reply to a
    /// proposal with invalid shares.
    fn store_proposal(
        &mut self,
        context: &mut Context,
        target: &Configuration,
        proposal: ManifestProposal,
    ) -> StepResult<Result<(Digest, BTreeSet<u64>), Message>> {
        let ManifestProposal { parts, commits, complaints, commitments, dealt_commitments, .. } =
            proposal;
        let (recipient, base) =
            context.find_seat(target).zip(self.base.clone()).ok_or(StepError::Ignored)?;
        let network_id = context.directory.network_id();
        let dealers = parts
            .iter()
            .map(|part| part.signed.verify(&base, network_id))
            .collect::<StepResult<Vec<_>>>()?;
        for complaint in &complaints {
            context.shared.faulty_dealers.insert(complaint.verify(&base, network_id)?);
        }
        let mut table = CommitTable::default();
        table.insert_commits(commits, context.directory)?;
        let seals: Vec<_> = parts.iter().map(|part| &part.signed.seal).collect();
        let mut plan = base
            .merge_seals(context, target, &seals, &table, &complaints)
            .ok_or(StepError::Ignored)?;
        ignore_unless(commitments.len() == plan.reshares.len())?;
        ignore_unless(!self.must_await_takeover(context, &plan.manifest))?;
        plan.set_commitments(&commitments);

        // The key is revealed only in a valid complaint, or a coordinator could collect subshares.
        let accuse_dealer = |seal_index: usize, evidence| {
            let key_seed = self.signer.derive_key_seed(dealers[seal_index]);
            let complaint =
                Complaint { part: parts[seal_index].clone(), recipient, key_seed, evidence };
            complaint
                .verify(&base, network_id)
                .map(|_| Err(Message::Complaint(Box::new(complaint))))
        };
        let used_seals: BTreeSet<_> = plan
            .reshares
            .iter()
            .flat_map(|reshare| reshare.positions)
            .map(|(index, _)| index)
            .collect();
        let mut subshares = BTreeMap::new();
        for seal_index in used_seals {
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
            plan.reshares.iter().zip(commitments).map(|(reshare, coefficients)| {
                Commitments::from_parts(reshare.old_commitments.0[0], coefficients)
            });
        if verify_shares(recipient, new_commitments.zip(shares.values()), &mut context.rng).is_err()
        {
            for reshare in &plan.reshares {
                for (dealer, position @ (seal_index, item_index)) in
                    reshare.dealers.into_iter().zip(reshare.positions)
                {
                    let old = reshare.old_commitments;
                    if let Some(dealing) = dealt_commitments.get(seal_index)
                        && let Some(dealt) = dealing.get(item_index)
                        && verify_subshare(&old, dealer, dealt, recipient, get_subshare(position))
                            .is_err()
                    {
                        return accuse_dealer(seal_index, Some((old, dealing.clone())));
                    }
                }
            }
            return Ok(Err(Message::InvalidShares));
        }

        let manifest_hash = plan.manifest.compute_hash();
        let stored = StoredManifest { manifest: plan.manifest, shares: Some(shares) };
        Row::Manifest(manifest_hash).save(context.store, target.id, &stored);
        self.held.insert(target.id.number);
        context.store.sync()?;
        let fragments = plan.reshares.iter().filter_map(|reshare| {
            let surviving = stored.manifest.records[&reshare.record_id].surviving.as_ref()?;
            let source = base.iter_sources().find(|source| source.id.number == reshare.source)?;
            Some((&surviving.commit.proposal, source))
        });
        self.queue_missing_fragments(context, recipient, fragments);
        self.repair.is_urgent = true;
        Ok(Ok((manifest_hash, stored.manifest.unresolved.keys().copied().collect())))
    }

    /// Whether `manifest` leaves a record unconfirmed for lack of an active member's seal, while
    /// another member departs. That member cannot deal in a later handoff, so other coordinators
    /// first get time to include the seal.
    fn must_await_takeover(&self, context: &Context, manifest: &Manifest) -> bool {
        context.now < self.progressed_at + OMITTED_SEAL_TIMEOUT
            && self.active.seats.iter().any(|seat| context.is_departing(seat.peer_id))
            && manifest.list_awaited_dealers().into_iter().any(|(number, dealer)| {
                number == self.active.id.number && context.is_active(dealer)
            })
    }

    /// A member that has served the active configuration already has its fragments.
    fn start_copy(&mut self, member_index: MemberIndex, skipped: Vec<PeerId>) {
        self.signer.copies.entry(member_index).or_insert(self.has_served && !self.has_gap);
        self.signer.skipped = skipped;
    }

    fn needs_manifest(&self, context: &Context) -> bool {
        let must_install = !self.has_served && context.find_seat(&self.active).is_some();
        self.base.is_none() && (must_install || self.signer.is_candidate())
    }
}
