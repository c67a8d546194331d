//! Samples and summarizes each peer's CPU time, traffic, memory and open files.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tiwa::cluster::ClusterPeer;
use tiwa_protocol::directory::Role;

use crate::run::usage::{convert_ticks_to_seconds, read_cpu_ticks, read_peak_rss_bytes};

const TRAFFIC_FILE_NAME: &str = "traffic";
const TRAFFIC_WRITE_INTERVAL: Duration = Duration::from_millis(250);

/// The samples of one process, in order of time.
#[derive(Serialize, Deserialize)]
pub struct PeerUsage {
    pub role: Role,
    pub is_authority: bool,
    samples: Vec<UsageSample>,
}

#[derive(Serialize, Deserialize)]
struct UsageSample {
    time_ms: u64,
    cpu_ticks: u64,
    transferred_bytes: u64,
    peak_rss_bytes: u64,
    open_file_count: usize,
}

/// The use of one resource by the peers of one kind.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MeanAndMax {
    pub mean: f64,
    pub max: f64,
}

#[derive(Debug, Serialize)]
pub struct UsageSummary {
    pub process_count: usize,
    /// Of one core.
    pub cpu_percent: MeanAndMax,
    /// The mean of sent and received messages, without TLS and packet headers.
    pub mbit_per_s: MeanAndMax,
    pub peak_rss_mib: MeanAndMax,
    /// At the end of the period. Nearly all are connections.
    pub open_files: MeanAndMax,
}

/// Makes every peer in the cluster of `config_path` publish its traffic from its next start.
pub fn enable_traffic_log(config_path: &Path) -> std::io::Result<()> {
    fs::write(get_marker_path(config_path), [])
}

fn get_marker_path(config_path: &Path) -> PathBuf {
    config_path.parent().unwrap_or(config_path).with_file_name("log-traffic")
}

/// Publishes the byte count of this process beside `config_path`, if its cluster asks for that.
pub fn start_traffic_log(config_path: &Path) {
    if get_marker_path(config_path).exists()
        && let Ok(file) = File::create(config_path.with_file_name(TRAFFIC_FILE_NAME))
    {
        std::thread::spawn(move || {
            let get_bytes = || tiwa_transport::get_transferred_bytes().to_le_bytes();
            while file.write_all_at(&get_bytes(), 0).is_ok() {
                std::thread::sleep(TRAFFIC_WRITE_INTERVAL);
            }
        });
    }
}

impl PeerUsage {
    pub fn new(peer: &ClusterPeer) -> Self {
        let is_authority = peer.status.as_ref().is_some_and(|status| status.is_authority);
        Self { role: peer.role, is_authority, samples: Vec::new() }
    }

    /// Returns `None` if the process has just started or ended.
    pub fn take_sample(&mut self, peer: &ClusterPeer, time: Duration) -> Option<()> {
        let process_path = PathBuf::from(format!("/proc/{}", peer.pid?));
        let traffic = fs::read(peer.log_path.with_file_name(TRAFFIC_FILE_NAME)).ok()?;
        self.samples.push(UsageSample {
            time_ms: time.as_millis() as u64,
            cpu_ticks: read_cpu_ticks(&process_path)?,
            transferred_bytes: u64::from_le_bytes(*traffic.first_chunk()?),
            peak_rss_bytes: read_peak_rss_bytes(&process_path)?,
            // Only root can list the descriptors of an undumpable process. Since Linux 6.2, the
            // directory's size is their count.
            open_file_count: match fs::read_dir(process_path.join("fd")) {
                Ok(entries) => entries.count(),
                Err(_) => process_path.join("fd").metadata().ok()?.len() as usize,
            },
        });
        Some(())
    }

    /// Returns the values in the order of the fields of [`UsageSummary`].
    fn measure_period(&self, period: &Range<Duration>) -> Option<[f64; 4]> {
        let mut samples = (self.samples.iter())
            .filter(|sample| period.contains(&Duration::from_millis(sample.time_ms)));
        let (first, last) = (samples.next()?, samples.next_back()?);
        let duration_s = (last.time_ms - first.time_ms) as f64 / 1000.0;
        let byte_count = last.transferred_bytes.checked_sub(first.transferred_bytes)?;
        let cpu_s = convert_ticks_to_seconds(last.cpu_ticks.checked_sub(first.cpu_ticks)?)?;
        Some([
            100.0 * cpu_s / duration_s,
            8e-6 * byte_count as f64 / 2.0 / duration_s,
            last.peak_rss_bytes as f64 / f64::from(1 << 20),
            last.open_file_count as f64,
        ])
    }
}

/// Returns `None` unless one of `peers` has two samples in `period`.
pub fn summarize_usage<'a>(
    peers: impl Iterator<Item = &'a PeerUsage>,
    period: &Range<Duration>,
) -> Option<UsageSummary> {
    let rows: Vec<_> = peers.filter_map(|peer| peer.measure_period(period)).collect();
    let process_count @ 1.. = rows.len() else { return None };
    let [cpu_percent, mbit_per_s, peak_rss_mib, open_files] = std::array::from_fn(|column| {
        let values = rows.iter().map(|row| row[column]);
        let max = values.clone().fold(0.0, f64::max);
        MeanAndMax { mean: values.sum::<f64>() / process_count as f64, max }
    });
    Some(UsageSummary { process_count, cpu_percent, mbit_per_s, peak_rss_mib, open_files })
}
