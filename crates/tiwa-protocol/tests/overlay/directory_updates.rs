//! What a guard tells an idle client about the directory.

use std::{net::SocketAddr, sync::Arc};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::OnionSecretKey,
};
use tiwa_protocol::{
    directory::{
        Entry, LinkRate, PeerKeys, Statement, StatementKind, SyncRequest, generate_local_network,
    },
    link::LinkId,
    overlay::{AccessMessage, Guard},
};

use crate::network::CLIENT_SOURCE;

#[test]
fn idle_client_gets_one_notice_each_time_that_it_falls_behind() {
    let (address, rng) = (SocketAddr::from(([127, 0, 0, 1], 1)), &mut ChaCha8Rng::seed_from_u64(1));
    let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
    let mut directory = Arc::new(network.genesis.verify().unwrap());
    let mut guard = Guard::new(directory.clone());
    guard.add_client_link(LinkId(0), CLIENT_SOURCE);
    let mut are_notices = Vec::new();
    for (seed, subscribes) in network.peer_seeds.iter().zip([false, true, false, true, false]) {
        if subscribes {
            let request = encode(&AccessMessage::Subscribe(SyncRequest::default()));
            guard.handle_message(LinkId(0), &request, Default::default(), rng);
        }
        let onion_key = OnionSecretKey::from_secret(seed).public_key();
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        let statement = Statement::sign(&directory, kind, &PeerKeys::from_seed(seed).identity_key);
        let time_ms = directory.time_ms() + 1;
        directory =
            directory.apply_entries(&[Entry::Statement(statement)], time_ms).unwrap().into();
        guard.handle_directory(directory.clone());
        for (_, message) in guard.poll_messages() {
            match decode(&message).unwrap() {
                AccessMessage::DirectoryUpdate(_) => are_notices.push(false),
                AccessMessage::DirectoryOutdated => are_notices.push(true),
                _ => {}
            }
        }
    }
    assert_eq!(are_notices, [false, true, false, true]);
}
