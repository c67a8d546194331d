//! A peer's configuration file, and the files that it names.

use std::{
    fs::{self, File, OpenOptions},
    io::{Read, Write},
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
};
use tiwa_protocol::{
    directory::{Credential, MAX_NETWORK_FILE_BYTES, SignedGenesis},
    handoff::DEFAULT_REPAIR_BYTES_PER_S,
};

use crate::PeerError;

/// The content of `peer.toml`. Relative paths start at that file's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The network's `network.toml`.
    pub network_file: PathBuf,
    /// The peer's private seed.
    pub seed_file: PathBuf,
    /// Holds the peer's shares, pieces and copy of the directory.
    pub data_dir: PathBuf,
    /// Where the peer accepts connections. It also connects from this IP address, if specified.
    pub listen_address: SocketAddr,
    /// Where others connect, if that is not `listen_address`.
    pub advertised_address: Option<SocketAddr>,
    /// The most fragment bytes a second that the peer fetches for repair.
    #[serde(default = "get_default_repair_rate")]
    pub repair_bytes_per_s: u64,
    /// How much the peer writes to standard error.
    #[serde(default)]
    pub log_level: LogLevel,
    /// The partner group's permission to join. A genesis peer needs none.
    pub credential: Option<Credential>,
}

fn get_default_repair_rate() -> u64 {
    DEFAULT_REPAIR_BYTES_PER_S
}

/// Log verbosity. No level records a client, a circuit, a record or a request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    /// Faults only.
    Warn,
    /// Also start-up and lost links.
    #[default]
    Info,
    /// Also every attempt to open a link to another peer.
    Debug,
}

/// The format of the seed file.
#[derive(Serialize, Deserialize)]
enum EncodedSeed {
    V1(Secret),
}

impl PeerConfig {
    /// Reads the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, PeerError> {
        let config: Self =
            toml::from_str(&read_text_file(path)?).map_err(PeerError::for_file(path))?;
        Ok(config.resolve_paths(path))
    }

    /// Writes a new configuration file at `path`, and `seed` to its `seed_file`.
    pub fn create(&self, path: &Path, seed: &Secret) -> Result<(), PeerError> {
        let seed_file = self.clone().resolve_paths(path).seed_file;
        create_private_file(&seed_file, &encode(&EncodedSeed::V1(seed.clone())))?;
        create_private_file(
            path,
            toml::to_string(self).map_err(PeerError::for_file(path))?.as_bytes(),
        )
    }

    /// Returns the directory of the peer's shares and pieces.
    pub fn get_store_path(&self) -> PathBuf {
        self.data_dir.join("store")
    }

    /// Reads the peer's seed.
    pub fn read_seed(&self) -> Result<Secret, PeerError> {
        let bytes = fs::read(&self.seed_file).map_err(PeerError::for_file(&self.seed_file))?;
        let EncodedSeed::V1(seed) = decode(&bytes).map_err(PeerError::for_file(&self.seed_file))?;
        Ok(seed)
    }

    fn resolve_paths(mut self, config_path: &Path) -> Self {
        let base_directory = config_path.parent().unwrap_or(Path::new(""));
        for path in [&mut self.network_file, &mut self.seed_file, &mut self.data_dir] {
            *path = base_directory.join(&*path);
        }
        self
    }
}

/// Reads and parses a `network.toml`, without verifying it.
pub fn read_network_file(path: &Path) -> Result<SignedGenesis, PeerError> {
    SignedGenesis::from_toml(&read_text_file(path)?).map_err(PeerError::for_file(path))
}

/// Reads one byte past the largest accepted file at most.
fn read_text_file(path: &Path) -> Result<String, PeerError> {
    File::open(path)
        .and_then(|file| std::io::read_to_string(file.take(MAX_NETWORK_FILE_BYTES as u64 + 1)))
        .map_err(PeerError::for_file(path))
}

fn create_private_file(path: &Path, content: &[u8]) -> Result<(), PeerError> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| file.write_all(content).and_then(|()| file.sync_all()))
        .map_err(PeerError::for_file(path))
}
