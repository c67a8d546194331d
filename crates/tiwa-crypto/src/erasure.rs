//! Reed-Solomon coding of a ciphertext, under one Merkle root.
//!
//! A record of `k` stripes has `9k` pieces, one for each stripe and member. They form one codeword,
//! so any `5k` of them rebuild the ciphertext. The attachment needs one piece of each stripe.

use std::{collections::BTreeMap, fmt};

use rs_merkle::{MerkleProof, MerkleTree};
use serde::{Deserialize, Serialize};

use crate::{
    hash::Digest,
    size_class::SizeClass,
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

/// Largest attachment. Each member holds all of it, divided over its pieces.
pub const MAX_ATTACHMENT_BYTES: usize = 1600;

const LEAF_KEY: &[u8; 32] = b"tiwa/1/merkle-leaf..............";
const NODE_KEY: &[u8; 32] = b"tiwa/1/merkle-node..............";

const PARITY_PER_STRIPE: usize = SHARE_COUNT - THRESHOLD;
const VALID_SHAPE: &str = "a size class has at most 252 pieces of one even length";

/// One member's unverified part of one stripe, with its Merkle proof.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The coded bytes.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
    /// The sibling hashes from the leaf to the root.
    pub proof: Vec<[u8; 32]>,
    /// The stripe's part of the attachment, which is the same for all members.
    #[serde(with = "serde_bytes")]
    pub attachment: Vec<u8>,
}

/// A piece that is known to be under a Merkle root at its position.
pub struct VerifiedPiece {
    leaf_index: usize,
    data: Vec<u8>,
    attachment: Vec<u8>,
}

/// Identifies every piece of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceCommitment {
    /// Fixes the number and length of the pieces.
    pub size_class: SizeClass,
    /// The root over all pieces, ordered by stripe index and then member index.
    pub merkle_root: Digest,
}

/// All pieces of one version.
pub struct Codeword {
    size_class: SizeClass,
    pieces: Vec<Vec<u8>>,
    /// Indexed by stripe.
    attachment: Vec<Vec<u8>>,
    tree: MerkleTree<NodeHasher>,
}

/// Pieces do not verify or do not rebuild a codeword.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ErasureError {
    /// The piece for this index is not under the Merkle root at its position.
    #[error("the piece for member index {0} does not match the Merkle root")]
    InvalidPiece(MemberIndex),
    /// There are fewer pieces than this.
    #[error("rebuilding needs {0} pieces, with one of each stripe")]
    TooFewPieces(usize),
    /// The dealer committed to pieces that are not one codeword.
    #[error("the dealer's pieces are not a Reed-Solomon codeword")]
    InconsistentEncoding,
}

#[derive(Clone)]
struct NodeHasher;

impl rs_merkle::Hasher for NodeHasher {
    type Hash = [u8; 32];

    fn hash(children: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(NODE_KEY, children).into()
    }
}

impl PieceCommitment {
    /// Checks that `piece` is the part of stripe `stripe_index` for `member_index`.
    pub fn verify_piece(
        &self,
        stripe_index: u8,
        member_index: MemberIndex,
        piece: &Piece,
    ) -> Result<VerifiedPiece, ErasureError> {
        let leaf_index = get_leaf_index(stripe_index, member_index);
        let leaf_count = count_leaves(self.size_class);
        let is_valid = stripe_index < self.size_class.stripe_count()
            && piece.data.len() == self.size_class.piece_bytes()
            && piece.attachment.len() <= get_attachment_part_bytes(self.size_class)
            && piece.proof.len() == leaf_count.ilog2() as usize
            && MerkleProof::<NodeHasher>::new(piece.proof.clone()).verify(
                self.merkle_root.0,
                &[leaf_index],
                &[hash_leaf(&piece.data, &piece.attachment)],
                leaf_count,
            );
        if is_valid {
            Ok(VerifiedPiece {
                leaf_index,
                data: piece.data.clone(),
                attachment: piece.attachment.clone(),
            })
        } else {
            Err(ErasureError::InvalidPiece(member_index))
        }
    }
}

impl Codeword {
    /// Encodes `ciphertext`, whose length must be `size_class.ciphertext_bytes()`.
    pub fn from_ciphertext(size_class: SizeClass, ciphertext: &[u8]) -> Self {
        Self::with_attachment(size_class, ciphertext, &[])
    }

    /// Like [`Self::from_ciphertext`], with at most [`MAX_ATTACHMENT_BYTES`] that are replicated
    /// instead of coded, so that one member can read them.
    pub fn with_attachment(size_class: SizeClass, ciphertext: &[u8], attachment: &[u8]) -> Self {
        assert!(attachment.len() <= MAX_ATTACHMENT_BYTES);
        assert_eq!(ciphertext.len(), size_class.ciphertext_bytes());
        let data_pieces = ciphertext.chunks(size_class.piece_bytes()).map(<[u8]>::to_vec);
        let mut attachment: Vec<_> =
            attachment.chunks(get_attachment_part_bytes(size_class)).map(<[u8]>::to_vec).collect();
        attachment.resize(size_class.stripe_count().into(), Vec::new());
        Self::from_data_pieces(size_class, data_pieces.collect(), attachment)
    }

    /// Rebuilds all pieces from any 5 in 9 of them and checks them against `commitment`, so every
    /// choice of pieces gives the same ciphertext or the same error.
    pub fn rebuild(
        commitment: &PieceCommitment,
        pieces: impl IntoIterator<Item = VerifiedPiece>,
    ) -> Result<Self, ErasureError> {
        let size_class = commitment.size_class;
        let data_count = size_class.data_piece_count();
        let (mut data, mut parity) = (BTreeMap::new(), BTreeMap::new());
        let mut attachment = vec![None; size_class.stripe_count().into()];
        for piece in pieces {
            let (stripe, column) = (piece.leaf_index / SHARE_COUNT, piece.leaf_index % SHARE_COUNT);
            attachment[stripe] = Some(piece.attachment);
            match column.checked_sub(THRESHOLD) {
                None => data.insert(stripe * THRESHOLD + column, piece.data),
                Some(column) => parity.insert(stripe * PARITY_PER_STRIPE + column, piece.data),
            };
        }
        let attachment: Option<Vec<_>> = attachment.into_iter().collect();
        let attachment = attachment
            .filter(|_| data.len() + parity.len() >= data_count)
            .ok_or(ErasureError::TooFewPieces(data_count))?;
        let known_data = data.iter().map(|(&index, piece)| (index, piece));
        let restored = reed_solomon_simd::decode(
            data_count,
            count_parity_pieces(size_class),
            known_data,
            parity,
        );
        data.extend(restored.expect(VALID_SHAPE));
        // All parity is computed again, so the root also tests the pieces that were received.
        let codeword = Self::from_data_pieces(size_class, data.into_values().collect(), attachment);
        if codeword.commitment() == *commitment {
            Ok(codeword)
        } else {
            Err(ErasureError::InconsistentEncoding)
        }
    }

    /// Returns the size class and the Merkle root.
    pub fn commitment(&self) -> PieceCommitment {
        let merkle_root = Digest(self.tree.root().expect("the tree has leaves"));
        PieceCommitment { size_class: self.size_class, merkle_root }
    }

    /// Returns one piece with its proof. `stripe_index` must be below the stripe count.
    pub fn get_piece(&self, stripe_index: u8, member_index: MemberIndex) -> Piece {
        let leaf_index = get_leaf_index(stripe_index, member_index);
        let proof = self.tree.proof(&[leaf_index]).proof_hashes().to_vec();
        let attachment = self.attachment[usize::from(stripe_index)].clone();
        Piece { data: self.pieces[leaf_index].clone(), proof, attachment }
    }

    /// Concatenates the parts of the attachment.
    pub fn to_attachment(&self) -> Vec<u8> {
        self.attachment.concat()
    }

    /// Concatenates the data pieces.
    pub fn to_ciphertext(&self) -> Vec<u8> {
        let data_pieces = self.pieces.chunks(SHARE_COUNT).flat_map(|stripe| &stripe[..THRESHOLD]);
        data_pieces.map(Vec::as_slice).collect::<Vec<_>>().concat()
    }

    fn from_data_pieces(
        size_class: SizeClass,
        data: Vec<Vec<u8>>,
        attachment: Vec<Vec<u8>>,
    ) -> Self {
        let parity = reed_solomon_simd::encode(data.len(), count_parity_pieces(size_class), &data);
        let (mut data, mut parity) = (data.into_iter(), parity.expect(VALID_SHAPE).into_iter());
        let mut pieces = Vec::new();
        for _ in 0..size_class.stripe_count() {
            pieces.extend(data.by_ref().take(THRESHOLD));
            pieces.extend(parity.by_ref().take(PARITY_PER_STRIPE));
        }
        Self::from_pieces(size_class, pieces, attachment)
    }

    fn from_pieces(size_class: SizeClass, pieces: Vec<Vec<u8>>, attachment: Vec<Vec<u8>>) -> Self {
        let mut leaves: Vec<_> = (pieces.iter().enumerate())
            .map(|(leaf_index, data)| hash_leaf(data, &attachment[leaf_index / SHARE_COUNT]))
            .collect();
        leaves.resize(count_leaves(size_class), [0; 32]);
        Self { size_class, pieces, attachment, tree: MerkleTree::from_leaves(&leaves) }
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Piece({} bytes)", self.data.len())
    }
}

/// The size class fixes the length of `data`, so the concatenation is unambiguous.
fn hash_leaf(data: &[u8], attachment: &[u8]) -> [u8; 32] {
    blake3::Hasher::new_keyed(LEAF_KEY).update(data).update(attachment).finalize().into()
}

fn get_attachment_part_bytes(size_class: SizeClass) -> usize {
    MAX_ATTACHMENT_BYTES.div_ceil(size_class.stripe_count().into())
}

fn get_leaf_index(stripe_index: u8, member_index: MemberIndex) -> usize {
    usize::from(stripe_index) * SHARE_COUNT + member_index.to_usize()
}

fn count_parity_pieces(size_class: SizeClass) -> usize {
    PARITY_PER_STRIPE * usize::from(size_class.stripe_count())
}

/// The tree is padded to a power of two, so that all proofs have one length.
fn count_leaves(size_class: SizeClass) -> usize {
    (usize::from(size_class.stripe_count()) * SHARE_COUNT).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn generate_codeword(content_bytes: usize, rng: &mut ChaCha8Rng) -> (Codeword, Vec<u8>) {
        let size_class = SizeClass::from_content_bytes(content_bytes).unwrap();
        let mut ciphertext = vec![0; size_class.ciphertext_bytes()];
        rng.fill_bytes(&mut ciphertext);
        (Codeword::from_ciphertext(size_class, &ciphertext), ciphertext)
    }

    fn rebuild_from_sample(
        codeword: &Codeword,
        piece_count: usize,
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<u8>, ErasureError> {
        let commitment = codeword.commitment();
        let mut pieces = Vec::new();
        for stripe_index in 0..commitment.size_class.stripe_count() {
            for &member_index in MemberIndex::ALL.sample(rng, piece_count) {
                let piece = codeword.get_piece(stripe_index, member_index);
                pieces.push(commitment.verify_piece(stripe_index, member_index, &piece)?);
            }
        }
        Codeword::rebuild(&commitment, pieces).map(|rebuilt| rebuilt.to_ciphertext())
    }

    #[test]
    fn five_pieces_of_each_stripe_rebuild_and_four_do_not() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for content_bytes in [0, 65_536, 98_304, 2 << 20] {
            let (codeword, ciphertext) = generate_codeword(content_bytes, &mut rng);
            assert_eq!(rebuild_from_sample(&codeword, 5, &mut rng), Ok(ciphertext));
            assert_eq!(
                rebuild_from_sample(&codeword, 4, &mut rng),
                Err(ErasureError::TooFewPieces(codeword.size_class.data_piece_count()))
            );
        }
    }

    #[test]
    fn surplus_pieces_of_one_stripe_replace_those_of_another() {
        let (codeword, ciphertext) = generate_codeword(98_304, &mut ChaCha8Rng::seed_from_u64(5));
        let commitment = codeword.commitment();
        let positions =
            MemberIndex::ALL.map(|index| (0, index)).into_iter().chain([(1, MemberIndex::ALL[8])]);
        let pieces = positions.map(|(stripe, index)| {
            commitment.verify_piece(stripe, index, &codeword.get_piece(stripe, index)).unwrap()
        });
        assert_eq!(Codeword::rebuild(&commitment, pieces).unwrap().to_ciphertext(), ciphertext);
    }

    #[test]
    fn attachment_is_rebuilt_and_covered_by_the_root() {
        let attachment: Vec<_> = (0..MAX_ATTACHMENT_BYTES).map(|index| index as u8).collect();
        for content_bytes in [0, 2 << 20] {
            let (plain, ciphertext) =
                generate_codeword(content_bytes, &mut ChaCha8Rng::seed_from_u64(4));
            let codeword = Codeword::with_attachment(plain.size_class, &ciphertext, &attachment);
            let (commitment, mut pieces) = (codeword.commitment(), Vec::new());
            for stripe_index in 0..plain.size_class.stripe_count() {
                for &index in &MemberIndex::ALL[4..] {
                    let mut piece = codeword.get_piece(stripe_index, index);
                    pieces.push(commitment.verify_piece(stripe_index, index, &piece).unwrap());
                    piece.attachment[0] ^= 1;
                    assert!(commitment.verify_piece(stripe_index, index, &piece).is_err());
                }
            }
            assert_eq!(Codeword::rebuild(&commitment, pieces).unwrap().to_attachment(), attachment);
        }
    }

    #[test]
    fn modified_or_misplaced_piece_names_its_member() {
        let (codeword, _) = generate_codeword(98_304, &mut ChaCha8Rng::seed_from_u64(2));
        let [first, second, ..] = MemberIndex::ALL;
        let piece = codeword.get_piece(0, first);
        let mut modified = piece.clone();
        modified.data[0] ^= 1;
        let without_proof = Piece { proof: Vec::new(), ..piece.clone() };
        for (stripe_index, member_index, piece) in [
            (0, first, &modified),
            (0, first, &without_proof),
            (0, second, &piece),
            (1, first, &piece),
            (255, first, &piece),
        ] {
            let result = codeword.commitment().verify_piece(stripe_index, member_index, piece);
            assert_eq!(result.err(), Some(ErasureError::InvalidPiece(member_index)));
        }
    }

    #[test]
    fn inconsistent_dealer_is_detected_from_any_pieces() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let (Codeword { size_class, mut pieces, attachment, .. }, _) =
            generate_codeword(0, &mut rng);
        pieces[8][0] ^= 1;
        let codeword = Codeword::from_pieces(size_class, pieces, attachment);
        for piece_count in (5..=9).cycle().take(50) {
            let result = rebuild_from_sample(&codeword, piece_count, &mut rng);
            assert_eq!(result, Err(ErasureError::InconsistentEncoding));
        }
    }
}
