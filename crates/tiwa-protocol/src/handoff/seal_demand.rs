//! A seal that the authorities demand, and relay to the coordinators.
//!
//! An authority accepts only what it can relay, so a member cannot satisfy the authorities and still
//! withhold its seal. A demanded seal has no dealing, and is therefore valid for any offers.

use std::collections::BTreeMap;

use super::{
    Contribution, HostAction, Message,
    context::{Context, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    durable::RECORD_READ_COST_BYTES,
    shard::Shard,
};
use crate::directory::PeerId;

impl Shard {
    pub fn handle_seal_demand(&mut self, context: &mut Context) -> StepResult {
        ignore_unless(self.active.find_member_index(context.peer_id).is_some())?;
        // A member whose store fails must still answer. The seal holds without the sync.
        let loaded = self.load_base(context);
        let sealed = self.seal_configuration(context);
        let contribution =
            self.build_contribution(context, self.active.id.number, &BTreeMap::new());
        let message = Message::DemandedSeal(Box::new(contribution.ok_or(StepError::Ignored)?));
        for &authority in context.directory.get_authorities().members.keys() {
            context.send_message(authority, self.active.id, &[], message.clone());
        }
        loaded.and(sealed)
    }

    pub fn relay_demanded_seal(
        &self,
        context: &mut Context,
        member: PeerId,
        contribution: Box<Contribution>,
    ) -> StepResult {
        let (directory, seal) = (context.directory, &contribution.signed.seal);
        ignore_unless(directory.get_authorities().contains(context.peer_id))?;
        ignore_unless(
            !seal.has_dealing()
                && seal.sharing_hashes.is_empty()
                && contribution.ciphertexts.is_empty(),
        )?;
        context.verify_request_rate(member)?;
        context.charge_requester(member, (contribution.commits.len() + 1) * RECORD_READ_COST_BYTES);
        ignore_unless(
            contribution.signed.verify_member(&self.active, directory.network_id())? == member,
        )?;
        contribution.clone().verify_contents(&mut CommitTable::default(), directory)?;
        let (configuration, message) = (self.active.id, Message::Contribution(contribution));
        for seat in self.target.seats {
            context.send_message(seat.peer_id, configuration, &self.skipped, message.clone());
        }
        context.shared.actions.push_back(HostAction::ReportReceivedSeal { member, configuration });
        Ok(())
    }
}
