//! Bounded reads and durable writes of the small files beside a peer's configuration.

use std::{
    fs::{File, OpenOptions},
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

/// Reads a UTF-8 file of at most [`MAX_NETWORK_FILE_BYTES`].
pub fn read_text_file(path: &Path) -> Result<String, PeerError> {
    let text = File::open(path)
        .and_then(|file| std::io::read_to_string(file.take(MAX_NETWORK_FILE_BYTES as u64 + 1)))
        .map_err(PeerError::for_file(path))?;
    if text.len() > MAX_NETWORK_FILE_BYTES {
        return Err(PeerError::for_file(path)(format!(
            "it exceeds {MAX_NETWORK_FILE_BYTES} bytes"
        )));
    }
    Ok(text)
}

/// Creates a file with mode 0600. It fails if `path` exists.
pub fn create_private_file(path: &Path, content: &[u8]) -> Result<(), PeerError> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| file.write_all(content).and_then(|()| file.sync_all()))
        .and_then(|()| tiwa_fs::sync_ancestors(path))
        .map_err(PeerError::for_file(path))
}

/// Creates or atomically replaces a file that holds no secret.
pub(crate) fn replace_file(path: &Path, text: &str) -> Result<(), PeerError> {
    tiwa_fs::write_public_file(path, text.as_bytes()).map_err(PeerError::for_file(path))
}
