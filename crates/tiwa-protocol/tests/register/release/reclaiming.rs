//! Writes that overlap the handoff which reclaims their record's deletion marker.

use tiwa_crypto::record::Plaintext;
use tiwa_protocol::register::{OperationError, Precondition, Request, WriteOperation};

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
