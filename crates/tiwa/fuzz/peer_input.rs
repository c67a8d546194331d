//! Signs mutated messages with their sender's own key, as a faulty owner or member can.

use std::collections::BTreeSet;

use tiwa_crypto::{
    encoding::{decode, encode},
    keys::RecordKeys,
    onion::CircuitBinding,
    vss::MemberIndex,
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Contribution, Envelope, Message, Offer, Seal, SignedSeal},
    placement::ConfigurationId,
    register::Request,
    release::{CheckIn, Evidence, ReleaseMessage, RoundMessage},
};

use crate::fixture::{FIXTURE, create_secret};

pub fn create_binding() -> CircuitBinding {
    CircuitBinding(create_secret())
}

pub fn sign_request(request: &mut Request, keys: &RecordKeys) {
    match request {
        Request::Store(store) => {
            store.authorization =
                store.authorization.proposal.clone().sign_proposal(&keys.owner_key)
        }
        Request::Commit(commit) => {
            commit.authorization =
                commit.authorization.proposal.clone().sign_commit(&keys.owner_key)
        }
        Request::CheckIn { check_in, .. } => {
            *check_in = CheckIn::sign(&keys.owner_key, check_in.time_ms)
        }
        Request::Read { request: read, .. } => {
            *request = read.clone().sign(&keys.read_key, &create_binding())
        }
        _ => {}
    }
}

pub fn sign_message(envelope: &mut Envelope, sender: PeerId, incarnation: u32) {
    let (key, network_id) = (FIXTURE.get_key(sender), FIXTURE.genesis.network_id());
    let sign_seal = |signed: &mut SignedSeal| *signed = signed.seal.clone().sign(network_id, key);
    let Envelope::V1 { active, message, .. } = envelope;
    match message {
        Message::Offer(offer) => {
            let target = ConfigurationId { number: active.number.wrapping_add(1), ..*active };
            *offer = Offer::sign(offer.keys.clone(), network_id, target, incarnation, key);
        }
        Message::Contribution(contribution) | Message::DemandedSeal(contribution) => {
            update_hashes(contribution);
            sign_seal(&mut contribution.signed);
        }
        // A coordinator's own seal is the first.
        Message::Propose(proposal) => {
            proposal.parts.iter_mut().take(1).for_each(|part| sign_seal(&mut part.signed))
        }
        Message::Release(batch) => {
            for (_, message) in batch {
                if let ReleaseMessage::Round(_, RoundMessage::Vote(ballot, signature)) = message {
                    *signature = ballot.sign(key);
                }
            }
        }
        _ => {}
    }
}

fn update_hashes(contribution: &mut Contribution) {
    let seal = &mut contribution.signed.seal;
    seal.commit_hashes = contribution.commits.iter().map(Seal::hash_item).collect();
    seal.evidence_hashes = contribution.evidence.iter().map(Evidence::compute_hash).collect();
    seal.commitments_hash = Seal::hash_item(&contribution.commitments);
    for ((_, hash), ciphertext) in
        seal.recipients.values_mut().zip(contribution.ciphertexts.values())
    {
        *hash = Seal::hash_item(ciphertext);
    }
}

/// Returns `message`, and the messages that could take its turn after a fault.
pub fn list_alternatives(message: Message) -> Vec<Message> {
    let peer_ids = BTreeSet::from([PeerId(4), PeerId(5)]);
    let mut messages = match &message {
        Message::Contribution(contribution) => {
            vec![Message::DemandedSeal(contribution.clone()), Message::MissingSeals(peer_ids)]
        }
        Message::Propose(proposal) => {
            let complaint =
                encode(&(&proposal.parts[0], MemberIndex::ALL[0], create_secret(), None::<()>));
            vec![Message::Complaint(decode(&complaint).unwrap())]
        }
        Message::Signature(_) => vec![Message::InvalidShares, Message::NonSigners(peer_ids)],
        _ => Vec::new(),
    };
    messages.push(message);
    messages
}
