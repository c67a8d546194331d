//! The listing of a directory, and its conversion to paths that stay inside one directory.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::VaultError;

/// Most files and subdirectories of one directory record.
pub const MAX_ENTRY_COUNT: usize = 100_000;
pub const MAX_PATH_BYTES: usize = 1024;
pub const MAX_PATH_DEPTH: usize = 64;
/// Bounds an encoded listing, and the total length of its resolved paths.
pub const MAX_LISTING_BYTES: usize = 16 << 20;
const MAX_FILE_NAME_BYTES: usize = 255;
/// Leaves room for a prefix and for any file system's own encoding.
const MAX_SANITIZED_NAME_BYTES: usize = 200;

/// A file or subdirectory of a directory record.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// Relative, with `/` between the components. Parent directories are implied.
    pub path: String,
    /// `None` for a directory.
    pub size_bytes: Option<u64>,
}

/// Who chose the names in a listing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NameSource {
    /// A valid file name is kept.
    Owner,
    /// Every name is sanitized.
    Sender,
}

/// Assigns each entry an unused relative path.
#[derive(Default)]
struct PathResolver<'a> {
    entries: Vec<DirectoryEntry>,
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

/// Fails unless the owner and the recipients can both decode the result.
pub fn encode_listing(entries: &[DirectoryEntry]) -> Result<Vec<u8>, VaultError> {
    let listing = encode(entries);
    let is_valid = listing.len() <= MAX_LISTING_BYTES
        && resolve_paths(entries, NameSource::Owner).is_some()
        && resolve_paths(entries, NameSource::Sender).is_some();
    is_valid.then_some(listing).ok_or(VaultError::ListingTooLarge)
}

/// Returns entries with unique relative paths, each after its parent. Files keep their order.
pub fn decode_listing(
    listing: &[u8],
    size_bytes: u64,
    source: NameSource,
) -> Result<Vec<DirectoryEntry>, VaultError> {
    // An entry of 2 encoded bytes takes 40 in memory, so the leading count is checked first.
    let entry_count = (1..=3).find_map(|length| decode::<usize>(listing.get(..length)?).ok());
    let entries = entry_count
        .filter(|&count| count <= MAX_ENTRY_COUNT)
        .and_then(|_| decode::<Vec<DirectoryEntry>>(listing).ok());
    let entries = entries.filter(|entries| sum_file_sizes(entries) == size_bytes);
    entries.and_then(|entries| resolve_paths(&entries, source)).ok_or(VaultError::UnexpectedRecord)
}

/// Returns `None` if a limit is exceeded.
fn resolve_paths(entries: &[DirectoryEntry], source: NameSource) -> Option<Vec<DirectoryEntry>> {
    let mut resolver = PathResolver::default();
    for DirectoryEntry { path, size_bytes } in entries {
        if path.len() > MAX_PATH_BYTES || path.split('/').count() > MAX_PATH_DEPTH {
            return None;
        }
        resolver.add_entry(path, *size_bytes, source);
        if resolver.entries.len() > MAX_ENTRY_COUNT || resolver.path_bytes > MAX_LISTING_BYTES {
            return None;
        }
    }
    Some(resolver.entries)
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
        let mut name = convert_file_name(original_name, source);
        // A recipient's file system may ignore letter case and normalization.
        let fold_name = |name: &str| match source {
            NameSource::Owner => name.to_owned(),
            NameSource::Sender => name.to_uppercase().to_lowercase().nfc().collect(),
        };
        while !self.used_names.insert((parent_index, fold_name(&name))) {
            self.collision_count += 1;
            name = format!("{}_{}", self.collision_count, sanitize_file_name(original_name));
        }
        if let Some(parent_index) = parent_index {
            name = format!("{}/{name}", self.entries[parent_index].path);
        }
        if size_bytes.is_none() {
            self.directory_indexes.insert(path, self.entries.len());
        }
        self.path_bytes += name.len();
        self.entries.push(DirectoryEntry { path: name, size_bytes });
        self.entries.len() - 1
    }
}

/// Returns one path component, whatever `name` holds.
pub fn convert_file_name(name: &str, source: NameSource) -> String {
    let is_valid = !matches!(name, "" | "." | "..")
        && !name.contains(['/', '\0'])
        && name.len() <= MAX_FILE_NAME_BYTES;
    if is_valid && source == NameSource::Owner { name.to_owned() } else { sanitize_file_name(name) }
}

/// Returns one path component that is not hidden, not an option and inert in a shell.
fn sanitize_file_name(name: &str) -> String {
    let replace_unsafe = |(position, character): (usize, char)| {
        let is_safe = character.is_alphanumeric()
            || (position > 0 && (is_combining_mark(character) || " .,-+".contains(character)));
        if is_safe { character } else { '_' }
    };
    // The end is kept, because it has the extension.
    let start = name.ceil_char_boundary(name.len().saturating_sub(MAX_SANITIZED_NAME_BYTES));
    let file_name: String = name[start..].chars().enumerate().map(replace_unsafe).collect();
    if file_name.is_empty() { "_".to_owned() } else { file_name }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_files(paths: &[&str], source: NameSource) -> Result<Vec<String>, VaultError> {
        let build_entry =
            |path: &&str| DirectoryEntry { path: path.to_string(), size_bytes: Some(1) };
        let listing = encode(&paths.iter().map(build_entry).collect::<Vec<_>>());
        let entries = decode_listing(&listing, paths.len() as u64, source)?;
        Ok(entries.into_iter().map(|entry| entry.path).collect())
    }

    #[test]
    fn sender_chosen_name_becomes_one_visible_component() {
        for (name, expected) in [
            ("\u{1ecc}\u{300}r\u{1ecd} 2.txt", "\u{1ecc}\u{300}r\u{1ecd} 2.txt"),
            ("../../.ssh/authorized_keys", "_._.._.ssh_authorized_keys"),
            ("/etc/passwd", "_etc_passwd"),
            ("..", "_."),
            ("", "_"),
            ("-rf $(id)\0\n\\", "_rf __id____"),
            ("a\u{202e}fdp.exe", "a_fdp.exe"),
            (crate::vault::REHEARSAL_FILE_NAME, "_REHEARSAL_.txt"),
        ] {
            assert_eq!(sanitize_file_name(name), expected);
        }
        let long_name = "\u{e9}".repeat(125) + "x.pdf";
        assert_eq!(sanitize_file_name(&long_name), "\u{e9}".repeat(97) + "x.pdf");
    }

    #[test]
    fn paths_are_relative_and_unique_and_follow_their_parents() {
        let paths = ["../a", "/b", ".c", "?C", "d", "d/e", "d"];
        let expected = ["_.", "_./a", "_", "_/b", "_c", "1__C", "d", "2_d", "2_d/e", "3_d"];
        assert_eq!(resolve_files(&paths, NameSource::Sender).unwrap(), expected);
        let expected = ["_.", "_./a", "_", "_/b", ".c", "?C", "d", "1_d", "1_d/e", "2_d"];
        assert_eq!(resolve_files(&paths, NameSource::Owner).unwrap(), expected);
    }

    #[test]
    fn listings_beyond_a_limit_are_rejected() {
        let deep_paths: Vec<_> =
            (0..2000).map(|index| index.to_string() + &"/a".repeat(60)).collect();
        for paths in [deep_paths, vec!["a/".repeat(64)], vec!["a".repeat(1025)]] {
            let paths: Vec<_> = paths.iter().map(String::as_str).collect();
            assert!(resolve_files(&paths, NameSource::Owner).is_err());
        }
        assert!(decode_listing(&encode_listing(&[]).unwrap(), 1, NameSource::Owner).is_err());
    }
}
