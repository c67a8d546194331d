//! The penalties of skipped peers, and of those that shed their seats.

use std::time::Duration;

use tiwa_protocol::{
    directory::{Entry, PeerId, Statement, StatementKind},
    placement::ShardId,
};

use super::{adversary::Misbehavior, cluster::Cluster, redundancy_tests::list_members};

/// Has `member` skipped in shard 0, and returns the log time at which its penalty starts.
fn skip_member(cluster: &mut Cluster, member: PeerId) -> u64 {
    cluster.set_misbehavior(&[member], Some(Misbehavior::WithholdMessages));
    let other = list_members(cluster).into_iter().find(|&id| id != member).unwrap();
    cluster.get_peer(other).restart_process();
    assert!(cluster.run_until(Duration::from_secs(60), |it| !list_members(it).contains(&member)));
    cluster.set_misbehavior(&[member], None);
    cluster.directory.log_time_ms()
}

#[test]
fn skipped_peer_is_seated_after_a_penalty_that_doubles_although_a_member_restarts_meanwhile() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, _, restarted, ..] = cluster.shuffle_members();
    for expected_s in [300, 600] {
        let started_ms = skip_member(&mut cluster, member);
        cluster.run_for(Duration::from_secs(200));
        cluster.get_peer(restarted).restart_process();
        let is_seated = |cluster: &Cluster| list_members(cluster).contains(&member);
        assert!(cluster.run_until(Duration::from_secs(600), is_seated));
        let elapsed_s = (cluster.directory.log_time_ms() - started_ms) / 1000;
        assert!((expected_s..expected_s + 10).contains(&elapsed_s), "seated after {elapsed_s} s");
    }
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn penalized_peer_keeps_its_other_seats_while_it_answers_and_is_otherwise_skipped_within_5_s() {
    let mut cluster = Cluster::start(1, 16, 1);
    cluster.run_for(Duration::from_secs(30));
    let [member, ..] = cluster.shuffle_members();
    let active = cluster.directory.get_configuration(ShardId(0));
    let seat_count = cluster.directory.get_seat_count(member);
    cluster.set_misbehavior(&[member], Some(Misbehavior::WithholdMessages));
    let seal_shard = |cluster: &mut Cluster, shard| {
        let configuration = cluster.directory.get_configuration(shard);
        for seat in configuration.seats.iter().filter(|seat| seat.peer_id != member).take(3) {
            cluster.call_host(seat.peer_id, |host, store, now, rng| {
                host.handle_seal_demand(store, configuration.id, now, rng)
            });
        }
    };
    seal_shard(&mut cluster, active.id.shard);
    cluster.wait_for_handoff();
    cluster.set_misbehavior(&[member], None);
    assert!(cluster.directory.get_penalty(member).is_some());
    let shards = Vec::from_iter(cluster.directory.iter_seated_shards(member));
    seal_shard(&mut cluster, shards[0]);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.directory.get_seat_count(member), seat_count - 1);

    cluster.set_misbehavior(&[member], Some(Misbehavior::WithholdMessages));
    seal_shard(&mut cluster, shards[1]);
    // It may have the first rank, which costs 3 s.
    assert!(cluster.run_until(Duration::from_secs(3 + 5), |cluster| {
        cluster.directory.get_seat_count(member) == seat_count - 2
    }));
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn peer_sheds_half_of_its_seats_with_each_statement_and_regains_them() {
    let mut cluster = Cluster::start(1, 64, 64);
    cluster.run_for(Duration::from_secs(30));
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    let count_seats = |cluster: &Cluster| cluster.directory.get_seat_count(member);
    let initial_count = count_seats(&cluster);
    for level in 1..=2 {
        // The second statement of each level is too early.
        for _ in 0..2 {
            let key = &cluster.peers[member.0 as usize].identity_key;
            let statement = Statement::sign(&cluster.directory, StatementKind::ShedSeats, key);
            cluster.pending_entries.push(Entry::Statement(statement));
            cluster.run_for(Duration::from_secs(65));
        }
        assert_eq!(cluster.directory.get_penalty(member).unwrap().shed_level, level);
        let (actual, expected) = (count_seats(&cluster), initial_count >> level);
        assert!(actual.abs_diff(expected) <= 6, "{actual} of {initial_count} seats remain");
    }
    assert!(cluster.run_until(Duration::from_secs(600), |it| count_seats(it) == initial_count));
    cluster.wait_for_repair();
    assert_eq!((cluster.read_records(), cluster.report.failures), (0, Vec::new()));
}
