//! The rows that handoffs store beside a configuration's records, under the same key.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::{Digest, hash_value},
    keys::RecordId,
    vss::{MemberIndex, Share},
};
use zeroize::Zeroizing;

use super::{FragmentId, Manifest, context::Context};
use crate::{
    directory::PeerId,
    placement::ConfigurationId,
    register::{Commit, RecordKey, RecordState, RecordStore, StoreError},
};

/// What reading one record state counts against a requester's rate limit.
pub(super) const RECORD_READ_COST_BYTES: usize = 1024;

/// Names a row. A new format of a row gets a new variant, at the end.
#[derive(Clone, Copy, Serialize)]
pub(super) enum Row {
    /// A [`Tenure`]. Without it, the store proves nothing about absent records.
    Tenure,
    /// A [`FragmentLedger`] of the fragments that were copied for this configuration.
    CopiedFragments,
    /// The [`Manifest`] with this hash.
    Manifest(Digest),
    /// Its [`StoredManifest::shares`]. Installing them then does not rewrite the manifest.
    Shares(Digest),
    /// The [`MemberIndex`] of a [`Tenure`] of which only some records remain.
    ReducedTenure,
    /// Always `true`. The configuration's other rows come from a damaged store, and may be old.
    Recovered,
    /// What the `clean_stop` module records, in the latest held configuration.
    CleanStops,
    /// The [`PeerId`] that was seated, if 5 members have stated that it differs from the present one.
    /// A false ID would select another dealer's key, which a complaint can reveal.
    SeatedId,
    /// Always `true`. The configuration's other rows come from an old copy of the store.
    Outdated,
    /// The [`MemberIndex`] whose shares this peer holds as a replica, without a seat.
    Replica,
    /// A suspended member's latest statement, and this peer's decisions as its witness.
    Statement(MemberIndex),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Tenure {
    pub member_index: MemberIndex,
    /// Whether the seated process sealed the configuration, or stopped cleanly before it served.
    pub is_sealed_continuously: bool,
}

/// The stripe count of each fragment.
pub(super) type FragmentLedger = BTreeMap<FragmentId, u8>;

pub(super) struct StoredManifest {
    pub manifest: Manifest,
    /// `None` once the shares have moved into the records' states.
    pub shares: Option<BTreeMap<RecordId, Share>>,
}

/// The readable records of one configuration.
pub(super) struct RecordScan {
    configuration: ConfigurationId,
    pub states: BTreeMap<RecordId, RecordState>,
    /// Set if `states` may lack a record.
    pub error: Option<StoreError>,
}

impl Row {
    pub fn get_key(self, configuration: ConfigurationId) -> RecordKey {
        RecordKey::for_metadata(configuration, hash_value("tiwa/1/handoff-row", &self))
    }

    pub fn load<T: DeserializeOwned>(
        self,
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
    ) -> Result<Option<T>, StoreError> {
        let bytes = store.get_record(&self.get_key(configuration))?.map(Zeroizing::new);
        let value = bytes.map(|bytes| decode(&bytes)).transpose();
        value.map_err(|error| StoreError::Damaged(format!("handoff state: {error}")))
    }

    pub fn save(
        self,
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
        value: &impl Serialize,
    ) {
        store.put_record(&self.get_key(configuration), &Zeroizing::new(encode(value)));
    }
}

/// Whether the row at `key` lets a seal state that other records are absent. A copy of a store
/// that may lack rows must omit it.
pub fn is_completeness_proof(key: &RecordKey) -> bool {
    *key == Row::Tenure.get_key(key.configuration)
}

/// Keeps a manifest that was recovered from a damaged store from yielding a new completeness proof.
/// The damage may have undone its installation, and every later write. The caller deletes the
/// completeness proof, and this keeps its member index, so that the peer still deals its shares.
pub fn mark_recovered_configuration(store: &mut dyn RecordStore, configuration: ConfigurationId) {
    if let Some(member_index) = load_member_index(store, configuration) {
        Row::ReducedTenure.save(store, configuration, &member_index);
    }
    let (keys, _) = store.list_configuration(configuration);
    let has_manifest = keys.iter().filter(|key| key.is_metadata()).any(|key| {
        let bytes = store.get_record(key).ok().flatten().map(Zeroizing::new);
        bytes.is_some_and(|bytes| decode::<Manifest>(&bytes).is_ok())
    });
    if has_manifest {
        Row::Recovered.save(store, configuration, &true);
    }
}

/// Keeps every stored configuration from yielding a complete seal, unless the copy has its seal.
pub fn mark_outdated_configurations(store: &mut dyn RecordStore) -> Result<(), StoreError> {
    for configuration in store.list_configurations() {
        if Row::Outdated.load(store, configuration) != Ok(Some(true)) {
            Row::Outdated.save(store, configuration, &true);
        }
    }
    store.sync()
}

/// Returns this peer's index in an installed configuration.
pub(super) fn load_member_index(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
) -> Option<MemberIndex> {
    if let Ok(Some(tenure)) = Row::Tenure.load::<Tenure>(store, configuration) {
        return Some(tenure.member_index);
    }
    Row::ReducedTenure.load(store, configuration).ok().flatten().or_else(|| {
        // A recovered or damaged store can have shares, but no tenure.
        let (keys, _) = store.list_configuration(configuration);
        keys.iter().filter(|key| !key.is_metadata()).find_map(|key| {
            Some(RecordState::load(store, key).ok()?.versions().first()?.member_index)
        })
    })
}

/// Returns the ID that this peer had in `configuration`, by which offers name its key.
pub(super) fn load_seated_id(context: &mut Context, configuration: ConfigurationId) -> PeerId {
    Row::SeatedId.load(context.store, configuration).ok().flatten().unwrap_or(context.peer_id)
}

/// An unreadable ledger counts as empty, so its fragments are fetched again.
pub(super) fn load_ledger(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
) -> FragmentLedger {
    Row::CopiedFragments.load(store, configuration).ok().flatten().unwrap_or_default()
}

impl RecordScan {
    pub fn load(store: &mut dyn RecordStore, configuration: ConfigurationId) -> Self {
        let (mut scan, record_ids) = Self::start(store, configuration);
        scan.add_states(store, record_ids);
        scan
    }

    /// Returns a scan without any state, and the sorted IDs of all records.
    pub fn start(
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
    ) -> (Self, Vec<RecordId>) {
        let (keys, completeness) = store.list_configuration(configuration);
        let record_ids = keys.iter().filter(|key| !key.is_metadata()).map(|key| key.record_id);
        let scan = Self { configuration, states: BTreeMap::new(), error: completeness.err() };
        (scan, record_ids.collect())
    }

    /// Loads each of `record_ids` that the scan lacks.
    pub fn add_states(
        &mut self,
        store: &mut dyn RecordStore,
        record_ids: impl IntoIterator<Item = RecordId>,
    ) {
        for record_id in record_ids {
            let Entry::Vacant(entry) = self.states.entry(record_id) else { continue };
            let key = RecordKey { configuration: self.configuration, record_id };
            match RecordState::load(store, &key) {
                Ok(state) => drop(entry.insert(state)),
                Err(error) => self.error = Some(error),
            }
        }
    }

    /// Lists each record's highest commit, unless the manifest already has it.
    pub fn list_new_commits(&self) -> Vec<Commit> {
        let commits = self.states.values().filter_map(RecordState::get_highest_commit);
        commits.filter(|commit| commit.proposal.configuration == self.configuration).collect()
    }

    pub fn iter_fragments(&self) -> impl Iterator<Item = (FragmentId, u8)> {
        self.states.values().flat_map(RecordState::versions).map(|held| {
            (FragmentId::new(&held.proposal, held.member_index), held.proposal.stripe_count())
        })
    }
}
