//! Stores whose damage has undone the installation of the active configuration.

use std::time::Duration;

use tiwa_protocol::{
    directory::Entry, handoff::mark_recovered_configuration, register::RecordStore,
};

use super::{cluster::Cluster, scenarios::RECORD_COUNT};

#[test]
fn recovered_stores_confirm_no_version_from_before_their_damage() {
    // Without the mark, the same stores confirm the old versions.
    for (is_marked, expected_refusal_count) in [(false, 0), (true, RECORD_COUNT)] {
        let mut cluster = Cluster::start(1, 1, RECORD_COUNT);
        cluster.save_records();
        let members = cluster.shuffle_members();
        cluster.get_peer(members[0]).restart_process();
        assert!(cluster.run_until(Duration::from_secs(30), |cluster| {
            cluster.pending_entries.iter().any(|entry| matches!(entry, Entry::Activation(_)))
        }));
        let snapshots = members.map(|member| (member, cluster.get_peer(member).store.clone()));
        cluster.wait_for_handoff();
        cluster.wait_for_repair();
        cluster.save_records();
        for (member, mut store) in snapshots {
            for configuration in store.list_configurations().into_iter().filter(|_| is_marked) {
                mark_recovered_configuration(&mut store, configuration);
            }
            store.sync().unwrap();
            cluster.get_peer(member).store = store;
            cluster.get_peer(member).restart_process();
        }
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(cluster.read_records(), expected_refusal_count);
    }
}
