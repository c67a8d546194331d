//! Releases in a shard whose configuration the groups abandon.

use std::time::Duration;

use tiwa_protocol::{
    directory::{Entry, GroupDecision, GroupId, ParameterChange},
    placement::ShardId,
};

use super::{clients::Update, scripts::hide_certificates};
use crate::{
    history::{Action, ReleaseEvent},
    simulator::churn::cluster::Cluster,
};

/// The 3 remaining members have never restarted, so their seals would be trusted without the
/// abandonment. Two have missed the cancellation, and the third hides it.
#[test]
fn late_certificate_does_not_fire_past_a_cancellation_in_an_abandoned_configuration() {
    let mut cluster = Cluster::start(1, 1, 0);
    let first = cluster.directory.get_configuration(ShardId(0));
    let certificate_holders = hide_certificates(&mut cluster, false);
    let (abandoned, mut members) =
        (cluster.directory.get_configuration(ShardId(0)).id, cluster.shuffle_members());
    // With the certificates' holders, these can deal the releases as the first configuration had them.
    members.sort_by_key(|&member| first.find_member_index(member).is_none());
    let (record_id, snapshot) =
        (cluster.list_release_records()[0], cluster.get_peer(members[0]).store.clone());
    cluster.releases.unreachable_members = members[1..3].into();
    cluster.start_update(record_id, Update::Delete);
    cluster.save_updates();
    cluster.releases.unreachable_members.clear();
    cluster.get_peer(members[0]).store = snapshot;
    members[3..].iter().for_each(|&member| cluster.get_peer(member).host = None);
    cluster.set_partitioned(&certificate_holders, false);
    cluster.run_for(Duration::from_secs(120));
    assert_eq!(cluster.directory.get_configuration(ShardId(0)).id, abandoned);

    let change = ParameterChange::AbandonShards(vec![abandoned]);
    let mut decision = GroupDecision::new(&cluster.directory, change);
    for (group, key) in (0..).map(GroupId).zip(&cluster.group_keys) {
        decision.add_signature(cluster.directory.network_id(), group, key);
    }
    cluster.pending_entries.push(Entry::GroupDecision(decision));
    cluster.wait_for_handoff();
    cluster.wait_for_repair();
    cluster.run_for(Duration::from_secs(60));
    cluster.start_collections(record_id);
    cluster.finish_release_operations();

    assert_eq!(cluster.report.failures, []);
    let events =
        Vec::from_iter(cluster.report.history.iter().filter_map(|entry| match &entry.action {
            Action::Release { event, .. } if entry.record_id == record_id => Some(event),
            _ => None,
        }));
    assert!(events.iter().any(|event| matches!(event, ReleaseEvent::Certified { .. })));
    assert_eq!(events.iter().find(|event| event.get_fired_envelope().is_some()), None);
}
