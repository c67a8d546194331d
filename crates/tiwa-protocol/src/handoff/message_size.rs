//! Upper bounds on the two largest messages: a complete proposal, and an inventory with a manifest.

use std::collections::BTreeSet;

use tiwa_crypto::{
    memory_limit::MAX_ELEMENT_BYTES,
    vss::{SHARE_COUNT, THRESHOLD},
};

use super::{
    MAX_PEER_MESSAGE_BYTES, Seal,
    contribution::{ENCODED_SHARE_BYTES, MAX_DEALT_SHARINGS},
};
use crate::{
    register::{Commit, MAX_RECORDS_PER_SHARD},
    release::{Evidence, MAX_CARRIED_BYTES, MAX_SEALED_BYTES, MAX_SEALED_EVIDENCE},
};

const HASH_BYTES: usize = 32;
const COMMITMENTS_BYTES: usize = 32 * (THRESHOLD - 1);
const MAX_COMMIT_BYTES: usize = 480;
/// Covers a seal's recipients and signature, the encryption overhead, an offer and the envelope.
const SEAL_OVERHEAD_BYTES: usize = 8192;
/// A dealt version's hash, subshares and commitments, and a fifth of its combined commitments.
const SHARING_BYTES: usize = HASH_BYTES
    + (SHARE_COUNT + 1) * ENCODED_SHARE_BYTES
    + COMMITMENTS_BYTES
    + COMMITMENTS_BYTES.div_ceil(THRESHOLD);
/// A record ID, and a surviving and a pending version.
const MAX_MANIFEST_ENTRY_BYTES: usize = 2 * (HASH_BYTES + MAX_COMMIT_BYTES + COMMITMENTS_BYTES);

pub(super) const MAX_FAULTY_MEMBERS: usize = THRESHOLD - 1;
/// Each needs 5 dealers. Honest members add none to a shard that carries over 1,200.
pub(super) const MAX_CONTENT_RECORDS: usize = SHARE_COUNT * MAX_DEALT_SHARINGS / THRESHOLD;
/// No two seals have a commit in common.
const MAX_PROPOSAL_COMMITS: usize =
    THRESHOLD * MAX_RECORDS_PER_SHARD + MAX_FAULTY_MEMBERS * MAX_CONTENT_RECORDS;
/// Nine full seals of the active configuration, and a complaint about each faulty member.
const MAX_PROPOSAL_BYTES: usize = MAX_PROPOSAL_COMMITS * MAX_COMMIT_BYTES
    + SHARE_COUNT * MAX_SEALED_BYTES
    + (SHARE_COUNT + MAX_FAULTY_MEMBERS)
        * compute_max_seal_bytes(MAX_CONTENT_RECORDS + MAX_SEALED_EVIDENCE, MAX_CONTENT_RECORDS);
/// Nine full seals each of the active and of a salvaged configuration. A saved item has 7 holders, so
/// the seals of honest members together name under 3 times as many items as one seal can.
const MAX_SALVAGE_PROPOSAL_BYTES: usize = 2
    * (3 * (MAX_CONTENT_RECORDS * MAX_COMMIT_BYTES + MAX_SEALED_BYTES)
        + SHARE_COUNT
            * compute_max_seal_bytes(
                MAX_CONTENT_RECORDS + MAX_SEALED_EVIDENCE,
                MAX_CONTENT_RECORDS,
            ));
const MAX_INVENTORY_BYTES: usize = MAX_RECORDS_PER_SHARD
    * (SHARE_COUNT * MAX_MANIFEST_ENTRY_BYTES + MAX_COMMIT_BYTES)
    + MAX_CARRIED_BYTES;

const _: () = assert!(MAX_PROPOSAL_BYTES <= MAX_PEER_MESSAGE_BYTES);
const _: () = assert!(MAX_SALVAGE_PROPOSAL_BYTES <= MAX_PEER_MESSAGE_BYTES);
const _: () = assert!(MAX_INVENTORY_BYTES <= MAX_PEER_MESSAGE_BYTES);
// Of a proposal's long lists, only the evidence is larger in memory than its bound above.
const _: () = assert!(size_of::<Commit>() <= MAX_COMMIT_BYTES);
const _: () = assert!(
    MAX_PROPOSAL_BYTES + SHARE_COUNT * MAX_SEALED_EVIDENCE * size_of::<Evidence>()
        <= MAX_ELEMENT_BYTES
);

const fn compute_max_seal_bytes(hash_count: usize, sharing_count: usize) -> usize {
    SEAL_OVERHEAD_BYTES + hash_count * HASH_BYTES + sharing_count * SHARING_BYTES
}

/// Bounds a complete proposal whose parts and complaints contain `seals`.
pub(super) fn compute_max_proposal_bytes<'a>(seals: impl Iterator<Item = &'a Seal>) -> usize {
    let (mut seal_bytes, mut commit_hashes) = (0, BTreeSet::new());
    for seal in seals {
        seal_bytes += compute_max_seal_bytes(
            seal.commit_hashes.len() + seal.evidence_hashes.len(),
            seal.sharing_hashes.len(),
        );
        commit_hashes.extend(seal.commit_hashes.iter().copied());
    }
    seal_bytes + commit_hashes.len() * MAX_COMMIT_BYTES
}
