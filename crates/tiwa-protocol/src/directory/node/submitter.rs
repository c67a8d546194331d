//! Sends this peer's statements and the driver's entries to the authorities until they are included.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use tiwa_crypto::onion::OnionPublicKey;

use super::{
    Message, NodeConfig,
    context::Context,
    forwarder::is_forwardable,
    message::{PayloadBudget, take_payload},
};
use crate::{
    directory::{
        Credential, DrainReason, Entry, EntryError, JoinTicket, PeerId, PeerStatus, Statement,
        StatementKind,
    },
    time::MonotonicTime,
};

const MAX_PENDING_ENTRIES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(700);
/// Longer than an inclusion takes in a large network, where each retry opens two connections.
const RELAYED_RETRY_STEP: Duration = Duration::from_secs(3);
const MAX_RELAYED_RETRY_INTERVAL: Duration = Duration::from_secs(12);
/// With a large core, an entry is repeated only after this many epochs that had room for it, or after
/// [`BACKLOG_TIMEOUT`]. Repeats would otherwise grow with the backlog that delays it.
const MISSED_EPOCH_COUNT: u64 = 2;
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(20);
/// An epoch that changes this many rows may have been full.
const FULL_EPOCH_ROW_COUNT: usize = 600;
/// The attempts that go through a parent in the tree.
const FORWARDED_ATTEMPT_COUNT: u32 = 2;
const MAX_TRACKED_ONION_KEYS: usize = 64;
/// Longer than a restart of the first issuer. Each promotion divides the users by voucher key.
const ISSUER_PROMOTION_DELAY_MS: u64 = 30_000;

/// This process's standing in its latest directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// The announcement is waiting for an epoch. A removed peer returns to this state.
    Announcing,
    /// The announcement is invalid in the latest directory. It is retried after each epoch.
    Refused(EntryError),
    /// The directory lists this process.
    Announced {
        /// The peer's ID.
        peer_id: PeerId,
        /// This process serves only the seats of this incarnation.
        incarnation: u32,
    },
    /// Another process has announced itself with the same identity key. This one should stop.
    Superseded,
    /// The peer asked to leave or its group was expelled, and it is removed.
    Departed,
}

/// The next transmission of an entry.
#[derive(Clone, Copy, Default)]
struct Retry {
    due_at: MonotonicTime,
    attempt_index: u32,
    /// The epochs with room since the last transmission.
    missed_epoch_count: u64,
}

pub(super) struct Submitter {
    /// The peer announces itself once its IP address is specified.
    pub address: SocketAddr,
    credential: Option<Credential>,
    join_ticket: Option<JoinTicket>,
    /// This process's keys from the listed one onwards. The last one is to be listed.
    onion_keys: Vec<OnionPublicKey>,
    pub is_leaving: bool,
    /// `None` until the driver has measured the store.
    pub is_store_full: Option<bool>,
    pub refuses_to_relay: Option<bool>,
    pub is_disk_overloaded: bool,
    /// `None` until the driver has opened an overlay link, or has failed to for long enough.
    pub has_link_outage: Option<bool>,
    /// `None` until the driver has checked the issuer's files.
    pub is_issuer_failed: Option<bool>,
    /// The generation of vouchers for which the issuer's ledger is full.
    pub full_generation: Option<u32>,
    /// The log time since which this peer has signed in place of the first issuer.
    active_standby_since_ms: Option<u64>,
    pub membership: Membership,
    was_announced: bool,
    statement: Option<Statement>,
    statement_retry: Retry,
    unsent_entries: VecDeque<Entry>,
    /// In order of their last transmission.
    sent_entries: Vec<(Retry, Entry)>,
}

impl Submitter {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            address: config.address,
            credential: config.credential,
            join_ticket: config.join_ticket,
            onion_keys: vec![config.onion_key],
            is_leaving: false,
            is_store_full: None,
            refuses_to_relay: None,
            is_disk_overloaded: false,
            has_link_outage: None,
            is_issuer_failed: None,
            full_generation: None,
            active_standby_since_ms: None,
            membership: Membership::Announcing,
            was_announced: false,
            statement: None,
            statement_retry: Retry::default(),
            unsent_entries: VecDeque::new(),
            sent_entries: Vec::new(),
        }
    }

    /// Whether an epoch that was decided after this process started has arrived.
    pub fn was_announced(&self) -> bool {
        self.was_announced
    }

    pub fn set_onion_key(&mut self, onion_key: OnionPublicKey) {
        if self.onion_keys.len() == MAX_TRACKED_ONION_KEYS {
            self.onion_keys.remove(MAX_TRACKED_ONION_KEYS / 2);
        }
        self.onion_keys.push(onion_key);
    }

    pub fn submit_entry(&mut self, context: &mut Context, entry: Entry) -> Result<(), EntryError> {
        context.validate_entry(&entry)?;
        let sent_entries = self.sent_entries.iter().map(|(_, entry)| entry);
        if sent_entries.chain(&self.unsent_entries).all(|pending| *pending != entry) {
            if self.unsent_entries.len() + self.sent_entries.len() == MAX_PENDING_ENTRIES {
                return Err(EntryError::QueueFull);
            }
            self.unsent_entries.push_back(entry);
        }
        Ok(())
    }

    /// Sends one message of new entries.
    pub fn flush_entries(&mut self, context: &mut Context) {
        let entries = take_payload(&mut self.unsent_entries);
        if !entries.is_empty() {
            self.send_entries(context, entries, 0);
        }
    }

    /// Repeats the statement, and at most one message of entries.
    pub fn handle_tick(&mut self, context: &mut Context) {
        if !context.is_relaying_required() || context.now >= self.statement_retry.due_at {
            self.send_statement(context, self.statement_retry.attempt_index);
        }
        let mut budget = PayloadBudget::default();
        let is_due = |(retry, entry): &mut (Retry, Entry)| {
            let may_be_queued = retry.missed_epoch_count < MISSED_EPOCH_COUNT
                && matches!(entry, Entry::Activation(_))
                && context.directory.has_large_core();
            let delay = if may_be_queued { BACKLOG_TIMEOUT } else { Duration::ZERO };
            context.now >= retry.due_at + delay && budget.add_entry(entry)
        };
        let (retries, entries): (Vec<_>, Vec<_>) = self.sent_entries.extract_if(.., is_due).unzip();
        if let Some(attempt_index) = retries.iter().map(|retry| retry.attempt_index).max() {
            self.send_entries(context, entries, attempt_index);
        }
    }

    pub fn handle_epoch(&mut self, context: &mut Context, previous_epoch: u64) {
        self.sent_entries.retain(|(_, entry)| context.validate_entry(entry).is_ok());
        if !self.sent_entries.is_empty() {
            let (directory, first_epoch) = (&context.directory, previous_epoch + 1);
            let row_count = directory.shards.iter_modified(first_epoch).count()
                + directory.peers.iter_modified(first_epoch).count();
            let full_count = (row_count / FULL_EPOCH_ROW_COUNT) as u64;
            let missed_count = (directory.epoch() - previous_epoch).saturating_sub(full_count);
            for (retry, _) in &mut self.sent_entries {
                retry.missed_epoch_count += missed_count;
            }
        }
        self.update_statement(context);
    }

    /// Signs and sends a new statement, unless the pending one is still valid and required.
    pub fn update_statement(&mut self, context: &mut Context) {
        let required_kind = self.update_membership(context);
        self.statement.take_if(|pending| {
            Some(pending.kind) != required_kind
                || context.validate_entry(&Entry::Statement(pending.clone())).is_err()
        });
        if let (None, Some(kind)) = (&self.statement, required_kind) {
            let statement = Statement::sign(&context.directory, kind, &context.identity_key);
            match context.validate_entry(&Entry::Statement(statement.clone())) {
                Ok(()) => self.statement = Some(statement),
                Err(error) => self.handle_refusal(context, error),
            }
            self.send_statement(context, 0);
        }
    }

    /// Sets the membership after `error`, and distinguishes the refusals that are permanent.
    fn handle_refusal(&mut self, context: &Context, error: EntryError) {
        let (directory, key) = (&context.directory, context.identity_key.verifying_key());
        let own_group = self.credential.map(|credential| credential.group);
        self.membership = match (error, own_group) {
            // The group was expelled while this peer was down.
            (EntryError::UnknownGroup(_), _) if directory.find_known_peer(&key).is_some() => {
                self.is_leaving = true;
                Membership::Departed
            }
            // The replacement of a group's key voids a credential.
            (EntryError::UnknownPeer, Some(group)) if directory.is_revoked(group, key) => {
                Membership::Refused(EntryError::Revoked)
            }
            (EntryError::UnknownPeer, Some(group)) => {
                Membership::Refused(directory.get_group(group).err().unwrap_or(error))
            }
            // The genesis lists no delegate.
            (EntryError::InvalidJoinCode, _) if directory.epoch() == 0 => Membership::Announcing,
            _ => Membership::Refused(error),
        };
    }

    /// Returns the statement that the directory lacks.
    fn update_membership(&mut self, context: &Context) -> Option<StatementKind> {
        let onion_key = self.onion_keys[self.onion_keys.len() - 1];
        let listing = context.directory.find_peer(&context.identity_key.verifying_key());
        let listing = listing.filter(|(_, peer)| peer.status != PeerStatus::Removed);
        let standby_since_ms = self.active_standby_since_ms.take();
        if let Some((peer_id, peer)) = listing
            && let Some(index) = self.onion_keys.iter().position(|&key| peer.onion_key == Some(key))
        {
            self.onion_keys.drain(..index);
            self.was_announced = true;
            // A revocation, an expulsion or an earlier process may have started the departure.
            self.is_leaving |= peer.drain == Some(DrainReason::Departure);
            self.membership = Membership::Announced { peer_id, incarnation: peer.incarnation };
            // No circuit ends at an issuer without links.
            let changed_issuer_state = (self.is_issuer_failed)
                .map(|is_failed| is_failed || self.has_link_outage == Some(true))
                .map(|is_failed| is_failed && context.directory.is_issuer(&peer.identity_key))
                .filter(|&is_failed| is_failed != context.directory.is_issuer_failed(peer_id));
            let log_time_ms = context.directory.log_time_ms();
            self.active_standby_since_ms = (context.directory.is_active_standby(peer_id))
                .then(|| standby_since_ms.unwrap_or(log_time_ms));
            let is_promotion_due = (self.active_standby_since_ms)
                .is_some_and(|since_ms| log_time_ms >= since_ms + ISSUER_PROMOTION_DELAY_MS);
            let changed_link_state = (self.has_link_outage)
                .filter(|&has_outage| context.next_epoch.may_set_link_outage(peer_id, has_outage));
            return if peer.address != self.address {
                Some(StatementKind::SetAddress(self.address))
            } else if peer.status == PeerStatus::Silent {
                Some(StatementKind::Resume)
            } else if self.is_leaving && peer.drain != Some(DrainReason::Departure) {
                Some(StatementKind::Leave)
            } else if let Some(is_failed) = changed_issuer_state {
                Some(StatementKind::SetIssuerFailed(is_failed))
            } else if peer.onion_key != Some(onion_key) {
                Some(StatementKind::RotateOnionKey(onion_key))
            } else if is_promotion_due {
                Some(StatementKind::PromoteIssuer)
            } else if let Some(number) = self.full_generation
                && context.next_epoch.may_end_generation(&peer.identity_key, number)
            {
                Some(StatementKind::EndVoucherGeneration(number))
            } else if let Some(has_outage) = changed_link_state {
                Some(StatementKind::SetLinkOutage(has_outage))
            } else if let Some(is_refusing) = self.refuses_to_relay
                && context.next_epoch.may_set_relay_refusal(peer_id, is_refusing)
            {
                Some(StatementKind::SetRelayRefusal(is_refusing))
            } else if self.is_disk_overloaded && context.next_epoch.may_shed_seats(peer_id) {
                Some(StatementKind::ShedSeats)
            } else {
                (self.is_store_full)
                    .filter(|&is_full| context.next_epoch.may_set_store_full(peer_id, is_full))
                    .map(StatementKind::SetStoreFull)
            };
        }
        self.membership = match listing {
            Some(_) if self.was_announced => Membership::Superseded,
            None if self.is_leaving => Membership::Departed,
            _ => Membership::Announcing,
        };
        let (address, credential) = (self.address, self.credential);
        let announcement = match self.join_ticket.filter(|_| credential.is_none()) {
            Some(ticket) => StatementKind::AnnounceWithTicket(onion_key, address, ticket),
            None => StatementKind::Announce { onion_key, address, credential },
        };
        (self.membership == Membership::Announcing && !address.ip().is_unspecified())
            .then_some(announcement)
    }

    fn send_statement(&mut self, context: &mut Context, attempt_index: u32) {
        if let Some(statement) = self.statement.clone() {
            let entries = vec![Entry::Statement(statement)];
            self.statement_retry = send_submission(context, entries, attempt_index);
        }
    }

    fn send_entries(&mut self, context: &mut Context, entries: Vec<Entry>, attempt_index: u32) {
        let retry = send_submission(context, entries.clone(), attempt_index);
        self.sent_entries.extend(entries.into_iter().map(|entry| (retry, entry)));
    }
}

fn send_submission(context: &mut Context, entries: Vec<Entry>, attempt_index: u32) -> Retry {
    let parents = &context.tree.parents;
    let is_forwardable = attempt_index < FORWARDED_ATTEMPT_COUNT && is_forwardable(&entries);
    if is_forwardable && context.directory.has_large_core() && context.is_relay() {
        context.send_to_authorities(Message::SubmitToAll(entries));
    } else if is_forwardable && !parents.is_empty() {
        // A silent peer has 8 s to resume, which leaves no time for a second attempt.
        let parent_count = if matches!(entries[..], [Entry::Statement(_)]) { 2 } else { 1 };
        let parents = parents.iter().cycle().skip(attempt_index as usize).take(parent_count);
        context.send_to_peers(Vec::from_iter(parents.copied()), Message::Submit(entries));
    } else {
        context.send_to_contacts(attempt_index, Message::Submit(entries));
    }
    let attempt_index = attempt_index.saturating_add(1);
    let interval = match context.is_relaying_required() {
        true => (RELAYED_RETRY_STEP * attempt_index).min(MAX_RELAYED_RETRY_INTERVAL),
        false => RETRY_INTERVAL,
    };
    Retry { due_at: context.now + interval, attempt_index, missed_epoch_count: 0 }
}
