//! A seal that the authorities demand.
//!
//! A seal names records and check-in times, and some authorities are guards. It therefore goes only
//! to the target committee. Each member relays it to the others and sends the authorities a receipt,
//! so one honest receipt shows that the coordinators get the seal. A demanded seal has no dealing,
//! and is therefore valid for any offers.

use std::collections::BTreeMap;

use super::{
    Contribution, HostAction, Message,
    context::{Context, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    durable::RECORD_READ_COST_BYTES,
    message_size::MAX_FAULTY_MEMBERS,
    shard::Shard,
};
use crate::directory::PeerId;

/// Active members whose receipts a demand does not require: the liars, and one that is overloaded.
const MAX_MISSING_RECEIPTS: usize = MAX_FAULTY_MEMBERS + 1;

impl Shard {
    pub fn handle_seal_demand(&mut self, context: &mut Context) -> StepResult {
        ignore_unless(self.active.find_member_index(context.peer_id).is_some())?;
        // A member whose store fails must still answer. The seal holds without the sync.
        let loaded = self.load_base(context);
        let sealed = self.seal_configuration(context);
        let contribution =
            self.build_contribution(context, self.active.id.number, &BTreeMap::new());
        let message = Message::DemandedSeal(Box::new(contribution.ok_or(StepError::Ignored)?));
        self.send_to_target(context, &message);
        loaded.and(sealed)
    }

    pub fn relay_demanded_seal(
        &self,
        context: &mut Context,
        member: PeerId,
        contribution: Box<Contribution>,
    ) -> StepResult {
        let (directory, seal) = (context.directory, &contribution.signed.seal);
        ignore_unless(self.target.find_member_index(context.peer_id).is_some())?;
        ignore_unless(
            member != context.peer_id
                && !seal.has_dealing()
                && seal.sharing_hashes.is_empty()
                && contribution.ciphertexts.is_empty(),
        )?;
        context.verify_request_rate(member)?;
        context.charge_requester(member, (contribution.commits.len() + 1) * RECORD_READ_COST_BYTES);
        ignore_unless(
            contribution.signed.verify_member(&self.active, directory.network_id())? == member,
        )?;
        contribution.clone().verify_contents(&mut CommitTable::default(), directory)?;
        self.send_to_target(context, &Message::Contribution(contribution));
        for &authority in directory.get_authorities().members.keys() {
            context.send_message(authority, self.active.id, &[], Message::SealReceipt(member));
        }
        Ok(())
    }

    /// Ends this authority's demand on `member` once enough new members have received its seal.
    pub fn handle_seal_receipt(
        &self,
        context: &mut Context,
        sender: PeerId,
        member: PeerId,
    ) -> StepResult {
        ignore_unless(context.directory.get_authorities().contains(context.peer_id))?;
        ignore_unless(self.active.find_member_index(member).is_some())?;
        let mut recipients = self.target.seats.map(|seat| seat.peer_id).to_vec();
        recipients.retain(|&peer_id| peer_id != member && context.is_active(peer_id));
        ignore_unless(recipients.contains(&sender))?;
        let configuration = self.active.id;
        let senders = context.shared.seal_receipts.entry((configuration, member)).or_default();
        senders.retain(|peer_id| recipients.contains(peer_id));
        senders.insert(sender);
        if senders.len() + MAX_MISSING_RECEIPTS >= recipients.len() {
            // The relayed copies may be lost, so a further demand needs new receipts.
            senders.clear();
            let report = HostAction::ReportReceivedSeal { member, configuration };
            context.shared.actions.push_back(report);
        }
        Ok(())
    }

    fn send_to_target(&self, context: &mut Context, message: &Message) {
        for seat in self.target.seats {
            context.send_message(seat.peer_id, self.active.id, &self.skipped, message.clone());
        }
    }
}
