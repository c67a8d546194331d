//! Snapshots of the wire and disk formats, and mutated messages.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::{decode, encode},
    erasure::Piece,
    hash::Digest,
    onion::OnionPublicKey,
    secret::Secret,
    signature::SigningKey,
    vss::MemberIndex,
};
use tiwa_protocol::{
    directory::PeerId,
    handoff::{
        CommitSummary, Contribution, Dependency, Envelope, ManifestProposal, MemberStatus, Message,
        Offer, Seal, SealRole, Selection,
    },
    register::*,
    release::{Ballot, CheckIn, Evidence, ReleaseMessage, RoundMessage},
};

use crate::committee::*;

/// Returns one line, `name hex`, for each format.
fn build_snapshot() -> String {
    let mut snapshot = String::new();
    let mut add_line = |name: &str, bytes: &[u8]| {
        snapshot += &format!("{name} {}\n", hex::encode(bytes));
    };
    let mut committee = Committee::new();
    let version = committee.deal_version(2, 1);
    let (keys, proposal) = (committee.keys.clone(), &version.proposal);
    let record_id = keys.record_id();
    add_line("key.owner", &keys.owner_key.verifying_key().0);
    add_line("key.read", &keys.read_key.verifying_key().0);
    add_line("key.record_id", record_id.expose_bytes());
    add_line("key.inner_secret", keys.derive_inner_secret(&proposal.version()).expose_bytes());

    let piece = Piece { data: vec![4; 3], proof: vec![[5; 32]], attachment: vec![6] };
    let part = Some(Part { piece, ..version.get_part(0, MemberIndex::ALL[0]).unwrap() });
    let mut deletion = proposal.clone();
    deletion.header.body = Body::Deleted;
    for (name, request) in [
        ("request.read", committee.build_read(2)),
        ("request.store", committee.build_store(proposal, part.clone())),
        ("request.store_deletion", committee.build_store(&deletion, None)),
        ("request.commit", committee.build_commit(proposal, None)),
    ] {
        add_line(name, &encode(&request));
    }

    let configuration = proposal.configuration;
    let commit = proposal.clone().sign_commit(&keys.owner_key);
    let identity_key = SigningKey::from_secret(&Secret::from_bytes([6; 32]));
    let receipt = Receipt::sign(proposal, MemberIndex::ALL[8], &identity_key);
    let surviving =
        CarriedVersion { commit: commit.clone(), coefficient_commitments: [[7; 32]; 4] };
    let fired = Box::new(surviving.clone());
    let record = Box::new(CarriedRecord {
        surviving: Some(surviving),
        uncertainty: Some(Default::default()),
    });
    for (name, body) in [
        ("reply.state", ReplyBody::State { commit: Some(commit.clone()), part }),
        ("reply.incomplete", ReplyBody::Incomplete),
        ("reply.staged", ReplyBody::Staged),
        ("reply.conflict", ReplyBody::Conflict(commit)),
        ("reply.preempted", ReplyBody::Preempted(proposal.clone().sign_proposal(&keys.owner_key))),
        ("reply.committed", ReplyBody::Committed(Some(receipt))),
        ("reply.carried_state", ReplyBody::CarriedState { record, part: None }),
        ("reply.fired", ReplyBody::Fired { version: fired, part: None }),
        ("reply.not_released", ReplyBody::NotReleased),
        ("reply.release_status", ReplyBody::ReleaseStatus { time_ms: 1, check_in_ms: Some(2) }),
        ("reply.checked_in", ReplyBody::CheckedIn { time_ms: 1, receipt: Some(receipt.signature) }),
        ("reply.carried", ReplyBody::Carried(Some(receipt))),
    ] {
        add_line(name, &encode(&Reply::Served { configuration, body: Box::new(body) }));
    }
    for refusal in [
        Refusal::Malformed,
        Refusal::NotServing,
        Refusal::Unauthorized,
        Refusal::InvalidShare,
        Refusal::InvalidPiece,
        Refusal::RateLimited,
        Refusal::StoreFailure,
        Refusal::ShardFull,
        Refusal::StagingFull,
    ] {
        add_line(&format!("reply.refused.{refusal:?}"), &encode(&Reply::Refused(refusal)));
    }

    committee.stage_version(&version, 0..1);
    committee.commit_version(proposal, 0..1);
    let store = &mut committee.stores[0];
    let state = store.get_record(&RecordKey { configuration, record_id });
    add_line("disk.record_state", &state.unwrap().unwrap());
    let piece = store.get_piece(&PieceKey {
        record_id,
        version: proposal.version(),
        member_index: MemberIndex::ALL[0],
        stripe_index: 0,
    });
    add_line("disk.piece_hash", blake3::hash(&piece.unwrap().unwrap()).as_bytes());
    for (name, message) in
        build_handoff_messages(proposal.clone().sign_commit(&keys.owner_key), &identity_key)
    {
        let selection = Selection { skipped: vec![PeerId(9)], newcomers: [PeerId(10)].into() };
        let envelope = Envelope::V1 { active: configuration, selection, message };
        add_line(&format!("handoff.{name}"), &encode(&envelope));
    }
    snapshot
}

fn build_handoff_messages(
    commit: Commit,
    identity_key: &SigningKey,
) -> Vec<(&'static str, Message)> {
    let (network_id, source) = (Digest([1; 32]), commit.proposal.configuration);
    let (index, key, commitments) =
        (MemberIndex::ALL[2], OnionPublicKey([3; 32]), vec![[[4; 32]; 4]]);
    let offer = Offer::sign([(PeerId(5), key)].into(), network_id, source, 6, identity_key);
    let check_in = CheckIn::sign(identity_key, 17);
    let evidence = Evidence::CheckIn(check_in);
    let release =
        ReleaseMessage::Round(commit.proposal.record_id(), RoundMessage::CheckIn(check_in));
    let seal = Seal {
        source,
        target_hash: Some(Digest([7; 32])),
        dealer: MemberIndex::ALL[7],
        role: SealRole::Member,
        is_complete: true,
        is_continuous: false,
        is_uninstalled: false,
        is_outdated: false,
        commit_hashes: vec![Seal::hash_item(&commit)],
        evidence_hashes: vec![evidence.compute_hash()],
        sharing_hashes: vec![Digest([8; 32])],
        commitments_hash: Digest([9; 32]),
        recipients: [(index, (key, Digest([10; 32])))].into(),
    };
    let contribution = Contribution {
        signed: seal.sign(network_id, identity_key),
        commits: vec![commit.clone()],
        evidence: vec![evidence.clone()],
        commitments: commitments.clone(),
        ciphertexts: [(index, vec![11].into())].into(),
    };
    let proposal = ManifestProposal {
        epoch: 12,
        parts: Vec::new(),
        commits: vec![commit.clone()],
        evidence: vec![evidence],
        complaints: Vec::new(),
        commitments,
        dealt_commitments: vec![Vec::new()],
    };
    let summary = CommitSummary { salt: Digest([12; 32]), digests: vec![13, 14] };
    vec![
        ("prepare", Message::Prepare([PeerId(18)].into())),
        ("invite", Message::Invite),
        ("offer", Message::Offer(offer.clone())),
        ("seal", Message::Seal([(index, offer)].into())),
        ("contribution", Message::Contribution(Box::new(contribution))),
        ("propose", Message::Propose(Box::new(proposal))),
        ("signature", Message::Signature(commit.signature)),
        ("invalid_shares", Message::InvalidShares),
        ("get_inventory", Message::GetInventory { needs_manifest: true, summary: Some(summary) }),
        ("inventory", Message::Inventory { manifest: None, commits: vec![commit] }),
        ("get_fragments", Message::GetFragments(Vec::new())),
        ("fragments", Message::Fragments(Vec::new())),
        ("get_status", Message::GetStatus { sealable: [15].into() }),
        (
            "status",
            Message::Status(MemberStatus {
                is_complete: false,
                unresolved: [(16, Dependency::All)].into(),
                missing_fragments: [17].into(),
            }),
        ),
        ("request_handoff", Message::RequestHandoff),
        ("probe", Message::Probe),
        ("probe_reply", Message::ProbeReply),
        ("release", Message::Release(vec![(source, release)])),
    ]
}

#[test]
fn encodings_and_key_derivation_match_their_snapshot() {
    let actual = build_snapshot();
    assert!(
        actual == include_str!("encodings_v1.txt"),
        "existing peers and disks depend on encodings_v1.txt, but the encodings are now:\n{actual}"
    );
}

#[test]
fn ballot_of_format_1_keeps_its_encoding_and_its_signature() {
    let mut committee = Committee::new();
    let proposal = committee.deal_version(1, 1).proposal;
    let key = SigningKey::from_secret(&Secret::from_bytes([6; 32]));
    for check_in_ms in [None, Some(1_900_000_000_000_u64)] {
        let stored =
            (proposal.configuration, proposal.record_id(), proposal.version(), check_in_ms);
        let ballot: Ballot = decode(&encode(&stored)).unwrap();
        assert_eq!((ballot.check_in_ms, ballot.header_hash), (check_in_ms, None));
        assert_eq!(ballot.sign(&key), key.sign_value("tiwa/1/release-vote", &stored));
        let current = Ballot { header_hash: Some(proposal.header.compute_hash()), ..ballot };
        assert_eq!(decode(&encode(&current)), Ok(current));
        assert_ne!(current.sign(&key), ballot.sign(&key));
    }
}

/// Half of the mutations are in the first 500 bytes, which hold the tags and the lengths.
fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let limit = if rng.random() { bytes.len().min(500) } else { bytes.len() };
    let index = rng.random_range(0..limit);
    match rng.random_range(0..5) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, rng.random()),
        2 => drop(bytes.splice(index..index, [0xff; 8])),
        _ => bytes[index] ^= 1 << rng.random_range(0..8),
    }
}

#[test]
fn mutated_requests_neither_change_nor_reveal_a_record() {
    let mut committee = Committee::new();
    committee.save_version(1, 1, 0..1);
    let version = committee.deal_version(2, 1);
    let part = version.get_part(0, MemberIndex::ALL[0]);
    let requests = [
        committee.build_read(1),
        committee.build_store(&version.proposal, part.clone()),
        committee.build_commit(&version.proposal, part),
    ];
    for (seed, request) in (0..3000).zip(requests.iter().cycle()) {
        let mut message = encode(request);
        mutate_bytes(&mut message, &mut ChaCha8Rng::seed_from_u64(seed));
        if let Reply::Served { body, .. } = committee.send_bytes(0, message, build_binding(0)) {
            assert!(
                matches!(
                    *body,
                    ReplyBody::State { commit: None, part: None } | ReplyBody::NotReleased
                ),
                "seed {seed}"
            );
        }
    }
    assert_eq!([1, 2].map(|counter| committee.has_part(0, counter)), [true, false]);
}

#[test]
fn mutated_replies_of_two_members_do_not_change_a_result() {
    let mut committee = Committee::new();
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut mutate_reply = |index: usize, reply: &mut Vec<u8>| {
            if index < 2 && rng.random_bool(0.7) {
                mutate_bytes(reply, &mut rng);
            }
        };
        let plaintext = build_plaintext(seed, 1);
        let mut write = committee.start_write(plaintext.clone(), Precondition::Overwrite(None));
        assert!(
            committee.run_operation(&mut write, 0..9, &mut mutate_reply).is_ok(),
            "seed {seed}"
        );
        let mut read = committee.start_read();
        let outcome = committee.run_operation(&mut read, 0..9, &mut mutate_reply);
        assert_eq!(outcome.unwrap().value, ReadValue::Found(plaintext), "seed {seed}");
        let mut faults = write.faults().union(read.faults());
        assert!(faults.all(|fault| fault.member_index.to_usize() < 2), "seed {seed}");
    }
}
