//! A client's directory updates from guards that have the real subscription logic, but no relays.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use rand::SeedableRng;
use tiwa_crypto::{encoding::decode, onion::OnionPublicKey, signature::SigningKey};
use tiwa_protocol::{
    directory::*,
    link::{LinkId, LinkPurpose, SourceId},
    overlay::{AccessMessage, Guard, select_guards},
};
use tiwa_transport::{Acceptor, ByteStream, Clock, Dialer, LinkOptions};
use tokio::time::{Instant, interval, sleep};

use crate::{Client, NetworkView, Secret, Vault};

const ROUND_TRIP: Duration = Duration::from_millis(80);
const SEED_BYTES: [u8; 32] = [1; 32];

#[derive(Clone, Debug)]
struct TestNetwork(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    genesis: SignedGenesis,
    keys: Vec<SigningKey>,
    epochs: Vec<Arc<Directory>>,
    is_stalled: bool,
    epoch_interval: Duration,
    /// The indexes of the guards that refuse connections.
    stopped_guards: Vec<usize>,
    /// By the index of a guard, the number of epochs by which it is behind.
    lags: BTreeMap<usize, usize>,
    /// Guards close every connection once they have sent this many further parts.
    remaining_part_count: usize,
    corrupts_parts: bool,
    sent_bytes: usize,
    /// The guard's index and the purpose of each connection.
    connections: Vec<(usize, LinkPurpose)>,
}

impl State {
    fn get_epoch(&self, guard_index: usize) -> Arc<Directory> {
        self.epochs[self.epochs.len() - 1 - self.lags.get(&guard_index).unwrap_or(&0)].clone()
    }

    fn announce_peers(&mut self, indexes: std::ops::Range<usize>) {
        let directory = self.epochs.last().unwrap();
        let entries = Vec::from_iter(indexes.map(|index| {
            let (onion_key, address) = (OnionPublicKey([9; 32]), get_address(index));
            let kind = StatementKind::Announce { onion_key, address, credential: None };
            Entry::Statement(Statement::sign(directory, kind, &self.keys[index]))
        }));
        self.add_epoch(&entries);
    }

    fn stop_guard(&mut self, index: usize) {
        let (directory, finding) =
            (self.epochs.last().unwrap(), Finding::Silent(PeerId(index as u32)));
        let attestations = (directory.get_authorities().members.keys())
            .map(|&id| (id, Attestation::sign(directory, finding, &self.keys[id.0 as usize])));
        self.add_epoch(&[Entry::Verdict(Verdict {
            finding,
            attestations: attestations.collect(),
        })]);
        self.stopped_guards.push(index);
    }

    fn add_epoch(&mut self, entries: &[Entry]) {
        let directory = self.epochs.last().unwrap();
        let time_ms = directory.time_ms() + self.epoch_interval.as_millis() as u64;
        let mut next = directory.apply_entries(entries, time_ms).unwrap();
        next.certify_epoch(|peer_id| &self.keys[peer_id.0 as usize]);
        self.epochs.push(next.into());
    }
}

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], index as u16))
}

impl TestNetwork {
    /// Starts a log that has an epoch with a change every second.
    fn start(peer_count: usize, shard_count: u32) -> Self {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let addresses = Vec::from_iter((0..peer_count).map(get_address));
        let network = generate_local_network(&addresses, LinkRate::default(), rng);
        let group_keys = Vec::from_iter(network.group_seeds.iter().map(SigningKey::from_secret));
        let genesis = Genesis { shard_count, ..network.genesis.genesis }.sign(&group_keys);
        let mut state = State {
            keys: network
                .peer_seeds
                .iter()
                .map(|it| PeerKeys::from_seed(it).identity_key)
                .collect(),
            epochs: vec![genesis.verify().unwrap().into()],
            genesis,
            is_stalled: false,
            epoch_interval: Duration::from_secs(1),
            stopped_guards: Vec::new(),
            lags: BTreeMap::new(),
            remaining_part_count: usize::MAX,
            corrupts_parts: false,
            sent_bytes: 0,
            connections: Vec::new(),
        };
        // Only the guards have onion keys, so cover reads fail before they reach a guard.
        state.announce_peers(0..3);
        let network = Self(Arc::new(state.into()));
        let log = network.clone();
        tokio::spawn(async move {
            loop {
                let interval = log.lock_state().epoch_interval;
                sleep(interval).await;
                if !log.lock_state().is_stalled {
                    log.lock_state().announce_peers(0..1);
                }
            }
        });
        network
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn get_latest_epoch(&self) -> u64 {
        self.lock_state().epochs.last().unwrap().epoch()
    }

    /// Returns a connected client, and the indexes of its guards.
    async fn connect_client(&self) -> (Client, Vec<usize>) {
        let network = NetworkView::from_genesis(&self.lock_state().genesis).unwrap();
        let seed = Secret::from_bytes(SEED_BYTES);
        let client = Client::new(network.with_dialer(Arc::new(self.clone())).into(), &seed);
        client.connect().await.unwrap();
        let guard_ids = select_guards(client.network().directory(), &seed);
        (client, guard_ids.into_iter().map(|peer_id| peer_id.0 as usize).collect())
    }

    async fn serve_stream(self, index: usize, stream: Box<dyn ByteStream>) -> Option<()> {
        let (mut directory, clock) = (self.lock_state().get_epoch(index), Clock::start());
        let acceptor = Acceptor::new(directory.network_id(), &self.lock_state().keys[index]);
        let connection = acceptor.accept_stream(stream).await.ok()?;
        self.lock_state().connections.push((index, connection.purpose));
        let (mut link, sender, writer) = connection.into_link(LinkOptions {
            max_message_bytes: 1 << 20,
            max_queued_bytes: 1 << 20,
            silence_timeout: Duration::from_secs(900),
            heartbeat_interval: None,
        });
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(writer.run().map(drop));
        let (message_sender, mut messages) = tokio::sync::mpsc::unbounded_channel();
        tasks.spawn(async move {
            while let Ok(message) = link.receive_message().await {
                sleep(ROUND_TRIP).await;
                let _ = message_sender.send(message);
            }
        });
        let (mut guard, mut ticks) = (Guard::new(directory.clone()), interval(ROUND_TRIP));
        guard.add_client_link(LinkId(0), SourceId(0));
        loop {
            tokio::select! {
                message = messages.recv() => {
                    guard.handle_message(LinkId(0), &message?, clock.now(), &mut rand::rng())
                }
                _ = ticks.tick() => {
                    let latest = self.lock_state().get_epoch(index);
                    if latest.epoch() > directory.epoch() {
                        directory = latest;
                        guard.handle_directory(directory.clone());
                    }
                    guard.handle_tick(clock.now(), &mut rand::rng());
                }
            }
            for (_, mut message) in guard.poll_messages() {
                if let Ok(AccessMessage::ViewPart(_)) = decode(&message) {
                    // Lets the writer send the earlier parts.
                    sleep(Duration::from_millis(1)).await;
                    let mut state = self.lock_state();
                    state.remaining_part_count = state.remaining_part_count.checked_sub(1)?;
                    state.sent_bytes += message.len();
                    let middle = message.len() / 2;
                    message[middle] ^= u8::from(state.corrupts_parts);
                }
                sender.send_message(message);
            }
        }
    }
}

impl Dialer for TestNetwork {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        if self.lock_state().stopped_guards.contains(&address.port().into()) {
            return async { Err(io::ErrorKind::ConnectionRefused.into()) }.boxed();
        }
        let (client, server) = tokio::io::duplex(1 << 20);
        tokio::spawn(self.clone().serve_stream(address.port().into(), Box::new(server)));
        async { Ok(Box::new(client) as Box<dyn ByteStream>) }.boxed()
    }
}

/// Returns how long an operation waits for the directory.
async fn measure_wait(client: &Client) -> Duration {
    let started_at = Instant::now();
    client.connect().await.unwrap();
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn client_waits_for_an_update_only_after_2_idle_minutes() {
    let network = TestNetwork::start(12, 16);
    let (client, _) = network.connect_client().await;
    for idle_s in [3, 40, 118] {
        let epoch = client.network().directory().epoch();
        sleep(Duration::from_secs(idle_s)).await;
        assert_eq!(measure_wait(&client).await, Duration::ZERO);
        let directory = client.network().directory().clone();
        assert!(directory.epoch() > epoch && directory.epoch() + 2 >= network.get_latest_epoch());
    }
    // A cover read renews the subscription too.
    let mut waits = Vec::new();
    while waits.len() < 5 {
        sleep(Duration::from_millis(200_500)).await;
        waits.extend(Some(measure_wait(&client).await).filter(|wait| !wait.is_zero()));
        assert!(client.network().directory().epoch() + 2 >= network.get_latest_epoch());
    }
    waits.sort();
    assert!((ROUND_TRIP..2 * ROUND_TRIP).contains(&waits[2]), "{waits:?}");
    assert_eq!(network.lock_state().connections.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn client_leaves_a_guard_that_falls_behind_little_by_little() {
    let network = TestNetwork::start(12, 16);
    let (client, guards) = network.connect_client().await;
    for lag in 1..10 {
        sleep(Duration::from_secs(10)).await;
        client.connect().await.unwrap();
        assert!(client.network().directory().epoch() + 6 >= network.get_latest_epoch());
        network.lock_state().lags.insert(guards[0], lag);
    }
    let expected =
        [(0, LinkPurpose::Client), (1, LinkPurpose::Bootstrap), (1, LinkPurpose::Client)];
    assert_eq!(
        network.lock_state().connections,
        expected.map(|(rank, purpose)| (guards[rank], purpose))
    );
}

#[tokio::test(start_paused = true)]
async fn client_asks_a_standby_once_before_it_assumes_a_stall() {
    let network = TestNetwork::start(12, 16);
    let (client, guards) = network.connect_client().await;
    network.lock_state().is_stalled = true;
    sleep(Duration::from_secs(10)).await;
    assert!(measure_wait(&client).await < 4 * ROUND_TRIP);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(measure_wait(&client).await, Duration::ZERO);
    let expected = [(guards[0], LinkPurpose::Client), (guards[1], LinkPurpose::Bootstrap)];
    assert_eq!(network.lock_state().connections, expected);
}

#[tokio::test(start_paused = true)]
async fn slow_log_delays_no_operation_and_shows_the_client_to_no_standby() {
    let network = TestNetwork::start(12, 16);
    network.lock_state().epoch_interval = Duration::from_secs(9);
    sleep(Duration::from_secs(20)).await;
    let (client, _) = network.connect_client().await;
    sleep(Duration::from_secs(9)).await;
    for _ in 0..20 {
        assert_eq!(measure_wait(&client).await, Duration::ZERO);
        sleep(Duration::from_secs(13)).await;
    }
    assert_eq!(network.lock_state().connections.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn returning_device_leaves_its_last_standby_for_a_new_guard_of_its_own_group() {
    let network = TestNetwork::start(192, 1);
    network.lock_state().announce_peers(3..24);
    let (earlier_client, guards) = network.connect_client().await;
    guards[..2].iter().for_each(|&index| network.lock_state().stop_guard(index));
    let client =
        Client::new(earlier_client.network().fork().into(), &Secret::from_bytes(SEED_BYTES));
    drop(earlier_client);
    client.connect().await.unwrap();
    let connections = network.lock_state().connections.clone();
    let get_group =
        |index: usize| client.network().directory().get_peer(PeerId(index as u32)).unwrap().group;
    assert_ne!(get_group(guards[0]), get_group(guards[2]));
    let groups = Vec::from_iter(connections.iter().map(|&(index, _)| get_group(index)));
    assert_eq!(groups, [guards[0], guards[2], guards[0]].map(get_group));
}

/// Returns the bytes of a download that a new process completes, divided by those of a whole one.
async fn measure_resumed_fraction(are_parts_corrupted: bool) -> f64 {
    let (network, home) = (TestNetwork::start(12, 40_000), tempfile::tempdir().unwrap());
    let genesis = network.lock_state().genesis.clone();
    let connect_vault = async |vault: Vault| {
        let vault = vault.with_dialer(Arc::new(network.clone()));
        let result = vault.refill_tokens().await;
        vault.close().await.unwrap();
        result.map(|_| std::mem::take(&mut network.lock_state().sent_bytes))
    };
    let seed = Secret::from_bytes(SEED_BYTES);
    let whole_bytes = connect_vault(Vault::create_ephemeral(&genesis, seed.clone()).unwrap()).await;
    network.lock_state().remaining_part_count = 3;
    network.lock_state().corrupts_parts = are_parts_corrupted;
    let vault = Vault::create(home.path(), "passphrase", &genesis, seed).unwrap();
    assert!(connect_vault(vault).await.is_err());
    {
        let mut state = network.lock_state();
        (state.remaining_part_count, state.corrupts_parts) = (usize::MAX, false);
        (state.sent_bytes, state.connections) = (0, Vec::new());
    }
    let resumed_bytes = connect_vault(Vault::open(home.path(), "passphrase").unwrap()).await;
    assert_eq!(network.lock_state().connections.len(), 1);
    assert!(!home.path().join("directory-download").exists());
    resumed_bytes.unwrap() as f64 / whole_bytes.unwrap() as f64
}

#[tokio::test(start_paused = true)]
async fn new_process_resumes_an_interrupted_download() {
    assert!(measure_resumed_fraction(false).await < 0.45);
}

#[tokio::test(start_paused = true)]
async fn false_parts_of_an_interrupted_download_do_not_count_against_the_next_guard() {
    assert!(measure_resumed_fraction(true).await > 1.0);
}

#[tokio::test]
#[ignore = "prints the figures in docs/client-view.md"]
async fn measure_process_start() {
    for (peer_count, shard_count) in [(12, 192), (4000, 65_536)] {
        let network = TestNetwork::start(peer_count, shard_count);
        network.lock_state().announce_peers(0..peer_count);
        let (text, seed) = (network.lock_state().genesis.to_toml(), Secret::from_bytes(SEED_BYTES));
        let mut shortest = BTreeMap::new();
        for _ in 0..7 {
            let (home, mut started_at) = (tempfile::tempdir().unwrap(), Instant::now());
            let mut end_step = |label| {
                let duration = std::mem::replace(&mut started_at, Instant::now()).elapsed();
                shortest.entry(label).and_modify(|it| *it = duration.min(*it)).or_insert(duration);
            };
            let genesis = SignedGenesis::from_toml(&text).unwrap();
            end_step("1 parse network.toml");
            let vault = Vault::create(home.path(), "passphrase", &genesis, seed.clone()).unwrap();
            end_step("2 create the state");
            let vault = vault.with_dialer(Arc::new(network.clone()));
            vault.refill_tokens().await.unwrap();
            end_step("3 connect and download, with the guard's time");
            vault.close().await.unwrap();
            sleep(Duration::from_secs(1)).await;
            end_step("4 close, and wait 1 s");
            let vault = Vault::open(home.path(), "passphrase").unwrap();
            end_step("5 open the state");
            let vault = vault.with_dialer(Arc::new(network.clone()));
            vault.refill_tokens().await.unwrap();
            end_step("6 connect and update");
            vault.close().await.unwrap();
            end_step("7 close");
        }
        println!("{peer_count} peers: {shortest:#.1?}");
    }
}
