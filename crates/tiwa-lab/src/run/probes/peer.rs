//! The probes inside a peer that the lab's executable runs.

use std::{
    collections::{BTreeMap, HashMap},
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
    overlay::{CircuitEvent, CircuitId, CircuitObserver},
    probe::{self, ProbeSink},
};

use super::{PeerTotals, add_counters, subtract_counters};
use crate::{histogram::Histogram, run::user_releases::get_unix_time_ms};

/// From an entry relay to the member and back, for at most [`MAX_SHORT_CIRCUIT_CELLS`].
pub const ENTRY_ROUND_TRIP_SHORT: &str = "entry_round_trip_short_us";
const ENTRY_ROUND_TRIP_LONG: &str = "entry_round_trip_long_us";
/// From then until the entry relay sends the reply to the guard.
pub const REPLY_SLOT_WAIT_SHORT: &str = "reply_slot_wait_short_us";
const REPLY_SLOT_WAIT_LONG: &str = "reply_slot_wait_long_us";
/// From a complete request until the member's reply.
pub const MEMBER_READ: &str = "member_read_us";
const MEMBER_STORE: &str = "member_store_us";
const MEMBER_COMMIT: &str = "member_commit_us";
const MEMBER_OTHER: &str = "member_other_us";
/// The peer's thread that runs its QUIC links.
pub const LINK_THREAD_NAME: &str = "links";

/// Of the request and the reply together.
const MAX_SHORT_CIRCUIT_CELLS: usize = 6;
/// Windows end at multiples of this Unix time.
const WINDOW_MS: u64 = 1000;
/// Longer than a relay keeps a circuit.
const CIRCUIT_TIMEOUT: Duration = Duration::from_secs(30);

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
    circuits: Mutex<HashMap<[u8; 4], TimedCircuit>>,
    sync_delay_us: AtomicU64,
}

/// A circuit at its entry relay or at its member.
struct TimedCircuit {
    stage: Stage,
    stage_start: Instant,
}

#[derive(Clone, Copy)]
enum Stage {
    RoundTrip { request_cell_count: usize },
    ReplySlot { probe_name: &'static str },
    Member { probe_name: &'static str },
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
    probe::install_sink(&*SINK);
    NEXT_OBSERVER.get_or_init(|| observer);
    let config_path = config_path.to_owned();
    let thread = std::thread::Builder::new().name("probes".to_owned());
    thread.spawn(move || write_windows(log, &config_path)).expect("cannot start the probe thread");
    |circuit_id, event| {
        SINK.time_circuit(circuit_id, &event);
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
        lock_mutex(&SINK.circuits).retain(|_, it| it.stage_start.elapsed() < CIRCUIT_TIMEOUT);
    }
}

impl PeerSettings {
    /// Replaces the settings of the peer with `config_path`.
    pub fn save(&self, config_path: &Path) -> io::Result<()> {
        let [temporary_path, path] =
            ["new", "settings"].map(|extension| get_probe_path(config_path, extension));
        fs::write(&temporary_path, encode(self)).and_then(|()| fs::rename(temporary_path, path))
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

impl Sink {
    fn time_circuit(&self, circuit_id: CircuitId, event: &CircuitEvent) {
        if matches!(event, CircuitEvent::Opened { is_entry: false, .. }) {
            return;
        }
        let mut circuits = lock_mutex(&self.circuits);
        let previous = circuits.remove(&circuit_id.0);
        let (ended_probe, next_stage) = advance_stage(previous.as_ref().map(|it| it.stage), event);
        if let Some((name, circuit)) = ended_probe.zip(previous) {
            self.record_value(name, circuit.stage_start.elapsed().as_micros() as u64);
        }
        if let Some(stage) = next_stage {
            circuits.insert(circuit_id.0, TimedCircuit { stage, stage_start: Instant::now() });
        }
    }
}

/// Returns the probe of the stage that `event` ends, and the stage that it starts.
fn advance_stage(
    stage: Option<Stage>,
    event: &CircuitEvent,
) -> (Option<&'static str>, Option<Stage>) {
    match (stage, event) {
        (_, &CircuitEvent::Opened { cell_count, .. }) => {
            (None, Some(Stage::RoundTrip { request_cell_count: cell_count }))
        }
        (_, CircuitEvent::Delivered(request)) => {
            // The first byte is the index of the `Request` variant. Decoding would delay the links.
            let probe_name = match request.first() {
                Some(0) => MEMBER_READ,
                Some(1 | 6) => MEMBER_STORE,
                Some(2) => MEMBER_COMMIT,
                _ => MEMBER_OTHER,
            };
            (None, Some(Stage::Member { probe_name }))
        }
        (Some(Stage::RoundTrip { request_cell_count }), CircuitEvent::Answered { cell_count }) => {
            let (name, probe_name) =
                match request_cell_count + cell_count <= MAX_SHORT_CIRCUIT_CELLS {
                    true => (ENTRY_ROUND_TRIP_SHORT, REPLY_SLOT_WAIT_SHORT),
                    false => (ENTRY_ROUND_TRIP_LONG, REPLY_SLOT_WAIT_LONG),
                };
            (Some(name), Some(Stage::ReplySlot { probe_name }))
        }
        (Some(Stage::Member { probe_name }), CircuitEvent::Answered { .. })
        | (Some(Stage::ReplySlot { probe_name }), CircuitEvent::Returned) => {
            (Some(probe_name), None)
        }
        _ => (None, None),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn list_ended_probes(events: &[CircuitEvent]) -> Vec<&'static str> {
        let mut stage = None;
        let end_stage = |event| {
            let ended_probe;
            (ended_probe, stage) = advance_stage(stage, event);
            ended_probe
        };
        events.iter().filter_map(end_stage).collect()
    }

    #[test]
    fn each_stage_of_a_circuit_ends_in_its_probe() {
        use CircuitEvent::{Answered, Delivered, Opened, Returned};
        let open_circuit = || Opened { is_entry: true, cell_count: 1, next_hop: None };
        assert_eq!(
            list_ended_probes(&[open_circuit(), Answered { cell_count: 5 }, Returned]),
            [ENTRY_ROUND_TRIP_SHORT, REPLY_SLOT_WAIT_SHORT]
        );
        assert_eq!(
            list_ended_probes(&[open_circuit(), Answered { cell_count: 6 }, Returned]),
            [ENTRY_ROUND_TRIP_LONG, REPLY_SLOT_WAIT_LONG]
        );
        assert_eq!(
            list_ended_probes(&[Delivered(&[0]), Answered { cell_count: 1 }]),
            [MEMBER_READ]
        );
        assert!(list_ended_probes(&[Answered { cell_count: 1 }]).is_empty());
    }
}
