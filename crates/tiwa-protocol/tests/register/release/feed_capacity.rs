//! Which envelopes a feed admits, and what happens once it is full.

use tiwa_crypto::{envelope::Envelope, vss::MemberIndex};
use tiwa_protocol::{
    directory::PeerId,
    release::{
        ReleaseMessage,
        feed::{AdmissionProof, FeedCursor, FeedId, FiringProof},
    },
};

use super::network::Network;

/// Sends `to` an envelope of a record in the shard of `feed`. The peers in `firing_signers` and
/// `admission_signers` sign for the first seats of that shard.
fn inject_entry(
    network: &mut Network,
    to: PeerId,
    (feed, envelope): (FeedId, Envelope),
    [firing_signers, admission_signers]: [&[PeerId]; 2],
) {
    let (directory, hash) = (&network.directory, envelope.compute_hash());
    let configuration = feed.get_configuration(directory).id;
    let get_key = |peer_id: &PeerId| &network.peers[peer_id.0 as usize].key;
    let firings =
        firing_signers.iter().map(|id| FiringProof::sign_part(directory, hash, get_key(id)));
    let admissions = admission_signers.iter().map(|id| {
        AdmissionProof::sign_part(directory.network_id(), configuration, (feed, hash), get_key(id))
    });
    let signatures = MemberIndex::ALL.into_iter().zip(firings).collect();
    let admission = AdmissionProof(MemberIndex::ALL.into_iter().zip(admissions).collect());
    let messages = vec![
        ReleaseMessage::Deliver(
            feed,
            envelope,
            FiringProof { shard: configuration.shard, signatures },
        ),
        ReleaseMessage::Certify(feed, hash, admission),
    ];
    network.inject_batch(firing_signers[0], to, configuration, messages);
}

/// Iterates over distinct envelopes whose first root is lane 0.
fn generate_envelopes() -> impl Iterator<Item = Envelope> {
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
