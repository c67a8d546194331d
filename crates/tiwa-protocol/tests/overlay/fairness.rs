//! One client's requests while other connections to its guard send as much as they can.

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    link::{LinkId, SourceId},
    overlay::{AccessMessage, CELL_BYTES, MAX_MESSAGE_BYTES, Originator, select_entry_relays},
    register::RequestEvent,
};

use crate::network::{CLIENT_SOURCE, EchoRequest, GUARD_ID, TestNetwork};

const FLOOD_LINKS: std::ops::Range<u64> = 1000..1008;

/// Offers 2,080 full circuits a second. With their replies, that is 3 times what the links carry.
fn run_flooded_tick(network: &mut TestNetwork) {
    let TestNetwork { directory, topology, relays, guard, now, rng, .. } = network;
    let entry_relays = select_entry_relays(directory, directory.get_peer(GUARD_ID).unwrap());
    for link_id in FLOOD_LINKS.map(LinkId) {
        let mut originator = Originator::new(entry_relays.clone());
        let requests = relays.keys().map(|&id| ((), EchoRequest(id, vec![1; MAX_MESSAGE_BYTES])));
        originator.queue_requests(requests.collect(), directory, topology, *now, rng);
        while let Some(message) = originator.poll_message(*now, rng) {
            guard.handle_message(link_id, &encode(&message), *now, rng);
        }
    }
    network.run_ticks(1, |_| {});
}

#[test]
fn flood_from_another_or_the_same_address_starves_no_request() {
    for flood_source in [SourceId(1), CLIENT_SOURCE] {
        let mut network = TestNetwork::new(16, 1);
        FLOOD_LINKS.for_each(|id| network.guard.add_client_link(LinkId(id), flood_source));
        (0..25).for_each(|_| run_flooded_tick(&mut network));
        let message = vec![2; MAX_MESSAGE_BYTES];
        network.send_requests(&network.list_members(), &message);
        let mut tick_count = 0;
        while network.events.iter().any(Vec::is_empty) {
            run_flooded_tick(&mut network);
            // An overdue circuit is still open.
            network
                .events
                .iter_mut()
                .for_each(|events| events.retain(|event| *event != RequestEvent::Overdue));
            tick_count += 1;
        }
        println!("every request had ended after {tick_count} ticks");
        assert_eq!(network.events, vec![vec![RequestEvent::Reply(message)]; 9]);
        assert!(network.delivered_count > 600, "the flood must still get the unused capacity");
    }
}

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
            if let AccessMessage::Request { onion, .. } = &mut message {
                onion.0.truncate(cell_count.saturating_mul(CELL_BYTES));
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
fn incomplete_requests_of_one_client_do_not_fill_an_entry_link() {
    assert!(has_reply_after_flood(usize::MAX));
    assert!(has_reply_after_flood(1));
}
