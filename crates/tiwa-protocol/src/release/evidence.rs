//! A member's release state, and how a handoff carries it: as evidence in seals, merged into a
//! manifest.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::encode,
    envelope::Envelope,
    hash::{Digest, hash_value},
    keys::RecordId,
    signature::InvalidSignature,
    vss::{SHARE_COUNT, THRESHOLD},
};

use super::{
    Ballot, Certificate, CertifiedVersion, CheckIn, Policy,
    feed::{
        FeedEntry, FeedId, FeedSet, MAX_ACCEPTED_ENTRIES, MAX_ENTRY_BYTES, MAX_FEED_ENTRIES,
        MAX_NEW_ENTRIES,
    },
};
use crate::{
    placement::{Configuration, ConfigurationId},
    register::{MAX_RECORDS_PER_SHARD, RecordState, RecordStore, StoreError, Version},
};

/// A delegated check-in, a certificate and a `Delivered`, each with its hash.
const MAX_RECORD_EVIDENCE_BYTES: usize = 940;
/// Most bytes of evidence in one seal, with their hashes. A shard that a merge has left above its
/// cap still has under 3 times as many records with content.
pub(crate) const MAX_SEALED_BYTES: usize =
    3 * MAX_RECORDS_PER_SHARD * MAX_RECORD_EVIDENCE_BYTES + MAX_NEW_ENTRIES * MAX_ENTRY_BYTES;
/// Most evidence in one seal: 3 items for each of those records, and the new feed entries.
pub(crate) const MAX_SEALED_EVIDENCE: usize = 3 * 3 * MAX_RECORDS_PER_SHARD + MAX_NEW_ENTRIES;
/// Most bytes of a [`ReleaseManifest`].
pub(crate) const MAX_CARRIED_BYTES: usize =
    SHARE_COUNT * MAX_RECORDS_PER_SHARD * 410 + MAX_FEED_ENTRIES * MAX_ENTRY_BYTES;

/// The release part of a member's durable state for one record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleaseState {
    /// The highest check-in.
    pub check_in: Option<CheckIn>,
    /// Whether `check_in` is higher than the manifest's.
    is_check_in_new: bool,
    /// The version that the member voted for in this configuration.
    pub voted_version: Option<Version>,
    /// A verified certificate of this configuration.
    pub certificate: Option<Certificate>,
    /// Set once 7 members hold a certificate, or an activated manifest has carried one.
    pub fired_version: Option<Version>,
    /// Whether the member has opened the envelope in this configuration.
    pub is_opened: bool,
    /// Whether 7 members of a feed hold the envelope.
    pub is_delivered: bool,
}

/// One change since the last manifest. A seal names each by its hash.
#[derive(Clone, Serialize, Deserialize)]
pub enum Evidence {
    /// A record's highest check-in.
    CheckIn(CheckIn),
    /// A certificate of the sealed configuration.
    Certificate(Certificate),
    /// The member has seen 7 feed members hold this record's envelope.
    Delivered(RecordId),
    /// An entry of one of the shard's feeds.
    FeedEntry(FeedEntry),
}

/// The evidence of several seals, by hash, with its encoded length. Check-ins are verified.
#[derive(Default)]
pub(crate) struct EvidenceTable(BTreeMap<Digest, (Evidence, usize)>);

/// The release state with which a configuration starts. It has no votes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReleaseManifest {
    records: BTreeMap<RecordId, CarriedRelease>,
    feed_entries: BTreeMap<(FeedId, Digest), Envelope>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct CarriedRelease {
    check_in: Option<CheckIn>,
    firing: Firing,
    /// The ballot of a verified certificate whose effect is [`CertificateEffect::Deferred`].
    deferred_ballot: Option<Ballot>,
    is_delivered: bool,
}

/// The first two variants encode as the `Option<Version>` of format 1.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Firing {
    #[default]
    None,
    V1(Version),
    /// With the hash of the header.
    V2(Version, Digest),
}

/// What a valid certificate does in one merge.
#[derive(Clone, Copy)]
pub(crate) enum CertificateEffect {
    Fires,
    /// A missing seal may show a later write, so the manifest carries the ballot to the next merge.
    Deferred,
    /// The owner has written the record in a later configuration.
    Superseded,
}

impl ReleaseState {
    pub fn get_check_in_ms(&self) -> Option<u64> {
        self.check_in.map(|check_in| check_in.time_ms)
    }

    /// Returns the check-in time for a ballot at `time_ms`. After the final deadline it is the same for
    /// every delegated check-in, or a delegate and one member could keep the ballots apart with ever
    /// later ones.
    pub(super) fn get_ballot_check_in_ms(&self, policy: &Policy, time_ms: u64) -> Option<u64> {
        let check_in = self.check_in?;
        let max_time_ms = check_in.get_max_time_ms();
        let is_final = max_time_ms.is_some() && policy.compute_deadline_ms(max_time_ms) <= time_ms;
        Some(if is_final { u64::MAX } else { check_in.time_ms })
    }

    /// Keeps `check_in`, which the caller has verified, if it is the highest.
    pub fn add_check_in(&mut self, check_in: CheckIn) {
        if Some(check_in.time_ms) > self.get_check_in_ms() {
            (self.check_in, self.is_check_in_new) = (Some(check_in), true);
        }
    }

    /// Returns the version that may be certified. The member then accepts no other, and no check-in.
    pub fn get_frozen_version(&self) -> Option<Version> {
        let certified = self.certificate.as_ref().map(|certificate| certificate.ballot.version);
        self.fired_version.or(certified).or(self.voted_version)
    }
}

impl Firing {
    fn to_certified_version(self) -> Option<CertifiedVersion> {
        match self {
            Self::None => None,
            Self::V1(version) => Some(CertifiedVersion { version, header_hash: None }),
            Self::V2(version, hash) => Some(CertifiedVersion { version, header_hash: Some(hash) }),
        }
    }
}

impl Evidence {
    /// Computes the hash by which a seal names this.
    pub fn compute_hash(&self) -> Digest {
        hash_value("tiwa/1/release-evidence", self)
    }
}

/// Lists a member's evidence in order of hash, with an error if the list may be incomplete.
pub(crate) fn list_evidence(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
    states: &BTreeMap<RecordId, RecordState>,
) -> (Vec<Evidence>, Result<(), StoreError>) {
    let mut evidence = Vec::new();
    for (&record_id, RecordState { release, .. }) in states {
        evidence
            .extend(release.check_in.filter(|_| release.is_check_in_new).map(Evidence::CheckIn));
        evidence.extend(release.certificate.clone().map(Evidence::Certificate));
        let is_newly_delivered = release.is_opened && release.is_delivered;
        evidence.extend(is_newly_delivered.then_some(Evidence::Delivered(record_id)));
    }
    let completeness = FeedSet::load(store, configuration).and_then(|feeds| {
        let mut completeness = Ok(());
        for entry in feeds.load_new_entries(store) {
            completeness =
                entry.map(|entry| evidence.push(Evidence::FeedEntry(entry))).and(completeness);
        }
        completeness
    });
    evidence.sort_by_cached_key(Evidence::compute_hash);
    (evidence, completeness)
}

impl EvidenceTable {
    pub fn insert_evidence(&mut self, evidence: Vec<Evidence>) -> Result<(), InvalidSignature> {
        for item in evidence {
            if let Entry::Vacant(entry) = self.0.entry(item.compute_hash()) {
                if let Evidence::CheckIn(check_in) = &item {
                    check_in.verify()?;
                }
                let byte_count = encode(&(entry.key(), &item)).len();
                entry.insert((item, byte_count));
            }
        }
        Ok(())
    }

    /// Whether the table has each of one seal's `hashes`, and an honest member can have as many.
    pub fn contains_seal(&self, hashes: &[Digest]) -> bool {
        let items: Option<Vec<_>> = hashes.iter().map(|hash| self.0.get(hash)).collect();
        let Some(items) = items else { return false };
        let entries = items.iter().filter(|(item, _)| matches!(item, Evidence::FeedEntry(_)));
        hashes.is_sorted_by(|left, right| left < right)
            && entries.count() <= MAX_NEW_ENTRIES
            && self.count_bytes(hashes) <= MAX_SEALED_BYTES
    }

    /// Sums the lengths of the evidence with `hashes`, and of those hashes.
    pub fn count_bytes<'a>(&self, hashes: impl IntoIterator<Item = &'a Digest>) -> usize {
        hashes.into_iter().map(|hash| self.0[hash].1).sum()
    }

    pub fn list_evidence<'a>(&self, hashes: impl IntoIterator<Item = &'a Digest>) -> Vec<Evidence> {
        hashes.into_iter().map(|hash| self.0[hash].0.clone()).collect()
    }
}

impl ReleaseManifest {
    /// Merges the evidence of `seals`, each with its configuration.
    ///
    /// A certificate counts in a seal of its own configuration, unless `is_decided` holds for that.
    /// It outranks every check-in, since members sign no receipt while such a seal is missing.
    pub fn merge_evidence<'a>(
        &self,
        is_decided: impl Fn(&Configuration) -> bool,
        get_effect: impl Fn(&Ballot) -> CertificateEffect,
        seals: impl Iterator<Item = (&'a Configuration, &'a [Digest])>,
        table: &EvidenceTable,
        network_id: Digest,
    ) -> Self {
        // One liar can seal several configurations, so each is counted separately.
        let mut seal_counts = BTreeMap::new();
        for (source, hashes) in seals {
            for hash in hashes {
                seal_counts.entry((source.id, hash)).or_insert((source, 0)).1 += 1;
            }
        }
        let (mut merged, mut delivered_ids) = (self.clone(), Vec::new());
        for ((_, hash), (source, seal_count)) in seal_counts {
            match &table.0[hash].0 {
                Evidence::CheckIn(check_in) => {
                    let highest =
                        &mut merged.records.entry(check_in.record_id()).or_default().check_in;
                    if highest.is_none_or(|highest| highest.time_ms < check_in.time_ms) {
                        *highest = Some(*check_in);
                    }
                }
                Evidence::Certificate(certificate @ Certificate { ballot, .. }) => {
                    // A deferred ballot gives way to that of the write that superseded it.
                    let is_new = merged.records.get(&ballot.record_id).is_none_or(|carried| {
                        carried.firing == Firing::None
                            && carried.deferred_ballot.map(|deferred| deferred.configuration)
                                < Some(source.id)
                    });
                    if is_new && !is_decided(source) && certificate.verify(source).is_ok() {
                        merged.records.entry(ballot.record_id).or_default().deferred_ballot =
                            Some(*ballot);
                    }
                }
                Evidence::Delivered(record_id) => {
                    delivered_ids.extend((seal_count >= THRESHOLD).then_some(record_id))
                }
                Evidence::FeedEntry(FeedEntry { feed, envelope, proof }) => {
                    let key = (*feed, envelope.compute_hash());
                    if self.feed_entries.len() < MAX_ACCEPTED_ENTRIES
                        && let Entry::Vacant(entry) = merged.feed_entries.entry(key)
                        && proof.is_valid(network_id, source, key)
                    {
                        entry.insert(envelope.clone());
                    }
                }
            }
        }
        for carried in merged.records.values_mut() {
            let Some(ballot) = carried.deferred_ballot.take() else { continue };
            match get_effect(&ballot) {
                CertificateEffect::Fires => {
                    carried.firing = match ballot.header_hash {
                        Some(header_hash) => Firing::V2(ballot.version, header_hash),
                        None => Firing::V1(ballot.version),
                    }
                }
                CertificateEffect::Deferred => carried.deferred_ballot = Some(ballot),
                CertificateEffect::Superseded => {}
            }
        }
        for record_id in delivered_ids {
            if let Some(carried) = merged.records.get_mut(record_id) {
                carried.is_delivered = carried.firing != Firing::None;
            }
        }
        merged
    }

    /// Binds each firing of format 1 to the header whose hash `find_header_hash` returns.
    pub fn bind_headers(
        &mut self,
        find_header_hash: impl Fn(&RecordId, Version) -> Option<Digest>,
    ) {
        for (record_id, carried) in &mut self.records {
            if let Firing::V1(version) = carried.firing
                && let Some(header_hash) = find_header_hash(record_id, version)
            {
                carried.firing = Firing::V2(version, header_hash);
            }
        }
    }

    /// Returns the only version of the record that counts, if a merge has accepted a certificate.
    pub fn get_certified_version(&self, record_id: &RecordId) -> Option<CertifiedVersion> {
        let carried = self.records.get(record_id)?;
        let deferred = carried.deferred_ballot.map(Ballot::to_certified_version);
        carried.firing.to_certified_version().or(deferred)
    }

    /// Drops the check-ins of records that have no version.
    pub fn retain_records(&mut self, has_record: impl Fn(&RecordId) -> bool) {
        self.records.retain(|record_id, _| has_record(record_id));
    }

    /// Returns the first state of a record in the new configuration.
    pub fn build_state(&self, record_id: &RecordId) -> ReleaseState {
        let CarriedRelease { check_in, firing, is_delivered, .. } =
            self.records.get(record_id).cloned().unwrap_or_default();
        let fired_version = firing.to_certified_version().map(|fired| fired.version);
        ReleaseState { check_in, fired_version, is_delivered, ..ReleaseState::default() }
    }

    /// Writes the feeds' rows of the new `configuration`.
    pub fn install_feeds(&self, store: &mut dyn RecordStore, configuration: ConfigurationId) {
        FeedSet::install(store, configuration, &self.feed_entries);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tiwa_crypto::{secret::Secret, signature::SigningKey, vss::MemberIndex};

    use super::*;
    use crate::{
        directory::{PeerKeys, generate_local_network},
        placement::ShardId,
        release::feed::AdmissionProof,
    };

    /// Returns a configuration 0, and the identity key of each seat.
    fn generate_committee(
        rng: &mut rand_chacha::ChaCha8Rng,
    ) -> (Configuration, [SigningKey; SHARE_COUNT]) {
        let addresses: Vec<_> = (1..=12).map(|port| ([127, 0, 0, 1], port).into()).collect();
        let network = generate_local_network(&addresses, Default::default(), rng);
        let configuration = network.genesis.verify().unwrap().get_configuration(ShardId(0));
        let keys = configuration.seats.map(|seat| {
            PeerKeys::from_seed(&network.peer_seeds[seat.peer_id.0 as usize]).identity_key
        });
        (configuration, keys)
    }

    #[test]
    fn firing_of_format_1_keeps_its_encoding() {
        let version = Version { counter: 300, random: 7 };
        assert_eq!(encode(&Firing::None), encode(&None::<Version>));
        assert_eq!(encode(&Firing::V1(version)), encode(&Some(version)));
    }

    #[test]
    fn only_a_firing_of_format_1_takes_the_carried_header() {
        let (record_id, version) =
            (RecordId::from_bytes([1; 32]), Version { counter: 1, random: 0 });
        let [carried_hash, other_hash] = [2, 3].map(|byte| Digest([byte; 32]));
        for (firing, expected) in
            [(Firing::V1(version), carried_hash), (Firing::V2(version, other_hash), other_hash)]
        {
            let mut manifest = ReleaseManifest::default();
            manifest.records.entry(record_id).or_default().firing = firing;
            manifest.bind_headers(|_, _| Some(carried_hash));
            assert_eq!(
                manifest.get_certified_version(&record_id).unwrap().header_hash,
                Some(expected)
            );
        }
    }

    #[test]
    fn one_seal_adds_only_feed_entries_that_five_members_admitted_in_its_configuration() {
        let (first, keys) = generate_committee(&mut rand_chacha::ChaCha8Rng::seed_from_u64(2));
        let later = Configuration { id: ConfigurationId { number: 1, ..first.id }, ..first };
        let (network_id, envelope) = (Digest::default(), Envelope(vec![1]));
        let entry_key = (FeedId { period: 0, lane: 0 }, envelope.compute_hash());
        let parts =
            keys.map(|key| AdmissionProof::sign_part(network_id, first.id, entry_key, &key));
        for (signer_count, source, period, expected_count) in
            [(5, &first, 0, 1), (4, &first, 0, 0), (5, &later, 0, 0), (5, &first, 1, 0)]
        {
            let proof = AdmissionProof(
                MemberIndex::ALL.into_iter().zip(parts).take(signer_count).collect(),
            );
            let entry =
                FeedEntry { feed: FeedId { period, lane: 0 }, envelope: envelope.clone(), proof };
            let (evidence, mut table) = (Evidence::FeedEntry(entry), EvidenceTable::default());
            let hashes = [evidence.compute_hash()];
            table.insert_evidence(vec![evidence]).unwrap();
            let merged = ReleaseManifest::default().merge_evidence(
                |_| false,
                |_| CertificateEffect::Fires,
                [(source, &hashes[..])].into_iter(),
                &table,
                network_id,
            );
            assert_eq!(merged.feed_entries.len(), expected_count);
        }
    }

    #[test]
    fn certificate_outranks_a_check_in_and_delivery_needs_five_seals_of_one_source() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (earlier, keys) = generate_committee(&mut rng);
        let configurations = [0, 1, 2, 3, 4].map(|number| Configuration {
            id: ConfigurationId { number, ..earlier.id },
            seats: earlier.seats,
        });
        let check_in = CheckIn::sign(&SigningKey::from_secret(&Secret::generate(&mut rng)), 1);
        let (record_id, version) = (check_in.record_id(), Version { counter: 1, random: 0 });
        let ballot = Ballot {
            configuration: earlier.id,
            record_id,
            version,
            check_in_ms: None,
            header_hash: Some(Digest::default()),
        };
        let votes = MemberIndex::ALL.map(|index| (index, ballot.sign(&keys[index.to_usize()])));
        let certificate = Evidence::Certificate(Certificate { ballot, votes: votes.into() });
        let evidence = [Evidence::Delivered(record_id), certificate, Evidence::CheckIn(check_in)];
        let (hashes, mut table) =
            (evidence.each_ref().map(Evidence::compute_hash), EvidenceTable::default());
        table.insert_evidence(evidence.into()).unwrap();
        for (sources, item_count, is_unresolved, expected) in [
            ([0; 5], 2, true, (true, true)),
            ([0, 1, 2, 3, 4], 2, true, (true, false)),
            ([0; 5], 1, true, (false, false)),
            ([0; 5], 2, false, (false, false)),
            ([0; 5], 3, true, (true, true)),
            ([1; 5], 2, true, (false, false)),
        ] {
            let seals = sources.map(|index| (&configurations[index], &hashes[..item_count]));
            let merged = ReleaseManifest::default().merge_evidence(
                |_| !is_unresolved,
                |_| CertificateEffect::Fires,
                seals.into_iter(),
                &table,
                Digest::default(),
            );
            let state = merged.build_state(&record_id);
            assert_eq!((state.fired_version.is_some(), state.is_delivered), expected);
        }
    }
}
