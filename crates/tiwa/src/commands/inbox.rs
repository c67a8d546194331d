//! `tiwa address` and `tiwa inbox`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::File,
    io::{ErrorKind, Read},
    path::{Path, PathBuf},
    sync::atomic::AtomicU64,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use tiwa_client::{
    Identity, OpenedEnvelope, ScanProgress, Vault,
    vault::{REHEARSAL_FILE_NAME, SavedCopy, VaultError, parse_identities},
};
use zeroize::Zeroizing;

use super::{
    arrival_command::ArrivalCommand,
    cluster::listen_for_termination,
    collection_queue::CollectionQueue,
    contacts::ContactList,
    deadline::{format_time, format_utc},
    output::{PartialReport, Report, escape_controls, print_progress},
    profile::Profile,
    progress::create_progress_display,
    session::Session,
};

/// `--watch` waits a random time in this range between scans.
pub const WATCH_INTERVAL_MS: std::ops::Range<u64> = 4000..8000;
pub const MAX_CONCURRENT_COLLECTIONS: usize = 8;
const PERSISTENT_FAILURE_RETRY_DELAY: Duration = Duration::from_secs(600);
const MAX_IDENTITY_FILE_BYTES: usize = 16 << 10;

#[derive(clap::Args)]
pub struct InboxArguments {
    /// Gets one subdirectory for each release; an existing subdirectory is left as it is
    #[arg(long = "output", short, value_name = "DIR", default_value = "inbox")]
    output_directory: PathBuf,
    /// Keep collecting until interrupted
    #[arg(long)]
    watch: bool,
    /// Run this shell command for each arrival, with its JSON on standard input and TIWA_RELEASE_DIRECTORY set
    #[arg(long = "exec", value_name = "COMMAND")]
    command: Option<String>,
    /// Also collect for the keys in this file, as age-keygen writes it
    #[arg(long = "identity", short, value_name = "FILE")]
    identity_files: Vec<PathBuf>,
    /// Download this release even if it exceeds the disk space limit
    #[arg(long = "download", value_name = "ID")]
    requested_ids: Vec<String>,
}

pub fn show_address(session: &mut Session) -> Result<Report> {
    let vault = session.open_vault()?;
    let (address, fingerprint) =
        (vault.get_address().to_string(), vault.get_fingerprint().to_string());
    print_progress(&format!(
        "Recipients see your releases as sent by {fingerprint}.\nOthers release to you with this address:"
    ));
    let json = json!({ "address": address, "fingerprint": fingerprint });
    Ok(Report { text: address + "\n", ..Report::from_json(json) })
}

pub async fn collect_releases(arguments: InboxArguments, session: &mut Session) -> Result<Report> {
    let mut identities = Vec::new();
    for path in &arguments.identity_files {
        let result = read_identity_file(path);
        identities
            .extend(result.with_context(|| format!("cannot use the identity file {path:?}"))?);
    }
    let is_json = session.is_json;
    let vault = session.open_vault()?;
    let profile = Profile::load(vault)?;
    identities.extend(profile.list_identities());
    let collector = Collector {
        vault,
        contacts: profile.contacts,
        identities,
        output_directory: arguments.output_directory,
        requested_ids: arguments.requested_ids,
        reserved_bytes: AtomicU64::new(0),
        arrival_command: ArrivalCommand::start(arguments.command),
    };
    let mut collections = Collections {
        queue: CollectionQueue::new(),
        reported_ids: BTreeSet::new(),
        retry_times: BTreeMap::new(),
        progress: ScanProgress::default(),
        remaining_feed_count: 0,
    };
    if !arguments.watch {
        let outcome = collector.collect_new_releases(&mut collections, false).await?;
        drop(collections);
        collector.arrival_command.wait_until_idle().await;
        if outcome.report.text.is_empty() && outcome.error.is_none() {
            print_progress("Nothing has been released to you.");
        }
        return outcome.into_result(session);
    }
    let termination = listen_for_termination()?;
    print_progress("Watching for releases. Press Ctrl-C to stop.");
    tokio::select! {
        () = termination => Ok(Report::default()),
        result = collector.watch_feeds(collections, is_json) => result,
    }
}

struct Collector<'a> {
    vault: &'a Vault,
    contacts: ContactList,
    identities: Vec<Identity>,
    output_directory: PathBuf,
    requested_ids: Vec<String>,
    reserved_bytes: AtomicU64,
    arrival_command: ArrivalCommand,
}

/// What outlasts one scan.
struct Collections<'a> {
    queue: CollectionQueue<'a, Result<(String, Value)>>,
    reported_ids: BTreeSet<String>,
    retry_times: BTreeMap<String, Instant>,
    progress: ScanProgress,
    /// The older feeds that the last step has left.
    remaining_feed_count: usize,
}

impl Collector<'_> {
    /// Retries after every error of the network or a disk, and never ends because of one envelope.
    async fn watch_feeds<'a>(
        &'a self,
        mut collections: Collections<'a>,
        is_json: bool,
    ) -> Result<Report> {
        let (mut last_warning, mut unprinted_reports) = (None, VecDeque::new());
        loop {
            let result = self.collect_new_releases(&mut collections, true).await;
            let PartialReport { report, error } = match result {
                Err(error) if error.downcast_ref().is_some_and(is_scan_retryable) => {
                    PartialReport { error: Some(error), ..PartialReport::default() }
                }
                result => result?,
            };
            if !report.text.is_empty() {
                unprinted_reports.push_back(report);
            }
            let error = print_reports(&mut unprinted_reports, is_json).err().or(error);
            let warning = error.as_ref().map(|error| format!("warning: {error:#}; retrying"));
            warning
                .iter()
                .filter(|_| warning != last_warning)
                .for_each(|text| print_progress(text));
            last_warning = warning;
            let interval = Duration::from_millis(rand::random_range(WATCH_INTERVAL_MS));
            if std::mem::take(&mut collections.remaining_feed_count) == 0 {
                collections.queue.run_concurrently(tokio::time::sleep(interval)).await;
            }
        }
    }

    /// With `is_watching`, a later call reports the downloads that are slow.
    async fn collect_new_releases<'a>(
        &'a self,
        Collections { queue, reported_ids, retry_times, progress, remaining_feed_count }: &mut Collections<'a>,
        is_watching: bool,
    ) -> Result<PartialReport> {
        retry_times.retain(|_, retry_time| *retry_time > Instant::now());
        let mut queued_ids = BTreeSet::new();
        let inbox = loop {
            let scan =
                queue.run_concurrently(self.vault.scan_inbox_step(&self.identities, progress));
            let mut inbox = scan.await.context("cannot read the feeds")?;
            for envelope in std::mem::take(&mut inbox.envelopes) {
                let id = envelope.get_id();
                if !reported_ids.contains(&id)
                    && !retry_times.contains_key(&id)
                    && queued_ids.insert(id.clone())
                {
                    queue.add_download(id, async move { self.collect_release(&envelope).await });
                }
            }
            queue.start_downloads().await;
            *remaining_feed_count = inbox.remaining_feed_count;
            if inbox.remaining_feed_count > 0 {
                print_progress(&format!(
                    "Releases found: {}, saved in {:?} as they arrive. Older feeds to read: {}.",
                    reported_ids.len() + queued_ids.len(),
                    self.output_directory,
                    inbox.remaining_feed_count
                ));
            }
            if is_watching || inbox.remaining_feed_count == 0 {
                break inbox;
            }
        };
        if !is_watching {
            queue.finish_downloads().await;
        }
        let (mut report, mut rows) = (Report::default(), Vec::new());
        let mut errors = Vec::new();
        let release_times_ms = self.vault.load_release_times_ms();
        for (id, result) in queue.take_results() {
            match result {
                Ok((mut text, mut json)) => {
                    json["id"] = json!(id);
                    if let Some(&time_ms) = release_times_ms.get(&id) {
                        json["released_by"] = json!(format_utc(time_ms));
                        json["released_by_unix_ms"] = json!(time_ms);
                        let verb = if json["rehearsal"] == true { "sent" } else { "released" };
                        text +=
                            &format!("; {verb} in the 24 hours before {}", format_time(time_ms));
                    }
                    report.text += &(escape_controls(&text, &[]) + "\n");
                    if json["state"] == "deferred" {
                        errors.insert(0, anyhow!("release {id} was not downloaded"));
                        retry_times.insert(id, Instant::now() + PERSISTENT_FAILURE_RETRY_DELAY);
                    } else {
                        reported_ids.insert(id);
                    }
                    self.arrival_command.add_release(&json);
                    rows.push(json);
                }
                Err(cause) => {
                    let cause = cause.context(format!("cannot collect release {id}"));
                    if is_persistent_failure(&cause) {
                        retry_times.insert(id, Instant::now() + PERSISTENT_FAILURE_RETRY_DELAY);
                    }
                    errors.push(cause);
                }
            }
        }
        let feed_count = inbox.unread_feed_count + inbox.unconfirmed_feed_count;
        if feed_count > 0 {
            errors.insert(0, VaultError::IncompleteFeeds(feed_count).into());
        }
        let error = select_error(errors);
        let is_complete = error.is_none() && queue.is_empty() && inbox.remaining_feed_count == 0;
        report.json = json!({ "releases": rows, "complete": is_complete });
        Ok(PartialReport { report, error })
    }

    async fn collect_release(&self, envelope: &OpenedEnvelope) -> Result<(String, Value)> {
        let subdirectory = self.output_directory.join(envelope.get_id());
        let sender = envelope.grant.verify_sender().map(|sender| sender.to_string());
        let sender_name = sender.as_ref().and_then(|sender| self.contacts.find_sender_name(sender));
        let mut label =
            sender.as_ref().map_or("unverified".to_owned(), |sender| format!("verified {sender}"));
        label.extend(sender_name.map(|name| format!(" ({name})")));
        let mut json = json!({ "directory": subdirectory.to_string_lossy(), "sender": sender });
        json["sender_name"] = json!(sender_name);
        let describe_kind =
            |is_rehearsal| if is_rehearsal { "a REHEARSAL (only a test) " } else { "" };
        let is_present =
            || subdirectory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        let describe_present = |mut json: Value| {
            let is_rehearsal = subdirectory.join(REHEARSAL_FILE_NAME).exists();
            json["state"] = json!("present");
            json["rehearsal"] = json!(is_rehearsal);
            let kind = describe_kind(is_rehearsal);
            (format!("Already collected {kind}{subdirectory:?}, sender {label}"), json)
        };
        if is_present() {
            return Ok(describe_present(json));
        }
        let on_progress = create_progress_display("Downloading");
        let id = envelope.get_id();
        let is_requested = self
            .requested_ids
            .iter()
            .any(|requested_id| requested_id.trim().eq_ignore_ascii_case(&id));
        let reserved_bytes = (!is_requested).then_some(&self.reserved_bytes);
        let result = self
            .vault
            .export_release(envelope, &self.output_directory, reserved_bytes, &on_progress)
            .await;
        let (content, SavedCopy { path, renames, rename_list_path }) = match result {
            Err(error) if error.is_invalid_release() => {
                let text = format!("Ignored the invalid release {id}: {error}");
                return Ok((text, json!({ "state": "invalid" })));
            }
            // Another process has collected it meanwhile.
            Err(VaultError::Io { source, .. })
                if matches!(
                    source.kind(),
                    ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists
                ) && is_present() =>
            {
                return Ok(describe_present(json));
            }
            Err(error @ VaultError::DiskSpaceLimit(size_bytes)) => {
                json["state"] = json!("deferred");
                json["size_bytes"] = json!(size_bytes);
                let hint = format!("to download it, add `--download {id}`");
                return Ok((format!("Deferred a release, sender {label}: {error}; {hint}"), json));
            }
            result => result.with_context(|| format!("sender {label}"))?,
        };
        let size_bytes = content.size_bytes;
        json["state"] = json!("collected");
        json["name"] = json!(content.name);
        json["path"] = json!(path.to_string_lossy());
        json["size_bytes"] = json!(size_bytes);
        json["is_directory"] = json!(content.is_directory);
        json["rehearsal"] = json!(content.is_rehearsal);
        let kind = describe_kind(content.is_rehearsal);
        json["renamed"] = json!(renames);
        let mut text = format!("Collected {kind}{path:?}, {size_bytes} bytes, sender {label}");
        if let Some(list_path) = rename_list_path {
            text += &format!("; changed names: {}, listed in {list_path:?}", renames.len());
        }
        Ok((text, json))
    }
}

/// A missing state directory was wiped, so it does not return.
fn is_scan_retryable(error: &VaultError) -> bool {
    error.is_retryable()
        || matches!(error, VaultError::Io { source, .. } if source.kind() != ErrorKind::NotFound)
}

/// Prints and removes `reports` in order, up to the first failure.
fn print_reports(reports: &mut VecDeque<Report>, is_json: bool) -> Result<()> {
    while let Some(report) = reports.front() {
        report.print_as(is_json)?;
        reports.pop_front();
    }
    Ok(())
}

/// Returns the last retryable error, whose exit code says that a release may be missing, or else
/// the last error. It prints the other persistent failures as warnings.
fn select_error(mut errors: Vec<anyhow::Error>) -> Option<anyhow::Error> {
    errors.sort_by_key(|error| error.downcast_ref().is_some_and(VaultError::is_retryable));
    let selected = errors.pop();
    for error in errors.into_iter().filter(is_persistent_failure) {
        print_progress(&format!("warning: {error:#}"));
    }
    selected
}

/// Whether `error` will probably recur in the next scan.
fn is_persistent_failure(error: &anyhow::Error) -> bool {
    let cause = error.downcast_ref::<VaultError>();
    cause.is_none_or(|cause| {
        matches!(
            cause,
            VaultError::MissingChunk
                | VaultError::LostChunk
                | VaultError::IncompleteDirectory { .. }
        ) || !cause.is_retryable()
    })
}

fn read_identity_file(path: &Path) -> Result<Vec<Identity>> {
    let mut text = Zeroizing::new(String::with_capacity(MAX_IDENTITY_FILE_BYTES + 1));
    let result =
        File::open(path)?.take(MAX_IDENTITY_FILE_BYTES as u64 + 1).read_to_string(&mut text);
    result.context("expected UTF-8 text; decrypt a protected file with `-i <(age -d FILE)`")?;
    ensure!(
        text.len() <= MAX_IDENTITY_FILE_BYTES,
        "the file exceeds {MAX_IDENTITY_FILE_BYTES} bytes"
    );
    Ok(parse_identities(&text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_scan_outranks_a_deferred_release() {
        let errors = vec![VaultError::IncompleteFeeds(1).into(), anyhow!("not downloaded")];
        let error = select_error(errors).unwrap();
        assert!(matches!(error.downcast_ref(), Some(VaultError::IncompleteFeeds(1))));
    }

    #[test]
    fn missing_chunks_and_io_errors_are_persistent_failures() {
        let io_error = VaultError::Stream(std::io::ErrorKind::StorageFull.into());
        assert!(is_persistent_failure(&io_error.into()));
        assert!(is_persistent_failure(&VaultError::MissingChunk.into()));
        assert!(!is_persistent_failure(&VaultError::TransferInProgress.into()));
    }
}
