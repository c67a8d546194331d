//! Delivery, guards' pages and recipients' cursors.

use tiwa_crypto::{keys::RecordKeys, secret::Secret};
use tiwa_protocol::release::{
    ReleaseDraft, ReleaseMessage,
    feed::{FeedCursor, FeedId, FeedPage, FeedReply, PageError},
};

use super::network::{Network, build_identity};

fn fetch_page(network: &mut Network, cursor: &FeedCursor, feed: FeedId) -> FeedPage {
    let FeedReply::Pages(mut pages) = network.ask_guard(&cursor.create_request(&[feed])) else {
        unreachable!()
    };
    pages.remove(0)
}

/// Sets `count` releases on new records, with deadlines spread over `window_s`.
fn set_releases(network: &mut Network, count: u64, window_s: u64) -> Vec<ReleaseDraft> {
    let set_release = |index| {
        network.keys = RecordKeys::derive(&Secret::from_bytes([1; 32]), &Default::default(), index);
        network.set_release("notes", 1 + index * window_s / count)
    };
    (0..count).map(set_release).collect()
}

#[test]
fn guard_cannot_hide_an_envelope_by_editing_or_replaying_a_page() {
    let mut network = Network::start(2);
    let draft = network.set_release("notes", 2);
    let feed = FeedId::select(&network.directory, draft.policy.envelope_hash, 0);
    let mut cursor = FeedCursor::default();
    cursor.open_feeds_until(0);
    let old_page = fetch_page(&mut network, &cursor, feed);
    network.run_seconds(65);
    let page = fetch_page(&mut network, &cursor, feed);
    let verify =
        |page: &FeedPage| cursor.verify_page(&network.directory, feed, page, network.get_time_ms());
    assert_eq!(verify(&old_page).unwrap_err(), PageError(0));
    assert_eq!(verify(&FeedPage { hashes: None, ..page.clone() }).unwrap_err(), PageError(0));
    let attestations = page.attestations.clone().into_iter().take(6).collect();
    assert_eq!(verify(&FeedPage { attestations, ..page.clone() }).unwrap_err(), PageError(6));
    let verified = verify(&page).unwrap();
    assert!(!cursor.finish_page(&verified), "the guard has withheld the envelope itself");
}

#[test]
fn recipients_that_poll_together_cost_feed_members_one_query() {
    let mut network = Network::start(3);
    for _ in 0..20 {
        network.read_feeds(&mut FeedCursor::default());
    }
    let queries = network
        .sent_messages
        .iter()
        .filter(|(_, sent)| matches!(sent, ReleaseMessage::GetIndex(..)));
    assert_eq!(queries.count(), 16 * 9);
}

#[test]
fn guard_asks_3_members_for_an_envelope_that_is_late() {
    let mut network = Network::start(3);
    let draft = network.set_release("notes", 1);
    network.run_seconds(5);
    let feed = FeedId::select(&network.directory, draft.policy.envelope_hash, 0);
    let mut cursor = FeedCursor::default();
    cursor.open_feeds_until(0);
    network.message_filter = Box::new(|_, sent| !matches!(sent, ReleaseMessage::Envelopes(..)));
    fetch_page(&mut network, &cursor, feed);
    let requests = network
        .sent_messages
        .iter()
        .filter(|(_, it)| matches!(it, ReleaseMessage::GetEnvelopes(..)));
    // The guard waits for 5 s, in which it refreshes 3 times.
    assert_eq!(requests.count(), 1 + 3 + 3);
    network.message_filter = Box::new(|_, _| true);
    assert_eq!(network.read_feeds(&mut cursor), [draft.envelope]);
}

#[test]
fn past_day_is_read_once_and_stays_readable_from_genesis() {
    let mut network = Network::start_with_size(4, 12, 3);
    let (first, mut cursor) = (network.set_release("first", 1), FeedCursor::default());
    network.run_seconds(5);
    assert_eq!(network.read_feeds(&mut cursor), [first.envelope]);
    // This proof of firing expires with its day.
    network.message_filter = Box::new(|_, message| !matches!(message, ReleaseMessage::Deliver(..)));
    let second = set_releases(&mut network, 1, 0).remove(0);
    network.run_seconds(5);
    network.skip_first_day();
    network.message_filter = Box::new(|_, _| true);
    network.run_seconds(40);
    assert_eq!(network.read_feeds(&mut cursor), [second.envelope]);
    assert!(cursor.iter_open_feeds().all(|feed| feed.period == 1));
    assert_eq!(network.read_feeds(&mut FeedCursor::default()).len(), 2);
}

#[test]
fn delivery_moves_to_the_next_lane_when_a_feed_takes_nothing() {
    let mut network = Network::start(5);
    let draft = network.set_release("notes", 1);
    let feed = FeedId::select(&network.directory, draft.policy.envelope_hash, 0);
    network.message_filter = Box::new(
        move |_, message| !matches!(message, ReleaseMessage::Deliver(target, ..) if *target == feed),
    );
    network.run_seconds(30);
    network.assert_released(&draft, Some("notes"));
}

#[test]
#[ignore = "a measurement of CPU time; run it with --ignored --nocapture"]
fn measure_storm_and_scan() {
    let get_cpu_s = || {
        let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
    };
    let mut network = Network::start_with_size(6, 16, 100);
    let drafts = set_releases(&mut network, 1000, 60);
    let start_s = get_cpu_s();
    for _ in 0..64 {
        network.run_seconds(1);
        network.sent_messages.clear();
    }
    println!(
        "storm: {:.1} CPU s and {} MB on all peers",
        get_cpu_s() - start_s,
        network.sent_bytes / 1_000_000
    );
    let start_s = get_cpu_s();
    network.run_seconds(64);
    println!("as long without deadlines: {:.1} CPU s", get_cpu_s() - start_s);
    let envelopes = network.read_feeds(&mut FeedCursor::default());
    let (start_s, identities) = (get_cpu_s(), [build_identity()]);
    let opened_count = envelopes.iter().filter_map(|envelope| envelope.open(&identities)).count();
    let byte_count: usize = envelopes.iter().map(|envelope| envelope.0.len()).sum();
    println!("own envelopes: {:.2} CPU s, {byte_count} bytes", get_cpu_s() - start_s);
    let start_s = get_cpu_s();
    let others = [tiwa_crypto::envelope::Identity::derive(&Secret::from_bytes([6; 32]))];
    assert!(envelopes.iter().all(|envelope| envelope.open(&others).is_none()));
    println!("others' envelopes: {:.2} CPU s", get_cpu_s() - start_s);
    assert_eq!((envelopes.len(), opened_count), (drafts.len(), drafts.len()));
}
