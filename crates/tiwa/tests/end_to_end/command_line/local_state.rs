//! Commands that end before they use the network.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    os::unix::process::ExitStatusExt,
    process::{Command, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tiwa_client::Vault;

use super::{
    socks_proxy::SocksProxy,
    support::{CommandAssertions, EXECUTABLE, TestNetwork},
};

#[test]
fn init_rejects_invalid_input_and_never_replaces_state() {
    let device = TestNetwork::create().create_blank_device();
    device.build_command("ls").expect_error(1, "tiwa init");
    device.build_command("init --network passphrase").expect_error(1, "malformed");
    let mut recovery = device.build_command("init --network network.toml --recover");
    recovery.set_input("abandon ".repeat(24)).expect_error(1, "checksum");
    fs::write(device.get_path("short"), " seven77 \n").unwrap();
    let mut init = device.build_command("init --network network.toml");
    init.env("TIWA_PASSPHRASE_FILE", "short").expect_error(1, "fewer than 8 characters");
    assert!(!device.get_path("home").exists());

    let phrase = device.build_command("init --network network.toml").expect_exit(0).stdout;
    assert_eq!(String::from_utf8(phrase).unwrap().split(' ').count(), 24);
    let identity = fs::read(device.get_path("home/identity")).unwrap();
    let result = device.build_command("init --network network.toml --yes").expect_json(1);
    assert_eq!(result["error"]["kind"], "already_initialized");
    assert_eq!(fs::read(device.get_path("home/identity")).unwrap(), identity);
}

#[test]
fn update_never_empties_the_bootstrap_list() {
    let device = TestNetwork::create().create_blank_device();
    let path = device.get_path("network.toml");
    let mut network = tiwa_peer::read_network_file(&path).unwrap();
    assert!(!network.bootstrap_peers.is_empty());
    device.build_command("init --network network.toml").expect_exit(0);
    network.bootstrap_peers.clear();
    fs::write(path, network.to_toml()).unwrap();
    device.build_command("init --network network.toml --update").expect_error(1, "no bootstrap");
}

#[test]
fn passphrase_file_ignores_surrounding_whitespace_and_a_byte_order_mark() {
    let (device, _) = TestNetwork::create().create_owner();
    let build_listing = |passphrase: &str| {
        fs::write(device.get_path("passphrase"), passphrase).unwrap();
        device.build_command("ls --cached")
    };
    build_listing("test passphrase").expect_exit(0);
    build_listing("\u{feff}test passphrase \r\n").expect_exit(0);
    build_listing("Test passphrase").expect_error(1, "passphrase is wrong");
    build_listing("\n").expect_error(1, "passphrase is empty");
    build_listing("test\npassphrase").expect_error(1, "one line");
}

#[test]
fn put_rejects_oversized_input_and_invalid_names() {
    let (device, _) = TestNetwork::create().create_owner();
    File::create(device.get_path("sparse")).unwrap().set_len((8 << 30) + 1).unwrap();
    device.build_command("put sparse").expect_error(1, "8 GiB");
    device.build_put(&"x".repeat(256), "").expect_error(2, "256 bytes");
    device.build_put("", "").expect_error(2, "0 bytes");
    device.build_command("put -").expect_error(2, "--name");
}

#[test]
fn proxy_is_never_bypassed_or_resolved() {
    let (device, _) = TestNetwork::create().create_owner();
    device.build_command("ls --proxy proxy.invalid:9050").expect_error(2, "DNS");
    device.build_command("check-in --ephemeral --network network.toml").expect_error(2, "--proxy");
    let mut status = device.build_command("peer status --proxy");
    status.arg(SocksProxy::start().address.to_string()).expect_error(2, "connect directly");
    fs::remove_file(device.get_path("home/settings")).unwrap();
    device.build_command("ls").expect_error(1, "settings");
}

#[tokio::test]
async fn killed_init_has_stored_its_proxy() {
    let (device, proxy) = (TestNetwork::create().create_blank_device(), SocksProxy::start());
    let mut init = device.build_command("init --network network.toml --proxy");
    init.arg(proxy.address.to_string()).stdout(Stdio::null()).stderr(Stdio::null());
    let (mut child, home) = (init.spawn().unwrap(), device.get_path("home"));
    while !Vault::exists(&home) && child.try_wait().unwrap().is_none() {}
    child.kill().and_then(|()| child.wait()).unwrap();
    let vault = Vault::open(&home, "test passphrase").unwrap();
    assert_eq!(vault.network().proxy(), Some(proxy.address));
}

#[test]
fn wipe_needs_no_passphrase_and_keeps_other_files() {
    let (device, _) = TestNetwork::create().create_owner();
    fs::rename(device.get_path("passphrase"), device.get_path("home/other")).unwrap();
    fs::hard_link(device.get_path("home/identity"), device.get_path("link")).unwrap();
    device.build_command("wipe").expect_error(2, "ONLY key");
    device.build_command("wipe --yes").expect_error(0, "other files");
    assert_eq!(fs::read_dir(device.get_path("home")).unwrap().count(), 1);
    assert!(device.get_path("home/other").exists());
    assert!(fs::read(device.get_path("link")).unwrap().iter().all(|&byte| byte == 0));
    device.build_command("wipe --yes").expect_error(1, "not initialized");
}

#[test]
fn crash_writes_no_core_dump() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -c "$(ulimit -H -c)" && exec "$0" ui --no-browser -o out"#]);
    command.arg(EXECUTABLE).current_dir(&directory).env("TIWA_HOME", "home");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    kill(Pid::from_raw(child.id().try_into().unwrap()), Signal::SIGABRT).unwrap();
    let status = child.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::SIGABRT as i32), false));
}
