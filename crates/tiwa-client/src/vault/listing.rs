//! The listing of a directory, and its conversion to paths that stay inside one directory.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::decode;

pub use super::file_name::NameSource;
use super::{
    VaultError,
    file_name::{Rename, convert_file_name, fold_file_name, number_file_name},
};

/// Most files and subdirectories of one directory record.
pub const MAX_ENTRY_COUNT: usize = 100_000;
pub const MAX_PATH_BYTES: usize = 1024;
pub const MAX_PATH_DEPTH: usize = 64;
/// Bounds an encoded listing, and the total length of its resolved paths.
pub const MAX_LISTING_BYTES: usize = 16 << 20;

/// A file or subdirectory of a directory record.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// Relative, with `/` between the components. Parent directories are implied.
    pub path: String,
    /// `None` for a directory.
    pub size_bytes: Option<u64>,
}

/// The entries of a directory as they are written to disk.
pub struct ResolvedListing {
    /// With unique relative paths, each after its parent. Files keep their order.
    pub entries: Vec<DirectoryEntry>,
    /// For each of `entries`, the index of the original entry. It is `None` for an implied parent.
    pub original_indexes: Vec<Option<usize>>,
    /// The entries whose last component was changed.
    pub renames: Vec<Rename>,
}

/// Assigns each entry an unused relative path.
#[derive(Default)]
struct PathResolver<'a> {
    entries: Vec<DirectoryEntry>,
    renames: Vec<Rename>,
    /// The index in `entries` of each directory, by its original path.
    directory_indexes: HashMap<&'a str, usize>,
    /// The parent's index and the name of each entry.
    used_names: HashSet<(Option<usize>, String)>,
    collision_count: usize,
    path_bytes: usize,
}

/// Returns the total length of the files, or `u64::MAX` if that overflows.
pub fn sum_file_sizes(entries: &[DirectoryEntry]) -> u64 {
    entries.iter().filter_map(|entry| entry.size_bytes).fold(0, u64::saturating_add)
}

/// Fails unless the owner and the recipients can both resolve `entries`.
pub fn check_entries(entries: &[DirectoryEntry]) -> Result<(), VaultError> {
    if let Some(entry) = entries.iter().find(|entry| is_too_long(&entry.path)) {
        return Err(VaultError::PathTooLong(entry.path.clone()));
    }
    let is_valid = entries.len() <= MAX_ENTRY_COUNT
        && resolve_paths(entries, NameSource::Owner).is_some()
        && resolve_paths(entries, NameSource::Sender).is_some();
    is_valid.then_some(()).ok_or(VaultError::ListingTooLarge)
}

/// Decodes the listing of a stream root, whose files have `size_bytes` in total.
pub fn decode_listing(listing: &[u8], size_bytes: u64) -> Result<Vec<DirectoryEntry>, VaultError> {
    // An entry of 2 encoded bytes takes 40 in memory, so the leading count is checked first.
    let entry_count = (1..=3).find_map(|length| decode::<usize>(listing.get(..length)?).ok());
    let entries = entry_count
        .filter(|&count| count <= MAX_ENTRY_COUNT)
        .and_then(|_| decode::<Vec<DirectoryEntry>>(listing).ok());
    entries.filter(|it| sum_file_sizes(it) == size_bytes).ok_or(VaultError::UnexpectedRecord)
}

fn is_too_long(path: &str) -> bool {
    path.len() > MAX_PATH_BYTES || path.split('/').count() > MAX_PATH_DEPTH
}

/// Returns `None` if a limit is exceeded.
pub fn resolve_paths(entries: &[DirectoryEntry], source: NameSource) -> Option<ResolvedListing> {
    let (mut resolver, mut original_indexes) = (PathResolver::default(), Vec::new());
    for (original_index, DirectoryEntry { path, size_bytes }) in entries.iter().enumerate() {
        if is_too_long(path) {
            return None;
        }
        let entry_index = resolver.add_entry(path, *size_bytes, source);
        if resolver.entries.len() > MAX_ENTRY_COUNT || resolver.path_bytes > MAX_LISTING_BYTES {
            return None;
        }
        original_indexes.resize(resolver.entries.len(), None);
        original_indexes[entry_index] = Some(original_index);
    }
    Some(ResolvedListing { entries: resolver.entries, original_indexes, renames: resolver.renames })
}

impl<'a> PathResolver<'a> {
    /// Adds the entry and its missing parents, and returns its index.
    fn add_entry(&mut self, path: &'a str, size_bytes: Option<u64>, source: NameSource) -> usize {
        if let (None, Some(&entry_index)) = (size_bytes, self.directory_indexes.get(path)) {
            return entry_index;
        }
        let (parent_index, original_name) = match path.rsplit_once('/') {
            Some((parent, name)) => (Some(self.add_entry(parent, None, source)), name),
            None => (None, path),
        };
        let converted_name = convert_file_name(original_name, source);
        let mut name = converted_name.clone();
        let fold_name = |name: &str| match source {
            NameSource::Owner => name.to_owned(),
            NameSource::OwnerOnRestrictedVolume | NameSource::Sender => fold_file_name(name),
        };
        while !self.used_names.insert((parent_index, fold_name(&name))) {
            self.collision_count += 1;
            name = number_file_name(&converted_name, self.collision_count);
        }
        let is_renamed = name != original_name;
        if let Some(parent_index) = parent_index {
            name = format!("{}/{name}", self.entries[parent_index].path);
        }
        if is_renamed {
            self.renames.push(Rename { original_path: path.to_owned(), path: name.clone() });
        }
        if size_bytes.is_none() {
            self.directory_indexes.insert(path, self.entries.len());
        }
        self.path_bytes += name.len();
        self.entries.push(DirectoryEntry { path: name, size_bytes });
        self.entries.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::encoding::encode;

    use super::*;

    fn resolve_files(paths: &[&str], source: NameSource) -> Result<Vec<String>, VaultError> {
        let build_entry =
            |path: &&str| DirectoryEntry { path: path.to_string(), size_bytes: Some(1) };
        let listing = encode(&paths.iter().map(build_entry).collect::<Vec<_>>());
        let entries = decode_listing(&listing, paths.len() as u64)?;
        let entries = resolve_paths(&entries, source).ok_or(VaultError::UnexpectedRecord)?.entries;
        Ok(entries.into_iter().map(|entry| entry.path).collect())
    }

    #[test]
    fn paths_are_relative_and_unique_and_follow_their_parents() {
        let paths = ["../a", "/b", "*c", "?C", "d", "d/e", "d"];
        let expected = ["_.", "_./a", "1__", "1__/b", "_c", "2__C", "d", "3_d", "3_d/e", "4_d"];
        assert_eq!(resolve_files(&paths, NameSource::Sender).unwrap(), expected);
        let expected = ["_.", "_./a", "_", "_/b", "*c", "?C", "d", "1_d", "1_d/e", "2_d"];
        assert_eq!(resolve_files(&paths, NameSource::Owner).unwrap(), expected);
    }

    #[test]
    fn restricted_volume_changes_only_the_names_that_it_cannot_hold() {
        let paths = ["10:30/a", "-b", ".git/C", ".git/c"];
        let expected = ["10_30", "10_30/a", "-b", ".git", ".git/C", ".git/1_c"];
        assert_eq!(resolve_files(&paths, NameSource::OwnerOnRestrictedVolume).unwrap(), expected);
    }

    #[test]
    fn listings_beyond_a_limit_are_rejected() {
        let deep_paths: Vec<_> =
            (0..2000).map(|index| index.to_string() + &"/a".repeat(60)).collect();
        for paths in [deep_paths, vec!["a/".repeat(64)], vec!["a".repeat(1025)]] {
            let paths: Vec<_> = paths.iter().map(String::as_str).collect();
            assert!(resolve_files(&paths, NameSource::Owner).is_err());
        }
        assert!(decode_listing(&encode::<[DirectoryEntry]>(&[]), 1).is_err());
    }
}
