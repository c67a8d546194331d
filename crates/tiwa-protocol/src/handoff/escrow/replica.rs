//! A replica: a peer without a seat that gets a silent member's shares and fragments, and serves nobody.
//!
//! It stores them as the member did, so the dealer, repair and erasure treat them like any others.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    hash::Digest,
    vss::{MemberIndex, Share, THRESHOLD},
};

use super::{
    EscrowMessage, Listing,
    recovery::{MissingShare, Recovery},
    succession::Holders,
};
use crate::{
    directory::PeerId,
    handoff::{
        Manifest, Message,
        context::{Context, RetryTimer, StepResult},
        contribution::{CommitTable, SharingId},
        dealer::list_shares,
        durable::{RecordScan, Row, load_ledger},
        message_size::MAX_CONTENT_RECORDS,
        repair::{HeldFragments, Repair, VersionStatus},
    },
    placement::{Configuration, ConfigurationId},
    register::{CarriedVersion, RecordKey, RecordState},
    time::MonotonicTime,
};

const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
const LISTING_RETRY_STEP: Duration = Duration::from_millis(500);
const PASS_RETRY_STEP: Duration = Duration::from_secs(2);
/// A pass that lasts longer does not count against the limit on copies, since holders may withhold.
const SLOT_TIMEOUT: Duration = Duration::from_secs(60);
/// A shard with 7 members still saves writes, which a further pass recovers.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);

/// The phases of one pass.
enum Phase {
    /// It waits for its retry timer and for a free slot.
    Queued,
    /// It waits for the other holders' listings.
    Listing {
        timer: RetryTimer,
        listings: BTreeMap<MemberIndex, Listing>,
    },
    Recovering(Box<Recovery>),
    /// The missing fragments are queued for repair.
    Fetching,
    /// It has every share and fragment that the latest listings showed.
    Complete,
}

/// Where a replica stores its rows.
#[derive(Clone, Copy)]
pub(super) struct ReplicaStore<'a> {
    pub active: &'a Configuration,
    /// `None` for configuration 0.
    pub manifest_hash: Option<Digest>,
    pub held: HeldFragments<'a>,
}

pub(super) struct Replica {
    pub member_index: MemberIndex,
    pub repair: Repair,
    holders: Holders,
    phase: Phase,
    pass_timer: RetryTimer,
    started_at: MonotonicTime,
    /// The sharing of each record's highest version, if the latest listings were enough to know them.
    required_hashes: Option<Vec<Digest>>,
    last_round: u32,
}

impl ReplicaStore<'_> {
    fn load_manifest(self, context: &mut Context) -> Option<Manifest> {
        let Some(hash) = self.manifest_hash else {
            return Some(Manifest::new(self.active.clone()));
        };
        Row::Manifest(hash).load(context.store, self.active.id).ok().flatten()
    }

    /// Stores the active manifest if one of `listings` has it, since no member may be left to supply it.
    fn save_manifest(self, context: &mut Context, listings: &mut BTreeMap<MemberIndex, Listing>) {
        for manifest in listings.values_mut().filter_map(|listing| listing.manifest.take()) {
            if let Some(hash) = self.manifest_hash.filter(|&hash| hash == manifest.compute_hash()) {
                Row::Manifest(hash).save(context.store, self.active.id, &manifest);
                Row::Shares(hash).save(context.store, self.active.id, &None::<()>);
            }
        }
    }
}

impl Replica {
    pub fn new(member_index: MemberIndex, holders: Holders) -> Self {
        Self {
            member_index,
            repair: Repair::default(),
            holders,
            phase: Phase::Queued,
            pass_timer: RetryTimer::default(),
            started_at: MonotonicTime::default(),
            required_hashes: None,
            last_round: 0,
        }
    }

    /// Starts another pass if the holders have changed. The departed one may have saved writes.
    pub fn set_holders(&mut self, holders: &Holders) {
        if holders.current != self.holders.current {
            // A late reply to a round of the interrupted pass fails like any invalid summand.
            *self = Self {
                last_round: self.last_round,
                ..Self::new(self.member_index, holders.clone())
            };
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.phase, Phase::Complete)
    }

    pub fn occupies_slot(&self, now: MonotonicTime) -> bool {
        !matches!(self.phase, Phase::Queued | Phase::Complete)
            && now < self.started_at + SLOT_TIMEOUT
    }

    pub fn handle_listing(&mut self, from: PeerId, listing: Listing) {
        if let Phase::Listing { listings, .. } = &mut self.phase
            && let Some(index) = self.holders.find_index(from).filter(|&it| it != self.member_index)
            && listing.mask_key.holder == from
            && listing.commits.len().max(listing.sharing_hashes.len()) <= MAX_CONTENT_RECORDS
        {
            listings.insert(index, listing);
        }
    }

    pub fn handle_summands(&mut self, from: PeerId, round: u32, summands: BTreeMap<Digest, Share>) {
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.handle_summands(from, round, summands);
        }
    }

    /// Whether the store may have rows of this replica.
    pub fn is_started(&self) -> bool {
        self.pass_timer.attempt_count > 0
    }

    pub fn advance(&mut self, context: &mut Context, store: ReplicaStore) -> StepResult {
        let (now, active) = (context.now, store.active.id);
        match &mut self.phase {
            Phase::Queued => self.start_pass(context, active),
            Phase::Listing { timer, listings } => {
                let helpers = self.holders.iter_current().filter(|&(i, _)| i != self.member_index);
                let mut awaited =
                    helpers.clone().filter(|(i, _)| !listings.contains_key(i)).peekable();
                if awaited.peek().is_none() || now >= self.started_at + LISTING_TIMEOUT {
                    let listings = std::mem::take(listings);
                    return self.start_recovery(context, store, listings);
                }
                if timer.start_attempt(LISTING_RETRY_STEP, now) {
                    // Each attempt asks another holder for the manifest.
                    let turn = (self.pass_timer.attempt_count + timer.attempt_count) as usize;
                    let supplier = helpers.clone().nth(turn % helpers.count());
                    let is_missing = store.load_manifest(context).is_none();
                    for helper @ (_, holder) in awaited {
                        let needs_manifest = is_missing && supplier == Some(helper);
                        context.send_escrow(
                            holder,
                            active,
                            EscrowMessage::GetListing { needs_manifest },
                        );
                    }
                }
                Ok(())
            }
            Phase::Recovering(recovery) => {
                let Some(shares) = recovery.finish_round(self.member_index, now, context.rng)
                else {
                    return Ok(());
                };
                let result = self.save_shares(context, active, shares);
                self.start_round(context, store).and(result)
            }
            Phase::Fetching if self.repair.is_idle() => {
                let is_complete = self.repair.iter_missing_fragments().next().is_none()
                    && self.has_required_shares(context, active);
                self.phase = if is_complete { Phase::Complete } else { Phase::Queued };
                Ok(())
            }
            Phase::Complete if now >= self.started_at + REFRESH_INTERVAL => {
                self.phase = Phase::Queued;
                Ok(())
            }
            Phase::Fetching | Phase::Complete => Ok(()),
        }
    }

    fn start_pass(&mut self, context: &mut Context, active: ConfigurationId) -> StepResult {
        if context.shared.is_backlogged
            || context.shared.free_copy_slots == 0
            || context.store.is_full()
            || self.holders.iter_current().count() <= THRESHOLD
            || !self.pass_timer.start_attempt(PASS_RETRY_STEP, context.now)
        {
            return Ok(());
        }
        context.shared.free_copy_slots -= 1;
        Row::Replica.save(context.store, active, &self.member_index);
        context.store.sync()?;
        self.phase = Phase::Listing { timer: RetryTimer::default(), listings: BTreeMap::new() };
        (self.started_at, self.required_hashes) = (context.now, None);
        Ok(())
    }

    /// Finds the versions that `listings` and the manifest show, and requests the missing shares.
    fn start_recovery(
        &mut self,
        context: &mut Context,
        store: ReplicaStore,
        mut listings: BTreeMap<MemberIndex, Listing>,
    ) -> StepResult {
        store.save_manifest(context, &mut listings);
        let (manifest, active) = (store.load_manifest(context), store.active.id);
        let mut table = CommitTable::default();
        listings.retain(|_, listing| {
            table.insert_commits(std::mem::take(&mut listing.commits), context.directory).is_ok()
        });
        let written = table.0.into_values().filter(|it| it.proposal.configuration == active);
        let written = written.map(|commit| CarriedVersion {
            coefficient_commitments: commit.proposal.coefficient_commitments,
            commit,
        });
        let is_exhaustive = manifest.is_some() && listings.len() >= THRESHOLD;
        let entries = manifest.into_iter().flat_map(|manifest| manifest.records.into_values());
        let mut versions = Vec::from_iter(entries.filter_map(|it| it.surviving).chain(written));
        versions.sort_by_key(|it| (it.commit.proposal.configuration, it.commit.proposal.version()));
        let (mut missing, mut highest_hashes) = (BTreeMap::new(), BTreeMap::new());
        for version in versions {
            let proposal = version.to_proposal();
            let sharing_id = (proposal.get_commitments())
                .map(|(_, commitments)| SharingId::new(&proposal.header, commitments));
            highest_hashes.insert(proposal.record_id(), sharing_id.map(|id| id.compute_hash()));
            missing.extend(sharing_id.map(|id| {
                (id.compute_hash(), MissingShare { version, commitments: id.commitments })
            }));
        }
        for (sharing_id, _) in list_shares(&RecordScan::load(context.store, active)) {
            missing.remove(&sharing_id.compute_hash());
        }
        self.required_hashes =
            is_exhaustive.then(|| highest_hashes.into_values().flatten().collect());
        self.phase = Phase::Recovering(Box::new(Recovery::new(listings, missing, self.last_round)));
        self.start_round(context, store)
    }

    /// Sends the requests of the next round, or else queues the missing fragments.
    fn start_round(&mut self, context: &mut Context, store: ReplicaStore) -> StepResult {
        let Phase::Recovering(recovery) = &mut self.phase else { return Ok(()) };
        let requests = recovery.start_round(context.now);
        self.last_round = recovery.get_round();
        if requests.is_empty() {
            self.phase = Phase::Fetching;
            self.queue_fragments(context, store);
            context.store.sync()?;
        }
        for (helper, request) in requests {
            let message = Message::Escrow(EscrowMessage::GetSummands(request));
            context.send_message(helper, store.active.id, message);
        }
        Ok(())
    }

    fn save_shares(
        &self,
        context: &mut Context,
        configuration: ConfigurationId,
        shares: Vec<(CarriedVersion, Share)>,
    ) -> StepResult {
        for (CarriedVersion { commit, coefficient_commitments }, share) in shares {
            let key = RecordKey { configuration, record_id: commit.proposal.record_id() };
            // An unreadable state is replaced.
            let mut state = RecordState::load(context.store, &key).unwrap_or_default();
            let held =
                state.get_or_insert_version(context.store, &commit.proposal, self.member_index);
            // An owner can sign 2 headers with one version.
            if held.proposal == commit.proposal {
                held.reshared_commitments = Some(coefficient_commitments);
                (held.commit_signature, held.share) = (Some(commit.signature), Some(share));
                state.save(context.store, &key);
            }
        }
        Ok(context.store.sync()?)
    }

    /// Queues the fragment of each record's highest version. A join may have copied it already.
    fn queue_fragments(
        &mut self,
        context: &mut Context,
        ReplicaStore { active, held, .. }: ReplicaStore,
    ) {
        let mut sources = active.clone();
        for (index, holder) in self.holders.iter_current() {
            sources.seats[index.to_usize()].peer_id = holder;
        }
        self.repair.clear_unavailable();
        let ledger = load_ledger(context.store, held.target);
        for (record_id, mut state) in RecordScan::load(context.store, active.id).states {
            let Some(proposal) = state.get_highest_commit().map(|it| it.proposal) else { continue };
            if !held.has_fragment(context.store, &ledger, &proposal, self.member_index) {
                // A source may be a replica that has yet to get it, so a failure proves nothing.
                self.repair.add_fragment(
                    &proposal,
                    self.member_index,
                    &sources,
                    VersionStatus::Reported,
                );
            } else if let Some(version) =
                state.find_version_mut(proposal.version()).filter(|it| !it.has_all_pieces())
            {
                version.mark_pieces_stored();
                state.save(context.store, &RecordKey { configuration: active.id, record_id });
            }
        }
    }

    fn has_required_shares(&self, context: &mut Context, active: ConfigurationId) -> bool {
        let Some(required_hashes) = &self.required_hashes else { return false };
        let scan = RecordScan::load(context.store, active);
        let held = BTreeSet::from_iter(list_shares(&scan).iter().map(|(id, _)| id.compute_hash()));
        required_hashes.iter().all(|hash| held.contains(hash))
    }
}
