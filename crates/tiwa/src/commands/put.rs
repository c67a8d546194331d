//! `tiwa put`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use globset::{GlobBuilder, GlobSetBuilder};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{PathFilter, PutMode, PutOptions, RecordInfo, stream_reader},
};

use super::{
    failure::UsageError,
    input::is_standard_stream,
    output::{Report, print_progress},
    progress::create_progress_display,
    records::{delete_unused_chunks, describe_record},
    session::Session,
};

#[derive(clap::Args)]
pub struct PutArguments {
    /// The file or directory to save, or - for standard input
    file: PathBuf,
    /// The record's name, of 1 to 255 bytes [default: the file name]
    #[arg(long)]
    name: Option<String>,
    /// Replace the record if it exists; only what has changed is uploaded
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    exclusions: Exclusions,
    /// Check that the saved chunks of unchanged data still exist, and upload those that do not
    #[arg(long)]
    verify: bool,
}

#[derive(clap::Args)]
pub struct Exclusions {
    /// Skip a directory's entries with this name, or with a / this relative path; * and ** match as in
    /// .gitignore
    #[arg(long = "exclude", value_name = "PATTERN")]
    patterns: Vec<String>,
}

impl Exclusions {
    pub fn build_filter(&self) -> Result<PathFilter> {
        let mut globs = GlobSetBuilder::new();
        for pattern in &self.patterns {
            let trimmed = pattern.trim_end_matches('/');
            let glob = match trimmed.contains('/') {
                true => trimmed.trim_start_matches("./").trim_start_matches('/').to_owned(),
                false => format!("**/{trimmed}"),
            };
            let glob = GlobBuilder::new(&glob).literal_separator(true).build();
            let to_error =
                |error: globset::Error| format!("--exclude {pattern:?}: {}", error.kind());
            globs.add(glob.map_err(|error| UsageError(to_error(error)))?);
        }
        let globs = globs.build()?;
        Ok(Arc::new(move |path| globs.is_match(path)))
    }
}

pub async fn put_records(arguments: PutArguments, session: &mut Session) -> Result<Report> {
    let name = &match arguments.name {
        Some(name) => name,
        None => get_default_name(&arguments.file)?,
    };
    let options = PutOptions {
        mode: if arguments.overwrite { PutMode::Overwrite } else { PutMode::Create },
        is_excluded: arguments.exclusions.build_filter()?,
        verifies_chunks: arguments.verify,
    };
    let vault = session.open_vault()?;
    let cached_records = vault.list_cached()?;
    let record = put_path(vault, name, &arguments.file, &options).await?;
    let json = report_record(&record, &cached_records);
    delete_unused_chunks(vault).await;
    Ok(Report::from_json(json))
}

async fn put_path(
    vault: &Vault,
    name: &str,
    path: &Path,
    options: &PutOptions,
) -> Result<RecordInfo> {
    let on_progress = create_progress_display("Uploading");
    let result = if is_standard_stream(path) {
        let content = stream_reader(std::io::stdin());
        vault.put_stream(name, None, content, options.mode, &on_progress).await
    } else {
        vault.put_path_with(name, path, options, &on_progress).await
    };
    result.with_context(|| format!("cannot save {name:?}"))
}

/// Says that `record` is saved, and returns its JSON. `cached_records` precede the save.
fn report_record(record: &RecordInfo, cached_records: &[RecordInfo]) -> Value {
    let signers = record.list_receipt_signers();
    print_progress(&format!(
        "Saved {:?}: {} bytes, version {}, {} signed receipts.",
        record.name,
        record.size_bytes,
        record.version.sequence(),
        signers.len()
    ));
    if !record.is_seen {
        print_progress(
            "It also has changes of another device, which `tiwa get NAME -o DIRECTORY --update` adds to \
             your copy.",
        );
    }
    if record.has_release {
        print_progress(
            "Its release stays set, with the same deadline, and now covers this content.",
        );
    } else if cached_records.iter().any(|cached| cached.name == record.name && cached.has_release) {
        print_progress(
            "warning: this record no longer has a release; set one with \
             `tiwa release set NAME --to RECIPIENT --after DURATION`",
        );
    }
    let mut json = describe_record(record);
    json["receipts"] = signers.iter().map(|peer_id| json!({ "peer_id": peer_id })).collect();
    json["merged"] = json!(!record.is_seen);
    json
}

fn get_default_name(path: &Path) -> Result<String> {
    if is_standard_stream(path) {
        let message = "standard input has no file name; pass --name NAME";
        return Err(UsageError(message.to_owned()).into());
    }
    // Only `.`, `..` and the like are resolved, since a symbolic link keeps its own name.
    let path = match path.file_name() {
        Some(_) => path.to_owned(),
        None => path.canonicalize().with_context(|| format!("cannot access {path:?}"))?,
    };
    let defect = match path.file_name().map(|file_name| file_name.to_str()) {
        Some(Some(name)) => return Ok(name.to_owned()),
        Some(None) => "UTF-8 file name",
        None => "file name",
    };
    Err(UsageError(format!("{path:?} has no {defect}; pass --name NAME")).into())
}
