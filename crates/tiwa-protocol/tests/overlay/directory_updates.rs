//! What a guard tells its clients about the directory.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    onion::OnionSecretKey,
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, LinkRate, PeerKeys, Statement, StatementKind, ViewDownload, ViewRequest,
        generate_local_network,
    },
    link::{LinkId, SourceId},
    overlay::{AccessMessage, Guard},
    time::MonotonicTime,
};

use crate::network::CLIENT_SOURCE;

/// The handshakes that a peer accepts from clients in one second.
const CONNECTION_COUNT: u64 = 512;

/// Returns a guard from which [`CONNECTION_COUNT`] new connections have each requested a snapshot.
fn request_snapshots(get_source_id: impl Fn(u64) -> SourceId) -> Guard {
    let (address, rng) = (SocketAddr::from(([127, 0, 0, 1], 1)), &mut ChaCha8Rng::seed_from_u64(1));
    let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
    let keys: Vec<SigningKey> =
        network.peer_seeds.iter().map(|seed| PeerKeys::from_seed(seed).identity_key).collect();
    let mut directory = network.genesis.verify().unwrap().apply_entries(&[], 1).unwrap();
    directory.certify_epoch(|peer_id| &keys[peer_id.0 as usize]);
    let mut guard = Guard::new(directory.into());
    let request = encode(&AccessMessage::Subscribe(ViewRequest::default()));
    for link_id in (0..CONNECTION_COUNT).map(LinkId) {
        guard.add_client_link(link_id, get_source_id(link_id.0));
        guard.handle_message(link_id, &request, Default::default(), rng);
    }
    guard
}

#[test]
fn guard_limits_the_snapshots_that_it_encodes_for_one_address() {
    let snapshot_count = request_snapshots(|_| CLIENT_SOURCE).poll_messages().len() as u64;
    assert!(snapshot_count > 0);
    assert!(
        snapshot_count < CONNECTION_COUNT,
        "one address made the guard encode {snapshot_count} snapshots at once"
    );
}

/// The thread that encodes the snapshots also forwards every circuit.
#[test]
fn guard_limits_the_snapshots_that_it_encodes_for_many_addresses() {
    let snapshot_count = request_snapshots(SourceId).poll_messages().len() as u64;
    assert!(
        snapshot_count < CONNECTION_COUNT,
        "many addresses made the guard encode {snapshot_count} snapshots at once"
    );
}

#[test]
fn snapshots_of_one_address_delay_no_other_address_and_are_all_sent() {
    let last_index = CONNECTION_COUNT - 1;
    let mut guard = request_snapshots(|index| SourceId(u64::from(index == last_index)));
    let mut messages = guard.poll_messages();
    assert_eq!(messages.last().unwrap().0, LinkId(last_index));
    for time_s in 1..10 {
        let now = MonotonicTime(Duration::from_secs(time_s));
        guard.handle_tick(now, &mut ChaCha8Rng::seed_from_u64(1));
        messages.extend(guard.poll_messages());
    }
    messages.sort();
    assert!(messages.iter().map(|(link_id, _)| link_id.0).eq(0..CONNECTION_COUNT));
}

#[test]
fn idle_client_gets_one_notice_each_time_that_it_falls_behind() {
    let (address, rng) = (SocketAddr::from(([127, 0, 0, 1], 1)), &mut ChaCha8Rng::seed_from_u64(1));
    let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
    let mut directory = Arc::new(network.genesis.verify().unwrap());
    let mut guard = Guard::new(directory.clone());
    guard.add_client_link(LinkId(0), CLIENT_SOURCE);
    let mut are_notices = Vec::new();
    for (seed, subscribes) in network.peer_seeds.iter().zip([false, true, false, true, false]) {
        if subscribes {
            let request = encode(&AccessMessage::Subscribe(ViewRequest::default()));
            guard.handle_message(LinkId(0), &request, Default::default(), rng);
        }
        let onion_key = OnionSecretKey::from_secret(seed).public_key();
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        let statement = Statement::sign(&directory, kind, &PeerKeys::from_seed(seed).identity_key);
        let time_ms = directory.time_ms() + 1;
        directory =
            directory.apply_entries(&[Entry::Statement(statement)], time_ms).unwrap().into();
        guard.handle_directory(directory.clone());
        for (_, message) in guard.poll_messages() {
            match decode(&message).unwrap() {
                AccessMessage::ViewPart(_) => are_notices.push(false),
                AccessMessage::DirectoryOutdated => are_notices.push(true),
                _ => {}
            }
        }
    }
    assert_eq!(are_notices, [false, true, false, true]);
}

#[test]
fn clients_get_identical_updates_each_second_while_busy_and_then_every_2_s_for_2_minutes() {
    let (address, rng) = (SocketAddr::from(([127, 0, 0, 1], 1)), &mut ChaCha8Rng::seed_from_u64(1));
    let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
    let keys =
        Vec::from_iter(network.peer_seeds.iter().map(|it| PeerKeys::from_seed(it).identity_key));
    let onion_key = OnionSecretKey::from_secret(&network.peer_seeds[0]).public_key();
    let advance_epoch = |directory: &Directory| {
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        let entry = Entry::Statement(Statement::sign(directory, kind, &keys[11]));
        let mut next = directory.apply_entries(&[entry], directory.time_ms() + 250).unwrap();
        next.certify_epoch(|peer_id| &keys[peer_id.0 as usize]);
        Arc::new(next)
    };
    let genesis = network.genesis.verify().unwrap();
    let mut directory = advance_epoch(&genesis);
    let (mut guard, mut received) = (Guard::new(directory.clone()), [const { Vec::new() }; 3]);
    for step in 0..600 {
        let now = MonotonicTime(step * Duration::from_millis(250));
        // The second client connects between two pushes, and the third stays idle.
        if let 0..3 = step {
            let link_id = LinkId(step.into());
            guard.add_client_link(link_id, CLIENT_SOURCE);
            let renewal = (step < 2).then_some(AccessMessage::RenewSubscription);
            for message in
                [AccessMessage::Subscribe(ViewRequest::default())].into_iter().chain(renewal)
            {
                guard.handle_message(link_id, &encode(&message), now, rng);
            }
        }
        directory = advance_epoch(&directory);
        guard.handle_directory(directory.clone());
        guard.handle_tick(now, rng);
        for (link_id, message) in guard.poll_messages() {
            if let AccessMessage::ViewPart(part) = decode(&message).unwrap() {
                received[link_id.0 as usize].push((now.0.as_secs(), part));
            }
        }
    }
    assert!(
        received[0][1..].iter().map(|&(time_s, _)| time_s).eq((0..4).chain((4..=120).step_by(2)))
    );
    assert_eq!(received[0][3..6], received[1][2..5]);
    assert_eq!(received[0][6..], received[1][5..63]);
    assert_eq!(received[2].len(), 1);
    let mut download = ViewDownload::default();
    received[1].iter().for_each(|(_, part)| assert!(download.add_part(part).unwrap()));
    let view = genesis.apply_view(download.iter_parts()).unwrap().unwrap();
    assert_eq!(view.epoch(), 2 + 4 * 122);
}

#[test]
fn guard_answers_two_requests_on_one_connection() {
    let (mut guard, rng) = (request_snapshots(SourceId), &mut ChaCha8Rng::seed_from_u64(1));
    let request = encode(&AccessMessage::Subscribe(ViewRequest::default()));
    for time_s in 10..15 {
        let now = MonotonicTime(Duration::from_secs(time_s));
        guard.handle_tick(now, rng);
        guard.handle_message(LinkId(0), &request, now, rng);
    }
    assert_eq!(
        guard.poll_messages().iter().filter(|(link_id, _)| *link_id == LinkId(0)).count(),
        2
    );
}
