//! `tiwa put`.

use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use globset::{GlobBuilder, GlobSetBuilder};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{PathFilter, PutMode, PutOptions, RecordInfo, VaultError, stream_reader},
};
use unicode_normalization::UnicodeNormalization;

use super::{
    failure::UsageError,
    input::is_standard_stream,
    output::{PartialReport, Report, print_progress},
    progress::create_progress_display,
    records::{delete_unused_chunks, describe_record},
    session::Session,
};

#[derive(clap::Args)]
pub struct PutArguments {
    /// The files and directories to save, each as one record, or - for standard input
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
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
    pub patterns: Vec<String>,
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
    let paths = assign_names(arguments.files, arguments.name)?;
    let options = PutOptions {
        mode: if arguments.overwrite { PutMode::Overwrite } else { PutMode::Create },
        is_excluded: arguments.exclusions.build_filter()?,
        verifies_chunks: arguments.verify,
        on_external_link: Arc::new(|link| {
            print_progress(&format!(
                "warning: {link:?} is a symbolic link; its target is NOT saved"
            ))
        }),
    };
    let vault = session.open_vault()?;
    let cached_records = vault.list_cached()?;
    let PartialReport { report, error } = match &paths[..] {
        [(name, path)] => {
            let record = put_path(vault, name, path, &options).await?;
            PartialReport {
                report: Report::from_json(report_record(&record, &cached_records)),
                error: None,
            }
        }
        paths => put_paths(vault, paths, &options, &cached_records).await,
    };
    delete_unused_chunks(vault).await;
    PartialReport { report, error }.into_result(session)
}

/// Pairs each of `files` with the name of its record.
fn assign_names(files: Vec<PathBuf>, name: Option<String>) -> Result<Vec<(String, PathBuf)>> {
    if files.len() > 1 && (name.is_some() || files.iter().any(|path| is_standard_stream(path))) {
        let message =
            "--name and standard input need a single FILE; each of several gets its file name";
        return Err(UsageError(message.to_owned()).into());
    }
    let mut paths_by_name = HashMap::<String, PathBuf>::new();
    let assign_name = |path: PathBuf| {
        let name = name.clone().map_or_else(|| get_default_name(&path), Ok)?;
        match paths_by_name.insert(name.nfc().collect(), path.clone()) {
            None => Ok((name, path)),
            Some(other) => Err(UsageError(format!(
                "{other:?} and {path:?} would both be named {name:?}; save one with --name"
            ))
            .into()),
        }
    };
    files.into_iter().map(assign_name).collect()
}

/// One path's failure stops no other. The error is that of the first such path.
async fn put_paths(
    vault: &Vault,
    paths: &[(String, PathBuf)],
    options: &PutOptions,
    cached_records: &[RecordInfo],
) -> PartialReport {
    let (mut records, mut errors) = (BTreeMap::new(), BTreeMap::new());
    let mut add_result = |index: usize, result: Result<RecordInfo, VaultError>| match result
        .with_context(|| format!("cannot save {:?}", paths[index].0))
    {
        Ok(record) => drop(records.insert(index, report_record(&record, cached_records))),
        Err(error) => {
            print_progress(&format!("{error:#}"));
            errors.insert(index, error);
        }
    };
    let result = vault
        .put_paths(paths, options, &create_progress_display("Uploading"), &mut add_result)
        .await;
    let is_unsaved = |(index, _): &(usize, _)| !records.contains_key(index);
    let unsaved_names =
        Vec::from_iter(paths.iter().enumerate().filter(is_unsaved).map(|(_, (name, _))| name));
    let error = result.err().map(anyhow::Error::from).or(errors.into_values().next());
    let summary = format!("{} of {} records are NOT saved", unsaved_names.len(), paths.len());
    let json =
        json!({ "records": Vec::from_iter(records.into_values()), "unsaved_names": unsaved_names });
    PartialReport {
        report: Report::from_json(json),
        error: error.map(|error| error.context(summary)),
    }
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
