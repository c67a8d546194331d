//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    link::{LinkId, SourceId},
    overlay::{AccessMessage, Originator, select_entry_relays},
    register::RequestEvent,
};

use crate::network::{EchoRequest, GUARD_ID, TestNetwork};

/// For 8 s, one client opens 800 circuits a second at one entry relay, and sends the first
/// `cell_count` cells of each. Returns whether another client then gets a reply through that relay.
fn has_reply_after_flood(cell_count: usize) -> bool {
    const FLOOD_LINK: LinkId = LinkId(1000);
    let mut network = TestNetwork::new(16, 1);
    network.guard.add_client_link(FLOOD_LINK, SourceId(1));
    let guard = network.directory.get_peer(GUARD_ID).unwrap();
    let entry_relay = select_entry_relays(&network.directory, guard)[0];
    let mut members = network.list_members();
    members.retain(|&member| member != entry_relay);
    for _ in 0..160 {
        let TestNetwork { directory, topology, guard, now, rng, .. } = &mut network;
        let mut originator = Originator::new(vec![entry_relay]);
        let requests =
            members.iter().cycle().take(40).map(|&id| ((), EchoRequest(id, vec![1; 2000])));
        originator.queue_requests(requests.collect(), directory, topology, *now, rng);
        while let Some(mut message) = originator.poll_message(*now, rng) {
            if let AccessMessage::Request { bodies, .. } = &mut message {
                bodies.truncate(cell_count);
            }
            guard.handle_message(FLOOD_LINK, &encode(&message), *now, rng);
        }
        network.run_ticks(1, |_| {});
    }
    network.originator = Originator::new(vec![entry_relay]);
    network.send_requests(&members, b"request");
    network.run_ticks(300, |_| {});
    network.events.concat().contains(&RequestEvent::Reply(b"request".to_vec()))
}

#[test]
#[should_panic(expected = "known issue: the other client got no reply")]
fn incomplete_requests_of_one_client_do_not_fill_an_entry_link() {
    assert!(has_reply_after_flood(usize::MAX));
    assert!(has_reply_after_flood(1), "known issue: the other client got no reply");
}
