//! The probes inside a peer that the lab's executable runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        LazyLock, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::PeerId,
    overlay::CircuitObserver,
    probe::{self, ProbeSink},
};

use super::{PeerTotals, add_counters, circuit::CircuitTimer, subtract_counters};
use crate::{histogram::Histogram, run::user_releases::get_unix_time_ms};

/// The peer's thread that runs its QUIC links.
pub const LINK_THREAD_NAME: &str = "links";

/// Windows end at multiples of this Unix time.
const WINDOW_MS: u64 = 1000;

static SINK: LazyLock<Sink> = LazyLock::new(|| Sink {
    origin: Instant::now(),
    histograms: Mutex::default(),
    circuits: Mutex::default(),
    sync_delay_us: AtomicU64::new(0),
});
static NEXT_OBSERVER: OnceLock<CircuitObserver> = OnceLock::new();

/// How a peer's process emulates a worse machine. It rereads this every second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSettings {
    /// Added to each commit of the record store.
    pub sync_delay: Duration,
    /// Confines the process to this many of the machine's first cores.
    pub core_count: Option<usize>,
}

struct Sink {
    origin: Instant,
    histograms: Mutex<BTreeMap<&'static str, Histogram>>,
    circuits: Mutex<CircuitTimer>,
    sync_delay_us: AtomicU64,
}

/// The counters of this process at the end of the previous window.
#[derive(Default)]
struct WindowWriter {
    time: Duration,
    cpu_time: Duration,
    sent_bytes: u64,
    thread_times_us: BTreeMap<PathBuf, [u64; 2]>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// The files are outside the peer's directory, which a departure deletes.
fn get_probe_path(config_path: &Path, extension: &str) -> PathBuf {
    let peer_directory = config_path.parent().unwrap_or(config_path);
    let name = peer_directory.file_name().unwrap_or_default();
    peer_directory.with_file_name("probes").join(name).with_extension(extension)
}

pub(super) fn get_log_path(config_path: &Path) -> PathBuf {
    get_probe_path(config_path, "log")
}

/// Returns the file whose existence switches off the escrow in the cluster of `config_path`.
pub fn get_no_escrow_path(config_path: &Path) -> PathBuf {
    get_log_path(config_path).with_file_name("no-escrow")
}

fn get_relay_list_path(config_path: &Path) -> PathBuf {
    get_log_path(config_path).with_file_name("relays")
}

/// Tells every peer in the cluster of `config_path` which of its next hops are relays.
pub(super) fn save_relay_list(config_path: &Path, relays: &BTreeSet<PeerId>) -> io::Result<()> {
    replace_file(&get_relay_list_path(config_path), &encode(relays))
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, bytes).and_then(|()| fs::rename(temporary_path, path))
}

/// Makes every peer in the cluster of `config_path` log its probes from its next start.
pub fn enable_probes(config_path: &Path) -> io::Result<()> {
    fs::create_dir_all(get_log_path(config_path).with_file_name(""))
}

/// Starts the probes of this process, if its cluster asks for them. Returns the peer's circuit
/// observer, which also calls `observer`.
pub fn start_probes(config_path: &Path, observer: CircuitObserver) -> CircuitObserver {
    let Ok(log) = File::options().create(true).append(true).open(get_log_path(config_path)) else {
        return observer;
    };
    if get_no_escrow_path(config_path).exists() {
        tiwa_peer::disable_escrow();
    }
    probe::install_sink(&*SINK);
    NEXT_OBSERVER.get_or_init(|| observer);
    let config_path = config_path.to_owned();
    let thread = std::thread::Builder::new().name("probes".to_owned());
    thread.spawn(move || write_windows(log, &config_path)).expect("cannot start the probe thread");
    |circuit_id, event| {
        lock_mutex(&SINK.circuits).handle_event(circuit_id, &event, &*SINK);
        NEXT_OBSERVER.wait()(circuit_id, event);
    }
}

fn write_windows(mut log: File, config_path: &Path) {
    let mut writer = WindowWriter::default();
    loop {
        PeerSettings::load(config_path).apply_to_process();
        std::thread::sleep(Duration::from_millis(WINDOW_MS - get_unix_time_ms() % WINDOW_MS));
        // A full disk loses measurements, and must not stop the peer.
        let _ = log.write_all(&encode(&(get_unix_time_ms(), writer.end_window())));
        let bytes = fs::read(get_relay_list_path(config_path)).unwrap_or_default();
        let mut circuits = lock_mutex(&SINK.circuits);
        circuits.relays = decode(&bytes).unwrap_or_default();
        circuits.remove_expired(SINK.get_time());
    }
}

impl PeerSettings {
    /// Replaces the settings of the peer with `config_path`.
    pub fn save(&self, config_path: &Path) -> io::Result<()> {
        replace_file(&get_probe_path(config_path, "settings"), &encode(self))
    }

    fn load(config_path: &Path) -> Self {
        let bytes = fs::read(get_probe_path(config_path, "settings")).unwrap_or_default();
        decode(&bytes).unwrap_or_default()
    }

    fn apply_to_process(&self) {
        SINK.sync_delay_us.store(self.sync_delay.as_micros() as u64, Ordering::Relaxed);
        #[cfg(target_os = "linux")]
        if let Some(core_count) = self.core_count {
            let _ = confine_threads(core_count);
        }
    }
}

#[cfg(target_os = "linux")]
fn confine_threads(core_count: usize) -> nix::Result<()> {
    use nix::{
        sched::{CpuSet, sched_getaffinity, sched_setaffinity},
        unistd::Pid,
    };
    let (allowed, mut cores) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
    let indexes = (0..CpuSet::count()).filter(|&index| allowed.is_set(index) == Ok(true));
    indexes.take(core_count).try_for_each(|index| cores.set(index))?;
    let ids = iter_thread_paths().filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    ids.map(Pid::from_raw).try_for_each(|thread_id| sched_setaffinity(thread_id, &cores))
}

fn iter_thread_paths() -> impl Iterator<Item = PathBuf> {
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|entry| entry.path())
}

impl ProbeSink for Sink {
    fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    fn record_value(&self, name: &'static str, mut value: u64) {
        if name == probe::STORE_SYNC {
            let delay_us = self.sync_delay_us.load(Ordering::Relaxed);
            std::thread::sleep(Duration::from_micros(delay_us));
            value += delay_us;
        }
        lock_mutex(&self.histograms).entry(name).or_default().record_value(value);
    }
}

impl WindowWriter {
    /// Returns what was measured since the previous call.
    fn end_window(&mut self) -> PeerTotals {
        let histograms = std::mem::take(&mut *lock_mutex(&SINK.histograms));
        let (time, sent_bytes) = (SINK.get_time(), tiwa_transport::get_sent_bytes());
        let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(self.cpu_time, Into::into);
        let mut totals = PeerTotals {
            peer_time_us: (time - self.time).as_micros() as u64,
            cpu_time_us: cpu_time.saturating_sub(self.cpu_time).as_micros() as u64,
            sent_bytes: sent_bytes - self.sent_bytes,
            histograms: histograms.into_iter().map(|(name, it)| (name.to_owned(), it)).collect(),
            thread_times_us: BTreeMap::new(),
        };
        let mut thread_times_us = BTreeMap::new();
        for path in iter_thread_paths() {
            let Some((name, times)) = read_thread_times(&path) else { continue };
            let previous = self.thread_times_us.get(&path).copied().unwrap_or_default();
            let sum = totals.thread_times_us.entry(name).or_default();
            add_counters(sum, &subtract_counters(times, previous));
            thread_times_us.insert(path, times);
        }
        *self = Self { time, cpu_time, sent_bytes, thread_times_us };
        totals
    }
}

/// Returns the name of the thread at `path`, and its microseconds running and waiting for a core.
fn read_thread_times(path: &Path) -> Option<(String, [u64; 2])> {
    let name = fs::read_to_string(path.join("comm")).ok()?.trim_end().to_owned();
    let text = fs::read_to_string(path.join("schedstat")).ok()?;
    let mut times_ns = text.split_whitespace().map_while(|field| field.parse::<u64>().ok());
    Some((name, [times_ns.next()? / 1000, times_ns.next()? / 1000]))
}
