//! `tiwa get`, `ls`, `mv` and `rm`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{EntryInfo, RecordInfo, RecordLoss, UpdateOptions, VaultError},
};
use tiwa_crypto::size_class::MAX_CONTENT_BYTES;
use unicode_normalization::UnicodeNormalization;

use super::{
    destination::Destination,
    failure::UsageError,
    input::ask_confirmation,
    output::{Report, escape_controls, print_progress},
    progress::create_progress_display,
    put::Exclusions,
    session::Session,
};

#[derive(clap::Args)]
#[command(mut_arg("patterns", |argument| argument.requires("update")))]
pub struct GetArguments {
    /// The record's name, or NAME/PATH for one entry of a directory
    name: String,
    /// The file to create or replace, the directory to create, or - for standard output
    #[arg(long, short, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// If the record is unconfirmed, read its surviving version, which may not be the latest
    #[arg(long)]
    accept_unconfirmed: bool,
    /// Update the directory at -o even if it has changes of its own, and keep those
    #[arg(long, requires = "output")]
    update: bool,
    #[command(flatten)]
    exclusions: Exclusions,
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// List the entries of this directory record, or those below NAME/PATH
    #[arg(conflicts_with_all = ["cached", "accept_unconfirmed", "repair", "acknowledge_loss"])]
    name: Option<String>,
    /// Show sizes, as --json does; this reads every record, so peers can tell that they share an owner
    #[arg(long, short)]
    long: bool,
    /// List only the names, with --json too; this reads no record that the catalog confirms
    #[arg(long, conflicts_with_all = ["name", "long", "cached", "accept_unconfirmed", "repair"])]
    short: bool,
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

#[derive(clap::Args)]
pub struct MoveArguments {
    /// The record's name
    name: String,
    /// A name that no record has
    new_name: String,
}

pub async fn get_record(arguments: GetArguments, session: &mut Session) -> Result<Report> {
    let GetArguments { name, output, accept_unconfirmed, update, exclusions } = arguments;
    let is_excluded = exclusions.build_filter()?;
    let destination =
        Destination::open(&output).with_context(|| format!("cannot write to {output:?}"))?;
    let is_embedded = session.is_json && matches!(destination, Destination::StandardOutput);
    let describe_error = || format!("cannot read {name:?}");
    let vault = session.open_vault()?;
    let mut result = vault.open_path(&name).await;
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
    if let Some(path) = content.get_path() {
        (json["path"], json["size_bytes"]) = (json!(path), json!(content.size_bytes));
        json["is_directory"] = json!(content.is_directory);
    }
    if (update && output.is_dir()) || vault.is_known_copy(&content, &output) {
        let options =
            UpdateOptions { is_excluded, keeps_local_changes: update, is_saved_as_stream: false };
        let on_progress = create_progress_display("Downloading");
        let result = vault.update_copy(&content, &output, options, &on_progress).await;
        drop(on_progress);
        let update = result.with_context(|| format!("cannot update {output:?}"))?;
        let (written_count, removed_count) =
            (update.written_paths.len(), update.removed_paths.len());
        print_progress(&format!(
            "Updated {output:?}: {written_count} written, {removed_count} removed, {} local changes kept.",
            update.kept_paths.len()
        ));
        json["kept_paths"] = json!(update.kept_paths);
        (json["written_paths"], json["removed_paths"]) =
            (json!(update.written_paths), json!(update.removed_paths));
    } else if is_embedded && !content.is_directory {
        if content.size_bytes > MAX_CONTENT_BYTES as u64 {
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
    if let Some(name) = arguments.name {
        return list_entries(session.open_vault()?, &name, arguments.long).await;
    }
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
    if arguments.short
        || !(is_json
            || arguments.long
            || arguments.cached
            || arguments.accept_unconfirmed
            || arguments.repair)
    {
        let names = vault.list_names().await.context("cannot list the records")?;
        let text = names.iter().map(|name| format!("{}\n", escape_controls(name, &[]))).collect();
        let records = Value::from_iter(names.iter().map(|name| json!({ "name": name })));
        return Ok(Report { text, json: json!({ "records": records, "cached": false }) });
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

async fn list_entries(vault: &Vault, name: &str, is_long: bool) -> Result<Report> {
    let describe_error = || format!("cannot list {name:?}");
    let mut result = vault.open_path(name).await;
    if let (Err(VaultError::NotFound), Some(trimmed @ [_, ..])) =
        (&result, name.strip_suffix('/').map(str::as_bytes))
    {
        result = vault.open_path(&name[..trimmed.len()]).await;
    }
    let (record, content) = result.with_context(describe_error)?;
    let entries = vault.list_entries(&content).await.with_context(describe_error)?;
    let format_row = |entry: &EntryInfo| {
        let path = escape_controls(&entry.path, &[]) + if entry.is_directory { "/" } else { "" };
        if !is_long {
            return path + "\n";
        }
        let time =
            entry.modified_at_s.and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
        let time = time.map(|it| {
            it.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %R").to_string()
        });
        let target = (entry.link_target.as_ref())
            .map(|target| format!(" -> {}", escape_controls(&target.to_string_lossy(), &[])));
        let (time, target) = (time.unwrap_or_default(), target.unwrap_or_default());
        format!("{:>10}  {time:<16}  {path}{target}\n", entry.size_bytes)
    };
    let describe_entry = |entry: &EntryInfo| {
        json!({
            "path": entry.path,
            "size_bytes": entry.size_bytes,
            "is_directory": entry.is_directory,
            "is_executable": entry.is_executable,
            "modified_unix_s": entry.modified_at_s,
            "link_target": entry.link_target.as_ref().map(|target| target.to_string_lossy()),
        })
    };
    let mut json = describe_record(&record);
    json["entries"] = entries.iter().map(describe_entry).collect();
    Ok(Report { text: entries.iter().map(format_row).collect(), json })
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

pub async fn move_record(arguments: MoveArguments, session: &mut Session) -> Result<Report> {
    let MoveArguments { name, new_name } = arguments;
    let vault = session.open_vault()?;
    let result = vault.rename(&name, &new_name).await.map_err(explain_trailing_slash(&name));
    if result.is_err() && vault.has_unfinished_rename(&name, &new_name) {
        print_progress(&format!(
            "warning: {new_name:?} may exist now, with a copy of any release; repeat this command, or \
             remove that name"
        ));
    }
    let record = result.with_context(|| format!("cannot rename {name:?} to {new_name:?}"))?;
    let release =
        if record.has_release { " Its release keeps its recipients and its deadline." } else { "" };
    print_progress(&format!("Renamed {name:?} to {new_name:?}.{release}"));
    delete_unused_chunks(vault).await;
    Ok(Report::from_json(describe_record(&record)))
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
    let releases = vault.list_cached_releases().map_or(Vec::new(), |report| report.releases);
    if releases.iter().any(|it| it.lock.is_some() && it.name.chars().eq(name.nfc())) {
        print_progress("warning: its locked release has its own copy, which is NOT removed");
    }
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
pub async fn delete_unused_chunks(vault: &Vault) {
    let result =
        vault.delete_unused_chunks(&create_progress_display("Deleting unused chunks")).await;
    if let Err(error) = result {
        print_progress(&format!("warning: unused chunks remain until the next put or rm: {error}"));
    }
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
