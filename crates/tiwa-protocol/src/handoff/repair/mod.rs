//! Fetches a fragment from the previous holder of its index, or rebuilds it from 5 others.
//!
//! [`Repair`] knows neither the directory nor the steps of a handoff. Its shard sends its requests.

mod budget;
mod fragments;
mod history;
mod task;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(super) use budget::RepairBudget;
pub(super) use fragments::{
    HeldFragments, contains_fragment, get_fragment_bytes, load_fragment, verify_fragment,
};
use history::RepairHistory;
pub(super) use task::{PeerStates, VersionStatus};
use task::{RepairTask, Source};
use tiwa_crypto::{
    encoding::encode,
    erasure::{Piece, PieceCommitment},
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{
    FragmentId,
    durable::{Row, load_ledger},
};
use crate::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId},
    register::{PieceStore, Proposal, RecordKey, RecordState, RecordStore, StoreError},
    time::MonotonicTime,
};

/// A shard fetches further fragments only while those in progress are smaller than this.
const WINDOW_BYTES: usize = 1 << 20;
/// Each request to one source waits this much longer than the one before, up to 8 steps.
const TIMEOUT_STEP: Duration = Duration::from_secs(2);

/// The fragments to request from each holder.
type FragmentRequests = BTreeMap<PeerId, Vec<(FragmentId, PieceCommitment)>>;

/// Where a repair stores its fragments.
pub(super) struct FragmentDestination<'a> {
    pub store: &'a mut dyn RecordStore,
    /// Its records' states list the fragments that they lacked.
    pub active: ConfigurationId,
    /// Its ledger lists all other fragments.
    pub target: ConfigurationId,
    /// The numbers of the configurations that have rows in the store.
    pub held: &'a mut BTreeSet<u64>,
}

/// The fragments that one peer lacks of one shard.
#[derive(Default)]
pub(super) struct Repair {
    tasks: BTreeMap<FragmentId, RepairTask>,
    /// Fragments of which under 5 sources have pieces. The next audit queues them again.
    unavailable: BTreeMap<FragmentId, PieceCommitment>,
    /// Fragments whose owner dealt pieces that are not a codeword.
    undecodable: BTreeMap<FragmentId, PieceCommitment>,
    history: RepairHistory,
    /// The dealers of the latest proposal. They are sources even if the directory has removed them.
    dealers: BTreeSet<PeerId>,
    /// Whether a sealed shard waits for this queue.
    is_urgent: bool,
    /// The fewest live members of the earlier configurations since the queue was last idle.
    earlier_live_count: Option<usize>,
}

impl Repair {
    /// Returns the queue that follows a configuration with `live_count` live members.
    pub fn into_successor(self, live_count: usize) -> Self {
        let earlier_live_count = (!self.is_idle()).then(|| self.count_complete_members(live_count));
        Self { history: self.history, earlier_live_count, ..Self::default() }
    }

    /// Estimates how many of `live_count` live members have their fragments. Those that have filled
    /// a vacant seat while this queue was busy probably lack theirs too.
    pub fn count_complete_members(&self, live_count: usize) -> usize {
        self.earlier_live_count.map_or(live_count, |it| it.min(live_count))
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn mark_urgent(&mut self) {
        self.is_urgent = true;
    }

    pub fn set_dealers(&mut self, dealers: BTreeSet<PeerId>) {
        self.dealers = dealers;
    }

    /// Must follow the queueing of a new configuration's missing fragments.
    pub fn prune_history(&mut self, now: MonotonicTime) {
        self.history.prune_entries(|id| self.tasks.contains_key(id), now);
    }

    pub fn add_fragment(
        &mut self,
        proposal: &Proposal,
        member_index: MemberIndex,
        source: &Configuration,
        status: VersionStatus,
    ) {
        let id = FragmentId::new(proposal, member_index);
        let Some((commitment, _)) = proposal.get_commitments() else { return };
        match self.tasks.get_mut(&id) {
            _ if self.undecodable.get(&id) == Some(&commitment) => {}
            Some(task) if task.commitment == commitment => {
                // A source that lacked the fragment during the write may have it now.
                if (task.status, status) == (VersionStatus::Reported, VersionStatus::Committed) {
                    task.status = status;
                    task.sources.retain(|_, source| !matches!(source, Source::Absent));
                }
            }
            replaced => {
                // A coordinator could otherwise restart the wait by alternating between 2 headers.
                if replaced.is_some() {
                    self.history.record_failure(id);
                }
                let (holders, sources) = (source.seats.map(|seat| seat.peer_id), BTreeMap::new());
                self.unavailable.remove(&id);
                self.tasks.insert(id, RepairTask { status, commitment, holders, sources });
            }
        }
    }

    pub fn count_requested_bytes(&self, now: MonotonicTime) -> usize {
        let is_expected = |source: &&Source| matches!(source, Source::Requested { timeout_at, .. } if now < *timeout_at);
        self.tasks
            .values()
            .map(|task| {
                task.sources.values().filter(is_expected).count()
                    * get_fragment_bytes(&task.commitment)
            })
            .sum()
    }

    /// Whether only retries of failed repairs remain. Nothing waits for those.
    pub fn is_idle(&self) -> bool {
        self.tasks.keys().all(|id| self.history.has_failed(id))
    }

    /// Whether an activation that seats `members` must wait for this queue, because it unseats a
    /// source that has dealt. Any other vacant seat is filled before its fragments are rebuilt.
    pub fn delays_activation(&self, members: [PeerId; SHARE_COUNT]) -> bool {
        let is_unseated = |(holder, member)| holder != member && self.dealers.contains(&holder);
        let mut tasks = self.tasks.iter().filter(|(id, _)| !self.history.has_failed(id));
        tasks.any(|(_, task)| task.holders.into_iter().zip(members).any(is_unseated))
    }

    /// Ends the copies of every index but `member_index`.
    pub fn retain_index(&mut self, member_index: Option<MemberIndex>) {
        self.tasks.retain(|id, _| Some(id.member_index) == member_index);
    }

    pub fn iter_missing_fragments(&self) -> impl Iterator<Item = &FragmentId> {
        self.tasks.keys().chain(self.unavailable.keys())
    }

    /// Counts the records with a committed version whose fragment no repair could get.
    pub fn count_unrepairable_records(&self) -> usize {
        let failed = self.iter_missing_fragments().filter(|id| self.history.has_failed(id));
        BTreeSet::from_iter(failed.map(|id| id.record_id)).len()
    }

    fn get_commitment(&self, id: &FragmentId) -> Option<PieceCommitment> {
        self.tasks.get(id).map(|task| &task.commitment).or(self.unavailable.get(id)).copied()
    }

    pub fn clear_unavailable(&mut self) {
        self.unavailable.clear();
    }

    /// Queues each of `fragments` that is not stored, with the configuration that holds it.
    pub fn queue_missing_fragments<'a>(
        &mut self,
        store: &mut dyn RecordStore,
        held: HeldFragments,
        member_index: MemberIndex,
        fragments: impl Iterator<Item = (&'a Proposal, &'a Configuration)>,
        status: VersionStatus,
    ) {
        let ledger = load_ledger(store, held.target);
        for (proposal, source) in fragments {
            if !held.has_fragment(store, &ledger, proposal, member_index) {
                self.add_fragment(proposal, member_index, source, status);
            }
        }
    }

    /// Returns the requests that are due and that `budget` allows, and counts them as sent.
    pub fn poll_requests(
        &mut self,
        peers: &PeerStates,
        budget: &mut RepairBudget,
        store: &dyn PieceStore,
    ) -> FragmentRequests {
        let (now, mut requests, mut window_bytes) = (peers.now, FragmentRequests::new(), 0);
        let may_retry = self.is_idle();
        self.earlier_live_count.take_if(|_| may_retry);
        let Self { tasks, unavailable, history, dealers, is_urgent, .. } = self;
        for (&id, task) in tasks.iter_mut() {
            if !may_retry && history.has_failed(&id) {
                continue;
            }
            if window_bytes >= WINDOW_BYTES
                || !budget.allows_request(*is_urgent, now)
                || !store.has_piece_space()
            {
                break;
            }
            task.record_timeouts(peers, id.member_index, history);
            let Some(sources) = task.select_sources(peers, id.member_index, history, dealers)
            else {
                if task.status == VersionStatus::Committed {
                    history.record_failure(id);
                }
                unavailable.insert(id, task.commitment);
                continue;
            };
            let fragment_bytes = get_fragment_bytes(&task.commitment);
            window_bytes += fragment_bytes;
            for member_index in sources {
                let request_count = match task.sources.get(&member_index) {
                    Some(Source::Requested { request_count, .. }) => request_count + 1,
                    _ => 1,
                };
                let timeout_at = now + TIMEOUT_STEP * request_count.min(8);
                task.sources.insert(
                    member_index,
                    Source::Requested { request_count, requested_at: now, timeout_at },
                );
                requests
                    .entry(task.holders[member_index.to_usize()])
                    .or_default()
                    .push((FragmentId { member_index, ..id }, task.commitment));
                budget.charge_request(fragment_bytes, now);
            }
        }
        tasks.retain(|id, _| !unavailable.contains_key(id));
        requests
    }

    /// Verifies the `fragments` that peer `from` has sent, and syncs those that they complete.
    pub fn handle_fragments(
        &mut self,
        destination: FragmentDestination,
        from: PeerId,
        fragments: Vec<(FragmentId, Vec<Piece>)>,
    ) -> Result<(), StoreError> {
        let mut finished = BTreeMap::new();
        for (source_id, pieces) in fragments {
            let source_index = source_id.member_index;
            // An earlier holder sends the fragment of a failed repair without a request.
            if self.history.has_failed(&source_id)
                && destination.store.has_piece_space()
                && let Some(commitment) = self.get_commitment(&source_id)
                && let Some(verified) = verify_fragment(&pieces, source_index, &commitment)
            {
                finished.insert(source_id, Some(pieces[..verified.len()].to_vec()));
            }
            for id in MemberIndex::ALL.map(|member_index| FragmentId { member_index, ..source_id })
            {
                let task = self.tasks.get_mut(&id);
                let Some(task) = task.filter(|task| task.holders[source_index.to_usize()] == from)
                else {
                    continue;
                };
                let verified = verify_fragment(&pieces, source_index, &task.commitment);
                // A fragment that is never rebuilt would earn a credit in every configuration.
                if verified.is_some() && !self.history.has_failed(&id) {
                    let fragment_bytes = get_fragment_bytes(&task.commitment);
                    self.history.record_fragment(from, source_id, fragment_bytes);
                }
                if id == source_id && verified.is_some() {
                    finished.insert(
                        id,
                        Some(pieces[..task.commitment.size_class.stripe_count().into()].to_vec()),
                    );
                    continue;
                }
                task.sources
                    .insert(source_index, verified.map_or(Source::Absent, Source::Received));
                if task.count_received() >= THRESHOLD {
                    finished.insert(id, task.rebuild_fragment(id.member_index));
                }
            }
        }
        self.store_fragments(
            destination,
            finished.iter().filter_map(|(&id, pieces)| Some((id, pieces.as_deref()?))),
        )?;
        for (id, pieces) in finished {
            self.unavailable.remove(&id);
            let task = self.tasks.remove(&id).filter(|_| pieces.is_none());
            self.undecodable.extend(task.map(|task| (id, task.commitment)));
        }
        Ok(())
    }

    /// Syncs `fragments`, each listed in its record's state or in the next configuration's ledger.
    fn store_fragments<'a>(
        &self,
        FragmentDestination { store, active, target, held }: FragmentDestination,
        fragments: impl Iterator<Item = (FragmentId, &'a [Piece])>,
    ) -> Result<(), StoreError> {
        let mut copied = BTreeMap::new();
        for (id, pieces) in fragments {
            for (stripe_index, piece) in (0..).zip(pieces) {
                store.put_piece(&id.get_piece_key(stripe_index), &encode(piece));
            }
            let key = RecordKey { configuration: active, record_id: id.record_id };
            if let Ok(mut state) = RecordState::load(store, &key)
                && let Some(held) = state.find_version_mut(id.version)
                && held.member_index == id.member_index
                && let Some((commitment, _)) = held.get_commitments()
                && Some(commitment) == self.get_commitment(&id)
            {
                held.mark_pieces_stored();
                state.save(store, &key);
            } else {
                copied.insert(id, pieces.len() as u8);
            }
        }
        if !copied.is_empty() {
            copied.append(&mut load_ledger(store, target));
            Row::CopiedFragments.save(store, target, &copied);
            held.insert(target.number);
        }
        store.sync()
    }
}
