//! `tiwa phrase` and `tiwa wipe`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result};
use serde_json::json;
use tiwa_client::Vault;

use super::{
    failure::UsageError,
    input::{ask_confirmation, read_recovery_phrase},
    output::{Report, print_progress},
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
}

pub fn run_phrase_command(command: PhraseCommand, session: &mut Session) -> Result<Report> {
    let vault = session.open_vault()?;
    match command {
        PhraseCommand::Show => {
            let phrase = vault.get_unconfirmed_phrase()?;
            let phrase =
                phrase.context("the recovery phrase is confirmed, and is no longer shown")?;
            Ok(Report {
                text: format!("{}\n", *phrase),
                json: json!({ "recovery_phrase": *phrase }),
            })
        }
        PhraseCommand::Confirm => {
            confirm_phrase(vault)?;
            Ok(Report::from_json(json!({ "confirmed": true })))
        }
    }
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
    Vault::wipe(&directory).context("the wipe is NOT complete")?;
    print_progress(&format!("Wiped {directory:?}. {EFFECT}"));
    print_progress("Your original files and finished downloads are NOT wiped.");
    if directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        print_progress("warning: the directory is kept, because it holds other files");
    }
    Ok(Report::from_json(json!({ "home": directory.to_string_lossy(), "wiped": true })))
}
