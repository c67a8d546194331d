//! Copies for seats that the target committee has since given back to their members.

use std::time::Duration;

use tiwa_protocol::directory::{Entry, PeerId, PeerStatus, Role, Statement, StatementKind};

use super::{adversary::Misbehavior, cluster::Cluster};

/// Each peer is then a replacement in several shards.
const SHARD_COUNT: u32 = 96;
/// The fragments of a shard then fill the window of its copy.
const RECORDS_PER_SHARD: usize = 14;

fn set_inbox_delay(cluster: &mut Cluster, delay: Duration) {
    cluster.peers.iter_mut().for_each(|peer| peer.inbox_delay = delay);
}

/// Cuts `silent_peers` off an overloaded network until the handoffs to their replacements have started.
fn interrupt_copies(cluster: &mut Cluster, silent_peers: &[PeerId]) {
    set_inbox_delay(cluster, Duration::from_secs(2));
    cluster.set_partitioned(silent_peers, true);
    assert!(cluster.run_until(Duration::from_secs(10), |cluster| {
        cluster.directory.get_peer(silent_peers[0]).unwrap().status == PeerStatus::Silent
    }));
    // A prepare request and an inventory request take 2 s each, and the inventory as long again.
    cluster.run_for(Duration::from_millis(5500));
    cluster.set_partitioned(silent_peers, false);
    cluster.run_for(Duration::from_secs(2));
    set_inbox_delay(cluster, Duration::ZERO);
    cluster.run_for(Duration::from_secs(40));
}

/// Also returns the storage peers.
fn start_cluster() -> (Cluster, Vec<PeerId>) {
    let mut cluster = Cluster::start(1, SHARD_COUNT, SHARD_COUNT as usize * RECORDS_PER_SHARD);
    cluster.run_for(Duration::from_secs(30));
    cluster.clients.scenario.multi_stripe_probability = 1.0;
    cluster.save_records();
    let storage_peers = cluster.directory.iter_peers_with_role(Role::Storage);
    let storage_peers = Vec::from_iter(storage_peers.map(|(peer_id, _)| peer_id));
    (cluster, storage_peers)
}

#[test]
fn copies_that_a_healed_partition_made_obsolete_delay_no_handoff() {
    let (mut cluster, storage_peers) = start_cluster();
    let (silent_peers, departing_peer) = (&storage_peers[..4], storage_peers[4]);
    let list_seats = |cluster: &Cluster| {
        Vec::from_iter(silent_peers.iter().map(|&id| cluster.directory.get_seat_count(id)))
    };
    let seat_counts = list_seats(&cluster);
    interrupt_copies(&mut cluster, silent_peers);
    assert!(cluster.is_repaired());
    assert_eq!(list_seats(&cluster), seat_counts);
    assert_departure_is_prompt(cluster, departing_peer);
}

/// A healed partition can fill vacant seats. Here no seat changes before the departure.
#[test]
fn copies_that_ended_penalties_made_obsolete_cause_and_delay_no_handoff() {
    let (mut cluster, storage_peers) = start_cluster();
    let count_tracked_shards = |cluster: &Cluster| {
        cluster
            .peers
            .iter()
            .flat_map(|peer| &peer.host)
            .map(|it| it.get_status().len())
            .sum::<usize>()
    };
    let (seat_count, peer_ids) = (count_tracked_shards(&cluster), cluster.list_peer_ids());
    cluster.set_misbehavior(&peer_ids, Some(Misbehavior::WithholdFragments));
    for &peer_id in &storage_peers[..4] {
        let key = &cluster.peers[peer_id.0 as usize].identity_key;
        let statement = Statement::sign(&cluster.directory, StatementKind::ShedSeats, key);
        cluster.pending_entries.push(Entry::Statement(statement));
    }
    cluster.run_for(Duration::from_secs(20));
    assert!(count_tracked_shards(&cluster) > seat_count + SHARD_COUNT as usize / 2);
    assert!(cluster.run_until(Duration::from_secs(300), |cluster| {
        storage_peers.iter().all(|&peer_id| cluster.directory.get_penalty(peer_id).is_none())
    }));
    cluster.run_for(Duration::from_secs(2));
    cluster.set_misbehavior(&peer_ids, None);
    cluster.run_for(Duration::from_secs(40));
    assert!(cluster.is_repaired() && cluster.repair_pieces.is_empty());
    assert_eq!(cluster.metrics.handoff_count, 0);
    assert_departure_is_prompt(cluster, storage_peers[4]);
}

#[track_caller]
fn assert_departure_is_prompt(mut cluster: Cluster, departing_peer: PeerId) {
    cluster.submit_departure(departing_peer);
    let count_seats = |cluster: &Cluster| cluster.directory.get_seat_count(departing_peer);
    cluster.run_until(Duration::from_secs(60), |cluster| count_seats(cluster) == 0);
    assert_eq!(count_seats(&cluster), 0, "shards wait for obsolete copies");
    cluster.wait_for_repair();
    assert_eq!(cluster.report.failures, []);
}
