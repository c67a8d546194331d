//! Runs `tests/browser` against a cluster that requires storage tokens.

use std::process::Command;

use tiwa_protocol::directory::Role;

use crate::command_line::support::{EXECUTABLE, TestNetwork};

#[tokio::test]
#[ignore = "needs Node.js and Chromium; scripts/test installs them and runs this test"]
async fn page_passes_its_browser_tests() {
    let network = TestNetwork::start();
    let cluster = &network.cluster;
    let peers = cluster.list_peers().unwrap();
    let issuer = peers.iter().find(|peer| peer.role == Role::Storage).unwrap();
    cluster.set_issuers(&[issuer.index]).await.unwrap();
    let status = Command::new("node")
        .args(["--test", "--test-reporter=spec", "tests/browser/page.test.js"])
        .env("TIWA_TEST_EXECUTABLE", EXECUTABLE)
        .env("TIWA_TEST_NETWORK_FILE", cluster.network_path())
        .env("TIWA_TEST_INVITATION", &*cluster.create_invitation(400).to_code())
        .status();
    assert!(status.expect("cannot run node").success());
}
