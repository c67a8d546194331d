//! A seal that the authorities demand.
//!
//! A seal names records and check-in times, and some authorities are guards. It therefore goes only
//! to the target committee, whose members keep it and fetch it from each other. The authorities
//! remove a member while 5 others, and so an honest one, report that they lack its seal. A demanded
//! seal has no dealing, and is therefore valid for any offers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Contribution, Message, SealRole,
    context::{Context, StepError, StepResult, ignore_unless},
    contribution::CommitTable,
    durable::RECORD_READ_COST_BYTES,
    shard::Shard,
};
use crate::{
    directory::{PeerId, SEAL_DEMAND_REPORTER_COUNT},
    time::MonotonicTime,
};

const STATEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// Outlasts the loss of 2 consecutive statements.
const STATEMENT_LIFETIME: Duration = Duration::from_secs(7);

/// A new member's state for the seals of the active configuration.
#[derive(Default)]
pub(super) struct SealDemands {
    /// The verified demanded seal of each old member.
    pub seals: BTreeMap<PeerId, Contribution>,
    /// The old members that did not answer this peer's latest attempt as a coordinator.
    pub overdue_members: BTreeSet<PeerId>,
    /// The expiry time and the content of each other new member's latest `MissingSeals`.
    statements: BTreeMap<PeerId, (MonotonicTime, BTreeSet<PeerId>)>,
    next_statement_at: MonotonicTime,
}

impl SealDemands {
    /// Whether no seal is missed, by this member or another.
    pub fn is_idle(&self) -> bool {
        self.overdue_members.is_empty() && self.statements.is_empty()
    }
}

pub(super) fn compute_cost_bytes(contribution: &Contribution) -> usize {
    (contribution.commits.len() + contribution.evidence.len() + 1) * RECORD_READ_COST_BYTES
}

impl Shard {
    /// Lists the old members that this peer reports to the authorities.
    ///
    /// Only a demanded seal ends a report that 3 others share. A dealing serves one coordinator, so
    /// 4 liars could otherwise each deal to a different one.
    pub fn list_missing_seals(&self, context: &Context) -> BTreeSet<PeerId> {
        let SealDemands { seals, overdue_members, statements, .. } = &self.seal_demands;
        let is_missing = |member: &PeerId| {
            let reporters = statements.values().filter(|(_, members)| members.contains(member));
            (overdue_members.contains(member) || reporters.count() >= SEAL_DEMAND_REPORTER_COUNT)
                && !seals.contains_key(member)
                && *member != context.peer_id
                && self.target.find_member_index(context.peer_id).is_some()
                // A silent member is left to the removal timeout, which does not suspend it.
                && context.is_active(*member)
        };
        self.active.seats.iter().map(|seat| seat.peer_id).filter(is_missing).collect()
    }

    pub fn advance_seal_demands(&mut self, context: &mut Context) {
        self.seal_demands.statements.retain(|_, (expires_at, _)| context.now < *expires_at);
        let missing = self.list_missing_seals(context);
        if !missing.is_empty()
            && !context.shared.is_backlogged
            && context.now >= self.seal_demands.next_statement_at
        {
            self.seal_demands.next_statement_at = context.now + STATEMENT_INTERVAL;
            let message = Message::MissingSeals(missing.clone());
            self.send_to_other_members(context, &message);
            // An outgoing member may hold the only copy of its seal.
            for member in missing {
                if self.target.find_member_index(member).is_none() {
                    context.send_for_target(
                        member,
                        self.active.id,
                        &self.selection,
                        message.clone(),
                    );
                }
            }
        }
    }

    pub fn handle_missing_seals(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        mut members: BTreeSet<PeerId>,
    ) -> StepResult {
        ignore_unless(self.target.find_member_index(sender).is_some())?;
        members.retain(|&member| self.active.find_member_index(member).is_some());
        let statement = (context.now + STATEMENT_LIFETIME, members.clone());
        self.seal_demands.statements.insert(sender, statement);
        for seal in members.iter().filter_map(|member| self.seal_demands.seals.get(member)) {
            context.verify_request_rate(sender)?;
            context.charge_requester(sender, compute_cost_bytes(seal));
            let message = Message::DemandedSeal(Box::new(seal.clone()));
            context.send_for_target(sender, self.active.id, &self.selection, message);
        }
        Ok(())
    }

    /// A repeated demand costs nothing: members that still lack the seal request it.
    pub fn handle_seal_demand(&mut self, context: &mut Context) -> StepResult {
        ignore_unless(self.active.find_member_index(context.peer_id).is_some())?;
        ignore_unless(!self.seal_demands.seals.contains_key(&context.peer_id))?;
        // A member whose store fails must still answer. The seal holds without the sync.
        let loaded = self.load_base(context);
        let sealed = self.seal_configuration(context);
        let seal = self
            .build_contribution(context, self.active.id.number, None, &BTreeMap::new())
            .ok_or(StepError::Ignored)?;
        self.send_to_other_members(context, &Message::DemandedSeal(Box::new(seal.clone())));
        self.seal_demands.seals.insert(context.peer_id, seal);
        loaded.and(sealed)
    }

    pub fn store_demanded_seal(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        contribution: Contribution,
    ) -> StepResult {
        let (directory, seal) = (context.directory, &contribution.signed.seal);
        let member = self.active.get_seat(seal.dealer).peer_id;
        ignore_unless(
            self.target.find_member_index(context.peer_id).is_some()
                && !self.seal_demands.seals.contains_key(&member)
                && seal.role == SealRole::Member
                && contribution.signed.finalizations.is_empty()
                && !seal.has_dealing()
                && seal.sharing_hashes.is_empty()
                && contribution.ciphertexts.is_empty(),
        )?;
        context.verify_request_rate(sender)?;
        context.charge_requester(sender, compute_cost_bytes(&contribution));
        contribution.signed.verify_member(&self.active, directory.network_id())?;
        contribution.clone().verify_contents(&mut CommitTable::default(), directory)?;
        self.seal_demands.seals.insert(member, contribution);
        Ok(())
    }

    fn send_to_other_members(&self, context: &mut Context, message: &Message) {
        for seat in self.target.seats {
            if seat.peer_id != context.peer_id {
                context.send_for_target(
                    seat.peer_id,
                    self.active.id,
                    &self.selection,
                    message.clone(),
                );
            }
        }
    }
}
