//! `tiwa phrase`, `tiwa passphrase` and `tiwa wipe`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result};
use serde_json::json;
use tiwa_client::Vault;

use super::{
    failure::UsageError,
    input::{ask_confirmation, read_next_passphrase, read_recovery_phrase},
    output::{Report, print_progress},
    phrase_change::replace_phrase,
    reminders::remove_service,
    session::{Session, get_state_directory},
};

const UNCONFIRMED_PHRASE_WARNING: &str = "you have not confirmed a copy of the recovery phrase, \
    so this device may hold the ONLY key; without a copy, a wipe loses every record permanently";

#[derive(clap::Subcommand)]
pub enum PhraseCommand {
    /// Print the recovery phrase, unless it is confirmed
    Show,
    /// Check your copy of the recovery phrase, read from standard input
    Confirm,
    /// Move all records and releases to a new phrase, and delete the old ones; repeat it to resume
    Replace,
}

pub async fn run_phrase_command(command: PhraseCommand, session: &mut Session) -> Result<Report> {
    match command {
        PhraseCommand::Show => {
            let phrase = session.open_vault()?.get_unconfirmed_phrase()?;
            let phrase =
                phrase.context("the recovery phrase is confirmed, and is no longer shown")?;
            Ok(Report {
                text: format!("{}\n", *phrase),
                json: json!({ "recovery_phrase": *phrase }),
            })
        }
        PhraseCommand::Confirm => {
            confirm_phrase(session.open_vault()?)?;
            Ok(Report::from_json(json!({ "confirmed": true })))
        }
        PhraseCommand::Replace => Box::pin(replace_phrase(session)).await,
    }
}

pub fn change_passphrase(session: &mut Session) -> Result<Report> {
    // A wrong passphrase fails before the new one is typed.
    let (vault, passphrase) = session.open_vault_with_passphrase()?;
    Vault::change_passphrase(vault.get_directory(), &passphrase, &read_next_passphrase()?)?;
    print_progress(
        "The passphrase of this device is changed. A copy of its state still opens with the old one; \
         if someone may have such a copy, run `tiwa phrase replace`.",
    );
    Ok(Report::from_json(json!({ "changed": true })))
}

/// Reads the recovery phrase from standard input, and records that it is the vault's.
pub fn confirm_phrase(vault: &Vault) -> Result<()> {
    vault.confirm_phrase(&read_recovery_phrase()?)?;
    print_progress("The recovery phrase is confirmed.");
    Ok(())
}

pub fn wipe_state(session: &Session) -> Result<Report> {
    const EFFECT: &str = "Records stay saved, and only the recovery phrase opens them. \
                          Releases stay set, and fire unless you check in.";
    let directory = get_state_directory()?;
    if Vault::has_unconfirmed_phrase(&directory) {
        print_progress(&format!("warning: {UNCONFIRMED_PHRASE_WARNING}"));
    }
    if !session.is_confirmed {
        if !stdin().is_terminal() {
            return Err(UsageError("without a terminal, wipe needs --yes".to_owned()).into());
        }
        ask_confirmation(&format!("{EFFECT}\nErase the keys and the state in {directory:?}?"))?;
    }
    let result = Vault::wipe(&directory);
    if let Err(error) = remove_service(&directory) {
        print_progress(&format!("warning: {error:#}"));
    }
    result.context("the wipe is NOT complete")?;
    print_progress(&format!("Wiped {directory:?}. {EFFECT}"));
    print_progress("Your original files and finished downloads are NOT wiped.");
    if directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        print_progress("warning: the directory is kept, because it holds other files");
    }
    Ok(Report::from_json(json!({ "home": directory.to_string_lossy(), "wiped": true })))
}
