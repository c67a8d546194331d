//! Scenarios in which few fragments of a saved version remain, and the check that no peer deletes
//! one of the last 5.

use std::time::Duration;

use rand::RngExt;
use tiwa_crypto::vss::{MemberIndex, THRESHOLD};
use tiwa_protocol::{
    directory::{PeerId, PeerStatus},
    register::{PieceKey, PieceStore, RecordStore},
};

use super::{adversary::Misbehavior, cluster::Cluster};
use crate::history::{Action, WriteResult};

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(180);
/// The documented time from a saved write until the handoff for the members that missed it ends.
const MISSED_WRITE_WINDOW: Duration = Duration::from_secs(35);

/// Five members are removed. One or two of them are then reachable, but never join again.
pub(super) fn refuse_returning_members(cluster: &mut Cluster) {
    let members = cluster.shuffle_members();
    cluster.set_partitioned(&members[..THRESHOLD], true);
    let is_removed = cluster.run_until(REMOVAL_TIMEOUT, |cluster| {
        let mut peers = members[..THRESHOLD].iter().flat_map(|&id| cluster.directory.get_peer(id));
        peers.all(|peer| peer.status == PeerStatus::Removed)
    });
    cluster.check_expectation(is_removed, "the partitioned members are removed");
    let refused = &members[..cluster.rng.random_range(1..=2)];
    refused.iter().for_each(|&member| cluster.get_peer(member).is_departing = true);
    cluster.set_partitioned(refused, false);
    cluster.wait_for_handoff();
}

/// The holder of a fifth fragment departs, and its fragments reach nobody until it has joined again.
pub(super) fn stall_last_holder(cluster: &mut Cluster) {
    let [holder, damaged @ .., _, _, _, _] = cluster.shuffle_members();
    damaged.into_iter().for_each(|member| cluster.delete_first_pieces(member));
    cluster.set_misbehavior(&[holder], Some(Misbehavior::WithholdFragments));
    cluster.submit_departure(holder);
    cluster.wait_for_handoff();
    let delay_s = if cluster.rng.random() { 100 } else { 700 };
    cluster.run_for(Duration::from_secs(delay_s));
    let hosts = cluster.peers.iter().flat_map(|peer| &peer.host);
    let statuses = hosts.flat_map(|host| host.get_status());
    let report_count = statuses.filter(|status| status.loss.lacks_fragments).count();
    cluster.check_expectation(report_count >= THRESHOLD, "5 members report the lack of fragments");
    let share_count = cluster.count_stored_shares(holder);
    cluster.check_expectation(share_count == 0, "a holder that keeps fragments erases its shares");
    cluster.set_misbehavior(&[holder], None);
    // The holder then takes no seat, so it has to send what it kept.
    cluster.get_peer(holder).store.is_full = true;
    cluster.get_peer(holder).is_departing = false;
    cluster.get_peer(holder).restart_process();
}

/// Three pairs of members lose pieces that their record states list, with a handoff after each.
pub(super) fn lose_listed_pieces(cluster: &mut Cluster) {
    for pair in cluster.shuffle_members()[..6].chunks(2) {
        for &member in pair {
            cluster.delete_first_pieces(member);
            cluster.get_peer(member).restart_process();
        }
        cluster.wait_for_handoff();
        cluster.wait_for_repair();
    }
}

/// Two healthy members get no request of a write. Soon after it, 3 of its holders lose their disks.
pub(super) fn miss_writes(cluster: &mut Cluster) {
    for _ in 0..4 {
        let members = cluster.shuffle_members();
        cluster.clients.unreachable_peers = members[..2].to_vec();
        cluster.save_records();
        cluster.clients.unreachable_peers.clear();
        cluster.run_for(MISSED_WRITE_WINDOW);
        cluster.get_peer(members[2]).host = None;
        for &member in &members[3..5] {
            cluster.get_peer(member).store = Default::default();
            cluster.get_peer(member).restart_process();
        }
        cluster.add_peer();
        cluster.wait_for_repair();
        let refusal_count = cluster.read_records();
        cluster.check_expectation(refusal_count == 0, "a missed write is repaired within 35 s");
    }
}

impl Cluster {
    /// Reports a failure if one of `deleted_keys`, which a host has just deleted, leaves under 5
    /// pieces of a stripe of a record's latest version.
    pub fn check_deleted_pieces(&mut self, deleted_keys: &[PieceKey]) {
        for &key in deleted_keys {
            if !self.is_latest_version(&key) {
                continue;
            }
            let mut indexes = MemberIndex::ALL.to_vec();
            indexes.retain(|&member_index| {
                let key = PieceKey { member_index, ..key };
                self.peers.iter_mut().any(|peer| peer.store.contains_piece(&key))
            });
            self.check_expectation(
                indexes.len() >= THRESHOLD || indexes.contains(&key.member_index),
                "no peer deletes one of the last 5 fragments of a saved version",
            );
        }
    }

    /// Whether the version of `key` was saved after every other write of its record had ended.
    fn is_latest_version(&self, key: &PieceKey) -> bool {
        let mut writes = self.report.history.iter().rev().filter(|entry| {
            entry.record_id == key.record_id && matches!(entry.action, Action::Write { .. })
        });
        let Some(last) = writes.next() else { return false };
        let Action::Write { outcome: WriteResult::Saved { version, .. }, .. } = last.action else {
            return false;
        };
        version == key.version
            && writes.all(|other| other.end_us <= last.start_us)
            && self.clients.records.iter().any(|record| {
                record.activity.started_count == record.activity.ended_count
                    && record.activity.highest_saved == Some(version)
            })
    }

    fn delete_first_pieces(&mut self, peer_id: PeerId) {
        let store = &mut self.peers[peer_id.0 as usize].store;
        for record in &self.clients.records {
            let record_id = record.keys.record_id();
            let version = record.activity.highest_saved.expect("every record is saved");
            for member_index in MemberIndex::ALL {
                store.delete_piece(&PieceKey { record_id, version, member_index, stripe_index: 0 });
            }
        }
        store.sync().expect("no sync failure is injected");
    }
}
