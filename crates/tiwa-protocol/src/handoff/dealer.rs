//! An old member's side of a handoff: it seals, and deals its shares to the new members.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::{
    encoding::encode,
    hash::Digest,
    reshare::deal_subshares,
    vss::{MemberIndex, Share},
};
use zeroize::Zeroizing;

use super::{
    Contribution, Message, Offer, Seal, SealRole,
    context::{Context, RetryTimer, StepResult, ignore_unless},
    contribution::{CommitTable, MAX_DEALT_SHARINGS, SharingId},
    durable::{RecordScan, Row, Tenure, load_member_index, load_seated_id},
    salvage::SALVAGE_NUMBER,
    shard::Shard,
    target::Target,
};
use crate::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId, QUORUM},
    release::{Evidence, list_evidence},
    time::MonotonicTime,
};

const MAX_SEAL_SYNC_DELAY: Duration = Duration::from_secs(2);
const DEALING_INTERVAL_STEP: Duration = Duration::from_millis(250);
/// A request that follows the reply this closely was queued behind the first, so nothing was lost.
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct DealerState {
    /// The hash of the latest target and offers, and the contributions for them.
    cache: Option<(Digest, Vec<Contribution>)>,
    /// Limits the rate of new dealings for each coordinator.
    timers: BTreeMap<PeerId, RetryTimer>,
    /// When each coordinator may get the cached contributions again.
    resend_times: BTreeMap<PeerId, MonotonicTime>,
}

impl DealerState {
    fn iter_contributions(&self) -> impl Iterator<Item = &Contribution> {
        self.cache.iter().flat_map(|(_, contributions)| contributions)
    }

    pub fn count_dealt_versions(&self) -> usize {
        self.iter_contributions().map(|contribution| contribution.commitments.len()).sum()
    }

    pub fn collect_sealed_commits(&self) -> CommitTable {
        let mut table = CommitTable::default();
        self.iter_contributions()
            .for_each(|contribution| table.insert_verified_commits(contribution));
        table
    }
}

impl Shard {
    /// Ends the writes of the active configuration. A later process is another incarnation, so the seal
    /// holds even if the sync fails.
    pub fn seal_configuration(&mut self, context: &mut Context) -> StepResult {
        self.stop_writing(context);
        if self.write_seal(context) {
            context.store.sync()?;
        }
        Ok(())
    }

    /// Seals without a sync. If the process ends before [`Self::write_seal`], its store is as after a
    /// crash just before the seal, which only makes a later seal weaker.
    fn stop_writing(&mut self, context: &mut Context) {
        if self.sealed_at.is_none() {
            (self.sealed_at, self.has_unwritten_seal) = (Some(context.now), self.has_served);
            context.shared.member.stop_writing(self.active.id.shard);
        }
    }

    /// Returns whether the store lacked the seal. The caller then syncs.
    pub fn write_seal(&mut self, context: &mut Context) -> bool {
        let member_index = self.active.find_member_index(context.peer_id);
        let member_index = member_index.filter(|_| std::mem::take(&mut self.has_unwritten_seal));
        if let Some(member_index) = member_index {
            let tenure = Tenure { member_index, is_sealed_continuously: true };
            Row::Tenure.save(context.store, self.active.id, &tenure);
        }
        member_index.is_some()
    }

    /// Syncs a seal that no proposal's sync has included.
    pub fn sync_overdue_seal(&mut self, context: &mut Context) -> StepResult {
        match self.sealed_at.is_some_and(|at| context.now >= at + MAX_SEAL_SYNC_DELAY) {
            true => self.seal_configuration(context),
            false => Ok(()),
        }
    }

    pub fn handle_seal(
        &mut self,
        context: &mut Context,
        coordinator: PeerId,
        Target { selection, configuration: target, admitted }: &Target,
        offers: &BTreeMap<MemberIndex, Offer>,
    ) -> StepResult {
        let now = context.now;
        ignore_unless(offers.len() >= QUORUM && admitted.iter().all(|it| offers.contains_key(it)))?;
        ignore_unless(self.is_seal_allowed(selection, now))?;
        let own_index = self.active.find_member_index(context.peer_id);
        ignore_unless(self.joins.allows_target(&selection.newcomers, own_index))?;
        ignore_unless(self.sealed_at.is_some() || context.is_directory_advancing())?;
        self.verify_skipped_peers(context, &selection.skipped)?;
        let offers_hash = Seal::hash_item(&(target, offers));
        if self.dealer.cache.as_ref().is_none_or(|(hash, _)| *hash != offers_hash) {
            for (&member_index, offer) in offers {
                offer.verify(context.directory.network_id(), target, member_index)?;
            }
            let timer = self.dealer.timers.entry(coordinator).or_default();
            ignore_unless(timer.start_attempt(DEALING_INTERVAL_STEP, now))?;
            let mut sources: Vec<_> = self.held.range(..self.active.id.number).copied().collect();
            sources.retain(|&number| self.retirement.may_be_unresolved(number));
            if own_index.is_some() {
                self.load_base(context)?;
                self.stop_writing(context);
                let newcomers = admitted.iter().map(|&index| target.get_seat(index).peer_id);
                self.joins.record_seal(&newcomers.collect(), now);
            }
            if own_index.is_some() || self.escrow.is_replica() {
                sources.push(self.active.id.number);
            }
            let build = |number| self.build_contribution(context, number, Some(target), offers);
            let mut contributions: Vec<_> = sources.into_iter().filter_map(build).collect();
            if let Some((number, _)) = self.load_salvageable_manifest(context) {
                contributions.extend(self.deal_configuration(
                    context,
                    number,
                    SALVAGE_NUMBER,
                    Some(target),
                    offers,
                ));
            }
            self.dealer.cache = Some((offers_hash, contributions));
            self.dealer.resend_times.clear();
        }
        let resend_at = self.dealer.resend_times.entry(coordinator).or_default();
        ignore_unless(now >= *resend_at)?;
        *resend_at = now + MIN_RESEND_INTERVAL;
        for contribution in self.dealer.iter_contributions() {
            let message = Message::Contribution(Box::new(contribution.clone()));
            context.send_for_target(coordinator, self.active.id, selection, message);
        }
        Ok(())
    }

    /// Returns `None` if this peer has no evidence of a seat in configuration `number`.
    pub fn build_contribution(
        &self,
        context: &mut Context,
        number: u64,
        target: Option<&Configuration>,
        offers: &BTreeMap<MemberIndex, Offer>,
    ) -> Option<Contribution> {
        self.deal_configuration(context, number, number, target, offers)
    }

    /// Deals the rows of configuration `number`, in a seal that names `seal_number`.
    fn deal_configuration(
        &self,
        context: &mut Context,
        number: u64,
        seal_number: u64,
        target: Option<&Configuration>,
        offers: &BTreeMap<MemberIndex, Offer>,
    ) -> Option<Contribution> {
        let source = self.get_configuration_id(number);
        let mut tenure: Option<Tenure> = Row::Tenure.load(context.store, source).ok().flatten();
        let seat = self.active.find_member_index(context.peer_id);
        if let Some(member_index) =
            seat.filter(|_| source == self.active.id && self.has_unwritten_seal)
        {
            tenure = Some(Tenure { member_index, is_sealed_continuously: true });
        }
        let replica_index = Row::Replica.load(context.store, source).ok().flatten();
        let dealer = (replica_index.or_else(|| load_member_index(context.store, source)))
            .or(seat.filter(|_| source == self.active.id))?;
        let scan = RecordScan::load(context.store, source);
        let (mut sharing_hashes, mut commitments) = (Vec::new(), Vec::new());
        let shares = if offers.is_empty() { Vec::new() } else { list_shares(&scan) };
        // A reallocation would leave subshares in freed memory.
        let mut subshares = Vec::with_capacity(shares.len());
        for (sharing_id, share) in shares {
            let (dealt, parts) = deal_subshares(share, &mut context.rng)?;
            sharing_hashes.push(sharing_id.compute_hash());
            commitments.push(dealt);
            subshares.push(parts);
        }
        let (mut recipients, mut ciphertexts) = (BTreeMap::new(), BTreeMap::new());
        let seated_id = if source == self.active.id || seal_number == SALVAGE_NUMBER {
            context.peer_id
        } else {
            load_seated_id(context, source)
        };
        for (&member_index, offer) in offers {
            let Some(&key) = offer.keys.get(&seated_id) else { continue };
            let part: Vec<_> =
                subshares.iter().map(|parts| &parts[member_index.to_usize()]).collect();
            // A member that offers an unusable key gets an empty ciphertext.
            let layer =
                (!part.is_empty()).then(|| key.start_layer(&mut context.rng).ok()).flatten();
            let ciphertext =
                layer.map(|(layer, _)| layer.seal_layer(&Zeroizing::new(encode(&part))));
            let ciphertext = serde_bytes::ByteBuf::from(ciphertext.unwrap_or_default());
            recipients.insert(member_index, (key, Seal::hash_item(&ciphertext)));
            ciphertexts.insert(member_index, ciphertext);
        }
        let (role, commits) = match replica_index {
            Some(_) => (SealRole::Replica(context.peer_id), Vec::new()),
            None => (SealRole::Member, scan.list_new_commits()),
        };
        let (evidence, evidence_completeness) = list_evidence(context.store, source, &scan.states);
        let is_intact = tenure.is_some() && scan.error.is_none() && evidence_completeness.is_ok();
        let is_continuous = tenure.is_some_and(|tenure| tenure.is_sealed_continuously);
        let is_outdated =
            !is_continuous && Row::Outdated.load::<bool>(context.store, source) != Ok(None);
        context.shared.member.record_seal(&self.active, target);
        let seal = Seal {
            source: self.get_configuration_id(seal_number),
            target_hash: target.map(Seal::hash_target),
            dealer,
            role,
            is_complete: is_intact && !is_outdated,
            is_continuous,
            is_uninstalled: scan.error.is_none()
                && scan.states.is_empty()
                && self.is_uninstalled(context, source),
            is_outdated: is_intact && is_outdated,
            commit_hashes: commits.iter().map(Seal::hash_item).collect(),
            evidence_hashes: evidence.iter().map(Evidence::compute_hash).collect(),
            sharing_hashes,
            commitments_hash: Seal::hash_item(&commitments),
            recipients,
        };
        let signed = seal.sign(context.directory.network_id(), &context.shared.identity_key);
        Some(Contribution { signed, commits, evidence, commitments, ciphertexts })
    }

    /// The tenure of an earlier configuration shows that the store was neither wiped nor recovered.
    fn is_uninstalled(&self, context: &mut Context, source: ConfigurationId) -> bool {
        let mut has_tenure = |number| {
            let tenure =
                Row::Tenure.load::<Tenure>(context.store, self.get_configuration_id(number));
            tenure.ok().map(|tenure| tenure.is_some())
        };
        has_tenure(source.number) == Some(false)
            && self.held.range(..source.number).any(|&number| has_tenure(number) == Some(true))
            && load_member_index(context.store, source).is_none()
    }
}

/// Lists the shares of every held version, highest commits first. The dealing travels with the
/// seal, before the merge has decided which version of each record is carried.
pub(super) fn list_shares(scan: &RecordScan) -> Vec<(SharingId, &Share)> {
    let mut shares = Vec::new();
    for state in scan.states.values() {
        let highest = state.get_highest_commit().map(|commit| commit.proposal.version());
        // A partly staged version would add a dealer, but no fragment.
        let versions = state.versions().iter();
        for held in versions.filter(|held| held.commit_signature.is_some() || held.is_complete()) {
            if let Some(((_, commitments), share)) = held.get_commitments().zip(held.share.as_ref())
            {
                let version = Some(held.proposal.version());
                let sharing_id = SharingId::new(&held.proposal.header, commitments);
                shares.push(((version != highest, version < highest), (sharing_id, share)));
            }
        }
    }
    shares.sort_by_key(|&(priority, _)| priority);
    let highest_count = shares.partition_point(|&((is_other, _), _)| !is_other);
    shares.into_iter().take(MAX_DEALT_SHARINGS.max(highest_count)).map(|(_, share)| share).collect()
}
