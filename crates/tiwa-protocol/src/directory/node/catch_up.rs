//! The check that an authority passes before it votes, because its disk may be old or empty.

use std::collections::BTreeMap;

use tiwa_crypto::hash::Digest;

use super::{Message, Vote, context::Context, vote_store::MAX_VOTES_PER_MESSAGE};
use crate::directory::{Ballot, Directory, PeerId};

pub(super) struct CatchUp {
    peer_id: PeerId,
    nonce: Digest,
    /// The epoch of each other authority when it answered `nonce`.
    reported_epochs: BTreeMap<PeerId, u64>,
    /// This authority's own votes, as the others returned them.
    recovered_votes: BTreeMap<Ballot, Vote>,
    is_complete: bool,
}

impl CatchUp {
    pub fn new(context: &mut Context, peer_id: PeerId) -> Self {
        let catch_up = Self {
            peer_id,
            nonce: context.generate_nonce(),
            reported_epochs: BTreeMap::new(),
            recovered_votes: BTreeMap::new(),
            is_complete: false,
        };
        catch_up.send_requests(context, |_| true);
        catch_up
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Asks the selected authorities that have not answered.
    pub fn send_requests(&self, context: &mut Context, is_selected: impl Fn(PeerId) -> bool) {
        if !self.is_complete {
            let directory = context.directory.clone();
            let peer_ids = directory.get_authorities().members.keys().copied().filter(|&id| {
                id != self.peer_id && !self.reported_epochs.contains_key(&id) && is_selected(id)
            });
            context.send_to_peers(peer_ids, Message::CatchUpRequest(self.nonce));
        }
    }

    pub fn handle_reply(
        &mut self,
        directory: &Directory,
        sender: PeerId,
        sender_epoch: u64,
        nonce: Digest,
        votes: Vec<Vote>,
    ) {
        if nonce != self.nonce || self.reported_epochs.contains_key(&sender) {
            return;
        }
        self.reported_epochs.insert(sender, sender_epoch);
        let (network_id, authorities) = (directory.network_id(), directory.get_authorities());
        for vote in votes.into_iter().take(MAX_VOTES_PER_MESSAGE) {
            if vote.voter == self.peer_id
                && vote.ballot.verify(network_id, authorities, vote.voter, &vote.signature).is_ok()
            {
                self.recovered_votes.insert(vote.ballot, vote);
            }
        }
    }

    /// Completes once a quorum, this authority included, was not ahead of `directory`. Returns the
    /// recovered votes on the next epoch.
    pub fn update_progress(&mut self, directory: &Directory) -> Vec<Vote> {
        let authorities = directory.get_authorities();
        self.reported_epochs.retain(|&peer_id, _| authorities.contains(peer_id));
        let reached = self.reported_epochs.values().filter(|&&epoch| epoch <= directory.epoch());
        self.is_complete |= reached.count() + 1 >= authorities.get_quorum();
        let next_epoch = directory.epoch() + 1;
        self.recovered_votes
            .extract_if(.., |ballot, _| self.is_complete && ballot.epoch <= next_epoch)
            .filter_map(|(ballot, vote)| (ballot.epoch == next_epoch).then_some(vote))
            .collect()
    }
}
