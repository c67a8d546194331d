//! Decides who may send each message of an escrow, and passes it to its part.

use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    Escrow, EscrowMessage, Phase, Report, find_escrow_index, helper::Helper, succession::get_score,
};
use crate::{
    directory::PeerId,
    handoff::{
        context::{Context, StepError, StepResult, ignore_unless},
        durable::RECORD_READ_COST_BYTES,
        seal_demand::compute_cost_bytes,
        shard::Shard,
    },
};

impl Shard {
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
                // A member could otherwise make any peer store rows.
                ignore_unless(escrow.is_candidate(context.peer_id))?;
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
