//! A member's durable state for one record.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    erasure::PieceCommitment,
    signature::Signature,
    vss::{CoefficientCommitments, Commitments, MemberIndex, Share},
};
use zeroize::Zeroizing;

use super::{
    CarriedRecord, CarriedVersion, Commit, Header, Part, PieceKey, PieceStore, Proposal, RecordKey,
    RecordStore, RowReader, ShardUncertainty, SignedProposal, StoreError, Version,
};
use crate::release::{CertifiedVersion, ReleaseState};

/// Most complete versions, and most incomplete ones, above the highest commit.
const MAX_STAGED_VERSIONS: usize = 8;
/// Most versions below the highest commit. Beyond it the lowest is dropped.
const MAX_SUPERSEDED_VERSIONS: usize = 8;

/// One version that the member holds, in whole or in part.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeldVersion {
    pub proposal: Proposal,
    /// Present if the version arrived in a `Store` request.
    pub proposal_signature: Option<Signature>,
    /// Present if the member has committed the version, which requires all its pieces.
    pub commit_signature: Option<Signature>,
    /// Present if a handoff carried the version. `share` then matches these commitments.
    pub reshared_commitments: Option<CoefficientCommitments>,
    pub member_index: MemberIndex,
    pub share: Option<Share>,
    /// Bit `i` is set if the piece of stripe `i` is stored.
    stripe_mask: u32,
}

/// The versions of one record, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecordState {
    versions: Vec<HeldVersion>,
    /// Whether a version above the carried one may have been saved. A commit clears it.
    pub is_unconfirmed: bool,
    /// That version's commit, if it is known.
    pub pending: Option<Commit>,
    pub release: ReleaseState,
}

/// The disk format.
#[derive(Serialize, Deserialize)]
enum EncodedRecordState<S> {
    V1(S),
}

/// Makes the state at `key` claim only pieces in `stored_pieces`, so that the next handoff or audit
/// repairs the others. It ignores a row that is not a record's state.
pub fn unmark_missing_pieces(
    store: &mut dyn RecordStore,
    key: &RecordKey,
    stored_pieces: &BTreeSet<PieceKey>,
) -> Result<(), StoreError> {
    let bytes = store.get_record(key)?.map(Zeroizing::new).filter(|_| !key.is_metadata());
    let decoded = bytes.and_then(|bytes| decode::<EncodedRecordState<RecordState>>(&bytes).ok());
    let Some(EncodedRecordState::V1(mut state)) = decoded else { return Ok(()) };
    let mut has_changed = false;
    for held in &mut state.versions {
        let previous_mask = held.stripe_mask;
        for stripe_index in 0..held.proposal.stripe_count() {
            if !stored_pieces.contains(&held.get_piece_key(stripe_index)) {
                held.stripe_mask &= !(1 << stripe_index);
            }
        }
        has_changed |= held.stripe_mask != previous_mask;
    }
    if has_changed {
        state.save(store, key);
    }
    Ok(())
}

impl HeldVersion {
    fn new(proposal: &Proposal, member_index: MemberIndex) -> Self {
        Self {
            proposal: proposal.clone(),
            proposal_signature: None,
            commit_signature: None,
            reshared_commitments: None,
            member_index,
            share: None,
            stripe_mask: 0,
        }
    }

    /// Returns the commitments that the held pieces and share match, or `None` for a deletion.
    pub fn get_commitments(&self) -> Option<(PieceCommitment, Commitments)> {
        let (pieces, Commitments([secret, dealt @ ..])) = self.proposal.get_commitments()?;
        Some((pieces, Commitments::from_parts(secret, self.reshared_commitments.unwrap_or(dealt))))
    }

    pub fn is_complete(&self) -> bool {
        self.has_all_pieces() && (self.share.is_some() || self.proposal.stripe_count() == 0)
    }

    pub fn mark_pieces_stored(&mut self) {
        self.stripe_mask = (1 << self.proposal.stripe_count()) - 1;
    }

    pub fn mark_pieces_lost(&mut self) {
        self.stripe_mask = 0;
    }

    pub fn has_all_pieces(&self) -> bool {
        self.stripe_mask.count_ones() == u32::from(self.proposal.stripe_count())
    }

    /// Stores a part that the caller has verified.
    pub fn put_part(&mut self, store: &mut dyn PieceStore, part: Part) {
        store.put_piece(&self.get_piece_key(part.stripe_index), &encode(&part.piece));
        self.stripe_mask |= 1 << part.stripe_index;
        self.share = Some(part.share);
    }

    /// Returns `None` if the member never stored the part, and an error if it has lost the part.
    pub fn get_part(
        &self,
        store: &mut (impl RowReader + ?Sized),
        stripe_index: u8,
    ) -> Result<Option<Part>, StoreError> {
        let is_stored = self.stripe_mask.checked_shr(stripe_index.into()).unwrap_or(0) & 1 == 1;
        let Some(share) = self.share.clone().filter(|_| is_stored) else { return Ok(None) };
        let piece = store
            .read_piece(&self.get_piece_key(stripe_index))?
            .and_then(|bytes| decode(&bytes).ok())
            .ok_or_else(|| StoreError::Damaged("a piece is missing or malformed".to_owned()))?;
        Ok(Some(Part { share, stripe_index, piece }))
    }

    /// Joins the attachment from the pieces. Returns `None` while the member lacks one.
    pub fn get_attachment(
        &self,
        store: &mut dyn RecordStore,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let mut attachment = Vec::new();
        for stripe_index in 0..self.proposal.stripe_count() {
            let Some(part) = self.get_part(store, stripe_index)? else { return Ok(None) };
            attachment.extend(part.piece.attachment);
        }
        Ok(Some(attachment))
    }

    /// Returns the commit with the commitments of the serving configuration.
    pub fn to_carried_version(&self) -> Option<CarriedVersion> {
        let dealt = self.proposal.coefficient_commitments;
        Some(CarriedVersion {
            commit: Commit { proposal: self.proposal.clone(), signature: self.commit_signature? },
            coefficient_commitments: self.reshared_commitments.unwrap_or(dealt),
        })
    }

    fn get_piece_key(&self, stripe_index: u8) -> PieceKey {
        PieceKey {
            record_id: self.proposal.record_id(),
            version: self.proposal.version(),
            member_index: self.member_index,
            stripe_index,
        }
    }
}

impl RecordState {
    pub fn load(
        store: &mut (impl RowReader + ?Sized),
        key: &RecordKey,
    ) -> Result<Self, StoreError> {
        let Some(bytes) = store.read_record(key)? else { return Ok(Self::default()) };
        let EncodedRecordState::V1(state) = decode(&Zeroizing::new(bytes))
            .map_err(|error| StoreError::Damaged(format!("record state: {error}")))?;
        Ok(state)
    }

    /// Drops the superseded versions beyond the limit, and writes the state.
    pub fn save(&mut self, store: &mut dyn RecordStore, key: &RecordKey) {
        let committed_index = self.find_committed_index();
        self.remove_versions(
            store,
            0..committed_index.unwrap_or(0).saturating_sub(MAX_SUPERSEDED_VERSIONS),
        );
        store.put_record(key, &Zeroizing::new(encode(&EncodedRecordState::V1(&*self))));
    }

    /// Keeps only what lists the pieces.
    pub fn remove_shares(&mut self) {
        self.versions.iter_mut().for_each(|held| held.share = None);
    }

    pub fn versions(&self) -> &[HeldVersion] {
        &self.versions
    }

    pub fn find_version(&self, version: Version) -> Option<&HeldVersion> {
        self.versions.iter().find(|held| held.proposal.version() == version)
    }

    /// Whether a further version must wait for a commit or a handoff. A complete version is never
    /// evicted, because another member may hold its commit.
    pub fn is_staging_full(&self) -> bool {
        self.iter_staged_indexes().filter(|&index| self.versions[index].is_complete()).count()
            >= MAX_STAGED_VERSIONS
    }

    /// Evicts the lowest incomplete version first if necessary. The caller must then call [`Self::save`].
    pub fn get_or_insert_version(
        &mut self,
        store: &mut dyn RecordStore,
        proposal: &Proposal,
        member_index: MemberIndex,
    ) -> &mut HeldVersion {
        let incomplete: Vec<_> = self
            .iter_staged_indexes()
            .filter(|&index| !self.versions[index].is_complete())
            .collect();
        if incomplete.len() >= MAX_STAGED_VERSIONS
            && self.find_version(proposal.version()).is_none()
        {
            self.remove_versions(store, incomplete[0]..incomplete[0] + 1);
        }
        let search =
            self.versions.binary_search_by_key(&proposal.version(), |held| held.proposal.version());
        let index = search.unwrap_or_else(|index| {
            self.versions.insert(index, HeldVersion::new(proposal, member_index));
            index
        });
        &mut self.versions[index]
    }

    pub fn find_version_mut(&mut self, version: Version) -> Option<&mut HeldVersion> {
        self.versions.iter_mut().find(|held| held.proposal.version() == version)
    }

    /// Makes `carried` the only version.
    pub fn insert_carried_version(
        &mut self,
        carried: &CarriedVersion,
        member_index: MemberIndex,
        share: Option<Share>,
    ) -> &mut HeldVersion {
        self.versions = vec![HeldVersion {
            commit_signature: Some(carried.commit.signature),
            reshared_commitments: Some(carried.coefficient_commitments),
            share,
            ..HeldVersion::new(&carried.commit.proposal, member_index)
        }];
        &mut self.versions[0]
    }

    /// Returns the manifest's entry, unless a commit has replaced it or the record is confirmed absent.
    pub fn get_carried_record(&self, shard: ShardUncertainty) -> Option<CarriedRecord> {
        let uncertainty = Some(shard.kind);
        let Some(index) = self.find_committed_index() else {
            let is_unconfirmed = self.is_unconfirmed || shard.covers_absent_records;
            return is_unconfirmed.then_some(CarriedRecord { surviving: None, uncertainty });
        };
        let surviving = CarriedVersion {
            coefficient_commitments: self.versions[index].reshared_commitments?,
            commit: self.get_highest_commit()?,
        };
        let uncertainty = uncertainty.filter(|_| self.is_unconfirmed);
        Some(CarriedRecord { surviving: Some(surviving), uncertainty })
    }

    pub fn get_highest_commit(&self) -> Option<Commit> {
        let held = &self.versions[self.find_committed_index()?];
        Some(Commit { proposal: held.proposal.clone(), signature: held.commit_signature? })
    }

    /// Returns the deadline of the release of the highest commit.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        let policy = self.versions[self.find_committed_index()?].proposal.policy()?;
        Some(policy.compute_deadline_ms(self.release.get_check_in_ms()))
    }

    pub fn get_fired_version(&self) -> Option<&HeldVersion> {
        self.find_version(self.release.fired_version?)
    }

    /// Makes `certified` final, and drops every later version and any other header with its version.
    /// None of those was saved, or the members could not have certified it.
    pub fn fire_version(&mut self, store: &mut dyn RecordStore, certified: CertifiedVersion) {
        self.release.fired_version = Some(certified.version);
        let kept_count = self.versions.partition_point(|held| {
            held.proposal.version() < certified.version
                || certified.matches_header(&held.proposal.header)
        });
        self.remove_versions(store, kept_count..self.versions.len());
    }

    /// Whether a vote, a certificate or a firing excludes a write of `header`.
    pub fn is_frozen_against(&self, header: &Header) -> bool {
        let Some(frozen) = self.release.get_frozen_version() else { return false };
        if let Some(certificate) = &self.release.certificate {
            return !certificate.ballot.to_certified_version().matches_header(header);
        }
        let held = self.find_version(frozen).map(|held| &held.proposal);
        let known = held.or(self.pending.as_ref().map(|commit| &commit.proposal));
        header.version != frozen || known.is_none_or(|known| known.header != *header)
    }

    /// Iterates over the higher versions whose writers did not name `version` as the one to replace.
    pub fn iter_competing_versions(&self, version: Version) -> impl Iterator<Item = &HeldVersion> {
        let higher =
            self.versions.iter().rev().take_while(move |held| held.proposal.version() > version);
        higher.filter(move |held| held.proposal.header.replaces != Some(version))
    }

    /// Returns the highest competitor of `version` for which the member accepted a `Store`.
    ///
    /// A lower version with the same counter competes too once it is completely staged, so at most
    /// one of the writers that start from the same commit reaches 7 members with that counter.
    pub fn find_competing_proposal(&self, version: Version) -> Option<SignedProposal> {
        let lower_versions = Version { random: 0, ..version }..version;
        let lower = self.versions[self.iter_staged_indexes()]
            .iter()
            .filter(|held| held.is_complete() && lower_versions.contains(&held.proposal.version()));
        self.iter_competing_versions(version).chain(lower).find_map(|held| {
            Some(SignedProposal {
                proposal: held.proposal.clone(),
                signature: held.proposal_signature?,
            })
        })
    }

    /// Drops the versions below `version`, and returns whether there was one. One with a policy stays
    /// until the next handoff, because other members may have certified it without knowing `version`.
    pub fn remove_versions_below(&mut self, store: &mut dyn RecordStore, version: Version) -> bool {
        let initial_count = self.versions.len();
        for index in
            (0..self.versions.partition_point(|held| held.proposal.version() < version)).rev()
        {
            if self.versions[index].proposal.policy().is_none() {
                self.remove_versions(store, index..index + 1);
            }
        }
        self.versions.len() < initial_count
    }

    fn iter_staged_indexes(&self) -> std::ops::Range<usize> {
        self.find_committed_index().map_or(0, |index| index + 1)..self.versions.len()
    }

    fn find_committed_index(&self) -> Option<usize> {
        self.versions.iter().rposition(|held| held.commit_signature.is_some())
    }

    fn remove_versions(&mut self, store: &mut dyn PieceStore, range: std::ops::Range<usize>) {
        for held in self.versions.drain(range) {
            for stripe_index in 0..held.proposal.stripe_count() {
                store.delete_piece(&held.get_piece_key(stripe_index));
            }
        }
    }
}
