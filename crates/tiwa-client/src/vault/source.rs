//! Reads files and directories as byte streams, without blocking the runtime.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use futures_util::{Stream, TryStreamExt, stream};
use walkdir::WalkDir;

use super::{DirectoryEntry, VaultError, listing::MAX_ENTRY_COUNT, root::CHUNK_BYTES};

const CHANGED_FILE_MESSAGE: &str = "the file changed during the upload, so nothing was saved; \
                                    stop the program that writes it, or save a copy";

/// Reads a regular file, and fails at its end unless the bytes were one version of it, and no other
/// file has replaced it.
///
/// It reads the file a second time, because the modification time misses writes through a memory
/// map, and writes within the file system's time resolution.
pub struct ConsistentReader {
    file: File,
    path: PathBuf,
    modified_at: SystemTime,
    /// Of the bytes that were returned. `None` once they are verified.
    hasher: Option<blake3::Hasher>,
}

/// Concatenates files, and fails if one changes or does not have its listed length.
pub struct DirectoryReader {
    files: std::vec::IntoIter<(PathBuf, u64)>,
    /// The open file and the number of its unread bytes.
    current: Option<(PathBuf, ConsistentReader, u64)>,
}

/// Runs `task` on the runtime's threads for blocking calls.
pub async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(task).await.expect("file operations do not panic")
}

/// Adapts a blocking `reader` for [`super::Vault::put_stream`].
pub fn stream_reader(
    reader: impl Read + Send + 'static,
) -> impl Stream<Item = io::Result<Vec<u8>>> + Send {
    stream::try_unfold(reader, |mut reader| {
        run_blocking(move || {
            let mut bytes = Vec::with_capacity(CHUNK_BYTES);
            let byte_count = reader.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut bytes)?;
            Ok((byte_count > 0).then_some((bytes, reader)))
        })
    })
}

/// Adapts files that another program reads, for [`super::Vault::put_stream`]. `passes` has their
/// `size_bytes` bytes twice. The result has the first pass, and fails unless the second is equal.
pub fn verify_second_pass(
    passes: impl Stream<Item = io::Result<Vec<u8>>> + Send + Unpin,
    size_bytes: u64,
) -> impl Stream<Item = io::Result<Vec<u8>>> + Send {
    let hashers = Box::new([blake3::Hasher::new(), blake3::Hasher::new()]);
    stream::try_unfold((passes, hashers), move |(mut passes, mut hashers)| async move {
        let [first, second] = &mut *hashers;
        while let Some(mut bytes) = passes.try_next().await? {
            let first_length = (size_bytes - first.count()).min(bytes.len() as u64) as usize;
            second.update(&bytes[first_length..]);
            if first_length > 0 {
                bytes.truncate(first_length);
                first.update(&bytes);
                return Ok(Some((bytes, (passes, hashers))));
            }
        }
        let is_equal = second.count() == size_bytes && first.finalize() == second.finalize();
        if is_equal { Ok(None) } else { Err(io::Error::other(CHANGED_FILE_MESSAGE)) }
    })
}

/// Lists `directory` recursively, in name order. It fails rather than omit an entry.
pub fn list_directory(directory: &Path) -> Result<Vec<DirectoryEntry>, VaultError> {
    let convert_entry = |entry: walkdir::Result<walkdir::DirEntry>| {
        let convert_error = |error: walkdir::Error| VaultError::Stream(error.into());
        let entry = entry.map_err(convert_error)?;
        let metadata = entry.metadata().map_err(convert_error)?;
        let path = entry.path().strip_prefix(directory).ok().and_then(Path::to_str);
        let path = (path.filter(|_| metadata.is_file() || metadata.is_dir()))
            .ok_or_else(|| VaultError::UnsupportedFile(entry.path().to_owned()))?;
        let size_bytes = metadata.is_file().then_some(metadata.len());
        Ok(DirectoryEntry { path: path.to_owned(), size_bytes })
    };
    let entries = WalkDir::new(directory).min_depth(1).sort_by_file_name().into_iter();
    // One entry above the limit makes the encoding of the listing fail.
    entries.take(MAX_ENTRY_COUNT + 1).map(convert_entry).collect()
}

impl ConsistentReader {
    /// `file` was opened at `path`.
    pub fn new(file: File, path: &Path) -> io::Result<Self> {
        let (modified_at, path) = (file.metadata()?.modified()?, path.to_owned());
        Ok(Self { file, path, modified_at, hasher: Some(blake3::Hasher::new()) })
    }
}

impl Read for ConsistentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(hasher) = self.hasher.as_mut().filter(|_| !buffer.is_empty()) else {
            return Ok(0);
        };
        let byte_count = self.file.read(buffer)?;
        hasher.update(&buffer[..byte_count]);
        if byte_count == 0 {
            self.file.rewind()?;
            let second_pass = (&self.file).take(hasher.count() + 1);
            let metadata = self.file.metadata()?;
            // Many editors save by a rename. A file that is only deleted or moved has not changed.
            let is_replaced = (self.path.metadata())
                .is_ok_and(|it| (it.dev(), it.ino()) != (metadata.dev(), metadata.ino()));
            if is_replaced
                || blake3::Hasher::new().update_reader(second_pass)?.finalize() != hasher.finalize()
                || self.file.metadata()?.modified()? != self.modified_at
            {
                return Err(io::Error::other(CHANGED_FILE_MESSAGE));
            }
            self.hasher = None;
        }
        Ok(byte_count)
    }
}

impl DirectoryReader {
    pub fn new(directory: &Path, entries: &[DirectoryEntry]) -> Self {
        let locate_file =
            |entry: &DirectoryEntry| Some((directory.join(&entry.path), entry.size_bytes?));
        let files: Vec<_> = entries.iter().filter_map(locate_file).collect();
        Self { files: files.into_iter(), current: None }
    }
}

impl Read for DirectoryReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let add_path = |path: &Path, error: io::Error| {
            io::Error::new(error.kind(), format!("{path:?}: {error}"))
        };
        while !buffer.is_empty() {
            if let Some((path, file, unread_bytes)) = &mut self.current {
                let byte_count = file.read(buffer).map_err(|error| add_path(path, error))?;
                if byte_count as u64 > *unread_bytes || (byte_count == 0 && *unread_bytes > 0) {
                    return Err(add_path(
                        path,
                        io::Error::other("its size changed during the upload"),
                    ));
                } else if byte_count > 0 {
                    *unread_bytes -= byte_count as u64;
                    return Ok(byte_count);
                }
            }
            let Some((path, size_bytes)) = self.files.next() else { break };
            let file = File::open(&path)
                .and_then(|file| ConsistentReader::new(file, &path))
                .map_err(|error| add_path(&path, error))?;
            self.current = Some((path, file, size_bytes));
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn stream_fails_unless_its_second_pass_equals_the_first() {
        let verify_text = |text: &str, size_bytes| {
            let passes = stream::iter(text.as_bytes().chunks(3).map(|bytes| Ok(bytes.to_vec())));
            verify_second_pass(passes, size_bytes).try_concat().now_or_never().unwrap()
        };
        assert_eq!(verify_text("abcdabcd", 4).unwrap(), b"abcd");
        assert_eq!(verify_text("", 0).unwrap(), b"");
        for text in ["AABBBBBB", "abcd", "abcdabc", "abcdabcde", "abab", ""] {
            assert!(verify_text(text, 4).unwrap_err().to_string().contains("changed"), "{text}");
        }
    }

    #[test]
    fn resized_file_and_symbolic_link_are_errors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        for (name, content) in [("a", "first"), ("b", ""), ("c", "last")] {
            fs::write(path.join(name), content).unwrap();
        }
        let entries = list_directory(path).unwrap();
        let read_files = || io::read_to_string(DirectoryReader::new(path, &entries));
        assert_eq!(read_files().unwrap(), "firstlast");
        for content in ["fir", "first!"] {
            fs::write(path.join("a"), content).unwrap();
            assert!(read_files().unwrap_err().to_string().contains("size changed"));
        }
        std::os::unix::fs::symlink("a", path.join("link")).unwrap();
        assert!(matches!(list_directory(path), Err(VaultError::UnsupportedFile(_))));
    }

    #[test]
    fn file_that_is_replaced_by_a_rename_between_reads_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let [path, temporary_path] = ["ledger", "temporary"].map(|it| directory.path().join(it));
        fs::write(&path, "AAAA").unwrap();
        let entries = list_directory(directory.path()).unwrap();
        let mut reader = DirectoryReader::new(directory.path(), &entries);
        reader.read_exact(&mut [0; 2]).unwrap();
        fs::write(&temporary_path, "BBBB").unwrap();
        fs::rename(temporary_path, path).unwrap();
        assert!(io::read_to_string(reader).unwrap_err().to_string().contains("file changed"));
    }

    #[test]
    fn file_that_is_rewritten_between_reads_is_an_error_despite_its_size_and_time() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ledger");
        fs::write(&path, "AAAA").unwrap();
        let modified_at = path.metadata().unwrap().modified().unwrap();
        let entries = list_directory(directory.path()).unwrap();
        let mut readers: [Box<dyn Read>; 2] = [
            Box::new(ConsistentReader::new(File::open(&path).unwrap(), &path).unwrap()),
            Box::new(DirectoryReader::new(directory.path(), &entries)),
        ];
        readers.iter_mut().for_each(|reader| reader.read_exact(&mut [0; 2]).unwrap());
        fs::write(&path, "BBBB").unwrap();
        File::open(&path).unwrap().set_modified(modified_at).unwrap();
        for reader in readers {
            assert!(io::read_to_string(reader).unwrap_err().to_string().contains("file changed"));
        }
    }
}
