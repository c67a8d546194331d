//! Writes and check-ins of a device that has just shown its address to a member.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_client::{Plaintext, Precondition, RecordKeys, Vault};
use tiwa_protocol::directory::Role;
use tiwa_transport::{ByteStream, Dialer};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    network::VirtualDialer,
    owner::{Owner, check_in, count_received_releases, read_text, save_text, set_release},
};

/// The 3 guards time out after 9 s, and the second storage peer is contacted 5 s later.
const OUTAGE_DURATION: Duration = Duration::from_secs(17);
/// The avoidance lasts 60 s.
const TIMEOUT_DURING_AVOIDANCE: Duration = Duration::from_secs(50);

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

/// Returns a device with a release, after a link outage and the failure of `failure_count` members
/// that it did not reach.
pub async fn fail_members_after_outage(cluster: &mut Cluster, failure_count: usize) -> Vault {
    let (owner, vault) = cluster.create_owner();
    save_text(&vault, "notes", "content").await;
    set_release(&vault, "notes", Duration::from_secs(3600)).await;
    let dialer = Arc::new(InterruptedDialer {
        dialer: cluster.create_user_dialer(),
        restored_at: Instant::now() + OUTAGE_DURATION,
    });
    let vault = cluster.reopen_device(&owner, vault).await.with_dialer(dialer.clone());
    assert_eq!(read_text(&vault, "notes").await, "content");
    let mut members = cluster.list_peers_with_role(Role::Storage);
    let reached_addresses = dialer.dialer.reached_addresses.lock().unwrap().clone();
    members.retain(|&index| !reached_addresses.contains(&cluster.peers[index].listing.address));
    assert!(members.len() < 9, "no member saw the address");
    cluster.kill_peers(&members[..failure_count]).await;
    vault
}

pub async fn is_check_in_saved(vault: &Vault) -> bool {
    let result = timeout(TIMEOUT_DURING_AVOIDANCE / 2, vault.check_in()).await;
    result.is_ok_and(|report| report.unwrap().releases[0].state.is_ok())
}

#[test]
fn every_command_succeeds_after_a_link_outage_with_one_member_down() {
    run_scenario(12, 1, async |cluster| {
        let vault = fail_members_after_outage(cluster, 1).await;
        let operations = async {
            assert_eq!(read_text(&vault, "notes").await, "content");
            (check_in(&vault).await, vault.cancel_release("notes").await)
        };
        let (names, result) = timeout(TIMEOUT_DURING_AVOIDANCE, operations)
            .await
            .expect("the avoidance blocked the owner");
        assert_eq!((names.len(), result.unwrap()), (1, true));
    });
}

#[test]
fn check_in_uses_no_member_that_saw_the_address_although_two_others_are_down() {
    run_scenario(12, 1, async |cluster| {
        let vault = fail_members_after_outage(cluster, 2).await;
        // A check-in needs all 7 running members.
        assert!(!is_check_in_saved(&vault).await, "a member got both the address and the request");
    });
}

#[test]
fn write_is_saved_on_a_link_whose_uptime_is_shorter_than_the_avoidance() {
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
