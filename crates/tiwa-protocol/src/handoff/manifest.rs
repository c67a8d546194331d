//! The state with which a configuration starts, and the merge of seals that produces it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::{Digest, hash_value},
    keys::RecordId,
    reshare::DealerWeights,
    vss::{CoefficientCommitments, MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{
    Complaint, Dependency, Seal,
    context::Context,
    contribution::{CommitTable, SealId, SharingId},
    salvage::{SALVAGE_NUMBER, Salvage},
    sharing_selection::{
        DealtSharing, Selection, add_salvaged_sharing, index_holders, select_sharings,
    },
};
use crate::{
    directory::{PeerId, PeerStatus},
    placement::{Configuration, ConfigurationId, QUORUM, Seat},
    register::{
        Body, CarriedVersion, Commit, MAX_RECORDS_PER_SHARD, ShardUncertainty, Uncertainty, Version,
    },
    release::{Ballot, CertificateEffect, CertifiedVersion, ReleaseManifest},
};

/// Any 3 members include one of a saved version's 7 holders.
const MIN_CONTINUOUS_SEALS: usize = SHARE_COUNT - QUORUM + 1;

/// The records of a shard at the start of one configuration.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) configuration: Configuration,
    pub(super) records: BTreeMap<RecordId, ManifestEntry>,
    /// Earlier configurations from which a late seal or dealing can still help, those of fallback
    /// sharings, and the latest closed one, by number.
    pub(super) unresolved: BTreeMap<u64, SealedConfiguration>,
    pub(super) releases: ReleaseManifest,
    /// A further source for the merge of an abandoned configuration. It is neither stored nor hashed.
    #[serde(skip)]
    pub(super) salvage: Option<Salvage>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ManifestEntry {
    /// The highest version that was reshared.
    pub surviving: Option<CarriedVersion>,
    /// A higher, possibly saved version that had under 5 dealers, or else the fallback: the surviving
    /// version as an earlier configuration holds it. As few as 7 members get the new shares.
    earlier_sharing: Option<Sharing>,
}

/// A version as the members of configuration number `source` hold it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sharing {
    pub source: u64,
    pub version: CarriedVersion,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SealedConfiguration {
    configuration: Configuration,
    /// `is_continuous` of every complete seal that a manifest has merged. Empty once closed.
    seals: BTreeMap<MemberIndex, bool>,
    /// The members that dealt in the latest handoff, and were not accused. All, if none is awaited.
    contributors: BTreeSet<MemberIndex>,
    /// For each member, how many more records its seals may add to a manifest.
    record_allowances: [usize; SHARE_COUNT],
}

/// A manifest that lacks only its new commitments.
pub(super) struct MergePlan {
    pub manifest: Manifest,
    /// In record ID order.
    pub reshares: Vec<Reshare>,
    pub weights: BTreeMap<[MemberIndex; THRESHOLD], DealerWeights>,
    /// Whether a carried version has under 5 dealers, and so has its fallback, or an active member
    /// of a salvaged configuration has not dealt.
    pub lacks_fallback_dealers: bool,
}

pub(super) struct Reshare {
    pub record_id: RecordId,
    pub source: u64,
    pub sharing_id: SharingId,
    pub dealers: [MemberIndex; THRESHOLD],
    /// For each dealer, the index of its seal and the index of the version in its dealing.
    pub positions: [(usize, usize); THRESHOLD],
}

impl Sharing {
    /// Orders the versions of one record.
    pub fn get_rank(&self) -> (u64, Version) {
        let proposal = &self.version.commit.proposal;
        (proposal.configuration.number, proposal.version())
    }

    pub fn has_proposal_of(&self, version: &CarriedVersion) -> bool {
        self.version.commit.proposal == version.commit.proposal
    }
}

impl ManifestEntry {
    /// Returns the higher, possibly saved version that had under 5 dealers.
    pub fn get_pending(&self) -> Option<&Sharing> {
        self.earlier_sharing.as_ref().filter(|_| self.get_fallback().is_none())
    }

    fn get_fallback(&self) -> Option<&Sharing> {
        let surviving = self.surviving.as_ref()?;
        self.earlier_sharing.as_ref().filter(|sharing| sharing.has_proposal_of(surviving))
    }

    fn find_reclaimable_marker(&self) -> Option<&Commit> {
        let commit = &self.surviving.as_ref().filter(|_| self.get_pending().is_none())?.commit;
        (commit.proposal.header.body == Body::Reclaimable).then_some(commit)
    }
}

impl SealedConfiguration {
    /// Whether the merged seals show every saved version.
    fn is_trusted(&self) -> bool {
        self.seals.len() >= QUORUM || self.has_continuous_seals()
    }

    /// Whether they do so even if every other member has an old store.
    fn has_continuous_seals(&self) -> bool {
        self.seals.values().filter(|&&is_continuous| is_continuous).count() >= MIN_CONTINUOUS_SEALS
    }

    /// Whether saved versions may be lost, and no late seal can settle that.
    pub fn is_closed(&self) -> bool {
        self.seals.is_empty()
    }

    pub fn count_absent_dealers(&self) -> usize {
        SHARE_COUNT - self.contributors.len()
    }

    /// Whether its members still seal and deal.
    fn is_source(&self) -> bool {
        !self.is_closed() || self.contributors.len() < SHARE_COUNT
    }

    /// Whether a record is unconfirmed until its members seal or deal. Any other source only has
    /// fallbacks, and its members erase it once every active member has its shares.
    fn is_awaited(&self) -> bool {
        !self.is_decided() || self.contributors.len() < SHARE_COUNT
    }

    /// Whether late seals add no commit or certificate, because clients have relied on the merge.
    fn is_decided(&self) -> bool {
        self.is_trusted() || self.is_closed()
    }
}

impl Manifest {
    pub(super) fn new(configuration: Configuration) -> Self {
        Self {
            configuration,
            records: BTreeMap::new(),
            unresolved: BTreeMap::new(),
            releases: ReleaseManifest::default(),
            salvage: None,
        }
    }

    /// Returns a substitute for the lost manifest of the later, abandoned `configuration`, from which
    /// a merge reshares what this manifest's members hold. That merge closes `configuration`, so it
    /// confirms none of those versions.
    pub(super) fn into_substitute(self, configuration: Configuration) -> Self {
        let source = self.configuration.id.number;
        let sealed = SealedConfiguration {
            configuration: self.configuration,
            // Without any seal it would be closed, and its members' commits would not count.
            seals: [(MemberIndex::ALL[0], false)].into(),
            contributors: BTreeSet::new(),
            record_allowances: [MAX_RECORDS_PER_SHARD.saturating_sub(self.records.len());
                SHARE_COUNT],
        };
        let records = self.records.into_iter().filter_map(|(record_id, entry)| {
            let earlier_sharing = Some(Sharing { source, version: entry.surviving? });
            Some((record_id, ManifestEntry { surviving: None, earlier_sharing }))
        });
        let unresolved = [(source, sealed)].into();
        Self { configuration, records: records.collect(), unresolved, ..self }
    }

    pub(super) fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/manifest", self)
    }

    /// Iterates over the configurations whose members seal and deal in the next handoff.
    pub(super) fn iter_sources(&self) -> impl Iterator<Item = &Configuration> {
        let earlier = self.unresolved.values().filter(|sealed| sealed.is_source());
        let sources = earlier.map(|sealed| &sealed.configuration).chain([&self.configuration]);
        sources.chain(self.get_salvage_source())
    }

    pub(super) fn get_salvage_source(&self) -> Option<&Configuration> {
        self.salvage.as_ref().map(|salvage| &salvage.configuration)
    }

    /// As [`Self::iter_sources`], without a salvaged one and those that only have fallbacks.
    pub(super) fn iter_required_sources(&self) -> impl Iterator<Item = &Configuration> {
        let earlier = self.iter_earlier_sources().map(|(_, sealed)| &sealed.configuration);
        earlier.chain([&self.configuration])
    }

    pub(super) fn has_earlier_sources(&self) -> bool {
        self.iter_earlier_sources().next().is_some()
    }

    fn iter_earlier_sources(&self) -> impl Iterator<Item = (&u64, &SealedConfiguration)> {
        self.unresolved.iter().filter(|(_, sealed)| sealed.is_awaited())
    }

    pub(super) fn get_uncertainty(&self) -> ShardUncertainty {
        ShardUncertainty {
            kind: match self.has_earlier_sources() {
                true => Uncertainty::Temporary,
                false => Uncertainty::Permanent,
            },
            covers_absent_records: self.is_unconfirmed(&ManifestEntry::default()),
        }
    }

    /// Counts the records whose highest known version has under 5 shares.
    pub(super) fn count_unreadable_records(&self) -> usize {
        self.records.values().filter(|entry| entry.get_pending().is_some()).count()
    }

    /// Counts the reclaimable markers that were written in the previous configuration.
    pub(super) fn count_new_markers(&self) -> usize {
        let markers = self.records.values().filter_map(ManifestEntry::find_reclaimable_marker);
        let number = self.configuration.id.number;
        markers.filter(|commit| commit.proposal.configuration.number + 1 == number).count()
    }

    pub(super) fn list_marker_versions(&self) -> BTreeMap<RecordId, Version> {
        let markers = self.records.iter().filter_map(|(&record_id, entry)| {
            Some((record_id, entry.find_reclaimable_marker()?.proposal.version()))
        });
        markers.collect()
    }

    pub(super) fn count_content_records(&self) -> usize {
        let surviving = self.records.values().filter_map(|entry| entry.surviving.as_ref());
        surviving.filter(|version| version.commit.proposal.stripe_count() > 0).count()
    }

    pub(super) fn list_dealers(&self) -> BTreeSet<PeerId> {
        self.iter_sources().flat_map(|source| source.seats).map(|seat| seat.peer_id).collect()
    }

    /// Lists the earlier members whose return justifies a handoff, by configuration number.
    pub(super) fn list_awaited_dealers(&self) -> Vec<(u64, Seat)> {
        let mut dealers = Vec::new();
        for (&number, sealed) in self.iter_earlier_sources() {
            let absent =
                MemberIndex::ALL.into_iter().filter(|index| !sealed.contributors.contains(index));
            dealers.extend(absent.map(|index| (number, *sealed.configuration.get_seat(index))));
        }
        dealers
    }

    /// Lists what a later merge may need of each unresolved configuration.
    pub(super) fn list_dependencies(&self) -> BTreeMap<u64, Dependency> {
        let find_dependency = |sealed: &SealedConfiguration| {
            if !sealed.is_decided() {
                return Dependency::All;
            }
            let source = sealed.configuration.id;
            let pending = self.records.iter().filter(|(_, entry)| {
                entry.get_pending().is_some_and(|pending| pending.source == source.number)
            });
            Dependency::Records(
                pending.map(|(id, _)| Dependency::compute_tag(source, id)).collect(),
            )
        };
        self.iter_earlier_sources()
            .map(|(&number, sealed)| (number, find_dependency(sealed)))
            .collect()
    }

    /// Whether a version above the surviving one of `entry` may have been saved.
    pub(super) fn is_unconfirmed(&self, entry: &ManifestEntry) -> bool {
        let surviving = entry.surviving.as_ref();
        let written_in =
            surviving.map_or(0, |version| version.commit.proposal.configuration.number);
        entry.get_pending().is_some()
            || self.unresolved.range(written_in..).any(|(_, sealed)| !sealed.is_trusted())
    }

    fn is_decided(&self, number: u64) -> bool {
        self.unresolved.get(&number).is_some_and(SealedConfiguration::is_decided)
    }

    /// Whether `seals` has 7 complete seals of this configuration, or 5 that count and a seal of every
    /// unremoved member. An abandoned configuration does not need the 5.
    fn has_enough_seals(
        &self,
        context: &Context,
        seals: &[&Seal],
        counts_uninstalled: bool,
    ) -> bool {
        let seals = (seals.iter())
            .filter(|seal| seal.source == self.configuration.id && seal.get_replica().is_none());
        let is_accounted_for = |index| {
            context.get_peer_status(self.configuration.get_seat(index).peer_id)
                == PeerStatus::Removed
                || seals.clone().any(|seal| seal.dealer == index)
        };
        let complete_count = seals.clone().filter(|seal| seal.is_complete).count();
        let continuous = seals.clone().filter(|seal| seal.is_complete && seal.is_continuous);
        let has_continuous_seals = continuous.count() >= MIN_CONTINUOUS_SEALS;
        let is_restored = context.directory.is_restored(self.configuration.id.shard);
        // The restarted members may have old stores, which a running member's seal would show. After
        // a recorded restore, any further seal could keep the configuration from being closed.
        let is_awaited = |index| {
            let seat = self.configuration.get_seat(index);
            let is_running = context.directory.get_peer(seat.peer_id).is_some_and(|peer| {
                peer.status == PeerStatus::Active && peer.incarnation == seat.incarnation
            });
            (is_running || is_restored) && !is_accounted_for(index)
        };
        if !has_continuous_seals && MemberIndex::ALL.into_iter().any(is_awaited) {
            return false;
        }
        if context.directory.is_abandoned(self.configuration.id) {
            let holder_count = seals.clone().filter(|seal| !seal.sharing_hashes.is_empty()).count();
            // An empty substitute for the manifest would discard what these members can save.
            let needs_manifest = complete_count > 0 || holder_count >= THRESHOLD;
            return (complete_count >= QUORUM
                || MemberIndex::ALL.into_iter().all(is_accounted_for))
                && (!needs_manifest || self.is_activated(context));
        }
        // Old stores never make a merge trusted. One from before the activation looks uninstalled.
        let is_closing =
            is_restored || context.directory.is_rolled_back(self.configuration.id.shard);
        let is_counted = |seal: &Seal| {
            seal.is_complete
                || (seal.is_uninstalled && counts_uninstalled && has_continuous_seals)
                || (seal.is_outdated && (has_continuous_seals || is_closing))
        };
        let count = seals.clone().filter(|seal| is_counted(seal)).count();
        complete_count >= QUORUM
            || (count >= THRESHOLD && MemberIndex::ALL.into_iter().all(is_accounted_for))
    }

    fn is_activated(&self, context: &Context) -> bool {
        let activation = context.directory.get_activation(self.configuration.id.shard);
        activation.is_none_or(|activation| activation.manifest_hash == self.compute_hash())
    }

    /// Merges verified `seals` into this manifest. Returns `None` if they are too few, repeat a
    /// dealer, or name another target or a commit that is not in `commits`.
    pub(super) fn merge_seals(
        &self,
        context: &Context,
        target: &Configuration,
        seals: &[&Seal],
        commits: &CommitTable,
        complaints: &[Complaint],
    ) -> Option<MergePlan> {
        let seal_ids: BTreeSet<_> = seals.iter().map(|seal| seal.get_id()).collect();
        if seal_ids.len() < seals.len()
            || !seals.iter().all(|seal| seal.counts_for(target))
            || !self.has_enough_seals(context, seals, true)
            || self.salvage.as_ref().is_some_and(|salvage| !salvage.has_enough_seals(seals))
            || !seals.iter().all(|seal| commits.contains_commits(seal))
        {
            return None;
        }
        let accused = self.list_accused_seals(complaints);
        let holders = index_holders(seals, &accused);
        let mut manifest = Self::new(target.clone());
        manifest.unresolved = self.tally_seals(seals, &accused);
        manifest.close_sources(context, self.configuration.id);
        let mut candidates = self.list_candidates(seals, commits, &mut manifest.unresolved);
        let get_effect = |ballot: &Ballot| {
            let newest = candidates.get(&ballot.record_id).and_then(|sharings| sharings.first());
            let is_overwritten = newest.is_some_and(|newest| {
                newest.version.commit.proposal.configuration > ballot.configuration
            });
            // An untrusted later configuration may have saved a cancellation.
            let mut later_sources = manifest.unresolved.range(ballot.configuration.number + 1..);
            if is_overwritten {
                CertificateEffect::Superseded
            } else if later_sources.all(|(_, later)| later.is_trusted()) {
                CertificateEffect::Fires
            } else {
                CertificateEffect::Deferred
            }
        };
        let evidence = self.iter_required_sources().flat_map(|source| {
            let seals = seals.iter().filter(move |seal| seal.source == source.id);
            seals.map(move |seal| (source, seal.evidence_hashes.as_slice()))
        });
        manifest.releases = self.releases.merge_evidence(
            |source| self.is_decided(source.id.number),
            get_effect,
            evidence,
            &commits.1,
            context.directory.network_id(),
        );
        manifest.releases.bind_headers(|record_id, version| {
            let entry = self.records.get(record_id)?;
            let pending = entry.get_pending().map(|pending| &pending.version);
            let mut headers = entry
                .surviving
                .iter()
                .chain(pending)
                .map(|carried| &carried.commit.proposal.header);
            Some(headers.find(|header| header.version == version)?.compute_hash())
        });
        let (mut reshares, mut weights) = (Vec::new(), BTreeMap::new());
        let (mut awaited_sources, mut lacks_fallback_dealers) = (BTreeSet::new(), false);
        if let Some(salvage) = &self.salvage {
            lacks_fallback_dealers = salvage.lacks_dealer(context, seals);
            let number = self.configuration.id.number;
            let is_closed = manifest.unresolved[&number].is_closed();
            for (record_id, salvaged) in salvage.list_candidates(seals, commits, number) {
                let sharings = candidates.entry(record_id).or_default();
                add_salvaged_sharing(sharings, salvaged, &holders, is_closed);
            }
            candidates.retain(|_, sharings| !sharings.is_empty());
        }
        let fallback_sources: BTreeSet<_> = (self.unresolved.iter())
            .filter(|(_, sealed)| sealed.is_source() && !sealed.is_awaited())
            .map(|(&number, _)| number)
            .collect();
        for (record_id, mut candidates) in candidates {
            if let Some(certified) = manifest.releases.get_certified_version(&record_id) {
                apply_certificate(&mut candidates, certified);
            }
            let Selection { surviving, earlier, is_awaited } =
                select_sharings(&candidates, &holders, &manifest.unresolved, &fallback_sources);
            awaited_sources.extend(earlier.filter(|_| is_awaited).map(|sharing| sharing.source));
            let entry = ManifestEntry {
                surviving: surviving.map(|dealt| dealt.sharing.version.clone()),
                earlier_sharing: earlier.cloned(),
            };
            let fallback = self.records.get(&record_id).and_then(ManifestEntry::get_fallback);
            lacks_fallback_dealers |= fallback.is_some() && entry.surviving.is_none();
            manifest.records.insert(record_id, entry);
            if let Some(DealtSharing { sharing, sharing_id: Some(sharing_id), positions, .. }) =
                surviving
                && let Some(&positions) = positions.first_chunk()
            {
                let dealers = positions.map(|(seal_index, _)| seals[seal_index].dealer);
                weights.entry(dealers).or_insert_with(|| DealerWeights::new(dealers));
                let source = sharing.source;
                reshares.push(Reshare { record_id, source, sharing_id, dealers, positions });
            }
        }
        // Uninstalled stores may be restored ones, with the last shares of a record in a configuration
        // that only an abandonment can salvage. An activation would erase those.
        let is_dropped = |(record_id, entry): (&RecordId, &ManifestEntry)| {
            entry.surviving.is_some()
                && manifest.records.get(record_id).is_none_or(|it| it.surviving.is_none())
        };
        if !self.has_enough_seals(context, seals, false) && self.records.iter().any(is_dropped) {
            return None;
        }
        let is_abandoned = context.directory.is_abandoned(self.configuration.id);
        manifest.resolve_sources(is_abandoned, awaited_sources);
        self.omit_reclaimed_records(&mut manifest);
        manifest.releases.retain_records(|record_id| manifest.records.contains_key(record_id));
        Some(MergePlan { manifest, reshares, weights, lacks_fallback_dealers })
    }

    /// Closes the sources that the directory has given up. It precedes the merge of certificates,
    /// because a closed source may have saved a cancellation.
    fn close_sources(&mut self, context: &Context, previous: ConfigurationId) {
        let is_abandoned = context.directory.is_abandoned(previous);
        let is_rolled_back = context.directory.is_rolled_back(previous.shard);
        let is_restored = context.directory.is_restored(previous.shard);
        for (&number, sealed) in &mut self.unresolved {
            let is_rolled_back = is_rolled_back || (is_restored && !sealed.has_continuous_seals());
            // With fewer seals than any other handoff merges, one liar could hide a saved version.
            let is_reliable = sealed.is_trusted() && sealed.seals.len() >= THRESHOLD;
            if (is_rolled_back && number == previous.number) || (is_abandoned && !is_reliable) {
                sealed.seals.clear();
            }
        }
    }

    /// Drops the sources that have no further use.
    fn resolve_sources(&mut self, is_abandoned: bool, awaited_sources: BTreeSet<u64>) {
        let fallbacks = self.records.values().filter_map(ManifestEntry::get_fallback);
        let fallback_sources: BTreeSet<_> = fallbacks.map(|fallback| fallback.source).collect();
        self.unresolved.retain(|&number, sealed| {
            let is_awaited = awaited_sources.contains(&number) && !is_abandoned;
            if sealed.is_decided() && !is_awaited {
                sealed.contributors = MemberIndex::ALL.into();
            }
            !sealed.is_trusted() || is_awaited || fallback_sources.contains(&number)
        });
        // The latest closed configuration makes all that the earlier ones do unconfirmed.
        let mut closed = self.unresolved.iter().filter(|(_, sealed)| sealed.is_closed());
        let latest_closed = closed.next_back().map(|(&number, _)| number);
        self.unresolved
            .retain(|&number, sealed| sealed.is_source() || Some(number) == latest_closed);
    }

    /// Removes from `next` each reclaimable deletion marker that this manifest has already carried.
    fn omit_reclaimed_records(&self, next: &mut Self) {
        // A late seal could otherwise add a version from before the marker.
        if !self.unresolved.values().all(SealedConfiguration::is_decided) {
            return;
        }
        let number = next.configuration.id.number;
        next.records.retain(|record_id, entry| {
            let marker = entry.find_reclaimable_marker();
            // After a rollback, a version can have the generation of a later configuration.
            !marker.is_some_and(|commit| commit.proposal.version().may_be_reclaimed_in(number))
                || marker
                    != self.records.get(record_id).and_then(ManifestEntry::find_reclaimable_marker)
                || next.releases.get_certified_version(record_id).is_some()
        });
    }

    /// Lists the seal IDs of each accused dealer in all sources. With one complaint for each seal,
    /// 4 dealers could outlast the wait for signatures by corrupting their fallbacks too.
    fn list_accused_seals(&self, complaints: &[Complaint]) -> BTreeSet<SealId> {
        let seats = || {
            self.iter_sources().flat_map(|source| {
                MemberIndex::ALL
                    .map(|index| ((source.id.number, index, None), source.get_seat(index).peer_id))
            })
        };
        let is_named = |id| complaints.iter().any(|it| it.part.signed.seal.get_id() == id);
        let dealers: BTreeSet<_> =
            seats().filter(|&(id, _)| is_named(id)).map(|(_, dealer)| dealer).collect();
        let members = seats().filter(|(_, dealer)| dealers.contains(dealer)).map(|(id, _)| id);
        members.chain(complaints.iter().map(|it| it.part.signed.seal.get_id())).collect()
    }

    fn tally_seals(
        &self,
        seals: &[&Seal],
        accused: &BTreeSet<SealId>,
    ) -> BTreeMap<u64, SealedConfiguration> {
        let tally_source = |source: &Configuration| {
            let earlier = self.unresolved.get(&source.id.number).cloned();
            let is_closed = earlier.as_ref().is_some_and(SealedConfiguration::is_closed);
            let mut sealed = earlier.unwrap_or_else(|| SealedConfiguration {
                configuration: source.clone(),
                seals: BTreeMap::new(),
                contributors: BTreeSet::new(),
                record_allowances: [MAX_RECORDS_PER_SHARD.saturating_sub(self.records.len());
                    SHARE_COUNT],
            });
            sealed.contributors.clear();
            // A replica's seal shows nothing of what the member has acknowledged, or can still deal.
            for seal in
                seals.iter().filter(|it| it.source == source.id && it.get_replica().is_none())
            {
                // Any other member may hold the fifth share of a version, and deal it later.
                if seal.has_dealing() && !accused.contains(&seal.get_id()) {
                    sealed.contributors.insert(seal.dealer);
                }
                if seal.is_complete && !is_closed {
                    *sealed.seals.entry(seal.dealer).or_default() |= seal.is_continuous;
                }
            }
            (source.id.number, sealed)
        };
        let mut unresolved = self.unresolved.clone();
        let sources = self.iter_sources().filter(|source| source.id.number != SALVAGE_NUMBER);
        unresolved.extend(sources.map(tally_source));
        unresolved
    }

    /// Omits the new records of a seal that has more of them than an honest member accepts. A liar
    /// can sign commits with owner keys of its own, and would enlarge every manifest with them.
    fn list_admissible_commits(
        &self,
        seal: &Seal,
        commits: &CommitTable,
        source: &mut SealedConfiguration,
    ) -> Vec<Digest> {
        let is_known =
            |hash: &Digest| self.records.contains_key(&commits.0[hash].proposal.record_id());
        let (mut hashes, new_hashes): (Vec<_>, Vec<_>) =
            seal.commit_hashes.iter().copied().partition(is_known);
        let allowance = &mut source.record_allowances[seal.dealer.to_usize()];
        if new_hashes.len() <= *allowance {
            *allowance -= new_hashes.len();
            hashes.extend(new_hashes);
        }
        hashes
    }

    /// Lists each record's versions that count, newest first.
    fn list_candidates(
        &self,
        seals: &[&Seal],
        commits: &CommitTable,
        sources: &mut BTreeMap<u64, SealedConfiguration>,
    ) -> BTreeMap<RecordId, Vec<Sharing>> {
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for (&record_id, entry) in &self.records {
            let source = self.configuration.id.number;
            let surviving = entry.surviving.clone().map(|version| Sharing { source, version });
            candidates.insert(
                record_id,
                surviving.into_iter().chain(entry.earlier_sharing.clone()).collect(),
            );
        }
        let hashes: BTreeSet<_> = seals
            .iter()
            .filter(|seal| {
                seal.source.number != SALVAGE_NUMBER && !self.is_decided(seal.source.number)
            })
            .flat_map(|seal| {
                let source = sources.get_mut(&seal.source.number).expect("the seal is verified");
                self.list_admissible_commits(seal, commits, source)
            })
            .collect();
        for hash in hashes {
            let commit = commits.0[&hash].clone();
            let sharings = candidates.entry(commit.proposal.record_id()).or_default();
            sharings.push(Sharing {
                source: commit.proposal.configuration.number,
                version: CarriedVersion {
                    coefficient_commitments: commit.proposal.coefficient_commitments,
                    commit,
                },
            });
        }
        for sharings in candidates.values_mut() {
            sharings.sort_by_key(|sharing| Reverse(sharing.get_rank()));
        }
        candidates
    }
}

impl MergePlan {
    /// Computes the new commitments of each of `reshares`. `dealings` has the commitments of each
    /// merged seal's dealing. Returns `None` if one lacks a version that its seal names.
    pub fn combine_commitments(
        &self,
        dealings: &[impl AsRef<[CoefficientCommitments]>],
    ) -> Option<Vec<CoefficientCommitments>> {
        let combine_dealings = |reshare: &Reshare| {
            let dealt = reshare.positions.iter().filter_map(|&(seal_index, item_index)| {
                dealings.get(seal_index)?.as_ref().get(item_index)
            });
            let dealt = dealt.collect::<Vec<_>>().try_into().ok()?;
            Some(self.weights[&reshare.dealers].combine_commitments(dealt))
        };
        self.reshares.iter().map(combine_dealings).collect()
    }

    /// Completes the manifest with the new commitments of each of `reshares`.
    pub fn set_commitments(&mut self, commitments: &[CoefficientCommitments]) {
        for (reshare, &commitments) in self.reshares.iter().zip(commitments) {
            let entry = self.manifest.records.get_mut(&reshare.record_id);
            let surviving = entry.and_then(|entry| entry.surviving.as_mut());
            surviving.expect("a reshared version survives").coefficient_commitments = commitments;
        }
    }
}

/// A certificate outranks any later commit, which cannot have been saved, and excludes any other
/// header with its version.
fn apply_certificate(candidates: &mut Vec<Sharing>, certified: CertifiedVersion) {
    let is_certified =
        |sharing: &Sharing| certified.matches_header(&sharing.version.commit.proposal.header);
    if candidates.iter().any(is_certified) {
        candidates.retain(is_certified);
    } else {
        candidates.retain(|sharing| sharing.version.commit.proposal.version() != certified.version);
    }
}
