//! Connects the release state machine to a [`ShardHost`].

use tiwa_crypto::encoding::encode;

use super::{Envelope, HostAction, MAX_PEER_MESSAGE_BYTES, Message, ShardHost};
use crate::{
    directory::PeerId,
    register::RecordStore,
    release::{
        ReleaseBatch,
        feed::{FeedReply, FeedRequest},
    },
    time::MonotonicTime,
};

impl ShardHost {
    /// Answers a recipient from a guard's cache. With `may_wait`, it returns `None` while the cache
    /// is being filled, and the driver repeats the call.
    pub fn handle_feed_request(
        &mut self,
        request: &FeedRequest,
        may_wait: bool,
        now: MonotonicTime,
    ) -> Option<FeedReply> {
        let (directory, ..) = self.membership.as_ref()?;
        self.releases.handle_feed_request(directory, request, may_wait, now)
    }

    /// Returns the served configurations in which a release is due or being delivered.
    pub fn list_firing_configurations(
        &self,
    ) -> std::collections::BTreeSet<crate::placement::ConfigurationId> {
        self.releases.iter_firing_configurations().collect()
    }

    /// Records a valid [`crate::overlay::Heartbeat`], which shows that owners can reach this peer. The
    /// driver calls this before each tick that follows one.
    pub fn handle_guard_heartbeat(&mut self, now: MonotonicTime) {
        self.releases.guard_heartbeats.record_heartbeat(now);
    }

    pub(super) fn handle_release_batch(
        &mut self,
        store: &mut dyn RecordStore,
        from: PeerId,
        batch: ReleaseBatch,
        now: MonotonicTime,
    ) {
        let Some((directory, ..)) = &self.membership else { return };
        let member = &mut self.shared.member;
        if let Err(error) = self.releases.handle_batch(member, store, directory, (from, batch), now)
        {
            self.shared.store_error = Some(error);
        }
    }

    pub(super) fn advance_releases(&mut self, store: &mut dyn RecordStore, now: MonotonicTime) {
        let Some(&(ref directory, peer_id, _)) = self.membership.as_ref() else { return };
        let member = &mut self.shared.member;
        if let Err(error) = self.releases.handle_timeout(
            member,
            store,
            directory,
            peer_id,
            self.shared.is_backlogged,
            now,
        ) {
            self.shared.store_error = Some(error);
        }
        for configuration in self.releases.iter_stalled_configurations() {
            if let Some(shard) = self.shards.get_mut(&configuration.shard) {
                (shard.has_gap, shard.has_stalled_release) = (true, true);
            }
        }
        for (to, batch) in self.releases.take_batches(peer_id) {
            let Some(&(active, _)) = batch.first() else { continue };
            let message = Message::Release(batch);
            let message = encode(&Envelope::V1 { active, selection: Default::default(), message });
            if message.len() <= MAX_PEER_MESSAGE_BYTES {
                self.shared.actions.push_back(HostAction::Send { to, message, is_bulk: false });
            }
        }
    }
}
