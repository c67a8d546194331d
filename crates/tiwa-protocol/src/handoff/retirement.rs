//! Erases earlier configurations once the active one no longer depends on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Manifest, MemberStatus, Message,
    context::{Context, RetryTimer, StepResult, UNANNOUNCED_INCARNATION},
    durable::{RecordScan, Row, Tenure, load_ledger},
    shard::Shard,
};
use crate::{
    directory::{PeerId, PeerStatus, Role},
    placement::QUORUM,
};

const STATUS_RETRY_STEP: Duration = Duration::from_millis(500);
/// After this long 7 confirmations are enough, so that one liar cannot prevent erasure.
const UNANIMITY_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Retirement {
    /// The unresolved configurations of the active manifest, if this peer serves it.
    unresolved: Option<BTreeSet<u64>>,
    awaited_dealers: BTreeSet<(u64, PeerId)>,
    /// The held configurations that each complete member does not depend on.
    confirmations: BTreeMap<PeerId, BTreeSet<u64>>,
    timer: RetryTimer,
}

impl Retirement {
    pub fn set_manifest(&mut self, manifest: &Manifest) {
        self.unresolved = Some(manifest.unresolved.keys().copied().collect());
        self.awaited_dealers = manifest.list_awaited_dealers();
    }

    pub fn may_be_unresolved(&self, number: u64) -> bool {
        self.unresolved.as_ref().is_none_or(|unresolved| unresolved.contains(&number))
    }
}

impl Shard {
    pub fn advance_retirement(&mut self, context: &mut Context) -> StepResult {
        // No manifest that a former peer or a guard signed can still be activated. Before an
        // announcement, the directory may be older than the store.
        if context.incarnation != UNANNOUNCED_INCARNATION
            && context
                .directory
                .get_peer(context.peer_id)
                .is_none_or(|peer| peer.role == Role::Guard)
        {
            while let Some(&number) = self.held.range(self.active.id.number..).next() {
                self.erase_configuration(context, number)?;
            }
        }
        if self.held.range(..self.active.id.number).next().is_none() {
            return Ok(());
        }
        if context.now >= self.created_at + STATUS_RETRY_STEP
            && self.retirement.timer.start_attempt(STATUS_RETRY_STEP, context.now)
        {
            let mut sealable: BTreeSet<_> =
                self.held.range(..self.active.id.number).copied().collect();
            sealable.retain(|&number| {
                let tenure =
                    Row::Tenure.load::<Tenure>(context.store, self.get_configuration_id(number));
                matches!(tenure, Ok(Some(_)))
            });
            let request = Message::GetStatus { sealable };
            for seat in self.active.seats {
                context.send_message(seat.peer_id, self.active.id, &[], request.clone());
            }
        }
        Ok(())
    }

    pub fn send_status(
        &mut self,
        context: &mut Context,
        requester: PeerId,
        sealable: &BTreeSet<u64>,
    ) {
        // A handoff that cannot include the requester's seal would repeat indefinitely.
        self.is_handoff_requested |= context.is_active(requester)
            && sealable
                .iter()
                .any(|&number| self.retirement.awaited_dealers.contains(&(number, requester)));
        if let Some(unresolved) = self.retirement.unresolved.clone() {
            let status = MemberStatus { is_complete: self.is_complete(), unresolved };
            context.send_message(requester, self.active.id, &[], Message::Status(status));
        }
    }

    pub fn handle_status(
        &mut self,
        context: &mut Context,
        from: PeerId,
        status: MemberStatus,
    ) -> StepResult {
        let earlier = self.held.range(..self.active.id.number).copied();
        let confirmed: BTreeSet<_> = earlier
            .filter(|number| status.is_complete && !status.unresolved.contains(number))
            .collect();
        self.retirement.confirmations.insert(from, confirmed.clone());
        for number in confirmed {
            let members = self.active.seats.map(|seat| seat.peer_id);
            let has_confirmed = |id: &PeerId| {
                self.retirement
                    .confirmations
                    .get(id)
                    .is_some_and(|numbers| numbers.contains(&number))
            };
            let is_unanimous = members
                .iter()
                .all(|id| has_confirmed(id) || context.get_peer_status(*id) == PeerStatus::Removed);
            if members.into_iter().filter(has_confirmed).count() >= QUORUM
                && (is_unanimous || context.now >= self.created_at + UNANIMITY_TIMEOUT)
            {
                self.erase_configuration(context, number)?;
            }
        }
        Ok(())
    }

    /// Deletes the fragments that only configuration `number` lists, and destroys its key.
    fn erase_configuration(&mut self, context: &mut Context, number: u64) -> StepResult {
        let configuration = self.get_configuration_id(number);
        let mut fragments = load_ledger(context.store, configuration);
        fragments.extend(RecordScan::load(context.store, configuration).iter_fragments());
        for &other_number in self.held.iter().filter(|&&other| other != number) {
            let other = self.get_configuration_id(other_number);
            let mut retained = load_ledger(context.store, other);
            retained.extend(RecordScan::load(context.store, other).iter_fragments());
            fragments.retain(|id, _| !retained.contains_key(id));
        }
        for (id, stripe_count) in fragments {
            (0..stripe_count).for_each(|stripe_index| {
                context.store.delete_piece(&id.get_piece_key(stripe_index))
            });
        }
        context.store.erase_configuration(configuration)?;
        self.held.remove(&number);
        Ok(())
    }
}
