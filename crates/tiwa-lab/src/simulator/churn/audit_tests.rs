//! What the audits of a full-size shard cost, and how soon they find damage.

use std::time::Duration;

use tiwa_crypto::vss::MemberIndex;
use tiwa_protocol::register::{PieceKey, PieceStore, RecordStore};

use super::cluster::Cluster;
use crate::history::{Action, WriteResult};

const RECORD_COUNT: usize = 305;
const AUDIT_INTERVAL: Duration = Duration::from_secs(120);

/// Returns a cluster whose records were all written before the active configuration, and audited.
fn start_audited_cluster() -> Cluster {
    let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
    cluster.save_records();
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    cluster.run_for(AUDIT_INTERVAL + Duration::from_secs(10));
    cluster
}

#[test]
fn audit_of_an_unchanged_shard_reads_under_half_of_its_states() {
    let mut cluster = start_audited_cluster();
    cluster.peers.iter_mut().for_each(|peer| peer.store.record_read_count = 0);
    cluster.run_for(2 * AUDIT_INTERVAL);
    let read_count: usize = cluster.peers.iter().map(|peer| peer.store.record_read_count).sum();
    let reads_per_audit = read_count / (2 * 9);
    println!("{reads_per_audit} reads for each audit");
    assert!((64..RECORD_COUNT / 2).contains(&reads_per_audit));
    assert_eq!(cluster.report.failures, []);
}

#[test]
fn lost_piece_of_any_unchanged_record_is_restored_within_5_audits() {
    let mut cluster = start_audited_cluster();
    let saved = cluster.report.history.iter().filter_map(|entry| match entry.action {
        Action::Write { outcome: WriteResult::Saved { version, .. }, .. } => {
            Some((entry.record_id, version))
        }
        _ => None,
    });
    let mut saved: Vec<_> = saved.collect();
    saved.sort_unstable();
    let mut piece_counts = Vec::new();
    // Each member loses a piece in another part of the shard.
    for (member, &(record_id, version)) in
        cluster.shuffle_members().into_iter().zip(saved.iter().step_by(RECORD_COUNT / 9))
    {
        let store = &mut cluster.get_peer(member).store;
        let piece_count = store.piece_count();
        for member_index in MemberIndex::ALL {
            store.delete_piece(&PieceKey { record_id, version, member_index, stripe_index: 0 });
        }
        store.sync().unwrap();
        assert_eq!(store.piece_count(), piece_count - 1);
        piece_counts.push((member.0 as usize, piece_count));
    }
    assert!(cluster.run_until(5 * AUDIT_INTERVAL + Duration::from_secs(5), |cluster| {
        piece_counts.iter().all(|&(index, count)| cluster.peers[index].store.piece_count() == count)
    }));
    assert_eq!((cluster.metrics.handoff_count, cluster.report.failures), (1, Vec::new()));
}
