//! A provider restores most or all peers from a snapshot.

use std::time::Duration;

use tiwa_client::{
    DataLoss, Vault,
    vault::{Hazard, RecordLoss, VaultError},
};
use tiwa_protocol::directory::Role;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

const HOUR: Duration = Duration::from_secs(3600);

async fn restore_peers(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.kill_peers(&cluster.list_running_peers()).await;
    indexes.iter().for_each(|&index| cluster.restore_snapshot(index));
    sleep_s(10).await;
    cluster.start_peers(indexes);
}

async fn list_losses(vault: &Vault) -> Vec<(String, Option<RecordLoss>)> {
    vault.list().await.unwrap().into_iter().map(|record| (record.name, record.loss)).collect()
}

#[test]
fn device_proves_a_rollback_of_all_peers_and_its_owner_keeps_control() {
    run_scenario(12, 4, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        for name in ["cancelled", "edited", "pending"] {
            save_text(&vault, name, "old").await;
        }
        set_release(&vault, "cancelled", Duration::from_secs(60)).await;
        set_release(&vault, "pending", HOUR).await;
        cluster.take_snapshot();
        // The restored log is then still behind the device when it returns.
        sleep_s(30).await;
        let vault = cluster.reopen_device(&owner, vault).await;
        assert!(vault.cancel_release("cancelled").await.unwrap());
        save_text(&vault, "edited", "new").await;
        save_text(&vault, "lost", "new").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        restore_peers(cluster, &cluster.list_running_peers()).await;
        cluster.wait_until_settled().await;
        let other_device = cluster.create_blank_device(&owner.seed);
        assert_eq!(read_text(&other_device, "edited").await, "old", "nobody has shown a proof yet");

        for device in [&vault, &other_device] {
            let result = device.get("edited").await;
            assert!(
                matches!(result, Err(VaultError::Lost { has_surviving_version: true })),
                "{result:?}"
            );
            assert!(matches!(device.get("lost").await, Err(VaultError::Lost { .. })));
            assert!(matches!(device.network().list_data_losses()[..], [DataLoss::Rollback { .. }]));
        }
        let report = vault.check_in().await.unwrap();
        assert!(report.releases.iter().any(|it| it.name == "pending" && it.state.is_err()));
        // Past the deadline and the grace period.
        sleep_s(150).await;
        assert_eq!(count_received_releases(&vault).await, 0);

        let result = vault.cancel_release("cancelled").await;
        assert!(
            matches!(result, Err(VaultError::ConsentRequired(it)) if it.contains(&Hazard::OutdatedContent))
        );
        let vault = vault.with_consent_handler(|_| true);
        assert!(vault.cancel_release("cancelled").await.unwrap());
        set_release(&vault, "pending", HOUR).await;
        save_text(&vault, "edited", "newest").await;
        save_text(&vault, "later", "content").await;
        set_release(&vault, "later", HOUR).await;

        let vault = cluster.reopen_device(&owner, vault).await;
        for device in [vault, other_device, cluster.create_blank_device(&owner.seed)] {
            let expected = ["cancelled", "edited", "later", "lost", "pending"]
                .map(|name| (name.to_owned(), (name == "lost").then_some(RecordLoss::NoVersion)));
            assert_eq!(list_losses(&device).await, expected);
            assert_eq!(read_text(&device, "edited").await, "newest");
            assert_eq!(check_in(&device).await, ["later", "pending"]);
        }
    });
}

#[test]
fn names_saved_after_an_unproven_rollback_are_listed_on_other_devices() {
    run_scenario(12, 2, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "edited", "old").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        cluster.take_snapshot();
        save_text(&vault, "edited", "new").await;
        save_text(&vault, "lost", "new").await;
        // The device stores no further epoch, so it has no proof for the log.
        let vault = cluster.crash_device(&owner, vault);
        restore_peers(cluster, &cluster.list_running_peers()).await;
        cluster.wait_until_settled().await;
        // After a second handoff, an absent record could also be a reclaimed one.
        cluster.restart_after(Duration::ZERO).await;

        for name in ["edited", "lost"] {
            assert!(matches!(vault.get(name).await, Err(VaultError::Rollback)));
        }
        save_text(&vault, "later", "content").await;
        save_text(&vault, "edited", "newest").await;
        let other_device = cluster.create_blank_device(&owner.seed);
        assert_eq!(other_device.list_names().await.unwrap(), ["edited", "later"]);
        assert_eq!(read_text(&other_device, "edited").await, "newest");
    });
}

#[test]
fn current_peers_prove_a_rollback_of_the_others_and_can_rejoin() {
    run_scenario(16, 4, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "edited", "old").await;
        cluster.take_snapshot();
        save_text(&vault, "edited", "new").await;
        drop(vault);
        // The current peers then hold configurations whose numbers the other branch uses again.
        for _ in 0..2 {
            cluster.restart_after(Duration::ZERO).await;
        }
        let (current, restored): (Vec<_>, Vec<_>) =
            (0..16).partition(|index| (3..7).contains(index));
        restore_peers(cluster, &restored).await;
        let is_listed = || cluster.find_peers(|status| status.peer_id.is_some()).len() == 12;
        cluster.wait_until("the restored peers make epochs", is_listed).await;

        cluster.start_peers(&current);
        let is_reported =
            || cluster.find_peers(|status| status.lost_period_ms.is_some()) == current;
        cluster.wait_until("the current peers report the rollback", is_reported).await;
        sleep_s(5).await;
        cluster.kill_peers(&current).await;
        for &index in &current {
            std::fs::remove_dir_all(cluster.get_config(index).get_directory_log_path()).unwrap();
        }
        cluster.start_peers(&current);
        cluster.wait_until_settled().await;
        assert!(cluster.fetch_directory().await.iter_outages().any(|outage| outage.is_rollback));

        let device = cluster.create_blank_device(&owner.seed);
        let result = device.get("edited").await;
        assert!(
            matches!(result, Err(VaultError::Lost { has_surviving_version: true })),
            "{result:?}"
        );
        let (_, content) = device.open_surviving_record("edited").await.unwrap();
        assert_eq!(device.read_content(&content).await.unwrap(), b"old");
        save_text(&device, "edited", "newest").await;
        for _ in 0..2 {
            cluster.restart_after(Duration::ZERO).await;
            assert_eq!(
                read_text(&cluster.create_blank_device(&owner.seed), "edited").await,
                "newest"
            );
        }
    });
}

#[test]
fn lost_cancellation_does_not_hide_the_release_of_another_device() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "old").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        cluster.take_snapshot();
        for text in ["new", "newer"] {
            save_text(&vault, "notes", text).await;
        }
        let vault = cluster.crash_device(&owner, vault);
        restore_peers(cluster, &cluster.list_running_peers()).await;
        cluster.wait_until_settled().await;

        let other_device = cluster.create_blank_device(&owner.seed);
        assert_eq!(read_text(&other_device, "notes").await, "old");
        set_release(&other_device, "notes", HOUR).await;
        let report = vault.check_in().await.unwrap();
        assert!(report.releases.iter().any(|it| it.name == "notes" && it.state.is_ok()));
        assert_eq!(other_device.list_indexed_names().await.unwrap(), ["notes"]);
    });
}

#[test]
fn recorded_rollback_does_not_explain_a_later_stale_version() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        cluster.take_snapshot();
        sleep_s(30).await;
        save_text(&vault, "lost", "content").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        restore_peers(cluster, &cluster.list_running_peers()).await;
        cluster.wait_until_settled().await;
        assert!(matches!(vault.get("lost").await, Err(VaultError::Lost { .. })));
        assert_eq!(vault.list_recent_losses().len(), 1);

        save_text(&vault, "notes", "old").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        cluster.take_snapshot();
        save_text(&vault, "notes", "new").await;
        let vault = cluster.crash_device(&owner, vault);
        restore_peers(cluster, &cluster.list_running_peers()).await;
        cluster.wait_until_settled().await;
        assert!(vault.get("notes").await.is_err_and(|error| error.is_data_loss()));
    });
}

#[test]
fn name_saved_after_a_rollback_without_an_outage_is_listed_on_other_devices() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let members = cluster.list_peers_with_role(Role::Storage);
        cluster.take_snapshot();
        save_text(&vault, "lost", "content").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        // Without these files, no member notices that its store is old.
        for &index in &members {
            std::fs::remove_file(cluster.get_config(index).get_commit_history_path()).unwrap();
        }
        crate::restore::restore_stores(cluster, &members).await;
        cluster.wait_until_settled().await;

        save_text(&vault, "later", "content").await;
        assert_eq!(cluster.create_blank_device(&owner.seed).list_names().await.unwrap(), ["later"]);
    });
}

#[test]
fn name_saved_after_a_detected_rollback_of_the_stores_is_listed_on_other_devices() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let members = cluster.list_peers_with_role(Role::Storage);
        cluster.take_snapshot();
        save_text(&vault, "lost", "content").await;
        let vault = cluster.reopen_device(&owner, vault).await;
        crate::restore::restore_stores(cluster, &members).await;
        sleep_s(30).await;
        crate::lost_shards::abandon_all_shards(cluster).await;

        save_text(&vault, "later", "content").await;
        let names = cluster.create_blank_device(&owner.seed).list_names().await.unwrap();
        assert!(names.iter().any(|name| name == "later"), "{names:?}");
    });
}
