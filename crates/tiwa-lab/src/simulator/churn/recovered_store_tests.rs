//! Members whose stores were recovered after damage.

use std::time::Duration;

use tiwa_protocol::{
    directory::{Entry, PeerId},
    handoff::{is_completeness_proof, mark_recovered_configuration},
    register::RecordStore,
};

use super::{byzantine_scripts::SHARD, cluster::Cluster, scenarios::RECORD_COUNT};
use crate::simulator::client::OperationKind;

/// Restarts `member` after a recovery that drops the completeness proofs, and keeps all other rows.
fn restart_with_recovered_store(cluster: &mut Cluster, member: PeerId) {
    let store = &mut cluster.get_peer(member).store;
    for configuration in store.list_configurations() {
        let keys = store.list_configuration(configuration).0.into_iter();
        let retained_keys = keys.filter(|key| !is_completeness_proof(key)).collect();
        store.retain_records(configuration, &retained_keys).unwrap();
        mark_recovered_configuration(store, configuration);
    }
    store.sync().unwrap();
    cluster.get_peer(member).restart_process();
}

#[test]
fn recovered_member_deals_the_fifth_share_of_an_awaited_configuration() {
    let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
    let members = cluster.shuffle_members();
    cluster.clients.unreachable_peers = members[..2].to_vec();
    cluster.save_records();
    cluster.clients.unreachable_peers.clear();
    members[2..5].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    assert_eq!(cluster.read_records(), RECORD_COUNT);
    restart_with_recovered_store(&mut cluster, members[2]);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.read_records(), 0);
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn repeated_installation_keeps_the_later_states_of_a_recovered_store() {
    let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
    cluster.save_records();
    let members = cluster.shuffle_members();
    cluster.get_peer(members[0]).restart_process();
    assert!(cluster.run_until(Duration::from_secs(30), |cluster| {
        cluster.pending_entries.iter().any(|entry| matches!(entry, Entry::Activation(_)))
    }));
    let snapshots = members.map(|member| (member, cluster.get_peer(member).store.clone()));
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    cluster.clients.unreachable_peers = members[3..5].to_vec();
    cluster.save_records();
    cluster.clients.unreachable_peers.clear();
    let active = cluster.directory.get_configuration(SHARD).id;
    // The damage reverts the rows of the signed proposal, and leaves the records' states.
    for (member, mut snapshot) in snapshots.into_iter().take(3) {
        for key in snapshot.list_configuration(active).0 {
            let row = snapshot.get_record(&key).unwrap().unwrap();
            cluster.get_peer(member).store.put_record(&key, &row);
        }
        restart_with_recovered_store(&mut cluster, member);
    }
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.read_records(), 0);
    cluster.run_operations(OperationKind::FinalRead);
    assert_eq!(cluster.into_report().0.failures, []);
}

#[test]
fn recovered_stores_confirm_no_version_from_before_their_damage() {
    // Without the mark, the same stores confirm the old versions.
    for (is_marked, expected_refusal_count) in [(false, 0), (true, RECORD_COUNT)] {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.shuffle_members();
        cluster.get_peer(members[0]).restart_process();
        assert!(cluster.run_until(Duration::from_secs(30), |cluster| {
            cluster.pending_entries.iter().any(|entry| matches!(entry, Entry::Activation(_)))
        }));
        let snapshots = members.map(|member| (member, cluster.get_peer(member).store.clone()));
        cluster.wait_for_handoff();
        cluster.wait_for_repair();
        cluster.save_records();
        for (member, mut store) in snapshots {
            for configuration in store.list_configurations().into_iter().filter(|_| is_marked) {
                mark_recovered_configuration(&mut store, configuration);
            }
            store.sync().unwrap();
            cluster.get_peer(member).store = store;
            cluster.get_peer(member).restart_process();
        }
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(cluster.read_records(), expected_refusal_count);
    }
}
