//! A peer's configuration file, and the files that it names.

use std::{
    fs,
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::{
    directory::{Credential, JoinTicket, PeerKeys},
    handoff::DEFAULT_REPAIR_BYTES_PER_S,
};
use tiwa_storage::MIN_DISK_CAP_BYTES;
use zeroize::Zeroizing;

use crate::{
    AdvertisedAddress, PeerError,
    config_template::{format_config, format_setting},
    files::{create_private_file, read_text_file, replace_file},
};

/// A smaller cap is a number whose unit was forgotten.
const MIN_CAP: ByteSize = ByteSize::mb(1);

/// The content of `peer.toml`. Relative paths start at that file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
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
    pub advertised_address: Option<AdvertisedAddress>,
    /// The largest size of the files in `data_dir`.
    pub max_disk: Option<ByteSize>,
    /// The most bytes that the peer sends and receives together in any 31 days.
    pub max_monthly_traffic: Option<ByteSize>,
    /// The most Mbit/s that the peer sends, and the most that it receives.
    pub max_bandwidth_mbit_s: Option<NonZero<u32>>,
    /// The most fragment bytes a second that the peer fetches for repair.
    #[serde(default = "get_default_repair_rate")]
    pub repair_bytes_per_s: u64,
    /// Where the peer serves Prometheus metrics.
    pub metrics_address: Option<SocketAddr>,
    /// How much the peer writes to standard error.
    #[serde(default)]
    pub log_level: LogLevel,
    /// The partner group's permission to join. A genesis peer needs none.
    pub credential: Option<Credential>,
    /// Replaces a missing `credential`, for a peer that has joined with a code.
    pub join_ticket: Option<JoinTicket>,
}

fn get_default_repair_rate() -> u64 {
    DEFAULT_REPAIR_BYTES_PER_S
}

/// Log verbosity. No level records a client, a circuit, a record or a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    /// Faults only.
    #[serde(alias = "WARN", alias = "Warn")]
    Warn,
    /// Also start-up and lost links.
    #[default]
    #[serde(alias = "INFO", alias = "Info")]
    Info,
    /// Also every attempt to open a link to another peer.
    #[serde(alias = "DEBUG", alias = "Debug")]
    Debug,
}

/// The format of the seed file.
#[derive(Serialize, Deserialize)]
enum EncodedSeed {
    V1(Secret),
}

impl PeerConfig {
    /// Returns a configuration with no caps, whose files are beside the configuration file.
    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            network_file: "network.toml".into(),
            seed_file: "peer.seed".into(),
            data_dir: "data".into(),
            listen_address,
            advertised_address: None,
            max_disk: None,
            max_monthly_traffic: None,
            max_bandwidth_mbit_s: None,
            repair_bytes_per_s: DEFAULT_REPAIR_BYTES_PER_S,
            metrics_address: None,
            log_level: LogLevel::default(),
            credential: None,
            join_ticket: None,
        }
    }

    /// Reads and checks the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, PeerError> {
        let config: Self =
            toml::from_str(&read_text_file(path)?).map_err(PeerError::for_file(path))?;
        config.check_values().map_err(PeerError::for_file(path))?;
        Ok(config.resolve_paths(path))
    }

    /// Writes a new, commented configuration file at `path`, and `seed` to its `seed_file`.
    pub fn create(&self, path: &Path, seed: &Secret) -> Result<(), PeerError> {
        let seed_file = self.clone().resolve_paths(path).seed_file;
        create_private_file(&seed_file, &Zeroizing::new(encode(&EncodedSeed::V1(seed.clone()))))?;
        create_private_file(path, format_config(self).as_bytes())
    }

    /// Sets `credential` in the file at `path`, and keeps its other lines.
    pub fn store_credential(path: &Path, credential: Credential) -> Result<(), PeerError> {
        Self::store_setting(path, "credential", credential)
    }

    /// Sets `join_ticket` in the file at `path`, and keeps its other lines.
    pub fn store_join_ticket(path: &Path, ticket: JoinTicket) -> Result<(), PeerError> {
        Self::store_setting(path, "join_ticket", ticket)
    }

    fn store_setting(path: &Path, key: &str, value: impl Serialize) -> Result<(), PeerError> {
        let old_text = read_text_file(path)?;
        let kept_lines = old_text.lines().filter(|line| !line.trim().starts_with(key));
        let text: String = kept_lines.flat_map(|line| [line, "\n"]).collect::<String>()
            + &format_setting(key, value);
        toml::from_str::<Self>(&text).map_err(PeerError::for_file(path))?;
        replace_file(path, &text)
    }

    /// Returns a description of the first value with which no peer can run.
    pub fn check_values(&self) -> Result<(), String> {
        if let AdvertisedAddress::Fixed(address) = self.get_advertised_address() {
            check_advertised_address(address)?;
        }
        let caps = [("max_disk", self.max_disk), ("max_monthly_traffic", self.max_monthly_traffic)];
        for (key, cap) in caps {
            if let Some(ByteSize(byte_count)) = cap.filter(|&cap| cap < MIN_CAP) {
                return Err(format!(
                    "{key} is {byte_count} bytes, under 1 MB; write it with a unit, as in \"50 GB\""
                ));
            }
        }
        if self.max_disk.is_some_and(|cap| cap.as_u64() < MIN_DISK_CAP_BYTES) {
            return Err(format!(
                "max_disk must be at least {} MB",
                MIN_DISK_CAP_BYTES / bytesize::MB
            ));
        }
        if self.repair_bytes_per_s == 0 {
            return Err("repair_bytes_per_s must be positive".to_owned());
        }
        Ok(())
    }

    /// Returns the setting that selects the address which the peer announces.
    pub fn get_advertised_address(&self) -> AdvertisedAddress {
        self.advertised_address.clone().unwrap_or(self.listen_address.into())
    }

    /// Returns the directory of the peer's shares and pieces.
    pub fn get_store_path(&self) -> PathBuf {
        self.data_dir.join("store")
    }

    /// Returns the file that shows whether the store is an old copy.
    pub fn get_commit_history_path(&self) -> PathBuf {
        self.data_dir.join("commit-history")
    }

    /// Returns the directory of the peer's copy of the log.
    pub fn get_directory_log_path(&self) -> PathBuf {
        self.data_dir.join("directory")
    }

    /// Returns the file that holds the peer's private keys as an issuer of storage tokens.
    pub fn get_issuer_key_path(&self) -> PathBuf {
        self.seed_file.with_file_name("issuer.key")
    }

    /// Reads the peer's seed, and derives its identity key.
    pub fn read_identity_key(&self) -> Result<SigningKey, PeerError> {
        Ok(PeerKeys::from_seed(&self.read_seed()?).identity_key)
    }

    /// Reads the peer's seed.
    pub fn read_seed(&self) -> Result<Secret, PeerError> {
        let path = &self.seed_file;
        let bytes = Zeroizing::new(fs::read(path).map_err(PeerError::for_file(path))?);
        let EncodedSeed::V1(seed) = decode(&bytes).map_err(PeerError::for_file(path))?;
        Ok(seed)
    }

    /// Makes the relative paths start at the directory of `config_path`.
    pub fn resolve_paths(mut self, config_path: &Path) -> Self {
        let base_directory = config_path.parent().unwrap_or(Path::new(""));
        for path in [&mut self.network_file, &mut self.seed_file, &mut self.data_dir] {
            *path = base_directory.join(&*path);
        }
        self
    }
}

/// Fails, with a description, if no other peer could connect to `address`.
pub fn check_advertised_address(address: SocketAddr) -> Result<(), String> {
    if address.ip().is_unspecified() || address.ip().is_multicast() || address.port() == 0 {
        return Err(format!(
            "no peer can connect to the advertised address {address}; advertise the machine's \
             public IP address and port"
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::signature::Signature;
    use tiwa_protocol::directory::GroupId;

    use super::*;

    fn create_config() -> PeerConfig {
        PeerConfig {
            data_dir: "a \"quoted\" name".into(),
            max_disk: Some(ByteSize::gib(3)),
            max_monthly_traffic: Some(ByteSize::tb(20)),
            ..PeerConfig::new("192.0.2.1:7400".parse().unwrap())
        }
    }

    #[test]
    fn edited_file_keeps_its_values_and_comments_when_the_credential_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peer.toml");
        let text = format_config(&create_config()).replace("\"20 TB\"", "' 20tb '");
        fs::write(&path, format!("\u{feff}{}# my note", text.replace('\n', " \r\n"))).unwrap();
        for group in [GroupId(1), GroupId(2)] {
            let credential =
                Credential { group, signature: Signature([7; 64]), is_designated: true };
            PeerConfig::store_credential(&path, credential).unwrap();
            let expected = PeerConfig { credential: Some(credential), ..create_config() };
            assert_eq!(PeerConfig::load(&path).unwrap(), expected.resolve_paths(&path));
        }
        assert!(fs::read_to_string(&path).unwrap().contains("# my note\n"));
    }

    #[test]
    fn invalid_value_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peer.toml");
        for (original, edited, expected_text) in [
            ("\"20 TB\"", "20", "max_monthly_traffic is 20 bytes"),
            ("20 TB", "1,5 TB", "1,5 TB"),
            ("20 TB", "20 Mbit/s", "20 Mbit/s"),
            ("max_disk =", "max_disc =", "max_disc"),
            ("3 GiB", "20 MB", "at least 150 MB"),
            ("192.0.2.1", "0.0.0.0", "advertised address 0.0.0.0:7400"),
            ("repair_bytes_per_s = ", "repair_bytes_per_s = 0 #", "must be positive"),
        ] {
            fs::write(&path, format_config(&create_config()).replace(original, edited)).unwrap();
            let message = PeerConfig::load(&path).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
