//! Scenarios in which signers miss an activation, and return after the next one.

use std::time::Duration;

use tiwa_protocol::{directory::PeerId, register::RecordStore};

use super::{
    adversary::Misbehavior,
    cluster::{Cluster, Peer},
    scenarios::RECORD_COUNT,
};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn restart_during_activation(cluster: &mut Cluster) {
    let members = activate_competing_proposal(cluster);
    cluster.peers.iter_mut().for_each(Peer::restart_process);
    members[..3].iter().for_each(|&signer| cluster.get_peer(signer).host = None);
    expect_unconfirmed_records(cluster);
    restart_signers(cluster, &members[..3]);
}

pub(super) fn delay_fifth_dealer(cluster: &mut Cluster) {
    let members = activate_competing_proposal(cluster);
    members[..4].iter().for_each(|&signer| cluster.get_peer(signer).host = None);
    cluster.run_for(Duration::from_secs(1));
    // One of the 5 remaining members seals, but has no share to deal.
    let record_ids: Vec<_> = cluster.clients.records.iter().map(|it| it.keys.record_id()).collect();
    let store = &mut cluster.get_peer(members[4]).store;
    for configuration in store.list_configurations() {
        let keys = store.list_configuration(configuration).0.into_iter();
        let retained_keys = keys.filter(|key| !record_ids.contains(&key.record_id)).collect();
        store
            .retain_records(configuration, &retained_keys)
            .expect("no sync fails in this scenario");
    }
    expect_unconfirmed_records(cluster);
    restart_signers(cluster, &members[..1]);
}

/// Returns the new members, before any of them has received the activating epoch.
fn activate_competing_proposal(cluster: &mut Cluster) -> [PeerId; 9] {
    let members = cluster.shuffle_members();
    cluster.set_misbehavior(&members, Some(Misbehavior::WithholdActivations));
    cluster.get_peer(members[0]).restart_process();
    cluster.run_for(Duration::from_secs(12));
    cluster.set_misbehavior(&members, None);
    // The epoch reaches the peers before the next tick, so this handles one event at a time.
    let deadline = cluster.scheduler.now() + RECOVERY_TIMEOUT;
    while cluster.metrics.handoff_count == 0 && cluster.scheduler.now() < deadline {
        cluster.run_for(Duration::from_micros(1));
    }
    cluster.check_expectation(cluster.metrics.handoff_count == 1, "a proposal is activated");
    cluster.shuffle_members()
}

fn expect_unconfirmed_records(cluster: &mut Cluster) {
    cluster.wait_for_repair();
    let refusal_count = cluster.read_records();
    cluster.check_expectation(refusal_count == RECORD_COUNT, "reads refuse without the signers");
}

fn restart_signers(cluster: &mut Cluster, signers: &[PeerId]) {
    signers.iter().for_each(|&signer| cluster.get_peer(signer).restart_process());
    cluster.run_for(RECOVERY_TIMEOUT);
    let refusal_count = cluster.read_records();
    cluster.check_expectation(refusal_count == 0, "reads succeed after a late signer returns");
}
