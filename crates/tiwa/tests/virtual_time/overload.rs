//! Load below and beyond the network's capacity, surges, and failures under load.

use std::time::Duration;

use tiwa_client::{Plaintext, Precondition, ReadHint, RecordKeys, Secret};
use tiwa_protocol::{
    directory::{ParameterChange, Role},
    overlay::Topology,
};
use tokio::time::Instant;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    known_issues::overload::run_simultaneous_reads,
    load::{Load, MIXED_SIZES, create_client},
};

const PEER_COUNT: usize = 16;
const SHARD_COUNT: u32 = 8;
/// The mean cells of a read of [`MIXED_SIZES`], and of 4 KiB.
const MIXED_READ_CELLS: f64 = 147.0;
const SMALL_READ_CELLS: f64 = 25.0;

/// Returns the cells a second that the network carries at its current link rate.
async fn get_capacity(cluster: &Cluster) -> f64 {
    let directory = cluster.fetch_directory().await;
    let capacity = Topology::new(&directory).compute_capacity(directory.link_rate());
    println!("{:?} carries {capacity} cells a second", directory.link_rate());
    capacity as f64
}

/// Makes the current link rate the highest, and returns the capacity.
async fn fix_link_rate(cluster: &Cluster) -> f64 {
    cluster.decide_change(|directory| ParameterChange::SetMaxLinkRate(directory.link_rate())).await;
    get_capacity(cluster).await
}

#[test]
fn below_capacity_nothing_is_refused_and_few_circuits_are_repeated() {
    for (sizes, read_cells) in [(MIXED_SIZES, MIXED_READ_CELLS), (&[4; 8], SMALL_READ_CELLS)] {
        run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
            let rate = 0.5 * fix_link_rate(cluster).await / read_cells;
            let result = Load::create(cluster, sizes).await.run_phases(&[(20, rate)]).await;
            assert_eq!(result.summarize(0..20).refused_count, 0);
            assert!(result.circuit_ratio < 1.15);
        });
    }
}

#[test]
fn link_rate_follows_a_surge_and_returns_after_it() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let load = Load::create(cluster, MIXED_SIZES).await;
        let idle_capacity = get_capacity(cluster).await;
        let rate = 2.0 * idle_capacity / MIXED_READ_CELLS;
        let run = load.run_phases(&[(5, 0.01 * rate), (15, rate)]);
        sleep_s(5).await;
        let (started_at, guard) = (Instant::now(), cluster.list_peers_with_role(Role::Guard)[0]);
        let initial_hash = cluster.get_status(guard).directory_hash;
        cluster
            .wait_until("the rate rises", || {
                cluster.get_status(guard).directory_hash != initial_hash
            })
            .await;
        println!("the rate rose after {:.2?}", started_at.elapsed());
        let result = run.await;
        let (surge, capacity) = (result.summarize(5..20), get_capacity(cluster).await);
        assert!(surge.refused_count == 0 && surge.p99 <= Duration::from_secs(3));
        assert!((2.5..7.0).contains(&(capacity / idle_capacity)));
        sleep_s(70).await;
        assert_eq!(get_capacity(cluster).await, idle_capacity);
    });
}

#[test]
fn read_without_a_quorum_is_refused_within_5_s() {
    run_scenario(PEER_COUNT, 1, async |cluster| {
        let client = create_client(cluster, 0);
        let network_id = cluster.genesis.genesis.compute_network_id();
        let keys = RecordKeys::derive(&Secret::from_bytes([2; 32]), &network_id, 0);
        let plaintext = Plaintext { name: String::new(), content: vec![7; 4096] };
        client.write(&keys, Some(plaintext), Precondition::NotNewerThan(None)).await.unwrap();
        let members = cluster.find_peers(|status| status.seat_count > 0);
        cluster.kill_peers(&members[..3]).await;
        // The second read starts after the directory has listed the members as silent.
        for _ in 0..2 {
            let started_at = Instant::now();
            assert!(client.read(&keys, ReadHint::None).await.is_err());
            println!("refused after {:.2?}", started_at.elapsed());
            assert!(started_at.elapsed() <= Duration::from_secs(5));
            sleep_s(4).await;
        }
        cluster.start_peers(&members[..3]);
        let started_at = Instant::now();
        while client.read(&keys, ReadHint::None).await.is_err() {}
        println!("served after {:.2?}", started_at.elapsed());
        assert!(started_at.elapsed() <= Duration::from_secs(10));
    });
}

#[test]
fn overload_answers_some_reads_and_refuses_the_others_within_20_s() {
    const READER_COUNT: usize = 32;
    run_scenario(12, 1, async |cluster| {
        let (duration, refused_count) =
            run_simultaneous_reads(cluster, 2000 << 10, READER_COUNT).await;
        assert!(
            duration <= Duration::from_secs(20) && refused_count < READER_COUNT,
            "the last read ended after {duration:?}, and {refused_count} were refused"
        );
    });
}
