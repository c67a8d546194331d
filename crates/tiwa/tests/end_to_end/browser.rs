//! Runs `tests/browser` against one cluster that requires storage tokens.

use std::{fs, process::Command, thread};

use tiwa_client::{Precondition, ReadHint};
use tiwa_protocol::{directory::Role, placement::Configuration};

use crate::command_line::{
    busy_network::{limit_capacity, write_bursty_directory},
    lost_chunks::{create_client, derive_chunk_keys, derive_record_keys, save_directory},
    support::{CommandAssertions, Device, EXECUTABLE, TestNetwork},
};

/// Fetching hundreds of tokens takes seconds, and delays the issuer's other clients.
const SMALL_QUOTA: u32 = 40;

#[tokio::main(flavor = "current_thread")]
async fn require_tokens(network: &TestNetwork) {
    let peers = network.cluster.list_peers().unwrap();
    let issuer = peers.iter().find(|peer| peer.role == Role::Storage).unwrap();
    network.cluster.set_issuers(&[issuer.index]).await.unwrap();
}

/// Saves `notes.txt`, and `story` without its chunk 1. Returns the committee of `notes.txt`.
#[tokio::main(flavor = "current_thread")]
async fn save_damaged_records(device: &Device, phrase: &str) -> Configuration {
    device.build_put("notes.txt", "surviving text").expect_exit(0);
    save_directory(device);
    let (client, seed) = create_client(device, phrase);
    let keys = &derive_chunk_keys(&client, &seed, "story").await[1];
    let version = client.read(keys, ReadHint::HeaderOnly).await.unwrap().version;
    client.write(keys, None, Precondition::Overwrite(version)).await.unwrap();
    client.close().await;
    client.network().get_configuration(&derive_record_keys(&client, &seed, "notes.txt").record_id())
}

/// Returns whether the tests in `tests/browser/{name}.test.js` pass.
fn run_test_file(network: &TestNetwork, prepared_device: &Device, name: &str) -> bool {
    let status = Command::new("node")
        .args(["--test", "--test-reporter=spec", &format!("tests/browser/{name}.test.js")])
        .env("TIWA_TEST_EXECUTABLE", EXECUTABLE)
        .env("TIWA_TEST_NETWORK_FILE", network.cluster.network_path())
        .env("TIWA_TEST_INVITATION", &*network.cluster.create_invitation(400).to_code())
        .env(
            "TIWA_TEST_SMALL_INVITATION",
            &*network.cluster.create_invitation(SMALL_QUOTA).to_code(),
        )
        .env(
            "TIWA_TEST_SPARE_INVITATION",
            &*network.cluster.create_invitation(SMALL_QUOTA).to_code(),
        )
        .env("TIWA_TEST_PREPARED_HOME", prepared_device.get_path("home"))
        .env("TIWA_TEST_OUTAGE_PERMIT", prepared_device.get_path("outage-permit"))
        .status();
    status.expect("cannot run node").success()
}

#[test]
#[ignore = "needs Node.js and Chromium; scripts/test installs them and runs this test"]
fn page_passes_its_browser_tests() {
    let mut network = TestNetwork::start();
    require_tokens(&network);
    let (device, phrase) = network.create_owner();
    let invitation = network.cluster.create_invitation(SMALL_QUOTA).to_code();
    device.build_command("tokens add").arg(&*invitation).expect_exit(0);
    let (committee, mut results) = thread::scope(|scope| {
        let page_test = scope.spawn(|| run_test_file(&network, &device, "page"));
        let devices_test = scope.spawn(|| run_test_file(&network, &device, "devices"));
        let committee = save_damaged_records(&device, &phrase);
        let has_passed = run_test_file(&network, &device, "failures");
        let have_devices_passed = devices_test.join().unwrap();
        // `page.test.js` waits for this file, and then stops the cluster.
        fs::write(device.get_path("outage-permit"), "").unwrap();
        (committee, vec![page_test.join().unwrap(), has_passed, have_devices_passed])
    });

    // Only 6 members seal, and all of them have restarted.
    network.cluster.stop().unwrap();
    for seat in &committee.seats[..3] {
        network.cluster.remove_peer(seat.peer_id.0 as usize).unwrap();
    }
    network.cluster.start().unwrap();
    results.push(run_test_file(&network, &device, "unconfirmed"));
    results.push(run_test_file(&network, &device, "tabs"));
    assert_eq!(results, [true; 5]);
}

#[test]
#[ignore = "needs Node.js and Chromium; scripts/test installs them and runs this test"]
fn page_shows_that_the_network_is_busy() {
    let network = TestNetwork::start_with_shard_count(1);
    let (device, _) = network.create_owner();
    write_bursty_directory(&device);
    limit_capacity(&network);
    assert!(run_test_file(&network, &device, "busy"));
}

#[test]
#[ignore = "needs Node.js and Chromium; scripts/test installs them and runs this test"]
fn page_edits_a_directory_among_many_names() {
    let network = TestNetwork::start();
    assert!(run_test_file(&network, &network.create_owner().0, "directories"));
}

#[test]
#[ignore = "needs Node.js and Chromium; scripts/test installs them and runs this test"]
fn page_serves_an_owner_who_is_away() {
    let network = TestNetwork::start();
    assert!(run_test_file(&network, &network.create_blank_device(), "absence"));
}
