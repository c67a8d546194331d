//! Downloads content into a partial file, and decrypts it on its destination's file system.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use tiwa_crypto::hash::hash_value;
use tiwa_fs::{rename_durably, sync_path, write_private_file};

use super::{
    Content, DirectoryEntry, ProgressCallback, Vault, VaultError,
    download::Body,
    file_name::{LOST_LIST_FILE_NAME, NameSource, RENAME_LIST_FILE_NAME, Rename},
    listing::{ResolvedListing, decode_listing},
    partial_file::PartialFile,
    root::Root,
    source::run_blocking,
    staging::StagingDirectory,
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
        let mut file = self.open_partial_file(root, &partial_key).await?;
        let listing = self.download_content(content, source, root, &mut file, on_progress).await?;
        let (entries, renames) = listing.map(|listing| (listing.entries, listing.renames)).unzip();
        reserve_entries(entries.as_ref().map_or(0, Vec::len))?;
        let renames = content.list_renames(&renames.unwrap_or_default(), source);
        let lost_paths: Vec<_> = locate_entries(entries.as_deref().unwrap_or_default())
            .filter(|(_, range)| !file.has_range(range))
            .map(|(entry, _)| entry.path.clone())
            .collect();
        // A retry that gains no file finds its earlier result, and makes no further copy.
        let result_id = (root.compute_digest(), file_name.as_encoded_bytes(), &lost_paths);
        let result_id = hash_value("tiwa/1/incomplete-directory", &result_id).to_u64();
        let incomplete_directory =
            staging_parent.join(format!("{INCOMPLETE_PREFIX}{result_id:016x}"));
        if lost_paths.is_empty() || !incomplete_directory.exists() {
            let staging = create_staging()?;
            write_rename_list(&staging.path, &renames).map_err(convert_error)?;
            let (path, size_bytes) = (staging.path.join(file_name), root.size_bytes);
            let extraction = run_blocking(move || {
                match entries {
                    Some(entries) => extract_directory(&mut file, &entries, &path)?,
                    None => extract_file(&mut file, &(0..size_bytes), &path)?,
                }
                for entry in walkdir::WalkDir::new(&staging.path) {
                    sync_path(entry?.path())?;
                }
                Ok((staging, path, file))
            });
            let result = extraction.await;
            self.state.check_identity()?;
            let (staging, path, file) = result.map_err(convert_error)?;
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

    /// Fills `file`, and returns the entries of a directory. Only a directory may lack chunks.
    async fn download_content(
        &self,
        content: &Content,
        source: NameSource,
        root: &Root,
        file: &mut PartialFile,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Option<ResolvedListing>, VaultError> {
        let stream_range = 0..root.get_stream_bytes();
        let chunk_error = self.download_missing_chunks(file, &stream_range, on_progress).await?;
        if content.is_directory && (chunk_error.is_none() || !self.is_superseded(content).await) {
            for range in root.list_listing_ranges() {
                if range.start >= stream_range.end {
                    self.download_missing_chunks(file, &range, &|_| {}).await?;
                }
                if file.has_range(&range) {
                    let mut listing = Vec::new();
                    let result = file.copy_range(&range, &mut listing);
                    result.map_err(VaultError::for_path(&file.path))?;
                    return decode_listing(&listing, content.size_bytes, source).map(Some);
                }
            }
        }
        chunk_error.map_or(Ok(None), Err)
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

/// Pairs each entry with its range of the stream.
fn locate_entries(
    entries: &[DirectoryEntry],
) -> impl Iterator<Item = (&DirectoryEntry, Range<u64>)> {
    entries.iter().scan(0, |offset, entry| {
        let start = *offset;
        *offset += entry.size_bytes.unwrap_or(0);
        Some((entry, start..*offset))
    })
}

/// Creates the directory `path` from resolved `entries`, without the files that lack a chunk.
fn extract_directory(
    file: &mut PartialFile,
    entries: &[DirectoryEntry],
    path: &Path,
) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)?;
    for (entry, range) in locate_entries(entries) {
        if entry.size_bytes.is_none() {
            DirBuilder::new().mode(0o700).create(path.join(&entry.path))?;
        } else if file.has_range(&range) {
            extract_file(file, &range, &path.join(&entry.path))?;
        }
    }
    Ok(())
}

fn extract_file(file: &mut PartialFile, range: &Range<u64>, path: &Path) -> io::Result<()> {
    file.copy_range(range, File::options().write(true).create_new(true).mode(0o600).open(path)?)
}
