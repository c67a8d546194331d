//! The lock and status files beside a peer's configuration file.

use std::{
    fmt,
    fs::{self, File, TryLockError},
    io::ErrorKind,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU8, Ordering},
    },
    time::Duration,
};

use serde::{Deserialize, Serialize};

use tiwa_crypto::hash::Digest;
use tiwa_protocol::{
    directory::{PeerId, Role},
    overlay::PeerGauges,
    placement::ShardId,
    time::MAX_CLOCK_OFFSET_MS,
    token::IssuerFault,
};

use crate::{DepartureCause, PeerError, system_clocks::read_uptime, watchdog::Watchdog};

const INSTANCE_LOCK_EXTENSION: &str = "lock";
const STATUS_LOCK_EXTENSION: &str = "status.lock";
const STATUS_EXTENSION: &str = "status";
/// A reader or an exiting process holds a lock briefly, so a starting peer tries more than once.
const LOCK_ATTEMPT_COUNT: usize = 50;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
const WRITE_INTERVAL: Duration = Duration::from_millis(200);
const HEARTBEAT_INTERVAL_S: u64 = 3;
/// A peer without a heartbeat for longer is stalled.
const STALL_TIMEOUT_S: u64 = 15;

/// The threads that wait for the disk, as bits of a mask.
#[derive(Clone, Copy)]
pub(crate) enum DiskThread {
    Directory = 1,
    Storage = 2,
    Reads = 4,
}

impl DiskThread {
    /// Clears `mask` and returns true if it has the bits of all threads.
    pub fn take_full_mask(mask: &AtomicU8) -> bool {
        let full_mask = Self::Directory as u8 | Self::Storage as u8 | Self::Reads as u8;
        mask.compare_exchange(full_mask, 0, Ordering::Relaxed, Ordering::Relaxed).is_ok()
    }
}

/// What a running peer reports about itself. Nothing in it shows a client's request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
// A running process of an earlier build writes fewer fields.
#[serde(default)]
pub struct PeerStatus {
    /// The process ID.
    pub pid: u32,
    /// The inode of the PID namespace in which `pid` is valid.
    pub pid_namespace_id: Option<u64>,
    /// The machine's uptime when all threads that use the disk had last made progress.
    pub heartbeat_uptime_s: Option<u64>,
    /// The peer's ID, while the directory lists this process.
    pub peer_id: Option<PeerId>,
    /// The peer's role, while the directory lists this process.
    pub role: Option<Role>,
    /// Whether the peer votes on epochs.
    pub is_authority: bool,
    /// The number of seats that the directory lists for the peer.
    pub seat_count: u32,
    /// Whether the peer is handing off its seats in order to leave.
    pub is_leaving: bool,
    /// Why the peer is leaving, unless its volunteer asked for that.
    pub departure_cause: Option<DepartureCause>,
    /// Why the directory refuses the peer's announcement.
    pub refusal: Option<String>,
    /// The peer's latest epoch.
    pub epoch: u64,
    /// The Unix time of that epoch, while the directory lists this process.
    pub epoch_time_ms: Option<u64>,
    /// Equal at two peers exactly when they agree on the membership and all committees.
    pub directory_hash: Digest,
    /// Whether all the overlay links to reachable peers are open.
    pub is_connected: bool,
    /// The shards in which the peer holds a seat, has held one or is about to.
    pub shards: Vec<ShardReport>,
    /// Whether the peer serves all its seats and, if it is a guard, has erased all its shares.
    pub is_serving: bool,
    /// The bytes of all handoff, anti-entropy and repair messages that this process has sent.
    pub repair_sent_bytes: u64,
    /// The system clock minus the network time, once the directory has listed this process.
    pub clock_offset_s: Option<i64>,
    /// Whether the peer has had no new epoch for 30 s.
    pub is_directory_stalled: bool,
    /// Whether the peer votes only after the next recovery.
    pub has_stopped_voting: bool,
    /// The number of recoveries in the peer's log.
    pub recovery_count: u32,
    /// The Unix times between which other peers' log has lost epochs that this peer holds.
    pub lost_period_ms: Option<(u64, u64)>,
    /// Why the peer cannot sign storage tokens, if it is an issuer.
    pub issuer_fault: Option<IssuerFault>,
    /// Set while the directory gives the peer no further seat.
    pub penalty: Option<PenaltyReport>,
    /// The address that the peer announces, once it is known.
    pub address: Option<SocketAddr>,
    /// Why other peers may be unable to connect to that address.
    pub address_fault: Option<String>,
    /// What the peer tells any operator about its fill levels and backlogs.
    pub gauges: PeerGauges,
}

/// A peer's [`tiwa_protocol::directory::Penalty`]. Its text tells the volunteer the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PenaltyReport {
    /// The peer keeps one in `2^shed_level` of its seats. It is 0 after a skip or a silence.
    pub shed_level: u8,
    /// Rounded up.
    pub remaining_minutes: u64,
}

impl fmt::Display for PenaltyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shed_level, remaining_minutes } = *self;
        match 2_u32.saturating_pow(shed_level.into()) {
            1 => write!(
                formatter,
                "the peer did not answer others in time, so it gets no further seat for \
                 {remaining_minutes} min; check its connection, CPU and disk"
            ),
            divisor => write!(
                formatter,
                "syncs of the peer's disk take over 1.5 s, so it keeps only 1/{divisor} of its seats \
                 for {remaining_minutes} min; move data_dir to a faster disk"
            ),
        }
    }
}

/// One peer's view of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The shard.
    pub shard: ShardId,
    /// The number of the active configuration.
    pub configuration_number: u64,
    /// Whether the peer was seated in it and knows of no missing share or fragment.
    pub has_all_shares: bool,
    /// The number of earlier configurations whose shares the peer has not erased.
    pub unerased_count: usize,
    /// The time from the peer's seal of the previous configuration until it saw this one.
    pub seal_to_activation_ms: Option<u64>,
    /// The records whose latest version had under 5 shares in the last handoff, or has under 5
    /// fragments.
    #[serde(default)]
    pub unreadable_record_count: usize,
    /// Whether the peer lacks a fragment that it cannot rebuild from those of other members.
    #[serde(default)]
    pub lacks_fragments: bool,
    /// Whether some records stay unconfirmed until earlier members return or are abandoned.
    #[serde(default)]
    pub awaits_members: bool,
}

impl PeerStatus {
    /// Returns `pid`, unless it could name another process in the caller's PID namespace.
    pub fn get_local_pid(&self) -> Result<u32, PeerError> {
        let ids = self.pid_namespace_id.zip(read_pid_namespace_id());
        let is_local = self.pid > 0 && ids.is_none_or(|(peer_id, own_id)| peer_id == own_id);
        is_local.then_some(self.pid).ok_or(PeerError::ForeignProcess(self.pid))
    }

    /// Sums [`ShardReport::unreadable_record_count`].
    pub fn count_unreadable_records(&self) -> usize {
        self.shards.iter().map(|shard| shard.unreadable_record_count).sum()
    }

    /// Lists the shards that have [`ShardReport::awaits_members`].
    pub fn list_unconfirmed_shards(&self) -> Vec<ShardId> {
        self.shards.iter().filter(|shard| shard.awaits_members).map(|report| report.shard).collect()
    }

    /// Lists the shards that have [`ShardReport::lacks_fragments`].
    pub fn list_unrepairable_shards(&self) -> Vec<ShardId> {
        self.shards.iter().filter(|shard| shard.lacks_fragments).map(|it| it.shard).collect()
    }

    /// Whether the directory lists the peer, its links are open and it serves all its seats.
    pub fn is_ready(&self) -> bool {
        self.peer_id.is_some() && self.is_connected && self.is_serving
    }

    /// Whether the directory lists the peer, and one of its links is closed.
    pub fn lacks_link(&self) -> bool {
        self.peer_id.is_some() && !self.is_connected
    }

    /// Whether the process is paused, waits for its disk or cannot replace its status file.
    pub fn is_stalled(&self) -> bool {
        let times = self.heartbeat_uptime_s.zip(read_uptime());
        times.is_some_and(|(heartbeat_s, uptime)| {
            uptime.as_secs().saturating_sub(heartbeat_s) > STALL_TIMEOUT_S
        })
    }

    /// Whether the system clock disagrees with the network time.
    pub fn is_clock_wrong(&self) -> bool {
        self.clock_offset_s
            .is_some_and(|offset_s| offset_s.unsigned_abs() >= MAX_CLOCK_OFFSET_MS / 1000)
    }

    /// Returns a warning for the volunteer if [`Self::is_clock_wrong`].
    pub fn describe_wrong_clock(&self) -> Option<String> {
        let offset_s = self.clock_offset_s.filter(|_| self.is_clock_wrong())?;
        let direction = if offset_s > 0 { "ahead of" } else { "behind" };
        Some(format!(
            "the system clock is {} s {direction} the network time; correct the clock, or tell \
             your partner group if it is right",
            offset_s.unsigned_abs()
        ))
    }
}

/// A running peer's current status. Clones share it.
#[derive(Clone, Default)]
pub struct SharedStatus {
    status: Arc<Mutex<PeerStatus>>,
    /// The [`DiskThread`]s that have made progress since the last heartbeat.
    progress_mask: Arc<AtomicU8>,
    /// Independent of the heartbeat, which a blocked status file also stops.
    pub(crate) watchdog: Arc<Watchdog>,
}

impl SharedStatus {
    /// Takes the peer's lock for the life of the process, and keeps the status file current.
    ///
    /// The instance lock excludes a second process. The lock that [`read_status`] tests is taken
    /// only after the first status is written, so no reader sees the process ID of an earlier run.
    pub(crate) fn publish_to_file(config_path: &Path) -> Result<Self, PeerError> {
        let instance_lock = acquire_lock(config_path, INSTANCE_LOCK_EXTENSION)?;
        let (config_path, path) =
            (config_path.to_owned(), config_path.with_extension(STATUS_EXTENSION));
        let file = Self::default();
        file.update_status(|status| {
            status.pid = std::process::id();
            status.pid_namespace_id = read_pid_namespace_id();
            status.heartbeat_uptime_s = read_heartbeat_uptime_s();
        });
        let source = file.clone();
        let publish_changes = move || {
            let _instance_lock = instance_lock;
            let (mut status_lock, mut written) = (None, None);
            loop {
                let status = source.get_status();
                if written.as_ref() != Some(&status) {
                    write_status(&path, written.insert(status));
                    status_lock = status_lock.or_else(|| {
                        acquire_lock(&config_path, STATUS_LOCK_EXTENSION)
                            .inspect_err(
                                |error| tracing::warn!(%error, "cannot lock the status file"),
                            )
                            .ok()
                    });
                }
                std::thread::sleep(WRITE_INTERVAL);
                source.update_heartbeat();
            }
        };
        std::thread::Builder::new()
            .name("status".to_owned())
            .spawn(publish_changes)
            .map_err(PeerError::Runtime)?;
        Ok(file)
    }

    /// Records one iteration of the event loop of `thread`.
    pub(crate) fn record_progress(&self, thread: DiskThread) {
        self.progress_mask.fetch_or(thread as u8, Ordering::Relaxed);
        self.watchdog.record_progress(thread);
    }

    fn update_heartbeat(&self) {
        if DiskThread::take_full_mask(&self.progress_mask) {
            let uptime_s = read_heartbeat_uptime_s();
            self.update_status(|status| status.heartbeat_uptime_s = uptime_s);
        }
    }

    /// Returns a copy of the status.
    pub fn get_status(&self) -> PeerStatus {
        self.update_status(|status| status.clone())
    }

    /// Applies `update`. The file follows within [`WRITE_INTERVAL`].
    pub(crate) fn update_status<T>(&self, update: impl FnOnce(&mut PeerStatus) -> T) -> T {
        update(&mut self.status.lock().expect("no update panics"))
    }
}

fn read_pid_namespace_id() -> Option<u64> {
    fs::metadata("/proc/self/ns/pid").ok().map(|metadata| metadata.ino())
}

/// Rounds down, so that an idle peer writes its status once in [`HEARTBEAT_INTERVAL_S`].
fn read_heartbeat_uptime_s() -> Option<u64> {
    Some(read_uptime()?.as_secs() / HEARTBEAT_INTERVAL_S * HEARTBEAT_INTERVAL_S)
}

fn acquire_lock(config_path: &Path, extension: &str) -> Result<File, PeerError> {
    let path = config_path.with_extension(extension);
    let lock = File::create(&path).map_err(PeerError::for_file(&path))?;
    let is_locked = (0..LOCK_ATTEMPT_COUNT)
        .any(|_| lock.try_lock().inspect_err(|_| std::thread::sleep(LOCK_RETRY_DELAY)).is_ok());
    is_locked.then_some(lock).ok_or_else(|| PeerError::AlreadyRunning(config_path.to_owned()))
}

fn write_status(path: &Path, status: &PeerStatus) {
    let temporary_path = path.with_added_extension("tmp");
    let text = serde_json::to_string(status).expect("every field has a JSON representation");
    if let Err(error) =
        fs::write(&temporary_path, text).and_then(|()| fs::rename(&temporary_path, path))
    {
        tracing::warn!(%error, "cannot write the status file");
        // A stale file could name the process ID of an earlier run.
        let _ = fs::remove_file(path);
    }
}

/// Whether a process runs the peer that `config_path` configures.
pub fn is_peer_running(config_path: &Path) -> Result<bool, PeerError> {
    let lock_path = config_path.with_extension(STATUS_LOCK_EXTENSION);
    match File::open(&lock_path)
        .map_err(TryLockError::Error)
        .and_then(|lock| lock.try_lock_shared())
    {
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) if error.kind() != ErrorKind::NotFound => {
            Err(PeerError::for_file(&lock_path)(error))
        }
        _ => Ok(false),
    }
}

/// Returns the status of the peer that `config_path` configures, or `None` if it is not running or
/// cannot write its status.
pub fn read_status(config_path: &Path) -> Result<Option<PeerStatus>, PeerError> {
    if !is_peer_running(config_path)? {
        return Ok(None);
    }
    let path = config_path.with_extension(STATUS_EXTENSION);
    match fs::read_to_string(&path) {
        Ok(text) => serde_json::from_str(&text).map(Some).map_err(PeerError::for_file(&path)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(PeerError::for_file(&path)(error)),
    }
}
