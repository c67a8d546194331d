//! The current binary takes over the files of a released one. See `docs/upgrade-test.md`.

mod fixture;
mod transfers;

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use fixture::Fixture;
use serde_json::{Value, json};

use crate::command_line::{
    release_index::SCAN_NOTICE, releases::list_states, reporter::read_tree,
    support::CommandAssertions,
};

/// One for each released commit, and one whose peers were killed during handoffs.
const ARCHIVE_NAMES: [&str; 4] =
    ["9adaa6b.tar.xz", "2af9775.tar.xz", "0c7fafb.tar.xz", "0c7fafb-handoffs.tar.xz"];
/// P4's limit.
const FIRING_TIMEOUT: Duration = Duration::from_secs(600);
const INBOX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The releases of the owner `absent`. The deadlines of the last two pass during the downtime.
const RELEASED_NAMES: [&str; 4] = ["collected", "uncollected", "overdue", "overdue-checked-in"];

/// Whether `actual` equals `expected`, apart from additional fields in its objects.
fn includes_value(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            fields.iter().all(|(key, value)| includes_value(&actual[key], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && expected.iter().all(|item| actual.iter().any(|row| includes_value(row, item)))
        }
        _ => actual == expected,
    }
}

#[track_caller]
fn assert_includes(actual: &Value, expected: &Value) {
    assert!(includes_value(actual, expected), "expected {expected:#}, got {actual:#}");
}

#[track_caller]
fn find_row<'a>(rows: &'a Value, name: &str) -> &'a Value {
    let row = rows.as_array().unwrap().iter().find(|row| row["name"] == name);
    row.unwrap_or_else(|| panic!("no row has the name {name:?}: {rows:#}"))
}

#[track_caller]
fn assert_content(fixture: &Fixture, path: &Path, owner_name: &str, record_name: &str) {
    let read_content = |path: &Path| match path.is_dir() {
        true => (None, read_tree(path)),
        false => (Some(fs::read(path).unwrap()), Default::default()),
    };
    let expected_path = fixture.get_path("content").join(owner_name).join(record_name);
    assert!(read_content(path) == read_content(&expected_path), "{path:?} has the wrong content");
}

fn verify_records(fixture: &Fixture, device: &str, owner_name: &str) {
    let owner = &fixture.manifest.owners[owner_name];
    assert_includes(&fixture.run_command(device, "address"), &owner.identity);
    assert_includes(&fixture.run_command(device, "ls")["records"], &owner.records);
    for record in owner.records.as_array().unwrap() {
        let name = record["name"].as_str().unwrap();
        fixture.run_command(device, &format!("get {name} -o {name}"));
        assert_content(fixture, &fixture.get_path(device).join(name), owner_name, name);
    }
}

fn verify_offline_state(fixture: &Fixture) {
    for (device, owner) in &fixture.manifest.owners {
        assert_includes(&fixture.run_command(device, "ls --cached")["records"], &owner.records);
        assert_includes(&fixture.run_command(device, "contact list")["contacts"], &owner.contacts);
        assert_eq!(fixture.run_command(device, "tokens")["available_count"], owner.token_count);
    }
    fixture.build_command("reporter", "phrase show").expect_exit(1);
    let status = fixture.run_command("local-cluster", "cluster status --dir .");
    assert_eq!(status["peers"].as_array().unwrap().len(), 12);
}

fn check_in_during_grace_period(fixture: &Fixture) {
    // An ephemeral state has no token with which to create a missing release index.
    let output = fixture.build_command("late", "check-in --ephemeral").expect_exit(0);
    assert!(output.stdout.starts_with(b"postponed-in-grace: saved"), "{output:?}");
    assert_eq!(
        String::from_utf8_lossy(&output.stderr).contains("needs a storage token"),
        !fixture.manifest.has_release_indexes,
        "{output:?}"
    );
    let result = fixture.run_command("late", "check-in");
    assert_eq!(list_states(&result), [("postponed-in-grace", "saved")]);
}

fn verify_reporter_devices(fixture: &Fixture) {
    let reporter = &fixture.manifest.owners["reporter"];
    fixture.recover_device("reporter-blank", "reporter");
    for device in ["reporter", "reporter-blank"] {
        let result = fixture.run_command(device, "release list");
        assert_includes(&result["releases"], &json!(reporter.releases));
    }
    // The stale device is first, and has never seen these releases.
    let expected = json!([{ "name": "checked-in", "state": "saved" }, { "name": "pending", "state": "saved" }]);
    for device in reporter.devices.iter().rev().map(String::as_str).chain(["reporter-blank"]) {
        assert_includes(&fixture.run_command(device, "check-in")["releases"], &expected);
        verify_records(fixture, device, "reporter");
        fixture.build_command(device, "get removed").expect_exit(3);
    }
    let output = fixture.build_command("reporter-blank", "check-in").expect_exit(0);
    assert!(!String::from_utf8_lossy(&output.stderr).contains(SCAN_NOTICE));
}

fn verify_new_writes(fixture: &Fixture) {
    let reporter = &fixture.manifest.owners["reporter"];
    for name in ["new", "removed", "notes", "story"] {
        let mut command = fixture.build_command("reporter", "put - --overwrite --yes --name");
        command.arg(name).set_input(name).expect_exit(0);
        assert_eq!(fixture.run_command("reporter-stale", &format!("get {name}"))["content"], name);
    }
    fixture.run_command("reporter", "rm root-like --yes");
    fixture.build_command("reporter-stale", "get root-like").expect_exit(3);
    fixture.run_command("reporter", "release cancel pending --yes");
    fixture.run_command("reporter", "release set new --to lawyer --after 1d --yes");
    let result = fixture.run_command("reporter-blank", "check-in");
    assert_includes(&result["releases"], &json!([{ "name": "checked-in" }, { "name": "new" }]));

    // The issuer's ledger records that the first device withdrew the invitation's whole quota.
    let mut command = fixture.build_command("reporter-blank", "tokens add");
    let output = command.arg(&reporter.invitation).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    assert_eq!(fixture.run_command("reporter-blank", "tokens")["available_count"], 0);
}

fn verify_operator_files(fixture: &Fixture) {
    let manifest = &fixture.manifest;
    for (machine, &peer_id) in &manifest.peers {
        assert_eq!(fixture.run_command(machine, "peer status")["peer_id"], peer_id);
    }
    let mut expected_groups = vec![];
    for group in manifest.network["groups"].as_array().unwrap() {
        let name = group["name"].as_str().unwrap();
        let result = fixture.run_command(name, "group peers");
        let peers = result["peers"].as_array().unwrap().iter();
        assert_eq!(peers.filter(|peer| peer["state"] != "absent").count(), group["peer_count"]);
        let quota = if name == "group-0" { &json!(11) } else { &group["quota"] };
        expected_groups.push(json!({ "name": name, "quota": quota }));
    }
    fixture.run_command("coordinator", &manifest.submit_command);
    let status = fixture.run_command("coordinator", "network status");
    assert_includes(&status["groups"], &json!(expected_groups));
    for key in ["network_id", "shard_count", "issuers", "requires_tokens"] {
        assert_eq!(status[key], manifest.network[key], "{key}");
    }

    let invitation = fixture.run_command("group-1", "group invite --quota 2");
    let mut init = fixture.build_command("new-user", "init --network ../group-1/network.toml");
    init.args(["--invite", invitation["code"].as_str().unwrap()]).expect_exit(0);
    fixture.run_command("new-user", "put ../passphrase");
}

/// Polls `inbox` on `device` until it lists all of [`RELEASED_NAMES`], and asserts that it newly
/// collects exactly `expected_names`.
fn collect_releases(fixture: &Fixture, device: &str, expected_names: &[&str], deadline: Instant) {
    let mut collected = vec![];
    loop {
        let output = fixture.build_command(device, "inbox --json").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        let releases = result["releases"].as_array().map_or(&[][..], Vec::as_slice);
        collected.extend(releases.iter().filter(|row| row["state"] == "collected").cloned());
        if output.status.success() && releases.len() >= RELEASED_NAMES.len() {
            break;
        }
        assert!(Instant::now() < deadline, "a release is missing on {device}: {result:#}");
        thread::sleep(INBOX_POLL_INTERVAL);
    }
    assert_eq!(collected.len(), expected_names.len(), "{collected:#?}");
    let (collected, sender) = (json!(collected), &fixture.manifest.owners["absent"].identity);
    for &name in expected_names {
        let release = find_row(&collected, name);
        let expected_sender = if name == "overdue" { &Value::Null } else { &sender["fingerprint"] };
        assert_eq!(&release["sender"], expected_sender, "{name}");
        let path = fixture.get_path(device).join(release["path"].as_str().unwrap());
        assert_content(fixture, &path, "absent", name);
    }
}

fn verify_firing(fixture: &Fixture, deadline: Instant) {
    collect_releases(fixture, "recipient", &RELEASED_NAMES[1..], deadline);
    fixture.recover_device("recipient-blank", "recipient");
    collect_releases(fixture, "recipient-blank", &RELEASED_NAMES, deadline);

    // These are the owner's first commands since the peers started.
    let expected = RELEASED_NAMES.map(|name| json!({ "name": name, "state": "fired" }));
    let result = fixture.build_command("absent", "check-in").expect_json(5);
    assert_includes(&result["releases"], &json!(expected));
    fixture.build_command("absent", "rm collected --yes").expect_exit(5);
    verify_records(fixture, "absent", "absent");
    let result = fixture.run_command("late", "release list");
    assert_eq!(list_states(&result), [("postponed-in-grace", "pending")]);
}

fn verify_upgrade(archive_name: &str) {
    let mut fixture = Fixture::extract_archive(archive_name);
    verify_offline_state(&fixture);
    let start_time = Instant::now();
    fixture.start_peers();
    check_in_during_grace_period(&fixture);
    thread::scope(|scope| {
        scope.spawn(|| verify_operator_files(&fixture));
        verify_reporter_devices(&fixture);
        verify_new_writes(&fixture);
    });
    verify_firing(&fixture, start_time + FIRING_TIMEOUT);
}

/// One test opens all archives, so that their grace periods overlap and occupy one test thread.
#[test]
fn upgrade_keeps_all_state_and_fires_overdue_releases() {
    thread::scope(|scope| {
        for archive_name in ARCHIVE_NAMES {
            let builder = thread::Builder::new().name(archive_name.to_owned());
            builder.spawn_scoped(scope, move || verify_upgrade(archive_name)).unwrap();
        }
    });
}

#[test]
fn upgrade_comparison_accepts_only_added_fields() {
    let expected = json!([{ "name": "a", "size": 1 }, { "name": "b" }]);
    let is_accepted = |actual| includes_value(&actual, &expected);
    assert!(is_accepted(json!([{ "name": "b", "added": 0 }, { "name": "a", "size": 1 }])));
    assert!(!is_accepted(json!([{ "name": "a", "size": 2 }, { "name": "b" }])));
    assert!(!is_accepted(json!([{ "name": "a" }, { "name": "b" }])));
    assert!(!is_accepted(json!([{ "name": "a", "size": 1 }])));
    assert!(!is_accepted(json!([{ "name": "a", "size": 1 }, { "name": "b" }, { "name": "c" }])));
}
