//! The scans and collections of `inbox`, while 2 members sign false statements about every feed.

use std::collections::BTreeSet;

use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::Envelope,
    hash::{Digest, hash_value},
    keys::RecordKeys,
    secret::Secret,
};
use tiwa_protocol::{
    directory::PeerId,
    register::{OperationError, Request},
    release::{
        ReleaseMessage,
        feed::{FeedCursor, FeedId, FeedReply, PERIOD_MS},
    },
};

use super::network::{GUARD, Network, build_identity};

/// Each liar also omits every real envelope.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Empty,
    /// The feed's day has ended, so that a recipient would never read it again.
    Closed,
    Unconfirmed,
    AwaitingHandoff,
    Full,
    /// The feed has an envelope that the liar never sends.
    WithheldEnvelope,
    /// The feed has an envelope that no owner wrote.
    InventedEnvelope,
}

/// Sends the guard the signed `lie` of `liar` about `feed`.
fn send_lie(network: &mut Network, liar: PeerId, feed: FeedId, lie: Lie) {
    let envelope = Envelope(vec![7; 200]);
    let has_entry = matches!(lie, Lie::WithheldEnvelope | Lie::InventedEnvelope);
    let hashes: Vec<Digest> = has_entry.then(|| envelope.compute_hash()).into_iter().collect();
    let log_time_ms =
        if lie == Lie::Closed { 3 * PERIOD_MS } else { network.directory.log_time_ms() };
    let capacity_index: u8 = match lie {
        Lie::AwaitingHandoff => 1,
        Lie::Full => 2,
        _ => 0,
    };
    let statement = (network.get_time_ms(), log_time_ms, lie == Lie::Unconfirmed, capacity_index);
    let (configuration, digest) =
        (network.get_configuration().id, hash_value("tiwa/1/feed-content", &hashes));
    let shard_count = network.directory.get_feed_shard_count(feed.period);
    let value =
        (network.directory.network_id(), configuration, feed, shard_count, digest, statement);
    let signature =
        network.peers[liar.0 as usize].key.sign_value("tiwa/1/feed-attestation", &value);
    let attestation = decode(&encode(&(statement, signature))).unwrap();
    // The guard accepts the message whose offset is the number of hashes that it already has.
    for offset in 0..=hashes.len() {
        let hashes = hashes[offset..].to_vec();
        network.inject_message(
            liar,
            GUARD,
            ReleaseMessage::Index { feed, offset, hashes, attestation },
        );
    }
    if lie == Lie::InventedEnvelope {
        network.inject_message(liar, GUARD, ReleaseMessage::Envelopes(feed, vec![envelope]));
    }
}

/// Returns the new envelopes that the recipient can open, after a scan that must be complete.
fn scan_with_lies(
    network: &mut Network,
    cursor: &mut FeedCursor,
    liars: [PeerId; 2],
    lie: Lie,
) -> Vec<Envelope> {
    cursor.open_feeds_until(network.directory.log_time_ms());
    let feeds: Vec<_> = cursor.iter_open_feeds().collect();
    network.ask_guard(&cursor.create_request(&feeds));
    for &feed in &feeds {
        liars.into_iter().for_each(|liar| send_lie(network, liar, feed, lie));
    }
    let FeedReply::Pages(pages) = network.ask_guard(&cursor.create_request(&feeds)) else {
        unreachable!()
    };
    for (&feed, page) in feeds.iter().zip(&pages) {
        let expected_count = if lie == Lie::WithheldEnvelope { 7 } else { 9 };
        assert_eq!(page.attestations.len(), expected_count, "{lie:?}");
        let page = cursor.verify_page(&network.directory, feed, page, network.get_time_ms());
        assert!(!page.unwrap().is_unconfirmed, "{lie:?}");
    }
    let mut envelopes = network.read_feeds(cursor);
    assert_eq!(
        BTreeSet::from_iter(cursor.iter_open_feeds()),
        BTreeSet::from_iter(feeds),
        "{lie:?}"
    );
    envelopes.retain(|envelope| envelope.open(&[build_identity()]).is_some());
    envelopes
}

#[test]
fn two_lying_members_hide_repeat_and_block_no_release() {
    use Lie::*;
    let lies =
        [Empty, Closed, Unconfirmed, AwaitingHandoff, Full, WithheldEnvelope, InventedEnvelope];
    for (index, lie) in lies.into_iter().enumerate() {
        let (mut network, mut cursor) = (Network::start(index as u64), FeedCursor::default());
        let liars = [index, index + 1].map(|index| network.list_members()[index]);
        // The liars acknowledge deliveries, and their honest code answers no guard and no recipient.
        network.message_filter = Box::new(move |to, message| {
            let is_query =
                matches!(message, ReleaseMessage::GetIndex(..) | ReleaseMessage::GetEnvelopes(..));
            !(is_query && liars.contains(&to))
        });
        network.request_filter = Box::new(move |to, request| {
            !(liars.contains(&to) && matches!(request, Request::Collect { .. }))
        });
        for (record_index, content) in (0..).zip(["first", "second"]) {
            network.keys =
                RecordKeys::derive(&Secret::from_bytes([1; 32]), &Digest::default(), record_index);
            let draft = network.set_release(content, 10);
            assert_eq!(scan_with_lies(&mut network, &mut cursor, liars, lie), [], "{lie:?}");
            assert_eq!(network.collect(&draft), Err(OperationError::NotReleased), "{lie:?}");
            network.run_seconds(20);
            let envelopes = scan_with_lies(&mut network, &mut cursor, liars, lie);
            assert_eq!(envelopes, std::slice::from_ref(&draft.envelope), "{lie:?}");
            assert_eq!(network.collect(&draft).unwrap(), content, "{lie:?}");
        }
    }
}
