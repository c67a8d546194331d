//! Scenarios in which a peer lacks bandwidth or disk space.

use std::time::Duration;

use tiwa_crypto::vss::THRESHOLD;
use tiwa_protocol::{
    directory::PeerInfo,
    handoff::ShardHost,
    placement::{ShardId, compute_target_configuration},
    register::MemoryStore,
};

use super::cluster::Cluster;

pub(super) fn limit_repair_rate(cluster: &mut Cluster) {
    const BYTES_PER_S: u64 = 10_000;
    const BURST_S: f64 = 0.5;
    cluster.clients.scenario.multi_stripe_probability = 0.0;
    cluster.save_records();
    let [healthy, degraded] =
        [0, 1].map(|shard| cluster.directory.get_configuration(ShardId(shard)));
    let [wiped, silent] = [true, false].map(|is_in_both| {
        let mut members = degraded.seats.iter().map(|seat| seat.peer_id);
        let member = members.find(|&id| healthy.find_member_index(id).is_some() == is_in_both);
        member.expect("two committees of 17 peers overlap and differ")
    });
    cluster.get_peer(silent).host = None;
    cluster.run_until(Duration::from_secs(10), |cluster| {
        !cluster.directory.get_peer(silent).is_some_and(PeerInfo::is_reachable)
    });
    let peer = cluster.get_peer(wiped);
    (peer.store, peer.incarnation) = (MemoryStore::default(), None);
    peer.host = Some(ShardHost::new(peer.identity_key.clone(), BYTES_PER_S));
    cluster.wait_for_repair();

    let mut pieces = std::mem::take(&mut cluster.repair_pieces);
    pieces.retain(|&(recipient, ..)| recipient == wiped);
    let (started_at, ended_at) = (pieces[0].1, pieces[pieces.len() - 1].1);
    // The requests for one fragment can overdraw the limit.
    let byte_count: usize = pieces.iter().rev().skip(THRESHOLD).map(|&(.., bytes)| bytes).sum();
    let rate = byte_count as f64 / (ended_at.duration_since(started_at).as_secs_f64() + BURST_S);
    cluster.check_expectation(
        (0.9..1.01).contains(&(rate / BYTES_PER_S as f64)),
        "a peer repairs at its configured rate",
    );
    // The inventories arrive in any order, and so do the replies to the requests of one tick.
    pieces.retain(|&(_, time, ..)| time > started_at + Duration::from_secs(1));
    let first_healthy = pieces.iter().find(|&&(_, _, shard, _)| shard == healthy.id.shard);
    let last_degraded = pieces.iter().rfind(|&&(_, _, shard, _)| shard == degraded.id.shard);
    let is_ordered = first_healthy
        .zip(last_degraded)
        .is_some_and(|(first, last)| last.1 < first.1 + Duration::from_millis(50));
    cluster.check_expectation(is_ordered, "the shard with fewer live members is repaired first");
}

pub(super) fn fill_stores(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    let target = compute_target_configuration(&cluster.directory, ShardId(0), &members[..1]);
    for seat in target.seats {
        cluster.get_peer(seat.peer_id).store.is_full = true;
    }
    cluster.submit_departure(members[0]);
    cluster.wait_for_handoff();
    let is_expected = (cluster.shuffle_members().iter())
        .all(|member| cluster.get_peer(*member).store.is_full == members.contains(member));
    cluster.check_expectation(is_expected, "a full peer keeps its seat, and takes no new one");
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::keys::RecordId;
    use tiwa_protocol::{
        directory::Role,
        placement::ConfigurationId,
        register::{RecordKey, RecordStore},
    };

    use super::*;

    /// A newcomer has such rows if it was promoted before its handoff activated.
    #[test]
    fn guard_erases_its_rows_of_the_active_and_the_next_configuration() {
        let mut cluster = Cluster::start(1, 1, 1);
        let (guard_id, _) = cluster.directory.iter_peers_with_role(Role::Guard).next().unwrap();
        let guard = cluster.get_peer(guard_id);
        for number in [0, 1] {
            let configuration = ConfigurationId { shard: ShardId(0), number };
            guard.store.put_record(
                &RecordKey { configuration, record_id: RecordId::from_bytes([1; 32]) },
                b"row",
            );
        }
        guard.store.sync().unwrap();
        guard.restart_process();
        assert_eq!(guard.store.list_configurations().len(), 2);
        cluster.run_for(Duration::from_secs(5));
        assert!(cluster.get_peer(guard_id).store.list_configurations().is_empty());
    }

    #[test]
    fn coordinators_do_not_seal_together_after_a_departure() {
        const WINDOW: Duration = Duration::from_millis(200);
        let mut cluster = Cluster::start(1, 128, 1);
        let [departing, ..] = cluster.shuffle_members();
        cluster.submit_departure(departing);
        assert!(cluster.run_until(Duration::from_secs(10), |cluster| {
            cluster.directory.get_seat_count(departing) == 0
        }));
        let mut seal_times: Vec<_> = cluster.seals.values().map(|&(_, time)| time).collect();
        seal_times.sort();
        let burst_count = seal_times.partition_point(|&time| time < seal_times[0] + WINDOW);
        assert!(burst_count <= 8, "{burst_count} seals in the first {WINDOW:?} of virtual time");
    }
}
