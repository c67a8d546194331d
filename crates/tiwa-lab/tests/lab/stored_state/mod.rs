//! P3 on the files and the most verbose logs of real peers.

mod checker;

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use checker::{PeerState, Secrets, find_leaks, rebuild_secret};
use serde_json::json;
use tiwa::cluster::{LOCAL_LINK_RATE, LocalCluster, PeerAddress, allocate_loopback_addresses};
use tiwa_client::{
    Secret, Vault,
    vault::{Deadline, PutMode},
};
use tiwa_crypto::{encoding::encode, vss::THRESHOLD};
use tiwa_protocol::register::RecordStore;
use tiwa_storage::DiskStore;
use tokio::time::{sleep, timeout};

use crate::run::{EXECUTABLE, Fixture};

/// Separates the requests from the start and the end of the peers, which file times do show.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// Each peer has an IP address of its own, so 127.0.0.1 belongs to the clients alone.
fn start_verbose_cluster(directory: &Path) -> LocalCluster {
    let mut addresses = allocate_loopback_addresses(12).unwrap();
    for (index, address) in (1..).zip(&mut addresses) {
        let listen = SocketAddr::from(([127, 0, 1, index], address.listen.port()));
        *address = PeerAddress { listen, advertised: listen };
    }
    let mut cluster =
        LocalCluster::create(directory, Path::new(EXECUTABLE), &addresses, LOCAL_LINK_RATE)
            .unwrap();
    for path in (0..addresses.len()).map(|index| cluster.get_config_path(index)) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("= \"info\"", "= \"debug\"")).unwrap();
        assert_eq!(
            tiwa_peer::PeerConfig::load(&path).unwrap().log_level,
            tiwa_peer::LogLevel::Debug
        );
    }
    cluster.start().unwrap();
    cluster
}

/// Returns the source address of each client connection to a peer.
fn list_client_addresses() -> Vec<SocketAddr> {
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let ports = table.lines().filter_map(|line| {
        let mut fields = line.split_whitespace().skip(1);
        let port = fields.next()?.strip_prefix("0100007F:")?;
        fields.next()?[2..].starts_with("01007F:").then(|| u16::from_str_radix(port, 16).unwrap())
    });
    ports.map(|port| (Ipv4Addr::LOCALHOST, port).into()).collect()
}

/// Each epoch rewrites the directory log and the status file, with or without requests.
async fn wait_for_later_epoch(cluster: &LocalCluster) {
    let iter_epochs =
        || cluster.list_peers().unwrap().into_iter().map(|peer| peer.status.unwrap().epoch);
    let highest_epoch = iter_epochs().max();
    let poll_epochs = async {
        while iter_epochs().min() <= highest_epoch {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(180), poll_epochs).await.expect("the directory advances");
}

/// Uses every kind of request, and returns what no peer may have stored.
async fn run_owner(vault: &Vault, seed: &Secret) -> Secrets {
    let mut secrets = Secrets::default();
    let recipient =
        tiwa_client::Identity::derive(&Secret::generate(&mut rand::rng())).to_recipient();
    for (name, interval_days) in [("interview-notes", 7), ("source-contacts", 30)] {
        let content = rand::random::<[u8; 32]>();
        vault.put(name, content.repeat(100), PutMode::Create).await.unwrap();
        let deadline = Deadline::After(Duration::from_hours(24 * interval_days));
        let plan = vault.plan_release(name, &[recipient], deadline, false).await.unwrap();
        let proof = vault.set_release(plan).await.unwrap().proof.unwrap();
        secrets.proposals.push(proof.save_proof.commit.proposal);
        secrets.values.extend([("content", content.into()), ("record name", name.into())]);
    }
    assert_eq!(vault.list().await.unwrap().len(), 2);
    assert!(vault.check_in().await.unwrap().releases.iter().all(|release| release.state.is_ok()));
    vault.close().await.unwrap();
    secrets.values.extend([
        ("user key", seed.expose_bytes().into()),
        ("user key", encode(&vault.get_address())),
        ("user key", vault.get_fingerprint().to_string().into()),
        ("recipient key", encode(&recipient)),
        ("recipient key", recipient.to_string().into()),
    ]);
    secrets
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_and_logs_reveal_nothing_and_planted_leaks_are_found() {
    let fixture = Fixture::new(json!({}));
    let directory = fixture.directory.path();
    let mut cluster = start_verbose_cluster(directory);
    let owners = ["first", "second"].map(|name| {
        let seed = Secret::generate(&mut rand::rng());
        let (path, genesis) = (directory.join(name), cluster.genesis());
        (Vault::create(&path, "test passphrase", genesis, seed.clone()).unwrap(), seed)
    });
    sleep(IDLE_DURATION).await;
    let start = UNIX_EPOCH.elapsed().unwrap();
    let [first, second] = owners.each_ref().map(|(vault, seed)| run_owner(vault, seed));
    let (mut secrets, second) = tokio::join!(first, second);
    secrets.request_times = start..UNIX_EPOCH.elapsed().unwrap();
    secrets.values.extend(second.values);
    secrets.proposals.extend(second.proposals);
    let addresses = list_client_addresses();
    assert!(addresses.len() >= owners.len());
    secrets.values.extend(addresses.iter().map(|address| ("client address", encode(address))));
    secrets.values.push(("client address", "127.0.0.1".into()));
    sleep(IDLE_DURATION).await;
    wait_for_later_epoch(&cluster).await;
    cluster.stop().unwrap();

    let load_peer = |index| PeerState::load(&cluster.get_config_path(index));
    let peers: Vec<_> = (0..cluster.peer_count()).map(load_peer).collect();
    assert_eq!(find_leaks(&peers, &secrets), [].into());
    for proposal in &secrets.proposals {
        let members: Vec<_> = peers.iter().filter(|peer| peer.has_record(proposal)).collect();
        assert!(members.len() >= 7);
        assert!(members.windows(THRESHOLD).all(|five| rebuild_secret(five, proposal).is_some()));
        assert!(
            members.windows(THRESHOLD - 1).all(|four| rebuild_secret(four, proposal).is_none())
        );
    }
    check_planted_leaks(&cluster, peers, &secrets);
}

/// Writes each kind of leak into the files of the last peer, and expects the checker to name it.
fn check_planted_leaks(cluster: &LocalCluster, mut peers: Vec<PeerState>, secrets: &Secrets) {
    let original = peers.pop().unwrap();
    let peer = cluster.get_peer(peers.len()).unwrap();
    let time = secrets.request_times.start + Duration::from_secs(1);
    let mut log: Vec<_> =
        secrets.values.iter().flat_map(|(_, value)| hex::encode(value).into_bytes()).collect();
    log.extend(b" stored a record\n");
    fs::write(&peer.log_path, log).unwrap();
    File::open(&peer.log_path).unwrap().set_modified(UNIX_EPOCH + time).unwrap();
    let mut store = DiskStore::open(&peer.data_dir.join("store")).unwrap();
    for (key, value) in &original.rows {
        let other_shares = peers.iter().filter_map(|peer| peer.rows.get(key)).flatten();
        let planted = (100..132).chain(encode(&(time.as_millis() as u64)));
        let value: Vec<_> = value.iter().chain(other_shares).copied().chain(planted).collect();
        store.put_record(key, &value);
    }
    store.sync().unwrap();
    drop(store);
    peers.push(PeerState::load(&cluster.get_config_path(peer.index)));
    let mut kinds: Vec<_> = find_leaks(&peers, secrets).into_iter().map(|(kind, _)| kind).collect();
    kinds.dedup();
    let expected = [
        "client address",
        "common value",
        "content",
        "file time",
        "log line",
        "recipient key",
        "record name",
        "several shares",
        "timestamp",
        "user key",
    ];
    assert_eq!(kinds, expected);
}
