//! Observes, drops and forges the members' messages about releases.
//!
//! A liar's real host exchanges no round message, so it never votes and signs every receipt. The
//! interceptor signs votes with its key, and rewrites the evidence in its seals.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    keys::RecordId,
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Contribution, Envelope, Message},
    placement::{Configuration, ConfigurationId, QUORUM},
    release::{Ballot, Certificate, Evidence, ReleaseMessage, RoundMessage},
};

use crate::{history::ReleaseEvent, simulator::churn::cluster::Cluster};

/// Decides, from its sender and recipient, whether an honest member's message is lost.
type MessageFilter = Box<dyn Fn(PeerId, PeerId, &RoundMessage) -> bool>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Strategy {
    /// Sends nothing.
    Abstain,
    /// Makes honest members vote, and keeps the resulting certificates.
    WithholdVotes,
    /// Votes for and acknowledges every ballot, to each member with this probability.
    VoteForAll(f64),
}

#[derive(Default)]
pub(super) struct Interceptor {
    /// Their votes count for every ballot, even after they stop lying.
    pub liars: Vec<PeerId>,
    /// `None` while the liars follow the protocol.
    pub strategy: Option<Strategy>,
    pub is_lost: Option<MessageFilter>,
    /// The votes for each ballot, of which there may be under 7.
    pub tallies: Vec<Certificate>,
    configurations: BTreeMap<ConfigurationId, Configuration>,
    /// The envelope hash of each record's latest certificate.
    certified: BTreeMap<RecordId, Digest>,
    fired: BTreeSet<(RecordId, ConfigurationId)>,
}

impl Interceptor {
    pub fn stop_interfering(&mut self) {
        (self.strategy, self.is_lost) = (None, None);
    }

    pub fn list_certificates(&self) -> Vec<Certificate> {
        self.tallies.iter().filter(|tally| tally.votes.len() >= QUORUM).cloned().collect()
    }
}

impl Cluster {
    pub(super) fn get_interceptor(&mut self) -> &mut Interceptor {
        self.releases.interceptor.get_or_insert_default()
    }

    /// Returns what `to` receives of a host's message.
    pub fn intercept_message(&mut self, from: PeerId, to: PeerId, encoded: Vec<u8>) -> Vec<u8> {
        let Some(interceptor) = &self.releases.interceptor else { return encoded };
        let liars = interceptor.strategy.map(|_| interceptor.liars.clone()).unwrap_or_default();
        let mut envelope = decode(&encoded).expect("a host's message decodes");
        let Envelope::V1 { message, .. } = &mut envelope;
        match message {
            Message::Release(batch) => batch.retain(|(about, message)| {
                let ReleaseMessage::Round(record_id, message) = message else { return true };
                self.observe_message(from, *about, *record_id, message);
                if let RoundMessage::Due(ballot) = *message
                    && liars.contains(&to)
                    && !liars.contains(&from)
                {
                    self.support_ballot(to, from, ballot);
                }
                let is_lost = self.get_interceptor().is_lost.as_ref();
                !(liars.contains(&from)
                    || liars.contains(&to)
                    || is_lost.is_some_and(|is_lost| is_lost(from, to, message)))
            }),
            Message::Contribution(contribution) | Message::DemandedSeal(contribution)
                if liars.contains(&from) =>
            {
                self.replace_evidence(from, contribution)
            }
            _ => return encoded,
        }
        encode(&envelope)
    }

    fn observe_message(
        &mut self,
        from: PeerId,
        about: ConfigurationId,
        record_id: RecordId,
        message: &RoundMessage,
    ) {
        if !self.releases.records.contains_key(&record_id) {
            return;
        }
        let (active, now) = (self.directory.get_configuration(about.shard), self.scheduler.now());
        let interceptor = self.get_interceptor();
        interceptor.configurations.entry(active.id).or_insert(active);
        match *message {
            _ if interceptor.liars.contains(&from) => {}
            RoundMessage::Vote(ballot, _) => self.count_vote(from, ballot),
            RoundMessage::Fired(..) if interceptor.fired.insert((record_id, about)) => {
                let Some(&envelope_hash) = interceptor.certified.get(&record_id) else {
                    return self.check_expectation(false, "a member fires only after 7 votes");
                };
                let event =
                    ReleaseEvent::Fired { envelope_hash, configuration_number: about.number };
                self.log_event(record_id, now, event);
            }
            _ => {}
        }
    }

    fn count_vote(&mut self, voter: PeerId, ballot: Ballot) {
        let interceptor = self.releases.interceptor.get_or_insert_default();
        let Interceptor { tallies, configurations, liars, certified, .. } = interceptor;
        // No member sent a round message while this configuration was active, so it has no quorum.
        let Some(configuration) = configurations.get(&ballot.configuration) else { return };
        let index = tallies.iter().position(|tally| tally.ballot == ballot).unwrap_or_else(|| {
            tallies.push(Certificate { ballot, votes: BTreeMap::new() });
            tallies.len() - 1
        });
        let votes = &mut tallies[index].votes;
        let was_certified = votes.len() >= QUORUM;
        for &peer_id in liars.iter().chain([&voter]) {
            if let Some(member_index) = configuration.find_member_index(peer_id) {
                let key = &self.peers[peer_id.0 as usize].identity_key;
                votes.entry(member_index).or_insert_with(|| ballot.sign(key));
            }
        }
        if !was_certified && votes.len() >= QUORUM {
            let hashes = &self.releases.records[&ballot.record_id].envelope_hashes;
            // The checker reports the default hash, of a version without a release.
            let envelope_hash =
                hashes.get(&(ballot.version, ballot.header_hash)).copied().unwrap_or_default();
            certified.insert(ballot.record_id, envelope_hash);
            let event = ReleaseEvent::Certified {
                envelope_hash,
                configuration_number: ballot.configuration.number,
            };
            self.log_event(ballot.record_id, self.scheduler.now(), event);
        }
    }

    /// Sends `to` what the strategy of `liar` says about `ballot`.
    pub(super) fn support_ballot(&mut self, liar: PeerId, to: PeerId, ballot: Ballot) {
        let vote = RoundMessage::Vote(ballot, ballot.sign(&self.get_peer(liar).identity_key));
        let strategy = self.get_interceptor().strategy;
        let messages = match strategy {
            Some(Strategy::VoteForAll(probability)) if self.rng.random_bool(probability) => {
                vec![RoundMessage::Due(ballot), vote, RoundMessage::Acknowledge]
            }
            Some(Strategy::VoteForAll(_) | Strategy::WithholdVotes) => {
                vec![RoundMessage::Due(ballot)]
            }
            Some(Strategy::Abstain) | None => return,
        };
        self.send_round_messages(liar, to, ballot, messages);
    }

    /// Sends `messages` about the record of `ballot`, in its shard's active configuration.
    pub(super) fn send_round_messages(
        &mut self,
        from: PeerId,
        to: PeerId,
        ballot: Ballot,
        messages: Vec<RoundMessage>,
    ) {
        let active = self.directory.get_configuration(ballot.configuration.shard).id;
        let address_message = |message| (active, ReleaseMessage::Round(ballot.record_id, message));
        let message = Message::Release(messages.into_iter().map(address_message).collect());
        self.send_message(
            from,
            to,
            encode(&Envelope::V1 { active, selection: Default::default(), message }),
        );
    }

    /// Hides every check-in, and shows only the certificates of earlier configurations.
    fn replace_evidence(&mut self, liar: PeerId, contribution: &mut Contribution) {
        let mut seal = contribution.signed.seal.clone();
        let certificates = self.get_interceptor().list_certificates().into_iter();
        let earlier =
            certificates.filter(|certificate| certificate.ballot.configuration < seal.source);
        contribution.evidence = earlier.map(Evidence::Certificate).collect();
        contribution.evidence.sort_by_cached_key(Evidence::compute_hash);
        seal.evidence_hashes = contribution.evidence.iter().map(Evidence::compute_hash).collect();
        contribution.signed =
            seal.sign(self.directory.network_id(), &self.get_peer(liar).identity_key);
    }
}
