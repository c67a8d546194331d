//! Writes and check-ins of a device that has just been unable to reach its guards.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, ready},
};
use tiwa_client::{Plaintext, Precondition, RecordKeys, ReleaseDraft, Vault};
use tiwa_protocol::directory::Role;
use tiwa_transport::{ByteStream, Dialer};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    network::VirtualDialer,
    owner::{Owner, check_in, count_received_releases, read_text, save_text, set_release},
};

const OUTAGE_DURATION: Duration = Duration::from_secs(17);
/// Shorter than the delay after a storage peer has seen the address.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Debug)]
struct InterruptedDialer {
    dialer: VirtualDialer,
    restored_at: Instant,
}

impl Dialer for InterruptedDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        sleep_until(self.restored_at).then(move |()| self.dialer.open_stream(address)).boxed()
    }
}

#[derive(Debug)]
struct UnroutedDialer;

impl Dialer for UnroutedDialer {
    fn open_stream(&self, _: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        ready(Err(io::ErrorKind::NetworkUnreachable.into())).boxed()
    }
}

#[test]
fn device_without_a_route_is_told_the_ip_version_without_a_retry() {
    run_scenario(12, 1, async |cluster| {
        let vault = cluster.create_owner().1.with_dialer(Arc::new(UnroutedDialer));
        let error = timeout(Duration::from_secs(5), vault.list()).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("this device has no IPv4 route"), "{error}");
    });
}

async fn read_across_outage(cluster: &Cluster, owner: &Owner, vault: Vault) -> Vault {
    let vault = cluster.reopen_device(owner, vault).await;
    let (dialer, restored_at) = (cluster.create_user_dialer(), Instant::now() + OUTAGE_DURATION);
    let vault = vault.with_dialer(Arc::new(InterruptedDialer { dialer, restored_at }));
    assert_eq!(read_text(&vault, "notes").await, "content");
    vault
}

#[test]
fn write_after_a_link_outage_reaches_9_members_and_a_cancellation_does_not_wait() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(55)).await;
        let vault = read_across_outage(cluster, &owner, vault).await;
        assert!(vault.cancel_release("notes").await.unwrap());

        let client = tiwa_client::Client::new(vault.network(), &owner.seed);
        let keys = RecordKeys::derive(&owner.seed, &vault.network().directory().network_id(), 99);
        let plaintext = Plaintext { name: String::new(), content: vec![1] };
        let saved = client.write(&keys, Some(plaintext), Precondition::Overwrite(None)).await;
        assert_eq!(saved.unwrap().wait_for_all_receipts().await.receipts.len(), 9);
        sleep_s(20).await;
        assert_eq!(count_received_releases(&vault).await, 0);
    });
}

#[test]
fn release_reaches_9_members_after_an_outage_of_all_guards() {
    // The device asks storage peers only during the longer outage.
    for outage_s in [20, 80] {
        run_scenario(12, 1, async |cluster| {
            let (owner, vault) = cluster.create_owner();
            save_text(&vault, "notes", "content").await;
            set_release(&vault, "notes", Duration::from_secs(3600)).await;
            let guards = cluster.list_peers_with_role(Role::Guard);
            cluster.kill_peers(&guards).await;
            let restart_guards = async {
                sleep_s(outage_s).await;
                cluster.start_peers(&guards);
            };
            let (names, ()) = tokio::join!(Box::pin(check_in(&vault)), restart_guards);
            assert_eq!(names, ["notes"]);

            let client = tiwa_client::Client::new(vault.network(), &owner.seed);
            let network_id = vault.network().directory().network_id();
            let (keys, rng) = (RecordKeys::derive(&owner.seed, &network_id, 99), &mut rand::rng());
            let deadline_ms = client.get_network_time_ms().await.unwrap() + 60_000;
            let draft =
                ReleaseDraft::new(&keys, &[vault.get_address()], None, deadline_ms, 60_000, rng);
            let content =
                (Plaintext { name: String::new(), content: vec![1] }, Some(draft.unwrap()));
            let write =
                client.write_with_release(&keys, Some(content), Precondition::Overwrite(None));
            let proof = write.await.unwrap().wait_for_all_receipts().await;
            assert_eq!(proof.receipts.len(), 9, "outage_s is {outage_s}");
        });
    }
}

#[test]
fn every_command_succeeds_after_a_link_outage_with_two_members_down() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        let dialer = Arc::new(InterruptedDialer {
            dialer: cluster.create_user_dialer(),
            restored_at: Instant::now() + OUTAGE_DURATION,
        });
        let vault = cluster.reopen_device(&owner, vault).await.with_dialer(dialer.clone());
        assert_eq!(read_text(&vault, "notes").await, "content");
        let members = cluster.list_peers_with_role(Role::Storage);
        let reached_addresses = dialer.dialer.reached_addresses.lock().unwrap().clone();
        let is_reached =
            |&index: &usize| reached_addresses.contains(&cluster.peers[index].listing.address);
        assert!(!members.iter().any(is_reached), "a member saw the address");

        cluster.kill_peers(&members[..2]).await;
        let operations = async {
            assert_eq!(read_text(&vault, "notes").await, "content");
            (check_in(&vault).await, vault.cancel_release("notes").await)
        };
        let (names, result) = timeout(COMMAND_TIMEOUT, operations).await.unwrap();
        assert_eq!((names.len(), result.unwrap()), (1, true));
    });
}

#[test]
fn write_is_saved_on_a_link_that_works_for_45_s_in_every_75_s() {
    run_scenario(12, 1, async |cluster| {
        let address = SocketAddr::from(([198, 19, 2, 1], 1));
        let dialer = Arc::new(cluster.network.create_dialer(address.ip()));
        let vault = cluster.create_owner().1.with_dialer(dialer);
        let repeat_outages = async {
            for _ in 0..4 {
                cluster.network.isolate_host(address);
                sleep_s(30).await;
                let _listener = cluster.network.bind_listener(address);
                sleep_s(45).await;
            }
        };
        tokio::select! {
            biased;
            () = repeat_outages => panic!("the write waited through 4 uptimes of the link"),
            () = Box::pin(save_text(&vault, "notes", "content")) => {}
        }
    });
}
