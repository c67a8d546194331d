//! Writers that deal invalid shares, pieces or encodings.

use tiwa_crypto::{erasure::Piece, hash::Digest, vss::MemberIndex};
use tiwa_protocol::register::*;

use crate::committee::*;

#[test]
fn member_refuses_and_names_an_invalid_share_or_piece() {
    let mut committee = Committee::new();
    let version = committee.deal_version(1, 1);
    let part = version.get_part(0, MemberIndex::ALL[0]).unwrap();
    let other_member = version.get_part(0, MemberIndex::ALL[1]).unwrap();
    let other_version = committee.deal_version(2, 1).get_part(0, MemberIndex::ALL[0]).unwrap();
    for (part, expected) in [
        (Some(Part { share: other_member.share, ..part.clone() }), Refusal::InvalidShare),
        (Some(Part { share: other_version.share, ..part.clone() }), Refusal::InvalidShare),
        (Some(Part { piece: other_member.piece, ..part.clone() }), Refusal::InvalidPiece),
        (Some(Part { piece: other_version.piece, ..part.clone() }), Refusal::InvalidPiece),
        (Some(Part { stripe_index: 255, ..part }), Refusal::InvalidPiece),
        (None, Refusal::Malformed),
    ] {
        let request = committee.build_store(&version.proposal, part);
        assert_eq!(committee.send_request(0, &request).unwrap_err(), expected);
    }
    assert_eq!(committee.stores[0].list_records().unwrap(), []);
}

#[test]
fn signature_covers_the_commitments_and_the_phase() {
    let mut committee = Committee::new();
    let version = committee.deal_version(1, 1);
    let part = version.get_part(0, MemberIndex::ALL[0]);
    let mut signed = version.proposal.clone().sign_proposal(&committee.keys.owner_key);
    let commit = Commit { proposal: version.proposal, signature: signed.signature };
    signed.proposal.coefficient_commitments.swap(0, 1);
    for request in [
        Request::Store(StoreRequest { authorization: signed, part: part.clone() }),
        Request::Commit(StoreRequest { authorization: commit, part }),
    ] {
        assert_eq!(committee.send_request(0, &request).unwrap_err(), Refusal::Unauthorized);
    }
}

#[derive(Clone)]
struct NodeHasher;

impl rs_merkle::Hasher for NodeHasher {
    type Hash = [u8; 32];

    fn hash(children: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(b"tiwa/1/merkle-node..............", children).into()
    }
}

#[test]
fn every_quorum_names_an_inconsistent_encoding() {
    let mut committee = Committee::new();
    let version = committee.deal_version(1, 1);
    let mut parts = MemberIndex::ALL.map(|index| version.get_part(0, index).unwrap());
    parts[5].piece.data[0] ^= 1;
    let mut leaves = [[0; 32]; 16];
    for (leaf, part) in leaves.iter_mut().zip(&parts) {
        *leaf = blake3::keyed_hash(b"tiwa/1/merkle-leaf..............", &part.piece.data).into();
    }
    let tree = rs_merkle::MerkleTree::<NodeHasher>::from_leaves(&leaves);
    let mut proposal = version.proposal;
    let Body::Content { pieces, .. } = &mut proposal.header.body else { unreachable!() };
    pieces.merkle_root = Digest(tree.root().unwrap());
    for (index, part) in parts.into_iter().enumerate() {
        let piece = Piece { proof: tree.proof(&[index]).proof_hashes().to_vec(), ..part.piece };
        let request = committee.build_store(&proposal, Some(Part { piece, ..part }));
        committee.send_request(index, &request).unwrap();
    }
    committee.commit_version(&proposal, 0..9);
    for indexes in [0..7, 1..8, 2..9] {
        let expected = OperationError::InvalidDealing(proposal.version());
        assert_eq!(committee.read_value(indexes), Err(expected));
    }
}

#[test]
fn later_part_with_another_share_is_refused() {
    let mut committee = Committee::new();
    let version = committee.deal_version(1, TWO_STRIPE_BYTES);
    let [first, second] =
        [0, 1].map(|stripe| version.get_part(stripe, MemberIndex::ALL[0]).unwrap());
    let share = version.get_part(1, MemberIndex::ALL[1]).unwrap().share;
    let results = [first, Part { share, ..second.clone() }, second].map(|part| {
        let request = committee.build_store(&version.proposal, Some(part));
        committee.send_request(0, &request)
    });
    assert!(matches!(
        results,
        [Ok(ReplyBody::Incomplete), Err(Refusal::InvalidShare), Ok(ReplyBody::Staged)]
    ));
}

#[test]
fn write_sends_each_stripe_to_all_members_before_the_next() {
    let mut committee = Committee::new();
    let plaintext = build_plaintext(1, TWO_STRIPE_BYTES);
    let mut write = committee.start_write(plaintext, Precondition::Overwrite(None));
    let members = Vec::from_iter(write.poll_requests(committee.now).iter().map(|it| it.peer_id));
    assert_eq!(members, committee.configuration.seats.map(|seat| seat.peer_id).repeat(2));
}
