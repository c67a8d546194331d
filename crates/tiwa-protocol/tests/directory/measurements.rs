//! Prints the figures in `docs/directory.md`. Latencies are simulated and exclude CPU time.

use rand::RngExt;
use tiwa_crypto::onion::OnionPublicKey;
use tiwa_protocol::{
    directory::*,
    placement::{ShardId, compute_target_configuration},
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
