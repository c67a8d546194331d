//! Finds, loads and verifies the fragments in a store.

use std::collections::BTreeSet;

use tiwa_crypto::{
    encoding::decode,
    erasure::{Piece, PieceCommitment, VerifiedPiece},
    vss::{MemberIndex, THRESHOLD},
};

use crate::{
    handoff::{
        FragmentId,
        durable::{FragmentLedger, RECORD_READ_COST_BYTES},
    },
    placement::ConfigurationId,
    register::{MAX_RECORDS_PER_SHARD, PieceStore, Proposal, RecordKey, RecordState, RecordStore},
};

const MAX_REPLY_BYTES: usize = 2 << 20;

/// The fragments of one shard that a peer stores.
#[derive(Clone, Copy)]
pub(in crate::handoff) struct HeldFragments<'a> {
    /// The next configuration, whose ledger lists the copied fragments.
    pub target: ConfigurationId,
    /// The numbers of the configurations that have rows in the store.
    pub numbers: &'a BTreeSet<u64>,
}

impl HeldFragments<'_> {
    /// Returns the commitment of fragment `id` if the state of any held configuration lists it.
    pub fn find_fragment(
        self,
        store: &mut dyn RecordStore,
        id: FragmentId,
    ) -> Option<PieceCommitment> {
        self.numbers.iter().rev().find_map(|&number| {
            let key = RecordKey {
                configuration: ConfigurationId { number, ..self.target },
                record_id: id.record_id,
            };
            let state = RecordState::load(store, &key).ok()?;
            let held = state.find_version(id.version)?;
            let (commitment, _) = held.get_commitments()?;
            (held.member_index == id.member_index && held.has_all_pieces()).then_some(commitment)
        })
    }

    /// Whether the pieces of `proposal` are stored. An owner can sign several headers with one
    /// version, whose fragments have the same ID.
    pub fn has_fragment(
        self,
        store: &mut dyn RecordStore,
        ledger: &FragmentLedger,
        proposal: &Proposal,
        member_index: MemberIndex,
    ) -> bool {
        let Some((commitment, _)) = proposal.get_commitments() else { return true };
        let id = FragmentId::new(proposal, member_index);
        if !contains_fragment(store, id, &commitment) {
            return false;
        }
        if !ledger.contains_key(&id) {
            return self.find_fragment(store, id) == Some(commitment);
        }
        // The pieces of a copy are written together, so the first identifies all.
        load_piece(store, id, 0)
            .is_some_and(|piece| commitment.verify_piece(0, member_index, &piece).is_ok())
    }

    /// Returns the reply to `requests`, and the bytes that it costs the requester.
    pub fn load_requested_fragments(
        self,
        store: &mut dyn RecordStore,
        requests: &[(FragmentId, PieceCommitment)],
    ) -> (Vec<(FragmentId, Vec<Piece>)>, usize) {
        let (mut fragments, mut reply_bytes) = (Vec::new(), 0);
        for &(id, requested) in requests.iter().take(MAX_RECORDS_PER_SHARD) {
            // Larger fragments of another header would truncate the reply, which looks like withholding.
            let commitment = self.find_fragment(store, id).filter(|&held| held == requested);
            reply_bytes += commitment.as_ref().map_or(0, get_fragment_bytes);
            if reply_bytes > MAX_REPLY_BYTES {
                break;
            }
            let pieces = commitment.and_then(|commitment| load_fragment(store, id, &commitment));
            fragments.push((id, pieces.unwrap_or_default()));
        }
        let cost_bytes = reply_bytes + fragments.len() * RECORD_READ_COST_BYTES;
        (fragments, cost_bytes)
    }
}

pub(in crate::handoff) fn get_fragment_bytes(commitment: &PieceCommitment) -> usize {
    commitment.size_class.ciphertext_bytes() / THRESHOLD
}

pub(in crate::handoff) fn load_fragment(
    store: &mut dyn PieceStore,
    id: FragmentId,
    commitment: &PieceCommitment,
) -> Option<Vec<Piece>> {
    let stripes = 0..commitment.size_class.stripe_count();
    stripes.map(|stripe_index| load_piece(store, id, stripe_index)).collect()
}

/// Whether the store lists every piece of fragment `id`. A record's state can outlast its pieces.
pub(in crate::handoff) fn contains_fragment(
    store: &mut dyn PieceStore,
    id: FragmentId,
    commitment: &PieceCommitment,
) -> bool {
    let mut stripes = 0..commitment.size_class.stripe_count();
    stripes.all(|stripe_index| store.contains_piece(&id.get_piece_key(stripe_index)))
}

fn load_piece(store: &mut dyn PieceStore, id: FragmentId, stripe_index: u8) -> Option<Piece> {
    decode(&store.get_piece(&id.get_piece_key(stripe_index)).ok()??).ok()
}

pub(in crate::handoff) fn verify_fragment(
    pieces: &[Piece],
    member_index: MemberIndex,
    commitment: &PieceCommitment,
) -> Option<Vec<VerifiedPiece>> {
    let verify_piece = |stripe_index| {
        commitment
            .verify_piece(stripe_index, member_index, pieces.get(usize::from(stripe_index))?)
            .ok()
    };
    (0..commitment.size_class.stripe_count()).map(verify_piece).collect()
}
