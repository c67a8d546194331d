//! `tiwa inbox` on a network whose history takes several steps to scan.

use tiwa::cluster::{LOCAL_LINK_RATE, allocate_loopback_addresses, generate_network};
use tiwa_crypto::signature::SigningKey;
use tiwa_peer::PeerConfig;
use tiwa_protocol::{directory::Genesis, release::feed::PERIOD_MS};

use super::machine::{Machine, wait_until};
use crate::command_line::support::CommandAssertions;

#[test]
fn inbox_reads_the_history_in_steps_and_only_once() {
    let addresses =
        Vec::from_iter(allocate_loopback_addresses(12).unwrap().iter().map(|it| it.listen));
    let network = generate_network(&addresses, LOCAL_LINK_RATE, Some(2), &mut rand::rng());
    let group_keys = Vec::from_iter(network.group_seeds.iter().map(SigningKey::from_secret));
    let genesis =
        Genesis { log_time_ms: 20 * PERIOD_MS + PERIOD_MS / 2, ..network.genesis.genesis };
    let network_text = genesis.sign(&group_keys).to_toml();
    let start_peer = |(&address, seed)| {
        let mut machine = Machine::new(address);
        machine.write_file("network.toml", &network_text);
        PeerConfig::new(address).create(&machine.get_path("peer.toml"), seed).unwrap();
        machine.start_peer();
        machine
    };
    let _peers = Vec::from_iter(addresses.iter().zip(&network.peer_seeds).map(start_peer));
    let user = Machine::new("user");
    user.write_file("network.toml", &network_text);
    user.write_file("passphrase", "test passphrase");
    user.follow_guide("tiwa network status --wait").expect_json(0);
    let build_command = |arguments: &str| {
        let mut command = user.build_command(&format!("tiwa {arguments}"));
        command.env("TIWA_HOME", "home").env("TIWA_PASSPHRASE_FILE", "passphrase");
        command
    };
    build_command("init --network network.toml").expect_exit(0);
    let mut progress = String::new();
    // A scan that meets a handoff or a busy guard exits with code 4, and the next one resumes.
    wait_until(|| {
        let output = build_command("inbox").output().unwrap();
        progress += &String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(0 | 4)), "{progress}");
        output.status.success()
    });
    // The first step reads 4 of the 21 days.
    assert!(progress.contains(&format!("Older feeds to read: {}.", 17 * 16)), "{progress}");
    let output = build_command("inbox").output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("Older feeds"));
}
