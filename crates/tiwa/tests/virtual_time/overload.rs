//! Load below and beyond the network's capacity, surges, and failures under load.

use std::time::Duration;

use futures_util::future::join_all;
use tiwa_client::{Plaintext, Precondition, ReadHint, RecordKeys, Secret, vault::PutMode};
use tiwa_crypto::size_class::SizeClass;
use tiwa_protocol::{
    directory::{LinkRate, ParameterChange, Role},
    overlay::Topology,
};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    datagram_network::PathConditions,
    known_issues::overload::run_simultaneous_reads,
    load::{Load, MIXED_SIZES, create_client, iter_record_keys},
    owner::{check_in, save_text, set_release},
};

const PEER_COUNT: usize = 16;
const SHARD_COUNT: u32 = 8;
/// Not one of the users of a [`Load`].
const FLOODING_USER: usize = 1000;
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
fn three_times_the_capacity_keeps_the_goodput_and_check_ins_and_ends_with_the_load() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "text").await;
        set_release(&vault, "notes", Duration::from_secs(86_400)).await;
        let rate = fix_link_rate(cluster).await / MIXED_READ_CELLS;
        let load = Load::create(cluster, MIXED_SIZES).await;
        let run = load.run_phases(&[(20, 0.7 * rate), (30, 3.0 * rate), (15, 0.3 * rate)]);
        sleep_s(35).await;
        let started_at = Instant::now();
        assert_eq!(check_in(&vault).await, ["notes"]);
        let check_in_duration = started_at.elapsed();
        println!("the check-in took {check_in_duration:.2?}");
        let result = run.await;
        let [full, overloaded, recovered] = [0..20, 30..50, 55..65].map(|it| result.summarize(it));
        assert!(10 * overloaded.bytes_per_s >= 8 * full.bytes_per_s);
        assert!(overloaded.max_refusal_delay <= Duration::from_secs(1));
        assert!(recovered.median <= full.median.mul_f64(1.25));
        assert!(recovered.refused_count == 0 && recovered.p99 <= full.p99.mul_f64(1.25));
        assert!(check_in_duration <= Duration::from_secs(60));
        assert_eq!(cluster.fetch_directory().await.iter_unremoved_peers().count(), PEER_COUNT);
    });
}

/// Starts 3 connections from one address, which each keep reading 4 records of 1 MiB.
async fn start_flood(cluster: &Cluster) -> JoinSet<()> {
    let (mut tasks, network_id) = (JoinSet::new(), cluster.genesis.genesis.compute_network_id());
    let clients = [FLOODING_USER; 3].map(|user_index| create_client(cluster, user_index));
    for record_index in 0..4 {
        let keys = RecordKeys::derive(&Secret::from_bytes([3; 32]), &network_id, record_index);
        let plaintext = Plaintext { name: String::new(), content: vec![7; 1 << 20] };
        let writer = clients[0].clone().with_busy_timeout(Duration::from_secs(60));
        writer.write(&keys, Some(plaintext), Precondition::NotNewerThan(None)).await.unwrap();
    }
    for (client, record_index) in
        clients.iter().flat_map(|it| (0..4).map(|index| (it.clone(), index)))
    {
        let keys = RecordKeys::derive(&Secret::from_bytes([3; 32]), &network_id, record_index);
        let hint = ReadHint::SizeClass(SizeClass::from_content_bytes(1 << 20).unwrap());
        tasks.spawn(async move {
            loop {
                let _ = client.read(&keys, hint).await;
            }
        });
    }
    tasks
}

#[test]
fn flood_from_one_address_gets_no_other_read_refused() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let rate = 0.15 * fix_link_rate(cluster).await / SMALL_READ_CELLS;
        let load = Load::create(cluster, &[4; 8]).await;
        let _flood = start_flood(cluster).await;
        let summary = load.run_phases(&[(15, rate)]).await.summarize(0..15);
        assert!(summary.refused_count == 0 && summary.p99 <= Duration::from_secs(3));
    });
}

#[test]
fn vault_announces_that_the_network_is_busy_and_retries_in_time() {
    run_scenario(12, 1, async |cluster| {
        let ((_, vault), content) = (cluster.create_owner(), vec![7; 1 << 20]);
        let names = ["a", "b", "c", "d", "e", "f"];
        for name in names {
            vault.put(name, content.clone(), PutMode::Create).await.unwrap();
        }
        let slow_rate = LinkRate { tick_ms: 100, cells_per_frame: 4 };
        cluster.decide_change(|_| ParameterChange::SetLinkRate(slow_rate)).await;
        fix_link_rate(cluster).await;
        let retries = vault.watch_busy_retries();
        for result in join_all(names.map(|name| vault.get(name))).await {
            assert_eq!(result.unwrap().1, content);
        }
        assert!(retries.has_changed().unwrap());
    });
}

#[test]
fn reads_succeed_while_a_guard_or_a_relay_stops_under_load() {
    for role in [Role::Guard, Role::Storage] {
        run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
            let rate = 0.3 * get_capacity(cluster).await / MIXED_READ_CELLS;
            let run = Load::create(cluster, MIXED_SIZES).await.run_phases(&[(13, rate)]);
            sleep_s(4).await;
            cluster.kill_peers(&cluster.list_peers_with_role(role)[1..2]).await;
            assert_eq!(run.await.summarize(3..13).refused_count, 0);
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
        sleep_s(40).await;
        assert_eq!(get_capacity(cluster).await, idle_capacity);
    });
}

#[test]
fn hot_record_is_refused_quickly_beyond_its_rate_and_delays_no_other_past_3_s() {
    run_scenario(40, 4, async |cluster| {
        // A leaf's links are the thinnest, and the other records share them.
        let directory = cluster.fetch_directory().await;
        let relay_ids = Vec::from_iter(directory.iter_relays().map(|(peer_id, _)| peer_id));
        let view = create_client(cluster, 0).network();
        let count_leaves = |keys: &RecordKeys| {
            let seats = view.get_configuration(&keys.record_id()).seats;
            seats.iter().filter(|seat| !relay_ids.contains(&seat.peer_id)).count()
        };
        let records = Vec::from_iter(iter_record_keys(cluster).take(100));
        let leaf_count = records.iter().map(count_leaves).max().unwrap();
        println!("{leaf_count} members are leaves");
        let mut records = records.into_iter().filter(|keys| count_leaves(keys) == leaf_count);
        let other_load =
            Load::create_with_records(cluster, &[4, 16, 48, 64, 192], &mut records).await;
        let hot_load = other_load.clone().replace_records(&[40], &mut records).await;
        let large_hot_load = other_load.clone().replace_records(&[768], &mut records).await;
        fix_link_rate(cluster).await;
        for (hot_load, reads_per_s) in [(hot_load, 50.0), (large_hot_load, 4.5)] {
            let hot_run = hot_load.run_phases(&[(14, reads_per_s)]);
            let other = other_load.run_phases(&[(14, 3.0)]).await.summarize(4..14);
            let hot = hot_run.await.summarize(4..14);
            assert!(other.refused_count == 0 && other.p99 <= Duration::from_secs(3));
            assert!(
                hot.refused_count > 0 && hot.median_refusal_delay <= Duration::from_millis(1500)
            );
            assert!(hot.bytes_per_s >= 500 << 10);
        }
    });
}

fn set_paths(cluster: &Cluster, path: PathConditions) {
    for peer in &cluster.peers {
        cluster.network.datagrams.set_path(peer.listing.address, path);
    }
}

#[test]
fn machines_that_drop_packets_lower_the_ceiling_and_the_network_recovers() {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let path = PathConditions { max_datagram_bytes: Some(1472), ..PathConditions::default() };
        set_paths(cluster, path);
        let load = Load::create(cluster, MIXED_SIZES).await;
        let rate = get_capacity(cluster).await / MIXED_READ_CELLS;
        // A short surge raises the link rate beyond what the later load needs.
        let run = load.run_phases(&[(4, 2.5 * rate), (22, rate), (13, 0.3 * rate)]);
        sleep_s(6).await;
        let raised_rate = cluster.fetch_directory().await.link_rate().cells_per_s();
        // That is less than a relay sends at the raised rate.
        set_paths(cluster, PathConditions { max_packets_per_s: Some(2300), ..path });
        sleep_s(10).await;
        let ceiling = cluster.fetch_directory().await.get_link_rate_ceiling().cells_per_s();
        println!("the rate was {raised_rate}, and the ceiling is {ceiling}");
        let result = run.await;
        let [_, limited, recovered] = [6..16, 16..26, 31..39].map(|it| result.summarize(it));
        assert!(ceiling < raised_rate);
        assert!(limited.bytes_per_s >= 1400 << 10 && limited.median <= Duration::from_secs(3));
        assert!(recovered.refused_count == 0 && recovered.p99 <= Duration::from_secs(3));
    });
}

/// Applies `impair_network` at the peak load of 16 peers, and checks the reads of the next 10 s.
fn check_reads_at_peak(impair_network: impl FnOnce(&Cluster)) {
    run_scenario(PEER_COUNT, SHARD_COUNT, async |cluster| {
        let load = Load::create(cluster, MIXED_SIZES).await;
        let run = load.run_phases(&[(16, 40.0)]);
        sleep_s(6).await;
        impair_network(cluster);
        let summary = run.await.summarize(5..16);
        assert!(summary.refused_count == 0 && summary.p99 <= Duration::from_secs(3));
    });
}

#[test]
fn read_p99_is_at_most_3_s_after_a_guard_or_two_relays_fall_silent_at_peak() {
    for (role, count) in [(Role::Guard, 1), (Role::Storage, 2)] {
        check_reads_at_peak(|cluster| {
            for &index in &cluster.list_peers_with_role(role)[1..=count] {
                cluster.network.silence_host(cluster.peers[index].listing.address);
            }
        });
    }
}

#[test]
fn read_p99_is_at_most_3_s_when_links_get_220_ms_or_3_percent_loss_at_peak() {
    for (extra_delay_ms, loss_probability) in [(70, 0.005), (0, 0.03)] {
        let extra_delay = Duration::from_millis(extra_delay_ms);
        let path = PathConditions { extra_delay, loss_probability, ..PathConditions::default() };
        check_reads_at_peak(|cluster| set_paths(cluster, path));
    }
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
