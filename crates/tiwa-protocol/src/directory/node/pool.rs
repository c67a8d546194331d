//! The valid entries that an authority holds for the next epochs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use tiwa_crypto::signature::VerifyingKey;

use super::{
    Block, ClockReading, Message,
    compact_proposal::{EntryName, compute_entry_name},
    context::Context,
    message::{PayloadBudget, take_payload},
};
use crate::{
    directory::{Entry, EntryError, Finding, GroupId, PeerId},
    placement::ShardId,
    rate_limit::{RateLimit, TokenBucket},
    time::MonotonicTime,
};

const MAX_POOLED_ENTRIES: usize = 8192;
/// About the activations of one block.
const BACKLOG_ENTRY_COUNT: usize = 700;
/// With [`STATEMENT_COST`], allows a peer a burst of 32 statements and then one in 10 s.
const STATEMENT_LIMIT: RateLimit = RateLimit { bytes_per_s: 1, burst: Duration::from_secs(320) };
const STATEMENT_COST: usize = 10;

/// Entries with the same subject exclude each other, so the pool keeps only the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Rollback,
    Finding(Finding),
    Silences,
    Parameters,
    Peer(VerifyingKey),
    /// A group's own entries enter one at a time, so that it cannot fill the pool.
    Group(GroupId),
    /// Apart from [`Self::Group`], so that a delegate cannot delay its own removal.
    RevokedCode(GroupId),
    Shard(ShardId),
}

/// Who sent an entry to this authority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EntrySource {
    /// It, or a relay, has sent the entry to every other authority too.
    Authority,
    Submitter,
}

struct PooledEntry {
    entry: Entry,
    name: EntryName,
    received_at: MonotonicTime,
    /// Whether the entry's submitter is connected to this authority.
    has_submitter: bool,
}

#[derive(Default)]
pub(super) struct EntryPool {
    entries: BTreeMap<Subject, PooledEntry>,
    unrelayed_entries: VecDeque<Entry>,
    /// Entries from submitters that are an epoch ahead. They are validated once more.
    premature_entries: Vec<(Entry, EntrySource)>,
    premature_budget: PayloadBudget,
    statement_buckets: BTreeMap<VerifyingKey, TokenBucket>,
}

impl EntryPool {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_verdict(&self, finding: Finding) -> bool {
        self.entries.contains_key(&Subject::Finding(finding))
    }

    /// Replaces the entry of the authorities' lists of silent peers.
    pub fn set_silences(&mut self, context: &mut Context, entry: Option<Entry>) {
        self.entries.remove(&Subject::Silences);
        entry.into_iter().for_each(|it| self.insert_entry(context, it, EntrySource::Authority));
    }

    pub fn index_entries(&self) -> BTreeMap<EntryName, &Entry> {
        self.entries.values().map(|pooled| (pooled.name, &pooled.entry)).collect()
    }

    /// Lists the entries that have arrived within `duration`.
    pub fn list_recent_entries(
        &self,
        duration: Duration,
        now: MonotonicTime,
    ) -> BTreeSet<EntryName> {
        let recent = self.entries.values().filter(|pooled| now < pooled.received_at + duration);
        recent.map(|pooled| pooled.name).collect()
    }

    pub fn insert_entry(&mut self, context: &mut Context, entry: Entry, source: EntrySource) {
        let subject = match &entry {
            Entry::Statement(statement) => Subject::Peer(statement.identity_key),
            Entry::Activation(activation) => {
                Subject::Shard(activation.proposal.configuration.shard)
            }
            Entry::Verdict(verdict) => Subject::Finding(verdict.finding),
            Entry::Silences(_) => Subject::Silences,
            Entry::GroupDecision(_) => Subject::Parameters,
            Entry::Revocation(revocation) => Subject::Group(revocation.group),
            Entry::Designation(designation) => Subject::Group(designation.group()),
            Entry::StableAddresses(addresses) => Subject::Group(addresses.group()),
            Entry::Delegates(list) => Subject::Group(list.group),
            Entry::CodeRevocation(revocation) => Subject::RevokedCode(revocation.group),
            Entry::Rollback(_) | Entry::LostCheckpoint(_) => Subject::Rollback,
        };
        let has_submitter = source == EntrySource::Submitter;
        let must_relay = has_submitter && context.is_relaying_required();
        let has_backlog = self.entries.len() > BACKLOG_ENTRY_COUNT;
        if let Some(pooled) = self.entries.get_mut(&subject) {
            // A faulty contact may have relayed it to this authority alone. With a backlog, its turn as
            // the proposer comes soon enough.
            if must_relay && !pooled.has_submitter && !has_backlog {
                self.unrelayed_entries.push_back(pooled.entry.clone());
            }
            pooled.has_submitter |= has_submitter;
            return;
        }
        // Activations may fill only half the pool, so a mass repair blocks no announcement.
        let capacity =
            MAX_POOLED_ENTRIES / if matches!(subject, Subject::Shard(_)) { 2 } else { 1 };
        if self.entries.len() >= capacity {
            return;
        }
        if let Subject::Peer(key) = subject
            && let Some(bucket) = self.statement_buckets.get(&key)
            && bucket.is_empty(STATEMENT_LIMIT, context.now)
        {
            return;
        }
        match context.validate_entry(&entry) {
            Ok(()) => {
                if must_relay {
                    self.unrelayed_entries.push_back(entry.clone());
                }
                let name = compute_entry_name(&entry);
                let pooled = PooledEntry { entry, name, received_at: context.now, has_submitter };
                self.entries.insert(subject, pooled);
            }
            Err(EntryError::Premature) if self.premature_budget.add_entry(&entry) => {
                self.premature_entries.push((entry, source));
            }
            Err(_) => {}
        }
    }

    /// Sends the other authorities one message of the entries that submitters sent to this one.
    pub fn relay_entries(&mut self, context: &mut Context) {
        let entries = take_payload(&mut self.unrelayed_entries);
        if !entries.is_empty() {
            context.send_to_authorities(Message::Submit(entries));
        }
    }

    /// Drops the entries that the new epoch included or invalidated.
    pub fn handle_epoch(&mut self, context: &mut Context) {
        self.statement_buckets.retain(|_, bucket| !bucket.is_full(context.now));
        self.entries.retain(|subject, PooledEntry { entry, has_submitter, .. }| {
            let is_valid = context.validate_entry(entry).is_ok();
            if let (false, &Subject::Peer(key)) = (is_valid, subject) {
                let bucket = self.statement_buckets.entry(key).or_default();
                bucket.consume_bytes(STATEMENT_COST, STATEMENT_LIMIT, context.now);
                // A joining or returning peer has no link on which the flood could reach it.
                context.send_message(has_submitter.then_some(key), Message::Status);
            }
            is_valid
        });
        for (entry, source) in mem::take(&mut self.premature_entries) {
            self.insert_entry(context, entry, source);
        }
        self.premature_entries.clear();
        self.premature_budget = PayloadBudget::default();
    }

    /// Fills a block in order of arrival, with activations last.
    pub fn build_block(
        &self,
        context: &mut Context,
        clock_readings: BTreeMap<PeerId, ClockReading>,
    ) -> Block {
        let mut block = Block { clock_readings, entries: Vec::new() };
        let mut next_epoch = context.directory.begin_epoch(block.compute_median_time_ms());
        let mut entries: Vec<_> = self.entries.values().collect();
        entries.sort_by_key(|PooledEntry { entry, received_at, .. }| {
            (matches!(entry, Entry::Activation(_)), received_at)
        });
        let mut budget = PayloadBudget::for_block(&context.directory);
        let entries = entries.into_iter().map(|pooled| &pooled.entry);
        for entry in entries.take_while(|entry| budget.add_entry(entry)) {
            if next_epoch.apply_entry(entry, &mut context.signature_cache).is_ok() {
                block.entries.push(entry.clone());
            }
        }
        block
    }
}
