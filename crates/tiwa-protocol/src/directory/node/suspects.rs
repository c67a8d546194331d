//! Combines the reports of silence that different authorities received as contacts.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Message, context::Context, detector::MIN_REPORTING_GROUPS, report_pacer::REPORT_LIFETIME,
};
use crate::{
    directory::{GroupId, PeerId},
    time::MonotonicTime,
};

/// Keeps a list within one message.
const MAX_SUSPECTS_PER_MESSAGE: usize = 8192;

/// Peers that were reported silent, each with up to 3 groups of its reporters.
pub(super) type SuspectList = BTreeMap<PeerId, BTreeSet<GroupId>>;

/// Each authority's latest list, and when it arrived.
#[derive(Default)]
pub(super) struct RelayedSuspects(BTreeMap<PeerId, (MonotonicTime, SuspectList)>);

pub(super) fn relay_suspects(
    context: &mut Context,
    suspects: impl IntoIterator<Item = (PeerId, BTreeSet<GroupId>)>,
) {
    let list: SuspectList = suspects.into_iter().take(MAX_SUSPECTS_PER_MESSAGE).collect();
    if !list.is_empty() && context.is_relaying_required() {
        context.send_to_authorities(Message::Suspects(list));
    }
}

impl RelayedSuspects {
    pub fn insert_list(&mut self, authority: PeerId, list: SuspectList, now: MonotonicTime) {
        if list.len() <= MAX_SUSPECTS_PER_MESSAGE
            && list.values().all(|groups| groups.len() <= MIN_REPORTING_GROUPS)
        {
            self.0.insert(authority, (now, list));
        }
    }

    /// Iterates over the peers in any authority's list.
    pub fn iter_suspects(&self) -> impl Iterator<Item = PeerId> {
        self.0.values().flat_map(|(_, list)| list.keys().copied())
    }

    /// Lists the peers that 3 groups report, whichever authorities are faulty.
    pub fn list_reported_peers(&mut self, context: &Context) -> Vec<PeerId> {
        self.0.retain(|_, (received_at, _)| context.now <= *received_at + REPORT_LIFETIME);
        let mut claims = BTreeMap::<PeerId, Vec<&BTreeSet<GroupId>>>::new();
        for (&peer_id, groups) in self.0.values().flat_map(|(_, list)| list) {
            claims.entry(peer_id).or_default().push(groups);
        }
        let honest_threshold = context.directory.get_authorities().get_honest_threshold();
        claims.retain(|_, claims| has_three_groups(claims, honest_threshold));
        claims.into_keys().collect()
    }
}

/// Reports are unsigned, so a faulty authority can claim any groups. For each two groups that may
/// collude, `honest_threshold` of the authorities' `claims` must therefore name a third.
fn has_three_groups(claims: &[&BTreeSet<GroupId>], honest_threshold: usize) -> bool {
    let groups: BTreeSet<_> = claims.iter().copied().flatten().copied().collect();
    let has_third_group = |pair: [GroupId; 2]| {
        let others = claims.iter().filter(|claim| claim.iter().any(|group| !pair.contains(group)));
        others.count() >= honest_threshold
    };
    !groups.is_empty()
        && groups
            .iter()
            .all(|&first| groups.range(first..).all(|&second| has_third_group([first, second])))
}
