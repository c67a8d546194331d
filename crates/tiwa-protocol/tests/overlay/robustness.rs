//! Dead links, modified cells, replays, overload and malformed input.

use std::time::Duration;

use rand::RngExt;
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::LinkRate,
    link::LinkId,
    overlay::{
        AccessEvent, AccessMessage, CELL_BYTES, CHUNK_HEADER_BYTES, FailureReason,
        MAX_MESSAGE_BYTES, PaddedLink, UpdatePacer,
    },
    register::RequestEvent,
    time::MonotonicTime,
};

use crate::network::{CLIENT_LINK, CLIENT_SOURCE, Frame, TestNetwork, iter_chunks};

/// The kind of the chunks of a reply of 2,000 bytes.
const REPLY_KIND: u8 = 0x12;

#[test]
fn first_honest_relay_drops_a_modified_layer_or_segment() {
    // Each request has 320 bytes of HPKE layers here. Only a segment before the modified one passes.
    for (request_bytes, offset, expected_bytes) in [
        (100, 100, 0),
        (100, 500, 0),
        (2000, CELL_BYTES + 500, 0),
        (3000, 2 * CELL_BYTES + 500, (267 + 2080) + (214 + 2064)),
    ] {
        let mut network = TestNetwork::new(16, 1);
        network.send_requests(&network.list_members()[..1], &vec![1; request_bytes]);
        network.run_ticks(1, |frames| frames[0].bytes[offset] ^= 1);
        let mut lengths = Vec::<usize>::new();
        network.run_ticks(220, |frames| {
            lengths.extend(iter_chunks(frames).map(|chunk| chunk.len() - CHUNK_HEADER_BYTES))
        });
        assert_eq!((lengths.iter().sum(), network.delivered_count), (expected_bytes, 0));
        assert_eq!(network.events[0], [RequestEvent::Overdue, RequestEvent::Failed]);
    }
}

#[test]
fn client_rejects_a_modified_reply() {
    let mut network = TestNetwork::new(16, 2);
    network.send_requests(&network.list_members()[..1], b"request");
    network.run_ticks(3, |_| {});
    network.run_ticks(1, |frames| frames.iter_mut().for_each(|frame| frame.bytes[500] ^= 1));
    network.run_ticks(8, |_| {});
    assert_eq!(network.delivered_count, 1);
    assert_eq!(network.events[0], [RequestEvent::Failed]);
}

#[test]
fn client_rejects_a_reply_whose_declared_length_was_changed() {
    for marked_tick in 3..6 {
        for marked_kind in [REPLY_KIND - 1, REPLY_KIND + 1] {
            let mut network = TestNetwork::new(16, 2);
            network.send_requests(&network.list_members()[..1], &[1; 2000]);
            network.run_ticks(marked_tick, |_| {});
            network.run_ticks(1, |frames| {
                frames[0].bytes.copy_within(..CELL_BYTES, 3 * CELL_BYTES);
                for chunk in iter_chunks(frames) {
                    assert_eq!(std::mem::replace(&mut chunk[0], marked_kind), REPLY_KIND);
                }
            });
            network.run_ticks(8, |_| {});
            assert_eq!(network.events[0], [RequestEvent::Failed]);
        }
    }
}

#[test]
fn client_rejects_a_reply_whose_modification_a_later_relay_undoes() {
    let mut network = TestNetwork::new(16, 2);
    network.send_requests(&network.list_members()[..1], b"request");
    network.run_ticks(4, |_| {});
    network.run_ticks(2, |frames| frames[0].bytes[500] ^= 1);
    network.run_ticks(8, |_| {});
    assert_eq!(network.events[0], [RequestEvent::Failed]);
}

#[test]
fn relay_hides_the_chunk_boundaries_of_a_reply_and_reports_a_link_that_closes_during_it() {
    let mut network = TestNetwork::new(16, 2);
    network.send_requests(&network.list_members()[..1], &[1; 2000]);
    network.run_ticks(3, |_| {});
    let mut member_frame = None::<Frame>;
    network.run_ticks(1, |frames| {
        frames[0].bytes.truncate(CELL_BYTES);
        member_frame = frames.first().cloned();
    });
    let mut lengths = Vec::new();
    network.run_ticks(2, |frames| lengths.extend(iter_chunks(frames).map(|chunk| chunk.len())));
    assert_eq!(lengths, [CHUNK_HEADER_BYTES + 1024; 2]);
    network.kill_relay(member_frame.unwrap().sender);
    network.run_ticks(8, |_| {});
    assert_eq!(network.events[0], [RequestEvent::Unreachable]);
}

#[test]
fn replayed_circuit_is_not_delivered_again() {
    let mut network = TestNetwork::new(16, 3);
    network.send_requests(&network.list_members()[..1], b"request");
    let mut recorded = Vec::new();
    network.run_ticks(12, |frames| {
        recorded.extend(frames.iter().filter(|frame| frame.bytes[0] != 0).cloned())
    });
    assert_eq!(recorded.len(), 6);
    network.run_ticks(12, |frames| frames.append(&mut recorded));
    assert_eq!(network.delivered_count, 1);
}

#[test]
fn client_routes_around_dead_relays_after_one_report() {
    let mut network = TestNetwork::new(16, 4);
    for peer_id in &network.list_members()[..2] {
        network.kill_relay(*peer_id);
    }
    let mut count_failures = || {
        let tokens = network.send_requests(&network.list_members().repeat(8), b"request");
        network.run_ticks(12, |_| {});
        assert!(network.events.iter().all(|events| events.len() == 1));
        network.events[tokens].iter().filter(|events| events[0] == RequestEvent::Failed).count()
    };
    assert!(count_failures() > 0);
    assert_eq!(count_failures(), 0);
}

#[test]
fn overloaded_member_refuses_circuits_and_recovers() {
    let mut network = TestNetwork::new(16, 5);
    let member = network.list_members()[0];
    // One guard's window alone does not overload links of the full rate.
    let link = PaddedLink::symmetric(member, LinkRate { tick_ms: 50, cells_per_frame: 4 });
    for (link_id, ends) in (0..).map(LinkId).zip(&network.links) {
        let &[end, other] = ends;
        if ends.contains(&member)
            && let Some(relay) = network.relays.get_mut(if end == member { &other } else { &end })
        {
            relay.set_padded_link(link_id, link);
        }
    }
    for _ in 0..40 {
        network.send_requests(&[member; 40], &[1; MAX_MESSAGE_BYTES]);
        network.run_ticks(1, |_| {});
    }
    network.run_ticks(200, |_| {});
    assert!(network.events.iter().any(|events| *events == [RequestEvent::Overloaded]));
    let token = network.send_requests(&[member], b"request").start;
    network.run_ticks(10, |_| {});
    assert_eq!(network.events[token], [RequestEvent::Reply(b"request".to_vec())]);
}

#[test]
fn guard_limits_one_client_and_serves_another() {
    let mut network = TestNetwork::new(16, 6);
    network.send_requests(&network.list_members()[..1], b"request");
    network.run_ticks(12, |_| {});
    let request = encode(&network.client_messages[0]);
    let other_link = LinkId(CLIENT_LINK.0 - 1);
    network.guard.add_client_link(other_link, CLIENT_SOURCE);
    let mut is_refused = |link_id| {
        network.guard.handle_message(link_id, &request, network.now, &mut network.rng);
        // A request that waits for the window has no message.
        let message = decode(&network.guard.poll_messages().pop().unzip().1.unwrap_or_default());
        matches!(
            message,
            Ok(AccessMessage::Event { event: AccessEvent::Failed(FailureReason::Overloaded), .. })
        )
    };
    assert_eq!((0..2100).filter(|_| is_refused(CLIENT_LINK)).count(), 100);
    assert!(!is_refused(other_link));
}

#[test]
fn mutated_frames_never_produce_a_wrong_reply() {
    let mut network = TestNetwork::new(16, 7);
    let mut rng = network.rng.clone();
    network.send_requests(&network.list_members().repeat(30), &[9; 3000]);
    network.run_ticks(220, |frames| {
        for frame in frames.iter_mut().filter(|frame| frame.bytes[0] != 0) {
            match rng.random_range(0..12) {
                0 => frame.bytes[0] = rng.random_range(0..6),
                1 => frame.bytes[rng.random_range(5..=CHUNK_HEADER_BYTES)] = rng.random_range(0..6),
                2 => frame.bytes.truncate(rng.random_range(0..4000)),
                3 => frame.bytes.copy_within(..3 * CELL_BYTES, CELL_BYTES),
                _ => {}
            }
        }
    });
    let expected = RequestEvent::Reply(vec![9; 3000]);
    let count_ending_with = |event: &RequestEvent| {
        network.events.iter().filter(|events| events.last() == Some(event)).count()
    };
    let counts = [count_ending_with(&expected), count_ending_with(&RequestEvent::Failed)];
    assert!(counts[0] > 0 && counts[1] > 0 && counts[0] + counts[1] == 270, "{counts:?}");
}

#[test]
fn client_accepts_withheld_epochs_in_one_update_but_not_one_by_one() {
    const IDLE_MS: u64 = 600_000;
    // Each update has a log time and an arrival time.
    let count_admitted = |get_update: fn(u64) -> (u64, u64)| {
        let mut pacer = UpdatePacer::new(0, MonotonicTime::default());
        let admitted = (1..=600).map(get_update).take_while(|&(log_time_ms, arrival_ms)| {
            pacer.admit_update(log_time_ms, MonotonicTime(Duration::from_millis(arrival_ms)))
        });
        admitted.count()
    };
    assert_eq!(count_admitted(|index| (IDLE_MS + 1000 * index, IDLE_MS + 1000 * index)), 600);
    assert_eq!(count_admitted(|index| (1000 * index, 1000 * index.next_multiple_of(8))), 600);
    assert_eq!(count_admitted(|index| (1000 * index, IDLE_MS + index)), 11);
}

#[test]
fn guard_that_forwards_no_circuit_has_a_deadline_and_one_with_two_dead_members_has_none() {
    for (member_count, has_deadline) in [(9, true), (2, false)] {
        let mut network = TestNetwork::new(16, 1);
        network.send_requests(&network.list_members()[..member_count], b"request");
        network.run_ticks(60, |frames| frames.clear());
        assert!(network.events.iter().all(|events| events == &[RequestEvent::Overdue]));
        assert_eq!(network.originator.get_guard_deadline().is_some(), has_deadline);
        network.send_requests(&network.list_members()[..1], b"request");
        network.run_ticks(30, |_| {});
        assert_eq!(network.originator.get_guard_deadline(), None);
    }
}
