//! Releases, from setting one to collecting it.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tiwa_client::{
    Identity, Vault,
    vault::{ReleaseReport, ReleaseState},
};

use super::{
    release_index::{
        check_in_costs_the_same_with_more_names, concurrent_devices_keep_every_release_in_the_index,
    },
    support::{CommandAssertions, Device, TestNetwork, compile_clock_library, generate_content},
};

/// The test vector of the `age` crate.
const AGE_IDENTITY: &str =
    "AGE-SECRET-KEY-1GQ9778VQXMMJVE8SK7J6VT8UJ4HDQAJUVSFCWCM02D8GEWQ72PVQ2Y5J33";

pub fn get_address(device: &Device) -> String {
    String::from_utf8(device.build_command("address").expect_exit(0).stdout)
        .unwrap()
        .trim()
        .to_owned()
}

pub fn wait_for_inbox(device: &Device, arguments: &str) -> Value {
    let deadline = Instant::now() + Duration::from_secs(240);
    loop {
        let output = device.build_command(arguments).arg("--json").output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        if let Some([release]) = result["releases"].as_array().map(Vec::as_slice) {
            return release.clone();
        }
        assert!(Instant::now() < deadline, "expected exactly one release: {result}");
    }
}

pub fn list_states(result: &Value) -> Vec<(&str, &str)> {
    let releases = result["releases"].as_array().unwrap().iter();
    releases
        .map(|release| (release["name"].as_str().unwrap(), release["state"].as_str().unwrap()))
        .collect()
}

fn fire_and_collect(network: &TestNetwork, recipient: &Device) -> Value {
    let ((owner, phrase), content) = (network.create_owner(), generate_content(512 << 10));
    owner.build_put("../evidence", &content).expect_exit(0);
    let lawyer = AGE_IDENTITY.parse::<Identity>().unwrap().to_recipient();
    let set =
        format!("release set ../evidence -y --to {} --to {lawyer} --after", get_address(recipient));
    owner.build_command(&set).arg("1h").expect_exit(0);
    assert_eq!(recipient.build_command("inbox").expect_json(0)["releases"], json!([]));
    let terms = owner.build_command(&set).arg("5s").expect_json(0);
    let fingerprint = owner.build_command("address").expect_json(0)["fingerprint"].clone();
    drop(owner);

    let release = wait_for_inbox(recipient, "inbox");
    assert_eq!((&release["name"], &release["sender"]), (&json!("../evidence"), &fingerprint));
    // The directory's time, which dates the release, lags by up to one epoch.
    let earliest_ms = terms["deadline_unix_ms"].as_i64().unwrap() - 10_000;
    let latest_ms = jiff::Timestamp::now().as_millisecond() + 5000;
    let released_by_ms = release["released_by_unix_ms"].as_i64().unwrap();
    assert!((earliest_ms..latest_ms).contains(&released_by_ms), "{terms} {release}");
    let path = format!("inbox/{}/_._evidence", release["id"].as_str().unwrap());
    assert_eq!(fs::read(recipient.get_path(&path)).unwrap(), content);
    fs::write(recipient.get_path(&path), "annotated").unwrap();
    assert_eq!(wait_for_inbox(recipient, "inbox")["state"], "present");
    assert_eq!(fs::read(recipient.get_path(&path)).unwrap(), b"annotated");
    let collect_concurrently = || recipient.build_command("inbox -o concurrent").expect_exit(0);
    std::thread::scope(|scope| [(); 2].map(|()| scope.spawn(collect_concurrently)).map(drop));

    let owner = network.recover_device(&phrase);
    assert_eq!(
        list_states(&owner.build_command("check-in").expect_json(5)),
        [("../evidence", "fired")]
    );
    check_in_beside_an_old_firing(network, &owner, &phrase);
    for arguments in ["release cancel ../evidence", "rm ../evidence"] {
        owner.build_command(arguments).expect_error(5, "too late");
    }
    assert_eq!(owner.build_command("inbox").expect_json(0)["releases"], json!([]));
    fs::write(owner.get_path("key.txt"), format!("\u{feff}# created\r\n{AGE_IDENTITY}\r\n"))
        .unwrap();
    let mut command = owner.build_command("inbox --watch --identity key.txt");
    // Like a full disk, this makes every update of the state fail.
    let lock_path = owner.get_path("home/index.lock");
    fs::remove_file(&lock_path).and_then(|()| fs::create_dir(&lock_path)).unwrap();
    let mut watcher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut warnings = BufReader::new(watcher.stderr.take().unwrap()).lines();
    assert!(warnings.any(|line| line.unwrap().contains("index.lock")));
    fs::remove_dir(lock_path).unwrap();
    let line = BufReader::new(watcher.stdout.take().unwrap()).lines().next();
    watcher.kill().unwrap();
    watcher.wait().unwrap();
    assert!(line.unwrap().unwrap().contains(fingerprint.as_str().unwrap()));
    assert_eq!(fs::read(owner.get_path(&path)).unwrap(), content);
    release
}

/// Neither a device without a state nor a fast clock makes a saved check-in seem too late.
fn check_in_beside_an_old_firing(network: &TestNetwork, owner: &Device, phrase: &str) {
    owner.build_put("will", "text").expect_exit(0);
    owner
        .build_command("release set will -y --after 2h --to")
        .arg(get_address(owner))
        .expect_exit(0);
    let blank_device = network.create_blank_device();
    let result =
        blank_device.build_command("check-in --ephemeral").set_input(phrase).expect_json(0);
    assert_eq!(list_states(&result), [("../evidence", "fired"), ("will", "saved")]);

    let read_output = |arguments| {
        String::from_utf8(owner.build_command(arguments).expect_exit(0).stdout).unwrap()
    };
    let listing = read_output("ls --long");
    assert!(
        listing.contains("evidence  (FIRED)") && listing.contains("will  (release set)"),
        "{listing}"
    );
    owner.build_command("contact add Bisi --address").arg(get_address(owner)).expect_exit(0);
    assert!(read_output("release list").contains("to Bisi (age1"));
    owner.build_command("contact rm Bisi").expect_exit(0);
    assert!(read_output("release list").contains("to the FORMER address of Bisi (age1"));

    compile_clock_library(&owner.get_path("clock_offset.so"));
    let run_with_fast_clock = |arguments| {
        let mut command = owner.build_command(arguments);
        command.env("LD_PRELOAD", "./clock_offset.so").env("CLOCK_OFFSET_S", "86400");
        String::from_utf8(command.expect_exit(0).stderr).unwrap()
    };
    assert!(run_with_fast_clock("ls --cached").contains("was due"));
    run_with_fast_clock("check-in");
    let warning = run_with_fast_clock("ls --cached");
    assert!(warning.contains("fires in"), "{warning}");
}

fn change_from_two_devices(network: &TestNetwork, recipient: &Device) {
    let (laptop, phrase) = network.create_owner();
    let (desktop, kept, removed) =
        (network.recover_device(&phrase), get_address(&laptop), get_address(recipient));
    laptop.build_put("notes", "first").expect_exit(0);
    let set =
        |arguments: String| laptop.build_command(&format!("release set notes -y {arguments}"));
    set(format!("--to {kept} --at 2020-01-01T00:00Z")).expect_error(2, "already passed");
    // With --after, the random extension could exceed what the check-in adds.
    let deadline = jiff::Timestamp::now() + Duration::from_secs(7200);
    let first = set(format!("--to {kept} {removed} --at {deadline}")).expect_json(0);

    let checked_in = desktop.build_command("check-in --spread 1s").expect_json(0);
    assert_eq!(list_states(&checked_in), [("notes", "saved")]);
    assert!(
        checked_in["releases"][0]["deadline_unix_ms"].as_u64() > first["deadline_unix_ms"].as_u64()
    );
    desktop.get_content("notes");
    let anonymous = set(format!("--to {kept} --anonymous")).expect_json(0);
    assert_eq!(anonymous["deadline_unix_ms"], checked_in["releases"][0]["deadline_unix_ms"]);
    assert_eq!(anonymous["interval_ms"], first["interval_ms"]);
    let second = set("--after 3h".to_owned()).expect_json(0);
    assert_eq!((&second["recipients"], &second["anonymous"]), (&json!([kept]), &json!(true)));
    let verify_listing = |expected: &str| {
        let text = String::from_utf8(laptop.build_command("release list").expect_exit(0).stdout);
        assert!(text.as_ref().unwrap().contains(expected), "{text:?}");
    };
    verify_listing("anonymous; interval 3 hours");
    laptop.build_command(&format!("contact add Bisi --address {kept}")).expect_exit(0);
    let review = String::from_utf8(set("--signed".to_owned()).expect_exit(0).stderr).unwrap();
    assert!(review.contains(&format!("Bisi ({kept})")), "{review}");
    assert!(!review.contains("unverified") && !review.contains("first"), "{review}");
    verify_listing("signed by you; interval 3 hours");

    desktop.build_put("notes --overwrite", "private").expect_error(1, &kept);
    for arguments in ["rm notes", "release cancel notes", "release set notes --after 1h"] {
        assert_eq!(
            desktop.build_command(arguments).expect_json(1)["error"]["kind"],
            "needs_consent"
        );
    }
    desktop.build_put("notes --overwrite --yes", "second").expect_error(0, &kept);
    let listed = &laptop.build_command("release list").expect_json(0)["releases"][0];
    assert_eq!((&listed["recipients"], &listed["deadline"]), (&json!([kept]), &second["deadline"]));

    // Like a full disk, this makes every update of the state fail.
    let lock_path = laptop.get_path("home/index.lock");
    fs::remove_file(&lock_path).and_then(|()| fs::create_dir(&lock_path)).unwrap();
    laptop.build_command("release cancel notes").expect_error(0, "Cancelled the release");
    fs::remove_dir(lock_path).unwrap();
    desktop.build_put("notes --overwrite", "third").expect_error(0, "no longer has a release");
    assert_eq!(laptop.build_command("release list").expect_json(0)["releases"], json!([]));

    let list_changes = || {
        // A listing that cannot be printed shows nothing.
        let mut listing = desktop.build_command("release list --json");
        let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
        assert!(!listing.stdout(full_device).output().unwrap().status.success());
        desktop.build_command("check-in").expect_json(0)["changes"].take()
    };
    assert_eq!(list_changes(), json!([{ "name": "notes", "cancelled": true }]));
    assert_eq!(list_changes(), json!([]));

    laptop.get_content("notes");
    let third = set(format!("--to {kept} --after 4h")).expect_json(0);
    find_release_of_other_device(&desktop, third["deadline_unix_ms"].as_u64().unwrap());
    desktop.build_command("release list").expect_exit(0);
    laptop.build_command("contact rm Bisi").expect_exit(0);
    set("--after 5h".to_owned()).expect_error(0, "FORMER address of Bisi");
    assert_eq!(list_changes(), json!([{ "name": "notes", "cancelled": false }]));
    desktop.build_command("release list").expect_exit(0);
    desktop.build_put("notes --overwrite", "fourth").expect_exit(0);
}

#[tokio::main]
async fn find_release_of_other_device(device: &Device, expected_ms: u64) {
    let vault = Vault::open(&device.get_path("home"), "test passphrase").unwrap();
    let list_deadlines = |report: ReleaseReport| {
        Vec::from_iter(report.releases.into_iter().map(|release| match release.state {
            Ok(ReleaseState::Pending { deadline_ms, .. }) => deadline_ms,
            state => panic!("the release is {state:?}"),
        }))
    };
    assert!(vault.list_cached_releases().unwrap().releases.is_empty());
    assert_eq!(list_deadlines(vault.refresh_record("notes").await.unwrap()), [expected_ms]);
    assert_eq!(list_deadlines(vault.list_cached_releases().unwrap()), [expected_ms]);
}

#[test]
fn release_fires_without_its_owner_and_stays_collectable_after_a_restart() {
    let mut network = TestNetwork::start();
    let (recipient, phrase) = network.create_owner();
    let release = thread::scope(|scope| {
        scope.spawn(|| {
            check_in_costs_the_same_with_more_names(&network);
            concurrent_devices_keep_every_release_in_the_index(&network);
        });
        let release = fire_and_collect(&network, &recipient);
        change_from_two_devices(&network, &recipient);
        release
    });

    network.cluster.stop().unwrap();
    recipient.build_command("inbox").expect_exit(4);
    recipient.build_command("check-in --retry-for 1s").expect_error(4, "may NOT be postponed");
    network.cluster.start().unwrap();
    let mut again = wait_for_inbox(&network.recover_device(&phrase), "inbox");
    // On the day of a release, each device dates it by its own first scan.
    for key in ["released_by", "released_by_unix_ms"] {
        again[key] = release[key].clone();
    }
    assert_eq!(again, release);
}

#[test]
fn invalid_deadlines_and_recipients_are_usage_errors() {
    let network = TestNetwork::create();
    let (device, _) = network.create_owner();
    let address = get_address(&device);
    thread::scope(|scope| {
        for (arguments, expected) in [
            (format!("--to {address} --after 5m"), "minutes or months"),
            (format!("--to {address} --at 2031-10-26T02:30"), "clock change"),
            (format!("--to {address}"), "--after"),
            (format!("--to {} --after 1d", &address[..61]), "mistyped"),
            (format!("--to {AGE_IDENTITY} --after 1d"), "private key"),
        ] {
            let mut command = device.build_command(&format!("release set notes {arguments}"));
            scope.spawn(move || {
                command.env("TZ", "CET-1CEST,M3.5.0,M10.5.0/3").expect_error(2, expected)
            });
        }
    });
}
