//! Several devices of one owner.

use std::{
    fs,
    net::Shutdown,
    os::{fd::OwnedFd, unix::net::UnixStream},
    thread,
};

use tiwa_client::{
    Client, ReadHint, ReadValue, RecordKeys, Vault,
    vault::{Hazard, PutMode, VaultError, parse_recovery_phrase},
};

use super::support::{CommandAssertions, Device, TestNetwork};

/// Runs one `put` for each `(device, name, content)` at once, and returns the exit codes.
fn put_concurrently<const N: usize>(puts: [(&Device, &str, &str); N]) -> [i32; N] {
    thread::scope(|scope| {
        let threads = puts.map(|(device, name, content)| {
            scope.spawn(move || {
                device.build_put(name, content).output().unwrap().status.code().unwrap()
            })
        });
        threads.map(|thread| thread.join().unwrap())
    })
}

#[test]
fn phrase_recovers_every_record_after_a_removed_one() {
    let network = TestNetwork::start();
    let (laptop, phrase) = network.create_owner();
    for name in ["a", "b", "c"] {
        laptop.build_put(name, name).expect_exit(0);
    }
    laptop.build_command("rm a").expect_exit(0);
    let recovered = network.recover_device(&phrase.to_uppercase().replace(' ', " \r\n"));
    assert_eq!(recovered.list_names(), ["b", "c"]);
    recovered.build_put("b --overwrite", "stale").expect_error(1, "has not read the saved content");
    assert_eq!(recovered.get_content("b"), b"b");
    recovered.build_command("rm c").expect_exit(0);
    recovered.build_put("a", "again").expect_exit(0);
    assert_eq!(laptop.list_names(), ["a", "b"]);

    fs::write(laptop.get_path("home/index"), "damaged").unwrap();
    laptop.build_command("ls").expect_error(1, "delete that file");
    fs::remove_file(laptop.get_path("home/index")).unwrap();
    assert_eq!(laptop.list_names(), ["a", "b"]);
}

#[test]
fn unseen_edit_is_a_conflict_until_it_is_read() {
    let network = TestNetwork::start();
    let (laptop, phrase) = network.create_owner();
    let desktop = network.recover_device(&phrase);
    laptop.build_put("notes", "first").expect_exit(0);
    desktop.build_put("notes", "second").expect_error(1, "already exists");
    desktop.build_put("notes --overwrite", "second").expect_error(1, "conflict");
    assert_eq!(desktop.build_command("get notes").expect_json(0)["content"], "first");
    desktop.build_put("notes --overwrite", "second").expect_exit(0);

    assert_eq!(laptop.list_names(), ["notes"]);
    laptop.build_command("get notes -o missing/file").expect_error(1, "cannot write");
    for arguments in ["get notes", "get notes --json"] {
        let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
        laptop.build_command(arguments).stdout(full_device).expect_error(1, "cannot write");
        // Unlike a closed pipe, it fails even while another test's child process holds a copy.
        let (_reader, writer) = UnixStream::pair().unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
        laptop.build_command(arguments).stdout(OwnedFd::from(writer)).expect_exit(0);
    }
    laptop.build_put("notes --overwrite", "third").expect_error(1, "tiwa get");
    laptop.build_command("rm notes --yes").expect_error(1, "conflict");
    assert_eq!(laptop.get_content("notes"), b"second");
    laptop.build_command("rm notes --yes").expect_exit(0);
    desktop.build_command("get notes").expect_exit(3);
}

#[test]
fn concurrent_devices_keep_distinct_names_and_agree_on_a_shared_one() {
    let network = TestNetwork::start();
    let (laptop, phrase) = network.create_owner();
    let desktop = network.recover_device(&phrase);
    assert_eq!(put_concurrently([(&laptop, "a", ""), (&desktop, "b", "")]), [0, 0]);
    let expected = match put_concurrently([(&laptop, "c", "laptop"), (&desktop, "c", "desktop")]) {
        [0, 1] => "laptop",
        [1, 0] => "desktop",
        exit_codes => panic!("expected exactly one success, but got {exit_codes:?}"),
    };
    for device in [&laptop, &desktop, &network.recover_device(&phrase)] {
        assert_eq!(device.list_names(), ["a", "b", "c"]);
        assert_eq!(device.get_content("c"), expected.as_bytes());
    }
    overwrite_and_remove_concurrently([&laptop, &desktop], ["a", "b", "c"]);
    assert!(laptop.list_names().is_empty());
}

/// Each result must be definite. Unlike two processes, the two vaults send their requests at the
/// same time.
#[tokio::main(flavor = "current_thread")]
async fn overwrite_and_remove_concurrently(devices: [&Device; 2], names: [&str; 3]) {
    let vaults =
        devices.map(|device| Vault::open(&device.get_path("home"), "test passphrase").unwrap());
    let vaults = vaults
        .map(|vault| vault.with_consent_handler(|hazards| hazards == [Hazard::UnreadContent]));
    tokio::try_join!(vaults[0].recover_records(), vaults[1].recover_records()).unwrap();
    let overwrite_record = async |name| {
        let put_index =
            |index: usize| vaults[index].put(name, vec![index as u8], PutMode::Overwrite);
        let (saved, loser) = match tokio::join!(put_index(0), put_index(1)) {
            (Ok(saved), Err(VaultError::UnseenVersion)) => (saved, &vaults[1]),
            (Err(VaultError::UnseenVersion), Ok(saved)) => (saved, &vaults[0]),
            results => panic!("expected one success and one conflict, but got {results:?}"),
        };
        assert!(loser.list_cached().unwrap().iter().any(|record| record.version == saved.version));
    };
    futures_util::future::join_all(names.map(overwrite_record)).await;
    tokio::try_join!(vaults[0].recover_records(), vaults[1].recover_records()).unwrap();
    let removals = names.iter().flat_map(|name| vaults.iter().map(|vault| vault.remove(name)));
    for result in futures_util::future::join_all(removals).await {
        assert!(matches!(result, Ok(()) | Err(VaultError::NotFound)), "{result:?}");
    }
}

#[tokio::test]
async fn removal_erases_the_name_from_the_catalog() {
    let network = TestNetwork::start();
    let (device, phrase) = network.create_owner();
    let seed = parse_recovery_phrase(&phrase).unwrap();
    let view = Vault::open(&device.get_path("home"), "test passphrase").unwrap().network();
    let entry_keys = RecordKeys::derive(&seed, &view.directory().network_id(), 0);
    let client = Client::new(view, &seed);
    let has_name = async || {
        let value = client.read(&entry_keys, ReadHint::None).await.unwrap().value;
        let ReadValue::Found(page) = value else { panic!("the catalog has no page") };
        page.name == "notes" || page.content.windows(5).any(|bytes| bytes == b"notes")
    };

    device.build_put("notes", "").expect_exit(0);
    assert!(has_name().await);
    device.build_command("rm notes").expect_exit(0);
    assert!(!has_name().await);
}
