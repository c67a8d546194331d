//! Prints the figures in `docs/directory.md` and `docs/scale.md`. Latencies are simulated and exclude
//! CPU time.

use std::{hint::black_box, sync::Arc};

use rand::RngExt;
use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{
    directory::*,
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, ShardHost},
    overlay::{PathSelector, Topology, select_entry_relays},
    placement::{ShardId, compute_target_configuration},
    register::MemoryStore,
    time::MonotonicTime,
};

use crate::{
    client_sync::{encode_response, sync_client},
    fixture::{Fixture, advance_epoch},
    network::Network,
};

#[expect(clippy::disallowed_methods, reason = "the duration is only printed")]
fn print_duration<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let started_at = std::time::Instant::now();
    let result = operation();
    println!("  {label}: {:.1?}", started_at.elapsed());
    result
}

#[test]
#[ignore = "prints measurements"]
fn measure_inclusion_latency() {
    for (peer_count, dead_count) in [(16, 0), (16, 1), (16, 2), (64, 0), (64, 2), (400, 0)] {
        let mut network = Network::start_peers(peer_count, 1);
        let start_duration = network.now.0;
        (4..4 + dead_count).for_each(|index| network.kill_host(index));
        let mut latencies: Vec<_> = (0..13).map(|_| network.measure_inclusion_ms(15)).collect();
        latencies.sort();
        println!(
            "{peer_count} peers, {dead_count} dead: start {start_duration:?}, {latencies:?} ms"
        );
    }
}

/// Includes refreshes of `shard_count` spread shards and `rotation_count` key rotations.
fn include_changes(network: &mut Network, shard_count: u32, rotation_count: u32) {
    let directory = network.get_latest_epoch();
    let fixture = &mut network.fixture;
    let mut entries = Vec::new();
    for index in 0..shard_count {
        let shard = ShardId(index * (directory.shard_count() / shard_count));
        let target = compute_target_configuration(&directory, shard, &[]);
        entries.push(Entry::Activation(fixture.sign_activation(&directory, &target, &[])));
    }
    for peer_id in (20..20 + rotation_count).map(PeerId) {
        let kind = StatementKind::RotateOnionKey(OnionPublicKey(fixture.rng.random()));
        entries.push(fixture.sign_statement(&directory, peer_id, kind));
    }
    print_duration("validate and derive", || advance_epoch(&directory, &entries));
    network.include_entries(entries);
}

#[test]
#[ignore = "prints measurements"]
fn measure_sizes() {
    for (peer_count, shard_count, shards_per_minute) in [(64, 1024, 32), (4000, 65_536, 2000)] {
        println!("{peer_count} peers, {shard_count} shards");
        let fixture = print_duration("generate and verify genesis", || {
            Fixture::with_shard_count(peer_count, shard_count, 1)
        });
        let mut network = Network::start_authorities(fixture);
        for (shard_count, rotation_count) in
            [(0, 1), (169, 0), (shards_per_minute, peer_count as u32 / 60)]
        {
            println!(" {shard_count} activations, {rotation_count} rotations");
            let old = network.get_latest_epoch();
            let sent_bytes = network.sent_bytes;
            include_changes(&mut network, shard_count, rotation_count);
            let new = network.get_latest_epoch();
            print_duration("serve and verify", || sync_client(&new, &old));
            println!(
                "  {} epochs, client delta {} bytes, all messages {} bytes",
                new.epoch() - old.epoch(),
                encode_response(&new, &old).len(),
                network.sent_bytes - sent_bytes,
            );
        }
        let old = network.get_latest_epoch();
        network.wait_until(4_000, |network| network.get_latest_epoch().epoch() > old.epoch());
        println!(" empty epoch {} bytes", encode_response(&network.get_latest_epoch(), &old).len());
        let bytes = sync_client(&old, &network.fixture.genesis).to_bytes();
        println!(" client snapshot {} bytes", bytes.len());
        print_duration("load snapshot", || Directory::from_bytes(&bytes).unwrap());
    }
}

/// The shortest of many runs excludes the time that other processes take.
#[expect(clippy::disallowed_methods, reason = "the duration is only printed")]
fn print_shortest_duration<T>(label: &str, mut operation: impl FnMut() -> T) {
    let durations = (0..20).map(|_| {
        let started_at = std::time::Instant::now();
        black_box(operation());
        started_at.elapsed()
    });
    println!("  {label}: {:.1?}", durations.min().unwrap());
}

#[test]
#[ignore = "prints measurements"]
fn measure_growth_with_peer_count() {
    for (peer_count, shard_count) in [(64, 1024), (4000, 65_536)] {
        println!("{peer_count} peers, {shard_count} shards");
        let fixture = print_duration("generate and verify genesis", || {
            Fixture::with_shard_count(peer_count, shard_count, 1)
        });
        let mut network = Network::start_authorities(fixture);
        let old = network.get_latest_epoch();
        include_changes(&mut network, 10, 1);
        let (directory, peer_id) = (network.get_latest_epoch(), PeerId(peer_count as u32 - 1));
        let (guard, topology) = (directory.get_peer(PeerId(0)).unwrap(), Topology::new(&directory));
        print_shortest_duration("assigned links", || topology.list_links(&directory, peer_id));
        print_shortest_duration("topology", || Topology::new(&directory));
        print_shortest_duration("entry relays", || select_entry_relays(&directory, guard));
        let compute_target = || compute_target_configuration(&directory, ShardId(7), &[]);
        print_shortest_duration("target committee", compute_target);
        print_shortest_duration("scan of all addresses", || {
            directory.iter_peers().any(|(_, peer)| peer.address.ip().to_canonical().is_multicast())
        });
        let serve_update = || directory.serve_sync_request(old.create_sync_request());
        print_shortest_duration("serve an epoch", serve_update);
        let response = serve_update();
        print_shortest_duration("apply an epoch", || old.apply_sync_response(&response).unwrap());

        let identity_key = network.fixture.get_key(peer_id).clone();
        let rng = &mut network.fixture.rng;
        let entry_relays = select_entry_relays(&directory, guard);
        let members = compute_target().seats.map(|seat| seat.peer_id);
        print_shortest_duration("9 paths", || {
            PathSelector::new(&topology).select_paths(&entry_relays, &members, rng)
        });
        let mut host = ShardHost::new(identity_key, DEFAULT_REPAIR_BYTES_PER_S);
        let (mut store, now) = (MemoryStore::default(), MonotonicTime::default());
        print_shortest_duration("storage epoch", || {
            host.handle_directory(&mut store, Arc::clone(&directory), Some(1), now, rng)
        });
        print_shortest_duration("storage tick", || {
            host.handle_timeout(&mut store, now, rng);
            host.get_status()
        });
    }
}
