//! The workload file, its limits and its scaling.

use std::{fmt::Display, fs::File, io::Read, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tiwa_crypto::{envelope::MAX_RECIPIENTS, size_class::MAX_CONTENT_BYTES};
use tiwa_protocol::directory::{GroupId, LOCAL_GROUP_COUNT};

const MAX_FILE_BYTES: usize = 1 << 20;
const MAX_LIST_LENGTH: usize = 1000;
/// The schedule and the history are held in memory.
const MAX_OPERATION_COUNT: usize = 5_000_000;
/// Of all hosts together. One process owns at most [`MAX_OPERATION_COUNT`].
const MAX_PRELOAD_COUNT: usize = 50_000_000;
const ZIPF_RANGE: RangeInclusive<f64> = 0.0..=10.0;
const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=86_400.0;
const DURATION_RANGE_S: RangeInclusive<f64> = 0.001..=86_400.0;
const FRACTION_RANGE: RangeInclusive<f64> = 0.0..=1.0;

/// The traffic, network and faults of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Labels the report.
    pub name: String,
    /// Determines arrivals, sizes, record choices and fault targets.
    pub seed: u64,
    /// Length of the timed part.
    pub duration_s: f64,
    /// Number of clients.
    pub users: usize,
    /// Records written before the timed part.
    pub preload_records: usize,
    /// Mean arrival rates.
    pub rate_per_s: Rates,
    /// Share of writes that go to an existing record.
    pub overwrite_fraction: f64,
    /// The record of rank `k` is chosen with weight `k ^ -key_zipf_exponent`.
    pub key_zipf_exponent: f64,
    /// Distribution of content sizes.
    pub size_buckets: Vec<SizeBucket>,
    /// Changes of the rates, in order of time. The multiplier is 1 before the first.
    #[serde(default)]
    pub rate_phases: Vec<RatePhase>,
    /// Conditions on every link.
    pub network: NetworkConditions,
    /// Permanent departures, and as many joins.
    pub churn_percent_per_hour: f64,
    /// Releases that become due together.
    pub release_storm: Option<ReleaseStorm>,
    /// Faults to inject.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Disjoint sets of peers with worse machines.
    #[serde(default)]
    pub peer_classes: Vec<MachineClass>,
    /// The share of peers that their groups designate [default: what the special roles need].
    pub designated_fraction: Option<f64>,
}

/// The machines of some peers, during the timed part. The default is an ordinary machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineClass {
    /// Share of all peers, rounded.
    pub fraction: f64,
    /// Excludes designated machines.
    #[serde(default)]
    pub volunteers_only: bool,
    /// Share of the time for which the process is suspended, in slices of 10 to 100 ms.
    #[serde(default)]
    pub stall_percent: f64,
    /// Added to the round trip of each of the peer's links.
    #[serde(default)]
    pub extra_round_trip_ms: f64,
    /// Additional loss on those links, in each direction.
    #[serde(default)]
    pub loss_percent: f64,
    /// The rate that those links share, in each direction.
    pub mbit_per_s: Option<f64>,
    /// Added to each commit of the record store.
    #[serde(default)]
    pub fsync_ms: f64,
}

/// Mean arrivals a second, over all users.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "each field names an operation")]
pub struct Rates {
    pub read: f64,
    pub write: f64,
    pub check_in: f64,
    pub delete: f64,
}

/// A range of log-uniform content sizes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeBucket {
    /// Inclusive lower bound.
    pub min_bytes: usize,
    /// Inclusive upper bound.
    pub max_bytes: usize,
    /// Relative to the other buckets.
    pub weight: f64,
}

/// A multiplier on every rate, until the next phase.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RatePhase {
    /// Offset in the timed part.
    pub start_s: f64,
    /// Applies to `rate_per_s`.
    pub multiplier: f64,
    /// Replaces the workload's, in this phase.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_zipf_exponent: Option<f64>,
}

/// Delay and loss of one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConditions {
    /// Minimum round-trip time.
    pub round_trip_ms: f64,
    /// A round trip takes up to this much longer.
    pub jitter_ms: f64,
    /// Segments lost in each direction.
    pub loss_percent: f64,
}

/// Releases whose deadlines fall in one window.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseStorm {
    /// Number of releases.
    pub count: usize,
    /// Start of the window.
    pub first_deadline_s: f64,
    /// Length of the window.
    pub window_s: f64,
    /// Recipients of each release.
    pub recipients: usize,
    /// Share of releases whose owners check in.
    pub cancelled_fraction: f64,
    /// Time from that check-in to the deadline.
    pub cancel_margin_s: f64,
}

/// A fault of some peers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Offset in the timed part.
    pub at_s: f64,
    /// What happens to the peers.
    pub kind: FaultKind,
    /// Share of all peers, rounded, and at least one.
    pub peer_fraction: Option<f64>,
    /// Selects every peer of this group, instead of `peer_fraction`.
    pub group: Option<GroupId>,
    /// Selects only peers that have this position at `at_s`.
    pub position: Option<FaultPosition>,
    /// Time until the fault is undone.
    pub duration_s: f64,
}

/// A position in circuits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultPosition {
    /// Accepts clients.
    Guard,
    /// Is part of the core.
    Relay,
}

/// What a fault does to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, then a restart on the same disk.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The peers reach only each other.
    Partition,
    /// The peer returns with an empty data directory.
    Wipe,
    /// The peer returns with its data directory from before the timed part.
    Rollback,
    /// Bytes are flipped in the files of the running peer, which restarts when the fault ends.
    Corrupt,
    /// The storage peer sends at a quarter of the link rate on each connection.
    Slow,
    /// SIGSTOP, then SIGCONT, for the fewest authorities that stop the directory.
    StallDirectory,
}

impl FaultKind {
    /// Whether the fault destroys shares, and therefore applies only to storage peers.
    pub fn is_disk_fault(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::Corrupt)
    }
}

impl Workload {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        File::open(path)
            .and_then(|file| std::io::read_to_string(file.take(MAX_FILE_BYTES as u64 + 1)))
            .map_err(anyhow::Error::from)
            .and_then(|text| Self::from_json(&text))
            .with_context(|| format!("cannot load the workload {path:?}"))
    }

    /// Parses and validates `text`.
    pub fn from_json(text: &str) -> Result<Self> {
        ensure!(text.len() <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
        // The parser's message quotes the input, which may hold terminal control characters.
        let workload: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| anyhow!("{}", error.to_string().escape_debug()))?;
        workload.check_limits()?;
        Ok(workload)
    }

    /// Multiplies rates and counts by `scale`, and validates the result. At least one user remains,
    /// and `release_storm.count` never rises.
    pub fn apply_scale(mut self, scale: f64) -> Result<Self> {
        check_range("--scale", scale, 0.000_001..=1000.0)?;
        let scale_count = |count: usize| (count as f64 * scale).round() as usize;
        self.users = scale_count(self.users).max(1);
        self.preload_records = scale_count(self.preload_records);
        let Rates { read, write, check_in, delete } = &mut self.rate_per_s;
        for rate in [read, write, check_in, delete] {
            *rate *= scale;
        }
        if let Some(storm) = &mut self.release_storm {
            storm.count = scale_count(storm.count).min(storm.count);
        }
        self.check_limits().with_context(|| format!("the workload is invalid at scale {scale}"))?;
        Ok(self)
    }

    /// Returns the content bytes a second that clients read and write at the start.
    pub fn get_initial_bytes_per_s(&self) -> f64 {
        let get_mean_bytes = |bucket: &SizeBucket| {
            let (min, max) = (bucket.min_bytes as f64, bucket.max_bytes as f64 + 1.0);
            (max - min) / (max.ln_1p() - min.ln_1p())
        };
        let buckets = self.size_buckets.iter();
        let total_weight: f64 = buckets.clone().map(|bucket| bucket.weight).sum();
        let weighted_bytes: f64 =
            buckets.map(|bucket| bucket.weight * get_mean_bytes(bucket)).sum();
        let first_phase = self.list_phases().find(|&(_, end_s)| end_s > 0.0);
        let multiplier = first_phase.map_or(1.0, |(phase, _)| phase.multiplier);
        multiplier * (self.rate_per_s.read + self.rate_per_s.write) * weighted_bytes / total_weight
    }

    /// Returns consecutive phases that cover the timed part, each with its end time in seconds.
    pub fn list_phases(&self) -> impl Iterator<Item = (RatePhase, f64)> {
        let phases =
            self.rate_phases.iter().copied().filter(|phase| phase.start_s < self.duration_s);
        let end_times = phases.clone().map(|phase| phase.start_s).chain([self.duration_s]);
        let first_phase = RatePhase { start_s: 0.0, multiplier: 1.0, key_zipf_exponent: None };
        [first_phase].into_iter().chain(phases).zip(end_times)
    }

    /// Returns the number of departures among `peer_count` peers. A positive rate gives at least one.
    pub fn count_departures(&self, peer_count: usize) -> usize {
        let count =
            self.churn_percent_per_hour / 100.0 * peer_count as f64 * self.duration_s / 3600.0;
        (count.round() as usize).max(usize::from(count > 0.0))
    }

    /// Fails unless one process can own all the preloaded records.
    pub fn check_process_limits(&self) -> Result<()> {
        check_range("preload_records of one machine", self.preload_records, 0..=MAX_OPERATION_COUNT)
    }

    fn check_limits(&self) -> Result<()> {
        check_range("the length of name", self.name.len(), 1..=100)?;
        check_range("duration_s", self.duration_s, DURATION_RANGE_S)?;
        check_range("users", self.users, 1..=1_000_000)?;
        check_range("preload_records", self.preload_records, 0..=MAX_PRELOAD_COUNT)?;
        let Rates { read, write, check_in, delete } = self.rate_per_s;
        for (name, rate) in
            [("read", read), ("write", write), ("check_in", check_in), ("delete", delete)]
        {
            check_range(&format!("rate_per_s.{name}"), rate, 0.0..=100_000.0)?;
        }
        check_range("overwrite_fraction", self.overwrite_fraction, FRACTION_RANGE)?;
        check_range("key_zipf_exponent", self.key_zipf_exponent, ZIPF_RANGE)?;
        check_range("network.round_trip_ms", self.network.round_trip_ms, 0.0..=10_000.0)?;
        check_range("network.jitter_ms", self.network.jitter_ms, 0.0..=10_000.0)?;
        check_range("network.loss_percent", self.network.loss_percent, 0.0..=50.0)?;
        check_range("churn_percent_per_hour", self.churn_percent_per_hour, 0.0..=10_000.0)?;
        check_list("size_buckets", &self.size_buckets, |bucket| {
            check_range("max_bytes", bucket.max_bytes, 0..=MAX_CONTENT_BYTES)?;
            check_range("min_bytes", bucket.min_bytes, 0..=bucket.max_bytes)?;
            check_range("weight", bucket.weight, 0.0..=1e9)
        })?;
        ensure!(
            self.size_buckets.iter().any(|bucket| bucket.weight > 0.0),
            "size_buckets needs a bucket with a positive weight"
        );
        check_list("rate_phases", &self.rate_phases, |phase| {
            check_range("start_s", phase.start_s, TIME_RANGE_S)?;
            check_range("key_zipf_exponent", phase.key_zipf_exponent.unwrap_or(0.0), ZIPF_RANGE)?;
            check_range("multiplier", phase.multiplier, 0.0..=1000.0)
        })?;
        ensure!(
            self.rate_phases.is_sorted_by(|first, second| first.start_s < second.start_s),
            "rate_phases must have increasing start_s"
        );
        check_list("faults", &self.faults, |fault| {
            check_range("at_s", fault.at_s, TIME_RANGE_S)?;
            match (fault.peer_fraction, fault.group) {
                (None, None) if fault.kind == FaultKind::StallDirectory => Ok(()),
                _ if fault.kind == FaultKind::StallDirectory => {
                    Err(anyhow!("stall_directory takes neither peer_fraction nor group"))
                }
                (Some(fraction), None) => check_range("peer_fraction", fraction, FRACTION_RANGE),
                (None, Some(group)) => {
                    check_range("group", group.0.into(), 0..=LOCAL_GROUP_COUNT - 1)
                }
                _ => Err(anyhow!("exactly one of peer_fraction and group is required")),
            }?;
            check_range("duration_s", fault.duration_s, TIME_RANGE_S)
        })?;
        check_list("peer_classes", &self.peer_classes, MachineClass::check_limits)?;
        let total_fraction: f64 = self.peer_classes.iter().map(|class| class.fraction).sum();
        ensure!(
            total_fraction <= 1.0 + 1e-9,
            "the fractions of peer_classes add up to {total_fraction}, but must not exceed 1"
        );
        check_range(
            "designated_fraction",
            self.designated_fraction.unwrap_or(1.0),
            FRACTION_RANGE,
        )?;
        if let Some(storm) = &self.release_storm {
            storm.check_limits().context("release_storm")?;
        }
        let weighted_duration_s: f64 = self
            .list_phases()
            .map(|(phase, end_s)| (end_s - phase.start_s) * phase.multiplier)
            .sum();
        check_range(
            "the operation count (rate_per_s times duration_s)",
            (weighted_duration_s * (read + write + check_in + delete)) as usize,
            0..=MAX_OPERATION_COUNT,
        )
    }
}

impl MachineClass {
    fn check_limits(&self) -> Result<()> {
        check_range("fraction", self.fraction, FRACTION_RANGE)?;
        check_range("stall_percent", self.stall_percent, 0.0..=99.0)?;
        check_range("extra_round_trip_ms", self.extra_round_trip_ms, 0.0..=10_000.0)?;
        check_range("loss_percent", self.loss_percent, 0.0..=50.0)?;
        check_range("mbit_per_s", self.mbit_per_s.unwrap_or(1.0), 0.01..=1e6)?;
        check_range("fsync_ms", self.fsync_ms, 0.0..=10_000.0)
    }
}

impl ReleaseStorm {
    fn check_limits(&self) -> Result<()> {
        check_range("count", self.count, 0..=1_000_000)?;
        check_range("first_deadline_s", self.first_deadline_s, TIME_RANGE_S)?;
        check_range("window_s", self.window_s, TIME_RANGE_S)?;
        check_range("recipients", self.recipients, 1..=MAX_RECIPIENTS)?;
        check_range("cancelled_fraction", self.cancelled_fraction, FRACTION_RANGE)?;
        check_range("cancel_margin_s", self.cancel_margin_s, TIME_RANGE_S)
    }
}

fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    let (min, max) = (range.start(), range.end());
    ensure!(range.contains(&value), "{name} is {value}, but must be from {min} to {max}");
    Ok(())
}

fn check_list<T>(name: &str, items: &[T], check_item: impl Fn(&T) -> Result<()>) -> Result<()> {
    check_range(&format!("the length of {name}"), items.len(), 0..=MAX_LIST_LENGTH)?;
    for (index, item) in items.iter().enumerate() {
        check_item(item).with_context(|| format!("{name}[{index}]"))?;
    }
    Ok(())
}
