//! Computes what the faulty party can rebuild, and compares what its recipients collect.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    encoding::decode,
    envelope::Grant,
    hash::Digest,
    secret::Secret,
    vss::{Commitments, MemberIndex, Polynomial, Share},
};
use tiwa_protocol::{
    directory::PeerId,
    placement::{ConfigurationId, get_shard},
    register::{MemoryStore, ReadOperation, ReadOutcome, ReadValue, RecordStore},
};

use super::knowledge::{Knowledge, METADATA_PREFIX, list_stored_versions};
use crate::{
    history::{Action, ReleaseEvent, hash_content},
    simulator::{Failure, churn::cluster::Cluster},
};

impl Cluster {
    /// Collects a record of the faulty party as an honest recipient.
    pub(super) fn start_compared_collection(&mut self, grant: &Grant) {
        let (record_id, now) = (grant.record_id, self.scheduler.now());
        let configuration =
            self.directory.get_configuration(get_shard(&self.directory, &record_id));
        let operation = ReadOperation::for_recipient(grant, configuration, now, &mut self.rng);
        self.start_release_operation(record_id, operation, move |cluster, completion| {
            if let Ok(ReadOutcome { value: ReadValue::Found(plaintext), .. }) = completion.result {
                let hash = hash_content(&plaintext.content);
                if *cluster.releases.party.collected_hashes.entry(record_id).or_insert(hash) != hash
                {
                    cluster.report.failures.push(Failure::RecipientsDisagree);
                }
            }
        });
    }

    /// Whether `store` has nothing of `configuration` but its member index and records of the
    /// faulty party, which can leave its own versions waiting for an absent dealer.
    pub fn is_reduced_to_faulty_records(
        &self,
        store: &mut MemoryStore,
        configuration: ConfigurationId,
    ) -> bool {
        let party = &self.releases.party;
        let (keys, _) = store.list_configuration(configuration);
        let other_keys = keys.iter().filter(|key| !party.owner_keys.contains_key(&key.record_id));
        let is_reduced = match Vec::from_iter(other_keys)[..] {
            [key] => {
                key.record_id.expose_bytes().starts_with(&METADATA_PREFIX)
                    && matches!(store.get_record(key), Ok(Some(row)) if decode::<MemberIndex>(&row).is_ok())
            }
            _ => false,
        };
        is_reduced && !party.members.is_empty()
    }

    /// Counts the shares in the record states of `peer_id`.
    pub fn count_stored_shares(&mut self, peer_id: PeerId) -> usize {
        let versions = list_stored_versions(&mut self.get_peer(peer_id).store);
        versions.iter().filter(|stored| stored.share.is_some()).count()
    }

    /// Reports each secret and envelope of an unfired honest version that the faulty party has.
    pub fn check_secrecy(&mut self) {
        if self.releases.party.members.is_empty() {
            return;
        }
        self.read_faulty_stores();
        let (fired_hashes, published_hashes) = self.collect_envelope_hashes();
        let knowledge = &mut self.releases.party.knowledge;
        knowledge.envelope_hashes.extend(published_hashes);
        // Commitments are not secret, so those that only honest members store count too.
        for stored in self.peers.iter_mut().flat_map(|peer| list_stored_versions(&mut peer.store)) {
            knowledge.insert_version(stored.to_carried_version());
        }
        for (dealer, share) in knowledge.dealings.rebuild_dealer_shares() {
            knowledge.insert_disclosed_share(dealer, &share);
        }

        let mut honest_ids: BTreeSet<_> = self.releases.records.keys().copied().collect();
        honest_ids.extend(self.clients.records.iter().map(|record| record.keys.record_id()));
        let (mut unfired_versions, mut sharings) = (BTreeMap::new(), BTreeSet::new());
        for proposal in knowledge.versions.iter().map(|version| version.to_proposal()) {
            let Some((_, Commitments(points))) = proposal.get_commitments() else { continue };
            sharings.insert(points);
            let is_fired = proposal
                .policy()
                .is_some_and(|policy| fired_hashes.contains(&policy.envelope_hash));
            if honest_ids.contains(&proposal.record_id()) && !is_fired {
                unfired_versions.insert(points[0], proposal.version());
            }
        }
        for points in sharings {
            if let Some(&version) = unfired_versions.get(&points[0])
                && can_rebuild_secret(knowledge, Commitments(points))
            {
                unfired_versions.remove(&points[0]);
                self.report.failures.push(Failure::SecretLeaked(version));
            }
        }
        for (hash, _) in self.releases.records.values().flat_map(|record| &record.grants) {
            if knowledge.envelope_hashes.contains(hash) && !fired_hashes.contains(hash) {
                self.report.failures.push(Failure::EnvelopeLeaked(*hash));
            }
        }
    }

    /// Returns the envelopes that an honest member fired for their own record, and those in feeds.
    fn collect_envelope_hashes(&self) -> (BTreeSet<Digest>, BTreeSet<Digest>) {
        let (mut fired, mut published) = (BTreeSet::new(), BTreeSet::new());
        for entry in &self.report.history {
            let Action::Release { event, .. } = &entry.action else { continue };
            match *event {
                ReleaseEvent::Fired { envelope_hash, .. } => fired.insert(envelope_hash),
                ReleaseEvent::Received { envelope_hash, .. } => published.insert(envelope_hash),
                _ => continue,
            };
        }
        (fired, published)
    }
}

fn can_rebuild_secret(knowledge: &Knowledge, commitments: Commitments) -> bool {
    let stored = MemberIndex::ALL
        .into_iter()
        .filter_map(|index| Some((index, knowledge.shares.get(&(commitments.0, index))?.clone())));
    let disclosed = (knowledge.disclosed_shares.iter())
        .map(|&(index, bytes)| (index, Share(Secret::from_bytes(bytes))));
    let verified: Vec<_> = stored
        .chain(disclosed)
        .filter_map(|(index, share)| commitments.verify_share(index, &share).ok())
        .collect();
    Polynomial::interpolate(&verified)
        .is_ok_and(|polynomial| polynomial.compute_commitments() == commitments)
}
