//! The rate and the circuit direction of each padded link.

use std::{collections::BTreeMap, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_protocol::{
    directory::{LinkRate, PeerId},
    link::LinkId,
    overlay::{CELL_BYTES, CircuitDirection, MAX_MESSAGE_BYTES, PaddedLink, Relay},
    register::RequestEvent,
    time::MonotonicTime,
};

use crate::network::TestNetwork;

#[test]
fn each_link_sends_at_its_own_rate_with_one_wake_up_a_tick() {
    let rates = [(10, 6), (20, 1), (40, 2)]
        .map(|(tick_ms, cells_per_frame)| LinkRate { tick_ms, cells_per_frame });
    let (mut relay, rng) = (Relay::new(rates[1]), &mut ChaCha8Rng::seed_from_u64(1));
    for (index, rate) in (0..).zip(rates) {
        relay.set_padded_link(LinkId(index.into()), PaddedLink::symmetric(PeerId(index), rate));
    }
    let (mut cell_counts, mut wake_up_count) = (BTreeMap::<_, usize>::new(), 0);
    while relay.get_next_tick_time() < MonotonicTime(Duration::from_secs(1)) {
        wake_up_count += 1;
        for output in relay.handle_tick(relay.get_next_tick_time(), |_| Default::default(), rng) {
            *cell_counts.entry(output.link_id).or_default() += output.bytes.len() / CELL_BYTES;
        }
    }
    assert_eq!(
        (Vec::from_iter(cell_counts.into_values()), wake_up_count),
        (vec![600, 50, 50], 100)
    );
}

#[test]
fn circuits_cross_a_link_only_in_its_direction() {
    for circuits in [CircuitDirection::Inbound, CircuitDirection::Outbound] {
        let mut network = TestNetwork::new(16, 1);
        let rate = network.directory.link_rate();
        for (link_id, &[first, second]) in (0..).map(LinkId).zip(&network.links) {
            if network.relays.contains_key(&first) {
                for (peer_id, neighbor) in [(first, second), (second, first)] {
                    let link = PaddedLink { circuits, ..PaddedLink::symmetric(neighbor, rate) };
                    network.relays.get_mut(&peer_id).unwrap().set_padded_link(link_id, link);
                }
            }
        }
        network.send_requests(&network.list_members()[..1], b"request");
        let mut frame_count = 0;
        network.run_ticks(220, |frames| frame_count += frames.len());
        assert_eq!(frame_count, usize::from(circuits == CircuitDirection::Outbound));
        assert_eq!(network.events[0].last(), Some(&RequestEvent::Failed));
    }
}

#[test]
fn backlog_towards_one_leaf_delays_no_circuit_to_another() {
    let count_reply_ticks = |backlog_count| {
        let mut network = TestNetwork::new(64, 1);
        let mut leaves =
            network.relays.keys().copied().filter(|&id| !network.topology.is_routable(id));
        let [slow_leaf, other_leaf] = [(); 2].map(|()| leaves.next().unwrap());
        let slow_rate = LinkRate { tick_ms: 1000, cells_per_frame: 1 };
        for (link_id, &[leaf, relay]) in (0..).map(LinkId).zip(&network.links) {
            if leaf == slow_leaf {
                let link = PaddedLink::symmetric(leaf, slow_rate);
                network.relays.get_mut(&relay).unwrap().set_padded_link(link_id, link);
            }
        }
        let backlog =
            network.send_requests(&vec![slow_leaf; backlog_count], &[1; MAX_MESSAGE_BYTES]);
        network.run_ticks(10, |_| {});
        let tokens = network.send_requests(&[other_leaf; 8], &[2; 3000]);
        let tick_count = (1..100).find(|_| {
            network.run_ticks(1, |_| {});
            network.events[tokens.clone()]
                .iter()
                .all(|it| *it == [RequestEvent::Reply(vec![2; 3000])])
        });
        let is_reply = |event: &RequestEvent| matches!(event, RequestEvent::Reply(_));
        assert!(!network.events[backlog].iter().flatten().any(is_reply));
        tick_count.unwrap()
    };
    assert_eq!(count_reply_ticks(16), count_reply_ticks(0));
}
