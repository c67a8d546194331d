//! Outages, restarts and killed commands.

use std::{fs, thread, time::Duration};

use tiwa_protocol::directory::Role;

use super::support::{CommandAssertions, Device, TestNetwork};

fn assert_unavailable(device: &Device) {
    thread::scope(|scope| {
        for arguments in ["get notes", "get missing", "rm missing", "ls", "put - --name new"] {
            scope
                .spawn(move || device.build_command(arguments).expect_error(4, "retrying is safe"));
        }
    });
}

#[test]
fn outage_is_exit_4_and_records_survive_a_restart_of_all_peers() {
    let mut network = TestNetwork::start();
    let (device, phrase) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);

    let peers = network.cluster.list_peers().unwrap();
    // Every committee then has at most 6 members.
    for peer in peers.iter().filter(|peer| peer.role == Role::Storage).skip(6) {
        network.cluster.kill_peer(peer.index).unwrap();
    }
    assert_unavailable(&device);
    network.cluster.stop().unwrap();
    assert_unavailable(&device);
    assert_eq!(device.build_command("ls --cached").expect_exit(0).stdout, b"      7  notes\n");
    let recovered = network.recover_device(&phrase);

    network.cluster.start().unwrap();
    assert_eq!(device.get_content("notes"), b"content");
    device.build_put("new", "").expect_exit(0);
    assert_eq!(recovered.list_names(), ["new", "notes"]);
}

#[test]
fn killed_put_succeeds_on_retry() {
    let network = TestNetwork::start();
    let (device, phrase) = network.create_owner();
    let names = ["0", "1", "2", "3", "4", "5"];
    for (name, step_count) in names.into_iter().zip(1..) {
        let mut child = device.build_put(name, name).spawn().unwrap();
        thread::sleep(Duration::from_millis(400) * step_count);
        child.kill().unwrap();
        child.wait().unwrap();
        let cached = device.build_command("ls --cached").expect_exit(0).stdout;
        if !cached.ends_with(format!(" {name}\n").as_bytes()) {
            device.build_put(name, name).expect_exit(0);
        }
    }
    assert_eq!(network.recover_device(&phrase).list_names(), names);
}

#[test]
fn put_that_took_effect_without_a_local_record_succeeds_on_retry() {
    let network = TestNetwork::start();
    let (device, _) = network.create_owner();
    let index_path = device.get_path("home/index");
    let mut child = device.build_put("notes", "content").spawn().unwrap();
    let mut snapshots = Vec::new();
    while child.try_wait().unwrap().is_none() {
        snapshots.extend(fs::read(&index_path));
        snapshots.dedup();
        thread::sleep(Duration::from_millis(10));
    }
    // Restores the last index from before the receipts arrived, as a crash at that time leaves it.
    let is_restored = snapshots.iter().rev().any(|snapshot| {
        fs::write(&index_path, snapshot).unwrap();
        device.build_command("ls --cached").expect_exit(0).stdout.is_empty()
    });
    assert!(is_restored);
    device.build_put("notes", "other content").expect_error(1, "already exists");
    assert_eq!(device.build_put("notes", "content").expect_json(0)["version"]["counter"], 2);
}

#[test]
fn members_with_damaged_stores_are_named() {
    let network = TestNetwork::start_with_shard_count(1);
    let (device, _) = network.create_owner();
    let saved = device.build_put("notes", "content").expect_json(0);
    let damaged_receipts = &saved["receipts"].as_array().unwrap()[..3];
    // The peers keep running, because a restart would repair their stores.
    for receipt in damaged_receipts {
        let peer = network.cluster.get_peer(receipt["peer_id"].as_u64().unwrap() as usize).unwrap();
        fs::remove_file(peer.data_dir.join("store/configuration-keys")).unwrap();
    }
    let output = device.build_put("notes --overwrite --json", "other content").expect_exit(4);
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let error_text = String::from_utf8(output.stderr).unwrap();
    assert_eq!(result["faults"].as_array().unwrap().len(), damaged_receipts.len());
    for (fault_index, receipt) in damaged_receipts.iter().enumerate() {
        assert_eq!(result["faults"][fault_index]["peer_id"], receipt["peer_id"]);
        assert!(error_text.contains(&format!("warning: peer {} (", receipt["peer_id"])));
    }
}

#[test]
fn members_with_damaged_stores_are_repaired() {
    let mut network = TestNetwork::start();
    let (device, _) = network.create_owner();
    let saved = device.build_put("notes", "content").expect_json(0);
    // Without repair between the pairs, only 3 shares would remain.
    for receipts in saved["receipts"].as_array().unwrap()[..6].chunks(2) {
        for receipt in receipts {
            let peer_index = receipt["peer_id"].as_u64().unwrap() as usize;
            network.cluster.kill_peer(peer_index).unwrap();
            let data_directory = network.cluster.get_peer(peer_index).unwrap().data_dir;
            fs::write(data_directory.join("store/configuration-keys"), "").unwrap();
        }
        network.cluster.start().unwrap();
    }
    assert_eq!(device.get_content("notes"), b"content");
}

#[test]
fn saved_record_is_not_reported_missing_after_every_store_is_wiped() {
    let mut network = TestNetwork::start();
    let (device, _) = network.create_owner();
    device.build_put("notes", "content").expect_exit(0);
    network.cluster.stop().unwrap();
    for peer in network.cluster.list_peers().unwrap() {
        fs::remove_dir_all(peer.data_dir).unwrap();
    }
    network.cluster.start().unwrap();
    device.build_command("get notes").expect_exit(4);
}
