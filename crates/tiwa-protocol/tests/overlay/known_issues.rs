//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

use std::net::SocketAddr;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{encoding::encode, signature::SigningKey};
use tiwa_protocol::{
    directory::{LinkRate, PeerKeys, SyncRequest, generate_local_network},
    link::LinkId,
    overlay::{AccessMessage, Guard},
};

use crate::network::CLIENT_SOURCE;

/// The handshakes that a peer accepts from clients in one second.
const CONNECTION_COUNT: u64 = 512;

/// The thread that encodes the snapshots also forwards every circuit.
#[test]
#[should_panic(expected = "known issue: one address made the guard encode")]
fn guard_limits_the_snapshots_that_it_encodes_for_one_address() {
    let (address, rng) = (SocketAddr::from(([127, 0, 0, 1], 1)), &mut ChaCha8Rng::seed_from_u64(1));
    let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
    let keys: Vec<SigningKey> =
        network.peer_seeds.iter().map(|seed| PeerKeys::from_seed(seed).identity_key).collect();
    let mut directory = network.genesis.verify().unwrap().apply_entries(&[], 1).unwrap();
    directory.certify_epoch(|peer_id| &keys[peer_id.0 as usize]);
    let mut guard = Guard::new(directory.into());
    let request = encode(&AccessMessage::Subscribe(SyncRequest::default()));
    for link_id in (0..CONNECTION_COUNT).map(LinkId) {
        guard.add_client_link(link_id, CLIENT_SOURCE);
        guard.handle_message(link_id, &request, Default::default(), rng);
    }
    let snapshot_count = guard.poll_messages().len() as u64;
    assert!(snapshot_count > 0);
    assert!(
        snapshot_count < CONNECTION_COUNT,
        "known issue: one address made the guard encode {snapshot_count} snapshots at once"
    );
}
