//! Creates the files of a manifest on disk, with the attributes that their owner saved.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, OpenOptionsExt, symlink},
    },
    path::{Path, PathBuf},
};

use nix::{
    fcntl::AT_FDCWD,
    sys::{
        stat::{UtimensatFlags, utimensat},
        time::TimeSpec,
    },
};
use tiwa_fs::{sync_path, write_private_file};
use walkdir::WalkDir;

use super::tree::{
    keys::TreeKeys,
    manifest::{Attributes, Blob, Entry, EntryKind},
};

/// A file with holes gets none for a shorter run of zeros.
const HOLE_BYTES: usize = 4096;
/// A file system commits concurrent syncs together.
const SYNC_THREAD_COUNT: usize = 16;

/// Creates entries in new directories, which no other program writes.
pub struct Restorer<ReadBlob> {
    /// `None` for a recipient, who gets no attributes and no symbolic links.
    keys: Option<TreeKeys>,
    read_blob: ReadBlob,
    /// The first path of each group of hard links with equal content.
    linked_paths: HashMap<(u64, Vec<u8>), PathBuf>,
    /// They are set last, because a new entry changes the time of its directory.
    directory_times: Vec<(PathBuf, Attributes)>,
}

pub fn add_path(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{path:?}: {error}"))
}

/// It ignores errors, since some file systems keep no times.
pub fn set_modification_time(path: &Path, attributes: &Attributes) {
    if let Some((seconds, nanoseconds)) = attributes.modified_at {
        let time = TimeSpec::new(seconds, nanoseconds.into());
        let _ = utimensat(
            AT_FDCWD,
            path,
            &TimeSpec::UTIME_OMIT,
            &time,
            UtimensatFlags::NoFollowSymlink,
        );
    }
}

/// Makes `directory` and everything below it durable.
pub fn sync_tree(directory: &Path) -> io::Result<()> {
    let mut entries = WalkDir::new(directory).into_iter().collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| !entry.path_is_symlink());
    std::thread::scope(|scope| {
        let spawn_thread = |entries| {
            scope.spawn(move || {
                <[walkdir::DirEntry]>::iter(entries).try_for_each(|it| sync_path(it.path()))
            })
        };
        let threads: Vec<_> =
            entries.chunks(entries.len().div_ceil(SYNC_THREAD_COUNT)).map(spawn_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}

impl<ReadBlob: FnMut(&Blob) -> io::Result<Vec<u8>>> Restorer<ReadBlob> {
    pub fn new(keys: Option<TreeKeys>, read_blob: ReadBlob) -> Self {
        Self { keys, read_blob, linked_paths: HashMap::new(), directory_times: Vec::new() }
    }

    /// Creates `entry` at `path`. `None` stands for a directory without attributes.
    pub fn create_entry(&mut self, entry: Option<&Entry>, path: &Path) -> io::Result<()> {
        let attributes = self.keys.as_ref().zip(entry).map(|(keys, it)| keys.open_attributes(it));
        let attributes = attributes.unwrap_or_default();
        match entry.filter(|entry| entry.kind != EntryKind::Directory) {
            None => {
                self.directory_times.push((path.to_owned(), attributes));
                return DirBuilder::new().mode(0o700).create(path);
            }
            Some(Entry { kind: EntryKind::SymbolicLink, .. }) => {
                let Some(target) = &attributes.link_target else { return Ok(()) };
                match symlink(OsStr::from_bytes(target), path) {
                    // FAT and exFAT have no links, so the target becomes a file's content.
                    Err(error)
                        if matches!(
                            error.kind(),
                            ErrorKind::PermissionDenied | ErrorKind::Unsupported
                        ) =>
                    {
                        write_private_file(path, target)?
                    }
                    result => result?,
                }
            }
            Some(entry) => self.create_file(entry, &attributes, path)?,
        }
        set_modification_time(path, &attributes);
        Ok(())
    }

    pub fn set_directory_times(self) {
        self.directory_times.iter().for_each(|(path, it)| set_modification_time(path, it));
    }

    fn create_file(
        &mut self,
        entry: &Entry,
        attributes: &Attributes,
        path: &Path,
    ) -> io::Result<()> {
        if let Some(link_group) = attributes.link_group {
            let keys =
                entry.blobs.iter().flat_map(|blob| &blob.key).flat_map(|it| *it.expose_bytes());
            let first_path =
                self.linked_paths.entry((link_group, keys.collect())).or_insert(path.into());
            if first_path != path && fs::hard_link(first_path, path).is_ok() {
                return Ok(());
            }
        }
        let mode = if attributes.is_executable { 0o700 } else { 0o600 };
        let file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        let mut offset = 0;
        for blob in &entry.blobs {
            let content = (self.read_blob)(blob)?;
            for block in content.chunks(if attributes.has_holes { HOLE_BYTES } else { usize::MAX })
            {
                if !attributes.has_holes || block.iter().any(|&byte| byte != 0) {
                    file.write_all_at(block, offset)?;
                }
                offset += block.len() as u64;
            }
        }
        if attributes.has_holes { file.set_len(offset) } else { Ok(()) }
    }
}
