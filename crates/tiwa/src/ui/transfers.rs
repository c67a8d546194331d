//! Uploads from a request body, and downloads into the output directory.

use std::{io, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::body::{Body, BodyDataStream};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{AbortHandle, AbortRegistration, Abortable},
    stream::{self, Fuse},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{
        Content, DirectoryEntry, Progress, PutMode, RecordInfo, StreamEntry, TransferState,
        UpdateOptions, VaultError, verify_second_pass,
    },
};

use super::{
    consent::{ReleaseWarning, attach_consent, request_missing_consent},
    inbox::{find_release, mark_read},
    unlocked::UnlockedVault,
};
use crate::commands::{profile::Profile, put::Exclusions, records::describe_record};

const MAX_TRANSFER_COUNT: usize = 8;
/// Holds the JSON of the largest directory listing.
const MAX_HEADER_BYTES: usize = 32 << 20;
const MAX_VIEWED_BYTES: u64 = 1_000_000;
const RESUME_DELAY: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentSource {
    Record(String),
    /// The name of a directory record, and a path in it.
    Entry(String, String),
    SurvivingRecord(String),
    Release(String),
}

#[derive(Deserialize)]
pub struct DownloadRequest {
    transfer_id: String,
    source: ContentSource,
    /// Whether to update the directory of that name in the output directory, instead of adding a copy.
    #[serde(default)]
    is_update: bool,
}

#[derive(Deserialize)]
pub struct UploadHeader {
    transfer_id: String,
    name: String,
    overwrite: bool,
    /// The length of the file, or the total of the directory's files.
    size_bytes: u64,
    /// `None` for a file.
    entries: Option<Vec<UploadEntry>>,
    #[serde(default)]
    accepted_warnings: Vec<String>,
    #[serde(default)]
    is_release_shown: bool,
}

#[derive(Deserialize)]
struct UploadEntry {
    #[serde(flatten)]
    entry: DirectoryEntry,
    modified_unix_ms: Option<i64>,
}

/// One line with an [`UploadHeader`], and then the content twice, because a browser does not
/// notice that a file changes while it is read. A truncated body yields an error.
pub struct UploadBody(Fuse<BodyDataStream>);

/// Lists a transfer in the status, and keeps it cancellable, until it is dropped.
struct ActiveTransfer<'a> {
    unlocked: &'a UnlockedVault,
    id: String,
}

impl UploadBody {
    pub fn new(body: Body) -> Self {
        Self(body.into_data_stream().fuse())
    }

    /// A browser reads the response only after it has sent the whole body.
    pub async fn discard_remainder(mut self) {
        while let Some(Ok(_)) = self.0.next().await {}
    }

    /// Also returns the start of the content.
    pub async fn read_header(&mut self) -> Result<(UploadHeader, Vec<u8>)> {
        let mut line = Vec::new();
        loop {
            let bytes = self.0.try_next().await?.context("the upload has no header")?;
            let line_end = bytes.iter().position(|&byte| byte == b'\n');
            line.extend(&bytes[..line_end.unwrap_or(bytes.len())]);
            ensure!(
                line.len() <= MAX_HEADER_BYTES,
                "the list of files exceeds {MAX_HEADER_BYTES} bytes"
            );
            if let Some(line_end) = line_end {
                return Ok((serde_json::from_slice(&line)?, bytes[line_end + 1..].to_vec()));
            }
        }
    }
}

impl<'a> ActiveTransfer<'a> {
    fn register(unlocked: &'a UnlockedVault, id: String) -> Result<(Self, AbortRegistration)> {
        let transfers = &mut unlocked.lock_operations().transfers;
        ensure!(!transfers.contains_key(&id), "the transfer ID is in use");
        ensure!(
            transfers.len() < MAX_TRANSFER_COUNT,
            "{MAX_TRANSFER_COUNT} transfers are running; wait until one has ended"
        );
        let (handle, registration) = AbortHandle::new_pair();
        transfers.insert(id.clone(), handle);
        Ok((Self { unlocked, id }, registration))
    }

    fn publish_progress(&self, progress: Progress) {
        let state = match progress.state {
            TransferState::Running => "running",
            TransferState::PausedForCheckIn => "paused",
            TransferState::Retrying => "retrying",
        };
        let json = json!({ "completed_bytes": progress.completed_bytes, "state": state });
        self.unlocked.update_status(|status| status["transfers"][&self.id] = json);
    }
}

impl Drop for ActiveTransfer<'_> {
    fn drop(&mut self) {
        self.unlocked.lock_operations().transfers.remove(&self.id);
        self.unlocked.remove_status_entry("transfers", &self.id);
    }
}

impl ContentSource {
    async fn open_content(&self, vault: &Vault) -> Result<Content> {
        Ok(match self {
            Self::Record(name) => vault.open_record(name).await?.1,
            Self::Entry(name, path) => {
                vault.open_entry(vault.open_record(name).await?.1, path).await?
            }
            Self::SurvivingRecord(name) => vault.open_surviving_record(name).await?.1,
            Self::Release(id) => {
                vault.open_release(&find_release(&mut Profile::load(vault)?, id)?.envelope).await?
            }
        })
    }

    fn mark_read(&self, vault: &Vault) -> Result<()> {
        if let Self::Release(id) = self { mark_read(vault, id) } else { Ok(()) }
    }
}

pub async fn upload_content(unlocked: &UnlockedVault, body: &mut UploadBody) -> Result<Value> {
    let (header, first_bytes) = body.read_header().await?;
    let UploadHeader {
        transfer_id,
        name,
        overwrite,
        size_bytes,
        entries,
        accepted_warnings,
        is_release_shown,
    } = header;
    let warning = ReleaseWarning {
        text: "this record has a release, whose recipients would get the new content",
        is_shown: is_release_shown,
        accepted_warnings: &accepted_warnings,
    };
    if overwrite && let Some(response) = warning.request_consent(&unlocked.vault, &name)? {
        return Ok(response);
    }
    let vault = attach_consent(&unlocked.vault, accepted_warnings);
    let (transfer, registration) = ActiveTransfer::register(unlocked, transfer_id)?;
    let remainder = (&mut body.0).map_ok(Vec::from).map_err(io::Error::other);
    let passes = stream::iter([Ok(first_bytes)]).chain(remainder).boxed();
    let content = verify_second_pass(passes, size_bytes).boxed();
    let mode = if overwrite { PutMode::Overwrite } else { PutMode::Create };
    let on_progress = |progress| transfer.publish_progress(progress);
    let convert_entry =
        |UploadEntry { entry, modified_unix_ms }| StreamEntry { entry, modified_unix_ms };
    let entries = entries.map(|entries| Vec::from_iter(entries.into_iter().map(convert_entry)));
    let upload = vault.put_dated_stream(&name, entries, content, mode, &on_progress);
    let result = Abortable::new(upload, registration)
        .await
        .ok()
        .context("cancelled before the save was confirmed; save the same item again to resume")?;
    unlocked.cleanup_request.notify_one();
    request_missing_consent(&vault, result.map(describe_saved_record).map_err(Into::into))
}

fn describe_saved_record(record: RecordInfo) -> Value {
    let mut json = describe_record(&record);
    json["merged"] = json!(!record.is_seen);
    json
}

/// Lists the regular files of the directory record `name`.
pub async fn list_files(vault: &Vault, name: &str) -> Result<Value> {
    let entries = vault.list_entries(&vault.open_record(name).await?.1).await?;
    let files = entries.iter().filter(|entry| !entry.is_directory && entry.link_target.is_none());
    Ok(files
        .map(|it| json!({ "name": it.path, "size_bytes": it.size_bytes, "is_directory": false }))
        .collect())
}

/// Returns whether `tiwa put --exclude` with `patterns` skips each of the relative `paths`.
pub fn match_exclusions(patterns: Vec<String>, paths: &[String]) -> Result<Value> {
    let is_excluded = Exclusions { patterns }.build_filter()?;
    let is_skipped = |path: &String| {
        Path::new(path).ancestors().any(|it| !it.as_os_str().is_empty() && is_excluded(it))
    };
    Ok(paths.iter().map(is_skipped).collect())
}

/// Updates the copy of `source` in the output directory, and keeps its local changes.
async fn update_copy(transfer: &ActiveTransfer<'_>, source: &ContentSource) -> Result<Value> {
    let UnlockedVault { vault, output_directory, .. } = transfer.unlocked;
    let content = source.open_content(vault).await?;
    let path = output_directory.join(content.get_file_name());
    ensure!(vault.is_known_copy(&content, &path), "{path:?} is no copy of it; download it first");
    let on_progress = |progress| transfer.publish_progress(progress);
    let options = UpdateOptions { is_saved_as_stream: true, ..UpdateOptions::default() };
    let update = vault.update_copy(&content, &path, options, &on_progress).await?;
    Ok(json!({
        "path": path.to_string_lossy(),
        "written_count": update.written_paths.len(),
        "removed_count": update.removed_paths.len(),
        "kept_count": update.kept_paths.len(),
    }))
}

/// Returns the new paths. The same request resumes a failed or cancelled download.
pub async fn download_content(unlocked: &UnlockedVault, request: DownloadRequest) -> Result<Value> {
    let UnlockedVault { vault, output_directory, .. } = unlocked;
    let (transfer, registration) = ActiveTransfer::register(unlocked, request.transfer_id)?;
    if request.is_update {
        let update =
            Abortable::new(Box::pin(update_copy(&transfer, &request.source)), registration);
        return update.await.ok().context("cancelled; update the copy again to complete it")?;
    }
    let download = async {
        let content = request.source.open_content(vault).await?;
        let on_progress = |progress| transfer.publish_progress(progress);
        loop {
            match vault.save_new_copy(&content, output_directory, &on_progress).await {
                // One call ends after a long outage, and the next one resumes.
                Err(error @ VaultError::Client(_)) if error.is_retryable() => {
                    tokio::time::sleep(RESUME_DELAY).await
                }
                result => return anyhow::Ok(result?),
            }
        }
    };
    let copy = Abortable::new(download, registration).await.ok().context("cancelled")??;
    request.source.mark_read(vault)?;
    let list_path = copy.rename_list_path.as_ref().map(|path| path.to_string_lossy());
    Ok(json!({ "path": copy.path.to_string_lossy(), "rename_list_path": list_path }))
}

pub async fn read_text(vault: &Vault, source: &ContentSource) -> Result<Value> {
    let content = source.open_content(vault).await?;
    ensure!(
        content.size_bytes <= MAX_VIEWED_BYTES,
        "the file exceeds {MAX_VIEWED_BYTES} bytes; download it instead"
    );
    let text = String::from_utf8(vault.fetch_content(&content).await?).ok();
    let text = text.context("the file is not UTF-8 text; download it instead")?;
    vault.mark_seen(&content)?;
    source.mark_read(vault)?;
    Ok(text.into())
}
