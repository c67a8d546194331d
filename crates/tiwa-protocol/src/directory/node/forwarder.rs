//! A relay passes its children's entries to the authorities, so that they open no connection.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::encoding::encode;

use super::{Message, context::Context};
use crate::{
    directory::{Entry, PeerId, Statement, StatementKind},
    rate_limit::{RateLimit, TokenBucket},
};

/// 15 activations a second. All children together stay within the relay's own limit at an authority.
const CHILD_LIMIT: RateLimit = RateLimit { bytes_per_s: 8 << 10, burst: Duration::from_secs(4) };
/// A longer list goes to the contacts directly.
const MAX_FORWARDED_ENTRIES: usize = 32;

/// Whether `entries` may go through a parent. Only these kinds come from most peers at once.
pub(super) fn is_forwardable(entries: &[Entry]) -> bool {
    entries.len() <= MAX_FORWARDED_ENTRIES
        && entries.iter().all(|entry| {
            matches!(
                entry,
                Entry::Activation(_)
                    | Entry::Statement(Statement { kind: StatementKind::Resume, .. })
            )
        })
}

#[derive(Default)]
pub(super) struct Forwarder {
    buckets: BTreeMap<PeerId, TokenBucket>,
}

impl Forwarder {
    /// The authorities validate the entries, and the child repeats them.
    pub fn forward_entries(&mut self, context: &mut Context, sender: PeerId, entries: Vec<Entry>) {
        let now = context.now;
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
        if is_forwardable(&entries)
            && (context.tree.children.contains(&sender)
                || context.tree.backup_children.contains(&sender))
            && let bucket = self.buckets.entry(sender).or_default()
            && !bucket.is_empty(CHILD_LIMIT, now)
        {
            bucket.consume_bytes(encode(&entries).len(), CHILD_LIMIT, now);
            context.send_to_authorities(Message::SubmitToAll(entries));
        }
    }
}
