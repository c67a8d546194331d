//! Writes that overlap the handoff which reclaims, or could reclaim, their record's deletion marker.

use tiwa_crypto::record::Plaintext;
use tiwa_protocol::register::{
    Operation, OperationError, Precondition, ReadValue, Request, WriteOperation,
};

use super::network::Network;

/// Deletes the record, and writes it after `handoff_count` handoffs. One more precedes the commit.
fn recreate_record_during_handoff(handoff_count: usize) -> Result<(), OperationError> {
    let mut network = Network::start(1);
    network.write_version(Some("first"), None).unwrap();
    let deletion = network.write_version(None, None).unwrap();
    (0..handoff_count).for_each(|_| network.run_handoff());
    let configuration = network.get_configuration();
    network.request_filter = Box::new(move |_, request| {
        !matches!(request, Request::Commit(commit)
            if commit.authorization.proposal.configuration == configuration.id)
    });
    network.restart_peers(&network.list_members()[..1]);
    let operation = WriteOperation::with_release(
        network.keys.clone(),
        configuration,
        Some((Plaintext { name: String::new(), content: b"second".to_vec() }, None)),
        Precondition::NotNewerThan(Some(deletion)),
        network.now,
        &mut network.rng,
    );
    network.run_operation(operation.unwrap()).map(drop)
}

#[test]
fn only_writer_gets_a_known_outcome_while_a_deletion_marker_is_reclaimed() {
    recreate_record_during_handoff(0).unwrap();
    let result = recreate_record_during_handoff(1);
    // The vault repeats a write after `Reclaimed`.
    let is_known = matches!(result, Ok(()) | Err(OperationError::Reclaimed));
    assert!(is_known, "the only writer got {result:?}");
}

/// Returns a write of a new record that has signed its commit, and has not yet sent it.
fn stage_new_record(network: &mut Network) -> WriteOperation {
    let mut operation = WriteOperation::new(
        network.keys.clone(),
        network.get_configuration(),
        Some(Plaintext { name: String::new(), content: b"content".to_vec() }),
        Precondition::NotNewerThan(None),
        network.now,
        &mut network.rng,
    )
    .unwrap();
    let requests = operation.poll_requests(network.now);
    network.deliver_requests(&mut operation, requests);
    assert!(operation.is_staged());
    operation
}

#[test]
fn new_record_is_saved_although_handoffs_precede_its_commit() {
    for handoff_count in 1..=5 {
        let mut network = Network::start(1);
        let operation = stage_new_record(&mut network);
        (0..handoff_count).for_each(|_| network.run_handoff());
        let result = network.run_operation(operation).map(drop);
        assert!(result.is_ok(), "after {handoff_count} handoffs the only writer got {result:?}");
        let value = network.read_record().unwrap().value;
        assert!(matches!(value, ReadValue::Found(found) if found.content == b"content"));
    }
}

#[test]
fn new_record_is_saved_although_it_loses_a_commit_in_each_of_several_configurations() {
    let mut network = Network::start(1);
    let mut operation = stage_new_record(&mut network);
    network.run_handoff();
    operation.handle_configuration(network.get_configuration(), network.now, &mut network.rng);
    let requests = operation.poll_requests(network.now);
    network.deliver_requests(&mut operation, requests);
    assert!(operation.is_staged());
    network.run_handoff();
    network.run_operation(operation).unwrap();
}

#[test]
fn write_is_not_repeated_after_its_version_was_deleted_and_reclaimed() {
    for (earlier_handoff_count, later_handoff_count) in [(0, 2), (1, 2), (0, 4), (2, 3), (0, 12)] {
        let mut network = Network::start(1);
        let mut operation = stage_new_record(&mut network);
        // The members commit the version, and their receipts are lost.
        let requests = operation.poll_requests(network.now);
        let mut other_operation = WriteOperation::new(
            network.keys.clone(),
            network.get_configuration(),
            None,
            Precondition::Overwrite(None),
            network.now,
            &mut network.rng,
        )
        .unwrap();
        network.deliver_requests(&mut other_operation, requests);
        assert!(matches!(network.read_record().unwrap().value, ReadValue::Found(_)));
        (0..earlier_handoff_count).for_each(|_| network.run_handoff());
        network.write_version(None, None).unwrap();
        (0..later_handoff_count).for_each(|_| network.run_handoff());
        assert_eq!(network.read_record().unwrap().version, None);
        let result = network.run_operation(operation).map(drop);
        assert!(matches!(result, Err(OperationError::OutcomeUnknown(_))), "got {result:?}");
        assert_eq!(network.read_record().unwrap().version, None);
    }
}
