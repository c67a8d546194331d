//! Writes collected releases to disk. The sender controls one file name and nothing else.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
};

use crate::{CollectedRelease, OpenedEnvelope, vault::write_private_file};

/// Leaves room for any file system's own encoding.
const MAX_FILE_NAME_BYTES: usize = 200;

impl OpenedEnvelope {
    /// Returns the name of the release's subdirectory: 128 bits of its hash, in hexadecimal.
    pub fn get_id(&self) -> String {
        format!("{:?}", self.hash)[..32].to_owned()
    }

    /// Creates that subdirectory of `output_directory` with the content of `collected`, atomically,
    /// and returns the file's path. It fails rather than replace a file.
    pub fn export_release(
        &self,
        collected: &CollectedRelease,
        output_directory: &Path,
    ) -> io::Result<PathBuf> {
        DirBuilder::new().recursive(true).mode(0o700).create(output_directory)?;
        let mut builder = tempfile::Builder::new();
        let temporary =
            builder.permissions(Permissions::from_mode(0o700)).tempdir_in(output_directory)?;
        let file_name = sanitize_file_name(&collected.plaintext.name);
        write_private_file(&temporary.path().join(&file_name), &collected.plaintext.content)?;
        let subdirectory = output_directory.join(self.get_id());
        fs::rename(temporary.path(), &subdirectory)?;
        File::open(output_directory)?.sync_all()?;
        Ok(subdirectory.join(file_name))
    }
}

/// Returns one path component that is not hidden, not an option and inert in a shell.
fn sanitize_file_name(name: &str) -> String {
    let replace_unsafe = |(position, character): (usize, char)| {
        let is_mark = unicode_normalization::char::is_combining_mark(character);
        let is_safe = character.is_alphanumeric()
            || (position > 0 && (is_mark || " .,-+".contains(character)));
        if is_safe { character } else { '_' }
    };
    // The end is kept, because it has the extension.
    let start = name.ceil_char_boundary(name.len().saturating_sub(MAX_FILE_NAME_BYTES));
    let file_name: String = name[start..].chars().enumerate().map(replace_unsafe).collect();
    if file_name.is_empty() { "_".to_owned() } else { file_name }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        ] {
            assert_eq!(sanitize_file_name(name), expected);
        }
        let long_name = "\u{e9}".repeat(125) + "x.pdf";
        assert_eq!(sanitize_file_name(&long_name), "\u{e9}".repeat(97) + "x.pdf");
    }
}
