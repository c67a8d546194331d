//! What an escrow costs, when it must not start, whom it must refuse, and its planted defects.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    share_recovery::MaskKey,
    vss::{MemberIndex, THRESHOLD},
};
use tiwa_protocol::{
    directory::{PeerId, PeerStatus},
    handoff::{
        ESCROW_DELAY, Envelope, EscrowMessage, EscrowStatus, Listing, Message, SummandRequest,
        compute_poll_interval, find_escrow_index,
    },
    register::RecordStore,
};

use super::{
    adversary::Misbehavior,
    byzantine_scripts::SHARD,
    cluster::Cluster,
    release::stall_scripts::revive_statements,
    stall_scripts::{DEPARTURE_INTERVAL, STALL_PEER_COUNT},
};
use crate::{
    checker::ViolationKind,
    escrow_loss::{COPY_DURATION, SILENCE_DURATION},
    simulator::{Failure, client::OperationKind},
};

fn start_cluster(record_count: usize) -> (Cluster, [PeerId; 9]) {
    let mut cluster = Cluster::start_with_peers(1, 1, record_count, STALL_PEER_COUNT);
    cluster.save_records();
    let members = cluster.shuffle_members();
    (cluster, members)
}

#[track_caller]
fn assert_records_are_kept(mut cluster: Cluster) {
    cluster.run_operations(OperationKind::FinalRead);
    cluster.wait_for_erasure();
    assert_eq!(cluster.into_report().0.failures, []);
}

/// Clients still reach `peer_ids`.
fn cut_peer_links(cluster: &mut Cluster, peer_ids: &[PeerId]) {
    for other in cluster.list_peer_ids() {
        cluster
            .stall_faults
            .cut_links
            .extend(peer_ids.iter().flat_map(|&id| [(id, other), (other, id)]));
    }
}

/// Returns the bytes that peers send in `duration`.
fn measure_sent_bytes(cluster: &mut Cluster, duration: Duration) -> usize {
    let initial_bytes = cluster.metrics.sent_bytes;
    cluster.run_for(duration);
    cluster.metrics.sent_bytes - initial_bytes
}

/// Virtual time, with the default cap on repair traffic. The loss model uses these bounds.
#[test]
fn full_shard_has_its_replicas_and_statements_within_the_times_of_the_loss_model() {
    let (mut cluster, members) = start_cluster(305);
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..2]);
    let (departed_at, initial_bytes) = (cluster.scheduler.now(), cluster.metrics.sent_bytes);
    cluster.get_peer(members[2]).host = None;
    assert!(cluster.run_until(DEPARTURE_INTERVAL, |it| it.count_suspended_members() == 6));
    let silence_duration = cluster.scheduler.now().duration_since(departed_at);
    assert!(cluster.run_until(DEPARTURE_INTERVAL, |it| it.list_complete_replicas().len() == 3));
    let copy_duration = cluster.scheduler.now().duration_since(departed_at) - silence_duration;
    let sent_bytes = cluster.metrics.sent_bytes - initial_bytes;
    println!(
        "suspended after {silence_duration:?}, copied in {copy_duration:?}: {sent_bytes} bytes"
    );
    // The model adds the wait for a poll in a large network.
    assert!(silence_duration <= SILENCE_DURATION + 3 * compute_poll_interval(1));
    assert!(copy_duration <= COPY_DURATION);
    cluster.stop_peers_gradually(&members[3..6]);
    cluster.recover_from_stall();
    assert_records_are_kept(cluster);
}

/// The new members learn of their seats from the first announcement, and one coordinates at once.
#[test]
fn first_handoff_waits_for_the_replicas_that_announce_themselves_later() {
    for delay_ms in [300, 5000] {
        let (mut cluster, members) = start_cluster(4);
        cluster.start_stall();
        cluster.stop_peers_gradually(&members);
        let (late_replicas, peer_ids) = (cluster.list_complete_replicas(), cluster.list_peer_ids());
        cluster.end_stall();
        cluster.run_for(Duration::from_secs(30));
        let links =
            late_replicas[1..].iter().flat_map(|&from| peer_ids.iter().map(move |&to| (from, to)));
        cluster.stall_faults.cut_links.extend(links.filter(|(_, to)| !late_replicas.contains(to)));
        let is_removed = |cluster: &Cluster| {
            members
                .iter()
                .all(|&id| cluster.directory.get_peer(id).unwrap().status == PeerStatus::Removed)
        };
        assert!(cluster.run_until(Duration::from_secs(120), is_removed));
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.stall_faults.cut_links.clear();
        cluster.recover_from_stall();
        assert_eq!(cluster.metrics.handoff_count, 1);
    }
}

#[test]
fn records_are_lost_without_the_escrow() {
    let (mut cluster, members) = start_cluster(4);
    cluster.peers.iter_mut().flat_map(|peer| &mut peer.host).for_each(|it| it.disable_escrow());
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..5]);
    cluster.end_stall();
    cluster.run_for(Duration::from_secs(300));
    assert_eq!((cluster.metrics.handoff_count, cluster.read_records()), (0, 4));
}

#[test]
fn short_stall_sends_nothing_and_a_long_one_only_pings_until_2_members_are_silent() {
    let (mut cluster, members) = start_cluster(4);
    cluster.run_for(Duration::from_secs(10));
    cluster.stall_faults.is_directory_stalled = true;
    cluster.set_partitioned(&members[..3], true);
    // The latest epoch is up to 3 s old.
    cluster.run_for(ESCROW_DELAY - Duration::from_secs(4));
    assert_eq!(cluster.escrow_message_count, 0);
    cluster.set_partitioned(&members[1..3], false);
    cluster.run_for(Duration::from_secs(120));
    let sent_bytes = measure_sent_bytes(&mut cluster, Duration::from_secs(600));
    println!("{sent_bytes} bytes in 10 minutes");
    assert!(cluster.escrow_message_count > 0 && sent_bytes < 200_000);
    assert_eq!((cluster.list_escrow_statuses(), cluster.repair_pieces.len()), (Vec::new(), 0));
    assert_eq!(cluster.read_records(), 0);
}

#[test]
fn overloaded_peers_start_no_escrow_in_a_long_stall() {
    for delay_s in [2, 30] {
        let (mut cluster, _) = start_cluster(4);
        cluster.peers.iter_mut().for_each(|peer| peer.inbox_delay = Duration::from_secs(delay_s));
        cluster.start_stall();
        cluster.run_for(Duration::from_secs(300));
        assert_eq!((cluster.escrow_message_count, cluster.read_records()), (0, 0));
    }
}

#[test]
fn members_that_answer_slowly_get_no_replica_and_suspend_nobody() {
    let (mut cluster, members) = start_cluster(4);
    members[..4].iter().for_each(|&id| cluster.get_peer(id).inbox_delay = Duration::from_secs(10));
    cluster.start_stall();
    assert!(
        !cluster.run_until(Duration::from_secs(600), |it| !it.list_escrow_statuses().is_empty())
    );
    assert_eq!(cluster.read_records(), 0);
}

#[test]
fn peers_that_are_cut_off_from_the_others_do_not_suspend() {
    let (mut cluster, members) = start_cluster(4);
    cut_peer_links(&mut cluster, &members[..2]);
    cluster.start_stall();
    assert!(!cluster.run_until(Duration::from_secs(300), |it| it.count_suspended_members() > 0));
    cluster.stall_faults.cut_links.clear();
    // The members stay, so only the replicas' erasure needs this handoff.
    assert_eq!(cluster.list_complete_replicas().len(), 2);
    cluster.recover_from_stall();
    assert_records_are_kept(cluster);
}

#[test]
fn suspended_members_answer_no_client_and_no_witness_finalizes_what_it_has_cancelled() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    cut_peer_links(&mut cluster, &members[..3]);
    let count_pieces = |cluster: &mut Cluster| -> usize {
        members[3..].iter().map(|&member| cluster.get_peer(member).store.piece_count()).sum()
    };
    cluster.run_for(DEPARTURE_INTERVAL);
    assert_eq!((cluster.count_suspended_members(), cluster.read_records()), (6, 4));
    let (first_index, piece_count) = (cluster.report.history.len(), count_pieces(&mut cluster));
    cluster.run_operations(OperationKind::Overwrite);
    assert_eq!(
        (cluster.count_failed_operations(first_index), count_pieces(&mut cluster)),
        (4, piece_count)
    );
    cluster.stall_faults.cut_links.clear();
    cluster.resume_committee(&members);
    cluster.save_records();
    cluster.recover_from_stall();
    assert_eq!(cluster.finalization_count, 0);
    assert_records_are_kept(cluster);
}

#[test]
fn earlier_replicas_recover_later_writes_and_hand_over_their_fragments_before_the_activation() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..2]);
    cluster.save_records();
    cluster.stop_peers_gradually(&members[2..3]);
    // Two members and 3 replicas are left, and the directory returns before any further replica.
    let replicas = cluster.list_complete_replicas();
    members[3..7].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.end_stall();
    cluster.wait_for_handoff();
    let active = cluster.directory.get_configuration(SHARD);
    let unseated =
        Vec::from_iter(replicas.into_iter().filter(|&id| active.find_member_index(id).is_none()));
    assert!(!unseated.is_empty());
    unseated.into_iter().for_each(|replica| cluster.get_peer(replica).host = None);
    cluster.wait_for_repair();
    assert_eq!((cluster.metrics.handoff_count, cluster.read_records()), (1, 0));
    assert_records_are_kept(cluster);
}

#[test]
fn replicas_of_old_versions_activate_nothing_without_the_members_or_their_statements() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    for pair in members.chunks_exact(2) {
        cluster.set_partitioned(pair, true);
        cluster.run_for(DEPARTURE_INTERVAL);
        cluster.set_partitioned(pair, false);
        cluster.run_for(Duration::from_secs(30));
    }
    assert_eq!(cluster.list_complete_replicas().len(), 8);
    cluster.save_records();
    cluster.set_partitioned(&members, true);
    cluster.end_stall();
    cluster.run_for(Duration::from_secs(200));
    assert_eq!(cluster.metrics.handoff_count, 0);
    cluster.set_partitioned(&members, false);
    cluster.recover_from_stall();
    assert_records_are_kept(cluster);
}

/// This is the exception to P4.
#[test]
fn returning_quorum_waits_for_the_directory_once_the_witnesses_have_finalized() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    cluster.suspend_committee(&members);
    let replicas = cluster.list_complete_replicas();
    cluster.set_partitioned(&replicas[..2], true);
    cluster.run_for(DEPARTURE_INTERVAL);
    assert!(cluster.finalization_count > 0);
    cluster.set_partitioned(&cluster.list_peer_ids(), false);
    cluster.run_for(Duration::from_secs(120));
    assert_eq!(cluster.count_suspended_members(), 6);
    cluster.recover_from_stall();
    assert_records_are_kept(cluster);
}

#[test]
fn replicas_and_witnesses_that_restart_during_the_stall_still_deal_and_finalize() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..5]);
    cluster.peers.iter_mut().filter(|it| it.host.is_some()).for_each(|it| it.restart_process());
    cluster.recover_from_stall();
    assert_records_are_kept(cluster);
}

#[test]
fn replicas_that_miss_the_first_handoff_complete_the_records_in_a_later_one() {
    let (mut cluster, members) = start_cluster(4);
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..7]);
    let late_replicas = cluster.list_complete_replicas()[..5].to_vec();
    cluster.set_partitioned(&late_replicas, true);
    cluster.end_stall();
    cluster.wait_for_handoff();
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.read_records(), 4);
    cluster.set_partitioned(&late_replicas, false);
    cluster.run_for(Duration::from_secs(90));
    assert_eq!(cluster.read_records(), 0);
    assert_records_are_kept(cluster);
}

#[test]
fn member_makes_no_peer_store_a_cancellation_outside_a_stall() {
    let (mut cluster, members) = start_cluster(4);
    let outsiders =
        Vec::from_iter(cluster.list_peer_ids().into_iter().filter(|id| !members.contains(id)));
    for peer_id in outsiders {
        exchange_messages(&mut cluster, (members[0], peer_id), EscrowMessage::Cancel(0));
        assert!(cluster.get_peer(peer_id).store.list_configurations().is_empty());
    }
}

/// The store then has a configuration whose number the log has yet to reach, and may seat it in.
#[test]
fn replica_erases_its_rows_when_it_joins_another_branch_of_the_log() {
    let (mut cluster, members) = start_cluster(4);
    cluster.get_peer(members[0]).restart_process();
    cluster.wait_for_handoff();
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..2]);
    let replica = cluster.list_complete_replicas()[0];
    let store = cluster.get_peer(replica).store.clone();
    assert!(store.piece_count() > 0);

    let (mut branch, _) = start_cluster(4);
    let peer = branch.get_peer(replica);
    peer.store = store;
    peer.restart_process();
    peer.host.as_mut().unwrap().set_rejoined(true);
    branch.run_for(Duration::from_secs(5));
    let store = &mut branch.get_peer(replica).store;
    assert_eq!((store.list_configurations().len(), store.piece_count()), (0, 0));
}

/// Sends `message` from the scripted `sender` to `helper`, and returns the escrow's answer.
fn exchange_messages(
    cluster: &mut Cluster,
    (sender, helper): (PeerId, PeerId),
    message: EscrowMessage,
) -> Option<EscrowMessage> {
    let (active, message) =
        (cluster.directory.get_configuration(SHARD).id, Message::Escrow(message));
    cluster.get_peer(sender).misbehavior = Some(Misbehavior::Scripted);
    cluster.intercepted.clear();
    let envelope = Envelope::V1 { active, selection: Default::default(), message };
    cluster.send_message(sender, helper, encode(&envelope));
    cluster.run_for(Duration::from_millis(200));
    cluster.get_peer(sender).misbehavior = None;
    std::mem::take(&mut cluster.intercepted).into_iter().find_map(|(_, message)| match message {
        Message::Escrow(it @ (EscrowMessage::Listing(_) | EscrowMessage::Summands(..))) => Some(it),
        _ => None,
    })
}

#[test]
fn helper_answers_only_the_next_candidate_and_only_with_the_keys_of_holders() {
    let (mut cluster, members) = start_cluster(4);
    let active = cluster.directory.get_configuration(SHARD);
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..2]);
    let replicas = cluster.list_complete_replicas();
    let mut list_shares = |sender, helper| {
        let request = EscrowMessage::GetListing { needs_manifest: false };
        match exchange_messages(&mut cluster, (sender, helper), request)? {
            EscrowMessage::Listing(listing) => Some(*listing),
            _ => None,
        }
    };
    let get_listing = |&id: &PeerId| {
        (active.find_member_index(id).unwrap(), list_shares(replicas[0], id).unwrap())
    };
    let listings: BTreeMap<MemberIndex, Listing> = members[2..7].iter().map(get_listing).collect();
    let outsiders = (0..STALL_PEER_COUNT.into()).map(PeerId);
    let outsiders =
        Vec::from_iter(outsiders.filter(|id| !members.contains(id) && !replicas.contains(id)));
    assert!(outsiders.iter().all(|&id| list_shares(id, members[2]).is_none()));

    let indexes: [_; THRESHOLD] = Vec::from_iter(listings.keys().copied()).try_into().unwrap();
    let request = SummandRequest {
        round: 0,
        mask_keys: listings.iter().map(|(&index, listing)| (index, listing.mask_key)).collect(),
        sharing_hashes: [(indexes, Vec::from_iter(listings[&indexes[0]].sharing_hashes.clone()))]
            .into(),
    };
    // A peer of the same index, which would be a replica only after the member and its predecessors.
    let replaced_index = active.find_member_index(members[3]).unwrap();
    let has_index =
        |&&id: &&PeerId| find_escrow_index(&cluster.directory, &active, id) == Some(replaced_index);
    let accomplice = *outsiders.iter().find(has_index).unwrap();
    let key = MaskKey::from_secret(&Secret::from_bytes([1; 32]));
    let value = (cluster.directory.network_id(), active.id, key);
    let mut forge_request = |holder: PeerId, signer: PeerId| {
        let signature = cluster.get_peer(signer).identity_key.sign_value("tiwa/1/mask-key", &value);
        let mut request = request.clone();
        request
            .mask_keys
            .insert(replaced_index, decode(&encode(&(holder, key, signature))).unwrap());
        request
    };
    for (sender, request, expected_count) in [
        (replicas[0], forge_request(members[3], members[3]), Some(4)),
        (replicas[0], forge_request(accomplice, accomplice), Some(0)),
        (replicas[0], forge_request(members[3], accomplice), Some(0)),
        (replicas[0], forge_request(members[8], members[8]), Some(0)),
        (accomplice, request.clone(), None),
    ] {
        let reply = exchange_messages(
            &mut cluster,
            (sender, members[2]),
            EscrowMessage::GetSummands(request),
        );
        let count = reply.map(|reply| match reply {
            EscrowMessage::Summands(_, summands) => summands.len(),
            _ => usize::MAX,
        });
        assert_eq!(count, expected_count);
    }
    assert!(cluster.list_escrow_statuses().iter().all(|it| it.1 != EscrowStatus::Suspended));
}

#[track_caller]
fn assert_firing_after_cancellation(script: impl FnOnce(&mut Cluster)) {
    let (mut cluster, _) = start_cluster(0);
    script(&mut cluster);
    let failures = cluster.into_report().0.failures;
    let is_expected = |failure: &Failure| matches!(failure, Failure::Violation(it) if it.kind == ViolationKind::FiredAfterCancel);
    assert!(
        failures.iter().any(is_expected),
        "{:?}",
        Vec::from_iter(failures.iter().map(Failure::describe_kind))
    );
}

/// Five finalizations tolerate 3 liars.
#[test]
fn four_liars_revive_a_cancelled_statement_if_the_other_witnesses_are_removed() {
    assert_firing_after_cancellation(|cluster| revive_statements(cluster, 4, false));
}

#[test]
fn witness_that_forgets_its_decision_revives_a_cancelled_statement() {
    assert_firing_after_cancellation(|cluster| revive_statements(cluster, 3, true));
}
