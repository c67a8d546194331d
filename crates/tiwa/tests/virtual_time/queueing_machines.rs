//! Machines whose uplinks queue for seconds, as saturated ones do.

use std::time::Duration;

use tiwa_protocol::{
    directory::{LinkRate, ParameterChange, Role},
    overlay::Topology,
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::PathConditions,
    load::{Load, MIXED_SIZES, count_user_connections},
};

const MIXED_READ_CELLS: f64 = 147.0;

/// Limits the peers at `indexes` to 70% of the datagrams that they send in the next 4 s, with a queue of 8 s.
async fn saturate_uplinks(cluster: &Cluster, indexes: &[usize]) {
    let datagrams = &cluster.network.datagrams;
    datagrams.take_trace();
    sleep_s(4).await;
    let trace = datagrams.take_trace();
    for address in indexes.iter().map(|&index| cluster.peers[index].listing.address) {
        let batches = trace.iter().filter(|batch| batch.source == address);
        let packet_count: usize = batches.map(|it| it.byte_count.div_ceil(it.datagram_bytes)).sum();
        let max_packets_per_s = Some(packet_count as u32 * 7 / 40);
        datagrams.set_path(address, PathConditions { max_packets_per_s, ..create_path() });
    }
}

fn create_path() -> PathConditions {
    PathConditions {
        max_datagram_bytes: Some(1472),
        applies_to_streams: true,
        extra_queue_delay: Duration::from_secs(8),
        ..PathConditions::default()
    }
}

fn limit_mtus(cluster: &Cluster) {
    for peer in &cluster.peers {
        cluster.network.datagrams.set_path(peer.listing.address, create_path());
    }
}

#[test]
fn saturated_relays_keep_their_queues_short_and_the_directory_advances() {
    run_scenario(12, 1, async |cluster| {
        limit_mtus(cluster);
        let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
        sleep_s(5).await;
        saturate_uplinks(cluster, &cluster.list_peers_with_role(Role::Storage)[..5]).await;
        let initial_epoch = cluster.fetch_directory().await.epoch();
        sleep_s(20).await;
        let delays = cluster.network.datagrams.take_trace().into_iter().map(|it| it.queue_delay);
        let max_delay = delays.max().unwrap();
        let epoch_count = cluster.fetch_directory().await.epoch() - initial_epoch;
        println!("the longest wait was {max_delay:.2?}, and there were {epoch_count} epochs");
        assert!(max_delay <= Duration::from_secs(3) && epoch_count >= 4);
    });
}

/// From second 5, every fourth storage peer is saturated, and a guard and a relay are silent. The load
/// falls to a third at second 30.
#[test]
#[ignore = "takes minutes of CPU time"]
fn measure_reads_after_a_machine_is_lost_among_saturated_ones() {
    run_scenario(28, 8, async |cluster| {
        limit_mtus(cluster);
        let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
        cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
        let load = Load::create(cluster, MIXED_SIZES).await;
        let directory = cluster.fetch_directory().await;
        let capacity = Topology::new(&directory).compute_capacity(level);
        let rate = 0.5 * capacity as f64 / MIXED_READ_CELLS;
        let run = load.run_phases(&[(30, rate), (15, rate / 3.0)]);
        sleep_s(1).await;
        let mut saturated_peers = cluster.list_peers_with_role(Role::Storage);
        saturated_peers.retain(|index| index % 4 == 0);
        saturate_uplinks(cluster, &saturated_peers).await;
        let mut relays = directory.iter_relays().map(|(peer_id, _)| peer_id.0 as usize);
        let lost_relay = relays.find(|index| !saturated_peers.contains(index)).unwrap();
        for index in [cluster.list_peers_with_role(Role::Guard)[1], lost_relay] {
            cluster.network.silence_host(cluster.peers[index].listing.address);
        }
        let result = run.await;
        let [.., recovered] = [0..4, 5..15, 15..30, 30..35, 35..45].map(|it| result.summarize(it));
        println!("users opened {} connections", count_user_connections(cluster));
        assert!(recovered.median <= Duration::from_secs(3));
    });
}
