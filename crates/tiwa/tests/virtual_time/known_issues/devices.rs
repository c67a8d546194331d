//! Check-ins that are late, and scans whose cost grows.

use std::{pin::pin, sync::Arc, time::Duration};

use tiwa_client::{
    FeedCursor,
    vault::{CheckInOptions, ReleaseState},
};
use tiwa_protocol::release::feed::PERIOD_MS;
use tokio::time::timeout;

use crate::{
    cluster::run_scenario,
    owner::{read_text, save_text, set_release},
};

#[test]
#[should_panic(expected = "known issue: the release fired during the spread")]
fn running_spread_precedes_a_deadline_that_another_device_shortens_to_5_s() {
    const LONG_INTERVAL: Duration = Duration::from_secs(3650 * 86_400);
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "notes", "content").await;
        set_release(&laptop, "notes", LONG_INTERVAL).await;
        let desktop = cluster.add_device(&owner).with_consent_handler(|_| true);
        read_text(&desktop, "notes").await;
        // Even a poll that follows the change at once then takes longer than the new interval.
        let mut dialer = cluster.create_user_dialer();
        dialer.delay = Duration::from_secs(1);
        let laptop = laptop.with_dialer(Arc::new(dialer));

        let options = CheckInOptions { spread: LONG_INTERVAL, ..CheckInOptions::default() };
        let mut check_in = pin!(laptop.check_in_with(options, |_| {}));
        assert!(timeout(Duration::from_secs(20), &mut check_in).await.is_err());
        let shortening = set_release(&desktop, "notes", Duration::from_secs(5));
        let (report, ()) = tokio::join!(check_in, shortening);
        let is_fired = matches!(report.unwrap().releases[0].state, Ok(ReleaseState::Fired { .. }));
        assert!(!is_fired, "known issue: the release fired during the spread");
    });
}

#[test]
#[should_panic(expected = "known issue: the first scan grows with the network's age")]
fn first_scan_of_a_new_recipient_reads_a_bounded_number_of_feeds() {
    let count_feeds = |period_count: u64| {
        let mut cursor = FeedCursor::default();
        cursor.open_feeds_until(period_count * PERIOD_MS);
        cursor.iter_open_feeds().count()
    };
    assert!(
        count_feeds(3650) == count_feeds(1825),
        "known issue: the first scan grows with the network's age"
    );
}
