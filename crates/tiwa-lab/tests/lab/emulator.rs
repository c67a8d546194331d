//! The delay model in virtual time, and the proxy on real sockets.

use std::{collections::BTreeMap, io::ErrorKind, time::Duration};

use bytes::Bytes;
use tiwa::cluster::PeerAddress;
use tiwa_lab::{
    emulator::{DelayQueue, Emulator, MAX_QUEUED_BYTES, SEGMENT_BYTES},
    workload::NetworkConditions,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
};

use crate::schedule::assert_count_near;

const TRIAL_COUNT: u64 = 10_000;

fn build_conditions(jitter_ms: f64, loss_percent: f64) -> NetworkConditions {
    NetworkConditions { round_trip_ms: 80.0, jitter_ms, loss_percent }
}

/// Empties `queue`, and returns when its first `byte_count` bytes have all arrived.
fn drain_queue(queue: &mut DelayQueue, byte_count: usize) -> Duration {
    let (mut delivered_bytes, mut delivery_time) = (0, Duration::ZERO);
    while let Some((bytes, arrival_time)) = queue.peek_bytes() {
        if delivered_bytes < byte_count {
            delivery_time = delivery_time.max(arrival_time);
        }
        delivered_bytes += bytes.len();
        queue.consume_bytes(bytes.len());
    }
    delivery_time
}

/// Sends `segment_count` segments at each of `send_times_ms`, and counts the trials by the first
/// message's delay in milliseconds.
fn count_delays(
    conditions: NetworkConditions,
    segment_count: usize,
    send_times_ms: &[u64],
) -> BTreeMap<u128, usize> {
    let message = Bytes::from(vec![0; segment_count * SEGMENT_BYTES]);
    let mut counts = BTreeMap::new();
    for seed in 0..TRIAL_COUNT {
        let mut queue = DelayQueue::new(conditions, None, seed);
        for &time_ms in send_times_ms {
            queue.push_bytes(message.clone(), Duration::from_millis(time_ms));
        }
        *counts.entry(drain_queue(&mut queue, message.len()).as_millis()).or_default() += 1;
    }
    counts
}

#[test]
fn each_direction_adds_half_the_round_trip_and_half_the_jitter() {
    let counts = count_delays(build_conditions(20.0, 0.0), 8, &[0]);
    assert!(counts.keys().copied().eq(40..50));
    counts.into_values().for_each(|count| assert_count_near(count, 1000.0));
}

#[test]
fn loss_is_drawn_for_each_segment_and_stalls_the_stream() {
    let counts = count_delays(build_conditions(0.0, 1.0), 8, &[0]);
    assert_count_near(counts[&40], 10_000.0 * 0.99f64.powi(8));
    assert_count_near(counts[&140], 10_000.0 * (1.0 - 0.99f64.powi(7)) * 0.99 * 0.99);
}

#[test]
fn tail_loss_waits_for_a_timeout_and_retransmissions_can_be_lost() {
    let counts = count_delays(build_conditions(0.0, 20.0), 1, &[0]);
    for (delay_ms, expected) in [(40, 8000.0), (320, 1600.0), (600, 320.0), (1160, 64.0)] {
        assert_count_near(counts[&delay_ms], expected);
    }
}

#[test]
fn later_data_exposes_a_tail_loss_before_its_timeout() {
    assert_count_near(count_delays(build_conditions(0.0, 20.0), 1, &[0, 50])[&190], 1600.0);
    assert_count_near(count_delays(build_conditions(0.0, 20.0), 1, &[0, 250])[&320], 1600.0);
}

#[test]
fn rate_limit_spans_messages_and_accrues_no_credit() {
    let mut queue = DelayQueue::new(build_conditions(0.0, 0.0), Some(50_000_000), 0);
    assert_eq!(queue.draw_handshake_delay(), Duration::from_millis(40));
    for _ in 0..2 {
        queue.push_bytes(vec![0; 625_000].into(), Duration::from_secs(10));
    }
    assert!(queue.peek_bytes().unwrap().1 < Duration::from_millis(10_043));
    assert_eq!(drain_queue(&mut queue, usize::MAX), Duration::from_millis(10_240));
}

#[test]
fn full_queue_has_no_capacity_until_bytes_are_consumed() {
    let mut queue = DelayQueue::new(build_conditions(0.0, 0.0), None, 0);
    queue.push_bytes(vec![0; MAX_QUEUED_BYTES].into(), Duration::ZERO);
    assert!(!queue.has_capacity());
    queue.consume_bytes(1);
    assert!(queue.has_capacity());
}

/// Connects a peer, or a client for `None`, to a new peer. Returns both ends.
async fn connect_to_new_peer(
    emulator: &mut Emulator,
    source: Option<PeerAddress>,
) -> (TcpStream, TcpStream) {
    let target = emulator.add_peer().unwrap();
    let listener = TcpListener::bind(target.listen).await.unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    if let Some(source) = source {
        socket.bind((source.listen.ip(), 0).into()).unwrap();
    }
    (socket.connect(target.advertised).await.unwrap(), listener.accept().await.unwrap().0)
}

async fn transfer_and_close(sender: &mut TcpStream, receiver: &mut TcpStream, byte_count: usize) {
    let content: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let send = async {
        sender.write_all(&content).await?;
        sender.shutdown().await
    };
    let mut received = Vec::new();
    tokio::try_join!(send, receiver.read_to_end(&mut received)).unwrap();
    assert!(received == content);
}

#[tokio::test]
async fn lossy_links_preserve_order_and_only_peers_bytes_are_counted() {
    let mut emulator = Emulator::new(build_conditions(20.0, 1.0), Handle::current());
    let source = emulator.add_peer().unwrap();
    let (mut first_peer, mut second_peer) = connect_to_new_peer(&mut emulator, Some(source)).await;
    transfer_and_close(&mut first_peer, &mut second_peer, 2 * MAX_QUEUED_BYTES).await;
    transfer_and_close(&mut second_peer, &mut first_peer, 300).await;
    let (mut client, mut guard) = connect_to_new_peer(&mut emulator, None).await;
    transfer_and_close(&mut client, &mut guard, 100_000).await;
    transfer_and_close(&mut guard, &mut client, 20).await;
    assert_eq!(emulator.count_peer_sent_bytes(), 2 * MAX_QUEUED_BYTES as u64 + 320);
}

#[tokio::test]
async fn partition_withholds_data_and_close_until_it_heals() {
    let mut emulator = Emulator::new(NetworkConditions::default(), Handle::current());
    let (mut client, mut guard) = connect_to_new_peer(&mut emulator, None).await;
    emulator.set_partition(0, 1);
    client.write_u8(7).await.unwrap();
    guard.shutdown().await.unwrap();

    // These links have no delay, so unpartitioned data would arrive before this later transfer.
    let (mut other_client, mut other_guard) = connect_to_new_peer(&mut emulator, None).await;
    transfer_and_close(&mut other_client, &mut other_guard, 100_000).await;
    for stream in [&client, &guard] {
        assert_eq!(stream.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    }

    emulator.set_partition(0, 0);
    assert_eq!(guard.read_u8().await.unwrap(), 7);
    assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}
