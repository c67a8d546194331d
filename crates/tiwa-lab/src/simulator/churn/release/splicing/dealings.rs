//! The encrypted subshares that the faulty party has seen, and the keys that open them.

use std::collections::BTreeMap;

use rand::Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    onion::{OnionPublicKey, OnionSecretKey},
    reshare::DealerWeights,
    secret::Secret,
    vss::{MemberIndex, Share, THRESHOLD},
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Complaint, ManifestProposal, Message, Offer, Seal, SealedPart, SignedSeal},
};

use crate::simulator::{SeededRng, churn::cluster::Peer};

const SECRET_WORD_COUNT: u128 = 8;

type EncryptedParts = BTreeMap<MemberIndex, (OnionPublicKey, Vec<u8>)>;

#[derive(Default)]
pub(super) struct Dealings {
    /// By the hash of the seal, and its dealer.
    parts: BTreeMap<(Digest, MemberIndex), EncryptedParts>,
    /// By public key: the keys of the faulty members' offers, and those that complaints disclose.
    keys: BTreeMap<[u8; 32], OnionSecretKey>,
}

impl Dealings {
    pub fn observe_message(&mut self, message: &Message) {
        match message {
            Message::Contribution(contribution) | Message::DemandedSeal(contribution) => {
                for (&recipient, ciphertext) in &contribution.ciphertexts {
                    self.insert_part(&contribution.signed.seal, recipient, ciphertext);
                }
            }
            Message::Propose(proposal) | Message::ForwardedProposal { proposal, .. } => {
                self.observe_proposal(proposal)
            }
            Message::CompleteProposal(complete) => {
                type MemberParts = BTreeMap<MemberIndex, (Offer, Vec<Vec<u8>>)>;
                let (proposal, member_parts): (ManifestProposal, MemberParts) =
                    decode(&encode(complete)).expect("a complete proposal has these fields");
                self.observe_proposal(&proposal);
                for (recipient, (_, ciphertexts)) in member_parts {
                    for (part, ciphertext) in proposal.parts.iter().zip(ciphertexts) {
                        self.insert_part(&part.signed.seal, recipient, &ciphertext);
                    }
                }
            }
            Message::Complaint(complaint) => self.observe_complaint(complaint),
            _ => {}
        }
    }

    /// Derives the keys of `offer` from the output of `rng` that the host of `peer` consumed.
    /// Returns whether they are known.
    pub fn recover_offer_keys(&mut self, offer: &Offer, peer: &Peer, rng: &SeededRng) -> bool {
        let unknown = offer.keys.iter().find(|(_, key)| !self.keys.contains_key(&key.0));
        let Some((dealer, &public_key)) = unknown else { return true };
        let derive_seed =
            |secret: &Secret, dealer: &PeerId| secret.derive_secret("tiwa/1/handoff-key", dealer);
        let mut rng = rng.clone();
        let ranges = peer.rng_ranges.iter().rev();
        let secret = ranges
            .flat_map(|range| range.start..=range.end.saturating_sub(SECRET_WORD_COUNT))
            .map(|word_position| {
                let mut bytes = [0; 32];
                rng.set_word_pos(word_position);
                rng.fill_bytes(&mut bytes);
                Secret::from_bytes(bytes)
            })
            .find(|secret| {
                OnionSecretKey::from_secret(&derive_seed(secret, dealer)).public_key() == public_key
            });
        let Some(secret) = secret else { return false };
        offer.keys.keys().for_each(|dealer| self.insert_key(&derive_seed(&secret, dealer)));
        true
    }

    /// Rebuilds the dealer's own shares from each dealing of which 5 parts decrypt.
    pub fn rebuild_dealer_shares(&self) -> Vec<(MemberIndex, Share)> {
        let mut shares = Vec::new();
        for (&(_, dealer), parts) in &self.parts {
            let opened = parts.iter().filter_map(|(&recipient, (key, ciphertext))| {
                let (plaintext, _) = self.keys.get(&key.0)?.open_layer(ciphertext).ok()?;
                Some((recipient, decode::<Vec<Share>>(&plaintext).ok()?))
            });
            let opened: Vec<_> = opened.collect();
            let Some(opened) = opened.first_chunk::<THRESHOLD>() else { continue };
            let weights = DealerWeights::new(opened.each_ref().map(|(recipient, _)| *recipient));
            for index in 0..opened.iter().map(|(_, subshares)| subshares.len()).min().unwrap_or(0) {
                let subshares = opened.each_ref().map(|(_, subshares)| &subshares[index]);
                shares.push((dealer, weights.combine_subshares(subshares)));
            }
        }
        shares
    }

    fn observe_proposal(&mut self, proposal: &ManifestProposal) {
        proposal.parts.iter().for_each(|part| self.observe_part(part));
        proposal.complaints.iter().for_each(|complaint| self.observe_complaint(complaint));
    }

    fn observe_complaint(&mut self, complaint: &Complaint) {
        let (part, _, key_seed): (SealedPart, MemberIndex, Secret) =
            postcard::from_bytes(&encode(complaint)).expect("a complaint starts with these fields");
        self.observe_part(&part);
        self.insert_key(&key_seed);
    }

    fn observe_part(&mut self, part: &SealedPart) {
        let (SignedSeal { seal, .. }, ciphertext): (_, Vec<u8>) =
            decode(&encode(part)).expect("a sealed part has these fields");
        let ciphertext_hash = Seal::hash_item(&ciphertext);
        for (&recipient, _) in
            seal.recipients.iter().filter(|(_, (_, hash))| *hash == ciphertext_hash)
        {
            self.insert_part(&seal, recipient, &ciphertext);
        }
    }

    fn insert_part(&mut self, seal: &Seal, recipient: MemberIndex, ciphertext: &[u8]) {
        if let Some(&(key, _)) = seal.recipients.get(&recipient) {
            let parts = self.parts.entry((Seal::hash_item(seal), seal.dealer)).or_default();
            parts.entry(recipient).or_insert_with(|| (key, ciphertext.to_vec()));
        }
    }

    fn insert_key(&mut self, seed: &Secret) {
        let key = OnionSecretKey::from_secret(seed);
        self.keys.insert(key.public_key().0, key);
    }
}
