//! Lists a saved directory, and opens one path of it without reading the rest.

use std::{os::unix::ffi::OsStringExt, path::PathBuf, sync::OnceLock};

use futures_util::future::OptionFuture;

use super::{
    Content, RecordInfo, Vault, VaultError,
    download::Body,
    listing::MAX_PATH_DEPTH,
    tree::manifest::{Entry, EntryKind, compare_with_subtree},
};

/// A file, subdirectory or symbolic link of a saved directory.
#[derive(Clone, PartialEq, Eq)]
pub struct EntryInfo {
    /// Relative to the record, with `/` between the components. It may hold control characters.
    pub path: String,
    /// The length of a file, and otherwise 0.
    pub size_bytes: u64,
    /// Whether it is a directory.
    pub is_directory: bool,
    /// Whether its owner may execute the file.
    pub is_executable: bool,
    /// The Unix time in seconds, if it was saved.
    pub modified_at_s: Option<i64>,
    /// Present for a symbolic link.
    pub link_target: Option<PathBuf>,
}

fn is_absent<T>(result: &Result<T, VaultError>) -> bool {
    matches!(result, Err(VaultError::NotFound | VaultError::InvalidNameLength(_)))
}

impl Vault {
    /// Like [`Self::open_record`]. If no record is named `name_and_path`, it opens the entry `PATH` of
    /// the directory `NAME` for the shortest such `NAME/PATH`. Reading that does not permit an overwrite.
    pub async fn open_path(
        &self,
        name_and_path: &str,
    ) -> Result<(RecordInfo, Content), VaultError> {
        let splits =
            name_and_path.match_indices('/').take(MAX_PATH_DEPTH).filter_map(|(index, _)| {
                let path = name_and_path[index + 1..].trim_end_matches('/');
                (index > 0 && !path.is_empty()).then_some((&name_and_path[..index], path))
            });
        let splits = Vec::from_iter(splits);
        let first_read = OptionFuture::from(splits.first().map(|(name, _)| self.open_record(name)));
        let (exact, mut first_result) =
            tokio::join!(Box::pin(self.open_record(name_and_path)), Box::pin(first_read));
        if splits.is_empty() || !is_absent(&exact) {
            return exact;
        }
        let mut error = VaultError::NotFound;
        for (name, path) in splits {
            let result = match first_result.take() {
                Some(result) => result,
                None => Box::pin(self.open_record(name)).await,
            };
            if is_absent(&result) {
                continue;
            }
            let (info, content) = result?;
            match Box::pin(self.open_entry(content, path)).await {
                Err(absence @ VaultError::PathNotFound(_)) => error = absence,
                result => return result.map(|content| (info, content)),
            }
        }
        Err(error)
    }

    /// Lists every entry below the directory `content`, or the file `content` itself.
    pub async fn list_entries(&self, content: &Content) -> Result<Vec<EntryInfo>, VaultError> {
        let keys = self.derive_tree_keys(content);
        let describe_entry = |entry: &Entry| {
            let attributes = keys.as_ref().map(|it| it.open_attributes(entry)).unwrap_or_default();
            EntryInfo {
                path: entry.path.clone(),
                size_bytes: entry.kind.get_size_bytes(),
                is_directory: entry.kind == EntryKind::Directory,
                is_executable: attributes.is_executable,
                modified_at_s: attributes.modified_at.map(|(seconds, _)| seconds),
                link_target: attributes
                    .link_target
                    .map(|it| std::ffi::OsString::from_vec(it).into()),
            }
        };
        if !content.is_directory && content.subtree.is_none() {
            let (path, kind) = (content.name.clone(), EntryKind::File(content.size_bytes));
            return Ok(vec![describe_entry(&Entry {
                path,
                kind,
                sealed_attributes: Vec::new(),
                blobs: Vec::new(),
            })]);
        }
        Ok(self.read_content_manifest(content).await?.entries.iter().map(describe_entry).collect())
    }

    /// Narrows the whole directory `content` to its entry `path`.
    pub async fn open_entry(&self, content: Content, path: &str) -> Result<Content, VaultError> {
        let absence = VaultError::PathNotFound(path.to_owned());
        let (Body::Chunked(root), true) = (&content.body, content.is_directory) else {
            return Err(absence);
        };
        let mut manifest = self
            .as_chunk_store()
            .read_manifest(root, Some(path), self.get_record_index(&content))
            .await?;
        manifest.entries.retain(|entry| compare_with_subtree(&entry.path, path).is_eq());
        if manifest.entries.is_empty() {
            return Err(absence);
        }
        let is_file = |entry: &Entry| entry.path == path && entry.kind != EntryKind::Directory;
        let is_directory = match manifest.entries.iter().position(is_file) {
            Some(entry_index) => {
                manifest.entries = vec![manifest.entries.swap_remove(entry_index)];
                false
            }
            None => {
                manifest.entries.retain(|entry| entry.path != path);
                true
            }
        };
        Ok(Content {
            name: path.rsplit('/').next().unwrap_or(path).to_owned(),
            size_bytes: manifest.sum_file_sizes(),
            is_directory,
            subtree: Some(path.to_owned()),
            manifest: OnceLock::from(std::sync::Arc::new(manifest)),
            ..content
        })
    }
}
