//! What the padded length of a request or a reply shows.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    encoding::{decode, encode},
    envelope::Identity,
    secret::Secret,
    signature::Signature,
    size_class::SizeClass,
    vss::{MemberIndex, THRESHOLD},
};
use tiwa_protocol::{
    directory::PeerId,
    overlay::{CircuitRequest, PIECE_OVERHEAD_BYTES, ReplyClass, RequestClass},
    placement::{ConfigurationId, ShardId},
    register::*,
    release::ReleaseDraft,
};

use crate::committee::*;

/// Returns the classes of the requests and replies for one version, with its part or without one. They
/// cover the shortest and the longest header, a new record's admission, and a carried version.
fn collect_classes(
    size_class: SizeClass,
    has_release: bool,
    has_part: bool,
) -> (BTreeSet<RequestClass>, BTreeSet<ReplyClass>) {
    let Committee { keys, rng, .. } = &mut Committee::new();
    let recipients = [Identity::derive(&Secret::from_bytes([1; 32])).to_recipient()];
    let draft = ReleaseDraft::new(keys, &recipients, None, 1 << 42, 1 << 40, rng);
    let signatures: BTreeMap<_, _> =
        MemberIndex::ALL[..THRESHOLD].iter().map(|&index| (index, Signature([0; 64]))).collect();
    let (mut requests, mut replies) = (BTreeSet::new(), BTreeSet::new());
    for number in [0, 1 << 27] {
        let configuration = ConfigurationId { shard: ShardId(number as u32), number };
        let version = Version { counter: (number << 32) + 1, random: u64::MAX };
        let plaintext = build_plaintext(1, size_class.capacity_bytes());
        let content = Some((&plaintext, draft.as_ref().filter(|_| has_release)));
        let replaces = Some(version).filter(|_| number > 0);
        let encoded =
            EncodedVersion::deal_with_release(keys, content, version, replaces, configuration, rng)
                .unwrap();
        let commit = encoded.proposal.clone().sign_commit(&keys.owner_key);
        let part = encoded.get_part(0, MemberIndex::ALL[0]).filter(|_| has_part);
        let request =
            Request::Commit(StoreRequest { authorization: commit.clone(), part: part.clone() });
        let admission = Admission::Attestations(configuration, signatures.clone());
        for request in [request.clone(), request.with_admission(admission)] {
            requests.insert(RequestClass::for_message(encode(&request).len(), false));
            let outgoing = OutgoingRequest::new(RequestId(0), PeerId(0), request);
            assert_eq!(outgoing.predict_reply_bytes(), (!has_part).then_some(0));
        }
        let coefficient_commitments = Default::default();
        let surviving = Some(CarriedVersion { commit: commit.clone(), coefficient_commitments });
        let record = Box::new(CarriedRecord { surviving, uncertainty: Some(Default::default()) });
        let carried = ReplyBody::CarriedState { record, part: part.clone() };
        for body in [ReplyBody::State { commit: Some(commit), part }, carried] {
            let (body, outgoing) = (Box::new(body), decode(&encode(&u16::MAX)).unwrap());
            let served = Reply::Served { configuration, body: body.clone() };
            for reply in [served, Reply::Sealed { configuration, outgoing, body }] {
                replies.insert(ReplyClass::for_message(encode(&reply).len()));
            }
        }
    }
    (requests, replies)
}

#[test]
fn every_message_without_a_piece_has_the_control_length() {
    let expected =
        ([RequestClass::for_message(0, false)].into(), [ReplyClass::for_message(0)].into());
    for has_release in [false, true] {
        assert_eq!(collect_classes(SizeClass::try_from(0).unwrap(), has_release, false), expected);
    }
}

#[test]
fn piece_has_the_length_of_its_cover_whatever_its_header() {
    for size_class in (0..).map_while(|index| SizeClass::try_from(index).ok()) {
        let cover_bytes = size_class.piece_bytes() + PIECE_OVERHEAD_BYTES;
        let expected = (
            [RequestClass::for_message(cover_bytes, false)].into(),
            [ReplyClass::for_message(cover_bytes)].into(),
        );
        assert_eq!(collect_classes(size_class, false, true), expected, "{size_class:?}");
        // A release's attachment is divided over the stripes, and shows in a record that has few.
        if size_class.stripe_count() >= 6 {
            assert_eq!(collect_classes(size_class, true, true), expected, "{size_class:?}");
        }
    }
}

#[test]
fn longest_read_request_has_the_shortest_length() {
    let keys = Committee::new().keys;
    let version = Some(Version { counter: u64::MAX, random: u64::MAX });
    let request = ReadRequest {
        record_id: keys.record_id(),
        configuration_number: 1 << 27,
        version,
        stripe_index: Some(0),
        read_number: u16::MAX,
    };
    let request_bytes = encode(&request.sign(&keys.read_key, &build_binding(0))).len();
    assert_eq!(RequestClass::for_message(request_bytes, true), RequestClass::for_message(0, true));
}
