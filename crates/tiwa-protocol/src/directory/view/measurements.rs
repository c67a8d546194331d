//! Prints the figures in `docs/client-view.md` and `journal/compact-view.md`.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::encoding::encode;

use super::{
    churn_model::ChurnModel,
    column::Column,
    tests::{assert_same_view, receive_parts, sync_view},
    *,
};
use crate::{
    directory::{extension::TableId, state::ShardRow, *},
    overlay::Topology,
    placement::{ShardId, select_committee},
};

const PEER_COUNT: usize = 4000;
const SHARD_COUNT: u32 = 65_536;
const DEPARTURES_PER_HOUR: f64 = 0.1;

#[expect(clippy::disallowed_methods, reason = "the duration is only printed")]
fn measure_duration<T>(operation: impl FnOnce() -> T) -> (Duration, T) {
    let started_at = Instant::now();
    let result = black_box(operation());
    (started_at.elapsed(), result)
}

/// The shortest of several runs excludes the time that other processes take.
fn print_duration<T>(label: &str, mut operation: impl FnMut() -> T) {
    let durations = (0..7).map(|_| measure_duration(&mut operation).0);
    println!("{label}: {:.1?}", durations.min().unwrap());
}

fn read_resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

/// Returns a network in which 95% of the founders have left, with the configuration numbers of 30 days.
fn create_aged_network() -> ChurnModel<ChaCha8Rng> {
    let mut model = ChurnModel::new(PEER_COUNT, SHARD_COUNT, 1);
    for _ in 0..200 {
        for peer_id in model.draw_active_peers(60) {
            model.silence_peer(peer_id);
            model.add_successor(peer_id);
        }
        (0..2).for_each(|_| model.advance_epoch(1000));
        model.directory.skip_log_time(540_000);
        [20_000, 1000].into_iter().for_each(|duration_ms| model.advance_epoch(duration_ms));
    }
    let previous = model.directory.clone();
    model.advance_epoch(1000);
    for (shard, &row) in model.directory.shards.clone().iter() {
        // At 44 activations a day, the number has a mean and a variance of 1,320.
        let one_count: u32 = (0..165).map(|_| model.rng.random::<u32>().count_ones()).sum();
        model
            .directory
            .set_shard(ShardId(shard), ShardRow { number: u64::from(one_count) - 1320, ..row });
    }
    model.certify_changes(&previous);
    model
}

fn print_update_sizes(label: &str, server: &Directory, base: &Directory) {
    let mut request = ViewRequest::from(base.compute_view_base());
    let compact_bytes = encode(&server.serve_view(&request)).len();
    request.base = ViewBase::default();
    request.base.request = base.create_sync_request();
    println!(
        "{label}: {} bytes as whole rows, {} packed, {compact_bytes} also without known identities",
        encode(&server.serve_sync_request(base.create_sync_request())).len(),
        encode(&server.serve_view(&request)).len(),
    );
}

fn print_table_sizes(directory: &Directory) {
    let peers = Vec::from_iter(directory.peers.iter());
    let pack_peers = |rows: &[_]| encode(&RowBatch::pack_peers(rows, 0)).len();
    println!(
        "peers: {} bytes as rows, {} packed",
        encode(&peers).len(),
        peers.chunks(390).map(pack_peers).sum::<usize>()
    );
    let rows = || directory.shards.iter().map(|(_, row)| row);
    let find_index = |id: PeerId| peers.binary_search_by_key(&id.0, |row| row.0).unwrap() as u64;
    let members = Column::pack(rows().flat_map(|row| row.seats.map(|(id, _)| find_index(id))));
    println!(
        "shards: {} bytes as rows; packed numbers {}, orders {}, or else member indexes {}",
        encode(&directory.shards.compute_delta(0).rows).len(),
        encode(&Column::pack(rows().map(|row| row.number))).len(),
        encode(&Column::pack(rows().map(|row| ShardSummary::from(row).order.into()))).len(),
        encode(&members).len(),
    );
    for (table_id, delta) in directory.extensions.compute_delta(0, |_| true) {
        println!("{table_id:?}: {} rows, {} bytes as rows", delta.rows.len(), encode(&delta).len());
    }
    let small_tables = directory.create_update_of_small_tables(0, Scope::Client);
    println!(
        "unpacked tables and the proofs of {} authority sets: {} bytes",
        directory.signers.generation,
        encode(&small_tables).len()
    );
}

fn print_exceptions(label: &str, directory: &Directory) {
    let differs_from_candidates = |&(shard, row): &(u32, &ShardRow)| {
        let committee =
            select_committee(ShardId(shard), directory.get_candidates().iter().copied());
        committee.iter().any(|peer| row.seats.iter().all(|&(id, _)| id != peer.peer_id))
    };
    println!(
        "{label}: {} masks, {} exceptions, {} if placement's candidates were ranked, snapshot {} bytes",
        directory.extensions.iter_rows(TableId::SkipMasks).count(),
        directory.extensions.iter_rows(TableId::CommitteeExceptions).count(),
        directory.shards.iter().filter(differs_from_candidates).count(),
        encode(&directory.serve_view(&ViewRequest::default())).len(),
    );
}

#[test]
#[ignore = "prints measurements, and takes minutes"]
fn measure_view_sizes() {
    let mut model = create_aged_network();
    let (mut bases, mut push_sizes) = (Vec::new(), Vec::new());
    for age_s in (1..=3600).rev() {
        let previous = model.directory.clone();
        model.run_second(DEPARTURES_PER_HOUR);
        push_sizes.push(encode(&model.directory.serve_view_since(&previous)).len());
        bases.extend([3600, 600, 120, 37, 1].contains(&age_s).then_some((age_s, previous)));
    }
    push_sizes.sort_unstable();
    let mean_bytes = push_sizes.iter().sum::<usize>() / push_sizes.len();
    println!("push: mean {mean_bytes} bytes, largest {}", push_sizes[push_sizes.len() - 1]);
    let (server, genesis) = (model.directory.clone(), model.genesis.verify_compact().unwrap());
    bases
        .iter()
        .for_each(|(age_s, base)| print_update_sizes(&format!("after {age_s} s"), &server, base));
    print_update_sizes("from genesis", &server, &genesis);
    print_table_sizes(&server);
    let client = sync_view(&server, &genesis);
    assert_same_view(&client, &server);
    println!("stored: {} bytes", client.to_bytes().len());
    print_exceptions("planned churn", &server);
    (0..120).for_each(|_| model.run_second(5.0 * DEPARTURES_PER_HOUR));
    print_exceptions("5 times that churn", &model.directory);
    model.draw_active_peers(PEER_COUNT / 5).into_iter().for_each(|id| model.silence_peer(id));
    for event in ["fell silent", "was removed"] {
        for step in 0..5 {
            model.advance_epoch(4000);
            print_exceptions(&format!("{} s after a fifth {event}", 4 * step), &model.directory);
        }
        model.directory.skip_log_time(110_000);
    }
}

/// Runs an operation of each of `clients` every 37 s, and prints what their updates cost. `update`
/// advances a client from one second to another, and returns the time that it took.
fn run_clients(
    label: &str,
    clients: impl Iterator<Item = Directory>,
    epoch_count: usize,
    mut update: impl FnMut(&Directory, usize, usize) -> (Duration, Directory),
) {
    const INTERVAL_S: usize = 37;
    let resident_kib = read_resident_kib();
    let mut clients = Vec::from_iter(clients.map(|it| (Topology::new(&it), it, 0)));
    let client_count = clients.len();
    let (mut totals, mut operation_count) = ([Duration::ZERO; 3], 0);
    for index in 1..epoch_count - 1 {
        for (topology, client, base_index) in
            clients.iter_mut().skip(index % INTERVAL_S).step_by(INTERVAL_S)
        {
            // One update precedes the operation, and one arrives while it runs.
            let (first_duration, first) = update(client, *base_index, index);
            let (second_duration, second) = update(&first, index, index + 1);
            let (topology_duration, ()) = measure_duration(|| *topology = Topology::new(&first));
            if index > INTERVAL_S {
                let durations = [first_duration, second_duration, topology_duration];
                totals.iter_mut().zip(durations).for_each(|(total, duration)| *total += duration);
                operation_count += 1;
            }
            (*client, *base_index) = (second, index + 1);
        }
    }
    let [first, second, topology] = totals.map(|total| total / operation_count);
    println!(
        "{label}: {first:.2?} after 36 s, {second:.2?} after 1 s, topology {topology:.2?}, {} KiB a client",
        read_resident_kib().saturating_sub(resident_kib) / client_count
    );
    // Freed memory would hide that of the next measurement.
    std::mem::forget(clients);
}

#[test]
#[ignore = "prints measurements"]
fn measure_view_costs() {
    let mut model = ChurnModel::new(PEER_COUNT, SHARD_COUNT, 1);
    let (mut epochs, mut pushes) = (vec![model.directory.clone()], Vec::new());
    for index in 0..112 {
        model.run_second(DEPARTURES_PER_HOUR);
        pushes.push(encode(&model.directory.serve_view_since(&epochs[index])[0]));
        epochs.push(model.directory.clone());
    }
    let (server, genesis) = (&model.directory, model.genesis.verify_compact().unwrap());
    print_duration("verify the genesis, full", || model.genesis.verify());
    print_duration("verify the genesis, compact", || model.genesis.verify_compact());
    print_duration("encode a snapshot, whole rows", || {
        encode(&server.serve_sync_request(SyncRequest::default()))
    });
    print_duration("encode a snapshot, packed", || {
        encode(&server.serve_view(&ViewRequest::default()))
    });
    print_duration("encode a push", || encode(&server.serve_view_since(&epochs[111])));
    let mut snapshot = ViewDownload::default();
    receive_parts(&mut snapshot, &server.serve_view(&ViewRequest::default()));
    print_duration("apply a snapshot", || genesis.apply_view(snapshot.iter_parts()).unwrap());
    let client = sync_view(&epochs[0], &genesis);
    let (full_bytes, compact_bytes) = (epochs[0].to_bytes(), client.to_bytes());
    for (label, bytes) in [("full", &full_bytes), ("compact", &compact_bytes)] {
        let load = || Directory::from_bytes(bytes).unwrap().hash_public_tables();
        print_duration(&format!("load and hash {} bytes, {label}", bytes.len()), load);
    }
    print_duration("look up a committee", || client.get_configuration(ShardId(7)));
    print_duration("compute every committee", || {
        (0..SHARD_COUNT).for_each(|shard| _ = black_box(client.get_configuration(ShardId(shard))))
    });
    let describe_durations = epochs.windows(2).map(|pair| {
        let mut next = pair[1].clone();
        measure_duration(|| next.describe_committees(&pair[0])).0
    });
    let mut durations = Vec::from_iter(describe_durations);
    durations.sort_unstable();
    println!(
        "describe an epoch's committees: median {:.1?}, p95 {:.1?}",
        durations[56], durations[106]
    );

    let load_clients = |bytes: &Vec<u8>, count| {
        let bytes = bytes.clone();
        (0..count).map(move |_| Directory::from_bytes(&bytes).unwrap())
    };
    let apply_pushes = |client: &Directory, pushes: &[Vec<u8>]| {
        let mut download = ViewDownload::default();
        pushes.iter().for_each(|push| _ = download.add_part(push).unwrap());
        client.apply_view(download.iter_parts()).unwrap().unwrap()
    };
    run_clients("compact", load_clients(&compact_bytes, 1200), epochs.len(), |client, from, to| {
        measure_duration(|| apply_pushes(client, &pushes[from..to]))
    });
    run_clients(
        "compact, each push verified",
        load_clients(&compact_bytes, 74),
        epochs.len(),
        |client, from, to| {
            let pushes = pushes[from..to].chunks(1);
            measure_duration(|| {
                pushes.fold(client.clone(), |client, push| apply_pushes(&client, push))
            })
        },
    );
    run_clients("full", load_clients(&full_bytes, 148), epochs.len(), |client, from, to| {
        let bytes = encode(&epochs[to].serve_sync_request(epochs[from].create_sync_request()));
        let apply = || client.apply_sync_response(&tiwa_crypto::encoding::decode(&bytes).unwrap());
        measure_duration(|| apply().unwrap().unwrap())
    });
}
