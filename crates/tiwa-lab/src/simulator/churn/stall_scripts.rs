//! Scenarios in which the directory stalls while members depart, return or lie.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{RngExt, seq::IndexedRandom};
use tiwa_crypto::{
    encoding::{decode, encode},
    vss::SHARE_COUNT,
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{ESCROW_DELAY, Envelope, EscrowMessage, EscrowStatus, Message},
    placement::MAX_SEATS_PER_GROUP,
};

use super::{
    adversary::Misbehavior,
    byzantine_scripts::SHARD,
    cluster::{Cluster, Event},
};
use crate::simulator::client::OperationKind;

/// Enough for nearly every index to have 2 candidates.
pub(super) const STALL_PEER_COUNT: u16 = 120;
/// Longer than an escrow takes with 2 liars and lost messages.
pub(super) const DEPARTURE_INTERVAL: Duration = Duration::from_secs(90);

/// The faults that only a stall of the directory uses.
#[derive(Default)]
pub(super) struct StallFaults {
    pub is_directory_stalled: bool,
    /// The senders and recipients between which every message is lost.
    pub cut_links: BTreeSet<(PeerId, PeerId)>,
    /// These confirm every cancellation, and later finalize the same statement.
    pub equivocating_witnesses: Vec<PeerId>,
    /// These get no request to cancel.
    pub uninformed_witnesses: Vec<PeerId>,
}

impl Cluster {
    /// Returns whether `to` receives a host's `message`.
    pub fn filter_stall_message(&mut self, from: PeerId, to: PeerId, message: &[u8]) -> bool {
        let faults = &self.stall_faults;
        let is_equivocating = faults.equivocating_witnesses.contains(&to);
        if (is_equivocating || faults.uninformed_witnesses.contains(&to))
            && let Ok(Envelope::V1 { active, selection, message }) = decode(message)
            && let Message::Escrow(EscrowMessage::Cancel(sequence)) = message
        {
            let message = Message::Escrow(EscrowMessage::Cancelled(sequence));
            if is_equivocating {
                self.send_message(to, from, encode(&Envelope::V1 { active, selection, message }));
            }
            return false;
        }
        !faults.cut_links.contains(&(from, to))
    }

    /// Stalls the directory until an escrow may start.
    pub fn start_stall(&mut self) {
        self.stall_faults.is_directory_stalled = true;
        // A real peer fetches an epoch that it has missed from the remaining authorities.
        for peer_id in self.list_peer_ids() {
            self.scheduler.schedule_event(Duration::ZERO, Event::Directory(peer_id));
        }
        self.run_for(ESCROW_DELAY);
    }

    pub fn end_stall(&mut self) {
        self.stall_faults.is_directory_stalled = false;
    }

    /// Lists the reachable peers that have a part in the escrow of shard 0.
    pub fn list_escrow_statuses(&self) -> Vec<(PeerId, EscrowStatus)> {
        let peers = (0..).map(PeerId).zip(&self.peers).filter(|(_, peer)| peer.is_reachable());
        let statuses = peers.filter_map(|(peer_id, peer)| {
            let mut statuses = peer.host.as_ref()?.get_status().into_iter();
            Some((peer_id, statuses.find(|it| it.configuration.shard == SHARD)?.escrow?))
        });
        statuses.collect()
    }

    pub fn count_suspended_members(&self) -> usize {
        self.list_escrow_statuses().iter().filter(|it| it.1 == EscrowStatus::Suspended).count()
    }

    /// Lists the reachable replicas of shard 0 that lack nothing.
    pub fn list_complete_replicas(&self) -> Vec<PeerId> {
        let statuses = self.list_escrow_statuses().into_iter();
        statuses.filter(|it| matches!(it.1, EscrowStatus::Holding(_))).map(|it| it.0).collect()
    }

    /// Stops each of `peer_ids` for good, and waits after each.
    pub fn stop_peers_gradually(&mut self, peer_ids: &[PeerId]) {
        for &peer_id in peer_ids {
            self.get_peer(peer_id).host = None;
            self.run_for(DEPARTURE_INTERVAL);
            self.check_escrow_secrecy();
        }
    }

    /// Checks, in the stores of all peers, that the active configuration of shard 0 has given no peer
    /// the shares of 2 indexes, and no group those of 3.
    pub fn check_escrow_secrecy(&mut self) {
        let active = self.directory.get_configuration(SHARD).id;
        let mut indexes_by_group = BTreeMap::<_, BTreeSet<_>>::new();
        for peer_id in self.list_peer_ids() {
            let indexes = self.list_stored_indexes(peer_id, active);
            self.check_expectation(indexes.len() <= 1, "no peer has the shares of 2 indexes");
            let group = self.directory.get_known_peer(peer_id).map(|peer| peer.group);
            indexes_by_group.entry(group).or_default().extend(indexes);
        }
        let is_capped = indexes_by_group.values().all(|it| it.len() <= MAX_SEATS_PER_GROUP);
        self.check_expectation(is_capped, "no group has the shares of 3 indexes");
    }

    /// Ends the stall, and expects one handoff to confirm every record.
    pub fn recover_from_stall(&mut self) {
        self.end_stall();
        self.wait_for_handoff();
        self.wait_for_repair();
        let refusal_count = self.read_records();
        self.check_expectation(refusal_count == 0, "every record is confirmed after the stall");
    }
}

/// Records are overwritten after the first replicas are complete. All 9 members and a replica depart.
pub fn replace_every_member(cluster: &mut Cluster) {
    cluster.loss_probability = cluster.rng.random_range(0.0..0.05);
    // Half of the runs have a manifest.
    if cluster.rng.random() {
        let [member, ..] = cluster.shuffle_members();
        cluster.get_peer(member).restart_process();
        cluster.wait_for_handoff();
        cluster.wait_for_repair();
    }
    let members = cluster.shuffle_members();
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[..2]);
    let replicas = cluster.list_complete_replicas();
    cluster.check_expectation(replicas.len() == 2, "2 silent members have replicas");
    (0..cluster.clients.records.len() / 2)
        .for_each(|index| cluster.start_operation(index, OperationKind::Overwrite));
    cluster.finish_operations();
    cluster.stop_peers_gradually(&members[2..]);
    cluster.stop_peers_gradually(&replicas[..replicas.len().min(1)]);
    cluster.recover_from_stall();
}

/// Two of the 7 helpers lie. Five members depart, and a replica then corrupts its dealing.
pub fn lie_to_replicas(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    let lies = [
        Misbehavior::CorruptSummands,
        Misbehavior::WithholdSummands,
        Misbehavior::WithholdFragments,
    ];
    for &liar in &members[..2] {
        cluster.get_peer(liar).misbehavior = lies.choose(&mut cluster.rng).copied();
    }
    cluster.start_stall();
    cluster.stop_peers_gradually(&members[2..7]);
    let replicas = cluster.list_complete_replicas();
    cluster.check_expectation(replicas.len() == 5, "every silent member has a replica");
    cluster.set_misbehavior(&members[..2], None);
    cluster.set_misbehavior(&members[..1], Some(Misbehavior::HideCommits));
    cluster.set_misbehavior(&replicas[..replicas.len().min(1)], Some(Misbehavior::CorruptParts));
    cluster.recover_from_stall();
    cluster.peers.iter_mut().for_each(|peer| peer.misbehavior = None);
}

/// Applies one random fault, or ends one. At most 2 members ever lose their state or depart.
pub fn apply_random_stall_fault(cluster: &mut Cluster, members: &[PeerId; SHARE_COUNT]) {
    let mut holders = Vec::from(*members);
    holders.extend(cluster.list_escrow_statuses().into_iter().map(|(peer_id, _)| peer_id));
    let count = cluster.rng.random_range(1..=4);
    let victims = Vec::from_iter(holders.sample(&mut cluster.rng, count).copied());
    match cluster.rng.random_range(0..12) {
        0..4 => cluster.set_partitioned(&victims, true),
        4..7 => {
            cluster.set_partitioned(&cluster.list_peer_ids(), false);
            cluster.stall_faults.cut_links.clear();
        }
        7 => cluster.set_partitioned(&victims, false),
        8 | 9 => {
            let links = victims.iter().flat_map(|&from| holders.iter().map(move |&to| (from, to)));
            let links = Vec::from_iter(links.filter(|_| cluster.rng.random()));
            cluster.stall_faults.cut_links.extend(links);
        }
        10 => cluster.get_peer(members[7]).restart_process(),
        _ => cluster.get_peer(members[8]).host = None,
    }
}
