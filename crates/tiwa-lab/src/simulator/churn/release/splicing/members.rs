//! The faulty party's members. Each runs the real host, whose output is spliced and signed again.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Contribution, Envelope, Message, Offer, Seal},
    placement::Placement,
    register::{Commit, Receipt, Reply, ReplyBody, Request},
    release::{Evidence, ReleaseMessage, RoundMessage},
};

use super::FaultyParty;
use crate::simulator::churn::cluster::Cluster;

/// That a message enters the field pool. The checker gets the secrets of every message.
const SAMPLE_PROBABILITY: f64 = 0.05;
/// Larger messages consist mostly of piece data, whose JSON form is slow to build.
const MAX_SAMPLED_BYTES: usize = 16_000;

impl FaultyParty {
    /// Signs `commit` again if the party owns its record.
    fn sign_commit(&self, commit: &mut Commit) {
        if let Some(keys) = self.owner_keys.get(&commit.proposal.record_id()) {
            *commit = commit.proposal.clone().sign_commit(&keys.owner_key);
        }
    }
}

impl Cluster {
    pub(super) fn read_faulty_stores(&mut self) {
        let FaultyParty { members, knowledge, .. } = &mut self.releases.party;
        for member in members {
            knowledge.read_store(&mut self.peers[member.0 as usize].store);
        }
    }

    /// Adds a message from or to a faulty member to the party's knowledge.
    pub fn record_faulty_message(&mut self, from: PeerId, encoded: &[u8]) {
        let Ok(envelope) = decode(encoded) else { return };
        let Envelope::V1 { message, .. } = &envelope;
        let FaultyParty { knowledge, field_pool, .. } = &mut self.releases.party;
        knowledge.dealings.observe_message(message);
        let batch = if let Message::Release(batch) = message { &batch[..] } else { &[] };
        for (about, message) in batch {
            match message {
                ReleaseMessage::Round(_, RoundMessage::Fired(_, share)) => {
                    let configuration = self.configurations.get(about);
                    if let Some(index) =
                        configuration.and_then(|known| known.find_member_index(from))
                    {
                        knowledge.insert_disclosed_share(index, share);
                    }
                }
                ReleaseMessage::Deliver(_, envelope, _) => {
                    knowledge.envelope_hashes.insert(envelope.compute_hash());
                }
                _ => {}
            }
        }
        let is_seal = matches!(message, Message::Seal(_) | Message::Propose(_));
        if encoded.len() <= MAX_SAMPLED_BYTES && self.rng.random_bool(SAMPLE_PROBABILITY) {
            field_pool.insert_fields(&envelope, &mut self.rng);
            knowledge.messages.push(envelope);
        }
        // The hosts erase their shares after the handoff.
        if is_seal {
            self.read_faulty_stores();
        }
    }

    /// Returns what the faulty member `from` sends instead of its host's message, if anything.
    pub fn splice_message(&mut self, from: PeerId, encoded: &[u8]) -> Option<Vec<u8>> {
        let mut envelope = decode(encoded).expect("a host's message decodes");
        let Envelope::V1 { active, selection, message } = &mut envelope;
        let probabilities = self.releases.party.probabilities;
        match message {
            Message::Offer(offer) => self.learn_offer_keys(from, offer),
            // A coordinator's own offer first leaves its host here.
            Message::Seal(offers) => {
                let target = selection.build_target(&Placement::compute(
                    &self.directory,
                    active.shard,
                    &selection.skipped,
                ));
                if let Some(offer) =
                    target.find_member_index(from).and_then(|index| offers.get(&index))
                {
                    self.learn_offer_keys(from, offer);
                }
            }
            Message::Contribution(contribution) | Message::DemandedSeal(contribution)
                if self.rng.random_bool(probabilities.seal_splice) =>
            {
                self.splice_seal(contribution);
                self.sign_message(from, message);
            }
            Message::Status(_) if self.rng.random_bool(probabilities.status_omission) => {
                return None;
            }
            Message::Fragments(_) if self.rng.random_bool(probabilities.fragment_omission) => {
                return None;
            }
            _ => {}
        }
        if self.rng.random_bool(probabilities.message_splice) {
            self.splice_envelope(from, &mut envelope);
        }
        Some(encode(&envelope))
    }

    /// Sends an observed message from a faulty member to a random shard's active configuration.
    pub(super) fn replay_message(&mut self) {
        let configuration = self.choose_configuration();
        let (party, rng) = (&self.releases.party, &mut self.rng);
        let Some((mut envelope, &from)) =
            party.knowledge.messages.choose(rng).cloned().zip(party.members.choose(rng))
        else {
            return;
        };
        let Envelope::V1 { active, message, .. } = &mut envelope;
        *active = configuration.id;
        if let Message::Release(batch) = message {
            batch.iter_mut().for_each(|(about, _)| *about = configuration.id);
        }
        for _ in 0..self.rng.random_range(0..3) {
            self.splice_envelope(from, &mut envelope);
        }
        for seat in configuration.seats.iter().filter(|seat| seat.peer_id != from) {
            self.send_message(from, seat.peer_id, encode(&envelope));
        }
    }

    /// Replaces one field of the faulty member's `reply`, or the whole version that it reports.
    pub fn splice_reply(&mut self, from: PeerId, request: &Request, reply: &mut Reply) {
        let (party, rng) = (&mut self.releases.party, &mut self.rng);
        if rng.random_bool(SAMPLE_PROBABILITY) {
            party.field_pool.insert_fields(&(request, &*reply), rng);
        }
        if !rng.random_bool(party.probabilities.reply_splice) {
            return;
        }
        if rng.random_bool(0.15) {
            if let Some(spliced) = party.field_pool.splice_field(reply, rng) {
                *reply = spliced;
            }
            return;
        }
        let (Reply::Served { configuration, body } | Reply::Sealed { configuration, body, .. }) =
            reply
        else {
            return;
        };
        let Some(member_index) = self.configurations[configuration].find_member_index(from) else {
            return;
        };
        let (record_id, is_any_record) = (request.record_id(), rng.random_bool(0.1));
        let versions = party.knowledge.versions.iter();
        let donor = versions
            .filter(|known| is_any_record || Some(known.commit.proposal.record_id()) == record_id)
            .choose(rng);
        let Some(donor) = donor.cloned() else { return };
        let proposal = donor.to_proposal();
        match &mut **body {
            ReplyBody::State { commit, .. } => *commit = Some(donor.commit),
            ReplyBody::Conflict(commit) => *commit = donor.commit,
            ReplyBody::CarriedState { record, .. } => record.surviving = Some(donor),
            ReplyBody::Fired { version, .. } => **version = donor,
            ReplyBody::NotReleased => {
                **body = ReplyBody::Fired { version: donor.into(), part: None }
            }
            ReplyBody::Committed(receipt) | ReplyBody::Carried(receipt) => {
                let identity_key = &self.peers[from.0 as usize].identity_key;
                *receipt = Some(Receipt::sign(&proposal, member_index, identity_key));
            }
            _ => {}
        }
        if let ReplyBody::State { part, .. }
        | ReplyBody::CarriedState { part, .. }
        | ReplyBody::Fired { part, .. } = &mut **body
        {
            *part = part.take().and_then(|original| {
                party.knowledge.build_part(&proposal, member_index, original.stripe_index, rng)
            });
        }
    }

    fn learn_offer_keys(&mut self, member: PeerId, offer: &Offer) {
        let dealings = &mut self.releases.party.knowledge.dealings;
        let is_known =
            dealings.recover_offer_keys(offer, &self.peers[member.0 as usize], &self.rng);
        self.check_expectation(is_known, "the faulty party knows the keys that it offers");
    }

    fn splice_envelope(&mut self, from: PeerId, envelope: &mut Envelope) {
        if let Some(spliced) = self.releases.party.field_pool.splice_field(envelope, &mut self.rng)
        {
            *envelope = spliced;
            let Envelope::V1 { message, .. } = envelope;
            self.sign_message(from, message);
        }
    }

    fn splice_seal(&mut self, contribution: &mut Contribution) {
        let Contribution { signed, commits, .. } = contribution;
        let source = signed.seal.source;
        match self.rng.random_range(0..8) {
            0..3 => commits.push(self.forge_commit(source)),
            3..6 => {
                let known =
                    self.releases.party.knowledge.versions.iter().map(|known| &known.commit);
                let unlisted = known.filter(|commit| {
                    commit.proposal.configuration == source && !commits.contains(commit)
                });
                let commit = unlisted.choose(&mut self.rng).cloned();
                commits.extend(commit);
            }
            6 => commits.retain(|_| self.rng.random()),
            _ => signed.seal.sharing_hashes.shuffle(&mut self.rng),
        }
    }

    /// Recomputes the hashes and the signatures of a seal, a vote or a commit of the party.
    fn sign_message(&self, from: PeerId, message: &mut Message) {
        let (party, identity_key) =
            (&self.releases.party, &self.peers[from.0 as usize].identity_key);
        match message {
            Message::Contribution(contribution) | Message::DemandedSeal(contribution) => {
                let Contribution { signed, commits, evidence, commitments, .. } =
                    &mut **contribution;
                commits.iter_mut().for_each(|commit| party.sign_commit(commit));
                evidence.sort_by_cached_key(Evidence::compute_hash);
                let seal = Seal {
                    commit_hashes: commits.iter().map(Seal::hash_item).collect(),
                    evidence_hashes: evidence.iter().map(Evidence::compute_hash).collect(),
                    commitments_hash: Seal::hash_item(commitments),
                    ..signed.seal.clone()
                };
                *signed = seal.sign(self.directory.network_id(), identity_key);
            }
            Message::Inventory { commits, .. } => {
                commits.iter_mut().for_each(|commit| party.sign_commit(commit))
            }
            Message::Release(batch) => {
                for (_, message) in batch {
                    match message {
                        ReleaseMessage::Round(_, RoundMessage::Vote(ballot, signature)) => {
                            *signature = ballot.sign(identity_key)
                        }
                        ReleaseMessage::Round(_, RoundMessage::Commit(commit)) => {
                            party.sign_commit(commit)
                        }
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }
}
