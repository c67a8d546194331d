//! Reads the probe logs of one machine's peers while they grow.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
};

use serde::{Deserialize, Serialize};
use tiwa::cluster::{ClusterPeer, LocalCluster};
use tiwa_protocol::directory::{Directory, PeerClass, PeerId};

use super::{
    HostTotals, MachineTotals, PeerTotals,
    peer::{get_log_path, save_relay_list},
};
use crate::{
    emulator::Emulator,
    run::{monitor::list_relays, user_releases::get_unix_time_ms},
};

const INTERVAL_S: u64 = 10;

/// The measurements of one machine, by the offset in the timed part at which each interval starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProbeLog(BTreeMap<u32, HostTotals>);

pub struct ProbeCollector {
    /// The timed part, in Unix milliseconds.
    period_ms: Range<u64>,
    /// By peer index.
    peers: BTreeMap<usize, PeerCursor>,
    /// The Unix time and the counters of the previous sample.
    machine: (u64, MachineTotals),
    /// As the peers were last told.
    relays: BTreeSet<PeerId>,
    pub log: ProbeLog,
}

#[derive(Default)]
struct PeerCursor {
    log_offset: u64,
    emulated_sent_bytes: Option<u64>,
    /// The last known one.
    role: Option<PeerClass>,
}

impl ProbeLog {
    /// Returns the sum of the intervals that start at one of `offsets_s`.
    pub fn sum_intervals(&self, offsets_s: Range<u32>) -> HostTotals {
        let mut sum = HostTotals::default();
        self.0.range(offsets_s).for_each(|(_, totals)| sum.add_totals(totals));
        sum
    }
}

impl ProbeCollector {
    /// The timed part starts at the Unix time `start_ms`.
    pub fn new(start_ms: u64, duration_s: f64) -> Self {
        Self {
            period_ms: start_ms..start_ms + (1000.0 * duration_s) as u64,
            peers: BTreeMap::new(),
            machine: (get_unix_time_ms(), MachineTotals::read_counters()),
            relays: BTreeSet::new(),
            log: ProbeLog::default(),
        }
    }

    /// Adds what `peers` have logged since the previous call. The byte counts of `emulator`, which
    /// include TLS and QUIC, replace the peers' own.
    pub fn take_sample(
        &mut self,
        cluster: &LocalCluster,
        peers: &[ClusterPeer],
        directory: &Directory,
        emulator: Option<&Emulator>,
    ) {
        let relays = list_relays(directory);
        // The next sample repeats a write that fails.
        if relays != self.relays && save_relay_list(&cluster.get_config_path(0), &relays).is_ok() {
            self.relays = relays;
        }
        for peer in peers {
            let cursor = self.peers.entry(peer.index).or_default();
            cursor.role = peer.peer_id.and_then(|id| directory.get_peer_class(id)).or(cursor.role);
            let path = get_log_path(&cluster.get_config_path(peer.index));
            // A peer that has just started has no log yet.
            let mut windows = cursor.read_windows(&path).unwrap_or_default();
            if let Some(emulator) = emulator.filter(|_| !windows.is_empty()) {
                let sent_bytes = emulator.count_sent_bytes(peer.index);
                let previous = cursor.emulated_sent_bytes.replace(sent_bytes);
                // The first sample has the windows from before the emulator's count was known.
                let mean_bytes = previous.map(|bytes| (sent_bytes - bytes) / windows.len() as u64);
                for (_, window) in &mut windows {
                    window.sent_bytes = mean_bytes.unwrap_or(window.sent_bytes);
                }
            }
            let role = cursor.role.unwrap_or(PeerClass::Leaf);
            for (end_ms, window) in windows {
                let middle_ms = end_ms.saturating_sub(window.peer_time_us / 2000);
                if let Some(interval) = self.find_interval(middle_ms) {
                    interval.roles.entry(role).or_default().add_totals(&window);
                }
            }
        }
        let (time_ms, counters) = (get_unix_time_ms(), MachineTotals::read_counters());
        let (previous_ms, previous) = std::mem::replace(&mut self.machine, (time_ms, counters));
        if let Some(interval) = self.find_interval(time_ms.midpoint(previous_ms)) {
            let duration_ms = time_ms.saturating_sub(previous_ms);
            interval.machine.add_totals(&counters.subtract_totals(&previous, duration_ms));
        }
    }

    fn find_interval(&mut self, unix_time_ms: u64) -> Option<&mut HostTotals> {
        self.period_ms.contains(&unix_time_ms).then(|| {
            let offset_s = (unix_time_ms - self.period_ms.start) / 1000;
            self.log.0.entry((offset_s / INTERVAL_S * INTERVAL_S) as u32).or_default()
        })
    }
}

impl PeerCursor {
    /// Returns each new complete window, with the Unix time of its end.
    fn read_windows(&mut self, path: &Path) -> io::Result<Vec<(u64, PeerTotals)>> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(self.log_offset))?;
        file.read_to_end(&mut bytes)?;
        let (mut unread, mut windows) = (&bytes[..], Vec::new());
        while let Ok((window, remainder)) = postcard::take_from_bytes(unread) {
            windows.push(window);
            unread = remainder;
        }
        self.log_offset += (bytes.len() - unread.len()) as u64;
        Ok(windows)
    }
}
