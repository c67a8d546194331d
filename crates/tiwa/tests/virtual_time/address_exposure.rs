//! The storage peers that see a device's address get none of its requests.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_protocol::directory::Role;
use tiwa_transport::{ByteStream, Dialer};
use tokio::time::timeout;

use crate::{cluster::run_scenario, network::VirtualDialer, owner::save_text};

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

#[test]
fn device_without_guards_sends_no_request_to_a_member_that_saw_its_address() {
    run_scenario(15, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        vault.close().await.unwrap();
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Guard)).await;
        let has_guards = || cluster.list_peers_with_role(Role::Guard).len() == 3;
        cluster.wait_until("3 peers are promoted", has_guards).await;
        cluster.wait_until_settled().await;

        let members = cluster.list_peers_with_role(Role::Storage).into_iter();
        let member_addresses = members.map(|index| cluster.peers[index].listing.address).collect();
        let dialer =
            Arc::new(ResettingDialer { inner: cluster.create_user_dialer(), member_addresses });
        assert_eq!(dialer.member_addresses.len(), 9);
        let device = cluster.create_blank_device(&owner.seed).with_dialer(dialer.clone());
        let result = timeout(Duration::from_secs(60), device.get("notes")).await;
        // A read needs 7 of the 9 members, so it cannot avoid 3.
        assert!(
            dialer.count_reached_members() < 3 || !matches!(result, Ok(Ok(_))),
            "a member got both the address and the request"
        );
    });
}
