//! Anti-entropy and disk scrubbing. A lost fragment is repaired, and any other gap needs a handoff.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiwa_crypto::{
    hash::Digest,
    keys::RecordId,
    vss::{MemberIndex, SHARE_COUNT},
};

use super::{
    CommitSummary, FragmentId, Message,
    context::{Context, StepError, StepResult},
    durable::{RECORD_READ_COST_BYTES, RecordScan, Row, Tenure},
    repair::{
        Repair, VersionStatus, contains_fragment, get_fragment_bytes, load_fragment,
        verify_fragment,
    },
    shard::Shard,
};
use crate::{
    directory::PeerId,
    placement::ConfigurationId,
    register::{
        Body, Commit, MAX_RECORDS_PER_SHARD, RecordKey, RecordState, RecordStore, RepairHints,
        Version,
    },
    time::MonotonicTime,
};

const AUDIT_INTERVAL: Duration = Duration::from_secs(120);
/// A commit that another member has must arrive within this time. A write stalls for at most 20 s.
const GAP_CONFIRMATION_DELAY: Duration = Duration::from_secs(25);
/// A writer that still runs replaces its provisional report of missed members after 3 s.
const FINAL_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// Fragment bytes that one audit reads and verifies.
const SCRUB_BYTES: usize = 256 << 10;
/// Unchanged records whose states and lists of pieces one audit checks. It scrubs at most as many.
const CHECKED_RECORD_COUNT: usize = 64;
/// More than a member holds, so a full set of reports includes a gap.
const MAX_REPORTED_RECORDS: usize = SHARE_COUNT * MAX_RECORDS_PER_SHARD + 1;
const MAX_RESUME_AUDIT_DELAY: Duration = Duration::from_secs(10);
/// Bounds the rate of the audits that reads of damaged pieces start.
const DAMAGE_AUDIT_DELAY: Duration = Duration::from_secs(10);
/// This many new deletion markers start an audit, so that they cannot fill a shard between two.
const MAX_UNAUDITED_MARKERS: usize = MAX_RECORDS_PER_SHARD / 4;
/// Of 4 other members, 2 may be faulty and 1 may have missed the same write.
const RESUME_SOURCE_COUNT: usize = 4;

pub(super) struct Audit {
    due_at: MonotonicTime,
    /// The last scrubbed record.
    scrub_cursor: RecordId,
    /// The last record that was checked although it had not changed.
    check_cursor: RecordId,
    /// The records that have a version of this configuration. With `None`, the next audit reads all.
    written_records: Option<BTreeSet<RecordId>>,
    /// The records whose fragments the next audit verifies, such as those that a read found damaged.
    unverified_records: BTreeSet<RecordId>,
    /// When each writer's provisional report becomes final, its commit and the missed members.
    provisional_reports: BTreeMap<RecordId, (MonotonicTime, Commit, Vec<MemberIndex>)>,
    /// Versions that other members have committed.
    reported: BTreeMap<RecordId, Version>,
    reported_at: MonotonicTime,
    /// Rotates the member that is asked for its inventory.
    request_count: usize,
    /// The number of members that the next audit asks.
    source_count: usize,
    unaudited_marker_count: usize,
}

impl Audit {
    /// The first audit has a random delay, so that a peer's shards are not scanned together.
    pub fn new(context: &mut Context) -> Self {
        Self {
            due_at: context.now + AUDIT_INTERVAL.mul_f64(context.rng.random()),
            scrub_cursor: RecordId::from_bytes(context.rng.random()),
            check_cursor: RecordId::from_bytes([0; 32]),
            written_records: None,
            unverified_records: BTreeSet::new(),
            provisional_reports: BTreeMap::new(),
            reported: BTreeMap::new(),
            reported_at: context.now,
            request_count: context.rng.random_range(0..SHARE_COUNT),
            source_count: 1,
            unaudited_marker_count: 0,
        }
    }

    pub fn add_reported_commits<'a>(
        &mut self,
        commits: impl Iterator<Item = &'a Commit>,
        now: MonotonicTime,
    ) {
        if self.reported.is_empty() {
            self.reported_at = now;
        }
        // Reports are merged, so that a faulty member's report cannot exclude a later one.
        for commit in commits.take(MAX_REPORTED_RECORDS - self.reported.len()) {
            let version = commit.proposal.version();
            let highest = self.reported.entry(commit.proposal.record_id()).or_insert(version);
            *highest = version.max(*highest);
        }
    }

    /// Schedules an early audit for a peer that was silent, and has probably missed writes.
    pub fn handle_resume(&mut self, context: &mut Context) {
        self.due_at = context.now + MAX_RESUME_AUDIT_DELAY.mul_f64(context.rng.random());
        self.source_count = RESUME_SOURCE_COUNT;
    }

    /// Loads at least the records that have a commit of `configuration`.
    fn scan_written_records(
        &self,
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
    ) -> RecordScan {
        let (mut scan, record_ids) = RecordScan::start(store, configuration);
        let is_written =
            |id: &RecordId| self.written_records.as_ref().is_none_or(|it| it.contains(id));
        scan.add_states(store, record_ids.into_iter().filter(is_written));
        scan
    }

    /// Loads the records that have changed, those with a fault, and the next ones after each cursor.
    fn scan_due_records(
        &mut self,
        store: &mut dyn RecordStore,
        configuration: ConfigurationId,
        repair: &Repair,
    ) -> RecordScan {
        let (mut scan, record_ids) = RecordScan::start(store, configuration);
        self.select_scrubbed_records(store, &mut scan, &record_ids);
        // Only in a shard that is half full can the markers outnumber the free slots.
        let is_small = 2 * record_ids.len() < MAX_RECORDS_PER_SHARD;
        let Some(written_records) = self.written_records.as_ref().filter(|_| is_small) else {
            scan.add_states(store, record_ids);
            self.written_records = Some(scan.list_written_records(configuration));
            return scan;
        };
        let missing = BTreeSet::from_iter(repair.iter_missing_fragments().map(|id| id.record_id));
        let due_sets = [written_records, &self.unverified_records, &missing];
        let is_due = |id: &RecordId| due_sets.iter().any(|set| set.contains(id));
        scan.add_states(store, record_ids.iter().copied().filter(is_due));
        for record_id in iter_after(&record_ids, self.check_cursor).take(CHECKED_RECORD_COUNT) {
            scan.add_states(store, [record_id]);
            self.check_cursor = record_id;
        }
        scan
    }

    /// Adds the next records after `scrub_cursor` to `unverified_records`, and loads them.
    fn select_scrubbed_records(
        &mut self,
        store: &mut dyn RecordStore,
        scan: &mut RecordScan,
        record_ids: &[RecordId],
    ) {
        let mut scrubbed_bytes = 0;
        for record_id in iter_after(record_ids, self.scrub_cursor).take(CHECKED_RECORD_COUNT) {
            scan.add_states(store, [record_id]);
            self.unverified_records.insert(record_id);
            self.scrub_cursor = record_id;
            let commit = scan.states.get(&record_id).and_then(RecordState::get_highest_commit);
            let commitments = commit.and_then(|commit| commit.proposal.get_commitments());
            scrubbed_bytes += commitments.map_or(0, |(pieces, _)| get_fragment_bytes(&pieces));
            if scrubbed_bytes >= SCRUB_BYTES {
                return;
            }
        }
    }
}

/// Iterates over all of the sorted `record_ids`, from the first one above `cursor`.
fn iter_after(record_ids: &[RecordId], cursor: RecordId) -> impl Iterator<Item = RecordId> {
    let (earlier, later) = record_ids.split_at(record_ids.partition_point(|&id| id <= cursor));
    later.iter().chain(earlier).copied()
}

impl RecordScan {
    fn list_written_records(&self, configuration: ConfigurationId) -> BTreeSet<RecordId> {
        let is_written = |state: &RecordState| {
            state.versions().iter().any(|held| held.proposal.configuration == configuration)
        };
        self.states.iter().filter(|(_, state)| is_written(state)).map(|(&id, _)| id).collect()
    }

    /// Whether the next 2 handoffs would at least double the free slots of `configuration`.
    fn is_filling_with_markers(&self, configuration: ConfigurationId) -> bool {
        let is_reclaimable = |state: &&RecordState| {
            state.pending.is_none()
                && state.release.get_frozen_version().is_none()
                && state.get_highest_commit().is_some_and(|Commit { proposal, .. }| {
                    proposal.header.body == Body::Reclaimable
                        && proposal.version().may_be_reclaimed_in(configuration.number + 2)
                })
        };
        let free_slot_count = MAX_RECORDS_PER_SHARD.saturating_sub(self.states.len());
        self.states.values().filter(is_reclaimable).count() >= free_slot_count.max(1)
    }
}

impl Shard {
    /// Acts on what requests of clients have shown about the active configuration.
    pub fn handle_repair_hints(&mut self, context: &mut Context, mut hints: RepairHints) {
        let reports = &mut self.audit.provisional_reports;
        for (record_id, report) in std::mem::take(&mut hints.provisional_reports) {
            let earlier = reports.remove(&record_id);
            let due_at = earlier.map_or(context.now + FINAL_REPORT_TIMEOUT, |(due_at, ..)| due_at);
            reports.extend(report.map(|(commit, members)| (record_id, (due_at, commit, members))));
        }
        reports.retain(|_, (due_at, commit, members)| {
            if context.now >= *due_at {
                hints.add_missed_commit(commit, members);
            }
            context.now < *due_at
        });
        if let Some(written_records) = &mut self.audit.written_records {
            written_records.extend(hints.written_records);
        }
        self.audit.unaudited_marker_count += hints.marker_count;
        if self.audit.unaudited_marker_count >= MAX_UNAUDITED_MARKERS {
            (self.audit.due_at, self.audit.unaudited_marker_count) = (context.now, 0);
        }
        if !hints.damaged_records.is_empty() {
            self.audit.unverified_records.extend(hints.damaged_records);
            self.audit.due_at = self.audit.due_at.min(context.now + DAMAGE_AUDIT_DELAY);
        }
        for (member_index, commits) in hints.missed_commits {
            let message =
                Message::Inventory { manifest: None, commits: commits.into_values().collect() };
            let member = self.active.get_seat(member_index).peer_id;
            context.send_message(member, self.active.id, message);
        }
    }

    pub fn advance_audit(&mut self, context: &mut Context) -> StepResult {
        if !self.has_served || self.sealed_at.is_some() {
            return Ok(());
        }
        let configuration = self.active.id;
        if context.now >= self.audit.reported_at + GAP_CONFIRMATION_DELAY {
            for (record_id, version) in std::mem::take(&mut self.audit.reported) {
                let state =
                    RecordState::load(context.store, &RecordKey { configuration, record_id })?;
                self.has_gap |= state
                    .get_highest_commit()
                    .is_none_or(|commit| commit.proposal.version() < version);
            }
        }
        if context.now < self.audit.due_at {
            return Ok(());
        }
        self.audit.due_at = context.now + AUDIT_INTERVAL;
        let mut scan = self.audit.scan_due_records(context.store, configuration, &self.repair);
        let summary = CommitSummary::new(Digest(context.rng.random()), &scan.list_new_commits());
        for _ in 0..std::mem::replace(&mut self.audit.source_count, 1) {
            self.request_inventory(context, false, Some(summary.clone()));
        }
        self.scrub_fragments(context, &mut scan);
        // Damage rarely affects only one row.
        if scan.error.is_some() || self.repair.iter_missing_fragments().next().is_some() {
            self.audit.written_records = None;
        }
        context.store.sync()?;
        // A handoff carries only committed versions, so it clears abandoned ones.
        self.has_gap |= scan.states.values().any(RecordState::is_staging_full);
        // No marker is reclaimed while a late seal could add an older version.
        self.is_handoff_requested |=
            !self.loss.report.awaits_members && scan.is_filling_with_markers(configuration);
        let error = scan.error.or(Row::Tenure.load::<Tenure>(context.store, configuration).err());
        self.has_gap |= error.is_some() || self.load_stored_manifest(context).is_none();
        error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Asks the next active member for its inventory.
    pub fn request_inventory(
        &mut self,
        context: &mut Context,
        needs_manifest: bool,
        summary: Option<CommitSummary>,
    ) {
        let mut members = Vec::from(self.active.seats.map(|seat| seat.peer_id));
        // After a stall of the directory, only replicas may be left.
        if needs_manifest {
            members.extend(self.escrow.list_replicas(context));
            members.extend(self.signer.waiting_coordinators.values().flatten());
        }
        members.retain(|&id| id != context.peer_id && context.is_active(id));
        self.audit.request_count += 1;
        if let Some(index) = self.audit.request_count.checked_rem(members.len()) {
            let message = Message::GetInventory { needs_manifest, summary };
            context.send_for_target(
                members[index],
                self.active.id,
                &self.signer.selection,
                message,
            );
        }
    }

    pub fn send_inventory(
        &self,
        context: &mut Context,
        requester: PeerId,
        needs_manifest: bool,
        summary: Option<&CommitSummary>,
    ) -> StepResult {
        let mut manifest = None;
        if needs_manifest {
            let loaded = self
                .base
                .as_deref()
                .cloned()
                .or_else(|| Some(self.load_stored_manifest(context)?.manifest));
            manifest = Some(Box::new(loaded.ok_or(StepError::Ignored)?));
        }
        let scan = self.audit.scan_written_records(context.store, self.active.id);
        context.charge_requester(requester, (scan.states.len() + 1) * RECORD_READ_COST_BYTES);
        let mut commits = scan.list_new_commits();
        if let Some(summary) = summary {
            summary.retain_differing_commits(&mut commits);
        }
        context.send_message(requester, self.active.id, Message::Inventory { manifest, commits });
        Ok(())
    }

    /// Verifies the selected fragments, and queues every one of `scan` that is damaged or missing.
    fn scrub_fragments(&mut self, context: &mut Context, scan: &mut RecordScan) {
        self.repair.clear_unavailable();
        let unverified_records = std::mem::take(&mut self.audit.unverified_records);
        for (&record_id, state) in &mut scan.states {
            let Some(Commit { proposal, .. }) = state.get_highest_commit() else { continue };
            let Some(((commitment, _), held)) =
                proposal.get_commitments().zip(state.find_version_mut(proposal.version()))
            else {
                continue;
            };
            let id = FragmentId::new(&proposal, held.member_index);
            let mut is_intact = contains_fragment(context.store, id, &commitment);
            if is_intact {
                if held.has_all_pieces() && !unverified_records.contains(&record_id) {
                    continue;
                }
                let pieces = load_fragment(context.store, id, &commitment).unwrap_or_default();
                is_intact = verify_fragment(&pieces, id.member_index, &commitment).is_some();
            }
            // A fragment that a transient read error marked as lost counts again.
            if is_intact != held.has_all_pieces() {
                if is_intact {
                    held.mark_pieces_stored()
                } else {
                    held.mark_pieces_lost()
                }
                state.save(context.store, &RecordKey { configuration: self.active.id, record_id });
            }
            if is_intact {
                continue;
            }
            self.repair.add_fragment(
                &proposal,
                id.member_index,
                &self.active,
                VersionStatus::Committed,
            );
        }
    }
}
