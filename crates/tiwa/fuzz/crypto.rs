//! Envelopes, erasure pieces, shares, ciphertexts and text codes.

use tiwa_crypto::{
    aead::{AeadKey, NONCE_BYTES, TAG_BYTES},
    encoding::encode,
    envelope::{Envelope, Grant, Identity},
    erasure::Codeword,
    keys::RecordId,
    record::Plaintext,
    reshare::{DealerWeights, deal_subshares, verify_shares, verify_subshare},
    size_class::SizeClass,
    vss::{MemberIndex, Polynomial},
};

use crate::{case::Case, fixture::*};

pub fn build_cases() -> Vec<Case> {
    let (rng, secret, member) = (&mut create_rng(0), create_secret(), MemberIndex::ALL[0]);
    let identities = [Identity::derive(&secret)];
    let record_id = RecordId::from_bytes([1; 32]);
    let mut grant = Grant {
        record_id,
        inner_secret: secret.clone(),
        collection_seed: secret.clone(),
        sender: None,
    };
    grant.sign_as_sender(FIXTURE.get_key(GUARD_ID));
    let envelope = Envelope::seal(&grant, &[identities[0].to_recipient()], rng).unwrap();
    let polynomial = Polynomial::generate(rng);
    let (commitments, share) = (polynomial.compute_commitments(), polynomial.compute_share(member));
    let (dealt, [subshare, ..]) = deal_subshares(&share, rng).unwrap();
    let onion_key = FIXTURE.get_onion_key(GUARD_ID);
    let layer = onion_key.public_key().start_layer(rng).unwrap().0.seal_layer(b"layer");
    let content_key = AeadKey::new(&secret.derive_secret("tiwa/1/content-key", &secret));
    let message_key = AeadKey::new(&secret);
    vec![
        Case::new("envelope", envelope.0, move |bytes| Envelope(bytes.to_vec()).open(&identities)),
        Case::from_value("grant", &grant, |grant| grant.verify_sender()),
        Case::new("hpke-layer", layer, |bytes| onion_key.open_layer(bytes).ok()),
        Case::new("sealed-message", message_key.seal_message(&[], b"row", rng), move |bytes| {
            message_key.open_message(&[], bytes).ok()
        }),
        Case::new("record-plaintext", encode(&(0u8, "name", "content")), move |bytes| {
            let mut ciphertext = [bytes, &[0; TAG_BYTES]].concat();
            content_key.seal_in_place([0; NONCE_BYTES], &[], &mut ciphertext);
            Plaintext::decrypt(ciphertext, &secret, &secret).ok()
        }),
        Case::from_value("share", &(commitments, member, share), |(commitments, member, share)| {
            let is_valid = commitments.verify_share(member, &share).is_ok();
            assert_eq!(
                verify_shares(member, [(commitments, &share)], &mut create_rng(0)).is_ok(),
                is_valid
            );
            is_valid.then_some(())
        }),
        Case::from_value("subshare", &(dealt, subshare), move |(dealt, subshare)| {
            let weights = DealerWeights::new(*MemberIndex::ALL.first_chunk()?);
            weights.combine_commitments([&dealt; 5]);
            weights.combine_subshares([&subshare; 5]);
            verify_subshare(&commitments, member, &dealt, member, &subshare).ok()
        }),
        build_piece_case(),
    ]
}

/// A piece that verifies must be the dealer's, and must rebuild the codeword.
fn build_piece_case() -> Case {
    let size_class = SizeClass::from_content_bytes(1).unwrap();
    let ciphertext: Vec<_> = (0..=u8::MAX).cycle().take(size_class.ciphertext_bytes()).collect();
    let codeword = Codeword::with_attachment(size_class, &ciphertext, b"attachment");
    let value =
        (codeword.commitment(), 0, MemberIndex::ALL[8], codeword.get_piece(0, MemberIndex::ALL[8]));
    Case::from_value("piece", &value, move |(commitment, stripe_index, member, piece)| {
        let verified = commitment.verify_piece(stripe_index, member, &piece).ok()?;
        assert_eq!(piece, codeword.get_piece(stripe_index, member));
        let others = MemberIndex::ALL[..4].iter().map(|&other| {
            commitment.verify_piece(0, other, &codeword.get_piece(0, other)).unwrap()
        });
        Codeword::rebuild(&commitment, others.chain([verified])).ok()
    })
}
