//! The storage peers that see a device's address get none of its requests for a minute.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_protocol::directory::{BootstrapPeer, Role};
use tiwa_transport::{ByteStream, Dialer};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    cluster::{Cluster, run_scenario},
    network::VirtualDialer,
    owner::{check_in, read_text, save_text, set_release},
};

/// Resets each connection after its peer has accepted it, until 3 members have accepted one.
#[derive(Debug)]
struct ResettingDialer {
    inner: VirtualDialer,
    member_addresses: Vec<SocketAddr>,
}

impl ResettingDialer {
    fn count_reached_members(&self) -> usize {
        let reached_addresses = self.inner.reached_addresses.lock().unwrap();
        self.member_addresses.iter().filter(|it| reached_addresses.contains(it)).count()
    }
}

impl Dialer for ResettingDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = async move {
            let stream = self.inner.open_stream(address).await?;
            let is_kept = self.count_reached_members() >= 3;
            is_kept.then_some(stream).ok_or(io::ErrorKind::ConnectionReset.into())
        };
        open.boxed()
    }
}

/// Opens no stream before `restored_at`.
#[derive(Debug)]
struct RecordingDialer {
    inner: VirtualDialer,
    restored_at: Instant,
    member_addresses: Vec<SocketAddr>,
    /// When a member last accepted a connection.
    exposed_at: Mutex<Option<Instant>>,
}

impl RecordingDialer {
    fn create(cluster: &Cluster, outage_s: u64) -> Arc<Self> {
        Arc::new(Self {
            inner: cluster.create_user_dialer(),
            restored_at: Instant::now() + Duration::from_secs(outage_s),
            member_addresses: list_member_addresses(cluster),
            exposed_at: Mutex::default(),
        })
    }

    fn get_exposure_age(&self) -> Option<Duration> {
        self.exposed_at.lock().unwrap().map(|time| time.elapsed())
    }
}

impl Dialer for RecordingDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = async move {
            sleep_until(self.restored_at).await;
            let stream = self.inner.open_stream(address).await?;
            if self.member_addresses.contains(&address) {
                *self.exposed_at.lock().unwrap() = Some(Instant::now());
            }
            Ok(stream)
        };
        open.boxed()
    }
}

fn list_member_addresses(cluster: &Cluster) -> Vec<SocketAddr> {
    let members = cluster.list_peers_with_role(Role::Storage).into_iter();
    members.map(|index| cluster.peers[index].listing.address).collect()
}

async fn replace_all_guards(cluster: &mut Cluster) {
    cluster.kill_peers(&cluster.list_peers_with_role(Role::Guard)).await;
    let has_guards = || cluster.list_peers_with_role(Role::Guard).len() == 3;
    cluster.wait_until("3 peers are promoted", has_guards).await;
    cluster.wait_until_settled().await;
}

#[test]
fn device_without_guards_sends_no_request_to_a_member_that_saw_its_address() {
    run_scenario(15, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        vault.close().await.unwrap();
        replace_all_guards(cluster).await;

        let member_addresses = list_member_addresses(cluster);
        let dialer =
            Arc::new(ResettingDialer { inner: cluster.create_user_dialer(), member_addresses });
        assert_eq!(dialer.member_addresses.len(), 9);
        let device = cluster.create_blank_device(&owner.seed).with_dialer(dialer.clone());
        // The device first retries its guards, which reset the connection, for 15 to 60 s.
        let result = timeout(Duration::from_secs(120), device.get("notes")).await;
        assert_eq!(dialer.count_reached_members(), 3);
        assert!(result.is_err(), "a member got both the address and the request");
    });
}

#[test]
fn devices_find_promoted_guards_without_relating_their_address_to_a_request() {
    run_scenario(15, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        let known_device = cluster.reopen_device(&owner, vault).await;
        replace_all_guards(cluster).await;

        let dialer = RecordingDialer::create(cluster, 0);
        let known_device = known_device.with_dialer(dialer.clone());
        assert_eq!(read_text(&known_device, "notes").await, "content");
        assert_eq!(check_in(&known_device).await, ["notes"]);
        assert_eq!(dialer.get_exposure_age(), None);

        // The genesis may rank the successors differently.
        let blank_device = cluster.create_blank_device(&owner.seed).with_dialer(dialer.clone());
        assert_eq!(read_text(&blank_device, "notes").await, "content");
        assert!(dialer.get_exposure_age().is_none_or(|age| age.as_secs() >= 60));
    });
}

#[test]
fn next_process_sends_no_request_for_a_minute_after_a_member_has_seen_the_address() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        // The outage ends while the device is asking the successors of its guards.
        let dialer = RecordingDialer::create(cluster, 75);
        let vault = cluster.reopen_device(&owner, vault).await.with_dialer(dialer.clone());
        assert!(timeout(Duration::from_secs(80), vault.get("notes")).await.is_err());

        let vault = cluster.reopen_device(&owner, vault).await;
        assert_eq!(read_text(&vault, "notes").await, "content");
        let age = dialer.get_exposure_age().expect("no member saw the address");
        assert!((60..100).contains(&age.as_secs()), "age is {age:?}");
    });
}

#[test]
fn device_that_knows_16_guards_never_contacts_a_storage_peer() {
    run_scenario(12, 1, async |cluster| {
        let (vault, mut network) = (cluster.create_owner().1, cluster.genesis.clone());
        let addresses = (1..=13).map(|host| SocketAddr::from(([198, 18, 9, host], 7400)));
        let list_peer = |address| BootstrapPeer { address, ..cluster.peers[0].listing };
        network.bootstrap_peers = addresses.map(list_peer).collect();
        vault.update_bootstrap_peers(&network).unwrap();
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Guard)).await;

        let dialer = RecordingDialer::create(cluster, 0);
        vault.with_dialer(dialer.clone()).get("notes").await.unwrap_err();
        assert_eq!(dialer.get_exposure_age(), None);
    });
}
