//! Releases that fire although their owner tries to check in.

use std::{pin::pin, time::Duration};

use tiwa_client::{
    Vault,
    vault::{CheckInOptions, ReleaseState},
};
use tokio::time::timeout;

use crate::{
    cluster::run_scenario,
    owner::{read_text, save_text, set_release},
};

/// Checks in, and returns the state of the only release.
async fn postpone_release(vault: &Vault) -> ReleaseState {
    vault.check_in().await.unwrap().releases.remove(0).state.unwrap()
}

#[test]
#[should_panic(expected = "known issue: the release fired during the spread")]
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
        assert!(!is_fired, "known issue: the release fired during the spread");
    });
}
