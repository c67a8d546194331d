//! One peer's state for one shard: the active configuration, and when to leave it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tiwa_crypto::{
    erasure::{Piece, PieceCommitment},
    hash::Digest,
    keys::RecordId,
    vss::{SHARE_COUNT, Share, THRESHOLD},
};

use super::{
    EscrowStatus, FragmentId, Manifest, Message, Selection, ShardStatus,
    audit::Audit,
    confirmation::Confirmations,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    coordinator::Coordinator,
    copy::FragmentCopy,
    dealer::DealerState,
    durable::{Row, StoredManifest, Tenure, load_ledger, load_member_index},
    escrow::Escrow,
    joins::Joins,
    late_signer::LateSignerState,
    loss::{LossReport, LossState},
    pacing::QueuePosition,
    repair::{FragmentDestination, HeldFragments, Repair, VersionStatus},
    restart_history::RestartHistory,
    retirement::Retirement,
    salvage::SALVAGE_NUMBER,
    seal_demand::SealDemands,
    signer::SignerState,
    skip::{Accusations, Probe},
    target::Target,
};
use crate::{
    directory::PeerId,
    placement::{Candidate, Configuration, ConfigurationId, Placement, QUORUM, Seat, ShardId},
    register::{MAX_RECORDS_PER_SHARD, RecordKey, RecordState},
    time::MonotonicTime,
};

/// How long a configuration with its predecessor's seats serves before anything but placement can
/// end it. Otherwise one faulty member's requests or repeated restarts could keep the shard sealed.
const MIN_SERVING_PERIOD: Duration = Duration::from_secs(5);
/// The period doubles up to this, and starts again after a configuration has served 4 times as long.
const MAX_SERVING_PERIOD: Duration = Duration::from_secs(160);
/// A manifest with this many new deletion markers starts the handoff that reclaims them.
const MIN_RECLAIMED_MARKERS: usize = MAX_RECORDS_PER_SHARD / 4;
/// It also limits the serving period to this, or steady deletions would fill the shard within one.
const MAX_RECLAIMING_PERIOD: Duration = Duration::from_secs(20);
const REFRESH_INTERVAL_MS: u64 = 24 * 3_600_000;
const REQUEST_RETRY_STEP: Duration = Duration::from_secs(1);

/// A step of a handoff. The first message of each member for each step counts as progress.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Seal,
    Propose,
    Confirm,
}

/// Everything but `held`, `joins`, `non_signers` and the histories of retirement and repair is reset when the
/// directory activates another configuration.
pub(super) struct Shard {
    /// The numbers of the configurations that have rows in the store.
    pub held: BTreeSet<u64>,
    pub active: Configuration,
    /// `None` for configuration 0.
    pub manifest_hash: Option<Digest>,
    /// Without any skipped peer.
    pub placement: Placement,
    /// The joins of other peers, at a member.
    pub joins: Joins,
    /// This peer's own join.
    pub copy: Option<FragmentCopy>,
    /// Selects `target`.
    pub selection: Selection,
    /// The committee for which this peer would coordinate.
    pub target: Configuration,
    pub created_at: MonotonicTime,
    /// Zero if the previous configuration had other seats, apart from repeated restarts.
    serving_period: Duration,
    restart_history: RestartHistory,
    pub live_member_count: usize,
    pub last_seal_duration: Option<Duration>,
    /// The active manifest, in memory only during a handoff.
    pub base: Option<Arc<Manifest>>,
    /// Whether this process has served `active`.
    pub has_served: bool,
    /// Whether this member lacks a share or a commit, or cannot stage a write.
    pub has_gap: bool,
    /// Whether a vote or a feed needs the handoff, so that a release waits for it.
    pub has_stalled_release: bool,
    pub is_handoff_requested: bool,
    pub requesters: BTreeSet<PeerId>,
    pub due_since: Option<MonotonicTime>,
    pub queue_position: Option<QueuePosition>,
    pub sealed_at: Option<MonotonicTime>,
    pub has_unwritten_seal: bool,
    /// When the handoff last advanced. Coordinators take over at fixed delays after it.
    pub progressed_at: MonotonicTime,
    seen_steps: BTreeSet<(PeerId, Step)>,
    request_timer: RetryTimer,
    pub coordinator: Option<Box<Coordinator>>,
    /// At most one for each listed peer.
    pub probes: BTreeMap<PeerId, Probe>,
    /// The members that did not sign a proposal of this peer, nor any since.
    pub non_signers: BTreeSet<PeerId>,
    pub accusations: Accusations,
    /// How often each target member has restarted since the handoff became due.
    pub restart_counts: BTreeMap<PeerId, u32>,
    pub confirmations: Confirmations,
    pub seal_demands: SealDemands,
    pub dealer: DealerState,
    pub signer: SignerState,
    pub late_signer: LateSignerState,
    pub repair: Repair,
    pub audit: Audit,
    pub retirement: Retirement,
    pub loss: LossState,
    pub escrow: Escrow,
}

impl Shard {
    pub fn new(context: &mut Context, shard: ShardId, held: BTreeSet<u64>) -> Self {
        let active = context.directory.get_configuration(shard);
        let activation = context.directory.get_activation(shard);
        let mut state = Self {
            escrow: Escrow::load(context, &active, &held),
            held,
            target: active.clone(),
            active,
            manifest_hash: activation.map(|activation| activation.manifest_hash),
            placement: Placement::compute(context.directory, shard, &[]),
            joins: Joins::default(),
            copy: None,
            selection: Selection::default(),
            created_at: context.now,
            serving_period: activation.map_or(MIN_SERVING_PERIOD, |_| Duration::ZERO),
            restart_history: RestartHistory::default(),
            live_member_count: 0,
            last_seal_duration: None,
            base: None,
            has_served: false,
            has_gap: false,
            has_stalled_release: false,
            is_handoff_requested: false,
            requesters: BTreeSet::new(),
            due_since: None,
            queue_position: None,
            sealed_at: None,
            has_unwritten_seal: false,
            progressed_at: context.now,
            seen_steps: BTreeSet::new(),
            request_timer: RetryTimer::default(),
            coordinator: None,
            probes: BTreeMap::new(),
            non_signers: BTreeSet::new(),
            accusations: Accusations::default(),
            restart_counts: BTreeMap::new(),
            confirmations: Confirmations::default(),
            seal_demands: SealDemands::default(),
            dealer: DealerState::default(),
            signer: SignerState::new(context),
            late_signer: LateSignerState::default(),
            repair: Repair::default(),
            audit: Audit::new(context),
            retirement: Retirement::default(),
            loss: LossState::default(),
        };
        state.handle_placement(context);
        state
    }

    /// `changed` lists the candidates that differ from those of the last call.
    pub fn handle_directory(&mut self, context: &mut Context, changed: &[Candidate]) -> StepResult {
        let shard = self.active.id.shard;
        let is_superseded = !context.directory.is_active_configuration(self.active.id);
        let seal_duration = self.sealed_at.map(|sealed_at| context.now.duration_since(sealed_at));
        let must_seal =
            self.has_served && (is_superseded || context.find_seat(&self.active).is_none());
        let seal_result = if must_seal { self.seal_configuration(context) } else { Ok(()) };
        if self.has_served && context.find_seat(&self.active).is_none() {
            context.shared.member.stop_serving(shard);
        }
        if is_superseded {
            let next = Self::new(context, shard, std::mem::take(&mut self.held));
            let previous = std::mem::replace(self, next);
            context.shared.member.record_activation(&previous.active, &self.active, context.now);
            self.last_seal_duration = seal_duration;
            self.restart_history = previous.restart_history;
            let restart_count =
                self.restart_history.count_repeated_restarts(&previous.active, &self.active);
            self.restart_history.record_handoff(&previous.active, &self.active);
            if restart_count.is_some() {
                let is_repeated = context.now < previous.created_at + 4 * MAX_SERVING_PERIOD;
                let period = if is_repeated { 2 * previous.serving_period } else { Duration::ZERO };
                self.serving_period = period.clamp(MIN_SERVING_PERIOD, MAX_SERVING_PERIOD);
            }
            context
                .shared
                .resumed_shards
                .extend(previous.escrow.has_merged_statement.then_some(shard));
            self.escrow.inherit_announcements(previous.escrow);
            self.retirement = previous.retirement.into_successor();
            self.repair = previous.repair.into_successor(previous.live_member_count);
            self.non_signers = previous.non_signers;
            self.non_signers.retain(|&member| self.active.find_member_index(member).is_some());
            self.joins = previous.joins;
            self.joins.handle_activation(&self.active.seats, context.now);
            self.handle_placement(context);
            if previous.copy.is_some() {
                self.carry_copied_fragments(context, previous.target.id)?;
            }
        } else {
            if !self.placement.is_current(context.directory, changed) {
                self.placement = Placement::compute(context.directory, shard, &[]);
            }
            self.handle_placement(context);
        }
        seal_result.and(self.handle_loss(context))
    }

    /// Whether the shard only serves, so that no timer but that of its audit can be due.
    pub fn is_quiet(&self) -> bool {
        let has_cause = self.has_gap || self.is_handoff_requested || self.sealed_at.is_some();
        let has_handoff = self.due_since.is_some() || self.base.is_some() || !self.joins.is_empty();
        self.has_served
            && !(has_cause || has_handoff || self.signer.is_candidate)
            && self.target.seats == self.active.seats
            && self.held.first() == Some(&self.active.id.number)
            && self.held.last() != Some(&SALVAGE_NUMBER)
            && self.probes.is_empty()
            && self.seal_demands.is_idle()
            && self.repair.iter_missing_fragments().next().is_none()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) -> StepResult {
        self.handle_loss(context)?;
        self.end_unused_candidacy(context);
        self.sync_overdue_seal(context)?;
        self.advance_salvage(context);
        self.advance_joins(context);
        self.advance_copy(context);
        self.update_due_time(context);
        self.advance_probes(context);
        self.advance_signer(context)?;
        self.advance_coordinator(context);
        self.advance_seal_demands(context);
        self.advance_retirement(context)?;
        self.advance_audit(context)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: PeerId,
        active: ConfigurationId,
        selection: Selection,
        message: Message,
    ) -> StepResult {
        let is_repair = matches!(message, Message::GetFragments(_) | Message::Fragments(_));
        let is_probe = matches!(message, Message::Probe | Message::ProbeReply);
        ignore_unless(is_repair || is_probe || active == self.active.id)?;
        let target = self.resolve_target(context, selection).ok_or(StepError::Ignored)?;
        let is_old_member = self.active.find_member_index(from).is_some();
        let is_new_member = target.configuration.find_member_index(from).is_some();
        let may_copy = is_old_member
            || is_new_member
            || self.placement.find_member_index(from).is_some()
            || self.escrow.is_holder(from);
        let step = match &message {
            // A refused request must not delay the first coordinator once the serving period ends.
            Message::Seal(_) if self.is_seal_allowed(&target.selection, context.now) => {
                Some(Step::Seal)
            }
            Message::Propose(_) => Some(Step::Propose),
            Message::SharesStored(_) => Some(Step::Confirm),
            _ => None,
        };
        if is_new_member && step.is_some_and(|step| self.seen_steps.insert((from, step))) {
            self.progressed_at = context.now;
        }
        if let Message::Signature(signature) = &message
            && is_new_member
        {
            self.clear_non_signer(context, from, signature);
            self.confirmations.record_signature(context, from, *signature);
            self.send_signatures(context);
        }
        self.record_objection(context, from, &message);
        match message {
            Message::DemandedSeal(contribution) => {
                self.store_demanded_seal(context, from, *contribution)?
            }
            Message::MissingSeals(members) => self.handle_missing_seals(context, from, members)?,
            Message::ForwardedSignatures(signatures) => {
                self.handle_forwarded_signatures(context, from, &signatures)
            }
            Message::GetNonSigners => self.send_non_signers(context, from),
            Message::NonSigners(members) if is_old_member => {
                self.accusations.set_statement(from, members)
            }
            Message::GetEarlierManifest if may_copy => self.send_earlier_manifest(context, from)?,
            Message::EarlierManifest(manifest) if is_old_member => {
                self.handle_earlier_manifest(from, manifest)
            }
            Message::SalvageManifest(manifest) => {
                self.handle_salvage_manifest(context, from, *manifest)?
            }
            Message::Probe => self.handle_probe(context, from),
            Message::ProbeReply => self.handle_probe_reply(from, context.now),
            Message::GetStatus { sealable } => self.send_status(context, from, &sealable),
            Message::Fragments(fragments) => {
                self.store_fragments(context, from, fragments)?;
                self.advance_copy(context);
                self.advance_signer(context)?
            }
            Message::GetFragments(requests) if may_copy => {
                context.verify_request_rate(from)?;
                self.send_fragments(context, from, &requests)
            }
            Message::GetInventory { needs_manifest, summary } if may_copy => {
                context.verify_request_rate(from)?;
                self.send_inventory(context, from, needs_manifest, summary.as_ref())?
            }
            Message::Inventory { manifest, commits } if is_old_member => {
                self.handle_inventory(context, manifest, commits)?
            }
            // The directory has the manifest's hash, so a replica can supply it.
            Message::Inventory { manifest, .. } if self.needs_manifest(context) => {
                self.handle_inventory(context, manifest, Vec::new())?
            }
            Message::Escrow(message) => {
                self.handle_escrow_message(context, from, may_copy, message)?
            }
            Message::Status(status) if is_old_member => {
                self.handle_status(context, from, status)?
            }
            Message::LateSignerStatus(status, sources) if is_old_member => {
                self.handle_late_signer_status(context, from, status, &sources)?
            }
            Message::SharesStored(manifest_hash) if is_new_member => {
                self.confirmations.stored_manifests.insert(from, manifest_hash);
                self.send_signatures(context);
            }
            Message::RequestHandoff if is_old_member => {
                self.is_handoff_requested = true;
                self.requesters.insert(from);
            }
            Message::Invite if is_old_member => self.handle_invitation(context, from)?,
            // A sealed shard's handoff has started, and a further join would restart it.
            Message::CopyComplete { member_index, incarnation } if self.sealed_at.is_none() => {
                self.joins.handle_complete_copy(from, member_index, incarnation);
            }
            Message::Prepare(replicas) if is_new_member => {
                self.handle_prepare(context, from, &target, replicas)?
            }
            Message::Seal(offers) if is_new_member => {
                self.handle_seal(context, from, &target, &offers)?
            }
            Message::Propose(proposal) if is_new_member => {
                self.handle_proposal(context, from, &target, *proposal)?
            }
            Message::CompleteProposal(complete) => {
                self.forward_proposal(context, from, &target, *complete)?
            }
            Message::ForwardedProposal { manifest_hash, proposal } if is_new_member => {
                self.handle_forwarded_proposal(context, from, &target, manifest_hash, *proposal)?
            }
            reply => {
                let (coordinator, base) =
                    self.coordinator.as_mut().zip(self.base.as_ref()).ok_or(StepError::Ignored)?;
                coordinator.handle_reply(context, base, from, reply)?;
                self.advance_coordinator(context);
            }
        }
        Ok(())
    }

    pub fn request_fragments(&mut self, context: &mut Context) {
        context.request_fragments(&mut self.repair, self.active.id, &self.signer.selection);
    }

    fn store_fragments(
        &mut self,
        context: &mut Context,
        from: PeerId,
        fragments: Vec<(FragmentId, Vec<Piece>)>,
    ) -> StepResult {
        let (active, target) = (self.active.id, self.target.id);
        let mut store_in = |repair: &mut Repair, fragments| {
            let destination =
                FragmentDestination { store: context.store, active, target, held: &mut self.held };
            repair.handle_fragments(destination, from, fragments)
        };
        if let Some(repair) = self.escrow.get_repair_mut() {
            store_in(repair, fragments.clone())?;
        }
        Ok(store_in(&mut self.repair, fragments)?)
    }

    pub fn send_fragments(
        &self,
        context: &mut Context,
        requester: PeerId,
        requests: &[(FragmentId, PieceCommitment)],
    ) {
        let held = HeldFragments { target: self.target.id, numbers: &self.held };
        let (fragments, cost_bytes) = held.load_requested_fragments(context.store, requests);
        context.charge_requester(requester, cost_bytes);
        context.send_message(requester, self.active.id, Message::Fragments(fragments));
    }

    pub fn has_other_coordinator(&self, context: &Context) -> bool {
        self.seen_steps
            .iter()
            .any(|&(member, step)| step == Step::Seal && member != context.peer_id)
    }

    pub fn get_configuration_id(&self, number: u64) -> ConfigurationId {
        ConfigurationId { number, ..self.active.id }
    }

    pub fn get_status(&self) -> ShardStatus {
        let mut loss = self.loss.report;
        let unrepairable_count = self.repair.count_unrepairable_records();
        loss.unreadable_record_count += unrepairable_count;
        loss.lacks_fragments = unrepairable_count > 0;
        let escrow = self.escrow.get_status();
        ShardStatus {
            configuration: self.active.id,
            is_serving: self.has_served
                && self.sealed_at.is_none()
                && escrow != Some(EscrowStatus::Suspended),
            escrow,
            has_all_shares: self.has_all_shares(|_| false),
            loss,
            sealed_at: self.sealed_at,
            last_seal_duration: self.last_seal_duration,
            unerased_count: self.list_superseded_numbers().len(),
        }
    }

    pub fn has_all_shares(&self, is_exempt: impl Fn(&RecordId) -> bool) -> bool {
        self.has_served
            && !self.has_gap
            && self.repair.iter_missing_fragments().all(|id| is_exempt(&id.record_id))
    }

    pub fn count_staying_members(&self) -> usize {
        let seats = self.active.seats.iter();
        seats.filter(|seat| self.target.find_member_index(seat.peer_id).is_some()).count()
    }

    /// Whether this peer is to take a seat of the next configuration, or copies for one.
    pub fn is_candidate(&self) -> bool {
        self.signer.is_candidate || self.copy.is_some()
    }

    /// Whether this member may seal for the target of `selection`. Its skipped peers are no cause,
    /// and nor is a join that it omits.
    pub fn is_seal_allowed(&self, selection: &Selection, now: MonotonicTime) -> bool {
        let has_vacancy = selection.skipped.iter().any(|id| self.placement.leaving.contains(id));
        (self.sealed_at.is_some() || self.joins.allows_seal(&selection.newcomers))
            && (has_vacancy
                || self.is_handoff_allowed(&selection.build_target(&self.placement), now))
    }

    fn is_handoff_allowed(&self, target: &Configuration, now: MonotonicTime) -> bool {
        let restart_count = self.restart_history.count_repeated_restarts(&self.active, target);
        // A restarted member does not know the others' serving period, so it can seal early.
        let is_idle = |(old, new): &(&Seat, &Seat)| {
            old != new
                || (self.requesters.contains(&old.peer_id)
                    && (restart_count > Some(0)
                        || self.restart_history.contains_member(old.peer_id)))
        };
        let idle_count = self.active.seats.iter().zip(&target.seats).filter(is_idle).count();
        // Only a sealed member makes an early request, and 3 of them leave no quorum for clients.
        // With under 8 serving members, a write would not survive 2 failures and a departure.
        self.sealed_at.is_some()
            || self.requesters.len() > SHARE_COUNT - QUORUM
            || restart_count.is_none()
            || (idle_count > 0 && self.live_member_count <= QUORUM + idle_count)
            || now >= self.created_at + self.serving_period
    }

    /// Whether a handoff has a cause, and is allowed.
    pub fn needs_handoff(&self, now: MonotonicTime) -> bool {
        let has_cause = self.has_gap
            || self.sealed_at.is_some()
            || self.is_handoff_requested
            || self.target.seats != self.active.seats;
        has_cause && self.is_handoff_allowed(&self.target, now)
    }

    pub fn load_stored_manifest(&self, context: &mut Context) -> Option<StoredManifest> {
        let Some(hash) = self.manifest_hash else {
            return Some(StoredManifest {
                manifest: Manifest::new(self.active.clone()),
                shares: None,
            });
        };
        // An unreadable manifest is fetched from another member.
        let manifest = Row::Manifest(hash).load(context.store, self.active.id).ok()??;
        let shares = Row::Shares(hash).load(context.store, self.active.id).ok()??;
        Some(StoredManifest { manifest, shares })
    }

    /// Takes the active manifest from the store or from a peer, and installs it if necessary.
    pub fn accept_manifest(&mut self, context: &mut Context, stored: StoredManifest) -> StepResult {
        let StoredManifest { manifest, shares } = stored;
        if std::mem::take(&mut self.loss.has_substitute_base) {
            (self.base, self.coordinator, self.signer.offer) = (None, None, None);
        }
        let seat = context
            .find_seat(&self.active)
            .filter(|_| !self.has_served && self.sealed_at.is_none());
        let has_carried_shares =
            shares.as_ref().map_or(0, BTreeMap::len) == manifest.count_content_records();
        // Without shares or the record of a stop, a later incarnation's store may have been wiped.
        if seat.is_some()
            || shares.is_some()
            || (self.has_stopped_before(context, &self.active)
                && load_member_index(context.store, self.active.id).is_none())
        {
            self.install_manifest(context, &manifest, self.manifest_hash, shares)?;
        }
        if !manifest.get_uncertainty().covers_absent_records {
            let versions = manifest.list_marker_versions();
            context.shared.member.record_markers(self.active.id, versions, context.now);
        }
        let Some(member_index) = seat else {
            self.base = Some(Arc::new(manifest));
            return Ok(());
        };
        self.loss.report = LossReport {
            unreadable_record_count: manifest.count_unreadable_records(),
            awaits_members: manifest.has_earlier_sources(),
            ..LossReport::default()
        };
        context.shared.member.start_serving(
            context.directory.get_shard_modulus(self.active.id),
            self.active.id,
            member_index,
            manifest.get_uncertainty(),
        );
        self.retirement.set_manifest(&manifest, has_carried_shares);
        self.late_signer.set_manifest(&manifest);
        if !manifest.has_earlier_sources() {
            self.escrow.clear_late_announcements();
        }
        if manifest.count_new_markers() >= MIN_RECLAIMED_MARKERS {
            self.serving_period = self.serving_period.min(MAX_RECLAIMING_PERIOD);
            self.is_handoff_requested = true;
        }
        self.has_served = true;
        Ok(())
    }

    /// Writes the first state of every record in the configuration of `manifest`.
    pub fn install_manifest(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        manifest_hash: Option<Digest>,
        shares: Option<BTreeMap<RecordId, Share>>,
    ) -> StepResult {
        let member_index =
            context.find_earlier_seat(&manifest.configuration).ok_or(StepError::Ignored)?;
        let configuration = manifest.configuration.id;
        // A restored store needs the seats of configuration 0 too, once the directory lacks them.
        let hash = manifest_hash.unwrap_or_else(|| manifest.compute_hash());
        // A signer has already stored the manifest.
        if shares.is_none() {
            Row::Manifest(hash).save(context.store, configuration, manifest);
        }
        Row::Shares(hash).save(context.store, configuration, &None::<()>);
        let (mut shares, ledger) =
            (shares.unwrap_or_default(), load_ledger(context.store, configuration));
        // An earlier incarnation may have served the configuration before its store was damaged.
        let is_recovered = context.find_seat(&manifest.configuration).is_none()
            && Row::Recovered.load::<bool>(context.store, configuration) != Ok(None);
        for (&record_id, entry) in &manifest.records {
            let key = RecordKey { configuration, record_id };
            // A state that survived the damage is at least as new as the manifest.
            if is_recovered
                && RecordState::load(context.store, &key).is_ok_and(|it| !it.versions().is_empty())
            {
                continue;
            }
            let mut state = RecordState::default();
            state.release = manifest.releases.build_state(&record_id);
            state.is_unconfirmed = manifest.is_unconfirmed(entry);
            state.pending = entry.get_pending().map(|sharing| sharing.version.commit.clone());
            if let Some(surviving) = &entry.surviving {
                let proposal = &surviving.commit.proposal;
                let share = shares.remove(&record_id);
                self.has_gap |= share.is_none() && proposal.stripe_count() > 0;
                let held = state.insert_carried_version(surviving, member_index, share);
                let fragments = HeldFragments { target: self.target.id, numbers: &self.held };
                if fragments.has_fragment(context.store, &ledger, proposal, member_index) {
                    held.mark_pieces_stored();
                } else if configuration == self.active.id {
                    self.repair.add_fragment(
                        proposal,
                        member_index,
                        &self.active,
                        VersionStatus::Committed,
                    );
                }
            }
            state.save(context.store, &key);
        }
        self.repair.prune_history(context.now);
        if is_recovered {
            Row::ReducedTenure.save(context.store, configuration, &member_index);
        } else {
            manifest.releases.install_feeds(context.store, configuration);
            let is_sealed_continuously = self.has_stopped_before(context, &manifest.configuration);
            let tenure = Tenure { member_index, is_sealed_continuously };
            Row::Tenure.save(context.store, configuration, &tenure);
        }
        self.held.insert(configuration.number);
        Ok(context.store.sync()?)
    }

    /// Derives what depends on `placement` and on the status of the members.
    fn handle_placement(&mut self, context: &Context) {
        let directory = context.directory;
        if self.active.find_member_index(context.peer_id).is_some() {
            self.joins.handle_placement(&self.placement, context.now);
        } else {
            self.joins = Joins::default();
        }
        self.update_copy(context);
        self.update_target(context);
        self.live_member_count =
            self.active.seats.iter().filter(|seat| context.is_active(seat.peer_id)).count();
        // Genesis has no signed time.
        let age_ms = match directory.get_activation(self.active.id.shard) {
            Some(activation) => directory.time_ms().abs_diff(activation.time_ms),
            None => context.now.duration_since(self.created_at).as_millis() as u64,
        };
        self.is_handoff_requested |= age_ms >= REFRESH_INTERVAL_MS;
    }

    pub fn update_target(&mut self, context: &Context) {
        let seats = self.placement.base.seats.iter();
        let staying = seats.filter(|seat| self.active.find_member_index(seat.peer_id).is_some());
        // A read continues through a handoff that keeps a quorum of the members.
        let selection =
            self.joins.select_target(staying.count().saturating_sub(QUORUM), context.now);
        let Some(Target { selection, configuration, .. }) = self.resolve_target(context, selection)
        else {
            return;
        };
        // Every coordinator starts again, and they would otherwise all do so at once.
        if self.record_target_change(&configuration) {
            self.progressed_at = context.now;
            self.seen_steps.clear();
        }
        (self.selection, self.target) = (selection, configuration);
    }

    fn advance_joins(&mut self, context: &mut Context) {
        let own_index = self.active.find_member_index(context.peer_id);
        let Some(own_index) = own_index.filter(|_| !self.joins.is_empty()) else { return };
        let is_backlogged = context.shared.is_backlogged;
        for newcomer in self.joins.handle_timeout(own_index, is_backlogged, context.now) {
            context.send_message(newcomer, self.active.id, Message::Invite);
        }
        self.update_target(context);
    }

    fn update_due_time(&mut self, context: &mut Context) {
        let now = context.now;
        let has_local_reason = self.has_gap || self.sealed_at.is_some();
        if !self.needs_handoff(now) {
            self.due_since = None;
            return;
        }
        if self.due_since.is_none() {
            (self.due_since, self.progressed_at) = (Some(now), now);
        }
        // Newcomers do not track the shard, and must coordinate if only liars may stay.
        if (has_local_reason || self.count_staying_members() < THRESHOLD)
            && self.active.find_member_index(context.peer_id).is_some()
            && (self.has_gap || now >= self.progressed_at + REQUEST_RETRY_STEP)
            && self.request_timer.start_attempt(REQUEST_RETRY_STEP, now)
        {
            for seat in self.target.seats {
                context.send_for_target(
                    seat.peer_id,
                    self.active.id,
                    &self.selection,
                    Message::RequestHandoff,
                );
            }
        }
    }
}
