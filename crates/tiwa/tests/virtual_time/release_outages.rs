//! What owners and recipients are told of a release during an outage, and after a loss of data.

use std::time::Duration;

use futures_util::FutureExt;
use tiwa_client::{
    Vault,
    vault::{CheckInOptions, Deadline, ReleaseState, VaultError},
};
use tiwa_protocol::placement::ShardId;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    interruption::poll_until,
    lost_shards::{abandon_all_shards, erase_stores},
    owner::{count_received_releases, read_text, save_text, set_release},
};

const HOUR: Duration = Duration::from_secs(3600);

async fn fire_release(vault: &Vault, name: &str) {
    save_text(vault, name, "content").await;
    set_release(vault, name, Duration::from_secs(8)).await;
    while count_received_releases(vault).await == 0 {
        sleep_s(4).await;
    }
}

/// Returns the state of the first release, in name order.
async fn attempt_check_in(vault: &Vault) -> Result<ReleaseState, VaultError> {
    let options = CheckInOptions { retry_timeout: Duration::ZERO, ..CheckInOptions::default() };
    vault.check_in_with(options, |_| {}).await.unwrap().releases.remove(0).state
}

async fn list_members(cluster: &Cluster) -> Vec<usize> {
    let seats = cluster.fetch_directory().await.get_configuration(ShardId(0)).seats;
    cluster.find_peers(|status| seats.iter().any(|seat| status.peer_id == Some(seat.peer_id)))
}

#[test]
fn firing_stays_new_until_a_check_in_without_failures_reports_it() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        fire_release(&vault, "story").await;
        read_text(&vault, "story").await;
        let peers = cluster.list_running_peers();
        cluster.kill_peers(&peers).await;
        assert_eq!(attempt_check_in(&vault).await.unwrap(), ReleaseState::Fired { is_new: true });
        cluster.start_peers(&peers);
        cluster.wait_until_settled().await;
        for is_new in [true, false] {
            let state = vault.check_in().await.unwrap().releases.remove(0).state;
            assert_eq!(state.unwrap(), ReleaseState::Fired { is_new });
        }
    });
}

#[test]
fn firing_stays_new_until_its_report_is_acknowledged() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        fire_release(&vault, "story").await;
        let list_new_firings = async || {
            let report = vault.check_in_without_acknowledging(CheckInOptions::default(), |_| {});
            report.await.unwrap().list_reportable_firings()
        };
        assert_eq!(list_new_firings().await, ["story"]);
        let names = list_new_firings().await;
        assert_eq!(names, ["story"]);
        vault.acknowledge_firings(&names).unwrap();
        assert!(list_new_firings().await.is_empty());
    });
}

#[test]
fn inbox_keeps_its_releases_if_its_file_is_deleted_during_a_scan() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        fire_release(&vault, "story").await;
        let mut scan = Box::pin(count_received_releases(&vault));
        assert!(scan.as_mut().now_or_never().is_none());
        let entries = cluster.root.path().read_dir().unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path().join("inbox"));
        std::fs::remove_file(paths.find(|path| path.exists()).unwrap()).unwrap();
        assert_eq!((scan.await, count_received_releases(&vault).await), (1, 1));
    });
}

/// Lets 2 members miss `write`, and stops 3 of its holders until the record "story" is unconfirmed.
/// Returns the stopped holders.
async fn make_record_unconfirmed(
    cluster: &mut Cluster,
    vault: &Vault,
    write: impl AsyncFnOnce(),
) -> Vec<usize> {
    let members = list_members(cluster).await;
    cluster.kill_peers(&members[..2]).await;
    write().await;
    cluster.kill_peers(&members[2..5]).await;
    cluster.start_peers(&members[..2]);
    while !matches!(vault.get("story").await.unwrap_err(), VaultError::Unconfirmed) {
        sleep_s(2).await;
    }
    members[2..5].to_vec()
}

#[test]
fn check_in_fails_while_the_release_cannot_fire_and_still_postpones_it() {
    run_scenario(16, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "story", "first").await;
        set_release(&vault, "story", HOUR).await;
        let get_deadline_ms = async || match vault.list_releases().await.unwrap().releases[0].state
        {
            Ok(ReleaseState::Pending { deadline_ms, .. }) => deadline_ms,
            ref state => panic!("{state:?}"),
        };
        let first_deadline_ms = get_deadline_ms().await;
        let write = async || save_text(&vault, "story", "second").await;
        let holders = make_record_unconfirmed(cluster, &vault, write).await;
        // This exceeds the random extension of a deadline.
        sleep_s(40).await;
        for device in [&vault, &cluster.add_device(&owner)] {
            let state = attempt_check_in(device).await;
            assert!(matches!(state, Err(VaultError::Unconfirmed)), "{state:?}");
        }

        cluster.start_peers(&holders);
        while vault.get("story").await.is_err() {
            sleep_s(2).await;
        }
        assert!(get_deadline_ms().await > first_deadline_ms);
    });
}

#[test]
fn check_in_fails_for_a_release_whose_setting_was_interrupted_until_it_is_cancelled() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "story", "content").await;
        vault.build_release_index(|| {}).await.unwrap();
        let recipients = [vault.get_address()];
        let plan = vault.plan_release("story", &recipients, Deadline::After(HOUR), false).await;
        // The device stores the terms just before it sends the record.
        let has_stored_terms = || {
            let mut entries = cluster.root.path().read_dir().unwrap();
            entries.any(|entry| entry.unwrap().path().join("releases").exists())
        };
        assert!(!has_stored_terms());
        drop(poll_until(vault.set_release(plan.unwrap()), has_stored_terms).await);
        let state = attempt_check_in(&vault).await;
        assert!(matches!(state, Err(VaultError::UnfinishedRelease)), "{state:?}");
        assert!(!vault.cancel_release("story").await.unwrap());
        assert!(vault.check_in().await.unwrap().releases.is_empty());
    });
}

#[test]
fn unconfirmed_fired_record_is_not_invalid_and_is_collected_once_its_holders_return() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "story", "content").await;
        set_release(&vault, "story", HOUR).await;
        // With 9 storage peers nobody replaces the 2 members that miss the write.
        let members = list_members(cluster).await;
        cluster.kill_peers(&members[..2]).await;
        let vault = vault.with_consent_handler(|_| true);
        set_release(&vault, "story", Duration::from_secs(8)).await;
        while count_received_releases(&vault).await == 0 {
            sleep_s(2).await;
        }
        let envelope = vault.scan_inbox(&[]).await.unwrap().envelopes.remove(0);
        cluster.kill_peers(&members[2..5]).await;
        cluster.start_peers(&members[..2]);
        for &index in &members[2..5] {
            cluster.add_peer(cluster.peers[index].group, None);
        }
        while !matches!(vault.get("story").await.unwrap_err(), VaultError::Unconfirmed) {
            sleep_s(2).await;
        }

        let error = vault.collect(&envelope).await.unwrap_err();
        assert!(error.is_retryable() && !error.is_invalid_release(), "{error}");
        assert!(error.to_string().contains("unconfirmed"), "{error}");
        cluster.start_peers(&members[2..5]);
        while let Err(error) = vault.collect(&envelope).await {
            assert!(error.is_retryable(), "{error}");
            sleep_s(2).await;
        }
    });
}

#[test]
fn check_in_fails_for_a_lost_record_in_a_confirmed_shard() {
    run_scenario(16, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "story", "first").await;
        set_release(&vault, "story", HOUR).await;
        let write = async || save_text(&vault, "story", "second").await;
        make_record_unconfirmed(cluster, &vault, write).await;
        abandon_all_shards(cluster).await;
        // A view can be this old, and sealed members then answer that the record is unconfirmed.
        sleep_s(5).await;
        assert!(matches!(vault.get("story").await, Err(VaultError::Lost { .. })));
        let error = attempt_check_in(&vault).await.unwrap_err();
        assert!(error.is_retryable() && error.to_string().contains("has lost data"), "{error}");
    });
}

#[test]
fn lost_fired_record_is_fired_for_its_owner_and_lost_for_its_recipient() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        fire_release(&vault, "story").await;
        let envelope = vault.scan_inbox(&[]).await.unwrap().envelopes.remove(0);
        let members = list_members(cluster).await;
        erase_stores(cluster, &members[..5]).await;
        abandon_all_shards(cluster).await;

        let error = vault.collect(&envelope).await.unwrap_err();
        assert!(error.is_retryable() && !error.is_invalid_release(), "{error}");
        assert!(error.to_string().contains("has lost data"), "{error}");
        assert!(matches!(vault.get("story").await, Err(VaultError::Lost { .. })));
        for is_new in [true, false] {
            assert_eq!(attempt_check_in(&vault).await.unwrap(), ReleaseState::Fired { is_new });
        }
        assert!(matches!(vault.remove("story").await, Err(VaultError::Fired)));
        let state = vault.list_releases().await.unwrap().releases.remove(0).state;
        assert_eq!(state.unwrap(), ReleaseState::Fired { is_new: false });

        let other_device = cluster.add_device(&owner);
        other_device.acknowledge_lost_entries().await.unwrap();
        for is_new in [true, false] {
            let state = attempt_check_in(&other_device).await.unwrap();
            assert_eq!(state, ReleaseState::Fired { is_new }, "the device never read the record");
        }
    });
}

#[test]
fn check_in_postpones_a_release_that_was_renewed_after_its_firing_was_lost() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        fire_release(&laptop, "story").await;
        let members = list_members(cluster).await;
        assert_eq!(attempt_check_in(&laptop).await.unwrap(), ReleaseState::Fired { is_new: true });
        erase_stores(cluster, &members).await;
        abandon_all_shards(cluster).await;
        assert_eq!(attempt_check_in(&laptop).await.unwrap(), ReleaseState::Fired { is_new: false });

        let desktop = cluster.add_device(&owner).with_consent_handler(|_| true);
        save_text(&desktop, "story", "new content").await;
        set_release(&desktop, "story", HOUR).await;
        let state = attempt_check_in(&laptop).await.unwrap();
        assert!(matches!(state, ReleaseState::Pending { .. }), "{state:?}");
    });
}
