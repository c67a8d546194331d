//! The traffic of the last 31 days, in a file beside the configuration that outlives the process.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use crate::{
    PeerError,
    files::{read_text_file, replace_file},
    system_clocks::read_system_time_ms,
    traffic_estimate::{DAYS_PER_MONTH, SECONDS_PER_DAY},
};

const LEDGER_EXTENSION: &str = "traffic";
/// Traffic is charged one to two of these ahead, so a crash or a late check never undercounts. The
/// file therefore shows no single request either.
pub const CHARGE_UNIT_BYTES: u64 = 250_000_000;
/// Days are pruned by count, so that one charge with a wrong date cannot erase the others.
const MAX_DAY_COUNT: usize = 40;

/// A peer's traffic on each recent day.
pub struct TrafficLedger {
    path: PathBuf,
    /// By the number of days since the Unix epoch.
    daily_bytes: BTreeMap<u64, u64>,
    /// The part of the ledger that this process has added.
    charged_bytes: u64,
}

/// Uses the wall clock only if `network_time_ms` is `None`.
pub fn get_current_day(network_time_ms: Option<u64>) -> u64 {
    network_time_ms.unwrap_or_else(read_system_time_ms) / 1000 / SECONDS_PER_DAY
}

impl TrafficLedger {
    /// Reads the ledger beside `config_path`. A missing file is an empty ledger.
    pub fn load(config_path: &Path) -> Result<Self, PeerError> {
        let path = config_path.with_extension(LEDGER_EXTENSION);
        let mut daily_bytes = BTreeMap::new();
        if path.exists() {
            daily_bytes = serde_json::from_str(&read_text_file(&path)?)
                .map_err(|error| format!("{error}; delete the file to count traffic from zero"))
                .map_err(PeerError::for_file(&path))?;
        }
        Ok(Self { path, daily_bytes, charged_bytes: 0 })
    }

    /// Returns the traffic that counts against the cap. Without `network_time_ms`, the month ends no
    /// earlier than the latest charge, because the wall clock may be slow.
    pub fn sum_monthly_bytes(&self, network_time_ms: Option<u64>) -> u64 {
        let latest_day = self.daily_bytes.keys().last().filter(|_| network_time_ms.is_none());
        self.sum_recent_bytes(get_current_day(network_time_ms).max(*latest_day.unwrap_or(&0)))
    }

    /// Sums `current_day` and the 31 before it. Later days count too, in case the clock went back.
    pub fn sum_recent_bytes(&self, current_day: u64) -> u64 {
        let recent_days = self.daily_bytes.range(current_day.saturating_sub(DAYS_PER_MONTH)..);
        recent_days.fold(0, |sum, (_, &byte_count)| sum.saturating_add(byte_count))
    }

    /// Charges for `process_bytes`, the traffic since this process started. After an error the
    /// charge stays in memory, and the next one saves it.
    pub fn charge_traffic(
        &mut self,
        process_bytes: u64,
        current_day: u64,
    ) -> Result<(), PeerError> {
        let due_bytes = (process_bytes / CHARGE_UNIT_BYTES + 2) * CHARGE_UNIT_BYTES;
        if due_bytes <= self.charged_bytes {
            return Ok(());
        }
        let day_bytes = self.daily_bytes.entry(current_day).or_default();
        *day_bytes = day_bytes.saturating_add(due_bytes - self.charged_bytes);
        self.charged_bytes = due_bytes;
        while self.daily_bytes.len() > MAX_DAY_COUNT {
            self.daily_bytes.pop_first();
        }
        let text = serde_json::to_string(&self.daily_bytes).expect("integers are valid JSON keys");
        replace_file(&self.path, &text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ledger_overcounts_across_crashes_and_forgets_after_31_days() {
        let directory = tempfile::tempdir().unwrap();
        let load_ledger = || TrafficLedger::load(&directory.path().join("peer.toml")).unwrap();
        let process_bytes = 10 * CHARGE_UNIT_BYTES - 1;
        for day in [100, 101] {
            let mut ledger = load_ledger();
            for byte_count in [0, 1, process_bytes / 2, process_bytes] {
                ledger.charge_traffic(byte_count, day).unwrap();
            }
        }
        for (day, expected_unit_count) in [(50, 22), (131, 22), (132, 11), (133, 0)] {
            assert_eq!(
                load_ledger().sum_recent_bytes(day),
                expected_unit_count * CHARGE_UNIT_BYTES
            );
        }
        load_ledger().charge_traffic(0, 5000).unwrap();
        assert_eq!(load_ledger().sum_recent_bytes(101), 24 * CHARGE_UNIT_BYTES);
    }
}
