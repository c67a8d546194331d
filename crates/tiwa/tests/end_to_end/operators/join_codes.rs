//! A delegate hands out codes, and volunteers join with one command each.

use std::{fs, io::Write, net::TcpStream, os::unix::fs::PermissionsExt, process::Command};

use serde_json::{Value, json};
use tiwa::cluster::allocate_loopback_addresses;

use super::{
    founding::Partners,
    machine::{Machine, wait_until},
};
use crate::command_line::support::CommandAssertions;

/// Describes the package's unit, and records the other commands.
const MOCK_SYSTEMCTL: &str = r#"#!/bin/sh
case $1 in
    show) echo "ExecStart={ argv[]=/usr/bin/tiwa peer run --config $(pwd -P)/peer.toml ; pid=0 }" ;;
    *) echo "$@" > systemctl.log ;;
esac
"#;

/// The machine has no file, and does not know its public address unless `host` is a name.
fn build_setup(volunteer: &Machine, code: &Value, host: &str) -> Command {
    let mut command = volunteer.follow_guide("tiwa peer setup");
    let (_, port) = volunteer.name.split_once(':').unwrap();
    command.env("JOIN_CODE", code["code"].as_str().unwrap());
    command.args(["--advertise", &format!("{host}:{port}"), "--listen", &volunteer.name]);
    command
}

/// Returns the status that the command prints.
fn set_up_service(volunteer: &mut Machine, code: &Value) -> Value {
    volunteer.write_file("bin/systemctl", MOCK_SYSTEMCTL);
    let permissions = fs::Permissions::from_mode(0o755);
    fs::set_permissions(volunteer.get_path("bin/systemctl"), permissions).unwrap();
    let mut command = build_setup(volunteer, code, "auto");
    let search_path = command.get_envs().find(|(key, _)| *key == "PATH").unwrap().1.unwrap();
    let search_path = format!("{}:{}", volunteer.get_path("bin").display(), search_path.display());
    let setup = std::thread::spawn(move || command.env("PATH", search_path).expect_json(0));
    wait_until(|| volunteer.get_path("systemctl.log").exists() || setup.is_finished());
    volunteer.start_peer();
    let status = setup.join().unwrap();
    assert_eq!(volunteer.read_file("systemctl.log"), "enable --now tiwa-peer\n");
    status
}

/// Returns an empty text until `address` answers.
fn scrape_metrics(address: &str) -> String {
    let response = TcpStream::connect(address).and_then(|mut stream| {
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        std::io::read_to_string(stream)
    });
    response.unwrap_or_default()
}

fn assert_peer_exports_the_metrics_of_its_alerts(address: &str) {
    let rules = include_str!("../../../../../packaging/prometheus/tiwa-alerts.yml");
    let words = rules.split_once("name: tiwa-peer").unwrap().1.split_whitespace();
    let names = Vec::from_iter(words.filter(|word| word.starts_with("tiwa_")));
    assert!(names.len() > 5);
    wait_until(|| {
        let text = scrape_metrics(address);
        names.iter().all(|name| text.contains(&format!("\n{name} ")))
    });
}

fn assert_monitor_serves_metrics(partners: &Partners) {
    let status = partners.get_status();
    assert_eq!((&status["record_percent"], &status["disk_percent"]), (&json!(0), &json!(0)));
    let mut machine = Machine::new(allocate_loopback_addresses(1).unwrap()[0].listen);
    partners.coordinator.send_file("network.toml", &machine, "network.toml");
    let mut command = machine.follow_guide("tiwa network monitor");
    machine.start_peer_command(command.args(["--interval", "1", "--listen", &machine.name]));
    wait_until(|| scrape_metrics(&machine.name).contains("\ntiwa_network_disk_fill_ratio 0\n"));
    machine.stop_peer();
}

#[test]
fn volunteers_join_with_the_codes_of_a_delegate() {
    let mut partners = Partners::export_profiles_of(16);
    partners.distribute_draft();
    partners.complete_founding();
    partners.groups.iter_mut().flat_map(|group| &mut group.peers).for_each(Machine::start_peer);
    partners.coordinator.follow_guide("tiwa network status --wait").expect_json(0);
    let administrator = &partners.groups[5].administrator;
    let delegate = Machine::new(&administrator.name);
    partners.coordinator.send_file("network.toml", &delegate, "network.toml");
    let key = delegate.follow_guide("tiwa group init").expect_json(0)["group_key"].clone();
    let change_delegates = |machine: &Machine, prefix| {
        let mut command = machine.follow_guide(prefix);
        command.env("DELEGATE_KEY", key.as_str().unwrap());
        command
    };
    delegate.follow_guide("tiwa group join-codes").expect_error(1, "`tiwa group add-delegate`");
    let result = change_delegates(administrator, "tiwa group add-delegate").expect_json(0);
    assert_eq!(result["delegates"], json!([key]));
    change_delegates(&delegate, "tiwa group remove-delegate").expect_error(1, "a delegate's key");
    let codes = delegate.follow_guide("tiwa group join-codes").expect_json(0)["codes"].clone();
    assert_eq!(codes.as_array().unwrap().len(), 50);

    let addresses = allocate_loopback_addresses(4).unwrap();
    let [mut first, mut second, third] =
        [0, 1, 2].map(|index| Machine::new(addresses[index].listen));
    let status = set_up_service(&mut first, &codes[0]);
    assert_eq!((&status["state"], &status["role"]), (&json!("running"), &json!("storage")));
    assert_eq!(status["advertised_address"], first.name);
    wait_until(|| first.follow_guide("tiwa peer status --wait").expect_json(0)["seat_count"] != 0);
    // Without systemd, the command runs the peer itself.
    let (mut setup, metrics_address) =
        (build_setup(&second, &codes[1], "localhost"), addresses[3].listen.to_string());
    second.start_peer_command(setup.args([
        "--metrics",
        &metrics_address,
        "--max-monthly-traffic",
        "900TB",
    ]));
    wait_until(|| second.get_path("peer.status").exists());
    let status = second.follow_guide("tiwa peer status --wait").expect_json(0);
    assert_eq!(status["advertised_address"], second.name);
    assert_peer_exports_the_metrics_of_its_alerts(&metrics_address);
    assert_eq!(build_setup(&second, &codes[1], "auto").expect_json(0)["pid"], status["pid"]);
    let peers = administrator.follow_guide("tiwa group peers").expect_json(0)["peers"].clone();
    assert_eq!(
        (&peers[2]["code_id"], &peers[2]["is_designated"]),
        (&codes[0]["id"], &json!(false))
    );

    let revoke_code = |text: &Value| {
        let mut command = delegate.follow_guide("tiwa group revoke-code");
        command.env("CODE", text.as_str().unwrap()).expect_json(0)
    };
    build_setup(&third, &codes[0], "auto").expect_error(1, "another peer has joined");
    assert_eq!(revoke_code(&codes[0]["id"])["identity_key"], peers[2]["identity_key"]);
    revoke_code(&codes[2]["code"]);
    build_setup(&third, &codes[2], "auto").expect_error(1, "has revoked this join code");
    let truncated = json!({ "code": codes[3]["code"].as_str().unwrap()[..200] });
    build_setup(&third, &truncated, "auto").expect_error(2, "incomplete or mistyped");

    partners.name_issuers(&[5]);
    let mut command = delegate.follow_guide("tiwa group invite");
    let invitations = command.args(["--count", "2"]).expect_json(0)["codes"].clone();
    revoke_code(&invitations[0]["code"]);
    let device = super::tokens::Device::new(&partners);
    device.build_command("init --network network.toml").expect_exit(0);
    let add_invitation = |index: usize| {
        device
            .build_command(&format!("tokens add {}", invitations[index]["code"].as_str().unwrap()))
    };
    add_invitation(0).expect_error(1, "its group has revoked it");
    assert!(add_invitation(1).expect_json(0)["available_count"].as_u64() > Some(0));

    assert_monitor_serves_metrics(&partners);
    change_delegates(administrator, "tiwa group remove-delegate").expect_json(0);
    build_setup(&third, &codes[3], "auto").expect_error(1, "or the key that signed it");
    assert!(!third.get_path("peer.seed").exists());
}
