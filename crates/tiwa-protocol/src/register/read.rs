//! The client's side of a linearizable read.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use rand::{CryptoRng, seq::SliceRandom};
use tiwa_crypto::{
    envelope::Grant,
    keys::{RecordId, RecordKeys},
    record::Plaintext,
    signature::SigningKey,
    size_class::SizeClass,
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use super::{
    Body, CarriedRecord, CarriedVersion, Commit, EncodedVersion, FaultKind, MemberFault, Operation,
    OperationError, OutgoingRequest, Part, ReplyBody, Request, RequestEvent, RequestId,
    StoreRequest, Version,
    carried_tally::CarriedTally,
    first_replies::FirstReplies,
    operation::{ExpectedContent, RequestTemplate},
    piece_fetch::{PieceFetch, count_requested_pieces},
    reader::Reader,
    request_tracker::{RequestTracker, Task, TaskKind},
    version_collector::VersionCollector,
};
use crate::{
    directory::PeerId,
    placement::{Configuration, QUORUM},
    release::{Policy, ReleaseNote},
    time::MonotonicTime,
};

/// A read that could still complete in a superseded configuration leaves it after this long without progress.
const SUPERSEDED_TIMEOUT: Duration = Duration::from_secs(2);

/// What the client remembers of a record. A wrong hint costs a round trip, never a wrong result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadHint {
    /// Nothing is known. Records up to 64 KiB take one round trip, and larger ones two.
    #[default]
    None,
    /// The record had this size class, so all its stripes are requested at once.
    SizeClass(SizeClass),
    /// The caller has this version, and needs the content only if there is another.
    KnownVersion(Version),
    /// The caller needs only the version and its release policy.
    HeaderOnly,
}

/// The content of a version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadValue {
    /// A quorum confirmed that the record was never written, or is deleted.
    NotFound,
    /// The latest version is the one in [`ReadHint::KnownVersion`], or the hint was
    /// [`ReadHint::HeaderOnly`].
    Unchanged,
    /// The latest name and content.
    Found(Plaintext),
}

/// A successful read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadOutcome {
    /// The latest version, or `None` if the record was never written.
    pub version: Option<Version>,
    /// Its content.
    pub value: ReadValue,
    /// Its release, if it has one.
    pub release: Option<StoredRelease>,
    /// Whether it is a deletion that no handoff reclaims.
    pub is_permanent_marker: bool,
}

/// The release of a version that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRelease {
    /// When it fires.
    pub policy: Policy,
    /// Its recipients. Present only for the owner, with [`ReadValue::Found`].
    pub note: Option<ReleaseNote>,
    /// Whether 5 members reported that it has fired.
    pub is_fired: bool,
}

/// The state machine of one read.
///
/// Once 7 members have replied, the highest commit among the replies is the target. The read
/// returns it when it is rebuilt and 7 members hold it or a higher commit, writing it back if
/// necessary, so no later read returns an older version. It returns a lower version instead if some
/// 7 of the replies would have decided on that one with no further request, or if sealed members
/// prevent the write-back. `FirstReplies` decides which sets of 7 replies count.
pub struct ReadOperation {
    reader: Reader,
    hint: ReadHint,
    tracker: RequestTracker,
    /// The random order in which members are asked for pieces.
    member_order: [MemberIndex; SHARE_COUNT],
    /// The highest commit of this configuration that each member has reported.
    member_versions: BTreeMap<MemberIndex, Option<Version>>,
    first_replies: FirstReplies,
    /// The version of [`Self::expect_commit`].
    expected_version: Option<Version>,
    collectors: BTreeMap<Version, VersionCollector>,
    carried: CarriedTally,
    accepts_unconfirmed: bool,
    defers_download: bool,
    /// The members that answered a recipient with `NotReleased`.
    denying_members: BTreeSet<MemberIndex>,
    /// A recipient's replies that are not yet verified, at most one for each request.
    fired_replies: Vec<(MemberIndex, CarriedVersion, Option<Part>)>,
    /// A version for which the owner signed two different commits.
    equivocated_version: Option<Version>,
    target: Option<Target>,
    result: Option<Result<ReadOutcome, OperationError>>,
    is_ended: bool,
}

struct Target {
    version: Version,
    rebuilt: Option<EncodedVersion>,
    /// Members that answered the write-back's commit with `Incomplete`.
    incomplete_members: BTreeSet<MemberIndex>,
}

impl Target {
    fn new(version: Version) -> Self {
        Self { version, rebuilt: None, incomplete_members: BTreeSet::new() }
    }
}

impl ReadOperation {
    /// Starts reading the record that has `keys`.
    pub fn new(
        keys: RecordKeys,
        configuration: Configuration,
        hint: ReadHint,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self::start(keys.record_id(), Reader::Owner(keys), configuration, hint, now, rng)
    }

    /// Starts collecting the version that `grant` opens. It writes nothing back, and fails with
    /// [`OperationError::NotReleased`] unless that version's release has fired, or with
    /// [`OperationError::UnconfirmedRelease`] if the members cannot tell or cannot serve it.
    pub fn for_recipient(
        grant: &Grant,
        configuration: Configuration,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let reader = Reader::Recipient {
            collection_key: SigningKey::from_secret(&grant.collection_seed),
            inner_secret: grant.inner_secret.clone(),
        };
        Self::start(grant.record_id, reader, configuration, ReadHint::None, now, rng)
    }

    fn start(
        record_id: RecordId,
        reader: Reader,
        configuration: Configuration,
        hint: ReadHint,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut member_order = MemberIndex::ALL;
        member_order.shuffle(rng);
        Self {
            tracker: RequestTracker::new(record_id, configuration, now)
                .with_read_number(rng.next_u32() as u16),
            reader,
            hint,
            member_order,
            member_versions: BTreeMap::new(),
            first_replies: FirstReplies::default(),
            expected_version: None,
            collectors: BTreeMap::new(),
            carried: CarriedTally::default(),
            accepts_unconfirmed: false,
            defers_download: false,
            denying_members: BTreeSet::new(),
            fired_replies: Vec::new(),
            equivocated_version: None,
            target: None,
            result: None,
            is_ended: false,
        }
    }

    /// Makes the read return the surviving version instead of [`OperationError::Unconfirmed`].
    /// That version may be stale, so only the owner's explicit request justifies this.
    pub fn accept_unconfirmed(mut self) -> Self {
        self.accepts_unconfirmed = true;
        self
    }

    /// Makes the read stop instead of downloading content of several stripes.
    pub fn defer_download(mut self) -> Self {
        self.defers_download = true;
        self
    }

    /// Whether the read has stopped because of [`Self::defer_download`].
    pub fn is_download_deferred(&self) -> bool {
        let needs_download = |&Target { version, ref rebuilt, .. }: &Target| {
            rebuilt.is_none()
                && ![ReadHint::KnownVersion(version), ReadHint::HeaderOnly].contains(&self.hint)
                && self.collectors[&version].commit.proposal.stripe_count() > 1
        };
        self.defers_download && !self.is_ended && self.target.as_ref().is_some_and(needs_download)
    }

    /// Treats `commit`, which a concurrent write is sending to the members, as if one had reported
    /// it. The first requests then ask for its pieces, which members serve once they are staged.
    pub fn expect_commit(mut self, commit: Commit) -> Self {
        self.expected_version = self.add_commit(commit).ok();
        self
    }

    /// Verifies the buffered parts once 5 members agree on the carried version.
    fn collect_carried_parts(&mut self) -> Result<(), FaultKind> {
        for member_index in self.carried.iter_dissenters() {
            self.tracker.record_fault::<()>(member_index, Err(FaultKind::InvalidVersion));
        }
        let Some(carried) =
            self.carried.agreed.as_ref().and_then(|agreed| agreed.surviving.clone())
        else {
            return Ok(());
        };
        let parts = std::mem::take(&mut self.carried.parts);
        let collector = self.get_agreed_collector(&carried)?;
        let results = parts.iter().map(|(index, part)| (*index, collector.add_part(*index, part)));
        for (member_index, result) in Vec::from_iter(results) {
            self.record_fault(member_index, result);
        }
        Ok(())
    }

    /// Verifies a recipient's buffered replies once 5 members agree on the fired version.
    fn collect_fired_parts(&mut self) -> Result<(), FaultKind> {
        let Some(fired) = self.tracker.get_fired_report().cloned() else { return Ok(()) };
        for (member_index, report, part) in std::mem::take(&mut self.fired_replies) {
            let collector = self.get_agreed_collector(&fired)?;
            let result = match part {
                _ if report.commit.proposal.header != fired.commit.proposal.header => {
                    Err(FaultKind::InvalidVersion)
                }
                Some(part) if report == fired => collector.add_part(member_index, &part),
                // An owner can deal one header on several polynomials.
                _ => Ok(()),
            };
            self.record_fault(member_index, result);
        }
        Ok(())
    }

    /// Returns the collector of a version that 5 members have reported.
    fn get_agreed_collector(
        &mut self,
        agreed: &CarriedVersion,
    ) -> Result<&mut VersionCollector, FaultKind> {
        let proposal = &agreed.commit.proposal;
        let collector = match self.collectors.entry(proposal.version()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let commit = self.tracker.verify_shard_commit(agreed.commit.clone())?;
                entry.insert(VersionCollector::new(commit))
            }
        };
        if collector.commit.proposal != *proposal {
            self.equivocated_version = Some(proposal.version());
        }
        collector.set_commitments(agreed.coefficient_commitments);
        Ok(collector)
    }

    /// After an equivocation, a part that fails verification may be the owner's fault.
    fn record_fault(&mut self, member_index: MemberIndex, result: Result<(), FaultKind>) {
        if self.equivocated_version.is_none() {
            self.tracker.record_fault(member_index, result);
        }
    }

    /// A recipient takes no commit from fewer than 5 members, since the owner may have signed several.
    fn handle_collection_reply(&mut self, task: Task, body: ReplyBody) -> Result<(), FaultKind> {
        match body {
            ReplyBody::Fired { version, part } => {
                let fired_version = version.commit.proposal.version();
                self.raise_member_version(task.member_index, Some(fired_version));
                self.fired_replies.push((task.member_index, *version, part));
                self.collect_fired_parts()
            }
            ReplyBody::CarriedState { record, part: None } if record.surviving.is_none() => {
                self.carried.add_report(task.member_index, *record);
                Ok(())
            }
            ReplyBody::NotReleased => {
                self.denying_members.insert(task.member_index);
                Ok(())
            }
            _ => Err(FaultKind::MalformedReply),
        }
    }

    /// Whether every later read sees `version`: it is carried, fired or committed by 7 members.
    fn is_stable(&self, version: Version) -> bool {
        self.carried.get_agreed_version() == Some(version)
            || self.tracker.get_fired_version() == Some(version)
            || self.member_versions.values().filter(|&&held| held >= Some(version)).count()
                >= QUORUM
    }

    /// Whether a write-back to the members that have not sealed could make `version` stable.
    fn can_become_stable(&self, version: Version) -> bool {
        let can_hold = |index: &&MemberIndex| {
            !self.tracker.sealed_members.contains_key(index)
                || self.member_versions.get(index).is_some_and(|&held| held >= Some(version))
        };
        self.is_stable(version) || MemberIndex::ALL.iter().filter(can_hold).count() >= QUORUM
    }

    /// Whether the read should continue in a later configuration. A restart costs a round trip, and
    /// shows the guard that the record's shard is one of the few that have just handed off.
    fn needs_restart(&self, now: MonotonicTime) -> bool {
        !self.tracker.has_tasks()
            || now >= self.tracker.get_progress_time() + SUPERSEDED_TIMEOUT
            || !self.first_replies.is_quorum_possible(|index| !self.tracker.is_handing_off(index))
            || self.target.as_ref().is_some_and(|target| !self.can_become_stable(target.version))
    }

    fn handle_reply(&mut self, task: Task, body: ReplyBody) -> Result<(), FaultKind> {
        match (task.kind, body) {
            (_, ReplyBody::Fired { version, part }) => {
                let body = if version.commit.proposal.configuration == self.tracker.configuration.id
                {
                    ReplyBody::State { commit: Some(version.commit), part }
                } else {
                    let record = CarriedRecord { surviving: Some(*version), uncertainty: None };
                    ReplyBody::CarriedState { record: Box::new(record), part }
                };
                self.handle_reply(Task { kind: TaskKind::Read, ..task }, body)?;
            }
            (TaskKind::Read, ReplyBody::State { commit, part }) => {
                let committed = commit.map(|commit| self.add_commit(commit)).transpose()?;
                self.raise_member_version(task.member_index, committed);
                match part {
                    Some(part) => task
                        .version
                        .or(committed)
                        .and_then(|version| self.collectors.get_mut(&version))
                        .filter(|_| task.stripe_index == Some(part.stripe_index))
                        .ok_or(FaultKind::MalformedReply)?
                        .add_part(task.member_index, &part)?,
                    // The member has a newer commit and no longer has the target, or never had it.
                    None if self.is_for_target(&task) && committed > task.version => {
                        self.target = committed.map(Target::new)
                    }
                    None => {}
                }
            }
            (TaskKind::Read, ReplyBody::CarriedState { record, mut part }) => {
                self.carried.add_report(task.member_index, *record);
                let carried_part = part.take_if(|_| task.version.is_none());
                self.carried.parts.extend(carried_part.map(|part| (task.member_index, part)));
                self.raise_member_version(task.member_index, None);
                self.collect_carried_parts()?;
                self.handle_reply(task, ReplyBody::State { commit: None, part })?;
            }
            (TaskKind::Commit, ReplyBody::Committed(_)) => {
                self.raise_member_version(task.member_index, task.version)
            }
            (TaskKind::Commit, ReplyBody::Conflict(commit)) => {
                let committed = self.add_commit(commit)?;
                self.raise_member_version(task.member_index, Some(committed));
            }
            (TaskKind::Commit, ReplyBody::Incomplete) => {
                if self.is_for_target(&task)
                    && let Some(target) = &mut self.target
                {
                    target.incomplete_members.insert(task.member_index);
                }
            }
            _ => return Err(FaultKind::MalformedReply),
        }
        Ok(())
    }

    fn is_for_target(&self, task: &Task) -> bool {
        self.target.as_ref().is_some_and(|target| Some(target.version) == task.version)
    }

    fn add_commit(&mut self, commit: Commit) -> Result<Version, FaultKind> {
        let commit = self.tracker.verify_commit(commit)?;
        let version = commit.proposal.version();
        match self.collectors.get(&version) {
            Some(known) if known.commit.proposal != commit.proposal => {
                self.equivocated_version = Some(version)
            }
            Some(_) => {}
            None => drop(self.collectors.insert(version, VersionCollector::new(commit))),
        }
        Ok(version)
    }

    fn raise_member_version(&mut self, member_index: MemberIndex, version: Option<Version>) {
        let outgoing = self.tracker.sealed_members.get(&member_index).copied();
        self.first_replies.add_reply(member_index, version, outgoing.unwrap_or_default());
        let highest = self.member_versions.entry(member_index).or_default();
        *highest = version.max(*highest);
    }

    /// Returns the result if the replies so far decide it.
    fn compute_result(&mut self) -> Result<Option<ReadOutcome>, OperationError> {
        if let Some(version) = self.equivocated_version {
            return Err(OperationError::InvalidDealing(version));
        }
        // A fired version outranks any later commit, which cannot have been saved or read.
        if let Some(fired) = self.tracker.get_fired_version() {
            self.target.take_if(|target| target.version != fired);
            let is_known = self.collectors.contains_key(&fired);
            return if is_known { self.rebuild_target(fired) } else { Ok(None) };
        }
        if self.denying_members.len() >= QUORUM {
            return Err(OperationError::NotReleased);
        }
        if matches!(self.reader, Reader::Recipient { .. }) {
            let uncertainty = self.carried.agreed.as_ref().and_then(|agreed| agreed.uncertainty);
            return uncertainty.map(OperationError::UnconfirmedRelease).map_or(Ok(None), Err);
        }
        let Some(lower_bound) = self.first_replies.find_lower_bound() else { return Ok(None) };
        let mut committed =
            self.member_versions.values().flatten().max().copied().max(self.expected_version);
        let carried = self.carried.get_agreed_version();
        if committed.is_some_and(|version| !self.can_become_stable(version)) {
            committed = lower_bound;
            self.target.take_if(|target| Some(target.version) > lower_bound.max(carried));
        }
        let shows_absence = |&(&index, version): &(&MemberIndex, &Option<Version>)| {
            version.is_none() && !self.carried.has_report(index)
        };
        match &self.carried.agreed {
            _ if committed > carried => {}
            &Some(CarriedRecord { uncertainty: Some(kind), .. }) if !self.accepts_unconfirmed => {
                return Err(OperationError::Unconfirmed(carried, kind));
            }
            None if self.member_versions.iter().filter(shows_absence).count() < THRESHOLD => {
                return Ok(None);
            }
            _ => {}
        }
        let Some(highest) = committed.max(carried) else {
            return Ok(Some(ReadOutcome {
                version: None,
                value: ReadValue::NotFound,
                release: None,
                is_permanent_marker: false,
            }));
        };
        if let Some(lower) = lower_bound.filter(|&it| Some(it) > carried && self.is_decided(it)) {
            self.target.take_if(|target| target.version > lower);
            return self.rebuild_target(lower);
        }
        self.rebuild_target(highest)
    }

    /// Whether returning `version` needs no further request.
    fn is_decided(&self, version: Version) -> bool {
        self.is_stable(version)
            && self.collectors.get(&version).is_some_and(VersionCollector::is_complete)
    }

    /// Makes `highest` the target unless there is one, and returns it once it is stable and rebuilt.
    fn rebuild_target(&mut self, highest: Version) -> Result<Option<ReadOutcome>, OperationError> {
        let is_stable =
            self.is_stable(self.target.as_ref().map_or(highest, |target| target.version));
        let target = self.target.get_or_insert_with(|| Target::new(highest));
        let version = target.version;
        let invalid_dealing = OperationError::InvalidDealing(version);
        let collector = self.collectors.get_mut(&version).ok_or(OperationError::Refused)?;
        if target.rebuilt.is_none() && collector.is_complete() {
            target.rebuilt = Some(collector.rebuild_version().ok_or(invalid_dealing.clone())?);
        }
        if !is_stable {
            return Ok(None);
        }
        let (value, note) = match &target.rebuilt {
            Some(EncodedVersion { content: None, .. }) => (ReadValue::NotFound, None),
            _ if [ReadHint::KnownVersion(version), ReadHint::HeaderOnly].contains(&self.hint) => {
                (ReadValue::Unchanged, None)
            }
            Some(rebuilt) => {
                let (plaintext, note) =
                    self.reader.decrypt_version(rebuilt).ok_or(invalid_dealing)?;
                (ReadValue::Found(plaintext), note)
            }
            None => return Ok(None),
        };
        let is_fired = self.tracker.get_fired_version() == Some(version);
        let policy = collector.commit.proposal.policy();
        let release = policy.map(|&policy| StoredRelease { policy, note, is_fired });
        let is_permanent_marker = collector.commit.proposal.header.body == Body::Deleted;
        Ok(Some(ReadOutcome { version: Some(version), value, release, is_permanent_marker }))
    }

    /// Asks every member for its highest commit, and for the pieces that the hint predicts.
    fn send_queries(&mut self) {
        let version = self.expected_version;
        let stripe_count = match self.hint {
            ReadHint::HeaderOnly => 0,
            _ if let Some(version) = version => {
                self.collectors[&version].commit.proposal.stripe_count()
            }
            ReadHint::None => 1,
            ReadHint::SizeClass(size_class) => size_class.stripe_count(),
            ReadHint::KnownVersion(_) => 0,
        };
        for (position, member_index) in self.member_order.into_iter().enumerate() {
            let stripe_index = (position < count_requested_pieces(stripe_count)).then_some(0);
            let task = Task { member_index, kind: TaskKind::Read, version, stripe_index };
            self.reader.send_read(&mut self.tracker, task);
        }
        self.request_pieces(version, stripe_count);
    }

    /// `version` is `None` before the target is known.
    fn request_pieces(&mut self, version: Option<Version>, stripe_count: u8) {
        let holds_target = MemberIndex::ALL.map(|index| {
            let held = self.member_versions.get(&index)?.or(self.carried.get_agreed_version());
            Some(held == Some(version?))
        });
        let target = version.map(|version| &self.collectors[&version]);
        PieceFetch { member_order: self.member_order, stripe_count, target, holds_target }
            .send_requests(&self.reader, &mut self.tracker);
    }

    /// Fetches the target's missing pieces, and writes it back if under 7 members hold it.
    fn send_target_requests(&mut self) {
        let Some(target) = &self.target else { return };
        let version = Some(target.version);
        let commit: &Commit = &self.collectors[&target.version].commit;
        let lagging_members: Vec<_> = MemberIndex::ALL
            .into_iter()
            .filter(|index| self.member_versions.get(index).is_none_or(|&held| held < version))
            .filter(|index| !self.tracker.sealed_members.contains_key(index))
            .collect();
        if !self.is_stable(target.version) {
            for member_index in lagging_members {
                let task =
                    Task { member_index, kind: TaskKind::Commit, version, stripe_index: None };
                self.tracker.send_if_ready(task, || RequestTemplate::from_commit(commit));
                if let Some(rebuilt) = &target.rebuilt
                    && target.incomplete_members.contains(&member_index)
                {
                    rebuilt.send_parts(&mut self.tracker, member_index, TaskKind::Commit, |part| {
                        Request::Commit(StoreRequest { authorization: commit.clone(), part })
                    });
                }
            }
        }
        if target.rebuilt.is_none() {
            self.request_pieces(version, commit.proposal.stripe_count());
        }
    }
}

impl Operation for ReadOperation {
    type Output = ReadOutcome;

    fn handle_event(
        &mut self,
        request_id: RequestId,
        event: RequestEvent,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        if !self.is_ended
            && let Some((task, body)) = self.tracker.handle_event(request_id, event, now)
        {
            let result = match self.reader {
                Reader::Owner(_) => self.handle_reply(task, body),
                Reader::Recipient { .. } => self.handle_collection_reply(task, body),
            };
            self.record_fault(task.member_index, result);
        }
    }

    fn handle_configuration(
        &mut self,
        configuration: Configuration,
        now: MonotonicTime,
        _rng: &mut impl CryptoRng,
    ) {
        if !self.is_ended
            && configuration.id != self.tracker.configuration.id
            && self.needs_restart(now)
            && self.tracker.restart_in(configuration, now)
        {
            self.member_versions.clear();
            self.first_replies = FirstReplies::default();
            self.expected_version = None;
            self.collectors.clear();
            self.denying_members.clear();
            self.fired_replies.clear();
            self.equivocated_version = None;
            self.carried = CarriedTally::default();
            self.target = None;
        }
    }

    fn configuration(&self) -> &Configuration {
        &self.tracker.configuration
    }

    fn deprioritize_members(&mut self, members: &[PeerId]) {
        if !self.tracker.has_tasks() {
            let configuration = &self.tracker.configuration;
            self.member_order
                .sort_by_key(|&index| members.contains(&configuration.get_seat(index).peer_id));
        }
    }

    fn get_read_size_class(&self) -> Option<SizeClass> {
        let version = self.target.as_ref().map(|target| target.version).or(self.expected_version);
        match (version.or(self.collectors.keys().next_back().copied()), self.hint) {
            (Some(version), _) => self.collectors.get(&version)?.commit.proposal.size_class(),
            (None, ReadHint::SizeClass(size_class)) => Some(size_class),
            (None, _) => None,
        }
    }

    fn poll_requests(&mut self, now: MonotonicTime) -> Vec<OutgoingRequest> {
        if self.is_ended {
            return Vec::new();
        }
        self.tracker.set_time(now);
        let result = self.compute_result().transpose();
        self.result = result.or(self.tracker.is_stalled().then_some(Err(OperationError::Refused)));
        match self.target {
            _ if self.result.is_some() => self.is_ended = true,
            Some(_) if self.is_download_deferred() => {}
            Some(_) => self.send_target_requests(),
            None => self.send_queries(),
        }
        let mut requests = self.tracker.take_requests();
        for request in &mut requests {
            request.expected_content = match self.hint {
                ReadHint::None => ExpectedContent::Unknown,
                ReadHint::SizeClass(size_class) => ExpectedContent::Class(size_class),
                ReadHint::KnownVersion(_) | ReadHint::HeaderOnly => ExpectedContent::Omitted,
            };
        }
        requests
    }

    fn poll_result(&mut self) -> Option<Result<ReadOutcome, OperationError>> {
        self.result.take()
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.is_ended).then(|| self.tracker.get_next_timeout())
    }

    fn faults(&self) -> &BTreeSet<MemberFault> {
        &self.tracker.faults
    }
}
