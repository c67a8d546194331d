//! What the link loop sends on paths that lose packets, rebind or have a small MTU.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use tiwa_protocol::{
    directory::{LinkRate, ParameterChange, PeerId, Role},
    overlay::PACKET_BYTES,
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::{PathConditions, SentBatch},
    owner::{read_text, save_text},
};

/// A multiple of every tick.
const PERIOD_S: u64 = 20;
/// The UDP payload of a 1,280-byte IPv6 packet.
const MIN_PATH_DATAGRAM_BYTES: usize = 1232;

/// For each direction between two storage peers, the packets of its frames at each offset in a period.
type FrameTrace = BTreeMap<(SocketAddr, SocketAddr, Duration), usize>;

fn list_storage_addresses(cluster: &Cluster) -> Vec<SocketAddr> {
    let indexes = cluster.list_peers_with_role(Role::Storage).into_iter();
    indexes.map(|index| cluster.peers[index].listing.address).collect()
}

/// The paths also drop what exceeds the minimum MTU.
fn set_all_paths(cluster: &Cluster, path: PathConditions) {
    let path = PathConditions { max_datagram_bytes: Some(MIN_PATH_DATAGRAM_BYTES), ..path };
    for peer in &cluster.peers {
        cluster.network.datagrams.set_path(peer.listing.address, path);
    }
}

/// Opens every link again, on paths with the minimum MTU.
async fn restart_with_min_mtu(cluster: &mut Cluster) {
    let indexes = cluster.list_running_peers();
    cluster.kill_peers(&indexes).await;
    cluster.start_peers(&indexes);
    set_all_paths(cluster, PathConditions::default());
    cluster.wait_until_settled().await;
}

/// Runs `task`, and returns the batches of the period that starts with it.
async fn trace_period(cluster: &Cluster, task: impl Future<Output = ()>) -> Vec<SentBatch> {
    cluster.network.datagrams.take_trace();
    let trace = async {
        sleep_s(PERIOD_S).await;
        cluster.network.datagrams.take_trace()
    };
    tokio::join!(trace, task).0
}

fn count_handshake_batches(trace: &[SentBatch]) -> usize {
    trace.iter().filter(|batch| batch.is_handshake).count()
}

fn list_frames(cluster: &Cluster, trace: &[SentBatch]) -> FrameTrace {
    let (addresses, mut frames) = (list_storage_addresses(cluster), FrameTrace::new());
    let is_frame = |batch: &&SentBatch| {
        // Longer datagrams probe for a larger MTU.
        (PACKET_BYTES..=MIN_PATH_DATAGRAM_BYTES).contains(&batch.datagram_bytes)
            && [batch.source, batch.destination].iter().all(|address| addresses.contains(address))
    };
    let start = trace.iter().find(is_frame).expect("peers send frames").sent_at;
    for batch in trace.iter().filter(is_frame) {
        *frames.entry((batch.source, batch.destination, batch.sent_at - start)).or_default() +=
            batch.byte_count.div_ceil(batch.datagram_bytes);
    }
    frames
}

async fn save_and_read(cluster: &Cluster) {
    let (text, (_, vault)) = ("0123456789".repeat(10_000), cluster.create_owner());
    save_text(&vault, "notes", &text).await;
    assert_eq!(read_text(&vault, "notes").await, text);
}

#[test]
fn frames_have_the_same_times_and_lengths_under_load_and_5_percent_loss() {
    run_scenario(13, 1, async |cluster| {
        restart_with_min_mtu(cluster).await;
        let idle_trace = trace_period(cluster, async {}).await;
        set_all_paths(cluster, PathConditions { loss_probability: 0.05, ..Default::default() });
        let lossy_trace = trace_period(cluster, save_and_read(cluster)).await;
        assert_eq!(count_handshake_batches(&lossy_trace), 0);
        let idle_frames = list_frames(cluster, &idle_trace);
        assert!(idle_frames.len() > 1000);
        assert!(idle_frames == list_frames(cluster, &lossy_trace));
    });
}

#[test]
fn links_carry_records_when_the_path_mtu_falls_to_1280_without_icmp() {
    run_scenario(13, 1, async |cluster| {
        let trace = trace_period(cluster, async {}).await;
        assert!(trace.iter().any(|batch| batch.datagram_bytes > 2 * PACKET_BYTES));
        set_all_paths(cluster, PathConditions::default());
        save_and_read(cluster).await;
    });
}

#[test]
fn links_survive_a_rebinding_of_a_nat() {
    run_scenario(13, 1, async |cluster| {
        restart_with_min_mtu(cluster).await;
        for mapped_port in [Some(40_000), Some(40_001)] {
            let trace = trace_period(cluster, async {
                set_all_paths(cluster, PathConditions { mapped_port, ..Default::default() });
                save_and_read(cluster).await;
            });
            let trace = trace.await;
            assert_eq!(count_handshake_batches(&trace), 0);
            let last_batches = &trace[trace.len() - 500..];
            assert!(last_batches.iter().any(|batch| Some(batch.destination.port()) == mapped_port));
        }
    });
}

#[test]
fn lasting_heavy_loss_ends_a_link_and_a_short_one_does_not() {
    run_scenario(13, 1, async |cluster| {
        restart_with_min_mtu(cluster).await;
        let max_datagram_bytes = Some(MIN_PATH_DATAGRAM_BYTES);
        let path = PathConditions { max_datagram_bytes, ..Default::default() };
        let address = *list_storage_addresses(cluster).last().unwrap();
        let datagrams = &cluster.network.datagrams;
        for (duration_s, is_ended) in [(12, false), (26, true)] {
            datagrams.take_trace();
            datagrams.set_path(address, PathConditions { loss_probability: 0.4, ..path });
            sleep_s(duration_s).await;
            datagrams.set_path(address, path);
            sleep_s(15).await;
            let mut trace = datagrams.take_trace();
            let addresses = list_storage_addresses(cluster);
            trace
                .retain(|it| addresses.contains(&it.source) && addresses.contains(&it.destination));
            assert_eq!(count_handshake_batches(&trace) > 0, is_ended, "after {duration_s} s");
        }
        cluster.wait_until_settled().await;
    });
}

/// With the default tick of 100 ms, three skipped frames would count as a stalled relay.
async fn set_real_tick(cluster: &Cluster) {
    let level = LinkRate { tick_ms: 20, cells_per_frame: 2 };
    cluster.decide_change(|_| ParameterChange::SetLinkRate(level)).await;
    cluster.decide_change(|_| ParameterChange::SetMaxLinkRate(level)).await;
    sleep_s(5).await;
}

/// Returns the packets that `addresses` sent, and those of them that were dropped.
fn count_packets(trace: &[SentBatch], addresses: &[SocketAddr]) -> [usize; 2] {
    let batches = trace.iter().filter(|batch| addresses.contains(&batch.source));
    batches.fold([0; 2], |[sent_count, dropped_count], batch| {
        let packet_count = batch.byte_count.div_ceil(batch.datagram_bytes);
        [sent_count + packet_count, dropped_count + batch.dropped_count]
    })
}

#[test]
fn links_behind_a_queue_of_half_their_packets_stay_open_and_return_to_their_rate() {
    run_scenario(13, 1, async |cluster| {
        set_real_tick(cluster).await;
        let addresses = list_storage_addresses(cluster);
        let [full_count, _] = count_packets(&trace_period(cluster, async {}).await, &addresses);
        let limit = full_count / addresses.len() / PERIOD_S as usize / 2;
        let set_limit = |max_packets_per_s| {
            let path = PathConditions { max_packets_per_s, ..Default::default() };
            addresses.iter().for_each(|&address| cluster.network.datagrams.set_path(address, path));
        };
        set_limit(Some(limit as u32));
        let mut trace = trace_period(cluster, async {}).await;
        let settled_trace = trace_period(cluster, save_and_read(cluster)).await;
        let [sent_count, dropped_count] = count_packets(&settled_trace, &addresses);
        trace.extend(settled_trace);
        assert_eq!(count_handshake_batches(&trace), 0);
        assert!(100 * dropped_count < 15 * sent_count, "{dropped_count} of {sent_count}");
        set_limit(None);
        sleep_s(2 * PERIOD_S).await;
        let [sent_count, _] = count_packets(&trace_period(cluster, async {}).await, &addresses);
        assert!(100 * sent_count > 95 * full_count, "{sent_count} of {full_count}");
    });
}

#[test]
fn leaf_behind_a_deep_queue_keeps_it_short() {
    run_scenario(28, 1, async |cluster| {
        set_real_tick(cluster).await;
        let directory = cluster.fetch_directory().await;
        let is_leaf = |&index: &usize| {
            let peer_id = PeerId(index as u32);
            !directory.is_standby_relay(peer_id)
                && directory.iter_relays().all(|it| it.0 != peer_id)
        };
        let index = cluster.list_peers_with_role(Role::Storage).into_iter().find(is_leaf).unwrap();
        let address = cluster.peers[index].listing.address;
        // Its 4 links send 200 packets a second.
        let (max_packets_per_s, extra_queue_delay) = (Some(140), Duration::from_secs(10));
        let path = PathConditions { max_packets_per_s, extra_queue_delay, ..Default::default() };
        cluster.network.datagrams.set_path(address, path);
        let mut trace = trace_period(cluster, async {}).await;
        trace.retain(|batch| batch.source == address);
        let max_delay = trace.iter().map(|batch| batch.queue_delay).max().unwrap();
        let [sent_count, dropped_count] = count_packets(&trace, &[address]);
        println!("{sent_count} packets waited up to {max_delay:?}");
        assert_eq!((count_handshake_batches(&trace), dropped_count), (0, 0));
        assert!(max_delay < Duration::from_millis(1500));
        assert!(sent_count > 100 * PERIOD_S as usize);
    });
}
