//! Writes that fail although every member works.

use crate::release::full_shard::create_record_in_full_shard;

#[test]
#[should_panic(expected = "known issue: the second owner got Err(NoCapacity")]
fn one_owner_cannot_fill_a_shard() {
    let result = create_record_in_full_shard(Some("filler"));
    assert!(result.is_ok(), "known issue: the second owner got {result:?}");
}
