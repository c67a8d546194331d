//! Sends this peer's statements and the driver's entries to the authorities until they are included.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use tiwa_crypto::onion::OnionPublicKey;

use super::{Message, NodeConfig, context::Context, message::PayloadBudget};
use crate::{
    directory::{
        Credential, DrainReason, Entry, EntryError, PeerId, PeerStatus, Statement, StatementKind,
    },
    time::MonotonicTime,
};

const MAX_PENDING_ENTRIES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(700);
const MAX_TRACKED_ONION_KEYS: usize = 64;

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
    /// The peer asked to leave, and is removed.
    Departed,
}

pub(super) struct Submitter {
    address: SocketAddr,
    credential: Option<Credential>,
    /// This process's keys from the listed one onwards. The last one is to be listed.
    onion_keys: Vec<OnionPublicKey>,
    pub is_leaving: bool,
    pub membership: Membership,
    was_announced: bool,
    statement: Option<Statement>,
    unsent_entries: VecDeque<Entry>,
    /// In order of their last transmission.
    sent_entries: VecDeque<(MonotonicTime, Entry)>,
}

impl Submitter {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            address: config.address,
            credential: config.credential,
            onion_keys: vec![config.onion_key],
            is_leaving: false,
            membership: Membership::Announcing,
            was_announced: false,
            statement: None,
            unsent_entries: VecDeque::new(),
            sent_entries: VecDeque::new(),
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
        let mut budget = PayloadBudget::default();
        let count = self.unsent_entries.iter().take_while(|entry| budget.add_entry(entry)).count();
        let entries = self.unsent_entries.drain(..count).collect();
        self.send_entries(context, entries);
    }

    /// Repeats the statement, and at most one message of entries.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.send_statement(context);
        let mut budget = PayloadBudget::default();
        let due = self.sent_entries.iter().take_while(|(sent_at, entry)| {
            *sent_at + RETRY_INTERVAL <= context.now && budget.add_entry(entry)
        });
        let entries = self.sent_entries.drain(..due.count()).map(|(_, entry)| entry).collect();
        self.send_entries(context, entries);
    }

    pub fn handle_epoch(&mut self, context: &mut Context) {
        self.sent_entries.retain(|(_, entry)| context.validate_entry(entry).is_ok());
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
                Err(error) => self.membership = Membership::Refused(error),
            }
            self.send_statement(context);
        }
    }

    /// Returns the statement that the directory lacks.
    fn update_membership(&mut self, context: &Context) -> Option<StatementKind> {
        let onion_key = self.onion_keys[self.onion_keys.len() - 1];
        let listing = context.directory.find_peer(&context.identity_key.verifying_key());
        let listing = listing.filter(|(_, peer)| peer.status != PeerStatus::Removed);
        if let Some((peer_id, peer)) = listing
            && let Some(index) = self.onion_keys.iter().position(|&key| peer.onion_key == Some(key))
        {
            self.onion_keys.drain(..index);
            self.was_announced = true;
            // A revocation, an expulsion or an earlier process may have started the departure.
            self.is_leaving |= peer.drain == Some(DrainReason::Departure);
            self.membership = Membership::Announced { peer_id, incarnation: peer.incarnation };
            return if peer.status == PeerStatus::Silent {
                Some(StatementKind::Resume)
            } else if self.is_leaving && peer.drain != Some(DrainReason::Departure) {
                Some(StatementKind::Leave)
            } else {
                (peer.onion_key != Some(onion_key))
                    .then_some(StatementKind::RotateOnionKey(onion_key))
            };
        }
        self.membership = match listing {
            Some(_) if self.was_announced => Membership::Superseded,
            None if self.is_leaving => Membership::Departed,
            _ => Membership::Announcing,
        };
        let (address, credential) = (self.address, self.credential);
        let announcement = StatementKind::Announce { onion_key, address, credential };
        (self.membership == Membership::Announcing).then_some(announcement)
    }

    fn send_statement(&self, context: &mut Context) {
        if let Some(statement) = self.statement.clone() {
            context.send_to_authorities(Message::Submit(vec![Entry::Statement(statement)]));
        }
    }

    fn send_entries(&mut self, context: &mut Context, entries: Vec<Entry>) {
        if !entries.is_empty() {
            self.sent_entries.extend(entries.iter().map(|entry| (context.now, entry.clone())));
            context.send_to_authorities(Message::Submit(entries));
        }
    }
}
