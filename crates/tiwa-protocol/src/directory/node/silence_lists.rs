//! The exchange of the authorities' lists of silent peers, with a large core.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Message, context::Context};
use crate::{
    directory::{Entry, PeerId, SilenceList, silence_list::MAX_LISTED_PEERS},
    time::MonotonicTime,
};

/// An unchanged list is signed again at this interval, so that it does not expire.
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SilenceLists {
    /// Each authority's latest list, unless it was empty.
    lists: BTreeMap<PeerId, SilenceList>,
    sent_peer_ids: BTreeSet<PeerId>,
    sent_at: MonotonicTime,
}

impl SilenceLists {
    /// Sends the first of the `silent_peers`, which are in ID order. A peer that has answered is thereby
    /// withdrawn.
    pub fn send_list(&mut self, context: &mut Context, silent_peers: Vec<PeerId>) {
        let peer_ids = BTreeSet::from_iter(silent_peers.into_iter().take(MAX_LISTED_PEERS));
        if peer_ids != self.sent_peer_ids
            || (!peer_ids.is_empty() && context.now >= self.sent_at + REPEAT_INTERVAL)
        {
            (self.sent_peer_ids, self.sent_at) = (peer_ids.clone(), context.now);
            let list = SilenceList::sign(&context.directory, peer_ids, &context.identity_key);
            context.send_to_authorities(Message::Silences(list));
        }
    }

    /// Returns the entry of all valid lists, if they are a quorum.
    pub fn insert_list(
        &mut self,
        context: &mut Context,
        authority: PeerId,
        list: SilenceList,
    ) -> Option<Entry> {
        self.lists.insert(authority, list);
        self.lists.retain(|&authority, list| {
            let cache = &mut context.signature_cache;
            !list.peer_ids.is_empty()
                && context.next_epoch.validate_silence_list(authority, list, cache).is_ok()
        });
        let quorum = context.directory.get_authorities().get_quorum();
        (self.lists.len() >= quorum).then(|| Entry::Silences(self.lists.clone()))
    }
}
