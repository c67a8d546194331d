//! What a holder does at each tick, during a stall and until the handoff that follows it.

use std::collections::BTreeSet;

use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};

use super::{
    Escrow, EscrowMessage, Phase, Report, Witnesses,
    liveness::Liveness,
    replica::{Replica, ReplicaStore},
    stall::Stall,
};
use crate::{
    directory::PeerId,
    handoff::{
        Seal, SealRole,
        context::{Context, RetryTimer, StepError, StepResult},
        durable::Row,
        repair::HeldFragments,
        shard::Shard,
    },
    placement::QUORUM,
};

/// During a stall, a changed report is sent to every holder this often, and then only with polls.
const REPORT_BROADCAST_COUNT: u32 = 3;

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
    pub(super) fn record_escrow_rows(&mut self) {
        if let Some(replica) = self.escrow.get_replica().filter(|it| it.is_started()) {
            self.escrow.replica_index = Some(replica.member_index);
        }
        if self.escrow.has_rows() {
            self.held.insert(self.active.id.number);
        }
    }

    pub(super) fn update_escrow_phase(&mut self, context: &mut Context) -> StepResult {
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

    pub(super) fn advance_replica(&mut self, context: &mut Context) -> StepResult {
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
}
