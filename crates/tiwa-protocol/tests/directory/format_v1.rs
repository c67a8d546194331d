//! Entries, records and a client's view that commit 9adaa6b wrote. Never regenerate the fixtures.

use tiwa_crypto::{encoding::decode, hash::Digest};
use tiwa_protocol::directory::*;

use crate::{
    client_sync::sync_client,
    fixture::{Fixture, START_TIME_MS, advance_epoch},
    network::Network,
};

/// Replays 10 departures and joins, which replace guards and authorities.
fn replay_epochs() -> (Fixture, Directory) {
    let epochs: Vec<(Vec<Entry>, u64, Digest)> =
        decode(include_bytes!("fixtures/v1/epochs")).unwrap();
    let fixture = Fixture::with_shard_count(32, 3, 1);
    let mut directory = fixture.genesis.clone();
    for (entries, time_ms, expected_hash) in epochs {
        directory = directory.apply_entries(&entries, time_ms).unwrap();
        assert_eq!(directory.compute_epoch_hash(), expected_hash, "epoch {}", directory.epoch());
    }
    (fixture, directory)
}

fn list_undesignated_authorities(directory: &Directory) -> Vec<u32> {
    let members = directory.get_authorities().members.keys();
    members.filter(|&&id| !directory.is_designated(id)).map(|id| id.0).collect()
}

#[test]
fn old_entries_derive_the_old_epoch_hashes() {
    assert_eq!(replay_epochs().1.epoch(), 63);
}

#[test]
fn sitting_volunteer_stays_an_authority_until_a_founder_has_restarted() {
    let (mut fixture, mut directory) = replay_epochs();
    // Founder 2 is an authority, 20 is not, and 0 has been removed.
    for (founder, expected) in [(2, &[33, 36][..]), (20, &[36]), (0, &[])] {
        let restart = fixture.sign_announcement(&directory, PeerId(founder), None);
        directory = advance_epoch(&advance_epoch(&directory, &[restart]), &[]);
        assert_eq!(list_undesignated_authorities(&directory), expected);
        assert_eq!(directory.get_authorities().members.len(), AUTHORITY_COUNT);
    }
}

#[test]
fn upgraded_nodes_continue_the_log_and_an_old_client_view_syncs() {
    let client = Directory::from_bytes(include_bytes!("fixtures/v1/client-view")).unwrap();
    let mut network = Network::new(Fixture::new(14, 1));
    network.run_for_ms(client.time_ms() - START_TIME_MS + 1000);
    // A checkpoint, then updates and consensus inputs. Host 13 has lost its disk.
    for index in 0..13 {
        network.hosts[index].records = decode(include_bytes!("fixtures/v1/records")).unwrap();
        network.start_host(index);
        let restored = network.get_node(index).get_directory();
        assert_eq!(restored.compute_epoch_hash(), client.compute_epoch_hash());
    }
    network.start_host(13);
    assert!(client.get_authorities().contains(PeerId(15)));
    network.wait_until(20_000, |network| {
        network.is_healthy()
            && list_undesignated_authorities(&network.get_latest_epoch()).is_empty()
    });
    let synced = sync_client(&network.get_latest_epoch(), &client);
    assert!((0..17).all(|id| synced.is_designated(PeerId(id)) == (id < 14)));

    // The records now have both formats.
    let expected_hash = network.get_node(0).get_directory().compute_epoch_hash();
    network.start_host(0);
    assert_eq!(network.get_node(0).get_directory().compute_epoch_hash(), expected_hash);
}
