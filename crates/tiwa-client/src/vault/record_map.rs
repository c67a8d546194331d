//! The records of an index. Every call loads its own copy, so copies share what neither has changed.

use std::{collections::BTreeMap, ops, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::index::CachedRecord;

type Bucket = BTreeMap<u64, CachedRecord>;

/// A `BTreeMap` by record index, with the same encoding. It has one shared bucket, which is never
/// empty, for each first byte of the indexes.
#[derive(Clone, Default)]
pub struct RecordMap(BTreeMap<u8, Arc<Bucket>>);

fn get_bucket_key(record_index: &u64) -> u8 {
    record_index.to_be_bytes()[0]
}

impl RecordMap {
    pub fn get(&self, record_index: &u64) -> Option<&CachedRecord> {
        self.0.get(&get_bucket_key(record_index))?.get(record_index)
    }

    pub fn get_mut(&mut self, record_index: &u64) -> Option<&mut CachedRecord> {
        Arc::make_mut(self.0.get_mut(&get_bucket_key(record_index))?).get_mut(record_index)
    }

    pub fn contains_key(&self, record_index: &u64) -> bool {
        self.get(record_index).is_some()
    }

    pub fn insert(&mut self, record_index: u64, record: CachedRecord) {
        let bucket = self.0.entry(get_bucket_key(&record_index)).or_default();
        Arc::make_mut(bucket).insert(record_index, record);
    }

    pub fn remove(&mut self, record_index: &u64) -> Option<CachedRecord> {
        let bucket_key = get_bucket_key(record_index);
        let bucket = Arc::make_mut(self.0.get_mut(&bucket_key)?);
        let record = bucket.remove(record_index);
        if bucket.is_empty() {
            self.0.remove(&bucket_key);
        }
        record
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&u64, &mut CachedRecord) -> bool) {
        self.0.retain(|_, bucket| {
            Arc::make_mut(bucket).retain(&mut is_kept);
            !bucket.is_empty()
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = (&u64, &CachedRecord)> + Clone {
        self.0.values().flat_map(|bucket| bucket.iter())
    }

    pub fn keys(&self) -> impl Iterator<Item = &u64> {
        self.iter().map(|(record_index, _)| record_index)
    }

    pub fn values(&self) -> impl Iterator<Item = &CachedRecord> {
        self.iter().map(|(_, record)| record)
    }

    pub fn into_values(self) -> impl Iterator<Item = CachedRecord> {
        self.0.into_values().flat_map(|bucket| Arc::unwrap_or_clone(bucket).into_values())
    }

    /// Iterates over the records that `other` lacks or has with another value.
    pub fn iter_changed<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a u64, &'a CachedRecord)> {
        let is_shared = |key, bucket| other.0.get(key).is_some_and(|it| Arc::ptr_eq(it, bucket));
        let buckets = self.0.iter().filter(move |&(key, bucket)| !is_shared(key, bucket));
        let records = buckets.flat_map(|(_, bucket)| bucket.iter());
        records.filter(|&(record_index, record)| other.get(record_index) != Some(record))
    }
}

impl PartialEq for RecordMap {
    fn eq(&self, other: &Self) -> bool {
        self.iter_changed(other).chain(other.iter_changed(self)).next().is_none()
    }
}

impl ops::Index<&u64> for RecordMap {
    type Output = CachedRecord;

    fn index(&self, record_index: &u64) -> &CachedRecord {
        self.get(record_index).expect("the record is cached")
    }
}

impl Extend<(u64, CachedRecord)> for RecordMap {
    fn extend<I: IntoIterator<Item = (u64, CachedRecord)>>(&mut self, records: I) {
        records.into_iter().for_each(|(record_index, record)| self.insert(record_index, record));
    }
}

impl FromIterator<(u64, CachedRecord)> for RecordMap {
    fn from_iter<I: IntoIterator<Item = (u64, CachedRecord)>>(records: I) -> Self {
        let mut map = Self::default();
        map.extend(records);
        map
    }
}

impl Serialize for RecordMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.values().map(|it| it.len()).sum()))?;
        self.iter().try_for_each(|(key, record)| map.serialize_entry(key, record))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for RecordMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bucket::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tiwa_crypto::encoding::{decode, encode};

    use super::*;

    #[test]
    fn map_matches_a_btree_map_and_leaves_its_copies_unchanged() {
        let (mut map, mut expected) = (RecordMap::default(), Bucket::new());
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for counter in 1..500 {
            let (copy, expected_copy) = (map.clone(), expected.clone());
            let key = rng.random_range(0..4_u64) << 62 | rng.random_range(0..3);
            let mut record = CachedRecord::LOST_ENTRY;
            record.version.counter = counter;
            match rng.random_range(0..3) {
                0 => assert!(map.remove(&key) == expected.remove(&key)),
                1 => {
                    map.insert(key, record.clone());
                    expected.insert(key, record);
                }
                _ => {
                    let records = map.get_mut(&key).into_iter().chain(expected.get_mut(&key));
                    records.for_each(|it| it.version.counter = counter);
                }
            }
            assert_eq!((encode(&map), encode(&copy)), (encode(&expected), encode(&expected_copy)));
            assert_eq!(map == copy, expected == expected_copy);
            assert!(decode::<RecordMap>(&encode(&map)).unwrap() == map);
        }
    }
}
