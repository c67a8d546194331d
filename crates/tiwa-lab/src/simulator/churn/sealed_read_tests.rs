//! Reads of a sealed configuration, by clients whose view is old or whose directory has stalled.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::PeerId,
    placement::Configuration,
    register::{
        IncomingRequest, Member, MemoryStore, OutgoingMembers, Reply, Request, RequestEvent,
        SEALED_READ_PERIOD,
    },
};

use super::{adversary::Misbehavior, byzantine_scripts::SHARD, cluster::Cluster};
use crate::{
    history::{Action, HistoryEntry, ReadResult},
    simulator::{
        Failure,
        client::{ClientOperation, OperationKind},
    },
};

/// Longer than any timeout of an operation.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A rule that the honest members or the reader omit.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PlantedFault {
    IgnoreOutgoingMembers,
    AnswerAfterLaterStep,
}

/// One saved record, in a configuration whose last member is about to leave.
struct Fixture {
    cluster: Cluster,
    configuration: Configuration,
    members: [PeerId; 9],
    /// The members that answer reads of `configuration` from a copy of their store, as if unsealed.
    replaying_members: BTreeMap<PeerId, (Member, MemoryStore)>,
    ignores_outgoing_members: bool,
}

impl Fixture {
    /// The first `liar_count` members replay the saved version.
    fn new(seed: u64, liar_count: usize) -> Self {
        let mut cluster = Cluster::start(seed, 1, 1);
        cluster.save_records();
        let (members, configuration) =
            (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD));
        let copy_member = |&peer_id: &PeerId| {
            let peer = cluster.get_peer(peer_id);
            let (mut member, index) =
                (Member::new(peer.identity_key.clone()), configuration.find_member_index(peer_id));
            member.start_serving(1, configuration.id, index.unwrap(), Default::default());
            (peer_id, (member, peer.store.clone()))
        };
        let replaying_members = members[..liar_count].iter().map(copy_member).collect();
        Self { cluster, configuration, members, replaying_members, ignores_outgoing_members: false }
    }

    fn with_fault(seed: u64, fault: Option<PlantedFault>) -> Self {
        let liar_count = 4 + usize::from(fault == Some(PlantedFault::AnswerAfterLaterStep));
        let ignores_outgoing_members = fault == Some(PlantedFault::IgnoreOutgoingMembers);
        Self { ignores_outgoing_members, ..Self::new(seed, liar_count) }
    }

    fn complete_handoff(&mut self) {
        self.cluster.submit_departure(self.members[8]);
        self.cluster.wait_for_handoff();
        self.cluster.wait_for_repair();
    }

    /// Runs an operation that stays in `configuration` and takes no time. Returns its result, and the
    /// number of its batches of requests.
    fn run_operation(
        &mut self,
        kind: OperationKind,
        configuration: &Configuration,
        is_delivered: impl Fn(PeerId, &Request) -> bool,
    ) -> (Action, usize) {
        self.cluster.run_for(Duration::from_millis(100));
        let cluster = &mut self.cluster;
        let (now, record) = (cluster.scheduler.now(), &mut cluster.clients.records[0]);
        record.configuration = configuration.clone();
        let mut operation =
            ClientOperation::start(kind, record, &cluster.clients.scenario, now, &mut cluster.rng);
        let mut batch_count = 0;
        while let batch @ [_, ..] = &operation.poll_requests(0, now, &mut cluster.rng)[..] {
            batch_count += 1;
            for (circuit, message) in batch {
                if !is_delivered(circuit.peer_id, &message.request) {
                    continue;
                }
                let binding = message.binding.clone();
                let requests = [IncomingRequest { message: encode(&message.request), binding }];
                let is_replayed = *configuration == self.configuration
                    && matches!(message.request, Request::Read { .. });
                let replies = match self.replaying_members.get_mut(&circuit.peer_id) {
                    Some((member, store)) if is_replayed => {
                        Some(member.handle_requests(store, &requests, now))
                    }
                    _ => cluster.call_host(circuit.peer_id, |host, store, now, _| {
                        host.handle_requests(store, &requests, now)
                    }),
                };
                for mut reply in replies.into_iter().flatten() {
                    if let Reply::Sealed { outgoing, .. } = &mut reply
                        && self.ignores_outgoing_members
                    {
                        *outgoing = OutgoingMembers::default();
                    }
                    let event = RequestEvent::Reply(encode(&reply));
                    operation.handle_event(*circuit, event, None, now, &mut cluster.rng).unwrap();
                }
            }
        }
        operation.poll_requests(0, now + OPERATION_TIMEOUT, &mut cluster.rng);
        let (client_id, time_us) =
            (cluster.clients.allocate_operation_id() as u64, now.0.as_micros() as u64);
        let record = &mut cluster.clients.records[0];
        let (mut action, _) = operation.poll_action(record, false).unwrap();
        // `FinalRead` only selects a read without a hint.
        if let Action::Read { is_final, .. } = &mut action {
            *is_final = false;
        }
        cluster.report.history.push(HistoryEntry {
            client_id,
            record_id: record.keys.record_id(),
            start_us: time_us,
            end_us: time_us + 1,
            action: action.clone(),
        });
        (action, batch_count)
    }

    /// Runs an operation in the active configuration, without the members at `omitted_indexes`.
    fn run_in_active(&mut self, kind: OperationKind, omitted_indexes: &[usize]) -> Action {
        let omitted = Vec::from_iter(omitted_indexes.iter().map(|&index| self.members[index]));
        let active = self.cluster.directory.get_configuration(SHARD);
        self.run_operation(kind, &active, |peer_id, _| !omitted.contains(&peer_id)).0
    }

    /// Reads the first configuration without the members at `omitted_indexes`.
    fn read_sealed(&mut self, omitted_indexes: &[usize]) -> (ReadResult, usize) {
        let omitted = Vec::from_iter(omitted_indexes.iter().map(|&index| self.members[index]));
        let is_delivered = |peer_id, _: &Request| !omitted.contains(&peer_id);
        let configuration = self.configuration.clone();
        match self.run_operation(OperationKind::FinalRead, &configuration, is_delivered) {
            (Action::Read { outcome, .. }, batch_count) => (outcome, batch_count),
            (action, _) => panic!("{action:?} is not a read"),
        }
    }

    fn is_sealed_read_refused(&mut self, omitted_indexes: &[usize]) -> bool {
        self.read_sealed(omitted_indexes).0 == ReadResult::Refused
    }

    /// Stages a version on all members, and commits it only on the members at `holder_indexes`.
    fn commit_partially(&mut self, holder_indexes: &[usize]) {
        let holders = Vec::from_iter(holder_indexes.iter().map(|&index| self.members[index]));
        let is_delivered = |peer_id, request: &Request| {
            !matches!(request, Request::Commit(_)) || holders.contains(&peer_id)
        };
        self.run_operation(OperationKind::Overwrite, &self.configuration.clone(), is_delivered);
    }

    fn has_violation(mut self) -> bool {
        self.cluster.run_for(Duration::from_secs(1));
        self.cluster.run_operations(OperationKind::FinalRead);
        let failures = self.cluster.into_report().0.failures;
        assert!(failures.iter().all(|it| matches!(it, Failure::Violation(_))), "{failures:?}");
        !failures.is_empty()
    }
}

/// Starts a handoff, stalls the directory once `condition` holds, and reads a minute later.
fn count_refusals_during_stall(condition: fn(&Cluster) -> bool) -> usize {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    assert!(cluster.run_until(Duration::from_secs(60), condition));
    cluster.stall_faults.is_directory_stalled = true;
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.report.failures, []);
    cluster.read_records()
}

#[test]
fn shard_serves_reads_if_the_directory_stalls_during_its_handoff() {
    assert_eq!(count_refusals_during_stall(|cluster| cluster.metrics.handoff_count > 0), 0);
    assert_eq!(count_refusals_during_stall(|cluster| !cluster.seals.is_empty()), 0);
}

#[test]
fn old_view_reads_in_one_batch_until_the_sealed_read_period_ends() {
    let mut fixture = Fixture::new(1, 0);
    fixture.cluster.clients.scenario.multi_stripe_probability = 0.0;
    fixture.cluster.save_records();
    fixture.complete_handoff();
    assert!(matches!(fixture.read_sealed(&[]), (ReadResult::Found { .. }, 1)));
    assert!(!fixture.is_sealed_read_refused(&[0, 8]));
    assert!(fixture.is_sealed_read_refused(&[0, 1]), "the outgoing member does not count");
    fixture.cluster.run_for(SEALED_READ_PERIOD);
    assert!(fixture.is_sealed_read_refused(&[]));
    fixture.cluster.wait_for_erasure();
    assert!(!fixture.has_violation());
}

#[test]
fn version_that_sealed_members_cannot_write_back_blocks_no_read_if_7_lack_it() {
    for (holder_indexes, is_refused) in [(&[0][..], false), (&[0, 8], false), (&[0, 1], true)] {
        let mut fixture = Fixture::new(1, 0);
        fixture.commit_partially(holder_indexes);
        fixture.complete_handoff();
        assert_eq!(fixture.is_sealed_read_refused(&[]), is_refused, "{holder_indexes:?}");
        fixture.run_in_active(OperationKind::FinalRead, &[]);
        assert!(!fixture.has_violation());
    }
}

/// The save reaches the 4 liars, the newcomer and only 2 honest members of the reader's configuration.
#[test]
fn later_save_is_never_hidden_by_4_liars() {
    for fault in
        [None, Some(PlantedFault::IgnoreOutgoingMembers), Some(PlantedFault::AnswerAfterLaterStep)]
    {
        let mut fixture = Fixture::with_fault(1, fault);
        fixture.complete_handoff();
        assert!(!fixture.is_sealed_read_refused(&[]));
        fixture.run_in_active(OperationKind::Overwrite, &[6, 7]);
        assert_eq!(fixture.is_sealed_read_refused(&[]), fault.is_none(), "{fault:?}");
        assert_eq!(fixture.has_violation(), fault.is_some(), "{fault:?}");
    }
}

/// The handoff carries a version that only the liars and the outgoing member have committed.
#[test]
fn later_read_is_never_hidden_by_4_liars() {
    for fault in [None, Some(PlantedFault::AnswerAfterLaterStep)] {
        let mut fixture = Fixture::with_fault(1, fault);
        fixture.commit_partially(&[0, 1, 2, 3, 8]);
        fixture.complete_handoff();
        assert!(!fixture.is_sealed_read_refused(&[8]));
        fixture.run_in_active(OperationKind::FinalRead, &[6, 7]);
        assert_eq!(fixture.is_sealed_read_refused(&[8]), fault.is_none(), "{fault:?}");
        assert_eq!(fixture.has_violation(), fault.is_some(), "{fault:?}");
    }
}

#[test]
fn member_stops_answering_at_a_restart_a_demanded_seal_or_a_seal_of_the_next_configuration() {
    let demand_seal = |cluster: &mut Cluster, member| {
        let active = cluster.directory.get_configuration(SHARD).id;
        cluster.call_host(member, |host, store, now, rng| {
            host.handle_seal_demand(store, active, now, rng)
        });
    };
    let restart = |cluster: &mut Cluster, member| cluster.get_peer(member).restart_process();
    for (stop, is_activated) in
        [(demand_seal as fn(&mut _, _), false), (demand_seal, true), (restart, true)]
    {
        let mut fixture = Fixture::new(1, 0);
        if is_activated {
            fixture.complete_handoff();
        }
        assert!(!fixture.is_sealed_read_refused(&[7, 8]));
        stop(&mut fixture.cluster, fixture.members[0]);
        assert!(fixture.is_sealed_read_refused(&[7, 8]));
        assert!(!fixture.is_sealed_read_refused(&[8]));
    }
}

#[test]
fn no_member_signs_a_manifest_that_merges_a_seal_for_another_target() {
    let mut fixture = Fixture::new(1, 0);
    let (cluster, peer_ids) = (&mut fixture.cluster, Vec::from_iter((0..20).map(PeerId)));
    cluster.set_misbehavior(&peer_ids, Some(Misbehavior::ProposeSealForOtherTarget));
    cluster.submit_departure(fixture.members[8]);
    cluster.run_for(Duration::from_secs(20));
    assert!(!cluster.seals.is_empty() && cluster.metrics.handoff_count == 0);
    cluster.set_misbehavior(&peer_ids, None);
    cluster.wait_for_handoff();
    assert!(!fixture.has_violation());
}
