//! `tiwa phrase replace`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result};
use serde_json::json;
use tiwa_client::{
    Vault,
    vault::{SeedChangeProgress, SeedChangeReport},
};

use super::{
    device::confirm_phrase,
    input::ask_confirmation,
    output::{Report, print_progress},
    progress::create_progress_display,
    records::delete_unused_chunks,
    session::Session,
};

const EFFECT: &str = "\
This copies every record and release to a new recovery phrase, and deletes the old ones. It takes as many
storage tokens as saving them did. Your address and fingerprint change, and your other devices need the new phrase.";
pub const FAILURE: &str = "the move to the new recovery phrase is NOT finished";
const PROGRESS_STEP: usize = 50;

pub async fn replace_phrase(session: &mut Session) -> Result<Report> {
    let is_confirmed = session.is_confirmed;
    let (vault, passphrase) = session.open_vault_with_passphrase()?;
    let (mut vault, display) = (vault.clone(), create_progress_display("Transferring"));
    let on_progress = |progress| match progress {
        SeedChangeProgress::Transfer(progress) => display(progress),
        SeedChangeProgress::Copied(count, total) => {
            print_progress(&format!("Copied {count} of {total} records."));
        }
        SeedChangeProgress::Deleted(count, total) if count % PROGRESS_STEP == 0 => {
            print_progress(&format!("Moved {count} of {total} records, with their releases."));
        }
        SeedChangeProgress::Deleted(..) => {}
    };
    if !vault.has_previous_seed() {
        if !vault.has_next_seed() && !is_confirmed {
            ask_confirmation(&format!("{EFFECT}\nContinue?"))?;
        }
        let next = vault.prepare_seed_change(&passphrase)?;
        if let Some(phrase) = next.get_unconfirmed_phrase()? {
            print_progress(&format!("Write down the new recovery phrase:\n{}", *phrase));
            session.partial_report = Report::from_json(json!({ "recovery_phrase": *phrase }));
            if !is_confirmed {
                let source =
                    if stdin().is_terminal() { "" } else { " on standard input, or --yes" };
                confirm_phrase(&next).with_context(|| {
                    format!("nothing has moved; repeat this command with the new phrase{source}")
                })?;
            }
        }
        let switched = vault.switch_seed(&next, &on_progress).await.context(FAILURE)?;
        vault = session.set_vault(switched).clone();
    }
    let report = vault.finish_seed_change(&on_progress).await.context(FAILURE)?;
    delete_unused_chunks(&vault).await;
    print_progress(&describe_change(&vault, &report).join("\n"));
    let mut json = json!({
        "record_count": report.record_count,
        "fired_names": report.fired_names,
        "cancelled_names": report.cancelled_names,
        "conflict_names": report.conflict_names,
        "address": vault.get_address().to_string(),
        "fingerprint": vault.get_fingerprint().to_string(),
    });
    let phrase = vault.get_unconfirmed_phrase()?;
    json["recovery_phrase"] = json!(phrase.as_deref());
    Ok(Report::from_json(json))
}

/// Returns what the owner must know and do, as paragraphs.
pub fn describe_change(vault: &Vault, report: &SeedChangeReport) -> Vec<String> {
    let mut paragraphs = vec![
        format!("Records moved to the new phrase: {}. The old ones are deleted.", report.record_count),
        format!(
            "Tell your recipients not to trust your old fingerprint, and give them the new one, {}. \
             Give senders your new address, {}. Only this device also collects for the old address, \
             and so can a thief.",
            vault.get_fingerprint(),
            vault.get_address()
        ),
        "Wipe your other devices, and recover them with the new phrase. Any check-in key has ended."
            .to_owned(),
    ];
    let releases = vault.list_cached_releases().map_or(Vec::new(), |report| report.releases);
    if releases.iter().any(|release| release.lock.is_some()) {
        paragraphs.push(
            "Locked releases keep their codes and the old fingerprint. A thief can still postpone \
             them until their final deadlines."
                .to_owned(),
        );
    }
    for name in &report.cancelled_names {
        paragraphs.push(format!(
            "WARNING: {name:?} NO LONGER has a release, because another device cancelled it before \
             it moved. Set it again if that was not you."
        ));
    }
    for name in &report.fired_names {
        paragraphs.push(format!(
            "The release of {name:?} has fired, so the old phrase still reads that version."
        ));
    }
    for name in &report.conflict_names {
        paragraphs.push(format!(
            "Someone with the old phrase changed a record during the move. That version is {name:?}."
        ));
    }
    paragraphs
}
