//! A member that crashes after each announcement.

use std::time::Duration;

use tiwa_protocol::placement::ShardId;

use super::{adversary::Misbehavior, cluster::Cluster};

#[test]
fn shard_replaces_a_failed_member_while_another_is_in_a_crash_loop() {
    // The seeds give the member different ranks among the coordinators.
    for (seed, answers_probes) in (1..=9).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = Cluster::start(seed, 1, 1);
        cluster.save_records();
        let [looping_member, failed_member, ..] = cluster.shuffle_members();
        cluster.get_peer(failed_member).host = None;
        cluster.set_misbehavior(&[looping_member], Some(Misbehavior::AnswerOnlyProbes));
        for _ in 0..15 {
            cluster.get_peer(looping_member).restart_process();
            cluster.run_until(Duration::from_secs(2), |cluster| {
                cluster.peers[looping_member.0 as usize].incarnation.is_some()
            });
            if !answers_probes {
                cluster.get_peer(looping_member).host = None;
            }
            cluster.run_for(Duration::from_millis(2500));
        }
        let configuration = cluster.directory.get_configuration(ShardId(0));
        assert_eq!(
            configuration.find_member_index(failed_member),
            None,
            "{seed}, {answers_probes}"
        );
        cluster.set_misbehavior(&[looping_member], None);
        cluster.wait_for_repair();
        assert_eq!(cluster.report.failures, []);
    }
}

#[test]
fn shard_with_2_skipped_peers_replaces_a_failed_member_while_another_is_in_a_crash_loop() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members = cluster.shuffle_members();
    let (skipped_members, looping_member, failed_member) = (&members[..2], members[2], members[3]);
    cluster.set_misbehavior(skipped_members, Some(Misbehavior::WithholdMessages));
    cluster.get_peer(members[4]).restart_process();
    cluster.wait_for_repair();
    cluster.set_misbehavior(skipped_members, None);
    assert_eq!(cluster.directory.get_activation(ShardId(0)).unwrap().skipped.len(), 2);

    cluster.get_peer(failed_member).host = None;
    cluster.set_misbehavior(&[looping_member], Some(Misbehavior::AnswerOnlyProbes));
    for _ in 0..15 {
        cluster.get_peer(looping_member).restart_process();
        cluster.run_for(Duration::from_secs(3));
    }
    let index = cluster.directory.get_configuration(ShardId(0)).find_member_index(failed_member);
    assert_eq!(index, None, "the failed member keeps its seat");
}
