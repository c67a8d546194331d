//! File operations whose results survive a power failure.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{self, Path, PathBuf},
};

/// Starts the name of a temporary file, which a crash can leave beside its destination.
pub const TEMPORARY_PREFIX: &str = ".tiwa-temporary-";

/// Makes the content of a file, or the entries of a directory, durable. Some network and FUSE file
/// systems have no `fsync` for directories, which is not an error.
pub fn sync_path(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_all().or_else(|error| {
        let is_unsupported =
            matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported);
        if is_unsupported && file.metadata()?.is_dir() { Ok(()) } else { Err(error) }
    })
}

/// Makes the name `path` durable, and the names of its directories, which may also be new.
pub fn sync_ancestors(path: &Path) -> io::Result<()> {
    let parent = get_parent(path)?;
    for directory in parent.ancestors().skip(1) {
        // A higher directory may be unreadable.
        let _ = sync_path(directory);
    }
    sync_path(&parent)
}

/// Durably creates the directory `path` and its missing ancestors with mode 0700, unless it exists.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|directory| !directory.is_dir()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_path)
}

/// Renames `source`, and makes the name `destination` durable.
pub fn rename_durably(source: &Path, destination: &Path) -> io::Result<()> {
    fs::rename(source, destination)?;
    sync_path(&get_parent(destination)?)
}

/// Creates or replaces the file at `path`, atomically and durably, with mode 0600.
pub fn write_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file(path, content, 0o600)
}

/// Like [`write_private_file`], but only the umask restricts the mode.
pub fn write_public_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file(path, content, 0o666)
}

fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let directory = get_parent(path)?;
    let mut file = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(&directory)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_path(&directory)
}

fn get_parent(path: &Path) -> io::Result<PathBuf> {
    Ok(path::absolute(path)?.parent().ok_or(ErrorKind::IsADirectory)?.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn only_a_directory_may_lack_fsync() {
        sync_path(Path::new("/proc")).unwrap();
        assert!(sync_path(Path::new("/proc/version")).is_err());
    }

    #[test]
    fn replacement_is_private_and_leaves_no_temporary_file() {
        let root = tempfile::tempdir().unwrap();
        let [directory, path] = ["a/b", "a/file"].map(|name| root.path().join(name));
        create_private_directory(&directory).unwrap();
        write_public_file(&path, b"previous").unwrap();
        let previous = File::open(&path).unwrap();
        write_private_file(&path, b"next").unwrap();
        assert_eq!(io::read_to_string(previous).unwrap(), "previous");
        assert_eq!(fs::read(&path).unwrap(), b"next");
        let get_mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!([get_mode(&directory), get_mode(&path)], [0o700, 0o600]);

        assert!(write_private_file(&directory, b"next").is_err());
        assert_eq!(fs::read_dir(root.path().join("a")).unwrap().count(), 2);
    }
}
