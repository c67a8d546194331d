//! A faulty party that owns records and up to 4 members, and splices the fields that it has seen
//! into messages for other records, versions, configurations and shards.

mod checker;
mod dealings;
mod field_pool;
mod knowledge;
mod members;
mod owner;
#[cfg(test)]
mod planted_faults;

use std::{collections::BTreeMap, time::Duration};

use field_pool::FieldPool;
use knowledge::Knowledge;
use rand::{RngExt, seq::IndexedRandom};
use tiwa_crypto::{
    envelope::Grant,
    hash::Digest,
    keys::{RecordId, RecordKeys},
    vss::THRESHOLD,
};
use tiwa_protocol::{
    directory::PeerId,
    placement::{Configuration, ShardId},
    register::RecordStore,
    release::ReleaseDraft,
};

use super::clients::Update;
use crate::simulator::{
    churn::{adversary::Misbehavior, cluster::Cluster},
    scenario::choose_value,
};

/// No run reaches this deadline.
const UNREACHED_DEADLINE_MS: u64 = 86_400_000;
/// Longer than the 10 minutes after which 5 members allow an erasure.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(720);
/// Members fetch 2 of these fragments at a time, so a timeout for each would take 6 minutes.
const WITHHELD_RECORD_COUNT: usize = 10;
/// A holder's 72 s, one unanswered request for each fragment, and the handoff itself.
const WITHHOLDING_DELAY: Duration = Duration::from_secs(150);

#[derive(Default)]
pub(super) struct FaultyParty {
    members: Vec<PeerId>,
    probabilities: Probabilities,
    owner_keys: BTreeMap<RecordId, RecordKeys>,
    /// The releases of its records. Honest recipients collect with the grants.
    releases: Vec<(ReleaseDraft, Grant)>,
    /// The content hash of the first collection of each of its records.
    collected_hashes: BTreeMap<RecordId, Digest>,
    knowledge: Knowledge,
    field_pool: FieldPool,
}

/// Each seed disables some mutations, because a run with all of them rarely fires a release.
#[derive(Clone, Copy, Default)]
struct Probabilities {
    /// That a new version of its own takes fields of a known version.
    version_splice: f64,
    /// That a write omits members or stripes, or only stages the version.
    partial_write: f64,
    /// That a write has 2 headers with one version number.
    equivocation: f64,
    /// That a member changes the commits or dealings that its seal lists.
    seal_splice: f64,
    /// That a member replaces a field of a message to a peer.
    message_splice: f64,
    /// That a member replaces a field of a reply to a client.
    reply_splice: f64,
    /// That a member ignores a request for fragments.
    fragment_omission: f64,
    /// That a member does not tell an earlier holder that it may erase.
    status_omission: f64,
}

impl FaultyParty {
    pub fn owns_envelope(&self, envelope_hash: Digest) -> bool {
        self.releases.iter().any(|(draft, _)| draft.policy.envelope_hash == envelope_hash)
    }
}

pub fn splice_fields(cluster: &mut Cluster) {
    let member_count = choose_value(&[1, 1, 2, 3, 4, 4], &mut cluster.rng);
    cluster.start_faulty_party(member_count);
    let deadline_ms = cluster.rng.random_range(10_000..40_000);
    cluster.add_releases(2, deadline_ms);
    let updated_records = cluster.list_release_records();
    cluster.add_releases(3, UNREACHED_DEADLINE_MS);

    let rng = &mut cluster.rng;
    cluster.releases.party.probabilities = Probabilities {
        version_splice: choose_value(&[0.0, 0.4, 0.9], rng),
        partial_write: choose_value(&[0.0, 0.3, 0.8], rng),
        equivocation: choose_value(&[0.0, 0.5, 0.9], rng),
        seal_splice: choose_value(&[0.0, 0.3, 0.9], rng),
        message_splice: choose_value(&[0.0, 0.03, 0.3], rng),
        reply_splice: choose_value(&[0.0, 0.5, 0.9], rng),
        fragment_omission: choose_value(&[0.0, 0.0, 1.0], rng),
        status_omission: choose_value(&[0.0, 0.0, 0.0, 1.0], rng),
    };
    cluster.clients.load_probability = choose_value(&[0.0, 0.03], rng);
    for _ in 0..cluster.rng.random_range(20..=40) {
        cluster.read_faulty_stores();
        run_random_step(cluster, &updated_records);
        let duration = Duration::from_millis(cluster.rng.random_range(0..2500));
        cluster.run_for(duration);
    }

    let status_omission = cluster.releases.party.probabilities.status_omission;
    cluster.releases.party.probabilities =
        Probabilities { status_omission, ..Probabilities::default() };
    cluster.finish_operations();
    cluster.finish_release_operations();
    for record in cluster.releases.records.values_mut() {
        record.deadline_ms.take_if(|deadline_ms| *deadline_ms >= UNREACHED_DEADLINE_MS);
    }
    let [member, ..] = cluster.shuffle_members();
    cluster.get_peer(member).restart_process();
    cluster.wait_for_handoff();
    let directory = cluster.directory.clone();
    cluster.run_until(ERASURE_TIMEOUT, |cluster| cluster.is_repaired() && cluster.is_erased());
    cluster.check_erasure(&directory);
    cluster.releases.party.probabilities = Probabilities::default();
    for (_, grant) in cluster.releases.party.releases.clone() {
        cluster.start_compared_collection(&grant);
    }
}

/// The member also restarts every minute, which is less than a holder may delay a repair.
pub fn withhold_fragments(cluster: &mut Cluster) {
    let first_number = cluster.directory.get_configuration(ShardId(0)).id.number;
    let faulty = commit_withheld_records(cluster);
    let started_at = cluster.scheduler.now();
    while cluster.scheduler.now() < started_at + ERASURE_TIMEOUT + WITHHOLDING_DELAY {
        cluster.get_peer(faulty).restart_process();
        let handoff_count = cluster.metrics.handoff_count;
        let is_activated = cluster
            .run_until(WITHHOLDING_DELAY, |cluster| cluster.metrics.handoff_count > handoff_count);
        cluster.check_expectation(is_activated, "withheld fragments delay a handoff only briefly");
        cluster.run_for(Duration::from_secs(60));
    }
    let mut held = cluster.peers.iter_mut().flat_map(|peer| peer.store.list_configurations());
    let is_erased = held.all(|id| id.number > first_number);
    cluster.check_expectation(is_erased, "shares are erased while fragments are withheld");
    cluster.releases.party.probabilities = Probabilities::default();
}

/// Returns the faulty member, which sends no fragment of the records that it and 4 others hold.
pub fn commit_withheld_records(cluster: &mut Cluster) -> PeerId {
    cluster.start_faulty_party(1);
    cluster.releases.party.probabilities.fragment_omission = 1.0;
    let faulty = cluster.releases.party.members[0];
    let configuration = cluster.choose_configuration();
    let mut holders = cluster.shuffle_members().to_vec();
    holders.sort_by_key(|&member| member != faulty);
    for _ in 0..WITHHELD_RECORD_COUNT {
        cluster.commit_large_record(&configuration, &holders[..THRESHOLD]);
    }
    faulty
}

fn run_random_step(cluster: &mut Cluster, updated_records: &[RecordId]) {
    match cluster.rng.random_range(0..20) {
        0..6 => cluster.send_faulty_write(),
        6..13 => {
            let recent = cluster.releases.party.releases.iter().rev().take(3);
            for grant in Vec::from_iter(recent.map(|(_, grant)| grant.clone())) {
                cluster.start_compared_collection(&grant);
            }
        }
        13..15 => (0..8).for_each(|_| cluster.replay_message()),
        15..17 => cluster.send_faulty_read(),
        17 => {
            let deadline_ms = cluster.get_true_time_ms() + 10_000;
            let updates =
                [Update::CheckIn(0), Update::Overwrite, Update::Delete, Update::Set(deadline_ms)];
            let update = choose_value(&updates, &mut cluster.rng);
            let record_id = choose_value(updated_records, &mut cluster.rng);
            cluster.start_update(record_id, update);
        }
        _ => {
            let seats = cluster.choose_configuration().seats;
            let member = seats.choose(&mut cluster.rng).expect("there are 9 seats").peer_id;
            let has_departure = cluster.peers.iter().any(|peer| peer.is_departing);
            if !has_departure && cluster.rng.random_bool(0.2) {
                cluster.submit_departure(member);
            } else if !cluster.get_peer(member).is_departing {
                cluster.get_peer(member).restart_process();
            }
        }
    }
}

impl Cluster {
    pub fn has_faulty_owner(&self, record_id: &RecordId) -> bool {
        self.releases.party.owner_keys.contains_key(record_id)
    }

    fn start_faulty_party(&mut self, member_count: usize) {
        let members = self.shuffle_members()[..member_count].to_vec();
        self.set_misbehavior(&members, Some(Misbehavior::SpliceFields));
        self.get_interceptor().liars = members.clone();
        self.releases.party.members = members;
    }

    /// Returns the active configuration of a random shard.
    fn choose_configuration(&mut self) -> Configuration {
        let shard = ShardId(self.rng.random_range(0..self.directory.shard_count()));
        self.directory.get_configuration(shard)
    }
}
