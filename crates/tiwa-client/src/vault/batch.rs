//! Saves many paths, each as a record of its own.
//!
//! A new name needs a saved catalog entry before its record. The small files of a batch therefore get
//! their entries together, and are then written concurrently.

use std::{collections::BTreeSet, path::PathBuf};

use super::{
    ProgressCallback, PutOptions, RecordInfo, Vault, VaultError,
    call_window::{CallWindow, NextStep},
    catalog_page::CatalogEntry,
    creation::MAX_OVERLAPPED_BYTES,
    index::{CachedRecord, derive_record_index, normalize_name},
    upload_source::UploadSource,
    write::RecordWriter,
    write::{Change, WriteBase},
};
use crate::{Version, stopwatch::Stopwatch};

/// Most small files that are prepared together, and are in memory.
const MAX_GROUP_SIZE: usize = 256;
/// Fewer new names are each read, instead of the catalog.
const MIN_UNREAD_COUNT: usize = 8;

/// Gets the index of one of the paths, and the result of its save.
pub type ResultCallback<'a> = &'a mut (dyn FnMut(usize, Result<RecordInfo, VaultError>) + Send);

/// Whether the other paths would fail in the same way.
fn is_general_failure(result: &Result<RecordInfo, VaultError>) -> bool {
    matches!(result, Err(error @ VaultError::Client(_)) if error.as_operation_error().is_none())
}

impl Vault {
    /// Saves each of `paths` under its name, as [`Self::put_path_with`] does, and passes each result to
    /// `on_result`. The names must differ. It stops early, without a result for the remaining paths, if
    /// the guard is unreachable or the tokens are spent.
    ///
    /// Members that hold several of the records can relate them by their times.
    pub async fn put_paths(
        &self,
        paths: &[(String, PathBuf)],
        options: &PutOptions,
        on_progress: ProgressCallback<'_>,
        on_result: ResultCallback<'_>,
    ) -> Result<(), VaultError> {
        let is_small = |&index: &usize| {
            paths[index]
                .1
                .metadata()
                .is_ok_and(|it| it.is_file() && it.len() <= MAX_OVERLAPPED_BYTES as u64)
        };
        let (small, mut others): (Vec<_>, Vec<_>) = (0..paths.len()).partition(is_small);
        let mut window = CallWindow::default();
        for group in small.chunks(MAX_GROUP_SIZE) {
            let mut files = Vec::new();
            for &index in group {
                match Box::pin(read_small_file(&paths[index], options)).await {
                    Ok(Some((name, content))) => files.push((index, name, content)),
                    Ok(None) => others.push(index),
                    Err(error) => on_result(index, Err(error)),
                }
            }
            if !Box::pin(self.as_writer().put_group(&files, options, &mut window, on_result))
                .await?
            {
                return Ok(());
            }
        }
        for index in others {
            let result = Box::pin(self.put_path_with(
                &paths[index].0,
                &paths[index].1,
                options,
                on_progress,
            ))
            .await;
            let is_last = is_general_failure(&result);
            on_result(index, result);
            if is_last {
                break;
            }
        }
        Ok(())
    }
}

impl RecordWriter<'_> {
    /// Saves each content under its name. Returns false after a general failure.
    pub(super) async fn put_group(
        self,
        files: &[(usize, String, Vec<u8>)],
        options: &PutOptions,
        window: &mut CallWindow,
        on_result: ResultCallback<'_>,
    ) -> Result<bool, VaultError> {
        let names = Vec::from_iter(files.iter().map(|(_, name, _)| name.as_str()));
        let new_names = self.add_new_names(&names, window).await?;
        let new_files = files.iter().filter(|(_, name, _)| new_names.contains(name.as_str()));
        let intents = Vec::from_iter(new_files.map(|(_, name, content)| {
            Change::Inline(content).to_intent(derive_record_index(&self.vault.seed, name))
        }));
        // Each save would otherwise write the index for its own intent.
        let index = &self
            .vault
            .update_index(|index| intents.iter().for_each(|it| index.add_intent(*it)))?;
        let new_names = &new_names;
        let calls = files.iter().map(|(path_index, name, content)| {
            Box::pin(async move {
                // The write's precondition fails if the name has got a version since.
                let base = (new_names.contains(name.as_str())).then(|| WriteBase {
                    index: index.clone(),
                    is_confirmed: true,
                    age: Some(Stopwatch::start()),
                });
                let save_content = async |base| {
                    self.apply_change(name, Change::Inline(content), options.mode, base, &mut None)
                        .await
                };
                let result = match Box::pin(save_content(base)).await {
                    // A removed name can have a fired record, whose successor only a read finds.
                    Err(VaultError::Fired) => Box::pin(save_content(None)).await,
                    result => result,
                };
                (
                    *path_index,
                    result.map(|record| record.to_info().expect("the saved version has content")),
                )
            })
        });
        let mut is_continued = true;
        let report_result = |(path_index, result)| {
            is_continued &= !is_general_failure(&result);
            on_result(path_index, result);
            if is_continued { NextStep::Continue } else { NextStep::Drain }
        };
        window.run_calls(calls, report_result).await;
        if is_continued && !new_names.is_empty() {
            // After a failure, other devices only read these records when they list the names.
            let _ = Box::pin(self.vault.as_catalog().mark_created_entries(new_names)).await;
        }
        Ok(is_continued)
    }

    /// Saves a catalog entry for each of `names` that has no content, and returns those names.
    async fn add_new_names<'a>(
        self,
        names: &[&'a str],
        window: &mut CallWindow,
    ) -> Result<BTreeSet<&'a str>, VaultError> {
        // The generations must be those of the latest directory.
        self.vault.client.connect().await?;
        let mut index = self.vault.state.load_index()?;
        let mut candidates =
            Vec::from_iter(names.iter().map(|&it| (it, derive_record_index(&self.vault.seed, it))));
        candidates
            .retain(|(_, key)| index.records.get(key).and_then(CachedRecord::as_content).is_none());
        let mut listed_names = None;
        if candidates.len() >= MIN_UNREAD_COUNT
            && self.vault.network().list_data_losses().is_empty()
            && let Ok(refreshed) = Box::pin(self.vault.as_catalog().refresh_changed_pages()).await
            && !refreshed.has_lost_entries()
        {
            (listed_names, index) = (Some(refreshed.list_catalog_names()), refreshed);
        }
        let (index, listed_names, reader) = (&index, &listed_names, &self.vault.queue_downloads());
        let get_absence = |record_index| {
            Version::start_generation(
                self.vault.get_generation(&self.vault.derive_keys(record_index)),
            )
        };
        // A name that a complete catalog lacks was never saved, or is removed.
        let (unlisted, others): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|(name, key)| {
                listed_names.as_ref().is_some_and(|names| !names.contains(*name))
                    && !index.records.contains_key(key)
            });
        let calls = others.into_iter().map(|(name, record_index)| {
            Box::pin(async move {
                let absence = get_absence(record_index);
                (name, absence, reader.read_latest_version(index, record_index).await)
            })
        });
        let build_entry =
            |&(name, key): &(&str, u64)| CatalogEntry::new(name, Some(get_absence(key)));
        let (mut entries, mut records) =
            (Vec::from_iter(unlisted.iter().map(build_entry)), Vec::new());
        let mut new_names = BTreeSet::from_iter(unlisted.into_iter().map(|(name, _)| name));
        let add_read = |(name, absence, result): (_, _, Result<Option<(u64, CachedRecord)>, _>)| {
            // The save of that name reads it again, and reports the error.
            let latest = match result {
                Err(VaultError::Client(_)) => return NextStep::Drain,
                Err(_) => return NextStep::Continue,
                Ok(latest) => latest,
            };
            if latest.as_ref().is_none_or(|(_, record)| record.as_content().is_none()) {
                let base_version = latest.as_ref().map_or(absence, |(_, record)| record.version);
                entries.push(CatalogEntry::new(name, Some(base_version)));
                new_names.insert(name);
            }
            records.extend(latest);
            NextStep::Continue
        };
        window.run_calls(calls, add_read).await;
        self.vault.cache_records(&records)?;
        if !entries.is_empty() {
            // An entry whose record cannot be created would stay in the catalog.
            let absent_count =
                entries.iter().filter(|it| it.base_version.is_some_and(|it| it.sequence() == 0));
            self.vault.check_token_balance(absent_count.count() as u64)?;
            Box::pin(self.vault.as_catalog().add_catalog_entries(&entries)).await?;
        }
        Ok(new_names)
    }
}

/// Returns the normalized name and the content, or `None` if the file needs a root.
async fn read_small_file(
    (name, path): &(String, PathBuf),
    options: &PutOptions,
) -> Result<Option<(String, Vec<u8>)>, VaultError> {
    let name = normalize_name(name)?;
    let mut source = UploadSource::open_path(path, options.is_excluded.clone()).await?;
    Ok(source.read_inline_content().await?.map(|content| (name, content.to_vec())))
}
