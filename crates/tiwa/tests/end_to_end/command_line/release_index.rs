//! What a check-in requests and prints, with and without a complete release index.

use std::{
    io::{BufRead, BufReader, Read},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use tiwa_client::{Vault, vault::Deadline};

use super::{
    releases::{get_address, list_states},
    socks_proxy::SocksProxy,
    support::{CommandAssertions, Device, TestNetwork},
};

/// Printed whenever a command reads records that may have no release.
pub const SCAN_NOTICE: &str = "Reading every record";
/// A scan of these would more than treble the requests of a check-in.
const OTHER_NAME_COUNT: usize = 6;

/// Returns the names that are printed as saved, and whether the check-in scanned.
#[track_caller]
fn run_check_in(command: &mut Command) -> (Vec<String>, bool) {
    let output = command.expect_exit(0);
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let mut names = Vec::from_iter(lines.map(|line| line.split_once(": saved").unwrap().0.into()));
    names.sort();
    (names, String::from_utf8_lossy(&output.stderr).contains(SCAN_NOTICE))
}

fn build_blank_check_in(network: &TestNetwork, phrase: &str) -> (Device, Command) {
    let device = network.create_blank_device();
    let mut command = device.build_command("check-in --ephemeral");
    command.set_input(phrase);
    (device, command)
}

/// Leaves the release index incomplete, as an interrupted `release set` does.
#[tokio::main(flavor = "current_thread")]
async fn set_release_without_scan(device: &Device, name: &str) {
    let vault = Vault::open(&device.get_path("home"), "test passphrase").unwrap();
    let (recipients, deadline) = ([vault.get_address()], Deadline::After(Duration::from_hours(1)));
    let plan = vault.plan_release(name, &recipients, deadline, false).await.unwrap();
    vault.set_release(plan).await.unwrap();
    vault.close().await.unwrap();
}

/// Every request is a circuit of one size, so the bytes that a client sends count its requests.
pub fn check_in_costs_the_same_with_more_names(network: &TestNetwork) {
    let ((laptop, phrase), proxy) = (network.create_owner(), SocksProxy::start());
    laptop.build_put("will", "text").expect_exit(0);
    set_release_without_scan(&laptop, "will");
    let check_in = |is_scan_expected: bool| {
        let (_device, mut command) = build_blank_check_in(network, &phrase);
        command.env("TIWA_PROXY", proxy.address.to_string());
        assert_eq!(run_check_in(&mut command), (vec!["will".into()], is_scan_expected));
        std::mem::take(&mut proxy.lock_state().byte_counts)[0]
    };
    let scan_bytes = check_in(true);
    // The lower of two runs excludes a cover read or a repeated request.
    let one_name_bytes = check_in(false).min(check_in(false));
    for number in 0..OTHER_NAME_COUNT {
        laptop.build_put(&number.to_string(), "").expect_exit(0);
    }
    let more_names_bytes = check_in(false).min(check_in(false));
    println!("sent bytes: scan {scan_bytes}, one name {one_name_bytes}, more {more_names_bytes}");
    assert!(2 * more_names_bytes <= 3 * one_name_bytes);

    proxy.lock_state().is_refusing = true;
    let build_check_in = |options: &str| {
        laptop.build_command(&format!("check-in --proxy {} {options}", proxy.address))
    };
    let result = build_check_in("--retry-for 1s").expect_json(4);
    assert_eq!(list_states(&result), [("will", "not_saved")]);
    let mut command = build_check_in("--json");
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut error_stream, mut text) =
        (BufReader::new(child.stderr.take().unwrap()), String::new());
    error_stream.read_line(&mut text).unwrap();
    proxy.lock_state().is_refusing = false;
    error_stream.read_to_string(&mut text).unwrap();
    assert!(child.wait().unwrap().success(), "{text}");
    assert!(text.starts_with("Still trying, for up to 10 minutes"), "{text}");
    assert!(text.contains("will: saved") && !text.contains(SCAN_NOTICE), "{text}");
}

pub fn concurrent_devices_keep_every_release_in_the_index(network: &TestNetwork) {
    let (laptop, phrase) = network.create_owner();
    let (desktop, address) = (network.recover_device(&phrase), get_address(&laptop));
    let build_set = |device: &Device, name: &str| {
        device.build_command(&format!("release set {name} --yes --to {address} --after 5min"))
    };
    let assert_saved = |expected: &[&str]| {
        let (_device, mut command) = build_blank_check_in(network, &phrase);
        let (names, has_scanned) = run_check_in(&mut command);
        assert!(names == expected && !has_scanned, "{names:?}, has_scanned: {has_scanned}");
    };
    laptop.build_put("a", "").expect_exit(0);
    desktop.build_put("b", "").expect_exit(0);
    thread::scope(|scope| {
        scope.spawn(|| build_set(&laptop, "a").expect_exit(0));
        build_set(&desktop, "b").expect_exit(0);
    });
    assert_saved(&["a", "b"]);

    // The cancellation in the laptop's cache must not remove the entry of a later release.
    laptop.build_command("release cancel a").expect_exit(0);
    desktop.get_content("a");
    thread::scope(|scope| {
        scope.spawn(|| desktop.build_command("rm b").expect_exit(0));
        build_set(&desktop, "a").expect_exit(0);
    });
    assert_eq!(run_check_in(&mut laptop.build_command("check-in")), (vec!["a".into()], false));
    assert_saved(&["a"]);
}
