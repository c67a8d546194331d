//! Which envelopes a feed admits, and what happens once it is full.

use tiwa_crypto::{envelope::Envelope, vss::MemberIndex};
use tiwa_protocol::{
    directory::PeerId,
    release::{
        ReleaseMessage,
        feed::{AdmissionProof, FeedCursor, FeedId, FiringProof, FiringSource},
    },
};

use super::network::Network;

/// Sends `to` an envelope of a record in the shard of `feed`. The peers in `firing_signers` and
/// `admission_signers` sign for the first seats of that shard.
pub fn inject_entry(
    network: &mut Network,
    to: PeerId,
    (feed, envelope): (FeedId, Envelope),
    [firing_signers, admission_signers]: [&[PeerId]; 2],
) {
    let (directory, hash) = (&network.directory, envelope.compute_hash());
    let configuration = feed.get_configuration(directory).id;
    let get_key = |peer_id: &PeerId| &network.peers[peer_id.0 as usize].key;
    let source = FiringSource { configuration, header_hash: hash };
    let firings = firing_signers
        .iter()
        .map(|id| FiringProof::sign_part(directory, source, hash, get_key(id)));
    let admissions = admission_signers.iter().map(|id| {
        AdmissionProof::sign_part(directory.network_id(), configuration, (feed, hash), get_key(id))
    });
    let signatures = MemberIndex::ALL.into_iter().zip(firings).collect();
    let admission = AdmissionProof(MemberIndex::ALL.into_iter().zip(admissions).collect());
    let messages = vec![
        ReleaseMessage::Deliver(feed, envelope, FiringProof { source, signatures }),
        ReleaseMessage::Certify(feed, hash, admission),
    ];
    network.inject_batch(firing_signers[0], to, configuration, messages);
}

/// Iterates over distinct envelopes whose first root is lane 0.
pub fn generate_envelopes() -> impl Iterator<Item = Envelope> {
    let envelopes = (0u32..).map(|index| Envelope(index.to_le_bytes().into()));
    envelopes.filter(|envelope| envelope.compute_hash().0[0].is_multiple_of(16))
}

#[test]
fn feed_admits_only_what_one_committee_fired_and_carries_only_what_it_admitted() {
    let mut network = Network::start_with_size(1, 16, 1);
    let members = network.list_members();
    let outsider = (3..16).map(PeerId).find(|peer_id| !members.contains(peer_id)).unwrap();
    let (committee, colluders) = (&members[..5], &[&members[..4], &[outsider]].concat()[..]);
    let cases = [
        ([&members[..4], committee], 0, [0, 0]),
        ([colluders, committee], 0, [0, 0]),
        ([committee, committee], 4, [0, 0]),
        ([committee, &members[..4]], 0, [1, 0]),
        ([committee, colluders], 0, [1, 0]),
        ([committee, committee], 3, [1, 1]),
    ];
    for ((signers, lane, expected_counts), envelope) in cases.into_iter().zip(generate_envelopes())
    {
        for to in members {
            inject_entry(&mut network, to, (FeedId { period: 0, lane }, envelope.clone()), signers);
        }
        network.run_seconds(6);
        let admitted_count = network.read_feeds(&mut FeedCursor::default()).len();
        network.run_handoff();
        let carried_count = network.read_feeds(&mut FeedCursor::default()).len();
        assert_eq!([admitted_count, carried_count], expected_counts);
    }
}

#[test]
fn full_feed_overflows_to_its_child_and_a_refusing_feed_makes_a_scan_incomplete() {
    // Of 17 feeds, only lane 0 has a child.
    let mut network = Network::start_with_size(7, 12, 17);
    let (root, mut cursor) = (FeedId { period: 0, lane: 0 }, FeedCursor::default());
    let members = root.get_configuration(&network.directory).seats.map(|seat| seat.peer_id);
    // The seals of the members with the lowest IDs arrive first, so the merge includes them.
    let mut recipients = members;
    recipients.sort();
    let mut envelopes = generate_envelopes();
    let mut fill_seals = |network: &mut Network, recipients: &[PeerId]| {
        for (&to, envelope) in recipients.iter().cycle().zip(envelopes.by_ref().take(2048)) {
            inject_entry(network, to, (root, envelope), [&members[..5]; 2]);
        }
    };
    // Two members refuse entries until a handoff, which a third, paused member delays.
    fill_seals(&mut network, &recipients[..2]);
    network.paused_peers.insert(recipients[8]);
    let (received, incomplete_count) = network.scan_feeds(&mut cursor);
    assert_eq!((received.len(), incomplete_count), (2048, 1));
    network.paused_peers.clear();
    fill_seals(&mut network, &recipients[2..4]);
    network.run_seconds(10);
    assert_eq!(network.read_feeds(&mut cursor).len(), 2048);

    let draft = std::iter::repeat_with(|| network.draft_release(1))
        .find(|draft| draft.policy.envelope_hash.0[0].is_multiple_of(16))
        .unwrap();
    network.write_version(Some("notes"), Some(&draft)).unwrap();
    network.run_seconds(12);
    assert_eq!(network.read_feeds(&mut cursor), std::slice::from_ref(&draft.envelope));
    let has_used_other_root = network.sent_messages.iter().any(|(_, message)| {
        matches!(message, ReleaseMessage::Deliver(FeedId { lane: 1..16, .. }, ..))
    });
    assert!(!has_used_other_root);

    // On the next day the full shard has a feed with no child.
    network.skip_first_day();
    network.run_seconds(20);
    let (envelopes, incomplete_count) = network.scan_feeds(&mut FeedCursor::default());
    assert_eq!((envelopes.contains(&draft.envelope), incomplete_count), (true, 1));
}
