//! Commands on a network whose guards refuse part of their load.

use tiwa_protocol::directory::{LinkRate, ParameterChange};

use super::support::{CommandAssertions, TestNetwork, generate_content};

/// Fixes the link rate so low that a guard admits about 2 MiB of one upload at once.
#[tokio::main(flavor = "current_thread")]
pub async fn limit_capacity(network: &TestNetwork) {
    let link_rate = LinkRate { tick_ms: 100, cells_per_frame: 4 };
    network.cluster.set_link_rate(link_rate).await.unwrap();
    network.cluster.decide_change(ParameterChange::SetMaxLinkRate(link_rate)).await.unwrap();
}

#[test]
fn put_says_that_the_network_is_busy_and_succeeds_after_its_retries() {
    let network = TestNetwork::start_with_shard_count(1);
    let ((device, _), content) = (network.create_owner(), generate_content(6 << 20));
    limit_capacity(&network);
    let output = device.build_put("video", &content).expect_exit(0);
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(progress.contains("the network is busy; retrying in "), "{progress}");
    assert!(device.get_content("video") == content);
}
