//! Keeps a shard's records while the directory is stalled, so that no handoff can be activated.
//!
//! *Replicas* recover the shares and fragments of silent members. A member without a quorum
//! suspends, and leaves a *statement* with *witnesses*, which can later count as its seal. The first
//! handoff after the stall merges both. `docs/escrow.md` describes the protocol.

mod announcements;
mod helper;
mod liveness;
mod message;
mod recovery;
mod replica;
mod stall;
mod statements;
mod succession;
mod suspension;

use std::{collections::BTreeSet, time::Duration};

use announcements::Announcements;
pub(super) use announcements::MAX_REPLICA_COUNT;
use helper::Helper;
use liveness::Liveness;
pub(super) use liveness::PeerMonitor;
pub use message::{EscrowMessage, Listing, Report, SignedMaskKey, SummandRequest};
use replica::{Replica, ReplicaStore};
use stall::Stall;
pub use stall::compute_poll_interval;
use statements::Statements;
pub use statements::{FINALIZATION_QUORUM, Witnesses};
use succession::get_score;
pub use succession::{count_escrow_candidates, find_escrow_index};
use suspension::Suspension;
use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT, THRESHOLD};

use super::{
    Contribution, Message, Seal, SealRole,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    durable::{RECORD_READ_COST_BYTES, Row},
    repair::{HeldFragments, Repair},
    seal_demand::compute_cost_bytes,
    shard::Shard,
};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, ConfigurationId, QUORUM},
    time::MonotonicTime,
};

/// No escrow starts before this long without an epoch. Overload and a change of the proposer end
/// sooner, and 5 members rarely depart within it.
pub const ESCROW_DELAY: Duration = Duration::from_secs(60);
const REPORT_RETRY_STEP: Duration = Duration::from_secs(1);
/// During a stall, a changed report is sent to every holder this often, and then only with polls.
const REPORT_BROADCAST_COUNT: u32 = 3;

/// A peer's part in the escrow of a shard's active configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EscrowStatus {
    /// A member that serves nothing until its witnesses cancel its statement.
    Suspended,
    /// A replica of this index that lacks a share or a fragment.
    Copying(MemberIndex),
    /// A replica of this index that lacks nothing that it knows of, or whose stall has ended.
    Holding(MemberIndex),
}

#[derive(Default)]
enum Phase {
    #[default]
    Inactive,
    Stalled(Box<Stall>),
    /// The directory advances, and this peer has something for the handoff to these peers.
    Merging([PeerId; SHARE_COUNT]),
}

/// One peer's state for the active configuration of one shard.
#[derive(Default)]
pub(super) struct Escrow {
    phase: Phase,
    suspension: Suspension,
    statements: Statements,
    /// The index whose rows this peer stores as a replica.
    replica_index: Option<MemberIndex>,
    /// Whether replicas may hold shares, which only a handoff erases.
    has_replicas: bool,
    latest_report: Report,
    report_timer: RetryTimer,
    announcements: Announcements,
    /// Whether one of those is for an earlier configuration.
    has_late_announcement: bool,
    /// Whether this peer has accepted a proposal with a statement.
    pub has_merged_statement: bool,
}

impl Context<'_> {
    pub fn is_escrow_due(&self) -> bool {
        self.shared.is_escrow_enabled && self.get_time_since_epoch() >= ESCROW_DELAY
    }

    pub fn send_escrow(&mut self, to: PeerId, active: ConfigurationId, message: EscrowMessage) {
        self.send_message(to, active, Message::Escrow(message));
    }

    fn get_liveness(&self, peer_id: PeerId) -> Liveness {
        match peer_id == self.peer_id {
            true => Liveness::Responsive,
            false => self.shared.monitor.get_liveness(peer_id),
        }
    }
}

impl Escrow {
    /// Reads what an earlier process has stored for `active`, whose number is in `held`.
    pub fn load(context: &mut Context, active: &Configuration, held: &BTreeSet<u64>) -> Self {
        // The seated process has every row of its own in memory.
        if !held.contains(&active.id.number) || context.find_seat(active).is_some() {
            return Self::default();
        }
        Self {
            statements: Statements::load(context, active.id),
            replica_index: Row::Replica.load(context.store, active.id).ok().flatten(),
            ..Self::default()
        }
    }

    /// Keeps the late announcements of `previous`, so that each replica causes only one handoff.
    pub fn inherit_announcements(&mut self, previous: Self) {
        if previous.has_late_announcement {
            (self.announcements, self.has_late_announcement) = (previous.announcements, true);
        }
    }

    /// Must follow the installation of a manifest that awaits no earlier configuration.
    pub fn clear_late_announcements(&mut self) {
        if std::mem::take(&mut self.has_late_announcement) {
            self.announcements = Announcements::default();
        }
    }

    pub fn get_status(&self) -> Option<EscrowStatus> {
        match self.get_replica() {
            _ if !self.suspension.is_serving() => Some(EscrowStatus::Suspended),
            Some(it) if !it.is_complete() => Some(EscrowStatus::Copying(it.member_index)),
            _ => self.replica_index.map(EscrowStatus::Holding),
        }
    }

    /// Whether the shard is stalled, and `peer_id` is one of its members or candidates.
    pub fn is_candidate(&self, peer_id: PeerId) -> bool {
        self.get_stall().is_some_and(|stall| stall.contains_peer(peer_id))
    }

    /// Whether `peer_id` may get the shares, fragments and statements of a stalled shard.
    pub fn is_holder(&self, peer_id: PeerId) -> bool {
        self.get_stall().is_some_and(|stall| stall.holders.find_index(peer_id).is_some())
    }

    pub fn is_replica(&self) -> bool {
        self.replica_index.is_some()
    }

    pub fn has_rows(&self) -> bool {
        self.is_replica() || !self.statements.is_empty()
    }

    pub fn occupies_copy_slot(&self, now: MonotonicTime) -> bool {
        self.get_replica().is_some_and(|replica| replica.occupies_slot(now))
    }

    pub fn get_repair(&self) -> Option<&Repair> {
        self.get_replica().map(|replica| &replica.repair)
    }

    pub fn get_repair_mut(&mut self) -> Option<&mut Repair> {
        self.get_replica_mut().map(|replica| &mut replica.repair)
    }

    /// Lists the replicas that the next handoff asks to deal.
    pub fn list_replicas(&self, context: &Context) -> BTreeSet<PeerId> {
        self.announcements.iter_replicas().filter(|&id| context.is_active(id)).collect()
    }

    /// Iterates over the statements that count as seals.
    pub fn iter_seals(&self, directory: &Directory) -> impl Iterator<Item = &Contribution> {
        self.statements.iter_finalized(directory)
    }

    fn get_stall(&self) -> Option<&Stall> {
        match &self.phase {
            Phase::Stalled(stall) => Some(stall),
            _ => None,
        }
    }

    fn get_replica(&self) -> Option<&Replica> {
        self.get_stall()?.replica.as_ref()
    }

    fn get_replica_mut(&mut self) -> Option<&mut Replica> {
        match &mut self.phase {
            Phase::Stalled(stall) => stall.replica.as_mut(),
            _ => None,
        }
    }

    /// Makes the report of `unresponsive` the latest. Returns whether a broadcast of it is due.
    fn update_report(&mut self, unresponsive: BTreeSet<PeerId>, now: MonotonicTime) -> bool {
        let report = Report { unresponsive, statements: self.statements.build_summary() };
        if report != self.latest_report {
            (self.latest_report, self.report_timer) = (report, RetryTimer::default());
        }
        self.report_timer.start_attempt(REPORT_RETRY_STEP, now)
    }

    fn send_report(&self, context: &mut Context, to: PeerId, active: ConfigurationId) {
        if to != context.peer_id {
            context.send_escrow(to, active, EscrowMessage::Report(self.latest_report.clone()));
        }
    }
}

impl Shard {
    /// Runs at every tick and epoch, also in a shard that only serves.
    pub fn advance_escrow(&mut self, context: &mut Context) -> StepResult {
        let result = self.update_escrow_phase(context).and_then(|()| match self.escrow.phase {
            Phase::Inactive => Ok(()),
            Phase::Stalled(_) => self.advance_stall(context),
            Phase::Merging(_) => self.advance_merge(context),
        });
        self.record_escrow_rows();
        result
    }

    pub fn handle_escrow_message(
        &mut self,
        context: &mut Context,
        from: PeerId,
        may_copy: bool,
        message: EscrowMessage,
    ) -> StepResult {
        self.update_escrow_phase(context)?;
        let result = self.dispatch_escrow_message(context, from, may_copy, message);
        self.record_escrow_rows();
        result
    }

    /// Offers the members the dealing of each earlier configuration of which this peer is a replica.
    pub fn announce_earlier_replicas(&self, context: &mut Context) {
        for &number in self.held.range(..self.active.id.number) {
            if let Ok(Some(index)) =
                Row::Replica.load(context.store, self.get_configuration_id(number))
            {
                for seat in self.active.seats {
                    context.send_escrow(
                        seat.peer_id,
                        self.active.id,
                        EscrowMessage::AnnounceReplica(number, index),
                    );
                }
            }
        }
    }

    /// Lets erasure find the rows of a replica or a witness.
    fn record_escrow_rows(&mut self) {
        if let Some(replica) = self.escrow.get_replica().filter(|it| it.is_started()) {
            self.escrow.replica_index = Some(replica.member_index);
        }
        if self.escrow.has_rows() {
            self.held.insert(self.active.id.number);
        }
    }

    fn update_escrow_phase(&mut self, context: &mut Context) -> StepResult {
        let escrow = &mut self.escrow;
        let is_stalled = matches!(escrow.phase, Phase::Stalled(_));
        let has_rows = escrow.has_rows();
        if context.is_escrow_due() {
            if !is_stalled {
                escrow.phase = Phase::Stalled(Box::new(Stall::new(context, &self.active)));
            }
        } else if is_stalled || (has_rows && matches!(escrow.phase, Phase::Inactive)) {
            escrow.phase = match has_rows {
                true => Phase::Merging([context.peer_id; SHARE_COUNT]),
                false => Phase::Inactive,
            };
            self.is_handoff_requested |= escrow.has_replicas;
            // Its witnesses now finalize.
            if !escrow.suspension.is_serving() {
                self.seal_configuration(context)?;
            }
        }
        Ok(())
    }

    fn advance_stall(&mut self, context: &mut Context) -> StepResult {
        let (escrow, active, own_id) = (&mut self.escrow, self.active.id, context.peer_id);
        let Phase::Stalled(stall) = &mut escrow.phase else { return Ok(()) };
        stall.update_holders(context, &self.active);
        escrow.has_replicas |= stall.holders.needs_replicas();
        let mut watched = stall.list_watched_peers();
        let undecided = escrow.statements.iter_undecided(own_id);
        watched.extend(undecided.flat_map(|(_, witnesses)| witnesses.keys.keys()));
        if !watched.contains(&own_id) {
            stall.replica = None;
            return Ok(());
        }
        let (unresponsive, responsive): (BTreeSet<_>, _) = watched
            .into_iter()
            .partition(|&peer_id| context.shared.monitor.is_unresponsive(peer_id));
        let polled = stall.poll_peers(context, &responsive, &unresponsive);
        let was_empty = escrow.latest_report == Report::default();
        let is_due = escrow.update_report(unresponsive, context.now);
        // A healthy shard sends nothing but pings.
        if !(was_empty && escrow.latest_report == Report::default()) {
            let is_broadcast =
                is_due && escrow.report_timer.attempt_count <= REPORT_BROADCAST_COUNT;
            for peer_id in responsive.into_iter().filter(|&id| is_broadcast || Some(id) == polled) {
                escrow.send_report(context, peer_id, active);
            }
        }
        // Two silent witnesses of 9 block a cancellation, and further ones would block this too.
        self.finalize_statements(context, |context, witnesses| {
            let is_live = |&&id: &&PeerId| context.get_liveness(id) != Liveness::Silent;
            let live_count = witnesses.keys.keys().filter(is_live).count();
            (THRESHOLD..=QUORUM).contains(&live_count) && live_count < witnesses.keys.len()
        })?;
        self.advance_suspension(context).and(self.advance_replica(context))
    }

    fn advance_merge(&mut self, context: &mut Context) -> StepResult {
        if context.is_directory_advancing() {
            self.finalize_statements(context, |_, _| true)?;
        }
        let (escrow, active) = (&mut self.escrow, self.active.id);
        let members = self.target.seats.map(|seat| seat.peer_id);
        if !matches!(escrow.phase, Phase::Merging(earlier) if earlier == members) {
            (escrow.phase, escrow.report_timer) = (Phase::Merging(members), RetryTimer::default());
        }
        if !escrow.update_report(BTreeSet::new(), context.now) {
            return Ok(());
        }
        if let Some(index) = escrow.replica_index {
            let message = EscrowMessage::AnnounceReplica(active.number, index);
            members.iter().for_each(|&id| context.send_escrow(id, active, message.clone()));
        }
        let mut recipients = escrow.statements.list_witnesses();
        if !recipients.is_empty() {
            recipients.extend(members);
            recipients.retain(|&peer_id| context.is_active(peer_id));
            recipients.into_iter().for_each(|id| escrow.send_report(context, id, active));
        }
        Ok(())
    }

    fn finalize_statements(
        &mut self,
        context: &mut Context,
        is_due: impl Fn(&Context, &Witnesses) -> bool,
    ) -> StepResult {
        let statements = &mut self.escrow.statements;
        let due = statements.iter_undecided(context.peer_id).filter(|(_, it)| is_due(context, it));
        (Vec::from_iter(due.map(|(index, _)| index)).into_iter())
            .try_for_each(|index| statements.finalize_statement(context, self.active.id, index))
    }

    fn advance_suspension(&mut self, context: &mut Context) -> StepResult {
        let Escrow { phase: Phase::Stalled(stall), suspension, .. } = &mut self.escrow else {
            return Ok(());
        };
        let Some(member_index) = context.find_seat(&self.active).filter(|_| self.has_served) else {
            return Ok(());
        };
        if SHARE_COUNT - stall.holders.absent_member_count < QUORUM {
            let holders = stall.expected_holders.iter_current().map(|(_, holder)| holder);
            let is_known = |id| context.get_liveness(id) == Liveness::Responsive;
            if holders.clone().all(is_known)
                && let Some(sequence) = suspension.suspend(holders.clone().collect())
            {
                let get_key = |id| (id, context.directory.get_listed_peer(id).identity_key);
                let keys = holders.map(get_key).collect();
                return self.store_own_statement(context, Witnesses { sequence, keys });
            }
        } else if SHARE_COUNT - stall.expected_holders.absent_member_count >= QUORUM {
            for (witness, sequence) in suspension.poll_cancellations(context.now) {
                context.send_escrow(witness, self.active.id, EscrowMessage::Cancel(sequence));
            }
        }
        if suspension.may_resume() && self.sealed_at.is_none() {
            let manifest = self.load_stored_manifest(context).ok_or(StepError::Ignored)?.manifest;
            let (shard_count, uncertainty) =
                (context.directory.shard_count(), manifest.get_uncertainty());
            context.shared.member.start_serving(
                shard_count,
                self.active.id,
                member_index,
                uncertainty,
            );
            self.escrow.suspension.resume();
        }
        Ok(())
    }

    /// Stops serving, reads included, since the statement counts for any target.
    fn store_own_statement(&mut self, context: &mut Context, witnesses: Witnesses) -> StepResult {
        context.shared.member.stop_serving(self.active.id.shard);
        let number = self.active.id.number;
        let statement = self.build_contribution(context, number, None, &Default::default());
        let mut statement = statement.ok_or(StepError::Ignored)?;
        let seal = statement.signed.seal;
        // This process has served the configuration, although its store shows no seal.
        let seal = Seal {
            role: SealRole::SuspendedMember(witnesses),
            is_complete: seal.is_complete || seal.is_outdated,
            is_continuous: true,
            is_outdated: false,
            ..seal
        };
        statement.signed = seal.sign(context.directory.network_id(), &context.shared.identity_key);
        self.escrow.statements.insert_statement(context, &self.active, statement)
    }

    fn advance_replica(&mut self, context: &mut Context) -> StepResult {
        let Phase::Stalled(stall) = &mut self.escrow.phase else { return Ok(()) };
        let is_member = self.active.find_member_index(context.peer_id).is_some();
        let Some(index) = stall.holders.find_index(context.peer_id).filter(|_| !is_member) else {
            stall.replica = None;
            return Ok(());
        };
        let replica =
            stall.replica.get_or_insert_with(|| Replica::new(index, stall.holders.clone()));
        replica.set_holders(&stall.holders);
        let held = HeldFragments { target: self.target.id, numbers: &self.held };
        let store = ReplicaStore { active: &self.active, manifest_hash: self.manifest_hash, held };
        let result = replica.advance(context, store);
        context.request_fragments(&mut replica.repair, self.active.id, &Default::default());
        result
    }

    fn dispatch_escrow_message(
        &mut self,
        context: &mut Context,
        from: PeerId,
        may_copy: bool,
        message: EscrowMessage,
    ) -> StepResult {
        let (escrow, active) = (&mut self.escrow, self.active.id);
        match message {
            EscrowMessage::Report(report) => self.handle_report(context, from, report)?,
            EscrowMessage::GetStatement(index) => {
                let is_witness = escrow.statements.list_witnesses().contains(&from);
                ignore_unless(may_copy || is_witness)?;
                let statement = escrow.statements.get_statement(index).ok_or(StepError::Ignored)?;
                context.verify_request_rate(from)?;
                context.charge_requester(from, compute_cost_bytes(statement));
                context.send_escrow(
                    from,
                    active,
                    EscrowMessage::Statement(Box::new(statement.clone())),
                );
            }
            EscrowMessage::Statement(statement) => {
                context.verify_request_rate(from)?;
                context.charge_requester(from, compute_cost_bytes(&statement));
                escrow.statements.insert_statement(context, &self.active, *statement)?
            }
            EscrowMessage::Cancel(sequence) => {
                let index = self.active.find_member_index(from).ok_or(StepError::Ignored)?;
                escrow.statements.cancel_statement(context, active, (index, sequence))?;
                context.send_escrow(from, active, EscrowMessage::Cancelled(sequence));
            }
            EscrowMessage::Cancelled(sequence) => {
                escrow.suspension.record_cancellation(from, sequence)
            }
            EscrowMessage::GetListing { needs_manifest } => {
                let helper = self.build_helper(context, from)?;
                let stored = needs_manifest.then(|| self.load_stored_manifest(context)).flatten();
                let listing = helper.build_listing(context, from, stored.map(|it| it.manifest));
                context.send_escrow(from, active, EscrowMessage::Listing(Box::new(listing)));
            }
            EscrowMessage::GetSummands(request) => {
                let (round, helper) = (request.round, self.build_helper(context, from)?);
                let summands = helper.compute_summands(context, from, request)?;
                context.send_escrow(from, active, EscrowMessage::Summands(round, summands));
            }
            EscrowMessage::Listing(listing) => {
                escrow.get_replica_mut().ok_or(StepError::Ignored)?.handle_listing(from, *listing);
                self.advance_replica(context)?
            }
            EscrowMessage::Summands(round, summands) => {
                let replica = escrow.get_replica_mut().ok_or(StepError::Ignored)?;
                replica.handle_summands(from, round, summands);
                self.advance_replica(context)?
            }
            EscrowMessage::AnnounceReplica(number, index) => {
                self.handle_announcement(context, from, number, index)?
            }
            EscrowMessage::Ping | EscrowMessage::Pong => {}
        }
        Ok(())
    }

    /// Fails unless this holder has itself found silent every peer that precedes `replica`.
    fn build_helper(&self, context: &mut Context, replica: PeerId) -> StepResult<Helper<'_>> {
        let stall = self.escrow.get_stall().ok_or(StepError::Ignored)?;
        let own_index =
            self.active.find_member_index(context.peer_id).or(self.escrow.replica_index);
        ignore_unless(self.escrow.is_holder(replica) && !context.shared.is_backlogged)?;
        context.verify_request_rate(replica)?;
        Ok(Helper {
            active: self.active.id,
            own_index: own_index.ok_or(StepError::Ignored)?,
            mask_secret: &stall.mask_secret,
            holders: &stall.holders,
        })
    }

    fn handle_report(&mut self, context: &mut Context, from: PeerId, report: Report) -> StepResult {
        let Escrow { phase, statements, .. } = &mut self.escrow;
        if let Phase::Stalled(stall) = phase
            && stall.contains_peer(from)
        {
            stall.check_differences(context, &report.unresponsive);
        }
        for (index, (sequence, finalizations)) in report.statements {
            context.verify_request_rate(from)?;
            context.charge_requester(from, SHARE_COUNT * RECORD_READ_COST_BYTES);
            if statements.lacks_statement(index, sequence) {
                context.send_escrow(from, self.active.id, EscrowMessage::GetStatement(index));
            } else {
                let id = (index, sequence);
                let result =
                    statements.insert_finalizations(context, self.active.id, id, finalizations);
                context.record_error(result);
            }
        }
        Ok(())
    }

    fn handle_announcement(
        &mut self,
        context: &Context,
        replica: PeerId,
        number: u64,
        member_index: MemberIndex,
    ) -> StepResult {
        let (directory, is_active) = (context.directory, number == self.active.id.number);
        ignore_unless(match is_active {
            true => find_escrow_index(directory, &self.active, replica) == Some(member_index),
            false => self.retirement.awaits_dealer(number),
        })?;
        let score =
            get_score(directory, self.active.id.shard, replica).ok_or(StepError::Ignored)?;
        let announcements = &mut self.escrow.announcements;
        announcements.retain_replicas(|peer_id| context.is_active(peer_id));
        let is_new = announcements.insert_replica(member_index, score, replica);
        self.escrow.has_late_announcement |= !is_active;
        self.is_handoff_requested |= is_new && !is_active;
        Ok(())
    }
}
