//! Computes what the faulty party can rebuild, and compares what its recipients collect.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    encoding::decode,
    envelope::Grant,
    hash::Digest,
    keys::RecordId,
    secret::Secret,
    vss::{Commitments, MemberIndex, Polynomial, Share},
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::ShardHost,
    placement::{ConfigurationId, ShardId, get_shard},
    register::{MemoryStore, ReadOperation, ReadOutcome, ReadValue, RecordKey, RecordStore},
};

use super::knowledge::{Knowledge, METADATA_PREFIX, list_stored_versions, load_stored_state};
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

    /// Whether `store` has of `configuration` only its member index and what the active members
    /// need of the faulty party's records: the shares of a version that waits for an absent dealer,
    /// or a fragment that one of them lacks. The index alone may stay only while a version waits.
    pub fn is_reduced_to_faulty_records(
        &self,
        store: &mut MemoryStore,
        configuration: ConfigurationId,
    ) -> bool {
        let (keys, _) = store.list_configuration(configuration);
        let (faulty_keys, other_keys): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| self.has_faulty_owner(&key.record_id));
        let [index_key] = other_keys[..] else { return false };
        let is_member_index = index_key.record_id.expose_bytes().starts_with(&METADATA_PREFIX)
            && matches!(store.get_record(&index_key), Ok(Some(row)) if decode::<MemberIndex>(&row).is_ok());
        let awaited_ids = self.list_awaited_records(configuration.shard);
        let is_needed = |key: &RecordKey| {
            awaited_ids.contains(&key.record_id)
                || (self.is_fragment_missing(configuration.shard, key.record_id)
                    && load_stored_state(store, key).is_some_and(|state| {
                        state.versions.iter().all(|stored| stored.share.is_none())
                    }))
        };
        is_member_index
            && !(faulty_keys.is_empty() && awaited_ids.is_empty())
            && faulty_keys.iter().all(is_needed)
    }

    /// Lists the faulty party's records of which an honest active member has a pending version,
    /// while it waits for earlier members.
    fn list_awaited_records(&self, shard: ShardId) -> BTreeSet<RecordId> {
        let configuration = self.directory.get_configuration(shard).id;
        let mut awaited_ids = BTreeSet::new();
        for (host, store) in self.iter_honest_members(shard) {
            let mut statuses = host.get_status().into_iter();
            if statuses.any(|it| it.configuration == configuration && it.loss.awaits_members) {
                let mut store = store.clone();
                awaited_ids.extend(self.releases.party.owner_keys.keys().filter(|&&record_id| {
                    load_stored_state(&mut store, &RecordKey { configuration, record_id })
                        .is_some_and(|state| state.pending.is_some())
                }));
            }
        }
        awaited_ids
    }

    /// Whether an active member lacks a fragment of `record_id`.
    fn is_fragment_missing(&self, shard: ShardId, record_id: RecordId) -> bool {
        let seats = self.directory.get_configuration(shard).seats;
        let mut hosts = seats.iter().flat_map(|seat| &self.peers[seat.peer_id.0 as usize].host);
        hosts.any(|host| {
            host.has_all_shares(shard, |_| true)
                && !host.has_all_shares(shard, |other| *other != record_id)
        })
    }

    fn iter_honest_members(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (&ShardHost, &MemoryStore)> {
        let seats = self.directory.get_configuration(shard).seats.into_iter();
        seats.filter(|seat| !self.releases.party.members.contains(&seat.peer_id)).filter_map(
            |seat| {
                let peer = &self.peers[seat.peer_id.0 as usize];
                Some((peer.host.as_ref()?, &peer.store))
            },
        )
    }

    /// Counts the shares in the record states of `peer_id`.
    pub fn count_stored_shares(&mut self, peer_id: PeerId) -> usize {
        let versions = list_stored_versions(&mut self.get_peer(peer_id).store);
        versions.iter().filter(|stored| stored.share.is_some()).count()
    }

    /// Lists the indexes of the shares that `peer_id` stores for `configuration`.
    pub fn list_stored_indexes(
        &mut self,
        peer_id: PeerId,
        configuration: ConfigurationId,
    ) -> BTreeSet<MemberIndex> {
        let store = &mut self.get_peer(peer_id).store;
        let (keys, _) = store.list_configuration(configuration);
        let states = keys.iter().filter_map(|key| load_stored_state(store, key));
        let versions = states.flat_map(|state| state.versions);
        versions.filter(|stored| stored.share.is_some()).map(|stored| stored.member_index).collect()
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
