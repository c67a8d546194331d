//! Releases that become due during an outage of the guards or of the directory.

use std::time::Duration;

use tiwa_client::vault::Deadline;
use tiwa_protocol::{directory::Role, overlay::select_guards};
use tokio::time::{Instant, sleep_until};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{check_in, count_received_releases, save_text, set_release},
};

/// Waits for the next epoch, and returns its time.
async fn wait_for_epoch_time_ms(cluster: &Cluster) -> u64 {
    let index = cluster.list_running_peers()[0];
    let epoch = cluster.get_status(index).epoch;
    cluster.wait_until("an epoch starts", || cluster.get_status(index).epoch > epoch).await;
    cluster.get_status(index).epoch_time_ms.unwrap()
}

#[test]
fn grace_period_covers_an_outage_of_all_guards_from_its_start() {
    run_scenario(13, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let outage_start_ms = wait_for_epoch_time_ms(cluster).await + 90_000;
        let outage_start = Instant::now() + Duration::from_secs(90);
        for (name, offset_ms) in [("early", 1500), ("late", 9000)] {
            save_text(&vault, name, name).await;
            let deadline = Deadline::At(outage_start_ms + offset_ms);
            let plan = vault.plan_release(name, &[vault.get_address()], deadline, false).await;
            vault.set_release(plan.unwrap()).await.unwrap();
        }
        vault.build_release_index(|| {}).await.unwrap();
        assert!(Instant::now() < outage_start);
        sleep_until(outage_start).await;
        let guards = cluster.list_peers_with_role(Role::Guard);
        cluster.kill_peers(&guards).await;
        sleep_s(11).await;
        cluster.start_peers(&guards);
        sleep_s(30).await;
        assert_eq!(check_in(&vault).await.len(), 2);
    });
}

#[test]
fn outage_of_all_guards_but_one_delays_no_release() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(30)).await;
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Guard)[1..]).await;
        sleep_s(40).await;
        assert_eq!(count_received_releases(&vault).await, 1);
    });
}

#[test]
fn release_during_a_directory_stall_is_dated_after_its_deadline() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let min_deadline_ms = wait_for_epoch_time_ms(cluster).await + 60_000;
        set_release(&vault, "notes", Duration::from_secs(60)).await;
        let guard_id = select_guards(&cluster.fetch_directory().await, &owner.seed)[0];
        for role in [Role::Guard, Role::Storage] {
            let indexes = cluster
                .find_peers(|status| status.role == Some(role) && status.peer_id != Some(guard_id));
            cluster.kill_peers(&indexes[..2]).await;
        }
        sleep_s(200).await;
        let vault = cluster.reopen_device(&owner, vault).await;
        assert_eq!(count_received_releases(&vault).await, 1);
        let (_, released_by_ms) = vault.load_release_times_ms().pop_first().unwrap();
        assert!(released_by_ms >= min_deadline_ms, "{released_by_ms} < {min_deadline_ms}");
    });
}
