//! Disclosures and disagreements that the checker must report.

use std::time::Duration;

use rand::SeedableRng;
use tiwa_crypto::{encoding::encode, hash::Digest, keys::RecordId, vss::MemberIndex};
use tiwa_protocol::{
    handoff::{Envelope, Message},
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, RecordStore},
    release::{ReleaseMessage, RoundMessage},
};

use super::{FieldPool, UNREACHED_DEADLINE_MS, knowledge::list_stored_versions};
use crate::{
    history::{Action, ReleaseEvent},
    simulator::{Failure, SeededRng, churn::cluster::Cluster},
};

fn start_cluster(member_count: usize, deadline_ms: u64) -> Cluster {
    let mut cluster = Cluster::start(1, 1, 0);
    cluster.start_faulty_party(member_count);
    cluster.add_releases(1, deadline_ms);
    cluster
}

fn is_secret_leaked(cluster: &mut Cluster) -> bool {
    cluster.check_secrecy();
    cluster.report.failures.iter().any(|failure| matches!(failure, Failure::SecretLeaked(_)))
}

#[test]
fn five_members_rebuild_a_secret_and_dealers_shares_and_four_do_not() {
    for (member_count, expected) in [(4, false), (5, true)] {
        let mut cluster = start_cluster(member_count, UNREACHED_DEADLINE_MS);
        let [member, ..] = cluster.shuffle_members();
        cluster.get_peer(member).restart_process();
        cluster.wait_for_handoff();
        let dealer_shares = cluster.releases.party.knowledge.dealings.rebuild_dealer_shares();
        assert_eq!(!dealer_shares.is_empty(), expected);
        assert_eq!(is_secret_leaked(&mut cluster), expected);
    }
}

#[test]
fn one_disclosed_share_completes_those_of_four_members() {
    let mut cluster = start_cluster(4, UNREACHED_DEADLINE_MS);
    let (configuration, faulty) =
        (cluster.choose_configuration(), cluster.releases.party.members.clone());
    let honest = cluster.shuffle_members().into_iter().find(|id| !faulty.contains(id)).unwrap();
    let stored = list_stored_versions(&mut cluster.get_peer(honest).store).remove(0);
    let commit = stored.to_carried_version().commit;
    let fired = RoundMessage::Fired(commit.signature, stored.share.unwrap());
    let batch = vec![(configuration.id, ReleaseMessage::Round(commit.proposal.record_id(), fired))];
    let (active, message) = (configuration.id, Message::Release(batch));
    assert!(!is_secret_leaked(&mut cluster));
    cluster.send_message(
        honest,
        faulty[0],
        encode(&Envelope::V1 { active, selection: Default::default(), message }),
    );
    assert!(is_secret_leaked(&mut cluster));
}

#[test]
fn envelope_without_a_firing_is_reported() {
    let mut cluster = start_cluster(1, 5000);
    cluster.finish_releases();
    cluster.check_secrecy();
    assert_eq!(cluster.report.failures, []);
    cluster.report.history.retain(|entry| {
        !matches!(entry.action, Action::Release { event: ReleaseEvent::Fired { .. }, .. })
    });
    cluster.check_secrecy();
    assert!(matches!(cluster.report.failures.last(), Some(Failure::EnvelopeLeaked(_))));
}

#[test]
fn collection_of_other_content_is_reported() {
    let mut cluster = start_cluster(1, UNREACHED_DEADLINE_MS);
    while cluster.releases.party.releases.is_empty() {
        cluster.send_faulty_write();
    }
    cluster.run_for(Duration::from_secs(20));
    let grant = cluster.releases.party.releases[0].1.clone();
    for expected in [&[][..], &[Failure::RecipientsDisagree]] {
        cluster.start_compared_collection(&grant);
        cluster.finish_release_operations();
        assert_eq!(cluster.report.failures, expected);
        cluster.releases.party.collected_hashes.insert(grant.record_id, Digest::default());
    }
}

/// The absent member could be the fifth dealer of a saved version, so the 4 shares must stay.
#[test]
fn retained_unconfirmed_record_passes_only_if_its_owner_is_faulty() {
    let mut cluster = start_cluster(1, UNREACHED_DEADLINE_MS);
    let (configuration, [holders @ .., _, _, _, _, absent]) =
        (cluster.choose_configuration(), cluster.shuffle_members());
    let keys = cluster.commit_large_record(&configuration, &holders);
    cluster.releases.party.owner_keys.insert(keys.record_id(), keys);
    cluster.get_peer(absent).host = None;
    cluster.wait_for_handoff();
    cluster.wait_for_erasure();
    assert_eq!(cluster.report.failures, []);
    assert!(cluster.get_peer(holders[0]).store.list_configurations().contains(&configuration.id));

    cluster.releases.party.owner_keys.clear();
    cluster.check_erasure(&cluster.directory.clone());
    let expected = Failure::ExpectationNotMet("every earlier configuration is erased");
    assert_eq!(cluster.report.failures, [expected]);
}

#[test]
fn retained_confirmed_record_of_the_faulty_owner_or_a_sole_member_index_is_reported() {
    for is_record_retained in [true, false] {
        let mut cluster = start_cluster(1, UNREACHED_DEADLINE_MS);
        cluster.send_faulty_write();
        let configuration = cluster.choose_configuration().id;
        let record_id = *cluster.releases.party.owner_keys.keys().next().unwrap();
        let ([holder, ..], key) =
            (cluster.shuffle_members(), RecordKey { configuration, record_id });
        let row = cluster.get_peer(holder).store.get_record(&key).unwrap().unwrap();
        cluster.get_peer(holder).restart_process();
        cluster.wait_for_handoff();
        cluster.wait_for_erasure();
        assert_eq!(cluster.report.failures, []);

        let store = &mut cluster.get_peer(holder).store;
        let index_key = RecordKey { configuration, record_id: RecordId::from_bytes([0; 32]) };
        store.put_record(&index_key, &encode(&MemberIndex::ALL[0]));
        if is_record_retained {
            store.put_record(&key, &row);
        }
        store.sync().unwrap();
        cluster.check_erasure(&cluster.directory.clone());
        let expected = Failure::ExpectationNotMet("every earlier configuration is erased");
        assert_eq!(cluster.report.failures, [expected]);
    }
}

#[test]
fn field_pool_combines_the_fields_of_two_messages() {
    let build_envelope = |number, byte| Envelope::V1 {
        active: ConfigurationId { shard: ShardId(0), number },
        selection: Default::default(),
        message: Message::SharesStored(Digest([byte; 32])),
    };
    let (mut pool, rng) = (FieldPool::default(), &mut SeededRng::seed_from_u64(1));
    pool.insert_fields(&build_envelope(2, 2), rng);
    let spliced = (0..100).filter_map(|_| pool.splice_field(&build_envelope(1, 1), rng));
    let encodings: Vec<_> = spliced.map(|envelope| encode(&envelope)).collect();
    for expected in [build_envelope(1, 2), build_envelope(2, 1)] {
        assert!(encodings.contains(&encode(&expected)));
    }
}
