//! A member's durable state for one record.

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    signature::Signature,
    vss::Share,
};

use super::{
    Commit, Part, PieceKey, Proposal, RecordKey, RecordStore, SignedProposal, StoreError, Version,
};

/// Most versions above the highest commit. A further one evicts the lowest.
const MAX_STAGED_VERSIONS: usize = 8;
/// Most versions below the highest commit. Beyond it the lowest is dropped.
const MAX_SUPERSEDED_VERSIONS: usize = 8;

/// One version that the member holds, in whole or in part.
#[derive(Serialize, Deserialize)]
pub(super) struct HeldVersion {
    pub proposal: Proposal,
    /// Present if the version arrived in a `Store` request.
    pub proposal_signature: Option<Signature>,
    /// Present if the member has committed the version, which requires all its pieces.
    pub commit_signature: Option<Signature>,
    share: Option<Share>,
    /// Bit `i` is set if the piece of stripe `i` is stored.
    stripe_mask: u32,
}

/// The versions of one record, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecordState {
    versions: Vec<HeldVersion>,
}

/// The disk format.
#[derive(Serialize, Deserialize)]
enum EncodedRecordState<S> {
    V1(S),
}

impl HeldVersion {
    pub fn is_complete(&self) -> bool {
        self.stripe_mask.count_ones() == u32::from(self.proposal.stripe_count())
    }

    /// Stores a part that the caller has verified.
    pub fn put_part(&mut self, store: &mut impl RecordStore, part: Part) {
        store.put_piece(&self.get_piece_key(part.stripe_index), &encode(&part.piece));
        self.stripe_mask |= 1 << part.stripe_index;
        self.share = Some(part.share);
    }

    /// Returns `None` if the member never stored the part, and an error if it has lost the part.
    pub fn get_part(
        &self,
        store: &mut impl RecordStore,
        stripe_index: u8,
    ) -> Result<Option<Part>, StoreError> {
        let is_stored = self.stripe_mask.checked_shr(stripe_index.into()).unwrap_or(0) & 1 == 1;
        let Some(share) = self.share.clone().filter(|_| is_stored) else { return Ok(None) };
        let piece = store
            .get_piece(&self.get_piece_key(stripe_index))?
            .and_then(|bytes| decode(&bytes).ok())
            .ok_or_else(|| StoreError::Damaged("a piece is missing or malformed".to_owned()))?;
        Ok(Some(Part { share, stripe_index, piece }))
    }

    fn get_piece_key(&self, stripe_index: u8) -> PieceKey {
        PieceKey {
            record_id: self.proposal.record_id(),
            version: self.proposal.version(),
            stripe_index,
        }
    }
}

impl RecordState {
    pub fn load(store: &mut impl RecordStore, key: &RecordKey) -> Result<Self, StoreError> {
        let Some(bytes) = store.get_record(key)? else { return Ok(Self::default()) };
        let EncodedRecordState::V1(state) = decode(&bytes)
            .map_err(|error| StoreError::Damaged(format!("record state: {error}")))?;
        Ok(state)
    }

    /// Drops the superseded versions beyond the limit, and writes the state.
    pub fn save(&mut self, store: &mut impl RecordStore, key: &RecordKey) {
        let committed_index = self.find_committed_index();
        self.remove_versions(
            store,
            0..committed_index.unwrap_or(0).saturating_sub(MAX_SUPERSEDED_VERSIONS),
        );
        store.put_record(key, &encode(&EncodedRecordState::V1(&*self)));
    }

    pub fn versions(&self) -> &[HeldVersion] {
        &self.versions
    }

    pub fn find_version(&self, version: Version) -> Option<&HeldVersion> {
        self.versions.iter().find(|held| held.proposal.version() == version)
    }

    /// Evicts before it inserts, so that a write-back below every staged version does not evict
    /// itself. The caller must then call [`Self::save`].
    pub fn get_or_insert_version(
        &mut self,
        store: &mut impl RecordStore,
        proposal: &Proposal,
    ) -> &mut HeldVersion {
        let first_staged_index = self.find_committed_index().map_or(0, |index| index + 1);
        if self.versions.len() - first_staged_index >= MAX_STAGED_VERSIONS
            && self.find_version(proposal.version()).is_none()
        {
            self.remove_versions(store, first_staged_index..first_staged_index + 1);
        }
        let search =
            self.versions.binary_search_by_key(&proposal.version(), |held| held.proposal.version());
        let index = search.unwrap_or_else(|index| {
            let held = HeldVersion {
                proposal: proposal.clone(),
                proposal_signature: None,
                commit_signature: None,
                share: None,
                stripe_mask: 0,
            };
            self.versions.insert(index, held);
            index
        });
        &mut self.versions[index]
    }

    pub fn get_highest_commit(&self) -> Option<Commit> {
        let held = &self.versions[self.find_committed_index()?];
        Some(Commit { proposal: held.proposal.clone(), signature: held.commit_signature? })
    }

    /// Returns the highest proposal above `version` for which the member accepted a `Store`.
    pub fn find_proposal_above(&self, version: Version) -> Option<SignedProposal> {
        self.versions.iter().rev().take_while(|held| held.proposal.version() > version).find_map(
            |held| {
                Some(SignedProposal {
                    proposal: held.proposal.clone(),
                    signature: held.proposal_signature?,
                })
            },
        )
    }

    /// Drops every version below `version`, and returns whether there was one.
    pub fn remove_versions_below(
        &mut self,
        store: &mut impl RecordStore,
        version: Version,
    ) -> bool {
        let version_count = self.versions.partition_point(|held| held.proposal.version() < version);
        self.remove_versions(store, 0..version_count);
        version_count > 0
    }

    fn find_committed_index(&self) -> Option<usize> {
        self.versions.iter().rposition(|held| held.commit_signature.is_some())
    }

    fn remove_versions(&mut self, store: &mut impl RecordStore, range: std::ops::Range<usize>) {
        for held in self.versions.drain(range) {
            for stripe_index in 0..held.proposal.stripe_count() {
                store.delete_piece(&held.get_piece_key(stripe_index));
            }
        }
    }
}
