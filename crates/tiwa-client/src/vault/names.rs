//! Lists an owner's names from the catalog, without reading the records that this device knows.
//!
//! Members that see several records read together learn that they share an owner.

use std::collections::BTreeMap;

use super::{
    RecordInfo, Vault, VaultError,
    index::{CachedValue, Index, derive_record_index},
};
use crate::Secret;

impl Vault {
    /// Whether the catalog has an entry that this device has not read, or an entry's creation has
    /// since been completed. It takes two reads, and one for each creation that is incomplete.
    pub async fn has_new_names(&self) -> Result<bool, VaultError> {
        let index = self.state.load_index()?;
        let entry = match self.read_catalog_entry(&index, index.find_catalog_end()).await {
            Err(VaultError::Lost { .. }) => None,
            result => result?,
        };
        if entry.is_some_and(|(_, entry)| !entry.is_catalog_end())
            || self.find_entry_reuse().await?.is_some()
        {
            return Ok(true);
        }
        let has_content = |index: &Index, record_index: &u64| {
            index.records.get(record_index).is_some_and(|record| record.as_content().is_some())
        };
        let mut record_indexes = list_uncertain_records(&index, &self.seed);
        record_indexes.retain(|record_index| !has_content(&index, record_index));
        let index = self.refresh_surviving_records(record_indexes.clone(), |_, _| Ok(())).await?;
        Ok(record_indexes.iter().any(|record_index| has_content(&index, record_index)))
    }

    /// Lists the name of every record, in order. Unlike [`Self::list`], it may include a name whose
    /// removal another device has started and not completed.
    pub async fn list_names(&self) -> Result<Vec<String>, VaultError> {
        self.refresh_catalog().await?;
        Ok(self.read_uncertain_records().await?.into_iter().map(|record| record.name).collect())
    }

    /// Like [`Self::list_cached`], with the records that other devices have created. It does not
    /// show their other changes; [`Self::refresh_record`] does.
    pub async fn list_cached_and_new(&self) -> Result<Vec<RecordInfo>, VaultError> {
        self.refresh_changed_entries().await?;
        self.read_uncertain_records().await
    }

    async fn read_uncertain_records(&self) -> Result<Vec<RecordInfo>, VaultError> {
        let uncertain_records = list_uncertain_records(&self.state.load_index()?, &self.seed);
        self.list_and_recover(uncertain_records).await
    }
}

/// Returns the record index of each name, unless the catalog confirms that its cached content exists.
fn list_uncertain_records(index: &Index, seed: &Secret) -> Vec<u64> {
    let mut base_versions = BTreeMap::new();
    for (_, entry) in index.iter_catalog() {
        if let CachedValue::CatalogEntry { name, base_version } = &entry.value {
            let highest = base_versions.entry(name).or_insert(*base_version);
            *highest = (*base_version).max(*highest);
        }
    }
    let uncertain_records = index.list_names().into_iter().filter_map(|name| {
        let record_index = derive_record_index(seed, &name);
        let cached =
            index.records.get(&record_index).filter(|record| record.as_content().is_some());
        let cached_version = cached.map(|record| record.version);
        let is_confirmed = base_versions.get(&name).is_some_and(|&base| base < cached_version)
            && index.intents.iter().all(|intent| intent.record_index != record_index);
        (!is_confirmed).then_some(record_index)
    });
    uncertain_records.collect()
}

#[cfg(test)]
mod tests {
    use super::{
        super::index::{CachedRecord, ContentSummary, Intent},
        *,
    };
    use crate::Version;

    #[test]
    fn record_is_read_unless_its_entry_lists_the_cached_content() {
        let (seed, name) = (Secret::from_bytes([1; 32]), "notes".to_owned());
        let record_index = derive_record_index(&seed, &name);
        let build_version = |counter| Version { counter, random: 0 };
        let build_entry = |counter: Option<u64>| CachedValue::CatalogEntry {
            name: name.clone(),
            base_version: counter.map(build_version),
        };
        let digest = Default::default();
        let content = &CachedValue::Content(ContentSummary {
            name: name.clone(),
            size_bytes: 0,
            digest,
            is_seen: true,
        });
        let removal = Intent { record_index, content_digest: None };
        for (entry, cached, intent, is_read) in [
            (build_entry(None), content, None, false),
            (build_entry(Some(2)), content, None, false),
            (build_entry(Some(4)), content, None, true),
            (CachedValue::Deleted, content, None, true),
            (build_entry(None), &CachedValue::Deleted, None, true),
            (build_entry(None), content, Some(removal), true),
        ] {
            let records = [(0, entry), (record_index, cached.clone())].map(|(key, value)| {
                (key, CachedRecord { version: build_version(3), value, proof: None })
            });
            let index = Index { records: records.into(), intents: Vec::from_iter(intent) };
            assert_eq!(
                list_uncertain_records(&index, &seed),
                is_read.then_some(record_index).as_slice()
            );
        }
    }
}
