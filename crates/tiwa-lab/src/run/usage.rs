//! Measures bandwidth at the emulator, and CPU time and memory through `/proc`.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use nix::unistd::{SysconfVar, sysconf};
use tiwa::cluster::ClusterPeer;

use crate::{
    emulator::{EMULATOR_THREAD_NAME, Emulator},
    report::ResourceUsage,
};

pub const CLIENT_THREAD_NAME: &str = "lab-client";

/// The value of `/proc/PID/clear_refs` that resets the peak resident set size.
const RESET_PEAK_RSS: &str = "5";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Component {
    Peer,
    Client,
    Emulator,
}

/// A process or a thread, with its directory in `/proc`.
type Task = (Component, PathBuf);

/// Resource use from its start until the last sample. A peer that exits counts as last sampled.
#[derive(Default)]
pub struct UsageMeter {
    initial_cpu_ticks: BTreeMap<Task, u64>,
    cpu_ticks: BTreeMap<Task, u64>,
    initial_sent_bytes: u64,
    sent_bytes: Option<u64>,
    initial_repair_bytes: u64,
    /// By process ID.
    repair_bytes: BTreeMap<u32, u64>,
    peer_max_rss_bytes: Option<u64>,
}

impl UsageMeter {
    pub fn start(peers: &[ClusterPeer], emulator: Option<&Emulator>) -> Self {
        for (component, path) in list_tasks(peers) {
            if component == Component::Peer {
                // If this fails, the peak also covers the preload, and is still an upper bound.
                let _ = fs::write(path.join("clear_refs"), RESET_PEAK_RSS);
            }
        }
        let mut meter = Self::default();
        meter.take_sample(peers, emulator);
        meter.initial_cpu_ticks = meter.cpu_ticks.clone();
        meter.initial_sent_bytes = meter.sent_bytes.unwrap_or(0);
        meter.initial_repair_bytes = meter.repair_bytes.values().sum();
        meter
    }

    pub fn take_sample(&mut self, peers: &[ClusterPeer], emulator: Option<&Emulator>) {
        self.sent_bytes = emulator.map(Emulator::count_peer_sent_bytes);
        let statuses = peers.iter().filter_map(|peer| peer.status.as_ref());
        self.repair_bytes.extend(statuses.map(|status| (status.pid, status.repair_sent_bytes)));
        for (component, path) in list_tasks(peers) {
            if component == Component::Peer {
                self.peer_max_rss_bytes = self.peer_max_rss_bytes.max(read_peak_rss_bytes(&path));
            }
            self.cpu_ticks.extend(read_cpu_ticks(&path).map(|ticks| ((component, path), ticks)));
        }
    }

    pub fn get_usage(&self) -> ResourceUsage {
        ResourceUsage {
            peer_sent_bytes: self.sent_bytes.map(|bytes| bytes - self.initial_sent_bytes),
            repair_sent_bytes: self
                .repair_bytes
                .values()
                .copied()
                .reduce(u64::saturating_add)
                .map(|bytes| bytes - self.initial_repair_bytes),
            lab_max_rss_bytes: None,
            peer_cpu_s: self.sum_cpu_seconds(Component::Peer),
            client_cpu_s: self.sum_cpu_seconds(Component::Client),
            emulator_cpu_s: self.sum_cpu_seconds(Component::Emulator),
            peer_max_rss_bytes: self.peer_max_rss_bytes,
        }
    }

    fn sum_cpu_seconds(&self, component: Component) -> Option<f64> {
        let tasks = self.cpu_ticks.iter().filter(|((other, _), _)| *other == component);
        let total_ticks = tasks
            .map(|(task, ticks)| {
                ticks.saturating_sub(*self.initial_cpu_ticks.get(task).unwrap_or(&0))
            })
            .reduce(u64::saturating_add)?;
        convert_ticks_to_seconds(total_ticks)
    }
}

pub fn convert_ticks_to_seconds(cpu_ticks: u64) -> Option<f64> {
    Some(cpu_ticks as f64 / sysconf(SysconfVar::CLK_TCK).ok()?? as f64)
}

fn list_tasks(peers: &[ClusterPeer]) -> Vec<Task> {
    let pids = peers.iter().filter_map(|peer| peer.pid);
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().filter_map(|entry| {
        let path = entry.ok()?.path();
        match fs::read_to_string(path.join("comm")).ok()?.trim_end() {
            CLIENT_THREAD_NAME => Some((Component::Client, path)),
            EMULATOR_THREAD_NAME if !peers.is_empty() => Some((Component::Emulator, path)),
            _ => None,
        }
    });
    pids.map(|pid| (Component::Peer, format!("/proc/{pid}").into())).chain(threads).collect()
}

/// Returns `utime` plus `stime`, the 12th and 13th fields after the command name.
pub fn read_cpu_ticks(task_path: &Path) -> Option<u64> {
    let stat = fs::read_to_string(task_path.join("stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum()
}

pub fn read_peak_rss_bytes(task_path: &Path) -> Option<u64> {
    let status = fs::read_to_string(task_path.join("status")).ok()?;
    let kibibytes = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
