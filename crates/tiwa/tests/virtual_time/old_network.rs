//! A new recipient on a network with a year of feeds.

use std::time::Duration;

use tiwa_client::{ScanProgress, Vault, vault::Deadline};
use tiwa_protocol::release::feed::PERIOD_MS;
use tokio::time::Instant;

use crate::{
    cluster::{run_scenario_from, sleep_s},
    owner::save_text,
};

const DAY_COUNT: u64 = 365;

async fn release_text(owner: &Vault, name: &str, recipient: &Vault) {
    save_text(owner, name, name).await;
    let deadline = Deadline::After(Duration::from_secs(5));
    let plan = owner.plan_release(name, &[recipient.get_address()], deadline, false).await;
    owner.set_release(plan.unwrap()).await.unwrap();
    sleep_s(12).await;
}

#[test]
fn new_recipient_sees_new_releases_within_30_s_and_its_scan_resumes() {
    run_scenario_from(DAY_COUNT * PERIOD_MS + PERIOD_MS / 2, 12, 2, async |cluster| {
        let ((_, owner), (user, recipient)) = (cluster.create_owner(), cluster.create_owner());
        release_text(&owner, "first", &recipient).await;
        let (started_at, mut progress) = (Instant::now(), ScanProgress::default());
        let inbox = recipient.scan_inbox_step(&[], &mut progress).await.unwrap();
        println!("the first step took {:?}", started_at.elapsed());
        assert_eq!((inbox.envelopes.len(), inbox.unread_feed_count), (1, 0));
        assert!(started_at.elapsed() < Duration::from_secs(30));
        assert!(inbox.remaining_feed_count > 16 * 360);

        // Each further step also reads today's feeds.
        release_text(&owner, "second", &recipient).await;
        let started_at = Instant::now();
        let later = recipient.scan_inbox_step(&[], &mut progress).await.unwrap();
        println!("the second step took {:?}", started_at.elapsed());
        assert_eq!((later.envelopes.len(), later.unread_feed_count), (2, 0));
        assert!(started_at.elapsed() < Duration::from_secs(30));
        assert!(later.remaining_feed_count < inbox.remaining_feed_count);

        let (recipient, mut progress) =
            (cluster.crash_device(&user, recipient), ScanProgress::default());
        let resumed = recipient.scan_inbox_step(&[], &mut progress).await.unwrap();
        assert_eq!(resumed.envelopes.len(), 2);
        assert!(resumed.remaining_feed_count <= later.remaining_feed_count);
    });
}

#[test]
fn whole_scan_of_several_steps_leaves_only_the_open_feeds() {
    run_scenario_from(25 * PERIOD_MS + PERIOD_MS / 2, 12, 2, async |cluster| {
        let ((_, recipient), started_at) = (cluster.create_owner(), Instant::now());
        let inbox = recipient.scan_inbox(&[]).await.unwrap();
        println!("the scan took {:?}", started_at.elapsed());
        assert_eq!((inbox.remaining_feed_count, inbox.unread_feed_count), (0, 0));
        let next = recipient.scan_inbox_step(&[], &mut ScanProgress::default()).await.unwrap();
        assert_eq!((next.remaining_feed_count, next.unread_feed_count), (0, 0));
    });
}
