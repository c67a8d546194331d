//! Lost writes, stale reads and needless handoffs that faulty members cause.

use std::time::Duration;

use crate::{
    history::{Action, ReadResult},
    simulator::churn::{adversary::Misbehavior, byzantine_scripts::SHARD, cluster::Cluster},
};

/// `lagging_count` members miss a write, `liar_count` others omit it from their seals, and
/// `departed_count` others stop. Returns the result of a read after the next handoff.
fn run_faulty_handoff(
    lagging_count: usize,
    liar_count: usize,
    departed_count: usize,
) -> ReadResult {
    let mut cluster = Cluster::start(1, 1, 1);
    let members = cluster.directory.get_configuration(SHARD).seats.map(|seat| seat.peer_id);
    let (lagging, holders) = members.split_at(lagging_count);
    cluster.set_partitioned(lagging, true);
    cluster.save_records();
    cluster.set_partitioned(lagging, false);
    // The liars have the last ranks, because a coordinator's own seal is not tampered with.
    cluster.set_misbehavior(&members[9 - liar_count..], Some(Misbehavior::HideCommits));
    for &member in &holders[..departed_count] {
        cluster.get_peer(member).host = None;
    }
    cluster.get_peer(members[8]).restart_process();
    assert_eq!(cluster.report.failures, []);
    assert!(cluster.run_until(Duration::from_secs(180), |it| it.metrics.handoff_count > 0));
    cluster.run_for(Duration::from_secs(60));
    cluster.read_records();
    let Action::Read { outcome, .. } = cluster.report.history.pop().unwrap().action else {
        panic!("the last operation is not a read");
    };
    outcome
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_2_false_receipts_and_a_departure() {
    assert!(matches!(run_faulty_handoff(2, 2, 0), ReadResult::Found { .. }));
    let is_found = matches!(run_faulty_handoff(2, 2, 1), ReadResult::Found { .. });
    assert!(is_found, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_3_members_that_deal_nothing() {
    let is_found = matches!(run_faulty_handoff(2, 3, 0), ReadResult::Found { .. });
    assert!(is_found, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the saved write is unreadable")]
fn write_survives_5_colluding_members() {
    let is_found = matches!(run_faulty_handoff(0, 5, 0), ReadResult::Found { .. });
    assert!(is_found, "known issue: the saved write is unreadable");
}

#[test]
#[should_panic(expected = "known issue: the read is stale")]
fn handoff_with_5_seals_and_3_liars_gives_no_stale_read() {
    let is_stale = matches!(run_faulty_handoff(2, 3, 4), ReadResult::NotFound { .. });
    assert!(!is_stale, "known issue: the read is stale");
}
