//! The records, and the random choice of each operation's arguments.

use std::collections::BTreeMap;

use rand::{Rng, RngExt, seq::IteratorRandom};
use tiwa_crypto::{
    hash::Digest, keys::RecordKeys, record::Plaintext, secret::Secret, size_class::SizeClass,
};
use tiwa_protocol::{
    directory::Directory,
    placement::{Configuration, get_shard},
    register::{Commit, Precondition, ReadHint, Version},
};

use super::{Scenario, SeededRng, invariants::WriteActivity, scenario::choose_value};

const DELETE_PROBABILITY: f64 = 0.15;
/// The empty content repeats, so the checker cannot rely on unique hashes.
const SINGLE_STRIPE_BYTES: [usize; 4] = [0, 16, 4096, 4097];
/// Two and three stripes.
const MULTI_STRIPE_BYTES: [usize; 2] = [65_537, 131_073];

pub(super) struct SimulatedRecord {
    pub keys: RecordKeys,
    pub configuration: Configuration,
    /// The content hash of each version that a client has learned. `None` is a delete.
    pub known_versions: BTreeMap<Version, Option<Digest>>,
    pub activity: WriteActivity,
    /// The last commit that a writer sent. Operations on the same device know it.
    pub last_commit: Option<Commit>,
}

impl SimulatedRecord {
    pub fn generate(directory: &Directory, rng: &mut SeededRng) -> Self {
        let keys = RecordKeys::derive(&Secret::generate(rng), &directory.network_id(), 0);
        let shard = get_shard(directory, &keys.record_id());
        Self {
            keys,
            configuration: directory.get_configuration(shard),
            known_versions: BTreeMap::new(),
            activity: WriteActivity::default(),
            last_commit: None,
        }
    }

    pub fn choose_hint(&self, rng: &mut SeededRng) -> ReadHint {
        let hint = match rng.random_range(0..3) {
            0 => None,
            1 => self.choose_version(rng).map(ReadHint::KnownVersion),
            _ => SizeClass::from_content_bytes(choose_content_bytes(0.5, rng))
                .map(ReadHint::SizeClass),
        };
        hint.unwrap_or_default()
    }

    pub fn choose_precondition(&self, rng: &mut SeededRng) -> Precondition {
        let version = self.choose_version(rng);
        choose_value(&[Precondition::Overwrite(version), Precondition::NotNewerThan(version)], rng)
    }

    /// Models a client whose cache is empty, stale or current.
    fn choose_version(&self, rng: &mut SeededRng) -> Option<Version> {
        let mut versions = self.known_versions.keys().copied();
        match rng.random_range(0..5) {
            0 => None,
            1 => versions.choose(rng),
            _ => versions.next_back(),
        }
    }
}

/// Returns random content, or `None` for a delete.
pub(super) fn generate_plaintext(scenario: &Scenario, rng: &mut SeededRng) -> Option<Plaintext> {
    if rng.random_bool(DELETE_PROBABILITY) {
        return None;
    }
    let mut content = vec![0; choose_content_bytes(scenario.multi_stripe_probability, rng)];
    rng.fill_bytes(&mut content);
    Some(Plaintext { name: "record".to_owned(), content })
}

fn choose_content_bytes(multi_stripe_probability: f64, rng: &mut SeededRng) -> usize {
    if rng.random_bool(multi_stripe_probability) {
        choose_value(&MULTI_STRIPE_BYTES, rng)
    } else {
        choose_value(&SINGLE_STRIPE_BYTES, rng)
    }
}
