//! Scenarios in which a member is reported for a missing seal or signature, rightly or wrongly.

use std::time::Duration;

use tiwa_crypto::{encoding::encode, vss::SHARE_COUNT};
use tiwa_protocol::{
    directory::{PeerId, PeerInfo, Role},
    handoff::{Envelope, Message},
};

use super::{
    adversary::Misbehavior, byzantine_scripts::SHARD, cluster::Cluster,
    obstruction_scripts::restart_member,
};

fn send_to_peers(
    cluster: &mut Cluster,
    senders: &[PeerId],
    recipients: &[PeerId],
    message: Message,
) {
    let active = cluster.directory.get_configuration(SHARD).id;
    let encoded = encode(&Envelope::V1 { active, selection: Default::default(), message });
    for &from in senders {
        recipients.iter().for_each(|&to| cluster.send_message(from, to, encoded.clone()));
    }
}

/// Waits for the repair, and returns how many of `peer_ids` have kept their seats.
fn count_seated_peers(cluster: &mut Cluster, peer_ids: &[PeerId]) -> usize {
    cluster.wait_for_repair();
    cluster.set_misbehavior(peer_ids, None);
    cluster.shuffle_members().iter().filter(|member| peer_ids.contains(member)).count()
}

/// Starts a handoff that has only 6 seals beside those of the 2 returned liars.
fn start_handoff_with_two_liars(cluster: &mut Cluster, misbehavior: Misbehavior) -> [PeerId; 2] {
    let [departed, first, second, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[first, second], Some(misbehavior));
    cluster.get_peer(departed).host = None;
    [first, second]
}

pub(super) fn withhold_seals(cluster: &mut Cluster) {
    let liars = start_handoff_with_two_liars(cluster, Misbehavior::WithholdSeals);
    let seated_count = count_seated_peers(cluster, &liars);
    cluster.check_expectation(seated_count == 0, "members that never seal are removed");
}

pub(super) fn seal_only_on_demand(cluster: &mut Cluster) {
    let liars = start_handoff_with_two_liars(cluster, Misbehavior::SealOnlyOnDemand);
    let seated_count = count_seated_peers(cluster, &liars);
    cluster.check_expectation(seated_count == 2, "the handoff uses the demanded seals");
    lose_outgoing_seal(cluster);
}

/// The seventh seal is a departing member's, and its first answer to the demand is lost.
fn lose_outgoing_seal(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..3], Some(Misbehavior::WithholdSeals));
    cluster.submit_departure(members[0]);
    let is_demanded =
        cluster.run_until(Duration::from_secs(120), |cluster| cluster.seal_demands.len() == 3);
    cluster.set_misbehavior(&members[..1], Some(Misbehavior::SealOnlyOnDemand));
    let is_received =
        cluster.run_until(Duration::from_secs(5), |cluster| cluster.seal_demands.len() < 3);
    cluster.check_expectation(is_demanded && is_received, "an outgoing member repeats its seal");
    cluster.set_misbehavior(&members, None);
}

pub(super) fn withhold_four_seals(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members[..4], Some(Misbehavior::WithholdSeals));
    cluster.get_peer(members[8]).restart_process();
    let seated_count = count_seated_peers(cluster, &members[..4]);
    cluster.check_expectation(seated_count == 0, "4 members that never seal are removed");
    // The verdict suspends a peer for 300 s.
    cluster.run_for(Duration::from_secs(330));
    let members = cluster.shuffle_members();
    let (liars, honest) = members.split_at(4);
    for (&liar, &coordinator) in liars.iter().zip(honest) {
        cluster.set_misbehavior(&[liar], Some(Misbehavior::DealOnlyTo(coordinator)));
    }
    cluster.get_peer(honest[4]).restart_process();
    let seated_count = count_seated_peers(cluster, liars);
    // Once 3 are removed, the coordinator that has the last one's dealing lacks no seal.
    cluster.check_expectation(seated_count <= 1, "members that deal selectively are removed");
}

/// The liars' statements reach the overloaded member long before the seal that they demand.
pub(super) fn accuse_during_overload(cluster: &mut Cluster) {
    const INBOX_DELAY_S: u64 = 25;
    let [accused, overloaded, others @ ..] = cluster.shuffle_members();
    let (liars, active) = (&others[..4], cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(liars, Some(Misbehavior::AnswerOnlyProbes));
    cluster.get_peer(overloaded).inbox_delay = Duration::from_secs(INBOX_DELAY_S);
    for second in 0..2 * INBOX_DELAY_S {
        if second == INBOX_DELAY_S {
            cluster.false_reports.insert((accused, active), liars.iter().copied().collect());
        }
        send_to_peers(cluster, liars, &[overloaded], Message::MissingSeals([accused].into()));
        cluster.run_for(Duration::from_secs(1));
    }
    let is_listed = cluster.directory.get_peer(accused).is_some_and(PeerInfo::is_reachable);
    cluster.check_expectation(is_listed, "4 liars and an overloaded member remove no member");
    cluster.false_reports.clear();
    cluster.get_peer(overloaded).inbox_delay = Duration::ZERO;
    cluster.set_misbehavior(liars, None);
    cluster.wait_for_repair();
    overload_committee(cluster);
}

/// Three members' seals are lost until they are demanded. Every message then outlasts the demand.
fn overload_committee(cluster: &mut Cluster) {
    let (members, active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD).id);
    cluster.set_misbehavior(&members[..3], Some(Misbehavior::WithholdSeals));
    cluster.get_peer(members[8]).restart_process();
    let is_demanded =
        cluster.run_until(Duration::from_secs(120), |cluster| !cluster.seal_demands.is_empty());
    cluster.set_misbehavior(&members, None);
    cluster.peers.iter_mut().for_each(|peer| peer.inbox_delay = Duration::from_secs(15));
    cluster.run_for(Duration::from_secs(60));
    cluster.peers.iter_mut().for_each(|peer| peer.inbox_delay = Duration::ZERO);
    let seated_count = count_seated_peers(cluster, &members);
    cluster.check_expectation(
        is_demanded && seated_count == SHARE_COUNT && cluster.seals.contains_key(&active),
        "an overload removes and skips no member",
    );
}

pub(super) fn isolate_signers(cluster: &mut Cluster) {
    propose_without_offer(cluster);
    cluster.wait_for_repair();
    let members @ [first, second, ..] = cluster.shuffle_members();
    let (victims, liars) = ([first, second], &members[2..5]);
    cluster.set_misbehavior(liars, Some(Misbehavior::IsolateSigners(victims)));
    let are_seated = (0..SHARE_COUNT).all(|_| {
        send_to_peers(cluster, liars, &members, Message::NonSigners(victims.into()));
        restart_member(cluster, liars[0]);
        victims.iter().all(|victim| cluster.shuffle_members().contains(victim))
    });
    cluster.check_expectation(are_seated, "3 liars cannot have 2 honest members skipped");
    cluster.set_misbehavior(liars, None);
}

fn propose_without_offer(cluster: &mut Cluster) {
    let [copying, others @ ..] = cluster.shuffle_members();
    let active = cluster.directory.get_configuration(SHARD).id;
    let guards = cluster.directory.iter_peers_with_role(Role::Guard);
    let observers: Vec<_> = guards.map(|(peer_id, _)| peer_id).collect();
    cluster.set_misbehavior(&observers, Some(Misbehavior::Scripted));
    cluster.set_misbehavior(&[copying], Some(Misbehavior::WithholdOffers));
    cluster.set_misbehavior(&others, Some(Misbehavior::WithholdActivations));
    cluster.signature_count = 0;
    for member in others {
        cluster.call_host(member, |host, store, now, rng| {
            host.handle_seal_demand(store, active, now, rng)
        });
    }
    let is_signed =
        cluster.run_until(Duration::from_secs(60), |cluster| cluster.signature_count > 0);
    cluster.run_for(Duration::from_secs(3));
    send_to_peers(cluster, &observers, &others, Message::GetNonSigners);
    cluster.run_for(Duration::from_secs(1));
    cluster.check_expectation(
        is_signed && cluster.intercepted.is_empty(),
        "no coordinator accuses a member that it sent no proposal",
    );
    cluster.set_misbehavior(&cluster.list_peer_ids(), None);
}
