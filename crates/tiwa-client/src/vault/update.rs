//! Brings an existing copy of a directory up to date, and keeps the changes that only the copy has.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use tiwa_crypto::aead::TAG_BYTES;
use tiwa_fs::{TEMPORARY_PREFIX, sync_path};

use super::{
    Content, PathFilter, ProgressCallback, Vault, VaultError,
    listing::resolve_paths,
    restoration::{Restorer, add_path, set_modification_time, sync_tree},
    source::{SourceEntry, list_directory, run_blocking},
    staging::StagingDirectory,
    tree::{
        keys::{MAX_BLOB_BYTES, TreeKeys},
        manifest::{Blob, Entry, EntryKind},
        merge::Baseline,
    },
};

/// What [`Vault::update_copy`] has done. Each path is relative to the copy.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct CopyUpdate {
    /// The entries that it has created or replaced.
    pub written_paths: Vec<String>,
    /// The entries that it has removed, because another device did.
    pub removed_paths: Vec<String>,
    /// The entries that still differ from the record, because only the copy has changed them.
    pub kept_paths: Vec<String>,
}

/// The arguments of [`Vault::update_copy`].
#[derive(Clone)]
pub struct UpdateOptions {
    /// Selects entries that stay as they are. See [`super::PutOptions::is_excluded`].
    pub is_excluded: PathFilter,
    /// If false, a copy that has changed is refused, so that the result equals the record.
    pub keeps_local_changes: bool,
    /// Whether the copy is saved as a stream, whose next save then merges only later changes.
    pub is_saved_as_stream: bool,
}

impl Default for UpdateOptions {
    fn default() -> Self {
        Self {
            is_excluded: Arc::new(|_| false),
            keeps_local_changes: true,
            is_saved_as_stream: false,
        }
    }
}

/// Changes with every write, rename or replacement of a file.
type FileState = (u64, u64, i64, i64);

/// The entries of a copy on disk, cut into blobs as a save would.
#[derive(Default)]
struct LocalCopy {
    entries: Vec<Entry>,
    /// The path and the offset of each blob, by its key.
    blob_locations: HashMap<[u8; 32], (PathBuf, u64)>,
    /// The state of each entry before it was read, by its relative path.
    states: HashMap<String, FileState>,
}

fn read_state(path: &Path) -> io::Result<Option<FileState>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(|it| Some((it.ino(), it.len(), it.ctime(), it.ctime_nsec()))),
    }
}

fn build_change_error() -> io::Error {
    io::Error::other("it changed during the update; repeat the command")
}

impl LocalCopy {
    fn scan_directory(
        directory: &Path,
        keys: &TreeKeys,
        is_excluded: PathFilter,
    ) -> Result<Self, VaultError> {
        let is_temporary = |path: &Path| path.to_string_lossy().starts_with(TEMPORARY_PREFIX);
        let mut copy = Self::default();
        for SourceEntry { path, mut kind, attributes } in
            list_directory(directory, &|path| is_temporary(path) || is_excluded(path))?
        {
            let (absolute_path, mut blobs) = (directory.join(&path), Vec::new());
            let state = read_state(&absolute_path).map_err(VaultError::for_path(&absolute_path))?;
            copy.states.extend(state.map(|state| (path.clone(), state)));
            if let EntryKind::File(size_bytes) = &mut kind {
                blobs = copy
                    .cut_file(&absolute_path, keys)
                    .map_err(VaultError::for_path(&absolute_path))?;
                *size_bytes = blobs.iter().map(Blob::get_content_bytes).sum();
            }
            let sealed_attributes = keys.seal_attributes(&path, &attributes);
            copy.entries.push(Entry { path, kind, sealed_attributes, blobs });
        }
        Ok(copy)
    }

    fn cut_file(&mut self, path: &Path, keys: &TreeKeys) -> io::Result<Vec<Blob>> {
        let (mut file, mut buffer, mut blobs, mut offset) =
            (File::open(path)?, Vec::new(), Vec::new(), 0);
        loop {
            file.by_ref().take((MAX_BLOB_BYTES - buffer.len()) as u64).read_to_end(&mut buffer)?;
            if buffer.is_empty() {
                return Ok(blobs);
            }
            let length = keys.find_boundary(&buffer);
            let key = keys.derive_blob_key(&buffer[..length]);
            self.blob_locations.insert(*key.expose_bytes(), (path.to_owned(), offset));
            let byte_count = (length + TAG_BYTES) as u32;
            blobs.push(Blob { pack_index: None, offset: 0, byte_count, key: Some(key) });
            buffer.drain(..length);
            offset += length as u64;
        }
    }

    fn find_blob(&self, blob: &Blob) -> Option<&(PathBuf, u64)> {
        self.blob_locations.get(blob.key.as_ref()?.expose_bytes())
    }

    /// Returns `None` unless the copy has `blob`.
    fn read_blob(&self, blob: &Blob, keys: &TreeKeys) -> Option<io::Result<Vec<u8>>> {
        let ((path, offset), key) = self.find_blob(blob).zip(blob.key.as_ref())?;
        let mut content = vec![0; blob.get_content_bytes() as usize];
        let result = File::open(path).and_then(|file| file.read_exact_at(&mut content, *offset));
        let is_intact = keys.derive_blob_key(&content).expose_bytes() == key.expose_bytes();
        let result = result.and(is_intact.then_some(content).ok_or_else(build_change_error));
        Some(result.map_err(add_path(path)))
    }

    /// Fails if the entry at `relative_path` was created or changed after the scan.
    fn check_entry(&self, directory: &Path, relative_path: &str) -> io::Result<()> {
        let path = directory.join(relative_path);
        match read_state(&path) {
            Ok(None) => Ok(()),
            // Its parent is a file that the update replaces.
            Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(()),
            Ok(state) if state.as_ref() == self.states.get(relative_path) => Ok(()),
            result => result.and(Err(build_change_error())).map_err(add_path(&path)),
        }
    }
}

/// Replaces `outdated` in `directory` with `saved`. The file of `saved[index]` is `staging/index`.
fn apply_changes(
    directory: &Path,
    staging: &Path,
    outdated: &[Entry],
    saved: &[Entry],
) -> io::Result<()> {
    let is_directory = |entry: &&Entry| entry.kind == EntryKind::Directory;
    let replaced_paths: HashSet<_> =
        saved.iter().filter(|it| !is_directory(it)).map(|it| &it.path).collect();
    for entry in outdated.iter().rev() {
        let path = directory.join(&entry.path);
        let result = match entry.kind {
            EntryKind::Directory => fs::remove_dir(&path),
            _ if replaced_paths.contains(&entry.path) => Ok(()),
            _ => fs::remove_file(&path),
        };
        // A directory stays while it has local files.
        let ignored_kinds = [ErrorKind::NotFound, ErrorKind::DirectoryNotEmpty];
        super::wipe::ignore_errors(result, &ignored_kinds).map_err(add_path(&path))?;
    }
    for (index, entry) in saved.iter().enumerate() {
        let path = directory.join(&entry.path);
        let parent = if is_directory(&entry) { &path } else { path.parent().unwrap_or(directory) };
        DirBuilder::new().recursive(true).mode(0o700).create(parent).map_err(add_path(parent))?;
        if !is_directory(&entry) {
            fs::rename(staging.join(index.to_string()), &path).map_err(add_path(&path))?;
        }
    }
    let paths =
        outdated.iter().chain(saved).flat_map(|entry| Path::new(&entry.path).ancestors().skip(1));
    let parents: HashSet<_> =
        paths.map(|path| directory.join(path)).filter(|it| it.is_dir()).collect();
    parents.iter().try_for_each(|parent| sync_path(parent))
}

impl Vault {
    /// Whether `directory` has entries, and this device has saved or downloaded it as `content`.
    pub fn is_known_copy(&self, content: &Content, directory: &Path) -> bool {
        let keys = self.derive_tree_keys(content).filter(|_| content.subtree.is_none());
        content.is_directory
            && directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
            && keys.is_some_and(|it| {
                self.state.load_baseline(it.derive_copy_id(Some(directory))).is_some()
            })
    }

    /// Applies to `directory` what has changed in `content`, a whole directory record of the owner's,
    /// since this device last saved or downloaded that copy. It downloads only the bytes that the copy
    /// lacks.
    ///
    /// It fails with [`VaultError::ConflictingPaths`], and changes nothing, if it would discard a local
    /// change. Each file is replaced atomically, and a repeat completes an interrupted call.
    pub async fn update_copy(
        &self,
        content: &Content,
        directory: &Path,
        UpdateOptions { is_excluded, keeps_local_changes, is_saved_as_stream }: UpdateOptions,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CopyUpdate, VaultError> {
        let keys = self
            .derive_tree_keys(content)
            .filter(|_| content.is_directory && content.subtree.is_none());
        let keys = Arc::new(keys.ok_or(VaultError::NotUpdatable)?);
        let directory = directory.canonicalize().map_err(VaultError::for_path(directory))?;
        let manifest = self.read_content_manifest(content).await?;
        let listing =
            Vec::from_iter(manifest.entries.iter().map(|it| it.kind.to_directory_entry(&it.path)));
        if resolve_paths(&listing, content.select_name_source(&directory))
            .is_none_or(|it| !it.renames.is_empty())
        {
            return Err(VaultError::NotUpdatable);
        }
        let scan = (directory.clone(), keys.clone(), is_excluded.clone());
        let copy =
            run_blocking(move || LocalCopy::scan_directory(&scan.0, &scan.1, scan.2)).await?;
        let copy_id = keys.derive_copy_id(Some(&directory));
        let baseline = self.state.load_baseline(copy_id);
        // An empty directory is a new copy, and not one whose files were all removed.
        let baseline = baseline
            .filter(|_| !copy.entries.is_empty())
            .unwrap_or_else(|| Baseline::new(&keys, &[]));
        let is_included = |entry: &Entry| {
            !Path::new(&entry.path)
                .ancestors()
                .any(|it| !it.as_os_str().is_empty() && is_excluded(it))
        };
        let (included, excluded): (Vec<_>, Vec<_>) =
            manifest.entries.iter().cloned().partition(is_included);
        let partial_baseline = baseline.apply_partial_update(&keys, &included, &excluded);
        let merged = baseline.merge_entries(&keys, &copy.entries, &included)?;
        let kept_paths = Vec::from_iter(merged.changed_paths.iter().map(|&path| path.to_owned()));
        if !keeps_local_changes && !kept_paths.is_empty() {
            return Err(VaultError::ChangedCopy(kept_paths));
        }
        let [saved, outdated] = [merged.saved, merged.outdated]
            .map(|entries| Vec::from_iter(entries.into_iter().cloned()));
        let written_paths = Vec::from_iter(saved.iter().map(|entry| entry.path.clone()));
        let written_set: HashSet<_> = written_paths.iter().collect();
        let removed_paths = outdated
            .iter()
            .map(|it| &it.path)
            .filter(|it| !written_set.contains(it))
            .cloned()
            .collect();

        let blobs =
            saved.iter().flat_map(|entry| &entry.blobs).filter(|it| copy.find_blob(it).is_none());
        let pack_indexes = blobs.filter_map(|blob| Some(blob.pack_index? as usize)).collect();
        let mut file = self
            .as_chunk_store()
            .open_partial_file(manifest.clone(), pack_indexes, &directory)
            .await?;
        if let Some(error) = self.as_chunk_store().fill_partial_file(&mut file, on_progress).await?
        {
            return Err(error);
        }
        let staging = StagingDirectory::create(&self.state.path, &directory);
        self.state.check_identity()?;
        let (staging, target) =
            (staging.map_err(VaultError::for_path(&directory))?, directory.clone());
        let restorer_keys = self.derive_tree_keys(content);
        let update = run_blocking(move || {
            let read_blob =
                |blob: &Blob| copy.read_blob(blob, &keys).unwrap_or_else(|| file.read_blob(blob));
            let mut restorer = Restorer::new(restorer_keys, read_blob);
            for (index, entry) in
                saved.iter().enumerate().filter(|(_, it)| it.kind != EntryKind::Directory)
            {
                restorer.create_entry(Some(entry), &staging.path.join(index.to_string()))?;
            }
            sync_tree(&staging.path)?;
            for entry in outdated.iter().chain(&saved).filter(|it| it.kind != EntryKind::Directory)
            {
                copy.check_entry(&target, &entry.path)?;
            }
            apply_changes(&target, &staging.path, &outdated, &saved)?;
            for entry in saved.iter().filter(|entry| entry.kind == EntryKind::Directory) {
                set_modification_time(&target.join(&entry.path), &keys.open_attributes(entry));
            }
            fs::remove_file(&file.path)
        });
        update.await.map_err(VaultError::for_path(&directory))?;
        match partial_baseline {
            // The version stays unread, so the next save merges the excluded changes.
            Some(baseline) => self.state.store_baseline(copy_id, &baseline)?,
            None if is_saved_as_stream => {
                self.mark_downloaded(content, &[Some(&directory), None])?
            }
            None => self.mark_downloaded(content, &[Some(&directory)])?,
        }
        Ok(CopyUpdate { written_paths, removed_paths, kept_paths })
    }
}
