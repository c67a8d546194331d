//! Lists an owner's names from the catalog, without reading the records that this device knows.
//!
//! Members that see several records read together learn that they share an owner.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    RecordInfo, Vault, VaultError,
    catalog::Catalog,
    catalog_page::CatalogEntry,
    index::{Index, derive_record_index},
};
use crate::Secret;

/// A recovery, or a listing of new records, reads them only if there are at most this many.
const MAX_NEW_READ_COUNT: usize = 64;

/// A name whose record the cache does not describe with certainty.
struct UncertainName {
    name: String,
    record_index: u64,
    /// The name's latest entry, if that proves that the record has content.
    content_entry: Option<CatalogEntry>,
}

impl Vault {
    /// Whether the catalog lists content that this device has not read, or an entry's creation has
    /// since been completed. It takes two reads, and one for each creation that is incomplete.
    pub async fn has_new_names(&self) -> Result<bool, VaultError> {
        let index = self.as_catalog().refresh_changed_pages().await?;
        let has_content = |index: &Index, record_index: &u64| {
            index.records.get(record_index).is_some_and(|record| record.as_content().is_some())
        };
        let mut names = list_uncertain_names(&index, &self.seed);
        names.retain(|name| !has_content(&index, &name.record_index));
        if names.iter().any(|name| name.content_entry.is_some()) {
            return Ok(true);
        }
        let record_indexes = list_record_indexes(&names);
        let index = self.refresh_surviving_records(record_indexes.clone(), |_, _| Ok(())).await?;
        Ok(record_indexes.iter().any(|record_index| has_content(&index, record_index)))
    }

    /// Lists the name of every record, in order. It reads only the catalog's changed pages, and the
    /// records whose creation or removal they show as incomplete. Unlike [`Self::list`], it may
    /// include a name whose removal another device has started and not completed.
    pub async fn list_names(&self) -> Result<Vec<String>, VaultError> {
        let index = self.as_catalog().refresh_changed_pages().await?;
        let names = list_uncertain_names(
            &self.as_catalog().list_interrupted_creations(index).await?,
            &self.seed,
        );
        let reads_all = self.is_recovery_pending()? && names.len() <= MAX_NEW_READ_COUNT;
        let (records, unread) = self.as_catalog().read_uncertain_names(names, reads_all).await?;
        let names = records.into_iter().map(|record| record.name);
        Ok(Vec::from_iter(BTreeSet::from_iter(names.chain(unread.into_iter().map(|it| it.name)))))
    }

    /// Like [`Self::recover_records`], with the cost of [`Self::list_names`] if there are more than
    /// 64 names. A record that was ever overwritten then needs a read before this device changes it.
    pub async fn recover_names(&self) -> Result<Vec<String>, VaultError> {
        self.begin_recovery()?;
        self.list_names().await
    }

    /// Like [`Self::list_cached`], with the records that other devices have created. It does not
    /// show their other changes; [`Self::refresh_record`] does. If over 64 are new, it leaves them to
    /// [`Self::list_unread_names`].
    pub async fn list_cached_and_new(&self) -> Result<Vec<RecordInfo>, VaultError> {
        let names =
            list_uncertain_names(&self.as_catalog().refresh_changed_pages().await?, &self.seed);
        let reads_all = names.len() <= MAX_NEW_READ_COUNT;
        Ok(self.as_catalog().read_uncertain_names(names, reads_all).await?.0)
    }

    /// Lists the names in the cached catalog whose content this device has not read, in order, without
    /// using the network.
    pub fn list_unread_names(&self) -> Result<Vec<String>, VaultError> {
        let index = self.state.load_index()?;
        let is_unread = |name: &UncertainName| {
            let cached = index.records.get(&name.record_index);
            name.content_entry.is_some() && cached.is_none_or(|it| it.as_content().is_none())
        };
        let names = list_uncertain_names(&index, &self.seed).into_iter();
        Ok(names.filter(is_unread).map(|name| name.name).collect())
    }
}

impl Catalog<'_> {
    /// Lists the cached records after it has read `names`. Without `reads_all`, it returns those whose
    /// content the catalog proves instead of reading them.
    async fn read_uncertain_names(
        self,
        names: Vec<UncertainName>,
        reads_all: bool,
    ) -> Result<(Vec<RecordInfo>, Vec<UncertainName>), VaultError> {
        let (unread, read): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| name.content_entry.is_some() && !reads_all);
        if self.vault.is_recovery_pending()? {
            let bases = unread.iter().filter_map(|name| {
                Some((name.record_index, name.content_entry.as_ref()?.base_version?))
            });
            self.vault.store_recovered_creations(&bases.collect())?;
        }
        Ok((self.vault.list_and_recover(list_record_indexes(&read)).await?, unread))
    }

    /// Adds the entry of each record that an interrupted write of this device has created without one.
    /// `index` has the latest pages.
    async fn list_interrupted_creations(self, index: Index) -> Result<Index, VaultError> {
        let writes = index.intents.iter().filter(|intent| intent.content_digest.is_some());
        let mut record_indexes = BTreeSet::from_iter(writes.map(|intent| intent.record_index));
        if !record_indexes.is_empty() {
            for name in index.list_catalog_names() {
                record_indexes.remove(&derive_record_index(&self.vault.seed, &name));
            }
        }
        if record_indexes.is_empty() {
            return Ok(index);
        }
        let record_indexes = Vec::from_iter(record_indexes);
        let index =
            self.vault.refresh_surviving_records(record_indexes.clone(), |_, _| Ok(())).await?;
        for record_index in record_indexes {
            self.restore_missing_entry(index.records.get(&record_index), &index).await?;
        }
        self.vault.state.load_index()
    }
}

fn list_record_indexes(names: &[UncertainName]) -> Vec<u64> {
    names.iter().map(|name| name.record_index).collect()
}

/// Returns each name, unless the catalog confirms that its cached content exists.
fn list_uncertain_names(index: &Index, seed: &Secret) -> Vec<UncertainName> {
    let mut entries = Vec::from_iter(index.iter_entries().map(|(_, entry)| entry));
    entries.sort_by_key(|entry| (entry.base_version, entry.has_content));
    let mut latest_entries = BTreeMap::new();
    latest_entries.extend(entries.into_iter().map(|entry| (entry.name.clone(), entry)));
    let intent_indexes = BTreeSet::from_iter(index.intents.iter().map(|it| it.record_index));
    let uncertain_names = index.list_names().into_iter().filter_map(|name| {
        let record_index = derive_record_index(seed, &name);
        let entry =
            latest_entries.remove(&name).filter(|_| !intent_indexes.contains(&record_index));
        let later = (index.records.get(&record_index)).filter(|record| {
            entry.as_ref().is_some_and(|it| it.base_version < Some(record.version))
        });
        let content_entry = entry.filter(|entry| entry.has_content && later.is_none());
        let is_confirmed = later.is_some_and(|record| record.as_content().is_some());
        (!is_confirmed).then_some(UncertainName { name, record_index, content_entry })
    });
    uncertain_names.collect()
}

#[cfg(test)]
mod tests {
    use super::{
        super::index::{CachedRecord, CachedValue, ContentSummary, Intent},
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
            let index =
                Index { records: records.into_iter().collect(), intents: Vec::from_iter(intent) };
            assert_eq!(
                list_record_indexes(&list_uncertain_names(&index, &seed)),
                is_read.then_some(record_index).as_slice()
            );
        }
    }
}
