//! Scenarios in which members withhold their part of a handoff, or request needless ones.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, vss::SHARE_COUNT};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{Envelope, Message},
};

use super::{
    adversary::Misbehavior,
    byzantine_scripts::{SHARD, select_departing_member},
    cluster::Cluster,
    scenarios::RECORD_COUNT,
};

/// Restarts `member`, and returns the number of handoffs until 9 members are complete.
fn restart_member(cluster: &mut Cluster, member: PeerId) -> usize {
    let handoff_count = cluster.metrics.handoff_count;
    cluster.get_peer(member).restart_process();
    cluster.wait_for_repair();
    cluster.metrics.handoff_count - handoff_count
}

/// Returns how many of 2 liars keep their seats, after a handoff that has only 6 other seals.
fn count_seated_liars(cluster: &mut Cluster, misbehavior: Misbehavior) -> usize {
    let [departed, first, second, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[first, second], Some(misbehavior));
    cluster.get_peer(departed).host = None;
    cluster.wait_for_repair();
    cluster.set_misbehavior(&[first, second], None);
    cluster.shuffle_members().iter().filter(|member| [first, second].contains(member)).count()
}

pub(super) fn withhold_seals(cluster: &mut Cluster) {
    let seated_count = count_seated_liars(cluster, Misbehavior::WithholdSeals);
    cluster.check_expectation(seated_count == 0, "members that never seal are removed");
}

pub(super) fn seal_only_on_demand(cluster: &mut Cluster) {
    let seated_count = count_seated_liars(cluster, Misbehavior::SealOnlyOnDemand);
    cluster.check_expectation(seated_count == 2, "the handoff uses the relayed seals");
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
        restart_member(cluster, members[4]);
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

pub(super) fn block_activation(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..3], Some(Misbehavior::WithholdSignatures));
    restart_member(cluster, members[3]);
}

pub(super) fn request_handoffs_repeatedly(cluster: &mut Cluster) {
    let [liar, others @ ..] = cluster.shuffle_members();
    for _ in 0..300 {
        let active = cluster.directory.get_configuration(SHARD).id;
        let request =
            encode(&Envelope::V1 { active, skipped: Vec::new(), message: Message::RequestHandoff });
        others.iter().for_each(|&member| cluster.send_message(liar, member, request.clone()));
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.check_expectation(cluster.metrics.handoff_count == 5, "the serving period doubles");
}
