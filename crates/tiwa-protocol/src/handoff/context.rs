//! What every step of a handoff reads and writes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::CryptoRng;
use tiwa_crypto::{
    encoding::encode,
    signature::{InvalidSignature, SigningKey},
    vss::MemberIndex,
};

use super::{
    DEFAULT_REPAIR_BYTES_PER_S, Envelope, HostAction, MAX_PEER_MESSAGE_BYTES, Message, Selection,
    escrow::PeerMonitor,
    repair::{PeerStates, Repair, RepairBudget},
};
use crate::{
    directory::{Directory, PeerId, PeerStatus},
    placement::{Configuration, ConfigurationId, Seat, ShardId},
    rate_limit::{RateLimit, TokenBucket},
    register::{Member, RecordStore, StoreError},
    time::MonotonicTime,
};

/// No shard is sealed after this long without a new epoch, since it could not be activated.
const DIRECTORY_STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The bytes that one peer can make this one read for inventories and fragments.
const REQUESTER_RATE_LIMIT: RateLimit =
    RateLimit { bytes_per_s: 2 * DEFAULT_REPAIR_BYTES_PER_S, burst: Duration::from_secs(1) };

/// A shorter reply delays no other message, so it is not worth a second connection.
const MIN_BULK_BYTES: usize = 16 << 10;

/// The incarnation of a former peer's process that the directory has never accepted. No seat has it.
pub(super) const UNANNOUNCED_INCARNATION: u32 = 0;

/// The state that a peer's shards have in common.
pub(super) struct SharedState {
    pub identity_key: SigningKey,
    pub member: Member,
    pub actions: VecDeque<HostAction>,
    /// Messages from this peer to itself.
    pub loopback: VecDeque<Envelope>,
    pub repair_budget: RepairBudget,
    /// Only the buckets that were not full at the latest request.
    pub requester_buckets: BTreeMap<PeerId, TokenBucket>,
    /// Peers that signed an invalid dealing. They deal only when no other holder can.
    pub faulty_dealers: BTreeSet<PeerId>,
    /// Whether received messages wait so long that a missing reply proves nothing about its sender.
    pub is_backlogged: bool,
    /// Whether an operator has moved this peer from another branch of the log.
    pub has_rejoined: bool,
    /// Whether the directory has shown that this process started from an old copy of the store.
    pub is_outdated: bool,
    /// The seals that all shards lacked at the latest tick.
    pub missing_seals: Vec<(PeerId, ConfigurationId)>,
    /// How many more shards this peer may seal now, as a coordinator.
    pub free_seal_slots: usize,
    /// Whether this peer has so many records sealed that it seals no serving shard as a coordinator.
    pub is_resharing_saturated: bool,
    /// The number of this peer's shards for which a handoff is due, or follows a copy.
    pub due_shard_count: usize,
    /// How many more handoffs this peer may start to coordinate now.
    pub free_coordinator_slots: usize,
    /// How many more copies this peer may start now, as a newcomer.
    pub free_copy_slots: usize,
    pub directory_advanced_at: MonotonicTime,
    pub is_escrow_enabled: bool,
    /// Empty unless an escrow is due.
    pub monitor: PeerMonitor,
    /// The number of shards that this peer tracked at the latest tick.
    pub shard_count: usize,
    /// The shards whose latest activation has merged a statement, until their grace period starts.
    pub resumed_shards: Vec<ShardId>,
    pub store_error: Option<StoreError>,
}

pub(super) struct Context<'a> {
    pub shared: &'a mut SharedState,
    pub store: &'a mut dyn RecordStore,
    pub rng: &'a mut dyn CryptoRng,
    pub directory: &'a Directory,
    pub peer_id: PeerId,
    pub incarnation: u32,
    pub now: MonotonicTime,
}

/// Why a step ended early. A timer or the sender repeats it.
pub(super) enum StepError {
    /// The input is invalid, or does not apply to the current state.
    Ignored,
    Store(StoreError),
}

pub(super) type StepResult<T = ()> = Result<T, StepError>;

/// A timer whose interval grows with each use.
#[derive(Clone, Copy, Default)]
pub(super) struct RetryTimer {
    due_at: MonotonicTime,
    pub attempt_count: u32,
}

impl RetryTimer {
    const MAX_STEP_COUNT: u32 = 20;

    /// Returns whether an attempt is due. Each one adds `step` to the interval, up to 20 steps.
    pub fn start_attempt(&mut self, step: Duration, now: MonotonicTime) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.attempt_count = self.attempt_count.saturating_add(1);
            self.due_at = now + step * self.attempt_count.min(Self::MAX_STEP_COUNT);
        }
        is_due
    }
}

impl From<StoreError> for StepError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<InvalidSignature> for StepError {
    fn from(_: InvalidSignature) -> Self {
        Self::Ignored
    }
}

pub(super) fn ignore_unless(condition: bool) -> StepResult {
    condition.then_some(()).ok_or(StepError::Ignored)
}

pub(super) fn get_peer_status(directory: &Directory, peer_id: PeerId) -> PeerStatus {
    directory.get_peer(peer_id).map_or(PeerStatus::Removed, |peer| peer.status)
}

impl Context<'_> {
    /// Sends a `message` that depends on no target committee.
    pub fn send_message(&mut self, to: PeerId, active: ConfigurationId, message: Message) {
        self.send_for_target(to, active, &Selection::default(), message);
    }

    pub fn send_for_target(
        &mut self,
        to: PeerId,
        active: ConfigurationId,
        selection: &Selection,
        message: Message,
    ) {
        let may_be_bulk = matches!(message, Message::Fragments(_) | Message::Inventory { .. });
        // A former peer needs the members' statuses to erase its shares.
        let is_status = matches!(message, Message::Status(_) | Message::LateSignerStatus(..));
        let envelope = Envelope::V1 { active, selection: selection.clone(), message };
        if to == self.peer_id {
            self.shared.loopback.push_back(envelope);
        } else if is_status || self.directory.get_peer(to).is_some() {
            let message = encode(&envelope);
            let is_bulk = may_be_bulk && message.len() >= MIN_BULK_BYTES;
            if message.len() <= MAX_PEER_MESSAGE_BYTES {
                self.shared.actions.push_back(HostAction::Send { to, message, is_bulk });
            }
        }
    }

    /// Sends the requests of `repair` that are due, and that the budget allows.
    pub fn request_fragments(
        &mut self,
        repair: &mut Repair,
        active: ConfigurationId,
        selection: &Selection,
    ) {
        let SharedState { repair_budget, monitor, .. } = &mut *self.shared;
        let get_status = |peer_id| match get_peer_status(self.directory, peer_id) {
            PeerStatus::Active if monitor.is_unresponsive(peer_id) => PeerStatus::Silent,
            status => status,
        };
        let peers = PeerStates { own_id: self.peer_id, get_status: &get_status, now: self.now };
        for (holder, fragments) in repair.poll_requests(&peers, repair_budget, self.store) {
            self.send_for_target(holder, active, selection, Message::GetFragments(fragments));
        }
    }

    pub fn verify_request_rate(&mut self, requester: PeerId) -> StepResult {
        let buckets = &mut self.shared.requester_buckets;
        buckets.retain(|_, bucket| !bucket.is_full(self.now));
        ignore_unless(
            buckets
                .get(&requester)
                .is_none_or(|bucket| !bucket.is_empty(REQUESTER_RATE_LIMIT, self.now)),
        )
    }

    pub fn charge_requester(&mut self, requester: PeerId, byte_count: usize) {
        let bucket = self.shared.requester_buckets.entry(requester).or_default();
        bucket.consume_bytes(byte_count, REQUESTER_RATE_LIMIT, self.now);
    }

    pub fn record_error(&mut self, result: StepResult) {
        if let Err(StepError::Store(error)) = result {
            self.shared.store_error = Some(error);
        }
    }

    /// Returns the index at which `configuration` seats this incarnation.
    pub fn find_seat(&self, configuration: &Configuration) -> Option<MemberIndex> {
        let member_index = configuration.find_member_index(self.peer_id)?;
        (configuration.get_seat(member_index).incarnation == self.incarnation)
            .then_some(member_index)
    }

    /// Returns the present ID of the peer in `seat`. It differs from the seat's if the peer has
    /// returned after leaving the list of former peers.
    pub fn resolve_peer_id(&self, seat: &Seat) -> PeerId {
        self.directory.find_peer(&seat.identity_key).map_or(seat.peer_id, |(peer_id, _)| peer_id)
    }

    /// Returns this peer's index in `configuration`, whatever its ID and incarnation were then.
    pub fn find_earlier_seat(&self, configuration: &Configuration) -> Option<MemberIndex> {
        let identity_key = self.shared.identity_key.verifying_key();
        let mut indexes = MemberIndex::ALL.into_iter();
        indexes.find(|&index| configuration.get_seat(index).identity_key == identity_key)
    }

    pub fn is_directory_advancing(&self) -> bool {
        self.get_time_since_epoch() < DIRECTORY_STALL_TIMEOUT
    }

    pub fn get_time_since_epoch(&self) -> Duration {
        self.now.duration_since(self.shared.directory_advanced_at)
    }

    /// Whether losses or missed ticks hold the link rate down. Handoffs then yield to clients.
    pub fn is_network_congested(&self) -> bool {
        let ceiling = self.directory.get_link_rate_ceiling();
        ceiling != self.directory.get_link_rate_range()[1]
            && ceiling.cells_per_s() <= self.directory.link_rate().cells_per_s()
    }

    pub fn get_peer_status(&self, peer_id: PeerId) -> PeerStatus {
        get_peer_status(self.directory, peer_id)
    }

    pub fn is_active(&self, peer_id: PeerId) -> bool {
        self.get_peer_status(peer_id) == PeerStatus::Active
    }
}
