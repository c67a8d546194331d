//! One device on a healthy cluster.

use std::{fs, os::unix::fs::MetadataExt, thread};

use super::support::{CommandAssertions, TestNetwork, generate_content};

#[test]
fn records_from_empty_to_2_mib_round_trip() {
    let network = TestNetwork::start();
    let (device, _) = network.create_owner();
    for (name, byte_count) in [("empty", 0), ("small", 4097), ("largest", 2 << 20)] {
        let content = generate_content(byte_count);
        fs::write(device.get_path(name), &content).unwrap();
        let saved = device.build_command("put").arg(device.get_path(name)).expect_json(0);
        assert_eq!(saved["size_bytes"], byte_count);
        assert!(saved["receipts"].as_array().unwrap().len() >= 7);
        assert!(device.get_content(name) == content, "{name} differs");
    }
    assert_eq!(device.list_names(), ["empty", "largest", "small"]);
}

#[test]
fn name_is_overwritten_removed_and_created_again() {
    let network = TestNetwork::start();
    let (device, _) = network.create_owner();
    device.build_command("get caf\u{e9}").expect_error(3, "tiwa ls");
    device.build_put("cafe\u{301}", "first").expect_exit(0);
    device.build_put("caf\u{e9}", "first").expect_error(1, "--overwrite");
    let saved = device.build_put("caf\u{e9} --overwrite", "second").expect_json(0);
    let refusal = device.build_put("caf\u{e9} --overwrite", "").expect_json(1);
    assert_eq!(refusal["error"]["kind"], "needs_consent");
    let read = device.build_command("--yes get cafe\u{301}").expect_json(0);
    assert_eq!(read["content"], "second");
    assert_eq!(read["version"], saved["version"]);

    for command in ["get", "rm"] {
        device.build_command(command).arg("caf\u{e9}/").expect_error(3, "use \"caf\u{e9}\"");
    }
    device.build_command("rm caf\u{e9} --yes").expect_exit(0);
    device.build_command("get caf\u{e9}").expect_exit(3);
    device.build_command("rm caf\u{e9}").expect_exit(3);
    assert!(device.list_names().is_empty());

    device.build_put("caf\u{e9}", "third").expect_exit(0);
    device.build_put("../\u{1b}[2J\n", "").expect_exit(0);
    let listing = String::from_utf8(device.build_command("ls -l").expect_exit(0).stdout).unwrap();
    assert_eq!(listing, "      0  ../\\u001b[2J\\u000a\n      5  caf\u{e9}\n");
    let names = String::from_utf8(device.build_command("ls").expect_exit(0).stdout).unwrap();
    assert_eq!(names, "../\\u001b[2J\\u000a\ncaf\u{e9}\n");
}

#[test]
fn output_and_state_files_are_private() {
    let network = TestNetwork::start();
    let (device, _) = network.create_owner();
    device.build_put("confidential", "confidential").expect_exit(0);
    let output_path = device.get_path("output");
    fs::write(&output_path, "previous").unwrap();
    device.build_command("get missing -o output").expect_exit(3);
    assert_eq!(fs::read(&output_path).unwrap(), b"previous");
    device.build_command("get confidential -o output").expect_exit(0);
    assert_eq!(fs::read(&output_path).unwrap(), b"confidential");
    assert_eq!(output_path.metadata().unwrap().mode() & 0o777, 0o600);

    assert_eq!(device.get_path("home").metadata().unwrap().mode() & 0o777, 0o700);
    for entry in fs::read_dir(device.get_path("home")).unwrap() {
        let path = entry.unwrap().path();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600, "{path:?}");
        let text = fs::read(&path).unwrap().escape_ascii().to_string();
        assert!(!text.contains("confidential") && !text.contains("127.0.0.1"), "{path:?}");
    }
}

#[test]
fn get_writes_to_open_and_closed_pipes() {
    let network = TestNetwork::start();
    let (device, _) = network.create_owner();
    device.build_put("notes", b"\x1b\xff").expect_exit(0);
    assert_eq!(device.build_command("get notes -o /dev/fd/1").expect_exit(0).stdout, b"\x1b\xff");
    assert_eq!(device.build_command("get notes").expect_json(0)["content_hex"], "1bff");
    for arguments in ["get notes", "--json ls"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        assert_eq!(device.build_command(arguments).stdout(writer).expect_exit(0).stderr, b"");
    }
}

#[test]
fn concurrent_processes_save_every_record() {
    let network = TestNetwork::start();
    let (device, phrase) = &network.create_owner();
    let names = ["a", "b", "c", "d", "e"];
    thread::scope(|scope| {
        for name in names {
            scope.spawn(move || device.build_put(name, name).expect_exit(0));
        }
    });
    let cached = device.build_command("ls --cached").expect_json(0);
    assert_eq!(cached["records"].as_array().unwrap().len(), names.len());
    assert_eq!(network.recover_device(phrase).list_names(), names);
}
