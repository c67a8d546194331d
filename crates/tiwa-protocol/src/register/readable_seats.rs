//! The seats in which a member answers reads: those that it serves, and those that it has sealed.
//!
//! A member must stop answering for a record in a sealed configuration before it acts on that record
//! in a later one. This state is in memory only, so a restarted member answers in no earlier seat.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::{keys::RecordId, vss::MemberIndex};

use super::{OutgoingMembers, RecordKey, ShardUncertainty};
use crate::{
    placement::{Configuration, ConfigurationId, ShardId},
    time::MonotonicTime,
};

/// How long a member answers reads after it has seen the next activation. A read starts with a view
/// that is up to 5 s old.
pub const SEALED_READ_PERIOD: Duration = Duration::from_secs(8);
/// Beyond this many stopped records, a sealed seat stops for all records.
const MAX_STOPPED_RECORDS: usize = 4096;

/// What every request needs of the seat that serves its record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SeatDescriptor {
    pub configuration: ConfigurationId,
    /// The shard count that decides which records the seat has.
    pub modulus: u32,
    pub member_index: MemberIndex,
    pub uncertainty: ShardUncertainty,
}

pub(super) struct ReadableSeat {
    pub descriptor: SeatDescriptor,
    /// Present once the seat is sealed.
    pub outgoing: Option<OutgoingMembers>,
    /// The records on which the member has acted in the next configuration.
    stopped_records: BTreeSet<RecordId>,
    expires_at: Option<MonotonicTime>,
}

/// Has at most 2 consecutive configurations of each shard, of which the earlier one is sealed.
#[derive(Default)]
pub(super) struct ReadableSeats(BTreeMap<ConfigurationId, ReadableSeat>);

impl ReadableSeats {
    pub fn add_seat(&mut self, descriptor: SeatDescriptor) {
        let id = descriptor.configuration;
        self.retain_seats(id.shard, |number, seat| {
            number + 1 == id.number && seat.expires_at.is_some()
        });
        let stopped_records = BTreeSet::new();
        let seat = ReadableSeat { descriptor, outgoing: None, stopped_records, expires_at: None };
        self.0.insert(id, seat);
    }

    pub fn contains_seat(&self, configuration: ConfigurationId) -> bool {
        self.0.contains_key(&configuration)
    }

    pub fn find_seat(&self, key: &RecordKey) -> Option<&ReadableSeat> {
        self.0.get(&key.configuration).filter(|seat| !seat.stopped_records.contains(&key.record_id))
    }

    pub fn mark_sealed(&mut self, configuration: ConfigurationId) {
        if let Some(seat) = self.0.get_mut(&configuration) {
            seat.outgoing.get_or_insert_default();
        }
    }

    /// Keeps only the seat in `source`, whose replies then list the members that `target` lacks.
    /// A `target` of `None` stands for every target.
    pub fn record_target(&mut self, source: &Configuration, target: Option<&Configuration>) {
        self.retain_seats(source.id.shard, |number, _| {
            number == source.id.number && target.is_some()
        });
        if let Some((seat, target)) = self.0.get_mut(&source.id).zip(target) {
            seat.outgoing.get_or_insert_default().add_target(source, target);
        }
    }

    /// Starts the [`SEALED_READ_PERIOD`] of `previous`, unless the member has missed a configuration.
    pub fn record_activation(
        &mut self,
        previous: &Configuration,
        active: &Configuration,
        now: MonotonicTime,
    ) {
        let is_successor = previous.id.number + 1 == active.id.number;
        self.record_target(previous, Some(active).filter(|_| is_successor));
        if let Some(seat) = self.0.get_mut(&previous.id) {
            seat.expires_at = Some(now + SEALED_READ_PERIOD);
        }
    }

    /// Stops answering for the record of `key` in the configuration before that of `key`.
    pub fn stop_earlier_reads(&mut self, key: &RecordKey) {
        let Some(number) = key.configuration.number.checked_sub(1) else { return };
        let previous = ConfigurationId { number, ..key.configuration };
        if let Some(seat) = self.0.get_mut(&previous)
            && seat.stopped_records.insert(key.record_id)
            && seat.stopped_records.len() > MAX_STOPPED_RECORDS
        {
            self.0.remove(&previous);
        }
    }

    pub fn remove_expired_seats(&mut self, now: MonotonicTime) {
        self.0.retain(|_, seat| seat.expires_at.is_none_or(|expires_at| now < expires_at));
    }

    /// Removes each seat of `shard` for whose number and state `is_kept` is false.
    pub fn retain_seats(&mut self, shard: ShardId, is_kept: impl Fn(u64, &ReadableSeat) -> bool) {
        let range =
            ConfigurationId { shard, number: 0 }..=ConfigurationId { shard, number: u64::MAX };
        self.0.extract_if(range, |id, seat| !is_kept(id.number, seat)).for_each(drop);
    }
}
