//! Lets the handoff of an abandoned configuration reshare versions from a configuration that its
//! manifest does not name: one of another branch of the log, or one that restored stores hold.
//!
//! The directory cannot vouch for such a configuration. It therefore supplies only shares of versions
//! that their owners have signed, and confirms no record and no release.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tiwa_crypto::{hash::Digest, keys::RecordId, vss::THRESHOLD};
use zeroize::Zeroizing;

use super::{
    Manifest, Message, Seal,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    earlier_manifest::load_installed_manifest,
    manifest::Sharing,
    shard::Shard,
};
use crate::{
    directory::{PeerId, PeerStatus},
    placement::{Configuration, MAX_SEATS_PER_GROUP},
    register::{CarriedVersion, MAX_RECORDS_PER_SHARD},
};

/// The number under which a store keeps a configuration of another branch, and by which seals name
/// any salvaged configuration. No activation reaches it.
pub(super) const SALVAGE_NUMBER: u64 = u64::MAX;
const RETRY_STEP: Duration = Duration::from_millis(500);
/// Each lasts 30 s. Any 5 peers can offer a salvage, and would otherwise block the shard by not dealing.
const MAX_FAILED_ATTEMPTS: u32 = 10;

/// The versions that the members of one configuration can deal.
#[derive(Clone)]
pub(super) struct Salvage {
    manifest_hash: Digest,
    /// Has [`SALVAGE_NUMBER`], and the members' present IDs.
    pub configuration: Configuration,
    versions: Arc<BTreeMap<RecordId, CarriedVersion>>,
    /// Whether a merge needs its dealings. Its members stay dealers without that, because all offers
    /// of one attempt must name the same.
    is_required: bool,
}

#[derive(Default)]
pub(super) struct SalvageSearch {
    hashes_by_holder: BTreeMap<PeerId, Digest>,
    /// The manifests that 5 of their own members have supplied, by hash.
    manifests: BTreeMap<Digest, Manifest>,
    timer: RetryTimer,
    /// This peer's attempts that timed out with under 5 dealings of the salvaged configuration.
    pub failed_attempt_count: u32,
}

impl Salvage {
    fn new(manifest_hash: Digest, configuration: Configuration, manifest: &Manifest) -> Self {
        let versions = (manifest.records.iter())
            .filter_map(|(&record_id, entry)| Some((record_id, entry.surviving.clone()?)));
        let versions = Arc::new(versions.collect());
        Self { manifest_hash, configuration, versions, is_required: true }
    }

    /// Whether `seals` has 5 dealings of this configuration, or a merge no longer needs them.
    pub fn has_enough_seals(&self, seals: &[&Seal]) -> bool {
        !self.is_required
            || self.iter_seals(seals).filter(|seal| seal.has_dealing()).count() >= THRESHOLD
    }

    /// Whether `seals` lacks that of an active member.
    pub fn lacks_dealer(&self, context: &Context, seals: &[&Seal]) -> bool {
        self.configuration.seats.iter().enumerate().any(|(index, seat)| {
            context.is_active(seat.peer_id)
                && self.iter_seals(seals).all(|seal| seal.dealer.to_usize() != index)
        })
    }

    /// Lists each record's versions from configurations up to `max_number`, newest first. A version
    /// from a later one would count as confirmed, and outrank the writes that follow.
    pub fn list_candidates(
        &self,
        seals: &[&Seal],
        commits: &CommitTable,
        max_number: u64,
    ) -> BTreeMap<RecordId, Vec<Sharing>> {
        let mut seal_counts = BTreeMap::<_, usize>::new();
        for hash in self.iter_seals(seals).flat_map(|it| BTreeSet::from_iter(&it.commit_hashes)) {
            *seal_counts.entry(hash).or_default() += 1;
        }
        seal_counts.retain(|_, count| *count >= THRESHOLD);
        let written =
            seal_counts.into_keys().take(MAX_RECORDS_PER_SHARD).map(|hash| &commits.0[hash]).map(
                |commit| CarriedVersion {
                    coefficient_commitments: commit.proposal.coefficient_commitments,
                    commit: commit.clone(),
                },
            );
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for version in written.chain(self.versions.values().cloned()) {
            if version.commit.proposal.configuration.number <= max_number {
                let sharings = candidates.entry(version.commit.proposal.record_id()).or_default();
                sharings.push(Sharing { source: SALVAGE_NUMBER, version });
            }
        }
        candidates
    }

    fn iter_seals<'a>(&self, seals: &'a [&'a Seal]) -> impl Iterator<Item = &'a &'a Seal> {
        seals.iter().filter(|seal| seal.source == self.configuration.id)
    }
}

impl SalvageSearch {
    /// Whether 5 unremoved peers, of as many groups as a committee needs, hold the manifest with `hash`.
    fn has_enough_holders(&self, context: &Context, hash: Digest) -> bool {
        let mut counts_by_group = BTreeMap::<_, usize>::new();
        for (&holder, _) in self.hashes_by_holder.iter().filter(|&(_, &other)| other == hash) {
            let peer = context.directory.get_peer(holder);
            if let Some(peer) = peer.filter(|peer| peer.status != PeerStatus::Removed) {
                *counts_by_group.entry(peer.group).or_default() += 1;
            }
        }
        let counts = counts_by_group.into_values();
        counts.map(|count| count.min(MAX_SEATS_PER_GROUP)).sum::<usize>() >= THRESHOLD
    }
}

impl Shard {
    /// Copies the rows of configuration `number` to [`SALVAGE_NUMBER`], which must be unused.
    pub fn copy_foreign_configuration(&mut self, context: &mut Context, number: u64) -> StepResult {
        let (keys, _) = context.store.list_configuration(self.get_configuration_id(number));
        for mut key in keys {
            // An unreadable row has no share to keep.
            if let Ok(Some(value)) = context.store.get_record(&key) {
                key.configuration.number = SALVAGE_NUMBER;
                context.store.put_record(&key, &Zeroizing::new(value));
            }
        }
        self.held.insert(SALVAGE_NUMBER);
        Ok(context.store.sync()?)
    }

    /// Returns the stored number and the manifest of the configuration that this peer can supply.
    pub fn load_salvageable_manifest(&self, context: &mut Context) -> Option<(u64, Manifest)> {
        if !context.directory.is_abandoned(self.active.id) {
            return None;
        }
        self.list_superseded_numbers().into_iter().rev().find_map(|number| {
            let id = self.get_configuration_id(number);
            Some((number, load_installed_manifest(context.store, id)?))
        })
    }

    /// Sends this peer's manifest to the new members, and adds the best known one to the base.
    pub fn advance_salvage(&mut self, context: &mut Context) {
        if !context.directory.is_abandoned(self.active.id) {
            return;
        }
        if self.loss.salvage_search.timer.start_attempt(RETRY_STEP, context.now)
            && let Some((_, manifest)) = self.load_salvageable_manifest(context)
        {
            let message = Message::SalvageManifest(Box::new(manifest));
            for seat in self.target.seats {
                context.send_message(seat.peer_id, self.active.id, message.clone());
            }
        }
        self.select_salvage(context);
    }

    pub fn handle_salvage_manifest(
        &mut self,
        context: &Context,
        holder: PeerId,
        manifest: Manifest,
    ) -> StepResult {
        let (search, seats) = (&mut self.loss.salvage_search, manifest.configuration.seats);
        let holder_key = context.directory.get_peer(holder).ok_or(StepError::Ignored)?.identity_key;
        ignore_unless(
            context.directory.is_abandoned(self.active.id)
                && !search.hashes_by_holder.contains_key(&holder)
                && seats.iter().any(|seat| seat.identity_key == holder_key)
                && manifest.records.len() <= 2 * MAX_RECORDS_PER_SHARD,
        )?;
        let hash = manifest.compute_hash();
        search.hashes_by_holder.insert(holder, hash);
        if !search.manifests.contains_key(&hash) && search.has_enough_holders(context, hash) {
            let versions = manifest.records.values().filter_map(|entry| entry.surviving.as_ref());
            let commits: Vec<_> = versions.map(|version| version.commit.clone()).collect();
            let shard = self.active.id.shard;
            ignore_unless(commits.iter().all(|it| it.proposal.configuration.shard == shard))?;
            CommitTable::default().insert_commits(commits, context.directory)?;
            search.manifests.insert(hash, manifest);
        }
        Ok(())
    }

    /// Prefers the configuration with the most members of the abandoned one, and then the latest.
    pub fn select_salvage(&mut self, context: &Context) {
        let (search, Some(base)) = (&self.loss.salvage_search, &mut self.base) else { return };
        let is_old_member = |key| self.active.seats.iter().any(|seat| seat.identity_key == key);
        let selected = (search.manifests.iter())
            .filter(|&(&hash, _)| search.has_enough_holders(context, hash))
            .max_by_key(|(_, Manifest { configuration, .. })| {
                let old_members =
                    configuration.seats.iter().filter(|seat| is_old_member(seat.identity_key));
                (old_members.count(), configuration.id.number)
            })
            .map(|(&hash, manifest)| {
                let mut configuration = manifest.configuration.clone();
                configuration.id = self.active.id;
                configuration.id.number = SALVAGE_NUMBER;
                // A seat with another dealer's ID would let a complaint reveal that dealer's key.
                for seat in &mut configuration.seats {
                    let peer = context.directory.find_peer(&seat.identity_key);
                    seat.peer_id = peer.map_or(PeerId(u32::MAX), |(peer_id, _)| peer_id);
                }
                (hash, configuration, manifest)
            });
        let current = base.salvage.as_ref().map(|it| (it.manifest_hash, &it.configuration));
        if current != selected.as_ref().map(|(hash, configuration, _)| (*hash, configuration)) {
            Arc::make_mut(base).salvage = selected
                .map(|(hash, configuration, manifest)| Salvage::new(hash, configuration, manifest));
            (self.coordinator, self.signer.offer) = (None, None);
        }
        if search.failed_attempt_count >= MAX_FAILED_ATTEMPTS
            && base.salvage.as_ref().is_some_and(|salvage| salvage.is_required)
            && let Some(salvage) = &mut Arc::make_mut(base).salvage
        {
            salvage.is_required = false;
        }
    }
}
