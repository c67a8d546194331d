//! A member whose disk blocks, in a network of real processes.

use std::fs::{self, File};

use nix::{sys::stat::Mode, unistd::mkfifo};
use serde_json::json;

use super::machine::wait_until;
use crate::command_line::support::{CommandAssertions, TestNetwork};

#[test]
fn member_with_a_hung_disk_is_reported_and_replaced_and_then_returns() {
    let network = TestNetwork::start_with_shard_count(1);
    let (operator, cluster) = (network.create_blank_device(), &network.cluster);
    let count_seats = |index| cluster.get_peer(index).unwrap().status.map_or(0, |it| it.seat_count);
    let member = cluster.list_peers().unwrap().into_iter().find(|it| count_seats(it.index) > 0);
    let member = member.unwrap();
    // The directory thread reads this file each second, and blocks while it has no writer.
    let path = member.data_dir.with_file_name("voting-stopped");
    mkfifo(&path, Mode::S_IRWXU).unwrap();
    wait_until(|| {
        let health = operator.build_command("network status --network network.toml").expect_json(0);
        health["stalled_peers"] == json!([member.peer_id]) && health["state"] != "healthy"
    });
    let other_indexes = (0..cluster.peer_count()).filter(|&index| index != member.index);
    wait_until(|| other_indexes.clone().map(count_seats).sum::<u32>() == 9);

    let mut writer = File::options().write(true).open(&path).unwrap();
    fs::remove_file(&path).unwrap();
    std::io::Write::write_all(&mut writer, b"0").unwrap();
    drop(writer);
    operator.build_command("network status --network network.toml --wait 120").expect_json(0);
    wait_until(|| {
        let status = cluster.get_peer(member.index).unwrap().status.unwrap();
        status.is_ready() && status.epoch > member.status.as_ref().unwrap().epoch
    });
}
