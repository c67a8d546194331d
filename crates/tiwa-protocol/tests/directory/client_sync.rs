//! Verified sync of clients, and the catch-up of peers over many epochs.

use std::sync::atomic::{AtomicUsize, Ordering};

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{directory::*, placement::ShardId};

use crate::{fixture::Fixture, network::Network};

pub fn encode_response(server: &Directory, client: &Directory) -> Vec<u8> {
    encode(&server.serve_sync_request(client.create_sync_request()))
}

#[track_caller]
pub fn sync_client(server: &Directory, client: &Directory) -> Directory {
    let response = decode(&encode_response(server, client)).unwrap();
    let synced = client.apply_sync_response(&response).unwrap().unwrap_or_else(|| client.clone());
    assert_eq!(synced.compute_epoch_hash(), server.compute_epoch_hash());
    synced
}

#[track_caller]
fn assert_same_content(actual: &Directory, expected: &Directory) {
    assert!(actual.iter_peers().eq(expected.iter_peers()));
    for shard in (0..expected.shard_count()).map(ShardId) {
        assert_eq!(actual.get_configuration(shard), expected.get_configuration(shard));
    }
}

#[test]
fn clients_sync_from_every_epoch_after_every_founder_is_replaced() {
    let mut network = Network::start_peers(16, 1);
    network.loss_probability = 0.005;
    for founder in 0..16 {
        let joiner = network.start_joiner(GroupId(founder as u16 % 8));
        network.wait_until(5_000, Network::is_healthy);
        network.kill_host(founder);
        network.run_for_ms(18_000);
        network.complete_handoffs(joiner);
    }
    network.measure_inclusion_ms(31);
    let latest = network.get_latest_epoch();
    assert!(latest.iter_peers().map(|(peer_id, _)| peer_id.0).eq(16..32));
    assert_eq!(latest.get_authorities().members.len(), AUTHORITY_COUNT);
    let guards = latest.iter_peers_with_role(Role::Guard);
    assert_eq!(guards.map(|(id, _)| latest.get_seat_count(id)).collect::<Vec<_>>(), [0; 3]);

    // Host 16 saw almost every epoch, and host 31 started from one update.
    for server in [16, 31].map(|index| network.get_node(index).get_directory()) {
        for checkpoint in network.epochs.values() {
            assert_same_content(&sync_client(server, checkpoint), server);
        }
    }
    let mut client = network.fixture.genesis.clone();
    for server in network.epochs.values().step_by(37) {
        client = Directory::from_bytes(&sync_client(server, &client).to_bytes()).unwrap();
        assert_same_content(&client, server);
    }
    println!(
        "{} epochs, {} authority generations: {} bytes from genesis",
        latest.epoch(),
        latest.get_authorities().generation,
        encode_response(&latest, &network.fixture.genesis).len()
    );
}

#[test]
fn client_rejects_old_foreign_and_modified_responses() {
    let mut network = Network::start_peers(16, 2);
    let client = sync_client(&network.get_latest_epoch(), &network.fixture.genesis);
    network.kill_host(5);
    network.run_for_ms(18_000);
    let old_response = network.get_latest_epoch().serve_sync_request(client.create_sync_request());
    network.complete_handoffs(6);
    let server = network.get_latest_epoch();
    assert!(sync_client(&server, &client).apply_sync_response(&old_response).unwrap().is_none());
    assert!(Fixture::new(16, 3).genesis.apply_sync_response(&old_response).is_err());

    let bytes = encode_response(&server, &client);
    let newer_client = client.apply_sync_response(&old_response).unwrap().unwrap();
    assert!(newer_client.apply_sync_response(&decode(&bytes).unwrap()).unwrap().is_some());
    let mut errors = Vec::new();
    for index in 0..bytes.len() {
        let mut modified = bytes.clone();
        modified[index] ^= 1;
        match decode(&modified).map(|response| client.apply_sync_response(&response)) {
            Ok(Ok(Some(synced))) => assert_same_content(&synced, &server),
            Ok(Err(error)) => errors.push(error),
            _ => {}
        }
    }
    assert!(errors.contains(&SyncError::InvalidCertificate(server.epoch())));
    assert!(errors.contains(&SyncError::StateMismatch(server.epoch())));
    assert!(errors.iter().any(|error| matches!(error, SyncError::UntrustedAuthorities(_))));
}

#[test]
fn damaged_cache_is_reported() {
    let mut bytes = Fixture::new(16, 4).genesis.to_bytes();
    assert_eq!(Directory::from_bytes(&bytes[..20]).unwrap_err(), DirectoryFormatError::Damaged);
    bytes[100] ^= 1;
    assert_eq!(Directory::from_bytes(&bytes).unwrap_err(), DirectoryFormatError::Damaged);
}

#[test]
fn joiner_downloads_an_update_of_several_chunks_despite_loss() {
    let mut network = Network::start_authorities(Fixture::new(1_200, 5));
    assert!(
        encode_response(&network.get_latest_epoch(), &network.fixture.genesis).len()
            > MAX_UNLISTED_MESSAGE_BYTES
    );
    network.loss_probability = 0.2;
    network.start_joiner(GroupId(0));
    network.wait_until(20_000, Network::is_healthy);
}

#[test]
fn forged_download_does_not_block_the_catch_up_of_an_authority() {
    const CHUNK_BYTES: usize = MAX_UNLISTED_MESSAGE_BYTES - 4096;
    const CHUNK_COUNT: usize = 14;
    static FETCHED_OFFSET: AtomicUsize = AtomicUsize::new(0);
    let mut network = Network::start_peers(16, 6);
    network.message_filter = |_, message| {
        if let Message::Fetch { offset, .. } = message {
            FETCHED_OFFSET.fetch_max(*offset, Ordering::Relaxed);
        }
        true
    };
    let liar_key = network.hosts[15].key;
    let send_forgery = |network: &mut Network, message| {
        let bytes =
            Envelope { epoch: u64::MAX, epoch_hash: Default::default(), message }.to_bytes();
        network.call_node(5, |node, now| node.handle_message(liar_key, &bytes, now));
        network.run_for_ms(1_000);
    };
    send_forgery(&mut network, Message::Status);
    let mut missed_epoch = 0;
    for chunk_index in 0..CHUNK_COUNT {
        network.hosts[5].partition = u8::from(chunk_index < 4);
        if chunk_index == 4 {
            missed_epoch = network.get_latest_epoch().epoch();
            assert!(network.get_node(5).get_directory().epoch() < missed_epoch);
        }
        let chunk = UpdateChunk {
            base_epoch: 0,
            epoch: u64::MAX,
            offset: chunk_index * CHUNK_BYTES,
            total_bytes: MAX_SYNC_RESPONSE_BYTES,
            bytes: vec![0; CHUNK_BYTES],
        };
        send_forgery(&mut network, Message::Chunk(chunk));
    }
    assert_eq!(FETCHED_OFFSET.load(Ordering::Relaxed), CHUNK_COUNT * CHUNK_BYTES);
    assert!(network.get_node(5).get_directory().epoch() > missed_epoch);
}
