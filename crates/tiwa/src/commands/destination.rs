//! Where `tiwa get` writes a record's content.

use std::{
    fs::File,
    io::{IsTerminal, Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tiwa_client::vault::write_private_file;

use super::{
    input::is_standard_stream,
    output::{escape_controls, print_progress, write_stream},
};

pub enum Destination {
    StandardOutput,
    /// A device, a pipe or an inherited file descriptor, which a rename must not replace.
    Stream(File),
    /// A regular file, which is replaced atomically.
    RegularFile(PathBuf),
}

impl Destination {
    /// Checks that `path` is writable, before the record is read and counts as seen.
    pub fn open(path: &Path) -> Result<Self> {
        if is_standard_stream(path) || path == Path::new("/dev/stdout") {
            return Ok(Self::StandardOutput);
        }
        let is_descriptor =
            ["/dev/stderr", "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
        if is_descriptor || path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Ok(Self::Stream(File::options().append(true).open(path)?));
        }
        ensure!(!path.to_string_lossy().ends_with('/'), "the path must name a file");
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        tempfile::tempfile_in(path.parent().context("the path must name a file")?)?;
        Ok(Self::RegularFile(path))
    }

    pub fn write_content(self, content: &[u8]) -> std::io::Result<()> {
        match self {
            Self::StandardOutput => write_content_to_stream(stdout(), content),
            Self::Stream(file) => write_content_to_stream(file, content),
            Self::RegularFile(path) => write_private_file(&path, content),
        }
    }
}

fn write_content_to_stream(stream: impl Write + IsTerminal, content: &[u8]) -> std::io::Result<()> {
    if !stream.is_terminal() {
        return write_stream(stream, content);
    }
    let text = format_for_terminal(content);
    write_stream(stream, text.as_bytes())?;
    if text.as_bytes() != content {
        print_progress(
            "\nwarning: content was escaped for the terminal; -o FILE gives exact bytes",
        );
    }
    Ok(())
}

fn format_for_terminal(content: &[u8]) -> String {
    escape_controls(&String::from_utf8_lossy(content).replace("\r\n", "\n"), &['\n', '\t'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terminal_output_keeps_lines_and_escapes_other_controls() {
        let text = format_for_terminal(b"a\tb\r\n\x1b[2J\r\x9b");
        assert_eq!(text, "a\tb\n\\u001b[2J\\u000d\u{fffd}");
    }
}
