//! Fetches a fragment from the previous holder of its index, or rebuilds it from 5 others.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    encoding::{decode, encode},
    erasure::{Piece, PieceCommitment, VerifiedPiece},
    vss::{MemberIndex, THRESHOLD},
};

use super::{
    FragmentId, Message,
    context::{Context, StepResult},
    durable::{FragmentLedger, RECORD_READ_COST_BYTES, Row, load_ledger},
    repair_history::RepairHistory,
    repair_task::{RepairTask, Source, VersionStatus},
    shard::Shard,
};
use crate::{
    directory::PeerId,
    placement::Configuration,
    register::{MAX_RECORDS_PER_SHARD, PieceStore, Proposal, RecordKey, RecordState},
    time::MonotonicTime,
};

/// A shard fetches further fragments only while those in progress are smaller than this.
const WINDOW_BYTES: usize = 512 << 10;
/// All shards together expect at most this much, so requests follow the rate of the replies.
const MAX_REQUESTED_BYTES: usize = 4 << 20;
const MAX_REPLY_BYTES: usize = 2 << 20;
/// Each request to one source waits this much longer than the one before, up to 8 steps.
const TIMEOUT_STEP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RepairQueue {
    tasks: BTreeMap<FragmentId, RepairTask>,
    /// Fragments of which under 5 sources have pieces. The next audit queues them again.
    unavailable: BTreeMap<FragmentId, PieceCommitment>,
    /// Fragments whose owner dealt pieces that are not a codeword.
    undecodable: BTreeMap<FragmentId, PieceCommitment>,
    history: RepairHistory,
    /// The dealers of the latest proposal. They are sources even if the directory has removed them.
    pub dealers: BTreeSet<PeerId>,
    /// Whether a sealed shard waits for this queue.
    pub is_urgent: bool,
}

impl RepairQueue {
    /// Returns the queue with which the next active configuration starts.
    pub fn into_successor(self) -> Self {
        Self { history: self.history, ..Self::default() }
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
}

pub(super) fn get_fragment_bytes(commitment: &PieceCommitment) -> usize {
    commitment.size_class.ciphertext_bytes() / THRESHOLD
}

pub(super) fn load_fragment(
    store: &mut dyn PieceStore,
    id: FragmentId,
    commitment: &PieceCommitment,
) -> Option<Vec<Piece>> {
    let stripes = 0..commitment.size_class.stripe_count();
    stripes.map(|stripe_index| load_piece(store, id, stripe_index)).collect()
}

/// Whether the store lists every piece of fragment `id`. A record's state can outlast its pieces.
pub(super) fn contains_fragment(
    store: &mut dyn PieceStore,
    id: FragmentId,
    commitment: &PieceCommitment,
) -> bool {
    let mut stripes = 0..commitment.size_class.stripe_count();
    stripes.all(|stripe_index| store.contains_piece(&id.get_piece_key(stripe_index)))
}

fn load_piece(store: &mut dyn PieceStore, id: FragmentId, stripe_index: u8) -> Option<Piece> {
    decode(&store.get_piece(&id.get_piece_key(stripe_index)).ok()??).ok()
}

pub(super) fn verify_fragment(
    pieces: &[Piece],
    member_index: MemberIndex,
    commitment: &PieceCommitment,
) -> Option<Vec<VerifiedPiece>> {
    let verify_piece = |stripe_index| {
        commitment
            .verify_piece(stripe_index, member_index, pieces.get(usize::from(stripe_index))?)
            .ok()
    };
    (0..commitment.size_class.stripe_count()).map(verify_piece).collect()
}

impl Shard {
    /// Returns the commitment of fragment `id` if the state of any held configuration lists it.
    pub fn find_fragment(&self, context: &mut Context, id: FragmentId) -> Option<PieceCommitment> {
        self.held.iter().rev().find_map(|&number| {
            let key = RecordKey {
                configuration: self.get_configuration_id(number),
                record_id: id.record_id,
            };
            let state = RecordState::load(context.store, &key).ok()?;
            let held = state.find_version(id.version)?;
            let (commitment, _) = held.get_commitments()?;
            (held.member_index == id.member_index && held.has_all_pieces()).then_some(commitment)
        })
    }

    /// Whether the pieces of `proposal` are stored. An owner can sign several headers with one
    /// version, whose fragments have the same ID.
    pub fn has_fragment(
        &self,
        context: &mut Context,
        ledger: &FragmentLedger,
        proposal: &Proposal,
        member_index: MemberIndex,
    ) -> bool {
        let Some((commitment, _)) = proposal.get_commitments() else { return true };
        let id = FragmentId::new(proposal, member_index);
        if !contains_fragment(context.store, id, &commitment) {
            return false;
        }
        if !ledger.contains_key(&id) {
            return self.find_fragment(context, id) == Some(commitment);
        }
        // The pieces of a copy are written together, so the first identifies all.
        load_piece(context.store, id, 0)
            .is_some_and(|piece| commitment.verify_piece(0, member_index, &piece).is_ok())
    }

    /// Queues each of `fragments` that is not stored, with the configuration that holds it.
    pub fn queue_missing_fragments<'a>(
        &mut self,
        context: &mut Context,
        member_index: MemberIndex,
        fragments: impl Iterator<Item = (&'a Proposal, &'a Configuration)>,
        status: VersionStatus,
    ) {
        let ledger = load_ledger(context.store, self.target.id);
        for (proposal, source) in fragments {
            if !self.has_fragment(context, &ledger, proposal, member_index) {
                self.repair.add_fragment(proposal, member_index, source, status);
            }
        }
    }

    pub fn advance_repair(&mut self, context: &mut Context) {
        let (now, limit) = (context.now, context.shared.repair_limit);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let mut window_bytes = 0;
        let may_retry = self.repair.is_idle();
        let RepairQueue { tasks, unavailable, history, dealers, is_urgent, .. } = &mut self.repair;
        for (&id, task) in tasks.iter_mut() {
            if !may_retry && history.has_failed(&id) {
                continue;
            }
            if window_bytes >= WINDOW_BYTES
                || (context.shared.requested_repair_bytes >= MAX_REQUESTED_BYTES && !*is_urgent)
                || context.shared.repair_bucket.is_empty(limit, now)
                || !context.store.has_piece_space()
            {
                break;
            }
            task.record_timeouts(context, id.member_index, history);
            let Some(sources) = task.select_sources(context, id.member_index, history, dealers)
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
                context.shared.requested_repair_bytes += fragment_bytes;
                context.shared.repair_bucket.consume_bytes(fragment_bytes, limit, now);
            }
        }
        tasks.retain(|id, _| !unavailable.contains_key(id));
        for (holder, fragments) in requests {
            context.send_message(
                holder,
                self.active.id,
                &self.signer.skipped,
                Message::GetFragments(fragments),
            );
        }
    }

    pub fn send_fragments(
        &self,
        context: &mut Context,
        requester: PeerId,
        requests: &[(FragmentId, PieceCommitment)],
    ) {
        let (mut fragments, mut reply_bytes) = (Vec::new(), 0);
        for &(id, requested) in requests.iter().take(MAX_RECORDS_PER_SHARD) {
            // Larger fragments of another header would truncate the reply, which looks like withholding.
            let commitment = self.find_fragment(context, id).filter(|&held| held == requested);
            reply_bytes += commitment.as_ref().map_or(0, get_fragment_bytes);
            if reply_bytes > MAX_REPLY_BYTES {
                break;
            }
            let pieces =
                commitment.and_then(|commitment| load_fragment(context.store, id, &commitment));
            fragments.push((id, pieces.unwrap_or_default()));
        }
        context.charge_requester(requester, reply_bytes + fragments.len() * RECORD_READ_COST_BYTES);
        context.send_message(requester, self.active.id, &[], Message::Fragments(fragments));
    }

    pub fn handle_fragments(
        &mut self,
        context: &mut Context,
        from: PeerId,
        fragments: Vec<(FragmentId, Vec<Piece>)>,
    ) -> StepResult {
        let mut finished = BTreeMap::new();
        for (source_id, pieces) in fragments {
            let source_index = source_id.member_index;
            // An earlier holder sends the fragment of a failed repair without a request.
            if self.repair.history.has_failed(&source_id)
                && context.store.has_piece_space()
                && let Some(commitment) = self.repair.get_commitment(&source_id)
                && let Some(verified) = verify_fragment(&pieces, source_index, &commitment)
            {
                finished.insert(source_id, Some(pieces[..verified.len()].to_vec()));
            }
            for id in MemberIndex::ALL.map(|member_index| FragmentId { member_index, ..source_id })
            {
                let task = self.repair.tasks.get_mut(&id);
                let Some(task) = task.filter(|task| task.holders[source_index.to_usize()] == from)
                else {
                    continue;
                };
                let verified = verify_fragment(&pieces, source_index, &task.commitment);
                // A fragment that is never rebuilt would earn a credit in every configuration.
                if verified.is_some() && !self.repair.history.has_failed(&id) {
                    let fragment_bytes = get_fragment_bytes(&task.commitment);
                    self.repair.history.record_fragment(from, source_id, fragment_bytes);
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
            context,
            finished.iter().filter_map(|(&id, pieces)| Some((id, pieces.as_deref()?))),
        )?;
        if !finished.is_empty() {
            context.shared.fragment_stored_at = Some(context.now);
        }
        for (id, pieces) in finished {
            self.repair.unavailable.remove(&id);
            let task = self.repair.tasks.remove(&id).filter(|_| pieces.is_none());
            self.repair.undecodable.extend(task.map(|task| (id, task.commitment)));
        }
        self.advance_signer(context)
    }

    /// Syncs `fragments`, each listed in its record's state or in the next configuration's ledger.
    fn store_fragments<'a>(
        &mut self,
        context: &mut Context,
        fragments: impl Iterator<Item = (FragmentId, &'a [Piece])>,
    ) -> StepResult {
        let mut copied = BTreeMap::new();
        for (id, pieces) in fragments {
            for (stripe_index, piece) in (0..).zip(pieces) {
                context.store.put_piece(&id.get_piece_key(stripe_index), &encode(piece));
            }
            let key = RecordKey { configuration: self.active.id, record_id: id.record_id };
            if let Ok(mut state) = RecordState::load(context.store, &key)
                && let Some(held) = state.find_version_mut(id.version)
                && held.member_index == id.member_index
                && let Some((commitment, _)) = held.get_commitments()
                && Some(commitment) == self.repair.get_commitment(&id)
            {
                held.mark_pieces_stored();
                state.save(context.store, &key);
            } else {
                copied.insert(id, pieces.len() as u8);
            }
        }
        if !copied.is_empty() {
            copied.append(&mut load_ledger(context.store, self.target.id));
            Row::CopiedFragments.save(context.store, self.target.id, &copied);
            self.held.insert(self.target.id.number);
        }
        Ok(context.store.sync()?)
    }
}
