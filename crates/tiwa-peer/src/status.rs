//! The lock and status files beside a peer's configuration file.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::PeerError;

const LOCK_EXTENSION: &str = "lock";
const STATUS_EXTENSION: &str = "status";
/// [`read_status`] holds the lock briefly, so a starting peer tries more than once.
const LOCK_ATTEMPT_COUNT: usize = 50;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// What a running peer reports about itself. Nothing in it depends on clients.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The process ID.
    pub pid: u32,
    /// Open links to other peers that this peer initiates.
    pub open_link_count: usize,
    /// Links to other peers that this peer should initiate, once it has read the directory.
    pub expected_link_count: Option<usize>,
}

impl PeerStatus {
    /// Whether the peer serves requests and all the links that it initiates are open.
    pub fn is_ready(&self) -> bool {
        self.expected_link_count == Some(self.open_link_count)
    }
}

/// Holds the peer's lock for the life of the process, and publishes its status.
pub(crate) struct StatusFile {
    _lock: File,
    path: PathBuf,
    status: PeerStatus,
}

impl StatusFile {
    pub fn acquire(config_path: &Path) -> Result<Self, PeerError> {
        let lock_path = config_path.with_extension(LOCK_EXTENSION);
        let lock = File::create(&lock_path).map_err(PeerError::for_file(&lock_path))?;
        let is_locked = (0..LOCK_ATTEMPT_COUNT)
            .any(|_| lock.try_lock().inspect_err(|_| std::thread::sleep(LOCK_RETRY_DELAY)).is_ok());
        if !is_locked {
            return Err(PeerError::AlreadyRunning(config_path.to_owned()));
        }
        let path = config_path.with_extension(STATUS_EXTENSION);
        let mut file = Self { _lock: lock, path, status: PeerStatus::default() };
        file.update_status(|status| status.pid = std::process::id());
        Ok(file)
    }

    /// Applies `update`, and replaces the file if the status changed.
    pub fn update_status(&mut self, update: impl FnOnce(&mut PeerStatus)) {
        let previous = self.status.clone();
        update(&mut self.status);
        if self.status == previous {
            return;
        }
        let temporary_path = self.path.with_added_extension("tmp");
        let text = toml::to_string(&self.status).expect("every field has a TOML representation");
        if let Err(error) =
            fs::write(&temporary_path, text).and_then(|()| fs::rename(&temporary_path, &self.path))
        {
            tracing::warn!(%error, "cannot write the status file");
            // A stale file could name the process ID of an earlier run.
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Returns the status of the peer that `config_path` configures, or `None` if it is not running.
pub fn read_status(config_path: &Path) -> Result<Option<PeerStatus>, PeerError> {
    let lock_path = config_path.with_extension(LOCK_EXTENSION);
    match File::open(&lock_path)
        .map_err(TryLockError::Error)
        .and_then(|lock| lock.try_lock_shared())
    {
        Err(TryLockError::WouldBlock) => {}
        Err(TryLockError::Error(error)) if error.kind() != ErrorKind::NotFound => {
            return Err(PeerError::for_file(&lock_path)(error));
        }
        _ => return Ok(None),
    }
    let path = config_path.with_extension(STATUS_EXTENSION);
    match fs::read_to_string(&path) {
        Ok(text) => toml::from_str(&text).map(Some).map_err(PeerError::for_file(&path)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(PeerError::for_file(&path)(error)),
    }
}
