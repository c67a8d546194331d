//! Joins, which must neither lower the number of complete members nor delay another handoff.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, vss::MemberIndex};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, Envelope, Message, Selection, ShardHost},
    placement::Placement,
};

use super::{
    adversary::Misbehavior,
    byzantine_scripts::SHARD,
    cluster::Cluster,
    redundancy_tests::{add_newcomer, complete_handoff, list_members, measure_copy_bytes},
};
use crate::simulator::client::OperationKind;

/// Returns the index and the newcomer of the only join, and the member that it displaces.
fn find_join(cluster: &Cluster) -> (MemberIndex, PeerId, PeerId) {
    let placement = Placement::compute(&cluster.directory, SHARD, &[]);
    let (&index, seat) = placement.joins.first_key_value().unwrap();
    (index, seat.peer_id, placement.base.get_seat(index).peer_id)
}

fn find_staying_member(cluster: &Cluster) -> PeerId {
    list_members(cluster).into_iter().find(|&id| id != find_join(cluster).2).unwrap()
}

fn send_to_members(cluster: &mut Cluster, from: PeerId, selection: &Selection, message: Message) {
    let active = cluster.directory.get_configuration(SHARD).id;
    let encoded = encode(&Envelope::V1 { active, selection: selection.clone(), message });
    for peer_id in cluster.list_peer_ids() {
        cluster.send_message(from, peer_id, encoded.clone());
    }
}

#[test]
fn seal_during_a_slow_join_keeps_9_complete_members() {
    let mut cluster = add_newcomer(measure_copy_bytes() / 400);
    let configuration = cluster.directory.get_configuration(SHARD).id;
    for member in list_members(&cluster) {
        cluster.call_host(member, |host, store, now, rng| {
            host.handle_seal_demand(store, configuration, now, rng)
        });
    }
    let is_repaired = complete_handoff(cluster).is_repaired();
    assert!(is_repaired, "the newcomer is seated without its fragments");
}

#[test]
fn copy_outlasts_other_handoffs_and_the_newcomer_is_complete_when_it_is_seated() {
    let copy_bytes = measure_copy_bytes();
    let mut cluster = add_newcomer(copy_bytes / 200);
    let (_, newcomer, displaced) = find_join(&cluster);
    let mut restarted = list_members(&cluster).into_iter().filter(|&id| id != displaced);
    for member in restarted.by_ref().take(3) {
        cluster.run_for(Duration::from_secs(50));
        cluster.get_peer(member).restart_process();
        assert!(cluster.run_until(Duration::from_secs(5), Cluster::is_repaired));
    }
    let is_seated = |cluster: &Cluster| list_members(cluster).contains(&newcomer);
    assert!(cluster.run_until(Duration::from_secs(60), is_seated), "the copy has started again");
    assert!(cluster.run_until(Duration::from_millis(300), Cluster::is_repaired));
    let copied_bytes: u64 = cluster.repair_pieces.iter().map(|piece| piece.3 as u64).sum();
    assert!(copied_bytes < copy_bytes * 11 / 10, "{copied_bytes} bytes for {copy_bytes}");
    cluster.wait_for_erasure();
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn newcomer_is_seated_with_the_fragments_of_writes_during_its_copy() {
    let mut cluster = add_newcomer(measure_copy_bytes() / 20);
    let (_, newcomer, _) = find_join(&cluster);
    cluster.save_records();
    assert!(cluster.run_until(Duration::from_secs(90), |it| list_members(it).contains(&newcomer)));
    assert!(cluster.run_until(Duration::from_millis(300), Cluster::is_repaired));
    assert!(cluster.metrics.max_seal_duration < Duration::from_secs(2), "{:?}", cluster.metrics);
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn newcomer_requests_no_fragment_once_placement_has_no_join_for_it() {
    let mut cluster = add_newcomer(measure_copy_bytes() / 100);
    let (_, newcomer, _) = find_join(&cluster);
    (cluster.reports_full_stores, cluster.get_peer(newcomer).store.is_full) = (true, true);
    cluster.run_for(Duration::from_secs(2));
    assert!(!std::mem::take(&mut cluster.repair_pieces).is_empty());
    cluster.run_for(Duration::from_secs(120));
    assert!(cluster.repair_pieces.is_empty() && cluster.seals.is_empty());
}

#[test]
fn false_report_of_a_complete_copy_seals_nothing_and_delays_a_repair_by_under_10_s() {
    let mut cluster = add_newcomer(1);
    let (members, (member_index, newcomer, _)) = (list_members(&cluster), find_join(&cluster));
    cluster.set_misbehavior(&[newcomer], Some(Misbehavior::Scripted));
    let repeat_claim = |cluster: &mut Cluster| {
        let claim = Message::CopyComplete { member_index, incarnation: 1 };
        send_to_members(cluster, newcomer, &Selection::default(), claim);
        cluster.run_for(Duration::from_secs(1));
    };
    (0..300).for_each(|_| repeat_claim(&mut cluster));
    assert!(cluster.seals.is_empty());
    for member in &members[..3] {
        cluster.get_peer(*member).restart_process();
        (0..12).for_each(|_| repeat_claim(&mut cluster));
        assert!(cluster.is_repaired());
    }
    assert_eq!((list_members(&cluster), cluster.report.failures), (members, Vec::new()));
}

#[test]
fn false_reports_of_a_complete_copy_delay_another_join_by_under_10_s() {
    let measure_join = |has_claims: bool| {
        let mut cluster = add_newcomer(1);
        let (member_index, liar, _) = find_join(&cluster);
        cluster.set_misbehavior(&[liar], Some(Misbehavior::Scripted));
        let find_other_join = |cluster: &Cluster| {
            let joins = Placement::compute(&cluster.directory, SHARD, &[]).joins;
            joins.values().map(|seat| seat.peer_id).find(|&peer_id| peer_id != liar)
        };
        while find_other_join(&cluster).is_none() {
            cluster.add_peer();
            let added = cluster.list_peer_ids().pop().unwrap();
            assert!(
                cluster
                    .run_until(Duration::from_secs(4), |it| it.directory.get_peer(added).is_some())
            );
        }
        let (newcomer, started_at) = (find_other_join(&cluster).unwrap(), cluster.scheduler.now());
        let placement = Placement::compute(&cluster.directory, SHARD, &[]);
        assert_eq!(placement.find_join_index(liar), Some(member_index));
        assert!((0..1500).any(|_| {
            if has_claims {
                let claim = Message::CopyComplete { member_index, incarnation: 1 };
                send_to_members(&mut cluster, liar, &Selection::default(), claim);
            }
            cluster.run_until(Duration::from_millis(200), |it| list_members(it).contains(&newcomer))
        }));
        assert!(!list_members(&cluster).contains(&liar));
        assert_eq!(cluster.report.failures, []);
        cluster.scheduler.now().duration_since(started_at)
    };
    let [without_claims, with_claims] = [false, true].map(measure_join);
    assert!(
        with_claims < without_claims + Duration::from_secs(10),
        "{with_claims:?}, {without_claims:?}"
    );
}

#[test]
fn newcomer_that_never_signs_displaces_no_member_and_is_tried_ever_more_rarely() {
    let mut cluster = add_newcomer(1);
    let (members, (_, newcomer, _)) = (list_members(&cluster), find_join(&cluster));
    cluster.set_misbehavior(&[newcomer], Some(Misbehavior::WithholdSignatures));
    cluster.get_peer(newcomer).restart_process();
    cluster.run_for(Duration::from_secs(600));
    assert_eq!(list_members(&cluster), members);
    // The backoffs are 20, 40, 80, 160 and 320 s.
    assert_eq!(cluster.metrics.handoff_count, 5);
    assert!(cluster.metrics.max_seal_duration < Duration::from_secs(20), "{:?}", cluster.metrics);
    cluster.set_misbehavior(&[newcomer], None);
    assert!(cluster.run_until(Duration::from_secs(330), |it| list_members(it).contains(&newcomer)));
    assert_eq!(cluster.report.failures, []);
}

/// The member seals the shard for the join, and then requests dealings for a target without it.
#[test]
fn displaced_member_cannot_keep_its_seat_by_coordinating() {
    let mut cluster = add_newcomer(1);
    let (_, newcomer, displaced) = find_join(&cluster);
    let (liar, peer) = (find_staying_member(&cluster), cluster.get_peer(newcomer));
    peer.host = Some(ShardHost::new(peer.identity_key.clone(), DEFAULT_REPAIR_BYTES_PER_S));
    let peer_ids = cluster.list_peer_ids();
    cluster.set_misbehavior(&peer_ids, Some(Misbehavior::WithholdActivations));
    assert!(cluster.run_until(Duration::from_secs(20), |it| !it.seals.is_empty()));
    cluster.set_misbehavior(&[liar], Some(Misbehavior::Scripted));
    cluster.run_for(Duration::from_secs(1));
    let mut request_dealings = |selection: Selection| {
        let target = selection.build_target(&Placement::compute(&cluster.directory, SHARD, &[]));
        send_to_members(&mut cluster, liar, &selection, Message::Prepare(Default::default()));
        cluster.run_for(Duration::from_millis(500));
        let offers = cluster.intercepted.drain(..).filter_map(|(from, message)| match message {
            Message::Offer(offer) => Some((target.find_member_index(from)?, offer)),
            _ => None,
        });
        let request = Message::Seal(offers.collect());
        send_to_members(&mut cluster, liar, &selection, request);
        cluster.run_for(Duration::from_millis(500));
        let mut replies = cluster.intercepted.drain(..);
        replies.any(|(from, it)| matches!(it, Message::Contribution(_)) && from != displaced)
    };
    assert!(!request_dealings(Selection::default()), "members deal to the target without the join");
    assert!(request_dealings(Selection { newcomers: [newcomer].into(), ..Selection::default() }));
}

#[test]
fn two_members_that_answer_only_probes_cannot_fail_a_join() {
    let mut cluster = add_newcomer(1);
    let (_, newcomer, displaced) = find_join(&cluster);
    let staying = list_members(&cluster).into_iter().filter(|&id| id != displaced);
    cluster.set_misbehavior(&Vec::from_iter(staying.take(2)), Some(Misbehavior::AnswerOnlyProbes));
    cluster.get_peer(newcomer).restart_process();
    assert!(cluster.run_until(Duration::from_secs(60), |it| list_members(it).contains(&newcomer)));
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn departing_member_stays_until_its_successor_has_copied() {
    let mut cluster = add_newcomer(measure_copy_bytes() / 80);
    let (restarted, (_, newcomer, displaced)) =
        (find_staying_member(&cluster), find_join(&cluster));
    cluster.submit_departure(displaced);
    cluster.get_peer(restarted).restart_process();
    assert!(cluster.run_until(Duration::from_secs(5), Cluster::is_repaired));
    assert!(list_members(&cluster).contains(&displaced));
    assert!(cluster.run_until(Duration::from_secs(90), |it| list_members(it).contains(&newcomer)));
    assert!(cluster.run_until(Duration::from_millis(300), Cluster::is_repaired));
    assert_eq!(cluster.report.failures, []);
}
