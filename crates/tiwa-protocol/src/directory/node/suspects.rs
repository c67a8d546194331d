//! Combines the reports of silence that different authorities received as contacts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Message, context::Context, detector::MIN_REPORTING_GROUPS};
use crate::{
    directory::{GroupId, PeerId},
    time::MonotonicTime,
};

/// Keeps a list within one message.
const MAX_SUSPECTS_PER_MESSAGE: usize = 8192;
const LIST_LIFETIME: Duration = Duration::from_secs(2);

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

    /// Lists the peers that enough groups report. Reports are unsigned, so a peer also has to be on
    /// the list of an honest authority.
    pub fn list_reported_peers(&mut self, context: &Context) -> Vec<PeerId> {
        self.0.retain(|_, (received_at, _)| context.now <= *received_at + LIST_LIFETIME);
        let mut tallies = BTreeMap::<PeerId, (usize, BTreeSet<GroupId>)>::new();
        for (&peer_id, groups) in self.0.values().flat_map(|(_, list)| list) {
            let (authority_count, all_groups) = tallies.entry(peer_id).or_default();
            *authority_count += 1;
            all_groups.extend(groups);
        }
        let honest_threshold = context.directory.get_authorities().get_honest_threshold();
        tallies.retain(|_, (authority_count, groups)| {
            *authority_count >= honest_threshold && groups.len() >= MIN_REPORTING_GROUPS
        });
        tallies.into_keys().collect()
    }
}
