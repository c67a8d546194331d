//! Writes that fail although every member works.

use tiwa_crypto::record::Plaintext;
use tiwa_protocol::register::{Operation, Precondition, WriteOperation};

use crate::release::{full_shard::create_record_in_full_shard, network::Network};

#[test]
#[should_panic(expected = "known issue: the second owner got Err(NoCapacity")]
fn one_owner_cannot_fill_a_shard() {
    let result = create_record_in_full_shard(Some("filler"));
    assert!(result.is_ok(), "known issue: the second owner got {result:?}");
}

#[test]
#[should_panic(expected = "known issue: the only writer got Err(OutcomeUnknown")]
fn new_record_is_saved_although_two_handoffs_precede_its_commit() {
    let mut network = Network::start(1);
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
    (0..2).for_each(|_| network.run_handoff());
    let result = network.run_operation(operation).map(drop);
    assert!(result.is_ok(), "known issue: the only writer got {result:?}");
}
