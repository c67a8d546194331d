//! The files that a host writes for `tiwa-lab hosts merge`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiwa_client::vault::write_private_file;
use tiwa_crypto::{
    encoding::{decode, encode},
    hash::{Digest, hash_value},
};
use tiwa_protocol::{
    directory::{LinkRate, PeerId},
    placement::ConfigurationId,
};

use super::{
    audit::StoreResults, churn::DirectoryProgress, machines::PhaseDurations, peer_usage::PeerUsage,
    plan::Plan,
};
use crate::{
    live_shares::{SavedVersion, ShareTimeline},
    report::{Departure, DirectoryEvent, MAX_PRINTED_VIOLATIONS},
    run::{load::Sample, probes::ProbeLog, user_releases::get_unix_time_ms},
};

/// A host rewrites its results this often, so that they survive a collapse or a crash.
pub const SAVE_INTERVAL: Duration = Duration::from_secs(3);

/// The content of one kind of result file. Times count from the start of the peers.
pub trait HostResult: Serialize + DeserializeOwned {
    const EXTENSION: &str;
}

/// What one run of the host's command has seen of its peers so far.
#[derive(Default, Serialize, Deserialize)]
pub struct PeerResults {
    /// The periods in which the command ran. Between them the host was paused or overloaded.
    pub running_periods: Vec<[Duration; 2]>,
    pub peer_ids: Vec<PeerId>,
    pub timeline: ShareTimeline,
    pub seal_durations: BTreeMap<ConfigurationId, Vec<Duration>>,
    /// Each configuration that a departure left, with the time of the departure.
    pub vacated: Vec<(ConfigurationId, Duration)>,
    pub departures: Vec<Departure>,
    pub directory_events: Vec<DirectoryEvent>,
    /// Each with its offset in the timed part, in seconds.
    pub link_rates: Vec<(f64, LinkRate)>,
    pub directory_progress: Vec<DirectoryProgress>,
    /// By process ID.
    pub usage: BTreeMap<u32, PeerUsage>,
    /// The peers whose process has ended.
    pub exited_count: usize,
    pub probes: ProbeLog,
    /// `None` after a restart.
    pub preload_duration: Option<Duration>,
}

/// What one host's users have seen so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UserResults {
    pub preloaded_count: usize,
    /// How much later than planned the set-up ended.
    pub start_lag: Duration,
    pub phases: PhaseDurations,
    /// The operations that have arrived so far.
    pub samples: Vec<Sample>,
    /// From the end of the timed part until the directory had settled, if it did.
    pub recovery: Option<Duration>,
    /// One for each due release.
    pub release_delays: Vec<Option<Duration>>,
    pub saved_versions: Vec<SavedVersion>,
    /// By description.
    pub violation_counts: BTreeMap<String, usize>,
    pub violation_examples: Vec<String>,
    pub lost_record_count: usize,
    /// Whether every record was read back, and the history was checked.
    pub is_complete: bool,
}

impl HostResult for PeerResults {
    const EXTENSION: &str = "peers";
}

impl HostResult for StoreResults {
    const EXTENSION: &str = "stores";
}

impl HostResult for UserResults {
    const EXTENSION: &str = "users";
}

/// Writes the files of one run of a host's command. A restart writes others.
pub struct ResultWriter {
    base_path: PathBuf,
    header: (Digest, usize),
}

/// Returns the violations of the rarest kinds, by their `counts`. A host that was stopped early has
/// thousands of missing final reads, which would hide the others.
pub fn select_examples(mut examples: Vec<String>, counts: &BTreeMap<String, usize>) -> Vec<String> {
    examples.sort_by_cached_key(|text| counts.get(text.lines().next().unwrap_or_default()));
    examples.truncate(MAX_PRINTED_VIOLATIONS);
    examples
}

pub fn hash_plan(plan: &Plan) -> Digest {
    hash_value("tiwa-lab/plan", &plan.seed)
}

impl ResultWriter {
    pub fn create(directory: &Path, plan: &Plan, host_index: usize) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let base_path = directory.join(format!("host-{host_index}-{}", get_unix_time_ms()));
        Ok(Self { base_path, header: (hash_plan(plan), host_index) })
    }

    /// Atomically replaces the earlier `results`.
    pub fn write_results<T: HostResult>(&self, results: &T) -> Result<()> {
        let path = self.base_path.with_extension(T::EXTENSION);
        write_private_file(&path, &encode(&(self.header, results)))
            .with_context(|| format!("cannot write {path:?}"))
    }
}

/// Reads every file of one kind in `directory`, by host index and then in order of time.
pub fn read_results<T: HostResult>(directory: &Path, plan: &Plan) -> Result<Vec<Vec<T>>> {
    let mut results: Vec<_> = plan.hosts.iter().map(|_| Vec::new()).collect();
    let paths: BTreeSet<_> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .with_context(|| format!("cannot read {directory:?}"))?;
    for path in paths {
        if path.extension().is_some_and(|extension| extension == T::EXTENSION) {
            let bytes = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
            let ((plan_hash, host_index), content): ((Digest, usize), T) = decode(&bytes)
                .with_context(|| format!("{path:?} is truncated, or from another tiwa-lab"))?;
            ensure!(
                plan_hash == hash_plan(plan) && host_index < results.len(),
                "{path:?} belongs to another plan; remove it"
            );
            results[host_index].push(content);
        }
    }
    Ok(results)
}
