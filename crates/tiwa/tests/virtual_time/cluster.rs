//! A network of embedded peers, and the actions of its operators.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tiwa::{cluster::generate_network, directory_client::DirectoryClient};
use tiwa_crypto::{secret::Secret, signature::SigningKey};
use tiwa_peer::{
    EmbeddedHost, PeerConfig, PeerError, PeerStatus, SharedStatus, run_embedded_peer,
    write_network_file,
};
use tiwa_protocol::directory::{
    BootstrapPeer, Credential, Directory, Entry, Genesis, GroupDecision, GroupId, LinkRate,
    ParameterChange, PeerKeys, Role, SignedGenesis, StableAddresses,
};
use tokio::{
    sync::Notify,
    task::{JoinHandle, LocalSet},
    time::{Instant, sleep},
};

use crate::network::VirtualNetwork;

/// Each frame costs CPU time, so links send few.
const LINK_RATE: LinkRate = LinkRate { tick_ms: 100, cells_per_frame: 6 };
const WAIT_TIMEOUT: Duration = Duration::from_secs(400);

pub struct Cluster {
    pub network: VirtualNetwork,
    /// The founding `network.toml`.
    pub genesis: SignedGenesis,
    pub group_keys: Vec<SigningKey>,
    /// Stopped peers keep their indexes.
    pub peers: Vec<Peer>,
    pub root: TempDir,
    /// The Unix time at an instant of the runtime.
    time_origin: (Duration, Instant),
}

pub struct Peer {
    pub listing: BootstrapPeer,
    pub group: GroupId,
    process: Option<Process>,
}

struct Process {
    task: JoinHandle<Result<(), PeerError>>,
    status: SharedStatus,
    leave: Arc<Notify>,
}

/// Runs `scenario` on a new cluster. The clock skips ahead whenever no task can run.
pub fn run_scenario(peer_count: usize, shard_count: u32, scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_scenario_from(0, peer_count, shard_count, scenario)
}

/// Like [`run_scenario`], on a network that is `log_time_ms` old.
pub fn run_scenario_from(
    log_time_ms: u64,
    peer_count: usize,
    shard_count: u32,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let mut cluster = Cluster::create(log_time_ms, peer_count, shard_count);
        cluster.start_peers(&Vec::from_iter(0..peer_count));
        cluster.wait_until_settled().await;
        Box::pin(scenario(&mut cluster)).await;
        cluster.kill_peers(&cluster.list_running_peers()).await;
        // A run that took another course has drawn another count of random numbers.
        println!("fingerprint: {:08x}", rand::random::<u32>());
    });
}

/// Returns the Unix time at which a scenario starts. `scripts/run-seeded-test` fixes it.
fn get_start_time() -> Duration {
    match std::env::var("TIWA_TEST_START_S") {
        Ok(text) => Duration::from_secs(text.parse().unwrap()),
        Err(_) => SystemTime::UNIX_EPOCH.elapsed().unwrap(),
    }
}

pub async fn sleep_s(duration_s: u64) {
    sleep(Duration::from_secs(duration_s)).await;
}

fn create_address(index: usize) -> SocketAddr {
    SocketAddr::from(([198, 18, (index / 250) as u8, (1 + index % 250) as u8], 7400))
}

impl Cluster {
    fn create(log_time_ms: u64, peer_count: usize, shard_count: u32) -> Self {
        let addresses: Vec<_> = (0..peer_count).map(create_address).collect();
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let generated = generate_network(&addresses, LINK_RATE, Some(shard_count), rng);
        let group_keys = Vec::from_iter(generated.group_seeds.iter().map(SigningKey::from_secret));
        let mut cluster = Self {
            network: VirtualNetwork::default(),
            genesis: Genesis { log_time_ms, ..generated.genesis.genesis }.sign(&group_keys),
            group_keys,
            peers: Vec::new(),
            // A sync takes no virtual time, so a real disk would only make the test slower.
            root: TempDir::new_in("/dev/shm")
                .ok()
                .filter(has_space)
                .unwrap_or_else(|| TempDir::new().unwrap()),
            time_origin: (get_start_time(), Instant::now()),
        };
        for (founder, seed) in
            cluster.genesis.genesis.peers.clone().iter().zip(&generated.peer_seeds)
        {
            cluster.create_peer(founder.address, founder.group, seed);
        }
        cluster
    }

    fn create_peer(&mut self, address: SocketAddr, group: GroupId, seed: &Secret) -> usize {
        let identity_key = PeerKeys::from_seed(seed).identity_key.verifying_key();
        let (index, network_id) = (self.peers.len(), self.genesis.genesis.compute_network_id());
        let group_key = &self.group_keys[usize::from(group.0)];
        let credential = Credential::sign_designated(network_id, group, &identity_key, group_key);
        std::fs::create_dir_all(self.get_peer_path(index).join("data")).unwrap();
        let config = PeerConfig { credential: Some(credential), ..PeerConfig::new(address) };
        config.create(&self.get_peer_path(index).join("peer.toml"), seed).unwrap();
        self.peers.push(Peer {
            listing: BootstrapPeer { identity_key, address },
            group,
            process: None,
        });
        index
    }

    /// Starts a designated peer with a new key, at `address` or else at an unused one.
    pub fn add_peer(&mut self, group: GroupId, address: Option<SocketAddr>) -> usize {
        let address = address.unwrap_or(create_address(self.peers.len()));
        let index = self.create_peer(address, group, &Secret::generate(&mut rand::rng()));
        self.start_peers(&[index]);
        index
    }

    pub fn start_peers(&mut self, indexes: &[usize]) {
        let network_file = self.create_network_file();
        for &index in indexes {
            let (path, address) = (self.get_peer_path(index), self.peers[index].listing.address);
            write_network_file(&path.join("network.toml"), &network_file).unwrap();
            let host = EmbeddedHost {
                dialer: Arc::new(self.network.create_dialer(address.ip())),
                socket: Box::new(self.network.datagrams.bind_socket(address)),
                incoming: self.network.bind_listener(address),
                start_time_ms: (self.time_origin.0 + self.time_origin.1.elapsed()).as_millis()
                    as u64,
            };
            let (status, leave) = (SharedStatus::default(), Arc::new(Notify::new()));
            let (own_status, own_leave) = (status.clone(), leave.clone());
            let task = tokio::task::spawn_local(async move {
                let config_path = path.join("peer.toml");
                run_embedded_peer(&config_path, host, own_status, own_leave.notified()).await
            });
            self.peers[index].process = Some(Process { task, status, leave });
        }
    }

    pub async fn kill_peers(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.network.isolate_host(self.peers[index].listing.address);
            let task = self.peers[index].process.take().expect("the peer runs").task;
            task.abort();
            match task.await {
                Ok(result) => result.unwrap(),
                Err(error) => assert!(!error.is_panic(), "peer {index} failed"),
            }
        }
    }

    /// Kills the peers, and gives each another port for its next start.
    pub async fn move_peers(&mut self, indexes: &[usize]) {
        self.kill_peers(indexes).await;
        for &index in indexes {
            let path = self.get_peer_path(index).join("peer.toml");
            let address = &mut self.peers[index].listing.address;
            let old_text = address.to_string();
            address.set_port(address.port() + 1);
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, text.replace(&old_text, &address.to_string())).unwrap();
        }
    }

    pub async fn wait_for_exit(&mut self, index: usize) -> Result<(), PeerError> {
        let task = self.peers[index].process.take().expect("the peer runs").task;
        let result = tokio::time::timeout(WAIT_TIMEOUT, task).await.expect("the peer exits");
        self.network.isolate_host(self.peers[index].listing.address);
        result.unwrap()
    }

    /// Waits until the peers have handed off their seats and exited, and deletes their files.
    pub async fn remove_peers(&mut self, indexes: &[usize]) {
        let iter_processes = || indexes.iter().flat_map(|&index| &self.peers[index].process);
        iter_processes().for_each(|process| process.leave.notify_one());
        self.wait_until("the peers leave", || iter_processes().all(|it| it.task.is_finished()))
            .await;
        self.kill_peers(indexes).await;
        for &index in indexes {
            std::fs::remove_dir_all(self.get_peer_path(index)).unwrap();
        }
    }

    /// Gives each peer a successor of the same group at a new address, 4 at a time. The peer at
    /// `stable_index` is replaced at its own address, and the result is its successor.
    pub async fn replace_all_peers(&mut self, stable_index: usize) -> usize {
        let mut indexes = self.list_running_peers();
        indexes.retain(|&index| index != stable_index);
        for batch in indexes.chunks(4) {
            let joiners: Vec<_> =
                batch.iter().map(|&index| self.add_peer(self.peers[index].group, None)).collect();
            let is_listed = |&index: &usize| self.get_status(index).peer_id.is_some();
            self.wait_until("the peers join", || joiners.iter().all(is_listed)).await;
            self.remove_peers(batch).await;
        }
        self.remove_peers(&[stable_index]).await;
        let Peer { group, listing, .. } = self.peers[stable_index];
        let successor = self.add_peer(group, Some(listing.address));
        self.wait_for_promotion(successor).await;
        successor
    }

    /// Makes the address of a peer the only stable address of its group.
    pub async fn list_stable_address(&self, index: usize) {
        let (&Peer { group, listing, .. }, directory) =
            (&self.peers[index], self.fetch_directory().await);
        let group_key = &self.group_keys[usize::from(group.0)];
        let list = StableAddresses::sign(&directory, group, [listing.address].into(), group_key);
        self.create_operator()
            .submit_entry(directory, &Entry::StableAddresses(list))
            .await
            .unwrap();
        self.wait_for_promotion(index).await;
    }

    async fn wait_for_promotion(&self, index: usize) {
        let is_guard = || self.get_status(index).role == Some(Role::Guard);
        self.wait_until("the peer at the stable address becomes a guard", is_guard).await;
        self.wait_until_settled().await;
    }

    /// Stops every peer for `duration`, which costs no CPU time.
    pub async fn restart_after(&mut self, duration: Duration) {
        let indexes = self.list_running_peers();
        self.kill_peers(&indexes).await;
        sleep(duration).await;
        self.start_peers(&indexes);
        self.wait_until_settled().await;
    }

    /// Copies every peer's files. No task runs meanwhile, so the copy equals a disk after a crash.
    pub fn take_snapshot(&self) {
        for path in self.list_running_peers().into_iter().map(|index| self.get_peer_path(index)) {
            copy_directory(&path.join("data"), &path.join("snapshot"));
        }
    }

    pub fn restore_snapshot(&self, index: usize) {
        self.erase_data(index);
        let path = self.get_peer_path(index);
        copy_directory(&path.join("snapshot"), &path.join("data"));
    }

    fn erase_data(&self, index: usize) {
        std::fs::remove_dir_all(self.get_config(index).data_dir).unwrap();
    }

    pub fn get_config(&self, index: usize) -> PeerConfig {
        PeerConfig::load(&self.get_peer_path(index).join("peer.toml")).unwrap()
    }

    pub fn get_status(&self, index: usize) -> PeerStatus {
        self.get_shared_status(index).get_status()
    }

    pub fn get_shared_status(&self, index: usize) -> SharedStatus {
        self.peers[index].process.as_ref().expect("the peer runs").status.clone()
    }

    pub fn list_running_peers(&self) -> Vec<usize> {
        (0..self.peers.len()).filter(|&index| self.peers[index].process.is_some()).collect()
    }

    pub fn find_peers(&self, predicate: impl Fn(&PeerStatus) -> bool) -> Vec<usize> {
        let indexes = self.list_running_peers().into_iter();
        indexes.filter(|&index| predicate(&self.get_status(index))).collect()
    }

    pub fn list_peers_with_role(&self, role: Role) -> Vec<usize> {
        self.find_peers(|status| status.role == Some(role))
    }

    pub async fn wait_until(&self, expectation: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition() {
            if Instant::now() >= deadline {
                for index in self.list_running_peers() {
                    println!(
                        "{index}: {}",
                        serde_json::to_string(&self.get_status(index)).unwrap()
                    );
                }
                panic!("expected within {WAIT_TIMEOUT:?}: {expectation}");
            }
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Waits until 9 running members serve every shard, and all peers have the same directory.
    pub async fn wait_until_settled(&self) {
        let is_settled = || {
            let indexes = self.list_running_peers().into_iter();
            let statuses: Vec<_> = indexes.map(|index| self.get_status(index)).collect();
            let seat_count: u32 = statuses.iter().map(|status| status.seat_count).sum();
            seat_count == 9 * self.genesis.genesis.shard_count
                && statuses
                    .iter()
                    .all(|it| it.is_ready() && it.directory_hash == statuses[0].directory_hash)
        };
        self.wait_until("the cluster settles", is_settled).await;
    }

    pub fn create_operator(&self) -> DirectoryClient {
        let dialer = Arc::new(self.network.create_dialer([198, 19, 0, 1].into()));
        DirectoryClient { dialer: Some(dialer), ..DirectoryClient::default() }
    }

    pub async fn fetch_directory(&self) -> Directory {
        self.create_operator().fetch_directory(&self.create_network_file()).await.unwrap()
    }

    /// Makes the change that `create_change` returns, by a decision of all groups.
    pub async fn decide_change(&self, create_change: impl FnOnce(&Directory) -> ParameterChange) {
        let directory = self.fetch_directory().await;
        let mut decision = GroupDecision::new(&directory, create_change(&directory));
        for (group, key) in (0..).map(GroupId).zip(&self.group_keys) {
            decision.add_signature(directory.network_id(), group, key);
        }
        self.create_operator()
            .submit_entry(directory, &Entry::GroupDecision(decision))
            .await
            .unwrap();
    }

    /// Lists the running peers as bootstrap peers.
    fn create_network_file(&self) -> SignedGenesis {
        let mut file = self.genesis.clone();
        let indexes = self.list_running_peers().into_iter();
        file.bootstrap_peers = indexes.map(|index| self.peers[index].listing).collect();
        file
    }

    fn get_peer_path(&self, index: usize) -> PathBuf {
        self.root.path().join(format!("peer-{index}"))
    }
}

fn has_space(directory: &TempDir) -> bool {
    let statistics = nix::sys::statvfs::statvfs(directory.path()).unwrap();
    u128::from(statistics.blocks_available()) * u128::from(statistics.fragment_size()) >= 4 << 30
}

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}
