//! What the client gets before the reply slots, and what its guard sees of that.

use std::time::Duration;

use tiwa_protocol::{
    overlay::{AccessEvent, AccessMessage},
    register::RequestEvent,
};

use crate::network::{EARLY_PREFIX, TestNetwork};

/// Sends one request to a network whose relays have slots, and loses its frames if `is_lost`. Returns
/// the network at the arrival of the early reply, with the request's token, and the reply's delay and length.
fn receive_early_reply(is_lost: bool) -> (TestNetwork, usize, (Duration, usize)) {
    let mut network = TestNetwork::new(16, 1);
    for _ in 0..60 {
        network.send_requests(&network.list_members(), b"sample");
        network.run_ticks(2, |_| {});
    }
    network.run_ticks(40, |_| {});
    network.guard_events.clear();
    let sent_at = network.now;
    let token = network.send_requests(&network.list_members()[..1], EARLY_PREFIX).start;
    while network.guard_events.is_empty() {
        network.run_ticks(1, |frames| frames.retain(|_| !is_lost));
    }
    let [(received_at, AccessEvent::EarlyReply(ciphertext))] = &network.guard_events[..] else {
        panic!("expected only an early reply, but got {:?}", network.guard_events);
    };
    let observation = (received_at.duration_since(sent_at), ciphertext.len());
    (network, token, observation)
}

#[test]
fn client_gets_a_complete_reply_once_and_before_its_slot() {
    let (mut network, token, _) = receive_early_reply(false);
    let expected = [RequestEvent::Reply(EARLY_PREFIX.to_vec())];
    assert_eq!(network.events[token], expected);
    network.run_ticks(20, |_| {});
    assert!(matches!(network.guard_events[1..], [(_, AccessEvent::Reply(_))]));
    assert_eq!(network.events[token], expected);
}

#[test]
fn guard_cannot_tell_a_dummy_from_an_early_reply() {
    let [(_, _, real), (network, token, dummy)] = [false, true].map(receive_early_reply);
    assert_eq!(real, dummy);
    assert_eq!(network.events[token], []);
}

#[test]
fn burst_of_requests_asks_for_few_early_replies() {
    let mut network = TestNetwork::new(16, 1);
    network.send_requests(&network.list_members().repeat(10), EARLY_PREFIX);
    network.run_ticks(1, |_| {});
    let has_early_reply =
        |message: &&_| matches!(message, AccessMessage::Request { early_reply_bytes: 1.., .. });
    assert!(network.client_messages.len() >= 90);
    assert_eq!(network.client_messages.iter().filter(has_early_reply).count(), 36);
}
