//! Checks the path of a download, and fills an existing directory that a rename cannot replace.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tiwa_crypto::hash::hash_value;
use tiwa_fs::{TEMPORARY_PREFIX, sync_path, write_private_file};
use walkdir::WalkDir;

use super::{Content, download::Body, extraction::INCOMPLETE_PREFIX};

const MARKER_TEXT: &str = "This directory is INCOMPLETE. Repeat the download to complete it.\n";

/// Returns the name of the file that is in a directory while it gets the entries of `content`.
pub fn format_marker_name(content: &Content) -> String {
    let digest = match &content.body {
        Body::Chunked(root) => Some(root.get_digest()),
        Body::Inline(_) => None,
    };
    format!("{INCOMPLETE_PREFIX}{:016x}.txt", hash_value("tiwa/1/move-marker", &digest).to_u64())
}

/// Returns the absolute form of `path`, unless the final rename of `content` would fail.
pub fn check_destination(path: &Path, content: &Content) -> io::Result<PathBuf> {
    if path.components().as_path().is_symlink() && !path.exists() {
        // A rename would replace the link, and leave the plaintext outside its target's volume.
        let message = "it is a symbolic link whose target is missing; its disk may be unmounted";
        Err(io::Error::new(ErrorKind::NotFound, message))
    } else if content.is_directory && !is_usable_directory(path, &format_marker_name(content)) {
        let message = "it exists; a directory needs a new path or an empty directory";
        Err(io::Error::new(ErrorKind::AlreadyExists, message))
    } else if !content.is_directory && (path.is_dir() || path.to_string_lossy().ends_with('/')) {
        Err(io::Error::new(ErrorKind::IsADirectory, "the path must name a file"))
    } else {
        std::path::absolute(path)
    }
}

/// Whether `path` is absent or empty, apart from what an earlier attempt has left in it.
fn is_usable_directory(path: &Path, marker_name: &str) -> bool {
    let is_kept = is_irreplaceable_directory(path);
    let is_leftover = |entry: fs::DirEntry| {
        let has_prefix = |prefix| entry.file_name().to_string_lossy().starts_with(prefix);
        is_kept && (has_prefix(TEMPORARY_PREFIX) || has_prefix(INCOMPLETE_PREFIX))
    };
    path.symlink_metadata().is_err()
        || path.read_dir().is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(is_leftover)))
        || (is_kept && path.join(marker_name).is_file())
}

/// Whether `path` is a mount point, a link to a directory, the working directory or partly filled by
/// [`move_entries`]. Its parent may be on another volume, and a rename over it would fail or leave the
/// caller in a deleted directory.
pub fn is_irreplaceable_directory(path: &Path) -> bool {
    let get_inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let get_device = |path: &Path| get_inode(path).map(|(device, _)| device);
    // A bind mount has its parent's device. No rename of `.` succeeds, but Linux first compares the mounts.
    let is_other_mount = || {
        let result = fs::rename(path.join("."), path.join("../."));
        result.is_err_and(|error| error.kind() == ErrorKind::CrossesDevices)
    };
    let is_marker = |entry: fs::DirEntry| {
        entry.file_name().to_string_lossy().starts_with(INCOMPLETE_PREFIX) && entry.path().is_file()
    };
    path.is_dir()
        && (path.components().as_path().is_symlink()
            || get_device(path) != path.parent().and_then(get_device)
            || get_inode(path) == get_inode(Path::new("."))
            || is_other_mount()
            || path.read_dir().is_ok_and(|entries| entries.flatten().any(is_marker)))
}

/// Moves the entries of `source` into `directory`, which has the file `marker_name` meanwhile. It skips
/// those that an earlier call has moved, and fails if one of their names has other content.
pub fn move_entries(source: &Path, directory: &Path, marker_name: &str) -> io::Result<()> {
    let mut renames = Vec::new();
    for entry in source.read_dir()? {
        let entry = entry?;
        let (path, target) = (entry.path(), directory.join(entry.file_name()));
        if target.symlink_metadata().is_err() {
            renames.push((path, target));
        } else if !has_copy(&path, &target).unwrap_or(false) {
            let message = format!("{target:?} exists with other content");
            return Err(io::Error::new(ErrorKind::AlreadyExists, message));
        }
    }
    let marker_path = directory.join(marker_name);
    write_private_file(&marker_path, MARKER_TEXT.as_bytes())?;
    renames.iter().try_for_each(|(path, target)| fs::rename(path, target))?;
    sync_path(directory)?;
    fs::remove_file(marker_path)?;
    sync_path(directory)
}

/// Whether `target` has every directory and file of `source`, with the same content.
fn has_copy(source: &Path, target: &Path) -> io::Result<bool> {
    let hash_file = |path: &Path| {
        io::Result::Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
    };
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let mut copy = target.to_owned();
        copy.extend(entry.path().strip_prefix(source).map_err(io::Error::other)?);
        if copy.symlink_metadata()?.file_type() != entry.file_type()
            || (entry.file_type().is_file() && hash_file(&copy)? != hash_file(entry.path())?)
        {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_move_is_completed_unless_a_moved_file_has_changed() {
        let [source, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (source, directory, marker_name) =
            (source.path(), directory.path(), "incomplete-1.txt");
        for root in [source, directory] {
            fs::create_dir(root.join("moved")).unwrap();
            fs::write(root.join("moved/notes"), "first").unwrap();
            fs::write(root.join("memo"), "second").unwrap();
        }
        fs::write(source.join("remaining"), "third").unwrap();
        assert!(!is_usable_directory(directory, marker_name));
        fs::write(directory.join(marker_name), "").unwrap();
        assert!(is_usable_directory(directory, marker_name));
        assert!(!is_usable_directory(directory, "incomplete-2.txt"));

        fs::write(directory.join("moved/notes"), "edited").unwrap();
        let error = move_entries(source, directory, marker_name).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::AlreadyExists);
        fs::write(directory.join("moved/notes"), "first").unwrap();
        move_entries(source, directory, marker_name).unwrap();
        assert_eq!(fs::read(directory.join("remaining")).unwrap(), b"third");
        assert_eq!(directory.read_dir().unwrap().count(), 3);
    }
}
