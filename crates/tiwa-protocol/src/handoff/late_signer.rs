//! Installs an earlier configuration that this peer signed, but whose activation it missed.
//!
//! The directory has only the active manifest's hash, and a signer can hold several proposals. The
//! active members therefore describe what their manifest awaits, and the signer selects by that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::decode,
    hash::{Digest, hash_value},
    vss::{MemberIndex, THRESHOLD},
};
use zeroize::Zeroizing;

use super::{
    Manifest, MemberStatus, Message,
    context::{Context, StepResult, ignore_unless},
    contribution::SharingId,
    durable::{Row, StoredManifest, load_member_index, load_seated_id},
    shard::Shard,
};
use crate::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId},
    register::{CarriedVersion, RecordStore, StoreError},
};

/// An earlier configuration whose absent members the active manifest awaits.
#[derive(Clone, Serialize, Deserialize)]
pub struct AwaitedSource {
    configuration_hash: Digest,
    /// The hash of each of its sharings that has had under 5 dealers.
    sharing_hashes: BTreeSet<Digest>,
    /// The recipient's ID in it, if the directory has given that peer a new one.
    earlier_id: Option<PeerId>,
}

#[derive(Default)]
pub(super) struct LateSignerState {
    /// The earlier sources of the manifest that this peer serves, by number.
    awaited_sources: BTreeMap<u64, AwaitedSource>,
    /// For each held configuration, the hash of each member's [`AwaitedSource`].
    reports: BTreeMap<u64, BTreeMap<PeerId, Digest>>,
}

fn hash_configuration(configuration: &Configuration) -> Digest {
    hash_value("tiwa/1/awaited-configuration", configuration)
}

fn hash_sharing(version: &CarriedVersion) -> Option<Digest> {
    let (_, commitments) = version.to_proposal().get_commitments()?;
    Some(SharingId::new(&version.commit.proposal.header, commitments).compute_hash())
}

impl AwaitedSource {
    fn new(manifest: &Manifest, source: &Configuration) -> Self {
        let pending = manifest.records.values().filter_map(|entry| entry.get_pending());
        let sharing_hashes = pending
            .filter(|sharing| sharing.source == source.id.number)
            .filter_map(|sharing| hash_sharing(&sharing.version))
            .collect();
        Self { configuration_hash: hash_configuration(source), sharing_hashes, earlier_id: None }
    }

    /// Returns the proposal for this configuration that has the most awaited sharings. Its signer
    /// has never served, so its seal has no commit or evidence, whichever proposal was activated.
    fn select_proposal(&self, mut proposals: Vec<StoredManifest>) -> Option<StoredManifest> {
        proposals.retain(|stored| {
            hash_configuration(&stored.manifest.configuration) == self.configuration_hash
        });
        proposals.into_iter().max_by_key(|stored| {
            let entries = stored.manifest.records.values();
            let hashes = entries.filter_map(|entry| hash_sharing(entry.surviving.as_ref()?));
            hashes.filter(|hash| self.sharing_hashes.contains(hash)).count()
        })
    }
}

impl LateSignerState {
    pub fn set_manifest(&mut self, manifest: &Manifest) {
        let earlier =
            manifest.iter_required_sources().filter(|it| it.id != manifest.configuration.id);
        self.awaited_sources = earlier
            .map(|source| (source.id.number, AwaitedSource::new(manifest, source)))
            .collect();
    }

    /// Adds to `status` each source that awaits `requester` under another ID, or whose number is not
    /// in `sealable`. `seated_ids` has the requester's ID in each source that awaits it.
    pub fn build_status_message(
        &self,
        status: MemberStatus,
        requester: PeerId,
        seated_ids: &BTreeMap<u64, PeerId>,
        sealable: &BTreeSet<u64>,
    ) -> Message {
        let describe_source = |(&number, source): (&u64, &AwaitedSource)| {
            let earlier_id = Some(*seated_ids.get(&number)?).filter(|&id| id != requester);
            (earlier_id.is_some() || !sealable.contains(&number))
                .then(|| (number, AwaitedSource { earlier_id, ..source.clone() }))
        };
        let sources: BTreeMap<_, _> =
            self.awaited_sources.iter().filter_map(describe_source).collect();
        match sources.is_empty() {
            true => Message::Status(status),
            false => Message::LateSignerStatus(status, sources),
        }
    }
}

/// Returns the proposals that this peer stored for `configuration`, or none if it has any other row.
/// It has then installed a manifest and lost the tenure, so it must not claim a complete seal.
fn load_uninstalled_proposals(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
) -> Result<Vec<StoredManifest>, StoreError> {
    let (mut keys, completeness) = store.list_configuration(configuration);
    completeness?;
    // `Shard::install_manifest` gives a recovered configuration no tenure.
    let neutral_keys =
        [Row::CopiedFragments, Row::Recovered, Row::CleanStops, Row::SeatedId, Row::Outdated]
            .map(|row| row.get_key(configuration));
    let statement_keys = MemberIndex::ALL.map(|index| Row::Statement(index).get_key(configuration));
    keys.retain(|key| !neutral_keys.contains(key) && !statement_keys.contains(key));
    let mut proposals = Vec::new();
    for key in keys.iter().filter(|key| key.is_metadata()) {
        // A key does not reveal its manifest's hash, so each row is decoded as a manifest.
        let bytes = Zeroizing::new(store.get_record(key)?.unwrap_or_default());
        let Ok(manifest) = decode::<Manifest>(&bytes) else { continue };
        let shares = Row::Shares(manifest.compute_hash()).load(store, configuration)?;
        if let Some(shares @ Some(_)) = shares {
            proposals.push(StoredManifest { manifest, shares });
        }
    }
    // Each proposal has a `Row::Manifest` and a `Row::Shares`.
    Ok(if keys.len() == 2 * proposals.len() { proposals } else { Vec::new() })
}

impl Shard {
    /// Installs each of `sources` that 5 members describe equally. Until then `status` is ignored,
    /// because an erasure keeps only the shares and fragments of installed records.
    pub fn handle_late_signer_status(
        &mut self,
        context: &mut Context,
        from: PeerId,
        status: MemberStatus,
        sources: &BTreeMap<u64, AwaitedSource>,
    ) -> StepResult {
        let mut are_all_confirmed = true;
        for (&number, source) in sources.range(..self.active.id.number) {
            let id = self.get_configuration_id(number);
            let is_installed = load_member_index(context.store, id).is_some();
            let earlier_id = source.earlier_id.filter(|&it| it != load_seated_id(context, id));
            if !self.held.contains(&number) || (is_installed && earlier_id.is_none()) {
                continue;
            }
            let hash = hash_value("tiwa/1/awaited-source", source);
            let reports = self.late_signer.reports.entry(number).or_default();
            reports.insert(from, hash);
            if reports.values().filter(|&&other| other == hash).count() < THRESHOLD {
                are_all_confirmed = false;
                continue;
            }
            if let Some(earlier_id) = earlier_id {
                Row::SeatedId.save(context.store, id, &earlier_id);
                context.store.sync()?;
            }
            if !is_installed
                && let Some(StoredManifest { manifest, shares }) =
                    source.select_proposal(load_uninstalled_proposals(context.store, id)?)
            {
                self.install_manifest(context, &manifest, Some(manifest.compute_hash()), shares)?;
            }
        }
        ignore_unless(are_all_confirmed)?;
        self.handle_status(context, from, status)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tiwa_crypto::{keys::RecordId, vss::Share};

    use super::*;
    use crate::{
        directory::generate_local_network,
        placement::ShardId,
        register::{MemoryStore, RecordKey, RecordState},
    };

    #[test]
    fn store_that_lost_its_tenure_has_no_uninstalled_proposal() {
        let addresses: Vec<_> = (1..=12).map(|port| ([127, 0, 0, 1], port).into()).collect();
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let network = generate_local_network(&addresses, Default::default(), rng);
        let manifest =
            Manifest::new(network.genesis.verify().unwrap().get_configuration(ShardId(0)));
        let (configuration, hash) = (manifest.configuration.id, manifest.compute_hash());
        let count_proposals = |store: &mut MemoryStore| {
            load_uninstalled_proposals(store, configuration).unwrap().len()
        };
        let mut store = MemoryStore::default();
        Row::Manifest(hash).save(&mut store, configuration, &manifest);
        let shares = Some(BTreeMap::<RecordId, Share>::new());
        Row::Shares(hash).save(&mut store, configuration, &shares);
        assert_eq!(count_proposals(&mut store), 1);
        Row::Recovered.save(&mut store, configuration, &true);
        assert_eq!(count_proposals(&mut store), 1);

        let mut other_store = store.clone();
        Row::Shares(Digest([1; 32])).save(&mut other_store, configuration, &None::<()>);
        assert_eq!(count_proposals(&mut other_store), 0);
        let key = RecordKey { configuration, record_id: RecordId::from_bytes([1; 32]) };
        RecordState::default().save(&mut store, &key);
        assert_eq!(count_proposals(&mut store), 0);
    }
}
