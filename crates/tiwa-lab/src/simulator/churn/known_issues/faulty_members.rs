//! Lost writes, stale reads and needless handoffs that faulty members cause.

use std::time::Duration;

use tiwa_protocol::directory::PeerId;

use crate::{
    checker::check_history,
    simulator::churn::{adversary::Misbehavior, cluster::Cluster},
};

/// `lagging_count` members miss an overwrite, `liar_count` others omit it from their seals, and
/// `departed_count` others stop. Returns the cluster after the next handoff.
fn run_faulty_handoff(lagging_count: usize, liar_count: usize, departed_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let members: [PeerId; 9] = cluster.shuffle_members();
    let (lagging, holders) = members.split_at(lagging_count);
    cluster.set_partitioned(lagging, true);
    cluster.save_records();
    cluster.set_partitioned(lagging, false);
    cluster.set_misbehavior(&holders[..liar_count], Some(Misbehavior::HideCommits));
    for &member in &holders[liar_count..][..departed_count] {
        cluster.get_peer(member).host = None;
    }
    cluster.get_peer(holders[0]).restart_process();
    cluster.wait_for_handoff();
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.report.failures, []);
    cluster
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_2_false_receipts_and_a_departure() {
    assert_eq!(run_faulty_handoff(2, 2, 0).read_records(), 0);
    let refusal_count = run_faulty_handoff(2, 2, 1).read_records();
    assert_eq!(refusal_count, 0, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_3_members_that_deal_nothing() {
    let refusal_count = run_faulty_handoff(2, 3, 0).read_records();
    assert_eq!(refusal_count, 0, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_5_colluding_members() {
    let refusal_count = run_faulty_handoff(0, 5, 0).read_records();
    assert_eq!(refusal_count, 0, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the read is stale")]
fn handoff_with_5_seals_and_3_liars_gives_no_stale_read() {
    let mut cluster = run_faulty_handoff(2, 3, 4);
    assert_eq!(check_history(&cluster.report.history).violations, []);
    cluster.read_records();
    let violations = check_history(&cluster.report.history).violations;
    assert_eq!(violations, [], "known issue: the read is stale");
}

#[test]
#[should_panic(expected = "known issue: one member caused")]
fn restarts_of_one_member_cause_no_more_handoffs_than_its_requests() {
    // The serving period doubles from 5 s to 160 s.
    const MAX_HANDOFF_COUNT: usize = 6;
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    for _ in 0..16 {
        cluster.get_peer(member).restart_process();
        cluster.run_for(Duration::from_secs(10));
    }
    assert_eq!(cluster.report.failures, []);
    let handoff_count = cluster.metrics.handoff_count;
    assert!(
        handoff_count <= MAX_HANDOFF_COUNT,
        "known issue: one member caused {handoff_count} handoffs in 160 s"
    );
}
