//! The groups' decision to abandon shards.

use tiwa_protocol::{
    directory::{Entry, ParameterChange},
    placement::{ShardId, compute_target_configuration},
};

use crate::fixture::{Fixture, advance_epoch};

#[test]
fn accepted_decision_abandons_a_shard_that_had_a_handoff_meanwhile() {
    let (mut fixture, shard) = (Fixture::new(16, 1), ShardId(0));
    let directory = fixture.announce_founders();
    let change = ParameterChange::AbandonShards(vec![directory.get_configuration(shard).id]);
    let decision = fixture.sign_decision(&directory, change, fixture.group_keys.len() as u16);
    let target = compute_target_configuration(&directory, shard, &[]);
    let activation = fixture.sign_activation(&directory, &target, &[]);
    let directory = advance_epoch(&directory, &[Entry::Activation(activation)]);

    let directory = advance_epoch(&directory, &[decision]);
    assert!(directory.is_abandoned(target.id), "the accepted decision skipped the shard");
}

#[test]
fn decision_applies_to_a_handoff_that_began_before_it_and_to_no_later_one() {
    let (mut fixture, shard) = (Fixture::new(16, 1), ShardId(0));
    let directory = fixture.announce_founders();
    let target = compute_target_configuration(&directory, shard, &[]);
    let activation = fixture.sign_activation(&directory, &target, &[]);
    let change = ParameterChange::AbandonShards(vec![directory.get_configuration(shard).id]);
    let decision = fixture.sign_decision(&directory, change, fixture.group_keys.len() as u16);
    let directory = advance_epoch(&directory, &[decision]);

    let directory = advance_epoch(&directory, &[Entry::Activation(activation)]);
    assert!(directory.is_abandoned(target.id), "the earlier handoff escaped the decision");
    let target = compute_target_configuration(&directory, shard, &[]);
    let activation = fixture.sign_activation(&directory, &target, &[]);
    let directory = advance_epoch(&directory, &[Entry::Activation(activation)]);
    assert!(!directory.is_abandoned(target.id));
}
