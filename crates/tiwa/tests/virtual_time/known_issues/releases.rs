//! Releases that fire although their owner tries to check in.

use std::time::Duration;

use tiwa_client::{
    Vault,
    vault::{CheckInOptions, ReleaseState},
};
use tiwa_protocol::directory::Role;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    cluster::{run_scenario, sleep_s},
    owner::{read_text, save_text, set_release},
};

/// Checks in, and returns the state of the only release.
async fn postpone_release(vault: &Vault) -> ReleaseState {
    vault.check_in().await.unwrap().releases.remove(0).state.unwrap()
}

#[test]
#[should_panic(expected = "known issue: the release fired during the outage")]
fn release_that_is_due_just_after_all_guards_fail_gets_a_grace_period() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let outage_start = Instant::now() + Duration::from_secs(29);
        set_release(&vault, "notes", Duration::from_secs(30)).await;
        assert!(Instant::now() < outage_start);
        sleep_until(outage_start).await;
        let guards = cluster.list_peers_with_role(Role::Guard);
        cluster.kill_peers(&guards).await;
        sleep_s(20).await;
        cluster.start_peers(&guards);
        cluster.wait_until_settled().await;
        let is_fired = matches!(postpone_release(&vault).await, ReleaseState::Fired { .. });
        assert!(!is_fired, "known issue: the release fired during the outage");
    });
}

#[test]
#[should_panic(expected = "known issue: the release fired during the spread")]
fn spread_does_not_wait_past_a_deadline_that_another_device_has_shortened() {
    // The delay is uniform within 1% of this, so it ends in time with a probability of 1e-5.
    const LONG_INTERVAL: Duration = Duration::from_secs(3650 * 86_400);
    const SHORT_INTERVAL: Duration = Duration::from_secs(20);
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "notes", "content").await;
        set_release(&laptop, "notes", LONG_INTERVAL).await;
        let desktop = cluster.add_device(&owner).with_consent_handler(|_| true);
        read_text(&desktop, "notes").await;
        set_release(&desktop, "notes", SHORT_INTERVAL).await;

        let options = CheckInOptions { spread: LONG_INTERVAL, ..CheckInOptions::default() };
        let check_in = timeout(SHORT_INTERVAL * 3 / 2, laptop.check_in_with(options, |_| {}));
        check_in.await.ok().transpose().unwrap();
        let is_fired = matches!(postpone_release(&desktop).await, ReleaseState::Fired { .. });
        assert!(!is_fired, "known issue: the release fired during the spread");
    });
}
