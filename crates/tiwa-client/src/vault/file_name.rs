//! Converts the names in records to file names that are safe to create.

use std::path::Path;

use tiwa_fs::TEMPORARY_PREFIX;
use unicode_normalization::UnicodeNormalization;

/// The file name of a collected rehearsal. No name that a sender chooses is converted to it.
pub const REHEARSAL_FILE_NAME: &str = "(REHEARSAL).txt";
/// Is beside an incomplete directory, and lists the files that it lacks.
pub const LOST_LIST_FILE_NAME: &str = "(LOST FILES).txt";
/// Is beside a download in which a name was changed, and lists each [`Rename`].
pub const RENAME_LIST_FILE_NAME: &str = "(RENAMED FILES).txt";
const RESERVED_NAMES: [&str; 3] = [REHEARSAL_FILE_NAME, LOST_LIST_FILE_NAME, RENAME_LIST_FILE_NAME];
/// A shell prompt or an editor runs the commands that such a directory configures.
const REPOSITORY_NAMES: [&str; 2] = [".git", ".hg"];
/// The separator, and the characters that FAT, exFAT and NTFS refuse.
const UNPORTABLE_CHARACTERS: &str = "/\\:*?\"<>|";
pub const MAX_FILE_NAME_BYTES: usize = 255;

/// Who chose a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NameSource {
    /// A valid file name is kept.
    Owner,
    /// Like `Owner`, on a file system that refuses some characters and may ignore letter case.
    OwnerOnRestrictedVolume,
    /// A valid file name is kept if it is also safe.
    Sender,
}

/// A file or directory that was written under another name than it has in its record.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Rename {
    /// The relative path in the record. It may hold control characters.
    pub original_path: String,
    /// The relative path on disk.
    pub path: String,
}

/// Whether the file system of `directory` refuses names with [`UNPORTABLE_CHARACTERS`].
pub fn is_restricted_volume(directory: &Path) -> bool {
    let can_create_file = |suffix| {
        let mut builder = tempfile::Builder::new();
        builder.prefix(TEMPORARY_PREFIX).suffix(suffix).tempfile_in(directory).is_ok()
    };
    !can_create_file(UNPORTABLE_CHARACTERS.trim_start_matches('/')) && can_create_file("")
}

/// Converts the name of an entry inside a directory record to one path component.
pub fn convert_file_name(name: &str, source: NameSource) -> String {
    let is_valid = !matches!(name, "" | "." | "..")
        && !name.contains(['/', '\0'])
        && name.len() <= MAX_FILE_NAME_BYTES;
    match source {
        NameSource::Owner if is_valid => name.to_owned(),
        NameSource::OwnerOnRestrictedVolume if is_valid => name.replace(is_unportable, "_"),
        _ => sanitize_file_name(name),
    }
}

/// Converts the name of a record. It is created among the user's own files, so a sender's must be
/// neither hidden nor reserved.
pub fn convert_record_name(name: &str, source: NameSource) -> String {
    let mut file_name = convert_file_name(name, source);
    let is_reserved = RESERVED_NAMES.map(fold_file_name).contains(&fold_file_name(&file_name));
    if source == NameSource::Sender && (is_reserved || file_name.starts_with('.')) {
        file_name.replace_range(..1, "_");
    }
    file_name
}

/// Prefixes `file_name` with `number`, within the length limit.
pub fn number_file_name(file_name: &str, number: usize) -> String {
    let prefix = format!("{number}_");
    format!("{prefix}{}", truncate_start(file_name, MAX_FILE_NAME_BYTES - prefix.len()))
}

/// Removes what a file system may ignore: letter case, normalization, and trailing dots and spaces.
pub fn fold_file_name(name: &str) -> String {
    name.trim_end_matches(['.', ' ']).to_uppercase().to_lowercase().nfc().collect()
}

fn is_unportable(character: char) -> bool {
    character.is_control() || UNPORTABLE_CHARACTERS.contains(character)
}

fn sanitize_file_name(name: &str) -> String {
    let is_unsafe = |character: char| {
        // The ranges hold line separators, and bidirectional controls that can disguise a file type.
        matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
            || is_unportable(character)
    };
    let mut file_name = truncate_start(name, MAX_FILE_NAME_BYTES).replace(is_unsafe, "_");
    // A command that gets `*` would take a leading hyphen for an option.
    if matches!(file_name.as_str(), "" | "." | "..")
        || file_name.starts_with('-')
        || REPOSITORY_NAMES.contains(&fold_file_name(&file_name).as_str())
    {
        file_name.replace_range(..file_name.len().min(1), "_");
    }
    file_name
}

/// Keeps the end of `name`, because that has the extension.
fn truncate_start(name: &str, max_bytes: usize) -> &str {
    &name[name.ceil_char_boundary(name.len().saturating_sub(max_bytes))..]
}

#[cfg(test)]
mod tests {
    use super::{NameSource::Sender, *};

    #[test]
    fn safe_names_are_kept() {
        for name in [
            "receipt (2).pdf",
            "l'audience.txt",
            "R&D 40%.txt",
            "\u{646}\u{627}\u{645}\u{647}\u{200c}\u{647}\u{627}.txt",
            "\u{f56}\u{f7c}\u{f51}\u{f0b}\u{f61}\u{f72}\u{f42}.txt",
            "\u{1ecc}\u{300}r\u{1ecd} 2.txt",
            &"x".repeat(255),
        ] {
            assert_eq!(convert_record_name(name, Sender), name);
        }
        assert_eq!(convert_file_name(".gitignore", Sender), ".gitignore");
    }

    #[test]
    fn sender_chosen_name_becomes_one_visible_component() {
        for (name, expected) in [
            ("../../.ssh/authorized_keys", "_._.._.ssh_authorized_keys"),
            ("/etc/passwd", "_etc_passwd"),
            (".profile", "_profile"),
            ("..", "_."),
            ("", "_"),
            ("-rf 10:30\0\n\\", "_rf 10_30___"),
            ("a\u{202e}fdp.exe", "a_fdp.exe"),
            (REHEARSAL_FILE_NAME, "_REHEARSAL).txt"),
            ("(renamed files).TXT.", "_renamed files).TXT."),
        ] {
            assert_eq!(convert_record_name(name, Sender), expected);
        }
        assert_eq!(convert_file_name(".Git", Sender), "_Git");
        let long_name = convert_file_name(&("\u{e9}".repeat(200) + "xx.pdf"), Sender);
        assert_eq!(long_name, "\u{e9}".repeat(124) + "xx.pdf");
        assert_eq!(number_file_name(&long_name, 10), format!("10_{}", &long_name[2..]));
    }
}
