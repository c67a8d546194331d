//! A member's copy of the feeds of one shard.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::{Envelope, MAX_ENVELOPE_BYTES},
    hash::{Digest, hash_value},
};

use super::{
    AdmissionProof, FeedAttestation, FeedEntry, FeedId, MAX_ACCEPTED_ENTRIES, MAX_NEW_ENTRIES,
    MAX_REQUESTED_ENVELOPES, page::Capacity,
};
use crate::{
    directory::PeerId,
    placement::ConfigurationId,
    register::{RecordKey, RecordStore, StoreError},
    release::{EntryState, ReleaseMessage, context::Context},
};

/// Only the hashes are in memory. Each entry has its own row.
pub(crate) struct FeedSet {
    configuration: ConfigurationId,
    index: StoredIndex,
    hashes: BTreeMap<FeedId, BTreeSet<Digest>>,
    /// The entries without an admission proof. Only one process serves a seat, so this is not stored.
    uncertified: BTreeSet<(FeedId, Digest)>,
    is_index_modified: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredIndex {
    /// The manifest's entries, and then the others in order of arrival.
    entries: Vec<(FeedId, Digest)>,
    carried_count: usize,
}

/// Names a row. A new format of a row gets a new variant, at the end.
#[derive(Serialize)]
enum Row {
    Index,
    Entry(FeedId, Digest),
}

impl FeedSet {
    fn new(configuration: ConfigurationId, index: StoredIndex) -> Self {
        let mut hashes = BTreeMap::<_, BTreeSet<_>>::new();
        for &(feed, hash) in &index.entries {
            hashes.entry(feed).or_default().insert(hash);
        }
        Self {
            configuration,
            index,
            hashes,
            uncertified: BTreeSet::new(),
            is_index_modified: false,
        }
    }

    pub fn load(
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
    ) -> Result<Self, StoreError> {
        let index: StoredIndex = Row::Index.load(store, configuration)?.unwrap_or_default();
        if index.carried_count > index.entries.len() {
            return Err(StoreError::Damaged("a feed index lacks carried entries".to_owned()));
        }
        Ok(Self::new(configuration, index))
    }

    /// Writes a manifest's entries. The manifest replaces their proofs.
    pub fn install(
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
        entries: &BTreeMap<(FeedId, Digest), Envelope>,
    ) {
        let mut set = Self::new(configuration, StoredIndex::default());
        for (&(feed, hash), envelope) in entries {
            let (envelope, proof) = (envelope.clone(), AdmissionProof::default());
            set.insert_entry(store, hash, &FeedEntry { feed, envelope, proof });
        }
        set.index.carried_count = entries.len();
        set.save_index(store);
    }

    /// The caller does this once before each sync.
    pub fn save_index(&mut self, store: &mut dyn RecordStore) {
        if std::mem::take(&mut self.is_index_modified) {
            store.put_record(&Row::Index.get_key(self.configuration), &encode(&self.index));
        }
    }

    pub fn load_new_entries(
        &self,
        store: &mut dyn RecordStore,
    ) -> Vec<Result<FeedEntry, StoreError>> {
        let new_entries = self.index.entries[self.index.carried_count..].iter();
        new_entries.map(|&(feed, hash)| self.load_entry(store, feed, hash)).collect()
    }

    /// Whether the member's seal has no room for another entry.
    pub fn needs_handoff(&self) -> bool {
        self.index.entries.len() - self.index.carried_count >= MAX_NEW_ENTRIES
    }

    /// Answers a delivering member or a guard, and returns the approximate length of the answer.
    pub(in crate::release) fn handle_request(
        &mut self,
        context: &mut Context,
        from: PeerId,
        is_guard: bool,
        request: ReleaseMessage,
    ) -> Result<usize, StoreError> {
        let mut reply_bytes = 0;
        let reply = match request {
            ReleaseMessage::Deliver(feed, envelope, proof) => {
                let (directory, hash) = (context.directory, envelope.compute_hash());
                if !self.contains(feed, hash)
                    && self.get_capacity() == Capacity::Available
                    && envelope.0.len() <= MAX_ENVELOPE_BYTES
                    && feed.get_shard(directory) == self.configuration.shard
                    && feed.is_open(directory.log_time_ms())
                    && feed.is_on_path(directory, hash)
                    && proof.is_valid(directory, from, (feed.period, hash))
                {
                    let entry = FeedEntry { feed, envelope, proof: AdmissionProof::default() };
                    self.insert_entry(context.store, hash, &entry);
                    self.uncertified.insert((feed, hash));
                }
                self.describe_entry(context, feed, hash)
            }
            ReleaseMessage::Certify(feed, hash, proof) => {
                let configuration = context.directory.get_configuration(self.configuration.shard);
                if self.uncertified.contains(&(feed, hash))
                    && proof.is_valid(context.directory.network_id(), &configuration, (feed, hash))
                {
                    let entry = FeedEntry { proof, ..self.load_entry(context.store, feed, hash)? };
                    self.save_entry(context.store, hash, &entry);
                    self.uncertified.remove(&(feed, hash));
                }
                self.describe_entry(context, feed, hash)
            }
            ReleaseMessage::Confirm(feed, hash) => self.describe_entry(context, feed, hash),
            ReleaseMessage::GetIndex(feed, offset) if is_guard => {
                let listed = self.index.entries.iter().filter(|(listed, _)| *listed == feed);
                let hashes: Vec<_> = listed.skip(offset).map(|&(_, hash)| hash).collect();
                reply_bytes = size_of_val(hashes.as_slice());
                let attestation = FeedAttestation::sign(
                    context,
                    self.configuration,
                    feed,
                    self.hashes.get(&feed).unwrap_or(&BTreeSet::new()),
                    self.get_capacity(),
                );
                ReleaseMessage::Index { feed, offset, hashes, attestation }
            }
            ReleaseMessage::GetEnvelopes(feed, hashes) if is_guard => {
                let mut envelopes = Vec::new();
                for hash in hashes.into_iter().take(MAX_REQUESTED_ENVELOPES) {
                    if self.contains(feed, hash) {
                        envelopes.push(self.load_entry(context.store, feed, hash)?.envelope);
                    }
                }
                reply_bytes = envelopes.iter().map(|envelope| envelope.0.len()).sum();
                ReleaseMessage::Envelopes(feed, envelopes)
            }
            _ => return Ok(0),
        };
        context.outbox.send_message(from, self.configuration, reply);
        Ok(reply_bytes)
    }

    /// `Full` depends on the manifest alone, so all honest members agree, in all later configurations.
    fn get_capacity(&self) -> Capacity {
        if self.index.carried_count >= MAX_ACCEPTED_ENTRIES {
            Capacity::Full
        } else if self.needs_handoff() {
            Capacity::AwaitingHandoff
        } else {
            Capacity::Available
        }
    }

    fn describe_entry(&self, context: &Context, feed: FeedId, hash: Digest) -> ReleaseMessage {
        let state = if self.uncertified.contains(&(feed, hash)) {
            let (network_id, key) = (context.directory.network_id(), context.member.identity_key());
            EntryState::Admitted(AdmissionProof::sign_part(
                network_id,
                self.configuration,
                (feed, hash),
                key,
            ))
        } else if self.contains(feed, hash) {
            EntryState::Held
        } else if self.get_capacity() == Capacity::Full
            // A recipient may have read a closed feed for the last time before its shard was full.
            && feed.is_open(context.directory.log_time_ms())
        {
            EntryState::Full
        } else {
            EntryState::Missing
        };
        ReleaseMessage::Entry(feed, hash, state)
    }

    fn contains(&self, feed: FeedId, hash: Digest) -> bool {
        self.hashes.get(&feed).is_some_and(|hashes| hashes.contains(&hash))
    }

    fn save_entry(&self, store: &mut dyn RecordStore, hash: Digest, entry: &FeedEntry) {
        store.put_record(&Row::Entry(entry.feed, hash).get_key(self.configuration), &encode(entry));
    }

    fn insert_entry(&mut self, store: &mut dyn RecordStore, hash: Digest, entry: &FeedEntry) {
        self.save_entry(store, hash, entry);
        self.hashes.entry(entry.feed).or_default().insert(hash);
        self.index.entries.push((entry.feed, hash));
        self.is_index_modified = true;
    }

    fn load_entry(
        &self,
        store: &mut dyn RecordStore,
        feed: FeedId,
        hash: Digest,
    ) -> Result<FeedEntry, StoreError> {
        let entry = Row::Entry(feed, hash).load(store, self.configuration)?;
        entry.ok_or_else(|| StoreError::Damaged("a feed entry is missing".to_owned()))
    }
}

impl Row {
    fn get_key(&self, configuration: ConfigurationId) -> RecordKey {
        RecordKey::for_metadata(configuration, hash_value("tiwa/1/feed-row", self))
    }

    fn load<T: DeserializeOwned>(
        &self,
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
    ) -> Result<Option<T>, StoreError> {
        let value = store.get_record(&self.get_key(configuration))?.map(|bytes| decode(&bytes));
        value.transpose().map_err(|error| StoreError::Damaged(format!("feed state: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{placement::ShardId, register::MemoryStore};

    #[test]
    fn index_with_fewer_entries_than_carried_count_is_damaged() {
        let mut store = MemoryStore::default();
        let configuration = ConfigurationId { shard: ShardId(0), number: 0 };
        let index = StoredIndex { entries: Vec::new(), carried_count: 1 };
        store.put_record(&Row::Index.get_key(configuration), &encode(&index));
        assert!(matches!(FeedSet::load(&mut store, configuration), Err(StoreError::Damaged(_))));
    }
}
