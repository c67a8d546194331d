//! Requests between members that are bound to one header or to one audit.

use std::{collections::BTreeSet, time::Duration};

use tiwa_crypto::{
    encoding::{decode, encode},
    erasure::PieceCommitment,
    hash::Digest,
    vss::{SHARE_COUNT, THRESHOLD},
};
use tiwa_protocol::handoff::{Envelope, FragmentId, Message};

use super::{adversary::Misbehavior, byzantine_scripts::SHARD, cluster::Cluster};

/// The most fragment bytes in one reply.
const MAX_REPLY_BYTES: usize = 2 << 20;

/// An owner can sign several headers with one version, whose fragments have the same ID.
#[test]
fn fragments_of_another_header_are_not_sent_and_truncate_no_reply() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.clients.scenario.multi_stripe_probability = 1.0;
    cluster.save_records();
    let ([requester, holder, ..], active) =
        (cluster.shuffle_members(), cluster.directory.get_configuration(SHARD));
    let proposal = cluster.clients.records[0].last_commit.clone().unwrap().proposal;
    let (held, _) = proposal.get_commitments().unwrap();
    let fields =
        (proposal.record_id(), proposal.version(), active.find_member_index(holder).unwrap());
    let id: FragmentId = decode(&encode(&fields)).unwrap();
    let other = PieceCommitment { merkle_root: Digest([1; 32]), ..held };
    let other_count = MAX_REPLY_BYTES / (held.size_class.ciphertext_bytes() / THRESHOLD) + 1;
    let message =
        Message::GetFragments([vec![(id, other); other_count], vec![(id, held)]].concat());
    let request = Envelope::V1 { active: active.id, selection: Default::default(), message };

    cluster.set_misbehavior(&[requester], Some(Misbehavior::Scripted));
    cluster.send_message(requester, holder, encode(&request));
    cluster.run_for(Duration::from_secs(1));
    let piece_counts = cluster.intercepted.iter().find_map(|(_, message)| match message {
        Message::Fragments(reply) => {
            Some(Vec::from_iter(reply.iter().map(|(_, pieces)| pieces.len())))
        }
        _ => None,
    });
    let expected = [vec![0; other_count], vec![proposal.stripe_count().into()]].concat();
    assert_eq!(piece_counts, Some(expected));
}

/// The digests are XORs, so an owner who could predict them could cancel a missing commit.
#[test]
fn each_audit_of_the_same_commit_has_another_digest() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.save_records();
    let [observer, ..] = cluster.shuffle_members();
    cluster.set_misbehavior(&[observer], Some(Misbehavior::Scripted));
    let list_digests = |cluster: &Cluster| {
        Vec::from_iter(cluster.intercepted.iter().filter_map(|(_, message)| match message {
            Message::GetInventory { summary: Some(summary), .. } => Some(summary.digests.clone()),
            _ => None,
        }))
    };
    // Two of these come from one of the 8 other members.
    let has_audits =
        cluster.run_until(Duration::from_secs(2000), |it| list_digests(it).len() >= SHARE_COUNT);
    assert!(has_audits && cluster.metrics.handoff_count == 0);
    let digests = list_digests(&cluster);
    assert_eq!(BTreeSet::from_iter(&digests).len(), digests.len());
}
