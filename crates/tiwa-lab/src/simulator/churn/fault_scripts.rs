//! Scenarios in which every peer follows the protocol.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use tiwa_crypto::{
    encoding::encode,
    onion::CircuitBinding,
    record::Plaintext,
    secret::Secret,
    vss::{MemberIndex, SHARE_COUNT},
};
use tiwa_protocol::{
    directory::Finding,
    placement::ShardId,
    register::{
        EncodedVersion, IncomingRequest, MemoryStore, PieceKey, PieceStore, RecordStore, Refusal,
        Reply, Request, StoreRequest, Version,
    },
};

use super::{
    HandoffMetrics,
    cluster::{Cluster, Peer},
    scenarios::RECORD_COUNT,
};
use crate::{
    history::{Action, WriteResult},
    simulator::{client::OperationKind, workload::SimulatedRecord},
};

pub(super) fn apply_random_churn(cluster: &mut Cluster) {
    cluster.loss_probability = cluster.rng.random_range(0.0..0.05);
    cluster.clients.scenario.client_crash_probability = 0.15;
    cluster.clients.load_probability = 0.15;
    for _ in 0..3 {
        let victims = cluster.shuffle_members()[..2].to_vec();
        for &peer_id in &victims {
            let snapshot = cluster.get_peer(peer_id).store.clone();
            run_for_random_time(cluster, 3000);
            let fault_index = cluster.rng.random_range(0..7);
            let peer = cluster.get_peer(peer_id);
            match fault_index {
                0 => peer.restart_process(),
                1 | 2 => {
                    peer.store = if fault_index == 1 { snapshot } else { MemoryStore::default() };
                    peer.restart_process();
                }
                3 => peer.is_partitioned = true,
                4 => peer.store.is_sync_failing = true,
                5 => {
                    peer.host = None;
                    cluster.add_peer();
                }
                _ => cluster.submit_departure(peer_id),
            }
        }
        run_for_random_time(cluster, 20_000);
        cluster.set_partitioned(&victims, false);
        cluster.peers.iter_mut().for_each(|peer| peer.store.is_sync_failing = false);
        cluster.wait_for_repair();
    }
}

pub(super) fn replace_every_peer(cluster: &mut Cluster) {
    for peer_id in cluster.list_peer_ids() {
        cluster.get_peer(peer_id).host = None;
        cluster.add_peer();
        cluster.run_for(Duration::from_secs(7));
        cluster.wait_for_repair();
    }
}

pub(super) fn remove_one_member(cluster: &mut Cluster) {
    let [member, ..] = cluster.shuffle_members();
    cluster.metrics = HandoffMetrics::default();
    cluster.get_peer(member).host = None;
}

pub(super) fn write_across_handoffs(cluster: &mut Cluster) {
    for crash_probability in [0.0, 0.8] {
        let ([member, ..], first_index) = (cluster.shuffle_members(), cluster.report.history.len());
        cluster.clients.scenario.client_crash_probability = crash_probability;
        cluster.get_peer(member).restart_process();
        cluster.run_until(Duration::from_secs(1), |cluster| {
            cluster.peers[member.0 as usize].incarnation.is_some()
        });
        for record_index in 0..RECORD_COUNT {
            cluster.start_operation(record_index, OperationKind::Overwrite);
            run_for_random_time(cluster, 120);
        }
        cluster.finish_operations();
        let is_saved = crash_probability > 0.0 || cluster.count_failed_operations(first_index) == 0;
        cluster.check_expectation(is_saved, "a write that spans a handoff is saved");
        cluster.wait_for_repair();
        cluster.read_records();
    }
}

pub(super) fn hide_holders(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_partitioned(&members[..2], true);
    cluster.save_records();
    cluster.set_partitioned(&members[..2], false);
    cluster.set_partitioned(&members[2..6], true);
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(
        refusal_count == RECORD_COUNT,
        "reads refuse while 3 shares are reachable",
    );
    cluster.set_partitioned(&members[2..6], false);
    cluster.wait_for_handoff();
}

pub(super) fn restart_network(cluster: &mut Cluster) {
    cluster.clients.load_probability = 0.5;
    cluster.add_peer();
    run_for_random_time(cluster, 2000);
    cluster.clients.load_probability = 0.0;
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    for &peer_id in cluster.list_peer_ids().sample(&mut cluster.rng, 2) {
        cluster.get_peer(peer_id).host = None;
    }
}

pub(super) fn delay_seals(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    let snapshots = members.map(|peer_id| (peer_id, cluster.get_peer(peer_id).store.clone()));
    cluster.set_partitioned(&members[4..6], true);
    cluster.save_records();
    cluster.set_partitioned(&members[4..6], false);
    // After 4 rollbacks no reachable member knows the write, and only 3 of its shares exist.
    let is_recoverable = cluster.rng.random();
    for (peer_id, snapshot) in snapshots.into_iter().take(if is_recoverable { 2 } else { 4 }) {
        cluster.get_peer(peer_id).store = snapshot;
    }
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    cluster.set_partitioned(&members[6..], true);
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(
        refusal_count == RECORD_COUNT,
        "reads refuse after 6 seals of restarted members",
    );

    // These reads are stale by the owner's choice, so they stay out of the history.
    let first_index = cluster.report.history.len();
    cluster.run_operations(OperationKind::SurvivingRead);
    cluster.check_expectation(
        cluster.count_failed_operations(first_index) == 0,
        "the surviving versions are readable",
    );
    cluster.report.history.truncate(first_index);
    if is_recoverable {
        cluster.set_partitioned(&members[6..], false);
        cluster.wait_for_handoff();
        cluster.wait_for_erasure();
    } else {
        cluster.save_records();
        cluster.get_peer(members[0]).restart_process();
    }
}

pub(super) fn damage_members(cluster: &mut Cluster) {
    let [lagging, damaged, ..] = cluster.shuffle_members();
    cluster.set_partitioned(&[lagging], true);
    cluster.save_records();
    cluster.set_partitioned(&[lagging], false);
    cluster.wait_for_handoff();
    cluster.run_for(Duration::from_secs(10));

    let store = &mut cluster.peers[damaged.0 as usize].store;
    let piece_count = store.piece_count();
    for entry in &cluster.report.history {
        if let Action::Write { outcome: WriteResult::Saved { version, .. }, .. } = entry.action {
            for member_index in MemberIndex::ALL {
                store.delete_piece(&PieceKey {
                    record_id: entry.record_id,
                    version,
                    member_index,
                    stripe_index: 0,
                });
            }
        }
    }
    let is_damaged = store.sync().is_ok() && store.piece_count() == piece_count - RECORD_COUNT;
    let is_restored = cluster.run_until(Duration::from_secs(125), |cluster| {
        cluster.peers[damaged.0 as usize].store.piece_count() == piece_count
    });
    cluster.check_expectation(is_damaged && is_restored, "scrubbing restores lost pieces");
    cluster.check_expectation(cluster.metrics.handoff_count == 1, "lost pieces need no handoff");
}

pub(super) fn fill_staging_area(cluster: &mut Cluster) {
    let plaintext = Plaintext { name: "name".to_owned(), content: vec![1] };
    let binding = CircuitBinding(Secret::generate(&mut cluster.rng));
    for record_index in 0..cluster.clients.records.len() {
        let record = &cluster.clients.records[record_index];
        let (keys, configuration) = (record.keys.clone(), record.configuration.clone());
        for counter in 101..=109 {
            let [version, replaces] = [counter, 100].map(|counter| Version { counter, random: 0 });
            let encoded = EncodedVersion::deal(
                &keys,
                Some(&plaintext),
                version,
                Some(replaces),
                configuration.id,
                &mut cluster.rng,
            )
            .expect("one byte fits a size class");
            let signed = encoded.proposal.clone().sign_proposal(&keys.owner_key);
            for index in MemberIndex::ALL {
                let request = StoreRequest {
                    authorization: signed.clone(),
                    part: encoded.get_part(0, index),
                };
                let requests = [IncomingRequest {
                    message: encode(&Request::Store(request)),
                    binding: binding.clone(),
                }];
                let member = configuration.get_seat(index).peer_id;
                let replies = cluster.call_host(member, |host, store, now, _| {
                    host.handle_requests(store, &requests, now)
                });
                let is_full =
                    matches!(replies.as_deref(), Some([Reply::Refused(Refusal::StagingFull)]));
                cluster.check_expectation(
                    is_full == (counter == 109),
                    "a member refuses only the ninth staged version",
                );
            }
        }
    }
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    cluster.save_records();
}

pub(super) fn commit_disjoint_records(cluster: &mut Cluster) {
    const RECORDS_PER_MEMBER: usize = 1100;
    let plaintext = Plaintext { name: "name".to_owned(), content: vec![1] };
    let binding = CircuitBinding(Secret::generate(&mut cluster.rng));
    // These versions have the longest encoding.
    let [version, replaces] =
        [u64::MAX, u64::MAX - 1].map(|counter| Version { counter, random: counter });
    for record_index in 0..SHARE_COUNT * RECORDS_PER_MEMBER {
        let SimulatedRecord { keys, configuration, .. } =
            SimulatedRecord::generate(&cluster.directory, &mut cluster.rng);
        let (content, rng) = (Some(&plaintext), &mut cluster.rng);
        let encoded =
            EncodedVersion::deal(&keys, content, version, Some(replaces), configuration.id, rng)
                .expect("one byte fits a size class");
        // Records with 4 holders make the coordinator wait for all 9 seals.
        let holder_count = if record_index < SHARE_COUNT { 4 } else { 1 };
        for offset in 0..holder_count {
            let index = MemberIndex::ALL[(record_index + offset) % SHARE_COUNT];
            let request = Request::Commit(StoreRequest {
                part: encoded.get_part(0, index),
                authorization: encoded.proposal.clone().sign_commit(&keys.owner_key),
            });
            let requests =
                [IncomingRequest { message: encode(&request), binding: binding.clone() }];
            cluster.call_host(configuration.get_seat(index).peer_id, |host, store, now, _| {
                host.handle_requests(store, &requests, now)
            });
        }
    }
    // The first handoff has the largest proposal. In the second, a newcomer fetches its manifest.
    let [restarted, departing, ..] = cluster.shuffle_members();
    cluster.get_peer(restarted).restart_process();
    cluster.wait_for_repair();
    cluster.check_expectation(
        cluster.metrics.max_message_bytes > 4 << 20,
        "the proposal contains every member's commits",
    );
    cluster.submit_departure(departing);
    cluster.wait_for_handoff();
}

pub(super) fn partition_many_peers(cluster: &mut Cluster) {
    partition_two_members_and_two_others(cluster, 2);
    // That may have cut off 3 or 4 members, which starts no handoff.
    partition_two_members_and_two_others(cluster, SHARE_COUNT);
}

/// The others are not among the first `excluded_count` members.
fn partition_two_members_and_two_others(cluster: &mut Cluster, excluded_count: usize) {
    let (members, initial_count) = (cluster.shuffle_members(), cluster.metrics.handoff_count);
    let mut victims = members[..2].to_vec();
    let mut others = cluster.list_peer_ids();
    others.retain(|peer_id| !members[..excluded_count].contains(peer_id));
    victims.extend(others.sample(&mut cluster.rng, 2));
    cluster.clients.load_probability = 0.05;
    cluster.set_partitioned(&victims, true);
    cluster.run_for(Duration::from_secs(60));
    cluster.set_partitioned(&victims, false);
    cluster.finish_operations();
    cluster.run_for(Duration::from_secs(180));
    let has_quorum = victims[2..].iter().all(|victim| !members.contains(victim));
    let has_handoff = cluster.metrics.handoff_count > initial_count;
    cluster.check_expectation(has_handoff || !has_quorum, "a shard with 7 members is repaired");
    // Each shard leaves the victims in at most two steps, returns, and repairs a missed write.
    let is_bounded = cluster.metrics.handoff_count - initial_count
        <= 4 * cluster.directory.shard_count() as usize;
    cluster.check_expectation(is_bounded, "a partition starts no loop of handoffs");
}

pub(super) fn partition_four_members(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_partitioned(&members[..4], true);
    cluster.run_for(Duration::from_secs(60));
    cluster.set_partitioned(&members[..4], false);
    cluster.run_for(Duration::from_secs(10));
    cluster.check_expectation(
        cluster.seals.is_empty() && cluster.is_repaired(),
        "a shard that cannot get 7 seals is not sealed, and serves when its members resume",
    );
    cluster.get_peer(members[0]).restart_process();
}

pub(super) fn skip_one_day(cluster: &mut Cluster) {
    cluster.clock_offset = Duration::from_secs(24 * 3600);
    // Genesis has no signed time, so the day counts from a first handoff.
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    cluster.run_for(Duration::from_secs(30));
    cluster
        .check_expectation(cluster.metrics.handoff_count == 1, "a complete shard stays as it is");
    cluster.clock_offset *= 2;
    cluster.wait_for_handoff();
}

pub(super) fn leave_network(cluster: &mut Cluster) {
    let [member, ..] = cluster.shuffle_members();
    cluster.submit_departure(member);
    cluster.wait_for_handoff();
    cluster.run_for(Duration::from_secs(2));
    let store = &mut cluster.get_peer(member).store;
    let is_empty = store.list_configurations().is_empty() && store.piece_count() == 0;
    cluster.check_expectation(is_empty, "a peer that leaves erases its store");
}

pub(super) fn suspend_members(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(ShardId(0)).id);
    for &member in &members[..2] {
        cluster.pending_entries.push(cluster.build_verdict(Finding::SealWithheld(member, active)));
    }
    cluster.get_peer(members[0]).restart_process();
    cluster.wait_for_handoff();
}

fn run_for_random_time(cluster: &mut Cluster, max_duration_ms: u64) {
    let duration = Duration::from_millis(cluster.rng.random_range(0..max_duration_ms));
    cluster.run_for(duration);
}
