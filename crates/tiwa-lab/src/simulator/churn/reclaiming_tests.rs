//! A shard in which records are deleted at a steady rate.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, onion::CircuitBinding, secret::Secret, signature::SigningKey};
use tiwa_protocol::register::{
    Body, Header, IncomingRequest, Proposal, Refusal, Reply, Request, StoreRequest, Version,
};

use super::{byzantine_scripts::SHARD, cluster::Cluster};

/// Commits the deletion marker of a new record to every member, and returns their replies.
fn commit_marker(cluster: &mut Cluster) -> Vec<Reply> {
    let configuration = cluster.directory.get_configuration(SHARD);
    let key = SigningKey::from_secret(&Secret::generate(&mut cluster.rng));
    let header = Header {
        owner_key: key.verifying_key(),
        read_key: key.verifying_key(),
        version: Version { counter: (configuration.id.number << 32) + 1, random: 0 },
        replaces: None,
        body: Body::Reclaimable,
    };
    let proposal = Proposal {
        header,
        configuration: configuration.id,
        coefficient_commitments: Default::default(),
    };
    let request = StoreRequest { authorization: proposal.sign_commit(&key), part: None };
    let binding = CircuitBinding(Secret::generate(&mut cluster.rng));
    let requests = [IncomingRequest { message: encode(&Request::Commit(request)), binding }];
    let replies = configuration.seats.iter().filter_map(|seat| {
        cluster.call_host(seat.peer_id, |host, store, now, _| {
            host.handle_requests(store, &requests, now)
        })
    });
    replies.flatten().collect()
}

#[test]
fn shard_with_10_deletions_a_second_is_never_full() {
    let mut cluster = Cluster::start(1, 1, 1);
    let mut served_count = 0;
    for index in 0..3600 {
        for reply in commit_marker(&mut cluster) {
            assert!(!matches!(reply, Reply::Refused(Refusal::ShardFull)), "deletion {index}");
            served_count += usize::from(matches!(reply, Reply::Served { .. }));
        }
        cluster.run_for(Duration::from_millis(100));
    }
    assert!(served_count > 9 * 3400, "members served only {served_count} requests");
    assert_eq!(cluster.report.failures, []);
}
