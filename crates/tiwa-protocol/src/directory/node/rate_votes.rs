//! The votes on the link rate: guards vote on their demand, and relays on their missed ticks.
//!
//! A finding needs over half of a sample of its voters. The rate therefore follows the median guard,
//! and a minority can move it only as far as some honest guard would.

use std::{collections::BTreeMap, time::Duration};

use super::{Message, context::Context};
use crate::{
    directory::{Directory, Finding, LinkRate, PeerId, Role},
    time::MonotonicTime,
};

const SAMPLE_SIZE: usize = 64;
/// Voters repeat their votes every tick.
const VOTE_LIFETIME: Duration = Duration::from_millis(1200);
const MIN_VOTE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the peers whose votes on `finding` count.
fn list_voters(directory: &Directory, finding: Finding) -> Vec<PeerId> {
    let peers: Vec<_> = match finding {
        Finding::MissedTicks(_) => directory.iter_relays().collect(),
        _ => directory.iter_peers_with_role(Role::Guard).collect(),
    };
    let reachable = Vec::from_iter(peers.into_iter().filter(|(_, peer)| peer.is_reachable()));
    let stride = reachable.len().div_ceil(SAMPLE_SIZE).max(1);
    reachable.into_iter().step_by(stride).map(|(peer_id, _)| peer_id).collect()
}

/// Whether `vote` calls for at least the change that `finding` does.
fn is_supported(finding: Finding, vote: Finding) -> bool {
    match (finding, vote) {
        (Finding::HighDemand(rate), Finding::HighDemand(voted_rate)) => rate <= voted_rate,
        (Finding::LowDemand(rate), Finding::LowDemand(voted_rate)) => rate >= voted_rate,
        _ => finding == vote,
    }
}

/// This peer's own vote.
#[derive(Default)]
pub(super) struct RateVoter {
    vote: Option<(Finding, MonotonicTime)>,
}

impl RateVoter {
    /// Sends a call for a higher rate at once, since operations are waiting for it.
    pub fn set_vote(&mut self, context: &mut Context, vote: Finding) {
        let previous = self.vote.replace((vote, context.now));
        if matches!(vote, Finding::HighDemand(_))
            && !previous.is_some_and(|(previous, _)| is_supported(vote, previous))
        {
            self.handle_tick(context);
        }
    }

    pub fn clear_vote(&mut self) {
        self.vote = None;
    }

    /// Sends the vote only if it would change the rate, so a steady load sends nothing.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.vote.take_if(|&mut (_, set_at)| context.now > set_at + VOTE_LIFETIME);
        if let Some(((vote, _), own_id)) = self.vote.zip(context.get_own_peer_id())
            && context.next_epoch.evaluate_finding(vote).is_some()
            && list_voters(&context.directory, vote).contains(&own_id)
        {
            context.send_to_authorities(Message::RateVote(vote));
        }
    }
}

/// The votes that an authority has received.
#[derive(Default)]
pub(super) struct RateVotes {
    /// Each listed peer's latest vote, and when it arrived.
    votes: BTreeMap<PeerId, (Finding, MonotonicTime)>,
}

impl RateVotes {
    /// Returns whether to count the votes now. Otherwise the next tick does, which limits the work that
    /// one sender can cause.
    pub fn insert_vote(&mut self, sender: PeerId, vote: Finding, now: MonotonicTime) -> bool {
        let previous = self.votes.insert(sender, (vote, now));
        previous.is_none_or(|(previous, time)| previous != vote && now >= time + MIN_VOTE_INTERVAL)
    }

    /// Lists every finding with a majority, so that authorities whose votes differ still agree on one.
    pub fn list_findings(&mut self, context: &Context) -> Vec<Finding> {
        self.votes.retain(|_, &mut (_, received_at)| context.now <= received_at + VOTE_LIFETIME);
        if self.votes.is_empty() {
            return Vec::new();
        }
        let rates = || LinkRate::iter_steps().map(LinkRate::cells_per_s);
        let demands = rates().map(Finding::HighDemand).chain(rates().map(Finding::LowDemand));
        let missed_ticks = Finding::MissedTicks(context.directory.link_rate());
        let mut findings = Vec::new();
        for candidates in [Vec::from_iter(demands), vec![missed_ticks]] {
            let voters = list_voters(&context.directory, candidates[0]);
            let votes = Vec::from_iter(voters.iter().filter_map(|id| Some(self.votes.get(id)?.0)));
            findings.extend(candidates.into_iter().filter(|&finding| {
                2 * votes.iter().filter(|&&vote| is_supported(finding, vote)).count() > voters.len()
                    && context.next_epoch.evaluate_finding(finding).is_some()
            }));
        }
        findings
    }
}
