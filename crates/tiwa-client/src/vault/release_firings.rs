//! Which firings the owner has acknowledged, those of records that this device cannot read included.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    ReleaseReport, ReleaseState, Vault, VaultError,
    index::{Firing, Index, derive_record_index, normalize_name},
    release_visit::Visit,
};
use crate::Version;

const FIRINGS_FILE_NAME: &str = "firings";
/// Holds the version of each firing, by record index. After a rollback, a name can fire again.
const VERSIONS_FILE_NAME: &str = "fired-versions";

/// Whether each firing that a visit has found is acknowledged, by record index.
type Firings = BTreeMap<u64, bool>;

impl ReleaseReport {
    /// Lists the names of the new firings, unless the report has an error: its caller then reports
    /// that error, and repeats the check-in.
    pub fn list_reportable_firings(&self) -> Vec<String> {
        let new_firings = self.releases.iter().filter(|release| {
            !self.has_error() && matches!(release.state, Ok(ReleaseState::Fired { is_new: true }))
        });
        new_firings.map(|release| release.name.clone()).collect()
    }

    fn has_error(&self) -> bool {
        self.discovery_error.is_some() || self.releases.iter().any(|release| release.state.is_err())
    }
}

impl Vault {
    /// Records that the owner knows that the release of `name` has fired, if this device knows it.
    pub fn acknowledge_firing(&self, name: &str) -> Result<(), VaultError> {
        self.acknowledge_firings(&[normalize_name(name)?])
    }

    /// Like [`Self::acknowledge_firing`], for the result of [`ReleaseReport::list_reportable_firings`].
    pub fn acknowledge_firings(&self, names: &[String]) -> Result<(), VaultError> {
        if names.is_empty() {
            return Ok(());
        }
        let indexes =
            Vec::from_iter(names.iter().map(|name| derive_record_index(&self.seed, name)));
        let result = self.state.update_cache(FIRINGS_FILE_NAME, |firings: &mut Firings| {
            for &record_index in &indexes {
                firings.entry(record_index).and_modify(|is_acknowledged| *is_acknowledged = true);
            }
        });
        let update = |index: &mut Index| {
            for record_index in &indexes {
                let fired = index.records.get_mut(record_index).filter(|record| record.is_fired());
                fired.into_iter().for_each(|record| record.record_firing(Firing::Acknowledged));
            }
        };
        let result = result.and(self.acknowledge_earlier_firings(&indexes));
        self.update_index(update).and(result).and(self.acknowledge_lock_firings(names))
    }

    /// Marks no firing in the `report` of a check-in as new if its acknowledgement cannot be stored,
    /// because each later check-in would then report it again.
    pub(super) fn clear_unstorable_firings(&self, report: &mut ReleaseReport) {
        if self.state.is_in_memory() || (report.has_unstored_firings && !report.has_error()) {
            for release in &mut report.releases {
                if let Ok(ReleaseState::Fired { is_new }) = &mut release.state {
                    *is_new = false;
                }
            }
        }
    }

    /// Returns the indexes of the acknowledged firings, and whether a disk error prevented the update.
    pub(super) fn store_firings(&self, visits: &[&Visit]) -> (BTreeSet<u64>, bool) {
        let stored_versions: BTreeMap<u64, Version> =
            self.state.load_cache(VERSIONS_FILE_NAME).unwrap_or_default();
        let update_firings = |firings: &mut Firings| {
            for visit in visits {
                match visit.state {
                    Some(Err(VaultError::Fired)) => {
                        let versions =
                            stored_versions.get(&visit.record_index).zip(visit.reported_version);
                        *firings.entry(visit.record_index).or_default() &=
                            versions.is_none_or(|(&stored, reported)| stored == reported);
                    }
                    None | Some(Ok(ReleaseState::Pending { .. })) => {
                        _ = firings.remove(&visit.record_index)
                    }
                    Some(_) => {}
                }
            }
        };
        // An interruption between the two updates can only repeat a report.
        let result =
            self.state.update_cache(FIRINGS_FILE_NAME, update_firings).and_then(|firings| {
                let update_versions = |versions: &mut BTreeMap<u64, Version>| {
                    let reported = visits
                        .iter()
                        .filter_map(|it| Some((it.record_index, it.reported_version?)));
                    versions.extend(reported);
                    versions.retain(|record_index, _| firings.contains_key(record_index));
                };
                self.state.update_or_replace_cache(VERSIONS_FILE_NAME, update_versions)?;
                Ok(firings)
            });
        let has_disk_error = matches!(result, Err(VaultError::Io { .. }));
        let firings = result.unwrap_or_else(|_| {
            let mut firings = self.state.load_cache(FIRINGS_FILE_NAME).unwrap_or_default();
            update_firings(&mut firings);
            firings
        });
        let acknowledged = firings.into_iter().filter(|&(_, is_acknowledged)| is_acknowledged);
        (acknowledged.map(|(record_index, _)| record_index).collect(), has_disk_error)
    }
}
