//! The lock that serializes the writers of a state directory.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind},
    path::Path,
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use super::state::INDEX_LOCK_FILE_NAME;

/// A wait fails once the directory and the lock file have been unchanged for this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the time for which a holder whose disk hangs delays a check-in.
const MAX_HEARTBEAT_COUNT: usize = 30;

/// Until it is dropped, a thread updates the lock file's modification time. That continues during a
/// slow sync, and stops if the process is suspended.
pub struct IndexLock {
    _file: File,
    _heartbeat_sender: mpsc::Sender<()>,
}

impl IndexLock {
    /// Locks `file`, the lock file of `directory`. It waits only while the holder runs, so that a
    /// suspended one cannot block a check-in, and not at all if the latest wait `has_timed_out`.
    pub fn acquire(file: File, directory: &Path, has_timed_out: &AtomicBool) -> io::Result<Self> {
        let (mut modification_times, mut progressed_at) = ([None; 2], Instant::now());
        while let Err(error) = file.try_lock() {
            if let TryLockError::Error(error) = error {
                return Err(error);
            }
            let latest = [directory.metadata(), file.metadata()].map(|it| it.ok()?.modified().ok());
            if std::mem::replace(&mut modification_times, latest) != latest {
                progressed_at = Instant::now();
            }
            let is_expired = progressed_at.elapsed() >= LOCK_TIMEOUT;
            if has_timed_out.fetch_or(is_expired, Ordering::Relaxed) || is_expired {
                let message = "another Tiwa process holds index.lock and may be suspended; \
                               resume or end that process";
                return Err(io::Error::new(ErrorKind::TimedOut, message));
            }
            thread::sleep(LOCK_POLL_INTERVAL);
        }
        has_timed_out.store(false, Ordering::Relaxed);
        let ((sender, receiver), path) = (mpsc::channel(), directory.join(INDEX_LOCK_FILE_NAME));
        // Without the thread, a slow sync only looks like a suspension.
        let _ = thread::Builder::new().spawn(move || {
            let is_held =
                |_: &_| receiver.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout);
            for _ in (0..MAX_HEARTBEAT_COUNT).take_while(is_held) {
                // A clone of `file` would share its lock.
                let _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
            }
        });
        Ok(Self { _file: file, _heartbeat_sender: sender })
    }
}
