//! The global options and the vault of one invocation.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use tiwa_client::{
    MemberFault, Vault,
    vault::{ApproachingDeadline, VaultError},
};
use tokio::time::Instant;
use zeroize::Zeroizing;

use super::{
    consent::attach_consent_prompt,
    input::{get_path_variable, read_passphrase},
    output::{Report, print_progress},
};

pub struct Session {
    /// `--json`.
    pub is_json: bool,
    /// `--yes`.
    pub is_confirmed: bool,
    /// `--proxy`, which replaces the stored proxy. `Some(None)` connects directly.
    pub proxy: Option<Option<SocketAddr>>,
    /// Whether the command prints deadlines itself, so that warnings would repeat them.
    pub shows_deadlines: bool,
    vault: Option<Vault>,
    /// Printed if the command fails.
    pub partial_report: Report,
    /// Called once the report is printed, to record what the user has seen.
    pub on_printed: Option<Box<dyn Fn() + Send + Sync>>,
    /// Removed when the command ends.
    pub temporary_directory: Option<tempfile::TempDir>,
}

/// Returns `TIWA_HOME`, or `~/.tiwa`.
pub fn get_state_directory() -> Result<PathBuf> {
    get_path_variable("TIWA_HOME")
        .or_else(|| Some(std::env::home_dir()?.join(".tiwa")))
        .context("the home directory is unknown; set TIWA_HOME")
}

/// Says so whenever an operation of `vault` waits for a busy network.
fn print_busy_notices(vault: &Vault) {
    let mut retries = vault.watch_busy_retries();
    tokio::spawn(async move {
        while retries.changed().await.is_ok() {
            let Some(retry_at) = *retries.borrow_and_update() else { continue };
            let delay_s = (retry_at - Instant::now()).as_millis().div_ceil(1000);
            print_progress(&format!("the network is busy; retrying in {delay_s} s"));
        }
    });
}

impl Session {
    pub fn new(is_json: bool, is_confirmed: bool) -> Self {
        Self {
            is_json,
            is_confirmed,
            proxy: None,
            shows_deadlines: false,
            vault: None,
            partial_report: Report::default(),
            on_printed: None,
            temporary_directory: None,
        }
    }

    /// Reads the passphrase and unlocks the user's vault.
    pub fn open_vault(&mut self) -> Result<&Vault> {
        let (vault, _) = self.open_vault_with_passphrase()?;
        if vault.has_previous_seed() || vault.has_next_seed() {
            print_progress(
                "warning: the move to a new recovery phrase is unfinished; run `tiwa phrase replace`",
            );
        }
        Ok(vault)
    }

    pub fn open_vault_with_passphrase(&mut self) -> Result<(&Vault, Zeroizing<String>)> {
        let directory = get_state_directory()?;
        if !Vault::exists(&directory) {
            return Err(VaultError::NotInitialized(directory).into());
        }
        let passphrase = read_passphrase()?;
        Ok((self.set_vault(Vault::open(&directory, &passphrase)?), passphrase))
    }

    /// Applies `--proxy` and `--yes`, and keeps `vault`, so that it is closed and its faults are
    /// reported however the command ends.
    pub fn set_vault(&mut self, vault: Vault) -> &Vault {
        if vault.network().is_checkpoint_unreadable() {
            print_progress(
                "warning: the state file `checkpoint` is unreadable, so this device starts from the \
                 genesis; repeat any `tiwa init --network FILE --update`",
            );
        }
        let vault = match self.proxy {
            Some(proxy) => vault.with_proxy(proxy),
            None => vault,
        };
        print_busy_notices(&vault);
        self.vault.insert(attach_consent_prompt(&vault, self.is_confirmed))
    }

    pub async fn close_vault(&self) {
        let Some(vault) = &self.vault else { return };
        for loss in vault.list_recent_losses() {
            print_progress(&format!("warning: {}", super::data_loss::describe_data_loss(loss)));
        }
        if let Err(error) = vault.close().await {
            let error = anyhow::Error::from(error);
            print_progress(&format!(
                "warning: the directory checkpoint or the reminders were not saved: {error:#}"
            ));
        }
    }

    pub fn list_deadline_warnings(&self) -> Vec<ApproachingDeadline> {
        let vault = self.vault.as_ref().filter(|_| !self.shows_deadlines);
        vault.and_then(|vault| vault.list_approaching_deadlines().ok()).unwrap_or_default()
    }

    /// Lists the names that the command has overwritten after their release had fired.
    pub fn take_continued_names(&self) -> Vec<String> {
        self.vault.as_ref().map(Vault::take_continued_names).unwrap_or_default()
    }

    /// Returns `None` if the command used no vault.
    pub fn take_faults(&self) -> Option<Vec<MemberFault>> {
        self.vault.as_ref().map(Vault::take_faults)
    }
}
