//! Commands on a network whose guards refuse part of their load.

use std::fs;

use tiwa_protocol::directory::{LinkRate, ParameterChange};

use super::support::{CommandAssertions, Device, TestNetwork, generate_content};

/// Fixes the link rate so low that a guard admits about 2 MiB of one upload at once.
#[tokio::main(flavor = "current_thread")]
pub async fn limit_capacity(network: &TestNetwork) {
    let link_rate = LinkRate { tick_ms: 25, cells_per_frame: 1 };
    network.cluster.set_link_rate(link_rate).await.unwrap();
    network.cluster.decide_change(ParameterChange::SetMaxLinkRate(link_rate)).await.unwrap();
}

/// Writes the directory `case`, whose upload exceeds [`limit_capacity`], and returns its file names.
///
/// An upload's window grows only after fast chunks, so a large file alone would be sent one chunk at
/// a time and never refused. The packs of the small files come first, and open the window.
pub fn write_bursty_directory(device: &Device) -> Vec<String> {
    let notes = (0..40).map(|index| (format!("note-{index}.txt"), (20 << 10) + index));
    fs::create_dir(device.get_path("case")).unwrap();
    let write_file = |(name, byte_count)| {
        fs::write(device.get_path("case").join(&name), generate_content(byte_count)).unwrap();
        name
    };
    notes.chain([("video.bin".to_owned(), 6 << 20)]).map(write_file).collect()
}

#[test]
fn put_says_that_the_network_is_busy_and_succeeds_after_its_retries() {
    let network = TestNetwork::start_with_shard_count(1);
    let (device, _) = network.create_owner();
    let names = write_bursty_directory(&device);
    limit_capacity(&network);
    let output = device.build_command("put case").expect_exit(0);
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(progress.contains("the network is busy; retrying in "), "{progress}");
    device.build_command("get case -o copy").expect_exit(0);
    for name in names {
        let read_file = |directory| fs::read(device.get_path(directory).join(&name)).unwrap();
        assert!(read_file("copy") == read_file("case"), "{name} differs");
    }
}
