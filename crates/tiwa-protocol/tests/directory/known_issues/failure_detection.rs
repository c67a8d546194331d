//! Faults that the log does not detect.

use tiwa_protocol::directory::PeerStatus;

use crate::{network::Network, restores::run_without_direct_links};

#[test]
#[should_panic(expected = "known issue: the peer stays active")]
fn peer_that_receives_no_epoch_is_found_silent_although_it_has_overlay_links() {
    let mut network = Network::start_peers(14, 1);
    run_without_direct_links(&mut network, &[13], 60);
    let epoch = network.get_node(13).get_directory().epoch();
    assert!(epoch + 10 < network.get_latest_epoch().epoch());
    let is_detected = network.get_status_history(13).contains(&PeerStatus::Silent);
    assert!(is_detected, "known issue: the peer stays active");
}
