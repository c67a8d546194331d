//! Measures a peer's disk use and traffic from its files.

use std::{fs, path::Path};

use tiwa_protocol::register::RecordStore;
use tiwa_storage::DiskStore;

use crate::{PeerConfig, PeerError, traffic_ledger::TrafficLedger};

/// What a peer uses of its volunteer's resources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    /// The size of the files in `data_dir`.
    pub disk_bytes: u64,
    /// The traffic of the last 31 days. It is counted only if `max_monthly_traffic` is set.
    pub monthly_traffic_bytes: Option<u64>,
}

impl ResourceUsage {
    /// Measures the peer that `config_path` configures, whether or not it runs.
    pub fn measure(
        config: &PeerConfig,
        config_path: &Path,
        network_time_ms: Option<u64>,
    ) -> Result<Self, PeerError> {
        let ledger = config.max_monthly_traffic.map(|_| TrafficLedger::load(config_path));
        Ok(Self::new(config, ledger.transpose()?.as_ref(), network_time_ms))
    }

    pub(crate) fn new(
        config: &PeerConfig,
        ledger: Option<&TrafficLedger>,
        network_time_ms: Option<u64>,
    ) -> Self {
        Self {
            disk_bytes: sum_file_sizes(&config.data_dir),
            monthly_traffic_bytes: ledger.map(|ledger| ledger.sum_monthly_bytes(network_time_ms)),
        }
    }
}

/// Returns the number of configurations whose shares a stopped peer has not erased.
pub fn count_stored_configurations(config: &PeerConfig) -> Result<usize, PeerError> {
    let path = config.get_store_path();
    let store = path.exists().then(|| DiskStore::open(&path)).transpose();
    Ok(store
        .map_err(PeerError::for_file(&path))?
        .map_or(0, |mut store| store.list_configurations().len()))
}

/// Skips the files that the running peer deletes meanwhile.
fn sum_file_sizes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { sum_file_sizes(&entry.path()) } else { metadata.len() })
    });
    sizes.sum()
}
