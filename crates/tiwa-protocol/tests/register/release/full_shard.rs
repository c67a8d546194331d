//! Shards in which every slot is taken.

use tiwa_crypto::{keys::RecordKeys, secret::Secret};
use tiwa_protocol::register::{MAX_RECORDS_PER_SHARD, OperationError};

use crate::release::network::Network;

/// One owner writes `content` to every slot. Another then tries to create a record for 6 minutes.
pub fn create_record_in_full_shard(content: Option<&str>) -> Result<(), OperationError> {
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
fn shard_that_is_full_of_deletion_markers_accepts_a_new_record() {
    let result = create_record_in_full_shard(None);
    assert!(result.is_ok(), "a shard with no live record returned {result:?}");
}
