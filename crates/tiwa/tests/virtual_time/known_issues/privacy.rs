//! What one storage peer can learn about an owner.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, ready},
};
use tiwa_client::{Client, Plaintext, Precondition, RecordKeys, vault::Deadline};
use tiwa_protocol::directory::Role;
use tiwa_transport::{ByteStream, Dialer};

use crate::{cluster::run_scenario, network::VirtualDialer, owner::save_text};

/// Refuses every connection until a second member is contacted.
#[derive(Debug)]
struct RefusingDialer {
    inner: VirtualDialer,
    member_addresses: Vec<SocketAddr>,
    contacted_members: Mutex<Vec<SocketAddr>>,
}

impl Dialer for RefusingDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let mut contacted_members = self.contacted_members.lock().unwrap();
        contacted_members.extend(self.member_addresses.contains(&address).then_some(address));
        if contacted_members.len() < 2 {
            return ready(Err(io::ErrorKind::ConnectionRefused.into())).boxed();
        }
        self.inner.open_stream(address)
    }
}

#[test]
#[should_panic(expected = "known issue: the member got both the address and the record")]
fn member_that_refused_the_connection_of_a_device_gets_no_request() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let members = cluster.list_peers_with_role(Role::Storage).into_iter();
        let dialer = Arc::new(RefusingDialer {
            inner: cluster.create_user_dialer(),
            member_addresses: members.map(|index| cluster.peers[index].listing.address).collect(),
            contacted_members: Mutex::default(),
        });
        let client = Client::new(vault.with_dialer(dialer.clone()).network(), &owner.seed);
        let keys = RecordKeys::derive(&owner.seed, &client.network().directory().network_id(), 0);
        let plaintext = Plaintext { name: String::new(), content: vec![1] };
        let saved = client.write(&keys, Some(plaintext), Precondition::Overwrite(None)).await;
        let (saved, network) = (saved.unwrap(), client.network());
        let configuration = saved.configuration.clone();
        let receipts = saved.wait_for_all_receipts().await.receipts;
        let signer_addresses = Vec::from_iter(receipts.iter().map(|receipt| {
            let peer_id = configuration.get_seat(receipt.member_index).peer_id;
            network.directory().get_peer(peer_id).unwrap().address
        }));
        assert!(
            !signer_addresses.contains(&dialer.contacted_members.lock().unwrap()[0]),
            "known issue: the member got both the address and the record"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: both policies have the same interval")]
fn releases_with_one_requested_interval_have_different_policies() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let plan_interval_ms = async |name| {
            save_text(&vault, name, "content").await;
            let deadline = Deadline::After(Duration::from_secs(123_456));
            let plan = vault.plan_release(name, &[vault.get_address()], deadline, false).await;
            plan.unwrap().interval_ms()
        };
        assert_ne!(
            plan_interval_ms("first").await,
            plan_interval_ms("second").await,
            "known issue: both policies have the same interval"
        );
    });
}
