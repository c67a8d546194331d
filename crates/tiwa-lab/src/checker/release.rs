//! P4: a release fires once, not early, in time, and never after a saved check-in or write.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::hash::Digest;
use tiwa_protocol::{register::Version, release::Policy};

use super::{
    IndexedEntry, Violation, ViolationKind, deletions::Deletions,
    durability::REQUIRED_RECEIPT_COUNT,
};
use crate::history::{Action, CheckInProof, ReleaseEvent, WriteResult};

/// P4's limit on the time from a deadline, with a reachable quorum, until recipients can collect.
pub const MAX_RELEASE_DELAY_MS: u64 = 600_000;
/// How far an unsaved check-in's time may be ahead of the network's, without its extension.
const MAX_CHECK_IN_LEAD_MS: u64 = 60_000;

#[derive(Clone, Copy)]
struct Event<'a> {
    entry: IndexedEntry<'a>,
    time_ms: u64,
    event: &'a ReleaseEvent,
}

#[derive(Clone, Copy)]
struct Release<'a> {
    entry: IndexedEntry<'a>,
    policy: &'a Policy,
    recipient_ids: &'a [u64],
}

/// The creation of a record whose earlier versions and check-ins were reclaimed.
struct Recreation {
    start_us: u64,
    /// The highest number that the creating configuration can have.
    configuration_number: u64,
}

#[derive(Default)]
struct RecordChecker<'a> {
    events: Vec<Event<'a>>,
    /// By envelope hash.
    releases: BTreeMap<Digest, Release<'a>>,
    /// Each with the envelope hash of its release.
    saved_writes: BTreeMap<Version, (IndexedEntry<'a>, Option<Digest>)>,
    /// The generation of each write that reported its version, by start time and client.
    write_generations: BTreeMap<(u64, u64), u64>,
    deletions: Deletions,
    /// The latest end of a write that may or may not take effect.
    undecided_write_end_us: Option<u64>,
    /// The first of each kind, so that a count of violations is a count of records.
    violations: BTreeMap<ViolationKind, Violation>,
}

/// `operations` are those of one record, in order of start time.
pub(super) fn check_record(operations: &[IndexedEntry], violations: &mut Vec<Violation>) {
    let mut checker = RecordChecker { deletions: Deletions::new(operations), ..Default::default() };
    operations.iter().for_each(|&entry| checker.add_entry(entry));
    for event in checker.events.clone() {
        match *event.event {
            ReleaseEvent::CheckIn { proof: Some(ref proof) } => checker.check_proof(event, proof),
            ReleaseEvent::Certified { envelope_hash, .. } => {
                checker.check_firing(event, envelope_hash)
            }
            _ => {}
        }
        if let Some(envelope_hash) = event.event.get_fired_envelope() {
            checker.check_firing(event, envelope_hash);
            checker.check_uniqueness(event);
            checker.check_last_collection(event, envelope_hash);
        }
    }
    checker.check_delay();
    violations.extend(checker.violations.into_values());
}

impl<'a> RecordChecker<'a> {
    fn add_entry(&mut self, entry: IndexedEntry<'a>) {
        if let Action::Write {
            outcome:
                WriteResult::Saved { version, .. } | WriteResult::Unknown { version: Some(version), .. },
            ..
        } = entry.1.action
        {
            self.write_generations
                .insert((entry.1.start_us, entry.1.client_id), version.generation());
        }
        match &entry.1.action {
            Action::Release { time_ms, event } => {
                self.events.push(Event { entry, time_ms: *time_ms, event });
                if let ReleaseEvent::Set { policy, recipient_ids } = event {
                    let release = Release { entry, policy, recipient_ids };
                    self.releases.insert(policy.envelope_hash, release);
                }
            }
            Action::Write { outcome: WriteResult::Saved { version, proof, .. }, .. } => {
                let hash = proof.commit.proposal.policy().map(|policy| policy.envelope_hash);
                self.saved_writes.insert(*version, (entry, hash));
            }
            Action::Write {
                outcome: WriteResult::Unknown { .. } | WriteResult::Crashed, ..
            } => {
                self.undecided_write_end_us = self.undecided_write_end_us.max(Some(entry.1.end_us));
            }
            _ => {}
        }
    }

    fn add_violation(&mut self, kind: ViolationKind, entries: &[IndexedEntry]) {
        self.violations.entry(kind).or_insert_with(|| Violation::new(kind, entries.to_vec()));
    }

    fn check_proof(&mut self, event: Event, proof: &CheckInProof) {
        let CheckInProof { check_in, receipts, configuration } = proof;
        let signers: BTreeSet<_> = (receipts.iter())
            .filter(|(index, receipt)| {
                check_in.verify_receipt(configuration, *index, receipt).is_ok()
            })
            .map(|&(index, _)| configuration.get_seat(index).identity_key)
            .collect();
        if signers.len() < REQUIRED_RECEIPT_COUNT || check_in.record_id() != event.entry.1.record_id
        {
            self.add_violation(ViolationKind::UnprovenCheckIn, &[event.entry]);
        }
    }

    /// Checks a firing or a certificate against its policy, and the saved check-ins and writes.
    fn check_firing(&mut self, firing: Event, envelope_hash: Digest) {
        let Some(&release) = self.releases.get(&envelope_hash) else {
            return self.add_violation(ViolationKind::WrongRecipient, &[firing.entry]);
        };
        if let ReleaseEvent::Received { recipient_id, .. } = firing.event
            && !release.recipient_ids.contains(recipient_id)
        {
            self.add_violation(ViolationKind::WrongRecipient, &[release.entry, firing.entry]);
        }
        if firing.time_ms < release.policy.first_deadline_ms {
            self.add_violation(ViolationKind::EarlyRelease, &[release.entry, firing.entry]);
        }
        // A firing is final. A certificate that a handoff drops does not exclude later operations.
        let is_excluded = |entry: IndexedEntry| {
            firing.event.get_fired_envelope().is_some() || entry.1.end_us < firing.entry.1.start_us
        };
        let recreation = self.find_recreation(release);
        let check_in = self.events.iter().find(|other| {
            let ReleaseEvent::CheckIn { proof: Some(proof) } = other.event else { return false };
            let deadline_ms = (proof.check_in.time_ms.saturating_add(release.policy.interval_ms))
                .saturating_sub(release.policy.check_in_offset_ms);
            // A handoff drops the check-ins of a deleted record together with its marker.
            let is_reclaimed = recreation.as_ref().is_some_and(|recreation| {
                other.entry.1.end_us < recreation.start_us
                    && proof.configuration.id.number < recreation.configuration_number
            });
            is_excluded(other.entry)
                && !is_reclaimed
                && (firing.time_ms < deadline_ms || firing.entry.1.end_us < other.entry.1.start_us)
        });
        if let Some(&Event { entry, .. }) = check_in {
            self.add_violation(
                ViolationKind::FiredAfterCheckIn,
                &[release.entry, entry, firing.entry],
            );
        }
        let Some(&(write, latest_hash)) = self.saved_writes.values().next_back() else { return };
        let is_superseded = release.entry.1.end_us < write.1.start_us
            || self.saved_writes.values().any(|&(_, hash)| hash == Some(envelope_hash));
        if latest_hash != Some(envelope_hash) && is_superseded && is_excluded(write) {
            let kind = match latest_hash {
                Some(_) => ViolationKind::ReplacedReleaseFired,
                None => ViolationKind::FiredAfterCancel,
            };
            self.add_violation(kind, &[release.entry, write, firing.entry]);
        }
    }

    /// Returns the first write in the generation of `release`, if a reclaimed deletion precedes it.
    fn find_recreation(&self, release: Release) -> Option<Recreation> {
        let (entry, writes) = (release.entry.1, &self.write_generations);
        let generation = writes.get(&(entry.start_us, entry.client_id))?;
        let (&(start_us, _), _) = writes.iter().find(|&(_, other)| other == generation)?;
        let first_version = Version::start_generation(*generation);
        let (&previous, _) = self.saved_writes.range(..first_version).next_back()?;
        let mut configuration_number = generation + 1;
        if let Some((version, (write, _))) = self.saved_writes.range(first_version..).next()
            && version.generation() == *generation
            && let Action::Write {
                outcome: WriteResult::Saved { proof, configuration, .. }, ..
            } = &write.1.action
        {
            // A write that replaces an earlier generation's version found the record unreclaimed.
            if proof.commit.proposal.header.replaces.is_some_and(|it| it < first_version) {
                return None;
            }
            configuration_number = configuration_number.min(configuration.id.number);
        }
        self.deletions
            .allows_recreation(previous, entry, *generation, configuration_number)
            .then_some(Recreation { start_us, configuration_number })
    }

    fn check_uniqueness(&mut self, firing: Event) {
        let duplicate = self.events.iter().find(|other| match (firing.event, other.event) {
            (
                ReleaseEvent::Fired { configuration_number: fired_number, .. },
                ReleaseEvent::Certified { configuration_number, .. },
            ) => configuration_number > fired_number,
            (ReleaseEvent::Received { .. }, _) if other.event == firing.event => {
                other.entry.0 != firing.entry.0
                    && other.entry.1.client_id == firing.entry.1.client_id
            }
            _ => (other.event.get_fired_envelope())
                .is_some_and(|hash| Some(hash) != firing.event.get_fired_envelope()),
        });
        if let Some(&Event { entry, .. }) = duplicate {
            self.add_violation(ViolationKind::DuplicateRelease, &[firing.entry, entry]);
        }
    }

    /// A release that has fired must stay collectable. A refused collection may be retried.
    fn check_last_collection(&mut self, firing: Event, fired_hash: Digest) {
        let last = self.events.iter().rfind(|other| {
            matches!(*other.event, ReleaseEvent::Collection { envelope_hash, .. } if envelope_hash == fired_hash)
        });
        if last.is_none_or(|last| last.event.get_fired_envelope().is_none()) {
            let entries = [firing.entry, last.map_or(firing.entry, |last| last.entry)];
            self.add_violation(ViolationKind::MissedRelease, &entries);
        }
    }

    /// Checks that every recipient of the latest saved release had its envelope in time.
    fn check_delay(&mut self) {
        let Some(&(write, Some(envelope_hash))) = self.saved_writes.values().next_back() else {
            return;
        };
        let end = self.events.iter().rev().find_map(|&end| match *end.event {
            ReleaseEvent::PollingEnded { quorum_since_ms } => Some((end, quorum_since_ms)),
            _ => None,
        });
        let Some((&release, (end, quorum_since_ms))) = self.releases.get(&envelope_hash).zip(end)
        else {
            return self.add_violation(ViolationKind::UnobservedRelease, &[write]);
        };
        let limit_ms = (self.compute_latest_deadline_ms(release.policy).max(quorum_since_ms))
            .saturating_add(MAX_RELEASE_DELAY_MS);
        let has_received = |&recipient_id: &u64| {
            let expected = ReleaseEvent::Received { envelope_hash, recipient_id };
            self.events.iter().any(|other| *other.event == expected && other.time_ms <= limit_ms)
        };
        if end.time_ms >= limit_ms
            && self.undecided_write_end_us < Some(write.1.start_us)
            && !release.recipient_ids.iter().all(has_received)
        {
            self.add_violation(ViolationKind::MissedRelease, &[release.entry, end.entry]);
        }
    }

    /// Returns the deadline if every unsaved check-in took effect, with its largest extension.
    fn compute_latest_deadline_ms(&self, policy: &Policy) -> u64 {
        let check_in_times = self.events.iter().filter_map(|event| match event.event {
            ReleaseEvent::CheckIn { proof: Some(proof) } => {
                Some(proof.check_in.time_ms.saturating_sub(policy.check_in_offset_ms))
            }
            ReleaseEvent::CheckIn { proof: None } => {
                Some(event.time_ms.saturating_add(MAX_CHECK_IN_LEAD_MS + policy.interval_ms / 100))
            }
            _ => None,
        });
        let deadlines = check_in_times.map(|time_ms| time_ms.saturating_add(policy.interval_ms));
        deadlines.fold(policy.first_deadline_ms, u64::max)
    }
}
