//! Faulty peers. Each runs the real host, and its output is then dropped or rewritten.

use rand::RngExt;
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::SigningKey,
    vss::Polynomial,
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Contribution, Envelope, Message, Seal},
    register::{Body, Header, MAX_RECORDS_PER_SHARD, Proposal, Reply, ReplyBody, Version},
};

use super::cluster::Cluster;
use crate::simulator::SeededRng;

/// A dealer corrupts the parts of this many members, so the other 7 can still sign.
const VICTIM_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Misbehavior {
    /// Answers probes, but sends no seal to coordinators or authorities.
    WithholdSeals,
    /// Sends its seal to the authorities only.
    SealOnlyOnDemand,
    /// Offers keys and confirms its shares, but signs and coordinates nothing.
    WithholdSignatures,
    /// Confirms its shares to every member but this one.
    WithholdConfirmations(PeerId),
    /// Collects signatures as a coordinator, and never submits them.
    WithholdActivations,
    /// Sends no proposal to these peers as a coordinator.
    WithholdProposals([PeerId; VICTIM_COUNT]),
    /// Requests no seal from these peers as a coordinator, and deals nothing to other coordinators.
    OmitSeals([PeerId; VICTIM_COUNT]),
    /// Sends nothing to other peers.
    WithholdMessages,
    /// Answers probes, so that it cannot be skipped, and sends nothing else to other peers.
    AnswerOnlyProbes,
    /// Claims to be copying instead of offering keys, and coordinates nothing.
    ClaimCopying,
    /// Collects seals for the target committee, and then proposes one without these peers.
    SkipInProposals([PeerId; VICTIM_COUNT]),
    /// Fills its seals with commits of records that no client wrote.
    ForgeRecords,
    /// Deals parts that are empty.
    WithholdParts,
    /// Deals parts that decrypt to wrong subshares.
    CorruptParts,
    /// Signs complete, continuous seals with no commit and no dealing.
    HideCommits,
    /// Gives clients commitments of its own choice.
    ForgeCommitments,
    /// Flips one bit in each message.
    MutateMessages,
    /// The scenario sends its messages, and receives those for it.
    Scripted,
}

impl Cluster {
    pub fn tamper_message(
        &mut self,
        from: PeerId,
        to: PeerId,
        mut encoded: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let peer = &self.peers[from.0 as usize];
        let Some(misbehavior) = peer.misbehavior else { return Some(encoded) };
        if misbehavior == Misbehavior::MutateMessages {
            let index = self.rng.random_range(0..encoded.len());
            encoded[index] ^= 1 << self.rng.random_range(0..8);
            return Some(encoded);
        }
        let mut envelope = decode(&encoded).expect("a host's message decodes");
        let Envelope::V1 { message, skipped, .. } = &mut envelope;
        match (misbehavior, message) {
            (Misbehavior::ClaimCopying, message @ Message::Offer(_)) => *message = Message::Copying,
            (Misbehavior::ClaimCopying, Message::Prepare) => return None,
            (Misbehavior::WithholdConfirmations(victim), Message::SharesStored { .. })
                if victim == to =>
            {
                return None;
            }
            (Misbehavior::AnswerOnlyProbes, Message::ProbeReply) => {}
            (Misbehavior::SkipInProposals(victims), Message::Propose(_)) => {
                *skipped = victims.to_vec()
            }
            (
                Misbehavior::WithholdMessages
                | Misbehavior::AnswerOnlyProbes
                | Misbehavior::Scripted,
                _,
            )
            | (
                Misbehavior::WithholdSeals | Misbehavior::SealOnlyOnDemand,
                Message::Contribution(_) | Message::Seal(_),
            )
            | (Misbehavior::WithholdSeals, Message::DemandedSeal(_))
            | (
                Misbehavior::WithholdSignatures,
                Message::Signature(_) | Message::Prepare | Message::PrepareSealed,
            ) => {
                return None;
            }
            (Misbehavior::WithholdProposals(victims), Message::Propose(_))
            | (Misbehavior::OmitSeals(victims), Message::Seal(_))
                if victims.contains(&to) =>
            {
                return None;
            }
            (_, Message::Contribution(contribution) | Message::DemandedSeal(contribution)) => {
                tamper_contribution(contribution, misbehavior, &mut self.rng);
                contribution.signed = contribution
                    .signed
                    .seal
                    .clone()
                    .sign(self.directory.network_id(), &peer.identity_key);
            }
            _ => {}
        }
        Some(encode(&envelope))
    }

    pub fn tamper_reply(&mut self, from: PeerId, reply: &mut Reply) {
        if self.get_peer(from).misbehavior == Some(Misbehavior::ForgeCommitments)
            && let Reply::Served { body, .. } = reply
            && let ReplyBody::CarriedState { record, .. } = &mut **body
            && let Some(surviving) = &mut record.surviving
        {
            // Every liar picks the same ones: those that the owner signed before the resharing.
            surviving.coefficient_commitments = surviving.commit.proposal.coefficient_commitments;
        }
    }
}

fn tamper_contribution(
    contribution: &mut Contribution,
    misbehavior: Misbehavior,
    rng: &mut SeededRng,
) {
    let seal = &mut contribution.signed.seal;
    if matches!(misbehavior, Misbehavior::HideCommits | Misbehavior::OmitSeals(_)) {
        contribution.commits.clear();
        contribution.commitments.clear();
        seal.commit_hashes.clear();
        seal.sharing_hashes.clear();
        seal.commitments_hash = Seal::hash_item(&contribution.commitments);
        (seal.is_complete, seal.is_continuous) = (true, true);
    }
    if misbehavior == Misbehavior::ForgeRecords {
        contribution.commits.clear();
        contribution.commits.resize_with(MAX_RECORDS_PER_SHARD, || {
            let key = SigningKey::from_secret(&Secret::generate(rng));
            let header = Header {
                owner_key: key.verifying_key(),
                read_key: key.verifying_key(),
                version: Version { counter: 1, random: 0 },
                replaces: None,
                body: Body::Deleted,
            };
            Proposal {
                header,
                configuration: seal.source,
                coefficient_commitments: Default::default(),
            }
            .sign_commit(&key)
        });
        seal.commit_hashes = contribution.commits.iter().map(Seal::hash_item).collect();
    }
    for (&member_index, (key, hash)) in seal.recipients.iter_mut().take(VICTIM_COUNT) {
        let ciphertext = match misbehavior {
            Misbehavior::WithholdParts => Vec::new(),
            Misbehavior::CorruptParts => {
                let subshare = Polynomial::generate(rng).compute_share(member_index);
                let (layer, _) = key.start_layer(rng).expect("the offered key is valid");
                layer.seal_layer(&encode(&vec![subshare; seal.sharing_hashes.len()]))
            }
            _ => return,
        };
        *hash = Seal::hash_item(&ciphertext);
        contribution.ciphertexts.insert(member_index, ciphertext.into());
    }
}
