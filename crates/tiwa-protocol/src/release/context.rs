//! What every step of a release reads and writes.

use std::collections::BTreeMap;

use tiwa_crypto::{keys::RecordId, vss::MemberIndex};

use super::{ReleaseBatch, ReleaseMessage, RoundMessage};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, ConfigurationId},
    register::{Member, RecordKey, RecordStore},
    time::MonotonicTime,
};

/// Most messages for one peer in one tick. Further ones are dropped, and their senders retry.
pub(super) const MAX_BATCH_MESSAGES: usize = 4096;

#[derive(Default)]
pub(super) struct Outbox(pub BTreeMap<PeerId, ReleaseBatch>);

pub(super) struct Context<'a> {
    pub member: &'a mut Member,
    pub store: &'a mut dyn RecordStore,
    pub directory: &'a Directory,
    pub outbox: &'a mut Outbox,
    pub now: MonotonicTime,
    /// The network time at `now`.
    pub time_ms: u64,
}

/// This peer's seat in a configuration.
pub(super) struct Position {
    pub configuration: Configuration,
    pub member_index: MemberIndex,
}

impl Outbox {
    pub fn send_message(&mut self, to: PeerId, about: ConfigurationId, message: ReleaseMessage) {
        let batch = self.0.entry(to).or_default();
        if batch.len() < MAX_BATCH_MESSAGES {
            batch.push((about, message));
        }
    }
}

impl Position {
    pub fn get_record_key(&self, record_id: RecordId) -> RecordKey {
        RecordKey { configuration: self.configuration.id, record_id }
    }

    /// Sends `message` to all other members.
    pub fn broadcast_message(&self, outbox: &mut Outbox, message: ReleaseMessage) {
        for index in MemberIndex::ALL.into_iter().filter(|&index| index != self.member_index) {
            let peer_id = self.configuration.get_seat(index).peer_id;
            outbox.send_message(peer_id, self.configuration.id, message.clone());
        }
    }

    /// Sends `message` to `recipient`, or to all other members if that is `None`.
    pub fn send_to_members(
        &self,
        outbox: &mut Outbox,
        recipient: Option<MemberIndex>,
        record_id: RecordId,
        message: RoundMessage,
    ) {
        for index in MemberIndex::ALL {
            if index != self.member_index && recipient.is_none_or(|recipient| recipient == index) {
                let message = ReleaseMessage::Round(record_id, message.clone());
                let peer_id = self.configuration.get_seat(index).peer_id;
                outbox.send_message(peer_id, self.configuration.id, message);
            }
        }
    }
}
