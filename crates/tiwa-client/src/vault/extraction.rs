//! Downloads content into a partial file, and decrypts it on its destination's file system.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use tiwa_crypto::hash::hash_value;
use tiwa_fs::{rename_durably, write_private_file};

use super::{
    Content, ProgressCallback, Vault, VaultError,
    download::Body,
    file_name::{LOST_LIST_FILE_NAME, NameSource, RENAME_LIST_FILE_NAME, Rename},
    listing::{ResolvedListing, resolve_paths},
    partial_file::PartialFile,
    restoration::{Restorer, add_path, sync_tree},
    source::run_blocking,
    staging::StagingDirectory,
    tree::{
        keys::TreeKeys,
        manifest::{Entry, Manifest},
    },
};

/// Starts the name of a directory with the intact files of an incomplete download.
pub const INCOMPLETE_PREFIX: &str = "incomplete-";

/// The absolute paths of one download.
pub struct OutputPaths<'a> {
    pub destination: &'a Path,
    pub staging_parent: &'a Path,
    /// Selects the partial file instead of `destination`, if other contents can have that too.
    pub partial_key: Option<PathBuf>,
}

impl Vault {
    /// Writes `content` to a staging directory in `staging_parent`, under the file name of
    /// `destination`. Only if it is complete, `move_content` then gets its path and the
    /// changed names. If there are any, their list is beside that path. `reserve_entries` gets the
    /// number of a directory's entries before any is created.
    pub(super) async fn write_content<T>(
        &self,
        content: &Content,
        OutputPaths { destination, staging_parent, partial_key }: OutputPaths<'_>,
        on_progress: ProgressCallback<'_>,
        reserve_entries: impl FnOnce(usize) -> Result<(), VaultError>,
        move_content: impl FnOnce(&Path, Vec<Rename>) -> io::Result<T>,
    ) -> Result<T, VaultError> {
        let convert_error = |error| VaultError::for_path(destination)(error);
        let (parent, file_name) = (destination.parent().zip(destination.file_name()))
            .ok_or_else(|| convert_error(ErrorKind::InvalidInput.into()))?;
        let source = content.select_name_source(staging_parent);
        let create_staging = || {
            let result = StagingDirectory::create(&self.state.path, staging_parent);
            // A wipe that starts after this check finds the directory's link.
            self.state.check_identity()?;
            result.map_err(convert_error)
        };
        let root = match &content.body {
            Body::Inline(bytes) => {
                let staging = create_staging()?;
                let path = staging.path.join(file_name);
                let renames = content.list_renames(&[], source);
                let result = write_private_file(&path, bytes)
                    .and_then(|()| write_rename_list(&staging.path, &renames))
                    .and_then(|()| move_content(&path, renames));
                return result.map_err(convert_error);
            }
            Body::Chunked(root) => root,
        };
        let partial_key = partial_key.unwrap_or_else(|| parent.join(file_name));
        let manifest = self.read_content_manifest(content).await?;
        let mut listing = content
            .is_directory
            .then(|| resolve_entries(content, &manifest, source))
            .transpose()?;
        reserve_entries(listing.as_ref().map_or(0, |listing| listing.entries.len()))?;
        let pack_indexes = manifest.list_file_packs();
        let mut file = self
            .as_chunk_store()
            .open_partial_file(manifest.clone(), pack_indexes, &partial_key)
            .await?;
        if let Some(error) = self.as_chunk_store().fill_partial_file(&mut file, on_progress).await?
            && (!content.is_directory || self.is_superseded(content).await)
        {
            return Err(error);
        }
        let renames = listing.as_mut().map(|listing| std::mem::take(&mut listing.renames));
        let renames = content.list_renames(&renames.unwrap_or_default(), source);
        let lost_paths: Vec<_> =
            (listing.iter().flat_map(|listing| iter_entries(listing, &manifest)))
                .filter(|(_, entry)| !is_downloaded(*entry, &file))
                .map(|(path, _)| path.to_owned())
                .collect();
        // A retry that gains no file finds its earlier result, and makes no further copy.
        let result_id = (root.get_digest(), file_name.as_encoded_bytes(), &lost_paths);
        let result_id = hash_value("tiwa/1/incomplete-directory", &result_id).to_u64();
        let incomplete_directory =
            staging_parent.join(format!("{INCOMPLETE_PREFIX}{result_id:016x}"));
        if lost_paths.is_empty() || !incomplete_directory.exists() {
            let staging = create_staging()?;
            write_rename_list(&staging.path, &renames).map_err(convert_error)?;
            let (path, keys) = (staging.path.join(file_name), self.derive_tree_keys(content));
            let extraction = run_blocking(move || {
                extract_content(&file, &manifest, listing.as_ref(), keys, &path)?;
                sync_tree(&staging.path)?;
                Ok((staging, path, file))
            });
            let result = extraction.await;
            self.state.check_identity()?;
            let (staging, path, file) = result.map_err(|error: io::Error| match error.kind() {
                ErrorKind::InvalidData => VaultError::UnexpectedRecord,
                _ => convert_error(error),
            })?;
            if lost_paths.is_empty() {
                let output = move_content(&path, renames).map_err(convert_error)?;
                fs::remove_file(&file.path).map_err(VaultError::for_path(&file.path))?;
                return Ok(output);
            }
            let lines: String = lost_paths.iter().map(|path| format!("{path:?}\n")).collect();
            self.state.add_output_link(&incomplete_directory)?;
            write_private_file(&staging.path.join(LOST_LIST_FILE_NAME), lines.as_bytes())
                .and_then(|()| rename_durably(&staging.path, &incomplete_directory))
                .inspect_err(|_| self.state.remove_unused_output_link(&incomplete_directory))
                .map_err(VaultError::for_path(&incomplete_directory))?;
        } else {
            // An earlier release created it without a link.
            self.state.add_output_link(&incomplete_directory)?;
        }
        let path = incomplete_directory.join(file_name);
        Err(VaultError::IncompleteDirectory { path, lost_paths })
    }
}

fn write_rename_list(directory: &Path, renames: &[Rename]) -> io::Result<()> {
    if renames.is_empty() {
        return Ok(());
    }
    // Debug formatting would also escape the combining marks of many scripts.
    let format_line = |Rename { original_path, path }: &Rename| {
        format!("\"{}\" is saved as \"{path}\"\n", original_path.escape_debug())
    };
    let lines: String = renames.iter().map(format_line).collect();
    write_private_file(&directory.join(RENAME_LIST_FILE_NAME), lines.as_bytes())
}

/// Assigns each entry of the directory `content` its path on disk.
fn resolve_entries(
    content: &Content,
    manifest: &Manifest,
    source: NameSource,
) -> Result<ResolvedListing, VaultError> {
    let convert_entry =
        |entry: &Entry| entry.kind.to_directory_entry(content.get_relative_path(entry));
    let entries = Vec::from_iter(manifest.entries.iter().map(convert_entry));
    resolve_paths(&entries, source).ok_or(VaultError::UnexpectedRecord)
}

/// Pairs each path of `listing` with its entry, which an implied parent lacks.
fn iter_entries<'a>(
    listing: &'a ResolvedListing,
    manifest: &'a Manifest,
) -> impl Iterator<Item = (&'a str, Option<&'a Entry>)> {
    let entries = listing.original_indexes.iter().map(|index| Some(&manifest.entries[(*index)?]));
    listing.entries.iter().map(|entry| entry.path.as_str()).zip(entries)
}

fn is_downloaded(entry: Option<&Entry>, file: &PartialFile) -> bool {
    entry.is_none_or(|entry| entry.blobs.iter().all(|blob| file.has_blob(blob)))
}

/// Creates the file `path`, or with a `listing` the directory, without the files that lack a chunk.
fn extract_content(
    file: &PartialFile,
    manifest: &Manifest,
    listing: Option<&ResolvedListing>,
    keys: Option<TreeKeys>,
    path: &Path,
) -> io::Result<()> {
    let mut restorer = Restorer::new(keys, |blob| file.read_blob(blob));
    let Some(listing) = listing else {
        return restorer.create_entry(manifest.entries.first(), path);
    };
    restorer.create_entry(None, path)?;
    for (relative_path, entry) in iter_entries(listing, manifest) {
        if is_downloaded(entry, file) {
            let result = restorer.create_entry(entry, &path.join(relative_path));
            result.map_err(add_path(relative_path.as_ref()))?;
        }
    }
    restorer.set_directory_times();
    Ok(())
}
