//! What the faulty party has seen in its members' stores, in messages and in replies.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use rand::seq::IteratorRandom;
use serde::Deserialize;
use tiwa_crypto::{
    encoding::decode,
    erasure::Piece,
    hash::Digest,
    signature::Signature,
    vss::{CoefficientCommitments, MemberIndex, Share, THRESHOLD},
};
use tiwa_protocol::{
    handoff::Envelope,
    register::{
        CarriedVersion, Commit, MemoryStore, Part, PieceKey, PieceStore, Proposal, RecordKey,
        RecordStore,
    },
};

use super::dealings::Dealings;
use crate::simulator::SeededRng;

/// Starts the record ID of each row that is not a record's state.
pub(super) const METADATA_PREFIX: [u8; 16] = [0; 16];

#[derive(Default)]
pub(super) struct Knowledge {
    /// In order of observation. A version has one entry for each sharing.
    pub versions: Vec<CarriedVersion>,
    /// By the commitments that they match.
    pub shares: BTreeMap<([[u8; 32]; THRESHOLD], MemberIndex), Share>,
    /// Shares that other members disclosed. The checker tests them against all commitments.
    pub disclosed_shares: BTreeSet<(MemberIndex, [u8; 32])>,
    pub envelope_hashes: BTreeSet<Digest>,
    pub dealings: Dealings,
    /// A sample of the messages between peers.
    pub messages: Vec<Envelope>,
    /// By Merkle root, member index and stripe index.
    pieces: BTreeMap<(Digest, MemberIndex, u8), Piece>,
}

/// The start of the disk format of a record's state.
#[derive(Deserialize)]
pub(super) struct StoredState {
    _format_index: u8,
    pub versions: Vec<StoredVersion>,
    _is_unconfirmed: bool,
    /// A possibly saved version that a handoff could not reshare.
    pub pending: Option<Commit>,
}

/// One version in the disk format of a record's state.
#[derive(Deserialize)]
pub(super) struct StoredVersion {
    proposal: Proposal,
    proposal_signature: Option<Signature>,
    commit_signature: Option<Signature>,
    reshared_commitments: Option<CoefficientCommitments>,
    pub member_index: MemberIndex,
    pub share: Option<Share>,
    _stripe_mask: u32,
}

impl StoredVersion {
    /// The commit of a version that is only staged has an invalid signature.
    pub fn to_carried_version(&self) -> CarriedVersion {
        let signature =
            self.commit_signature.or(self.proposal_signature).unwrap_or(Signature([0; 64]));
        let dealt = self.proposal.coefficient_commitments;
        CarriedVersion {
            commit: Commit { proposal: self.proposal.clone(), signature },
            coefficient_commitments: self.reshared_commitments.unwrap_or(dealt),
        }
    }
}

/// Returns `None` if the row at `key` is absent, or is not a record's state.
pub(super) fn load_stored_state(store: &mut MemoryStore, key: &RecordKey) -> Option<StoredState> {
    if key.record_id.expose_bytes().starts_with(&METADATA_PREFIX) {
        return None;
    }
    let bytes = store.get_record(key).ok()??;
    Some(postcard::from_bytes(&bytes).expect("a record's state starts with its versions"))
}

pub(super) fn list_stored_versions(store: &mut MemoryStore) -> Vec<StoredVersion> {
    let keys = store.list_records().expect("a memory store is readable");
    keys.iter()
        .filter_map(|key| load_stored_state(store, key))
        .flat_map(|state| state.versions)
        .collect()
}

impl Knowledge {
    pub fn read_store(&mut self, store: &mut MemoryStore) {
        for stored in list_stored_versions(store) {
            let (carried, member_index) = (stored.to_carried_version(), stored.member_index);
            let proposal = carried.to_proposal();
            self.insert_version(carried);
            let Some((pieces, commitments)) = proposal.get_commitments() else { continue };
            self.shares.extend(stored.share.map(|share| ((commitments.0, member_index), share)));
            let (record_id, version) = (proposal.record_id(), proposal.version());
            for stripe_index in 0..proposal.stripe_count() {
                let key = PieceKey { record_id, version, member_index, stripe_index };
                if let Entry::Vacant(entry) =
                    self.pieces.entry((pieces.merkle_root, member_index, stripe_index))
                    && let Ok(Some(bytes)) = store.get_piece(&key)
                {
                    entry.insert(decode(&bytes).expect("a stored piece decodes"));
                }
            }
        }
    }

    pub fn insert_version(&mut self, version: CarriedVersion) {
        if !self.versions.contains(&version) {
            self.versions.push(version);
        }
    }

    pub fn insert_part(&mut self, proposal: &Proposal, member_index: MemberIndex, part: Part) {
        if let Some((pieces, commitments)) = proposal.get_commitments() {
            self.shares.insert((commitments.0, member_index), part.share);
            self.pieces.insert((pieces.merkle_root, member_index, part.stripe_index), part.piece);
        }
    }

    pub fn insert_disclosed_share(&mut self, member_index: MemberIndex, share: &Share) {
        self.disclosed_shares.insert((member_index, *share.0.expose_bytes()));
    }

    /// Returns the share and the piece that match `proposal`, or random ones where it knows none.
    pub fn build_part(
        &self,
        proposal: &Proposal,
        member_index: MemberIndex,
        stripe_index: u8,
        rng: &mut SeededRng,
    ) -> Option<Part> {
        let (pieces, commitments) = proposal.get_commitments()?;
        let share = self.shares.get(&(commitments.0, member_index));
        let piece = self.pieces.get(&(pieces.merkle_root, member_index, stripe_index));
        Some(Part {
            share: share.or_else(|| self.shares.values().choose(rng))?.clone(),
            stripe_index,
            piece: piece.or_else(|| self.pieces.values().choose(rng))?.clone(),
        })
    }
}
