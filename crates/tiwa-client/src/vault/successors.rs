//! Keeps a name editable after its release has fired.
//!
//! A fired record never changes, so the name continues in a *successor*: a record with other keys and
//! higher versions. It starts as a copy without the release, and is never reclaimed. A read that finds
//! a fired record therefore reads the next one too, and a device remembers the last that exists.

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{MutexGuard, PoisonError},
};

use serde::{Deserialize, Serialize};

use super::{
    ReleaseInfo, ReleaseState, Vault, VaultError,
    index::{CachedRecord, Firing, NAMED_RECORD_BIT, derive_record_index},
};
use crate::{
    ClientError, CompletedRead, OperationError, Plaintext, ReadHint, RecordKeys, Uncertainty,
    Version, client::WriteOptions,
};

pub const SUCCESSORS_FILE_NAME: &str = "successors";

/// By record index.
pub type Successors = BTreeMap<u64, Successor>;

/// The last known record of a name.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// The number of fired records before it.
    pub count: u32,
    /// One of its versions, which is above all of theirs.
    pub min_version: Version,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SuccessorFile {
    successors: Successors,
    /// How many of those firings the owner has acknowledged, by record index.
    acknowledged_counts: BTreeMap<u64, u32>,
}

/// What this process knows, even on a full disk.
#[derive(Default)]
pub struct SuccessorMemory {
    successors: Successors,
    continued_names: Vec<String>,
}

/// Returns the version that a read has found, confirmed or not.
fn get_found_version(result: &Result<CompletedRead, ClientError>) -> Option<Version> {
    match result {
        Ok(read) => read.version,
        Err(ClientError::Operation { error: OperationError::Unconfirmed(version, _), .. }) => {
            *version
        }
        Err(_) => None,
    }
}

fn merge_successor(successors: &mut Successors, record_index: u64, successor: Successor) {
    let known = successors.entry(record_index).or_insert(successor);
    if known.count < successor.count {
        *known = successor;
    }
}

impl Vault {
    /// Returns the names that an overwrite has found fired since the last call. Their new content has
    /// no release, and their recipients keep the fired version, so an application tells the owner.
    pub fn take_continued_names(&self) -> Vec<String> {
        std::mem::take(&mut self.lock_successors().continued_names)
    }

    pub(super) fn count_successors(&self, record_index: u64) -> u32 {
        self.find_successor(record_index).map_or(0, |successor| successor.count)
    }

    /// Whether `version` is of a record that has fired and has a successor.
    pub(super) fn has_successor(&self, record_index: u64, version: Version) -> bool {
        self.find_successor(record_index).is_some_and(|successor| version < successor.min_version)
    }

    pub(super) fn derive_successor_keys(&self, record_index: u64, count: u32) -> RecordKeys {
        let network_id = self.client.network().directory().network_id();
        let seed = (count > 0).then(|| self.seed.derive_secret("tiwa/2/successor", &count));
        RecordKeys::derive(seed.as_ref().unwrap_or(&self.seed), &network_id, record_index)
    }

    /// Reads the last record of `record_index` that has a version. An unconfirmed one may have fired.
    pub(super) async fn read_last_successor(
        &self,
        record_index: u64,
        hint: ReadHint,
    ) -> Result<CompletedRead, ClientError> {
        let mut count = self.count_successors(record_index);
        let mut previous: Option<Result<CompletedRead, ClientError>> = None;
        loop {
            let keys = self.derive_successor_keys(record_index, count);
            let mut result = self.client.read(&keys, hint).await;
            match (previous, get_found_version(&result), &mut result) {
                (None, ..) => {}
                (Some(_), Some(min_version), _) => {
                    self.learn_successors(
                        &[(record_index, Successor { count, min_version })].into(),
                    );
                }
                (Some(previous @ Err(_)), ..) | (Some(previous), _, Ok(_)) => return previous,
                (Some(Ok(fired)), None, Err(error)) => {
                    if let ClientError::Operation {
                        error: OperationError::Unconfirmed(version, uncertainty),
                        ..
                    } = error
                    {
                        if *uncertainty == Uncertainty::Permanent
                            && self.is_due_after_losses(&fired)
                        {
                            return Ok(fired);
                        }
                        // The fired version is then the one that survives.
                        *version = fired.version;
                    }
                    return result;
                }
            }
            let may_have_fired = match &result {
                Ok(read) => read.release.as_ref().is_some_and(|release| release.is_fired),
                Err(ClientError::Operation { error, .. }) => {
                    matches!(error, OperationError::Unconfirmed(..))
                }
                Err(_) => false,
            };
            if !may_have_fired || record_index < NAMED_RECORD_BIT {
                return result;
            }
            (previous, count) = (Some(result), count + 1);
        }
    }

    /// Whether no loss of data can have taken a successor of `fired`.
    fn is_due_after_losses(&self, fired: &CompletedRead) -> bool {
        let deadline_ms = fired.release.as_ref().map(|release| release.policy.first_deadline_ms);
        self.network().list_data_losses().iter().all(|loss| Some(loss.time_ms()) < deadline_ms)
    }

    /// Copies the fired version of `name` into a new successor, unless another device has created that.
    /// The copy gives no write access to the fired version's chunks.
    pub(super) async fn create_successor(&self, name: &str) -> Result<(), VaultError> {
        let record_index = derive_record_index(&self.seed, name);
        let count = self.count_successors(record_index) + 1;
        let (record, content) = match self.read_surviving_record(record_index).await? {
            _ if self.count_successors(record_index) >= count => return Ok(()),
            Some((record, content)) if record.is_fired() => (record, content),
            _ => return Err(VaultError::Fired),
        };
        let keys = self.derive_successor_keys(record_index, count);
        // Either base conflicts with every version of the successor.
        let base_version =
            record.version.max(Version::start_generation(self.get_generation(&keys)));
        let content = Some((Plaintext { name: name.to_owned(), content }, None));
        let options = WriteOptions { may_be_new: true, ..WriteOptions::default() };
        let min_version = match self
            .save_with_options(&keys, content, Some(base_version), options, ready(()))
            .await
        {
            Ok(saved) => saved.version(),
            Err(error) => error.get_conflicting_version().ok_or(error)?,
        };
        self.learn_successors(&[(record_index, Successor { count, min_version })].into());
        self.lock_successors().continued_names.push(name.to_owned());
        Ok(())
    }

    /// Ignores a disk error, after which the next process reads the fired records again.
    pub(super) fn learn_successors(&self, successors: &Successors) {
        let is_new = |(record_index, successor): &(&u64, &Successor)| {
            successor.count > self.count_successors(**record_index)
        };
        for (&record_index, &successor) in successors.iter().filter(is_new) {
            let known_count = self.count_successors(record_index);
            let cache = self.state.load_releases([]).unwrap_or_default();
            let fired =
                cache.records.get(&record_index).filter(|it| it.version < successor.min_version);
            let firing = fired.and_then(CachedRecord::as_release).map(|release| release.firing);
            merge_successor(&mut self.lock_successors().successors, record_index, successor);
            let update = |file: &mut SuccessorFile| {
                merge_successor(&mut file.successors, record_index, successor);
                if firing == Some(Firing::Acknowledged) {
                    file.acknowledged_counts.insert(record_index, known_count + 1);
                }
            };
            let _ = self.state.update_or_replace_cache(SUCCESSORS_FILE_NAME, update);
            // The end of the fired release is no cancellation.
            if firing.is_some() {
                self.remove_seen_terms(record_index);
            }
        }
    }

    /// Adds what this device knows of `record_index` to `successors`.
    pub(super) fn share_successor(&self, record_index: u64, successors: &mut Successors) {
        if let Some(successor) = self.find_successor(record_index) {
            merge_successor(successors, record_index, successor);
        }
    }

    /// Describes the firings that precede the records of `names`, each of which has its record index
    /// and whether it has a release now. Beside such a release, only a new firing is listed.
    pub(super) fn describe_earlier_firings<'a>(
        &self,
        names: impl Iterator<Item = (&'a str, u64, bool)>,
    ) -> Vec<ReleaseInfo> {
        let file = self.load_successors();
        let firings = names.filter_map(|(name, record_index, has_release)| {
            let count = file.successors.get(&record_index)?.count;
            let is_new = file.acknowledged_counts.get(&record_index) < Some(&count);
            let state = Ok(ReleaseState::Fired { is_new });
            (is_new || !has_release).then(|| ReleaseInfo {
                name: name.to_owned(),
                terms: None,
                lock: None,
                state,
            })
        });
        firings.collect()
    }

    pub(super) fn describe_cached_firings(&self) -> Result<Vec<ReleaseInfo>, VaultError> {
        let index = self.state.load_releases(self.load_successors().successors.into_keys())?;
        Ok(self.describe_earlier_firings(index.records.iter().filter_map(|(&key, record)| {
            Some((record.get_name()?, key, record.as_release().is_some()))
        })))
    }

    pub(super) fn acknowledge_earlier_firings(
        &self,
        record_indexes: &[u64],
    ) -> Result<(), VaultError> {
        let update = |file: &mut SuccessorFile| {
            for record_index in record_indexes {
                let count = file.successors.get(record_index).map(|successor| successor.count);
                file.acknowledged_counts.extend(count.map(|count| (*record_index, count)));
            }
        };
        self.state.update_or_replace_cache(SUCCESSORS_FILE_NAME, update).map(drop)
    }

    fn find_successor(&self, record_index: u64) -> Option<Successor> {
        (record_index >= NAMED_RECORD_BIT)
            .then(|| self.load_successors().successors.remove(&record_index))?
    }

    /// The file is only a cache.
    fn load_successors(&self) -> SuccessorFile {
        let mut file: SuccessorFile =
            self.state.load_cache(SUCCESSORS_FILE_NAME).unwrap_or_default();
        for (&record_index, &successor) in &self.lock_successors().successors {
            merge_successor(&mut file.successors, record_index, successor);
        }
        file
    }

    fn lock_successors(&self) -> MutexGuard<'_, SuccessorMemory> {
        self.shared.successors.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
