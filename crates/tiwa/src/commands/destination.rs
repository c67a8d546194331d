//! Where `tiwa get` writes a record's content.

use std::{
    fs::File,
    io::{ErrorKind, IsTerminal, Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tiwa_client::{
    Vault,
    vault::{Content, ProgressCallback, Rename},
};
use tokio::sync::mpsc;

use super::{
    input::is_standard_stream,
    output::{escape_controls, print_progress},
    progress::create_progress_display,
};

pub enum Destination {
    StandardOutput,
    /// A device, a pipe or an inherited file descriptor, which a rename must not replace.
    Stream(File),
    /// A regular file or a directory, which is created atomically.
    Path(PathBuf),
}

impl Destination {
    /// Checks that `path` is writable, before the record is read.
    pub fn open(path: &Path) -> Result<Self> {
        if is_standard_stream(path) || path == Path::new("/dev/stdout") {
            return Ok(Self::StandardOutput);
        }
        let is_descriptor =
            ["/dev/stderr", "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
        if is_descriptor
            || path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir())
        {
            return Ok(Self::Stream(File::options().append(true).open(path)?));
        }
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        // The parent of a mount point need not be writable.
        let directory = if path.is_dir() { Some(path.as_path()) } else { path.parent() };
        tempfile::tempfile_in(directory.context("the path must name a file")?)?;
        Ok(Self::Path(path))
    }

    /// Downloads `content`. A reader that closes its pipe early, as `head` does, is no error, but
    /// the content then does not count as read.
    pub async fn write_content(self, vault: &Vault, content: &Content) -> Result<()> {
        let on_progress = create_progress_display("Downloading");
        let (is_terminal, stream): (_, Box<dyn Write + Send>) = match self {
            Self::Path(path) => {
                let renames = vault.save_content(content, &path, &on_progress).await?;
                drop(on_progress);
                for Rename { original_path, path } in renames {
                    print_progress(&format!(
                        "warning: the file system cannot hold {original_path:?}, which is saved as {path:?}"
                    ));
                }
                return Ok(());
            }
            Self::StandardOutput => (stdout().is_terminal(), Box::new(stdout())),
            Self::Stream(file) => (file.is_terminal(), Box::new(file)),
        };
        let (sender, receiver) = mpsc::channel(1);
        let writer =
            tokio::task::spawn_blocking(move || write_chunks(receiver, stream, is_terminal));
        let on_progress: ProgressCallback = if is_terminal { &|_| {} } else { &on_progress };
        let result = vault.send_content(content, sender, on_progress).await;
        match writer.await? {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            Err(error) => Err(error).context("cannot write the output"),
            Ok(()) => Ok(result.and_then(|()| vault.mark_seen(content))?),
        }
    }
}

fn write_chunks(
    mut chunks: mpsc::Receiver<Vec<u8>>,
    mut stream: impl Write,
    is_terminal: bool,
) -> std::io::Result<()> {
    let mut is_escaped = false;
    while let Some(chunk) = chunks.blocking_recv() {
        let text = is_terminal.then(|| format_for_terminal(&chunk).into_bytes());
        is_escaped |= text.as_ref().is_some_and(|text| *text != chunk);
        stream.write_all(&text.unwrap_or(chunk))?;
    }
    stream.flush()?;
    if is_escaped {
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
