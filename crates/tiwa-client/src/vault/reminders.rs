//! An unencrypted list of deadlines, for a program that reminds the owner and has no key.
//!
//! It is off by default, because it shows whoever has the device that releases exist, and when they
//! are due. Turn it on if a forgotten check-in is the greater risk. See `journal/reminders.md`.

use std::{fs, io::ErrorKind, path::Path};

use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};

use super::{Vault, VaultError, clock_offset::read_device_time_ms, wipe::erase_file};

pub const REMINDERS_FILE_NAME: &str = "reminders";
/// A smaller change may be the estimate of the network's time, and is not stored.
const MAX_IGNORED_CHANGE_MS: u64 = 5000;

/// One pending release, without its name. Times are Unix times of the device's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reminder {
    /// As this device last learned it.
    pub deadline_ms: u64,
    /// When to warn first: a day or a quarter of the interval before, but at most half of it.
    pub warning_ms: u64,
    /// Whether no check-in postpones it.
    pub is_final: bool,
}

#[derive(Serialize, Deserialize)]
enum EncodedReminders {
    V1(Vec<Reminder>),
}

impl Vault {
    /// Lists the pending releases that this device knows, earliest first, without using the network.
    pub fn list_reminders(&self) -> Result<Vec<Reminder>, VaultError> {
        let (device_ms, network_ms) = (read_device_time_ms(), self.estimate_network_time_ms());
        let reminders = self.list_known_deadlines()?.into_iter().map(|due| {
            let deadline_ms = due.deadline_ms.saturating_add(device_ms).saturating_sub(network_ms);
            let lead_ms = due.compute_warning_period_ms().min(due.interval_ms / 2);
            let warning_ms = deadline_ms.saturating_sub(lead_ms);
            Reminder { deadline_ms, warning_ms, is_final: due.is_final }
        });
        Ok(reminders.collect())
    }

    /// Stores [`Self::list_reminders`] unencrypted, now and in each [`Self::close`].
    pub fn enable_reminders(&self) -> Result<(), VaultError> {
        let content = encode(&EncodedReminders::V1(self.list_reminders()?));
        self.state.write_plain_file(REMINDERS_FILE_NAME, &content)
    }

    /// Brings the stored list up to date, if there is one.
    pub fn update_reminders(&self) -> Result<(), VaultError> {
        let path = self.state.path.join(REMINDERS_FILE_NAME);
        if self.state.is_in_memory() || !path.exists() {
            return Ok(());
        }
        let (stored, latest) = (Self::load_reminders(&self.state.path), self.list_reminders()?);
        let is_close = |(stored, latest): (&Reminder, &Reminder)| {
            stored.is_final == latest.is_final
                && stored.deadline_ms.abs_diff(latest.deadline_ms) <= MAX_IGNORED_CHANGE_MS
                && stored.warning_ms.abs_diff(latest.warning_ms) <= MAX_IGNORED_CHANGE_MS
        };
        if let Ok(Some(stored)) = stored
            && stored.len() == latest.len()
            && stored.iter().zip(&latest).all(is_close)
        {
            return Ok(());
        }
        let _lock = self.state.lock_index()?;
        if path.exists() { self.enable_reminders() } else { Ok(()) }
    }

    /// Reads the stored list, without a key. Returns `None` if reminders are off.
    pub fn load_reminders(directory: &Path) -> Result<Option<Vec<Reminder>>, VaultError> {
        let path = directory.join(REMINDERS_FILE_NAME);
        match fs::read(&path).map(|bytes| decode(&bytes)) {
            Ok(Ok(EncodedReminders::V1(reminders))) => Ok(Some(reminders)),
            Ok(Err(_)) => Err(VaultError::UnreadableIndex(path)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(source) => Err(VaultError::Io { path, source }),
        }
    }

    /// Erases the stored list, without a key.
    pub fn disable_reminders(directory: &Path) -> Result<(), VaultError> {
        let path = directory.join(REMINDERS_FILE_NAME);
        if path.exists() {
            let _lock = super::state::lock_directory(directory)?;
            erase_file(&path).map_err(VaultError::for_path(&path))?;
        }
        Ok(())
    }
}
