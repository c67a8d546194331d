//! Check-ins and changes of a release, close to its deadline.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use futures_util::FutureExt;
use tiwa_client::{
    Client, ClientError, OperationError, RecordKeys, Secret, Vault,
    vault::{CheckInOptions, PutMode, ReleaseReport, ReleaseState, VaultError},
};
use tiwa_protocol::directory::Role;
use tokio::time::{Instant, timeout};

use crate::{
    cluster::{run_scenario, sleep_s},
    interruption::{StoredDevice, poll_until},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

const YEAR: Duration = Duration::from_secs(365 * 86_400);
/// Exceeds the grace period that follows a restart.
const LEAD_TIME: Duration = Duration::from_secs(150);

fn get_remaining_time(report: ReleaseReport) -> Duration {
    match &report.releases[..] {
        [release] if let Ok(ReleaseState::Pending { remaining_ms, .. }) = release.state => {
            Duration::from_millis(remaining_ms)
        }
        releases => panic!("expected one pending release: {releases:?}"),
    }
}

async fn verify_spread_ends_before_deadline(vault: &Vault) {
    let options = CheckInOptions { spread: YEAR, ..CheckInOptions::default() };
    let result = timeout(LEAD_TIME, vault.check_in_with(options, |_| {})).await;
    let report = result.expect("the check-in waited past the deadline").unwrap();
    assert!(get_remaining_time(report) > LEAD_TIME / 2);
}

#[test]
fn spread_ends_before_the_deadline_with_a_slow_device_clock() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "story", "content").await;
        set_release(&vault, "story", YEAR).await;
        let remaining_time = get_remaining_time(vault.list_releases().await.unwrap());
        let vault = cluster.reopen_device(&owner, vault).await;
        // The device's wall clock does not advance with virtual time.
        cluster.restart_after(remaining_time - LEAD_TIME).await;
        verify_spread_ends_before_deadline(&cluster.reopen_device(&owner, vault).await).await;
    });
}

#[test]
fn spread_ends_before_a_deadline_that_another_device_shortened() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "story", "content").await;
        set_release(&laptop, "story", YEAR).await;
        let desktop = cluster.create_blank_device(&owner.seed).with_consent_handler(|_| true);
        read_text(&desktop, "story").await;
        set_release(&desktop, "story", LEAD_TIME).await;
        verify_spread_ends_before_deadline(&laptop).await;
    });
}

#[test]
fn shortened_release_drops_the_extension_of_earlier_check_ins() {
    const INTERVAL: Duration = Duration::from_secs(60);
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "story", "first").await;
        set_release(&vault, "story", YEAR).await;
        // Each is dated up to 10 minutes ahead, and the highest counts.
        for _ in 0..4 {
            check_in(&vault).await;
        }
        let expected_range = INTERVAL - Duration::from_secs(10)..INTERVAL + Duration::from_secs(2);
        let started_at = Instant::now();
        set_release(&vault, "story", INTERVAL).await;
        save_text(&vault, "story", "second").await;
        let remaining_time = get_remaining_time(vault.list_releases().await.unwrap());
        let elapsed = started_at.elapsed();
        let min_time = expected_range.start.saturating_sub(elapsed).max(INTERVAL / 2);
        assert!(
            (min_time..expected_range.end).contains(&remaining_time),
            "remaining_time is {remaining_time:?} after {elapsed:?}"
        );

        let other_device = cluster.create_blank_device(&owner.seed);
        for device in [&vault, &other_device, &vault] {
            let remaining_time = get_remaining_time(device.check_in().await.unwrap());
            assert!(expected_range.contains(&remaining_time), "{remaining_time:?}");
            sleep_s(30).await;
        }
        assert_eq!(count_received_releases(&vault).await, 0);
        sleep_s(45).await;
        assert_eq!(count_received_releases(&vault).await, 1);
    });
}

/// Checks in, and returns the state of the only release.
async fn postpone_release(vault: &Vault) -> ReleaseState {
    vault.check_in().await.unwrap().releases.remove(0).state.unwrap()
}

#[test]
fn running_spread_does_not_wait_past_a_deadline_that_another_device_shortens() {
    // The delay is uniform within 1% of this, so it ends in time with a probability of 1e-5.
    const LONG_INTERVAL: Duration = Duration::from_secs(3650 * 86_400);
    const SHORT_INTERVAL: Duration = Duration::from_secs(20);
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "notes", "content").await;
        set_release(&laptop, "notes", LONG_INTERVAL).await;
        let desktop = cluster.add_device(&owner).with_consent_handler(|_| true);
        read_text(&desktop, "notes").await;

        let options = CheckInOptions { spread: LONG_INTERVAL, ..CheckInOptions::default() };
        let mut check_in = pin!(laptop.check_in_with(options, |_| {}));
        assert!(timeout(Duration::from_secs(10), &mut check_in).await.is_err());
        set_release(&desktop, "notes", SHORT_INTERVAL).await;
        timeout(SHORT_INTERVAL * 3 / 2, check_in).await.ok().transpose().unwrap();
        let is_fired = matches!(postpone_release(&desktop).await, ReleaseState::Fired { .. });
        assert!(!is_fired, "the release fired during the spread");
    });
}

#[test]
fn unavailable_releases_do_not_wait_for_each_other() {
    const RELEASE_COUNT: usize = 17;
    /// An operation without a quorum ends after this time.
    const STALL_TIMEOUT: Duration = Duration::from_secs(20);
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        for name in (0..RELEASE_COUNT).map(|index| index.to_string()) {
            save_text(&vault, &name, "content").await;
            set_release(&vault, &name, Duration::from_secs(200)).await;
        }
        // A reply restarts the stall timeout, so no member remains.
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Storage)).await;
        let started_at = Instant::now();
        let options = CheckInOptions { retry_timeout: Duration::ZERO, ..CheckInOptions::default() };
        let report = vault.check_in_with(options, |_| {}).await.unwrap();
        let is_stalled = |error: &VaultError| {
            matches!(
                error,
                VaultError::Client(ClientError::Operation {
                    error: OperationError::CheckInUnsaved,
                    ..
                })
            )
        };
        for release in &report.releases {
            assert!(release.state.as_ref().is_err_and(is_stalled), "{release:?}");
        }
        assert_eq!(report.releases.len(), RELEASE_COUNT);
        // Three batches of 8 stalled reads and one stalled check-in would take 4 timeouts.
        assert!(started_at.elapsed() < 4 * STALL_TIMEOUT, "{:?}", started_at.elapsed());
    });
}

#[test]
fn stalled_check_in_tries_a_standby_guard() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let dialer = Arc::new(cluster.create_user_dialer());
        let network = Arc::new(vault.network().with_dialer(dialer.clone()));
        let keys = RecordKeys::derive(&owner.seed, &network.directory().network_id(), 0);
        let guards = cluster.list_peers_with_role(Role::Guard);
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Storage)[..4]).await;
        assert!(Client::new(network, &owner.seed).check_in(&keys, 0).await.is_err());
        let reached_addresses = dialer.reached_addresses.lock().unwrap();
        let addresses = guards.iter().map(|&index| cluster.peers[index].listing.address);
        assert!(addresses.filter(|address| reached_addresses.contains(address)).count() > 1);
    });
}

#[test]
fn waiting_spread_pauses_no_transfer() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", 10 * YEAR).await;
        // The directory takes a chunk.
        let path = cluster.root.path().join("archive");
        std::fs::create_dir(&path)
            .and_then(|()| {
                std::fs::write(path.join("memo"), crate::interruption::generate_bytes(1, 40_000))
            })
            .unwrap();
        let options = CheckInOptions { spread: YEAR, ..CheckInOptions::default() };
        let check_in = vault.check_in_with(options, |_| {}).then(|_| pending());
        let upload = vault.put_path("archive", &path, PutMode::Create, &|_| {});
        // A pause lasts 3 minutes.
        let result = tokio::select! {
            result = check_in => result,
            result = timeout(Duration::from_secs(90), upload) => result,
        };
        result.expect("the waiting check-in paused the upload").unwrap();
    });
}

#[test]
fn release_can_be_changed_after_an_interrupted_overwrite_by_the_same_device() {
    run_scenario(12, 1, async |cluster| {
        let device = StoredDevice::create(cluster, &Secret::generate(&mut rand::rng()));
        save_text(&device.vault, "story", "first").await;
        set_release(&device.vault, "story", YEAR).await;
        let read_index = || std::fs::read(device.state_path.join("index")).unwrap();
        let index = read_index();
        let overwrite = save_text(&device.vault, "story", "second");
        let overwrite = poll_until(overwrite, || read_index() != index).await;
        // The copy has the write's intent, and never learns its outcome.
        let interrupted = device.copy_state(cluster).vault;
        overwrite.await;
        set_release(&interrupted, "story", LEAD_TIME).await;
        assert_eq!(read_text(&interrupted, "story").await, "second");
        assert!(get_remaining_time(interrupted.list_releases().await.unwrap()) < 2 * LEAD_TIME);
    });
}
