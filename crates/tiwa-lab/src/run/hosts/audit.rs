//! Compares the members' stores with the preload, for the records that no user reads back.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    keys::RecordId,
    vss::{MemberIndex, THRESHOLD},
};
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::PeerId,
    placement::{ConfigurationId, ShardId},
    register::{PieceKey, PieceStore, RecordKey, RecordStore},
};
use tiwa_storage::DiskStore;

use crate::{parallel::map_indexes, run::preload::UNREAD_VERSION};

pub type ShardDigests = BTreeMap<ShardId, RecordDigest>;

/// Identifies a set of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDigest {
    count: u32,
    /// The XOR of the first bytes of their IDs.
    id_bytes: [u8; 8],
}

/// What one run of a host's command knows about the unread records.
#[derive(Default, Serialize, Deserialize)]
pub struct StoreResults {
    /// The preloaded ones, in the shards in which the host had a seat.
    pub expected: ShardDigests,
    /// Those in the store of each peer that has not departed, once the peers have stopped.
    pub stored: BTreeMap<PeerId, Vec<(ConfigurationId, RecordDigest)>>,
}

/// The preloaded records that were not read back.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct UnreadRecords {
    pub count: u64,
    /// The number of shards, by the number of members of one configuration that hold all of them.
    pub shards_by_holder_count: BTreeMap<usize, usize>,
    /// The records of the shards with too few such members to rebuild them.
    pub unconfirmed_count: u64,
}

impl RecordDigest {
    pub fn add_record(&mut self, record_id: &RecordId) {
        self.count += 1;
        self.id_bytes.iter_mut().zip(record_id.expose_bytes()).for_each(|(sum, byte)| *sum ^= byte);
    }
}

/// Returns [`StoreResults::stored`] for stopped peers with these configuration files. A store that
/// does not open holds nothing.
pub fn audit_stores(
    peers: &[(PeerId, PathBuf)],
) -> BTreeMap<PeerId, Vec<(ConfigurationId, RecordDigest)>> {
    let start = Instant::now();
    let stores = map_indexes(peers.len(), |index| {
        let (peer_id, config_path) = &peers[index];
        let digests = audit_store(config_path).unwrap_or_else(|error| {
            eprintln!("warning: cannot open the store of peer {peer_id}: {error:#}");
            Vec::new()
        });
        (*peer_id, digests)
    });
    eprintln!("audited {} stores in {:.1?}", peers.len(), start.elapsed());
    stores.into_iter().collect()
}

fn audit_store(config_path: &Path) -> Result<Vec<(ConfigurationId, RecordDigest)>> {
    let store = &mut DiskStore::open(&PeerConfig::load(config_path)?.get_store_path())?;
    let mut digests = Vec::new();
    for configuration in store.list_configurations() {
        // An incomplete list gives a digest that differs from the expected one.
        let (keys, mut digest) =
            (store.list_configuration(configuration).0, RecordDigest::default());
        for key in keys.iter().filter(|key| has_unread_record(store, key)) {
            digest.add_record(&key.record_id);
        }
        digests.push((configuration, digest));
    }
    Ok(digests)
}

/// Whether `store` can read the record's state, which holds the share, and its only piece.
fn has_unread_record(store: &mut DiskStore, key: &RecordKey) -> bool {
    let has_piece = MemberIndex::ALL.into_iter().any(|member_index| {
        let (record_id, version) = (key.record_id, UNREAD_VERSION);
        let piece_key = PieceKey { record_id, version, member_index, stripe_index: 0 };
        // Reading an absent piece verifies the whole index.
        store.contains_piece(&piece_key) && matches!(store.get_piece(&piece_key), Ok(Some(_)))
    });
    has_piece && matches!(store.get_record(key), Ok(Some(_)))
}

/// `results` is in order of time for each host, so a peer's last audit counts.
pub fn compare_digests<'a>(results: impl Iterator<Item = &'a StoreResults>) -> UnreadRecords {
    let (mut expected, mut stored) = (ShardDigests::new(), BTreeMap::new());
    for results in results {
        expected.extend(&results.expected);
        stored.extend(&results.stored);
    }
    let mut holder_counts = BTreeMap::<ShardId, BTreeMap<u64, usize>>::new();
    for (id, digest) in stored.into_values().flatten() {
        if expected.get(&id.shard) == Some(digest) {
            *holder_counts.entry(id.shard).or_default().entry(id.number).or_default() += 1;
        }
    }
    let mut unread = UnreadRecords::default();
    for (shard, RecordDigest { count, .. }) in expected {
        let counts = holder_counts.get(&shard).into_iter().flat_map(BTreeMap::values);
        let holder_count = counts.copied().max().unwrap_or(0);
        *unread.shards_by_holder_count.entry(holder_count).or_default() += 1;
        unread.count += u64::from(count);
        unread.unconfirmed_count += u64::from(if holder_count < THRESHOLD { count } else { 0 });
    }
    unread
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_complete_members_of_one_configuration_add_up() {
        let build_digest = |ids: &[u8]| {
            let mut digest = RecordDigest::default();
            ids.iter().for_each(|&id| digest.add_record(&RecordId::from_bytes([id; 32])));
            digest
        };
        let [complete, other] = [build_digest(&[1, 2]), build_digest(&[1, 4])];
        let list_digests = |peer_index: u32| {
            let build_id = |shard, number| ConfigurationId { shard: ShardId(shard), number };
            vec![
                (build_id(0, 0), if peer_index < 7 { complete } else { other }),
                (build_id(1, u64::from(peer_index % 2)), complete),
            ]
        };
        let results = StoreResults {
            expected: [(ShardId(0), complete), (ShardId(1), complete)].into(),
            stored: (0..8).map(|index| (PeerId(index), list_digests(index))).collect(),
        };
        let expected = UnreadRecords {
            count: 4,
            shards_by_holder_count: [(4, 1), (7, 1)].into(),
            unconfirmed_count: 2,
        };
        assert_eq!(compare_digests([&results].into_iter()), expected);
    }
}
