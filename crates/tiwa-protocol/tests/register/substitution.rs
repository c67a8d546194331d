//! The circuits of operations that have unreachable members.

use std::{net::SocketAddr, time::Duration};

use tiwa_crypto::{encoding::encode, onion::OnionSecretKey, size_class::SizeClass};
use tiwa_protocol::{
    directory::{Directory, Entry, PeerKeys, Statement, StatementKind},
    overlay::{CircuitRequest, ReplyClass, RequestClass},
    register::*,
};

use crate::committee::*;

/// Returns a directory in which the first `unreachable_count` members have not announced themselves.
fn build_directory(committee: &Committee, unreachable_count: usize) -> Directory {
    let genesis = committee.network.genesis.verify().unwrap();
    let announcements = committee.configuration.seats[unreachable_count..].iter().map(|seat| {
        let seed = &committee.network.peer_seeds[seat.peer_id.0 as usize];
        let kind = StatementKind::Announce {
            onion_key: OnionSecretKey::from_secret(seed).public_key(),
            address: SocketAddr::from(([127, 0, 0, 1], 1 + seat.peer_id.0 as u16)),
            credential: None,
        };
        Entry::Statement(Statement::sign(&genesis, kind, &PeerKeys::from_seed(seed).identity_key))
    });
    genesis.apply_entries(&announcements.collect::<Vec<_>>(), 1).unwrap()
}

/// Runs one round trip, and returns each circuit's request class and reply class, sorted.
fn run_round(
    committee: &mut Committee,
    operation: &mut impl Operation,
    substitution: &mut Substitution,
    directory: &Directory,
) -> Vec<(RequestClass, ReplyClass)> {
    let now = committee.now;
    assert_eq!(substitution.update_members(operation, directory, now, &mut committee.rng), []);
    let (mut requests, mut lengths) = (operation.poll_requests(now), Vec::new());
    substitution.replace_requests(operation, &mut requests);
    requests.retain(|request| directory.get_peer(request.destination()).unwrap().is_reachable());
    for request in requests {
        let (request_id, is_replaced) =
            (request.request_id, request.destination() != request.peer_id);
        let index = committee.configuration.find_member_index(request.peer_id).unwrap().to_usize();
        let expects_piece = request.expects_piece();
        let message = request.into_message(&build_binding(0));
        let reply = if is_replaced {
            let reply_bytes = message.strip_prefix(b"\xffcover").unwrap().first_chunk().unwrap();
            vec![0; u16::from_le_bytes(*reply_bytes).into()]
        } else {
            encode(&committee.send_bytes(index, message.clone(), build_binding(0)))
        };
        let request_class = RequestClass::for_message(message.len(), expects_piece);
        lengths.push((request_class, ReplyClass::for_message(reply.len())));
        let event = substitution.filter_event(request_id, RequestEvent::Reply(reply), now);
        assert_eq!(event.is_none(), is_replaced);
        event
            .into_iter()
            .for_each(|event| operation.handle_event(request_id, event, now, &mut committee.rng));
    }
    lengths.sort_unstable();
    lengths
}

/// Returns the circuits of each round trip of an operation that succeeds.
fn list_rounds(
    committee: &mut Committee,
    mut operation: impl Operation,
    directory: &Directory,
) -> [Vec<(RequestClass, ReplyClass)>; 4] {
    let mut substitution = Substitution::default();
    let rounds =
        [(); 4].map(|()| run_round(committee, &mut operation, &mut substitution, directory));
    assert!(operation.poll_result().unwrap().is_ok());
    rounds
}

#[test]
fn writes_and_reads_have_the_same_circuits_with_up_to_two_unreachable_members() {
    for content_bytes in [1, 60_000, TWO_STRIPE_BYTES, 250_000, 500_000, 700_000, 2_000_000] {
        let [expected, with_one, with_two] = [0, 1, 2].map(|unreachable_count| {
            let mut committee = Committee::new();
            let directory = build_directory(&committee, unreachable_count);
            let write = committee
                .start_write(build_plaintext(1, content_bytes), Precondition::Overwrite(None));
            let write_rounds = list_rounds(&mut committee, write, &directory);
            let size_class = SizeClass::from_content_bytes(content_bytes).unwrap();
            let read_rounds = [ReadHint::HeaderOnly, ReadHint::SizeClass(size_class)].map(|hint| {
                let (keys, configuration) =
                    (committee.keys.clone(), committee.configuration.clone());
                let read = ReadOperation::new(
                    keys,
                    configuration,
                    hint,
                    committee.now,
                    &mut committee.rng,
                );
                list_rounds(&mut committee, read, &directory)
            });
            (write_rounds, read_rounds)
        });
        assert_eq!([&with_one, &with_two], [&expected; 2], "{content_bytes} bytes");
    }
}

#[test]
fn replaced_request_fails_after_a_delay_or_once_the_substitute_is_withdrawn() {
    for (delay_s, unreachable_count, expected) in [(4, 1, 0), (5, 1, 1), (0, 0, 1), (0, 3, 1)] {
        let (mut committee, mut substitution) = (Committee::new(), Substitution::default());
        let (mut read, directory) = (committee.start_read(), build_directory(&committee, 1));
        run_round(&mut committee, &mut read, &mut substitution, &directory);
        let directory = build_directory(&committee, unreachable_count);
        let now = committee.now + Duration::from_secs(delay_s);
        let failures = substitution.update_members(&mut read, &directory, now, &mut committee.rng);
        assert_eq!(failures.len(), expected);
    }
}
