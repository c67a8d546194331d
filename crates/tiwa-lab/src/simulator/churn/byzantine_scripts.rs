//! Scenarios in which peers deviate from the protocol.

use std::time::Duration;

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::{Finding, PeerId, PeerInfo, PeerStatus},
    handoff::{Envelope, Message, Selection},
    placement::{ShardId, compute_target_configuration},
    register::{MAX_RECORDS_PER_SHARD, MemoryStore, RecordStore},
};

use super::{
    adversary::Misbehavior,
    cluster::{Cluster, Event, Peer},
    scenarios::RECORD_COUNT,
};

pub(super) const SHARD: ShardId = ShardId(0);

/// Returns a random member, and the others in their order as coordinators.
pub(super) fn select_departing_member(cluster: &mut Cluster) -> (PeerId, Vec<PeerId>) {
    let members = cluster.shuffle_members();
    let mut target = compute_target_configuration(&cluster.directory, SHARD, &members[..1]);
    target.seats.rotate_left((target.id.number - 1) as usize % members.len());
    let peer_ids = target.seats.iter().map(|seat| seat.peer_id);
    (members[0], peer_ids.filter(|peer_id| members.contains(peer_id)).collect())
}

pub(super) fn omit_seals_at_departure(cluster: &mut Cluster) {
    let (departing, staying) = select_departing_member(cluster);
    let (liars, lagging) = (&staying[..2], &staying[4..6]);
    cluster.set_partitioned(lagging, true);
    cluster.save_records();
    cluster.set_partitioned(lagging, false);
    cluster.set_misbehavior(liars, Some(Misbehavior::OmitSeals([staying[6], staying[7]])));
    cluster.submit_departure(departing);
    cluster.wait_for_handoff();
    cluster.set_misbehavior(liars, None);
    for &liar in liars {
        cluster.get_peer(liar).store = MemoryStore::default();
        cluster.get_peer(liar).restart_process();
    }
}

pub(super) fn replay_inventory(cluster: &mut Cluster) {
    let ([liar, lagging, ..], active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    let encode_message =
        |message| encode(&Envelope::V1 { active, selection: Default::default(), message });
    cluster.set_misbehavior(&[liar], Some(Misbehavior::Scripted));
    let request = Message::GetInventory { needs_manifest: false, summary: None };
    cluster.send_message(liar, lagging, encode_message(request));
    cluster.run_for(Duration::from_secs(1));
    let inventory = cluster.intercepted.drain(..).find_map(|(_, message)| {
        matches!(message, Message::Inventory { .. }).then(|| encode_message(message))
    });
    let inventory = inventory.expect("a member answers an inventory request");
    cluster.set_misbehavior(&[liar], None);
    cluster.set_partitioned(&[lagging], true);
    cluster.save_records();
    cluster.run_until(Duration::from_secs(10), |cluster| {
        cluster.directory.get_peer(lagging).is_some_and(|peer| peer.status == PeerStatus::Silent)
    });
    cluster.run_for(Duration::from_millis(600));
    cluster.set_partitioned(&[lagging], false);
    // A peer resumes only after it has seen the epoch that lists it as silent.
    cluster.transmit_event(Event::Directory(lagging));
    for _ in 0..450 {
        cluster.send_message(liar, lagging, inventory.clone());
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.check_expectation(
        cluster.metrics.handoff_count == 1,
        "a member that resumes gets its missed writes within 45 s",
    );
}

pub(super) fn race_coordinators(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&members, Some(Misbehavior::WithholdActivations));
    cluster.clients.load_probability = 1.0;
    cluster.get_peer(members[0]).restart_process();
    cluster.run_for(Duration::from_secs(12));
    cluster
        .check_expectation(cluster.seals[&active].0.len() > 1, "a second coordinator takes over");
    cluster.set_misbehavior(&members, None);
}

pub(super) fn name_accomplices(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    let coordinator = members[0];
    cluster.set_misbehavior(&[coordinator], Some(Misbehavior::Scripted));
    cluster.run_for(Duration::from_secs(6));
    // The last round skips nobody, and shows that the script can obtain seals.
    for skipped in [&members[1..5], &members[1..3], &[]] {
        let target = compute_target_configuration(&cluster.directory, SHARD, skipped);
        let broadcast = |cluster: &mut Cluster, skipped: &[PeerId], message| {
            let selection = Selection { skipped: skipped.to_vec(), ..Selection::default() };
            let encoded = encode(&Envelope::V1 { active, selection, message });
            for peer_id in cluster.list_peer_ids() {
                cluster.send_message(coordinator, peer_id, encoded.clone());
            }
            cluster.run_for(Duration::from_secs(2));
        };
        // The offer of a member that stays is valid for every target.
        broadcast(cluster, &[], Message::Prepare(Default::default()));
        broadcast(cluster, skipped, Message::Prepare(Default::default()));
        let offers = cluster.intercepted.drain(..).filter_map(|(from, message)| match message {
            Message::Offer(offer) => Some((target.find_member_index(from)?, offer)),
            _ => None,
        });
        let request = Message::Seal(offers.collect());
        for _ in 0..6 {
            broadcast(cluster, skipped, request.clone());
        }
        cluster.check_expectation(
            cluster.seals.contains_key(&active) == skipped.is_empty(),
            "dealers deal only to the target committee",
        );
    }
    cluster.set_misbehavior(&[coordinator], None);
}

pub(super) fn skip_after_seals(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&members, Some(Misbehavior::SkipInProposals([members[1], members[2]])));
    cluster.get_peer(members[0]).restart_process();
    cluster.run_for(Duration::from_secs(12));
    cluster.check_expectation(
        cluster.seals.contains_key(&active) && cluster.signature_count == 0,
        "no member signs a proposal that skips responsive peers",
    );
    cluster.set_misbehavior(&members, None);
}

pub(super) fn answer_only_probes(cluster: &mut Cluster) {
    let [liar, restarted, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[liar], Some(Misbehavior::AnswerOnlyProbes));
    cluster.get_peer(restarted).restart_process();
    let is_activated =
        cluster.run_until(Duration::from_secs(60), |cluster| cluster.metrics.handoff_count > 0);
    cluster.check_expectation(is_activated, "a member that cannot be skipped blocks no handoff");
    cluster.set_misbehavior(&[liar], None);
}

pub(super) fn forge_records(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    // The first handoff puts the saved records in the manifest. Any 7 seals then include a forged one.
    for misbehavior in [None, Some(Misbehavior::ForgeRecords)] {
        cluster.set_misbehavior(&members[..4], misbehavior);
        cluster.get_peer(members[8]).restart_process();
        cluster.wait_for_repair();
    }
    check_record_cap(cluster);
    cluster.set_misbehavior(&members[..4], None);
}

pub(super) fn forge_late_seals(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.get_peer(members[8]).restart_process();
    cluster.wait_for_repair();
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    cluster.set_partitioned(&members[..3], true);
    cluster.wait_for_repair();
    cluster.set_misbehavior(&members[..3], Some(Misbehavior::ForgeRecords));
    cluster.set_partitioned(&members[..3], false);
    cluster.wait_for_handoff();
    cluster.wait_for_erasure();
    check_record_cap(cluster);
    cluster.set_misbehavior(&members[..3], None);
}

fn check_record_cap(cluster: &mut Cluster) {
    let active = cluster.directory.get_configuration(SHARD);
    let (rows, _) = cluster.get_peer(active.seats[0].peer_id).store.list_configuration(active.id);
    cluster.check_expectation(
        (RECORD_COUNT..MAX_RECORDS_PER_SHARD).contains(&rows.len()),
        "a seal beyond the shard's capacity adds no record",
    );
}

pub(super) fn stall_sealed_shard(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&members[..1], Some(Misbehavior::WithholdOffers));
    for &member in &members[1..4] {
        cluster.call_host(member, |host, store, now, rng| {
            host.handle_seal_demand(store, active, now, rng)
        });
    }
    let is_activated =
        cluster.run_until(Duration::from_secs(60), |cluster| cluster.metrics.handoff_count > 0);
    cluster.check_expectation(is_activated, "a sealed shard does not wait for a ninth offer");
    cluster.set_misbehavior(&members[..1], None);
}

pub(super) fn flood_with_requests(cluster: &mut Cluster) {
    const REQUEST_COUNT: usize = 4000;
    let ([liar, victim, ..], active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&[liar], Some(Misbehavior::Scripted));
    let message = Message::GetInventory { needs_manifest: false, summary: None };
    let request = encode(&Envelope::V1 { active, selection: Default::default(), message });
    (0..REQUEST_COUNT).for_each(|_| cluster.send_message(liar, victim, request.clone()));
    cluster.run_for(Duration::from_secs(1));
    let is_limited =
        (REQUEST_COUNT / 2..REQUEST_COUNT * 3 / 4).contains(&cluster.intercepted.len());
    cluster
        .check_expectation(is_limited, "a member answers one burst of 12.5 MB, at 5 KiB a request");
    cluster.set_misbehavior(&[liar], None);
    cluster.get_peer(liar).restart_process();
}

pub(super) fn force_five_seals(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    let (lagging, liars, hidden) = (&members[..2], &members[2..4], &members[4..8]);
    cluster.set_partitioned(lagging, true);
    cluster.save_records();
    cluster.set_partitioned(lagging, false);
    cluster.set_partitioned(hidden, true);
    cluster.set_misbehavior(liars, Some(Misbehavior::HideCommits));
    for &member in &members[2..8] {
        cluster.pending_entries.push(cluster.build_verdict(Finding::SealWithheld(member, active)));
    }
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(
        refusal_count == RECORD_COUNT,
        "one honest holder's seal prevents stale reads",
    );
    cluster.set_partitioned(hidden, false);
    // The verdict suspends a peer for 300 s.
    let have_rejoined = cluster.run_until(Duration::from_secs(330), |cluster| {
        hidden.iter().all(|&id| cluster.directory.get_peer(id).is_some_and(PeerInfo::is_reachable))
    });
    cluster.check_expectation(have_rejoined, "the hidden holders rejoin");
    // Holders that timed out before a verdict applied rejoin earlier, which changes the seats once.
    let active = cluster.directory.get_configuration(SHARD);
    let seated_count = hidden.iter().filter(|&&id| active.find_member_index(id).is_some()).count();
    cluster.check_expectation(
        cluster.metrics.handoff_count <= 1 + usize::from(seated_count > 0),
        "no handoff repeats while they are away",
    );
    cluster.wait_for_handoff();
    cluster.set_misbehavior(liars, None);
}

pub(super) fn forge_commitments(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..4], Some(Misbehavior::ForgeCommitments));
    cluster.get_peer(members[8]).restart_process();
    cluster.wait_for_repair();
    let is_detected = cluster.read_records() == 0 && !cluster.report.detected_faults.is_empty();
    cluster.check_expectation(is_detected, "reads succeed and name the liars");
}

pub(super) fn mutate_messages(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..2], Some(Misbehavior::MutateMessages));
    cluster.submit_departure(members[2]);
    cluster.wait_for_handoff();
    cluster.set_misbehavior(&members[..2], None);
}

pub(super) fn ignore_handoffs(cluster: &mut Cluster) {
    let [unresponsive, restarted, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[unresponsive], Some(Misbehavior::WithholdMessages));
    cluster.get_peer(restarted).restart_process();
    cluster.wait_for_repair();
    cluster.run_for(Duration::from_secs(30));
    let is_replaced =
        !cluster.shuffle_members().contains(&unresponsive) && cluster.metrics.handoff_count == 1;
    cluster.check_expectation(is_replaced, "one handoff replaces the unresponsive member");
    cluster.set_misbehavior(&[unresponsive], None);
}
