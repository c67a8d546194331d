//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

use tiwa_protocol::{link::LinkId, register::RequestEvent};

use crate::network::TestNetwork;

/// Closes all padded links of one member but `open_count`. Returns how many of 20 requests it answers.
fn count_replies_of_member(open_count: usize) -> usize {
    let mut network = TestNetwork::new(16, 1);
    let member = network.list_members()[0];
    let padded_links = (0..).map(LinkId).zip(&network.links).filter(|(_, ends)| {
        ends.contains(&member) && ends.iter().all(|end| network.relays.contains_key(end))
    });
    for link_id in Vec::from_iter(padded_links.map(|(link_id, _)| link_id).skip(open_count)) {
        network.relays.values_mut().for_each(|relay| relay.remove_link(link_id));
    }
    for _ in 0..20 {
        network.send_requests(&[member], b"request");
        network.run_ticks(20, |_| {});
    }
    let events = network.events.iter().flatten();
    events.filter(|event| matches!(event, RequestEvent::Reply(_))).count()
}

/// One open link prevents the statement of a link outage, so this member keeps its seats.
#[test]
#[should_panic(expected = "known issue: the member answered")]
fn member_with_one_open_link_answers_most_requests() {
    assert_eq!(count_replies_of_member(usize::MAX), 20);
    let reply_count = count_replies_of_member(1);
    assert!(reply_count > 10, "known issue: the member answered {reply_count} of 20 requests");
}
