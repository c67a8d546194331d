//! Bounded reads and durable writes of the small files beside a peer's configuration.

use std::{
    fs::{self, File, OpenOptions},
    io::{Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use tiwa_protocol::directory::{MAX_NETWORK_FILE_BYTES, SignedGenesis};

use crate::PeerError;

/// Reads and parses a `network.toml`, without verifying it.
pub fn read_network_file(path: &Path) -> Result<SignedGenesis, PeerError> {
    SignedGenesis::from_toml(&read_text_file(path)?).map_err(PeerError::for_file(path))
}

/// Creates or atomically replaces a `network.toml`.
pub fn write_network_file(path: &Path, network: &SignedGenesis) -> Result<(), PeerError> {
    replace_file(path, &network.to_toml())
}

/// Reads a UTF-8 file, up to one byte past [`MAX_NETWORK_FILE_BYTES`].
pub fn read_text_file(path: &Path) -> Result<String, PeerError> {
    File::open(path)
        .and_then(|file| std::io::read_to_string(file.take(MAX_NETWORK_FILE_BYTES as u64 + 1)))
        .map_err(PeerError::for_file(path))
}

/// Creates a file with mode 0600. It fails if `path` exists.
pub fn create_private_file(path: &Path, content: &[u8]) -> Result<(), PeerError> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| file.write_all(content).and_then(|()| file.sync_all()))
        .and_then(|()| sync_ancestors(path))
        .map_err(PeerError::for_file(path))
}

/// Creates or atomically replaces a file that holds no secret.
pub(crate) fn replace_file(path: &Path, text: &str) -> Result<(), PeerError> {
    let temporary_path = path.with_added_extension("tmp");
    fs::write(&temporary_path, text)
        .and_then(|()| File::open(&temporary_path)?.sync_all())
        .and_then(|()| fs::rename(&temporary_path, path))
        .and_then(|()| sync_ancestors(path))
        .map_err(PeerError::for_file(path))
}

/// Makes the name `path` durable, which syncing the file does not. Its directories may also be new.
fn sync_ancestors(path: &Path) -> std::io::Result<()> {
    for (depth, directory) in std::path::absolute(path)?.ancestors().skip(1).enumerate() {
        let result = File::open(directory).and_then(|directory| directory.sync_all());
        // A higher directory may be unreadable, or on a file system without `fsync`.
        if depth == 0 {
            result?;
        }
    }
    Ok(())
}
