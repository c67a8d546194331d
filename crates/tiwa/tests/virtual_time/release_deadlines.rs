//! Check-ins and changes of a release, close to its deadline.

use std::time::Duration;

use tiwa_client::{
    Vault,
    vault::{CheckInOptions, ReleaseReport, ReleaseState},
};
use tokio::time::timeout;

use crate::{
    cluster::{run_scenario, sleep_s},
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
        let expected_range = INTERVAL / 2..INTERVAL + Duration::from_secs(2);
        set_release(&vault, "story", INTERVAL).await;
        save_text(&vault, "story", "second").await;
        let remaining_time = get_remaining_time(vault.list_releases().await.unwrap());
        assert!(expected_range.contains(&remaining_time), "{remaining_time:?}");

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
