//! The departure of an authority that no designated machine replaces.

use std::time::Duration;

use tiwa_protocol::{
    directory::{PeerId, PeerStatus, Role},
    placement::compute_target_configuration,
    register::RecordStore,
};

use super::{byzantine_scripts::SHARD, cluster::Cluster, redundancy_tests::list_members};

/// Returns the target's newcomer if `excluded` leave.
fn find_newcomer(cluster: &Cluster, excluded: &[PeerId]) -> PeerId {
    let (members, target) =
        (list_members(cluster), compute_target_configuration(&cluster.directory, SHARD, excluded));
    target.seats.iter().map(|seat| seat.peer_id).find(|id| !members.contains(id)).unwrap()
}

/// Returns `None` if the newcomer did not end as a removed authority with an unused copy.
fn count_configurations_of_departed_newcomer(seed: u64) -> Option<usize> {
    let mut cluster = Cluster::start(seed, 1, 14);
    cluster.save_records();
    let members = cluster.shuffle_members();
    let newcomer = find_newcomer(&cluster, &members[..1]);
    let successor = find_newcomer(&cluster, &[members[0], newcomer]);
    let storage_peers = cluster.directory.iter_peers_with_role(Role::Storage).map(|(id, _)| id);
    let is_spare = |id: &PeerId| !members.contains(id) && ![newcomer, successor].contains(id);
    for peer_id in Vec::from_iter(storage_peers.filter(is_spare)) {
        cluster.submit_departure(peer_id);
    }
    cluster.run_for(Duration::from_secs(30));
    cluster.submit_departure(members[0]);
    // The members answer slowly, so that the handoff outlasts the next epoch.
    members.iter().for_each(|&id| cluster.get_peer(id).inbox_delay = Duration::from_millis(900));
    let has_copy = (0..200).any(|_| {
        cluster.run_for(Duration::from_millis(100));
        !cluster.get_peer(newcomer).store.list_configurations().is_empty()
    });
    cluster.submit_departure(newcomer);
    cluster.run_for(Duration::from_secs(5));
    members.iter().for_each(|&id| cluster.get_peer(id).inbox_delay = Duration::ZERO);
    cluster.run_for(Duration::from_secs(90));
    assert_eq!(cluster.report.failures, []);
    let is_removed = cluster.directory.get_peer(newcomer)?.status == PeerStatus::Removed;
    (has_copy && is_removed).then(|| cluster.get_peer(newcomer).store.list_configurations().len())
}

#[test]
fn removed_authority_erases_its_copy_for_a_seat_that_it_never_took() {
    let counts = Vec::from_iter((1..=8).filter_map(count_configurations_of_departed_newcomer));
    assert!(!counts.is_empty() && counts.iter().all(|&count| count == 0), "{counts:?}");
}
