//! Volunteers' caps on bandwidth and disk, and a guard that one client floods, on real sockets.

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use tiwa_client::{
    Client, ClientError, NetworkView, OperationError, Plaintext, Precondition, ReadHint, ReadValue,
    RecordKeys, Secret,
};
use tiwa_crypto::{encoding::encode, size_class::SizeClass};
use tiwa_peer::TrafficEstimate;
use tiwa_protocol::{
    directory::{LinkRate, MAX_SYNC_RESPONSE_BYTES, ParameterChange, Role, SignedGenesis},
    link::LinkPurpose,
    overlay::{AccessMessage, MAX_ACCESS_MESSAGE_BYTES},
    register::Refusal,
};
use tiwa_transport::{Connector, LinkOptions};
use tokio::{task::JoinSet, time::sleep};

use super::{
    socks_proxy::SocksProxy,
    support::{TestNetwork, generate_content},
};

/// Low enough that a flood runs out of bandwidth before it runs out of CPU time.
const LINK_RATE: LinkRate = LinkRate { tick_ms: 50, cells_per_frame: 2 };
const FLOOD_CONNECTION_COUNT: usize = 4;
const FLOOD_READS_PER_CONNECTION: u64 = 32;
const FLOOD_RECORD_COUNT: u64 = 8;
const FLOOD_RECORD_BYTES: usize = 64 << 10;

/// All such clients use the same guard.
fn create_client(genesis: &SignedGenesis, proxy: Option<&SocksProxy>) -> Client {
    let view = NetworkView::from_genesis(genesis).unwrap();
    let view = view.with_proxy(proxy.map(|proxy| proxy.address));
    Client::new(Arc::new(view), &Secret::from_bytes([1; 32]))
}

fn derive_keys(client: &Client, record_index: u64) -> RecordKeys {
    let network_id = client.network().directory().network_id();
    RecordKeys::derive(&Secret::from_bytes([2; 32]), &network_id, record_index)
}

async fn save_record(
    client: &Client,
    record_index: u64,
    byte_count: usize,
) -> Result<(), ClientError> {
    let plaintext = Plaintext { name: String::new(), content: generate_content(byte_count) };
    let keys = derive_keys(client, record_index);
    client.write(&keys, Some(plaintext), Precondition::Overwrite(None)).await.map(drop)
}

async fn verify_record(
    client: &Client,
    record_index: u64,
    byte_count: usize,
) -> Result<(), ClientError> {
    let hint = ReadHint::SizeClass(SizeClass::from_content_bytes(byte_count).unwrap());
    let value = client.read(&derive_keys(client, record_index), hint).await?.value;
    assert!(
        matches!(value, ReadValue::Found(found) if found.content == generate_content(byte_count))
    );
    Ok(())
}

/// Adds `line` to the `peer.toml` of peer `index`, which applies at its next start.
fn add_setting(network: &TestNetwork, index: usize, line: &str) {
    let path = network.cluster.get_config_path(index);
    fs::write(&path, format!("{line}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
}

/// It has its own runtime, so that it does not wait for the flood's tasks.
#[tokio::main(flavor = "current_thread")]
async fn save_and_read_repeatedly(genesis: &SignedGenesis, record_index: u64) {
    let client = create_client(genesis, None);
    for repeat_index in 0..3 {
        let (record_index, started_at) = (3 * record_index + repeat_index, Instant::now());
        save_record(&client, record_index, 4096).await.unwrap();
        let saved_at = Instant::now();
        verify_record(&client, record_index, 4096).await.unwrap();
        println!("save: {:.1?}, read: {:.1?}", saved_at - started_at, saved_at.elapsed());
    }
}

/// Asserts that a client saves and reads a record during a flood from its own address.
async fn run_flood(network: &TestNetwork, record_index: u64) {
    let (proxy, started_at) = (SocksProxy::start(), Instant::now());
    let mut flood = JoinSet::new();
    for _ in 0..FLOOD_CONNECTION_COUNT {
        let client = create_client(network.cluster.genesis(), Some(&proxy));
        for read_index in 0..FLOOD_READS_PER_CONNECTION {
            let client = client.clone();
            flood.spawn(async move {
                loop {
                    let _ =
                        verify_record(&client, read_index % FLOOD_RECORD_COUNT, FLOOD_RECORD_BYTES)
                            .await;
                }
            });
        }
    }
    let mut wait_for_flood_bytes = async |byte_count| {
        while proxy.lock_state().byte_counts[1] < byte_count {
            assert!(started_at.elapsed() < Duration::from_secs(180), "the flood gets no replies");
            sleep(Duration::from_millis(50)).await;
        }
        assert!(flood.try_join_next().is_none(), "a read returned wrong content");
    };
    wait_for_flood_bytes(2_000_000).await;
    let genesis = network.cluster.genesis().clone();
    tokio::task::spawn_blocking(move || save_and_read_repeatedly(&genesis, record_index))
        .await
        .unwrap();
    wait_for_flood_bytes(12_000_000).await;
    let mbit_s =
        proxy.lock_state().byte_counts[1] as f64 * 8e-6 / started_at.elapsed().as_secs_f64();
    println!("the flood got {mbit_s:.1} Mbit/s");
    flood.shutdown().await;
    proxy.drop_connections();
}

/// Returns the Mbit/s at which a guard reads invalid messages, with one second added for a cap's burst.
/// The reply to a final subscription shows that no message is still in a socket buffer.
async fn measure_receive_rate(genesis: &SignedGenesis) -> f64 {
    const MESSAGE_COUNT: usize = 400;
    let (directory, guard) = (genesis.verify().unwrap(), &genesis.bootstrap_peers[0]);
    let connector = Connector::for_client(directory.network_id());
    let connection =
        connector.connect(guard.address, Some(guard.identity_key), LinkPurpose::Client);
    let (mut link, sender, writer) = connection.await.unwrap().into_link(LinkOptions {
        max_message_bytes: MAX_SYNC_RESPONSE_BYTES,
        max_queued_bytes: 16 << 20,
        silence_timeout: Duration::from_secs(180),
        heartbeat_interval: None,
    });
    let (writer_task, started_at) = (tokio::spawn(writer.run()), Instant::now());
    for _ in 0..MESSAGE_COUNT {
        sender.send_message(vec![u8::MAX; MAX_ACCESS_MESSAGE_BYTES]);
    }
    sender.send_message(encode(&AccessMessage::Subscribe(directory.compute_view_base().into())));
    link.receive_message().await.unwrap();
    writer_task.abort();
    let byte_count = (MESSAGE_COUNT * MAX_ACCESS_MESSAGE_BYTES) as f64;
    byte_count * 8e-6 / (started_at.elapsed().as_secs_f64() + 1.0)
}

#[tokio::test]
#[ignore = "needs 2 otherwise idle cores; with --nocapture it prints the latencies"]
async fn flood_neither_starves_another_client_nor_exceeds_a_bandwidth_cap() {
    let mut network = TestNetwork::start();
    for change in [ParameterChange::SetLinkRate, ParameterChange::SetMaxLinkRate] {
        network.cluster.decide_change(change(LINK_RATE)).await.unwrap();
    }
    let client = create_client(network.cluster.genesis(), None);
    let saves =
        (0..FLOOD_RECORD_COUNT).map(|index| save_record(&client, index, FLOOD_RECORD_BYTES));
    join_all(saves).await.into_iter().for_each(Result::unwrap);
    run_flood(&network, FLOOD_RECORD_COUNT).await;

    let cap_mbit_s = TrafficEstimate::new(&network.cluster.fetch_directory().await.unwrap())
        .compute_min_bandwidth_cap();
    let uncapped_mbit_s = measure_receive_rate(network.cluster.genesis()).await;
    let peers = network.cluster.list_peers().unwrap();
    for guard in peers.iter().filter(|peer| peer.role == Role::Guard) {
        add_setting(&network, guard.index, &format!("max_bandwidth_mbit_s = {cap_mbit_s}"));
        network.cluster.kill_peer(guard.index).unwrap();
    }
    network.cluster.start().unwrap();
    run_flood(&network, FLOOD_RECORD_COUNT + 1).await;
    let mbit_s = measure_receive_rate(network.cluster.genesis()).await;
    println!(
        "a guard read {uncapped_mbit_s:.1} Mbit/s, and {mbit_s:.1} with a cap of {cap_mbit_s}"
    );
    assert!(mbit_s <= f64::from(cap_mbit_s), "{mbit_s} Mbit/s exceed the cap of {cap_mbit_s}");
}

#[test]
#[ignore = "takes about a minute to fill the smallest permitted max_disk"]
fn peers_refuse_new_records_before_they_reach_their_disk_cap() {
    const RECORD_BYTES: usize = 2 << 20;
    let mut network = TestNetwork::create();
    for index in 0..network.cluster.peer_count() {
        add_setting(&network, index, "max_disk = \"150 MB\"");
    }
    network.cluster.start().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let (client, mut record_count) = (create_client(network.cluster.genesis(), None), 0);
    let error = loop {
        if let Err(error) = runtime.block_on(save_record(&client, record_count, RECORD_BYTES)) {
            break error;
        }
        record_count += 1;
        for peer in network.cluster.list_peers().unwrap() {
            let entries = walkdir::WalkDir::new(peer.data_dir).into_iter().flatten();
            let disk_bytes: u64 =
                entries.flat_map(|entry| entry.metadata()).map(|metadata| metadata.len()).sum();
            assert!(disk_bytes <= 150_000_000, "peer {} uses {disk_bytes} bytes", peer.index);
        }
    };
    println!("the peers took {record_count} records");
    let expected = OperationError::NoCapacity(Refusal::StoreFull);
    assert!(
        matches!(&error, ClientError::Operation { error, .. } if *error == expected),
        "{error}"
    );
    runtime.block_on(verify_record(&client, 0, RECORD_BYTES)).unwrap();
}
