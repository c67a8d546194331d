//! Tells a store whose disk is not mounted from a new or a deleted one.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
};

use tiwa_storage::DiskStore;

use crate::{PeerError, files::replace_file, read_text_file};

/// The file beside the configuration that names the mount point of the store's last start.
const MOUNT_EXTENSION: &str = "mount";

/// Fails if the store is missing and its path now leads to another file system. The peer would
/// otherwise put shares there, and never erase those on the unmounted disk.
pub fn verify_store_is_mounted(config_path: &Path, store_path: &Path) -> Result<(), PeerError> {
    let record_path = config_path.with_extension(MOUNT_EXTENSION);
    let current = describe_mount_point(store_path)?;
    match read_text_file(&record_path) {
        Ok(recorded) if recorded != current && !DiskStore::exists(store_path) => {
            Err(PeerError::for_file(store_path)(format!(
                "the store was on the file system at {recorded}, and is missing from that at \
                 {current}; mount its disk, or delete {record_path:?} to start with an empty store"
            )))
        }
        _ => Ok(()),
    }
}

/// Applies [`verify_store_is_mounted`] at a start, and records the mount point for the next.
pub fn verify_store_location(config_path: &Path, store_path: &Path) -> Result<(), PeerError> {
    verify_store_is_mounted(config_path, store_path)?;
    let record_path = config_path.with_extension(MOUNT_EXTENSION);
    let (current, recorded) =
        (describe_mount_point(store_path)?, read_text_file(&record_path).ok());
    if recorded.is_some() && !DiskStore::exists(store_path) {
        tracing::warn!(
            ?store_path,
            "the store of the last start is missing; creating an empty one"
        );
    }
    if recorded.as_ref() != Some(&current)
        && let Err(error) = replace_file(&record_path, &current)
    {
        tracing::warn!(%error, "cannot record the mount point of the store");
    }
    Ok(())
}

fn describe_mount_point(path: &Path) -> Result<String, PeerError> {
    Ok(format!("{:?}", find_mount_point(path).map_err(PeerError::for_file(path))?))
}

/// Device numbers can change between boots, so a file system is named by its topmost directory.
fn find_mount_point(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    let existing = existing.ok_or(io::ErrorKind::NotFound)?;
    let device = fs::metadata(&existing)?.dev();
    let is_on_device = |ancestor: &&Path| fs::metadata(ancestor).is_ok_and(|it| it.dev() == device);
    Ok(existing.ancestors().take_while(is_on_device).last().unwrap_or(&existing).to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_store_is_refused_only_on_another_file_system() {
        let directory = tempfile::tempdir().unwrap();
        let [config_path, store_path] =
            ["peer.toml", "data/store"].map(|it| directory.path().join(it));
        for _ in 0..2 {
            verify_store_location(&config_path, &store_path).unwrap();
        }
        fs::write(config_path.with_extension(MOUNT_EXTENSION), r#""/mnt/unmounted""#).unwrap();
        let error = verify_store_location(&config_path, &store_path).unwrap_err();
        assert!(error.to_string().contains("/mnt/unmounted"), "{error}");
        // The volunteer has moved the store.
        drop(DiskStore::open(&store_path).unwrap());
        verify_store_location(&config_path, &store_path).unwrap();
    }
}
