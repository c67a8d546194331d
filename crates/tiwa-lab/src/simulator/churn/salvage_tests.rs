//! Abandoned shards for which peers offer a true or a false salvage.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::{
    encoding::{decode, encode},
    vss::THRESHOLD,
};
use tiwa_protocol::{
    directory::{Entry, GroupDecision, GroupId, ParameterChange, PeerId, Statement, StatementKind},
    handoff::{Envelope, Message},
    placement::{MAX_SEATS_PER_GROUP, Seat},
    register::{RecordKey, RecordStore},
};

use super::{
    adversary::Misbehavior, byzantine_scripts::SHARD, cluster::Cluster,
    redundancy_tests::list_members,
};
use crate::simulator::client::OperationKind;

fn abandon_shard(cluster: &mut Cluster) {
    let directory = &cluster.directory;
    let change = ParameterChange::AbandonShards(vec![directory.get_configuration(SHARD).id]);
    let mut decision = GroupDecision::new(directory, change);
    for (group, key) in (0..).map(GroupId).zip(&cluster.group_keys) {
        decision.add_signature(directory.network_id(), group, key);
    }
    cluster.pending_entries.push(Entry::GroupDecision(decision));
    cluster.run_for(Duration::from_secs(1));
}

/// Five peers that are neither members nor in `honest_peers` send a manifest without records, whose
/// other 4 seats are the active ones. They deal nothing.
fn offer_false_salvage(cluster: &mut Cluster, honest_peers: &[PeerId]) {
    let (active, members) = (cluster.directory.get_configuration(SHARD), list_members(cluster));
    let mut counts_by_group = BTreeMap::<_, usize>::new();
    let liar_seats = (cluster.directory.iter_peers())
        .filter(|(id, _)| !members.contains(id) && !honest_peers.contains(id))
        .filter(|(_, peer)| {
            let count = counts_by_group.entry(peer.group).or_default();
            *count += 1;
            *count <= MAX_SEATS_PER_GROUP
        })
        .map(|(peer_id, peer)| Seat { peer_id, incarnation: 1, identity_key: peer.identity_key });
    let liar_seats = Vec::from_iter(liar_seats.take(THRESHOLD));
    let mut configuration = active.clone();
    configuration.seats[..THRESHOLD].copy_from_slice(&liar_seats);
    // The other fields of a manifest are 4 maps, and an empty map is encoded as 0.
    let manifest = decode(&encode(&(configuration, [0_u8; 4]))).unwrap();
    let message = Message::SalvageManifest(manifest);
    let message =
        encode(&Envelope::V1 { active: active.id, selection: Default::default(), message });
    for liar in liar_seats {
        for member in members {
            cluster.send_message(liar.peer_id, member, message.clone());
        }
    }
}

fn run_until_handoff(cluster: &mut Cluster, timeout_s: u64) -> bool {
    let handoff_count = cluster.metrics.handoff_count;
    cluster.run_until(Duration::from_secs(timeout_s), |it| it.metrics.handoff_count > handoff_count)
}

/// Replaces 5 members, restores every store to before that handoff, and abandons the shard. Also
/// returns the replaced members.
fn abandon_restored_shard() -> (Cluster, Vec<PeerId>) {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    cluster.run_for(Duration::from_secs(1));
    let snapshots = Vec::from_iter(cluster.peers.iter().map(|peer| peer.store.clone()));
    let former_members = list_members(&cluster)[..THRESHOLD].to_vec();
    for &member in &former_members {
        let key = &cluster.peers[member.0 as usize].identity_key;
        let outage = Statement::sign(&cluster.directory, StatementKind::SetLinkOutage(true), key);
        cluster.pending_entries.push(Entry::Statement(outage));
    }
    cluster.wait_for_handoff();
    cluster.wait_for_erasure();
    assert!(list_members(&cluster).iter().all(|member| !former_members.contains(member)));
    for (peer, snapshot) in cluster.peers.iter_mut().zip(snapshots) {
        peer.store = snapshot;
        peer.restart_process();
    }
    assert!(!run_until_handoff(&mut cluster, 10));
    abandon_shard(&mut cluster);
    (cluster, former_members)
}

fn is_record_salvaged(mut cluster: Cluster) -> bool {
    assert!(run_until_handoff(&mut cluster, 600));
    cluster.wait_for_repair();
    assert_eq!(cluster.report.failures, []);
    let configuration = cluster.directory.get_configuration(SHARD).id;
    let key = RecordKey { configuration, record_id: cluster.clients.records[0].keys.record_id() };
    let mut members = list_members(&cluster).into_iter();
    members.all(|member| cluster.get_peer(member).store.get_record(&key).unwrap().is_some())
}

#[test]
fn false_salvage_delays_an_abandoned_shard_by_under_10_minutes() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    abandon_shard(&mut cluster);
    offer_false_salvage(&mut cluster, &[]);
    assert!(!run_until_handoff(&mut cluster, 60), "the members ignore the offer");
    assert!(run_until_handoff(&mut cluster, 540), "the false salvage blocks the shard");
    cluster.wait_for_repair();
    assert_eq!(cluster.read_records(), 0);
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn shard_that_is_abandoned_before_its_old_shares_are_erased_serves_again() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    cluster.wait_for_handoff();
    abandon_shard(&mut cluster);
    assert!(run_until_handoff(&mut cluster, 20), "the shard waits for an erased salvage");
    cluster.wait_for_repair();
    cluster.wait_for_erasure();
    assert_eq!(cluster.read_records(), 0);
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn former_members_that_deal_4_minutes_late_supply_a_record() {
    let (mut cluster, former_members) = abandon_restored_shard();
    cluster.set_misbehavior(&former_members, Some(Misbehavior::WithholdSeals));
    assert!(!run_until_handoff(&mut cluster, 240));
    cluster.set_misbehavior(&former_members, None);
    assert!(is_record_salvaged(cluster));
}

#[test]
#[should_panic(expected = "known issue: the false salvage displaces the true one")]
fn false_salvage_displaces_no_true_one() {
    let (mut cluster, former_members) = abandon_restored_shard();
    offer_false_salvage(&mut cluster, &former_members);
    assert!(is_record_salvaged(cluster), "known issue: the false salvage displaces the true one");
}
