//! Scenarios in which members withhold their part of a handoff, or request needless ones.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, vss::SHARE_COUNT};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Envelope, Message, ShardHost},
};

use super::{
    adversary::Misbehavior,
    byzantine_scripts::{SHARD, select_departing_member},
    cluster::Cluster,
    scenarios::RECORD_COUNT,
};

/// Restarts `member`, and returns the number of handoffs until 9 members are complete.
pub(super) fn restart_member(cluster: &mut Cluster, member: PeerId) -> usize {
    let handoff_count = cluster.metrics.handoff_count;
    cluster.get_peer(member).restart_process();
    cluster.wait_for_repair();
    cluster.metrics.handoff_count - handoff_count
}

/// Waits for an activation, ends all misbehavior, and expects that no second handoff is needed.
fn check_complete_activation(cluster: &mut Cluster, expectation: &'static str) {
    let expected_count = cluster.metrics.handoff_count + 1;
    cluster.wait_for_handoff();
    cluster.set_misbehavior(&cluster.list_peer_ids(), None);
    cluster.wait_for_repair();
    cluster.check_expectation(cluster.metrics.handoff_count == expected_count, expectation);
}

pub(super) fn withhold_parts(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    for (liars, misbehavior) in
        [(0..2, Misbehavior::CorruptParts), (2..4, Misbehavior::WithholdParts)]
    {
        cluster.set_misbehavior(&members[liars], Some(misbehavior));
        cluster.complaint_count = 0;
        let is_excluded = restart_member(cluster, members[4]) == 1 && cluster.complaint_count > 0;
        cluster.check_expectation(is_excluded, "the victims complain, and get their shares");
    }
    let misbehavior = Misbehavior::WithholdProposals([members[7], members[8]]);
    cluster.set_misbehavior(&members[..4], Some(misbehavior));
    // The first rank rotates through the members.
    let has_takeover = (0..SHARE_COUNT).any(|_| {
        let active = cluster.directory.get_configuration(SHARD).id;
        let handoff_count = restart_member(cluster, members[4]);
        cluster.check_expectation(handoff_count == 1, "the omitted members get their shares");
        cluster.seals.get(&active).is_some_and(|(coordinators, _)| coordinators.len() > 1)
    });
    cluster.check_expectation(has_takeover, "a coordinator that omits 2 members is replaced");
}

pub(super) fn corrupt_four_dealings(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..4], Some(Misbehavior::CorruptParts));
    let handoff_count = restart_member(cluster, members[4]);
    cluster.check_expectation(handoff_count == 1, "the activation waits for every complaint");
    cluster.set_partitioned(&members[7..], true);
    cluster.save_records();
    cluster.set_partitioned(&members[7..], false);
    restart_member(cluster, members[4]);
    let refusal_count = cluster.read_records();
    cluster.check_expectation(refusal_count == RECORD_COUNT, "reads refuse after 4 valid dealings");
    cluster.run_for(Duration::from_secs(30));
    cluster.set_misbehavior(&members[..4], None);
    cluster.wait_for_erasure();
}

pub(super) fn withhold_proposals_repeatedly(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    let misbehavior = Misbehavior::WithholdProposals([members[7], members[8]]);
    cluster.set_misbehavior(&members[..2], Some(misbehavior));
    let has_no_gap = (0..SHARE_COUNT).all(|_| restart_member(cluster, members[4]) == 1);
    cluster.check_expectation(has_no_gap, "no activation leaves 2 members without shares");
    corrupt_forwarded_parts(cluster);
    omit_offers(cluster);
}

/// The only coordinator omits the 2 members whose parts a dealer has corrupted.
fn corrupt_forwarded_parts(cluster: &mut Cluster) {
    let active = cluster.directory.get_configuration(SHARD);
    let mut members = active.seats.map(|seat| seat.peer_id).to_vec();
    let victims = [members[0], members[1]];
    cluster.set_misbehavior(&members, Some(Misbehavior::WithholdPrepares));
    members.rotate_left(active.id.number as usize % SHARE_COUNT);
    members.retain(|member| !victims.contains(member));
    cluster.set_misbehavior(&members[..1], Some(Misbehavior::WithholdProposals(victims)));
    cluster.set_misbehavior(&members[6..], Some(Misbehavior::CorruptParts));
    cluster.get_peer(members[1]).restart_process();
    check_complete_activation(cluster, "a complaint about a forwarded part excludes its dealer");
    cluster.check_expectation(cluster.complaint_count > 0, "signers forward the complaint");
}

/// The only coordinator seals without the offers of 2 responsive members.
fn omit_offers(cluster: &mut Cluster) {
    let ((departing, staying), active) =
        (select_departing_member(cluster), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&cluster.list_peer_ids(), Some(Misbehavior::WithholdPrepares));
    cluster.set_misbehavior(&staying[..1], None);
    cluster.set_misbehavior(&staying[6..], Some(Misbehavior::AnswerOnlyProbes));
    cluster.submit_departure(departing);
    let is_sealed =
        cluster.run_until(Duration::from_secs(60), |cluster| cluster.seals.contains_key(&active));
    cluster.check_expectation(is_sealed, "7 offers seal the shard");
    cluster.set_misbehavior(&staying[6..], Some(Misbehavior::WithholdPrepares));
    check_complete_activation(cluster, "a signer obtains the omitted offers");
}

pub(super) fn withhold_shares_at_departure(cluster: &mut Cluster) {
    let (departing, staying) = select_departing_member(cluster);
    cluster.set_misbehavior(&staying[..1], Some(Misbehavior::WithholdProposals([staying[7]; 2])));
    cluster.submit_departure(departing);
    cluster.wait_for_handoff();
    cluster.set_misbehavior(&staying[..1], None);
    cluster.set_partitioned(&staying[7..], true);
    cluster.run_for(Duration::from_secs(1));
    let has_shares = cluster.get_peer(departing).store.piece_count() > 0;
    cluster.check_expectation(has_shares, "a departed peer erases nothing with 8 confirmations");
    cluster.set_partitioned(&staying[7..], false);
    let is_repaired = cluster.run_until(Duration::from_secs(3), Cluster::is_repaired);
    cluster.check_expectation(
        is_repaired && cluster.metrics.handoff_count == 2,
        "a second handoff supplies the shares before the minimum serving period ends",
    );
    for sends_parts in [true, false] {
        exclude_two_members(cluster, sends_parts);
    }
}

/// The coordinators of ranks 0 and 1 omit the same 2 members, and confirm no other proposal.
fn exclude_two_members(cluster: &mut Cluster, sends_parts: bool) {
    let (departing, staying) = select_departing_member(cluster);
    let victims = [staying[6], staying[7]];
    // Honest activations are delayed, so that the liars' is first if it gets 7 signatures.
    let mut honest_peers = cluster.list_peer_ids();
    honest_peers.retain(|peer_id| !staying[..2].contains(peer_id));
    cluster.set_misbehavior(&honest_peers, Some(Misbehavior::WithholdActivations));
    cluster
        .set_misbehavior(&staying[..2], Some(Misbehavior::ExcludeMembers { victims, sends_parts }));
    cluster.submit_departure(departing);
    let expected_count = cluster.metrics.handoff_count + 1;
    let is_activated = cluster.run_until(Duration::from_secs(20), |cluster| {
        cluster.metrics.handoff_count == expected_count
    });
    // Without the parts, the liars' manifest is signed only if it equals an honest coordinator's.
    cluster.check_expectation(is_activated || !sends_parts, "a forwarded proposal is signed");
    cluster.set_misbehavior(&honest_peers, None);
    if !is_activated {
        cluster.wait_for_handoff();
    }
    // The members install the manifest in this time, and no further epoch can activate another.
    cluster.run_for(Duration::from_millis(200));
    let active = cluster.directory.get_configuration(SHARD).id;
    let have_shares = victims.iter().all(|&victim| {
        let mut statuses = cluster.get_peer(victim).host.iter().flat_map(ShardHost::get_status);
        statuses.any(|status| status.configuration == active && status.has_all_shares)
    });
    cluster.check_expectation(have_shares, "2 colluding coordinators cannot omit a member");
    cluster.set_misbehavior(&staying[..2], None);
    cluster.wait_for_repair();
}

pub(super) fn withhold_signatures(cluster: &mut Cluster) {
    let [liar, restarted, accomplice, victim, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[liar, accomplice], Some(Misbehavior::WithholdConfirmations(victim)));
    let is_seated = (0..SHARE_COUNT).all(|_| {
        restart_member(cluster, restarted);
        cluster.shuffle_members().contains(&victim)
    });
    cluster.check_expectation(is_seated, "a member that lacks 2 confirmations signs in time");
    cluster.set_misbehavior(&[accomplice], None);
    cluster.set_misbehavior(&[liar], Some(Misbehavior::WithholdSignatures));
    let replaced_after = (1..=SHARE_COUNT).find(|_| {
        restart_member(cluster, restarted);
        !cluster.shuffle_members().contains(&liar)
    });
    cluster.check_expectation(
        matches!(replaced_after, Some(6..)),
        "a member loses its seat once 5 coordinators have missed its signature",
    );
}

/// Subshares that match the forged commitments would leave a victim with no share and no complaint.
pub(super) fn forge_forwarded_dealing(cluster: &mut Cluster) {
    let members @ [coordinator, restarted, first, second, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&members, Some(Misbehavior::WithholdPrepares));
    cluster.set_misbehavior(&[coordinator], Some(Misbehavior::ForgeDealing([first, second])));
    cluster.get_peer(restarted).restart_process();
    let is_requested =
        cluster.run_until(Duration::from_secs(60), |cluster| !cluster.intercepted.is_empty());
    cluster.run_for(Duration::from_secs(8));
    cluster.check_expectation(
        is_requested && cluster.signature_count == 0,
        "no member forwards and signs commitments that are not the dealers' combination",
    );
    cluster.set_misbehavior(&members, None);
}

pub(super) fn block_activation(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..3], Some(Misbehavior::WithholdSignatures));
    restart_member(cluster, members[3]);
}

pub(super) fn request_handoffs_repeatedly(cluster: &mut Cluster) {
    let [liar, others @ ..] = cluster.shuffle_members();
    for _ in 0..300 {
        let active = cluster.directory.get_configuration(SHARD).id;
        let request = encode(&Envelope::V1 {
            active,
            selection: Default::default(),
            message: Message::RequestHandoff,
        });
        others.iter().for_each(|&member| cluster.send_message(liar, member, request.clone()));
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.check_expectation(cluster.metrics.handoff_count == 5, "the serving period doubles");
}
