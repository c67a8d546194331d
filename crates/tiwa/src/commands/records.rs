//! `tiwa put`, `get`, `ls` and `rm`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{PutMode, RecordInfo, RecordLoss, VaultError, stream_reader},
};
use tiwa_crypto::size_class::MAX_CONTENT_BYTES;
use unicode_normalization::UnicodeNormalization;

use super::{
    destination::Destination,
    failure::UsageError,
    input::{ask_confirmation, is_standard_stream},
    output::{Report, escape_controls, print_progress},
    progress::create_progress_display,
    session::Session,
};

#[derive(clap::Args)]
pub struct PutArguments {
    /// The file or directory to save, or - for standard input
    file: PathBuf,
    /// The record's name, of 1 to 255 bytes [default: the file name]
    #[arg(long)]
    name: Option<String>,
    /// Replace the record if it exists
    #[arg(long)]
    overwrite: bool,
}

#[derive(clap::Args)]
pub struct GetArguments {
    /// The record's name
    name: String,
    /// The file to create or replace, the directory to create, or - for standard output
    #[arg(long, short, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// If the record is unconfirmed, read its surviving version, which may not be the latest
    #[arg(long)]
    accept_unconfirmed: bool,
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// Show sizes, as --json does; this reads every record, so peers can tell that they share an owner
    #[arg(long, short)]
    long: bool,
    /// List this device's cache without using the network; it may be out of date
    #[arg(long)]
    cached: bool,
    /// List the surviving versions of whatever is unconfirmed; the list may be incomplete
    #[arg(long, conflicts_with = "cached")]
    accept_unconfirmed: bool,
    /// As --accept-unconfirmed, and save the surviving list of names as the confirmed one
    #[arg(long, conflicts_with = "cached")]
    repair: bool,
    /// Accept that names lost before a repair stay unlisted, so that check-in succeeds again
    #[arg(long, conflicts_with = "cached")]
    acknowledge_loss: bool,
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    /// The record's name
    name: String,
}

pub async fn put_record(arguments: PutArguments, session: &mut Session) -> Result<Report> {
    let name = &match arguments.name {
        Some(name) => name,
        None => get_default_name(&arguments.file)?,
    };
    let mode = if arguments.overwrite { PutMode::Overwrite } else { PutMode::Create };
    let vault = session.open_vault()?;
    let cached_records = vault.list_cached()?;
    let on_progress = create_progress_display("Uploading");
    let result = if is_standard_stream(&arguments.file) {
        vault.put_stream(name, None, stream_reader(std::io::stdin()), mode, &on_progress).await
    } else {
        vault.put_path(name, &arguments.file, mode, &on_progress).await
    };
    drop(on_progress);
    let record = result.with_context(|| format!("cannot save {name:?}"))?;
    let signers = record.list_receipt_signers();
    print_progress(&format!(
        "Saved {name:?}: {} bytes, version {}, {} signed receipts.",
        record.size_bytes,
        record.version.sequence(),
        signers.len()
    ));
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
    delete_unused_chunks(vault).await;
    let mut json = describe_record(&record);
    json["receipts"] = signers.iter().map(|peer_id| json!({ "peer_id": peer_id })).collect();
    Ok(Report::from_json(json))
}

pub async fn get_record(arguments: GetArguments, session: &mut Session) -> Result<Report> {
    let GetArguments { name, output, accept_unconfirmed } = arguments;
    let destination =
        Destination::open(&output).with_context(|| format!("cannot write to {output:?}"))?;
    let is_embedded = session.is_json && matches!(destination, Destination::StandardOutput);
    let describe_error = || format!("cannot read {name:?}");
    let vault = session.open_vault()?;
    let mut result = vault.open_record(&name).await;
    let is_unconfirmed = accept_unconfirmed
        && result
            .as_ref()
            .is_err_and(|error| error.is_data_loss() || matches!(error, VaultError::Unconfirmed));
    if is_unconfirmed {
        result = vault.open_surviving_record(&name).await;
    }
    let (record, content) =
        result.map_err(explain_trailing_slash(&name)).with_context(describe_error)?;
    if is_unconfirmed {
        print_progress("warning: the record is unconfirmed; a later version may have been saved");
    }
    let mut json = describe_record(&record);
    json["unconfirmed"] = json!(is_unconfirmed);
    if is_embedded && !content.is_directory {
        if record.size_bytes > MAX_CONTENT_BYTES {
            return Err(UsageError("--json embeds at most 2 MiB; pass -o FILE".to_owned()).into());
        }
        let bytes = vault.fetch_content(&content).await.with_context(describe_error)?;
        json["content"] = json!(str::from_utf8(&bytes).ok());
        json["content_hex"] = json!(hex::encode(&bytes));
        let vault = vault.clone();
        session.on_printed = Some(Box::new(move || {
            if let Err(error) = vault.mark_seen(&content).map_err(anyhow::Error::from) {
                print_progress(&format!("warning: this version does not count as read: {error:#}"));
            }
        }));
    } else {
        destination.write_content(vault, &content).await.with_context(describe_error)?;
    }
    Ok(Report::from_json(json))
}

pub async fn list_records(arguments: ListArguments, session: &mut Session) -> Result<Report> {
    let is_json = session.is_json;
    if arguments.repair && !session.is_confirmed {
        ask_confirmation("Keep the surviving names, without waiting for the missing members?")?;
    }
    if arguments.acknowledge_loss && !session.is_confirmed {
        ask_confirmation(
            "A release of an unlisted name will fire although you check in. Accept that?",
        )?;
    }
    let vault = session.open_vault()?;
    if arguments.repair && vault.repair_catalog().await.context("cannot repair the list")? > 0 {
        print_progress(
            "warning: names may be missing; run `tiwa ls --repair` on your other devices too",
        );
    }
    if arguments.acknowledge_loss {
        let result = vault.acknowledge_lost_entries().await;
        let had_loss = result.context("the loss is NOT acknowledged")?;
        print_progress(if had_loss {
            "Acknowledged the loss."
        } else {
            "There is no loss to acknowledge."
        });
    }
    if !(is_json
        || arguments.long
        || arguments.cached
        || arguments.accept_unconfirmed
        || arguments.repair)
    {
        let names = vault.list_names().await.context("cannot list the records")?;
        let text = names.iter().map(|name| format!("{}\n", escape_controls(name, &[]))).collect();
        return Ok(Report { text, json: json!({}) });
    }
    let result = if arguments.cached {
        vault.list_cached()
    } else if arguments.accept_unconfirmed || arguments.repair {
        vault.list_surviving().await.map(warn_of_unconfirmed)
    } else {
        vault.list().await
    };
    let records = result.context("cannot list the records")?;
    let format_row = |record: &RecordInfo| {
        let suffix = match record.loss {
            Some(RecordLoss::NoVersion) => "  (LOST)",
            Some(RecordLoss::MayBeOutdated) => "  (may be out of date)",
            None if record.is_directory => "  (directory)",
            None => "",
        };
        let release = match record {
            RecordInfo { is_fired: true, .. } => "  (FIRED)",
            RecordInfo { has_release: true, .. } => "  (release set)",
            _ => "",
        };
        format!(
            "{:>7}  {}{suffix}{release}\n",
            record.size_bytes,
            escape_controls(&record.name, &[])
        )
    };
    Ok(Report {
        text: records.iter().map(format_row).collect(),
        json: json!({
            "records": records.iter().map(describe_record).collect::<Value>(),
            "cached": arguments.cached,
        }),
    })
}

fn warn_of_unconfirmed(records: Vec<(RecordInfo, bool)>) -> Vec<RecordInfo> {
    for (record, _) in records.iter().filter(|(_, is_unconfirmed)| *is_unconfirmed) {
        print_progress(&format!(
            "warning: {:?} is unconfirmed until it is overwritten",
            record.name
        ));
    }
    records.into_iter().map(|(record, _)| record).collect()
}

pub async fn remove_record(arguments: RemoveArguments, session: &mut Session) -> Result<Report> {
    let (name, is_confirmed) = (arguments.name, session.is_confirmed);
    let vault = session.open_vault()?;
    let has_release = (vault.list_cached()?.iter())
        .any(|record| record.has_release && record.name.chars().eq(name.nfc()));
    let subject = format!("{name:?}{}", if has_release { " and its pending release" } else { "" });
    if !is_confirmed {
        ask_confirmation(&format!("Remove {subject} permanently, for all devices?"))?;
    }
    let result = vault.remove(&name).await.map_err(explain_trailing_slash(&name));
    result.with_context(|| format!("cannot remove {name:?}"))?;
    print_progress(&format!("Removed {subject}."));
    delete_unused_chunks(vault).await;
    Ok(Report::from_json(json!({ "name": name, "removed": true })))
}

/// Adds the likely cause if `name` is not found and ends with the `/` that a shell's completion adds.
/// A name may end with one, so the other name is not used in its stead.
pub fn explain_trailing_slash(name: &str) -> impl FnOnce(VaultError) -> anyhow::Error {
    move |error| match (&error, name.trim_end_matches('/')) {
        (VaultError::NotFound, trimmed) if trimmed != name && !trimmed.is_empty() => {
            let cause =
                format!("`put` omits a directory's final \"/\" from its name, so use {trimmed:?}");
            anyhow::Error::from(error).context(cause)
        }
        _ => error.into(),
    }
}

/// A failure is only a warning, because no record holds the keys of these chunks any more.
async fn delete_unused_chunks(vault: &Vault) {
    let result =
        vault.delete_unused_chunks(&create_progress_display("Deleting unused chunks")).await;
    if let Err(error) = result {
        print_progress(&format!("warning: unused chunks remain until the next put or rm: {error}"));
    }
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

/// `random` is hexadecimal because many JSON parsers round integers above 2^53.
pub fn describe_record(record: &RecordInfo) -> Value {
    let version = record.version;
    json!({
        "name": record.name,
        "size_bytes": record.size_bytes,
        "is_directory": record.is_directory,
        "has_release": record.has_release,
        "is_fired": record.is_fired,
        "loss": record.loss,
        "version": {
            "generation": version.generation(),
            "counter": version.sequence(),
            "random": format!("{:016x}", version.random),
        },
    })
}
