//! Writes that fail although every member works.

use tiwa_crypto::{keys::RecordKeys, record::Plaintext, secret::Secret};
use tiwa_protocol::register::{
    MAX_RECORDS_PER_SHARD, OperationError, Precondition, Request, WriteOperation,
};

use crate::release::network::Network;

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
#[should_panic(expected = "known issue: the only writer got Err(OutcomeUnknown")]
fn only_writer_gets_a_known_outcome_while_a_deletion_marker_is_reclaimed() {
    recreate_record_during_handoff(0).unwrap();
    let result = recreate_record_during_handoff(1);
    // The vault repeats a write after `Reclaimed`.
    let is_known = matches!(result, Ok(()) | Err(OperationError::Reclaimed));
    assert!(is_known, "known issue: the only writer got {result:?}");
}

/// One owner writes `content` to every slot. Another then tries to create a record for 6 minutes.
fn create_record_in_full_shard(content: Option<&str>) -> Result<(), OperationError> {
    let mut network = Network::start(1);
    let (other_keys, seed) = (network.keys.clone(), Secret::from_bytes([1; 32]));
    for index in 0..MAX_RECORDS_PER_SHARD as u64 {
        network.keys = RecordKeys::derive(&seed, &network.directory.network_id(), index);
        network.write_version(content, None).unwrap();
    }
    network.keys = other_keys;
    let result = network.write_version(Some("notes"), None).or_else(|_| {
        network.run_seconds(360);
        network.write_version(Some("notes"), None)
    });
    result.map(drop)
}

#[test]
#[should_panic(expected = "known issue: a shard with no live record returned Err(NoCapacity")]
fn shard_that_is_full_of_deletion_markers_accepts_a_new_record() {
    let result = create_record_in_full_shard(None);
    assert!(result.is_ok(), "known issue: a shard with no live record returned {result:?}");
}

#[test]
#[should_panic(expected = "known issue: the second owner got Err(NoCapacity")]
fn one_owner_cannot_fill_a_shard() {
    let result = create_record_in_full_shard(Some("filler"));
    assert!(result.is_ok(), "known issue: the second owner got {result:?}");
}
