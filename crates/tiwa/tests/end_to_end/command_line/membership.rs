//! Peers that join and leave, bootstrap lists and unconfirmed records.

use std::fs;

use tiwa_peer::read_network_file;
use tiwa_protocol::placement::ShardId;

use super::{
    release_index::SCAN_NOTICE,
    support::{CommandAssertions, TestNetwork, wait_until_settled},
};

#[tokio::test]
async fn device_reconnects_after_all_its_bootstrap_peers_have_left() {
    let network = TestNetwork::start();
    let (device, phrase) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);
    let active_device = network.recover_device(&phrase);
    let network_path = network.cluster.network_path();
    let build_command = |arguments: &str| {
        let mut command = device.build_command(&format!("cluster {arguments} --dir"));
        command.arg(network_path.parent().unwrap());
        command
    };
    assert_eq!(build_command("add").expect_json(0)["index"], 16);
    for guard_index in 0..3 {
        build_command(&format!("remove {guard_index}")).expect_exit(0);
        assert!(!network.cluster.get_config_path(guard_index).exists());
        // Each read stores a checkpoint that lists the guards that were promoted since.
        wait_until_settled(&network.reopen_cluster()).await;
        assert_eq!(active_device.get_content("notes"), b"content");
    }
    build_command("remove 0").expect_error(1, "has no peer 0");
    assert_eq!(build_command("up --detach").expect_json(0)["peers"][0]["index"], 3);
    assert_eq!(read_network_file(&network_path).unwrap().bootstrap_peers.len(), 3);

    assert_eq!(device.get_content("notes"), b"content");
    let other_network = TestNetwork::create();
    fs::copy(other_network.cluster.network_path(), device.get_path("other.toml")).unwrap();
    device.build_command("init --update --network other.toml").expect_error(1, "another network");
    device.build_command("init --update --network").arg(&network_path).expect_exit(0);
    build_command("remove 16 --kill").expect_exit(0);
    assert_eq!(device.get_content("notes"), b"content");
}

#[test]
fn unconfirmed_record_is_refused_until_it_is_accepted_or_overwritten() {
    let mut network = TestNetwork::start_with_shard_count(1);
    let (device, phrase) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);
    // Only 6 members seal, and all of them have restarted.
    network.cluster.stop().unwrap();
    let committee = network.cluster.genesis().verify().unwrap().get_configuration(ShardId(0));
    for seat in &committee.seats[..3] {
        network.cluster.remove_peer(seat.peer_id.0 as usize).unwrap();
    }
    network.cluster.start().unwrap();

    let error = &device.build_command("get notes").expect_json(4)["error"];
    assert_eq!(error["kind"], "unconfirmed");
    let hint = error["hint"].as_str().unwrap();
    assert!(hint.contains("tiwa get --accept-unconfirmed") && hint.contains("put --overwrite"));
    device.build_command("get missing --accept-unconfirmed").expect_error(4, "survives");
    let read_notes = || {
        let result = device.build_command("get notes --accept-unconfirmed").expect_json(0);
        (result["content"].clone(), result["unconfirmed"].clone())
    };
    assert_eq!(read_notes(), ("content".into(), true.into()));
    device.build_put("notes", "new").expect_error(4, "--overwrite");
    device.build_put("notes --overwrite", "new").expect_exit(0);
    assert_eq!(read_notes(), ("new".into(), false.into()));

    device.build_command("ls").expect_error(4, "tiwa ls --repair");
    device.build_command("check-in").expect_error(4, "may NOT be postponed");
    for arguments in ["ls --accept-unconfirmed", "ls --repair", "ls --long"] {
        assert_eq!(device.build_command(arguments).expect_exit(0).stdout, b"      3  notes\n");
    }
    assert_eq!(device.build_command("ls").expect_exit(0).stdout, b"notes\n");
    device.build_put("other --overwrite", "").expect_exit(0);
    assert_eq!(network.recover_device(&phrase).list_names(), ["notes", "other"]);
    device.build_command("check-in").expect_error(1, "lost entries");
    device.build_command("ls --acknowledge-loss").expect_exit(0);
    // The first scan replaces the unconfirmed release index, and the second completes it.
    for is_scan_expected in [true, true, false] {
        let output = device.build_command("check-in --ephemeral").expect_exit(0);
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains(SCAN_NOTICE), is_scan_expected);
    }
}
