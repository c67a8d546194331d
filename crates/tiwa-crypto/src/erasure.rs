//! 5-of-9 Reed-Solomon coding of a ciphertext, stripe by stripe, under one Merkle root.

use std::{collections::BTreeMap, fmt, sync::LazyLock};

use reed_solomon_erasure::galois_8::ReedSolomon;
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

static CODEC: LazyLock<ReedSolomon> = LazyLock::new(|| {
    ReedSolomon::new(THRESHOLD, SHARE_COUNT - THRESHOLD).expect("5 + 4 fits in GF(256)")
});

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
    /// The stripe with this index has under 5 pieces.
    #[error("stripe {0} has fewer than {THRESHOLD} pieces")]
    TooFewPieces(u8),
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
        let piece_bytes = size_class.piece_bytes();
        let mut pieces = Vec::new();
        for stripe_data in ciphertext.chunks(THRESHOLD * piece_bytes) {
            let mut stripe: Vec<_> = stripe_data.chunks(piece_bytes).map(<[u8]>::to_vec).collect();
            stripe.resize(SHARE_COUNT, vec![0; piece_bytes]);
            CODEC.encode(&mut stripe).expect("the stripe has 9 pieces of equal length");
            pieces.append(&mut stripe);
        }
        let mut attachment: Vec<_> =
            attachment.chunks(get_attachment_part_bytes(size_class)).map(<[u8]>::to_vec).collect();
        attachment.resize(size_class.stripe_count().into(), Vec::new());
        Self::from_pieces(size_class, pieces, attachment)
    }

    /// Rebuilds all pieces from 5 of each stripe and checks them against `commitment`, so every
    /// choice of pieces gives the same ciphertext or the same error.
    pub fn rebuild(
        commitment: &PieceCommitment,
        pieces: impl IntoIterator<Item = VerifiedPiece>,
    ) -> Result<Self, ErasureError> {
        let mut available = BTreeMap::new();
        let mut attachment = vec![Vec::new(); commitment.size_class.stripe_count().into()];
        for piece in pieces {
            attachment[piece.leaf_index / SHARE_COUNT] = piece.attachment;
            available.insert(piece.leaf_index, piece.data);
        }
        let mut pieces = Vec::new();
        for stripe_index in 0..commitment.size_class.stripe_count() {
            // Surplus pieces are dropped and recomputed. Otherwise the root would not test them.
            let mut stripe: [Option<Vec<u8>>; SHARE_COUNT] = Default::default();
            let present = MemberIndex::ALL.into_iter().filter_map(|index| {
                Some((index, available.remove(&get_leaf_index(stripe_index, index))?))
            });
            for (member_index, data) in present.take(THRESHOLD) {
                stripe[member_index.to_usize()] = Some(data);
            }
            CODEC.reconstruct(&mut stripe).map_err(|_| ErasureError::TooFewPieces(stripe_index))?;
            pieces.extend(stripe.into_iter().flatten());
        }
        let codeword = Self::from_pieces(commitment.size_class, pieces, attachment);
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
                Err(ErasureError::TooFewPieces(0))
            );
        }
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
