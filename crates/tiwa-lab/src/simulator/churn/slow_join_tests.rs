//! Repairs while several newcomers copy.

use std::time::Duration;

use tiwa_protocol::{
    directory::PeerId, handoff::ShardHost, placement::compute_target_configuration,
};

use super::{
    byzantine_scripts::SHARD,
    cluster::Cluster,
    redundancy_tests::{list_members, measure_copy_bytes},
};

const NEWCOMER_COUNT: usize = 4;

fn list_target_members(cluster: &Cluster) -> [PeerId; 9] {
    compute_target_configuration(&cluster.directory, SHARD, &[]).seats.map(|seat| seat.peer_id)
}

/// Adds peers that copy at `bytes_per_s` until the target committee has [`NEWCOMER_COUNT`] of them.
/// Returns `None` if a member is promoted to guard meanwhile, because it then cannot stay.
fn add_newcomers(seed: u64, bytes_per_s: u64) -> Option<Cluster> {
    let mut cluster = Cluster::start(seed, 1, 40);
    cluster.clients.scenario.multi_stripe_probability = 0.0;
    cluster.save_records();
    let members = list_members(&cluster);
    for _ in 0..20 {
        cluster.add_peer();
        let peer = cluster.peers.last_mut().unwrap();
        peer.host = Some(ShardHost::new(peer.identity_key.clone(), bytes_per_s));
        cluster.run_for(Duration::from_secs(4));
        let is_draining = |&id: &PeerId| cluster.directory.get_peer(id).unwrap().drain.is_some();
        if cluster.metrics.handoff_count > 0 || members.iter().any(is_draining) {
            return None;
        }
        let newcomers =
            list_target_members(&cluster).into_iter().filter(|id| !members.contains(id));
        if newcomers.count() >= NEWCOMER_COUNT {
            return Some(cluster);
        }
    }
    None
}

/// Restarts a member during slow joins, after all members have sealed the shard if `is_sealed`.
/// Returns the cluster once 9 complete members serve again.
fn repair_restart_during_joins(is_sealed: bool) -> Cluster {
    let bytes_per_s = measure_copy_bytes() / 1000;
    let mut cluster = (1..20).find_map(|seed| add_newcomers(seed, bytes_per_s)).unwrap();
    let (members, target) = (list_members(&cluster), list_target_members(&cluster));
    let configuration = cluster.directory.get_configuration(SHARD).id;
    for member in members.into_iter().filter(|_| is_sealed) {
        cluster.call_host(member, |host, store, now, rng| {
            host.handle_seal_demand(store, configuration, now, rng)
        });
    }
    cluster.get_peer(members.into_iter().find(|id| target.contains(id)).unwrap()).restart_process();
    let is_repaired = cluster.run_until(Duration::from_secs(10), Cluster::is_repaired);
    assert!(is_repaired, "the joins block the repair: {:?}", cluster.metrics);
    assert_eq!(list_members(&cluster), members);
    assert_eq!(cluster.read_records(), 0);
    assert_eq!(cluster.report.failures, []);
    cluster
}

#[test]
fn restart_during_4_slow_joins_is_repaired_and_the_joins_follow() {
    let mut cluster = repair_restart_during_joins(false);
    let (members, target) = (list_members(&cluster), list_target_members(&cluster));
    // A restart restores the default repair rate.
    for newcomer in target.into_iter().filter(|id| !members.contains(id)) {
        cluster.get_peer(newcomer).restart_process();
    }
    let is_joined = |cluster: &Cluster| list_members(cluster) == target && cluster.is_repaired();
    assert!(cluster.run_until(Duration::from_secs(30), is_joined), "the joins stay deferred");
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn sealed_shard_is_repaired_during_4_slow_joins() {
    repair_restart_during_joins(true);
}
