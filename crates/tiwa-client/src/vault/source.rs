//! Reads files and directories as byte streams, without blocking the runtime.

use std::{
    collections::HashMap,
    fs::{File, Metadata},
    io::{self, Read, Seek},
    os::unix::{ffi::OsStringExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use futures_util::{Stream, TryStreamExt, stream};
use tiwa_crypto::hash::hash_value;
use walkdir::WalkDir;

use super::{
    VaultError,
    listing::MAX_ENTRY_COUNT,
    restoration::add_path,
    root::CHUNK_BYTES,
    tree::manifest::{Attributes, EntryKind},
};

const CHANGED_FILE_MESSAGE: &str = "the file changed during the upload, so nothing was saved; \
                                    stop the program that writes it, or save a copy";

/// Selects entries of a directory by their relative paths.
pub type PathFilter = Arc<dyn Fn(&Path) -> bool + Send + Sync>;

/// An entry of a directory on disk.
pub struct SourceEntry {
    pub path: String,
    pub kind: EntryKind,
    pub attributes: Attributes,
}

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

/// Whether a file takes less space than its length.
pub fn has_holes(metadata: &Metadata) -> bool {
    metadata.is_file() && metadata.blocks().saturating_mul(512) < metadata.len()
}

/// Lists `directory` recursively, in name order. It fails rather than omit an entry that is not excluded.
pub fn list_directory(
    directory: &Path,
    is_excluded: &dyn Fn(&Path) -> bool,
) -> Result<Vec<SourceEntry>, VaultError> {
    let mut link_groups = HashMap::new();
    let convert_entry = |entry: walkdir::Result<walkdir::DirEntry>| {
        let convert_error = |error: walkdir::Error| VaultError::Stream(error.into());
        let entry = entry.map_err(convert_error)?;
        let metadata = entry.metadata().map_err(convert_error)?;
        let kind = (metadata.is_file().then_some(EntryKind::File(metadata.len())))
            .or(metadata.is_dir().then_some(EntryKind::Directory))
            .or(metadata.is_symlink().then_some(EntryKind::SymbolicLink));
        let path = entry.path().strip_prefix(directory).ok().and_then(Path::to_str);
        let (path, kind) =
            path.zip(kind).ok_or_else(|| VaultError::UnsupportedFile(entry.path().to_owned()))?;
        let link_target = metadata.is_symlink().then(|| entry.path().read_link()).transpose();
        let link_target = link_target.map_err(VaultError::for_path(entry.path()))?;
        // The first path stands for the inode, whose number differs in every copy.
        let link_group = (metadata.is_file() && metadata.nlink() > 1).then(|| {
            let new_group = || hash_value("tiwa/2/link-group", path).to_u64();
            *link_groups.entry((metadata.dev(), metadata.ino())).or_insert_with(new_group)
        });
        let attributes = Attributes {
            modified_at: Some((metadata.mtime(), metadata.mtime_nsec() as u32)),
            is_executable: metadata.is_file() && metadata.mode() & 0o100 != 0,
            has_holes: has_holes(&metadata),
            link_group,
            link_target: link_target.map(|target| target.into_os_string().into_vec()),
        };
        Ok(SourceEntry { path: path.to_owned(), kind, attributes })
    };
    let entries = WalkDir::new(directory).min_depth(1).sort_by_file_name().into_iter();
    let entries =
        entries.filter_entry(|it| !it.path().strip_prefix(directory).is_ok_and(is_excluded));
    // One entry above the limit makes the check of the entries fail.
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
    pub fn new(directory: &Path, entries: &[SourceEntry]) -> Self {
        let locate_file = |entry: &SourceEntry| match entry.kind {
            EntryKind::File(size_bytes) => Some((directory.join(&entry.path), size_bytes)),
            _ => None,
        };
        let files: Vec<_> = entries.iter().filter_map(locate_file).collect();
        Self { files: files.into_iter(), current: None }
    }
}

impl Read for DirectoryReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !buffer.is_empty() {
            if let Some((path, file, unread_bytes)) = &mut self.current {
                let byte_count = file.read(buffer).map_err(add_path(path))?;
                if byte_count as u64 > *unread_bytes || (byte_count == 0 && *unread_bytes > 0) {
                    return Err(add_path(path)(io::Error::other(
                        "its size changed during the upload",
                    )));
                } else if byte_count > 0 {
                    *unread_bytes -= byte_count as u64;
                    return Ok(byte_count);
                }
            }
            let Some((path, size_bytes)) = self.files.next() else { break };
            let file = File::open(&path)
                .and_then(|file| ConsistentReader::new(file, &path))
                .map_err(add_path(&path))?;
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
    fn resized_file_and_special_file_are_errors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        for (name, content) in [("a", "first"), ("b", ""), ("c", "last")] {
            fs::write(path.join(name), content).unwrap();
        }
        let entries = list_directory(path, &|_| false).unwrap();
        let read_files = || io::read_to_string(DirectoryReader::new(path, &entries));
        assert_eq!(read_files().unwrap(), "firstlast");
        for content in ["fir", "first!"] {
            fs::write(path.join("a"), content).unwrap();
            assert!(read_files().unwrap_err().to_string().contains("size changed"));
        }
        nix::unistd::mkfifo(&path.join("pipe"), nix::sys::stat::Mode::S_IRWXU).unwrap();
        assert!(matches!(list_directory(path, &|_| false), Err(VaultError::UnsupportedFile(_))));
    }

    #[test]
    fn file_that_is_replaced_by_a_rename_between_reads_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let [path, temporary_path] = ["ledger", "temporary"].map(|it| directory.path().join(it));
        fs::write(&path, "AAAA").unwrap();
        let entries = list_directory(directory.path(), &|_| false).unwrap();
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
        let entries = list_directory(directory.path(), &|_| false).unwrap();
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
