//! Erases earlier configurations once the active one no longer depends on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{
    erasure::PieceCommitment,
    hash::{Digest, hash_value},
    vss::THRESHOLD,
};

use super::{
    Dependency, FragmentId, Manifest, MemberStatus, Message,
    context::{Context, RetryTimer, StepError, StepResult, UNANNOUNCED_INCARNATION},
    durable::{RecordScan, Row, load_ledger, load_member_index, load_seated_id},
    escrow::Escrow,
    fragment_retention::{FragmentReports, FragmentSet},
    salvage::SALVAGE_NUMBER,
    shard::Shard,
};
use crate::{
    directory::{PeerId, PeerStatus, Role},
    placement::{QUORUM, Seat},
    register::{RecordKey, StoreError},
    time::MonotonicTime,
};

const STATUS_RETRY_STEP: Duration = Duration::from_millis(500);
/// Only one in this many rounds of requests includes the members that have reported completeness.
const FULL_ROUND_INTERVAL: u32 = 8;
/// After this long 5 equal reports are enough, complete or not, so that 4 liars cannot prevent
/// erasure. One is honest, and the active manifest lists any other shares only as fallbacks.
const UNANIMITY_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Retirement {
    /// The unresolved configurations of the active manifest, if this peer serves it.
    unresolved: Option<BTreeMap<u64, Dependency>>,
    /// The numbers of the configurations whose dealings the next merge accepts.
    source_numbers: BTreeSet<u64>,
    /// Whether this member got its share of every version in that manifest.
    has_carried_shares: bool,
    awaited_dealers: Vec<(u64, Seat)>,
    /// The held earlier configurations, by number.
    superseded: BTreeMap<u64, SupersededConfiguration>,
    fragment_reports: FragmentReports,
    timer: RetryTimer,
}

struct SupersededConfiguration {
    /// Later handoffs do not restart this time, since one member can cause them.
    superseded_at: MonotonicTime,
    /// For each member of the active configuration, the hash of the dependency that it reports,
    /// and whether it is complete.
    reports: BTreeMap<PeerId, (Digest, bool)>,
    /// The hash of the dependency to which the stored rows are already reduced.
    reduced_to: Option<Digest>,
    /// The fragments that the reduction kept, because the active members needed them.
    retained_fragments: FragmentSet,
}

impl MemberStatus {
    /// An abandonment may need another branch's configuration while any earlier member is awaited.
    fn get_dependency(&self, number: u64) -> Option<&Dependency> {
        match number {
            SALVAGE_NUMBER if !self.unresolved.is_empty() => Some(&Dependency::All),
            _ => self.unresolved.get(&number),
        }
    }
}

impl Retirement {
    pub fn set_manifest(&mut self, manifest: &Manifest, has_carried_shares: bool) {
        self.unresolved = Some(manifest.list_dependencies());
        self.source_numbers = manifest.iter_sources().map(|source| source.id.number).collect();
        self.has_carried_shares = has_carried_shares;
        self.awaited_dealers = manifest.list_awaited_dealers();
    }

    /// Returns the state with which the next active configuration starts.
    pub fn into_successor(mut self) -> Self {
        self.superseded.values_mut().for_each(|superseded| superseded.reports.clear());
        Self { superseded: self.superseded, ..Self::default() }
    }

    pub fn iter_retained_fragments(&self) -> impl Iterator<Item = (FragmentId, PieceCommitment)> {
        self.superseded.values().flat_map(|superseded| superseded.retained_fragments.clone())
    }

    /// Whether the erasure waits for another member than `member`, which has reported completeness.
    fn awaits_other_member(&self, member: PeerId) -> bool {
        let mut superseded = self.superseded.values();
        superseded.clone().any(|it| it.reports.values().any(|&(_, is_complete)| !is_complete))
            && superseded.all(|it| matches!(it.reports.get(&member), Some((_, true))))
    }

    /// Whether a record is unconfirmed until further holders of configuration `number` deal.
    pub fn awaits_dealer(&self, number: u64) -> bool {
        self.awaited_dealers.iter().any(|&(awaited, _)| awaited == number)
    }

    pub fn may_be_unresolved(&self, number: u64) -> bool {
        self.unresolved.is_none() || self.source_numbers.contains(&number)
    }
}

impl Shard {
    /// Erases the configurations that this peer installed or replicated on another branch of the log, whose
    /// numbers this branch uses for others. It must precede any other step of an announced process.
    ///
    /// The latest installed one may have the only shares of records that both branches held, so it stays as
    /// [`SALVAGE_NUMBER`].
    pub fn erase_foreign_configurations(&mut self, context: &mut Context) -> StepResult {
        let (mut foreign_numbers, mut escrow_numbers) = (Vec::new(), Vec::new());
        for &number in self.held.range(self.active.id.number..SALVAGE_NUMBER) {
            let id = self.get_configuration_id(number);
            let mut has_row =
                |row: Row| context.store.get_record(&row.get_key(id)).map(|it| it.is_some());
            let is_active = id == self.active.id
                && self.manifest_hash.map_or(Ok(true), |hash| {
                    Ok::<_, StoreError>(
                        has_row(Row::Shares(hash))? || has_row(Row::Manifest(hash))?,
                    )
                })?;
            if !is_active && has_row(Row::Tenure)? {
                foreign_numbers.push(number);
            } else if !is_active && has_row(Row::Replica)? {
                escrow_numbers.push(number);
            }
        }
        if let Some(&latest_number) = foreign_numbers.last() {
            if self.held.contains(&SALVAGE_NUMBER) {
                self.erase_records(context, SALVAGE_NUMBER, &BTreeSet::new())?;
            }
            self.copy_foreign_configuration(context, latest_number)?;
        }
        for number in foreign_numbers.into_iter().chain(escrow_numbers) {
            self.erase_records(context, number, &BTreeSet::new())?;
            self.escrow = Escrow::load(context, &self.active, &self.held);
        }
        Ok(())
    }

    /// Lists the held configurations that the active members' reports release, in ascending order.
    pub fn list_superseded_numbers(&self) -> Vec<u64> {
        let earlier = self.held.range(..self.active.id.number);
        earlier.chain(self.held.get(&SALVAGE_NUMBER)).copied().collect()
    }

    pub fn advance_retirement(&mut self, context: &mut Context) -> StepResult {
        // No manifest that a former peer or a guard signed can still be activated. Before an
        // announcement, the directory may be older than the store.
        let is_former_peer_or_guard =
            context.directory.get_peer(context.peer_id).is_none_or(|peer| {
                // A removed peer without seats is listed only while it is an authority.
                let is_seatless = context.directory.get_seat_count(context.peer_id) == 0;
                peer.role == Role::Guard || (peer.status == PeerStatus::Removed && is_seatless)
            });
        if context.incarnation != UNANNOUNCED_INCARNATION && is_former_peer_or_guard {
            // A replica or a witness may still be needed. The next handoff erases its rows.
            let first_number = self.active.id.number + u64::from(self.escrow.has_rows());
            while let Some(&number) = self.held.range(first_number..SALVAGE_NUMBER).next() {
                self.erase_records(context, number, &BTreeSet::new())?;
            }
        }
        for number in self.list_superseded_numbers() {
            self.retirement.superseded.entry(number).or_insert(SupersededConfiguration {
                superseded_at: self.created_at,
                reports: BTreeMap::new(),
                reduced_to: None,
                retained_fragments: FragmentSet::new(),
            });
        }
        let mut numbers = self.retirement.superseded.keys();
        if numbers.any(|&number| !self.is_erasure_deferred(context, number))
            && context.now >= self.created_at + STATUS_RETRY_STEP
            && self.retirement.timer.start_attempt(STATUS_RETRY_STEP, context.now)
        {
            let mut sealable: BTreeSet<_> = self.retirement.superseded.keys().copied().collect();
            sealable.retain(|&number| {
                load_member_index(context.store, self.get_configuration_id(number)).is_some()
            });
            let request = Message::GetStatus { sealable };
            let asks_all = self.retirement.timer.attempt_count.is_multiple_of(FULL_ROUND_INTERVAL);
            for Seat { peer_id, .. } in self.active.seats {
                if asks_all || !self.retirement.awaits_other_member(peer_id) {
                    context.send_message(peer_id, self.active.id, request.clone());
                }
            }
            self.announce_earlier_replicas(context);
        }
        Ok(())
    }

    /// Whether reads still need configuration `number`. A peer that has left answers none once it may exit.
    fn is_erasure_deferred(&self, context: &Context, number: u64) -> bool {
        context.is_active(context.peer_id)
            && context.shared.member.is_readable(self.get_configuration_id(number))
    }

    pub fn send_status(
        &mut self,
        context: &mut Context,
        requester: PeerId,
        sealable: &BTreeSet<u64>,
    ) {
        // A handoff that cannot include the requester's seal would repeat indefinitely.
        let seated_ids: BTreeMap<_, _> = (self.retirement.awaited_dealers.iter())
            .filter(|(_, seat)| context.resolve_peer_id(seat) == requester)
            .map(|&(number, seat)| (number, seat.peer_id))
            .collect();
        self.is_handoff_requested |= context.is_active(requester)
            && sealable.iter().any(|number| seated_ids.contains_key(number));
        if let Some(unresolved) = self.retirement.unresolved.clone() {
            // Any owner can cause a later gap or an unavailable fragment, and no earlier share
            // repairs either.
            let is_complete = self.retirement.has_carried_shares && self.repair.is_idle();
            let member_index = self.active.find_member_index(context.peer_id);
            let missing_fragments = (self.repair.iter_missing_fragments())
                .filter(|id| Some(id.member_index) == member_index)
                .map(|id| id.compute_tag(self.active.id))
                .collect();
            let status = MemberStatus { is_complete, unresolved, missing_fragments };
            let message =
                self.late_signer.build_status_message(status, requester, &seated_ids, sealable);
            context.send_message(requester, self.active.id, message);
        }
    }

    pub fn handle_status(
        &mut self,
        context: &mut Context,
        from: PeerId,
        status: MemberStatus,
    ) -> StepResult {
        let members = self.active.seats.map(|seat| seat.peer_id);
        let member_index = self.active.find_member_index(from).ok_or(StepError::Ignored)?;
        self.retirement.fragment_reports.insert(member_index, &status)?;
        let mut confirmed = Vec::new();
        for (&number, superseded) in &mut self.retirement.superseded {
            let hash = hash_value("tiwa/1/dependency", &status.get_dependency(number));
            superseded.reports.insert(from, (hash, status.is_complete));
            let has_confirmed = |id: &PeerId| superseded.reports.get(id) == Some(&(hash, true));
            let is_unanimous = members
                .iter()
                .all(|id| has_confirmed(id) || context.get_peer_status(*id) == PeerStatus::Removed);
            let is_confirmed = if context.now < superseded.superseded_at + UNANIMITY_TIMEOUT {
                is_unanimous && members.into_iter().filter(has_confirmed).count() >= QUORUM
            } else {
                superseded.reports.values().filter(|&&(other, _)| other == hash).count()
                    >= THRESHOLD
            };
            // The new members wait for the dealings of a salvage that this peer has offered.
            if is_confirmed && !context.directory.is_abandoned(self.active.id) {
                confirmed.push((number, hash));
            }
        }
        for (number, hash) in confirmed {
            if self.is_erasure_deferred(context, number) {
                continue;
            }
            let superseded = &self.retirement.superseded[&number];
            let mut retained = superseded.retained_fragments.keys();
            if superseded.reduced_to == Some(hash)
                && retained.all(|&id| self.is_fragment_needed(number, id, context.now))
            {
                continue;
            }
            match status.get_dependency(number) {
                None => self.erase_records(context, number, &BTreeSet::new())?,
                Some(Dependency::Records(tags)) => self.erase_records(context, number, tags)?,
                Some(Dependency::All) => {}
            }
            if let Some(superseded) = self.retirement.superseded.get_mut(&number) {
                superseded.reduced_to = Some(hash);
            }
        }
        self.send_retained_fragments(context, from, &status)
    }

    /// Whether the active members may be unable to rebuild a version without fragment `id` of
    /// configuration `number`.
    fn is_fragment_needed(&self, number: u64, id: FragmentId, now: MonotonicTime) -> bool {
        self.retirement.superseded.get(&number).is_some_and(|superseded| {
            let is_overdue = now >= superseded.superseded_at + UNANIMITY_TIMEOUT;
            let min_holder_count = if is_overdue { THRESHOLD } else { QUORUM };
            self.retirement.fragment_reports.is_needed(self.active.id, id, min_holder_count)
        })
    }

    /// Erases every record of configuration `number` whose tag is not in `retained_tags`, and
    /// deletes the fragments that nothing else lists. A record whose fragment the active members
    /// need loses only its shares.
    fn erase_records(
        &mut self,
        context: &mut Context,
        number: u64,
        retained_tags: &BTreeSet<Digest>,
    ) -> StepResult {
        let configuration = self.get_configuration_id(number);
        context.shared.member.stop_reading(configuration);
        let mut scan = RecordScan::load(context.store, configuration);
        let mut fragments = load_ledger(context.store, configuration);
        fragments.extend(scan.iter_fragments());
        let is_retained = |record_id: &_| {
            retained_tags.contains(&Dependency::compute_tag(configuration, record_id))
        };
        let mut needed = scan.list_stored_fragments();
        needed.retain(|&id, _| self.is_fragment_needed(number, id, context.now));
        for &other_number in self.held.iter().filter(|&&other| other != number) {
            let other = self.get_configuration_id(other_number);
            let mut retained = load_ledger(context.store, other);
            let other_scan = RecordScan::load(context.store, other);
            retained.extend(other_scan.iter_fragments());
            fragments.retain(|id, _| !retained.contains_key(id));
            if other_number > number && !needed.is_empty() {
                let later = other_scan.list_stored_fragments();
                needed.retain(|id, _| !later.contains_key(id));
            }
        }
        let needed_records: BTreeSet<_> = needed.keys().map(|id| id.record_id).collect();
        scan.states.retain(|id, _| is_retained(id) || needed_records.contains(id));
        for (&record_id, state) in scan.states.iter_mut().filter(|(id, _)| !is_retained(id)) {
            state.remove_shares();
            state.save(context.store, &RecordKey { configuration, record_id });
        }
        for (id, _) in scan.iter_fragments() {
            fragments.remove(&id);
        }
        for (id, stripe_count) in fragments {
            (0..stripe_count).for_each(|stripe_index| {
                context.store.delete_piece(&id.get_piece_key(stripe_index))
            });
        }
        let (keys, _) = context.store.list_configuration(configuration);
        let is_replica = keys.contains(&Row::Replica.get_key(configuration));
        let mut retained_keys: BTreeSet<RecordKey> = keys
            .into_iter()
            .filter(|key| is_retained(&key.record_id) || needed_records.contains(&key.record_id))
            .collect();
        if retained_tags.is_empty() && needed.is_empty() {
            context.store.erase_configuration(configuration)?;
            self.held.remove(&number);
            self.retirement.superseded.remove(&number);
            return Ok(());
        }
        // A member with no such record still seals, so that the manifest stops waiting for it.
        if let Some(member_index) = load_member_index(context.store, configuration) {
            Row::ReducedTenure.save(context.store, configuration, &member_index);
            retained_keys.insert(Row::ReducedTenure.get_key(configuration));
        }
        retained_keys.extend(is_replica.then(|| Row::Replica.get_key(configuration)));
        if load_seated_id(context, configuration) != context.peer_id {
            retained_keys.insert(Row::SeatedId.get_key(configuration));
        }
        context.store.retain_records(configuration, &retained_keys)?;
        if let Some(superseded) = self.retirement.superseded.get_mut(&number) {
            superseded.retained_fragments = needed;
        }
        Ok(())
    }
}
